//! Which modules are refused, and what their authors are told.

use std::sync::Arc;

use reprise_sandbox::{Compilation, LoadError, METERING_VERSION, Runtime};
use reprise_types::upgrade::{Heritage, Plan};
use reprise_types::{Field, Revision, Trigger, Type, wire};

use crate::game::*;

#[track_caller]
fn assert_refused(wasm: &[u8], advice: &str) {
    match load(wasm) {
        Err(LoadError::Invalid(message)) => assert!(message.contains(advice), "{message}"),
        other => panic!("expected `{advice}`, got {:?}", other.map(drop)),
    }
}

fn text(items: &str) -> Vec<u8> {
    wat::parse_str(format!("(module {items})")).unwrap()
}

#[test]
fn a_module_gives_its_schema_and_is_compiled_once() {
    let wasm = module("", "nop");
    let first = load(&wasm).unwrap();
    assert_eq!(**first.schema(), schema());
    assert!(Arc::ptr_eq(&first, &load(&wasm).unwrap()));
}

#[test]
fn unused_modules_are_weighed_with_their_schemas() {
    let runtime = Runtime::new(Compilation::Serial).unwrap();
    let widen = |ty: Type| {
        let field = |number| Field::new(&format!("field_{number:012}"), ty.clone());
        Type::Struct((0..78).map(field).collect())
    };
    let mut wide = schema();
    (wide.tables[0].columns).push(Field::new("wide", widen(widen(Type::U8))));
    let wasm = module_for(&wire::encode(&wide), "", "");
    let load = |salt: u8| {
        // A custom section named `x` makes it another module.
        let wasm = [&wasm[..], &[0, 3, 1, b'x', salt]].concat();
        Arc::downgrade(&runtime.load(&wasm, METERING_VERSION).unwrap())
    };

    let kept = Vec::from_iter((0..48).map(load));

    assert!(kept[0].upgrade().is_none() && kept[47].upgrade().is_some());
}

