//! Publishing a module of the size of a large game's: 430 tables, 780 reducers and 12 MB.
//!
//! Its code is Lanternfall's functions over and over, which cost the compiler what a real game's do.

use std::time::Duration;

use anyhow::{Result, ensure};
use reprise_types::{
    Field, Index, Reducer, Schema, Table, TableKind, Trigger, Type, Visibility, abi, wire,
};
use wasm_encoder::{
    CodeSection, ConstExpr, DataSection, ExportKind, ExportSection, Function, FunctionSection,
    RawSection,
};
use wasmparser::{Parser, Payload};

use crate::findings::Findings;
use crate::report::Report;
use crate::venue::{STANDARD_NODES, Venue};
use crate::{Options, clock};

const TABLES: usize = 430;
const REDUCERS: usize = 780;
const MODULE_BYTES: usize = 12_000_000;
const WORLD: &str = "large";
/// Far longer than any stage should take.
const TIMEOUT: Duration = Duration::from_secs(1200);

pub(crate) fn run(options: &Options, seed: u64) -> Result<Report> {
    let model = Venue::module(options, "lanternfall")?;
    let mut venue = Venue::local(options, WORLD.to_owned(), STANDARD_NODES, &[])?;
    let mut report = Report::new(
        format!("large-module: {}", venue.describe()),
        seed,
        Findings::default(),
        0.0,
    );
    let (nodes, file) = (venue.nodes()?, tempfile::NamedTempFile::new()?);

    for (figure, reducers) in [("publish_s", REDUCERS), ("upgrade_s", REDUCERS + 1)] {
        std::fs::write(&file, enlarge(&model, &wire::encode(&schema(reducers)))?)?;
        let start = clock::now();
        let published = nodes
            .command()
            .args(["publish", "--world", WORLD])
            .arg(file.path())
            .output()?;
        ensure!(
            published.status.success(),
            "{}",
            String::from_utf8_lossy(&published.stderr)
        );
        for node in 0..nodes.urls.len() {
            let last = format!("reducer_{}", reducers - 1);
            let call = || {
                nodes
                    .call(node, WORLD, &last, &serde_json::json!({}), None)
                    .ok()?
                    .success()
                    .ok()
            };
            reprise_harness::wait_for("the module's last reducer to run", TIMEOUT, call)?;
        }
        report.add(
            figure,
            clock::seconds(&(start..clock::now())),
            "until every copy had run a call",
        );
    }

    let replica = (nodes.primary(WORLD)? + 1) % nodes.urls.len();
    nodes.kill(replica)?;
    let start = clock::now();
    nodes.restart(replica)?;
    reprise_harness::wait_for("a restart", TIMEOUT, || {
        nodes.is_current(replica, WORLD).then_some(())
    })?;
    report.add(
        "restart_s",
        clock::seconds(&(start..clock::now())),
        "a killed replica",
    );
    Ok(report)
}

fn schema(reducers: usize) -> Schema {
    let table = |number: usize| {
        let columns = if number == 0 { 256 } else { 2 + number % 20 };
        Table {
            name: format!("table_{number}"),
            kind: TableKind::Rows,
            visibility: Visibility::Public,
            columns: (0..columns)
                .map(|it| Field::new(&format!("column_{it}"), Type::U64))
                .collect(),
            indexes: vec![Index {
                name: "key".into(),
                columns: vec![0],
                unique: true,
            }],
            auto_increment: None,
        }
    };
    let reducer = |number| Reducer {
        name: format!("reducer_{number}"),
        trigger: Trigger::Anyone,
        parameters: Vec::new(),
        returns: Type::UNIT,
        budget_us: None,
    };
    Schema {
        tables: (0..TABLES).map(table).collect(),
        reducers: (0..reducers).map(reducer).collect(),
    }
}

/// Repeats the model's functions, and gives it this description and reducers that do nothing.
fn enlarge(model: &[u8], description: &[u8]) -> Result<Vec<u8>> {
    let payloads: Vec<_> = Parser::new(0).parse_all(model).collect::<Result<_, _>>()?;
    let (functions, exports, code) = repeat_functions(&payloads, description.len())?;
    let mut data = DataSection::new();
    data.active(0, &ConstExpr::i32_const(0), description.iter().copied());

    let mut module = wasm_encoder::Module::new();
    for payload in &payloads {
        match (payload, payload.as_section()) {
            (Payload::FunctionSection(_), _) => module.section(&functions),
            (Payload::ExportSection(_), _) => module.section(&exports),
            (Payload::CodeSectionStart { .. }, _) => module.section(&code),
            (Payload::DataSection(_), _) => module.section(&data),
            (Payload::DataCountSection { .. }, _) | (_, None) => continue,
            (_, Some((id, range))) => module.section(&RawSection {
                id,
                data: &model[range],
            }),
        };
    }
    Ok(module.finish())
}

fn repeat_functions(
    model: &[Payload<'_>],
    description_bytes: usize,
) -> Result<(FunctionSection, ExportSection, CodeSection)> {
    let (mut imports, mut types, mut entries, mut bodies) =
        (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    for payload in model {
        match payload {
            Payload::ImportSection(it) => imports.extend(it.clone().into_imports().flatten()),
            Payload::FunctionSection(it) => types.extend(it.clone().into_iter().flatten()),
            Payload::ExportSection(it) => entries.extend(it.clone().into_iter().flatten()),
            Payload::CodeSectionEntry(it) => bodies.push(it.as_bytes()),
            _ => {}
        }
    }

    let (mut functions, mut exports, mut code) = (
        FunctionSection::new(),
        ExportSection::new(),
        CodeSection::new(),
    );
    while code.byte_len() < MODULE_BYTES {
        for (&ty, body) in types.iter().zip(&bodies) {
            functions.function(ty);
            code.raw(body);
        }
    }
    let finish = imports.iter().take_while(|it| it.name != "finish").count() as u32;
    for entry in entries
        .iter()
        .filter(|it| [abi::DESCRIBE, abi::CALL].contains(&it.name))
    {
        let mut body = Function::new([]);
        if entry.name == abi::DESCRIBE {
            body.instructions()
                .i32_const(0)
                .i32_const(0)
                .i32_const(description_bytes as i32)
                .call(finish);
        }
        body.instructions().end();
        exports.export(
            entry.name,
            ExportKind::Func,
            imports.len() as u32 + code.len(),
        );
        functions.function(types[entry.index as usize - imports.len()]);
        code.function(&body);
    }
    Ok((functions, exports, code))
}
