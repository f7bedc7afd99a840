//! Reducers that would never end, or would take the process with them.

use reprise_sandbox::{CallContext, DEFAULT_BUDGET_US, Finished, THREAD_STACK_BYTES};
use reprise_types::FailureKind::{self, *};
use reprise_types::Revision;

use crate::game::*;

/// Runs `body` after a write and an event, on a world with many rows. Checks that neither is left,
/// and that the instance then fails in exactly the same way again.
fn stopped(items: &str, body: &str) -> Finished {
    let row = quoted(&item(0, 1, "loot"));
    let mut game = Game::new(
        &format!("{items} (data (i32.const 1000) {row})"),
        &format!(
            "(drop (call $insert (i32.const 0) (i32.const 1000) (i32.const 8) (i32.const 1100)))
             (call $emit (i32.const 1) (i32.const 1000) (i32.const 1))
             {body}"
        ),
    );
    game = game.with_items((1..=8_000).map(|id| item(id, 0, &id.to_string())));
    let hash = game.store.tables().hash();

    let finished = game.call(CONTEXT);
    assert_eq!(game.call(CONTEXT), finished);
    assert_eq!(game.store.tables().hash(), hash);
    assert_eq!(game.emitted.events, []);
    finished
}

fn kind(items: &str, body: &str) -> FailureKind {
    stopped(items, body).result.unwrap_err().kind
}

#[test]
fn an_endless_loop_uses_exactly_its_budget() {
    let finished = stopped("", "(loop br 0)");
    assert_eq!(finished.result.unwrap_err().kind, OutOfBudget);
    assert_eq!(finished.work_us, DEFAULT_BUDGET_US);
}

#[test]
fn a_tree_of_calls_without_any_loop_runs_out_of_budget() {
    let fork = "(func $fork (param i32) (if (local.get 0) (then
        (call $fork (i32.sub (local.get 0) (i32.const 1)))
        (call $fork (i32.sub (local.get 0) (i32.const 1))))))";
    assert_eq!(kind(fork, "(call $fork (i32.const 60))"), OutOfBudget);
}

#[test]
fn a_larger_budget_lets_a_long_reducer_finish_and_its_price_never_changes() {
    let mut game = Game::new(
        "",
        "(loop (br_if 0 (i32.ne (i32.const 2000000)
            (local.tee $i (i32.add (local.get $i) (i32.const 1))))))",
    );
    let with = |budget_us| CallContext {
        budget_us,
        ..CONTEXT
    };
    let price = game.call(with(10_000)).work_us;

    assert_eq!(
        price, 1_334,
        "a change of price needs a new metering version"
    );
    assert!(game.call(with(price)).result.is_ok());
    let failure = game.call(with(price - 1)).result.unwrap_err();
    assert_eq!(failure.kind, OutOfBudget);
}

#[test]
fn recursion_is_too_deep_whether_direct_or_through_a_table() {
    assert_eq!(kind("(func $f (call $f))", "(call $f)"), TooDeep);
    let indirect = "(table funcref (elem $f)) (func $f (call_indirect (i32.const 0)))";
    assert_eq!(kind(indirect, "(call $f)"), TooDeep);
}

#[test]
fn returning_gives_the_stack_back_by_every_way_out() {
    let ways = "(func $f (param i32)
        (if (i32.eq (local.get 0) (i32.const 0)) (then return))
        (br_if 0 (i32.eq (local.get 0) (i32.const 1))))";
    let body = "(loop (call $f (i32.rem_u (local.get $i) (i32.const 3)))
        (br_if 0 (i32.ne (i32.const 30000) (local.tee $i (i32.add (local.get $i) (i32.const 1))))))";
    assert!(Game::new(ways, body).value(&[]).is_empty());
}

/// The optimiser keeps each product across the call instead of computing it again, so the native
/// frame is thousands of times larger than the function's locals and operands.
#[test]
fn a_frame_that_the_optimiser_inflates_is_stopped_by_our_count_on_the_least_stack_we_ask_for() {
    for ty in ["i64", "f64"] {
        let products: String = (3..2_000)
            .map(|n| {
                format!("({ty}.store (i32.const 2000) ({ty}.mul (local.get 0) ({ty}.const {n})))")
            })
            .collect();
        let function =
            format!("(func $f (param {ty}) {products} (call $f (local.get 0)) {products})");
        let mut game = Game::new(&function, &format!("(call $f ({ty}.const 7))"));

        let thread = std::thread::Builder::new().stack_size(THREAD_STACK_BYTES);
        let failure = thread.spawn(move || game.failure()).unwrap().join();
        assert_eq!(failure.unwrap().kind, TooDeep);
    }
}

