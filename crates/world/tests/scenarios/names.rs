//! A name never changes its meaning unless the publisher says so.

use std::sync::Arc;

use reprise_sandbox::METERING_VERSION;
use reprise_types::evolution::{can_read, converted_column, parse_type};
use reprise_types::input::{Action, Import};
use reprise_types::upgrade::{Heritage, Plan, reuse};
use reprise_types::*;
use reprise_world::World;

use crate::bulk;
use crate::stage::*;

/// A module with one table, whose columns are written as in `id: u8, gold: u32`.
#[derive(Clone)]
struct Edition {
    schema: Schema,
    heritage: Heritage,
    /// What its migration function makes of every row.
    converted: Vec<u8>,
}

fn fields(columns: &str) -> Vec<Field> {
    match parse_type(&format!("{{{columns}}}")) {
        Some(Type::Struct(fields)) => fields,
        _ => panic!("cannot read {columns}"),
    }
}

fn item(columns: &str) -> Edition {
    named("item", columns)
}

fn named(table: &str, columns: &str) -> Edition {
    Edition {
        schema: Schema {
            tables: vec![bulk::table(table, &fields(columns))],
            reducers: Vec::new(),
        },
        heritage: Heritage {
            table: table.into(),
            ..Heritage::default()
        },
        converted: Vec::new(),
    }
}

impl Edition {
    fn was(mut self, column: &str, was: &str) -> Self {
        self.heritage.renamed.push((column.into(), was.into()));
        self
    }

    fn converting(mut self, takes: &str, into: impl Data) -> Self {
        let Table { name, columns, .. } = &self.schema.tables[0];
        let row = Field::new(name, Type::Struct(fields(takes)));
        self.schema.reducers.push(Reducer {
            returns: Type::Struct(columns.clone()),
            ..bulk::reducer("convert", Trigger::Migration, vec![row])
        });
        self.converted = into.to_packed();
        self
    }

    fn module(&self) -> Bytes {
        let length = self.converted.len();
        let body = format!("(call $finish (i32.const 0) (i32.const 0) (i32.const {length}))");
        let heritage = std::slice::from_ref(&self.heritage);
        bulk::module(&self.schema, heritage, &self.converted, &[body])
    }
}

fn begin(stage: &mut Stage, next: &Edition, reused: &[&str]) {
    let losses = ["item", "item.gold", "item.gems"].map(String::from);
    value(stage.ask(Action::Publish {
        module: next.module(),
        metering: METERING_VERSION,
        ceiling_us: None,
        destroy: reused.iter().map(|it| reuse(it)).chain(losses).collect(),
    }));
}

fn upgrade(stage: &mut Stage, next: &Edition, reused: &[&str]) -> Result<(), String> {
    begin(stage, next, reused);
    stage.finish()
}

fn through_at(revision: Revision, editions: &[Edition]) -> Stage {
    let mut stage = bulk::published(editions[0].module(), revision);
    for edition in &editions[1..] {
        upgrade(&mut stage, edition, &[]).unwrap();
    }
    stage
}

fn through(editions: &[Edition]) -> Stage {
    through_at(Revision::NEWEST, editions)
}

fn put(stage: &mut Stage, row: impl Data) {
    value(stage.ask(Action::Import(Import {
        table: "item".into(),
        columns: stage.world.tables().schema().tables[0].columns.clone(),
        rows: vec![row.to_packed().into()],
        is_whole: false,
    })));
}

#[track_caller]
fn assert_needs_reuse(stage: &mut Stage, next: &Edition, names: &str) {
    let state = stage.world.hashes().state;
    let problem = upgrade(stage, next, &["item.other"]).unwrap_err();
    assert!(problem.ends_with(&format!("--reuse {names}")), "{problem}");
    assert_eq!(stage.world.hashes().state, state);
    upgrade(stage, next, &Vec::from_iter(names.split(','))).unwrap();
}

/// Whether a client that knows these columns is told that one of them has been converted.
fn is_closed(world: &World, columns: &str) -> bool {
    let told = world.client_schema();
    told.check().unwrap();
    converted_column(&fields(columns), &told.tables[0], &told).is_some()
}

