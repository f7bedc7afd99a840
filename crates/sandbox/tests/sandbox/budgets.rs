//! A module that asks how much of its budget is left.

use reprise_sandbox::{CallContext, METERING_VERSION, Profiler, Runtime};
use reprise_types::outside::operation;
use reprise_types::resources::{READS_BUDGET, SECTION};
use reprise_types::{FailureKind, Revision, wire};

use crate::game::*;

const IMPORTS: &str = r#"
    (import "reprise_v1" "budget_left" (func $budget_left (result i32)))"#;
const OUTSIDE: &str = r#"
    (import "reprise_v1" "outside" (func $outside (param i32 i32 i32 i32 i32) (result i32)))"#;

/// Gives what `ask` says before and after a loop of 100,000 turns.
fn asking(imports: &str, items: &str, ask: &str) -> Vec<u8> {
    let body = format!(
        "(i32.store (i32.const 2000) {ask})
         (loop (br_if 0 (i32.ne (i32.const 100000) (local.tee $i (i32.add (local.get $i) (i32.const 1))))))
         (i32.store (i32.const 2004) {ask})
         (call $give (i32.const 2000) (i32.const 8))"
    );
    assemble(imports, &wire::encode(&schema()), items, &body)
}

fn answers(game: &mut Game, context: CallContext<'_>) -> ([u32; 2], u32) {
    let finished = game.call(context);
    let value = finished.result.unwrap();
    let read = |at: usize| u32::from_le_bytes(value[at..at + 4].try_into().unwrap());
    ([read(1), read(5)], finished.work_us)
}

fn at(revision: u32, budget_us: u32) -> CallContext<'static> {
    let revision = Revision(revision);
    CallContext {
        revision,
        budget_us,
        ..CONTEXT
    }
}

#[test]
fn what_is_left_falls_with_the_work_and_is_the_same_in_every_call() {
    let module = load(&asking(IMPORTS, "", "(call $budget_left)")).unwrap();
    let mut game = Game::running(&module);

    let ([before, after], work_us) = answers(&mut game, at(8, 1000));

    assert_eq!((before, after + work_us), (999, 1000));
    assert_eq!(answers(&mut game, at(8, 1000)).0, [before, after]);
    assert_eq!(answers(&mut game, at(8, 5000)).0, [4999, after + 4000]);
    assert_eq!(module.revision(), Revision(8));
}

#[test]
fn a_script_is_told_from_revision_8_and_before_that_fails_as_older_binaries_have_it_fail() {
    let declared = format!(
        r#"(@custom "{SECTION}" {})"#,
        quoted(&READS_BUDGET.declare(1))
    );
    let ask = |operation: u32| {
        format!(
            "(call $outside (i32.const {operation}) {})",
            "(i32.const 0)".repeat(4)
        )
    };
    let module = load(&asking(OUTSIDE, &declared, &ask(operation::BUDGET_LEFT))).unwrap();
    let unknown = load(&asking(OUTSIDE, "", &ask(18))).unwrap();

    let refused = Game::running(&module).call(at(7, 1000));

    assert_eq!(refused, Game::running(&unknown).call(at(7, 1000)));
    assert_eq!(refused.result.unwrap_err().kind, FailureKind::Trap);
    assert_eq!(answers(&mut Game::running(&module), at(8, 1000)).0[0], 999);
    assert_eq!([module.revision().0, unknown.revision().0], [8, 6]);
}

/// The profiler stops a call by giving it less. Were it told so, no sample would reach its last lines.
#[test]
fn a_profiler_samples_the_work_that_a_call_does_with_its_whole_budget() {
    let body = "(loop (br_if 0 (i32.gt_u (call $budget_left) (i32.const 900))))";
    let wasm = assemble(IMPORTS, &wire::encode(&schema()), "", body);
    let profiler = Profiler::new(None);
    let runtime = Runtime::with_profiler(profiler.clone()).unwrap();
    profiler.switch(true);

    let sampled = Game::running(&runtime.load(&wasm, METERING_VERSION).unwrap()).call(CONTEXT);

    assert_eq!(sampled, Game::running(&load(&wasm).unwrap()).call(CONTEXT));
    let stacks = profiler.profile().stacks;
    let asking_us = stacks[&["act", "[budget_left]"].map(String::from).to_vec()];
    assert!(asking_us > 80.0, "{stacks:?}");
}
