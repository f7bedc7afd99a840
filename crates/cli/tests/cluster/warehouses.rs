//! The SQL of a change feed, as DuckDB runs it.

use std::path::Path;
use std::process::Command;

use serde_json::json;
use tempfile::TempDir;

use crate::outside::{ship, trading_pair};
use crate::restore_plans::{flag, publish};
use crate::rig::{Stage, assert_says, json_lines, output, wait_until};

const COUNT: &str = "SELECT count(*) FROM reprise_change";

/// Runs statements in the database in that folder, and returns the first row of the last.
fn duckdb(folder: &TempDir, sql: &str) -> Result<String, String> {
    const SCRIPT: &str = "import duckdb; it = duckdb.connect('game.duckdb'); \
        it.execute('SET enable_progress_bar = false'); \
        print(*it.execute(open('input.sql').read()).fetchone())";
    let python = Path::new(env!("CARGO_TARGET_TMPDIR")).join("../tools/duckdb/bin/python");
    assert!(python.exists(), "`./x test` installs DuckDB");
    std::fs::write(folder.path().join("input.sql"), sql).unwrap();
    let answer = output(
        Command::new(python)
            .args(["-X", "utf8", "-c", SCRIPT])
            .current_dir(folder),
    );
    answer.map(|it| it.trim().to_owned())
}

fn changes(stage: &Stage, archive: &TempDir) -> Command {
    stage.wait_for_archive();
    let mut feed = stage.command();
    feed.args(["changes", "--world", stage.world(), &flag(archive)]);
    feed
}

fn feed(stage: &Stage, archive: &TempDir, flags: &[&str]) -> String {
    output(changes(stage, archive).arg("--sql").args(flags)).unwrap()
}

fn last_op_of(table: &str) -> String {
    format!(
        r#"SELECT op FROM reprise_change WHERE table_name = '{table}' ORDER BY "position" DESC, ordinal DESC"#
    )
}

#[test]
fn a_change_feed_fills_duckdb_and_a_repeat_adds_nothing() {
    let (stage, folder, _) = trading_pair();
    let fill_and_ask = |flags: &[&str], question| {
        duckdb(&folder, &(feed(&stage, &folder, flags) + question)).unwrap()
    };
    let last = fill_and_ask(&[], r#"SELECT max("position") FROM reprise_change"#);
    let awkward = r"Zoë's \'); --";
    stage.order("outbox hold --world west");
    ship(&stage, awkward);

    let question = "SELECT count(*) FILTER (table_name = 'cargo' AND op = 'insert'), \
        count(*) FILTER (op = 'delete'), max(after->>'peer') FROM reprise_change";
    for _ in 0..2 {
        assert_eq!(
            fill_and_ask(&["--after", &last], question),
            format!("6 1 {awkward}")
        );
    }
}

#[test]
fn a_repeat_from_a_later_snapshot_adds_rows_only_if_some_are_missing() {
    let folder = TempDir::new().unwrap();
    let flags = [
        &flag(&folder),
        "--archive-interval=100ms",
        "--archive-snapshot-interval=0s",
        "--sleep-after-ms=300",
    ];
    let stage = Stage::start("mischief", &["notes"], &flags);
    (0..3).for_each(|_| _ = stage.run("write", json!({"text": "it's"})));
    for sql in [
        "UPDATE note SET text = 'changed' WHERE id = 1",
        "DELETE FROM note WHERE id = 2",
    ] {
        output(stage.command().args(["sql", sql, "--world=notes"])).unwrap();
    }
    wait_until("a snapshot of those writes", || {
        let lines = json_lines(changes(&stage, &folder).arg("--tables=note"));
        lines
            .iter()
            .map(|it| &it["op"])
            .eq(["reset", "insert", "insert"])
    });
    let fill = |flags| duckdb(&folder, &(feed(&stage, &folder, flags) + COUNT)).unwrap();

    assert_eq!(fill(&["--tables=note", "--after=0"]), "6");
    assert_eq!(fill(&["--tables=note"]), "6");

    duckdb(&folder, "DELETE FROM reprise_change WHERE op = 'update'").unwrap();
    assert_eq!(fill(&["--tables=note"]), "8");
}

#[test]
fn a_transaction_needs_the_one_before_it_but_not_that_ones_rows() {
    let folder = TempDir::new().unwrap();
    let stage = Stage::start_alone(
        "caravan",
        &["west"],
        &[&flag(&folder), "--archive-interval=100ms"],
    );
    for ids in [0..20_000, 20_000..21_000] {
        let file = folder.path().join("cargo.jsonl");
        std::fs::write(
            &file,
            String::from_iter(ids.map(|id| format!("{}\n", json!({"id": id})))),
        )
        .unwrap();
        stage.order(&format!("import cargo {} --world west", file.display()));
    }
    let sql = feed(&stage, &folder, &["--after=0"]) + COUNT;

    let after_a_failure = duckdb(&folder, &sql.replacen("COMMIT;", "ROLLBACK;", 1));
    let beside_a_reader = duckdb(
        &folder,
        &sql.replacen("COMMIT;", "COMMIT; DELETE FROM reprise_change;", 1),
    );

    assert_says(after_a_failure.unwrap_err(), "NOT NULL");
    assert_eq!(beside_a_reader.unwrap(), "1000");
}

#[test]
fn a_feed_that_begins_again_empties_a_table_that_only_another_life_had() {
    let (stage, folder, archive) = trading_pair();
    stage.wait_for_archive();
    let life = stage.order(&format!("restore --world west --dry-run {archive}"))["life"].take();
    stage.order("world delete west --yes");
    publish(&stage, "mischief", "west");
    stage.run("bump", json!({"name": "undone"}));
    let fill = || {
        duckdb(
            &folder,
            &(feed(&stage, &folder, &[]) + &last_op_of("tally")),
        )
        .unwrap()
    };
    assert_eq!(fill(), "insert");

    stage.order("world delete west --yes");
    stage.order(&format!(
        "restore --world west --life {} {archive}",
        life.as_str().unwrap()
    ));

    assert_eq!(fill(), "reset");
}

#[test]
fn a_feed_that_ends_for_want_of_a_table_stores_what_it_has_given() {
    let (stage, folder, _) = trading_pair();

    let ended = changes(&stage, &folder)
        .args(["--sql", "--tables=cargo,dropped"])
        .output()
        .unwrap();

    assert_says(
        String::from_utf8_lossy(&ended.stderr),
        "has no table `dropped`",
    );
    let sql = String::from_utf8(ended.stdout).unwrap();
    duckdb(&folder, &(sql + COUNT)).unwrap();
    assert_eq!(duckdb(&folder, COUNT).unwrap(), "7");
}
