//! An upgrade that adds `connect` has it see everyone who is present.

use reprise_types::limits::PRESENCE_GRACE;
use reprise_types::{ErrorCode, Revision, SessionId, Trigger};
use reprise_world::{NoticeBody, World};

use crate::stage::*;
use crate::{bulk, recorder};

/// Players 1 and 2 have joined a game that lacks these hooks, and the switch to one with both has just come.
fn after_adding(hooks: &[Trigger], revision: Revision) -> (Stage, [SessionId; 2]) {
    let mut schema = recorder::schema();
    schema.reducers.retain(|it| !hooks.contains(&it.trigger));
    let mut stage = bulk::published(recorder::build(&schema, None), revision);
    let sessions = [1, 2].map(|player| stage.join(player));
    stage.upgrade(recorder::module(), None).unwrap();
    (stage, sessions)
}

fn detached(stage: &Stage) -> usize {
    let is_told_to_return = |body: &NoticeBody| matches!(body, NoticeBody::Detached(it) if it.code == ErrorCode::Unavailable);
    stage
        .out
        .notices
        .iter()
        .filter(|it| is_told_to_return(&it.body))
        .count()
}

#[test]
fn with_both_hooks_new_the_game_sees_only_those_who_return() {
    let (mut stage, [first, _]) =
        after_adding(&[Trigger::Connect, Trigger::Disconnect], Revision::NEWEST);
    assert_eq!(detached(&stage), 2);

    stage.apply([act(first, 1, 7)]);
    stage.attached(resume(1, first, 2));
    stage.apply([act(first, 1, 7), detach(first, 2, true)]);
    stage.wait(PRESENCE_GRACE * 2);

    assert_eq!(stage.ran(), ["connect(1)", "act(7)", "disconnect(1)"]);
}

#[test]
fn a_game_that_had_disconnect_sees_one_who_does_not_return_arrive_and_leave() {
    let (mut stage, [first, _]) = after_adding(&[Trigger::Connect], Revision::NEWEST);
    assert_eq!(detached(&stage), 2);
    let mut stage = Stage::over(World::restore(runtime(), stage.world.freeze()).unwrap());
    stage.ran();

    stage.apply([act(first, 1, 7)]);
    stage.attached(resume(1, first, 2));
    stage.wait(PRESENCE_GRACE * 2);

    assert_eq!(stage.ran(), ["connect(1)", "connect(2)", "disconnect(2)"]);
}

#[test]
fn a_goodbye_that_crosses_the_switch_is_an_arrival_and_a_leaving() {
    let (mut stage, [first, _]) = after_adding(&[Trigger::Connect], Revision::NEWEST);

    stage.apply([detach(first, 1, true)]);
    stage.wait(MILLISECOND);

    assert_eq!(stage.ran(), ["connect(1)", "disconnect(1)"]);
}

#[test]
fn a_replay_can_halt_between_such_an_arrival_and_its_leaving() {
    let (mut stage, _) = after_adding(&[Trigger::Connect], Revision::NEWEST);
    stage
        .world
        .halt_at(reprise_types::Position(stage.world.position().0 + 1));
    stage.now = stage.now + PRESENCE_GRACE;

    stage.apply([reprise_types::input::Input::Tick]);

    assert_eq!(stage.ran(), ["connect(1)"]);
}

#[test]
fn no_one_is_disturbed_by_another_upgrade_or_under_an_earlier_revision() {
    assert_eq!(
        detached(&after_adding(&[Trigger::Disconnect], Revision::NEWEST).0),
        0
    );
    assert_eq!(
        detached(&after_adding(&[Trigger::Connect], Revision(7)).0),
        0
    );
}

#[test]
fn the_players_of_a_paused_restore_arrive_before_they_leave_if_its_publish_adds_connect() {
    let mut schema = recorder::schema();
    schema.reducers.retain(|it| it.trigger != Trigger::Connect);
    let mut original = bulk::published(recorder::build(&schema, None), Revision::NEWEST);
    let session = original.join(1);
    let mut stage = Stage::over(World::new(runtime()).at_newest_revision());
    for step in original.world.paused_restoration(1000).unwrap() {
        value(stage.ask(reprise_types::input::Action::Restore(step)));
    }
    stage.upgrade(recorder::module(), None).unwrap();
    stage.ran();

    assert_eq!(
        stage.rejection(resume(1, session, 2)),
        ErrorCode::SessionExpired
    );
    stage.wait(PRESENCE_GRACE);

    assert_eq!(stage.ran(), ["connect(1)", "disconnect(1)"]);
}

#[test]
fn a_restore_or_a_match_from_just_after_the_switch_sees_arrive_those_who_had_not_returned() {
    let (mut original, [first, _]) = after_adding(&[Trigger::Connect], Revision::NEWEST);
    original.attached(resume(1, first, 2));
    let restore = Vec::from_iter(original.world.restoration(1000).unwrap());
    let template = Vec::from_iter(original.world.template(1000).unwrap());

    for mut steps in [restore, template] {
        let opening = steps.pop().unwrap();
        let mut stage = Stage::over(World::new(runtime()).at_newest_revision());
        for step in steps {
            value(stage.ask(reprise_types::input::Action::Restore(step)));
        }
        let mut stage = Stage::over(World::restore(runtime(), stage.world.freeze()).unwrap());
        value(stage.ask(reprise_types::input::Action::Restore(opening)));
        stage.ran();
        stage.wait(PRESENCE_GRACE);

        assert_eq!(
            stage.ran(),
            ["disconnect(1)", "connect(2)", "disconnect(2)"]
        );
    }
}
