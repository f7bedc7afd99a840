//! Small inputs that would change a great many bytes, or take a great deal of work that no budget pays for.

use reprise_types::input::{Action, Batch, Import, Input, Restoration};
use reprise_types::upgrade::{Heritage, Stage as Progress};
use reprise_types::*;
use reprise_world::limits::MAX_PART_BYTES;
use reprise_world::{Output, World, import_columns};

use crate::memory::growth_mb;
use crate::stage::*;

const BEFORE: Revision = Revision(4);

/// Memory begins with `data`, and the reducers are `bodies`.
pub(crate) fn module(
    schema: &Schema,
    heritage: &[Heritage],
    data: &[u8],
    bodies: &[String],
) -> Bytes {
    let quoted = |bytes: &[u8]| String::from_iter(bytes.iter().map(|it| format!("\\{it:02x}")));
    let description = wire::encode(&(schema, heritage));
    let case =
        |(number, body)| format!("(if (i32.eq (local.get 0) (i32.const {number})) (then {body}))");
    let text = format!(
        r#"(module
            (import "reprise_v1" "input" (func $input (param i32)))
            (import "reprise_v1" "upsert" (func $upsert (param i32 i32 i32) (result i32)))
            (import "reprise_v1" "finish" (func $finish (param i32 i32 i32)))
            (memory 40) (data (i32.const 0) "{}") (data (i32.const 0x110000) "{}")
            (func (export "reprise_describe")
                (call $finish (i32.const 0) (i32.const 0x110000) (i32.const {})))
            (func (export "reprise_call") (param i32 i32) (local $i i32) {}))"#,
        quoted(data),
        quoted(&description),
        description.len(),
        String::from_iter(bodies.iter().enumerate().map(case)),
    );
    wat::parse_str(text).unwrap().into()
}

/// The first column is its key.
pub(crate) fn table(name: &str, columns: &[Field]) -> Table {
    Table {
        name: name.into(),
        kind: TableKind::Rows,
        visibility: Visibility::Public,
        columns: columns.to_vec(),
        indexes: vec![index(0, true)],
        auto_increment: None,
    }
}

pub(crate) fn index(column: u16, unique: bool) -> Index {
    Index {
        name: format!("by_{column}"),
        columns: vec![column],
        unique,
    }
}

pub(crate) fn reducer(name: &str, trigger: Trigger, parameters: Vec<Field>) -> Reducer {
    Reducer {
        name: name.into(),
        trigger,
        parameters,
        returns: Type::UNIT,
        budget_us: Some(10_000),
    }
}

pub(crate) fn repeat(count: u32, body: &str) -> String {
    format!(
        "(loop {body}
            (br_if 0 (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const {count}))))"
    )
}

pub(crate) fn upsert(table: u32, length: usize) -> String {
    format!("(drop (call $upsert (i32.const {table}) (i32.const 0) (i32.const {length})))")
}

fn revise(stage: &mut Stage, revision: Revision) {
    let node = NodeId(1);
    stage.apply([Input::Revise(vec![Pledge { node, revision }])]);
}

pub(crate) fn published(module: Bytes, revision: Revision) -> Stage {
    let mut stage = Stage::unpublished();
    revise(&mut stage, revision);
    stage.apply([Input::DefaultQuota(10 << 20)]);
    value(stage.ask(publish(module, None)));
    stage
}

/// It has one timer of 200 KB, which repeats each millisecond and is 900 of them behind.
fn with_a_heavy_timer(revision: Revision) -> Stage {
    let columns = [
        Field::new("id", Type::U8),
        Field::new("due", Type::Timestamp),
        Field::new("every", Type::Duration),
        Field::new("pad", Type::String),
    ];
    let mut timers = table("timer", &columns);
    timers.indexes.push(index(1, false));
    timers.kind = TableKind::Timers {
        reducer: ReducerId(1),
        due: IndexId(1),
        every: Some(2),
    };
    let row = Field::new("row", Type::Struct(columns.to_vec()));
    let schema = Schema {
        tables: vec![timers],
        reducers: vec![
            reducer("set", Trigger::Anyone, Vec::new()),
            reducer("fire", Trigger::Timer, vec![row]),
        ],
    };
    let row = (0_u8, START, MILLISECOND, "x".repeat(200_000)).to_packed();

    let mut stage = published(
        module(&schema, &[], &row, &[upsert(0, row.len())]),
        revision,
    );
    value(stage.ask(invoke("set", ())));
    stage.now = stage.now + 900 * MILLISECOND;
    stage
}

