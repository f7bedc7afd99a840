//! Why a reducer is slow, in both languages. The page's story is in `tests/browser/flame-graph.js`.

use std::fs;

use reprise_builder::bundled_module;
use serde_json::{Value as Json, json};
use tempfile::TempDir;

use crate::rig::{Operator, assert_says, browse};

/// The share of the work that is in stacks with a frame that begins so, and then that import.
fn share(profile: &Json, frame: &str, import: &str) -> f64 {
    let stacks = || profile["stacks"].as_array().unwrap().iter();
    let work = |stack: &Json| stack["work_us"].as_f64().unwrap();
    let is_wanted = |stack: &&Json| {
        let frames = stack["frames"].to_string();
        frames.contains(&format!("\"{frame}")) && frames.ends_with(&format!("\"{import}\"]"))
    };
    stacks().filter(is_wanted).map(work).sum::<f64>() / stacks().map(work).sum::<f64>()
}

#[test]
fn a_flame_graph_names_the_costly_line_of_the_recorded_module_and_of_a_candidate() {
    let folder = TempDir::new().unwrap();
    let [archive, page, twin] = ["archive", "slow.html", "twin.wasm"]
        .map(|it| folder.path().join(it).display().to_string());
    fs::create_dir(&archive).unwrap();
    fs::write(&twin, bundled_module("bank/typescript").unwrap()).unwrap();
    let (operator, stage) = Operator::with_cluster("bank", &[("REPRISE_ARCHIVE", archive)], &[]);
    stage.run("open", json!({"first": 0, "count": 1000, "balance": 5}));
    stage.run("transfer", json!({"from": 1, "to": 2, "amount": 3}));
    stage.wait_for_archive();
    let draw = |more: &[&str]| operator.gets(&[&["replay", "--flame-graph", &page], more].concat());

    let candidate = draw(&["--module", &twin, "--expect-same"])["profile"].take();
    let transfers = draw(&["--reducer", "transfer"])["profile"].take();
    let recorded = draw(&[])["profile"].take();

    let calls = [&recorded, &candidate, &transfers].map(|it| it["calls"].clone());
    assert_eq!(calls, [2, 2, 1]);
    assert!(
        share(&recorded, "open (examples/bank/src/lib.rs:", "[insert]") > 0.8,
        "{recorded}"
    );
    assert!(
        share(&candidate, "run (src/index.ts:", "[insert]") > 0.4,
        "{candidate}"
    );
    assert!(
        share(&transfers, "transfer (", "[update]") > 0.3,
        "{transfers}"
    );
    let idle = operator
        .reads(&["replay", "--flame-graph", &page, "--reducer", "rob"])
        .unwrap_err();
    assert_says(idle, "no call of `rob` ran");
    let own = folder.path().join("index.html").display().to_string();
    fs::write(&own, "<p>The game").unwrap();
    assert_says(
        operator
            .reads(&["replay", "--flame-graph", &own])
            .unwrap_err(),
        "left alone",
    );
    assert_eq!(fs::read_to_string(own).unwrap(), "<p>The game");
    browse("flame-graph.js", &[&page], |wish| panic!("cannot {wish}"));
}
