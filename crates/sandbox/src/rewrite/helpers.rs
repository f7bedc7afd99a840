//! The three functions that the pass adds to every module, and the snippets that it uses throughout.

use wasm_encoder::{BlockType, Function, InstructionSink, MemArg, ValType};
use wasmparser::Operator;

use super::{OWN_MEMORY, PANEL_MEMORY};
use crate::limits::CARD_SHIFT;
use crate::panel::{self, GROWTH_DONE, GROWTH_FAILED, GROWTH_OVER_LIMIT};
use crate::price;

/// A place in the panel. The address to go with it is 0, or a card's number.
pub(super) fn in_panel(offset: usize) -> MemArg {
    MemArg {
        offset: offset as u64,
        align: 0,
        memory_index: PANEL_MEMORY,
    }
}

pub(super) fn load_fuel(code: &mut InstructionSink<'_>, local: u32) {
    code.i32_const(0).i64_load(in_panel(panel::FUEL));
    code.local_set(local);
}

/// Takes what `price` pushes from the fuel in `local`, and from the panel's.
pub(super) fn pay(
    code: &mut InstructionSink<'_>,
    local: u32,
    price: impl FnOnce(&mut InstructionSink<'_>),
) {
    price(code.i32_const(0).local_get(local));
    code.i64_sub().local_tee(local);
    code.i64_store(in_panel(panel::FUEL));
}

/// Tells the host which line of source is running, if the module's table has one. It costs no fuel.
pub(super) fn note_frame(code: &mut InstructionSink<'_>, frame: Option<u32>) {
    if let Some(frame) = frame {
        code.i32_const(0).i32_const(frame.wrapping_add(1) as i32);
        code.i32_store(in_panel(panel::FRAME));
    }
}

/// Whether this instruction of a rewritten module is the store of [`note_frame`].
pub(crate) fn is_note_of_frame(operator: &Operator<'_>) -> bool {
    matches!(operator, Operator::I32Store { memarg }
        if (memarg.memory, memarg.offset) == (PANEL_MEMORY, panel::FRAME as u64))
}

/// The host tells why the module stopped from the panel.
pub(super) fn check_fuel(code: &mut InstructionSink<'_>, local: u32, frame: Option<u32>) {
    code.local_get(local).i32_const(0);
    code.i64_load(in_panel(panel::FLOOR)).i64_lt_s();
    note_frame(code.if_(BlockType::Empty), frame);
    code.unreachable().end();
}

/// Pops a condition. If it holds, stops with `reason` at that place in the panel.
pub(super) fn stop_if(code: &mut InstructionSink<'_>, offset: usize, reason: i32) {
    code.if_(BlockType::Empty).i32_const(0).i32_const(reason);
    code.i32_store(in_panel(offset)).unreachable().end();
}

/// Pops a card's number.
pub(super) fn mark_card(code: &mut InstructionSink<'_>) {
    code.i32_const(1).i32_store8(in_panel(panel::CARDS));
}

/// `(address, length)`: follows a bulk write, to mark its cards and pay for its size.
pub(super) fn wrote() -> Function {
    let (address, length, card, last_card, fuel) = (0, 1, 2, 3, 4);
    let shift = CARD_SHIFT as i32;
    let mut function = Function::new([(2, ValType::I32), (1, ValType::I64)]);
    let code = &mut function.instructions();

    code.local_get(length).i32_eqz().br_if(0);
    code.local_get(address).i32_const(shift).i32_shr_u();
    code.local_set(card);
    code.local_get(address).local_get(length).i32_add();
    code.i32_const(1).i32_sub().i32_const(shift).i32_shr_u();
    code.local_set(last_card);

    code.loop_(BlockType::Empty);
    mark_card(code.local_get(card));
    code.local_get(card).i32_const(1).i32_add().local_tee(card);
    code.local_get(last_card).i32_le_u().br_if(0).end();

    pay_for_each(code, fuel, length, price::BYTE_MOVED);
    code.end();
    function
}

/// `(pages) -> old size`: stands in for `memory.grow`, but stops the call rather than return -1.
pub(super) fn grow(max_pages: u64) -> Function {
    let (pages, old_size, fuel) = (0, 1, 2);
    let mut function = Function::new([(1, ValType::I32), (1, ValType::I64)]);
    let code = &mut function.instructions();

    code.local_get(pages).i32_const(max_pages as i32);
    code.memory_size(OWN_MEMORY).i32_sub().i32_gt_u();
    stop_if(code, panel::GROWTH, GROWTH_OVER_LIMIT);
    pay_for_each(code, fuel, pages, price::PAGE_GROWN);

    code.local_get(pages).memory_grow(OWN_MEMORY);
    code.local_tee(old_size).i32_const(-1).i32_eq();
    stop_if(code, panel::GROWTH, GROWTH_FAILED);
    code.i32_const(0).i32_const(GROWTH_DONE);
    code.i32_store(in_panel(panel::GROWTH));
    code.local_get(old_size).end();
    function
}

/// `(reducer, input_length)`: stands in for the export `call`, and puts the globals back if that
/// returns. The runtime takes some thirty times as long to do the same from outside.
pub(super) fn enter(call: u32, globals: &[(u32, ValType)]) -> Function {
    let mut function = Function::new(globals.iter().map(|&(_, ty)| (1, ty)));
    let code = &mut function.instructions();
    let saved = || globals.iter().map(|&(global, _)| global).zip(2..);

    saved().for_each(|(global, local)| _ = code.global_get(global).local_set(local));
    code.local_get(0).local_get(1).call(call);
    saved().for_each(|(global, local)| _ = code.local_get(local).global_set(global));
    code.end();
    function
}

fn pay_for_each(code: &mut InstructionSink<'_>, fuel: u32, count: u32, price: i64) {
    load_fuel(code, fuel);
    pay(code, fuel, |code| {
        code.local_get(count).i64_extend_i32_u();
        code.i64_const(price).i64_mul();
    });
    check_fuel(code, fuel, None);
}