#[test]
fn a_timers_own_row_counts_towards_its_ticks_work() {
    let mut stage = with_a_heavy_timer(Revision(5));
    stage.apply([Input::Tick]);
    assert_eq!(stage.out.timers_fired, 3);
}

#[test]
fn a_tick_of_an_earlier_revision_fires_as_many_as_it_did_but_in_small_parts() {
    let mut stage = with_a_heavy_timer(BEFORE);
    let first = stage.world.position();
    let batch = Batch::new(stage.now, [7; 16], vec![Input::Tick, Input::BackgroundTick]);

    let (mut done, mut ends, mut fired) = (0, 0, 0);
    loop {
        let out = &mut Output::default();
        let has_ended = stage
            .world
            .apply_part(&batch, &mut done, out, |_| ends += 1);
        assert!(out.changes.len() * 400_000 < MAX_PART_BYTES + 500_000);
        fired += out.timers_fired;
        if has_ended.unwrap() {
            break;
        }
    }

    assert_eq!((fired, ends), (256, 2));
    assert_eq!(stage.world.position().0, first.0 + 257);
    assert_eq!(stage.world.next_timer(), Some(START + 256 * MILLISECOND));
}

/// `early` has been converted and is empty, while `late` has not. `fill_early` writes 2,000 rows.
fn converting(revision: Revision, default_bytes: usize, function_loops: Option<u32>) -> Stage {
    let (id, pad) = (Field::new("id", Type::U16), Field::new("pad", Type::String));
    let fill = |table| {
        let number = "(i32.store16 (i32.const 0) (local.get $i))";
        repeat(2000, &format!("{number} {}", upsert(table, 2)))
    };
    let schema = |columns: &[Field]| Schema {
        tables: vec![table("early", columns), table("late", columns)],
        reducers: Vec::from(
            ["fill_early", "fill_late"].map(|it| reducer(it, Trigger::Anyone, vec![])),
        ),
    };
    let (old, mut bodies) = (schema(std::slice::from_ref(&id)), vec![fill(0), fill(1)]);
    let mut stage = published(module(&old, &[], &[], &bodies), revision);
    value(stage.ask(invoke("fill_late", ())));

    let mut new = schema(&[id.clone(), pad.clone()]);
    let heritage = [("early", default_bytes), ("late", 0)].map(|(table, bytes)| Heritage {
        table: table.into(),
        defaults: vec![("pad".into(), "x".repeat(bytes).to_packed().into())],
        ..Heritage::default()
    });
    if let Some(loops) = function_loops {
        let old_row = Field::new("early", Type::Struct(vec![id.clone()]));
        new.reducers.push(Reducer {
            returns: Type::Struct(vec![id, pad]),
            ..reducer("convert", Trigger::Migration, vec![old_row])
        });
        let give =
            "(call $input (i32.const 0)) (call $finish (i32.const 0) (i32.const 32) (i32.const 3))";
        bodies.push(repeat(loops, "") + give);
    }
    stage.begin(module(&new, &heritage, &[], &bodies), None);
    stage.apply([stage.step(100)]);
    assert!(rows_converted(&stage) > 0);
    stage
}

#[track_caller]
fn rows_converted(stage: &Stage) -> u64 {
    match &stage.world.upgrade().unwrap().stage {
        Progress::Converting { done, .. } => *done,
        progress => panic!("{progress:?}"),
    }
}

#[test]
fn an_upgrade_is_given_up_within_a_call_whose_rows_it_has_no_room_or_no_time_for() {
    for (bytes, loops, words) in [(50_000, None, "quota"), (0, Some(2_000_000), "keep up")] {
        let mut stage = converting(Revision(5), bytes, loops);

        value(stage.ask(invoke("fill_early", ())));

        assert!(stage.world.candidate().is_none());
        assert!(stage.finish().unwrap_err().contains(words));
        assert_eq!(stage.world.tables().len(TableId(0)), 2000);
    }
}

#[test]
fn an_upgrade_follows_a_large_call_if_its_rows_fit_and_its_function_is_of_a_usual_cost() {
    for (bytes, loops) in [(4000, None), (0, Some(100_000))] {
        let mut stage = converting(Revision(5), bytes, loops);
        value(stage.ask(invoke("fill_early", ())));
        assert_eq!(stage.finish(), Ok(()));
    }
}

