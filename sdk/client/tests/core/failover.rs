//! Noticing that a node has failed, and choosing the next.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use reprise_client::{Config, Event};
use reprise_types::ErrorCode;
use reprise_types::input::Claim;
use reprise_types::protocol::{ClientMessage, Freshness, ServerMessage, VERSION};

use crate::stage::{SESSION, Stage};

/// How many milliseconds of silence the client now puts up with while it is owed an answer.
fn patience(stage: &mut Stage) -> u64 {
    let link = stage.link;
    let mut waited = 0;
    while stage.link == link {
        stage.wait(1);
        waited += 1;
    }
    waited
}

#[test]
fn a_silent_node_is_pinged_and_then_left_for_one_that_it_named() {
    let mut stage = Stage::connected();
    stage.wait(500);
    stage.call();
    stage.wait(80);
    assert_eq!(stage.sent.last(), Some(&ClientMessage::Ping));

    assert_eq!(patience(&mut stage), 120);
    assert_ne!(stage.dialled[1], "a");

    stage.open();
    let hello = ClientMessage::Hello {
        version: VERSION,
        token: Some("guest".to_owned()),
        claim: Claim::Resume(SESSION),
        attachment: 2,
    };
    assert_eq!(stage.sent.last(), Some(&hello));
}

#[test]
fn a_node_that_answers_pings_or_is_sending_a_large_frame_is_kept() {
    let mut stage = Stage::connected();
    stage.call();
    for _ in 0..20 {
        stage.wait(150);
        stage.hear(ServerMessage::Pong);
        stage.wait(150);
        stage.core.handle_progress(stage.link.unwrap(), stage.now);
    }
    assert_eq!(stage.dialled, ["a"]);
}

#[test]
fn an_idle_client_is_slower_to_leave() {
    assert_eq!(patience(&mut Stage::connected()), 2000);
}

#[test]
fn a_client_does_not_blame_the_node_for_its_own_pause() {
    let mut stage = Stage::connected();
    stage.call();
    for _ in 0..2 {
        stage.now = stage.now + Duration::from_secs(5);
        stage.poll();
    }
    assert_eq!(stage.dialled, ["a"]);
    assert_eq!(patience(&mut stage), 120);
}

#[test]
fn patience_grows_while_every_node_seems_slow_and_shrinks_when_pongs_are_quick() {
    let mut stage = Stage::dialling(Config::new(["a", "b", "c"]));
    let waits = [(); 7].map(|()| patience(&mut stage));
    assert_eq!(waits, [200, 1460, 1460, 1460, 1460, 1460, 2420]);

    stage.welcome(10);
    for _ in 0..3000 {
        stage.wait(1);
        if stage.sent.pop() == Some(ClientMessage::Ping) {
            stage.hear(ServerMessage::Pong);
        }
    }
    stage.hear(ServerMessage::Pong);
    stage.call();
    assert_eq!(patience(&mut stage), 200);
}

#[test]
fn one_silent_node_of_many_makes_the_client_patient_with_the_others_but_not_with_that_one() {
    let mut stage = Stage::dialling(Config::new(["a", "b", "c", "d", "e", "f"]));
    assert_eq!(patience(&mut stage), 200);

    (0..1400).for_each(|_| stage.wait(1));
    assert_eq!(stage.dialled.len(), 2);

    while stage.dialled.last() != stage.dialled.first() {
        stage.open();
        stage.hear(ServerMessage::Closing(ErrorCode::Unavailable.because("")));
        while stage.link.is_none() {
            stage.wait(1);
        }
    }
    assert_eq!(patience(&mut stage), 200);
}

#[test]
fn patience_does_not_shrink_while_the_call_that_ran_out_of_it_is_unanswered() {
    let mut stage = Stage::connected();
    stage.call();
    while patience(&mut stage) < 400 {}

    stage.welcome(10);
    for _ in 0..2000 {
        stage.wait(1);
        if stage.sent.pop() == Some(ClientMessage::Ping) {
            stage.hear(ServerMessage::Pong);
        }
    }
    stage.hear(ServerMessage::Pong);
    assert!(patience(&mut stage) >= 400);
}

