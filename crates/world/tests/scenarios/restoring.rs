//! A new world is given the state that another had.

use reprise_types::input::{Action, Beginning, Input, Restoration};
use reprise_types::{Answer, ErrorCode, Identity, Position, Revision};
use reprise_world::World;

use crate::recorder;
use crate::stage::*;

/// A world with a player, a few rows, and an alarm that is due in a second.
fn original() -> Stage {
    let mut stage = Stage::new();
    let session = stage.join(2);
    (1..=5).for_each(|sequence| drop(stage.answer(act(session, sequence, 7))));
    let alarm = (1u8, START + SECOND, None::<std::time::Duration>, 9u8);
    value(stage.ask(invoke("set_alarm", alarm)));
    stage
}

fn steps(stage: &Stage) -> Vec<Action> {
    let steps = stage.world.restoration(30).unwrap();
    steps.map(Action::Restore).collect()
}

fn is_carry(step: &Action) -> bool {
    matches!(step, Action::Restore(Restoration::Carry { .. }))
}

#[test]
fn a_restored_world_has_the_same_hash_at_a_higher_position_and_sees_its_players_leave() {
    let (original, mut restored) = (original(), Stage::unpublished());

    for step in steps(&original) {
        value(restored.ask(step));
    }

    assert!(restored.out.published);
    assert_eq!(restored.world.hashes().state, original.world.hashes().state);
    assert!(restored.world.position() > Position(START.0 as u64));
    restored.ran();
    restored.wait(SECOND);
    assert_eq!(restored.ran(), ["alarm(9)", "disconnect(2)"]);
}

#[test]
fn until_it_opens_nothing_runs_and_a_snapshot_keeps_its_place() {
    let (original, mut restored) = (original(), Stage::unpublished());
    let mut steps = steps(&original);
    let last = steps.pop().unwrap();
    steps
        .into_iter()
        .for_each(|step| drop(value(restored.ask(step))));

    let mut restored = Stage::over(World::restore(runtime(), restored.world.freeze()).unwrap());
    restored.wait(SECOND * 2);

    assert_eq!(restored.rejection(open(2, 1)), ErrorCode::UnknownWorld);
    let call = restored.ask(invoke("act", 7u8));
    assert_eq!(never_runs(call), ErrorCode::UnknownWorld);
    value(restored.ask(last));
}

#[test]
fn a_world_that_lacks_a_step_stays_closed_until_the_restore_is_begun_again() {
    let (original, mut restored) = (original(), Stage::unpublished());
    let mut lossy = steps(&original);
    lossy.remove(1);
    let last = lossy.pop().unwrap();
    lossy.retain(|it| !is_carry(it));
    lossy
        .into_iter()
        .for_each(|step| drop(value(restored.ask(step))));

    assert_eq!(never_runs(restored.ask(last)), ErrorCode::BadArguments);
    assert!(!restored.world.is_published());

    for step in steps(&original) {
        value(restored.ask(step));
    }
    assert!(restored.world.is_published());
}

#[test]
fn no_step_touches_a_live_world() {
    let (original, mut live) = (original(), Stage::new());
    let before = live.world.hashes().state;

    for step in steps(&original) {
        assert_eq!(never_runs(live.ask(step)), ErrorCode::Forbidden);
    }

    assert_eq!(live.world.hashes().state, before);
}

#[test]
fn a_step_without_a_beginning_is_refused() {
    let mut stage = Stage::unpublished();
    let is_begin = |it: &Action| matches!(it, Action::Restore(Restoration::Begin { .. }));

    for step in steps(&original()).into_iter().filter(|it| !is_begin(it)) {
        assert_eq!(never_runs(stage.ask(step)), ErrorCode::BadArguments);
    }
}

#[test]
fn a_restore_keeps_to_the_new_worlds_quota() {
    let mut stage = Stage::unpublished();
    value(stage.ask(Action::SetQuota(Some(1))));
    let mut steps = steps(&original()).into_iter();

    value(stage.ask(steps.next().unwrap()));

    assert_eq!(
        never_runs(stage.ask(steps.next().unwrap())),
        ErrorCode::BadArguments
    );
}

/// The original, restored with a pause, and then taken through a snapshot.
fn paused() -> Stage {
    let (original, mut restored) = (original(), Stage::unpublished());
    for step in original.world.paused_restoration(30).unwrap() {
        value(restored.ask(Action::Restore(step)));
    }
    let thawed = World::restore(runtime(), restored.world.freeze()).unwrap();
    assert_eq!(thawed.hashes(), restored.world.hashes());
    assert_eq!(thawed.hashes().state, original.world.hashes().state);
    Stage::over(thawed)
}

