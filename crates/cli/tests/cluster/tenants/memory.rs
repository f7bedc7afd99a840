//! Plain use that would take a node far past its memory, if each client or world were served by itself.

use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use reprise_harness::Response;
use reprise_types::protocol::{ClientMessage, ServerMessage, Subscribe};
use reprise_types::{ErrorCode, QueryId, RequestId, wire};
use serde_json::json;

use super::{ask, peak_megabytes};
use crate::rig::{NODES, Socket, Stage, assert_says, find, wait_until};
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

/// The sum of a node's metrics of memory whose lines have these words.
fn megabytes(stage: &Stage, node: usize, words: &str) -> u64 {
    let page = stage.metrics(node, &stage.token).unwrap_or_default();
    let is_wanted = |it: &&str| it.starts_with("reprise_") && it.contains("_memory_bytes");
    let lines = page
        .lines()
        .filter(is_wanted)
        .filter(|it| it.contains(words));
    lines
        .map(|it| it.rsplit(' ').next().unwrap().parse::<u64>().unwrap())
        .sum::<u64>()
        >> 20
}

/// Runs a reducer that takes a text.
fn say(stage: &Stage, node: usize, world: &str, reducer: &str, text: &str) {
    let (arguments, key) = (json!({ "text": text }), rand::random::<u128>().to_string());
    let call = |node| stage.call(node, world, reducer, &arguments, Some(&key));
    stage.insist([node], call).success().unwrap();
}

#[test]
fn sleeping_worlds_that_do_not_fit_together_take_turns_to_wake_and_to_be_repaired() {
    let worlds = ["a", "b", "c", "d", "e", "f"];
    let mut stage = Stage::start(
        "mischief",
        &[&worlds[..], &["played"]].concat(),
        &["--memory-mb=50", "--sleep-after-ms=1000"],
    );
    for pair in worlds.chunks(2) {
        for world in pair {
            (0..5).for_each(|step| _ = grow(&stage, world, step).success().unwrap());
        }
        pair.iter().for_each(|world| wait_for_sleep(&stage, world));
    }
    grow(&stage, "played", 0).success().unwrap();
    visit_together(&stage, worlds, Instant::now());

    stage.kill(2).unwrap();
    stage.wipe(2).unwrap();
    let began = Instant::now();
    stage.restart(2).unwrap();
    visit_together(&stage, worlds, began);
}

