//! The counting itself, one case to a line.

use reprise_replication::rules::{commit_index, forced, is_quorum, is_unanimous, may_vote_for};
use reprise_types::membership::{Configuration, EntryId, VoterId};
use reprise_types::{DiskId, Epoch, LogIndex};

use crate::cluster::node;

/// `a` is a seated life, `a'` is the next after a reboot, and `a!` is on another disk.
fn life(name: &str) -> VoterId {
    let node = node(name.chars().next().unwrap());
    VoterId {
        node,
        disk: DiskId(node.0 + if name.ends_with('!') { 100 } else { 0 }),
        nonce: node.0 * 10 + name.len() as u64,
        incarnation: 0,
    }
}

fn lives(names: &str) -> impl Iterator<Item = VoterId> {
    names.split_whitespace().map(life)
}

/// As in `"a b c"`, or `"a b d / a b c"` while it is joint.
fn configuration(seats: &str) -> Configuration {
    let (voters, outgoing) = seats.split_once('/').unwrap_or((seats, ""));
    Configuration {
        outgoing: lives(outgoing).collect(),
        ..Configuration::founding(lives(voters))
    }
}

#[test]
fn a_quorum_is_most_seated_lives_or_every_node() {
    for (seats, agreeing, lost, is_enough) in [
        ("a b c", "a b", "", true),
        ("a b c", "a", "", false),
        ("a b c", "a b'", "", false),
        ("a b c", "a' b' c'", "", true),
        ("a b c", "a' b' c!", "", true),
        ("a b c", "a b! c!", "", false),
        ("a b c", "a' b'", "c", true),
        ("a b c", "a b!", "c", false),
        ("a b c", "a", "b c", false),
        ("a b", "a", "", false),
        ("a b", "a' b!", "", true),
        ("a", "a!", "", false),
        ("a b d / a b c", "a b", "", true),
        ("a b d / a b c", "a c", "", false),
        ("a b d / a b c", "a d", "", false),
        ("", "a", "", false),
    ] {
        let disks = &Vec::from_iter(lives(lost).map(|it| it.disk));
        let agrees = |node| lives(agreeing).find(|it| it.node == node);
        assert_eq!(
            is_quorum(&configuration(seats), disks, agrees),
            is_enough,
            "`{agreeing}` of `{seats}`, with `{lost}` lost"
        );
    }
}

#[test]
fn an_entry_is_committed_by_a_quorum_with_the_primary_and_a_second_disk() {
    for (seats, holders, flushed, lost, committed) in [
        ("a b c", "a b c", [7, 5, 3], "", 5),
        ("a b c", "a b c", [3, 5, 7], "", 3),
        ("a b c", "a b' c'", [7, 5, 3], "", 3),
        ("a b c", "a b' d", [7, 5, 3], "", 0),
        ("a b c", "a b' d", [7, 5, 3], "c", 5),
        ("a b", "a d e", [7, 5, 3], "b", 5),
    ] {
        let disks = &Vec::from_iter(lives(lost).map(|it| it.disk));
        let held = Vec::from_iter(lives(holders).zip(flushed.map(LogIndex)));
        assert_eq!(
            commit_index(&configuration(seats), disks, &held),
            LogIndex(committed),
            "`{holders}` of `{seats}`, with `{lost}` lost"
        );
    }
}

#[test]
fn a_log_that_ends_before_the_floor_gets_no_vote() {
    let entry = |epoch, index| EntryId {
        epoch: Epoch(epoch),
        index: LogIndex(index),
    };
    let floor = entry(2, 5);
    assert!(may_vote_for(floor, floor) && may_vote_for(entry(3, 6), floor));
    assert!(!may_vote_for(entry(2, 4), floor) && !may_vote_for(entry(1, 9), floor));
}

#[test]
fn a_forced_configuration_seats_listed_voters_first_and_learners_only_to_make_two() {
    for (last, listed, answering, seats) in [
        ("a b c", "a b c", "d c! b! a!", "a! b! c!"),
        ("a b c", "b d e", "a b c d e", "b d e"),
        ("a b d", "a b", "a b c d", "a b d"),
        ("a b c", "a b c", "a b d", "a b"),
        ("a b c", "a b c", "e d a", "a d"),
        ("a b c", "a b c", "a", ""),
        ("a b", "a b", "a", ""),
        ("a", "a", "d a!", "a!"),
    ] {
        let nodes = Vec::from_iter(lives(listed).map(|it| it.node));
        let found = forced(&configuration(last), &nodes, lives(answering).collect());
        assert_eq!(
            found,
            (!seats.is_empty()).then(|| configuration(seats)),
            "`{answering}`"
        );
    }
}

#[test]
fn a_forced_election_needs_the_very_life_of_every_seat() {
    for (seats, agreeing, is_enough) in [
        ("a b! c!", "a b! c!", true),
        ("a b! c!", "a b!", false),
        ("a b c", "a b'", false),
        ("a b c", "a b c'", false),
        ("a b", "a d", false),
    ] {
        let agrees = |node| lives(agreeing).find(|it| it.node == node);
        assert_eq!(
            is_unanimous(&configuration(seats), agrees),
            is_enough,
            "`{agreeing}` of `{seats}`"
        );
    }
}