const FIRST: &str = "id: u8, gold: u32";

#[test]
fn the_name_of_a_renamed_column_passes_to_a_new_one_only_with_consent() {
    let next = item("id: u8, coins: u32, gold: u32").was("coins", "gold");
    let stage = &mut through(&[item(FIRST)]);

    assert_needs_reuse(stage, &next, "item.gold");

    let later = item("id: u8, coins: u32, gold: u32, gems: u8");
    assert_eq!(upgrade(stage, &later, &[]), Ok(()), "the consent lasts");
    through_at(Revision(7), &[item(FIRST), next]);
}

#[test]
fn a_dropped_column_comes_back_only_with_consent_in_any_type_that_it_has_had() {
    for ty in ["u16", "u32", "u64"] {
        let editions = ["id: u8, gold: u16", "id: u8, gold: u64", "id: u8"].map(item);
        let next = item(&format!("id: u8, gold: {ty}"));

        assert_needs_reuse(&mut through(&editions), &next, "item.gold");
    }
}

#[test]
fn a_dropped_table_comes_back_only_with_consent() {
    let editions = [item(FIRST), named("other", "id: u8")];
    let mut next = item(FIRST);
    next.schema.tables.extend(editions[1].schema.tables.clone());

    assert_needs_reuse(&mut through(&editions), &next, "item.gold,item.id");
    assert_eq!(upgrade(&mut through(&editions), &next, &["item"]), Ok(()));
}

#[test]
fn a_name_that_comes_back_in_a_wider_type_closes_its_old_clients_and_needs_no_consent() {
    let editions = ["id: u8, gold: u32, gems: u8", "id: u8", "id: u8, gold: u64"];
    let world = through(&editions.map(item)).world;

    assert_eq!(
        editions.map(|it| is_closed(&world, it)),
        [true, false, false]
    );
}

#[test]
fn a_rename_may_be_taken_back() {
    let renamed = item("id: u8, coins: u32").was("coins", "gold");
    let world = through(&[item(FIRST), renamed, item(FIRST).was("gold", "coins")]).world;

    assert!(!is_closed(&world, FIRST));
}

/// A function has turned `gold` into a `u16`, and has left the module.
fn narrowed() -> [Edition; 3] {
    let narrow = item("id: u8, gold: u16");
    [item(FIRST), narrow.clone().converting(FIRST, ()), narrow]
}

#[test]
fn a_converted_column_grows_back_to_its_old_type_only_with_consent() {
    for revision in [Revision(7), Revision::NEWEST] {
        let stage = &mut through_at(revision, &narrowed());
        stage.apply([crate::revisions::revise(&[Revision::NEWEST.0])]);

        assert_needs_reuse(stage, &item(FIRST), "item.gold");

        upgrade(stage, &item("id: u8, gold: u64"), &[]).unwrap();
        assert!(!is_closed(&stage.world, FIRST), "the consent lasts");
    }
}

#[test]
fn a_conversion_from_before_the_record_goes_on_closing_its_clients() {
    let wide = item("id: u8, gold: u64");
    let stage = &mut through_at(Revision(7), &[item(FIRST), wide.converting(FIRST, ())]);
    stage.apply([crate::revisions::revise(&[Revision::NEWEST.0])]);

    for columns in [
        "id: u8, gold: u64",
        "id: u8, gold: u64, a: u8",
        "id: u8, gold: u64, a: u16",
    ] {
        upgrade(stage, &item(columns), &[]).unwrap();
        assert!(is_closed(&stage.world, FIRST) && !is_closed(&stage.world, columns));
    }
}

#[test]
fn a_client_that_could_not_read_a_converted_column_is_told_of_that_for_good() {
    let float = |more: &str| item(&format!("id: u8, gold: f64{more}"));
    let stage = &mut through(&[item(FIRST), float("").converting(FIRST, ())]);

    for more in ["", ", a: u8", ", a: u8, b: u8"] {
        upgrade(stage, &float(more), &[]).unwrap();
        assert!(is_closed(&stage.world, FIRST) && !is_closed(&stage.world, "id: u8, gold: f64"));
    }
}

