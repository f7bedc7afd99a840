//! Compiles the module in a folder, with no need of the `reprise` binary.
//!
//! The first module on a machine may need a compiler and a standard library, so `./x test` does this while it is still
//! building that binary.

use anyhow::{Context, Result};

fn main() -> Result<()> {
    let folder = std::env::args_os().nth(1).context("name a folder")?;
    reprise_builder::build_module(folder).map(drop)
}
