//! Requests with an idempotency key.

use reprise_types::input::{Action, Input};
use reprise_types::limits::RECEIPT_LIFETIME;
use reprise_types::{Answer, ErrorCode, Identity};
use reprise_world::World;

use crate::recorder;
use crate::stage::*;

fn request(player: u128, key: u128, tag: u8) -> Input {
    keyed(Identity(player), key, invoke("act", tag))
}

#[test]
fn a_request_runs_once_for_each_caller_and_key() {
    let mut stage = Stage::new();
    let first = stage.answer(request(2, 1, 7));

    assert_eq!(stage.answer(request(2, 1, 7)), first);
    stage.apply([request(3, 1, 8), request(2, 2, 9)]);

    assert_eq!(stage.ran(), ["act(7)", "act(8)", "act(9)"]);
}

#[test]
fn a_key_cannot_be_used_for_something_else() {
    let mut stage = Stage::new();
    let first = stage.answer(request(2, 1, 7));

    assert_eq!(
        never_runs(stage.answer(request(2, 1, 8))),
        ErrorCode::KeyReused
    );
    assert_eq!(stage.answer(request(2, 1, 7)), first);
    assert_eq!(stage.ran(), ["act(7)"]);
}

#[test]
fn a_receipt_is_kept_for_its_whole_lifetime_and_little_longer() {
    let mut stage = Stage::new();
    stage.wait(MILLISECOND);
    let first = stage.answer(request(2, 1, 7));

    stage.wait(RECEIPT_LIFETIME);
    assert_eq!(stage.answer(request(2, 1, 7)), first);
    stage.wait(SECOND);
    stage.answer(request(2, 1, 8));

    assert_eq!(stage.ran(), ["act(7)", "act(8)"]);
}

#[test]
fn a_tick_drops_receipts_by_its_cutoff_and_not_by_the_worlds_time() {
    let mut stage = Stage::new();
    let first = stage.answer(request(2, 1, 7));
    let expiry = stage.now + RECEIPT_LIFETIME;

    stage.now = expiry + RECEIPT_LIFETIME * 100;
    stage.apply([Input::TickExpiring(expiry - MILLISECOND)]);
    assert_eq!(stage.answer(request(2, 1, 7)), first);
    stage.apply([Input::TickExpiring(expiry + SECOND)]);
    stage.answer(request(2, 1, 8));

    assert_eq!(stage.ran(), ["act(7)", "act(8)"]);
}

#[test]
fn a_request_that_was_told_it_never_runs_does_not_run_once_it_could() {
    let mut stage = Stage::unpublished();
    let refusal = stage.answer(request(2, 1, 7));
    stage.ask(publish(recorder::module(), None));

    assert_eq!(stage.answer(request(2, 1, 7)), refusal);
    assert_eq!(never_runs(refusal), ErrorCode::UnknownWorld);
    assert_eq!(stage.ran(), ["init(1)"]);
}

#[test]
fn a_callers_share_of_receipts_outlives_a_snapshot_and_comes_back_as_they_expire() {
    let mut stage = Stage::over(Stage::new().world.at_newest_revision());
    stage.ask(Action::SetQuota(Some(1 << 20)));
    // The refusal of a reducer that does not exist is kept too, and adds no row.
    let junk = |player, key| keyed(Identity(player), key, invoke("nothing", ()));
    let is_throttled = |it| matches!(it, Answer::Refused(it) if it.code == ErrorCode::Throttled);
    let first = stage.answer(request(2, 0, 7));

    let refused = (1..1_000_000)
        .find(|&key| is_throttled(stage.answer(junk(2, key))))
        .unwrap();
    let mut stage = Stage::over(World::restore(runtime(), stage.world.freeze()).unwrap());

    assert!(is_throttled(stage.answer(junk(2, refused))));
    assert_eq!(stage.answer(request(2, 0, 7)), first);
    assert!(!is_throttled(stage.answer(junk(3, 1))));
    stage.wait(RECEIPT_LIFETIME + SECOND);
    assert!(!is_throttled(stage.answer(junk(2, refused))));
}

#[test]
fn marks_of_service_outlive_a_snapshot_and_none_is_counted_twice() {
    let mut stage = Stage::new();
    for seen in 0..=u64::from(reprise_types::input::MARKS_PER_LIFETIME) {
        assert_eq!(stage.world.served_since(), None);
        stage.apply([Input::Served(seen), Input::Served(seen)]);
        stage.now = stage.now + SECOND;
    }

    let restored = World::restore(runtime(), stage.world.freeze()).unwrap();
    assert_eq!(restored.served_since(), Some(START));
}
