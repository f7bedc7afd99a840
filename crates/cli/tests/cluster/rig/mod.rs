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
mod scene;
mod seaweed;
mod shared_builds;
mod slow_road;
mod socket;
mod stage;

use std::path::{Path, PathBuf};
use std::process::Command;

pub(crate) use browser::{browse, perform};
pub(crate) use crowd::Crowd;
pub(crate) use narrow_link::NarrowLink;
pub(crate) use newcomer::Newcomer;
pub(crate) use operator::Operator;
pub(crate) use player::{Player, finish};
pub(crate) use s3::S3;
pub(crate) use scene::{PATIENCE, final_answer, find, json_lines, wait_until};
pub(crate) use seaweed::Seaweed;
pub(crate) use shared_builds::built_once;
pub(crate) use slow_road::{
    delayed_request, held_request, interrupted_request, read_status, send_raw,
};
pub(crate) use socket::{Socket, connect_from};
pub(crate) use stage::{NODES, Stage, others};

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
        false if output.status.code().is_none() && output.stderr.is_empty() => {
            Err(output.status.to_string())
        }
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
