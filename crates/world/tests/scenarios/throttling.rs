//! Attempts that the scheduler has refused, and timers that take too much.

use std::time::Duration;

use reprise_types::input::{Attempt, Call, Input, Throttled};
use reprise_types::{Answer, Error, ErrorCode, Identity, SessionId};
use reprise_world::{NoticeBody, World, attempt_of};

use crate::stage::*;

fn mischief() -> Stage {
    let mut stage = Stage::unpublished();
    let module = reprise_builder::bundled_module("mischief").unwrap();
    value(stage.ask(publish(module.into(), None)));
    stage
}

fn throttled(attempt: Attempt) -> Input {
    Input::Throttled(Box::new(Throttled {
        attempt,
        caller: Identity(2),
        reducer: "dither".to_owned(),
        retry_after_ms: 70,
    }))
}

/// A session's call, and what is logged in its place if it is refused.
fn attempts(session: SessionId, sequence: u64) -> [Input; 2] {
    let call = call(session, sequence, invocation("dither", false));
    let refused = Attempt::Call(Call {
        invocation: None,
        ..call.clone()
    });
    [Input::Call(call), throttled(refused)]
}

fn reply(stage: &mut Stage, input: Input) -> Answer {
    match stage.apply([input]).pop() {
        Some((_, NoticeBody::Reply { answer, .. })) => answer,
        other => panic!("no reply: {other:?}"),
    }
}

#[track_caller]
fn assert_throttled(error: &Error) {
    assert_eq!(
        (error.code, error.retry_after_ms),
        (ErrorCode::Throttled, Some(70))
    );
    assert!(error.message.contains("`dither`"), "{error}");
}

#[test]
fn a_call_that_was_throttled_never_runs_though_a_repeat_is_let_in() {
    let mut stage = mischief();
    let session = stage.attached(open(2, 1));
    let [admitted, refused] = attempts(session, 1);

    let answer = reply(&mut stage, refused);
    let Answer::NeverRuns(error) = &answer else {
        panic!("{answer:?}");
    };
    assert_throttled(error);
    let mut stage = Stage::over(World::restore(runtime(), stage.world.freeze()).unwrap());
    assert_eq!(reply(&mut stage, admitted), answer);

    let [next, _] = attempts(session, 2);
    assert!(matches!(reply(&mut stage, next), Answer::Ran(_)));
}

#[test]
fn a_call_that_has_run_keeps_its_outcome_though_a_repeat_is_throttled() {
    let mut stage = mischief();
    let [admitted, refused] = attempts(stage.attached(open(2, 1)), 1);

    let answer = reply(&mut stage, admitted);
    assert!(matches!(answer, Answer::Ran(_)));
    assert_eq!(reply(&mut stage, refused), answer);
}

#[test]
fn a_throttled_request_runs_when_it_is_repeated_with_its_key() {
    let mut stage = mischief();
    let request = keyed(Identity(2), 9, invoke("dither", false));
    let Input::Keyed(keyed) = &request else {
        unreachable!()
    };
    let refused = throttled(attempt_of(keyed));

    let Answer::Refused(error) = stage.answer(refused) else {
        panic!("it was not refused");
    };
    assert_throttled(&error);
    assert!(matches!(stage.answer(request), Answer::Ran(_)));
}

#[test]
fn a_request_that_has_run_keeps_its_outcome_though_its_retry_is_throttled() {
    let mut stage = mischief();
    let request = |for_ever: bool| keyed(Identity(2), 9, invoke("dither", for_ever));
    let refused = |request| match request {
        Input::Keyed(keyed) => throttled(attempt_of(&keyed)),
        _ => unreachable!(),
    };

    let answer = stage.answer(request(false));
    assert!(matches!(answer, Answer::Ran(_)));
    assert_eq!(stage.answer(refused(request(false))), answer);
    let other = stage.answer(refused(request(true)));
    assert!(matches!(other, Answer::NeverRuns(it) if it.code == ErrorCode::KeyReused));
}

#[test]
fn timers_that_breed_are_held_back_and_others_fire_on_time() {
    let mut stage = mischief();
    let count = |stage: &Stage, name: &str| {
        let tables = stage.world.tables();
        let place = tables.schema().tables.iter().position(|it| it.name == name);
        tables.len(reprise_types::TableId(place.unwrap() as u16))
    };
    let tick = |stage: &mut Stage, times| {
        for _ in 0..times {
            stage.now = stage.now + 10 * MILLISECOND;
            stage.apply([Input::Tick]);
        }
    };
    value(stage.ask(invoke("release_rabbits", String::from("paradise"))));
    tick(&mut stage, 400);

    let before = count(&stage, "rabbit");
    value(stage.ask(invoke("set_alarm", (SECOND, None::<Duration>, false))));
    tick(&mut stage, 100);

    assert_eq!(count(&stage, "ring"), 1);
    assert!((1..=201).contains(&(count(&stage, "rabbit") - before)));
}

#[test]
fn a_caller_over_http_for_whom_connect_loops_is_charged_and_leaves_no_trace() {
    let mut stage = Stage::unpublished();
    value(stage.ask(publish(crate::recorder::module(), None)));
    let before = stage.world.hashes().state;

    // The recorder's `connect` loops for player 99.
    let answer = stage.answer(keyed(Identity(99), 0, invoke("act", 1u8)));
    assert!(matches!(answer, Answer::NeverRuns(it) if it.code == ErrorCode::Forbidden));
    let cost = stage.out.costs.last().unwrap();
    assert!(cost.exhausted && cost.caller == Identity(99));
    assert_eq!(stage.world.hashes().state, before);
    value(stage.answer(keyed(Identity(2), 0, invoke("act", 1u8))));
}
