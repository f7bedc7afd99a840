//! What is in the log is run by every copy, and again after a restart. So none of it may take a node's
//! memory or its threads.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use reprise_client::{Config, Verdict};
use reprise_harness::Usage;
use reprise_types::input::Restoration;
use reprise_types::{
    Data, Field, Index, IndexId, Reducer, ReducerId, Revision, Schema, Table, TableId, TableKind,
    Timestamp, Trigger, Type, Visibility, wire,
};
use serde_json::json;

use super::modules::states_in;
use super::{ask, assemble, module_with, peak_megabytes, spinning_module, tenant};
use crate::rig::{NODES, Player, Stage, assert_says, find, finish, wait_until};

const LONG_CALLS: &[&str] = &["--worlds=t-*", "--ceiling-us=10000000"];

fn table(columns: Vec<Field>, indexes: &[Vec<u16>]) -> Table {
    let index = |(place, columns): (usize, &Vec<u16>)| Index {
        name: format!("index_{place}"),
        columns: columns.clone(),
        unique: place == 0,
    };
    Table {
        name: "thing".into(),
        kind: TableKind::Rows,
        visibility: Visibility::Public,
        columns,
        indexes: indexes.iter().enumerate().map(index).collect(),
        auto_increment: None,
    }
}

fn reducer(name: &str) -> Reducer {
    Reducer {
        name: name.into(),
        trigger: Trigger::Anyone,
        parameters: Vec::new(),
        returns: Type::UNIT,
        budget_us: Some(10_000),
    }
}

/// Has an issued token give the world `t-1` a module whose first reducer does `call`, and returns it.
fn publish(
    stage: &mut Stage,
    (table, reducers): (Table, Vec<Reducer>),
    data: &[u8],
    call: &str,
) -> String {
    let (token, tables) = (tenant(stage, "studio", LONG_CALLS), vec![table]);
    let call = format!("(if (i32.eqz (local.get 0)) (then {call}))");
    let module = assemble(&Schema { tables, reducers }, data, &call, "");
    (ask(stage, &token, "POST worlds/t-1/publish", &module).success()).unwrap();
    stage.worlds = vec!["t-1"];
    wait_until("the newest rules", || {
        stage.copy(0, "t-1")["revision"] == Revision::NEWEST.0
    });
    token
}

fn holder_of(stage: &Stage, token: &str) -> Player {
    let config = Config {
        token: Some(token.to_owned()),
        ..stage.guest_at(0)
    };
    Player::connect(&config, stage.world())
}

/// Makes the calls without waiting for any, and counts those that succeed.
fn pipeline(player: &Player, count: usize, reducer: &str, arguments: &impl Data) -> usize {
    let calls = Vec::from_iter((0..count).map(|_| player.client.call(reducer, arguments)));
    let verdicts = calls.into_iter().map(finish);
    verdicts
        .filter(|it| matches!(it, Verdict::Committed { .. }))
        .count()
}

#[track_caller]
fn assert_nodes_stayed_small(stage: &Stage) {
    let peaks = NODES.map(|node| peak_megabytes(stage, node));
    assert!(peaks.iter().all(|&it| it < 700), "{peaks:?} MB");
}

#[test]
fn a_pipeline_of_calls_that_each_emit_megabytes_does_not_fill_the_nodes() {
    let mut stage = Stage::start("mischief", &[], &[]);
    let mut noise = table(vec![Field::new("text", Type::String)], &[]);
    noise.kind = TableKind::Events;
    let event = "x".repeat(1_000_000).to_packed();
    let emit = format!(
        "(call $emit (i32.const 0) (i32.const 0) (i32.const {}))",
        event.len()
    );
    let reducers = vec![reducer("loud"), reducer("quiet")];
    let token = publish(&mut stage, (noise, reducers), &event, &emit.repeat(4));

    for token in [&token, &stage.token] {
        let player = holder_of(&stage, token);
        // These earn the account its window, and show that the reducer can end.
        pipeline(&player, 1000, "quiet", &());
        wait_until("one call", || pipeline(&player, 1, "loud", &()) == 1);
        pipeline(&player, 400, "loud", &());
    }

    stage.settle();
    assert_nodes_stayed_small(&stage);
}

