//! A timer whose reducer fails is kept, and can be put back.

use reprise_types::failed_timers::{Disposal, OrderResult, TimerOrder};
use reprise_types::input::{Action, Restoration};
use reprise_types::*;
use reprise_world::limits::{
    LEAST_FAILED_TIMER_BYTES, MAX_FAILED_TIMER_BYTES, TIMER_BURST_DURATION,
};
use reprise_world::{Header, KeptTimer, Part, World};

use crate::recorder::{self, ENDLESS, TimerRow, UNLUCKY};
use crate::stage::*;

const ALARMS: TableId = TableId(2);

fn running(module: Bytes) -> Stage {
    let mut stage = Stage::over(World::new(runtime()).at_newest_revision());
    value(stage.ask(publish(module, None)));
    stage
}

/// Sets a timer that is due at once, lets it fire, and returns the position where it did.
fn fire(stage: &mut Stage, reducer: &str, id: u8, tag: u8) -> Position {
    value(stage.ask(invoke(reducer, alarm(id, tag))));
    stage.wait(MILLISECOND * 200);
    stage.world.position()
}

fn alarm(id: u8, tag: u8) -> TimerRow {
    (id, START, None, tag)
}

/// A world whose module cannot run alarms, and in which alarm 1 has failed.
fn broken() -> (Stage, Position) {
    let mut stage = running(recorder::failing("alarm"));
    let id = fire(&mut stage, "set_alarm", 1, 7);
    stage.ran();
    (stage, id)
}

fn kept(stage: &Stage) -> Vec<KeptTimer> {
    stage.world.failed_timers().page(None, Position(0))
}

fn order(disposal: Disposal, ids: &[Position]) -> Action {
    let ids = ids.to_vec();
    Action::FailedTimers(TimerOrder { disposal, ids })
}

fn dispose(stage: &mut Stage, disposal: Disposal, ids: &[Position]) -> OrderResult {
    OrderResult::from_packed(&value(stage.ask(order(disposal, ids)))).unwrap()
}

/// The recorder's schema, with other columns in its table of alarms.
fn with_alarms(change: impl FnOnce(&mut Vec<Field>)) -> Schema {
    let mut schema = recorder::schema();
    change(&mut schema.tables[2].columns);
    schema.reducers[2].parameters = schema.tables[2].columns.clone();
    schema.reducers[5].parameters[0].ty = Type::Struct(schema.tables[2].columns.clone());
    schema
}

#[test]
fn a_timer_that_fails_is_kept_with_its_row_and_its_error() {
    let mut stage = running(recorder::module());
    fire(&mut stage, "set_alarm", 1, 7);
    let refused = fire(&mut stage, "set_alarm", 2, UNLUCKY);
    let line = stage.out.logs.last().unwrap().message.clone();
    let spun = fire(&mut stage, "set_chime", 3, ENDLESS);

    let [(alarms, first), (chimes, second)] = &kept(&stage)[..] else {
        panic!("{:?}", kept(&stage));
    };
    assert_eq!(
        (&*alarms.table, first.id, &*first.message),
        ("alarm", refused, "unlucky")
    );
    assert_eq!(first.row, alarm(2, UNLUCKY).to_packed());
    assert_eq!(
        (&*chimes.table, second.id, second.kind),
        ("chime", spun, FailureKind::OutOfBudget)
    );
    assert!(
        line.contains(&format!("kept as failed timer {refused}")),
        "{line}"
    );
    assert_eq!(
        stage
            .world
            .failed_timers()
            .page(Some("chime"), Position(0))
            .len(),
        1
    );
    assert_eq!(stage.world.failed_timers().page(None, spun), []);
}

#[test]
fn a_repeating_timer_that_fails_stays_in_its_own_table() {
    let mut stage = running(recorder::module());
    value(stage.ask(invoke("set_alarm", (1_u8, START, Some(SECOND), UNLUCKY))));
    stage.wait(SECOND);

    assert_eq!(
        (kept(&stage).len(), stage.rows::<TimerRow>(ALARMS).len()),
        (0, 1)
    );
}

