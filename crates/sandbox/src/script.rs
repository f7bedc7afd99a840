//! Modules that are an interpreter followed by the script that it runs.
//!
//! The script is a custom section at the very end. So the bytes before it are a whole module, which
//! is the same for every script and is compiled only once.

use reprise_types::abi;
use wasmparser::{Parser, Payload};

/// A module's two parts.
pub(crate) struct Scripted<'a> {
    pub(crate) interpreter: &'a [u8],
    pub(crate) script: &'a [u8],
}

/// Returns `None` unless the module ends with a script. Nothing else about it is checked.
pub(crate) fn split(wasm: &[u8]) -> Option<Scripted<'_>> {
    let mut previous_end = None;
    for payload in Parser::new(0).parse_all(wasm) {
        let payload = payload.ok()?;
        if let Payload::CustomSection(section) = &payload
            && section.name() == abi::SCRIPT_SECTION
            && section.range().end == wasm.len()
        {
            return Some(Scripted {
                interpreter: wasm.get(..previous_end?)?,
                script: section.data(),
            });
        }
        previous_end = payload.as_section().map(|it| it.1.end).or(previous_end);
    }
    None
}

/// Whether the module asks for a script, and so runs under the limits and prices for interpreters.
pub(crate) fn is_interpreter(code: &wasmtime::Module) -> bool {
    code.imports().any(|it| it.name() == abi::SCRIPT_IMPORT)
}
