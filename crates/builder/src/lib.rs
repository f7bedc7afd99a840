//! Compiles a module's folder to the WebAssembly that a world runs.
//!
//! A module is an ordinary Rust library. The target, the profile and the linker's flags are all
//! chosen here, so its `Cargo.toml` needs nothing but the SDK. Or it is in TypeScript, and is bundled.

mod debian;
mod package;
mod system;
mod toolchain;
#[cfg(feature = "typescript")]
pub mod typescript;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Mutex, PoisonError};

use anyhow::{Context, Result};

use crate::package::Package;
use crate::toolchain::{TARGET, Toolchain};

/// The guest's stack. The default of 1 MiB would be most of an idle world's memory.
const STACK_BYTES: usize = 256 << 10;

/// Overflow checks stay on: a purse that wraps around is worse than a call that fails.
const PROFILE: [(&str, &str); 7] = [
    ("OPT_LEVEL", "3"),
    ("LTO", "fat"),
    ("CODEGEN_UNITS", "1"),
    ("PANIC", "abort"),
    ("OVERFLOW_CHECKS", "true"),
    ("DEBUG", "false"),
    ("STRIP", "symbols"),
];

/// Where this repository keeps its modules.
const BUNDLED_FOLDERS: [&str; 2] = ["examples", "tests/modules"];

/// A module that has been built.
pub struct Built {
    /// What is published.
    pub wasm: Vec<u8>,
    /// The files that the compiler read, wherever they are, apart from installed packages.
    pub inputs: Vec<PathBuf>,
}

/// Builds the module in `folder`, first installing what that needs. An error carries the compiler's
/// messages.
pub fn build(folder: &Path) -> Result<Built> {
    #[cfg(feature = "typescript")]
    if typescript::is_project(folder) {
        return typescript::build(folder);
    }
    build_package(folder)
}

/// The same, for its WebAssembly alone.
pub fn build_module(folder: impl AsRef<Path>) -> Result<Vec<u8>> {
    Ok(build(folder.as_ref())?.wasm)
}

fn build_package(folder: &Path) -> Result<Built> {
    let package = Package::read(folder)?;
    let toolchain = Toolchain::find(&package.folder)?;

    // Cargo's own lock is released before we have read what it built.
    let _lock = system::lock(&package.output)?;
    system::run(&mut build_command(&toolchain, &package))
        .with_context(|| format!("cannot build the module in {}", package.folder.display()))?;

    let wasm = package.wasm_path();
    Ok(Built {
        inputs: read_inputs(&fs::read_to_string(wasm.with_extension("d")).unwrap_or_default()),
        wasm: fs::read(&wasm).with_context(|| format!("cannot read {}", wasm.display()))?,
    })
}

/// Reads Cargo's list of what a file was built from, which is a rule for `make`.
fn read_inputs(rule: &str) -> Vec<PathBuf> {
    let (_, inputs) = rule.split_once(": ").unwrap_or_default();
    let inputs = inputs.trim_end().replace("\\ ", "\0");
    let paths = inputs.split(' ').filter(|it| !it.is_empty());
    paths.map(|it| it.replace('\0', " ").into()).collect()
}

/// Builds a module's folder, or reads a file that is built.
pub fn read_module(path: &Path) -> Result<Vec<u8>> {
    match path.is_dir() {
        true => build_module(path),
        false => fs::read(path).with_context(|| format!("cannot read {}", path.display())),
    }
}

/// Builds one of this repository's modules, such as `bank` or `bank/typescript`, at most once in a process.
///
/// It is taken from the folder that `REPRISE_MODULES` names, if it has been built into that.
pub fn bundled_module(name: &str) -> Result<Vec<u8>> {
    static BUILT: Mutex<BTreeMap<String, Vec<u8>>> = Mutex::new(BTreeMap::new());

    if let Some(folder) = std::env::var_os("REPRISE_MODULES") {
        let file = Path::new(&folder).join(name).with_extension("wasm");
        if file.exists() {
            return read_module(&file);
        }
    }

    let mut built = BUILT.lock().unwrap_or_else(PoisonError::into_inner);
    if !built.contains_key(name) {
        let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
        let mut folders = (BUNDLED_FOLDERS.iter()).map(|it| repository.join(it).join(name));
        let folder = folders.find(|folder| folder.is_dir()).with_context(|| {
            let places = BUNDLED_FOLDERS.join(" or ");
            format!("there is no module `{name}` in {places}")
        })?;
        built.insert(name.to_owned(), build_module(folder)?);
    }
    Ok(built[name].clone())
}

fn build_command(toolchain: &Toolchain, package: &Package) -> Command {
    let mut flags = vec![format!("-Clink-arg=-zstack-size={STACK_BYTES}")];

    // Panics name their source file. The module's bytes must not depend on where that was.
    let fetched = [("registry/src", "registry"), ("git/checkouts", "git")]
        .map(|(folder, name)| Some((system::cargo_home()?.join(folder), name.to_owned())));
    for (folder, name) in fetched.iter().flatten().chain(&package.sources) {
        flags.push(format!("--remap-path-prefix={}={name}", folder.display()));
    }

    let mut command = toolchain.cargo(flags);
    command
        .args(["rustc", "--lib", "--crate-type", "cdylib", "--release"])
        .args(["--quiet", "--target", TARGET, "--target-dir"])
        .arg(&package.output)
        .envs(PROFILE.map(|(name, value)| (format!("CARGO_PROFILE_RELEASE_{name}"), value)))
        .current_dir(&package.folder);
    command
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cargos_list_of_inputs_may_have_spaces_in_its_paths() {
        let inputs = read_inputs("/my\\ game/a.wasm: /my\\ game/src/lib.rs /names.txt\n");

        assert_eq!(
            inputs,
            ["/my game/src/lib.rs", "/names.txt"].map(PathBuf::from)
        );
    }
}
