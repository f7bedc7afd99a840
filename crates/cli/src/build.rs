//! `reprise build`: a module's WebAssembly, made without a cluster.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::json;

use crate::output::Output;
use crate::publish::read_module;

#[derive(clap::Args)]
#[command(after_help = "Example:
  reprise build . --out meadow.wasm
  reprise publish meadow.wasm --world meadow")]
pub(crate) struct Build {
    /// The module's folder
    path: PathBuf,
    /// The `.wasm` file to write
    #[arg(long, short)]
    out: PathBuf,
}

impl Build {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let module = read_module(&self.path, output)?;
        let (file, bytes) = (self.out.display(), module.len());

        let written = self.out.parent().map_or(Ok(()), fs::create_dir_all);
        let written = written.and_then(|()| fs::write(&self.out, module));
        written.with_context(|| format!("cannot write {file}"))?;
        output.show(&json!({"file": self.out, "bytes": bytes}), || {
            format!("wrote {bytes} bytes to {file}")
        })
    }
}
