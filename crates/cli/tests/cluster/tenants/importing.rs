//! A token that completes large imports in many worlds at once, or leaves them unfinished.

use std::thread;

use reprise_types::{Field, Index, Schema, Table, TableKind, Type, Visibility};
use serde_json::json;

use super::{ask, module_with, peak_megabytes, tenant};
use crate::rig::{Stage, assert_says, find, wait_until};

const WORLDS: usize = 10;
const PARTS: u32 = 8;
const ROWS_IN_A_PART: u32 = 50_000;

fn module() -> Vec<u8> {
    let table = Table {
        name: "mark".into(),
        kind: TableKind::Rows,
        visibility: Visibility::Public,
        columns: vec![Field::new("id", Type::U32)],
        indexes: vec![Index {
            name: "key".into(),
            columns: vec![0],
            unique: true,
        }],
        auto_increment: None,
    };
    let schema = Schema {
        tables: vec![table],
        reducers: Vec::new(),
    };
    module_with(&schema, "")
}

/// Each import passes its world's quota and is undone, so all that it takes should be free for the next.
#[test]
fn imports_in_many_worlds_take_no_more_memory_than_a_few() {
    let stage = Stage::start_alone("mischief", &[], &[]);
    let limits = ["--worlds=w-*", "--max-worlds=10", "--quota-mb=1"];
    let studio = tenant(&stage, "studio", &limits);
    let post = |world: usize, step: &str, key: &str, body: &[u8]| {
        let path = format!("worlds/w-{world}/{step}");
        find("an outcome", || {
            let answer = stage.post_as(0, &path, (&studio, key), body).ok();
            answer.filter(|it| !matches!(it.status, 429 | 503 | 504))
        })
    };
    for world in 0..WORLDS {
        let publish = format!("POST worlds/w-{world}/publish");
        ask(&stage, &studio, &publish, &module()).success().unwrap();
        for part in 0..PARTS {
            let ids = part * ROWS_IN_A_PART..(part + 1) * ROWS_IN_A_PART;
            let rows = String::from_iter(ids.map(|id| format!("{{\"id\":{id}}}\n")));
            let step = format!("import/mark/part?id=1&after={part}");
            post(world, &step, &step, rows.as_bytes())
                .success()
                .unwrap();
        }
    }
    let before = peak_megabytes(&stage, 0);

    let step = format!("import/mark/apply?id=1&after={PARTS}");
    thread::scope(|scope| {
        for world in 0..WORLDS {
            let (post, step) = (&post, &step);
            scope.spawn(move || {
                assert_eq!(
                    post(world, step, step, b"").body["error"]["code"],
                    "too_large"
                )
            });
        }
    });

    let growth = peak_megabytes(&stage, 0) - before;
    assert!(growth < 600, "the node grew by {growth} MB");
}

/// Each world's parts are well within its own bound.
#[test]
fn unfinished_imports_in_many_worlds_take_only_a_share_of_a_node() {
    const MEMORY: usize = 128 << 20;
    const PART: usize = 1 << 20;
    let worlds = [
        "w-0", "w-1", "w-2", "w-3", "w-4", "w-5", "w-6", "w-7", "w-8", "w-9",
    ];
    let stage = Stage::start("mischief", &worlds, &["--memory-mb=128"]);
    let [studio, neighbour] =
        ["studio", "neighbour"].map(|it| tenant(&stage, it, &["--worlds=w-*", "--max-worlds=10"]));
    let row = |id| format!("{}\n", json!({"id": id, "text": "x".repeat(1000)}));
    let rows = String::from_iter((1..=PART / 1000).map(row));
    let post = |token: &String, world: usize, step: &str, body: &str| {
        let path = format!("worlds/w-{world}/import/note/{step}");
        let post = |node| stage.post_as(node, &path, (token, step), body.as_bytes());
        stage.insist([world % 3], post)
    };
    let part = |token, world, id| post(token, world, &format!("part?id={id}&after=0"), &rows);
    let fill = |token| {
        let refusal = (0..MEMORY / PART / 2)
            .map(|id| (id, part(token, id % WORLDS, id)))
            .find(|it| it.1.status != 200);
        let (kept, refusal) = refusal.expect("they take half of each node");
        assert_says(refusal.body, "leave a node no room");
        println!("{kept} were kept");
        kept
    };

    let kept = fill(&studio);
    assert!(kept >= MEMORY / PART / 8 - 1, "only {kept} were kept");

    // Another token can still make an import as large as any may be, and the owner has a share too.
    for after in 0..3 {
        let step = format!("part?id=1000&after={after}");
        let rows = String::from_iter((1..=PART / 1000).map(|it| row(after * PART + it)));
        post(&neighbour, 2, &step, &rows).success().unwrap();
    }
    (post(&neighbour, 2, "apply?id=1000&after=3", "").success()).unwrap();
    let owners = fill(&stage.token);
    assert!(owners >= MEMORY / PART / 32, "only {owners} were kept");
    assert!(kept + owners < MEMORY / PART / 2);

    // What was kept still is, small imports go on, and room comes back as the others end.
    part(&studio, 0, 0).success().unwrap();
    (post(&studio, 0, "apply?id=0&after=1", "").success()).unwrap();
    let whole = "POST worlds/w-1/import/note";
    ask(&stage, &studio, whole, rows.as_bytes())
        .success()
        .unwrap();
    for id in 1..kept {
        post(&studio, id % WORLDS, &format!("discard?id={id}"), "")
            .success()
            .unwrap();
    }
    let mut ids = kept + 1..;
    wait_until("room", || {
        part(&studio, 0, ids.next().unwrap()).status == 200
    });
}
