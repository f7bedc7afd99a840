//! The binary as a person uses it.

use std::fs;
use std::io::{BufRead, BufReader, Seek, Write};
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Command, Stdio};

use serde_json::{Value as Json, json};
use tempfile::TempDir;

use crate::rig::{Player, Stage, assert_says, json_lines, output, wait_until};

/// The binary, told of every node and of the world.
pub(crate) fn reprise(stage: &Stage, arguments: &[&str]) -> Command {
    let mut command = stage.command();
    command.env("REPRISE_URL", stage.urls.join(","));
    command.env("REPRISE_WORLD", stage.world()).args(arguments);
    command
}

#[test]
fn call_sql_logs_status_and_failover_speak_to_people_and_to_programs() {
    let stage = Stage::with("mischief");
    let text = |arguments: &[&str]| output(&mut reprise(&stage, arguments));
    let json = |arguments: &[&str]| json_lines(&mut reprise(&stage, arguments));

    assert_says(
        text(&["call", "write", "text=hello"]).unwrap(),
        "committed at position",
    );
    assert_eq!(
        json(&["call", "write", r#"{"text": "again"}"#])[0]["value"],
        2
    );
    assert_says(
        text(&["call", "erase", "id=9"]).unwrap_err(),
        "there is no note 9",
    );
    let keyed = ["call", "bump", "name=rent", "--key=may"];
    assert_eq!(json(&keyed), json(&keyed));

    let query = ["sql", "SELECT text FROM note ORDER BY id"];
    assert_says(text(&query).unwrap(), "2 rows at position");
    assert_eq!(
        json(&query)[0]["rows"],
        json!([{"text": "hello"}, {"text": "again"}])
    );

    let mut shell = reprise(&stage, &["sql"]);
    let mut script = tempfile::tempfile().unwrap();
    write!(script, ".tables\nSELECT COUNT(*) FROM note;\n").unwrap();
    script.rewind().unwrap();
    let printed = output(shell.stdin(script)).unwrap();
    assert_says(&printed, "text: string");
    assert_says(&printed, "1 row at position");
    assert_says(text(&["completions", "bash"]).unwrap(), "--destroy");

    stage.run("mutter", json!({"text": "rhubarb"}));
    stage.settle();
    assert_says(text(&["logs"]).unwrap(), "warn  mutter: rhubarb");
    let lines = json(&["logs"]).into_iter();
    assert_eq!(lines.filter(|line| line["message"] == "rhubarb").count(), 4);

    let epoch = json(&["status"])[0]["epoch"].as_u64();
    assert!(json(&["failover"])[0]["epoch"].as_u64() > epoch);
    wait_until("one primary and two replicas", || {
        let table = text(&["status"]).unwrap();
        (
            table.matches(" primary ").count(),
            table.matches(" replica ").count(),
        ) == (1, 2)
    });
}

#[test]
fn a_subscriber_sees_the_rows_and_then_their_changes() {
    let stage = Stage::with("bank");
    stage.run("open", json!({"first": 1, "count": 2, "balance": 100}));
    let watch = ["subscribe", "--json", "SELECT * FROM account WHERE id = 2"];
    let mut subscriber = reprise(&stage, &watch)
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(subscriber.stdout.take().unwrap()).lines();
    let mut next = || {
        let line: Json = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
        json!([line["change"], line["row"]["balance"]])
    };

    let before = next();
    stage.run("transfer", json!({"from": 1, "to": 2, "amount": 30}));
    let after = next();
    subscriber.kill().unwrap();
    subscriber.wait().unwrap();
    assert_eq!(
        [before, after],
        [json!(["insert", 100]), json!(["update", 130])]
    );
}

const FIRST_DRAFT: &str = r#"
    use reprise_module::prelude::*;

    #[table(public)]
    pub struct Lamp { #[key] id: u32, oil: u32 }

    #[reducer]
    pub fn fill(tx: &mut Tx, id: u32) -> Result {
        Ok(tx.lamp().upsert(&Lamp { id, oil: 10 })?)
    }
"#;

/// A module's folder that has nothing to do with this repository, but for using its SDK.
fn studio_folder() -> TempDir {
    let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let (folder, sdk) = (TempDir::new().unwrap(), repository.join("sdk/module"));
    let manifest = format!(
        "[package]\nname = 'lamps'\nedition = '2024'\n\
         [dependencies]\nreprise-module = {{ path = {sdk:?} }}"
    );
    fs::write(folder.path().join("Cargo.toml"), manifest).unwrap();
    fs::copy(
        repository.join("Cargo.lock"),
        folder.path().join("Cargo.lock"),
    )
    .unwrap();
    fs::create_dir(folder.path().join("src")).unwrap();
    folder
}

#[test]
fn a_module_outside_the_repository_is_built_published_and_changed_under_its_players() {
    let mut stage = Stage::with("bank");
    stage.worlds.insert(0, "lamps");
    let folder = studio_folder();
    let publish = |source: &str| {
        fs::write(folder.path().join("src/lib.rs"), source).unwrap();
        output(reprise(&stage, &["publish", "."]).current_dir(&folder))
    };

    assert_says(publish(FIRST_DRAFT).unwrap(), "published to lamps");
    let player = Player::starting_at(&stage, 2);
    player.watch(&["SELECT * FROM lamp"]);
    player.run::<()>("fill", &(1_u32,));

    let mistake = publish(&FIRST_DRAFT.replace("oil: 10", "oil: plenty"));
    assert_says(mistake.unwrap_err(), "cannot find value `plenty`");
    publish(&FIRST_DRAFT.replace("oil: 10", "oil: 25")).unwrap();
    player.run::<()>("fill", &(2_u32,));

    assert_eq!(player.sees::<(u32, u32)>("lamp"), [(1, 10), (2, 25)]);
    stage.settle();
}

const SIGKILL: i32 = 9;

/// A cluster that is known only by what `cluster.json` says of it.
struct Folder(TempDir);

impl Folder {
    fn cluster(&self, action: &str) -> Json {
        let mut command = Command::new(env!("CARGO_BIN_EXE_reprise"));
        json_lines(
            command
                .args(["cluster", action, "--data"])
                .arg(self.0.path()),
        )
        .remove(0)
    }

    fn manifest(&self) -> Json {
        serde_json::from_slice(&fs::read(self.0.path().join("cluster.json")).unwrap()).unwrap()
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        self.cluster("down");
    }
}

#[test]
fn a_cluster_comes_back_with_its_data_by_up_or_by_each_nodes_command() {
    let folder = Folder(TempDir::new().unwrap());
    folder.cluster("up");
    let manifest = folder.manifest();
    let client = |arguments: &[&str]| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_reprise"));
        command.env("REPRISE_URL", manifest["nodes"][2]["url"].as_str().unwrap());
        command.env("REPRISE_TOKEN", manifest["token"].as_str().unwrap());
        json_lines(command.args(arguments).args(["--world", "bank"])).remove(0)
    };
    client(&[
        "publish",
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/bank"),
    ]);
    client(&["call", "open", "first=1", "count=5", "balance=100"]);
    let total = || client(&["sql", "SELECT SUM(balance) FROM account"])["rows"].take();

    assert_eq!(folder.cluster("down"), json!({"stopped": 3}));
    folder.cluster("up");
    assert_eq!(total(), json!([{"sum": 500}]));

    folder.cluster("down");
    let start = |node: &Json| {
        let words: Vec<String> = serde_json::from_value(node["command"].clone()).unwrap();
        let mut command = Command::new(&words[0]);
        command
            .args(&words[1..])
            .stderr(Stdio::null())
            .spawn()
            .unwrap()
    };
    let nodes = manifest["nodes"].as_array().unwrap();
    let processes: Vec<_> = nodes.iter().map(start).collect();
    assert_eq!(total(), json!([{"sum": 500}]));

    folder.cluster("down");
    for mut process in processes {
        wait_until("the node to end", || process.try_wait().unwrap().is_some());
        // `cluster down` kills a node that is slow to stop. Any other end is a fault.
        let end = process.wait().unwrap();
        assert!(end.success() || end.signal() == Some(SIGKILL), "{end}");
    }
}

#[test]
fn a_seed_plays_the_same_whatever_this_machines_compiler_makes_of_a_module() {
    let folder = TempDir::new().unwrap();
    let play = |module: &[u8]| {
        fs::write(folder.path().join("bank.wasm"), module).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_reprise"));
        command.args(["sim", "--seeds=0..4", "--threads=1", "--workload=bank"]);
        json_lines(command.env("REPRISE_MODULES", folder.path())).remove(0)["trace_hash"].take()
    };
    let module = reprise_builder::bundled_module("bank").unwrap();
    let custom_section = b"\0\x09\x08compiler";

    let (first, second) = (
        play(&module),
        play(&[&module, &custom_section[..]].concat()),
    );

    assert!(!first.is_null());
    assert_eq!(first, second);
}
