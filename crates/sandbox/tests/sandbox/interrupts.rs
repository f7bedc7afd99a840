//! Calls that another thread stops.
#![expect(clippy::disallowed_methods, reason = "the call must be under way")]

use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use reprise_sandbox::{CallContext, Interrupt, THREAD_STACK_BYTES};

use crate::game::*;

/// Over an hour. A call that missed its interrupt would still fault once its budget ran out.
const ENDLESS: CallContext<'static> = CallContext {
    budget_us: u32::MAX,
    ..CONTEXT
};

#[test]
fn a_call_is_interrupted_however_it_repeats() {
    let twice = "(func $twice (param $n i32) (if (local.get $n) (then
        (call $twice (i32.sub (local.get $n) (i32.const 1)))
        (call $twice (i32.sub (local.get $n) (i32.const 1))))))";
    for body in [
        "(loop (br 0))",
        "(loop (loop (loop (br 1))))",
        "(loop (block) (br 0))",
        "(loop (br_table 0 0 (local.get $length)))",
        "(loop (drop (call $count (i32.const 0))) (br 0))",
        "(loop (memory.fill (i32.const 1000) (i32.const 0) (i32.const 9000)) (br 0))",
        "(call $twice (i32.const 60))",
    ] {
        let (mut game, interrupt) = (Game::new(twice, body), Interrupt::default());
        let (guard, (sender, ended)) = (interrupt.clone(), mpsc::channel());
        let call = move || sender.send(guard.guard(|| game.outcome(ENDLESS)));
        let caller = thread::Builder::new().stack_size(2 * THREAD_STACK_BYTES);
        caller.spawn(call).unwrap();
        thread::sleep(Duration::from_millis(100));
        interrupt.raise();

        let outcome = ended.recv_timeout(Duration::from_secs(30));
        assert_eq!(outcome, Ok(None), "{body}");
    }
}

#[test]
fn an_interrupt_at_any_moment_changes_no_outcome() {
    let body = "(loop (local.set $i (i32.add (local.get $i) (i32.const 1)))
        (br_if 0 (i32.lt_u (local.get $i) (i32.const 5000))))";
    let (mut game, interrupt) = (Game::new("", body), Interrupt::default());
    let undisturbed = game.call(ENDLESS);
    let until_often_stopped = || {
        for _ in 0..300 {
            while let Some(outcome) = game.outcome(ENDLESS) {
                assert_eq!(outcome, undisturbed);
            }
            while Interrupt::is_raised_here() {
                thread::yield_now();
            }
        }
    };

    thread::scope(|scope| {
        let calls = scope.spawn(|| interrupt.guard(until_often_stopped));
        while !calls.is_finished() {
            thread::sleep(Duration::from_micros(500));
            interrupt.raise();
            interrupt.lower();
        }
    });
    assert_eq!(interrupt.guard(|| game.call(ENDLESS)), undisturbed);
}
