//! `reprise completions`.

use std::io::{self, Write};

use anyhow::Result;
use clap_complete::Shell;

#[derive(clap::Args)]
#[command(after_help = "Examples:
  reprise completions bash > ~/.local/share/bash-completion/completions/reprise
  reprise completions fish > ~/.config/fish/completions/reprise.fish")]
pub(crate) struct Completions {
    /// The shell that will read them
    shell: Shell,
}

impl Completions {
    pub(crate) fn run(self, mut command: clap::Command) -> Result<()> {
        let mut script = Vec::new();
        clap_complete::generate(self.shell, &mut command, "reprise", &mut script);
        Ok(io::stdout().write_all(&script)?)
    }
}
