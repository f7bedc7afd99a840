//! Keyed requests that are retried after their receipts' lifetime.

use std::time::Duration;

use reprise_types::input::{Action, Input, Packing};
use reprise_types::limits::{KEY_RETENTION, MAX_KEY_LEAD, RECEIPT_LIFETIME};
use reprise_types::{Answer, ErrorCode, Identity, Timestamp};
use reprise_world::{NoticeBody, World};

use crate::stage::*;

const HOUR: Duration = Duration::from_secs(3600);
const PLAYER: Identity = Identity::account(2);
const BACKEND: Identity = Identity::administrator(1);
const SUPPORT: Identity = Identity::administrator(2);
/// The backend, after its token has been issued again under the same name.
const REISSUED: Identity = Identity::administrator(1 << 40 | 1);

fn stage() -> Stage {
    let mut stage = Stage::over(Stage::new().world.at_newest_revision());
    stage.ran();
    stage
}

fn request(caller: Identity, key: u128) -> Input {
    keyed(caller, key, invoke("act", key as u8))
}

fn dated(input: Input, date: Timestamp) -> Input {
    Input::Dated(Box::new(input.keyed().unwrap().clone()), date)
}

fn is_expired(answer: &Answer) -> bool {
    matches!(answer, Answer::Refused(it) if it.code == ErrorCode::KeyExpired)
}

/// Lets time pass in a world that has ticks for other reasons, and then takes it through a snapshot.
fn wait(stage: &mut Stage, duration: Duration) {
    let end = stage.now + duration;
    while stage.now < end {
        stage.wait(end.since(stage.now).min(HOUR));
        stage.apply([Input::Tick]);
    }
    stage.world = World::restore(runtime(), stage.world.freeze()).unwrap();
}

#[test]
fn an_administrators_key_is_kept_for_a_day_and_a_players_is_not() {
    let mut stage = stage();
    let first = stage.answer(request(BACKEND, 1));
    stage.answer(request(PLAYER, 2));
    wait(&mut stage, RECEIPT_LIFETIME + SECOND);
    assert_eq!(stage.world.next_due(), None, "an idle world stays idle");

    wait(&mut stage, KEY_RETENTION);
    assert_eq!(stage.answer(request(BACKEND, 1)), first);
    stage.answer(request(PLAYER, 2));
    assert_eq!(stage.ran(), ["act(1)", "act(2)", "act(2)"]);

    wait(&mut stage, HOUR + RECEIPT_LIFETIME);
    assert_eq!(stage.world.receipt_bytes(), 0);
}

#[test]
fn a_key_with_a_date_is_refused_once_its_receipt_has_gone() {
    let mut stage = stage();
    let requests = [(BACKEND, 1), (PLAYER, 2)].map(|(who, key)| dated(request(who, key), START));
    stage.apply(requests.clone());

    wait(&mut stage, HOUR);
    assert!(matches!(stage.answer(requests[0].clone()), Answer::Ran(_)));
    assert!(is_expired(&stage.answer(requests[1].clone())));
    wait(&mut stage, KEY_RETENTION + HOUR * 2);
    assert!(is_expired(&stage.answer(requests[0].clone())));

    value(stage.answer(dated(request(PLAYER, 3), stage.now)));
    assert_eq!(stage.ran(), ["act(1)", "act(2)", "act(3)"]);
}

#[test]
fn a_key_from_days_before_the_newest_is_refused_though_no_receipt_has_gone() {
    let mut stage = stage();
    value(stage.answer(dated(request(SUPPORT, 1), START)));

    assert!(is_expired(
        &stage.answer(dated(request(BACKEND, 2), START - KEY_RETENTION * 2))
    ));
    value(stage.answer(dated(request(BACKEND, 3), START - KEY_RETENTION)));
}

#[test]
fn neither_the_worlds_clock_nor_another_callers_gets_a_new_key_refused() {
    let year = KEY_RETENTION * 365;
    let mut stage = stage();
    for caller in [PLAYER, BACKEND] {
        let answer = stage.answer(dated(request(caller, 1), START + year));
        assert_eq!(never_runs(answer), ErrorCode::KeyExpired);
        value(stage.answer(dated(request(caller, 2), START)));
    }

    wait(&mut stage, year * 2);
    wait(&mut stage, year);

    for caller in [PLAYER, BACKEND] {
        value(stage.answer(dated(request(caller, 3), START + SECOND)));
    }
}

