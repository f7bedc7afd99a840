//! The rewriting pass, which makes a module keep count of its own work, depth and writes.
//!
//! The runtime's fuel changes between releases and its stack limit is in native bytes, so neither
//! may decide an outcome. What this pass adds is plain WebAssembly, and means the same everywhere.
//!
//! Everything is added after what the module has: a memory for the [panel](crate::panel), and three
//! functions. The module was validated without them, so none of its own instructions can name them.

mod body;
mod frame;
mod helpers;
mod joins;
mod survey;
#[cfg(test)]
mod tests;
mod validate;

use reprise_types::abi;
use wasm_encoder::reencode::{Reencode, RoundtripReencoder};
use wasm_encoder::{
    CodeSection, ExportKind, ExportSection, FunctionSection, MemorySection, MemoryType, RawSection,
    SectionId, TypeSection, ValType,
};

pub(crate) use self::body::stored;
use self::frame::Totals;
pub(crate) use self::helpers::is_note_of_frame;
use self::survey::Survey;
pub(crate) use self::validate::check_size;
use crate::limits::{CARD_SHIFT, MAX_MEMORY_PAGES, PAGE_BYTES};
use crate::{LoadError, backtrace, panel};

/// The names under which a rewritten module exports what the host needs.
pub(crate) mod export {
    /// The module's own memory.
    pub(crate) const MEMORY: &str = "memory";
    /// The memory in which it keeps count.
    pub(crate) const PANEL: &str = "panel";
    /// Starts the name of each of the module's own mutable globals.
    pub(crate) const GLOBAL: &str = "global ";
}

const OWN_MEMORY: u32 = 0;
const PANEL_MEMORY: u32 = 1;

/// The indexes of the functions that the pass adds.
#[derive(Clone, Copy)]
struct Added {
    wrote: u32,
    grow: u32,
    enter: u32,
}

pub(crate) struct Rewritten {
    pub(crate) wasm: Vec<u8>,
    /// Of each of the module's own functions, with its joins. There are none if one is heavier than
    /// a frame may be.
    pub(crate) weights: Option<Vec<u32>>,
}

/// Checks a module and rewrites it.
pub(crate) fn rewrite(wasm: &[u8]) -> Result<Rewritten, LoadError> {
    let types = validate::validate(wasm)?;
    let mut survey = Survey::of(wasm, types.as_ref())?;
    let added = Added {
        wrote: survey.function_count,
        grow: survey.function_count + 1,
        enter: survey.function_count + 2,
    };

    let mut code = CodeSection::new();
    let lines = backtrace::line_table_of(wasm);
    let mut totals = Totals::default();
    for (function, body) in std::mem::take(&mut survey.bodies) {
        code.function(&body::rewrite(
            function,
            &body,
            added,
            survey.is_interpreter,
            &lines,
            &mut totals,
        )?);
    }
    code.function(&helpers::wrote());
    code.function(&helpers::grow(survey.max_pages));
    let global = |&(global, ty): &(u32, _)| Ok((global, RoundtripReencoder.val_type(ty)?));
    let globals: Result<Vec<_>, LoadError> = survey.mutable_globals.iter().map(global).collect();
    code.function(&helpers::enter(survey.entries[abi::CALL], &globals?));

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
    copy(&mut module, SectionId::Global);
    module.section(&exports(&survey, added));
    copy(&mut module, SectionId::Element);
    module.section(&code);
    copy(&mut module, SectionId::Data);
    Ok(Rewritten {
        wasm: module.finish(),
        weights: (!totals.is_overweight).then_some(totals.weights),
    })
}

fn signatures(survey: &Survey<'_>) -> Result<(TypeSection, FunctionSection), LoadError> {
    let (mut types, mut functions) = (TypeSection::new(), FunctionSection::new());
    if let Some(own) = survey.types.clone() {
        RoundtripReencoder.parse_type_section(&mut types, own)?;
    }
    if let Some(own) = survey.functions.clone() {
        RoundtripReencoder.parse_function_section(&mut functions, own)?;
    }

    let (wrote_or_enter, grow) = (types.len(), types.len() + 1);
    (functions.function(wrote_or_enter).function(grow)).function(wrote_or_enter);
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
    let cards = (survey.max_pages.max(MAX_MEMORY_PAGES) as usize * PAGE_BYTES) >> CARD_SHIFT;
    let panel_pages = (panel::CARDS + cards).div_ceil(PAGE_BYTES) as u64;

    let mut memories = MemorySection::new();
    memories.memory(memory(survey.initial_pages, survey.max_pages));
    memories.memory(memory(panel_pages, panel_pages));
    memories
}

/// The module's other exports are dropped, so that none can clash with ours.
fn exports(survey: &Survey<'_>, added: Added) -> ExportSection {
    let mut exports = ExportSection::new();
    for name in [abi::PREPARE, abi::DESCRIBE] {
        if let Some(&function) = survey.entries.get(name) {
            exports.export(name, ExportKind::Func, function);
        }
    }

    exports.export(abi::CALL, ExportKind::Func, added.enter);
    exports.export(export::MEMORY, ExportKind::Memory, OWN_MEMORY);
    exports.export(export::PANEL, ExportKind::Memory, PANEL_MEMORY);
    for &(global, _) in &survey.mutable_globals {
        let name = format!("{}{global}", export::GLOBAL);
        exports.export(&name, ExportKind::Global, global);
    }
    exports
}
