//! `reprise verify`: replays a stopped node's data folder, and says what is wrong with it.

use std::path::PathBuf;

use anyhow::Result;
use reprise_server::Verification;
use serde_json::json;

use crate::output::{Output, table};

#[derive(clap::Args)]
#[command(after_help = "Example:
  reprise verify --data /var/lib/reprise --world meadow")]
pub(crate) struct Verify {
    /// The node's data folder, which is only read
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The world to replay [default: all of them]
    #[arg(long, short)]
    world: Option<String>,
}

/// The problems have been shown, and only the exit code is left to give.
#[derive(Debug, thiserror::Error)]
#[error("the data folder is not sound")]
pub(crate) struct Unsound;

impl Verify {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let verify = || reprise_server::verify(&self.data, self.world.as_deref());
        let verification = output.during("replaying", verify)?;
        let problems = problems(&verification);
        let Verification { damage, worlds } = verification;
        let rows: Vec<_> = worlds.iter().map(|world| json!(world)).collect();

        let json = json!({"sound": problems.is_empty(), "damage": damage, "worlds": rows});
        output.show(&json, || {
            let table = table(&["world", "from", "agreed", "position", "hash"], &rows);
            match problems.is_empty() {
                true => format!("{table}\nnothing is damaged, and nothing differs"),
                false => format!("{table}\n{}", problems.join("\n")),
            }
        })?;
        problems.is_empty().then_some(()).ok_or(Unsound.into())
    }
}

fn problems(verification: &Verification) -> Vec<String> {
    let of_worlds = verification
        .worlds
        .iter()
        .flat_map(|it| (it.problems.iter()).map(|problem| format!("{}: {problem}", it.world)));
    verification
        .damage
        .iter()
        .cloned()
        .chain(of_worlds)
        .collect()
}
