//! After each kind of publish, each way of reading gives every client the value that was meant, or an error.

use std::thread;

use reprise_types::evolution::parse_type;
use reprise_types::upgrade::Heritage;
use reprise_types::{Data, Field, Index, Reducer, Schema, Trigger, Type, wire};

use super::player::Player;
use super::scripted_node::SCHEMA;
use crate::rig::Stage;

/// The columns of `piece` that follow its key, as the bindings know them.
const KNOWN: &str = "tag: u32, zone: u32, worth: i64";

/// A view, the command that reads it, and what the one piece looks like there.
const WAYS: [(&str, &str, &str); 4] = [
    ("zone:1", "pieces", "2/1/20"),
    ("labelled", "rows labelled", "2/1/20"),
    ("worths", "results", "20"),
    ("", "richest", "2/1/20"),
];

/// A module that has only pieces and labels.
#[derive(Default)]
struct Edition {
    columns: &'static str,
    /// A column, and the name that it had.
    renamed: Option<(&'static str, &'static str)>,
    /// The columns that its migration function takes, and the values that it gives the new ones.
    converts: Option<(&'static str, Vec<u8>)>,
}

fn with(columns: &'static str) -> Edition {
    Edition {
        columns,
        ..Edition::default()
    }
}

fn row_type(columns: &str) -> Type {
    parse_type(&format!("{{name: string, slot: option<i16>, {columns}}}")).unwrap()
}

impl Edition {
    fn was(self, column: &'static str, earlier: &'static str) -> Self {
        let renamed = Some((column, earlier));
        Self { renamed, ..self }
    }

    fn converting(self, takes: &'static str, values: impl Data) -> Self {
        let converts = Some((takes, ("one".to_owned(), None::<i16>, values).to_packed()));
        Self { converts, ..self }
    }

    fn schema(&self) -> Schema {
        let [mut piece, label] =
            ["piece", "label"].map(|it| SCHEMA.table(SCHEMA.table_id(it).unwrap()).clone());
        let Type::Struct(columns) = row_type(self.columns) else {
            unreachable!()
        };
        piece.columns = columns;
        piece.indexes.truncate(1);
        piece
            .indexes
            .extend(piece.column_place("tag").map(|place| Index {
                name: "tag".into(),
                columns: vec![place],
                unique: true,
            }));
        let function = self.converts.iter().map(|(takes, _)| Reducer {
            name: "convert".into(),
            trigger: Trigger::Migration,
            parameters: vec![Field::new("piece", row_type(takes))],
            returns: row_type(self.columns),
            budget_us: None,
        });
        Schema {
            reducers: function.collect(),
            tables: vec![label, piece],
        }
    }

    fn module(&self) -> Vec<u8> {
        let heritage = Heritage {
            table: "piece".into(),
            renamed: Vec::from_iter(self.renamed.map(|it| (it.0.into(), it.1.into()))),
            ..Heritage::default()
        };
        let row = self.converts.as_ref().map_or(&[][..], |it| &it.1);
        module(&self.schema(), &[heritage], row)
    }
}

/// Any reducer of it returns `row`.
fn module(schema: &Schema, heritage: &[Heritage], row: &[u8]) -> Vec<u8> {
    let description = wire::encode(&(schema, heritage));
    let quoted = |bytes: &[u8]| String::from_iter(bytes.iter().map(|it| format!("\\{it:02x}")));
    let text = format!(
        r#"(module (import "reprise_v1" "finish" (func $finish (param i32 i32 i32)))
            (memory 1) (data (i32.const 0) "{}") (data (i32.const 256) "{}")
            (func (export "reprise_call") (param i32 i32)
                (call $finish (i32.const 0) (i32.const 0) (i32.const {})))
            (func (export "reprise_describe")
                (call $finish (i32.const 0) (i32.const 256) (i32.const {}))))"#,
        quoted(row),
        quoted(&description),
        row.len(),
        description.len(),
    );
    wat::parse_str(text).unwrap()
}

