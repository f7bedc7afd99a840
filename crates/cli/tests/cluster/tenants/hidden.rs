//! What a guest can make of the rows that a rule hides.

use reprise_types::{Field, Index, Schema, Table, TableKind, Type, Visibility};
use serde_json::{Value, json};

use super::{guest, module_with};
use crate::rig::{Stage, assert_says, find, wait_until};

/// A world of one table, which has indexes on `id` and `x`.
fn sea(nodes: usize, rule: &str) -> Stage {
    let mut stage = Stage::of_size(nodes, "mischief", &[], &[]);
    publish(&stage, rule);
    stage.worlds = vec!["sea"];
    stage
}

fn publish(stage: &Stage, rule: &str) {
    stage.publish("sea", &module(rule)).unwrap();
}

fn module(rule: &str) -> Vec<u8> {
    let columns = ["id", "x", "aim", "cloak"].map(|it| Field::new(it, Type::U32));
    let index = |place: u16| Index {
        name: format!("by_{place}"),
        columns: vec![place],
        unique: place == 0,
    };
    let ship = Table {
        name: "ship".into(),
        kind: TableKind::Rows,
        visibility: Visibility::Rule(rule.into()),
        columns: [&columns[..], &[Field::new("log", Type::String)]].concat(),
        indexes: vec![index(0), index(1)],
        auto_increment: None,
    };
    let schema = Schema {
        tables: vec![ship],
        reducers: Vec::new(),
    };
    module_with(&schema, "")
}

fn launch(stage: &Stage, ships: impl Iterator<Item = Value>) {
    let rows = String::from_iter(ships.map(|it| it.to_string()));
    let answer = stage.post(0, "import/ship", &stage.token, rows.as_bytes());
    answer.success().unwrap();
}

/// A guest's rows, or the code of the error.
fn answer(stage: &Stage, sql: &str) -> Value {
    answer_of(stage, 0, sql)
}

fn answer_of(stage: &Stage, node: usize, sql: &str) -> Value {
    let token = guest(stage);
    find("an answer that is not throttled", || {
        let body = stage.post(node, "sql", &token, sql.as_bytes()).body;
        let answer = body.get("rows").unwrap_or(&body["error"]["code"]);
        (answer != "throttled").then(|| answer.clone())
    })
}

#[test]
fn a_join_that_guesses_a_hidden_value_is_answered_as_one_that_does_not() {
    let stage = sea(1, "cloak <> 1");
    let ship = |id, x, aim, cloak| json!({"id": id, "x": x, "aim": aim, "cloak": cloak, "log": ""});
    launch(&stage, (0..2000).map(|id| ship(id, 1, 0, 1)));
    launch(
        &stage,
        (2000..5000).map(|id| ship(id, 10 + id % 2, id % 2, 0)),
    );

    for x in [10, 11] {
        let sql = format!("SELECT COUNT(*) FROM ship a JOIN ship b ON b.x = a.aim WHERE a.x = {x}");
        assert_eq!(answer(&stage, &sql), json!([{"count": 0}]), "{sql}");
    }
}

/// If its lookups came upon the hidden ships, the join would be too costly.
#[test]
fn an_index_keeps_to_visible_rows_after_a_restart_and_after_its_rule_has_changed() {
    let mut stage = sea(3, "cloak <> 1");
    let ship = |id, x, aim, cloak| json!({"id": id, "x": x, "aim": aim, "cloak": cloak, "log": ""});
    launch(&stage, (0..2000).map(|id| ship(id, 1, 1, 1)));
    launch(&stage, (2000..4000).map(|id| ship(id, 2, 1, 2)));
    launch(
        &stage,
        (4000..6000).map(|id| ship(id, 10 + id % 2, 1 + id % 2, 0)),
    );
    let check = |stage: &Stage, hidden_x: u32, visible: u32| {
        let join = "SELECT COUNT(*) FROM ship a JOIN ship b ON b.x = a.aim WHERE a.x = ";
        assert_eq!(
            answer(stage, &format!("{join}{}", 9 + hidden_x)),
            json!([{"count": 0}])
        );
        let count = format!("SELECT COUNT(*) FROM ship WHERE x = {}", 3 - hidden_x);
        assert_eq!(answer(stage, &count), json!([{"count": visible}]));
        assert_says(
            answer(stage, &format!("EXPLAIN {count}")),
            "1 range of index by_1",
        );
    };
    check(&stage, 1, 2000);

    stage.kill_together(&[0, 1, 2]);
    stage.restart_all(&[0, 1, 2]);
    stage.settle();
    check(&stage, 1, 2000);

    publish(&stage, "cloak <> 2");
    launch(
        &stage,
        [ship(6000, 1, 0, 0), ship(6001, 1, 0, 2)].into_iter(),
    );
    stage.settle();
    check(&stage, 2, 2001);
}

