//! A world at its quota.

use reprise_types::input::{Action, Input};
use reprise_types::limits::PRESENCE_GRACE;
use reprise_types::{Answer, ErrorCode, FailureKind, Identity, Outcome};
use reprise_world::World;

use crate::stage::*;

/// A world with some notes, under a quota that it has all but used up.
fn crowded() -> Stage {
    let mut stage = Stage::unpublished();
    let module = reprise_builder::bundled_module("mischief").unwrap();
    value(stage.ask(publish(module.into(), None)));
    value(stage.ask(invoke("fill", 100u32)));
    stage.apply([Input::DefaultQuota(stage.world.room().used_bytes + 200)]);
    stage
}

#[track_caller]
fn assert_no_room(answer: Answer) {
    let Answer::Ran(Outcome {
        result: Err(failure),
        ..
    }) = answer
    else {
        panic!("{answer:?}");
    };
    assert_eq!(failure.kind, FailureKind::OutOfMemory);
    assert!(failure.message.contains("quota"), "{}", failure.message);
}

#[test]
fn growth_past_the_quota_fails_and_leaves_no_trace() {
    let mut stage = crowded();
    let before = stage.world.hashes().state;
    assert_no_room(stage.ask(invoke("fill", 100u32)));
    assert_eq!(stage.world.hashes().state, before);
    value(stage.ask(invoke("fill", 1u32)));
}

#[test]
fn a_world_far_over_its_quota_can_still_delete() {
    let mut stage = crowded();
    let before = stage.world.room().used_bytes;
    value(stage.ask(Action::SetQuota(Some(1))));

    assert_no_room(stage.ask(invoke("fill", 1u32)));
    value(stage.ask(invoke("erase", 1u64)));
    assert!(stage.world.room().used_bytes < before);
}

#[test]
fn a_quota_of_its_own_outlasts_a_snapshot_and_only_the_owner_sets_it() {
    let mut stage = crowded();
    let lift = || Action::SetQuota(Some(1 << 20));
    let refused = stage.answer(keyed(Identity(2), 1, lift()));
    assert!(matches!(refused, Answer::NeverRuns(it) if it.code == ErrorCode::Forbidden));

    value(stage.ask(lift()));
    let restored = World::restore(runtime(), stage.world.freeze()).unwrap();
    assert_eq!(restored.room().quota_bytes, Some(1 << 20));
    value(stage.ask(invoke("fill", 100u32)));

    value(stage.ask(Action::SetQuota(None)));
    assert_no_room(stage.ask(invoke("fill", 1u32)));
}

#[test]
fn a_cap_stops_growth_whatever_the_quota_and_outlasts_a_snapshot_until_it_is_lifted() {
    let mut stage = crowded();
    value(stage.ask(Action::SetQuota(Some(1 << 30))));
    let uncapped = stage.world.hashes();

    stage.apply([Input::Cap(Some(stage.world.room().used_bytes))]);

    assert_ne!(stage.world.hashes(), uncapped);
    let mut frozen = stage.world.freeze();
    frozen.header = reprise_world::Header::decode(&frozen.header.encode()).unwrap();
    stage.world = World::restore(runtime(), frozen).unwrap();
    let refused = format!("{:?}", stage.ask(invoke("fill", 1u32)));
    assert!(
        refused.contains("OutOfMemory") && refused.contains("nearly full"),
        "{refused}"
    );
    stage.apply([Input::Cap(None)]);
    value(stage.ask(invoke("fill", 100u32)));
}

#[test]
fn a_player_can_return_to_a_full_world_and_is_never_forbidden_for_its_lack_of_room() {
    let mut stage = Stage::over(Stage::new().world.at_newest_revision());
    let session = stage.join(2);
    stage.apply(Vec::from_iter((1..=100).map(|it| act(session, it, 1))));
    stage.apply([Input::Cap(Some(stage.world.room().used_bytes))]);
    stage.apply([detach(session, 1, false)]);
    stage.wait(PRESENCE_GRACE);
    assert_eq!(stage.attached(resume(2, session, 2)), session);

    stage.apply([detach(session, 2, false), Input::Cap(Some(1))]);
    stage.wait(PRESENCE_GRACE);
    assert!(stage.rejection(resume(2, session, 3)).is_transient());
    stage.apply([Input::Cap(None)]);
    assert_eq!(stage.attached(resume(2, session, 4)), session);
}
