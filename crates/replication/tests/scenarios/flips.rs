//! A bit that flips beside an entry's bytes, where its seal is not looked at or is of no help, or in what Raft counts.

use reprise_replication::Log;
use reprise_types::LogIndex;
use reprise_wal::Entry;

use crate::cluster::{Cluster, node};
use crate::losses::accept_loss;

/// Changes the primary's last entry, and then uses its log.
fn flip_and(change: impl FnOnce(&mut Entry), read: impl FnOnce(&Log, LogIndex)) {
    let mut cluster = Cluster::founded_by("abc");
    cluster.commit("ore");
    let group = &mut cluster['a'].group;
    let last = group.last_index();
    change(group.recent_entry_mut(0).unwrap());
    read(group.log(), last);
}

fn send(log: &Log, last: LogIndex) {
    assert_eq!(log.between(LogIndex(last.0 - 1), last, 0).count(), 1);
}

#[test]
#[should_panic = "memory is corrupted"]
fn an_entry_that_has_lost_its_length_does_not_pass_for_an_empty_one() {
    flip_and(|entry| entry.data.clear(), send);
}

#[test]
#[should_panic = "memory is corrupted"]
fn one_that_has_lost_most_of_its_length_does_not_pass_for_one_without_a_seal() {
    flip_and(|entry| entry.data.truncate(2), send);
}

/// Entries of one size lie side by side, so one bit of a pointer is enough.
#[test]
#[should_panic = "memory is corrupted"]
fn another_sound_entry_does_not_pass_for_it() {
    flip_and(|entry| *entry = Entry::sealed(entry.epoch, b"gem"), send);
}

/// It would take its log to be older than it is, and elect a copy that lacks what was committed.
#[test]
#[should_panic = "memory is corrupted"]
fn a_copy_does_not_vote_by_an_epoch_in_which_a_bit_has_flipped() {
    flip_and(|entry| entry.epoch.0 ^= 1, |log, _| _ = log.last());
}

/// The archiver would go on in a life of an era that never began.
#[test]
#[should_panic = "memory is corrupted"]
fn an_entry_is_not_taken_for_one_of_another_era() {
    flip_and(|entry| entry.epoch.0 ^= 1 << 60, |log, at| _ = log.at(at));
}

/// Has `a` log an entry that reaches no one, and returns its index.
fn unheard(cluster: &mut Cluster) -> u64 {
    cluster.commit("ore");
    cluster['b'].node.is_stalled = true;
    cluster['c'].node.is_stalled = true;
    let index = cluster.propose('a', "gem");
    cluster.run();
    assert!(!cluster.has_committed('a', "gem"));
    index.0
}

#[test]
#[should_panic = "memory is corrupted"]
fn a_primary_does_not_commit_by_an_acknowledgement_that_never_came() {
    let mut cluster = Cluster::founded_by("abc");
    let index = unheard(&mut cluster);

    let b = cluster['b'].group.life().id();
    let raft = cluster['a'].group.raft_mut();
    raft.mut_prs().get_mut(b).unwrap().matched = index;
    cluster.propose('a', "coal");
    cluster.run();
}

#[test]
#[should_panic = "memory is corrupted"]
fn a_replica_does_not_run_an_entry_that_no_one_has_committed() {
    let mut cluster = Cluster::founded_by("abc");
    let index = unheard(&mut cluster);

    cluster['b'].group.raft_mut().raft_log.committed = index;
    cluster.run();
}

#[test]
#[should_panic = "memory is corrupted"]
fn a_copy_does_not_take_back_its_vote() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.commit("ore");

    cluster['a'].group.raft_mut().vote ^= 1;
    cluster.commit("gem");
}

#[test]
#[should_panic = "memory is corrupted"]
fn a_candidate_does_not_lead_by_a_vote_that_never_came() {
    let mut cluster = Cluster::founded_by("abc");
    cluster.commit("ore");

    let raft = cluster['b'].group.raft_mut();
    raft.become_candidate();
    raft.become_leader();
    cluster.step();
}

/// It commits by its own word, and in the same turn goes back to a configuration under which it could not.
#[test]
fn a_lone_forced_primary_that_gives_way_is_not_taken_for_corrupted() {
    for steps in 0..6 {
        let mut cluster = Cluster::founded_by("a");
        // The two rivals have different histories.
        cluster.has_liars = true;
        "de".chars().for_each(|name| cluster.wipe(name));
        cluster.connect("ade");
        cluster.commit("ore");
        cluster.connect("ae");
        cluster.commit("gem");
        cluster.declare_lost('a', "de");
        cluster.connect("d e");

        cluster.listed = "e".to_owned();
        cluster.run();
        assert!(accept_loss(&mut cluster, 'e'));
        cluster.step();
        cluster['e'].node.flush();
        cluster.restart('e');

        cluster.listed = "d".to_owned();
        cluster.run();
        assert!(accept_loss(&mut cluster, 'd'));
        (0..steps).for_each(|_| cluster.step());
        cluster.split("de");
        let rival = &mut cluster['e'];
        rival.group.introduce_to(node('d'), &mut rival.node);
        let (_, hello) = rival.node.outbox.pop().unwrap();
        cluster['d'].receive(hello);
        cluster.run();
    }
}