#[test]
fn a_key_from_a_fast_clock_runs_at_most_once_and_gets_no_other_key_refused() {
    for (caller, lead, runs) in [
        (BACKEND, HOUR * 14, 1),
        (BACKEND, HOUR * 200, 0),
        (PLAYER, SECOND * 200, 1),
        (PLAYER, HOUR * 14, 1),
    ] {
        let mut stage = stage();
        for hour in 1..=60 {
            stage.answer(dated(request(caller, 0), START + lead));
            let timely = keyed(SUPPORT, hour, invoke("act", 1u8));
            value(stage.answer(dated(timely, stage.now)));
            wait(&mut stage, HOUR);
        }
        let ran = stage.ran();
        assert_eq!(ran.iter().filter(|it| *it == "act(0)").count(), runs);
    }
}

#[test]
fn a_repeat_of_a_key_that_was_too_far_ahead_does_not_run_behind_its_refusal() {
    let mut stage = stage();
    let request = dated(request(PLAYER, 1), stage.now + MAX_KEY_LEAD + SECOND);
    let first = stage.answer(request.clone());
    wait(&mut stage, SECOND * 2);

    assert_eq!(stage.answer(request), first);
    assert_eq!(never_runs(first), ErrorCode::KeyExpired);
}

fn restored(original: &Stage) -> Stage {
    let mut restored = Stage::over(Stage::unpublished().world.at_newest_revision());
    for step in original.world.restoration(100).unwrap() {
        value(restored.ask(Action::Restore(step)));
    }
    restored
}

#[test]
fn a_restored_world_knows_the_retained_receipts_and_the_horizons() {
    let mut original = stage();
    let first = original.answer(request(BACKEND, 1));
    original.answer(dated(request(PLAYER, 2), START));
    wait(&mut original, HOUR);

    let mut restored = restored(&original);
    wait(&mut restored, HOUR);

    assert_eq!(restored.answer(request(BACKEND, 1)), first);
    assert!(is_expired(
        &restored.answer(dated(request(PLAYER, 2), START))
    ));
}

/// A refusal is kept like a result, and adds no row to the game's tables.
fn junk(key: u128) -> Input {
    keyed(BACKEND, key, invoke("nothing", ()))
}

/// Gives the log lines of ten lifetimes in which the backend is busy, on nodes that are nearly full.
fn be_busy(stage: &mut Stage, request: impl Fn(u128, Timestamp) -> Input) -> usize {
    stage.apply([Input::Cap(Some(1 << 20))]);
    let mut lines = 0;
    for round in 1..=10 {
        for key in round * 10_000..round * 10_000 + 5_000 {
            let answer = stage.answer(request(key, stage.now));
            assert_eq!(never_runs(answer), ErrorCode::UnknownReducer);
        }
        stage.now = stage.now + RECEIPT_LIFETIME + SECOND;
        while stage.world.next_due().is_some() {
            stage.apply([Input::Tick]);
            lines += stage.out.logs.len();
        }
        assert!(stage.world.receipt_bytes() < 5 << 20);
    }
    lines
}

#[test]
fn a_busy_backend_is_not_refused_and_takes_no_undated_keys_room() {
    let mut stage = stage();
    let rare = [request(BACKEND, 1), request(SUPPORT, 2)];
    let first = stage.apply(rare.clone());

    let lines = be_busy(&mut stage, |key, now| dated(junk(key), now));

    assert_eq!((stage.apply(rare), lines), (first, 0));
    assert!(is_expired(&stage.answer(dated(junk(10_000), START))));
    value(stage.answer(dated(request(SUPPORT, 3), START)));
}

#[test]
fn a_busy_backend_without_dates_loses_only_its_own_receipts_and_is_warned() {
    let mut stage = stage();
    let first = stage.answer(request(SUPPORT, 2));

    let lines = be_busy(&mut stage, |key, _| junk(key));

    assert_eq!(stage.answer(request(SUPPORT, 2)), first);
    assert!((1..=2).contains(&lines), "{lines}");
}

/// Gives a stage whose nodes are nearly full, and on which the backend's first request has lost its receipt.
fn with_shrunk_receipt() -> Stage {
    let mut stage = stage();
    stage.answer(request(BACKEND, 1));
    wait(&mut stage, HOUR);
    be_busy(&mut stage, |key, _| junk(key));
    stage
}

