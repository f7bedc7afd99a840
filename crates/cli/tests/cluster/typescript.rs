//! Modules in TypeScript: their own tests, a cluster that runs one, and a new project.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use reprise_builder::bundled_module;
use reprise_sandbox::{Compilation, Runtime};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value as Json, json};
use tempfile::TempDir;

use crate::rig::{NODES, Stage, assert_says, find, output, repository, run};

const REPRISE: &str = env!("CARGO_BIN_EXE_reprise");

#[test]
fn the_tests_of_the_sdk_and_of_the_examples_pass() {
    for folder in [
        "sdk/typescript-module/tests",
        "examples/bank/typescript",
        "examples/lanternfall-regions/typescript",
    ] {
        let mut command = Command::new(REPRISE);
        let ended = command
            .arg("test")
            .arg(repository(folder))
            .output()
            .unwrap();
        assert!(
            ended.status.success(),
            "{}",
            String::from_utf8_lossy(&ended.stdout)
        );
    }
}

#[test]
fn the_examples_are_admitted_with_the_tables_of_their_twins_in_rust() {
    let runtime = Runtime::new(Compilation::Parallel).unwrap();
    for name in ["bank", "lanternfall"] {
        let [rust, typescript] = [name, &format!("{name}/typescript")]
            .map(|it| runtime.admit(&bundled_module(it).unwrap()).unwrap());

        assert_eq!(typescript.schema().tables, rust.schema().tables);
        let reducers = rust
            .schema()
            .reducers
            .iter()
            .zip(&typescript.schema().reducers);
        for (rust, typescript) in reducers {
            assert_eq!(typescript, rust);
        }
    }
}

#[test]
fn a_world_goes_from_rust_to_typescript_and_its_copies_agree_through_a_failover_and_a_restart() {
    let mut stage = Stage::with("bank");
    let transfer = |amount: i64| json!({"from": 0, "to": 1, "amount": amount});
    stage.run("open", json!({"first": 0, "count": 2, "balance": 100}));

    let folder = repository("examples/bank/typescript");
    stage.order(&format!("publish {} --world bank", folder.display()));
    stage.run("transfer", transfer(30));
    let primary = stage.leader();
    stage.kill_together(&[primary]);
    stage.run("transfer", transfer(30));
    stage.run("open", json!({"first": 2, "count": 1, "balance": i64::MAX}));
    let overflow = stage.attempt("transfer", json!({"from": 0, "to": 2, "amount": 1}));
    stage.restart_all(&[primary]);

    assert_eq!(overflow.status, 422);
    assert_says(overflow.success().unwrap_err(), "at src/index.ts:");
    assert_eq!(stage.settle().len(), 1);
    let balances = stage.rows("SELECT balance FROM account WHERE id < 2");
    assert_eq!(balances, json!([{"balance": 40}, {"balance": 160}]));
    NODES.into_iter().for_each(|node| stage.wait_to_serve(node));
    run(Command::new(REPRISE)
        .args(["verify", "--data"])
        .arg(stage.into_folder().path()));
}

#[test]
fn the_simulator_plays_lanternfall_in_typescript() {
    let mut command = Command::new(REPRISE);
    command.args(["sim", "--seeds", "0..2", "--module"]);
    run(command.arg(repository("examples/lanternfall/typescript")));
}

/// A project from `reprise new`, on a machine that has Node and no Rust.
struct Project {
    home: TempDir,
    dev: Option<Child>,
}

impl Project {
    fn new() -> Self {
        let home = TempDir::new().unwrap();
        let node = output(Command::new("node").args(["-p", "process.execPath"])).unwrap();
        fs::create_dir(home.path().join("bin")).unwrap();
        symlink(node.trim(), home.path().join("bin/node")).unwrap();
        // With the packages already there, nothing is installed.
        symlink(repository("node_modules"), home.path().join("node_modules")).unwrap();

        let mut new = Command::new(REPRISE);
        run(new
            .args(["new", "meadow", "--language", "typescript"])
            .current_dir(&home));
        Self { home, dev: None }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.home.path().join("meadow").join(name)
    }

    fn command(&self, program: impl AsRef<Path>, words: &str) -> Command {
        let mut command = Command::new(program.as_ref());
        command
            .args(words.split_whitespace())
            .current_dir(self.path(""));
        command
            .env_clear()
            // The file by which clusters take ports in turn is there.
            .env("TMPDIR", std::env::temp_dir())
            .env("PATH", self.home.path().join("bin"));
        command
    }

    fn edit(&self, old: &str, new: &str) {
        let (rules, draft) = (self.path("src/index.ts"), self.path("draft"));
        fs::write(
            &draft,
            fs::read_to_string(&rules).unwrap().replace(old, new),
        )
        .unwrap();
        fs::rename(draft, rules).unwrap();
    }

    fn start_dev(&mut self, flags: &str) {
        let mut dev = self.command(REPRISE, &format!("dev --json --port 0 {flags}"));
        dev.env("REPRISE_ARCHIVE", self.home.path().join("live-archive"));
        dev.stdout(File::create(self.path("dev.log")).unwrap());
        self.dev = Some(dev.spawn().unwrap());
    }

