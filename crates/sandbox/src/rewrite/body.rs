//! Rewrites one function.
//!
//! **Work.** The code is cut into runs that have no way in or out but their ends, and each run pays
//! for all its instructions as it starts. Only the runs that open a function or a loop look at what
//! is left: nothing can repeat without passing one. The fuel is counted in a local, and so in a
//! register. Each payment is copied to the panel, where a callee, or the host after a trap, finds it.
//!
//! **Depth.** A function takes its frame from the stack that is left, remembers the rest, and hands
//! that to each function it calls. So nothing has to be given back on any of the ways out.
//!
//! **Writes.** Each store is followed by a mark on the card where it began. One that traps has
//! written nothing and marks nothing.

use reprise_types::line_table::LineTable;
use wasm_encoder::reencode::{Reencode, RoundtripReencoder};
use wasm_encoder::{Function, InstructionSink, ValType};
use wasmparser::{FuncToValidate, FunctionBody, MemArg, Operator, ValidatorResources};

use super::frame::{Frame, Totals};
use super::helpers::{check_fuel, in_panel, load_fuel, mark_card, note_frame, pay, stop_if};
use super::{Added, frame};
use crate::limits::CARD_SHIFT;
use crate::{LoadError, panel, price};

/// The locals that are added after the function's own, in the order of [`Local`].
const LOCALS: [(u32, ValType); 4] = [
    (4, ValType::I32),
    (2, ValType::I64),
    (1, ValType::F32),
    (1, ValType::F64),
];

/// The locals that the pass adds. Those named for a type hold a value on its way to memory.
#[derive(Clone, Copy)]
pub(crate) enum Local {
    StackLeft,
    Address,
    Length,
    I32,
    Fuel,
    I64,
    F32,
    F64,
}

pub(super) fn rewrite(
    function: FuncToValidate<ValidatorResources>,
    body: &FunctionBody<'_>,
    added: Added,
    is_interpreter: bool,
    lines: &LineTable,
    totals: &mut Totals,
) -> Result<Function, LoadError> {
    let mut validator = function.into_validator(Default::default());
    let frame = frame::weigh(&mut validator, body, totals)?;

    let mut locals = Vec::new();
    for group in body.get_locals_reader()? {
        let (count, ty) = group?;
        locals.push((count, RoundtripReencoder.val_type(ty)?));
    }
    locals.extend(LOCALS);
    let mut writer = Writer {
        function: Function::new(locals),
        added,
        is_interpreter,
        first_added_local: validator.len_locals(),
        run: Vec::new(),
        run_price: 0,
        run_is_checked: true,
        loop_frame: None,
    };

    writer.enter(&frame);
    let mut operators = body.get_operators_reader()?;
    while !operators.eof() {
        let start = operators.original_position() - body.range().start;
        let operator = operators.read()?;
        let end = operators.original_position() - body.range().start;
        let source = lines.frame_at(body.range().start + start);
        writer.instruction(&operator, &body.as_bytes()[start..end], source);
    }
    Ok(writer.function)
}

/// If this is a store: where it writes, and the local that can hold what it writes.
pub(crate) fn stored(operator: &Operator<'_>) -> Option<(MemArg, Local)> {
    use Operator::*;
    match *operator {
        I32Store { memarg } | I32Store8 { memarg } | I32Store16 { memarg } => {
            Some((memarg, Local::I32))
        }
        I64Store { memarg }
        | I64Store8 { memarg }
        | I64Store16 { memarg }
        | I64Store32 { memarg } => Some((memarg, Local::I64)),
        F32Store { memarg } => Some((memarg, Local::F32)),
        F64Store { memarg } => Some((memarg, Local::F64)),
        _ => None,
    }
}

/// Whether it calls a function, once it has been rewritten.
fn makes_call(operator: &Operator<'_>) -> bool {
    use Operator::*;
    let is_bulk = matches!(operator, MemoryCopy { .. } | MemoryFill { .. });
    is_bulk || matches!(operator, Call { .. } | CallIndirect { .. })
}

