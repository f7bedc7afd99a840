//! Whatever is published. It is refused or it runs, and never makes the host fail. A call must come
//! out the same each time, since memory is put back after it.
//!
//! Few mutations of a module are valid, so an input that does not start as one guides a generator.

use arbitrary::Unstructured;
use reprise_sandbox::{CallContext, Emitted, Instance, LoadError, METERING_VERSION};
use reprise_store::Store;
use reprise_types::{Position, Reducer, ReducerId, Revision, Schema, Trigger, Type, wire};

use crate::rig::game::{PLAYER, RUNTIME, SCHEMA, START};

const IMPORTS: &str = r#"
    (import "reprise_v1" "input" (func $input (param i32)))
    (import "reprise_v1" "seed" (func $seed (param i32)))
    (import "reprise_v1" "get" (func $get (param i32 i32 i32 i32 i32 i32) (result i32)))
    (import "reprise_v1" "scan"
        (func $scan (param i32 i32 i32 i32 i32 i32 i32 i32 i32 i32 i32 i32) (result i64)))
    (import "reprise_v1" "count" (func $count (param i32) (result i64)))
    (import "reprise_v1" "insert" (func $insert (param i32 i32 i32 i32) (result i32)))
    (import "reprise_v1" "update" (func $update (param i32 i32 i32) (result i32)))
    (import "reprise_v1" "upsert" (func $upsert (param i32 i32 i32) (result i32)))
    (import "reprise_v1" "delete" (func $delete (param i32 i32 i32) (result i32)))
    (import "reprise_v1" "emit" (func $emit (param i32 i32 i32)))
    (import "reprise_v1" "log" (func $log (param i32 i32 i32)))
    (import "reprise_v1" "finish" (func $finish (param i32 i32 i32)))
    (import "reprise_v1" "panic" (func $panic (param i32 i32)))"#;

const EXPORTS: &str = r#"(module
    (func (export "reprise_describe"))
    (func (export "reprise_call") (param i32 i32))
    (memory (export "memory") 1))"#;

pub fn run(bytes: &[u8]) {
    match bytes.starts_with(b"\0asm") {
        true => drop(try_out(bytes)),
        false => drop(generate(bytes).map(|module| try_out(&module))),
    }
}

fn try_out(wasm: &[u8]) -> Result<(), String> {
    let module = match RUNTIME.load(wasm, METERING_VERSION) {
        Ok(module) => module,
        Err(LoadError::Invalid(advice)) => return Err(advice),
        Err(LoadError::Host(fault)) => panic!("{fault}"),
    };
    let mut store = Box::new(Store::new(module.schema().clone()));
    let mut instance = Instance::new(&module).unwrap();
    for reducer in (0..)
        .map(ReducerId)
        .take(module.schema().reducers.len().min(2))
    {
        let context = CallContext {
            reducer,
            arguments: &[],
            caller: PLAYER,
            session: None,
            sequence: None,
            time: START,
            position: Position(1),
            seed: [0; 16],
            budget_us: 200,
            revision: Revision::NEWEST,
        };
        let [first, second] = [(); 2].map(|()| {
            let mut emitted = Emitted::default();
            let finished = instance.call(&mut store, context, &mut emitted).unwrap();
            store.rollback();
            (finished, emitted)
        });
        assert_eq!(first, second);
    }
    Ok(())
}

/// A valid module, which is rewritten, compiled and run as far as describing itself.
fn generate(entropy: &[u8]) -> Option<Vec<u8>> {
    let config = wasm_smith::Config {
        available_imports: Some(wat::parse_str(format!("(module {IMPORTS})")).unwrap()),
        exports: Some(wat::parse_str(EXPORTS).unwrap()),
        allow_start_export: false,
        max_memories: 0,
        max_funcs: 16,
        max_table_elements: 1000,
        exceptions_enabled: false,
        gc_enabled: false,
        memory64_enabled: false,
        reference_types_enabled: false,
        relaxed_simd_enabled: false,
        simd_enabled: false,
        tail_call_enabled: false,
        threads_enabled: false,
        wide_arithmetic_enabled: false,
        ..Default::default()
    };
    let module = wasm_smith::Module::new(config, &mut Unstructured::new(entropy));
    Some(module.ok()?.to_bytes())
}

/// Small modules that between them use every import. Each has a row of `note` at address 1,000.
const BODIES: [&str; 5] = [
    "(drop (call $insert (i32.const 0) (i32.const 1000) (i32.const 10) (i32.const 2000)))
     (drop (call $get (i32.const 0) (i32.const 0) (i32.const 1000) (i32.const 8)
                      (i32.const 2000) (i32.const 64)))
     (drop (call $scan (i32.const 0) (i32.const 1) (i32.const 0) (i32.const 1000) (i32.const 0)
                       (i32.const 1000) (i32.const 0) (i32.const 1000) (i32.const 0)
                       (i32.const 4) (i32.const 2000) (i32.const 64)))",
    "(drop (call $upsert (i32.const 0) (i32.const 1000) (i32.const 10)))
     (drop (call $update (i32.const 0) (i32.const 1000) (i32.const 10)))
     (drop (call $delete (i32.const 0) (i32.const 1000) (i32.const 8)))
     (drop (call $count (i32.const 0)))",
    "(call $input (i32.const 2000)) (call $seed (i32.const 2100))
     (call $log (i32.const 1) (i32.const 1009) (i32.const 1))
     (call $emit (i32.const 1) (i32.const 992) (i32.const 18))
     (call $panic (i32.const 1009) (i32.const 1))",
    "(global.set $tally (i32.add (global.get $tally) (i32.load (i32.const 3000))))
     (i32.store (i32.const 3000) (i32.const 1))
     (memory.fill (i32.const 4000) (global.get $tally) (i32.const 600))
     (memory.copy (i32.const 5000) (i32.const 4000) (i32.const 600))
     (call $log (i32.const 1) (i32.const 5000) (i32.const 4))",
    "(drop (memory.grow (i32.const 1)))
     (loop (call_indirect (param i32 i32) (local.get 0) (local.get 1) (i32.const 0)) (br 0))",
];

pub fn seeds() -> Vec<Vec<u8>> {
    let table = |name| SCHEMA.table(SCHEMA.table_id(name).unwrap()).clone();
    let schema = wire::encode(&Schema {
        tables: vec![table("note"), table("shout")],
        reducers: vec![Reducer {
            name: "act".into(),
            trigger: Trigger::Anyone,
            parameters: Vec::new(),
            returns: Type::UNIT,
            budget_us: None,
        }],
    });
    let quoted: String = schema.iter().map(|byte| format!("\\{byte:02x}")).collect();
    let length = schema.len();

    let module = |body: &str| {
        let module = wat::parse_str(format!(
            r#"(module {IMPORTS}
                (memory 1) (global $tally (mut i32) (i32.const 0)) (table funcref (elem $call))
                (data (i32.const 0) "{quoted}")
                (data (i32.const 1000) "\00\00\00\00\00\00\00\01\01a")
                (func (export "reprise_describe")
                    (call $finish (i32.const 0) (i32.const 0) (i32.const {length})))
                (func $call (export "reprise_call") (param i32 i32)
                    {body} (call $finish (i32.const 0) (i32.const 0) (i32.const 0))))"#
        ));
        module.inspect(|it| try_out(it).unwrap()).unwrap()
    };
    let noise = (0..2000_u64).map(|it| xxhash_rust::xxh3::xxh3_64(&it.to_le_bytes()) as u8);
    BODIES
        .map(module)
        .into_iter()
        .chain([noise.collect()])
        .collect()
}
