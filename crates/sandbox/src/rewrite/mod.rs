//! The rewriting pass, which makes a module keep count of its own work, depth and writes.
//!
//! The runtime's fuel changes between releases and its stack limit is in native bytes, so neither
//! may decide an outcome. What this pass adds is plain WebAssembly, and means the same everywhere.
//!
//! Everything is added after what the module has: a memory for the card map, three globals and two
//! functions. The module was validated without them, so none of its own instructions can name them.

mod body;
mod frame;
mod helpers;
mod survey;
#[cfg(test)]
mod tests;
mod validate;

use reprise_types::abi;
use wasm_encoder::reencode::{Reencode, RoundtripReencoder};
use wasm_encoder::{
    CodeSection, ConstExpr, ExportKind, ExportSection, FunctionSection, GlobalSection, GlobalType,
    MemorySection, MemoryType, RawSection, SectionId, TypeSection, ValType,
};

pub(crate) use self::body::stored;
use self::survey::Survey;
use crate::LoadError;
use crate::limits::{CARD_SHIFT, MAX_MEMORY_PAGES};

/// The names under which a rewritten module exports what the host needs.
pub(crate) mod export {
    /// The module's own memory.
    pub(crate) const MEMORY: &str = "memory";
    /// A byte for each card of that memory, which is 1 if the card was written.
    pub(crate) const CARDS: &str = "cards";
    /// The units of work that are left. It is negative once the budget has run out.
    pub(crate) const FUEL: &str = "fuel";
    /// The bytes of stack that are left. It is negative once calls have nested too deeply.
    pub(crate) const STACK: &str = "stack";
    /// Why `memory.grow` stopped the call, or 0.
    pub(crate) const GROWTH: &str = "growth";
    /// Starts the name of each of the module's own mutable globals.
    pub(crate) const GLOBAL: &str = "global ";
}

/// In [`export::GROWTH`]: the module asked for more than it may have.
pub(crate) const GROWTH_OVER_LIMIT: i32 = 1;
/// In [`export::GROWTH`]: the module was within its rights, but this machine had no memory to give.
pub(crate) const GROWTH_FAILED: i32 = 2;

const OWN_MEMORY: u32 = 0;
const CARD_MEMORY: u32 = 1;

/// The indexes of the globals and functions that the pass adds.
#[derive(Clone, Copy)]
struct Added {
    fuel: u32,
    stack: u32,
    growth: u32,
    wrote: u32,
    grow: u32,
}

/// Checks a module and rewrites it.
pub(crate) fn rewrite(wasm: &[u8]) -> Result<Vec<u8>, LoadError> {
    let types = validate::validate(wasm)?;
    let mut survey = Survey::of(wasm, types.as_ref())?;
    let (globals, functions) = (survey.global_count, survey.function_count);
    let added = Added {
        fuel: globals,
        stack: globals + 1,
        growth: globals + 2,
        wrote: functions,
        grow: functions + 1,
    };

    let mut code = CodeSection::new();
    let mut tangle = 0;
    for (function, body) in std::mem::take(&mut survey.bodies) {
        code.function(&body::rewrite(function, &body, added, &mut tangle)?);
    }
    code.function(&helpers::wrote(added));
    code.function(&helpers::grow(added, survey.max_pages));

    let (types, functions) = signatures(&survey)?;
    let mut module = wasm_encoder::Module::new();
    let copy = |module: &mut wasm_encoder::Module, id: SectionId| {
        if let Some(&data) = survey.sections.get(&id.into()) {
            let id = id.into();
            module.section(&RawSection { id, data });
        }
    };
    module.section(&types);
    copy(&mut module, SectionId::Import);
    module.section(&functions);
    copy(&mut module, SectionId::Table);
    module.section(&memories(&survey));
    module.section(&self::globals(&survey)?);
    module.section(&exports(&survey, added));
    copy(&mut module, SectionId::Element);
    module.section(&code);
    copy(&mut module, SectionId::Data);
    Ok(module.finish())
}

fn signatures(survey: &Survey<'_>) -> Result<(TypeSection, FunctionSection), LoadError> {
    let (mut types, mut functions) = (TypeSection::new(), FunctionSection::new());
    if let Some(own) = survey.types.clone() {
        RoundtripReencoder.parse_type_section(&mut types, own)?;
    }
    if let Some(own) = survey.functions.clone() {
        RoundtripReencoder.parse_function_section(&mut functions, own)?;
    }

    functions.function(types.len()).function(types.len() + 1);
    types.ty().function([ValType::I32; 2], []);
    types.ty().function([ValType::I32], [ValType::I32]);
    Ok((types, functions))
}

fn memories(survey: &Survey<'_>) -> MemorySection {
    let memory = |minimum, maximum| MemoryType {
        minimum,
        maximum: Some(maximum),
        memory64: false,
        shared: false,
        page_size_log2: None,
    };
    let card_pages = MAX_MEMORY_PAGES.div_ceil(1 << CARD_SHIFT);

    let mut memories = MemorySection::new();
    memories.memory(memory(survey.initial_pages, survey.max_pages));
    memories.memory(memory(card_pages, card_pages));
    memories
}

fn globals(survey: &Survey<'_>) -> Result<GlobalSection, LoadError> {
    let mut globals = GlobalSection::new();
    if let Some(own) = survey.globals.clone() {
        RoundtripReencoder.parse_global_section(&mut globals, own)?;
    }

    let mutable = |val_type| GlobalType {
        val_type,
        mutable: true,
        shared: false,
    };
    globals.global(mutable(ValType::I64), &ConstExpr::i64_const(0));
    globals.global(mutable(ValType::I32), &ConstExpr::i32_const(0));
    globals.global(mutable(ValType::I32), &ConstExpr::i32_const(0));
    Ok(globals)
}

/// The module's other exports are dropped, so that none can clash with ours.
fn exports(survey: &Survey<'_>, added: Added) -> ExportSection {
    let mut exports = ExportSection::new();
    for name in [abi::PREPARE, abi::DESCRIBE, abi::CALL] {
        if let Some(&function) = survey.entries.get(name) {
            exports.export(name, ExportKind::Func, function);
        }
    }

    exports.export(export::MEMORY, ExportKind::Memory, OWN_MEMORY);
    exports.export(export::CARDS, ExportKind::Memory, CARD_MEMORY);
    exports.export(export::FUEL, ExportKind::Global, added.fuel);
    exports.export(export::STACK, ExportKind::Global, added.stack);
    exports.export(export::GROWTH, ExportKind::Global, added.growth);
    for &global in &survey.mutable_globals {
        let name = format!("{}{global}", export::GLOBAL);
        exports.export(&name, ExportKind::Global, global);
    }
    exports
}
