//! A deleted world leaves nothing of its own on a node.

use std::{fs, thread};

use serde_json::{Value as Json, json};
use tempfile::TempDir;

use crate::rig::files::files;
use crate::rig::{NODES, Stage, output, wait_until};

const NO_REPAIRS: u32 = 3_600_000;

/// How many worlds a running node's log has any record of, with the directory.
fn worlds_in_log(stage: &Stage, node: usize) -> Option<usize> {
    let copy = TempDir::new().unwrap();
    for path in ["log-", "snapshot-"]
        .map(|it| files(stage.data(node), it))
        .concat()
    {
        fs::copy(&path, copy.path().join(path.file_name()?)).ok()?;
    }
    let mut verify = stage.command();
    let said = output(verify.args(["--json", "verify", "--data"]).arg(copy.path())).ok()?;
    let said: Json = serde_json::from_str(&said).unwrap();
    Some(said["worlds"].as_array().unwrap().len())
}

#[test]
fn no_nodes_log_keeps_a_deleted_world_even_one_that_had_moved_away() {
    let mut stage = Stage::fleet(4, &[], &[], NO_REPAIRS);
    let names = Vec::from_iter((0..8).map(|it| format!("brief-{it}")));
    (names.iter()).for_each(|name| _ = stage.order(&format!("world create {name}")));
    wait_until("d to have copies", || worlds_in_log(&stage, 3) > Some(1));
    stage.order("node drain d");
    stage.wait_until_empty(3);
    stage.kill(3).unwrap();
    stage.restart(3).unwrap();

    (names.iter()).for_each(|name| _ = stage.order(&format!("world delete {name} --yes")));

    for node in 0..4 {
        wait_until("the log to forget them", || {
            worlds_in_log(&stage, node) == Some(1)
        });
    }
    stage.kill_together(&[0, 1, 2, 3]);
    stage.restart_all(&[0, 1, 2, 3]);
    stage.order("world create next");
    assert_eq!(stage.listed("next")["id"], 9);
}

/// The long log of the directory takes a while to replay, and the peers have dropped the last world meanwhile.
#[test]
fn a_node_that_restarts_just_after_a_deletion_does_not_say_that_the_world_has_stopped() {
    let mut stage = Stage::start("mischief", &[], &[]);
    churn(&stage, &stage.token, 0..1000);
    stage.order("world create last");
    wait_until("it to serve", || stage.copy(0, "last")["serving"] == true);
    stage.kill(0).unwrap();
    stage.order("world delete last --yes");
    for node in stage.running() {
        wait_until("the others to forget it", || {
            worlds_in_log(&stage, node) == Some(1)
        });
    }

    stage.restart(0).unwrap();

    wait_until("the last to forget it", || {
        worlds_in_log(&stage, 0) == Some(1)
    });
    assert!(!stage.log(0).unwrap().contains("world 1001: stopped:"));
}

/// A tenant creates and deletes these worlds, sixteen at a time. It creates them with idempotency keys.
fn churn(stage: &Stage, token: &str, numbers: std::ops::Range<usize>) {
    let one = |number| {
        let name = format!("t-{number}");
        let send = |method| {
            let (path, key) = (format!("worlds/{name}"), format!("{method}-{number}"));
            let send = |node| stage.send_as(node, method, &path, (token, &key));
            stage.insist(NODES, send).success().unwrap();
        };
        send("PUT");
        wait_until("a world to serve", || {
            stage.copy(0, &name)["serving"] == true
        });
        let path = format!("worlds/{name}");
        let delete = |node| stage.http_with_nonce(node, "DELETE", &path, token, b"");
        stage.insist(NODES, delete).success().unwrap();
    };
    thread::scope(|scope| {
        for lane in 0..16 {
            let numbers = numbers.clone().skip(lane).step_by(16);
            scope.spawn(|| numbers.for_each(one));
        }
    });
}

