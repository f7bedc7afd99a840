//! Compiles a module's folder to the WebAssembly that a world runs.
//!
//! A module is an ordinary Rust library. The target, the profile and the linker's flags are all
//! chosen here, so its `Cargo.toml` needs nothing but the SDK. Or it is in TypeScript, and is bundled.

mod debian;
mod lines;
mod package;
#[cfg(feature = "predicted")]
pub mod predicted;
mod system;
mod toolchain;
#[cfg(feature = "typescript")]
pub mod typescript;
mod wrapper;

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
const PROFILE: [(&str, &str); 5] = [
    ("OPT_LEVEL", "3"),
    ("PANIC", "abort"),
    ("OVERFLOW_CHECKS", "true"),
    ("DEBUG", "line-tables-only"),
    ("STRIP", "none"),
];

/// Where this repository keeps its modules.
const BUNDLED_FOLDERS: [&str; 2] = ["examples", "tests/modules"];

/// How hard the compiler works on a module in Rust.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Profile {
    /// The whole module is optimised as one, on one core.
    Release,
    /// Its parts are optimised separately, on every core, and only those that have changed.
    Quick,
}

impl Profile {
    fn settings(self) -> impl Iterator<Item = (&'static str, &'static str)> {
        let own = match self {
            Self::Release => [
                ("LTO", "fat"),
                ("CODEGEN_UNITS", "1"),
                ("INCREMENTAL", "false"),
            ],
            Self::Quick => [
                ("LTO", "off"),
                ("CODEGEN_UNITS", "256"),
                ("INCREMENTAL", "true"),
            ],
        };
        PROFILE.into_iter().chain(own)
    }
}

/// A module that has been built.
pub struct Built {
    /// What is published.
    pub wasm: Vec<u8>,
    /// The files that the compiler read, wherever they are, apart from installed packages.
    pub inputs: Vec<PathBuf>,
}

/// Builds the module in `folder`, first installing what that needs. An error carries the compiler's
/// messages.
pub fn build(folder: &Path, profile: Profile) -> Result<Built> {
    #[cfg(feature = "typescript")]
    if typescript::is_project(folder) {
        return typescript::build(folder);
    }
    build_package(folder, profile)
}

/// The same, for its WebAssembly alone.
pub fn build_module(folder: impl AsRef<Path>) -> Result<Vec<u8>> {
    Ok(build(folder.as_ref(), Profile::Release)?.wasm)
}

fn build_package(folder: &Path, profile: Profile) -> Result<Built> {
    let mut package = Package::read(folder)?;
    if profile == Profile::Quick {
        package.output.set_extension("quick");
    }
    let mut built = compile(&package, profile, |_| ())?;
    built.wasm = lines::strip_to_lines(&built.wasm, &package)?;
    Ok(built)
}

/// Gives the module as the linker left it. `adjust` may add to Cargo's command.
fn compile(
    package: &Package,
    profile: Profile,
    adjust: impl FnOnce(&mut Command),
) -> Result<Built> {
    let toolchain = Toolchain::find(&package.folder)?;

    // Cargo's own lock is released before we have read what it built.
    let _lock = system::lock(&package.output)?;
    let wrapper = wrapper::find(&toolchain, package)?;
    let mut command = build_command(&toolchain, &wrapper, package, profile);
    adjust(&mut command);
    system::run(&mut command)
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

fn build_command(
    toolchain: &Toolchain,
    wrapper: &Path,
    package: &Package,
    profile: Profile,
) -> Command {
    let mut flags = vec![
        format!("-Clinker={}", wrapper.display()),
        format!("-Clink-arg=-zstack-size={STACK_BYTES}"),
    ];

    // Panics name their source file. The module's bytes must not depend on where that was.
    let fetched = [("registry/src", "registry"), ("git/checkouts", "git")]
        .map(|(folder, name)| Some((system::cargo_home()?.join(folder), name.to_owned())));
    for (folder, name) in fetched.iter().flatten() {
        flags.push(format!("--remap-path-prefix={}={name}", folder.display()));
    }

    let mut command = toolchain.cargo(flags);
    command
        .args(["rustc", "--lib", "--crate-type", "cdylib", "--release"])
        .args(["--quiet", "--target", TARGET, "--target-dir"])
        .arg(&package.output)
        .env("RUSTC_WRAPPER", wrapper)
        .env("RUSTC_WORKSPACE_WRAPPER", "")
        .env("REPRISE_LINKER", &toolchain.linker)
        // A folder that the user shares between checkouts would let Cargo take another's build for this one's.
        .env("CARGO_BUILD_BUILD_DIR", &package.output)
        .envs(
            profile
                .settings()
                .map(|(name, value)| (format!("CARGO_PROFILE_RELEASE_{name}"), value)),
        )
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
