//! `reprise cluster rotate`: replaces the cluster's secret and admin token, in steps that stop no world.

use std::path::PathBuf;

use anyhow::Result;
use reprise_server::{Rotation, Secrets};
use serde_json::json;

use crate::output::Output;

#[derive(clap::Args)]
#[command(
    after_help = "After each step, give every node the file and restart the nodes one at a time.

Examples:
  reprise cluster rotate add secrets.json
  reprise cluster rotate switch secrets.json
  reprise cluster rotate finish secrets.json"
)]
pub(crate) struct Rotate {
    step: Step,
    /// The file from `reprise cluster secrets`
    file: PathBuf,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Step {
    /// Make up new secrets, which nodes accept but do not yet use
    Add,
    /// Use the new secrets, and still accept the old
    Switch,
    /// Forget the old secrets, and so end every token that they signed
    Finish,
}

impl Rotate {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let (step, then) = match self.step {
            Step::Add => (Rotation::Add, "then take the step `switch`"),
            Step::Switch => (
                Rotation::Switch,
                "then issue new administrators' tokens, let players return, and take the step `finish`",
            ),
            Step::Finish => (Rotation::Finish, "then the old secrets are worth nothing"),
        };
        let token = Secrets::rotate(&self.file, step)?.token;
        output.show(&json!({"token": token}), || {
            let advice = "give every node the file, and restart them one at a time";
            format!("# {advice};\n# {then}\nexport REPRISE_TOKEN={token}")
        })
    }
}
