//! What the C# client allocates for a change, since a game's frame waits for the collector.

use std::thread;

use super::builds::{csharp_program, generate};
use crate::rig::{Stage, output};

/// The object of one piece, on Mono.
const ROW_BYTES: u64 = 48;
const GOAL_BYTES: u64 = 32;

#[test]
fn a_change_costs_csharp_only_its_row_and_not_that_if_rows_are_reused() {
    let (stage, folder) = (Stage::alone("gamut"), tempfile::tempdir().unwrap());
    let piece = |tag| format!("('piece {tag}', NULL, {tag}, {0}, {0})", tag * 1_000_000);
    let pieces = Vec::from_iter((1..=250).map(piece)).join(", ");
    stage.rows(&format!(
        "INSERT INTO piece (name, slot, tag, zone, worth) VALUES {pieces}"
    ));
    let mut program = csharp_program("Garbage", &generate("csharp"), folder.path());
    program.arg(&stage.urls[0]);

    let watching = thread::spawn(move || output(&mut program));
    while !watching.is_finished() {
        stage.rows("UPDATE piece SET worth = worth + 1, zone = zone + 1 WHERE tag > 0");
    }

    let printed = watching.join().unwrap().unwrap();
    let bytes = Vec::from_iter(printed.lines().map(|it| it.parse::<u64>().unwrap()));
    assert_eq!(bytes.len(), 2, "{printed}");
    assert!(
        bytes[0] <= ROW_BYTES + GOAL_BYTES && bytes[1] <= GOAL_BYTES,
        "{bytes:?}"
    );
}
