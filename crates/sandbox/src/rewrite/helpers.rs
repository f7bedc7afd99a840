//! The two functions that the pass adds to every module, and the snippets that it uses throughout.

use wasm_encoder::{BlockType, Function, InstructionSink, MemArg, ValType};

use super::{Added, CARD_MEMORY, GROWTH_FAILED, GROWTH_OVER_LIMIT, OWN_MEMORY};
use crate::limits::CARD_SHIFT;
use crate::price;

/// Pops a condition. The host tells why the module stopped from the globals.
pub(super) fn trap_if(code: &mut InstructionSink<'_>) {
    code.if_(BlockType::Empty).unreachable().end();
}

pub(super) fn check_fuel(code: &mut InstructionSink<'_>, added: Added) {
    trap_if(code.global_get(added.fuel).i64_const(0).i64_lt_s());
}

/// Pops a card's number.
pub(super) fn mark_card(code: &mut InstructionSink<'_>) {
    code.i32_const(1).i32_store8(MemArg {
        offset: 0,
        align: 0,
        memory_index: CARD_MEMORY,
    });
}

/// `(address, length)`: follows a bulk write, to mark its cards and pay for its size.
pub(super) fn wrote(added: Added) -> Function {
    let (address, length, card, last_card) = (0, 1, 2, 3);
    let shift = CARD_SHIFT as i32;
    let mut function = Function::new([(2, ValType::I32)]);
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

    pay_for_each(code, added, length, price::BYTE_MOVED);
    code.end();
    function
}

/// `(pages) -> old size`: stands in for `memory.grow`, but stops the call rather than return -1.
pub(super) fn grow(added: Added, max_pages: u64) -> Function {
    let (pages, old_size) = (0, 1);
    let stop_if = |code: &mut InstructionSink<'_>, reason| {
        code.if_(BlockType::Empty).i32_const(reason);
        code.global_set(added.growth).unreachable().end();
    };
    let mut function = Function::new([(1, ValType::I32)]);
    let code = &mut function.instructions();

    code.local_get(pages).i32_const(max_pages as i32);
    code.memory_size(OWN_MEMORY).i32_sub().i32_gt_u();
    stop_if(code, GROWTH_OVER_LIMIT);
    pay_for_each(code, added, pages, price::PAGE_GROWN);

    code.local_get(pages).memory_grow(OWN_MEMORY);
    code.local_tee(old_size).i32_const(-1).i32_eq();
    stop_if(code, GROWTH_FAILED);
    code.local_get(old_size).end();
    function
}

fn pay_for_each(code: &mut InstructionSink<'_>, added: Added, count: u32, price: i64) {
    code.global_get(added.fuel);
    code.local_get(count).i64_extend_i32_u().i64_const(price);
    code.i64_mul().i64_sub().global_set(added.fuel);
    check_fuel(code, added);
}
