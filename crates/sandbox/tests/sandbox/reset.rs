//! Nothing that one call does to memory or globals is seen by the next.

use std::sync::{Arc, LazyLock};

use proptest::prelude::*;
use reprise_sandbox::{CallContext, Module};

use crate::game::*;

/// Returns a hash of all its memory and globals as it finds them. Then it follows a script of
/// 12-byte steps, each a way to write, an address and a length.
static SCRIBBLER: LazyLock<Arc<Module>> = LazyLock::new(|| {
    let items = r#"
        (global $counter (mut i32) (i32.const 1))
        (global $weight (mut f64) (f64.const 1))
        (func (export "reprise_prepare")
            (drop (memory.grow (i32.const 1)))
            (memory.fill (i32.const 130000) (i32.const 0x5a) (i32.const 3000))
            (global.set $counter (i32.const 2)))
        (func $hash (result i64) (local $at i32) (local $hash i64)
            (local.set $hash (i64.add
                (i64.extend_i32_u (global.get $counter)) (i64.reinterpret_f64 (global.get $weight))))
            (loop
                (local.set $hash (i64.add
                    (i64.mul (local.get $hash) (i64.const 1000003)) (i64.load (local.get $at))))
                (br_if 0 (i32.lt_u
                    (local.tee $at (i32.add (local.get $at) (i32.const 8)))
                    (i32.shl (memory.size) (i32.const 16)))))
            (local.get $hash))"#;
    let ways: String = (WAYS.iter().enumerate())
        .map(|(way, code)| {
            format!("(if (i32.eq (local.get $way) (i32.const {way})) (then {code}))")
        })
        .collect();
    let step = format!("(func $step (param $way i32) (param $at i32) (param $length i32) {ways})");
    let body = "
        (i64.store (i32.const 1000) (call $hash))
        (call $give (i32.const 1000) (i32.const 8))
        (call $input (i32.const 1068))
        (loop (if (i32.lt_u (i32.add (local.get $i) (i32.const 32)) (local.get $length)) (then
            (call $step
                (i32.load offset=1100 (local.get $i))
                (i32.load offset=1104 (local.get $i))
                (i32.load offset=1108 (local.get $i)))
            (local.set $i (i32.add (local.get $i) (i32.const 12)))
            (br 1))))";
    load(&module(&format!("{items} {step}"), body)).unwrap()
});

const WAYS: [&str; 21] = [
    "(i32.store8 (local.get $at) (i32.const -1))",
    "(i32.store16 (local.get $at) (i32.const -1))",
    "(i32.store offset=700 (local.get $at) (i32.const -1))",
    "(i64.store8 (local.get $at) (i64.const -1))",
    "(i64.store16 (local.get $at) (i64.const -1))",
    "(i64.store32 (local.get $at) (i64.const -1))",
    "(i64.store (local.get $at) (i64.const -1))",
    "(f32.store (local.get $at) (f32.const 0.1))",
    "(f64.store offset=1 (local.get $at) (f64.const 0.1))",
    "(memory.fill (local.get $at) (i32.const 7) (local.get $length))",
    "(memory.copy (local.get $at) (i32.const 130000) (local.get $length))",
    "(call $input (local.get $at))",
    "(call $seed (local.get $at))",
    "(drop (call $get (i32.const 0) (i32.const 1) (i32.const 900) (i32.const 1)
        (local.get $at) (local.get $length)))",
    "(drop (call $scan (i32.const 0) (i32.const 0) (i32.const 0)
        (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 0)
        (local.get $at) (local.get $length) (i32.const -1)))",
    "(drop (call $insert (i32.const 0) (i32.const 900) (i32.const 4) (local.get $at)))",
    "(global.set $counter (local.get $at))",
    "(global.set $weight (f64.const 0.5))",
    "(drop (memory.grow (i32.and (local.get $length) (i32.const 1))))",
    "(if (i32.lt_u (local.get $length) (i32.const 400)) (then unreachable))",
    "(if (i32.lt_u (local.get $length) (i32.const 400)) (then (loop br 0)))",
];

fn script() -> impl Strategy<Value = Vec<u8>> {
    // Most addresses are near the edge of a card, and some are near the end of memory.
    let card = prop_oneof![9 => 4..384_u32, 1 => 384..386_u32];
    let address =
        (card, prop_oneof![0..10_u32, 0..512_u32]).prop_map(|(card, back)| card * 512 - back);
    let step = (0..WAYS.len() as u32, address, 0..2_000_u32).prop_map(<[u32; 3]>::from);
    let steps = prop::collection::vec(step, 0..8);
    steps.prop_map(|steps| {
        steps
            .concat()
            .into_iter()
            .flat_map(u32::to_le_bytes)
            .collect()
    })
}

fn scribbler() -> Game {
    Game::running(&SCRIBBLER).with_items((1..200).map(|id| item(id, 0, &id.to_string())))
}

proptest! {
    #[test]
    fn a_long_running_instance_agrees_with_fresh_ones(scripts in prop::collection::vec(script(), 1..12)) {
        let mut veteran = scribbler();
        for arguments in scripts.iter().flat_map(|script| [&script[..], &[]]) {
            // Growing memory makes an instance throw its machine away, so no spare is ever used.
            let mut novice = scribbler();
            let grow = [18_u32, 0, 1].map(u32::to_le_bytes).concat();
            novice.value(&grow);
            *novice.store = reprise_store::Store::holding(veteran.store.freeze());

            let context = CallContext { arguments, ..CONTEXT };
            prop_assert_eq!(veteran.call(context), novice.call(context));
            novice.value(&grow);
        }
    }
}

#[test]
fn what_preparing_wrote_is_there_for_every_call() {
    let items = r#"(func (export "reprise_prepare")
        (drop (memory.grow (i32.const 1))) (i32.store8 (i32.const 140000) (i32.const 41)))"#;
    let body =
        "(i32.store8 (i32.const 140000) (i32.add (i32.load8_u (i32.const 140000)) (i32.const 1)))
        (call $give (i32.const 140000) (i32.const 1))";
    let mut game = Game::new(items, body);
    assert_eq!([game.value(&[]), game.value(&[])], [[42], [42]]);
}

#[test]
fn imports_reach_the_pages_that_a_call_has_added_and_no_others() {
    let body = "(if (i32.gt_u (local.get $length) (i32.const 32)) (then
            (drop (memory.grow (i32.const 2)))))
        (call $input (i32.const 200000))
        (call $give (i32.const 200032) (i32.const 1))";
    let mut game = Game::new("", body);
    for _ in 0..2 {
        assert!(game.failure().message.contains("outside its memory"));
        assert_eq!(game.value(&[7]), [7]);
    }
}

#[test]
fn growth_is_forgotten_and_paid_for_every_time() {
    let body = "(i32.store8 (i32.const 1000) (memory.grow (i32.const 3)))
        (i32.store8 (i32.const 1001) (i32.load8_u (i32.const 200000)))
        (i32.store8 (i32.const 200000) (i32.const 1))
        (call $give (i32.const 1000) (i32.const 2))";
    let mut game = Game::new("", body);
    let first = game.call(CONTEXT);

    assert_eq!(first.result.as_ref().unwrap()[1..], [2, 0]);
    assert!(first.work_us > 100);
    assert_eq!(game.call(CONTEXT), first);
}
