//! Plain use that would take a node far past its memory, if each client or world were served by itself.

use std::sync::mpsc;
use std::thread;

use reprise_harness::Response;
use reprise_types::protocol::{ClientMessage, ServerMessage, Subscribe};
use reprise_types::{ErrorCode, QueryId, RequestId, wire};
use serde_json::json;

use super::{ask, peak_megabytes};
use crate::rig::{NODES, Socket, Stage, assert_says, wait_until};
use crate::sleep::is_asleep;

/// The size of the first update to a query. There is none if the copy stops serving, as it may on
/// a busy machine. `loading` is dropped once the view has come.
fn watch(mut socket: Socket, sql: String, loading: mpsc::Sender<()>) -> Option<usize> {
    socket.send(wire::encode(&ClientMessage::Subscribe(Subscribe {
        request: RequestId(1),
        add: vec![(QueryId(1), sql)],
        remove: Vec::new(),
        resume_from: None,
    })));
    let mut loading = Some(loading);
    loop {
        for message in socket.receive() {
            match message {
                ServerMessage::Closing(error)
                | ServerMessage::Subscribed {
                    result: Err(error), ..
                } => {
                    assert_ne!(error.code, ErrorCode::TooSlow);
                    return None;
                }
                ServerMessage::Subscribed { .. } => drop(loading.take()),
                ServerMessage::Update { delta, .. } if !delta.is_empty() => {
                    return Some(delta.len());
                }
                _ => {}
            }
        }
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_large_change_reaches_every_watcher_and_is_held_only_once() {
    assert_held_once(|_| String::new());
}

#[test]
#[cfg(target_os = "linux")]
fn so_it_is_if_each_watcher_names_those_rows_by_a_subquery_of_its_own() {
    assert_held_once(|own| format!("AND level IN (SELECT level FROM score WHERE ticket = {own})"));
}

#[cfg(target_os = "linux")]
fn assert_held_once(condition_of: fn(usize) -> String) {
    let stage = Stage::of_size(1, "mischief", &["mischief"], &[]);
    stage.add_scores(0..300);
    let (before, mut first) = (peak_megabytes(&stage, 0), 300);

    wait_until("every watcher to have the change", || {
        let (loading, loaded) = mpsc::channel();
        let join = |(own, loading)| {
            let sql = format!(
                "SELECT * FROM score WHERE ticket >= {first} {}",
                condition_of(own)
            );
            let socket = Socket::welcomed(&stage, 0);
            thread::spawn(move || watch(socket, sql, loading))
        };
        let watchers = Vec::from_iter(std::iter::repeat_n(loading, 300).enumerate().map(join));
        loaded.recv().unwrap_err();

        stage.add_scores(first..first + 3500);
        first += 3500;
        (watchers.into_iter()).all(|it| it.join().unwrap() > Some(1_750_000))
    });

    let growth = peak_megabytes(&stage, 0) - before;
    assert!(growth < 250, "525 MB of updates took {growth} MB");
}

/// Adds 2 MB of letters.
fn grow(stage: &Stage, world: &str, step: u64) -> Response {
    let (recipient, text) = ("0".repeat(32), "x".repeat(50_000));
    let row = |id| json!({"id": step * 40 + id, "recipient": recipient, "text": text}).to_string();
    let request = format!("POST worlds/{world}/import/letter");
    let rows = String::from_iter((1..=40).map(row));
    ask(stage, &stage.token, &request, rows.as_bytes())
}

fn wait_for_sleep(stage: &Stage, world: &str) {
    wait_until("every copy to sleep", || {
        NODES.iter().all(|&node| is_asleep(stage, node, world))
    });
}

/// The rows that a node has in memory.
fn loaded_megabytes(stage: &Stage, node: usize) -> u64 {
    let page = stage.metrics(node, &stage.token).unwrap_or_default();
    let rows = page
        .lines()
        .filter(|it| it.starts_with("reprise_world_memory_bytes") && it.contains("\"rows\""));
    rows.map(|it| it.rsplit(' ').next().unwrap().parse::<u64>().unwrap())
        .sum::<u64>()
        >> 20
}

#[test]
fn sleeping_worlds_that_do_not_fit_together_take_turns_to_wake_and_to_be_repaired() {
    let worlds = ["a", "b", "c", "d", "e", "f"];
    let mut stage = Stage::start(
        "mischief",
        &worlds,
        &["--memory-mb=50", "--sleep-after-ms=1000"],
    );
    for world in worlds {
        for step in 0..5 {
            grow(&stage, world, step).success().unwrap();
        }
        wait_for_sleep(&stage, world);
    }
    stage.kill(2).unwrap();
    stage.wipe(2).unwrap();
    stage.restart(2).unwrap();

    let (stage, mut most) = (&stage, 0);
    thread::scope(|scope| {
        let visit = |(place, world)| {
            scope.spawn(move || {
                let call = |node| stage.call(node, world, "context", &json!({}), Some("key"));
                stage.insist([place % NODES.len()], call).success().unwrap();
                stage.wait_until_ready(2);
                wait_for_sleep(stage, world);
            })
        };
        let visits = Vec::from_iter(worlds.into_iter().enumerate().map(visit));
        while !visits.iter().all(|it| it.is_finished()) {
            most = NODES
                .iter()
                .map(|&it| loaded_megabytes(stage, it))
                .fold(most, u64::max);
            thread::sleep(std::time::Duration::from_millis(50));
        }
    });
    assert!((9..=45).contains(&most), "a node loaded {most} MB of rows");
}

#[test]
fn a_world_cannot_grow_into_the_room_that_a_sleeping_one_needs_to_wake() {
    let stage = Stage::start(
        "mischief",
        &["old", "new"],
        &["--memory-mb=60", "--sleep-after-ms=1000"],
    );
    for step in 0..15 {
        grow(&stage, "old", step).success().unwrap();
    }
    wait_for_sleep(&stage, "old");
    (0..9).for_each(|step| _ = grow(&stage, "new", step));

    let mut answer = json!(null);
    wait_until("the cap", || {
        let call = |node| stage.call(node, "new", "write", &json!({"text": "hi"}), None);
        answer = stage.insist([0], call).body;
        answer.get("error").is_some()
    });
    assert_says(answer, "nearly full");
}
