//! Memory that no quota counts, and that a node must count all the same.

use reprise_types::{Schema, wire};
use serde_json::json;

use super::ask;
use crate::rig::{Stage, assert_says, find, wait_until};

#[test]
fn a_node_takes_no_more_matches_than_their_modules_constants_leave_room_for() {
    let stage = Stage::start_alone("mischief", &[], &["--memory-mb=64"]);
    let schema = wire::encode(&Schema::default());
    let module = format!(
        r#"(module
            (import "reprise_v1" "finish" (func $finish (param i32 i32 i32)))
            (memory 200) (data (i32.const 8) "{}")
            (func (export "reprise_describe") (call $finish (i32.const 0) (i32.const 8) (i32.const {})))
            (func (export "reprise_prepare") (memory.fill (i32.const 0x10000) (i32.const 7) (i32.const 0xc00000)))
            (func (export "reprise_call") (param i32 i32)))"#,
        String::from_iter(schema.iter().map(|it| format!("\\{it:02x}"))),
        schema.len(),
    );
    stage
        .publish("vale", &wat::parse_str(module).unwrap())
        .unwrap();
    stage.order("world template vale --expire-after 600");
    let create = |key: u32| {
        let request = format!("PUT worlds/vale/matches/m{key}");
        ask(&stage, &stage.token, &request, b"")
    };

    // Were the constants left out, more than twice as many would fit.
    (0..16).for_each(|key| _ = create(key));
    let refusal = find("a refusal", || {
        let answer = create(99);
        ask(&stage, &stage.token, "DELETE worlds/vale--m99", b"");
        (answer.status != 200).then_some(answer)
    });

    assert_says(refusal.body, "no memory for another world");
}

#[test]
fn long_lines_of_the_log_go_when_the_node_is_short_of_memory() {
    let stage = Stage::start_alone("mischief", &["mischief"], &["--memory-mb=1"]);
    let text = "x".repeat(2000);

    for _ in 0..100 {
        stage.run("mutter", json!({"text": text}));
    }
    stage.add_scores(0..1500);

    wait_until("the older lines to go", || {
        let logs = ask(&stage, &stage.token, "GET worlds/mischief/logs", b"").body;
        logs["dropped"].is_u64() && (1..100).contains(&logs["lines"].as_array().unwrap().len())
    });
}

#[test]
fn failed_timers_count_towards_a_nodes_memory() {
    let stage = Stage::alone("mischief");
    let alarm = json!({"due": 0, "every": null, "fails": true});
    let row = |id: u32| format!("{{\"id\": {id}, {}\n", &alarm.to_string()[1..]);
    let counted = || {
        let page = stage.metrics(0, &stage.token).unwrap();
        let mut lines = page
            .lines()
            .filter(|it| it.starts_with("reprise_world_memory_bytes"));
        let line = lines.find(|it| it.contains("mischief") && it.contains("rows"));
        line.unwrap()
            .rsplit(' ')
            .next()
            .unwrap()
            .parse::<u64>()
            .unwrap()
    };
    let before = counted();

    let rows = String::from_iter((1..=2000).map(row));
    let request = "POST worlds/mischief/import/alarm";
    ask(&stage, &stage.token, request, rows.as_bytes())
        .success()
        .unwrap();
    wait_until("every timer to fail", || {
        stage.rows("SELECT id FROM alarm LIMIT 1") == json!([])
    });

    wait_until("them to be counted", || {
        let rows = stage.copy(0, "mischief")["used_bytes"].as_u64().unwrap();
        counted() > before.max(rows) + 2000 * 100
    });
    // This is what decides whether sleepers have room to wake, so it must leave out a snapshot's copies.
    let each = (counted() - before) / 2000;
    assert!(each < 400, "a failed timer counts for {each} bytes");
}