fn ends_run(operator: &Operator<'_>) -> bool {
    use Operator::*;
    let branches = matches!(operator, Br { .. } | BrIf { .. } | BrTable { .. });
    branches || matches!(operator, Loop { .. } | If { .. } | Else | End | Return)
}

struct Writer {
    function: Function,
    added: Added,
    is_interpreter: bool,
    first_added_local: u32,
    /// The run so far, held back until its price is known.
    run: Vec<u8>,
    run_price: i64,
    run_is_checked: bool,
    /// The line of source of the loop that the run opens.
    loop_frame: Option<u32>,
}

impl Writer {
    fn local(&self, local: Local) -> u32 {
        self.first_added_local + local as u32
    }

    fn code(&mut self) -> InstructionSink<'_> {
        InstructionSink::new(&mut self.run)
    }

    fn enter(&mut self, frame: &Frame) {
        let (left, fuel) = (self.local(Local::StackLeft), self.local(Local::Fuel));
        let code = &mut self.function.instructions();
        code.i32_const(0).i32_load(in_panel(panel::STACK));
        code.i32_const(frame.bytes as i32).i32_sub();
        if frame.join_bytes > 0 {
            code.i32_const(0).i32_load(in_panel(panel::JOINS));
            code.i32_const(frame.join_bytes as i32).i32_and().i32_sub();
        }
        code.local_tee(left).i32_const(0).i32_lt_s();
        stop_if(code, panel::STACK, -1);
        load_fuel(code, fuel);
    }

    /// Whatever was just called has spent some.
    fn reload_fuel(&mut self) {
        let fuel = self.local(Local::Fuel);
        load_fuel(&mut self.code(), fuel);
    }

    fn instruction(&mut self, operator: &Operator<'_>, encoded: &[u8], source: Option<u32>) {
        let added = self.added;
        note_frame(&mut self.code(), source.filter(|_| makes_call(operator)));
        self.run_price += price::instruction(operator);
        match operator {
            Operator::Call { .. } | Operator::CallIndirect { .. } => {
                let left = self.local(Local::StackLeft);
                (self.code().i32_const(0).local_get(left)).i32_store(in_panel(panel::STACK));
                self.run.extend(encoded);
                self.reload_fuel();
            }
            Operator::MemoryCopy { .. } | Operator::MemoryFill { .. } => self.bulk_write(encoded),
            Operator::MemoryGrow { .. } => {
                self.code().call(added.grow);
                self.reload_fuel();
            }
            _ => match stored(operator) {
                Some((place, value)) => self.store(place, value, encoded),
                None => self.run.extend(encoded),
            },
        }

        if ends_run(operator) {
            self.end_run();
            self.run_is_checked = matches!(operator, Operator::Loop { .. });
            self.loop_frame = source;
        }
    }

    fn store(&mut self, place: MemArg, value: Local, encoded: &[u8]) {
        let (address, value) = (self.local(Local::Address), self.local(value));
        let mut code = self.code();
        code.local_set(value).local_tee(address).local_get(value);
        self.run.extend(encoded);

        // The store was in bounds, so this sum cannot have wrapped.
        let mut code = self.code();
        code.local_get(address).i32_const(place.offset as i32);
        mark_card(code.i32_add().i32_const(CARD_SHIFT as i32).i32_shr_u());
    }

    fn bulk_write(&mut self, encoded: &[u8]) {
        let [address, source, length] =
            [Local::Address, Local::I32, Local::Length].map(|local| self.local(local));
        let mut code = self.code();
        code.local_set(length).local_set(source);
        code.local_tee(address).local_get(source).local_get(length);
        self.run.extend(encoded);

        let wrote = self.added.wrote;
        self.code().local_get(address).local_get(length).call(wrote);
        self.reload_fuel();
    }

    fn end_run(&mut self) {
        let price = price::run(std::mem::take(&mut self.run_price), self.is_interpreter);
        let fuel = self.local(Local::Fuel);
        let code = &mut self.function.instructions();
        if price > 0 {
            pay(code, fuel, |code| _ = code.i64_const(price));
        }
        if self.run_is_checked {
            check_fuel(code, fuel, self.loop_frame);
        }
        self.function.raw(self.run.drain(..));
    }
}
