//! Crowds of players of the bank on the TypeScript and C# clients, which are built from this checkout.

pub(super) mod notes;

use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use tempfile::TempDir;

use self::notes::{Note, Notes};
use crate::venue::Venue;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(super) enum Language {
    Rust,
    Typescript,
    Csharp,
}

/// The players of one client, built.
pub(super) struct Program {
    runtime: &'static str,
    folder: TempDir,
}

/// Who plays, and what they watch. Each calls twice a second, and moves one coin from its purse to its account.
pub(super) struct Cast<'a> {
    pub(super) nodes: &'a [String],
    pub(super) accounts: Range<u32>,
    /// A player's account is paid from the one whose number is greater by this.
    pub(super) purses: u32,
    /// How long they take to arrive.
    pub(super) arrival: Duration,
    /// So many watch each other's accounts. It is a power of two.
    pub(super) room: u32,
    /// The queries that all have besides.
    pub(super) scenery: &'a [String],
}

/// A process that plays until its input ends, and then lets its calls settle.
pub(super) struct Crowd {
    process: Child,
    lines: Receiver<String>,
}

impl Language {
    pub(super) const ALL: [Self; 3] = [Self::Rust, Self::Typescript, Self::Csharp];

    /// Mono checks a certificate's names and not its addresses, and routed hosts have no names.
    pub(super) fn can_use_tls(self) -> bool {
        self != Self::Csharp
    }

    /// There is none for Rust, whose players run in this process.
    pub(super) fn build(self) -> Result<Option<Program>> {
        let (folder, root) = (
            TempDir::new()?,
            Path::new(env!("CARGO_MANIFEST_DIR")).join(".."),
        );
        let source = root.join("bench/src/scenarios/other_clients");
        let built = folder.path().join("players");
        let built = built.display();
        let (runtime, status) = match self {
            Self::Rust => return Ok(None),
            Self::Typescript => (
                "node",
                Command::new(root.join("node_modules/.bin/esbuild"))
                    .arg(source.join("players.ts"))
                    .args(["--bundle", "--platform=node", "--log-level=error"])
                    .arg(format!("--outfile={built}"))
                    .status(),
            ),
            Self::Csharp => (
                "mono",
                Command::new("mcs")
                    .current_dir(root.join("sdk/csharp/src"))
                    .arg(source.join("Players.cs"))
                    .args(["-langversion:7", "-recurse:*.cs", &format!("-out:{built}")])
                    .status(),
            ),
        };
        let status = status.context("this scenario needs `npm ci` and Mono")?;
        ensure!(status.success(), "the {self:?} players do not build");
        Ok(Some(Program { runtime, folder }))
    }
}

impl Program {
    pub(super) fn start(&self, venue: &Venue, cast: &Cast<'_>) -> Result<Crowd> {
        let (accounts, arrival_ms) = (&cast.accounts, cast.arrival.as_millis() as u32);
        let numbers = [
            accounts.start,
            accounts.end,
            cast.purses,
            arrival_ms,
            cast.room,
        ];
        let mut process = Command::new(self.runtime)
            .arg(self.folder.path().join("players"))
            .args([&cast.nodes.join(","), &venue.world, &cast.scenery.join(";")])
            .args(numbers.map(|it| it.to_string()))
            .args(&venue.cluster.authority)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let output = BufReader::new(process.stdout.take().context("it has no output")?);
        let (sender, lines) = mpsc::channel();
        std::thread::spawn(move || {
            output
                .lines()
                .map_while(Result::ok)
                .try_for_each(|it| sender.send(it))
        });
        Ok(Crowd { process, lines })
    }
}

impl Crowd {
    /// What its players have written down since this was last called.
    pub(super) fn take_notes(&self) -> Result<Notes> {
        self.lines.try_iter().map(|it| parse(&it)).collect()
    }

    /// Ends its input, so that many can be settling at once.
    pub(super) fn stop(&mut self) {
        self.process.stdin.take();
    }

    /// Returns the rest of the notes.
    pub(super) fn finish(mut self) -> Result<Notes> {
        let status = self.process.wait()?;
        ensure!(status.success(), "a crowd of players ended with {status}");
        self.lines.iter().map(|it| parse(&it)).collect()
    }
}

fn parse(line: &str) -> Result<Note> {
    serde_json::from_str(line).with_context(|| format!("a crowd of players printed {line}"))
}
