//! Builds a module in TypeScript: the engine, followed by the project's bundled script.
//!
//! The engine and the SDK are part of this crate, so a project needs only Node, and esbuild from npm.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use reprise_types::{abi, resources};
use serde::Deserialize;
use tempfile::TempDir;

use crate::lines::append_section;
use crate::{Built, system};

const ENGINE: &[u8] = include_bytes!("../../../sdk/typescript-module/engine/engine.wasm");
const BUNDLER: &str = include_str!("../../../sdk/typescript-module/bundle.js");
const PRUNER: &str = include_str!("../../../sdk/typescript-module/prune.js");
const LITERALS: &str = include_str!("../../../sdk/typescript-module/literals.js");
/// The bundler's exit code when the project has no esbuild.
const NOT_INSTALLED: i32 = 69;
/// A script that has this word needs the revision that tells a call its budget.
const BUDGET_METHOD: &[u8] = b"budgetLeft";

macro_rules! sdk_files {
    ($($path:literal)*) => {
        &[$(($path, include_str!(concat!("../../../sdk/typescript-module/", $path)))),*]
    };
}

/// The SDK that goes with the engine: each file's path, and its text.
pub const SDK: &[(&str, &str)] = sdk_files!(
    "NOTICE" "src/engine.ts" "src/globals.ts" "src/index.ts" "src/jobs.ts" "src/json.ts"
    "src/outside.ts" "src/accounts.ts"
    "src/messages.ts" "src/ranges.ts" "src/reducers.ts" "src/refusals.ts" "src/registry.ts"
    "src/schema.ts" "src/start.ts" "src/tables.ts" "src/testing.ts" "src/text.ts" "src/types.ts"
);

/// Whether the folder holds a module in TypeScript.
pub fn is_project(folder: &Path) -> bool {
    folder.join("src/index.ts").is_file() && !folder.join("Cargo.toml").exists()
}

pub(crate) fn build(folder: &Path) -> Result<Built> {
    let bundled = bundle(folder, "module")?;
    let read = |name| fs::read(bundled.path().join("out").join(name));
    let mut inputs: Vec<PathBuf> = serde_json::from_slice(&read("inputs.json")?)?;
    inputs.push("package.json".into());
    let script = read("script")?;
    Ok(Built {
        wasm: link(&declared_resources(folder, &script)?, &script),
        inputs: inputs.iter().map(|it| folder.join(it)).collect(),
    })
}

/// The engine with only the project's predicted reducers, if it has any.
#[cfg(feature = "predicted")]
pub(crate) fn build_predicted(folder: &Path) -> Result<Option<Vec<u8>>> {
    let bundled = bundle(folder, "predicted")?;
    let script = bundled.path().join("out/script");
    let script = script.exists().then(|| fs::read(script)).transpose()?;
    Ok(script.map(|it| link(&[], &it)))
}

/// A project's tests, as files that `node --test` can run. They last until this is dropped.
pub struct Tests {
    /// One for each `tests/**/*.test.ts`.
    pub files: Vec<PathBuf>,
    _folder: TempDir,
}

/// Bundles each of a project's tests with the SDK.
pub fn bundle_tests(folder: &Path) -> Result<Tests> {
    let bundled = bundle(folder, "tests")?;
    let files = fs::read(bundled.path().join("out/files.json"))?;
    Ok(Tests {
        files: serde_json::from_slice(&files)?,
        _folder: bundled,
    })
}

/// Runs the bundler in a project, and returns a folder that has its results in `out`.
fn bundle(project: &Path, what: &str) -> Result<TempDir> {
    let home = TempDir::with_prefix("reprise-")?;
    for folder in ["src", "out"] {
        fs::create_dir(home.path().join(folder))?;
    }
    let tools = [
        ("bundle.mjs", BUNDLER),
        ("prune.js", PRUNER),
        ("literals.js", LITERALS),
        ("package.json", r#"{"type": "module"}"#),
    ];
    for (path, text) in SDK.iter().chain(&tools) {
        fs::write(home.path().join(path), text)?;
    }

    if what == "predicted" {
        fs::write(home.path().join("engine.wasm"), ENGINE)?;
    }

    let (script, out) = (home.path().join("bundle.mjs"), home.path().join("out"));
    let run = || {
        let mut node = Command::new("node");
        node.args([script.as_os_str(), OsStr::new(what), out.as_os_str()]);
        let ended = node.current_dir(project).stdin(Stdio::null()).output();
        ended.context("cannot run `node`; a module in TypeScript needs Node 18 or later")
    };
    let mut ended = run()?;
    if ended.status.code() == Some(NOT_INSTALLED) && project.join("package.json").is_file() {
        let mut npm = Command::new(if cfg!(windows) { "npm.cmd" } else { "npm" });
        npm.args(["install", "--include=dev", "--no-audit", "--no-fund"]);
        npm.arg("--loglevel=http").current_dir(project);
        system::install("the project's packages with npm", &mut npm)?;
        ended = run()?;
    }
    ensure!(
        ended.status.success(),
        "cannot build the {} in {}:\n{}",
        what.replace("predicted", "module for clients"),
        project.display(),
        String::from_utf8_lossy(&ended.stderr).trim_end()
    );
    Ok(home)
}

/// The declarations under `reprise` in the project's `package.json`, and the one that its script implies.
fn declared_resources(project: &Path, script: &[u8]) -> Result<Vec<u8>> {
    #[derive(Deserialize)]
    struct Manifest {
        #[serde(default)]
        reprise: BTreeMap<String, u32>,
    }

    let (path, mut declarations) = (project.join("package.json"), Vec::new());
    if script
        .windows(BUDGET_METHOD.len())
        .any(|it| it == BUDGET_METHOD)
    {
        declarations.extend(resources::READS_BUDGET.declare(1));
    }
    if !path.is_file() {
        return Ok(declarations);
    }
    let cannot_read = || format!("cannot read {}", path.display());
    let text = fs::read_to_string(&path).with_context(cannot_read)?;
    let manifest: Manifest =
        serde_json::from_str(text.trim_start_matches('\u{feff}')).with_context(cannot_read)?;
    for (name, amount) in manifest.reprise {
        let resource = resources::ALL
            .iter()
            .find(|it| it.name == name && it.number != resources::READS_BUDGET.number)
            .with_context(|| {
                format!(
                    "{} declares `{name}`; a module may declare `memory_mib`, `prepare_ms` and `updates_per_s`",
                    path.display()
                )
            })?;
        declarations.extend(resource.declare(amount));
    }
    Ok(declarations)
}

fn link(declarations: &[u8], script: &[u8]) -> Vec<u8> {
    let mut wasm = ENGINE.to_vec();
    if !declarations.is_empty() {
        append_section(&mut wasm, resources::SECTION, declarations);
    }
    append_section(&mut wasm, abi::SCRIPT_SECTION, script);
    wasm
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_script_that_asks_for_its_budget_declares_that() {
        let folder = TempDir::new().unwrap();
        let declared = |script: &[u8]| declared_resources(folder.path(), script).unwrap();

        assert_eq!(declared(b"tx.random()"), [0_u8; 0]);
        assert_eq!(
            declared(b"tx.budgetLeft()"),
            resources::READS_BUDGET.declare(1)
        );
    }
}
