//! The nemesis as the ledger's operator: the commands that it gives, each until it succeeds.

use std::io::Write;
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use serde_json::Value as Json;

use super::{Nemesis, others};
use crate::http::{Http, PATIENCE};
use crate::ledger::{ENTRIES, LEDGER, LEDGERS, Reading, Source};
use crate::limits::{PROGRESS, RECOVERY};
use crate::record::{Note, now};

/// What the ledger's operator works with.
pub(crate) struct Keeper {
    pub editions: Vec<Vec<u8>>,
    /// Held while the name changes hands, when nothing else may be published.
    pub name: Mutex<()>,
    binary: PathBuf,
    archive: String,
}

impl Keeper {
    pub(crate) fn new(binary: PathBuf, archive: String) -> Result<Arc<Self>> {
        let editions = LEDGERS.into_iter().map(reprise_builder::bundled_module);
        Ok(Arc::new(Self {
            editions: editions.collect::<Result<_>>()?,
            name: Mutex::new(()),
            binary,
            archive,
        }))
    }
}

impl Nemesis<'_> {
    /// Notes what the ledger, a fork and a restore hold, and returns whether it could.
    pub(super) fn audit(&mut self) -> Option<()> {
        let asked = now();
        let live = self.read(LEDGER, Source::Query, asked, None)?;
        let fork = format!("fork-{asked}");
        let said = self.insist("a fork", |it| it.run(&["fork", "--as", &fork]))?;
        self.read(&fork, Source::Fork, asked, said["position"].as_u64())?;
        self.delete(&fork)?;

        let status = self.insist("a status", Self::archived_status)?;
        let life = life_of(&status);
        let (at, restored) = (format!("--at={live}"), format!("restored-{asked}"));
        let restore = ["restore", &life, &at, "--as", &restored];
        self.insist("a restore", |it| it.run(&restore))?;
        self.read(&restored, Source::Restore, asked, Some(live))?;
        self.delete(&restored)
    }

    /// Returns the position of the reading, which for a copy is the one that it was taken `at`.
    fn read(&mut self, world: &str, source: Source, asked: u64, at: Option<u64>) -> Option<u64> {
        let http = Http::new(&self.nodes.target, world, PROGRESS);
        let mut reading = self.insist(&format!("{world} to be read"), |it| {
            let answer = http.post(it.any_node(), "sql", ENTRIES.as_bytes());
            Reading::of(&answer.done().context("no answer")?, asked, source)
        })?;
        reading.position = at.unwrap_or(reading.position);
        let position = reading.position;
        self.note(Note::Reading(reading));
        Some(position)
    }

    /// The ledger's status, from a node that knows the life in which it is archived.
    pub(super) fn archived_status(&mut self) -> Result<Json> {
        let http = Http::new(&self.nodes.target, LEDGER, PATIENCE);
        let status = http.get(self.any_node(), "status").done();
        (status.filter(|it| it["role"] == "primary" && it["archive"]["life"].is_string()))
            .context("the primary names no life")
    }

    pub(super) fn delete(&mut self, world: &str) -> Option<()> {
        self.insist(&format!("{world} to be deleted"), |it| {
            let said = it.run(&["world", "delete", world, "--yes"]);
            let listing = it.sound_node();
            let listing = it.worlds[0].ask_cluster("GET", listing, "worlds").done();
            let is_gone = |worlds: &Vec<Json>| worlds.iter().all(|it| it["name"] != world);
            let is_gone = listing.is_some_and(|it| it["worlds"].as_array().is_some_and(is_gone));
            ensure!(is_gone, "it is still listed, after {said:?}");
            Ok(())
        })
    }

    pub(super) fn publish(&mut self, keeper: &Keeper) {
        let http = Http::new(&self.nodes.target, LEDGER, PROGRESS);
        self.insist("a publish", |it| {
            let edition = &keeper.editions[it.random.random_range(0..LEDGERS.len())];
            let answer = http.post(it.sound_node(), "publish", edition);
            answer.done().context("it was not published")
        });
    }

    /// Requests that would ruin the next world of the name, with and without the nonce of this one.
    pub(super) fn send_late(&mut self, node: usize, nonce: Option<&str>) -> Result<Vec<TcpStream>> {
        let target = &self.nodes.target;
        let host = target.urls[node].trim_start_matches("http://");
        let pin = nonce.map(|it| format!("Reprise-Nonce: {it}\r\n"));
        let requests = [
            "DELETE /v1/worlds/ledger",
            "DELETE /v1/worlds/ledger?force=true",
            "POST /v1/worlds/ledger/import/entry?replace=true&allow_empty=true",
        ];
        let mut late = Vec::new();
        for request in requests {
            for pin in [pin.as_deref().unwrap_or_default(), ""] {
                let mut stream = TcpStream::connect(host)?;
                let head = format!("Host: {host}\r\nAuthorization: Bearer {}", target.token);
                let text =
                    format!("{request} HTTP/1.1\r\n{head}\r\n{pin}Content-Length: 0\r\n\r\n");
                stream.write_all(text.as_bytes())?;
                late.push(stream);
            }
        }
        Ok(late)
    }

    /// A `reprise` command, against the nodes that are sound.
    fn command(&mut self, arguments: &[&str]) -> Result<Command> {
        let (keeper, first) = (self.keeper()?, self.sound_node());
        let nodes = [first].into_iter().chain(others(first));
        let sound = nodes.filter(|it| self.nodes.is_sound(*it));
        let urls = Vec::from_iter(sound.map(|it| self.nodes.target.urls[it].as_str()));
        let mut command = Command::new(&keeper.binary);
        (command.args(arguments).arg("--json"))
            .env("REPRISE_URL", urls.join(","))
            .env("REPRISE_TOKEN", &self.nodes.target.token)
            .env("REPRISE_WORLD", LEDGER)
            .env("REPRISE_ARCHIVE", &keeper.archive);
        Ok(command)
    }

    /// Kills and restarts a node while a command runs, and returns whether that succeeded.
    pub(super) fn run_through_crash(&mut self, arguments: &[&str]) -> Result<bool> {
        let mut command = self.command(arguments)?;
        let process = (command.stdout(Stdio::null()).stderr(Stdio::piped())).spawn()?;
        let node = self.any_node();
        self.hold(0..250);
        self.nodes.kill(&[node])?;
        self.hold(0..500);
        self.nodes.revive(node)?;

        let (since, output) = (now(), process.wait_with_output()?);
        let problem = String::from_utf8_lossy(&output.stderr);
        let what = format!("`{}` to end ({problem}): {}", arguments[0], self.episode);
        self.nodes.recorder.awaited(what, since, true);
        Ok(output.status.success())
    }

    /// Returns the last thing that a command printed.
    pub(super) fn run(&mut self, arguments: &[&str]) -> Result<Json> {
        let output = self.command(arguments)?.output()?;
        let [said, problem] =
            [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
        ensure!(output.status.success(), "{said}{problem}");
        Ok(serde_json::from_str(said.lines().last().unwrap_or("null"))?)
    }

    /// Tries until it succeeds, which it owes within the time of a recovery.
    pub(super) fn insist<T>(
        &mut self,
        what: &str,
        mut attempt: impl FnMut(&mut Self) -> Result<T>,
    ) -> Option<T> {
        let since = now();
        let outcome = loop {
            match attempt(self) {
                Err(error) if Duration::from_micros(now() - since) < RECOVERY => {
                    self.note(Note::Retried(format!("{what}: {error:#}")));
                    self.hold(50..150);
                }
                outcome => break outcome,
            }
        };
        let problem = outcome.as_ref().err().map(|it| format!(" ({it:#})"));
        let what = format!("{what}{}: {}", problem.unwrap_or_default(), self.episode);
        self.nodes.recorder.awaited(what, since, outcome.is_ok());
        outcome.ok()
    }

    fn sound_node(&mut self) -> usize {
        let node = self.any_node();
        let mut nodes = [node].into_iter().chain(others(node));
        nodes.find(|it| self.nodes.is_sound(*it)).unwrap_or(node)
    }

    pub(super) fn keeper(&self) -> Result<Arc<Keeper>> {
        self.keeper.clone().context("there is no ledger")
    }

    pub(super) fn note(&mut self, note: Note) {
        self.nodes.recorder.note(note);
    }
}

/// The flag that names the life in which a status says that its world is archived.
pub(super) fn life_of(status: &Json) -> String {
    let life = status["archive"]["life"].as_str();
    format!("--life={}", life.unwrap_or_default())
}