#[test]
fn a_timer_with_a_large_row_does_not_fill_the_nodes() {
    let mut stage = Stage::start("mischief", &[], &[]);
    let columns = vec![
        Field::new("id", Type::U8),
        Field::new("due", Type::Timestamp),
        Field::new("every", Type::Duration),
        Field::new("pad", Type::String),
    ];
    let fire = Reducer {
        trigger: Trigger::Timer,
        parameters: vec![Field::new("row", Type::Struct(columns.clone()))],
        ..reducer("fire")
    };
    let mut timers = table(columns, &[vec![0], vec![1]]);
    timers.kind = TableKind::Timers {
        reducer: ReducerId(1),
        due: IndexId(1),
        every: Some(2),
    };
    let row = (0_u8, Timestamp(0), Duration::ZERO, "x".repeat(1_000_000)).to_packed();
    let set = format!(
        "(drop (call $upsert (i32.const 0) (i32.const 0) (i32.const {})))",
        row.len()
    );
    publish(&mut stage, (timers, vec![reducer("set"), fire]), &row, &set);

    let position = |node| stage.status(node, "t-1").ok()?["position"].as_u64();
    let enough = find("a position", || position(0)) + 1500;
    stage.run("set", json!({}));

    // On a busy machine one copy may fall ever further behind, until the timer is deleted.
    wait_until("the timers", || {
        NODES.iter().any(|&it| position(it) > Some(enough))
    });
    let path = "worlds/t-1/import/thing?replace=true&allow_empty=true";
    let delete = |node| stage.http(node, "POST", path, &stage.token, b"");
    stage.insist(NODES, delete).success().unwrap();

    stage.settle();
    assert_nodes_stayed_small(&stage);
}

/// If the list were walked for each column of each key, the call would take a quarter of an hour.
#[test]
fn a_write_finds_the_columns_behind_a_long_list_once_for_all_its_keys() {
    let mut stage = Stage::start("mischief", &[], &[]);
    let item = (0..14).fold(Type::U8, |it, _| Type::Struct(vec![Field::new("x", it)]));
    let mut columns = vec![Field::new("pad", Type::List(Box::new(item)))];
    columns.extend((1..64).map(|place| Field::new(&format!("c{place}"), Type::U8)));
    let things = table(columns, &vec![Vec::from_iter(1..64); 16]);
    let row = [vec![0_u8; 1_000_000].to_packed(), vec![0; 63]].concat();
    let write = |last: u8| {
        format!(
            "(i32.store8 (i32.const {}) (i32.const {last}))
             (drop (call $upsert (i32.const 0) (i32.const 0) (i32.const {})))",
            row.len() - 1,
            row.len()
        )
    };
    let call = String::from_iter((0..3).map(write));
    publish(&mut stage, (things, vec![reducer("write")]), &row, &call);

    stage.run("write", json!({}));

    assert_eq!(
        stage
            .rows("SELECT c63 FROM thing")
            .as_array()
            .unwrap()
            .len(),
        3
    );
}

