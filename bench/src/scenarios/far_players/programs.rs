//! Starting a crowd of players on each client. The TypeScript and C# clients are built from this checkout.

use std::ops::Range;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use reprise_client::Config;
use tempfile::TempDir;

use super::notes::Notes;
use super::player::Player;
use super::{ARRIVAL, PURSES};
use crate::swarm::Swarm;
use crate::venue::Venue;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Language {
    Rust,
    Typescript,
    Csharp,
}

pub(super) struct Program {
    language: Language,
    folder: TempDir,
}

pub(super) enum Players {
    Here(Swarm<Player>),
    /// It plays until its input ends, lets its calls settle, and prints its notes.
    Process(Child),
}

impl Language {
    pub(super) const ALL: [Self; 3] = [Self::Rust, Self::Typescript, Self::Csharp];

    pub(super) fn prepare(self) -> Result<Program> {
        let (folder, root) = (
            TempDir::new()?,
            Path::new(env!("CARGO_MANIFEST_DIR")).join(".."),
        );
        let (source, built) = (
            root.join("bench/src/scenarios/far_players"),
            folder.path().join("players"),
        );
        let built = built.display();
        let status = match self {
            Self::Rust => None,
            Self::Typescript => Some(
                Command::new(root.join("node_modules/.bin/esbuild"))
                    .arg(source.join("players.ts"))
                    .args([
                        "--bundle",
                        "--platform=node",
                        "--log-level=error",
                        &format!("--outfile={built}"),
                    ])
                    .status(),
            ),
            Self::Csharp => Some(
                Command::new("mcs")
                    .current_dir(root.join("sdk/csharp/src"))
                    .arg(source.join("Players.cs"))
                    .args(["-langversion:7", "-recurse:*.cs", &format!("-out:{built}")])
                    .status(),
            ),
        };
        let status = status
            .transpose()
            .context("this scenario needs `npm ci` and Mono")?;
        ensure!(
            status.is_none_or(|it| it.success()),
            "the {self:?} players do not build"
        );
        Ok(Program {
            language: self,
            folder,
        })
    }
}

impl Program {
    /// They are given only the first node.
    pub(super) fn start(&self, venue: &Venue, accounts: Range<u32>, seed: u64) -> Result<Players> {
        let url = &venue.cluster.urls[0];
        let mut command = match self.language {
            Language::Rust => {
                let config = Config {
                    nodes: vec![url.clone()],
                    ..venue.guest()
                };
                let players = accounts.map(|it| Player::new(config.clone(), it, seed));
                return Ok(Players::Here(Swarm::start(venue, players)?));
            }
            Language::Typescript => Command::new("node"),
            Language::Csharp => Command::new("mono"),
        };
        let numbers = [
            accounts.start,
            accounts.end,
            PURSES,
            ARRIVAL.as_millis() as u32,
        ];
        (command
            .arg(self.folder.path().join("players"))
            .args([url, &venue.world]))
        .args(numbers.map(|it| it.to_string()))
        .args(&venue.cluster.authority);
        Ok(Players::Process(
            command
                .stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .spawn()?,
        ))
    }
}

impl Players {
    pub(super) fn finish(self) -> Result<Notes> {
        let output = match self {
            Self::Here(swarm) => return Ok(swarm.finish()?.concat()),
            Self::Process(child) => child.wait_with_output()?,
        };
        ensure!(
            output.status.success(),
            "a crowd of players ended with {}",
            output.status
        );
        Ok(serde_json::from_slice(&output.stdout)?)
    }
}
