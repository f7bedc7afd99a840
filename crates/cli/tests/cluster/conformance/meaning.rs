//! Whatever a typed query or call accepts becomes the query or call that was meant, or is refused by name.

use reprise_types::protocol::ClientMessage;
use reprise_types::{Answer, Failure, FailureKind, Outcome, Position};
use serde_json::json;

use super::player::Player;
use super::scripted_node::ScriptedNode;
use super::values::{extremes, invention};
use super::views::place;
use crate::rig::{Stage, wait_until};

#[test]
fn empty_lists_nulls_long_chains_and_an_empty_token_mean_the_same_to_every_client() {
    let stage = Stage::with("gamut");
    stage.run("store", json!({"id": 1, "sample": invention()}));
    stage.run("store", json!({"id": 2, "sample": extremes()}));

    for mut player in Player::all() {
        player.ask(&format!("connect {} gamut empty usual", stage.urls[0]));
        player.expect("edges", "ok - 1+2 2 1 1+2 2 1 1");
    }
}

#[test]
fn what_a_language_lets_through_finds_the_right_rows_or_is_refused_by_name() {
    let stage = Stage::with("gamut");
    for (id, long) in [(1, 76_561_198_243_149_168_u64), (2, 76_561_198_243_149_170)] {
        let mut sample = invention();
        sample["long"] = json!(long);
        stage.run("store", json!({"id": id, "sample": sample}));
    }
    let [mut typescript, mut csharp] = [Player::in_typescript(), Player::in_csharp()];
    typescript.join(&stage, &stage.urls[0], "samples");
    csharp.join(&stage, &stage.urls[0], "samples");

    typescript.expect("misuse", "ok");
    let null = "has a null where a value is needed";
    csharp.expect(
        "misuse",
        &format!("ok 2 3 12; `excuse` {null}; `sample` {null}"),
    );
    assert_eq!(stage.rows("SELECT id FROM sample WHERE id = 9"), json!([]));
}

/// The Rust client has no result for such a query, and says so with `None`.
#[test]
fn the_result_of_a_query_of_whole_rows_has_that_querys_rows_alone() {
    let stage = Stage::with("gamut");
    let mut players = [Player::in_typescript(), Player::in_csharp()];
    place(&stage, 1, 1, 10);
    place(&stage, 2, 2, 20);
    for player in &mut players {
        player.join(&stage, &stage.urls[0], "zone:1");
        // One result is asked for after its query is in the view, and the other before.
        player.expect("rows zone:1", "ok 1/1/10");
        player.expect("rows zone:2", "ok");
        player.ask("subscribe zone:2");
        player.expect("rows zone:2", "ok 2/2/20");
    }

    place(&stage, 1, 2, 11);
    for player in &mut players {
        wait_until("the row to move", || {
            player.ask("rows zone:2") == "1/2/11 2/2/20"
        });
        player.expect("rows zone:1", "ok");
        player.ask("unsubscribe zone:2");
        player.expect("rows zone:2", "ok");
    }
}

#[test]
fn a_built_query_may_have_a_rate() {
    let stage = Stage::with("gamut");
    place(&stage, 1, 1, 10);
    place(&stage, 2, 2, 20);
    stage.run("label", json!({"tag": 2, "text": "two"}));
    for mut player in Player::all_at(&stage, 0, "labelled") {
        player.expect("rows labelled", "ok 2/2/20");
    }
}

#[test]
fn calls_that_are_made_just_before_closing_are_sent_before_the_goodbye() {
    ScriptedNode::tell(&[], |node, player| {
        player.tell("close 2");

        assert_eq!([node.hear_call(), node.hear_call()], [(1, 0), (2, 0)]);
        assert_eq!(node.hear(), ClientMessage::Goodbye);
    });
}

#[test]
fn an_error_that_names_its_enum_is_read_as_no_other() {
    ScriptedNode::tell(&[], |node, player| {
        for (message, answer) in [
            ("Closed(BidError;) #", "ok Closed"),
            ("Closed(DoorError;) #", "ok none"),
        ] {
            player.tell("haggle 2");
            let (sequence, _) = node.hear_call();
            let (kind, message) = (FailureKind::Error, message.to_owned());
            let (position, result) = (Position(11), Err(Failure { kind, message }));
            node.reply(sequence, Answer::Ran(Outcome { position, result }));

            assert_eq!(player.answer(), answer);
        }
    });
}
