//! Timers fire once, in order and without drift, and leave room for calls.

use std::time::Duration;

use reprise_types::input::Input;
use reprise_types::limits::PRESENCE_GRACE;
use reprise_types::{NodeId, Pledge, Revision, TableId, Trigger};
use reprise_world::limits::{MAX_ORDERED_TIMERS, MAX_TICK_STEPS, MIN_TIMER_PERIOD};

use crate::recorder::{self, ENDLESS, TimerRow, UNLUCKY};
use crate::stage::*;

const ALARMS: TableId = TableId(2);

fn set(stage: &mut Stage, reducer: &str, row: TimerRow) {
    value(stage.ask(invoke(reducer, row)));
    stage.ran();
}

#[test]
fn timers_fire_in_order_of_time_then_table_then_key_each_at_its_own_position() {
    let mut stage = Stage::new();
    set(&mut stage, "set_chime", (1, START + SECOND * 2, None, 4));
    set(&mut stage, "set_alarm", (9, START + SECOND * 2, None, 3));
    set(&mut stage, "set_alarm", (8, START + SECOND * 2, None, 2));
    set(&mut stage, "set_chime", (2, START + SECOND, None, 1));
    set(&mut stage, "set_alarm", (1, START + SECOND * 3, None, 5));
    assert_eq!(stage.world.next_due(), Some(START + SECOND));

    stage.wait(SECOND * 2);

    assert_eq!(
        stage.ran(),
        ["chime(1)", "alarm(2)", "alarm(3)", "chime(4)"]
    );
    assert!(stage.trail().iter().map(|mark| mark.3).eq(1..=10));
    assert_eq!(stage.world.position().0, 10);
    assert_eq!(stage.world.next_due(), Some(START + SECOND * 3));
}

/// Sets so many alarms, which are due together after one second.
fn set_alarms(stage: &mut Stage, alarms: usize) {
    let mut schema = recorder::schema();
    // With the tag in its key, the table has room for more than 256.
    schema.tables[usize::from(ALARMS.0)].indexes[0]
        .columns
        .push(3);
    value(stage.ask(publish(recorder::build(&schema, None), None)));
    for id in 0..alarms {
        set(
            stage,
            "set_alarm",
            (id as u8, START + SECOND, None, (id >> 8) as u8),
        );
    }
}

#[test]
fn a_burst_is_not_starved_by_timers_that_fill_every_tick() {
    let mut stage = Stage::over(Stage::unpublished().world.at_newest_revision());
    set_alarms(&mut stage, 2 * MAX_ORDERED_TIMERS);
    stage.now = START + SECOND * 2;
    for id in 0..=255 {
        let chime = (id, stage.now, Some(MIN_TIMER_PERIOD), 1);
        set(&mut stage, "set_chime", chime);
    }
    stage.apply([Input::Tick]);

    let ran = stage.ran();
    let fired = ["chime", "alarm"].map(|name| ran.iter().filter(|it| it.starts_with(name)).count());
    assert!(fired.iter().all(|&it| it > ran.len() / 4), "{fired:?}");
}

/// Whether a chime with this period fires before so many alarms that were due sooner.
fn passes(revision: Revision, alarms: usize, period: Option<Duration>) -> bool {
    let mut stage = Stage::unpublished();
    let node = NodeId(1);
    stage.apply([Input::Revise(vec![Pledge { node, revision }])]);
    set_alarms(&mut stage, alarms);
    set(&mut stage, "set_chime", (1, START + SECOND * 2, period, 1));
    stage.now = START + SECOND * 2;
    stage.apply([Input::Tick]);
    match &*stage.ran()[..2].join(" ") {
        "chime(1) alarm(0)" => true,
        "alarm(0) alarm(1)" => false,
        other => panic!("{other}"),
    }
}

const BURST: usize = MAX_ORDERED_TIMERS + 1;

#[test]
fn a_games_tick_passes_a_burst_but_no_lesser_backlog() {
    assert!(passes(Revision::NEWEST, BURST, Some(SECOND)));
    assert!(!passes(Revision::NEWEST, BURST - 1, Some(SECOND)));
}

#[test]
fn any_other_timer_waits_for_a_burst_that_was_due_before_it() {
    assert!(!passes(Revision::NEWEST, BURST, None));
    assert!(!passes(Revision::NEWEST, BURST, Some(SECOND * 3600)));
}

#[test]
fn a_tick_passes_a_timer_of_its_own_table_that_waits_for_a_burst() {
    let mut stage = Stage::over(Stage::unpublished().world.at_newest_revision());
    set_alarms(&mut stage, BURST);
    set(&mut stage, "set_chime", (1, START + SECOND * 2, None, 1));
    set(
        &mut stage,
        "set_chime",
        (2, START + SECOND * 3, Some(SECOND), 2),
    );
    stage.now = START + SECOND * 3;
    stage.apply([Input::Tick]);
    assert_eq!(stage.ran()[..2], ["chime(2)", "alarm(0)"]);
}

