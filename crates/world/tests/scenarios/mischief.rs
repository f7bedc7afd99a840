//! A real Rust module that does its worst.

use reprise_types::{Data, FailureKind};
use reprise_world::World;

use crate::stage::*;

fn mischief() -> Stage {
    let module = reprise_builder::bundled_module("mischief").unwrap();
    let mut stage = Stage::unpublished();
    value(stage.ask(publish(module.into(), None)));
    value(stage.ask(invoke("fill", 1000u32)));
    stage
}

/// A copy that has the same state, but none of the same history.
fn fresh_copy(stage: &mut Stage) -> Stage {
    let runtime = reprise_sandbox::Runtime::new(reprise_sandbox::Compilation::Serial).unwrap();
    Stage::over(World::restore(runtime, stage.world.freeze()).unwrap())
}

#[test]
fn no_way_of_failing_leaves_a_trace_and_every_copy_fails_alike() {
    let mut stage = mischief();
    let mut copy = fresh_copy(&mut stage);
    let before = stage.world.hashes().state;
    let misdeeds = [
        ("write_then_loop", FailureKind::OutOfBudget),
        ("write_then_recurse", FailureKind::TooDeep),
        ("write_then_bomb", FailureKind::OutOfMemory),
        ("write_then_scan", FailureKind::OutOfBudget),
        ("write_then_panic", FailureKind::Panic),
        ("write_then_fail", FailureKind::Error),
    ];

    for (reducer, kind) in misdeeds {
        let answer = stage.ask(invoke(reducer, ()));

        assert_eq!(result(answer.clone()).unwrap_err().kind, kind, "{reducer}");
        assert_eq!(stage.world.hashes().state, before, "{reducer}");
        assert!(stage.out.changes.is_empty() && stage.out.events.is_empty());
        assert_eq!(copy.ask(invoke(reducer, ())), answer);
        assert_eq!(copy.out.costs, stage.out.costs);
        assert_eq!(copy.world.hashes(), stage.world.hashes());
    }

    // The same writes do count when nothing goes wrong, and no number was used up by the failures.
    let id = value(stage.ask(invoke("write", String::from("next"))));
    assert_eq!(u64::from_packed(&id), Ok(1001));
    value(stage.ask(invoke("scribble", ())));
    assert!(!stage.out.events.is_empty() && stage.world.hashes().state != before);
}

#[test]
fn statics_and_hash_maps_are_the_same_on_a_long_running_copy_and_a_fresh_one() {
    let mut veteran = mischief();
    for round in 0..200u32 {
        veteran.ask(invoke("count_calls", ()));
        veteran.ask(invoke("hash_order", round));
        veteran.ask(invoke("write_then_panic", ()));
    }
    let mut fresh = fresh_copy(&mut veteran);

    for action in [invoke("hash_order", 100u32), invoke("allocate", 5000u32)] {
        assert_eq!(value(veteran.ask(action.clone())), value(fresh.ask(action)));
    }
    let calls = value(veteran.ask(invoke("count_calls", ())));
    assert_eq!(u32::from_packed(&calls), Ok(1));
}
