//! What needs an operator.

use reprise_replication::{Need, Obstacle};
use reprise_types::membership::{Configuration, VoterId};
use reprise_wal::WorldLog;

use crate::cluster::{Cluster, node};

pub(crate) fn accept_loss(cluster: &mut Cluster, name: char) -> bool {
    let machine = &mut cluster[name];
    machine.group.accept_loss(&mut machine.node)
}

#[test]
fn a_lost_machine_is_not_waited_for_once_every_stand_in_has_been_told() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.commit("ore");
    "ab".chars().for_each(|name| cluster.reboot(name));
    cluster.declare_lost('c', "a");
    cluster.connect("ab");
    assert_eq!(cluster.primary(), None);
    assert_eq!(cluster.obstacle('b'), Some(Obstacle::Absent(node('c'))));

    cluster.declare_lost('c', "b");
    cluster.run();
    cluster.assert_seated("abc");
    cluster.change("ab");
    cluster.reboot('b');
    cluster.run();
    cluster.commit("gem");
}

#[test]
fn a_lost_disk_is_not_one_of_the_two_that_an_entry_needs() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.change("ab");
    cluster.declare_lost('b', "a");
    cluster.connect("a");
    cluster.propose('a', "ore");
    cluster.run();
    assert!(!cluster.has_committed('a', "ore"));

    cluster.connect("ac");
    assert!(cluster.has_committed('a', "ore"));
    cluster.change("ac");
}

#[test]
fn a_lost_disk_and_an_empty_one_stop_the_world() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.wipe('b');
    cluster.declare_lost('a', "bc");
    cluster.connect("bc");
    assert_eq!(cluster.primary(), None);
    assert_eq!(cluster.obstacle('c'), Some(Obstacle::Incomplete));
}

#[test]
fn two_empty_disks_stop_the_world_until_the_loss_is_accepted() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.commit("ore");
    assert!(!accept_loss(&mut cluster, 'c'));
    cluster.wipe('d');
    cluster.connect("abd");
    cluster.commit("gem");
    "ab".chars().for_each(|name| cluster.wipe(name));
    cluster.connect("abc");
    assert!(
        "abc"
            .chars()
            .all(|it| cluster.obstacle(it) == Some(Obstacle::Incomplete))
    );

    cluster.give_up_history_beyond('c');
    assert!(accept_loss(&mut cluster, 'a'));
    cluster.run();
    cluster.assert_seated("abc");
    assert!(cluster.has_committed('a', "ore") && !cluster.has_committed('a', "gem"));

    // The learner has an entry that the world has given up.
    cluster.connect("abcd");
    assert_eq!(cluster['d'].need, Some(Need::FreshStart));

    // The operator's word is good for one loss only.
    "ab".chars().for_each(|name| cluster.wipe(name));
    cluster.connect("abc");
    assert_eq!(cluster.primary(), None);
}

#[test]
fn a_survivor_from_before_a_move_does_not_wait_for_the_leaver() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.wipe('d');
    cluster.connect("abd");
    cluster.connect("abcd");
    cluster.commit("ore");
    cluster.connect("abd");
    cluster.change("adc");
    "ad".chars().for_each(|name| cluster.wipe(name));

    // Node b is up, and has dropped its copy.
    cluster.restart('b');
    cluster
        .lossy
        .extend("acd".chars().flat_map(|it| [('b', it), (it, 'b')]));
    cluster.connect("abcd");
    cluster['c'].group.on_no_copy(node('b'));
    assert_eq!(cluster.obstacle('c'), Some(Obstacle::Incomplete));
    cluster.give_up_history_beyond('c');
    assert!(accept_loss(&mut cluster, 'c'));
    cluster.run();
    assert!(cluster['c'].group.is_primary() && cluster.has_committed('a', "ore"));
}

/// Of the voters `a`, `d` and `e`, only `e` has the log. To the others, the founders still have the seats.
fn with_one_survivor_of_two_moves() -> Cluster {
    let mut cluster = Cluster::founded_by("abc");
    "de".chars().for_each(|name| cluster.wipe(name));
    cluster.connect("abcde");
    cluster.change("adc");
    cluster.change("ade");
    cluster.commit("ore");
    "ad".chars().for_each(|name| cluster.wipe(name));
    cluster.connect("ade");
    cluster
}

#[test]
fn an_empty_founder_does_not_elect_itself_when_the_other_founders_have_left() {
    let mut cluster = with_one_survivor_of_two_moves();
    assert!(accept_loss(&mut cluster, 'a'));
    cluster.run();
    assert!("ade".chars().all(|name| cluster.has_committed(name, "ore")));
}

