//! What the client may say of a call, and what it does to find out.

use std::mem::take;
use std::time::Duration;

use reprise_client::Verdict;
use reprise_types::input::Claim;
use reprise_types::limits::{MAX_ARGUMENT_BYTES, MAX_UNSETTLED_CALLS};
use reprise_types::protocol::{ClientMessage, ServerMessage};
use reprise_types::{
    Answer, Data, Error, ErrorCode, Outcome, Position, Reducer, Sequence, Trigger, Type,
};

use crate::stage::{Op, Stage, committed, ran, sail};

fn attempt(sequence: Sequence, acknowledged: u64) -> ClientMessage {
    ClientMessage::Call {
        sequence,
        acknowledged: Sequence(acknowledged),
        invocation: sail(),
    }
}

fn busy() -> Error {
    let error = ErrorCode::Overloaded.because("busy");
    error.retry_after(Duration::from_millis(30))
}

#[test]
fn unsettled_calls_are_repeated_in_order_under_their_own_numbers() {
    let mut stage = Stage::connected();
    let [first, second, third] = [(); 3].map(|()| stage.call());
    stage.reply(first, ran(11));

    stage.reconnect(20);
    assert_eq!(stage.sent, [attempt(second, 1), attempt(third, 1)]);

    stage.reply(second, ran(12));
    stage.reply(second, ran(12));
    let expected = [(first, committed(11)), (second, committed(12))];
    assert_eq!(stage.verdicts(), expected);
    assert_eq!(stage.core.position(), Position(20));
}

#[test]
fn the_refusal_of_a_first_attempt_is_final() {
    let mut stage = Stage::connected();
    let call = stage.call();
    stage.reply(call, Answer::Refused(busy()));
    assert_eq!(stage.verdicts(), [(call, Verdict::Refused(busy()))]);

    stage.reconnect(20);
    assert_eq!(stage.sent, []);
}

#[test]
fn a_refused_retry_is_withdrawn_until_the_world_says_that_it_never_runs() {
    let mut stage = Stage::connected();
    let sequence = stage.call();
    let withdrawal = [ClientMessage::Withdraw { sequence }];
    stage.reconnect(20);
    stage.forget();

    stage.reply(sequence, Answer::Refused(busy()));
    assert_eq!(take(&mut stage.sent), withdrawal);

    stage.reply(sequence, Answer::Refused(busy()));
    stage.wait(29);
    assert_eq!(stage.sent, []);
    stage.wait(1);
    assert_eq!(stage.sent, withdrawal);

    stage.reconnect(30);
    assert_eq!(stage.sent, withdrawal);
    assert_eq!(stage.verdicts(), []);

    let never = Answer::NeverRuns(ErrorCode::Superseded.because("withdrawn"));
    stage.reply(sequence, never);
    assert_eq!(stage.verdicts(), [(sequence, Verdict::Refused(busy()))]);
}

#[test]
fn a_withdrawal_may_find_that_the_first_attempt_ran() {
    let mut stage = Stage::connected();
    let call = stage.call();
    stage.reconnect(20);
    stage.reply(call, Answer::Refused(busy()));
    stage.reply(call, ran(11));
    assert_eq!(stage.verdicts(), [(call, committed(11))]);
}

#[test]
fn an_expired_session_leaves_sent_calls_unknown_and_carries_the_rest_to_a_new_one() {
    let mut stage = Stage::connected();
    let sent = stage.call();
    stage.core.handle_closed(stage.link.unwrap());
    let unsent = stage.call();

    let expired = ErrorCode::SessionExpired.because("too late");
    stage.open();
    stage.hear(ServerMessage::Closing(expired.clone()));
    assert_eq!(stage.verdicts(), [(sent, Verdict::Unknown(expired))]);

    stage.forget();
    stage.welcome(20);
    let ClientMessage::Hello { claim, .. } = stage.sent[0] else {
        panic!("a link begins with hello");
    };
    assert!(matches!(claim, Claim::Open { .. }));
    assert_eq!(stage.sent[1..], [attempt(unsent, 1)]);
}

#[test]
fn a_deadline_leaves_a_sent_call_unknown_and_an_unsent_one_refused() {
    let mut stage = Stage::connected();
    let deadline = Some(stage.now + Duration::from_millis(50));
    stage.core.call(sail(), deadline);
    stage.poll();
    stage.core.handle_closed(stage.link.unwrap());
    stage.core.call(sail(), deadline);
    stage.poll();

    stage.wait(50);
    let verdicts = stage.verdicts();
    assert!(matches!(
        verdicts[..],
        [(_, Verdict::Unknown(_)), (_, Verdict::Refused(_))]
    ));
    stage.reconnect(20);
    assert_eq!(stage.sent, []);
}

#[test]
fn a_reply_waits_until_the_restored_view_shows_its_effects() {
    let mut stage = Stage::watching(&[(0, Op::Put(1, 1))]);
    let call = stage.call();
    stage.reconnect(20);
    stage.update(21, &[]);
    stage.reply(call, ran(15));
    assert_eq!(stage.verdicts(), []);

    stage.reconnect(22);
    assert_eq!(stage.last_subscribe().resume_from, Some(Position(10)));
    assert_eq!(stage.sent.len(), 1, "its outcome is known");

    stage.swap(22, true, &[(0, Op::Move(1, 2))]);
    assert_eq!(stage.verdicts(), [(call, committed(15))]);
}