    /// Waits for `reprise dev` to say how its build with this number, from 0, has ended.
    fn outcome(&self, build: usize) -> Json {
        find("the build's outcome", || {
            let log = fs::read_to_string(self.path("dev.log")).unwrap();
            let lines = log
                .lines()
                .filter_map(|it| serde_json::from_str::<Json>(it).ok());
            lines
                .filter(|it| it.get("error").or(it.get("page")).is_some())
                .nth(build)
        })
    }
}

impl Drop for Project {
    fn drop(&mut self) {
        if let Some(dev) = &mut self.dev {
            _ = kill_process(Pid::from_child(dev), Signal::INT);
            _ = dev.wait();
        }
    }
}

#[test]
fn a_new_project_is_checked_tested_and_built_with_node_alone() {
    let (project, twin) = (Project::new(), Project::new());

    run(&mut project.command(repository("node_modules/.bin/tsc"), ""));
    run(&mut project.command(REPRISE, "test"));
    run(&mut project.command(REPRISE, "generate . --language csharp --out unity"));
    let [first, second] = [&project, &twin].map(|it| {
        run(&mut it.command(REPRISE, "build . --out game.wasm"));
        fs::read(it.path("game.wasm")).unwrap()
    });
    let over_the_source = output(&mut project.command(REPRISE, "build . --out src/index.ts"));
    project.edit("SIZE = 100", "SIZE = 1000");

    assert!(first == second, "the same source gives the same bytes");
    assert_says(over_the_source.unwrap_err(), "is not a module");
    let failed = output(&mut project.command(REPRISE, "test"));
    assert_says(failed.unwrap_err(), "some tests failed");
}

#[test]
fn dev_does_not_write_to_the_archive_that_its_shell_names() {
    let mut project = Project::new();
    project.start_dev("");
    project.outcome(0);

    let status = output(&mut project.command(REPRISE, "status --json")).unwrap();

    assert_says(&status, "position");
    assert!(!status.contains("\"life\""), "{status}");
}

#[test]
fn the_sample_in_the_guide_to_the_outside_is_checked_and_built() {
    let (project, page) = (
        Project::new(),
        fs::read_to_string(repository("docs/guide/outside.md")).unwrap(),
    );
    let sample = page.split("```").find_map(|it| it.strip_prefix("ts\n"));
    fs::write(project.path("src/index.ts"), sample.unwrap()).unwrap();
    fs::remove_dir_all(project.path("tests")).unwrap();

    run(&mut project.command(repository("node_modules/.bin/tsc"), ""));
    run(&mut project.command(REPRISE, "build . --out game.wasm"));
}

#[test]
fn dev_runs_a_second_world_that_takes_messages_makes_calls_and_shows_its_log() {
    const RULES: &str = r#"
        import { http, message, onMessage, onResponse, reducer, t } from "@reprise/module";
        export const bought = onResponse(t.u8, (_, __, { tag }) => console.log(`the order was ${tag}`));
        export const buy = onMessage(t.string, (_, url) => http({ url, body: "ore" }, bought, 1));
        const order = message("buy", t.string);
        export const ask = reducer({ args: { url: t.string }, run: (_, { url }) => order("frost", url) });
    "#;
    let (mut project, shop) = (Project::new(), reprise_harness::Shop::open().unwrap());
    fs::write(project.path("src/index.ts"), RULES).unwrap();
    project.start_dev(&format!("--also frost --allow-http {}", shop.url));
    assert_eq!(project.outcome(0)["error"], Json::Null);

    run(&mut project.command(REPRISE, &format!("call ask url={}", shop.url)));

    let line: Json = find("the second world's log", || {
        let log = fs::read_to_string(project.path("dev.log")).unwrap();
        log.lines()
            .find(|it| it.contains("the order was"))?
            .parse()
            .ok()
    });
    assert_eq!(
        [&line["world"], &line["message"]],
        ["frost", "the order was Delivered"]
    );
    assert_eq!(shop.orders()[0].bodies, ["ore"]);
}

#[test]
fn dev_leads_to_two_tabs_that_share_a_world_and_follows_each_save() {
    let mut project = Project::new();
    project.start_dev("");
    let mut tabs = Command::new("node");
    tabs.arg(repository("tests/tutorial/tabs.js"));
    tabs.arg(project.outcome(0)["page"].as_str().unwrap());
    let mut tabs = tabs
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut answers = BufReader::new(tabs.stdout.take().unwrap()).lines();
    let mut play = |scene: &str| {
        writeln!(tabs.stdin.as_ref().unwrap(), "{scene}").unwrap();
        assert_eq!(answers.next().unwrap().unwrap(), "done");
    };
    play("two tabs share the world");

    project.edit("SIZE = 100", "SIZE = oops");
    assert_says(project.outcome(1), "oops is not defined, at src/index.ts:");
    project.edit("SIZE = oops", "SIZE = 50");
    assert!(project.outcome(2)["position"].is_u64());

    play("the tabs play on");
    let walk = output(&mut project.command(REPRISE, "call walk x=60 y=0"));
    assert_says(walk.unwrap_err(), "that is outside the field");
    tabs.wait().unwrap();
}
