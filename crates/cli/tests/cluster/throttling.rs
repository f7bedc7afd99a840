//! Clients who take too much are held back, told why and named, and the others carry on.

use reprise_client::Verdict;
use reprise_types::protocol::{ClientMessage, Subscribe};
use reprise_types::{Error, ErrorCode, QueryId, RequestId, wire};
use serde_json::json;

use crate::rig::{Crowd, Player, Socket, Stage, assert_says, find, finish, wait_until};

fn assert_throttled(error: &Error, words: &str) {
    assert_eq!(error.code, ErrorCode::Throttled, "{error}");
    assert_says(error, words);
}

#[test]
fn a_player_who_floods_a_looping_reducer_is_throttled_and_named_and_no_one_else_is() {
    let stage = Stage::with("mischief");
    let (vandal, neighbour) = (Player::bound_to(&stage, 1), Player::bound_to(&stage, 2));
    let crowd = Crowd::gather(&stage);

    let calls: Vec<_> = (0..4000)
        .map(|_| vandal.client.call("dither", &true))
        .collect();
    let verdicts: Vec<_> = calls.into_iter().map(finish).collect();
    let runs = verdicts.iter().filter(|it| it.position().is_some()).count();
    assert!(runs < 200, "{runs} looping calls ran");
    let refusal = verdicts.iter().find_map(|verdict| match verdict {
        Verdict::Refused(error) if error.code == ErrorCode::Throttled => Some(error),
        _ => None,
    });
    assert_throttled(
        refusal.unwrap(),
        "calls to `dither` have been taking too much of the world's time",
    );
    assert!(refusal.unwrap().retry_after_ms.is_some());

    match finish(neighbour.client.call("dither", &false)) {
        Verdict::Refused(error) => assert_ne!(error.code, ErrorCode::Throttled),
        verdict => assert_eq!(verdict.value(), Some(())),
    }
    let (leader, name) = (stage.leader(), vandal.identity.to_string());
    wait_until("the offender to be named", || {
        vandal.call("dither", &true);
        let named = &stage.copy(leader, stage.world())["throttled"][0];
        named["reducer"] == "dither" && named["last_caller"] == name
    });
    wait_until("a line in the log", || {
        stage
            .log(leader)
            .unwrap()
            .contains(&format!("`dither` by {name}"))
    });

    vandal.run::<()>("dither", &false);
    crowd.make_progress();
    crowd.disperse_unharmed().assert_kept(&stage);
}

#[test]
fn a_throttled_http_call_is_told_when_to_retry_and_then_runs_under_the_same_key() {
    let stage = Stage::alone("mischief");
    let call = |key: &str| {
        stage.call(
            0,
            stage.world(),
            "write_then_loop_long",
            &json!({}),
            Some(key),
        )
    };
    let mut keys = (0..).map(|number: u32| number.to_string());

    // One at a time would only be made to wait.
    let (key, refusal) = find("a refusal", || {
        let keys: Vec<_> = keys.by_ref().take(16).collect();
        std::thread::scope(|scope| {
            let attempts: Vec<_> = keys.iter().map(|key| scope.spawn(|| call(key))).collect();
            let responses = attempts.into_iter().map(|it| it.join().unwrap());
            let mut responses = keys.iter().zip(responses);
            responses
                .find_map(|(key, it)| Some((key.clone(), it.ok().filter(|it| it.status == 429)?)))
        })
    });
    assert_eq!(refusal.body["error"]["code"], "throttled");
    assert!(refusal.body["error"]["retry_after_ms"].is_u64());
    assert_eq!(stage.insist([0], |_| call(&key)).status, 422);
}

#[test]
fn a_player_who_keeps_scanning_a_large_table_is_throttled_and_no_one_else_is() {
    let stage = Stage::alone("mischief");
    for _ in 0..50 {
        stage.run("fill", json!({"count": 1000}));
    }
    let [glutton, neighbour] = [0; 2].map(|node| Player::bound_to(&stage, node));
    let scan = "SELECT SUM(id) FROM note";

    let refusal = find("a refusal", || {
        let answers: Vec<_> = (0..4).map(|_| glutton.client.query(scan)).collect();
        let mut errors = answers.into_iter().filter_map(|it| finish(it).err());
        errors.find(|error| error.code == ErrorCode::Throttled && error.retry_after_ms.is_some())
    });
    assert_throttled(&refusal, "reading too much");
    let named = format!(r#"reducer="(query)",caller="{}""#, glutton.identity);
    assert_says(stage.metrics(0, &stage.token).unwrap(), &named);

    if let Err(error) = finish(neighbour.client.query(scan)) {
        assert_eq!(error.code, ErrorCode::Unavailable);
    }
    find("the throttling to end", || {
        finish(glutton.client.query(scan)).ok()
    });
}

#[test]
fn one_player_cannot_take_all_the_live_queries_that_no_index_serves() {
    let stage = Stage::alone("mischief");
    let [glutton, neighbour] = [0; 2].map(|node| Player::bound_to(&stage, node));
    let watch = |player: &Player, numbers: std::ops::Range<u32>| {
        let unindexed = |number| format!("SELECT * FROM ring WHERE alarm <> {number}");
        find("a verdict on the view", || {
            match finish(player.client.set_view(numbers.clone().map(unindexed))) {
                Err(error) if error.code.is_transient() => None,
                result => Some(result.map(drop).map_err(|error| error.code)),
            }
        })
    };

    assert_eq!(watch(&glutton, 1..129), Err(ErrorCode::QueryTooCostly));
    assert_eq!(watch(&glutton, 1..33), Ok(()));
    assert_eq!(watch(&neighbour, 101..133), Ok(()));
}

#[test]
fn a_client_that_does_not_read_is_disconnected_and_the_others_carry_on() {
    let stage = Stage::with("mischief");
    let crowd = Crowd::gather(&stage);
    let text = "x".repeat(100_000);

    // On a busy machine its node may send it elsewhere before it has been sent enough.
    find("a disconnection for slowness", || {
        let mut deaf = Socket::welcomed(&stage, 0);
        deaf.send(wire::encode(&ClientMessage::Subscribe(Subscribe {
            request: RequestId(1),
            add: vec![(QueryId(1), "SELECT * FROM shout".into())],
            remove: Vec::new(),
            resume_from: None,
        })));
        for _ in 0..200 {
            stage.run("shout", json!({"text": text}));
        }
        (stage.copy(0, stage.world())["refused"]["too_slow"] != 0).then_some(())
    });
    crowd.make_progress();
    crowd.disperse_unharmed().assert_kept(&stage);
}
