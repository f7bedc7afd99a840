//! A look through a valid module, which finds its parts and refuses what we cannot host.

use std::collections::BTreeMap;

use reprise_types::abi;
use wasmparser::types::{CoreTypeId, TypesRef};
use wasmparser::{
    Export, ExternalKind, FuncToValidate, FunctionBody, FunctionSectionReader, Import, Parser,
    Payload, TypeRef, TypeSectionReader, ValType, ValidPayload, Validator, ValidatorResources,
};

use super::validate::ALLOWED;
use crate::LoadError;
use crate::error::require;
use crate::limits::{MAX_FUNCTIONS, MAX_GLOBALS, MAX_IMPORTS, MAX_MEMORY_PAGES, PAGE_BYTES};
use crate::resources::Resources;

/// The imports of [`abi`]: how many `i32`s each takes, and what it returns.
const IMPORTS: [(&str, usize, &str); 20] = [
    (abi::SCRIPT_IMPORT, 2, "i32"),
    ("input", 1, ""),
    ("seed", 1, ""),
    ("session", 0, "i64"),
    ("budget_left", 0, "i32"),
    ("end_sessions", 3, ""),
    ("get", 6, "i32"),
    ("scan", 12, "i64"),
    ("scan_box", 15, "i64"),
    ("count_range", 13, "i64"),
    ("count", 1, "i64"),
    ("insert", 4, "i32"),
    ("update", 3, "i32"),
    ("upsert", 3, "i32"),
    ("delete", 3, "i32"),
    ("emit", 3, ""),
    ("outside", 5, "i32"),
    ("log", 3, ""),
    ("finish", 3, ""),
    ("panic", 2, ""),
];

/// The exports of [`abi`], and how many `i32`s each takes.
const ENTRIES: [(&str, usize); 3] = [(abi::PREPARE, 0), (abi::DESCRIBE, 0), (abi::CALL, 2)];

/// The parts of a module.
#[derive(Default)]
pub(super) struct Survey<'a> {
    /// Every section's contents, by id.
    pub(super) sections: BTreeMap<u8, &'a [u8]>,
    pub(super) types: Option<TypeSectionReader<'a>>,
    pub(super) functions: Option<FunctionSectionReader<'a>>,
    pub(super) bodies: Vec<(FuncToValidate<ValidatorResources>, FunctionBody<'a>)>,
    /// The functions that the host calls, by name.
    pub(super) entries: BTreeMap<&'a str, u32>,
    pub(super) function_count: u32,
    /// Whether it imports a script.
    pub(super) is_interpreter: bool,
    pub(super) mutable_globals: Vec<(u32, ValType)>,
    pub(super) initial_pages: u64,
    /// Our limit, or the module's own if that is lower.
    pub(super) max_pages: u64,
}

impl<'a> Survey<'a> {
    pub(super) fn of(wasm: &'a [u8], types: TypesRef<'_>) -> Result<Self, LoadError> {
        let mut survey = Self::default();
        let mut validator = Validator::new_with_features(ALLOWED);
        for payload in Parser::new(0).parse_all(wasm) {
            let payload = payload?;
            if let ValidPayload::Func(function, body) = validator.payload(&payload)? {
                survey.bodies.push((function, body));
            }
            if let Some((id, range)) = payload.as_section() {
                survey.sections.insert(id, &wasm[range]);
            }
            survey.note(payload, types)?;
        }

        for name in [abi::DESCRIBE, abi::CALL] {
            require!(
                survey.entries.contains_key(name),
                "the module does not export `{name}`; build it with the Reprise module SDK"
            );
        }
        survey.count(types)?;
        survey.measure_memory(types, Resources::of(wasm)?)?;
        Ok(survey)
    }

    fn note(&mut self, payload: Payload<'a>, types: TypesRef<'_>) -> Result<(), LoadError> {
        match payload {
            Payload::TypeSection(section) => self.types = Some(section),
            Payload::FunctionSection(section) => self.functions = Some(section),
            Payload::ImportSection(section) => {
                for (place, import) in section.into_imports().enumerate() {
                    let import = import?;
                    self.is_interpreter |= import.name == abi::SCRIPT_IMPORT;
                    check_import(import, types)?;
                    require!(
                        place < MAX_IMPORTS,
                        "the module has over {MAX_IMPORTS} imports"
                    );
                }
            }
            Payload::ExportSection(section) => {
                for export in section {
                    self.note_export(export?, types)?;
                }
            }
            Payload::StartSection { .. } => {
                return Err(LoadError::Invalid(format!(
                    "the module has a start function; export it as `{}` instead",
                    abi::PREPARE
                )));
            }
            _ => {}
        }
        Ok(())
    }