#[test]
fn an_undated_key_that_the_room_cannot_hold_is_refused_for_the_rest_of_its_day() {
    let stage = with_shrunk_receipt();
    let (now, mut again) = (stage.now, restored(&stage));
    again.now = now;

    for mut stage in [again, stage] {
        wait(&mut stage, KEY_RETENTION - HOUR * 3);
        for caller in [BACKEND, REISSUED, SUPPORT] {
            assert!(is_expired(&stage.answer(request(caller, 1))));
        }
        let other = |caller| keyed(caller, 1, invoke("act", 2_u8));
        assert!(is_expired(&stage.answer(other(REISSUED))));
        value(stage.answer(other(SUPPORT)));
        assert!((10_000..15_000).all(|it| is_expired(&stage.answer(junk(it)))));

        wait(&mut stage, KEY_RETENTION * 4);
        assert_eq!(stage.world.receipt_bytes(), 0);
    }
}

fn end_lifetimes(stage: &mut Stage) {
    stage.now = stage.now + RECEIPT_LIFETIME + SECOND;
    while stage.world.next_due().is_some() {
        stage.apply([Input::Tick]);
    }
}

#[test]
fn once_fingerprints_fill_the_room_only_the_busy_backends_undated_keys_are_refused() {
    let mut stage = stage();
    stage.apply([Input::Cap(Some(1 << 20))]);
    let is_throttled =
        |it: Answer| matches!(it, Answer::Refused(it) if it.code == ErrorCode::Throttled);
    let refused = (1..1_000_000).find(|&key| {
        if key % 10_000 == 0 {
            end_lifetimes(&mut stage);
        }
        is_throttled(stage.answer(junk(key)))
    });

    // Whole receipts would have filled these 4 MiB with 17,000 keys.
    let refused = refused.unwrap();
    assert!(refused > 250_000, "{refused}");
    assert!(stage.world.receipt_bytes() < 5 << 20);
    assert!(
        (1..refused)
            .step_by(97)
            .all(|key| match stage.answer(junk(key)) {
                Answer::NeverRuns(it) =>
                    it.code == ErrorCode::UnknownReducer && key > refused - 5_000,
                answer => is_expired(&answer),
            })
    );

    // The world has no ticks, so the refusals themselves must let the day pass.
    let mut idle = Stage::over(World::restore(runtime(), stage.world.freeze()).unwrap());
    idle.now = stage.now;
    let hours = (1..48).find(|_| {
        idle.wait(HOUR);
        !is_throttled(idle.answer(junk(refused)))
    });
    assert!(hours.is_some_and(|it| it > 18), "{hours:?}");

    value(stage.answer(request(SUPPORT, refused)));
    value(stage.answer(dated(request(BACKEND, refused + 1), stage.now)));
}

#[test]
fn a_late_retry_of_a_publish_that_was_superseded_is_not_told_that_it_is_live() {
    let mut stage = stage();
    let first = keyed(BACKEND, 1, publish(crate::recorder::failing("roll"), None));
    stage.answer(first.clone());
    stage
        .upgrade(crate::recorder::failing("hoard"), None)
        .unwrap();
    wait(&mut stage, HOUR);

    let NoticeBody::Concluded { end, .. } = stage.notice(first) else {
        panic!("it was taken for new")
    };
    assert_eq!(never_runs(end), ErrorCode::Superseded);
}

#[test]
fn a_late_retry_of_a_publish_that_went_live_gets_its_first_outcome() {
    let mut stage = stage();
    let first = keyed(BACKEND, 1, publish(crate::recorder::failing("roll"), None));
    stage.answer(first.clone());
    stage.finish().unwrap();
    (stage.upgrade(crate::recorder::failing("hoard"), None)).unwrap();
    wait(&mut stage, HOUR);

    let NoticeBody::Concluded { end, .. } = stage.notice(first) else {
        panic!("it was taken for new")
    };
    value(end);
}

/// WEAK-14. Nothing tells a plain key whose time is over from a new one.
#[test]
#[should_panic = "it runs twice"]
fn a_plain_key_runs_once_however_late_it_is_retried() {
    let mut stage = stage();
    stage.answer(request(PLAYER, 2));
    wait(&mut stage, HOUR);

    stage.answer(request(PLAYER, 2));

    assert_eq!(stage.ran(), ["act(2)"], "it runs twice");
}