/// `$f` only copies locals, some under a condition, and calls itself while its last parameter is not 0.
fn copying_function(segments: usize) -> String {
    let get =
        |locals: &[usize]| String::from_iter(locals.iter().map(|it| format!("(local.get {it})")));
    let copy = |to: &[usize], from: &[usize]| {
        let set = |(to, from)| format!("(local.set {to} (local.get {from}))");
        String::from_iter(to.iter().zip(from).map(set))
    };
    let all = Vec::from_iter(0..60);
    let (kept, mut first, mut second) = (&all[..20], &all[20..40], &all[40..]);
    let mut body = String::new();
    for _ in 0..segments {
        let (same, turned) = (
            copy(second, first),
            copy(second, &[&first[1..], &first[..1]].concat()),
        );
        body += &format!(
            "{same} (if (local.get 60) (then {turned})) (call $sink {})",
            get(first)
        );
        (first, second) = (second, first);
    }
    format!(
        "(func $sink (param {few})) (func $f (param {few} {few} {few} i32 i32) {body}
            (if (local.get 61) (then (call $f {} (local.get 60) (i32.sub (local.get 61) (i32.const 1)))))
            (call $sink {}) (call $sink {}))",
        get(&all),
        get(kept),
        get(first),
        few = "f64 ".repeat(20),
    )
}

fn dive(depth: u32) -> String {
    let floats = "(f64.const 0)".repeat(60);
    format!("(call $f {floats} (i32.const 0) (i32.const {depth}))")
}

#[test]
fn values_that_are_made_where_paths_join_are_stopped_by_our_count_on_the_least_stack_we_ask_for() {
    for segments in [10, 40, 200] {
        let mut game = Game::new(&copying_function(segments), &dive(u32::MAX));
        let context = CallContext {
            budget_us: 10_000,
            ..CONTEXT
        };

        let thread = std::thread::Builder::new().stack_size(THREAD_STACK_BYTES);
        let finished = thread.spawn(move || game.call(context)).unwrap().join();
        assert_eq!(finished.unwrap().result.unwrap_err().kind, TooDeep);
    }
}

#[test]
fn joins_weigh_nothing_under_the_earlier_revisions() {
    let mut game = Game::new(&copying_function(40), &dive(60));
    let earlier = CallContext {
        revision: Revision(4),
        ..CONTEXT
    };

    assert!(game.call(earlier).result.is_ok());
    assert_eq!(game.failure().kind, TooDeep);
}

#[test]
fn a_module_that_the_count_cannot_hold_is_not_admitted_but_still_loads_from_a_log() {
    let prepare = format!(r#"(func (export "reprise_prepare") {})"#, dive(60));
    for items in [copying_function(1300), copying_function(40) + &prepare] {
        let wasm = module(&items, "");

        let refusal = RUNTIME.admit(&wasm).map(drop).unwrap_err().to_string();
        assert!(refusal.contains("native stack"), "{refusal}");
        assert!(load(&wasm).is_ok());
    }
}

const PURE: &str = "(f64.convert_i32_s (i32.add (local.get 20) (i32.const N)))";
const BRANCH: &str = "(if (i32.load (i32.const 0)) (then (call $sink GET) (call $sink GET)))";

/// `$f` sets 20 values, has `segment` 40 times over, in which `GET` reads them all, and calls itself.
fn repeating_function(value: &str, segment: &str, results: usize) -> String {
    let floats = |count| "f64 ".repeat(count);
    let get = |first| String::from_iter((first..first + 20).map(|it| format!("(local.get {it})")));
    let set = |it: u32| format!("(local.set {it} {})", value.replace('N', &it.to_string()));
    format!(
        "(func $none) (func $sink (param {few}))
         (func $f (param {few} i32) (result {}) (local {few}) {} {}
            (call $f {kept} (local.get 20)) (call $sink {kept}))",
        floats(results),
        String::from_iter((21..41).map(set)),
        segment.replace("GET", &get(21)).repeat(40),
        kept = get(0),
        few = floats(20),
    )
}

/// The compiler computes a pure value again in each branch that wants it. And it makes a new value of
/// a local at the start of a loop, even one that does not set it.
#[test]
#[cfg(target_arch = "x86_64")]
fn a_module_whose_frames_come_out_larger_than_they_weigh_is_not_admitted_but_still_loads() {
    let joined = "(if (result f64) (i32.load (i32.const N))
        (then (call $none) (f64.load (i32.const N))) (else (f64.const 0)))";
    let idle_loop = "GET (loop (if (i32.load (i32.const 0)) (then (call $none)))
        (br_if 0 (i32.load (i32.const 4)))) GET (call $sink) (call $sink)";

    for (value, segment, results) in [
        (PURE, BRANCH, 0),
        (PURE, BRANCH, 12),
        (joined, idle_loop, 0),
    ] {
        let wasm = module(&repeating_function(value, segment, results), "");

        let refusal = RUNTIME.admit(&wasm).map(drop).unwrap_err().to_string();
        assert!(refusal.contains("native stack"), "{refusal}");
        assert!(load(&wasm).is_ok());
    }
}