/// What each client gets in each way, once a world of the bindings' time has been through these editions.
fn readings(editions: &[Edition]) -> Vec<(&'static str, Result<(), String>)> {
    let mut stage = Stage::alone("gamut");
    stage.publish("old", &with(KNOWN).module()).unwrap();
    stage.worlds = vec!["old"];
    let rows =
        "INSERT INTO piece VALUES ('one', NULL, 2, 1, 20); INSERT INTO label VALUES (2, 'two')";
    stage
        .post(0, "sql", &stage.token, rows.as_bytes())
        .success()
        .unwrap();
    for edition in editions {
        let path = "publish?destroy=piece.tag,piece.worth";
        let published = stage.post(0, path, &stage.token, &edition.module());
        published.success().unwrap();
    }

    let url = &stage.urls[0];
    let read = |mut player: Player, (view, command, meant): (&str, &str, &str)| {
        player.ask(&format!("connect {url} old - usual"));
        let mut answer = player.attempt(format!("view {view}").trim());
        if answer == "ok" {
            answer = player.attempt(command);
        }
        match answer.strip_prefix("error ") {
            Some(code) => Err(code.to_owned()),
            None => {
                assert_eq!(answer, format!("ok {meant}"), "{}: {command}", player.name);
                Ok(())
            }
        }
    };
    let ways = WAYS.into_iter().flat_map(|way| {
        thread::scope(|scope| {
            let players = Player::all().into_iter();
            let threads = Vec::from_iter(players.map(|it| scope.spawn(move || read(it, way))));
            Vec::from_iter(threads.into_iter().map(|it| (way.1, it.join().unwrap())))
        })
    });
    ways.collect()
}

#[track_caller]
fn assert_all_read_on(editions: &[Edition]) {
    for (way, reading) in readings(editions) {
        assert_eq!(reading, Ok(()), "{way}");
    }
}

/// A query that names a column which has gone is refused by the node.
#[track_caller]
fn assert_none_misreads(editions: &[Edition]) {
    for (way, reading) in readings(editions) {
        let is_told = |code: &String| ["outdated_client", "bad_query"].contains(&&**code);
        assert!(
            reading.as_ref().err().is_none_or(is_told),
            "{way}: {reading:?}"
        );
    }
}

#[test]
fn columns_that_trade_places() {
    assert_all_read_on(&[with("zone: u32, tag: u32, worth: i64")]);
}

#[test]
fn a_new_column_in_the_middle() {
    assert_all_read_on(&[with("tag: u32, age: u32, zone: u32, worth: i64")]);
}

#[test]
fn a_wider_number() {
    assert_none_misreads(&[with("tag: u32, zone: u64, worth: i64")]);
}

#[test]
fn a_renamed_column() {
    assert_none_misreads(&[with("tag: u32, zone: u32, value: i64").was("value", "worth")]);
}

#[test]
fn a_dropped_column() {
    assert_none_misreads(&[with("tag: u32, zone: u32")]);
}

#[test]
fn a_name_that_passes_to_a_column_of_another_type() {
    let columns = "tag: u32, zone: u32, coins: i64, worth: f32";
    assert_none_misreads(&[with(columns).was("coins", "worth")]);
}

#[test]
fn an_enums_first_payload() {
    let stage = Stage::alone("gamut");
    for (world, variant, answer) in [
        ("plain", "Sly", "ok"),
        ("laden", "Hunting: u32", "error outdated_client"),
    ] {
        let mut sample = SCHEMA.table(SCHEMA.table_id("sample").unwrap()).clone();
        let mood = sample.columns.iter_mut().find(|it| it.name == "mood");
        mood.unwrap().ty = parse_type(&format!("(Calm | Wild | {variant})")).unwrap();
        let (tables, reducers) = (vec![sample], Vec::new());
        let module = module(&Schema { tables, reducers }, &[], &[]);
        stage.publish(world, &module).unwrap();

        for mut player in Player::all() {
            player.ask(&format!("connect {} {world} - usual", stage.urls[0]));
            player.expect("view SELECT+id,+mood+FROM+sample", answer);
        }
    }
}

#[test]
fn a_conversion_whose_function_left_long_ago() {
    let columns = "tag: u32, zone: u32, worth: f64";
    assert_none_misreads(&[
        with(columns).converting(KNOWN, (2_u32, 1_u32, 0.2_f64)),
        with(columns),
        with("tag: u32, zone: u32, worth: f64, age: u8"),
    ]);
}

#[test]
fn a_conversion_after_another_column_was_dropped() {
    let columns = "zone: u32, worth: i64";
    assert_none_misreads(&[
        with(columns),
        with("zone: u64, worth: i64").converting(columns, (1000_u64, 20_i64)),
    ]);
}