#[test]
fn a_leap_of_the_worlds_time_leaves_an_administrators_key_its_day() {
    let mut stage = stage();
    let first = stage.answer(request(BACKEND, 1));
    wait(&mut stage, HOUR);

    stage.wait(KEY_RETENTION * 30);
    stage.apply([Input::Tick]);

    wait(&mut stage, KEY_RETENTION);
    assert_eq!(stage.answer(request(BACKEND, 1)), first);
    wait(&mut stage, HOUR);
    assert_eq!(stage.world.receipt_bytes(), 0);
}

#[test]
fn a_receipt_answers_a_token_of_the_same_name_and_no_one_else() {
    let mut stage = stage();
    let plain = stage.answer(request(BACKEND, 1));
    let unique = stage.answer(dated(request(BACKEND, 2), START));

    for _ in 0..2 {
        assert_eq!(stage.answer(request(REISSUED, 1)), plain);
        assert_eq!(stage.answer(dated(request(REISSUED, 2), START)), unique);
        wait(&mut stage, HOUR);
    }

    assert_ne!(stage.answer(request(SUPPORT, 1)), plain);
    for caller in [PLAYER, SUPPORT, Identity::OWNER] {
        assert_ne!(stage.answer(dated(request(caller, 2), START)), unique);
    }
}

#[test]
fn a_token_of_the_same_name_is_refused_another_request_under_a_used_key() {
    let mut stage = stage();
    let first = stage.answer(request(BACKEND, 1));
    let sent = Action::Sent {
        digest: Some(2),
        packing: Packing::Call(invocation("act", 2_u8)),
    };
    let others = [
        invoke("act", 2_u8),
        sent,
        publish(crate::recorder::failing("roll"), None),
    ];

    for _ in 0..2 {
        for other in others.clone().map(|it| keyed(REISSUED, 1, it)) {
            for input in [dated(other.clone(), START), other] {
                assert_eq!(never_runs(stage.answer(input)), ErrorCode::KeyReused);
            }
        }
        assert_eq!(stage.answer(request(REISSUED, 1)), first);
        wait(&mut stage, HOUR);
    }
    assert_eq!(stage.ran(), ["act(1)"]);
}

/// The backend's token from an earlier release, whose number is wholly random.
const OLDER: Identity = Identity::administrator(0xf00d);

#[test]
fn an_older_tokens_receipts_answer_its_heir_once_it_has_told_its_name() {
    let mut stage = stage();
    let first = stage.answer(request(OLDER, 1));
    let named = Box::new(request(OLDER, 2).keyed().unwrap().clone());
    let second = stage.answer(Input::KeyedNamed(named, Some(START), 1));
    wait(&mut stage, HOUR);

    for mut stage in [restored(&stage), stage] {
        assert_eq!(stage.answer(request(REISSUED, 1)), first);
        assert_eq!(stage.answer(dated(request(REISSUED, 2), START)), second);
        assert_ne!(stage.answer(request(SUPPORT, 1)), first);
    }
}

#[test]
fn two_calls_that_ran_under_a_key_before_their_tokens_were_linked_keep_their_outcomes() {
    let mut stage = stage();
    let second = |caller| keyed(caller, 1, invoke("act", 2_u8));
    let outcomes = [request(OLDER, 1), second(REISSUED)].map(|it| stage.answer(it));
    let named = Box::new(request(OLDER, 3).keyed().unwrap().clone());
    stage.answer(Input::KeyedNamed(named, None, 1));

    for caller in [OLDER, REISSUED] {
        let retries = [request(caller, 1), second(caller)];
        assert_eq!(retries.map(|it| stage.answer(it)), outcomes);
    }
}

#[test]
fn an_heir_with_an_older_tokens_bits_gets_its_receipts_and_passes_them_on() {
    let mut stage = stage();
    let first = stage.answer(request(OLDER, 1));
    let heir = Identity::administrator(1 << 40 | 0xf00d);
    let retry = Box::new(request(heir, 1).keyed().unwrap().clone());

    assert_eq!(stage.answer(Input::KeyedNamed(retry, None, 1)), first);
    assert_eq!(restored(&stage).answer(request(REISSUED, 1)), first);
}

/// The world was never told the token's name, and the directory that issues its heir never revoked it at revision 7.
#[test]
fn a_key_runs_once_although_its_older_token_was_last_used_before_revision_7() {
    let mut stage = stage();
    stage.answer(request(OLDER, 1));

    for mut stage in [restored(&stage), stage] {
        let answer = stage.answer(request(REISSUED, 1));
        assert_eq!(never_runs(answer), ErrorCode::KeyReused);
    }
}

