//! What everything costs, in units of work. These numbers decide outcomes: a change to one must go
//! by the world's revision. `crates/sandbox/README.md` states them, and `journal/decisions/metering.md` says how they
//! were measured.

use wasmparser::Operator;

/// Units in a nominal microsecond.
pub(crate) const MICROSECOND: i64 = 1_000 * NANOSECOND;
const NANOSECOND: i64 = 24;

/// A byte that is copied or filled, by the module or by the host.
pub(crate) const BYTE_MOVED: i64 = 1;
/// A byte of a row, an event or a line of text, which is also checked and kept.
pub(crate) const BYTE_KEPT: i64 = NANOSECOND;

/// A page added by `memory.grow`, which the system must map, clear and later take back.
pub(crate) const PAGE_GROWN: i64 = 20 * MICROSECOND;
/// Replacing an instance whose memory grew, since memory cannot shrink.
pub(crate) const NEW_INSTANCE: i64 = 40 * MICROSECOND;
/// The same, for each page that the new instance starts with.
pub(crate) const NEW_INSTANCE_PAGE: i64 = 2 * MICROSECOND;
/// The same, for each card that an interpreter wrote while it was prepared. Its heap is hundreds of
/// times a compiled module's, and a new instance takes a page fault for every eight cards of it.
pub(crate) const NEW_INTERPRETER_CARD: i64 = 400 * NANOSECOND;
/// Putting back a card that was written.
pub(crate) const CARD_RESTORED: i64 = 16 * NANOSECOND;
/// Looking for those cards, in each page of a module that declares its memory.
pub(crate) const DECLARED_PAGE_SEARCHED: i64 = 2 * NANOSECOND;

/// Any call to the host.
pub(crate) const HOST_CALL: i64 = 30 * NANOSECOND;
/// Deriving a transaction's seed.
pub(crate) const SEED: i64 = 100 * NANOSECOND;
/// Finding a key in one index.
pub(crate) const SEEK: i64 = 200 * NANOSECOND;
/// Starting or resuming a scan.
pub(crate) const SCAN: i64 = 300 * NANOSECOND;
/// Moving on to a scan's next row.
pub(crate) const STEP: i64 = 10 * NANOSECOND;
/// Looking at an index's next entry, in a box scan or a count.
pub(crate) const ENTRY: i64 = 15 * NANOSECOND;
/// Writing a row, for each index of its table.
pub(crate) const INDEX_WRITE: i64 = 400 * NANOSECOND;
/// An event or a log line.
pub(crate) const MESSAGE: i64 = 50 * NANOSECOND;
/// Putting a message or an HTTP call in the outbox.
pub(crate) const REQUEST: i64 = 3 * MICROSECOND;
/// The same, for each of its bytes, since its type is decoded and checked.
pub(crate) const REQUEST_BYTE: i64 = 8 * NANOSECOND;

/// A run of instructions whose prices come to `units`. An interpreter's cost half as much again: its
/// branches are hard to predict and each load waits for the last, so a processor overlaps less of its work.
pub(crate) fn run(units: i64, is_interpreter: bool) -> i64 {
    match is_interpreter {
        true => units + (units + 1) / 2,
        false => units,
    }
}

/// One instruction, apart from any charge for its size.
pub(crate) fn instruction(operator: &Operator<'_>) -> i64 {
    use Operator::*;
    match operator {
        Block { .. } | Loop { .. } | Else | End | Nop => 0,
        LocalGet { .. } | LocalSet { .. } | LocalTee { .. } | Drop => 1,
        I32Const { .. } | I64Const { .. } | F32Const { .. } | F64Const { .. } => 1,
        Br { .. } | BrIf { .. } | If { .. } | Return => 6,
        F32Add | F32Sub | F32Mul | F32Min | F32Max => 16,
        F64Add | F64Sub | F64Mul | F64Min | F64Max => 16,
        BrTable { .. } | Call { .. } => 32,
        I32DivS | I32DivU | I32RemS | I32RemU | F32Div | F32Sqrt => 48,
        I64DivS | I64DivU | I64RemS | I64RemU | F64Div | F64Sqrt => 64,
        CallIndirect { .. } | MemoryGrow { .. } => 64,
        MemoryCopy { .. } | MemoryFill { .. } => 128,
        _ if crate::rewrite::stored(operator).is_some() => 8,
        _ => 3,
    }
}
