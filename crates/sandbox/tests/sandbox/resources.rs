//! Modules that declare more memory, or more time to be prepared in, and modules that are large.

use reprise_types::resources::{MEMORY_MIB, PREPARE_MS, SECTION, UPDATES_PER_S};
use reprise_types::{FailureKind, Field, Revision, Type, wire};

use crate::game::*;

fn declaring(bytes: &[u8]) -> String {
    format!(r#"(@custom "{SECTION}" {})"#, quoted(bytes))
}

fn refusal(wasm: &[u8]) -> String {
    RUNTIME.admit(wasm).map(drop).unwrap_err().to_string()
}

#[test]
fn declared_memory_is_there_for_every_call_and_is_put_back_after_it() {
    let last = (256 << 20) - 1;
    let counts = format!(
        "(i32.store8 (i32.const {last}) (i32.add (i32.load8_u (i32.const {last})) (i32.const 1)))
         (call $give (i32.const {last}) (i32.const 1))"
    );
    let module = load(&module(&declaring(&MEMORY_MIB.declare(256)), &counts)).unwrap();
    let mut game = Game::running(&module);

    assert_eq!([game.value(&[]), game.value(&[])], [[1], [1]]);
    assert_eq!(game.call(CONTEXT).work_us, 9);
    assert_eq!(module.revision(), Revision(6));
}

#[test]
fn a_call_that_wants_more_than_was_declared_is_told_how_much_that_was() {
    let grows = "(drop (memory.grow (i32.const 1)))";

    let failure = Game::new(&declaring(&MEMORY_MIB.declare(40)), grows).failure();

    assert_eq!(failure.kind, FailureKind::OutOfMemory);
    assert!(failure.message.contains("40 MiB"), "{}", failure.message);
}

#[test]
fn preparing_has_the_budget_that_is_declared() {
    let slow = r#"(func (export "reprise_prepare") (local i32) (loop
        (br_if 0 (i32.ne (i32.const 400000000) (local.tee 0 (i32.add (local.get 0) (i32.const 1)))))))"#;
    let within = |ms| module(&(declaring(&PREPARE_MS.declare(ms)) + slow), "");

    assert!(refusal(&module(slow, "")).contains("declare a larger `prepare_ms`"));
    assert!(refusal(&within(210)).contains("budget of 210 ms"));
    assert!(load(&within(400)).is_ok());
}

#[test]
fn a_rate_of_updates_may_be_declared_from_revision_8() {
    let loaded = load(&module(&declaring(&UPDATES_PER_S.declare(60)), "")).unwrap();

    assert_eq!(loaded.declarations().updates_per_s, Some(60));
    assert_eq!(loaded.revision().0, 8);
}

#[test]
fn a_bad_declaration_is_refused() {
    for (bytes, problem) in [
        (&MEMORY_MIB.declare(257)[..], "may declare 1 to 256"),
        (&MEMORY_MIB.declare(0), "may declare 1 to 256"),
        (&PREPARE_MS.declare(u32::MAX), "may declare 1 to 5000"),
        (&MEMORY_MIB.declare(64).repeat(2), "`memory_mib` twice"),
        (&MEMORY_MIB.declare(64)[..7], "unreadable"),
        (&[9; 8], "unreadable"),
    ] {
        let said = refusal(&module(&declaring(bytes), ""));
        assert!(said.contains(problem), "{said}");
    }
}

#[test]
fn a_table_may_have_256_columns_from_revision_6() {
    let with = |columns| {
        let mut schema = schema();
        let more = (3..columns).map(|it| Field::new(&format!("c{it}"), Type::U8));
        schema.tables[0].columns.extend(more);
        module_for(&wire::encode(&schema), "", "")
    };

    let revisions = [64, 65, 256].map(|it| load(&with(it)).unwrap().revision().0);

    assert_eq!(revisions, [1, 6, 6]);
    assert!(refusal(&with(257)).contains("between 1 and 256 columns"));
}

#[test]
fn code_that_would_be_slow_to_compile_is_refused_by_counting_its_branches() {
    let function = format!(
        "(func (param i32) {})",
        "(br_if 0 (local.get 0))".repeat(90_000)
    );

    assert!(refusal(&module(&function.repeat(2), "")).contains("too many branches"));
}
