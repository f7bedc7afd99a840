//! Replaces a compiled module's debug information with a [`LineTable`] for the author's own files.

use std::collections::BTreeMap;

use addr2line::gimli::{self, EndianSlice, LittleEndian};
use anyhow::Result;
use reprise_types::line_table::{self, Frame, LineTable, Name, Site};
use reprise_types::{wire, write_length};
use wasmparser::{FunctionBody, Operator, Parser, Payload};

use crate::package::Package;

/// WebAssembly's id for a custom section.
const CUSTOM_SECTION: u8 = 0;
/// The magic number and the version.
const HEADER_BYTES: usize = 8;
/// What stripping a module removes, beside the sections of DWARF. The first comes with a library that is linked whole.
const SYMBOL_SECTIONS: [&str; 4] = [".rmeta", "name", "producers", "target_features"];
/// A loop's own instruction has no line. It takes the first that one of this many after it has.
const LOOP_HEAD_INSTRUCTIONS: usize = 64;

/// Adds a custom section to the end of a module.
pub(crate) fn append_section(wasm: &mut Vec<u8>, name: &str, contents: &[u8]) {
    let mut section = Vec::new();
    write_length(&mut section, name.len() as u64);
    section.extend_from_slice(name.as_bytes());
    section.extend_from_slice(contents);

    wasm.push(CUSTOM_SECTION);
    write_length(wasm, section.len() as u64);
    wasm.extend(section);
}

/// The linker puts all that is removed after the code, so no instruction moves.
pub(crate) fn strip_to_lines(wasm: &[u8], package: &Package) -> Result<Vec<u8>> {
    let (mut stripped, mut start) = (wasm[..HEADER_BYTES].to_vec(), HEADER_BYTES);
    let (mut removed, mut bodies, mut code_start) = (BTreeMap::new(), Vec::new(), 0);
    for payload in Parser::new(0).parse_all(wasm) {
        let payload = payload?;
        let end = payload.as_section().map_or(start, |it| it.1.end);
        let whole = &wasm[std::mem::replace(&mut start, end)..end];
        match payload {
            Payload::CustomSection(it) if is_for_debuggers(it.name()) => {
                removed.insert(it.name(), it.data());
                continue;
            }
            Payload::CodeSectionStart { range, .. } => code_start = range.start,
            Payload::CodeSectionEntry(body) => bodies.push(body),
            _ => {}
        }
        stripped.extend_from_slice(whole);
    }

    let dwarf = gimli::Dwarf::load(|id| {
        let bytes = removed.get(id.name()).copied().unwrap_or_default();
        Ok::<_, gimli::Error>(EndianSlice::new(bytes, LittleEndian))
    })?;
    let mut writer = TableWriter {
        debug_info: addr2line::Context::from_dwarf(dwarf)?,
        code_start,
        package,
        own_files: BTreeMap::new(),
        names: BTreeMap::new(),
        frames: BTreeMap::new(),
        table: LineTable::default(),
    };
    bodies.iter().try_for_each(|it| writer.add_sites_of(it))?;
    let table = wire::encode(&writer.table);
    append_section(&mut stripped, line_table::SECTION, &table);
    Ok(stripped)
}

fn is_for_debuggers(section: &str) -> bool {
    section.starts_with(".debug_") || SYMBOL_SECTIONS.contains(&section)
}

struct TableWriter<'a> {
    debug_info: addr2line::Context<EndianSlice<'a, LittleEndian>>,
    /// DWARF counts addresses from here.
    code_start: usize,
    package: &'a Package,
    /// For each path that has been met, its short name if it is one of the author's files.
    own_files: BTreeMap<String, Option<String>>,
    names: BTreeMap<String, Name>,
    frames: BTreeMap<Frame, u32>,
    table: LineTable,
}

impl TableWriter<'_> {
    fn add_sites_of(&mut self, body: &FunctionBody<'_>) -> Result<()> {
        let instructions = body.get_operators_reader()?.into_iter_with_offsets();
        let instructions: Vec<_> = instructions.collect::<Result<_, _>>()?;
        for (place, (operator, offset)) in instructions.iter().enumerate() {
            let candidates = match operator {
                Operator::Loop { .. } => place + 1..place + LOOP_HEAD_INSTRUCTIONS,
                Operator::Call { .. }
                | Operator::CallIndirect { .. }
                | Operator::MemoryCopy { .. }
                | Operator::MemoryFill { .. } => place..place + 1,
                _ => continue,
            };
            for (candidate, address) in candidates.map_while(|it| instructions.get(it)) {
                if !matches!(candidate, Operator::Block { .. } | Operator::Loop { .. })
                    && let Some(frame) = self.frame_at(*address)?
                {
                    let offset = *offset as u32;
                    self.table.sites.push(Site { offset, frame });
                    break;
                }
            }
        }
        Ok(())
    }

    /// The innermost of an instruction's frames that is in one of the author's files.
    fn frame_at(&mut self, offset: usize) -> Result<Option<u32>> {
        let mut caller = None;
        for (function, file, line) in self.own_lines_at(offset)?.into_iter().rev() {
            let frame = Frame {
                function: self.name(function),
                file: self.name(file),
                line,
                caller,
            };
            caller = Some(*self.frames.entry(frame).or_insert_with(|| {
                self.table.frames.push(frame);
                self.table.frames.len() as u32 - 1
            }));
        }
        Ok(caller)
    }

    /// Functions, files and lines, innermost first.
    fn own_lines_at(&mut self, offset: usize) -> Result<Vec<(String, String, u32)>> {
        let address = (offset - self.code_start) as u64;
        let mut frames = self.debug_info.find_frames(address).skip_all_loads()?;
        let mut lines = Vec::new();
        while let Some(frame) = frames.next()? {
            let place = frame.location.and_then(|it| it.file.zip(it.line));
            let (Some(function), Some((path, line))) = (frame.function, place) else {
                continue;
            };
            let file = self.own_files.entry(path.to_owned());
            if let Some(file) = file.or_insert_with(|| self.package.own_file(path)) {
                lines.push((without_generics(&function.demangle()?), file.clone(), line));
            }
        }
        Ok(lines)
    }

    fn name(&mut self, text: String) -> Name {
        *self.names.entry(text).or_insert_with_key(|text| {
            let start = self.table.names.len() as u32;
            self.table.names.push_str(text);
            (start, self.table.names.len() as u32)
        })
    }
}

fn without_generics(function: &str) -> String {
    let plain = function.split('<').next().filter(|it| !it.is_empty());
    plain.unwrap_or(function).to_owned()
}
