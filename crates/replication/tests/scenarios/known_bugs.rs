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

/// Checks that no primary goes on without a text that has been committed.
#[track_caller]
fn assert_is_not_lost(cluster: &mut Cluster, running: &str, text: &str) {
    // The rig would otherwise stop at the first entry that differs.
    cluster.has_liars = true;
    cluster.connect(running);
    let is_kept = (cluster.primary()).is_none_or(|it| cluster.has_committed(it, text));
    assert!(is_kept, "a committed entry is lost");
}

/// N46. The founder is put back to when it was alone, while the voters that it has since seated are off.
#[test]
#[should_panic(expected = "a committed entry is lost")]
fn a_founder_that_is_put_back_does_not_go_on_alone() {
    let mut cluster = Cluster::founded_by("a");
    let image = cluster.image('a');
    cluster.wipe('b');
    cluster.connect("ab");
    cluster.change("ab");
    cluster.commit("gem");

    cluster.roll_back('a', image);
    assert_is_not_lost(&mut cluster, "a", "gem");
}

/// WEAK-1. The entry is on two disks. One is declared lost, and the other is secretly old.
#[test]
#[should_panic(expected = "a committed entry is lost")]
fn an_old_disk_beside_a_lost_one_loses_nothing() {
    let mut cluster = Cluster::founded_by("abc");
    let image = cluster.image('b');
    cluster.connect("ab");
    cluster.commit("gem");

    cluster.roll_back('b', image);
    cluster.declare_lost('a', "bc");
    assert_is_not_lost(&mut cluster, "bc", "gem");
}

/// WEAK-2. The machine comes back as the life that it was, with the disk that it had then.
#[test]
#[should_panic(expected = "a committed entry is lost")]
fn a_machine_that_is_restored_with_its_memory_loses_nothing() {
    let mut cluster = Cluster::founded_by("abc");
    let (life, image) = (cluster['b'].node.life, cluster.image('b'));
    cluster.connect("ab");
    cluster.commit("gem");

    cluster.start('b', life, image);
    assert_is_not_lost(&mut cluster, "bc", "gem");
}

/// WEAK-2. Both disks that have the entry are put back.
#[test]
#[should_panic(expected = "a committed entry is lost")]
fn two_old_disks_lose_nothing() {
    let mut cluster = Cluster::founded_by("abc");
    let images = ['a', 'b'].map(|name| (name, cluster.image(name)));
    cluster.connect("ab");
    cluster.commit("gem");

    for (name, image) in images {
        cluster.roll_back(name, image);
    }
    assert_is_not_lost(&mut cluster, "abc", "gem");
}

/// WEAK-3. `A` replaces `a`, which runs on. The third node is heard, and has missed it all.
#[test]
#[should_panic(expected = "a committed entry is lost")]
fn a_replaced_machine_and_an_empty_disk_lose_nothing_in_a_world_of_two_seats() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.connect("ab");
    cluster.change("ab");
    cluster.listed = "abc".to_owned();
    cluster.wipe('A');
    cluster.connect("Ab a");
    cluster.commit("gem");

    cluster.wipe('b');
    assert_is_not_lost(&mut cluster, "abc", "gem");
}

/// WEAK-4. The operator has given up on `a` and `b`, and neither can be told.
#[test]
#[should_panic(expected = "they commit")]
fn two_machines_that_were_declared_lost_commit_nothing() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.connect("ab c");
    "ab".chars().for_each(|it| cluster.declare_lost(it, "c"));
    "ab".chars()
        .for_each(|it| cluster[it].node.lost_disks.clear());

    cluster.propose('a', "gem");
    cluster.run();
    assert!(!cluster.has_committed('a', "gem"), "they commit");
}

/// KN-43. `c` had died unnoticed when the world was placed, and `b` reboots before the world has started.
#[test]
#[should_panic(expected = "left: Some(Absent(NodeId(3)))")]
fn a_world_that_is_placed_on_a_dead_machine_starts_although_another_reboots() {
    let mut cluster = Cluster::placed_on("abc");
    cluster.reboot('b');
    cluster.connect("ab");
    assert_eq!(cluster.obstacle('a'), None);
}