#[test]
fn a_frame_that_stalls_is_awaited_for_as_long_as_it_had_been_arriving() {
    let mut stage = Stage::connected();
    stage.set_view(&["first"]);
    for _ in 0..=100 {
        stage.wait(50);
        stage.core.handle_progress(stage.link.unwrap(), stage.now);
    }
    assert!(stage.sent.contains(&ClientMessage::Ping));
    assert_eq!(patience(&mut stage), 80 + 5000);
}

#[test]
fn nodes_that_say_they_cannot_serve_yet_are_tried_again_before_the_silent_one() {
    let mut stage = Stage::connected();
    stage.call();
    patience(&mut stage);
    for _ in 0..6 {
        stage.open();
        stage.hear(ServerMessage::Closing(ErrorCode::Unavailable.because("")));
    }
    assert!(stage.dialled[1..].iter().all(|url| url != "a"));
}

#[test]
fn a_lone_node_is_left_alone_for_as_long_as_it_asks() {
    let mut stage = Stage::dialling(Config::new(["a"]));
    stage.open();
    let busy = ErrorCode::Overloaded.because("busy");
    let busy = busy.retry_after(Duration::from_secs(3));
    stage.hear(ServerMessage::Closing(busy));

    stage.wait(3000);
    assert_eq!(stage.dialled.len(), 1);
    stage.wait(20);
    assert_eq!(stage.dialled.len(), 2);
}

#[test]
fn a_ban_stops_the_client_but_a_bad_token_or_an_unknown_world_only_once_every_node_agrees() {
    for (code, nodes_asked) in [
        (ErrorCode::Forbidden, 1),
        (ErrorCode::Unauthenticated, 3),
        (ErrorCode::UnknownWorld, 3),
    ] {
        let mut stage = Stage::dialling(Config::new(["a", "b", "c"]));
        while stage.events.is_empty() {
            stage.open();
            stage.hear(ServerMessage::Closing(code.because("no")));
        }
        assert_eq!(stage.events, [Event::Closed(Some(code.because("no")))]);
        assert_eq!(stage.dialled.len(), nodes_asked);
    }
}

#[test]
fn a_source_of_tokens_that_panics_is_asked_again() {
    let asked = AtomicUsize::new(0);
    let source = move || {
        assert!(
            asked.fetch_add(1, Relaxed) >= 5,
            "the file is being written"
        );
        "fresh".to_owned()
    };
    let mut stage = Stage::dialling(Config::new(["a"]).token("old").refresh_token(source));
    stage.welcome(10);

    for _ in 0..6 {
        stage.hear(ServerMessage::Closing(
            ErrorCode::Unauthenticated.because("no"),
        ));
        assert!(!matches!(stage.events.last(), Some(Event::Closed(_))));
        stage.open();
    }

    assert_eq!(stage.core.token(), Some("fresh"));
}

#[test]
fn a_revoked_token_stops_the_client_however_many_other_nodes_are_silent() {
    let mut stage = Stage::dialling(Config::new(["a", "b", "c", "d", "e", "f"]));
    let revoked = ErrorCode::Unauthenticated.because("no");
    stage.welcome(10);
    // No node answers, and the client learns to wait longer for each.
    stage.wait(60_000);

    for _ in 0..3000 {
        if stage.link.is_some()
            && stage
                .dialled
                .last()
                .is_some_and(|it| it == "a" || it == "b")
        {
            stage.open();
            stage.hear(ServerMessage::Closing(revoked.clone()));
        }
        stage.wait(100);
    }

    assert_eq!(stage.events.last(), Some(&Event::Closed(Some(revoked))));
}

