//! Finds a Rust compiler that has a standard library for WebAssembly.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};

use crate::{debian, system};

pub(crate) const TARGET: &str = "wasm32-unknown-unknown";

pub(crate) struct Toolchain {
    pub(crate) cargo: PathBuf,
    pub(crate) rustc: PathBuf,
    /// The compiler puts its own on the path when it links.
    pub(crate) linker: PathBuf,
    /// What the compiler must be told before it can build for [`TARGET`].
    pub(crate) flags: Vec<String>,
}

impl Toolchain {
    /// Asks in `folder`, because a `rust-toolchain.toml` there decides what `rustc` means.
    pub(crate) fn find(folder: &Path) -> Result<Self> {
        let mut ask = Command::new("rustc");
        let sysroot = system::run(ask.args(["--print", "sysroot"]).current_dir(folder))?;
        let sysroot = Path::new(&sysroot);

        if !sysroot.join("lib/rustlib").join(TARGET).is_dir() {
            if debian::is_this_system() {
                return debian::toolchain(sysroot);
            }
            let mut add = Command::new("rustup");
            add.args(["target", "add", TARGET]).current_dir(folder);
            system::install("Rust's WebAssembly target", &mut add)
                .with_context(|| format!("Rust needs its {TARGET} target to build modules"))?;
        }
        Ok(Self {
            cargo: "cargo".into(),
            rustc: "rustc".into(),
            linker: "rust-lld".into(),
            flags: Vec::new(),
        })
    }

    /// Cargo, with exactly our flags: those in the caller's environment are meant for native code.
    pub(crate) fn cargo(&self, mut flags: Vec<String>) -> Command {
        flags.extend_from_slice(&self.flags);
        let mut command = Command::new(&self.cargo);
        command
            .env("RUSTC", &self.rustc)
            .env("CARGO_ENCODED_RUSTFLAGS", flags.join("\x1f"));
        command
    }
}
