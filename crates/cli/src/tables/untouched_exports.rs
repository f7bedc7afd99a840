//! An export that nobody has edited is imported with no options and unchanged, whatever its table holds.

use std::io::Cursor;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng, rngs::StdRng};
use reprise_types::{Field, Identity, Type, json};
use reprise_world::edit::STAMP_FIELD;
use serde_json::{Map, Value, json};

use super::cells::CellReader;
use super::export::Format;
use super::reader::read_rows;
use super::round_trips::PIECES;
use crate::text::decoded;

const STAMP: &str = "7-00000000000000e1-00001234";
const NAMES: [&str; 12] = [
    "id", "ID", "name", "item_id", "itemid", "_", "1", "1e5", "Total", "true", "marked", "exported",
];
/// Beside those, text is made of the names of columns, and of these.
const MORE_PIECES: [&str; 12] = [
    "@marked",
    "@exported",
    "all:",
    "sep=;",
    "{",
    "]",
    "\\",
    "\u{1b}",
    "\u{a0}",
    "\u{2028}",
    "Err:502",
    "3/3/27",
];
const INTEGERS: [i128; 12] = [
    0,
    1,
    2,
    3,
    -1,
    1000,
    100_000_000_000,
    999_999_999_999_999,
    76_561_198_000_000_100,
    1 << 53,
    i64::MIN as i128,
    u64::MAX as i128,
];
const FLOATS: [f64; 13] = [
    0.0,
    -0.0,
    1.25,
    1.125,
    125.0,
    0.1 + 0.2,
    1.5e-7,
    5e-324,
    1e21,
    f64::MAX,
    f64::INFINITY,
    f64::NEG_INFINITY,
    f64::NAN,
];

fn fields(random: &mut StdRng, depth: u32) -> Vec<Field> {
    let mut names = NAMES;
    names.shuffle(random);
    let count = random.random_range(1..=4);
    Vec::from_iter(
        names[..count]
            .iter()
            .map(|it| Field::new(it, any_type(random, depth))),
    )
}

fn any_type(random: &mut StdRng, depth: u32) -> Type {
    use Type::{Bool, Bytes, Duration, F32, F64, I8, I64, Identity, Timestamp, U8, U64};

    let plain = [
        Bool,
        U8,
        U64,
        I8,
        I64,
        F32,
        F64,
        Bytes,
        Identity,
        Timestamp,
        Duration,
        Type::UNIT,
    ];
    match random.random_range(0..if depth == 0 { 6 } else { 11 }) {
        0..3 => Type::String,
        3..6 => plain.choose(random).unwrap().clone(),
        // No schema has an option inside another.
        6 | 7 => match any_type(random, depth - 1) {
            ty @ Type::Option(_) => ty,
            ty => Type::Option(Box::new(ty)),
        },
        8 => Type::List(Box::new(any_type(random, depth - 1))),
        9 => Type::Struct(fields(random, depth - 1)),
        _ => Type::Enum(
            [
                fields(random, depth - 1),
                vec![Field::new("None", Type::UNIT)],
            ]
            .concat(),
        ),
    }
}

fn any_text(random: &mut StdRng, columns: &[Field]) -> String {
    let piece = |_| match random.random_range(0..8) {
        0..4 => PIECES.choose(random).unwrap().to_string(),
        4 => MORE_PIECES.choose(random).unwrap().to_string(),
        5 => columns.choose(random).unwrap().name.clone(),
        _ => {
            ["|", ";", "\t"].choose(random).unwrap().to_string()
                + &columns.choose(random).unwrap().name
        }
    };
    let pieces = Vec::from_iter((0..4).map(piece));
    pieces[random.random_range(0..=4)..].concat()
}

/// A value as a node shows it.
fn any_value(random: &mut StdRng, ty: &Type, columns: &[Field]) -> Value {
    loop {
        let value = match ty {
            Type::Bool => json!(random.random_bool(0.5)),
            Type::F32 | Type::F64 if random.random_bool(0.5) => {
                json!(FLOATS.choose(random).unwrap().to_string())
            }
            Type::F32 => json!(f32::from_bits(random.random()).to_string()),
            Type::F64 => json!(f64::from_bits(random.random()).to_string()),
            Type::String => json!(any_text(random, columns)),
            Type::Bytes => json!(["", "0012", "1e10", "ff", "3feb"].choose(random)),
            Type::Identity => {
                json!(Identity(*[0, 0x1e10, u128::MAX].choose(random).unwrap()).to_string())
            }
            Type::Option(_) if random.random_bool(0.5) => Value::Null,
            Type::Option(inner) => any_value(random, inner, columns),
            Type::List(item) => (0..random.random_range(0..3))
                .map(|_| any_value(random, item, columns))
                .collect(),
            _ if *ty == Type::UNIT => json!({}),
            Type::Struct(fields) => (fields
                .iter()
                .map(|it| (&it.name, any_value(random, &it.ty, columns))))
            .collect(),
            Type::Enum(variants) => match variants.choose(random).unwrap() {
                Field { name, ty } if *ty == Type::UNIT => json!(name),
                Field { name, ty } => json!({name: any_value(random, ty, columns)}),
            },
            _ => json!(INTEGERS.choose(random)),
        };
        if let Some(shown) = shown(ty, &value) {
            return shown;
        }
    }
}