#[test]
fn empty_founders_leave_a_loss_to_a_better_log_that_the_directory_does_not_list() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.wipe('d');
    cluster.connect("abcd");
    cluster.change("abd");
    cluster.commit("ore");
    "ab".chars().for_each(|name| cluster.wipe(name));
    cluster.listed = "ab".into();
    cluster.connect("abd");

    assert!(accept_loss(&mut cluster, 'a'));
    cluster.run();
    assert!("abd".chars().all(|name| cluster.has_committed(name, "ore")));
}

/// Only its voters can say who votes in the directory, so one that has forgotten seems to have left.
#[test]
fn a_voter_that_has_forgotten_its_seat_is_still_asked_after_a_loss() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.wipe('d');
    cluster.connect("abcd");
    cluster.commit("ore");
    let unseated = cluster.image('d');
    cluster.change("abd");
    "ad".chars().for_each(|name| cluster.wipe(name));
    cluster.roll_back('d', unseated);
    cluster.listed = "ab".into();
    cluster.connect("abd");

    assert!(accept_loss(&mut cluster, 'b'));
    cluster['d'].node.is_stalled = true;
    cluster.run();
    assert_eq!(cluster.primary(), None);

    cluster['d'].node.is_stalled = false;
    cluster.run();
    cluster.assert_seated("abd");
    assert_eq!(cluster['d'].need, None);
}

#[test]
fn a_copy_that_reaches_the_new_era_without_a_seat_does_not_keep_what_was_given_up() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.wipe('d');
    cluster.connect("abd");
    cluster.commit("gem");
    "ab".chars().for_each(|name| cluster.wipe(name));
    cluster.connect("abc");
    cluster.give_up_history_beyond('c');
    assert!(accept_loss(&mut cluster, 'a'));
    cluster.run();
    cluster.commit("ore");

    let mut image = cluster.image('d');
    image.hard_state = cluster.image('a').hard_state;
    cluster.roll_back('d', image);
    cluster.outvoted = Some('d');
    cluster.split("abcd");
    cluster.run_until(|it| it['d'].need == Some(Need::FreshStart));
}

#[test]
fn an_accepted_loss_waits_for_the_best_log_though_it_goes_out_of_reach() {
    let mut cluster = with_one_survivor_of_two_moves();
    assert!(accept_loss(&mut cluster, 'a'));
    cluster.connect("ad e");
    assert_eq!(cluster.primary(), None);
    assert_eq!(cluster.obstacle('a'), Some(Obstacle::Unreachable));
    assert!(!accept_loss(&mut cluster, 'a'));

    cluster.connect("ade");
    assert!(accept_loss(&mut cluster, 'a'));
    cluster.run();
    assert!("ade".chars().all(|name| cluster.has_committed(name, "ore")));
}

#[test]
fn an_accepted_loss_does_not_wait_for_a_better_log_that_is_declared_lost() {
    let mut cluster = with_one_survivor_of_two_moves();
    cluster.give_up_history_beyond('a');
    "bce"
        .chars()
        .for_each(|name| cluster.declare_lost(name, "ad"));
    cluster.connect("ad");
    assert!(accept_loss(&mut cluster, 'a'));
    cluster.run();
    cluster.assert_seated("ad");
    cluster.commit("gem");
}

#[test]
fn a_copy_that_catches_up_by_snapshot_accepts_no_second_loss() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.commit("ore");
    "ab".chars().for_each(|name| cluster.wipe(name));
    cluster.connect("abc");
    assert!(accept_loss(&mut cluster, 'a'));
    cluster.run_until(|it| it['b'].group.configuration().is_joint());
    cluster.run_until(|it| it['b'].group.last_index() > it['b'].group.configuration().at.index);
    cluster.lossy.insert(('c', 'b'));
    cluster.run();
    cluster.commit("gem");
    cluster.lossy.clear();

    let (base, configuration) = (
        cluster['c'].group.log().last(),
        *cluster['c'].group.configuration(),
    );
    let b = &mut cluster['b'];
    assert!(b.group.configuration().is_joint() && !configuration.is_joint());
    assert!(
        b.group
            .install_snapshot(base, configuration, &mut b.node)
            .is_some()
    );
    "ac".chars().for_each(|name| cluster.wipe(name));
    cluster.connect("abc");
    assert_eq!(cluster.primary(), None);
}

#[test]
fn a_learner_that_is_no_better_starts_again_after_a_loss() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.wipe('d');
    cluster.connect("abcd");
    "ab".chars().for_each(|name| cluster.wipe(name));
    cluster.run();
    let epoch = cluster['d'].group.epoch();
    assert_eq!(cluster.obstacle('d'), Some(Obstacle::Incomplete));

    assert!(accept_loss(&mut cluster, 'c') && !accept_loss(&mut cluster, 'c'));
    cluster.run();
    assert_eq!(
        (cluster['d'].group.epoch(), cluster['d'].need),
        (epoch, Some(Need::FreshStart))
    );
    assert!("abc".chars().all(|name| cluster[name].need.is_none()));
}