#[test]
fn so_is_one_whose_table_had_lost_another_column_before_the_conversion() {
    let (oldest, wide) = ("id: u8, gems: u8, gold: u32", "id: u8, gold: u64");
    let stage = through(&[item(oldest), item(FIRST), item(wide).converting(FIRST, ())]);

    assert!(is_closed(&stage.world, oldest) && !is_closed(&stage.world, wide));
}

#[test]
fn so_is_one_whose_name_has_passed_to_a_column_of_another_type() {
    let next = "id: u8, coins: u32, gold: f32";
    let stage = through(&[item(FIRST), item(next).was("coins", "gold")]);

    assert!(is_closed(&stage.world, FIRST) && !is_closed(&stage.world, next));
}

/// Whether the plan says that it breaks players, and whether the switch then closes a client of the live module.
fn forecast_and_fact(mut stage: Stage, live: &str, next: &str) -> (bool, bool) {
    let schemas = [live, next].map(|it| Arc::new(item(it).schema));
    let plan = Plan::new(schemas[0].clone(), schemas[1].clone(), &[]).unwrap();
    let names = stage
        .world
        .retired_names()
        .after(&plan, &[], Revision::NEWEST);
    let told = names.unwrap().retired.for_clients(&plan.new);
    let steps = plan.steps_for(&told, Revision::NEWEST);

    upgrade(&mut stage, &item(next), &[]).unwrap();
    (
        steps.iter().any(|it| it.breaks_players),
        is_closed(&stage.world, live),
    )
}

#[test]
fn the_plan_knows_that_a_narrowed_column_closes_its_clients_as_it_grows_past_what_it_was() {
    let grow = |next| forecast_and_fact(through(&narrowed()), "id: u8, gold: u16", next);

    assert_eq!(grow("id: u8, gold: u64"), (true, true));
    assert_eq!(grow("id: u8, gold: i32"), (false, false));
}

#[test]
fn a_float_that_is_widened_closes_its_clients_and_an_integer_does_not() {
    for (live, next, closes) in [
        ("f32", "f64", true),
        ("option<f32>", "option<f64>", true),
        ("list<f32>", "list<f64>", false),
        ("u32", "u64", false),
    ] {
        let [live, next] = [live, next].map(|ty| format!("id: u8, gold: {ty}"));
        let found = forecast_and_fact(through(&[item(&live)]), &live, &next);

        assert_eq!(found, (closes, closes), "{live}");
    }
}

fn graded(gold: u32) -> Edition {
    item("id: u8, gold: u32, grade: u8").converting(FIRST, (1_u8, gold, 2_u8))
}

#[test]
fn a_function_changes_a_column_that_keeps_its_name_and_type_only_with_consent() {
    let with_nine = |revision| {
        let mut stage = through_at(revision, &[item(FIRST)]);
        put(&mut stage, (1_u8, 9_u32));
        stage
    };
    let stage = &mut with_nine(Revision::NEWEST);

    assert_needs_reuse(stage, &graded(9000), "item.gold");

    assert_eq!(stage.rows::<(u8, u32, u8)>(TableId(0)), [(1, 9000, 2)]);
    assert_eq!(
        upgrade(&mut with_nine(Revision::NEWEST), &graded(9), &[]),
        Ok(())
    );
    assert_eq!(
        upgrade(&mut with_nine(Revision(7)), &graded(9000), &[]),
        Ok(())
    );
}

#[test]
fn a_function_is_held_to_a_row_that_is_written_after_a_snapshot_in_the_middle() {
    let mut stage = through(&[item(FIRST)]);
    put(&mut stage, (1_u8, 9_u32));
    put(&mut stage, (2_u8, 9_u32));
    begin(&mut stage, &graded(9), &[]);
    stage.apply([stage.step(1)]);
    let mut stage = Stage::over(World::restore(runtime(), stage.world.freeze()).unwrap());

    put(&mut stage, (1_u8, 8_u32));

    assert!(stage.finish().unwrap_err().ends_with("--reuse item.gold"));
}