#[test]
fn a_costly_rule_is_not_tried_for_nothing_on_rows_that_are_looked_up() {
    let patterns = Vec::from_iter((0..13).map(|it| format!("log NOT LIKE '%a_{it}'")));
    let stage = sea(1, &patterns.join(" AND "));
    let log = "a".repeat(250_000) + "9";
    for id in 0..400 {
        let ship = json!({"id": id, "x": 0, "aim": 0, "cloak": 0, "log": log});
        launch(&stage, [ship].into_iter());
    }

    let look_up = |ids: std::ops::Range<u32>| {
        let ids = Vec::from_iter(ids.map(|it| it.to_string())).join(",");
        answer(&stage, &format!("SELECT id FROM ship WHERE id IN ({ids})"))
    };
    assert_eq!([look_up(0..3), look_up(400..403)], [json!([]), json!([])]);
    assert_eq!(look_up(0..400), "query_too_costly");
    assert_eq!(look_up(400..800), "query_too_costly");
}

/// Each ship's cloak is its id modulo 3, plus the number of times that it has been written again.
#[test]
fn a_new_rule_hides_just_its_rows_on_every_node_though_they_fail_beside_writes_in_its_steps() {
    const SHIPS: u32 = 150_000;
    let mut stage = sea(3, "cloak <> 1");
    let mut cloaks = Vec::from_iter((0..SHIPS).map(|id| id % 3));
    let ship = |id, cloak| json!({"id": id, "x": id % 7, "aim": 0, "cloak": cloak, "log": ""});
    for first in (0..SHIPS).step_by(15_000) {
        launch(&stage, (first..first + 15_000).map(|id| ship(id, id % 3)));
    }
    let mut spread = (0..).map(|it: u64| (it * 7919 % u64::from(SHIPS)) as u32);
    let mut write = |stage: &Stage| {
        let rows = String::from_iter((&mut spread).take(100).map(|id| {
            let cloak = &mut cloaks[id as usize];
            *cloak = (*cloak + 1) % 3;
            ship(id, *cloak).to_string()
        }));
        let (path, rows) = ("worlds/sea/import/ship", rows.as_bytes());
        let send = |node| stage.http(node, "POST", path, &stage.token, rows);
        stage.insist(stage.running(), send).success().unwrap();
    };
    let progress = |stage: &Stage| stage.copy(stage.leader(), "sea")["upgrade"]["stage"].take();

    // The first is superseded part way.
    for rule in ["cloak <> 0", "cloak <> 2"] {
        let begun = stage.post(0, "publish?until=begun", &stage.token, &module(rule));
        begun.success().unwrap();
        wait_until("the first step", || {
            write(&stage);
            progress(&stage) != "compiling"
        });
    }
    let primary = stage.leader();
    stage.kill(primary).unwrap();
    write(&stage);
    stage.restart(primary).unwrap();
    wait_until("the switch", || {
        write(&stage);
        progress(&stage) == "live"
    });
    write(&stage);
    stage.settle();

    for (node, x) in (0..3).flat_map(|node| (0..7).map(move |x| (node, x))) {
        let shown = (x..SHIPS).step_by(7).filter(|&id| cloaks[id as usize] != 2);
        let (count, sum) = (shown.clone().count(), shown.map(u64::from).sum::<u64>());
        let sql = format!("SELECT COUNT(*) AS n, SUM(id) AS ids FROM ship WHERE x = {x}");
        assert_eq!(
            answer_of(&stage, node, &sql),
            json!([{"n": count, "ids": sum}])
        );
    }
}

/// A restore is how a world of an earlier release, which took such a rule, comes back from its archive.
#[test]
fn a_personal_rule_is_not_published_without_its_index_but_is_restored() {
    let stage = Stage::of_size(1, "mischief", &[], &[]);
    let rule = |column| format!("{column} IN (SELECT id FROM ship WHERE id = 1)");
    let send = |path: &str, body: &[u8]| {
        super::ask(
            &stage,
            &stage.token,
            &format!("POST worlds/sea/{path}"),
            body,
        )
    };

    for path in ["publish?until=planned", "publish"] {
        let refusal = send(path, &module(&rule("aim"))).body;
        assert_eq!(refusal["error"]["code"], "bad_module");
        assert_says(refusal, "needs an index of `ship` on (aim)");
    }

    let begin = reprise_types::input::Restoration::Begin {
        module: module(&rule("aim")).into(),
        metering: reprise_sandbox::METERING_VERSION,
        ceiling_us: reprise_sandbox::DEFAULT_CEILING_US,
    };
    send("restore", &reprise_types::wire::encode(&begin))
        .success()
        .unwrap();
    // A world that is half restored takes no publish.
    stage.order("world delete sea --yes");
    send("publish", &module(&rule("x"))).success().unwrap();
}
