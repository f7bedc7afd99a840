//! Checks the weights of a module's frames against what the compiler really made of them.
//!
//! A hostile function can have the compiler copy its values without end, so no count of its
//! WebAssembly is sure to be enough. What is found here may differ between machines. So it only
//! decides whether a module may be offered, and never an outcome.

/// The return address and the frame pointer.
const LINK_BYTES: u32 = 16;

/// Whether each of the module's first functions takes no more of the stack than it weighs.
pub(crate) fn are_within(compiled: &wasmtime::Module, weights: &[u32]) -> bool {
    (compiled.functions().zip(weights)).all(|(function, &weight)| {
        let code = &compiled.text()[function.offset..][..function.len];
        checked_bytes(code).is_none_or(|bytes| bytes.saturating_add(LINK_BYTES) <= weight)
    })
}

/// A function that uses the stack begins by checking that there is room for its frame:
/// `add r10, BYTES` and then `cmp r10, rsp`. Other processors' code is not read.
fn checked_bytes(code: &[u8]) -> Option<u32> {
    const PROLOGUE_BYTES: usize = 32;
    if !cfg!(target_arch = "x86_64") {
        return None;
    }
    (0..code.len().min(PROLOGUE_BYTES)).find_map(|start| match code[start..] {
        [0x49, 0x83, 0xc2, bytes, 0x4c, 0x3b, 0xd4, ..] => Some(bytes.into()),
        [0x49, 0x81, 0xc2, a, b, c, d, 0x4c, 0x3b, 0xd4, ..] => {
            Some(u32::from_le_bytes([a, b, c, d]))
        }
        _ => None,
    })
}