#[test]
fn an_upgrade_of_an_earlier_revision_fails_only_at_its_next_step() {
    let mut stage = converting(BEFORE, 50_000, None);
    value(stage.ask(invoke("fill_early", ())));
    assert!(stage.world.candidate().is_some());
    assert!(stage.finish().unwrap_err().contains("quota"));
}

#[test]
fn an_upgrade_of_an_earlier_revision_does_not_keep_rows_far_beyond_its_quota() {
    let mut stage = converting(BEFORE, 50_000, None);
    let mut roomy = converting(BEFORE, 50_000, None);
    let lift = || Input::DefaultQuota(1 << 30);

    let (_, taken_mb) = growth_mb(|| value(stage.ask(invoke("fill_early", ()))));
    let (twin, twins_mb) = growth_mb(|| World::restore(runtime(), stage.world.freeze()));
    assert!(taken_mb.max(twins_mb) < 50, "{taken_mb} and {twins_mb} MB");

    // If the quota is raised before the next step, all ends as if every row had been kept.
    roomy.apply([lift()]);
    value(roomy.ask(invoke("fill_early", ())));
    assert_eq!(roomy.finish(), Ok(()));
    for mut stage in [stage, Stage::over(twin.unwrap())] {
        stage.apply([lift()]);
        assert_eq!(stage.finish(), Ok(()));
        let [rows, expected] = [&stage, &roomy].map(|it| it.world.tables().rows(TableId(0)));
        assert!(rows.eq(expected));
    }
}

#[test]
fn a_conversion_begins_again_under_the_corrections_and_a_snapshot_agrees() {
    let mut stage = converting(BEFORE, 0, Some(1));
    let first_slice = rows_converted(&stage);
    revise(&mut stage, Revision(5));
    stage.apply([stage.step(100)]);
    assert_eq!(rows_converted(&stage), first_slice);

    let mut twin = Stage::over(World::restore(runtime(), stage.world.freeze()).unwrap());
    for stage in [&mut stage, &mut twin] {
        stage.apply([stage.step(100)]);
        assert!(rows_converted(stage) > first_slice);
    }
    assert_eq!(twin.world.hashes(), stage.world.hashes());
}

#[test]
fn a_small_import_cannot_replace_any_amount_of_large_rows() {
    let columns = [Field::new("id", Type::U16), Field::new("pad", Type::String)];
    let schema = Schema {
        tables: vec![table("heavy", &columns)],
        reducers: Vec::new(),
    };
    let import = |ids: std::ops::Range<u16>, bytes: usize, is_whole| {
        let row = |id| (id, "x".repeat(bytes)).to_packed().into();
        Action::Import(Import {
            table: "heavy".into(),
            columns: columns.to_vec(),
            rows: ids.map(row).collect(),
            is_whole,
        })
    };
    let mut stage = published(module(&schema, &[], &[], &[]), Revision(5));
    value(stage.ask(Action::SetQuota(Some(1 << 30))));
    for first in (0..270).step_by(10) {
        value(stage.ask(import(first..first + 10, 1_000_000, false)));
    }
    let before = stage.world.hashes().state;

    for greedy in [import(0..0, 0, true), import(0..270, 0, false)] {
        assert_eq!(never_runs(stage.ask(greedy)), ErrorCode::TooLarge);
        assert_eq!(stage.world.hashes().state, before);
    }
    value(stage.ask(import(0..200, 0, false)));
    value(stage.ask(import(0..0, 0, true)));
}

#[test]
fn an_import_names_wide_columns_by_their_hash_and_is_refused_if_they_have_changed() {
    let wide = |last: &str| {
        let names = (0..500)
            .map(|it| format!("field_{it:09}"))
            .chain([last.to_owned()]);
        let fields = names.map(|name| Field::new(&name, Type::U8));
        [
            Field::new("id", Type::U8),
            Field::new("wide", Type::Struct(fields.collect())),
        ]
    };
    let schema = Schema {
        tables: vec![table("wide", &wide("a"))],
        reducers: Vec::new(),
    };
    let mut stage = published(module(&schema, &[], &[], &[]), Revision(5));
    let import = |columns| {
        Action::Import(Import {
            table: "wide".into(),
            columns,
            rows: vec![vec![0; 502].into()],
            is_whole: false,
        })
    };

    assert!(wire::encode(&import_columns(&wide("a"))).len() < 64);
    value(stage.ask(import(import_columns(&wide("a")))));
    value(stage.ask(import(wide("a").into())));
    let outdated = stage.ask(import(import_columns(&wide("b"))));
    assert_eq!(never_runs(outdated), ErrorCode::BadArguments);
}