#[test]
fn an_earlier_revision_keeps_nothing() {
    let mut stage = Stage::new();
    let (node, revision) = (NodeId(1), Revision(5));
    stage.apply([input::Input::Revise(vec![Pledge { node, revision }])]);
    fire(&mut stage, "set_alarm", 1, UNLUCKY);

    assert_eq!(kept(&stage), []);
}

#[test]
fn once_the_module_is_mended_a_timer_that_is_put_back_runs_once() {
    let (mut stage, id) = broken();
    stage.upgrade(recorder::module(), None).unwrap();

    assert_eq!(dispose(&mut stage, Disposal::Retry, &[id, id]).0, 1);
    assert_eq!(stage.out.changes.len(), 1, "watchers see it");
    stage.wait(SECOND);
    assert_eq!(dispose(&mut stage, Disposal::Retry, &[id]).0, 0);
    stage.wait(SECOND);

    assert_eq!(stage.ran(), ["alarm(7)"]);
    assert_eq!(stage.world.failed_timers().bytes(), 0);
}

#[test]
fn a_timer_that_fails_again_is_kept_under_a_new_id() {
    let (mut stage, id) = broken();
    dispose(&mut stage, Disposal::Retry, &[id]);
    stage.wait(SECOND);

    let ids = Vec::from_iter(kept(&stage).iter().map(|it| it.1.id));
    assert_eq!(ids, [stage.world.position()]);
}

#[test]
fn putting_back_replaces_no_newer_timer_and_passes_no_quota_and_the_timer_stays() {
    let (mut stage, id) = broken();
    let other = fire(&mut stage, "set_alarm", 2, 8);
    let newer = (1, START + SECOND * 60, None, 9);
    value(stage.ask(invoke("set_alarm", newer)));

    value(stage.ask(Action::SetQuota(Some(1))));
    assert!(
        dispose(&mut stage, Disposal::Retry, &[other]).1[0]
            .1
            .contains("quota")
    );
    value(stage.ask(Action::SetQuota(None)));
    let (done, refused) = dispose(&mut stage, Disposal::Retry, &[id, other]);

    assert_eq!((done, refused.len(), refused[0].0), (1, 1, id.0));
    assert_eq!(stage.rows::<TimerRow>(ALARMS), [newer, alarm(2, 8)]);
    assert_eq!(dispose(&mut stage, Disposal::Drop, &[id]), (1, Vec::new()));
    assert_eq!(kept(&stage), []);
}

#[test]
fn only_an_administrator_may_dispose_of_one() {
    let (mut stage, id) = broken();
    let answer = stage.answer(keyed(Identity(2), 1, order(Disposal::Drop, &[id])));

    assert_eq!(
        (never_runs(answer), kept(&stage).len()),
        (ErrorCode::Forbidden, 1)
    );
}

#[test]
fn they_are_hashed_audited_and_in_a_snapshot() {
    let (mut stage, _) = broken();
    let mut frozen = stage.world.freeze();
    frozen.header = Header::decode(&frozen.header.encode()).unwrap();
    let copy = Stage::over(World::restore(runtime(), frozen).unwrap());
    assert_eq!(
        (kept(&copy), copy.world.hashes()),
        (kept(&stage), stage.world.hashes())
    );

    assert_eq!(stage.world.audit().finish(), Ok(()));
    stage.world.flip_bit_in(Part::FailedTimer, 3).unwrap();
    assert!(
        stage
            .world
            .audit()
            .finish()
            .unwrap_err()
            .contains("failed timer")
    );
}

