//! What an operator is told, and above all when not to accept a loss.

use reprise_replication::Obstacle;

use crate::cluster::{Cluster, node};

/// Only `c` has the log, and the others have said so.
fn with_two_empty_disks() -> Cluster {
    let mut cluster = Cluster::founded_by("abc");
    cluster.commit("ore");
    "ab".chars().for_each(|name| cluster.wipe(name));
    cluster.run();
    assert_eq!(cluster.obstacle('c'), Some(Obstacle::Incomplete));
    cluster
}

#[test]
fn a_copy_that_knows_no_voters_gives_no_advice() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.roll_back('c', Default::default());
    cluster.listed.clear();
    cluster.connect("c");
    assert_eq!(cluster.obstacle('c'), None);
}

#[test]
fn an_ordinary_election_has_no_obstacle() {
    for rebooted in ["", "abc"] {
        let mut cluster = Cluster::founded_by("abc");
        cluster.restart('a');
        rebooted.chars().for_each(|name| cluster.reboot(name));
        cluster.assert_never(|it| "abc".chars().any(|name| it.obstacle(name).is_some()));
    }
}

#[test]
fn two_voters_that_can_elect_do_not_blame_the_third() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.split("bc");
    cluster.assert_never(|it| it.obstacle('b').is_some());
}

#[test]
fn an_empty_copy_repeats_the_advice_of_the_best_log() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.wipe('d');
    cluster.connect("abcd");
    cluster.change("abd");
    cluster.wipe('a');
    cluster.connect("ab");
    assert_eq!(cluster.obstacle('a'), Some(Obstacle::Absent(node('d'))));

    // With the best log out of reach, it can only go by the founders.
    cluster.connect("a");
    assert_eq!(cluster.obstacle('a'), Some(Obstacle::Unreachable));
}

#[test]
fn no_loss_is_advised_while_a_voter_that_the_directory_names_is_unheard() {
    let mut cluster = with_two_empty_disks();
    cluster.wipe('d');
    cluster.listed = "acd".to_owned();
    cluster.run();
    assert_eq!(cluster.obstacle('c'), None);

    cluster.declare_lost('d', "c");
    assert_eq!(cluster.obstacle('c'), Some(Obstacle::Incomplete));
}

#[test]
fn no_advice_is_given_while_a_voter_within_reach_may_have_a_primary() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.reboot('c');
    cluster.lossy.extend([('b', 'c'), ('c', 'b')]);
    cluster.connect("ab bc");
    assert_eq!(
        (cluster['c'].group.primary(), cluster.obstacle('c')),
        (None, None)
    );
}

#[test]
fn logs_that_all_lack_their_floor_are_incomplete() {
    let mut cluster = Cluster::founded_by("abc");
    let images = ['a', 'b', 'c'].map(|name| cluster.image(name));
    cluster.change("ab");
    let floor = cluster['a'].group.configuration().at;
    for (name, mut image) in "abc".chars().zip(images) {
        image.floor = floor;
        cluster.roll_back(name, image);
    }
    cluster.listed = "abc".to_owned();
    cluster.run();
    assert_eq!(cluster.obstacle('a'), Some(Obstacle::Incomplete));

    cluster.connect("ab");
    assert_eq!(cluster.obstacle('a'), Some(Obstacle::Absent(node('c'))));

    // No log is better than another, so none waits for another.
    cluster.connect("abc");
    cluster.give_up_history_beyond('a');
    let a = &mut cluster['a'];
    assert!(a.group.accept_loss(&mut a.node));
    cluster.run();
    cluster.commit("ore");
}
#[test]
fn no_loss_is_advised_before_a_voter_that_has_just_come_back_has_spoken() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.commit("ore");
    cluster.wipe('a');
    "bc".chars().for_each(|name| cluster.restart(name));
    // The directory is behind the log.
    cluster.listed = "ac".to_owned();
    (cluster.lossy).extend("ac".chars().flat_map(|it| [('b', it), (it, 'b')]));
    cluster.connect("abc");
    assert_eq!(cluster.obstacle('c'), None);
}

#[test]
fn a_node_that_once_had_no_copy_is_asked_again_when_it_has_a_new_process() {
    let mut cluster = with_two_empty_disks();
    cluster.listed = "ac".to_owned();
    cluster.run();
    cluster['c'].group.on_no_copy(node('b'));
    assert_eq!(cluster.obstacle('c'), Some(Obstacle::Incomplete));

    cluster['c'].group.forget(node('b'));
    assert_eq!(cluster.obstacle('c'), None);
}

/// What `a` and `b` last said to `c` is from before the first election, and the copy that showed it to be behind has gone.
#[test]
fn no_loss_is_advised_on_hellos_from_before_the_last_primary() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.wipe('d');
    cluster.connect("abcd");
    cluster.connect("abd c");
    cluster.commit("ore");
    cluster.connect("ab cd");

    (cluster.lossy).extend("ab".chars().flat_map(|it| [('c', it), (it, 'c')]));
    cluster.split("abc");
    cluster.assert_never(|it| it.obstacle('c') == Some(Obstacle::Incomplete));
}