#[test]
fn a_restore_brings_no_more_players_than_the_quota_has_room_for() {
    let original = Stage::new();
    let mut steps = Vec::from_iter(original.world.restoration(1 << 20).unwrap());
    let open = steps.pop().unwrap();
    let with_players = |count| {
        let mut open = open.clone();
        if let Restoration::Open { present, .. } = &mut open {
            present.extend((1..=count).map(|id| (Identity(9), SessionId(id))));
        }
        Action::Restore(open)
    };
    let mut stage = Stage::unpublished();
    revise(&mut stage, Revision(5));
    stage.apply([Input::DefaultQuota(1 << 20)]);
    for step in steps {
        value(stage.ask(Action::Restore(step)));
    }

    assert_eq!(
        never_runs(stage.ask(with_players(100_000))),
        ErrorCode::TooLarge
    );
    assert!(!stage.world.is_published());
    value(stage.ask(with_players(15_000)));
}

/// `fill` adds 100 rows whose keys are mostly zeros, which double in each of the table's indexes.
fn indexed(indexes: usize) -> Bytes {
    let mut keys = table("keys", &[Field::new("id", Type::Bytes)]);
    keys.indexes.extend((1..indexes).map(|it| Index {
        name: format!("again_{it}"),
        ..index(0, false)
    }));
    let schema = Schema {
        tables: vec![keys],
        reducers: vec![reducer(
            "fill",
            Trigger::Anyone,
            vec![Field::new("batch", Type::U16)],
        )],
    };
    let row = Blob(vec![0; 400]).to_packed();
    let number = "(i32.store (i32.const 40) (local.get $i))";
    let batch = "(call $input (i32.const 1000)) (i32.store16 (i32.const 44) (i32.load16_u (i32.const 1032)))";
    let fill = repeat(100, &format!("{batch} {number} {}", upsert(0, row.len())));
    module(&schema, &[], &row, &[fill])
}

/// Calls `fill` until the quota refuses it, or as often as `most`, and says how often it succeeded.
fn fill(stage: &mut Stage, most: u16) -> usize {
    let has_room = |batch: &u16| match result(stage.ask(invoke("fill", *batch))) {
        Err(failure) if failure.kind == FailureKind::OutOfMemory => false,
        result => result.map(|_| true).unwrap(),
    };
    (0..most).take_while(has_room).count()
}

#[test]
fn indexes_count_towards_the_quota_alike_on_every_copy() {
    let mut stage = published(indexed(16), Revision(5));

    let (calls, taken_mb) = growth_mb(|| fill(&mut stage, 20));

    assert!(calls > 0 && taken_mb < 20, "{calls} took {taken_mb} MB");
    let twin = World::restore(runtime(), stage.world.freeze()).unwrap();
    assert_eq!(twin.room(), stage.world.room());
    assert_eq!(fill(&mut published(indexed(16), BEFORE), 20), 20);
}

#[test]
fn an_upgrade_cannot_add_indexes_beyond_the_quota_and_can_always_drop_them() {
    let mut stage = published(indexed(2), Revision(5));
    assert_eq!(fill(&mut stage, 20), 20);
    let used_bytes = stage.world.room().used_bytes;

    assert!(
        stage
            .upgrade(indexed(16), None)
            .unwrap_err()
            .contains("quota")
    );
    stage.apply([Input::DefaultQuota(1)]);
    assert_eq!(stage.upgrade(indexed(1), None), Ok(()));
    assert!(stage.world.room().used_bytes < used_bytes / 2);
}

/// That is promise ORD-18, which cannot be kept along with the test above.
#[test]
#[should_panic = "U12"]
fn the_quota_never_refuses_an_upgrade() {
    let mut stage = published(indexed(2), Revision(5));
    assert_eq!(fill(&mut stage, 20), 20);

    if let Err(problem) = stage.upgrade(indexed(16), None) {
        assert!(problem.contains("quota"), "{problem}");
        panic!("U12: {problem}");
    }
}

#[test]
fn an_upgrade_cannot_add_indexes_that_its_nodes_have_no_room_for() {
    let mut stage = published(indexed(2), Revision(5));
    assert_eq!(fill(&mut stage, 20), 20);
    let cap = stage.world.room().used_bytes;
    stage.apply([Input::DefaultQuota(1 << 30), Input::Cap(Some(cap))]);

    _ = stage.upgrade(indexed(16), None);

    let used_bytes = stage.world.room().used_bytes;
    assert!(used_bytes <= cap, "it has grown past its cap");
    assert_eq!(stage.upgrade(indexed(1), None), Ok(()));
}

