//! What the tests share: a cluster, and the clients that reach it.

mod browser;
mod crowd;
pub(crate) mod files;
mod fleet;
mod narrow_link;
mod newcomer;
mod operator;
mod player;
mod s3;
mod sabotage;
mod seaweed;
mod slow_road;
mod socket;
mod stage;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

pub(crate) use browser::browse;
pub(crate) use crowd::{Crowd, Tallies};
pub(crate) use narrow_link::NarrowLink;
pub(crate) use newcomer::Newcomer;
pub(crate) use operator::Operator;
pub(crate) use player::{Player, finish};
pub(crate) use s3::S3;
pub(crate) use seaweed::Seaweed;
pub(crate) use slow_road::{delayed_request, held_request, read_status, send_raw};
pub(crate) use socket::{Socket, connect_from};
pub(crate) use stage::{NODES, Stage, others};

/// Only a test that is going to fail waits this long.
pub(crate) const PATIENCE: Duration = Duration::from_secs(120);
const LOG_LINES_SHOWN: usize = 40;

/// A file of this repository.
pub(crate) fn repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../..")
        .join(path)
}

/// Runs a command that must succeed.
#[track_caller]
pub(crate) fn run(command: &mut Command) {
    output(command).unwrap_or_else(|complaint| panic!("{command:?}: {complaint}"));
}

/// Tries until `attempt` finds something.
#[track_caller]
pub(crate) fn find<T>(what: &str, attempt: impl FnMut() -> Option<T>) -> T {
    match reprise_harness::wait_for(what, PATIENCE, attempt) {
        Ok(found) => found,
        Err(error) => panic!("{error}"),
    }
}

#[track_caller]
pub(crate) fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    find(what, || holds().then_some(()));
}

#[track_caller]
pub(crate) fn assert_says(text: impl ToString, words: &str) {
    let text = text.to_string();
    assert!(text.contains(words), "`{words}` is not in: {text}");
}

/// What a command prints for a person, or its complaint.
pub(crate) fn output(command: &mut Command) -> Result<String, String> {
    let output = command.output().unwrap();
    let said = match output.status.success() {
        true => Ok(String::from_utf8(output.stdout).unwrap()),
        false => Err(String::from_utf8(output.stderr).unwrap()),
    };
    reprise_harness::note_for_wait(|| {
        format!("{:?}: {said:?}", Vec::from_iter(command.get_args()))
    });
    said
}

fn show_log(whose: &str, log: &str) {
    let lines: Vec<_> = log.lines().collect();
    let tail = &lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..];
    eprintln!("--- {whose}\n{}", tail.join("\n"));
}

/// What a command prints for a program.
#[track_caller]
pub(crate) fn json_lines(command: &mut Command) -> Vec<serde_json::Value> {
    let printed = output(command.arg("--json")).unwrap();
    let values = serde_json::Deserializer::from_str(&printed).into_iter();
    values.collect::<Result<_, _>>().unwrap()
}