#[test]
fn old_logs_keep_their_order_of_timers() {
    assert!(!passes(Revision(5), BURST, Some(SECOND)));
    assert!(passes(Revision(6), BURST, None));
    assert!(!passes(Revision(6), BURST - 1, None));
}

#[test]
fn each_kind_of_tick_fires_only_its_own_kind_of_timer() {
    let mut schema = recorder::schema();
    let chime = schema.reducer_id("chime").unwrap();
    schema.reducers[usize::from(chime.0)].trigger = Trigger::Background;
    let mut stage = Stage::unpublished();
    value(stage.ask(publish(recorder::build(&schema, None), None)));

    set(&mut stage, "set_chime", (1, START - SECOND, None, 1));
    set(&mut stage, "set_alarm", (1, START, None, 2));
    assert_eq!(stage.world.next_ordinary_timer(), Some(START));
    stage.apply([Input::TickExpiring(START)]);
    assert_eq!(stage.ran(), ["alarm(2)"]);

    set(&mut stage, "set_alarm", (1, START, None, 2));
    assert_eq!(stage.world.next_background_timer(), Some(START - SECOND));
    stage.apply([Input::BackgroundTick]);
    assert_eq!(stage.ran(), ["chime(1)"]);

    set(&mut stage, "set_chime", (1, START - SECOND, None, 1));
    stage.apply([Input::Tick]);
    assert_eq!(stage.ran(), ["chime(1)", "alarm(2)"]);
}

#[test]
fn a_repeating_timer_catches_up_after_a_short_delay_and_skips_after_a_long_one() {
    let mut stage = Stage::new();
    let period = MILLISECOND * 100;
    set(
        &mut stage,
        "set_alarm",
        (1, START + period, Some(period), 7),
    );

    stage.wait(MILLISECOND * 330);
    assert_eq!(stage.ran().len(), 3);
    assert_eq!(stage.world.next_due(), Some(START + period * 4));

    stage.wait(SECOND * 60);
    assert_eq!(stage.ran().len(), 1);
    assert_eq!(stage.world.next_due(), Some(START + period * 604));
}

#[test]
fn extreme_times_and_periods_are_tamed() {
    let mut stage = Stage::new();
    let long_ago = reprise_types::Timestamp(i64::MIN);
    set(
        &mut stage,
        "set_alarm",
        (1, long_ago, Some(Duration::MAX), 1),
    );
    set(&mut stage, "set_alarm", (2, START, Some(Duration::ZERO), 2));

    stage.wait(MIN_TIMER_PERIOD);

    assert_eq!(stage.ran(), ["alarm(1)", "alarm(2)", "alarm(2)"]);
}

#[test]
fn a_timer_that_fails_is_consumed_all_the_same() {
    let mut stage = Stage::new();
    set(&mut stage, "set_alarm", (1, START, None, UNLUCKY));
    set(&mut stage, "set_alarm", (2, START, Some(SECOND), UNLUCKY));

    stage.wait(Duration::ZERO);

    assert!(stage.ran().is_empty() && stage.out.events.is_empty());
    assert_eq!(stage.out.changes.len(), 2);
    let advanced = (2, START + SECOND, Some(SECOND), UNLUCKY);
    assert_eq!(stage.rows::<TimerRow>(ALARMS), [advanced]);
}

#[test]
fn one_tick_fires_only_so_many_timers() {
    let mut stage = Stage::new();
    set(&mut stage, "set_alarm", (1, START, Some(MILLISECOND), 7));
    stage.now = START + MILLISECOND * 999;

    stage.apply([Input::Tick]);
    let in_first_tick = stage.ran().len();
    stage.wait(Duration::ZERO);

    assert!(in_first_tick <= MAX_TICK_STEPS as usize);
    assert_eq!(in_first_tick + stage.ran().len(), 1000);
}

#[test]
fn costly_timers_starve_neither_calls_nor_disconnects() {
    let mut stage = Stage::new();
    let (stays, leaves) = (stage.join(2), stage.join(3));
    stage.apply([detach(leaves, 1, false)]);
    for id in 0..5 {
        set(&mut stage, "set_alarm", (id, START, None, ENDLESS));
    }
    stage.now = START + PRESENCE_GRACE;

    stage.apply([Input::Tick, act(stays, 1, 7)]);

    assert_eq!(stage.rows::<TimerRow>(ALARMS).len(), 4);
    assert_eq!(stage.ran(), ["disconnect(3)", "act(7)"]);
    let pause = Duration::from_micros(1000 * reprise_world::limits::TIMER_PAUSE_FACTOR);
    assert_eq!(stage.world.next_due(), Some(stage.now + pause));

    // The pause outlasts a snapshot, and what was held back fires once it is over.
    let now = stage.now;
    let restored = reprise_world::World::restore(runtime(), stage.world.freeze()).unwrap();
    let mut stage = Stage::over(restored);
    for (now, left) in [(now + pause / 2, 4), (now + pause, 3)] {
        stage.now = now;
        stage.apply([Input::Tick]);
        assert_eq!(stage.rows::<TimerRow>(ALARMS).len(), left);
    }
}