/// It goes by the processor time that a node has used, which a busy machine does not stretch.
#[test]
#[cfg(target_os = "linux")]
fn more_long_calls_than_a_node_has_threads_keep_no_other_world_nor_the_directory_waiting() {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    // With four cores, a node has four threads for executors.
    let mut stage = Stage::with("mischief");
    let (all, mut few) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    let cores = (0..CpuSet::MAX_CPU).filter(|&core| all.is_set(core));
    cores.take(4).for_each(|core| few.set(core));
    sched_setaffinity(None, &few).unwrap();
    stage.kill_together(&NODES);
    stage.restart_all(&NODES);
    sched_setaffinity(None, &all).unwrap();
    stage.settle();

    let (stage, token) = (&stage, &tenant(&stage, "studio", LONG_CALLS));
    let worlds = ["t-1", "t-2", "t-3", "t-4"];
    for world in worlds {
        super::publish_long_call(stage, token, world);
    }
    let pid = stage.pid(0).unwrap();
    let used = || Usage::of(pid).unwrap().cpu;
    let spinning = || {
        let states = states_in(&format!("/proc/{pid}/task"));
        states.filter(|it| it.contains("(executor) R")).count()
    };

    thread::scope(|scope| {
        let before = used();
        for world in worlds {
            scope.spawn(move || super::spin(stage, token, world));
        }
        wait_until("the calls", || {
            used() > before + Duration::from_secs(1) && (0..20).all(|_| spinning() >= 4)
        });

        (stage
            .post(0, "call/write", &stage.token, br#"{"text": "a"}"#)
            .success())
        .unwrap();
        tenant(stage, "other", &["--worlds=other"]);

        let since = used() - before;
        assert!(since < Duration::from_secs(25), "it waited for {since:?}");
        for world in worlds {
            (ask(stage, token, &format!("DELETE worlds/{world}"), b"").success()).unwrap();
        }
    });
}

#[test]
fn a_step_of_a_restore_with_millions_of_empty_rows_or_counters_is_refused_as_it_is_read() {
    let stage = Stage::start("mischief", &[], &[]);
    let token = tenant(&stage, "studio", LONG_CALLS);
    let (table, rows) = (TableId(0), Vec::new());
    let mut rows = wire::encode(&Restoration::Rows { table, rows });
    rows.pop();
    rows.extend(wire::encode(&vec![0_u8; 5_000_000]));
    let counters = wire::encode(&Restoration::Open {
        counters: vec![0; 5_000_000],
        present: Vec::new(),
        state: Default::default(),
    });

    for step in [rows, counters] {
        let refusal = ask(&stage, &token, "POST worlds/t-1/restore", &step);
        assert_eq!(refusal.body["error"]["code"], "too_large");
    }
    assert_nodes_stayed_small(&stage);
}

#[test]
fn a_token_has_only_so_much_room_for_steps_of_many_small_rows_that_wait() {
    let stage = &Stage::start_alone("mischief", &[], &[]);
    let token = &tenant(stage, "studio", LONG_CALLS);
    (ask(
        stage,
        token,
        "POST worlds/t-1/publish",
        &spinning_module(1000, ""),
    )
    .success())
    .unwrap();
    let (table, rows) = (TableId(0), vec![Default::default(); 600_000]);
    let step = wire::encode(&Restoration::Rows { table, rows });

    // Two at once on one gateway are too many.
    let is_refused = AtomicBool::new(false);
    let send = || {
        let answer = stage.http(0, "POST", "worlds/t-1/restore", token, &step);
        let is_refusal = answer.is_ok_and(|it| it.body.to_string().contains("many large requests"));
        is_refused.fetch_or(is_refusal, Relaxed) || is_refusal
    };
    thread::scope(|scope| {
        (0..6).for_each(|_| _ = scope.spawn(|| wait_until("a refusal", send)));
    });

    let alone = ask(stage, token, "POST worlds/t-1/restore", &step);
    assert_says(alone.body, "that world is live");
}

/// A gateway has no share to take until it knows the world, and each of these names a new one.
#[test]
fn steps_of_many_small_rows_that_wait_for_their_worlds_do_not_fill_a_node() {
    let stage = &Stage::start("mischief", &[], &[]);
    let token = &tenant(stage, "studio", LONG_CALLS);
    let (table, rows) = (TableId(0), vec![Default::default(); 250_000]);
    let step = &wire::encode(&Restoration::Rows { table, rows });

    for world in 0..3 {
        let path = &format!("worlds/t-{world}/restore");
        let send = move || stage.http(0, "POST", path, token, step);
        thread::scope(|scope| (0..200).for_each(|_| _ = scope.spawn(send)));
    }

    assert_says(
        ask(stage, token, "POST worlds/t-0/restore", step).body,
        "no restore that has begun",
    );
    assert_nodes_stayed_small(stage);
}

#[test]
fn empty_imports_into_a_table_of_a_wide_type_do_not_each_log_the_type() {
    let stage = &Stage::start("mischief", &[], &[]);
    let token = &tenant(stage, "studio", LONG_CALLS);
    let fields = (0..15_000).map(|it| Field::new(&format!("{it:064x}"), Type::U8));
    let wide = Field::new("wide", Type::Struct(fields.collect()));
    let schema = Schema {
        tables: vec![table(vec![Field::new("id", Type::U8), wide], &[vec![0]])],
        reducers: Vec::new(),
    };
    (ask(
        stage,
        token,
        "POST worlds/t-1/publish",
        &module_with(&schema, ""),
    )
    .success())
    .unwrap();
    let import = |node| {
        let send = |node| stage.http(node, "POST", "worlds/t-1/import/thing", token, b"");
        stage.insist([node], send).success().unwrap();
    };
    import(1);
    let before = peak_megabytes(stage, 1);

    thread::scope(|scope| {
        (0..40).for_each(|_| _ = scope.spawn(|| (0..10).for_each(|_| import(0))));
    });

    import(1);
    let after = peak_megabytes(stage, 1);
    assert!(after < before + 150, "from {before} MB to {after}");
}

#[test]
fn an_issued_tokens_deep_pipeline_of_transfers_is_not_throttled() {
    let stage = Stage::with("bank");
    stage.run(
        "open",
        json!({"first": 0, "count": 2, "balance": 1_000_000}),
    );
    let player = holder_of(&stage, &tenant(&stage, "studio", &["--worlds=bank"]));

    let committed: usize = (0..10)
        .map(|_| pipeline(&player, 4000, "transfer", &(0_u32, 1_u32, 1_i64)))
        .sum();

    // A stalled machine may refuse some as `overloaded`, or leave their outcome unknown.
    assert!(committed > 4000);
    let status = stage.copy(stage.leader(), "bank");
    assert!(
        !status["throttled"].to_string().contains("transfer"),
        "{status}"
    );
}