/// The view is at 10, and the call ran at 15.
fn expire_with_a_held_verdict() -> (Stage, Sequence) {
    let mut stage = Stage::watching(&[(0, Op::Put(1, 1))]);
    let call = stage.call();
    stage.reconnect(20);
    stage.reply(call, ran(15));
    let expired = ErrorCode::SessionExpired.because("too late");
    stage.hear(ServerMessage::Closing(expired));
    stage.open();
    assert_eq!(stage.verdicts(), []);
    (stage, call)
}

#[test]
fn a_view_that_is_lost_after_its_session_is_not_behind_a_verdict() {
    let (mut stage, call) = expire_with_a_held_verdict();

    stage.hear(ServerMessage::Closing(
        ErrorCode::Forbidden.because("banned"),
    ));

    assert_eq!(stage.verdicts(), [(call, committed(15))]);
    assert_eq!(
        (stage.core.position(), stage.ships()),
        (Position(15), vec![])
    );
}

#[test]
fn a_verdict_of_an_earlier_session_does_not_move_the_view_of_the_next() {
    let (mut stage, call) = expire_with_a_held_verdict();

    stage.welcome(3);
    stage.swap(3, false, &[]);

    assert_eq!(stage.verdicts(), [(call, committed(15))]);
    assert_eq!(stage.core.position(), Position(3));
}

#[test]
fn calls_beyond_the_window_wait_for_the_oldest_to_settle() {
    let mut stage = Stage::connected();
    let calls: Vec<_> = (0..=MAX_UNSETTLED_CALLS).map(|_| stage.call()).collect();
    assert_eq!(take(&mut stage.sent).len() as u64, MAX_UNSETTLED_CALLS);

    stage.reply(calls[1], Answer::Refused(busy()));
    assert_eq!(stage.sent, []);
    stage.reply(calls[0], ran(11));
    assert_eq!(stage.sent, [attempt(*calls.last().unwrap(), 2)]);
}

#[test]
fn a_call_too_large_for_any_node_is_refused_without_being_sent() {
    let mut stage = Stage::connected();
    let mut invocation = sail();
    invocation.arguments = vec![0; MAX_ARGUMENT_BYTES + 1].into();
    stage.core.call(invocation, None);
    stage.poll();

    assert!(matches!(stage.verdicts()[..], [(_, Verdict::Refused(_))]));
    assert_eq!(stage.sent, []);
}

#[test]
fn closing_says_goodbye_and_settles_every_call() {
    let mut stage = Stage::connected();
    stage.call();
    stage.core.close();
    stage.call();

    assert_eq!(stage.sent.last(), Some(&ClientMessage::Goodbye));
    assert!(matches!(
        stage.verdicts()[..],
        [(_, Verdict::Unknown(_)), (_, Verdict::Refused(_))]
    ));
    assert_eq!((stage.link, stage.core.deadline()), (None, None));
}

#[test]
fn a_call_without_bindings_is_not_sent_to_a_reducer_that_changed_while_the_client_was_away() {
    let mut stage = Stage::connected();
    stage.schema.reducers.push(Reducer {
        name: sail().reducer,
        trigger: Trigger::Anyone,
        parameters: Vec::new(),
        returns: Type::I64,
        budget_us: None,
    });
    stage.reconnect(10);
    let in_doubt = stage.call();
    stage.core.handle_closed(stage.link.unwrap());
    stage.poll();
    let unsent = stage.call();

    stage.schema.reducers[0].returns = Type::F64;
    stage.open();
    stage.forget();
    stage.welcome(11);

    assert_eq!(stage.sent, [ClientMessage::Withdraw { sequence: in_doubt }]);
    let [(call, Verdict::Refused(error))] = &stage.verdicts()[..] else {
        panic!("one call is refused");
    };
    assert_eq!((*call, error.code), (unsent, ErrorCode::OutdatedClient));
}

#[test]
fn a_call_that_is_queued_before_the_first_welcome_is_not_sent_if_its_bindings_are_outdated() {
    for (built_for, is_sent) in [("{} -> {}", true), ("{} -> u8", false)] {
        let mut config = reprise_client::Config::new(["a"]);
        config.expected.reducers = Vec::leak(vec![("sail", built_for)]);
        let mut stage = Stage::dialling(config);
        stage.schema.reducers.push(Reducer {
            name: "sail".into(),
            trigger: Trigger::Anyone,
            parameters: Vec::new(),
            returns: Type::UNIT,
            budget_us: None,
        });
        let call = stage.call();

        stage.welcome(10);

        assert_eq!(stage.sent.contains(&attempt(call, 0)), is_sent);
        assert_eq!(stage.verdicts().is_empty(), is_sent);
    }
}

#[test]
fn a_result_is_not_read_as_another_number_of_the_same_width() {
    let mut stage = Stage::connected();
    let early = stage.call();
    stage.schema.reducers.push(Reducer {
        name: "sail".into(),
        trigger: Trigger::Anyone,
        parameters: Vec::new(),
        returns: Type::I64,
        budget_us: None,
    });
    stage.reconnect(10);
    let late = stage.call();
    for (call, position) in [(early, Position(11)), (late, Position(12))] {
        let result = Ok(150_i64.to_packed().into());
        stage.reply(call, Answer::Ran(Outcome { position, result }));
    }

    let read = |(_, it): &(_, Verdict)| (it.value::<i64>(), it.value::<u64>());
    assert!(stage.verdicts().iter().map(read).eq([(Some(150), None); 2]));
}
