//! Rows that are calls waiting for their time.

use std::time::Duration;

use mischief::misdeeds::Note;
use mischief::timers::{Alarm, Proofreading, Ring};
use reprise_testing::{START, TestWorld};

use crate::{ADA, tally, world};

const SECOND: Duration = Duration::from_secs(1);
const ONCE: Option<Duration> = None;

/// When alarms have gone off, in seconds from the start.
fn rings(world: &TestWorld) -> Vec<u64> {
    let rings = world.rows::<Ring>().into_iter();
    rings.map(|ring| ring.time.since(START).as_secs()).collect()
}

#[test]
fn a_timer_runs_once_when_it_is_due() {
    let mut world = world();
    world.call::<u64>(ADA, "set_alarm", (2 * SECOND, ONCE, false));

    world.wait(SECOND);
    assert!(rings(&world).is_empty());

    world.wait(10 * SECOND);
    assert_eq!(rings(&world), [2]);
    assert_eq!(world.rows::<Alarm>(), []);
}

#[test]
fn a_repeating_timer_runs_until_its_row_is_deleted() {
    let mut world = world();
    let alarm: u64 = world.call(ADA, "set_alarm", (SECOND, Some(2 * SECOND), false));
    world.wait(6 * SECOND);

    assert!(world.call::<bool>(ADA, "cancel_alarm", alarm));
    world.wait(6 * SECOND);

    assert_eq!(rings(&world), [1, 3, 5]);
}

#[test]
fn a_failing_timer_is_rolled_back_and_still_moves_on() {
    let mut world = world();
    world.call::<u64>(ADA, "set_alarm", (SECOND, Some(SECOND), true));

    world.wait(2 * SECOND);

    assert!(rings(&world).is_empty());
    assert_eq!(world.rows::<Alarm>()[0].due, START + 3 * SECOND);
}

#[test]
fn a_sweep_visits_every_row_once_with_calls_between_its_slices() {
    let mut world = world();
    for _ in 0..3 {
        world.call::<()>(ADA, "fill", 1000u32);
    }
    world.call::<()>(ADA, "start_proofreading", ());

    world.wait(Duration::ZERO);
    assert_eq!(world.rows::<Proofreading>()[0].seen, 100);
    world.call::<()>(ADA, "erase", 100u64);
    world.call::<()>(ADA, "erase", 101u64);

    world.wait(SECOND);
    assert_eq!(tally(&world, "proofread"), Some(2999));
    assert_eq!(world.rows::<Proofreading>(), []);
    let is_marked_once = |note: &Note| note.text.matches('!').count() == 1;
    assert!(world.rows::<Note>().iter().all(is_marked_once));
}
