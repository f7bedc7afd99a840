//! However a reducer fails, the caller learns how, and the state is as it was.

use mischief::people::Shout;
use reprise_testing::FailureKind;

use crate::{ADA, world};

#[test]
fn every_kind_of_failure_leaves_no_trace() {
    let mut world = world();
    let untouched = world.state().hashes().state;
    world.call::<()>(ADA, "scribble", ());
    let before = world.state().hashes().state;
    assert_ne!(before, untouched);

    for (reducer, kind) in [
        ("write_then_fail", FailureKind::Error),
        ("write_then_panic", FailureKind::Panic),
        ("write_then_loop", FailureKind::OutOfBudget),
        ("write_then_loop_long", FailureKind::OutOfBudget),
        ("write_then_scan", FailureKind::OutOfBudget),
        ("write_then_recurse", FailureKind::TooDeep),
        ("write_then_bomb", FailureKind::OutOfMemory),
    ] {
        assert_eq!(world.fail(ADA, reducer, ()).kind, kind, "{reducer}");
        assert_eq!(world.state().hashes().state, before, "{reducer}");
        assert_eq!(world.events::<Shout>(), [], "{reducer}");
    }
}

#[test]
fn an_error_carries_its_formatted_message() {
    let failure = world().fail(ADA, "erase", 7u64);

    assert_eq!(failure.message, "there is no note 7");
}

#[test]
fn a_panic_names_its_message_and_place() {
    let failure = world().fail(ADA, "write_then_panic", ());

    let start = "the lantern is out, at tests/modules/mischief/src/misdeeds.rs:";
    assert!(failure.message.starts_with(start), "{}", failure.message);
}

#[test]
fn a_call_that_uses_up_its_budget_says_where_and_on_what() {
    let source = include_str!("../../src/misdeeds.rs");
    for (reducer, is_computing) in [("write_then_loop", true), ("write_then_scan", false)] {
        let message = world().fail(ADA, reducer, ()).message;

        let head = source
            .lines()
            .position(|it| it.contains(&format!("fn {reducer}(")));
        let mut body = (3..=5).map(|it| head.unwrap() + it);
        let place = "budget at tests/modules/mischief/src/misdeeds.rs";
        assert!(
            body.any(|line| message.contains(&format!("{place}:{line},"))),
            "{message}"
        );
        assert_eq!(
            message.contains("100% of it computing"),
            is_computing,
            "{message}"
        );
    }
}
