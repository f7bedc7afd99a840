//! A tiny world around a module whose one reducer is given as text.

use std::sync::{Arc, LazyLock};

use reprise_sandbox::{
    CallContext, Compilation, DEFAULT_BUDGET_US, Emitted, Finished, Instance, LoadError,
    METERING_VERSION, Module, Runtime,
};
use reprise_store::Store;
use reprise_types::*;

/// `item(id: u16 key auto, shelf: u8 index, name: string unique)`.
pub(crate) const ITEM: TableId = TableId(0);
/// `noise(volume: u8)`, an event table.
pub(crate) const NOISE: TableId = TableId(1);

pub(crate) static RUNTIME: LazyLock<Arc<Runtime>> =
    LazyLock::new(|| Runtime::new(Compilation::Serial).unwrap());

/// Every import, and `$give`, which returns up to 127 bytes and needs one spare byte before them.
const PRELUDE: &str = r#"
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
    (import "reprise_v1" "panic" (func $panic (param i32 i32)))
    (memory 2)
    (func $give (param $at i32) (param $length i32)
        (local.set $at (i32.sub (local.get $at) (i32.const 1)))
        (i32.store8 (local.get $at) (local.get $length))
        (call $finish (i32.const 0) (local.get $at) (i32.add (local.get $length) (i32.const 1))))
"#;

pub(crate) fn schema() -> Schema {
    let index = |name: &str, column, unique| Index {
        name: name.into(),
        columns: vec![column],
        unique,
    };
    let item = Table {
        name: "item".into(),
        kind: TableKind::Rows,
        visibility: Visibility::Public,
        columns: vec![
            Field::new("id", Type::U16),
            Field::new("shelf", Type::U8),
            Field::new("name", Type::String),
        ],
        indexes: vec![
            index("id", 0, true),
            index("shelf", 1, false),
            index("name", 2, true),
        ],
        auto_increment: Some(0),
    };
    let noise = Table {
        name: "noise".into(),
        kind: TableKind::Events,
        visibility: Visibility::Public,
        columns: vec![Field::new("volume", Type::U8)],
        indexes: Vec::new(),
        auto_increment: None,
    };
    let act = Reducer {
        name: "act".into(),
        trigger: Trigger::Anyone,
        parameters: Vec::new(),
        returns: Type::Bytes,
        budget_us: None,
    };
    Schema {
        tables: vec![item, noise],
        reducers: vec![act],
    }
}

pub(crate) fn item(id: u16, shelf: u8, name: &str) -> Vec<u8> {
    let fixed = [(id >> 8) as u8, id as u8, shelf, name.len() as u8];
    [&fixed, name.as_bytes()].concat()
}

/// Bytes as a string of the text format.
pub(crate) fn quoted(bytes: &[u8]) -> String {
    let escaped: String = bytes.iter().map(|byte| format!("\\{byte:02x}")).collect();
    format!("\"{escaped}\"")
}

/// A module with `items` at its top level, whose reducer is `body`. Unless that says otherwise, it
/// returns no bytes. The schema is at address 0, and memory from 1,000 on is free.
pub(crate) fn module_for(schema: &[u8], items: &str, body: &str) -> Vec<u8> {
    assemble("", schema, items, body)
}

/// As [`module`], but it also imports `$script`.
pub(crate) fn interpreter(items: &str, body: &str) -> Vec<u8> {
    let import = r#"(import "reprise_v1" "script" (func $script (param i32 i32) (result i32)))"#;
    assemble(import, &wire::encode(&schema()), items, body)
}

pub(crate) fn assemble(imports: &str, schema: &[u8], items: &str, body: &str) -> Vec<u8> {
    let (length, schema) = (schema.len(), quoted(schema));
    let text = format!(
        r#"(module {imports} {PRELUDE} {items}
            (data (i32.const 0) {schema})
            (func (export "reprise_describe")
                (call $finish (i32.const 0) (i32.const 0) (i32.const {length})))
            (func (export "reprise_call") (param $reducer i32) (param $length i32)
                (local $i i32) (local $wide i64)
                (call $give (i32.const 999) (i32.const 0))
                {body}))"#
    );
    wat::parse_str(text).unwrap()
}

pub(crate) fn module(items: &str, body: &str) -> Vec<u8> {
    module_for(&wire::encode(&schema()), items, body)
}

pub(crate) fn load(wasm: &[u8]) -> Result<Arc<Module>, LoadError> {
    RUNTIME.load(wasm, METERING_VERSION)
}

pub(crate) const CONTEXT: CallContext<'static> = CallContext {
    reducer: ReducerId(0),
    arguments: &[],
    caller: Identity(77),
    session: None,
    sequence: None,
    time: Timestamp(1_000_000),
    position: Position(5),
    seed: [9; 16],
    budget_us: DEFAULT_BUDGET_US,
    revision: Revision::NEWEST,
};

pub(crate) struct Game {
    pub(crate) store: Box<Store>,
    pub(crate) emitted: Emitted,
    pub(crate) instance: Instance,
}

impl Game {
    pub(crate) fn new(items: &str, body: &str) -> Self {
        Self::running(&load(&module(items, body)).unwrap())
    }

    pub(crate) fn running(module: &Arc<Module>) -> Self {
        Self {
            store: Box::new(Store::new(module.schema().clone())),
            emitted: Emitted::default(),
            instance: Instance::new(module).unwrap(),
        }
    }

    pub(crate) fn with_items(mut self, items: impl IntoIterator<Item = Vec<u8>>) -> Self {
        for item in items {
            self.store.insert(ITEM, &item).unwrap();
        }
        self.store.commit(&mut Vec::new());
        self
    }

    /// One transaction.
    pub(crate) fn call(&mut self, context: CallContext<'_>) -> Finished {
        let finished = (self.instance).call(&mut self.store, context, &mut self.emitted);
        let finished = finished.unwrap();
        match finished.result {
            Ok(_) => self.store.commit(&mut Vec::new()),
            Err(_) => self.store.rollback(),
        }
        finished
    }

    /// Makes a call, which may end without an outcome. Its transaction is left open.
    pub(crate) fn outcome(&mut self, context: CallContext<'_>) -> Option<Finished> {
        let finished = (self.instance).call(&mut self.store, context, &mut self.emitted);
        finished.ok()
    }

    /// The bytes that the reducer gave to `$give`.
    pub(crate) fn value(&mut self, arguments: &[u8]) -> Vec<u8> {
        let context = CallContext {
            arguments,
            ..CONTEXT
        };
        self.call(context).result.unwrap()[1..].to_vec()
    }

    pub(crate) fn failure(&mut self) -> Failure {
        self.call(CONTEXT).result.unwrap_err()
    }
}
