//! Restores and forks a world from its archive while it is played, and notes what the new one holds.
//!
//! Each restore is owed: it is run again until it succeeds, however many faults cut it short.

use std::process::Command;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use reprise_types::Bytes;
use serde_json::Value as Json;
use witness::{FORGOTTEN_AT_ONCE, SHELVES};

use super::operator::Tools;
use super::{Seat, scribe, sleep_ms};
use crate::http::{Http, PATIENCE, Response, Target, packed_rows};
use crate::record::{Note, Restored, now};
use crate::watch::{Watch, fingerprint};

/// Some queries' fingerprints, and the newest deeds.
type Contents = (Vec<(Watch, u64)>, Vec<Bytes>);

struct Restorer<'a> {
    seat: Seat,
    tools: &'a Tools,
    /// Every position at which a status was taken, with the hash of the state there.
    marks: Vec<(u64, u128)>,
    names: u64,
}

pub(super) fn restore(seat: Seat, tools: &Tools) {
    let mut restorer = Restorer {
        seat,
        tools,
        marks: Vec::new(),
        names: 0,
    };
    let mut outcome = Ok(());
    while outcome.is_ok() && !restorer.seat.is_stopping() {
        restorer.seat.note_nothing_owed();
        restorer.take_marks();
        restorer.seat.note_nothing_owed();
        if !restorer.seat.is_stopping() {
            outcome = restorer.restore_one();
        }
    }
    let outcome = outcome.and_then(|()| restorer.note_reach());
    let problem = outcome.as_ref().err().map(|it| format!(": {it:#}"));
    let what = format!("the last restore{}", problem.unwrap_or_default());
    restorer.seat.finish(&what, outcome.is_ok());
}

impl Restorer<'_> {
    fn take_marks(&mut self) {
        let http = self.seat.http();
        for _ in 0..6 {
            sleep_ms(self.seat.random.random_range(0..1500));
            let status = http.status(self.seat.any_node());
            let serving = status.filter(|(_, is_serving)| *is_serving);
            (self.marks).extend(serving.map(|(it, _)| (it.position, it.hashes.0)));
        }
    }

    fn restore_one(&mut self) -> Result<()> {
        let place = match self.seat.random.random_range(0..3) {
            0 => self.marks.len(),
            1 => self.marks.len().saturating_sub(1),
            _ => self.seat.random.random_range(0..=self.marks.len()),
        };
        let wanted = self.marks.get(place).copied();

        let mut name = self.new_name();
        let (asked, said) = self.insist(|it| {
            let asked = now();
            let said = it.send(wanted, &name);
            // Only the last answer was lost, and with it what was restored.
            if (said.as_ref()).is_err_and(|error| error.to_string().contains("is live")) {
                it.delete(&name)?;
                name = it.new_name();
            }
            Ok((asked, said?))
        })?;

        let http = Http::new(&self.seat.target, &name, PATIENCE);
        let (prints, deeds) = self.insist(|it| it.read(&http).context("it is not at rest"))?;
        let number = |key| {
            said[key]
                .as_u64()
                .with_context(|| format!("it said {said}"))
        };
        self.seat.note(Note::Restored(Restored {
            asked,
            wanted,
            position: number("position")?,
            hash: u128::from_str_radix(said["hash"].as_str().unwrap_or_default(), 16)?,
            opened_at: number("opened_at")?,
            prints,
            deeds,
        }));
        if wanted.is_none() {
            self.trespass(&name);
        }
        self.delete(&name)
    }

    /// Has a guest query a fork, which is closed to players. It gives up if its node does not answer.
    fn trespass(&mut self, fork: &str) -> Option<()> {
        let node = self.seat.any_node();
        let guest = self.seat.http().ask_cluster("POST", node, "guest").done()?;
        let target = Target {
            token: guest["token"].as_str()?.into(),
            ..self.seat.target.clone()
        };
        let (http, sql) = (Http::new(&target, fork, PATIENCE), Watch::Purses(0).sql());
        let was_let_in = match http.post(node, "sql?freshness=local", sql.as_bytes()) {
            Response::Done(_) => true,
            Response::Nonsense(what) if what.starts_with("403") => false,
            _ => return None,
        };
        let what = format!("a query of the fork {fork}");
        self.seat.note(Note::Intruded { what, was_let_in });
        Some(())
    }

    fn new_name(&mut self) -> String {
        self.names += 1;
        format!("{}-restored-{}", self.seat.world, self.names)
    }

    fn note_reach(&mut self) -> Result<()> {
        let said = self.run(&["backups"])?;
        let stretches = said["backups"].as_array().context("it lists nothing")?;
        let is_whole = matches!(&stretches[..], [only] if only["from"] == "the beginning");
        self.seat.note(Note::Archived { is_whole });
        Ok(())
    }

    fn send(&mut self, wanted: Option<(u64, u128)>, name: &str) -> Result<Json> {
        let mut urls = self.seat.target.urls.clone();
        urls.rotate_left(self.seat.any_node());
        let (url, name) = (format!("--url={}", urls.join(",")), format!("--as={name}"));
        match wanted {
            Some((position, _)) => self.run(&["restore", &format!("--at={position}"), &url, &name]),
            None => self.run(&["fork", &url, &name]),
        }
    }

    fn run(&self, arguments: &[&str]) -> Result<Json> {
        let output = Command::new(&self.tools.binary)
            .args(arguments)
            .args(["--json", "--world", &self.seat.world])
            .args(["--archive", &self.tools.archive])
            .env("REPRISE_TOKEN", &self.seat.target.token)
            .output()?;
        let [said, problem] =
            [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
        ensure!(output.status.success(), "{said}{problem}");
        Ok(serde_json::from_str(&said)?)
    }

    fn read(&mut self, http: &Http) -> Option<Contents> {
        let node = self.seat.any_node();
        let is_empty = |table| scribe::is_empty(http, node, table);
        (is_empty("visitor") && is_empty("alarm")).then_some(())?;

        let rows = |sql: String| {
            let body = http.post(node, "sql", sql.as_bytes()).done()?;
            packed_rows(&body).ok().map(|(_, rows)| rows)
        };
        let prints = (0..SHELVES)
            .flat_map(|shelf| [Watch::Purses(shelf), Watch::Charms(shelf)])
            .map(|watch| Some((watch, fingerprint(rows(watch.sql())?))));
        let newest = format!("SELECT * FROM deed ORDER BY number DESC LIMIT {FORGOTTEN_AT_ONCE}");
        let mut deeds = rows(newest)?;
        deeds.reverse();
        Some((prints.collect::<Option<_>>()?, deeds))
    }

    fn delete(&mut self, name: &str) -> Result<()> {
        let http = self.seat.http();
        self.insist(|it| {
            http.delete_world(it.seat.any_node(), name);
            let listing = http.ask_cluster("GET", it.seat.any_node(), "worlds").done();
            let is_gone = |worlds: &Vec<Json>| worlds.iter().all(|it| it["name"] != name);
            let is_gone = listing.is_some_and(|it| it["worlds"].as_array().is_some_and(is_gone));
            is_gone.then_some(()).context("it cannot be deleted")
        })
    }

    fn insist<T>(&mut self, mut attempt: impl FnMut(&mut Self) -> Result<T>) -> Result<T> {
        loop {
            match attempt(self) {
                Err(error) if !self.seat.is_out_of_time() => {
                    self.seat.note(Note::Retried(format!("{error:#}")));
                    sleep_ms(300);
                }
                outcome => return outcome,
            }
        }
    }
}
