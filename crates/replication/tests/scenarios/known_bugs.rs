//! Open bugs, each expected to fail: see `tests/known-bugs/bugs`. When one is fixed, its test loses
//! `should_panic` and moves to its subject's file.

use crate::cluster::Cluster;
use crate::losses::accept_loss;

/// R17. Progress is owed "when two copies that have kept their seats can talk, or all three".
#[test]
#[should_panic(expected = "left: Some(Absent(NodeId(4)))")]
fn a_joiner_that_falls_silent_once_the_change_is_joint_holds_up_no_one() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.wipe('d');
    cluster.connect("abcd");
    cluster.connect("acd");
    assert!(cluster.begin_change("abd"));
    cluster.run_until(|it| it['a'].group.configuration().is_joint());

    // The joiner dies. `b`, which was off all along, is switched on again.
    cluster.reboot('b');
    cluster.connect("abc");
    assert_eq!(cluster.obstacle('a'), None);
    cluster.commit("ore");
}

/// R19. An old or empty disk "catches up before it votes".
#[test]
#[should_panic(expected = "it has voted first")]
fn an_empty_disk_catches_up_before_it_votes_even_after_a_power_cut() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.commit("ore");
    cluster.wipe('c');
    "ab".chars().for_each(|name| cluster.reboot(name));

    cluster.run_until(|it| it.image('c').hard_state.vote.is_some());
    assert!(cluster.has_committed('c', "ore"), "it has voted first");
}

/// N96. The learner has been off since before the world grew, and so has its copy of the directory.
#[test]
#[should_panic(expected = "it gives up the voters")]
fn a_harmed_founder_and_a_learner_that_missed_the_growth_give_up_no_voters() {
    for is_wiped in [true, false] {
        let mut cluster = Cluster::founded_by("a");
        cluster.wipe('d');
        cluster.connect("ad");
        let image = cluster.image('a');
        cluster.commit("ore");
        "bc".chars().for_each(|name| cluster.wipe(name));
        cluster.connect("abc");
        cluster.change("ab");
        cluster.change("abc");
        cluster.commit("gem");

        match is_wiped {
            true => cluster.wipe('a'),
            false => cluster.roll_back('a', image),
        }
        cluster.listed = "a".to_owned();
        cluster.connect("ad");
        assert!(!accept_loss(&mut cluster, 'd'), "it gives up the voters");
    }
}
