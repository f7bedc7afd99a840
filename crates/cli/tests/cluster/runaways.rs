//! Reducers that misbehave leave no trace, and nothing carries over from one call to the next.

use mischief::misdeeds::Note;
use mischief::people::Shout;
use reprise_client::Verdict;
use reprise_types::FailureKind;
use serde_json::{Value as Json, json};

use crate::rig::files::proven_snapshots;
use crate::rig::{NODES, Player, Stage, assert_says, wait_until};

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
fn a_copy_that_began_from_a_snapshot_runs_out_of_budget_where_the_others_do() {
    for module in ["bank", "bank/typescript"] {
        let mut stage = Stage::start(module, &["bank"], &["--snapshot-replay-ms=5"]);
        let run_out = |stage: &Stage, key: &str| {
            let accounts = json!({"first": 1_000_000, "count": 100_000_000, "balance": 1});
            let call = |node| stage.call(node, "bank", "open", &accounts, Some(key));
            NODES.map(|node| stage.insist([node], call).body["error"]["message"].take())
        };
        let first = run_out(&stage, "first");
        assert_says(&first[0], "used up its budget at ");
        assert!(first.iter().all(|it| *it == first[0]), "{first:?}");

        let (node, mut opened) = (stage.leader(), 0);
        wait_until("the primary has a snapshot", || {
            stage.run("open", json!({"first": opened, "count": 500, "balance": 1}));
            opened += 500;
            !proven_snapshots(stage.data(node)).is_empty()
        });
        stage.kill_together(&[node]);
        stage.restart_all(&[node]);

        assert_eq!(run_out(&stage, "first"), first);
        assert_eq!(run_out(&stage, "second"), first);
        stage.settle();
    }
}

#[test]
fn a_player_learns_how_a_reducer_failed_and_watchers_see_nothing_of_it() {
    let stage = Stage::alone("mischief");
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
