//! A studio's project: the folder that `reprise new` makes and `reprise dev` runs.
//!
//! All that the binary keeps there is under `.reprise/`: the local cluster, which Git ignores, and
//! the SDK that goes with this release, which is committed so that Cargo alone can build a clone.

mod dev;
pub(crate) mod local;
mod new;

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};

pub(crate) use self::dev::Dev;
pub(crate) use self::new::New;

const SDK_FOLDER: &str = ".reprise/sdk";
/// Each file's path in this repository, and its text.
const SDK: &[(&str, &str)] = include!(concat!(env!("OUT_DIR"), "/sdk.rs"));

/// Gives a project this release's SDK, if it is one that uses the binary's own.
pub(crate) fn refresh_sdk(project: &Path) -> Result<()> {
    let manifest = fs::read_to_string(project.join("Cargo.toml"));
    if !manifest.is_ok_and(|text| text.contains(SDK_FOLDER)) {
        return Ok(());
    }
    let folder = project.join(SDK_FOLDER);
    (SDK.iter()).try_for_each(|(path, text)| write_if_changed(&folder.join(path), text))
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