#[test]
fn a_key_runs_once_although_its_backends_token_gets_another_name() {
    let sent = Action::Sent {
        digest: Some(2),
        packing: Packing::Call(invocation("act", 2_u8)),
    };
    let upgrade = publish(crate::recorder::failing("roll"), None);
    let callers = [BACKEND, SUPPORT, Identity::OWNER];
    for (first, action) in callers
        .into_iter()
        .zip([invoke("act", 1_u8), sent, upgrade])
    {
        let mut stage = stage();
        stage.answer(keyed(first, 1, action.clone()));
        stage.ran();

        for _ in 0..2 {
            for later in callers.into_iter().filter(|&it| it != first) {
                let retry = keyed(later, 1, action.clone());
                for input in [dated(retry.clone(), START), retry] {
                    let (NoticeBody::Answered(answer) | NoticeBody::Recalled(answer, _)) =
                        stage.notice(input)
                    else {
                        panic!("it got the first one's outcome")
                    };
                    assert_eq!(never_runs(answer), ErrorCode::KeyReused);
                }
            }
            wait(&mut stage, HOUR);
        }
        assert!(stage.ran().is_empty());
    }
}

#[test]
fn backends_of_other_names_may_each_make_their_own_request_under_one_key() {
    let mut stage = stage();

    for (caller, tag) in [(BACKEND, 1_u8), (SUPPORT, 2), (PLAYER, 1)] {
        value(stage.answer(dated(keyed(caller, 1, invoke("act", tag)), START)));
    }

    assert_eq!(stage.ran(), ["act(1)", "act(2)", "act(1)"]);
}

#[test]
fn no_other_name_runs_a_dated_key_that_lack_of_room_has_dropped() {
    let mut stage = stage();
    let earlier = START - SECOND;
    value(stage.answer(dated(request(SUPPORT, 2), earlier)));
    value(stage.answer(dated(request(BACKEND, 1), START)));
    be_busy(&mut stage, |key, _| junk(key));
    let mut again = restored(&stage);
    again.now = stage.now;
    value(stage.answer(dated(request(SUPPORT, 3), earlier)));

    for mut stage in [stage, again] {
        // The second time, the fingerprints have gone too.
        for _ in 0..2 {
            for caller in [SUPPORT, Identity::administrator(3), Identity::OWNER] {
                assert!(is_expired(&stage.answer(dated(request(caller, 1), START))));
            }
            wait(&mut stage, KEY_RETENTION * 4);
        }
        assert_eq!(stage.world.receipt_bytes(), 0);
    }
}

#[test]
fn nor_one_that_had_no_room_for_a_fingerprint_and_no_new_key_is_refused() {
    let mut stage = stage();
    value(stage.answer(dated(request(SUPPORT, 1), START)));
    stage.apply([Input::Cap(Some(1 << 20))]);
    let mut dates = Vec::new();
    for key in 0..300_000 {
        if key % 10_000 == 0 {
            end_lifetimes(&mut stage);
            dates.push(stage.now);
        }
        never_runs(stage.answer(dated(junk(key), stage.now)));
    }
    end_lifetimes(&mut stage);

    for key in (0..250_000).step_by(97) {
        let retry = keyed(SUPPORT, key, invoke("nothing", ()));
        let date = dates[key as usize / 10_000];
        assert!(is_expired(&stage.answer(dated(retry, date))), "{key}");
    }
    assert!(stage.world.receipt_bytes() < 5 << 20);
    value(stage.answer(dated(request(SUPPORT, 1 << 40), stage.now)));
    value(stage.answer(request(BACKEND, 1 << 41)));
}

#[test]
fn a_token_of_the_same_name_is_refused_the_keys_that_lack_of_room_has_dropped() {
    let mut stage = stage();
    be_busy(&mut stage, |key, now| dated(junk(key), now));

    assert!(is_expired(
        &stage.answer(dated(request(REISSUED, 10_000), START))
    ));
}

fn attempt(digest: u128, packing: Packing) -> Input {
    let digest = Some(digest);
    keyed(BACKEND, 1, Action::Sent { digest, packing })
}

fn misfit() -> Input {
    attempt(
        7,
        Packing::NoLongerFit(ErrorCode::BadArguments.because("it does not fit")),
    )
}

