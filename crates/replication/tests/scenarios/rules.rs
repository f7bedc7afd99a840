//! The counting itself, one case to a line.

use reprise_replication::rules::{Losses, commit_index, is_quorum, may_vote_for};
use reprise_types::membership::{Configuration, EntryId, Life};
use reprise_types::{DiskId, Epoch, LogIndex};

use crate::cluster::node;

/// `a` is a seated life, `a'` is the next after a reboot, and `a!` is on another disk.
fn life(name: &str) -> Life {
    let node = node(name.chars().next().unwrap());
    Life {
        node,
        disk: DiskId(node.0 + if name.ends_with('!') { 100 } else { 0 }),
        nonce: node.0 * 10 + name.len() as u64,
        incarnation: 0,
    }
}

fn lives(names: &str) -> impl Iterator<Item = Life> {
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
    for (seats, agreeing, lost, is_accepted, is_enough) in [
        ("a b c", "a b", "", false, true),
        ("a b c", "a", "", false, false),
        ("a b c", "a b'", "", false, false),
        ("a b c", "a b'", "", true, false),
        ("a b c", "a' b' c'", "", false, true),
        ("a b c", "a' b' c!", "", false, true),
        ("a b c", "a b! c!", "", false, false),
        ("a b c", "a b! c!", "", true, true),
        ("a b c", "a' b'", "c", false, true),
        ("a b c", "a b!", "c", false, false),
        ("a b c", "a", "b c", false, false),
        ("a b", "a", "", false, false),
        ("a b", "a' b!", "", false, true),
        ("a", "a!", "", false, false),
        ("a b d / a b c", "a b", "", false, true),
        ("a b d / a b c", "a c", "", false, false),
        ("a b d / a b c", "a d", "", false, false),
        ("", "a", "", true, false),
    ] {
        let disks = &Vec::from_iter(lives(lost).map(|it| it.disk));
        let agrees = |node| lives(agreeing).find(|it| it.node == node);
        assert_eq!(
            is_quorum(&configuration(seats), Losses { disks, is_accepted }, agrees),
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
        let losses = Losses {
            disks,
            is_accepted: false,
        };
        assert_eq!(
            commit_index(&configuration(seats), losses, &held),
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
