//! Running one of the stories in `tests/browser`, which drive Chromium.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};

use super::repository;

/// Each line that the story prints is something that it wants done to the cluster before it goes on.
pub(crate) fn browse(story: &str, arguments: &[&str], grant: impl FnMut(&str)) {
    perform(&format!("tests/browser/{story}"), arguments, grant);
}

/// The same for a script anywhere in the repository.
pub(crate) fn perform(script: &str, arguments: &[&str], mut grant: impl FnMut(&str)) {
    let mut node = Command::new("node");
    node.arg(repository(script)).args(arguments);
    let mut story = (node.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()).unwrap();
    let mut done = story.stdin.take().unwrap();
    for wish in BufReader::new(story.stdout.take().unwrap()).lines() {
        grant(&wish.unwrap());
        writeln!(done, "done").unwrap();
    }
    assert!(story.wait().unwrap().success());
}