#[test]
fn a_client_that_has_slept_asks_every_node_again_before_it_believes_one() {
    for code in [ErrorCode::UnknownWorld, ErrorCode::Unauthenticated] {
        let mut stage = Stage::dialling(Config::new(["a", "b", "c"]));
        stage.welcome(10);
        stage.hear(ServerMessage::Closing(ErrorCode::Unavailable.because("no")));
        // One node is mistaken, and the others are in an outage.
        let answer = |stage: &mut Stage| {
            let is_mistaken = stage.dialled.last().is_some_and(|it| it == "a");
            let code = [ErrorCode::Unavailable, code][usize::from(is_mistaken)];
            stage.hear(ServerMessage::Closing(code.because("no")));
        };
        for turn in 0.. {
            stage.open();
            if turn >= 9 && stage.dialled.last().is_some_and(|it| it == "a") {
                break;
            }
            answer(&mut stage);
        }

        stage.now = stage.now + Duration::from_secs(3600);
        answer(&mut stage);

        assert!(!stage.events.iter().any(|it| matches!(it, Event::Closed(_))));
        stage.welcome(20);
    }
}

#[test]
fn a_client_waits_ten_minutes_for_a_deleted_world_to_be_restored_and_then_stops() {
    let (mut stage, unknown) = (Stage::connected(), ErrorCode::UnknownWorld.because("no"));
    let refuse_for = |stage: &mut Stage, seconds| {
        for _ in 0..seconds {
            stage.hear(ServerMessage::Closing(unknown.clone()));
            if stage.events.contains(&Event::Closed(Some(unknown.clone()))) {
                return true;
            }
            stage.wait(1000);
            stage.open();
        }
        false
    };

    assert!(!refuse_for(&mut stage, 590));
    stage.reconnect(20);
    assert!(!refuse_for(&mut stage, 590));
    // A node that cannot tell just now does not start the wait again.
    stage.hear(ServerMessage::Closing(ErrorCode::Unavailable.because("no")));
    stage.wait(1000);
    stage.open();
    assert!(refuse_for(&mut stage, 20));
}

#[test]
fn an_unanswered_query_is_asked_of_the_next_node() {
    let mut stage = Stage::connected();
    stage.core.query("SELECT 1".to_owned(), Freshness::Latest);
    stage.poll();
    let asked = stage.sent.clone();
    assert_eq!(asked.len(), 1);

    stage.reconnect(20);
    assert_eq!(stage.sent, asked);
}

fn invite(stage: &mut Stage, to: &str) {
    let nodes = ["a", "b", "c"].map(String::from).into();
    stage.hear(ServerMessage::invitation(to.to_owned(), nodes));
}

#[test]
fn an_invitation_is_taken_up_and_a_plain_list_of_nodes_moves_no_one() {
    for to in ["b", "c"] {
        let mut stage = Stage::connected();
        stage.hear(ServerMessage::Nodes(
            [to, "a", "d"].map(String::from).into(),
        ));
        invite(&mut stage, "a");
        assert_eq!(stage.dialled, ["a"]);

        invite(&mut stage, to);
        assert_eq!(stage.dialled, ["a", to]);
    }
}

#[test]
fn invitations_to_a_node_that_cannot_be_reached_are_taken_up_ever_more_seldom() {
    let mut stage = Stage::connected();
    for _ in 0..120 {
        let link = stage.link;
        invite(&mut stage, "b");
        if stage.link != link {
            stage.reconnect(10);
        }
        stage.wait(500);
    }
    let attempts = stage.dialled.iter().filter(|it| *it == "b").count();
    assert_eq!(attempts, 6);
}

#[test]
fn a_client_that_loses_its_node_tries_those_that_serve_its_world_first() {
    let strangers = (0..20).map(|number| format!("stranger {number}"));
    let mut stage = Stage::dialling(Config::new(strangers));
    stage.welcome(10);
    stage.reconnect(10);
    assert!(["a", "b", "c"].contains(&stage.dialled[1].as_str()));
}
