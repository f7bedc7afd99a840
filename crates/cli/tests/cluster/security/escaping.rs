//! What a player writes cannot command an operator's terminal, or forge a line there.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::json;

use crate::rig::{Operator, Player, assert_says};

const HOSTILE: &str = "\x1b[2J\u{9b}2J\u{202e}\r\n     999 error forged";

#[track_caller]
fn assert_harmless(printed: &str) {
    assert_says(printed, r"\u001b[2J\u009b2J\u202e");
    assert!(
        !printed.contains(['\x1b', '\u{9b}', '\u{202e}', '\r']),
        "{printed:?}"
    );
    assert!(!printed.contains("\n     999"), "{printed:?}");
}

#[test]
fn every_command_escapes_what_a_player_wrote() {
    let archive = tempfile::tempdir().unwrap();
    let variables = [("REPRISE_ARCHIVE", archive.path().display().to_string())];
    let (operator, stage) = Operator::with_cluster("mischief", &variables, &[]);
    let player = Player::starting_at(&stage, 0);
    player.run::<()>("mutter", &(HOSTILE.to_owned(),));
    player.run::<u64>("write", &(HOSTILE.to_owned(),));
    stage.settle();
    stage.wait_for_archive();

    let notes = "SELECT * FROM note";
    for command in [
        &["logs"][..],
        &["sql", notes],
        &["export", "note"],
        &["history"],
    ] {
        assert_harmless(&operator.reads(command).unwrap());
        assert_harmless(&operator.reads(&[command, &["--json"]].concat()).unwrap());
    }
    let rows = operator.gets(&["sql", notes])["rows"].take();
    assert_eq!(
        rows,
        json!([{"id": 1, "text": HOSTILE}]),
        "a program gets it whole"
    );

    // Errors quote names, as a reducer's may quote a player.
    let quoting = operator.reads(&["sql", &format!("SELECT * FROM \"{HOSTILE}\"")]);
    assert_harmless(&quoting.unwrap_err());

    let mut subscribe = operator.command(&["subscribe", notes]);
    let mut watching = subscribe.stdout(Stdio::piped()).spawn().unwrap();
    let line = BufReader::new(watching.stdout.take().unwrap())
        .lines()
        .next();
    watching.kill().unwrap();
    watching.wait().unwrap();
    assert_harmless(&line.unwrap().unwrap());
}