/// Its first attempt overflows the native stack, after a write that the second must not find.
#[test]
fn such_a_module_that_is_already_in_a_log_is_stopped_by_our_count() {
    let row = quoted(&item(0, 1, "loot"));
    let items = repeating_function(PURE, BRANCH, 0) + &format!("(data (i32.const 1000) {row})");
    let body = format!(
        "(if (call $insert (i32.const 0) (i32.const 1000) (i32.const 8) (i32.const 1100))
            (then unreachable))
         (call $f {} (i32.const 0))",
        "(f64.const 0)".repeat(20)
    );
    let mut game = Game::running(&load(&module(&items, &body)).unwrap());
    let call = move |revision| {
        let context = CallContext {
            budget_us: 10_000,
            revision,
            ..CONTEXT
        };
        game.call(context).result.unwrap_err().kind
    };

    let thread = std::thread::Builder::new().stack_size(THREAD_STACK_BYTES);
    let kinds = thread.spawn(|| [Revision::FIRST, Revision::NEWEST].map(call));
    assert_eq!(kinds.unwrap().join().unwrap(), [TooDeep; 2]);
}

#[test]
fn a_memory_bomb_meets_the_limit_or_the_budget() {
    assert_eq!(
        kind("", "(drop (memory.grow (i32.const 511)))"),
        OutOfMemory
    );
    assert_eq!(kind("", "(drop (memory.grow (i32.const -1)))"), OutOfMemory);
    let gradual = "(loop (drop (memory.grow (i32.const 1))) br 0)";
    assert_eq!(kind("", gradual), OutOfBudget);
}

#[test]
fn bulk_writes_pay_for_their_size() {
    let fills = "(memory.fill (i32.const 2000) (i32.const 1) (i32.const 100000))";
    assert_eq!(kind("", &fills.repeat(300)), OutOfBudget);
}

#[test]
fn a_huge_scan_pays_for_each_row() {
    let scan = "(drop (call $scan (i32.const 0) (i32.const 1) (i32.const 0)
        (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 0)
        (i32.const 2000) (i32.const 120000) (i32.const -1)))";
    assert_eq!(kind("", scan), OutOfBudget);
}

#[test]
fn traps_are_told_in_our_own_words() {
    let arithmetic = "the module divided by zero, or overflowed a division or a conversion";
    let outside = "the module reached outside its memory, perhaps by overflowing its own stack";
    let pointer = "the module called a bad function pointer";
    for (body, message) in [
        ("unreachable", "the module aborted"),
        ("i32.const 1 i32.const 0 i32.div_u drop", arithmetic),
        ("f32.const nan i32.trunc_f32_s drop", arithmetic),
        ("(i64.store (i32.const 131068) (i64.const -1))", outside),
        (
            "(i32.store offset=4294967295 (i32.const 1) (i32.const 1))",
            outside,
        ),
        (
            "(memory.fill (i32.const 1) (i32.const 1) (i32.const -1))",
            outside,
        ),
        ("(call_indirect (i32.const 0))", pointer),
        ("(call_indirect (i32.const 9))", pointer),
    ] {
        let failure = stopped("(table 1 funcref)", body).result.unwrap_err();
        assert_eq!((failure.kind, &*failure.message), (Trap, message), "{body}");
    }
}

#[test]
fn a_panic_and_an_error_keep_the_reducers_words() {
    for (call, kind) in [("$panic", Panic), ("$finish (i32.const 1)", Error)] {
        let body = format!("(call {call} (i32.const 1004) (i32.const 4))");
        let failure = stopped("", &body).result.unwrap_err();
        assert_eq!((failure.kind, &*failure.message), (kind, "loot"));
    }
}

#[test]
fn every_nan_has_the_same_bits() {
    let mut game = Game::new(
        "",
        "(call $input (i32.const 968))
         (f32.store (i32.const 1000) (f32.add (f32.load (i32.const 1000)) (f32.const 1)))
         (call $give (i32.const 1000) (i32.const 4))",
    );
    let odd_nan = 0xffc0_1234_u32.to_le_bytes();
    assert_eq!(game.value(&odd_nan), 0x7fc0_0000_u32.to_le_bytes());
}
