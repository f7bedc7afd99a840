//! Which WebAssembly a module may use, and what to tell an author who used more.
//!
//! A refusal is part of a world's history, so it never quotes the parser, whose words may change.

use reprise_types::limits::MAX_MODULE_BYTES;
use wasmparser::types::Types;
use wasmparser::{Validator, WasmFeatures};

use crate::LoadError;
use crate::error::require;

/// The "Lime1" set, which Rust and Clang keep to by default. Its only ways to change state are
/// stores, `memory.copy`, `memory.fill`, `memory.grow` and `global.set`, and the pass covers those.
pub(super) const ALLOWED: WasmFeatures = WasmFeatures::LIME1;

/// What else a compiler may have been told to use.
const REFUSED: [(WasmFeatures, &str); 8] = [
    (
        WasmFeatures::THREADS,
        "threads or atomics; build it without `+atomics`",
    ),
    (
        WasmFeatures::SIMD.union(WasmFeatures::RELAXED_SIMD),
        "SIMD; build it without `+simd128`",
    ),
    (
        WasmFeatures::EXCEPTIONS,
        "exceptions; build it with `panic = \"abort\"`",
    ),
    (
        WasmFeatures::TAIL_CALL,
        "tail calls; build it without `+tail-call`",
    ),
    (WasmFeatures::MEMORY64, "64-bit memory; build it for wasm32"),
    (WasmFeatures::MULTI_MEMORY, "several memories; give it one"),
    (
        WasmFeatures::BULK_MEMORY.difference(ALLOWED),
        "passive segments, segment drops or table copies; of the bulk instructions, keep to \
         `memory.copy` and `memory.fill`",
    ),
    (
        WasmFeatures::REFERENCE_TYPES.difference(ALLOWED),
        "references or changes to a table; give it one function table that never changes",
    ),
];

pub(crate) fn check_size(wasm: &[u8]) -> Result<(), LoadError> {
    require!(
        wasm.len() <= MAX_MODULE_BYTES,
        "the module is over {MAX_MODULE_BYTES} bytes; build it for release, without debug information"
    );
    Ok(())
}

pub(super) fn validate(wasm: &[u8]) -> Result<Types, LoadError> {
    check_size(wasm)?;
    let with = |features| Validator::new_with_features(features).validate_all(wasm);
    if let Ok(types) = with(ALLOWED) {
        return Ok(types);
    }

    let known = (REFUSED.iter()).fold(ALLOWED, |known, (feature, _)| known.union(*feature));
    if with(known).is_ok() {
        for (feature, advice) in REFUSED {
            let is_needed = with(known.difference(feature)).is_err();
            require!(!is_needed, "the module uses {advice}");
        }
    }
    Err(LoadError::unreadable())
}
