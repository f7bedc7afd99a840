//! A command for all worlds like a pattern, when one of those goes after it has been listed.

use std::process::Command;
use std::sync::{Arc, Mutex};

use crate::in_doubt::pretend;
use crate::rig::{assert_says, output};

const WORLDS: &str = r#"{"worlds":[
    {"name":"vale--1","nonce":"0000000000000001","match":{"template":"vale"}},
    {"name":"vale--2","nonce":"0000000000000002","match":{"template":"vale"}},
    {"name":"vale--3","nonce":"0000000000000003","match":{"template":"vale"}},
    {"name":"vale-eu","nonce":"0000000000000004"}]}"#;
const FINE: &str = r#"{"position":7,"steps":[],"tables":[{"name":"account","columns":{}}]}"#;
const NEW: &str = r#"{"position":7,"steps":[],"is_new":true}"#;
const GONE: &str = r#"{"error":{"code":"unknown_world","message":"it is gone"}}"#;

/// Runs a command while a world goes, just before the first request for it that has these words. Returns what the
/// command says, and whether it has made a world.
fn run_as_world_goes(
    command: &[&str],
    world: &'static str,
    words: &'static str,
) -> (Result<String, String>, bool) {
    let state = Arc::new(Mutex::new((false, false)));
    let shared = state.clone();
    let url = pretend(move |head| {
        let (is_gone, is_made) = &mut *shared.lock().unwrap();
        let is_for_it = head.contains(&format!("/v1/worlds/{world}/"));
        *is_gone |= is_for_it && head.contains(words);
        *is_made |= is_for_it && head.starts_with("PUT");
        let has_nonce = head.contains("00000000000000");
        match is_for_it && *is_gone {
            true if !has_nonce && (*is_made || head.contains("/publish")) => (200, NEW),
            true => (404, GONE),
            false if head.starts_with("GET /v1/worlds ") => (200, WORLDS),
            false => (200, FINE),
        }
    });
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "{}\n").unwrap();
    let mut reprise = Command::new(env!("CARGO_BIN_EXE_reprise"));
    reprise.args(command).arg(file.path());
    let said = output(reprise.args(["--world=vale*", "--url", &url]));
    let is_made = state.lock().unwrap().1;
    (said, is_made)
}

const PUBLISH: &[&str] = &["publish", "--soak=0", "--stages=1"];

#[test]
fn a_publish_passes_over_a_match_that_expires_meanwhile() {
    for words in ["until=planned", "until=begun", "/schema"] {
        let (said, is_made) = run_as_world_goes(PUBLISH, "vale--2", words);

        assert!(!is_made);
        assert_says(said.unwrap(), "published to vale-eu");
    }
}

#[test]
fn a_publish_stops_at_any_other_world_that_has_gone_and_does_not_bring_it_back() {
    let (said, is_made) = run_as_world_goes(PUBLISH, "vale-eu", "until=planned");

    assert!(!is_made);
    assert_says(said.unwrap_err(), "cannot publish to vale-eu");
}

#[test]
fn an_import_passes_over_a_match_that_expires_meanwhile() {
    for words in ["/status", "/import"] {
        let (said, _) = run_as_world_goes(&["import", "account"], "vale--2", words);

        assert_says(said.unwrap(), "account of vale-eu");
    }
}
