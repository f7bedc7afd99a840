//! `reprise new`: a small game that works, to be made into a real one.

use std::fs;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde_json::json;

use super::{name_of, refresh_sdk, write_if_changed};
use crate::output::Output;

/// Gives each file its path in a project, and its text. Some have other names in the folder `template`,
/// where Cargo, npm and Git would take them for this repository's own.
macro_rules! template {
    ($($path:literal from $source:literal,)*) => {
        &[$(($path, include_str!(concat!("../../template/", $source)))),*]
    };
}

const PAGE: &[(&str, &str)] = template! {
    "web/index.html" from "web/index.html",
    "web/main.js" from "web/main.js",
};

const RUST: &[(&str, &str)] = template! {
    "Cargo.toml" from "manifest.toml",
    ".gitignore" from "ignored",
    "src/lib.rs" from "src/lib.rs",
    "tests/rules.rs" from "tests/rules.rs",
    // Cargo keeps the versions that this release was tested with, and drops what is not needed.
    "Cargo.lock" from "../../../Cargo.lock",
};

const TYPESCRIPT: &[(&str, &str)] = template! {
    "package.json" from "typescript/manifest.json",
    "tsconfig.json" from "typescript/compiler.json",
    ".gitignore" from "typescript/ignored",
    "src/index.ts" from "typescript/src/index.ts",
    "tests/rules.test.ts" from "typescript/tests/rules.test.ts",
};

#[derive(Clone, Copy, clap::ValueEnum)]
enum Language {
    /// The fastest. It needs Cargo
    Rust,
    /// It needs Node
    #[value(alias = "ts")]
    Typescript,
}

#[derive(clap::Args)]
#[command(after_help = "Examples:
  reprise new meadow
  reprise new meadow --language typescript")]
pub(crate) struct New {
    /// The folder to make, or an empty one. The game and its world are named after it
    #[arg(default_value = ".")]
    folder: PathBuf,
    /// The language of the game's rules
    #[arg(long, short, default_value = "rust")]
    language: Language,
}

impl New {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let (name, folder) = (name_of(&self.folder)?, self.folder.display());
        let is_word = name.starts_with(|letter: char| letter.is_ascii_alphabetic());
        ensure!(
            is_word,
            "`{name}` cannot name a package: start it with a letter"
        );
        let mut entries = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        let is_empty = entries.all(|entry| entry.file_name() == ".git");
        ensure!(
            is_empty,
            "{folder} is not empty; name a new folder, as in `reprise new meadow`"
        );

        let (files, rules) = match self.language {
            Language::Rust => (RUST, "src/lib.rs"),
            Language::Typescript => (TYPESCRIPT, "src/index.ts"),
        };
        for (path, text) in files.iter().chain(PAGE) {
            write_if_changed(&self.folder.join(path), &text.replace("GAME_NAME", &name))?;
        }
        refresh_sdk(&self.folder)?;
        output.show(&json!({"folder": self.folder, "world": name}), || {
            format!(
                "made {name}: its rules are in {rules} and its page is in web/. To play it:\n\n  \
                 cd {folder}\n  reprise dev"
            )
        })
    }
}
