//! Compiles the program that wraps the compiler and the linker.
//!
//! The builder is also a library in projects' tests, so it has no program of its own to name.

#[cfg(test)]
#[expect(dead_code, reason = "it is here to be linted")]
mod program;

use std::env::consts::EXE_SUFFIX;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result};
use xxhash_rust::xxh3::xxh3_64;

use crate::package::Package;
use crate::system;
use crate::toolchain::Toolchain;

const SOURCE: &str = include_str!("program.rs");

/// Its path changes with its source, and is among the compiler's flags, so Cargo keeps nothing that another one built.
/// The package's output folder must be locked.
pub(crate) fn find(toolchain: &Toolchain, package: &Package) -> Result<PathBuf> {
    let name = format!("wrapper-{:016x}{EXE_SUFFIX}", xxh3_64(SOURCE.as_bytes()));
    let [wrapper, source, unfinished] =
        [&name, "wrapper.rs", &format!("new-{name}")].map(|it| package.output.join(it));
    if !wrapper.exists() {
        fs::write(&source, SOURCE)?;
        let mut rustc = Command::new(&toolchain.rustc);
        rustc.args(["--edition=2024", "-Cstrip=symbols", "-o"]);
        system::run(
            rustc
                .args([&unfinished, &source])
                .current_dir(&package.folder),
        )
        .context("cannot compile a program for this machine")?;
        fs::rename(unfinished, &wrapper)?;
    }
    Ok(wrapper)
}