#[test]
fn snapshots_restores_and_matches_carry_the_record() {
    let mut original = through(&[item(FIRST), item("id: u8")]).world;
    let filled = |steps: Vec<_>| {
        let mut stage = Stage::over(World::new(runtime()).at_newest_revision());
        (steps.into_iter()).for_each(|it| drop(value(stage.ask(Action::Restore(it)))));
        stage
    };
    let copies = [
        filled(original.restoration(1000).unwrap().collect()),
        filled(original.template(1000).unwrap().collect()),
        Stage::over(World::restore(runtime(), original.freeze()).unwrap()),
    ];
    for mut copy in copies {
        assert_needs_reuse(&mut copy, &item(FIRST), "item.gold");
    }

    let mut steps = Vec::from_iter(original.restoration(1000).unwrap());
    steps.pop();
    steps.extend(through(&[item(FIRST)]).world.restoration(1000).unwrap());
    let abandoned = filled(steps);
    assert!(abandoned.world.retired_names().is_empty());
}

#[test]
fn once_the_record_is_full_every_new_name_needs_consent_and_old_clients_are_still_closed() {
    let variants = Vec::from_iter((0..100).map(|it| format!("V{it:060}"))).join(" | ");
    let columns = String::from_iter((0..30).map(|it| format!(", c{it}: ({variants})")));
    let wide = |more: &str| item(&format!("id: u8, gold: u64{more}"));
    let stage = &mut through(&[item(FIRST), wide(&columns).converting(FIRST, ())]);
    let renamed = (0..30).fold(wide(&columns.replace(" c", " d")), |edition, it| {
        edition.was(&format!("d{it}"), &format!("c{it}"))
    });
    upgrade(stage, &renamed, &[]).unwrap();
    assert!(is_closed(&stage.world, FIRST));

    let next = wide(&(columns.replace(" c", " d") + ", fresh: u8"));
    assert_needs_reuse(stage, &next, "item.fresh");
}

/// Each history is of one column, which may be dropped, added, widened or converted. The world's answers are held
/// against a plain count of how often its meaning has changed.
#[test]
fn in_no_short_history_does_an_old_client_read_another_meaning_without_consent() {
    const TYPES: [&str; 4] = ["u8", "u16", "i16", "u32"];
    let columns = |ty: Option<&str>| {
        format!(
            "id: u8{}",
            ty.map_or(String::new(), |it| format!(", gold: {it}"))
        )
    };
    let is_readable =
        |known, live| can_read(&parse_type(known).unwrap(), &parse_type(live).unwrap());
    let choices = 2 * TYPES.len() + 1;

    for history in 0..choices.pow(4) {
        let (mut names, mut live) = (upgrade::RetiredNames::default(), Some("u16"));
        let (mut meaning, mut clients) = (0, vec![("u16", 0)]);
        for choice in (0..4).map(|step| history / choices.pow(step) % choices) {
            let next = TYPES.get(choice / 2).copied();
            let mut edition = item(&columns(next));
            let converts = choice % 2 == 1 && live.is_some() && live != next;
            if converts {
                edition = edition.converting(&columns(live), ());
            }
            let old = Arc::new(item(&columns(live)).schema);
            let Ok(plan) = Plan::new(old, edition.schema.into(), &[]) else {
                continue;
            };
            let Ok(changes) = names.after(&plan, &[], Revision::NEWEST) else {
                assert!(clients.iter().any(|it| is_readable(it.0, next.unwrap())));
                continue;
            };
            meaning += u32::from(converts || next.is_none());
            (names, live) = (changes.retired, next);

            let Some(ty) = live else { continue };
            clients.push((ty, meaning));
            let told = names.for_clients(&Arc::new(item(&columns(live)).schema));
            for &(known, its_meaning) in clients.iter().filter(|it| is_readable(it.0, ty)) {
                let row = fields(&columns(Some(known)));
                let closes = converted_column(&row, &told.tables[0], &told);
                assert!(
                    closes.is_some() || its_meaning == meaning,
                    "history {history}"
                );
                assert!(closes.is_none() || known != ty, "history {history}");
            }
        }
    }
}