/// `fill` writes 100 rows with a note, and `trade` gives them a shorter tag in its place, which is indexed.
fn tagged(visibility: Visibility) -> Bytes {
    let text = |name| Field::new(name, Type::String);
    let mut items = table(
        "items",
        &[Field::new("id", Type::U32), text("tag"), text("note")],
    );
    items.indexes.push(index(1, false));
    items.visibility = visibility;
    let of_batch = |name| reducer(name, Trigger::Anyone, vec![Field::new("batch", Type::U16)]);
    let schema = Schema {
        tables: vec![items],
        reducers: ["fill", "trade"].map(of_batch).into(),
    };
    let write = |tag: usize, note: usize| {
        let row = format!(
            "(call $input (i32.const 1000)) (i32.store16 (i32.const 0) (i32.load16_u (i32.const 1032)))
            (i32.store16 (i32.const 2) (local.get $i)) (i32.store8 (i32.const 4) (i32.const {tag}))
            (i32.store8 offset=5 (i32.const {tag}) (i32.const {note}))"
        );
        repeat(100, &(row + &upsert(0, 6 + tag + note)))
    };
    module(&schema, &[], &[b'a'; 200], &[write(0, 125), write(60, 0)])
}

#[test]
fn a_capped_world_cannot_trade_plain_bytes_for_indexes_that_a_rule_may_have_copied() {
    let rule = || Visibility::Rule("id <> 0".into());
    for (visibility, revision, stands) in [
        (rule(), 7, false),
        (rule(), 6, true),
        (Visibility::Public, 7, true),
    ] {
        let mut stage = published(tagged(visibility), Revision(revision));
        for batch in 200..400u16 {
            value(stage.ask(invoke("trade", batch)));
        }
        assert_eq!(fill(&mut stage, 1), 1);
        stage.apply([Input::Cap(Some(stage.world.room().used_bytes))]);

        assert_eq!(result(stage.ask(invoke("trade", 0u16))).is_ok(), stands);
        value(stage.ask(invoke("trade", 200u16)));
    }
}

/// The next step of an upgrade, from a primary whose nodes have this much room for it.
fn step_within(stage: &Stage, room_bytes: u64) -> Input {
    Input::UpgradeWithin {
        upgrade: stage.world.upgrade().unwrap().began,
        budget_us: 1,
        room_bytes,
    }
}

#[test]
fn an_upgrade_that_is_short_of_room_fails_only_if_its_next_step_is_too() {
    for (room_bytes, fits) in [(0, false), (10 << 20, true)] {
        let mut stage = converting(Revision(5), 4000, None);
        value(stage.ask(invoke("fill_early", ())));
        stage.apply([step_within(&stage, 0)]);
        let mut stage = Stage::over(World::restore(runtime(), stage.world.freeze()).unwrap());
        assert!(stage.world.is_upgrade_short_of_room());

        stage.apply([step_within(&stage, room_bytes)]);

        assert!(!stage.world.is_upgrade_short_of_room());
        assert_eq!(stage.finish().is_ok(), fits);
    }
}

#[test]
fn an_upgrade_keeps_to_the_room_of_its_last_step_through_calls_and_snapshots() {
    for (room_bytes, fits) in [(1 << 20, false), (10 << 20, true)] {
        let mut stage = converting(Revision(5), 4000, None);
        stage.apply([step_within(&stage, u64::MAX)]);
        stage.apply([step_within(&stage, room_bytes)]);
        let mut stage = Stage::over(World::restore(runtime(), stage.world.freeze()).unwrap());

        value(stage.ask(invoke("fill_early", ())));

        assert_eq!(stage.world.draft_bytes() > 8_000_000, fits);
        assert_eq!(stage.world.candidate().is_some(), fits);
        assert_eq!(
            stage.finish().is_err_and(|it| it.contains("nearly full")),
            !fits
        );
        assert_eq!(stage.world.tables().len(TableId(0)), 2000);
    }
}

