//! A session's calls run once, and in order.

use reprise_types::input::{Call, Input};
use reprise_types::limits::MAX_UNSETTLED_CALLS;
use reprise_types::{Answer, ErrorCode, FailureKind, LogLevel, Sequence, SessionId};
use reprise_world::NoticeBody;

use crate::recorder::{ENDLESS, UNLUCKY};
use crate::stage::*;

fn act_with(session: SessionId, sequence: u64, after: u64, acknowledged: u64) -> Input {
    Input::Call(Call {
        after: Sequence(after),
        acknowledged: Sequence(acknowledged),
        ..call(session, sequence, invocation("act", sequence as u8))
    })
}

fn withdraw(session: SessionId, sequence: u64) -> Input {
    Input::Call(Call {
        invocation: None,
        ..call(session, sequence, invocation("", ()))
    })
}

#[test]
fn a_retry_gets_the_first_outcome_on_the_new_connection() {
    let mut stage = Stage::new();
    let session = stage.join(2);
    let answer = stage.answer(act(session, 1, 7));
    assert_eq!(value(answer.clone()), [7].as_slice());
    stage.apply([resume(2, session, 2)]);

    let sequence = Sequence(1);
    let notices = stage.apply([act(session, 1, 7)]);

    assert_eq!(notices, [(2, NoticeBody::Reply { sequence, answer })]);
    assert_eq!(stage.ran(), ["act(7)"]);
}

#[test]
fn a_failed_call_leaves_only_its_receipt_and_its_log_lines() {
    let mut stage = Stage::new();
    let session = stage.join(2);
    let before = stage.world.hashes();

    let answer = stage.answer(act(session, 1, UNLUCKY));

    assert_eq!(result(answer.clone()).unwrap_err().message, "unlucky");
    assert!(stage.out.changes.is_empty() && stage.out.events.is_empty());
    assert_eq!(stage.out.logs.len(), 1);
    assert_eq!(stage.world.hashes().state, before.state);
    assert_ne!(stage.world.hashes().receipts, before.receipts);
    assert_eq!(stage.answer(act(session, 1, 7)), answer);
}

#[test]
fn a_failure_does_not_take_its_neighbours_changes_with_it() {
    let mut stage = Stage::new();
    let session = stage.join(2);

    stage.apply([
        act(session, 1, 1),
        act(session, 2, UNLUCKY),
        act(session, 3, 3),
    ]);

    let events: Vec<u8> = stage.out.events.iter().map(|it| it.row[0]).collect();
    assert_eq!(events, [1, 3]);
    assert_eq!(stage.out.changes.len(), 2);
    assert_eq!(stage.ran(), ["act(1)", "act(3)"]);
}

#[test]
fn an_exhausted_budget_is_logged_and_charged_to_its_caller() {
    let mut stage = Stage::new();
    let session = stage.join(2);

    stage.apply([act(session, 1, 7), act(session, 2, ENDLESS)]);

    let [cost] = stage.out.costs[..] else {
        panic!("only the endless call is costly: {:?}", stage.out.costs);
    };
    assert!(cost.exhausted && cost.caller.0 == 2);
    let line = stage.out.logs.last().unwrap();
    assert_eq!((line.level, &*line.reducer), (LogLevel::Error, "act"));
    let failure = result(stage.answer(act(session, 2, ENDLESS))).unwrap_err();
    assert_eq!(failure.kind, FailureKind::OutOfBudget);
}

#[test]
fn a_call_that_overtakes_a_lost_one_waits_for_it() {
    let mut stage = Stage::new();
    let session = stage.join(2);

    assert_eq!(stage.apply([act(session, 2, 2)]), []);
    stage.apply([act(session, 1, 1), act(session, 2, 2)]);

    assert_eq!(stage.ran(), ["act(1)", "act(2)"]);
}

#[test]
fn a_call_that_was_skipped_never_runs_late() {
    let mut stage = Stage::new();
    let session = stage.join(2);
    value(stage.answer(act_with(session, 2, 0, 0)));

    let late = stage.answer(act(session, 1, 1));

    assert_eq!(never_runs(late), ErrorCode::Superseded);
    assert_eq!(stage.ran(), ["act(2)"]);
}

#[test]
fn a_withdrawal_stops_a_call_unless_it_has_run() {
    let mut stage = Stage::new();
    let session = stage.join(2);
    let first = stage.answer(act(session, 1, 1));

    assert_eq!(stage.answer(withdraw(session, 1)), first);
    assert_eq!(
        never_runs(stage.answer(withdraw(session, 2))),
        ErrorCode::Superseded
    );
    assert_eq!(
        never_runs(stage.answer(act(session, 2, 2))),
        ErrorCode::Superseded
    );
    assert_eq!(stage.ran(), ["act(1)"]);
}

#[test]
fn acknowledged_calls_are_refused_and_neither_run_nor_waited_for() {
    let mut stage = Stage::new();
    let session = stage.join(2);
    stage.answer(act(session, 1, 1));

    // Call 2 was lost, and the client has given it up.
    value(stage.answer(act_with(session, 3, 2, 2)));

    for late in [act(session, 1, 1), act(session, 2, 2)] {
        let answer = stage.answer(late);
        assert!(matches!(answer, Answer::Refused(it) if it.code == ErrorCode::Malformed));
    }
    assert_eq!(stage.ran(), ["act(1)", "act(3)"]);
}

#[test]
fn a_call_that_cannot_run_is_settled_with_the_reason() {
    let mut stage = Stage::new();
    let session = stage.join(2);
    let cases = [
        (invocation("dance", ()), ErrorCode::UnknownReducer),
        (invocation("act", 7u32), ErrorCode::BadArguments),
        (invocation("set_alarm", ()), ErrorCode::Forbidden),
        (invocation("connect", ()), ErrorCode::Forbidden),
    ];

    for (sequence, (invocation, code)) in (1..).zip(cases) {
        let answer = stage.answer(Input::Call(call(session, sequence, invocation)));
        assert_eq!(never_runs(answer), code);
        assert_eq!(never_runs(stage.answer(act(session, sequence, 7))), code);
    }
    assert!(stage.ran().is_empty());
}

#[test]
fn a_client_that_never_acknowledges_is_stopped_until_it_does() {
    let mut stage = Stage::new();
    let session = stage.join(2);
    let last = MAX_UNSETTLED_CALLS;
    stage.apply(Vec::from_iter((1..=last).map(|it| act(session, it, 7))));

    let over = stage.answer(act(session, last + 1, 7));
    value(stage.answer(act_with(session, last + 2, last + 1, 1)));

    assert_eq!(never_runs(over), ErrorCode::Overloaded);
    never_runs(stage.answer(act(session, last + 1, 7)));
    assert_eq!(stage.ran().len() as u64, last + 1);
}

#[test]
fn large_answers_fill_a_session_sooner() {
    let mut stage = Stage::new();
    let session = stage.join(2);
    let hoard = |sequence| Input::Call(call(session, sequence, invocation("hoard", ())));

    let kept = (1..100).take_while(|&it| matches!(stage.answer(hoard(it)), Answer::Ran(_)));

    assert_eq!(kept.count(), 70, "60 kB each, into 4 MiB");
    value(stage.answer(act_with(session, 72, 71, 1)));
}