/// Adds a row to each, and to `played` until they sleep again. No copy waited for memory before `began`.
fn visit_together(stage: &Stage, worlds: [&'static str; 6], began: Instant) {
    let mut most = 0;
    // Only a copy that has waited five seconds may take the room in which the others grow, as on a busy machine.
    let add_row = |node, world| {
        let call = |node| stage.call(node, world, "write", &json!({"text": "hi"}), None);
        let answer = stage.insist([node], call);
        if answer.status != 200 {
            assert_says(&answer.body, "nearly full");
            assert!(began.elapsed().as_secs() >= 5, "{world} is capped");
        }
    };
    thread::scope(|scope| {
        let visit = |(place, world)| {
            scope.spawn(move || {
                add_row(place % NODES.len(), world);
                stage.wait_until_ready(2);
                wait_for_sleep(stage, world);
            })
        };
        let visits = Vec::from_iter(worlds.into_iter().enumerate().map(visit));
        while !visits.iter().all(|it| it.is_finished()) {
            add_row(0, "played");
            let loaded = NODES.map(|it| megabytes(stage, it, "\"rows\""));
            most = loaded.into_iter().fold(most, u64::max);
            thread::sleep(Duration::from_millis(50));
        }
    });
    // All would take 59 MiB. A copy that is being repaired may take a node to nine tenths of its 50.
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

#[test]
fn a_copy_that_waits_for_memory_keeps_its_log_short_and_loses_nothing() {
    let flags = ["--sleep-after-ms=0", "--snapshot-log-bytes=500000"];
    let mut stage = Stage::start("mischief", &["a", "b"], &flags);
    let has_short_log = |stage: &Stage, world| {
        say(stage, 0, world, "mutter", &"x".repeat(50_000));
        megabytes(stage, 2, "\"log\"") < 3
    };
    for world in ["a", "b"] {
        (0..7).for_each(|step| _ = grow(&stage, world, step).success().unwrap());
        stage.settle();
        wait_until("a snapshot", || has_short_log(&stage, world));
    }
    stage.restart_by_shell(2, "export REPRISE_MEMORY_MB=16");
    let [loaded, waiting] = find("a world to be loaded", || {
        let is_loaded = |[it, _]: &[&str; 2]| megabytes(&stage, 2, &format!("world=\"{it}\"")) > 12;
        [["a", "b"], ["b", "a"]].into_iter().find(is_loaded)
    });

    (0..100).for_each(|_| say(&stage, 0, waiting, "mutter", &"x".repeat(100_000)));
    wait_until("the log to be trimmed", || has_short_log(&stage, waiting));

    assert!(megabytes(&stage, 2, "\"rows\"") < 20, "both are loaded");
    stage.order(&format!("world delete {loaded} --yes"));
    stage.worlds = vec![waiting];
    stage.settle();
    let count = stage.rows_from([2], waiting, "SELECT COUNT(*) AS n FROM letter");
    assert_eq!(count, json!([{"n": 280}]));
}

#[test]
#[cfg(target_os = "linux")]
fn more_worlds_than_a_node_has_addresses_for_take_turns_to_wake() {
    let mut stage = Stage::of_size(1, "mischief", &["w0"], &["--", "--sleep-after-ms=1000"]);
    let module = reprise_builder::bundled_module("mischief").unwrap();
    let worlds = Vec::from_iter((1..=20).map(|it| format!("w{it}")));
    for world in &worlds {
        let request = format!("POST worlds/{world}/publish");
        ask(&stage, &stage.token, &request, &module)
            .success()
            .unwrap();
    }
    wait_until("sleep", || worlds.iter().all(|it| is_asleep(&stage, 0, it)));

    // A world takes 8 GiB of them.
    stage.restart_by_shell(0, &format!("ulimit -v {}", 128 << 20));
    thread::scope(|scope| {
        for world in &worlds {
            scope.spawn(|| say(&stage, 0, world, "write", "hi"));
        }
    });

    let log = stage.log(0).unwrap();
    assert!(!log.contains("mmap"), "{log}");
}

#[test]
fn small_worlds_that_begin_to_change_keep_no_more_history_than_their_node_has_room_for() {
    let stage = Stage::of_size(1, "mischief", &["w0"], &["--", "--memory-mb=16"]);
    let module = reprise_builder::bundled_module("mischief").unwrap();
    let worlds = Vec::from_iter((1..=20).map(|it| format!("w{it}")));
    for world in &worlds {
        let request = format!("POST worlds/{world}/publish");
        ask(&stage, &stage.token, &request, &module)
            .success()
            .unwrap();
    }

    for world in worlds.iter().cycle().take(20 * 30) {
        say(&stage, 0, world, "shout", &"x".repeat(40_000));
    }

    // Worlds have 12 MiB and the node's own 128, of which these take 42 when idle.
    wait_until("old changes to be forgotten", || {
        worlds.iter().for_each(|it| say(&stage, 0, it, "shout", ""));
        megabytes(&stage, 0, "history") < 12 + 128 - 42
    });
}

#[test]
#[cfg(target_os = "linux")]
fn a_full_node_takes_back_the_memory_that_calls_have_used() {
    use reprise_types::resources::{MEMORY_MIB, SECTION};

    let stage = Stage::of_size(1, "mischief", &["rows"], &["--", "--memory-mb=220"]);
    let declared = String::from_iter(MEMORY_MIB.declare(256).map(|it| format!("\\{it:02x}")));
    let module = super::assemble(
        &super::spinning_schema(10_000_000),
        &[],
        "(memory.fill (i32.const 0) (i32.const 1) (i32.const 0x10000000))
            (call $finish (i32.const 0) (i32.const 0) (i32.const 0))",
        &format!(r#"(@custom "{SECTION}" "{declared}")"#),
    );
    let send = |request, body: &[u8]| ask(&stage, &stage.token, request, body).success().unwrap();
    send("POST worlds/paths/publish?ceiling_us=10000000", &module);
    send("POST worlds/paths/call/spin", b"");
    let before = super::status_megabytes(&stage, 0, "VmRSS:");

    (0..20).for_each(|step| _ = grow(&stage, "rows", step));

    wait_until("the module's memory to be given back", || {
        super::status_megabytes(&stage, 0, "VmRSS:") < before
    });
}
