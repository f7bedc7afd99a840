//! Turns a schema into a module, and a program into what that module runs. See `interpreter.wat`.

use reprise_types::{Bytes, IndexId, Schema, Table, Value, abi, row, wire};

use super::program::{Edge, Operation, Step, Walk};

const HOOK_BYTES: usize = 2048;
/// The interpreter reads a program's length in at most two bytes, and writes a transcript's so too.
const MAX_PROGRAM_BYTES: usize = 1 << 14;
const END: u8 = 0;

const BUMPS: u32 = 16;
const SIGNED: u32 = 32;
const REQUIRED: u32 = 64;

/// The module whose first reducers run `hooks`, and whose others run their arguments.
pub(super) fn build(schema: &Schema, hooks: &[Vec<Step>; 3]) -> Bytes {
    let built_in = hooks.iter().flat_map(|program| {
        let mut code = assemble(schema, program);
        assert!(code.len() <= HOOK_BYTES, "a hook's program is too long");
        code.resize(HOOK_BYTES, END);
        code
    });
    let described = wire::encode(schema);
    let text = include_str!("interpreter.wat")
        .replace("{hooks}", &escape(built_in))
        .replace("{schema_length}", &described.len().to_string())
        .replace("{schema}", &escape(described));
    let module = wat::parse_str(text).expect("the interpreter is well formed");
    module.into()
}

/// The two values that carry a program. A fault flips a call's last bit, and the interpreter does not run the second
/// value, so that ends in a byte which it checks.
pub(super) fn arguments(schema: &Schema, program: &[Step]) -> [Value; 2] {
    [assemble(schema, program), wire::encode(&(program, END))].map(Value::Bytes)
}

/// The opposite of [`arguments`].
pub(super) fn program(arguments: &[Value]) -> Vec<Step> {
    let [_, Value::Bytes(source), ..] = arguments else {
        panic!("{arguments:?} is not a program");
    };
    let (program, _end): (_, u8) =
        wire::decode(source).expect("the program was written by `arguments`");
    program
}

fn escape(bytes: impl IntoIterator<Item = u8>) -> String {
    let escaped = bytes.into_iter().map(|byte| format!("\\{byte:02x}"));
    escaped.collect()
}

fn assemble(schema: &Schema, program: &[Step]) -> Vec<u8> {
    let mut code = Vec::new();
    for step in program {
        let (operation, [a, b]) = operands(schema.table(step.table), &step.operation);
        let (index, flags, sizes) = match &step.operation {
            Operation::Get(visit, _) => (visit.index, flag(visit.bumps, BUMPS), [0, 0]),
            Operation::Scan(visit, walk) => {
                let flags = flag(visit.bumps, BUMPS) | scan_flags(walk);
                (visit.index, flags, [walk.batch_rows, walk.batches])
            }
            _ => (IndexId::PRIMARY, 0, [0, 0]),
        };
        let flags = flags | flag(step.is_signed, SIGNED) | flag(step.is_required, REQUIRED);

        code.extend([operation, step.table.0 as u8, index.0 as u8, flags as u8]);
        code.extend(sizes);
        code.extend([&a, &b].map(|it| (it.len() as u16).to_le_bytes()).concat());
        code.extend([a, b].concat());
    }
    code.push(END);
    assert!(code.len() < MAX_PROGRAM_BYTES, "a program is too long");
    code
}

/// An operation's number, and its A and B.
fn operands(table: &Table, operation: &Operation) -> (u8, [Vec<u8>; 2]) {
    let key = |index: IndexId, row: &[u8], columns: usize| {
        let (all, mut key) = (&table.indexes[usize::from(index.0)].columns, Vec::new());
        let leading = &all[..columns.min(all.len())];
        row::write_key(&mut key, &table.columns, leading, row);
        key
    };
    let only = |a: Vec<u8>| [a, Vec::new()];
    match operation {
        Operation::Schedule(row, delay) => (1, [row.clone(), delay.to_le_bytes().into()]),
        Operation::Upsert(row) => (2, only(row.clone())),
        Operation::Insert(row) => (3, only(row.clone())),
        Operation::Update(row) => (4, only(row.clone())),
        Operation::Delete(row) => (5, only(key(IndexId::PRIMARY, row, usize::MAX))),
        Operation::Get(visit, row) => (6, only(key(visit.index, row, usize::MAX))),
        Operation::Scan(visit, walk) => {
            let bound = |edge: &Edge| key(visit.index, &edge.row, edge.columns);
            let edges = [&walk.lower, &walk.upper];
            (7, edges.map(|it| it.as_ref().map_or(Vec::new(), bound)))
        }
        Operation::Count => (8, only(Vec::new())),
        Operation::Emit(row) => (9, only(row.clone())),
        Operation::Scribble(address) => (10, only(address.to_le_bytes().into())),
        Operation::Fail(kind) => (11, only(vec![*kind as u8])),
    }
}

fn scan_flags(walk: &Walk) -> u32 {
    let is_excluded = |edge: &Option<Edge>| edge.as_ref().is_some_and(|edge| edge.is_excluded);
    flag(walk.is_backward, abi::SCAN_BACKWARD)
        | flag(is_excluded(&walk.lower), abi::SCAN_EXCLUDE_LOWER)
        | flag(is_excluded(&walk.upper), abi::SCAN_EXCLUDE_UPPER)
}

fn flag(is_set: bool, flag: u32) -> u32 {
    if is_set { flag } else { 0 }
}
