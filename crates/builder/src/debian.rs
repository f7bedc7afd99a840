//! A WebAssembly toolchain from Debian's own packages, for machines that cannot reach rustup.
//!
//! Debian ships a recent compiler and the standard library's source, but no build of it for
//! WebAssembly. We build it once for each compiler and keep it in the user's cache folder.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use xxhash_rust::xxh3::xxh3_64;

use crate::system;
use crate::toolchain::{TARGET, Toolchain};

const RUSTC: &str = "/usr/bin/rustc";
const CARGO: &str = "/usr/bin/cargo";
const LIBRARY_SOURCE: &str = "/usr/lib/rustlib/src/rust/library";
const LINKER: &str = "/usr/bin/wasm-ld-22";

pub(crate) fn is_this_system() -> bool {
    fs::read_to_string("/etc/os-release").is_ok_and(|it| it.lines().any(|line| line == "ID=debian"))
}

/// `usual_sysroot` is that of the `rustc` on the path, whose linker saves installing another.
pub(crate) fn toolchain(usual_sysroot: &Path) -> Result<Toolchain> {
    let cache = system::cache_folder()?;
    let _lock = system::lock(&cache)?;

    let linker = bundled_linker(usual_sysroot).unwrap_or_else(|| LINKER.into());
    install_missing(&[
        (
            Path::new(LIBRARY_SOURCE),
            "rustc-web cargo-web rust-web-src",
        ),
        (Path::new(CARGO), "cargo-web"),
        (&linker, "lld-22"),
    ])?;

    let mut toolchain = Toolchain {
        cargo: CARGO.into(),
        rustc: RUSTC.into(),
        linker,
        flags: Vec::new(),
    };
    let version = system::run(Command::new(RUSTC).arg("-vV"))?;
    let sysroot = cache.join(format!("sysroot-{:016x}", xxh3_64(version.as_bytes())));
    if !sysroot.is_dir() {
        eprintln!("Building Rust's standard library for WebAssembly. This happens only once.");
        build_sysroot(&toolchain, &cache.join("scratch"), &sysroot)
            .context("cannot build the standard library for WebAssembly")?;
    }

    // Debian's Cargo can fetch nothing from Git, since the system's libgit2 is older than it expects.
    toolchain.cargo = "cargo".into();
    toolchain.flags = vec![format!("--sysroot={}", sysroot.display())];
    Ok(toolchain)
}

fn bundled_linker(sysroot: &Path) -> Option<PathBuf> {
    let targets = fs::read_dir(sysroot.join("lib/rustlib")).ok()?;
    let mut linkers = targets.flatten().map(|it| it.path().join("bin/rust-lld"));
    linkers.find(|linker| linker.is_file())
}

/// Installs the packages named beside each path that does not exist.
fn install_missing(needs: &[(&Path, &str)]) -> Result<()> {
    let missing = needs.iter().filter(|(path, _)| !path.exists());
    let packages: Vec<_> = missing.flat_map(|(_, names)| names.split(' ')).collect();
    if packages.is_empty() {
        return Ok(());
    }

    let names = packages.join(" ");
    eprintln!("Installing {names}, to build modules with.");
    let install = ["install", "--yes", "--no-remove", "--no-install-recommends"];
    system::run(apt().arg("update"))
        .and_then(|_| system::run(apt().args(install).args(&packages)))
        .map(drop)
        .with_context(|| format!("to build modules, run: sudo apt-get install {names}"))
}

/// `apt-get`, which waits if another program has its lock.
fn apt() -> Command {
    let mut command = Command::new("sh");
    command.args(["-c", include_str!("apt-get.sh"), "apt-get"]);
    command
}

/// Builds an empty crate along with `std`, and keeps the latter. The sysroot appears by a rename,
/// so one that exists is whole.
fn build_sysroot(toolchain: &Toolchain, scratch: &Path, sysroot: &Path) -> Result<()> {
    const MANIFEST: &str = r#"
        package = { name = "empty", edition = "2024" }
        lib = { path = "empty.rs" }
        profile = { release = { panic = "abort" } }
        workspace = {}
    "#;

    if scratch.exists() {
        fs::remove_dir_all(scratch)?;
    }
    let libraries = scratch.join(format!("sysroot/lib/rustlib/{TARGET}/lib"));
    fs::create_dir_all(&libraries)?;
    fs::write(scratch.join("Cargo.toml"), MANIFEST)?;
    fs::write(scratch.join("empty.rs"), "")?;

    let flags = vec![
        "-Cembed-bitcode=yes".to_owned(),
        format!("--remap-path-prefix={LIBRARY_SOURCE}=library"),
    ];
    let vendored = format!("source.vendored.directory='{LIBRARY_SOURCE}/vendor'");
    system::run(
        (toolchain.cargo(flags))
            .args(["build", "--release", "--offline", "--target", TARGET])
            .args(["--target-dir", "target", "-Zbuild-std=std,panic_abort"])
            .env("CARGO_BUILD_BUILD_DIR", "target")
            .args(["--config", "source.crates-io.replace-with='vendored'"])
            .args(["--config", &vendored])
            .env("RUSTC_BOOTSTRAP", "1")
            .current_dir(scratch),
    )?;

    for built in fs::read_dir(scratch.join(format!("target/{TARGET}/release/deps")))? {
        let built = built?;
        fs::rename(built.path(), libraries.join(built.file_name()))?;
    }
    fs::rename(scratch.join("sysroot"), sysroot)?;
    Ok(fs::remove_dir_all(scratch)?)
}

#[cfg(unix)]
#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    /// Runs an `apt-get` that fails once with this error.
    fn after(error: &str) -> Result<String> {
        let folder = tempfile::tempdir()?;
        let program = folder.path().join("apt-get");
        let script = format!(
            "#!/bin/sh\nif mkdir \"$0.ran\"; then echo '{error}' >&2; exit 100; fi\necho \"$@\""
        );
        fs::write(&program, script)?;
        fs::set_permissions(&program, fs::Permissions::from_mode(0o755))?;
        let path = format!("{}:/usr/bin:/bin", folder.path().display());
        system::run(apt().env("PATH", path).arg("--version"))
    }

    #[test]
    fn an_install_waits_for_another_programs_lock_and_for_nothing_else() {
        assert_eq!(after("E: Could not get lock").unwrap(), "--version");
        let failure = after("E: Unable to locate package").unwrap_err();
        assert!(failure.to_string().contains("Unable to locate"));
    }
}
