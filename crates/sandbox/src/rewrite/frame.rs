//! Weighs a function's frame, from its WebAssembly alone, at more than a compiler usually makes it.
//! A module that it makes [more of](crate::native_frames) is refused.
//!
//! Counting locals and operands is not enough. An optimiser that sees the same value computed twice
//! may keep the first, so a function with no locals can still need a slot for every value in it. And
//! where paths [join](super::joins), a local becomes a new value although nothing is computed.

use wasmparser::{FuncValidator, FunctionBody, Operator, ValType, ValidatorResources};

use super::{joins, stored};
use crate::LoadError;
use crate::error::require;
use crate::limits::{MAX_FRAME_BYTES, MAX_FUNCTION_BYTES, MAX_FUNCTION_TANGLE, MAX_MODULE_TANGLE};

/// The return address, the saved registers and the pass's own locals.
const FIXED_BYTES: u64 = 192;
const INTEGER_BYTES: u64 = 8;
/// Floats are spilled as whole vector registers.
const WIDEST_BYTES: u64 = 16;

/// A function's weight.
pub(super) struct Frame {
    pub(super) bytes: u32,
    /// What is added to that from revision 5 on.
    pub(super) join_bytes: u32,
}

/// What a module's functions come to.
#[derive(Default)]
pub(super) struct Totals {
    /// A measure of what they will take to compile.
    tangle: u64,
    /// Whether the joins of one weigh more than its frame has room for.
    pub(super) is_overweight: bool,
    /// Of each, with its joins.
    pub(super) weights: Vec<u32>,
}

/// Leaves `validator` knowing the function's locals.
pub(super) fn weigh(
    validator: &mut FuncValidator<ValidatorResources>,
    body: &FunctionBody<'_>,
    totals: &mut Totals,
) -> Result<Frame, LoadError> {
    validator.read_locals(&mut body.get_binary_reader())?;
    let (mut computed_bytes, mut most_operands, mut branches) = (0, 0, 1);
    for item in body.get_operators_reader()?.into_iter_with_offsets() {
        let (operator, offset) = item?;
        let pushed = operator.operator_arity(validator).map_or(0, |it| it.1);
        validator.op(offset, &operator)?;
        most_operands = most_operands.max(validator.operand_stack_height());
        branches += branches_of(&operator);

        computed_bytes += match operator {
            Operator::LocalGet { .. } | Operator::LocalTee { .. } => 0,
            // The address of the card, and a step on the way to it.
            _ if stored(&operator).is_some() => 2 * INTEGER_BYTES,
            _ => (0..pushed as usize)
                .map(|depth| slot_bytes(validator.get_operand_type(depth).flatten()))
                .sum(),
        };
    }

    let named = u64::from(validator.len_locals()) + u64::from(most_operands);
    let weight = FIXED_BYTES + named * WIDEST_BYTES + computed_bytes;
    let tangle = named.saturating_mul(branches);
    require!(
        weight <= MAX_FRAME_BYTES.into()
            && body.as_bytes().len() <= MAX_FUNCTION_BYTES
            && tangle <= MAX_FUNCTION_TANGLE,
        "the module's function number {} is too large; split it, or mark what it calls \
         `#[inline(never)]`",
        validator.index()
    );
    totals.tangle += tangle;
    require!(
        totals.tangle <= MAX_MODULE_TANGLE,
        "the module has too many large functions to compile; build it with less inlining"
    );

    let slots = (0..validator.len_locals()).map(|it| slot_bytes(validator.get_local_type(it)));
    let join_bytes = joins::weigh(body, &Vec::from_iter(slots))?;
    let room = u64::from(MAX_FRAME_BYTES) - weight;
    totals.is_overweight |= join_bytes > room;
    let (bytes, join_bytes) = (weight as u32, join_bytes.min(room) as u32);
    totals.weights.push(bytes + join_bytes);
    Ok(Frame { bytes, join_bytes })
}

fn branches_of(operator: &Operator<'_>) -> u64 {
    use Operator::{Block, BrIf, BrTable, If, Loop};
    match operator {
        Block { .. } | Loop { .. } | If { .. } | BrIf { .. } => 1,
        BrTable { targets } => u64::from(targets.len()) + 1,
        _ => 0,
    }
}

fn slot_bytes(ty: Option<ValType>) -> u64 {
    match ty {
        Some(ValType::I32 | ValType::I64) => INTEGER_BYTES,
        _ => WIDEST_BYTES,
    }
}
