//! Text as a query and as a visibility rule: parsed, planned and run. A live query's rows, brought
//! up to date by its feed or by resuming, must be those that loading it afresh gives.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use reprise_query::{Budget, Catalog, Feeds, History, LiveQuery};
use reprise_store::{Change, Tables};
use reprise_types::protocol::delta::{self, Operation};
use reprise_types::{Identity, IndexId, Position, Schema, Table, Type, Visibility, json};
use reprise_world::{Event, Output};

use crate::rig::game::{LIVE_QUERIES, PLAYER, SCHEMA, new_world, play_round};

const BUDGET: Budget = Budget {
    rows: 100_000,
    bytes: 1 << 20,
    stop: None,
};

/// A world before and after some play.
struct Scene {
    catalog: Catalog,
    before: Tables,
    changes: Vec<Change>,
    events: Vec<Event>,
    after: Tables,
}

static SCENE: LazyLock<Scene> = LazyLock::new(|| {
    let mut world = new_world();
    play_round(&mut world, 0);
    let before = world.tables().clone();
    let Output {
        changes, events, ..
    } = play_round(&mut world, 1);
    Scene {
        catalog: Catalog::new(SCHEMA.clone()).unwrap(),
        before,
        changes,
        events,
        after: world.tables().clone(),
    }
});

pub fn run(bytes: &[u8]) {
    let text = String::from_utf8_lossy(bytes);
    for viewer in [Identity::OWNER, PLAYER] {
        read(&SCENE.catalog, &text, viewer);
    }

    let Some((_, rule)) = text.split_once("WHERE") else {
        return;
    };
    let mut schema = Schema::clone(&SCHEMA);
    let sample = usize::from(schema.table_id("sample").unwrap().0);
    schema.tables[sample].visibility = Visibility::Rule(rule.to_owned());
    if let Ok(catalog) = Catalog::new(Arc::new(schema)) {
        read(&catalog, "SELECT * FROM sample", PLAYER);
    }
}

fn read(catalog: &Catalog, sql: &str, viewer: Identity) {
    if let Ok(query) = catalog.query(sql, viewer) {
        let ty = Type::Struct(query.columns().to_vec());
        for row in query.run(&SCENE.after, BUDGET).unwrap_or_default() {
            json::from_packed(&ty, &row).unwrap();
        }
    }
    if let Ok(query) = catalog.live(sql, viewer) {
        follow(&query, &SCENE);
    }
}

fn follow(query: &LiveQuery, scene: &Scene) {
    let load = |tables| query.load(tables, &mut { BUDGET });
    let mut feeds = Feeds::default();
    let opened = feeds.open(query.clone());
    let (Ok(before), Ok(after), Ok(feed)) = (load(&scene.before), load(&scene.after), opened)
    else {
        return;
    };
    let table = query.result().map_or(SCHEMA.table(query.table()), |it| it);
    let (expected, changes) = (rows(table, &[&after]), &scene.changes);
    let events = || scene.events.iter().map(placed);

    let fed = feeds.advance(&scene.after, changes, events());
    assert_eq!(fed.overrun(), []);
    assert_eq!(
        rows(table, &[&before, fed.get(feed).unwrap_or(&[])]),
        expected
    );
    feeds.close(feed);

    let mut history = History::new(1 << 20);
    history.record(Position(1), Position(2), changes, events());
    let queries = std::slice::from_ref(query);
    let past = history.since(Position(1)).unwrap();
    if let Some(missed) = past.resume(&scene.after, queries, &mut { BUDGET }) {
        assert_eq!(rows(table, &[&before, &missed[0]]), expected);
    }
}

fn placed(event: &Event) -> reprise_query::Event<'_> {
    reprise_query::Event {
        table: event.table,
        row: &event.row,
        changes_before: event.changes_before,
    }
}

/// What a client holds after these runs of operations.
fn rows(table: &Table, runs: &[&[u8]]) -> BTreeMap<Vec<u8>, Vec<u8>> {
    let mut rows = BTreeMap::new();
    for operation in runs.iter().flat_map(|run| delta::operations(run)) {
        let mut bytes = Vec::new();
        match operation.unwrap() {
            Operation::Put(row) => {
                table.write_key(&mut bytes, IndexId::PRIMARY, row);
                rows.insert(bytes, row.to_vec());
            }
            Operation::Patch { key, mask, values } => {
                delta::patch(&mut bytes, &table.columns, &rows[key], mask, values).unwrap();
                rows.insert(key.to_vec(), bytes);
            }
            Operation::Remove(key) => drop(rows.remove(key)),
            Operation::Event(_) => {}
        }
    }
    rows
}

pub fn seeds() -> Vec<Vec<u8>> {
    let one_off = [
        "SELECT COUNT(*), SUM(points) AS total FROM score WHERE (level, points) IN ((1, 10))",
        "SELECT n.text, l.id FROM note n INNER JOIN letter l ON n.id = l.id ORDER BY n.text DESC",
        "SELECT \"text\" FROM note WHERE id NOT IN (1, 2) ORDER BY id ASC LIMIT 3 OFFSET 1;",
        "SELECT SUM(an_f32) FROM sample WHERE who = :caller AND flag = TRUE AND blob <> x'00ff'",
        "SELECT * FROM sample WHERE moment >= 1 AND span <= 2e3 OR maybe IS NULL -- a remark",
        "SELECT level, MIN(points), MAX(points) FROM score GROUP BY level ORDER BY COUNT(*) DESC",
        "EXPLAIN SELECT * FROM note WHERE text LIKE 'a_%b'",
        "SELECT * FROM note WHERE id NOT IN (SELECT id FROM letter WHERE recipient = :caller)",
        "SELECT id FROM note WHERE id <= (SELECT id + 2 FROM letter) ORDER BY text LIMIT 2",
        "SELECT COUNT(*), SUM(points) FROM score WHERE level > 0",
    ];
    let queries = LIVE_QUERIES.into_iter().chain(one_off).map(str::to_owned);
    let columns = SCHEMA.tables.iter().flat_map(|table| {
        let names = table.columns.iter().map(|column| &column.name);
        names.map(|name| format!("SELECT * FROM {} WHERE {name} >= 1", table.name))
    });
    queries.chain(columns).map(String::into_bytes).collect()
}
