//! When a group has a row, what a row refuses, and what is owed for entries whose row has gone.

use reprise_replication::{Host, Item};
use reprise_types::membership::VoterId;

use crate::cluster::{Cluster, node};

/// With `a` as the primary, and an entry committed by items.
pub(crate) fn cruising(names: &str) -> Cluster {
    let mut cluster = Cluster::founded_by("abc");
    cluster.connect(names);
    cluster.commit("wood");
    cluster
}

/// Has `a` log some text, and returns the item for `b`. Nothing is delivered.
fn item_for_b(cluster: &mut Cluster, text: &str) -> Item {
    cluster.propose('a', text);
    let a = &mut cluster['a'];
    a.group.advance(&mut a.node);
    let outbox = std::mem::take(&mut a.node.outbox);
    let place = outbox.iter().position(|it| it.0 == node('b')).unwrap();
    a.node.items.remove(&place).expect("it is sent as an item")
}

fn fits(cluster: &mut Cluster, name: char, sender: VoterId, item: &Item) -> bool {
    let mut row = cluster[name].group.row().expect("it cruises");
    row.take(sender, item.clone(), |_| 1).is_ok()
}

#[test]
fn an_entry_takes_an_item_each_way_and_one_for_its_commit() {
    for (names, replicas) in [("abc", 2), ("ab", 1)] {
        let mut cluster = cruising(names);
        let before = cluster.messages_sent;
        cluster.propose('a', "ore");
        (0..20).for_each(|_| cluster.step());

        assert!(names.chars().all(|it| cluster.has_committed(it, "ore")));
        assert_eq!(cluster.messages_sent - before, 3 * replicas);
    }
}

#[test]
fn a_world_of_two_seats_cruises() {
    let mut cluster = cruising("abc");
    cluster.change("ab");
    cluster.connect("ab");
    let item = item_for_b(&mut cluster, "ore");
    let a = cluster['a'].node.life;

    assert!(fits(&mut cluster, 'b', a, &item));
}

#[test]
fn a_learner_is_served_by_raft_while_the_voters_cruise() {
    let mut cluster = cruising("abc");
    cluster.wipe('d');
    cluster.connect("abcd");
    cluster.propose('a', "ore");
    let a = &mut cluster['a'];
    a.group.advance(&mut a.node);

    assert_eq!((a.node.outbox.len(), a.node.items.len()), (3, 2));
    cluster.run_until(|it| it.has_committed('d', "ore"));
    assert!(cluster['d'].group.row().is_none());
}

#[test]
fn a_row_takes_only_the_next_entry_from_its_primarys_own_life() {
    let mut cluster = cruising("abc");
    let [first, second] = ["ore", "coal"].map(|it| item_for_b(&mut cluster, it));
    let a = cluster['a'].node.life;
    let rebooted = VoterId { nonce: 7, ..a };

    assert!(fits(&mut cluster, 'b', a, &first));
    assert!(!fits(&mut cluster, 'b', a, &second), "it follows a gap");
    assert!(!fits(&mut cluster, 'b', rebooted, &first));
    assert!(
        !fits(&mut cluster, 'c', a, &first),
        "it is for another life"
    );
}

#[test]
fn a_last_item_that_is_lost_is_made_up_for() {
    let mut cluster = cruising("abc");
    item_for_b(&mut cluster, "ore");

    cluster.run_until(|it| it.has_committed('b', "ore") && it.has_committed('c', "ore"));
}

#[test]
fn raft_acknowledges_nothing_that_a_row_has_logged_before_its_flush() {
    let mut cluster = cruising("ab");
    cluster['b'].node.is_stalled = true;
    let (item, a) = (item_for_b(&mut cluster, "ore"), cluster['a'].node.life);
    cluster['b'].receive_item(a, item.clone());
    // The repeat fits no row, and Raft finds that the log has its entry.
    cluster['b'].receive_item(a, item);

    cluster.assert_never(|it| it.has_committed('a', "ore"));
    cluster['b'].node.is_stalled = false;
    cluster.run_until(|it| it.has_committed('a', "ore"));
}

#[test]
fn an_entry_is_acknowledged_though_its_row_has_gone_before_the_flush() {
    let mut cluster = cruising("ab");
    cluster['a'].has_stopped_clock = true;
    let (item, a) = (item_for_b(&mut cluster, "ore"), cluster['a'].node.life);
    cluster['b'].receive_item(a, item);
    cluster['b'].group.allow_express(false);

    cluster.run_until(|it| it.has_committed('a', "ore"));
}

#[test]
fn a_life_that_is_forgotten_is_in_no_row() {
    let mut cluster = cruising("abc");
    let (item, a) = (item_for_b(&mut cluster, "ore"), cluster['a'].node.life);
    cluster['b'].receive_item(a, item);
    cluster['b'].take_turn();
    let (_, answer) = cluster['b'].node.items.pop_last().unwrap();
    let b = cluster['b'].node.life;
    assert!(fits(&mut cluster, 'a', b, &answer));

    let primary = &mut cluster['a'];
    primary.group.forget(node('b'));
    assert!(primary.group.row().is_none());
    primary.group.advance(&mut primary.node);
    assert!(primary.node.is_up(node('b')) && !fits(&mut cluster, 'a', b, &answer));
}

#[test]
fn no_copy_has_a_row_while_its_log_holds_a_change_that_it_has_not_applied() {
    let mut cluster = cruising("abc");
    assert!(cluster.begin_change("ab"));
    cluster['b'].node.is_stalled = true;
    cluster['c'].node.is_stalled = true;
    (0..5).for_each(|_| cluster.step());

    assert!("abc".chars().all(|it| cluster[it].group.row().is_none()));
}

/// The primary's log may have been cut back and written again since, so the index may now be another entry's.
#[test]
fn a_row_counts_no_acknowledgement_from_its_primarys_earlier_epoch() {
    let mut cluster = cruising("abc");
    let (item, a) = (item_for_b(&mut cluster, "ore"), cluster['a'].node.life);
    cluster['b'].receive_item(a, item);
    cluster['b'].take_turn();
    let (_, early) = cluster['b'].node.items.pop_last().unwrap();
    for (from, to) in [('a', 'b'), ('b', 'a')] {
        cluster.commit(&format!("{from}'s last"));
        (0..20).for_each(|_| cluster.step());
        let primary = &mut cluster[from];
        primary.group.transfer(Some(node(to)), &mut primary.node);
        cluster.run_until(|it| it[to].group.is_primary());
    }
    cluster.commit("coal");
    (0..20).for_each(|_| cluster.step());
    let item = item_for_b(&mut cluster, "iron");
    cluster['b'].receive_item(a, item);
    cluster['b'].take_turn();
    let (_, late) = cluster['b'].node.items.pop_last().unwrap();

    let b = cluster['b'].node.life;
    assert!(fits(&mut cluster, 'a', b, &late));
    assert!(!fits(&mut cluster, 'a', b, &early));
}