#[test]
fn voters_that_have_a_primary_are_not_drawn_into_a_loss() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.commit("ore");
    let epoch = cluster['a'].group.epoch();

    // Three empty machines under the same names are told to go on without the log.
    "ABC".chars().for_each(|name| cluster.wipe(name));
    cluster.connect("abc ABC");
    assert!(accept_loss(&mut cluster, 'C'));
    cluster.connect("abC");
    assert_eq!(
        (cluster.primary(), cluster['b'].group.epoch()),
        (Some('a'), epoch)
    );
    assert!(cluster['b'].need.is_none());
}

#[test]
fn a_world_can_accept_a_second_loss() {
    let mut cluster = Cluster::founded_by("abc");
    for (era, text) in [(1, "ore"), (2, "gem")] {
        cluster.commit(text);
        "ab".chars().for_each(|name| cluster.wipe(name));
        cluster.run();
        assert!(accept_loss(&mut cluster, 'c'));
        cluster.run();
        cluster.assert_seated("abc");
        assert_eq!(cluster['a'].group.epoch().0 >> 32, era);
    }
    cluster.wipe('d');
    cluster.connect("abcd");
    assert!(cluster.has_committed('d', "gem"));

    // A copy that has entries of this era goes on after a restart, under any primary.
    cluster.restart('a');
    cluster.connect("ab");
    cluster.connect("abc");
    assert!(
        "abc"
            .chars()
            .all(|it| cluster[it].need.is_none() && cluster.has_committed(it, "gem"))
    );
}

#[test]
fn a_stand_in_that_has_only_gossip_of_a_lost_machine_does_not_lead() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.connect("ac");
    cluster.commit("ore");
    cluster.reboot('a');
    cluster.declare_lost('c', "b");
    cluster.split("ab");
    cluster.assert_never(|it| it.primary().is_some());

    // A seated life needs only the gossip.
    cluster.restart('b');
    cluster.declare_lost('c', "a");
    cluster.run();
    assert!(cluster.has_committed('b', "ore"));
}

#[test]
fn an_empty_founder_of_the_directory_does_not_take_founders_that_it_never_met_to_have_left() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.commit("ore");
    let configuration = Configuration::founding("abc".chars().map(node).map(VoterId::unknown));
    for name in ['a', 'b'] {
        cluster.wipe(name);
        cluster.roll_back(
            name,
            WorldLog {
                configuration,
                ..WorldLog::default()
            },
        );
    }
    cluster.listed.clear();
    cluster.run();
    assert!(accept_loss(&mut cluster, 'a'));
    cluster.connect("ab");
    assert_eq!(cluster.primary(), None);

    cluster.connect("abc");
    assert!(accept_loss(&mut cluster, 'a'));
    cluster.run();
    assert!(cluster.has_committed('a', "ore"));
}

#[test]
fn hearing_again_of_a_loss_does_not_put_the_epoch_back() {
    let mut cluster = Cluster::founded_by("abc");
    "ab".chars().for_each(|name| cluster.wipe(name));
    cluster.run();
    assert!(accept_loss(&mut cluster, 'c'));
    cluster.run_until(|it| it['c'].group.is_primary());
    let epoch = cluster['c'].group.epoch();
    cluster.connect("ab");
    cluster.restart('c');
    cluster.split("ac");
    cluster.assert_never(|it| it['c'].group.epoch() < epoch);
}

#[test]
fn a_founder_that_no_one_ever_met_can_be_declared_lost() {
    let mut cluster = Cluster::founded_by("abc");
    let lives = [cluster['a'].node.life, cluster['b'].node.life];
    let configuration = Configuration::founding([lives[0], lives[1], VoterId::unknown(node('c'))]);
    for name in ['a', 'b'] {
        let disk = WorldLog {
            configuration,
            hard_state: cluster.image(name).hard_state,
            ..WorldLog::default()
        };
        let entries = cluster.image(name).entries;
        cluster.roll_back(name, WorldLog { entries, ..disk });
    }
    cluster.connect("ab");
    assert_eq!(cluster.obstacle('a'), Some(Obstacle::Absent(node('c'))));

    cluster.declare_lost('c', "ab");
    cluster.run();
    cluster.commit("ore");
}

#[test]
fn an_accepted_loss_waits_for_a_present_voter_that_the_directory_has_not_heard_of() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.commit("ore");
    "bc".chars().for_each(|name| cluster.wipe(name));
    cluster.listed = "ab".into();
    cluster.run();
    cluster.lossy.insert(('a', 'c'));
    let commit = cluster['a'].group.commit();
    assert!(accept_loss(&mut cluster, 'a'));
    cluster.assert_never(|it| it['a'].group.commit() > commit);

    cluster.lossy.clear();
    cluster.run();
    cluster.assert_seated("abc");
}