    fn note_export(&mut self, export: Export<'a>, types: TypesRef<'_>) -> Result<(), LoadError> {
        let Some(&(name, parameters)) = ENTRIES.iter().find(|it| it.0 == export.name) else {
            return Ok(());
        };
        let wanted = signature(parameters, "");
        require!(
            export.kind == ExternalKind::Func
                && describe(types, types.core_function_at(export.index)) == wanted,
            "the export `{name}` must be a function of type {wanted}"
        );
        self.entries.insert(name, export.index);
        Ok(())
    }

    fn count(&mut self, types: TypesRef<'_>) -> Result<(), LoadError> {
        self.function_count = types.function_count();
        let tables = (0..types.table_count()).map(|table| types.table_at(table).initial);
        let type_count = types.core_type_count_in_module();
        for (what, count, limit) in [
            ("functions", self.function_count.into(), MAX_FUNCTIONS),
            ("function types", type_count.into(), MAX_FUNCTIONS),
            ("places in its table", tables.sum::<u64>(), MAX_FUNCTIONS),
            ("globals", types.global_count().into(), MAX_GLOBALS),
        ] {
            require!(
                count <= limit,
                "the module has {count} {what}, and may have {limit}"
            );
        }

        let is_mutable = |&global: &u32| types.global_at(global).mutable;
        let mutable = (0..types.global_count()).filter(is_mutable);
        self.mutable_globals = (mutable.map(|it| (it, types.global_at(it).content_type))).collect();
        Ok(())
    }

    fn measure_memory(
        &mut self,
        types: TypesRef<'_>,
        resources: Resources,
    ) -> Result<(), LoadError> {
        require!(
            types.memory_count() == 1,
            "the module has no memory; give it one"
        );
        let memory = types.memory_at(0);
        let limit = resources.memory_pages().unwrap_or(MAX_MEMORY_PAGES);
        require!(
            memory.initial <= limit,
            "the module starts with more than {} MiB of memory; shrink its stack and static data",
            (limit as usize * PAGE_BYTES) >> 20
        );
        self.initial_pages = memory.initial;
        self.max_pages = memory.maximum.unwrap_or(u64::MAX).min(limit);
        require!(
            resources
                .memory_pages()
                .is_none_or(|it| it == self.max_pages),
            "the module declares more memory than the maximum that it was linked with"
        );
        Ok(())
    }
}

fn check_import(import: Import<'_>, types: TypesRef<'_>) -> Result<(), LoadError> {
    let Import { module, name, ty } = import;
    let known = (IMPORTS.iter()).find(|it| module == abi::IMPORTS && it.0 == name);
    let (Some(&(_, parameters, result)), TypeRef::Func(ty)) = (known, ty) else {
        return Err(LoadError::Invalid(format!(
            "the module imports `{module:.64}::{name:.64}`, but may import only the functions of \
             `{}`; build it for wasm32-unknown-unknown, without any dependency that needs a clock, \
             randomness, files, WASI or JavaScript",
            abi::IMPORTS
        )));
    };
    let wanted = signature(parameters, result);
    require!(
        describe(types, types.core_type_at_in_module(ty)) == wanted,
        "the import `{name}` must be of type {wanted}"
    );
    Ok(())
}

fn signature(parameters: usize, result: &str) -> String {
    format!("({}) -> ({result})", vec!["i32"; parameters].join(", "))
}

fn describe(types: TypesRef<'_>, id: CoreTypeId) -> String {
    let list = |types: &[ValType]| {
        let names: Vec<_> = types.iter().map(ToString::to_string).collect();
        names.join(", ")
    };
    let function = types[id].unwrap_func();
    let (parameters, results) = (list(function.params()), list(function.results()));
    format!("({parameters}) -> ({results})")
}
