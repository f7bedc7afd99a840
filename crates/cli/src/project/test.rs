//! `reprise test`: runs the tests of a module in TypeScript.

use std::env;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use reprise_builder::typescript;

use super::{refresh_sdk, test_worlds};

const NO_TESTS: &str = "there are no tests; put them in tests/NAME.test.ts";

#[derive(clap::Args)]
#[command(after_help = "Examples:
  reprise test
  reprise test --only walks")]
pub(crate) struct Test {
    /// The module's folder. Its tests are `tests/**/*.test.ts`
    #[arg(default_value = ".")]
    folder: PathBuf,
    /// Run only the tests whose names match this regular expression
    #[arg(long, value_name = "PATTERN")]
    only: Option<String>,
    /// Run the worlds of one process of tests, which starts this itself
    #[arg(long, hide = true)]
    serve: bool,
}

impl Test {
    pub(crate) fn run(self) -> Result<()> {
        if self.serve {
            return test_worlds::serve();
        }
        ensure!(
            typescript::is_project(&self.folder),
            "{} has no module in TypeScript; one in Rust is tested by `cargo test`",
            self.folder.display()
        );
        refresh_sdk(&self.folder)?;
        ensure!(self.folder.join("tests").is_dir(), NO_TESTS);
        let tests = typescript::bundle_tests(&self.folder)?;
        ensure!(!tests.files.is_empty(), NO_TESTS);

        let mut node = Command::new("node");
        node.args(["--enable-source-maps", "--test"])
            .args(self.only.map(|it| format!("--test-name-pattern={it}")))
            .args(&tests.files)
            .env("REPRISE_BIN", env::current_exe()?)
            .current_dir(&self.folder);
        let status = node.status().context("cannot run `node`")?;
        ensure!(status.success(), "some tests failed");
        Ok(())
    }
}
