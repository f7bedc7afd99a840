//! Open bugs, each expected to fail: see `tests/known-bugs/bugs`. When one is fixed, its test loses
//! `should_panic` and moves to its subject's file.

use crate::cluster::{Cluster, node};
use crate::losses::accept_loss;

/// K38. The waits are not drawn by chance, so `a` is always the quicker.
/// Who is first to stand depends on when the links come back.
#[test]
#[should_panic(expected = "two sound voters can talk, and have no primary")]
fn a_stalled_voter_does_not_help_a_stale_one_to_keep_the_best_log_from_standing() {
    for steps in 0..12 {
        let mut cluster = Cluster::founded_by("abc");
        let a = &mut cluster['a'];
        a.group.transfer(Some(node('c')), &mut a.node);
        cluster.run();
        assert_eq!(cluster.primary(), Some('c'));
        cluster.split("a b c");
        assert!(cluster['c'].group.propose(b"ore".to_vec()));
        cluster.run();
        (0..steps).for_each(|_| cluster.step());

        cluster['b'].node.is_stalled = true;
        cluster.split("abc");
        (0..10).for_each(|_| cluster.run());
        assert!(
            cluster.primary().is_some(),
            "two sound voters can talk, and have no primary by epoch {}",
            cluster['a'].group.epoch()
        );
    }
}

/// K13. `a` is a retired node that no wiped voter calls.
#[test]
#[should_panic(expected = "the loss has been accepted ten times")]
fn a_tie_does_not_go_to_a_former_voter_that_will_not_stand() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.wipe('d');
    cluster.connect("abcd");
    cluster.change("dbc");
    cluster.listed = "bcd".to_owned();
    cluster.commit("ore");
    "bc".chars().for_each(|name| cluster.wipe(name));
    cluster.connect("bcd acd");

    for _ in 0..10 {
        "abcd"
            .chars()
            .for_each(|name| _ = accept_loss(&mut cluster, name));
        cluster.run();
    }
    assert!(
        cluster.primary().is_some(),
        "the loss has been accepted ten times"
    );
    assert!("bcd".chars().all(|name| cluster.has_committed(name, "ore")));
}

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
