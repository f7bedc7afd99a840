//! Files that are too large for one request are still imported wholly or not at all.

use std::io::{Seek, Write};
use std::process::Stdio;

use serde_json::json;

use crate::backups::with_folder;
use crate::rig::{NODES, Operator, Stage, assert_says, output};

const ROWS: u64 = 90_000;

/// About 3.7 MB.
fn accounts() -> String {
    String::from_iter((0..ROWS).map(|id| format!("{{\"id\": {id}, \"balance\": {}}}\n", i64::MAX)))
}

fn count(stage: &Stage) -> serde_json::Value {
    stage.rows("SELECT COUNT(*) AS n FROM account")[0]["n"].take()
}

#[test]
fn a_large_import_that_is_cut_short_leaves_no_rows() {
    let (_folder, operator, mut stage) = with_folder("bank");
    let mut command = operator.command(&["import", "account"]);
    let mut importer = command.stdin(Stdio::piped()).spawn().unwrap();

    // A pipe holds little, so the command has had its answers to the first parts by the end of this.
    let input = importer.stdin.as_mut().unwrap();
    input.write_all(accounts().as_bytes()).unwrap();
    importer.kill().unwrap();
    importer.wait().unwrap();
    stage.kill_together(&NODES);
    stage.restart_all(&NODES);

    assert_eq!(count(&stage), json!(0));
}

#[test]
fn a_large_import_goes_in_whole_unless_its_last_row_is_bad() {
    let (_folder, operator, stage) = with_folder("bank");
    let mut file = tempfile::NamedTempFile::new().unwrap();
    let path = file.path().display().to_string();
    let import = ["import", "account", &path];

    writeln!(file, "{}{{\"id\": 1}}", accounts()).unwrap();
    assert_says(operator.reads(&import).unwrap_err(), "nothing was imported");
    assert_eq!(count(&stage), json!(0));

    file.as_file().set_len(0).unwrap();
    file.rewind().unwrap();
    write!(file, "{}", accounts()).unwrap();
    assert_eq!(operator.gets(&import)["rows"], ROWS);
    assert_eq!(count(&stage), json!(ROWS));
    stage.settle();
}

#[test]
fn an_import_that_its_nodes_have_no_memory_for_is_refused_whole_and_can_go_in_piecemeal() {
    let (operator, stage) = Operator::with_cluster("bank", &[], &["--memory-mb=32"]);
    let mut file = tempfile::NamedTempFile::new().unwrap();
    write!(file, "{}", accounts()).unwrap();
    let path = file.path().display().to_string();

    let refusal = operator.reads(&["import", "account", &path]);
    assert_says(refusal.unwrap_err(), "--piecemeal");
    assert_eq!(count(&stage), json!(0));

    let piecemeal = ["import", "account", &path, "--piecemeal"];
    assert_eq!(operator.gets(&piecemeal)["rows"], ROWS);
    assert_eq!(count(&stage), json!(ROWS));

    writeln!(file, "{{\"id\": 1}}").unwrap();
    let refusal = operator.reads(&piecemeal).unwrap_err();
    assert_says(refusal, "rows were imported: line ");
}

#[test]
fn another_worlds_export_fills_an_empty_table_piecemeal_and_overwrites_nothing() {
    let stage = Stage::start("bank", &["bank", "source"], &[]);
    let file = tempfile::NamedTempFile::new().unwrap();
    let reprise = |words: &str| output(stage.command().args(words.split('|')));
    let import = |world: &str| {
        reprise(&format!(
            "import|account|{}|--piecemeal|--world={world}",
            file.path().display()
        ))
    };
    let some = String::from_iter(accounts().split_inclusive('\n').take(30_000));
    std::fs::write(&file, some).unwrap();
    import("source").unwrap();
    std::fs::write(&file, reprise("export|account|--world=source").unwrap()).unwrap();

    assert_says(import("bank").unwrap(), "30000 added");

    reprise("sql|DELETE FROM account WHERE id = 29999|--world=bank").unwrap();
    assert_says(import("bank").unwrap_err(), "row_changed");
    stage.settle();
}