fn is_barred(stage: &mut Stage, attempt: Input) -> bool {
    let NoticeBody::Recalled(answer, _) = stage.notice(attempt) else {
        return false;
    };
    never_runs(answer) == ErrorCode::BadArguments
}

fn fitting(digest: u128) -> Input {
    attempt(digest, Packing::Call(invocation("act", digest as u8)))
}

#[test]
fn a_request_that_did_not_fit_is_barred_and_may_be_put_right_under_its_key() {
    let mut stage = stage();
    stage.answer(dated(misfit(), START));
    wait(&mut stage, HOUR);

    assert!(is_barred(&mut stage, dated(fitting(7), START)));
    value(stage.answer(dated(fitting(8), START)));
    assert_eq!(
        never_runs(stage.answer(dated(fitting(7), START))),
        ErrorCode::KeyReused
    );
    wait(&mut stage, KEY_RETENTION * 2);
    assert!(is_expired(&stage.answer(dated(fitting(8), START))));
}

fn other_misfit(digest: u128) -> Input {
    let refusal = ErrorCode::BadArguments.because("nor does this");
    attempt(digest, Packing::NoLongerFit(refusal))
}

#[test]
fn a_second_refusal_under_a_key_lifts_no_bar() {
    let mut stage = stage();
    stage.apply([misfit(), other_misfit(8), other_misfit(9)]);
    wait(&mut stage, HOUR);

    for mut stage in [restored(&stage), stage] {
        for digest in 7..=9 {
            let action = fitting(digest).keyed().unwrap().action.clone();
            assert!(is_barred(&mut stage, fitting(digest)), "{digest} ran");
            assert!(is_barred(&mut stage, keyed(REISSUED, 1, action)));
        }
        value(stage.answer(fitting(10)));
        assert_eq!(never_runs(stage.answer(fitting(7))), ErrorCode::KeyReused);
    }
}

#[test]
fn nor_does_one_that_came_under_a_token_of_the_same_name() {
    let mut stage = stage();
    let reissued = |it: Input| keyed(REISSUED, 1, it.keyed().unwrap().action.clone());
    stage.apply([misfit(), other_misfit(8), reissued(other_misfit(9))]);

    assert!(is_barred(&mut stage, reissued(fitting(7))));
    assert!(is_barred(&mut stage, fitting(9)));
}

#[test]
fn a_corrected_request_lifts_no_bar_for_a_token_of_the_same_name() {
    let mut stage = stage();
    stage.apply([misfit(), fitting(8)]);
    wait(&mut stage, HOUR);

    let first = fitting(7).keyed().unwrap().action.clone();
    let answer = stage.answer(keyed(REISSUED, 1, first));
    assert_eq!(never_runs(answer), ErrorCode::KeyReused);
    assert_eq!(stage.ran(), ["act(8)"]);
}

#[test]
fn a_refusal_hides_no_receipt_that_another_token_has_earned_since() {
    let mut stage = stage();
    stage.answer(misfit());
    let action = fitting(8).keyed().unwrap().action.clone();
    value(stage.answer(keyed(REISSUED, 1, action)));

    stage.apply([fitting(8)]);

    assert_eq!(stage.ran(), ["act(8)"]);
}

#[test]
fn under_an_administrators_plain_key_it_is_barred_for_a_day() {
    let mut stage = stage();
    stage.apply([misfit(), other_misfit(8)]);

    wait(&mut stage, KEY_RETENTION);
    assert!(is_barred(&mut stage, fitting(7)));
    assert!(is_barred(&mut stage, fitting(8)));

    wait(&mut stage, HOUR * 3);
    assert_eq!(stage.world.receipt_bytes(), 0);
    value(stage.answer(fitting(7)));
}

#[test]
fn a_refused_publish_is_barred_unless_its_consents_differ() {
    let action = publish(crate::recorder::failing("roll"), None);
    let Action::Publish { destroy, .. } = action.clone() else {
        unreachable!()
    };
    let runs_after_refusal_with = |destroy| {
        let mut stage = stage();
        let refusal =
            Packing::UnfitModule(ErrorCode::BadModule.because("it does not fit"), destroy);
        stage.answer(attempt(reprise_world::hash_of_action(&action), refusal));
        matches!(
            stage.answer(keyed(BACKEND, 1, action.clone())),
            Answer::Ran(_)
        )
    };

    assert!(!runs_after_refusal_with(destroy));
    assert!(runs_after_refusal_with(Vec::new()));
}
