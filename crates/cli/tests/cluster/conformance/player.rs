//! A story's side of one client: giving it commands, and keeping what it reports.

use std::collections::BTreeSet;
use std::io::{self, BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::time::Instant;
use std::{env, thread};

use tempfile::TempDir;

use super::{builds, rust_player};
use crate::rig::{PATIENCE, Stage, find, wait_until};

/// The codes of refusals that a busy machine can cause at any moment.
const PASSING: [&str; 3] = ["throttled", "overloaded", "unavailable"];

const CPP: &str = "C++";

pub(super) struct Player {
    pub(super) name: &'static str,
    commands: Box<dyn Write + Send>,
    lines: Receiver<String>,
    /// With a folder for its settings, such as whom it trusts.
    process: Option<(Child, TempDir)>,
    /// What its callbacks have printed.
    pub(super) reports: Vec<String>,
    /// The pieces that it would hold if it went by its callbacks alone.
    mirror: BTreeSet<String>,
}

impl Player {
    /// One for each client, not yet connected.
    pub(super) fn all() -> Vec<Self> {
        let mut players = vec![
            Self::in_rust(),
            Self::in_typescript(),
            Self::in_csharp(),
            Self::in_cpp(),
        ];
        if let Some(line) = env::var_os("CONFORMANCE_PLAYER") {
            let mut command = Command::new("sh");
            command.arg("-c").arg(line);
            players.push(Self::spawn("another client", command));
        }
        players
    }

    /// One for each client, connected as guests to one node, and watching these queries.
    pub(super) fn all_at(stage: &Stage, node: usize, queries: &str) -> Vec<Self> {
        let mut players = Self::all();
        (players.iter_mut()).for_each(|player| player.join(stage, &stage.urls[node], queries));
        players
    }

    pub(super) fn join(&mut self, stage: &Stage, urls: &str, queries: &str) {
        self.ask(&format!("connect {urls} {} - usual", stage.world()));
        self.ask(&format!("view {queries}"));
    }

    pub(super) fn in_typescript() -> Self {
        Self::spawn("TypeScript", builds::typescript_player())
    }

    pub(super) fn in_csharp() -> Self {
        Self::spawn("C#", builds::csharp_player())
    }

    pub(super) fn in_cpp() -> Self {
        Self::spawn(CPP, builds::cpp_player())
    }

    pub(super) fn in_rust() -> Self {
        let (input, commands) = io::pipe().unwrap();
        let (say, lines) = mpsc::channel();
        thread::spawn(move || rust_player::play(BufReader::new(input), say));
        Self::new("Rust", Box::new(commands), lines)
    }

    fn spawn(name: &'static str, mut command: Command) -> Self {
        let settings = TempDir::new().unwrap();
        command.env("XDG_CONFIG_HOME", settings.path());
        let spawned = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut process = spawned.expect("`./x test` installs what the players need");
        let output = BufReader::new(process.stdout.take().unwrap());
        let (say, lines) = mpsc::channel();
        thread::spawn(move || {
            output
                .lines()
                .map_while(Result::ok)
                .try_for_each(|it| say.send(it))
        });

        let mut player = Self::new(name, Box::new(process.stdin.take().unwrap()), lines);
        player.process = Some((process, settings));
        player
    }

    fn new(name: &'static str, commands: Box<dyn Write + Send>, lines: Receiver<String>) -> Self {
        Self {
            name,
            commands,
            lines,
            process: None,
            reports: Vec::new(),
            mirror: BTreeSet::new(),
        }
    }

    /// Gives a command without waiting for its answer.
    pub(super) fn tell(&mut self, command: &str) {
        writeln!(self.commands, "{command}").unwrap();
    }

    /// The answer to the oldest command that has had none.
    #[track_caller]
    pub(super) fn answer(&mut self) -> String {
        let began = Instant::now();
        loop {
            if let Some(answer) = self.read_line() {
                return answer;
            }
            assert!(began.elapsed() < PATIENCE, "{} never answered", self.name);
        }
    }

    /// The first answer to a command that is not a passing refusal.
    #[track_caller]
    pub(super) fn attempt(&mut self, command: &str) -> String {
        let mut answer = String::new();
        wait_until(&format!("{} to `{command}`", self.name), || {
            self.tell(command);
            answer = self.answer();
            let is_refusal = answer.starts_with("error") && !answer.starts_with("error unknown ");
            !(is_refusal && PASSING.iter().any(|code| answer.ends_with(code)))
        });
        answer
    }

    /// The result of a command that should succeed.
    #[track_caller]
    pub(super) fn ask(&mut self, command: &str) -> String {
        let answer = self.attempt(command);
        let result = answer.strip_prefix("ok");
        let result = result.unwrap_or_else(|| panic!("{}: `{command}` gave {answer}", self.name));
        result.trim().to_owned()
    }

    #[track_caller]
    pub(super) fn expect(&mut self, command: &str, answer: &str) {
        assert_eq!(self.attempt(command), answer, "{}: `{command}`", self.name);
    }

    /// Waits until this many reports start so, and returns the rest of each.
    #[track_caller]
    pub(super) fn wait_for(&mut self, count: usize, start: &str) -> Vec<String> {
        let mut found = self.reported(start);
        while found.len() < count {
            assert_eq!(self.read_line(), None, "{} answered out of turn", self.name);
            found.extend(self.reports.last().and_then(|it| rest_of(it, start)));
        }
        found
    }

    pub(super) fn reported(&self, start: &str) -> Vec<String> {
        (self.reports.iter().filter_map(|it| rest_of(it, start))).collect()
    }

    /// Waits for the cache to hold these pieces, and checks that the callbacks have said as much.
    #[track_caller]
    pub(super) fn comes_to_hold(&mut self, pieces: &str) {
        wait_until(&format!("{} to hold {pieces}", self.name), || {
            self.ask("pieces") == pieces
        });
        // The Rust player's cache is read on one thread, and its callbacks run on another.
        let pieces: BTreeSet<_> = pieces.split_whitespace().map(str::to_owned).collect();
        while self.mirror != pieces {
            self.read_line();
        }
    }

    /// Keeps a report, or returns an answer.
    #[track_caller]
    fn read_line(&mut self) -> Option<String> {
        let line = self.lines.recv_timeout(PATIENCE);
        let line = line.unwrap_or_else(|why| panic!("{} said no more: {why}", self.name));
        let (before, after) = match line.split(' ').collect::<Vec<_>>()[..] {
            ["ok" | "error", ..] => return Some(line),
            ["insert", after] => (None, Some(after)),
            ["update", before, after] => (Some(before), Some(after)),
            ["delete", before] => (Some(before), None),
            _ => (None, None),
        };
        let was_held = before.is_none_or(|piece| self.mirror.remove(piece));
        let is_new = after.is_none_or(|piece| self.mirror.insert(piece.to_owned()));
        assert!(
            was_held && is_new,
            "{}: `{line}` does not follow",
            self.name
        );
        self.reports.push(line);
        None
    }
}

fn rest_of(report: &str, start: &str) -> Option<String> {
    Some(report.strip_prefix(start)?.trim().to_owned())
}

impl Drop for Player {
    fn drop(&mut self) {
        if thread::panicking() {
            let latest = &self.reports[self.reports.len().saturating_sub(12)..];
            eprintln!("--- {}, in the end, reported {latest:?}", self.name);
        }
        if let Some((process, _)) = &mut self.process {
            // Its sanitizer looks for leaks as it exits, which it does once its input ends.
            if self.name == CPP && !thread::panicking() {
                self.commands = Box::new(io::sink());
                let ended = find("the player to exit", || process.try_wait().unwrap());
                assert!(ended.success(), "{CPP} ended with {ended}");
            }
            _ = process.kill();
            _ = process.wait();
        }
    }
}
