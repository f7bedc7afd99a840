//! `reprise new`: a small game that works, to be made into a real one.

use std::fs;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde_json::json;

use super::{name_of, refresh_sdk, write_if_changed};
use crate::output::Output;

/// Two have other names here, where Cargo and Git would take them for this repository's own.
const TEMPLATE: [(&str, &str); 7] = [
    ("Cargo.toml", include_str!("../../template/manifest.toml")),
    (".gitignore", include_str!("../../template/ignored")),
    ("src/lib.rs", include_str!("../../template/src/lib.rs")),
    (
        "tests/rules.rs",
        include_str!("../../template/tests/rules.rs"),
    ),
    (
        "web/index.html",
        include_str!("../../template/web/index.html"),
    ),
    ("web/main.js", include_str!("../../template/web/main.js")),
    // Cargo keeps the versions that this release was tested with, and drops what is not needed.
    ("Cargo.lock", include_str!("../../../../Cargo.lock")),
];

#[derive(clap::Args)]
#[command(after_help = "Example:
  reprise new meadow")]
pub(crate) struct New {
    /// The folder to make, or an empty one. The game and its world are named after it
    #[arg(default_value = ".")]
    folder: PathBuf,
}

impl New {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let (name, folder) = (name_of(&self.folder)?, self.folder.display());
        let is_word = name.starts_with(|letter: char| letter.is_ascii_alphabetic());
        ensure!(
            is_word,
            "`{name}` cannot name a Rust package: start it with a letter"
        );
        let mut entries = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        let is_empty = entries.all(|entry| entry.file_name() == ".git");
        ensure!(
            is_empty,
            "{folder} is not empty; name a new folder, as in `reprise new meadow`"
        );

        for (path, text) in TEMPLATE {
            write_if_changed(&self.folder.join(path), &text.replace("GAME_NAME", &name))?;
        }
        refresh_sdk(&self.folder)?;
        output.show(&json!({"folder": self.folder, "world": name}), || {
            format!(
                "made {name}: its rules are in src/lib.rs and its page is in web/. To play it:\n\n  \
                 cd {folder}\n  reprise dev"
            )
        })
    }
}
