//! Callers who would fill a world's memory with receipts. `hoard` returns 60 KB.

use reprise_types::input::{Action, Attach, Claim, Input, Packing, Throttled};
use reprise_types::limits::{PRESENCE_GRACE, RECEIPT_LIFETIME};
use reprise_types::*;
use reprise_world::{NoticeBody, World, attempt_of};

use crate::memory::growth_mb;
use crate::stage::*;

fn stage() -> Stage {
    let mut stage = Stage::over(Stage::new().world.at_newest_revision());
    stage.apply([Input::DefaultQuota(32 << 30)]);
    stage
}

/// The recorder fails for some callers, by the last byte.
fn guest(number: u128) -> Identity {
    Identity::guest(number << 8)
}

fn claim(
    stage: &mut Stage,
    identity: Identity,
    claim: Claim,
    attachment: u64,
) -> Option<SessionId> {
    let origin = connection(1);
    let attach = Attach {
        origin,
        identity,
        claim,
        attachment,
    };
    match stage.notice(Input::Attach(Box::new(attach))) {
        NoticeBody::Attached { session, .. } => Some(session),
        NoticeBody::Rejected(error) if error.code == ErrorCode::Overloaded => None,
        body => panic!("{body:?}"),
    }
}

/// Opens a session, makes calls without acknowledging any, and hangs up. Says how many ran.
fn visit(
    stage: &mut Stage,
    identity: Identity,
    nonce: u64,
    calls: u64,
) -> Option<(SessionId, usize)> {
    let session = claim(stage, identity, Claim::Open { nonce }, 1)?;
    let hoard = |sequence| Input::Call(call(session, sequence, invocation("hoard", ())));
    let answers = (1..=calls).map(|sequence| stage.answer(hoard(sequence)));
    let ran = answers
        .take_while(|it| matches!(it, Answer::Ran(_)))
        .count();
    stage.apply([detach(session, 1, false)]);
    Some((session, ran))
}

#[test]
fn one_guests_abandoned_sessions_take_only_its_share_until_they_expire() {
    let (mut stage, hoarder) = (stage(), guest(1));

    let (visits, taken_mb) = growth_mb(|| {
        (0..50)
            .map_while(|nonce| visit(&mut stage, hoarder, nonce, 70))
            .count()
    });

    assert!(visits < 50 && taken_mb < 20, "{visits} took {taken_mb} MB");
    let mut stage = Stage::over(World::restore(runtime(), stage.world.freeze()).unwrap());
    assert_eq!(visit(&mut stage, hoarder, 50, 1), None);
    assert_eq!(visit(&mut stage, guest(2), 0, 60).unwrap().1, 60);
    stage.wait(PRESENCE_GRACE);
    stage.wait(RECEIPT_LIFETIME + SECOND);
    assert_eq!(visit(&mut stage, hoarder, 50, 60).unwrap().1, 60);
}

#[test]
fn a_crowd_of_guests_has_a_bound_and_stops_no_account_and_no_one_who_is_playing() {
    let mut stage = stage();
    let playing = claim(&mut stage, guest(0), Claim::Open { nonce: 0 }, 1).unwrap();

    let hoarders = (1..10_000).map_while(|it| visit(&mut stage, guest(it), 0, 8));
    let (count, taken_mb) = growth_mb(|| hoarders.count());

    assert!(
        count < 9_999 && taken_mb < 540,
        "{count} took {taken_mb} MB"
    );
    for sequence in 1..=10 {
        value(stage.answer(act(playing, sequence, 1)));
    }
    assert_eq!(
        visit(&mut stage, Identity::account(4), 0, 60).unwrap().1,
        60
    );
}

#[test]
fn five_thousand_guests_who_each_hold_a_large_answer_all_come_back_at_once() {
    let mut stage = stage();
    let guests = (0..5_000).map(guest);
    let visits = Vec::from_iter(
        guests
            .clone()
            .map(|it| visit(&mut stage, it, 0, 1).unwrap()),
    );
    stage.wait(PRESENCE_GRACE + SECOND);

    for (guest, (session, ran)) in guests.zip(visits) {
        assert_eq!(ran, 1);
        assert!(claim(&mut stage, guest, Claim::Resume(session), 2).is_some());
        let mut next = call(session, 2, invocation("act", 1_u8));
        next.acknowledged = Sequence(1);
        value(stage.answer(Input::Call(next)));
    }
}

/// Each has three seconds of play unacknowledged when it is cut off, and then starts afresh.
#[test]
fn five_thousand_busy_guests_can_abandon_their_sessions_again_and_again() {
    let mut stage = stage();
    for nonce in 0..3 {
        for guest in (0..5_000).map(guest) {
            let session = claim(&mut stage, guest, Claim::Open { nonce }, 1).unwrap();
            for sequence in 1..=18 {
                let next = call(session, sequence, invocation("act", 1_u8));
                value(stage.answer(Input::Call(next)));
            }
            stage.apply([detach(session, 1, false)]);
        }
    }
}