#[test]
fn a_restore_brings_them_and_an_abandoned_one_leaves_none() {
    let (mut old, id) = broken();
    fire(&mut old, "set_alarm", 2, 8);
    let steps = Vec::from_iter(old.world.restoration(1).unwrap());
    let restored = |steps: &[Restoration]| {
        let mut stage = Stage::over(World::new(runtime()).at_newest_revision());
        (steps.iter()).for_each(|step| drop(value(stage.ask(Action::Restore(step.clone())))));
        stage
    };

    let mut new = restored(&steps);
    assert_eq!(kept(&new), kept(&old));
    assert_eq!(dispose(&mut new, Disposal::Retry, &[id]).0, 1);

    let mut abandoned = restored(&steps[..steps.len() - 1]);
    let mut forged = steps
        .iter()
        .find(|it| matches!(it, Restoration::FailedTimers { .. }))
        .unwrap()
        .clone();
    if let Restoration::FailedTimers { timers, .. } = &mut forged {
        timers[0].row.truncate(3);
    }
    assert_eq!(
        never_runs(abandoned.ask(Action::Restore(forged))),
        ErrorCode::BadArguments
    );
    let over_it = || publish(recorder::module(), None);
    assert_eq!(never_runs(abandoned.ask(over_it())), ErrorCode::Forbidden);

    // Before revision 7 a publish took such a world.
    let mut abandoned = Stage::over(World::new(runtime()));
    let (node, revision) = (NodeId(1), Revision(6));
    abandoned.apply([input::Input::Revise(vec![Pledge { node, revision }])]);
    for step in &steps[..steps.len() - 1] {
        value(abandoned.ask(Action::Restore(step.clone())));
    }
    value(abandoned.ask(over_it()));
    assert_eq!(kept(&abandoned), []);
}

#[test]
fn an_upgrade_gives_a_kept_row_its_tables_new_columns() {
    let (mut stage, id) = broken();
    let wider = with_alarms(|columns| columns.insert(3, Field::new("volume", Type::U16)));
    stage.upgrade(recorder::build(&wider, None), None).unwrap();

    assert_eq!(stage.world.audit().finish(), Ok(()));
    assert_eq!(dispose(&mut stage, Disposal::Retry, &[id]).0, 1);
    assert_eq!(
        stage.rows::<(u8, Timestamp, Option<std::time::Duration>, u16, u8)>(ALARMS),
        [(1_u8, START, None::<std::time::Duration>, 0_u16, 7_u8)]
    );
}

#[test]
fn a_row_that_an_upgrade_cannot_convert_stays_as_it_was_and_says_why() {
    let (mut stage, id) = broken();
    let mut schema = with_alarms(|columns| columns[3].ty = Type::U16);
    let old = recorder::schema().tables[2].columns.clone();
    schema.reducers.push(Reducer {
        name: "convert".into(),
        trigger: Trigger::Migration,
        parameters: vec![Field::new("alarm", Type::Struct(old))],
        returns: Type::Struct(schema.tables[2].columns.clone()),
        budget_us: None,
    });
    stage
        .upgrade(recorder::build(&schema, schema.reducer_id("convert")), None)
        .unwrap();

    let (done, refused) = dispose(&mut stage, Disposal::Retry, &[id]);
    assert!(
        done == 0 && refused[0].1.contains("migration function failed"),
        "{refused:?}"
    );
    assert_eq!(kept(&stage)[0].1.row, alarm(1, 7).to_packed());
    assert_eq!(stage.world.audit().finish(), Ok(()));
}

#[test]
fn a_failed_upgrade_leaves_them_alone() {
    let (mut stage, _) = broken();
    let before = kept(&stage);
    let mut schema = with_alarms(|columns| columns.push(Field::new("volume", Type::U16)));
    schema.reducers[7].trigger = Trigger::Upgrade;

    stage
        .upgrade(recorder::build(&schema, Some(ReducerId(7))), None)
        .unwrap_err();
    assert_eq!(kept(&stage), before);
}

/// So many large alarms weigh more than the least room, and three times as many more than the largest.
const FLOOD: u64 = 400;

fn with_notes(change: impl FnOnce(&mut Vec<Field>)) -> Bytes {
    let schema = with_alarms(|columns| {
        columns.insert(3, Field::new("note", Type::Bytes));
        change(columns);
    });
    recorder::build(&schema, None)
}

/// A chime fails, whose id is returned, and then so many large alarms.
fn flood(stage: &mut Stage, alarms: u64) -> Position {
    let rare = fire(stage, "set_chime", 1, UNLUCKY);
    for _ in 0..alarms {
        let row = (
            1_u8,
            stage.now,
            None::<std::time::Duration>,
            Blob(vec![0; 60_000]),
            UNLUCKY,
        );
        value(stage.ask(invoke("set_alarm", row)));
        stage.wait(MILLISECOND);
    }
    rare
}