fn shown(ty: &Type, value: &Value) -> Option<Value> {
    Some(json::from_value(ty, &json::to_value(ty, value).ok()?))
}

/// Some rows are like the header, and some like the totals of those above them.
fn any_rows(random: &mut StdRng, columns: &[Field]) -> Vec<Value> {
    let mut rows: Vec<Value> = Vec::new();
    let is_series = random.random_bool(0.3);
    for number in 1..=random.random_range(0..=4) {
        let (kind, label) = (
            random.random_range(0..4),
            json!(["", "Total"].choose(random)),
        );
        let cell = |Field { name, ty }: &Field| {
            let sum: i64 = rows
                .iter()
                .filter_map(|it| Some(it[name].as_f64()? as i32 as i64))
                .sum();
            let likenesses = match kind {
                _ if is_series && number < 3 => vec![json!(number * 10)],
                _ if is_series => vec![json!(sum), Value::Null, label.clone()],
                0 => vec![json!(name)],
                1 => vec![Value::Null, json!("")],
                _ => Vec::new(),
            };
            let alike = likenesses.iter().find_map(|it| shown(ty, it));
            (
                name.clone(),
                alike.unwrap_or_else(|| any_value(random, ty, columns)),
            )
        };
        rows.push(Value::Object(columns.iter().map(cell).collect()));
    }
    rows
}

fn assert_comes_back(columns: &[Field], rows: &[Value], format: Format, is_stamped: bool) {
    let (mut exported, mut rows, mut file) = (columns.to_vec(), rows.to_vec(), Vec::new());
    if is_stamped {
        exported.push(Field::new(STAMP_FIELD, Type::String));
        rows.iter_mut()
            .for_each(|it| it[STAMP_FIELD] = json!(STAMP));
    }
    format
        .write(&exported, rows.iter().cloned().map(Ok), &mut file)
        .unwrap();
    let text = String::from_utf8(file.clone()).unwrap();

    let read = read_rows(
        decoded(Cursor::new(file)),
        columns.to_vec(),
        CellReader::default(),
    );
    let read: Vec<_> = read
        .and_then(Iterator::collect)
        .unwrap_or_else(|it| panic!("{text:?}: {it:#}"));

    let stored = |(_, row): (u64, Map<_, _>)| {
        let value = |it: &Field| (it.name.clone(), shown(&it.ty, &row[&it.name]).unwrap());
        Value::Object(exported.iter().map(value).collect())
    };
    // As text, 0 and -0 differ.
    let stored = Value::from_iter(read.into_iter().map(stored));
    assert_eq!(stored.to_string(), json!(rows).to_string(), "{text:?}");
}

#[test]
fn generated_tables_come_back_in_every_format_with_stamps_and_without() {
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..10_000 {
        let columns = fields(&mut random, 2);
        let rows = any_rows(&mut random, &columns);
        for format in [Format::Csv, Format::Json, Format::Jsonl] {
            for is_stamped in [false, true] {
                assert_comes_back(&columns, &rows, format, is_stamped);
            }
        }
    }
}

#[test]
fn so_does_a_row_that_is_like_its_header_under_any_separator() {
    let columns = [Field::new("name", Type::String)];
    for text in ["name", "|name|name|", "x\nname;name\n"] {
        assert_comes_back(&columns, &[json!({"name": text})], Format::Csv, false);
    }
}

#[test]
fn an_option_of_nothing_is_exported_as_full_or_as_empty() {
    let ty = Type::Option(Box::new(Type::UNIT));
    let written = |packed| json::write_packed(&ty, &[packed], 100).unwrap();
    let rows = [0, 1].map(|it| json!({"flag": json::parse(written(it)).unwrap()}));

    assert_ne!(rows[0], rows[1]);
    assert_comes_back(&[Field::new("flag", ty)], &rows, Format::Csv, true);
}
