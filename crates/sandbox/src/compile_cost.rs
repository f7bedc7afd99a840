//! Refuses a module that is known, from its code alone, to be too slow to compile.
//!
//! The compiler's time grows with a module's size, which is bounded, and with the square of each function's
//! branches. Counting gives the same verdict on every machine, however busy it is. This decides only what may
//! be offered, and never an outcome. `journal/decisions/large-modules.md` has the numbers.

use wasmparser::{FunctionBody, Operator, Parser, Payload};

use crate::LoadError;
use crate::error::require;
use crate::limits::MAX_SQUARED_BRANCHES;

/// Code that cannot be read counts for nothing, since validation says better what is wrong with it.
pub(crate) fn check(wasm: &[u8]) -> Result<(), LoadError> {
    let payloads = Parser::new(0).parse_all(wasm).map_while(Result::ok);
    let squares = payloads.map(|payload| match payload {
        Payload::CodeSectionEntry(body) => branches(&body).pow(2),
        _ => 0,
    });
    require!(
        squares.sum::<u64>() <= MAX_SQUARED_BRANCHES,
        "the module's largest functions have too many branches to compile; split them, or mark what \
         they call `#[inline(never)]`"
    );
    Ok(())
}

fn branches(body: &FunctionBody<'_>) -> u64 {
    use Operator::{BrIf, BrTable, CallIndirect, If, Loop};
    let operators = body.get_operators_reader().into_iter().flatten();
    let count = |operator: Operator<'_>| match operator {
        // The compiler checks the place, the entry, whether it is ready, and its type.
        CallIndirect { .. } => 4,
        BrIf { .. } | BrTable { .. } | If { .. } | Loop { .. } => 1,
        _ => 0,
    };
    operators.map_while(Result::ok).map(count).sum()
}