/// Whether a keyed call ran, and was not throttled.
fn asks(stage: &mut Stage, caller: Identity, key: u128) -> bool {
    match stage.answer(keyed(caller, key, invoke("hoard", ()))) {
        Answer::Refused(error) if error.code == ErrorCode::Throttled => false,
        answer => !value(answer).is_empty(),
    }
}

#[test]
fn the_keyed_receipts_of_guests_together_take_a_small_part_of_the_room() {
    let mut stage = stage();

    let guests = (0..10_000).take_while(|&it| asks(&mut stage, guest(it), 0));
    let (count, taken_mb) = growth_mb(|| guests.count());

    assert!(
        count < 10_000 && taken_mb < 540,
        "{count} took {taken_mb} MB"
    );
    assert!((0..100).all(|key| asks(&mut stage, Identity::account(4), key)));
    assert!(asks(&mut stage, guest(0), 0), "a retry is answered");
}

#[test]
fn keyed_receipts_take_a_part_of_the_quota_however_many_tokens_there_are() {
    let mut stage = stage();
    stage.apply([Input::DefaultQuota(2 << 30)]);

    let token = |key| Identity::administrator((key as u64 % 100) << 8);
    let count = (0..3_000)
        .take_while(|&key| asks(&mut stage, token(key), key))
        .count();

    assert!((2_000..2_300).contains(&count), "{count} were kept");
}

#[test]
fn a_loan_serves_small_results_however_many_guests_hoard_large_ones() {
    let mut stage = stage();
    stage.apply([Input::DefaultQuota(1 << 30), Input::ReceiptLimit(140 << 20)]);
    let hoarders = (0..10_000).take_while(|&it| asks(&mut stage, guest(it), 0));
    assert!(hoarders.count() < 2_300);
    let mut stage = Stage::over(World::restore(runtime(), stage.world.freeze()).unwrap());
    let (newcomer, before) = (guest(10_000), stage.world.hashes().state);

    assert!(!asks(&mut stage, newcomer, 0));
    assert_eq!(stage.world.hashes().state, before, "it is undone");
    let small = |key| keyed(newcomer, key, invoke("act", 1_u8));
    let first = stage.answer(small(0));
    assert_eq!(value(first.clone())[..], [1]);

    stage.apply([Input::ReceiptLimit(0)]);
    assert_eq!(stage.answer(small(0)), first);
    assert!(matches!(stage.answer(small(1)), Answer::Refused(_)));
}

fn unkeyed(caller: Identity, number: u128, invocation: input::Invocation) -> Input {
    let (digest, packing) = (None, Packing::Call(invocation));
    keyed(caller, number, Action::Sent { digest, packing })
}

#[test]
fn calls_without_a_key_take_next_to_no_room_whatever_they_return() {
    let mut stage = stage();

    for number in 0..20_000 {
        let call = unkeyed(guest(number), number, invocation("hoard", ()));
        assert!(!value(stage.answer(call)).is_empty());
    }

    assert!(stage.world.receipt_bytes() < 10_000);
    assert!(asks(&mut stage, guest(20_000), 0));
    stage.wait(RECEIPT_LIFETIME + SECOND);
    // Only the owner's receipts from setting the world up are retained.
    let mut unplayed = self::stage();
    unplayed.wait(RECEIPT_LIFETIME + SECOND);
    assert_eq!(stage.world.receipt_bytes(), unplayed.world.receipt_bytes());
}

#[test]
fn a_call_without_a_key_runs_once_in_any_order_and_across_a_snapshot_or_a_revision() {
    let mut stage = Stage::new();
    let call = |it: u128| unkeyed(guest(1), it.wrapping_sub(600), invocation("act", 1_u8));
    let first = stage.answer(call(0));
    let mut stage = Stage::over(stage.world.at_newest_revision());
    let repeat = stage.notice(call(0));
    assert!(matches!(repeat, NoticeBody::Recalled(answer, _) if answer == first));
    for number in (1..1200).map(|it| it * 7 % 1200) {
        value(stage.answer(call(number)));
    }
    let mut stage = Stage::over(World::restore(runtime(), stage.world.freeze()).unwrap());
    stage.wait(RECEIPT_LIFETIME - SECOND);
    let before = stage.world.hashes();

    for repeat in (1..1200).map(call) {
        let Input::Keyed(keyed) = &repeat else {
            unreachable!()
        };
        let throttled = Input::Throttled(Box::new(Throttled {
            attempt: attempt_of(keyed),
            caller: keyed.caller,
            reducer: "act".into(),
            retry_after_ms: 1,
        }));
        for answer in [repeat, throttled].map(|it| stage.answer(it)) {
            assert!(matches!(answer, Answer::Refused(it) if it.code == ErrorCode::Unknown));
        }
    }

    assert_eq!(stage.world.hashes(), before);
    value(stage.answer(call(1200)));
}
