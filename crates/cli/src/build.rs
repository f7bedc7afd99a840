//! `reprise build`: a module's WebAssembly, made without a cluster.

use std::fs;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use reprise_builder::Profile;
use serde_json::json;

use crate::output::Output;
use crate::project::runtime;
use crate::publish::read_module_as;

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
    /// Build as `dev` does: sooner, but calls cost a little more
    #[arg(long)]
    quick: bool,
}

impl Build {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        ensure!(
            may_be_replaced(&self.out),
            "{} is not a module, so it was left alone; name a `.wasm` file",
            self.out.display()
        );
        let profile = if self.quick {
            Profile::Quick
        } else {
            Profile::Release
        };
        let module = read_module_as(&self.path, profile, output)?;
        output
            .during("checking the module", || runtime()?.admit(&module))
            .context("no world would accept the module")?;
        let (file, bytes) = (self.out.display(), module.len());

        let written = self.out.parent().map_or(Ok(()), fs::create_dir_all);
        let written = written.and_then(|()| fs::write(&self.out, module));
        written.with_context(|| format!("cannot write {file}"))?;
        output.show(&json!({"file": self.out, "bytes": bytes}), || {
            format!("wrote {bytes} bytes to {file}")
        })
    }
}

/// Whether the path holds nothing that its owner could miss: no file, an empty one, or a module.
fn may_be_replaced(path: &Path) -> bool {
    const MAGIC: &[u8] = b"\0asm";
    let mut start = Vec::new();
    if path.is_file() {
        _ = fs::File::open(path).and_then(|it| it.take(MAGIC.len() as u64).read_to_end(&mut start));
    }
    start.is_empty() || start == MAGIC
}
