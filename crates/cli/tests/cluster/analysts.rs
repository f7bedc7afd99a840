//! Analysts' tools find a world's tables and read them. `./x test` installs the tools.

use std::path::Path;
use std::process::Command;

use serde_json::json;

use crate::rig::{Stage, repository, run};

/// Also returns a node's host and port.
fn gamut() -> (Stage, String) {
    let stage = Stage::with("gamut");
    for tag in 1..=3 {
        stage.run("place", json!({"tag": tag, "zone": 1, "worth": tag * 10}));
    }
    stage.run("label", json!({"tag": 1, "text": "first"}));
    stage.settle();
    let address = stage.urls[1].replace("http://", "");
    (stage, address)
}

#[test]
fn sqlalchemy_and_pandas_reflect_and_query_a_world_through_each_driver() {
    let (stage, address) = gamut();
    let python = Path::new(env!("CARGO_TARGET_TMPDIR")).join("../tools/analysts/bin/python");

    for driver in ["psycopg", "psycopg2", "pg8000"] {
        let url = format!(
            "postgresql+{driver}://anyone:{}@{address}/gamut",
            stage.token
        );
        run(Command::new(&python)
            .arg(repository("tests/analysts/reflect.py"))
            .arg(url));
    }
}

#[test]
fn jdbc_reads_a_worlds_metadata() {
    let (stage, address) = gamut();

    run(Command::new("java")
        .args(["-cp", "/usr/share/java/postgresql.jar"])
        .arg(repository("tests/analysts/Metadata.java"))
        .arg(format!(
            "jdbc:postgresql://{address}/gamut?user=anyone&password={}",
            stage.token
        )));
}
