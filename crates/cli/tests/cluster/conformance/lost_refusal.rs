//! A call that never reached the log, although the one after it ran.
//!
//! That is what a world sees when a node refuses a call and the connection breaks before the client
//! hears of it. A relay brings it about, by passing on only the second of two calls.

use reprise_types::protocol::ServerMessage;
use reprise_types::{Answer, wire};

use super::player::Player;
use super::scripted_node::ScriptedNode;
use crate::rig::{Socket, Stage, find};

#[test]
fn a_call_whose_refusal_was_lost_is_refused_for_the_time_being_and_never_runs_late() {
    let stage = Stage::with("gamut");
    for mut player in Player::all() {
        let mut relay = ScriptedNode::listen();
        player.tell(&format!("connect {} gamut - patient", relay.url()));
        let mut node = find("a welcome", || introduce(&mut relay, &stage));
        assert!(player.answer().starts_with("ok"));

        player.ask("bump 2");
        let (_lost, second) = (relay.hear(), relay.hear());
        find("the second call to run", || {
            node.send(wire::encode(&second));
            node.receive().iter().any(has_run).then_some(())
        });
        drop((relay, node));

        let verdicts = player.wait_for(2, "settled");
        assert!(
            verdicts.contains(&"refused unavailable".into()),
            "{verdicts:?}"
        );
        assert!(verdicts.contains(&"committed 1 0".into()), "{verdicts:?}");
    }
    let counts = stage.rows("SELECT count FROM tally");
    assert!(counts.as_array().unwrap().iter().all(|it| it["count"] == 1));
}

/// Passes the client's next hello on, and the answer back. A welcome names the real nodes, so that
/// is where the client goes once the relay has gone.
fn introduce(relay: &mut ScriptedNode, stage: &Stage) -> Option<Socket> {
    relay.accept();
    let mut node = Socket::open(stage, 0);
    node.send(wire::encode(&relay.hear()));
    let answer = node.receive().remove(0);
    relay.say(&answer);
    matches!(answer, ServerMessage::Welcome(_)).then_some(node)
}

fn has_run(message: &ServerMessage) -> bool {
    matches!(
        message,
        ServerMessage::Reply {
            answer: Answer::Ran(_),
            ..
        }
    )
}
