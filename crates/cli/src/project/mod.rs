//! A studio's project: the folder that `reprise new` makes and `reprise dev` runs.
//!
//! All that the binary keeps there is under `.reprise/`: the local cluster, which Git ignores, and
//! the SDK that goes with this release, which is committed so that Cargo or `tsc` alone can check a clone.

mod dev;
pub(crate) mod local;
mod new;
mod sources;
mod test;
mod test_outside;
mod test_worlds;

use std::fs;
use std::path::Path;
use std::sync::{Arc, LazyLock};

use anyhow::{Context, Result};
use reprise_builder::typescript;
use reprise_sandbox::{Compilation, HostFault, Runtime};

pub(crate) use self::dev::Dev;
pub(crate) use self::new::New;
pub(crate) use self::test::Test;

const SDK_FOLDER: &str = ".reprise/sdk";
/// Each file's path in this repository, and its text.
const RUST_SDK: &[(&str, &str)] = include!(concat!(env!("OUT_DIR"), "/sdk.rs"));

/// Gives a project this release's SDK, if it is one that uses the binary's own.
pub(crate) fn refresh_sdk(project: &Path) -> Result<()> {
    let (manifest, sdk) = match typescript::is_project(project) {
        true => ("tsconfig.json", typescript::SDK),
        false => ("Cargo.toml", RUST_SDK),
    };
    let manifest = fs::read_to_string(project.join(manifest));
    if !manifest.is_ok_and(|text| text.contains(SDK_FOLDER)) {
        return Ok(());
    }
    let folder = project.join(SDK_FOLDER);
    (sdk.iter()).try_for_each(|(path, text)| write_if_changed(&folder.join(path), text))
}

/// The runtime in which commands load modules. With only one, `dev` compiles TypeScript's engine once.
pub(crate) fn runtime() -> Result<Arc<Runtime>, HostFault> {
    static RUNTIME: LazyLock<Result<Arc<Runtime>, HostFault>> =
        LazyLock::new(|| Runtime::new(Compilation::Parallel));
    RUNTIME.clone()
}

/// Leaves a file that is already right alone, so as to cause no rebuild and wake no watcher.
pub(crate) fn write_if_changed(path: &Path, text: &str) -> Result<()> {
    if fs::read_to_string(path).is_ok_and(|old| old == text) {
        return Ok(());
    }
    let written = path.parent().map_or(Ok(()), fs::create_dir_all);
    let written = written.and_then(|()| fs::write(path, text));
    written.with_context(|| format!("cannot write {}", path.display()))
}

/// A project's world is named after its folder.
fn name_of(project: &Path) -> Result<String> {
    let absolute = project
        .canonicalize()
        .or_else(|_| std::path::absolute(project))?;
    let name = absolute.file_name().unwrap_or_default().to_string_lossy();
    crate::api::path_step(&name)
        .map_err(|advice| anyhow::anyhow!("`{name}` cannot name a world: {advice}"))
}
