//! Looking into the past of a world that has met a poison input.

use std::fs;
use std::io::{self, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;

use reprise_builder::bundled_module;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::poison::{Poisoning, WORLD};
use crate::rig::{NODES, Stage, assert_says, connect_from, find, output, wait_until};

fn archived(fault: &str) -> (TempDir, Stage) {
    let folder = TempDir::new().unwrap();
    let archive = format!("--archive={}", folder.path().display());
    let flags = [&archive, "--archive-interval=100ms"];
    (
        folder,
        Stage::sabotaged_with(&[WORLD], &flags, |_| fault.to_owned()),
    )
}

/// Runs a command that reads the archive, with a binary that has this fault.
fn read(stage: &Stage, folder: &TempDir, fault: &str, words: &[&str]) -> Result<String, String> {
    let mut command = stage.command();
    command.args(words).args(["--world", WORLD, "--archive"]);
    output(command.arg(folder.path()).env("REPRISE_SABOTAGE", fault))
}

/// Two timers go off in one tick. Returns the position of the first.
fn ring_twice(stage: &Stage, folder: &TempDir, second: u64) -> u64 {
    let alarm = |id| json!({"id": id, "due": 0, "every": null, "fails": false}).to_string();
    let (path, alarms) = (
        format!("worlds/{WORLD}/import/alarm"),
        [1, second].map(alarm).join("\n"),
    );
    let import = |node| stage.http(node, "POST", &path, &stage.token, alarms.as_bytes());
    let imported = stage.insist([0], import).success().unwrap();
    wait_until("both to ring", || {
        stage.rows("SELECT alarm FROM ring")[1].is_object()
    });
    stage.wait_for_archive();

    // Another input, such as one that an election brings, may lie between the import and the tick.
    let has_rung = |position: &u64| {
        let at = position.to_string();
        let words = ["sql", "SELECT alarm FROM ring", "--json", "--at", &at];
        let answer = read(stage, folder, "", &words).unwrap();
        serde_json::from_str::<Value>(&answer).unwrap()["rows"][0].is_object()
    };
    let imported = imported["position"].as_u64().unwrap();
    (imported + 1..).find(has_rung).unwrap()
}

fn module(scratch: &TempDir) -> String {
    let path = scratch.path().join("mischief.wasm");
    fs::write(&path, bundled_module("mischief").unwrap()).unwrap();
    path.display().to_string()
}

#[test]
fn a_page_of_history_that_meets_an_abort_leaves_its_node_running() {
    let (_folder, mut stage) = archived("");
    let poison = stage.attempt("write", json!({"text": "{abort}"}));
    let before = poison.success().unwrap()["position"].as_u64().unwrap() - 1;
    stage.wait_for_archive();
    stage.kill_together(&NODES);
    for node in NODES {
        stage.set_variable(node, "REPRISE_SABOTAGE", "abort");
        stage.launch(node, &[]).unwrap();
    }
    let mut stage = Poisoning::of(stage, "abort").stage;
    let page = |query: &str| {
        let path = format!("worlds/{WORLD}/history{query}");
        stage.http(0, "GET", &path, &stage.token, b"").unwrap()
    };
    wait_until("a page", || page(&format!("?to={before}")).status == 200);

    assert_says(page("").body.to_string(), "the replay failed");
    assert!(!stage.has_died(0).unwrap());
}

#[test]
fn every_command_names_an_input_that_only_its_own_binary_cannot_run_and_gives_what_came_before() {
    let (folder, stage) = archived("");
    ring_twice(&stage, &folder, u64::from_be_bytes(*b"\0{panic}"));
    let rung = ["sql", "SELECT alarm FROM ring", "--json", "--at"];
    let at = |point: &str| read(&stage, &folder, "panic", &[&rung[..], &[point]].concat());
    let refusal = read(&stage, &folder, "panic", &["restore", "--dry-run"]).unwrap_err();
    let (_, advice) = refusal.split_once("`--at ").unwrap();
    let (before, _) = advice.split_once('`').unwrap();
    // Only then is there a verdict to run on to.
    wait_until("the copies' hashes", || {
        stage.run("write", json!({"text": "later"}));
        let drill = read(
            &stage,
            &folder,
            "",
            &["restore", "--dry-run", "--at", before],
        );
        drill.unwrap().contains(&format!("hashes through {before}"))
    });

    assert_says(at(before).unwrap(), r#""rows":[{"alarm":1}]"#);
    let scratch = TempDir::new().unwrap();
    let search = ["bisect", "--until", "SELECT * FROM note WHERE id = 0"];
    let replay = ["replay", "--module", &module(&scratch)];
    for words in [&["history"][..], &["history", "--from=1"], &search, &replay] {
        let refusal = read(&stage, &folder, "panic", words).unwrap_err();
        assert_says(refusal, &format!("`--to {before}` gives"));
    }
    let search = ["bisect", "--until", "SELECT * FROM ring"];
    for words in [&["history"][..], &search, &replay] {
        read(
            &stage,
            &folder,
            "panic",
            &[words, &["--to", before]].concat(),
        )
        .unwrap();
    }
}

#[test]
fn the_state_just_before_an_input_that_aborts_this_binary_can_be_had() {
    let (folder, stage) = archived("");
    ring_twice(&stage, &folder, u64::from_be_bytes(*b"\0{abort}"));
    let refusal = read(&stage, &folder, "abort", &["restore", "--dry-run"]).unwrap_err();
    let (_, advice) = refusal.split_once('`').unwrap();
    let advice = Vec::from_iter(advice.split_once('`').unwrap().0.split(' '));
    // Only then is there a verdict to run on to.
    wait_until("the copies' hashes", || {
        stage.run("write", json!({"text": "later"}));
        let words = ["restore", "--dry-run", "--at", advice[1]];
        let drill = read(&stage, &folder, "", &words).unwrap();
        drill.contains(&format!("hashes through {}", advice[1]))
    });

    let advised = |words: &[&str]| read(&stage, &folder, "abort", &[words, &advice].concat());
    let rung = advised(&["sql", "SELECT alarm FROM ring", "--json"]);
    assert_says(rung.unwrap(), r#""rows":[{"alarm":1}]"#);
    advised(&["export", "ring"]).unwrap();
    advised(&["restore", "--as", "mended"]).unwrap();

    let scratch = TempDir::new().unwrap();
    let search = ["bisect", "--until", "SELECT * FROM ring"];
    let replay = ["replay", "--module", &module(&scratch)];
    for words in [&["history"][..], &search, &replay] {
        let words = [words, &["--to", advice[1]]].concat();
        let refusal = read(&stage, &folder, "abort", &words).unwrap_err();
        assert_says(refusal, &format!("`--to {} --unchecked`", advice[1]));
        read(
            &stage,
            &folder,
            "abort",
            &[&words[..], &["--unchecked"]].concat(),
        )
        .unwrap();
    }
}

#[test]
fn a_page_of_history_that_never_comes_is_given_up_with_its_client_or_its_node() {
    let (folder, mut stage) = archived("");
    stage.run("write", json!({"text": "a"}));
    stage.wait_for_archive();
    // To open a pipe that no one writes to is to wait for ever.
    let find = Command::new("find")
        .arg(folder.path())
        .args(["-ignore_readdir_race", "-type", "f", "-path", "*/log/*"])
        .args([
            "-exec",
            "sh",
            "-c",
            "mkfifo $0.pipe && mv $0.pipe $0",
            "{}",
            ";",
        ])
        .status();
    assert!(find.unwrap().success());
    stage.order("world create other");
    (stage.publish("other", &bundled_module("mischief").unwrap())).unwrap();
    let ask = |stage: &Stage| {
        let (mut stream, token) = (connect_from(1, &stage.urls[0]), &stage.token);
        let head = format!("Host: node\r\nAuthorization: Bearer {token}\r\n\r\n");
        write!(stream, "GET /v1/worlds/{WORLD}/history HTTP/1.1\r\n{head}").unwrap();
        stream
    };
    stage.set_variable(0, "HISTORIANS_OF", &folder.path().display().to_string());
    stage.set_variable(0, "REPRISE_HISTORY_NICENESS", "");
    stage.kill_together(&[0]);
    stage.launch(0, &[]).unwrap();
    stage.wait_to_serve(0);
    let has = |process: &Path, file, text: &str| {
        fs::read(process.join(file)).is_ok_and(|it| String::from_utf8_lossy(&it).contains(text))
    };
    let mark = format!("HISTORIANS_OF={}", folder.path().display());
    // It lowers its priority only once it is sure to end with its node.
    let is_at_work = || {
        let mut processes = fs::read_dir("/proc").unwrap().flatten().map(|it| it.path());
        processes.any(|it| {
            has(&it, "cmdline", "history-for-parent")
                && has(&it, "environ", &mark)
                && has(&it, "stat", " 39 19 ")
        })
    };
    let patient_client = |stage: &Stage| {
        let mut clients = Vec::new();
        wait_until("a child", || {
            clients.push(ask(stage));
            is_at_work()
        });
        clients
    };

    drop(patient_client(&stage));
    wait_until("it to end with its client", || !is_at_work());

    // A client that waits for ever keeps no one else from a page.
    let clients = patient_client(&stage);
    wait_until("another world's page", || {
        let page = stage.http(0, "GET", "worlds/other/history", &stage.token, b"");
        page.is_ok_and(|it| it.status == 200)
    });
    drop(clients);
    wait_until("it to end", || !is_at_work());

    let _client = patient_client(&stage);
    stage.kill_together(&[0]);
    wait_until("it to end with its node", || !is_at_work());
}

#[test]
fn a_worlds_own_module_replays_the_same_to_the_middle_of_a_tick_and_through_a_pause() {
    let (folder, stage) = archived("panic");
    let scratch = TempDir::new().unwrap();
    let module = module(&scratch);
    let replay = |stage: &Stage, to: &str| {
        let words = ["replay", "--expect-same", "--module", &module, "--to", to];
        read(stage, &folder, "", &words).unwrap()
    };
    let first = ring_twice(&stage, &folder, 2);
    replay(&stage, &first.to_string());

    let poisoning = Poisoning::of(stage, "panic");
    poisoning.rewind(0, &[]).unwrap();
    poisoning.assert_paused_with(&["before"]);
    poisoning.stage.wait_for_archive();

    assert_says(
        replay(&poisoning.stage, "latest"),
        "Replayed 1 transaction,",
    );
}

#[test]
fn a_replay_that_goes_wrong_in_its_very_last_step_is_refuted_by_every_command() {
    let (folder, stage) = archived("");
    let written = stage.attempt("write", json!({"text": "{split:a}"}));
    let last = &written.success().unwrap()["position"].to_string();
    wait_until("the copies' hashes", || {
        stage.run("write", json!({"text": "later"}));
        let drill = read(&stage, &folder, "", &["restore", "--dry-run", "--at", last]);
        drill.is_ok_and(|it| it.contains(&format!("hashes through {last}")))
    });

    let scratch = TempDir::new().unwrap();
    let never_written = "SELECT * FROM note WHERE text = 'asplit:a}'";
    let commands = [
        &["history", "--to", last][..],
        &["history", "--from", last, "-n", "1"],
        &["bisect", "--until", never_written],
        &["replay", "--module", &module(&scratch), "--to", last],
    ];
    let answers = commands.map(|words| read(&stage, &folder, "split:a", words));
    assert!(answers.iter().all(Result::is_err), "{answers:#?}");
    for answer in answers {
        assert_says(answer.unwrap_err(), "does not have the hashes");
    }
}

#[test]
fn the_live_world_does_not_answer_when_its_past_was_meant() {
    let (_folder, stage) = archived("");
    let life = &stage.copy(0, WORLD)["archive"]["life"];
    let life = format!("--life={}", life.as_str().unwrap_or("2d34e5c27e880513"));
    let data = format!("--data={}", stage.data(0).display());

    for words in [["sql", "SELECT * FROM note"], ["export", "note"]] {
        for flag in [&life, &data, "--unchecked"] {
            let answer = output(stage.command().args(words).args(["--world", WORLD, flag]));
            assert_says(answer.unwrap_err(), "--at <POINT>");
        }
    }
}

/// Only then is there a verdict to run on to.
fn wait_for_hashes_through(stage: &Stage, folder: &TempDir, position: u64) {
    let drill = ["restore", "--dry-run", "--at", &position.to_string()];
    wait_until("the copies' hashes", || {
        stage.run("write", json!({"text": "later"}));
        let drill = read(stage, folder, "", &drill);
        drill.is_ok_and(|it| it.contains(&format!("hashes through {position}")))
    });
}

/// The first node's own answer: the page or its refusal.
fn page_to(stage: &Stage, to: u64) -> String {
    ask_for_page(stage, to, "Reprise-No-Forward: 1\r\n")
}

fn ask_for_page(stage: &Stage, to: u64, headers: &str) -> String {
    find("the node to be ready", || {
        let answer = answer_for_page(stage, to, headers)?;
        let ends = ["HTTP/1.1 200", "HTTP/1.1 400", "the replay failed"];
        ends.iter().any(|it| answer.contains(it)).then_some(answer)
    })
}

fn answer_for_page(stage: &Stage, to: u64, headers: &str) -> Option<String> {
    let mut stream = TcpStream::connect(stage.urls[0].trim_start_matches("http://")).ok()?;
    let line = format!("GET /v1/worlds/{WORLD}/history?to={to} HTTP/1.1\r\nHost: node");
    let head = format!("Authorization: Bearer {}\r\nConnection: close", stage.token);
    write!(stream, "{line}\r\n{head}\r\n{headers}\r\n").ok()?;
    io::read_to_string(stream).ok()
}

#[test]
fn a_page_of_history_that_goes_wrong_in_its_very_last_step_is_refuted() {
    let (folder, mut stage) = archived("");
    let written = stage.attempt("write", json!({"text": "{split:a}"}));
    let last = written.success().unwrap()["position"].as_u64().unwrap();
    wait_for_hashes_through(&stage, &folder, last);
    stage.kill_together(&[0]);
    stage.set_variable(0, "REPRISE_SABOTAGE", "split:a");
    stage.launch(0, &[]).unwrap();

    assert_says(page_to(&stage, last), "does not have the hashes");
}

#[test]
fn a_page_of_history_just_before_an_abort_that_the_copies_got_past_is_given() {
    let (folder, mut stage) = archived("");
    let first = ring_twice(&stage, &folder, u64::from_be_bytes(*b"\0{abort}"));
    wait_for_hashes_through(&stage, &folder, first);
    stage.kill_together(&NODES);
    for node in NODES {
        stage.set_variable(node, "REPRISE_SABOTAGE", "abort");
        stage.launch(node, &[]).unwrap();
    }
    let stage = Poisoning::of(stage, "abort").stage;

    assert_says(page_to(&stage, first), &format!(r#""position":{first},"#));
}

#[test]
fn the_live_world_does_not_stand_in_for_an_archive_or_another_life() {
    let (folder, stage) = archived("");
    stage.wait_for_archive();
    let life = stage.copy(0, WORLD)["archive"]["life"].take();
    let life = life.as_str().unwrap();
    let other = format!("{}{}", u8::from(life.starts_with('0')), &life[1..]);
    let fork = |life| read(&stage, &folder, "", &["fork", "--as=twin", "--life", life]);

    let queries = [["sql", "SELECT * FROM note"], ["export", "note"]];
    let answers = queries.map(|words| read(&stage, &folder, "", &words));
    let answers = [&answers[..], &[fork(&other)]].concat();

    assert!(answers.iter().all(Result::is_err), "{answers:#?}");
    for (answer, advice) in answers.into_iter().zip(["--at", "--at", "restore --life"]) {
        assert_says(answer.unwrap_err(), advice);
    }
    fork(life).unwrap();
    let mut command = stage.command();
    command.env("REPRISE_ARCHIVE", folder.path());
    output(command.args(queries[0]).args(["--world", WORLD])).unwrap();
}

#[test]
fn a_page_of_history_that_uses_up_what_a_node_may_read_is_given_and_checked() {
    let (folder, mut stage) = archived("");
    stage.wait_for_archive();
    let size = Command::new("du").arg("-sb").arg(folder.path()).output();
    let size = String::from_utf8(size.unwrap().stdout).unwrap();
    let enough = size.split('\t').next().unwrap().parse::<u64>().unwrap() + 50_000;
    let scramble = |it: &u64| Some(it.wrapping_mul(0x5851_f42d_4c95_7f2d) ^ it >> 29);
    let noise = std::iter::successors(Some(1), scramble).take(30_000);
    let noise = json!({"text": String::from_iter(noise.map(|it| format!("{it:x}")))});
    let written = stage.attempt("write", json!({"text": "{split:a}"}));
    // It fails, but it lies in the log between that write and its hashes.
    assert_eq!(stage.attempt("write", noise).status, 422);
    let last = written.success().unwrap()["position"].as_u64().unwrap();
    wait_for_hashes_through(&stage, &folder, last);

    for (bytes, fault, words) in [
        (0, "", "too large to replay"),
        (enough, "", "HTTP/1.1 200"),
        (enough, "split:a", "does not have the hashes"),
    ] {
        stage.kill_together(&[0]);
        stage.set_variable(0, "REPRISE_SABOTAGE", fault);
        stage.set_variable(0, "REPRISE_HISTORY_BYTES", &bytes.to_string());
        stage.launch(0, &[]).unwrap();
        assert_says(page_to(&stage, last), words);
    }
}

/// One comparison of hashes covers both steps, and does not say which went wrong.
#[test]
fn a_page_of_history_that_ends_just_before_a_wrong_step_is_given() {
    let (folder, mut stage) = archived("");
    let first = ring_twice(&stage, &folder, u64::from_be_bytes(*b"{split:}"));
    wait_for_hashes_through(&stage, &folder, first);
    stage.kill_together(&[0]);
    stage.set_variable(0, "REPRISE_SABOTAGE", "split:");
    stage.launch(0, &[]).unwrap();

    assert_says(page_to(&stage, first), "does not have the hashes");
    let page = ask_for_page(&stage, first, "");
    assert_says(page, &format!(r#""position":{first},"#));

    // The refusal is not final while the peers cannot be asked.
    let nonce = stage.listed(WORLD)["nonce"].take();
    let nonce = format!("Reprise-Nonce: {}\r\n", nonce.as_str().unwrap());
    stage.kill_together(&[1, 2]);
    let unnamed = answer_for_page(&stage, first, "").unwrap();
    assert_says(unnamed, "cannot tell which world has that name");
    let answer = find("the node to replay", || {
        answer_for_page(&stage, first, &nonce).filter(|it| it.contains("does not have the hashes"))
    });
    assert_says(answer, "HTTP/1.1 503");
}