/// The memory that a node has written outside its heap, as in stacks and in the memories of modules.
#[cfg(debug_assertions)]
fn bytes_beside_the_heap(stage: &Stage, node: usize) -> usize {
    const LEAST_ARENA_BYTES: usize = 1 << 30;
    let maps = fs::read_to_string(format!("/proc/{}/smaps", stage.pid(node).unwrap())).unwrap();
    let bytes = |field: &'static str| {
        let values = maps.lines().filter_map(move |it| it.strip_prefix(field));
        values.map(|it| it.trim_matches([' ', 'k', 'B']).parse::<usize>().unwrap() << 10)
    };
    let mappings = bytes("Size:").zip(bytes("Anonymous:"));
    let others = mappings.filter(|(size, _)| *size < LEAST_ARENA_BYTES);
    others.map(|(_, written)| written).sum()
}

/// What is allocated is counted, and the directory's log is kept short, so that no bounded cost can pass for a leak.
/// Nothing is scraped, since a scrape tidies up.
#[cfg(debug_assertions)]
#[test]
fn deleted_worlds_do_not_pile_up_in_memory_whether_or_not_a_node_restarts() {
    /// The first of them fill the directory's history for views, and each thread's buffers.
    const FIRST_WORLDS: usize = 1000;
    const WORLDS: usize = 8000;
    const BUFFERS_BYTES: usize = 4 << 20;
    /// The receipts of a world's creation and deletion take about 300 for ten minutes.
    const BYTES_PER_WORLD: usize = 460;
    let mut stage = Stage::start("mischief", &[], &["--snapshot-log-bytes=20000"]);
    let file = |stage: &Stage, node| stage.data(node).with_extension("heap");
    let heap = |stage: &Stage, node| -> isize {
        let read = || fs::read_to_string(file(stage, node)).ok()?.parse().ok();
        crate::rig::find("a count of the heap", read)
    };
    for node in NODES {
        let path = file(&stage, node).display().to_string();
        stage.set_variable(node, "REPRISE_HEAP_FILE", &path);
        stage.terminate(node).unwrap();
        stage.restart(node).unwrap();
    }
    let grant = json!({"worlds": ["t-*"], "write": true, "max_worlds": 20}).to_string();
    let issue = |it| stage.http(it, "POST", "tokens/tenant", &stage.token, grant.as_bytes());
    let issued = stage.insist(NODES, issue).success().unwrap();
    let token = issued["token"].as_str().unwrap();
    let wait_to_forget = |stage: &Stage, node| {
        wait_until("the log to forget them", || {
            worlds_in_log(stage, node) == Some(1)
        });
    };
    let least_heap = |stage: &Stage| {
        NODES.iter().for_each(|&node| wait_to_forget(stage, node));
        NODES.iter().map(|&node| heap(stage, node)).min().unwrap()
    };
    let wait_to_shrink = |stage: &Stage, node| {
        let most = (BUFFERS_BYTES + WORLDS * BYTES_PER_WORLD) as isize;
        wait_until("a node's heap to shrink", || heap(stage, node) < most);
    };
    churn(&stage, token, 0..FIRST_WORLDS);
    let before = least_heap(&stage);
    // The least that can leak there is a page.
    let most_beside = bytes_beside_the_heap(&stage, 0) + WORLDS * 2048;

    churn(&stage, token, FIRST_WORLDS..WORLDS);

    assert!(stage.listed_worlds().is_empty());
    NODES.iter().for_each(|&node| wait_to_shrink(&stage, node));
    // A small leak is on every node, and a buffer that a stall has swollen is not.
    let most = before + ((WORLDS - FIRST_WORLDS) * BYTES_PER_WORLD) as isize;
    wait_until("the least heap to shrink", || least_heap(&stage) < most);
    let (after, beside) = (least_heap(&stage), bytes_beside_the_heap(&stage, 0));
    eprintln!("the heap went from {before} to {after}, with {beside} beside it");
    assert!(beside < most_beside);
    stage.kill(0).unwrap();
    stage.restart(0).unwrap();
    churn(&stage, token, WORLDS..WORLDS + 16);
    wait_to_forget(&stage, 0);
    wait_to_shrink(&stage, 0);
    assert!(bytes_beside_the_heap(&stage, 0) < most_beside);
}