#[test]
fn a_paused_world_runs_no_reducer_until_a_publish_of_the_same_module_or_another() {
    for ceiling_us in [None, Some(900_000)] {
        let mut stage = paused();
        let call = || keyed(Identity::OWNER, 1 << 100, invoke("act", 7u8));
        stage.ran();

        stage.wait(SECOND * 2);
        stage.apply([Input::Tick]);
        assert_eq!(stage.rejection(open(3, 1)), ErrorCode::Unavailable);
        assert!(matches!(stage.answer(call()), Answer::Refused(_)));
        assert_eq!(stage.ran(), [""; 0]);
        assert!(stage.world.next_due() > Some(stage.world.time()));

        stage.begin(recorder::module(), ceiling_us);
        if stage.world.is_paused() {
            stage.finish().unwrap();
        }
        stage.ran();
        stage.wait(SECOND);
        assert_eq!(stage.ran(), ["alarm(9)", "disconnect(2)"]);
        value(stage.answer(call()));
    }
}

#[test]
fn a_paused_world_does_not_ask_the_game_about_a_player() {
    let mut stage = Stage::over(paused().world.at_newest_revision());
    // `connect` would turn this one away.
    let player = Identity(recorder::UNLUCKY.into());

    let call = stage.answer(keyed(player, 1, invoke("act", 7u8)));
    let query = stage.world.admit(player, None, stage.now).unwrap().verdict;

    assert!(matches!(call, Answer::Refused(it) if it.code == ErrorCode::Unavailable));
    assert_eq!(query.unwrap_err().code, ErrorCode::Unavailable);
}

#[test]
fn a_restored_world_tells_the_game_which_sessions_have_left_and_lets_none_resume() {
    let (mut original, mut restored) = (Stage::unpublished(), Stage::unpublished());
    let module = reprise_builder::bundled_module("mischief").unwrap();
    value(original.ask(publish(module.into(), None)));
    let session = original.attached(open(2, 1));
    for step in steps(&original) {
        value(restored.ask(step));
    }
    let visit = restored.world.tables().schema().table_id("visit").unwrap();
    assert_eq!(restored.world.tables().rows(visit).count(), 1);

    let refusal = restored.rejection(resume(2, session, 2));
    assert_eq!(refusal, ErrorCode::SessionExpired);
    restored.wait(SECOND);
    assert_eq!(restored.world.tables().rows(visit).count(), 0);
}

#[test]
fn the_receipts_of_a_restore_that_never_opened_go_with_its_rows() {
    let mut original = original();
    let earlier = steps(&original);
    let call = keyed(Identity::OWNER, 1, invoke("act", 8u8));
    value(original.answer(call.clone()));
    let mut later = steps(&original);
    later.pop();

    for sequel in [earlier, vec![publish(recorder::module(), None)]] {
        let mut restored = Stage::unpublished();
        for step in later.iter().chain(&sequel) {
            value(restored.ask(step.clone()));
        }
        restored.ran();
        value(restored.answer(call.clone()));
        assert_eq!(restored.ran(), ["act(8)"]);
    }
}

#[test]
fn receipts_are_refused_if_they_are_malformed_or_of_another_state() {
    let (mut original, mut restored) = (original(), Stage::unpublished());
    let mut earlier = steps(&original);
    let open = earlier.pop().unwrap();
    value(original.ask(invoke("act", 8u8)));
    let stale = steps(&original).into_iter().find(is_carry).unwrap();
    let mut malformed = earlier.last().unwrap().clone();
    if let Action::Restore(Restoration::Carry { receipts, .. }) = &mut malformed {
        receipts.push(vec![0; 41].into());
    }
    (earlier.into_iter()).for_each(|step| drop(value(restored.ask(step))));

    for step in [stale, malformed] {
        assert_eq!(never_runs(restored.ask(step)), ErrorCode::BadArguments);
    }
    value(restored.ask(open));
}

/// The next world of a name whose last has claimed the furthest position that a tenant may.
fn beyond_a_tenants_furthest_leap(by: u64) -> Stage {
    let mut stage = Stage::unpublished();
    stage.apply([Input::Begin(Beginning {
        era: 0,
        revision: Revision::NEWEST,
        predecessors: Some(Position((1 << 52) + by)),
    })]);
    stage
}

fn restore_from_beyond_a_tenants_furthest_leap(mut restored: Stage, caller: Identity) -> bool {
    let mut original = beyond_a_tenants_furthest_leap(1000);
    value(original.ask(publish(recorder::module(), None)));

    for (key, step) in (0..).zip(steps(&original)) {
        if let Answer::NeverRuns(error) = restored.answer(keyed(caller, key, step)) {
            assert_eq!(error.code, ErrorCode::Forbidden);
            return false;
        }
    }
    let has_risen = restored.world.position() > original.world.position();
    assert!(has_risen, "the position has gone down");
    true
}

#[test]
fn a_world_that_began_beyond_a_tenants_furthest_leap_is_restored_further_still() {
    let restore = restore_from_beyond_a_tenants_furthest_leap;
    assert!(restore(Stage::unpublished(), Identity::OWNER));
}

#[test]
fn a_tenant_restores_such_a_world_under_its_own_name_and_is_refused_under_another() {
    let restore = restore_from_beyond_a_tenants_furthest_leap;
    let tenant = Identity::administrator(1);
    assert!(restore(beyond_a_tenants_furthest_leap(2000), tenant));
    assert!(!restore(Stage::unpublished(), tenant));
}