#[test]
fn foreign_imports_are_named() {
    for (import, advice) in [
        (
            r#""wasi" "clock_time_get" (func)"#,
            "imports `wasi::clock_time_get`",
        ),
        (r#""reprise_v1" "now" (func)"#, "imports `reprise_v1::now`"),
        (r#""reprise_v1" "get" (memory 1)"#, "only the functions"),
        (
            r#""reprise_v1" "count" (func)"#,
            "must be of type (i32) -> (i64)",
        ),
    ] {
        assert_refused(&text(&format!("(import {import})")), advice);
    }
}

#[test]
fn whatever_the_reset_could_not_undo_is_refused_with_advice() {
    for (items, body, advice) in [
        ("", "(drop (v128.const i64x2 0 0))", "without `+simd128`"),
        (
            "",
            "(drop (i32.atomic.load (i32.const 0)))",
            "without `+atomics`",
        ),
        ("(func $f)", "(return_call $f)", "tail calls"),
        ("(memory 1)", "", "several memories"),
        ("(data $d \"x\")", "(data.drop $d)", "segment drops"),
        (
            "(table 1 funcref)",
            "(table.set (i32.const 0) (ref.null func))",
            "never changes",
        ),
        ("(func $f) (start $f)", "", "export it as `reprise_prepare`"),
    ] {
        assert_refused(&module(items, body), advice);
    }
}

#[test]
fn a_module_cannot_name_what_the_pass_adds() {
    for body in [
        "(global.set 0 (i64.const 1000000000))",
        "(i32.store8 1 (i32.const 0) (i32.const 0))",
        "(call 16 (i32.const 0) (i32.const 0))",
        "(local.set 4 (i32.const 1000000))",
    ] {
        assert_refused(&module("", body), "not valid WebAssembly");
    }
}

#[test]
fn the_shape_of_a_module_is_checked() {
    let entries =
        r#"(func (export "reprise_describe")) (func (export "reprise_call") (param i32 i32))"#;
    assert_refused(b"\0asm but not really", "not valid WebAssembly");
    assert_refused(&text(""), "does not export `reprise_describe`");
    assert_refused(
        &text(r#"(func (export "reprise_call"))"#),
        "(i32, i32) -> ()",
    );
    assert_refused(&text(entries), "has no memory");
    assert_refused(
        &text(&format!("{entries} (memory 513)")),
        "more than 32 MiB",
    );
    assert_refused(
        &module("(table 4000000000 funcref)", ""),
        "places in its table",
    );
    assert_refused(
        &module("(data (i32.const 131072) \"x\")", ""),
        "lies outside",
    );
    assert_refused(
        &module("", &"i32.const 1 drop ".repeat(50_000)),
        "too large",
    );
}

#[test]
fn a_small_module_that_would_take_gigabytes_to_compile_is_refused() {
    let function = |locals, branches| {
        let (locals, branch) = ("i32 ".repeat(locals), "(if (local.get 0) (then))");
        format!("(func (local {locals}) {})", branch.repeat(branches))
    };
    assert_refused(&module(&function(10_000, 10_000), ""), "is too large");
    let many = function(10_000, 300).repeat(100);
    assert_refused(&module(&many, ""), "too many large functions");
    assert!(load(&module(&function(300, 3_000), "")).is_ok());
}

#[test]
fn preparing_is_metered_and_cannot_reach_the_tables() {
    let preparing = |body| module(&format!(r#"(func (export "reprise_prepare") {body})"#), "");
    assert_refused(&preparing("(loop br 0)"), "used up its budget");
    assert_refused(
        &preparing("(drop (call $count (i32.const 0)))"),
        "no table 0",
    );
}

#[test]
fn a_bad_schema_is_refused() {
    assert_refused(&module_for(&[0xff; 9], "", ""), "schema is unreadable");
    let mut schema = schema();
    schema.tables[0].indexes[1].columns = vec![9];
    assert_refused(&module_for(&wire::encode(&schema), "", ""), "table `item`");
}

#[test]
fn rules_from_a_later_release_are_the_nodes_fault_and_not_the_modules() {
    let loaded = RUNTIME.load(&module("", ""), METERING_VERSION + 1);
    assert!(matches!(loaded, Err(LoadError::Host(_))));
}

/// Each instance reserves 8 GiB, and a process has some 128 TiB of addresses.
#[test]
fn the_spare_instances_of_many_modules_do_not_use_up_the_address_space() {
    let load_number = |number| load(&module(&format!("(global i32 (i32.const {number}))"), ""));
    let modules = Vec::from_iter((0..70).map(|number| load_number(number).unwrap()));
    for module in &modules {
        let mut games = Vec::from_iter((0..250).map(|_| Game::running(module)));
        games.iter_mut().for_each(|game| _ = game.value(&[]));
    }
}

#[test]
fn a_module_that_may_be_corrupt_is_not_given_out_again() {
    let (runtime, wasm) = (
        Runtime::new(Compilation::Serial).unwrap(),
        module("", "nop"),
    );
    let first = runtime.admit(&wasm).unwrap();

    runtime.forget_modules();

    assert!(!Arc::ptr_eq(&first, &runtime.admit(&wasm).unwrap()));
}

#[test]
fn a_guess_that_a_column_is_kept_stands_for_consent_only_under_revision_6() {
    let (mut live, mut next) = (schema(), schema());
    live.tables[0]
        .columns
        .push(Field::new("notes", Type::Bytes));
    let [takes, returns] = [&live, &next].map(|it| Type::Struct(it.tables[0].columns.clone()));
    let function = &mut next.reducers[0];
    (function.trigger, function.returns) = (Trigger::Migration, returns);
    function.parameters = vec![Field::new("item", takes)];
    let heritage = vec![Heritage {
        table: "item".into(),
        ..Heritage::default()
    }];
    let needs_consent = |reads: &[&[(&str, &str)]]| {
        let description = wire::encode(&(&next, &heritage, reads));
        let module = load(&module_for(&description, "", "")).unwrap();
        [Revision(6), Revision::NEWEST].map(|revision| {
            let (old, new) = (live.clone().into(), module.schema().clone());
            let plan = Plan::at(revision, old, new, module.heritage()).unwrap();
            plan.check_consent(&[], revision).is_err()
        })
    };

    assert_eq!(needs_consent(&[&[("act", "notes")]]), [false, true]);
    assert_eq!(needs_consent(&[&[("act", "notes")], &[]]), [false, false]);
}
