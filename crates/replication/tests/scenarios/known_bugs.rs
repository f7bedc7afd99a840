//! Open bugs, each expected to fail: see `tests/known-bugs/bugs`. When one is fixed, its test loses
//! `should_panic` and moves to its subject's file.

use reprise_types::LogIndex;

use crate::cluster::Cluster;
use crate::lone::join;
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

/// N77. Node a has applied the growth that the first loss drops, and has only logged the one seat that follows it.
#[test]
#[should_panic(expected = "it gives up the voters")]
fn a_growth_that_a_second_accepted_loss_takes_up_again_hides_the_seat_between() {
    let mut cluster = Cluster::founded_by("a");
    cluster.has_liars = true;
    cluster.wipe('b');
    cluster.connect("ab");
    cluster['a'].node.is_stalled = true;
    assert!(cluster.begin_change("ab"));
    let last = cluster['a'].group.last_index();
    cluster.run_until(|it| it['b'].group.last_index() == last);
    cluster.wipe('a');
    cluster.run();
    assert!(accept_loss(&mut cluster, 'b'));
    let seat = last.0 as usize + 2;
    cluster.run_until(|it| it.image('a').entries.len() >= seat);
    cluster.wipe('b');
    cluster.restart('a');
    cluster.run();
    assert!(accept_loss(&mut cluster, 'a'));
    cluster.run();
    cluster.wipe('c');
    cluster.connect("abc");
    cluster.change("abc");

    // The power is cut when it has had the log up to that seat.
    join(&mut cluster, 'a');
    cluster.run_until(|it| it.image('a').configuration.growth.is_some());
    let mut disk = cluster.image('a');
    disk.entries = cluster.image('b').entries[..seat].to_vec();
    disk.commit = LogIndex(seat as u64);
    assert!(disk.configuration.voters.is_empty());
    cluster.roll_back('a', disk);
    cluster.listed.clear();
    cluster.connect("a");
    assert!(!accept_loss(&mut cluster, 'a'), "it gives up the voters");
}

/// N81. The founder knows that it lacks a committed entry, and the learner that has it has no seat.
#[test]
#[should_panic(expected = "it neither leads nor says why")]
fn a_lone_voter_that_is_put_back_behind_its_learner_leads_or_says_why_not() {
    let mut cluster = Cluster::founded_by("a");
    cluster.wipe('d');
    cluster.connect("ad");
    let image = cluster.image('a');
    cluster.commit("ore");
    cluster.roll_back('a', image);
    cluster.run();

    let is_plain = cluster.primary().is_some() || cluster.obstacle('a').is_some();
    assert!(is_plain, "it neither leads nor says why");
}
