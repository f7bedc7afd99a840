//! Reducers that misbehave leave no trace, and nothing carries over from one call to the next.

use mischief::misdeeds::Note;
use mischief::people::Shout;
use reprise_client::Verdict;
use reprise_types::FailureKind;
use serde_json::{Value as Json, json};

use crate::rig::{NODES, Player, Stage, assert_says};

const MISDEEDS: [(&str, FailureKind, &str); 6] = [
    ("write_then_loop", FailureKind::OutOfBudget, "budget"),
    ("write_then_recurse", FailureKind::TooDeep, "deep"),
    ("write_then_bomb", FailureKind::OutOfMemory, "memory"),
    ("write_then_scan", FailureKind::OutOfBudget, "budget"),
    ("write_then_panic", FailureKind::Panic, "misdeeds.rs:"),
    ("write_then_fail", FailureKind::Error, "on second thoughts"),
];

#[test]
fn six_kinds_of_mischief_leave_the_hash_as_it_was_with_the_same_outcome_on_every_copy() {
    let stage = Stage::with("mischief");
    stage.run("fill", json!({"count": 50}));
    let before = stage.settle();

    for (reducer, _, words) in MISDEEDS {
        // Each copy answers a repeated key from the outcome that it found for itself.
        let call = |node| stage.call(node, "mischief", reducer, &json!({}), Some(reducer));
        let outcomes = NODES.map(|node| stage.insist([node], call));
        assert_eq!(outcomes[0].status, 422);
        assert_says(&outcomes[0].body["error"]["message"], words);
        assert!(outcomes.iter().all(|it| *it == outcomes[0]), "{outcomes:?}");
        assert_eq!(stage.settle(), before, "{reducer}");
    }

    stage.run("scribble", json!({}));
    assert_ne!(stage.settle(), before);
}

#[test]
fn a_player_learns_how_a_reducer_failed_and_watchers_see_nothing_of_it() {
    let stage = Stage::with("mischief");
    let player = Player::starting_at(&stage, 0);
    player.watch(&["SELECT * FROM note", "SELECT * FROM shout"]);
    let (notes, shouts) = (
        player.record::<Note>("note"),
        player.record::<Shout>("shout"),
    );

    for (reducer, kind, _) in MISDEEDS {
        let verdict = player.call(reducer, &());
        let is_expected =
            matches!(&verdict, Verdict::Failed { failure, .. } if failure.kind == kind);
        assert!(is_expected, "{reducer}: {verdict:?}");
    }

    assert_eq!((notes.so_far(), shouts.so_far()), (vec![], vec![]));
    assert_eq!(player.run::<u64>("write", &("first".to_owned(),)), 1);
}

#[test]
fn statics_and_hash_maps_behave_the_same_in_an_old_process_and_a_fresh_one() {
    let mut stage = Stage::with("mischief");
    let probe = |stage: &Stage| -> [Json; 3] {
        [
            stage.run("count_calls", json!({})),
            stage.run("hash_order", json!({"count": 100})),
            stage.run("allocate", json!({"bytes": 1000})),
        ]
    };
    let first = probe(&stage);
    assert_eq!(first[0], 1);
    for _ in 0..50 {
        assert_eq!(probe(&stage), first);
    }
    let roll = |stage: &Stage, node| {
        let count = json!({"count": 4});
        stage.insist([node], |it| {
            stage.call(it, "mischief", "roll", &count, Some("dice"))
        })
    };
    let dice = roll(&stage, 0);

    // The receipts' hash covers every result, so settling compares the old process with the new.
    for node in NODES {
        stage.kill(node).unwrap();
        stage.restart(node).unwrap();
        stage.settle();
        assert_eq!(probe(&stage), first);
        assert_eq!(roll(&stage, node), dice);
    }
}