#[test]
fn a_migration_function_has_the_room_and_the_time_for_the_largest_row() {
    let old = [Field::new("id", Type::U8), Field::new("map", Type::Bytes)];
    let new = [&old[..], &[Field::new("level", Type::U8)]].concat();
    let row = (1_u8, Blob(vec![0; 1_000_000])).to_packed();
    let schema = |columns: &[Field], reducer| Schema {
        tables: vec![table("save", columns)],
        reducers: vec![reducer],
    };
    let save = schema(&old, reducer("save", Trigger::Anyone, vec![]));
    let first = module(&save, &[], &row[..8], &[upsert(0, row.len())]);
    let parameters = vec![Field::new("save", Type::Struct(old.into()))];
    let convert = Reducer {
        returns: Type::Struct(new.clone()),
        budget_us: None,
        ..reducer("convert", Trigger::Migration, parameters)
    };
    let body = format!(
        "{} (call $input (i32.const 0)) (call $finish (i32.const 0) (i32.const 32) (i32.const {}))",
        repeat(10_000_000, ""),
        row.len() + 1
    );
    let second = module(&schema(&new, convert), &[], &[], &[body]);

    let upgrade = |revision| {
        let mut stage = published(first.clone(), revision);
        value(stage.ask(invoke("save", ())));
        stage.upgrade(second.clone(), None)
    };
    assert_eq!(upgrade(Revision(5)), Ok(()));
    assert!(upgrade(BEFORE).is_err());
}

#[test]
fn a_world_has_as_much_room_as_before_once_its_indexes_count() {
    let mut stage = published(indexed(16), BEFORE);
    assert_eq!(fill(&mut stage, 20), 20);
    let spare = |stage: &Stage| {
        let room = stage.world.room();
        room.quota_bytes.unwrap().saturating_sub(room.used_bytes)
    };
    let before = spare(&stage);

    revise(&mut stage, Revision(5));

    let mut twin = Stage::over(World::restore(runtime(), stage.world.freeze()).unwrap());
    for stage in [&mut stage, &mut twin] {
        assert_eq!(spare(stage), before);
        assert!((21..30).contains(&fill(stage, 30)));
        revise(stage, Revision(5));
        assert!(spare(stage) < before / 2, "it is given only once");
        value(stage.ask(Action::SetQuota(Some(1 << 30))));
        assert_eq!(stage.world.room().quota_bytes, Some(1 << 30));
    }
}

/// A timer in each table sets one in the next. The last sets one in the first, which `begin` does too.
/// Each is due `gap_us` after the one before, but for that.
fn with_a_chain_of_timers(tables: u16, gap_us: u64, is_circle: bool) -> Stage {
    let columns = [
        Field::new("id", Type::U8),
        Field::new("due", Type::Timestamp),
    ];
    let row = Field::new("row", Type::Struct(columns.to_vec()));
    let (mut schema, mut rows, mut bodies) = (Schema::default(), Vec::new(), Vec::new());
    let set = |it| {
        let start = it * 9;
        format!("(drop (call $upsert (i32.const {it}) (i32.const {start}) (i32.const 9)))")
    };
    for it in 0..tables {
        let mut timers = table(&format!("timer_{it}"), &columns);
        timers.indexes.push(index(1, false));
        timers.kind = TableKind::Timers {
            reducer: ReducerId(it),
            due: IndexId(1),
            every: None,
        };
        schema.tables.push(timers);
        let fire = reducer(&format!("fire_{it}"), Trigger::Timer, vec![row.clone()]);
        schema.reducers.push(fire);
        let due = START + std::time::Duration::from_micros(gap_us * u64::from(it));
        rows.extend((0_u8, due).to_packed());
        let has_sequel = it + 1 < tables || is_circle;
        bodies.push(String::from_iter(
            has_sequel.then(|| set((it + 1) % tables)),
        ));
    }
    (schema.reducers).push(reducer("begin", Trigger::Anyone, Vec::new()));
    bodies.push(set(0));
    published(module(&schema, &[], &rows, &bodies), Revision(5))
}

#[test]
fn overdue_timers_are_paused_if_they_go_round_whatever_their_times_and_only_then() {
    for (tables, gap_us) in [(2, 0), (2, 1), (3, 0), (3, 1000)] {
        for is_circle in [false, true] {
            let mut stage = with_a_chain_of_timers(tables, gap_us, is_circle);
            value(stage.ask(invoke("begin", ())));
            stage.now = stage.now + 10 * SECOND;

            stage.apply([Input::Tick]);

            let is_paused = !stage.out.pauses.is_empty();
            assert_eq!(is_paused, is_circle, "{tables} tables, {gap_us} µs apart");
            assert!(stage.out.timers_fired < 10);
        }
    }
}
