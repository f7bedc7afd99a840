//! A new group's first election, in which the votes are cast before they are asked for.

use reprise_types::{Epoch, LogIndex};

use crate::cluster::{Cluster, node};

/// These copies have just been made, and each takes every founder for up.
fn found(cluster: &mut Cluster, names: &str) {
    for name in names.chars() {
        let it = &mut cluster[name];
        it.node.peers = Vec::from_iter("abc".chars().filter(|&it| it != name).map(node));
        it.group.found(it.is_willing, &mut it.node);
        it.group.advance(&mut it.node);
    }
}

#[test]
fn a_primary_is_elected_though_none_of_its_messages_arrive() {
    let mut cluster = Cluster::placed_on("abc");
    cluster.split("abc");
    cluster.lossy.extend([('a', 'b'), ('a', 'c')]);
    found(&mut cluster, "abc");

    (0..2).for_each(|_| cluster.step());

    assert!(cluster['a'].group.is_primary());
    assert_eq!(cluster['a'].group.epoch(), Epoch(1));
}

#[test]
fn the_first_entries_need_one_round_trip() {
    let mut cluster = Cluster::placed_on("abc");
    cluster.split("abc");
    found(&mut cluster, "abc");
    cluster.run_until(|it| it['a'].group.is_primary());
    cluster.lossy.extend([('b', 'a'), ('c', 'a')]);

    cluster.propose('a', "ore");
    (0..3).for_each(|_| cluster.step());

    assert_eq!(cluster['b'].group.last_index(), LogIndex(2));
}

#[test]
fn the_first_candidate_leads_only_once_its_own_vote_is_durable() {
    let mut cluster = Cluster::placed_on("abc");
    cluster.split("abc");
    found(&mut cluster, "abc");
    cluster['a'].node.is_stalled = true;

    cluster.assert_never(|it| it['a'].group.is_primary());

    assert!(cluster.primary().is_some());
}

#[test]
fn founders_elect_another_if_the_first_never_stands() {
    let mut cluster = Cluster::placed_on("abc");
    found(&mut cluster, "bc");

    cluster.connect("bc");

    cluster.commit("ore");
}

#[test]
fn a_founder_that_is_made_late_disturbs_no_primary() {
    let mut cluster = Cluster::placed_on("abc");
    cluster.connect("bc");
    cluster.commit("ore");
    let before = (cluster.primary(), cluster['b'].group.epoch());

    found(&mut cluster, "a");
    cluster.connect("abc");

    assert_eq!((cluster.primary(), cluster['b'].group.epoch()), before);
    assert!(cluster.has_committed('a', "ore"));
}

#[test]
fn a_life_without_the_seat_casts_no_vote_unasked() {
    let mut cluster = Cluster::placed_on("abc");
    cluster.reboot('b');

    found(&mut cluster, "b");

    assert_eq!(cluster['b'].group.epoch(), Epoch(0));
}