fn restored(stage: &Stage) -> World {
    let mut restored = Stage::over(World::new(runtime()).at_newest_revision());
    for step in stage.world.restoration(1 << 20).unwrap() {
        value(restored.ask(Action::Restore(step)));
    }
    restored.world
}

#[test]
fn a_large_quota_has_room_for_a_burst_through_an_upgrade_and_a_restore() {
    let mut stage = running(with_notes(|_| {}));
    value(stage.ask(Action::SetQuota(Some(1 << 30))));
    flood(&mut stage, 1100);

    let wider = with_notes(|it| it.push(Field::new("tag", Option::<u8>::ty())));
    stage.upgrade(wider, None).unwrap();

    let failed = restored(&stage).failed_timers().clone();
    assert_eq!((failed.count(), failed.discarded()), (1101, 0));
    assert!(failed.groups().all(|it| it.0.obstacle.is_none()));
    let mut for_a_match = stage.world.template(1 << 20).unwrap();
    assert!(!for_a_match.any(|it| matches!(it, Restoration::FailedTimers { .. })));
}

#[test]
fn a_burst_uses_the_free_quota_before_any_is_discarded_and_outlasts_an_upgrade_and_a_restore() {
    let mut stage = running(with_notes(|_| {}));
    value(stage.ask(Action::SetQuota(Some(96 << 20))));

    flood(&mut stage, 4 * FLOOD);

    assert_eq!(stage.world.failed_timers().discarded(), 0);
    let wider = with_notes(|it| it.push(Field::new("tag", Option::<u8>::ty())));
    stage.upgrade(wider, None).unwrap();
    let failed = restored(&stage).failed_timers().clone();
    assert!(failed.count() == 4 * FLOOD + 1 && failed.bytes() > MAX_FAILED_TIMER_BYTES);
    assert!(failed.groups().all(|it| it.0.obstacle.is_none()));
}

#[test]
fn a_burst_is_bounded_by_the_quota_and_by_the_cap() {
    for limit in [
        input::Input::DefaultQuota(4 << 20),
        input::Input::Cap(Some(4 << 20)),
    ] {
        let mut stage = running(with_notes(|_| {}));
        stage.apply([limit]);

        flood(&mut stage, FLOOD);

        let failed = stage.world.failed_timers();
        let beyond = failed.bytes() - LEAST_FAILED_TIMER_BYTES;
        assert!(failed.discarded() > 0 && (3 << 20..=4 << 20).contains(&beyond));
    }
}

#[test]
fn failures_of_earlier_days_take_no_more_of_the_free_quota() {
    let mut stage = running(with_notes(|_| {}));
    value(stage.ask(Action::SetQuota(Some(96 << 20))));
    flood(&mut stage, FLOOD);
    stage.wait(TIMER_BURST_DURATION + SECOND);

    flood(&mut stage, FLOOD / 2);

    let failed = stage.world.failed_timers();
    assert_eq!(
        (failed.count(), failed.discarded()),
        (FLOOD + 1, FLOOD / 2 + 1)
    );
}

#[test]
fn a_flood_pushes_out_only_its_own_tables_oldest_and_each_loss_is_counted_and_logged() {
    for (revision, quota) in [
        (Revision::NEWEST, 1 << 20),
        (Revision(7), 256 << 20),
        (Revision(6), 32 << 30),
    ] {
        let (mut stage, node) = (Stage::over(World::new(runtime())), NodeId(1));
        stage.apply([input::Input::Revise(vec![Pledge { node, revision }])]);
        value(stage.ask(publish(with_notes(|_| {}), None)));
        value(stage.ask(Action::SetQuota(Some(quota))));

        let rare = flood(&mut stage, FLOOD);

        let failed = stage.world.failed_timers();
        let free_bytes = if revision == Revision::NEWEST {
            quota
        } else {
            0
        };
        assert!(failed.discarded() > 0 && failed.bytes() <= LEAST_FAILED_TIMER_BYTES + free_bytes);
        assert_eq!(failed.count() + failed.discarded(), FLOOD + 1);
        assert_eq!(kept(&stage)[0].1.id, rare);
        assert!(stage.out.logs.last().unwrap().message.contains("DISCARDED"));
        assert_eq!(stage.world.audit().finish(), Ok(()));
    }
}
