//! Whatever is exported as CSV is imported again unchanged, and a spreadsheet finds nothing in it to run or to convert.

use std::io::Cursor;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};
use reprise_types::evolution::parse_type;
use reprise_types::{Field, Type, json};
use serde_json::{Value, json};

use super::cells::{CellReader, write_record};
use super::reader::read_rows;

const PIECES: [&str; 30] = [
    "'", "\"", ",", ";", "\t", "\r", "\n", " ", "\0", "|", "=", "+", "-", "@", "1", "007", "E+16",
    ".", "/", "a", "Zoë", "Total", "Sum", "i", "true", "Mar ", "#N/A", "\\N", "[", "\u{feff}",
];

fn cell(value: &Value, ty: &str) -> String {
    write_record([(value, &parse_type(ty).unwrap())].into_iter(), true)
}

fn assert_comes_back(types: &[&str], rows: &[Vec<Value>]) {
    let column =
        |(place, ty): (usize, &&str)| Field::new(&format!("c{place}"), parse_type(ty).unwrap());
    let columns = Vec::from_iter(types.iter().enumerate().map(column));
    for is_stamped in [false, true] {
        let mut lines = vec![Vec::from_iter(columns.iter().map(|it| &*it.name)).join(",")];
        let record = |row: &Vec<Value>| {
            write_record(row.iter().zip(columns.iter().map(|it| &it.ty)), is_stamped)
        };
        lines.extend(rows.iter().map(record));
        let file = lines.join("\n");

        let read = read_rows(
            Cursor::new(file.clone()),
            columns.clone(),
            CellReader::default(),
        );
        let read: Vec<_> = read
            .and_then(Iterator::collect)
            .unwrap_or_else(|it| panic!("{file:?}: {it}"));

        let ty = Type::Struct(columns.clone());
        let values =
            |row| json::from_value(&ty, &json::to_value(&ty, &Value::Object(row)).unwrap());
        let read = read
            .into_iter()
            .map(|it| Vec::from_iter(values(it.1).as_object().unwrap().values().cloned()));
        assert_eq!(Vec::from_iter(read), rows, "{file:?}");
    }
}

fn text(random: &mut StdRng) -> String {
    (0..random.random_range(0..4))
        .map(|_| *PIECES.choose(random).unwrap())
        .collect()
}

#[test]
fn generated_tables_come_back_unchanged() {
    let types = [
        "u8",
        "string",
        "option<string>",
        "list<string>",
        "bytes",
        "option<f64>",
    ];
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..2000 {
        let rows = [1, 2, 3].map(|id| {
            let [name, note, item] = [(); 3].map(|()| text(&mut random));
            let bytes = ["", "0012", "1e10", "ff"].choose(&mut random);
            let float =
                [None, Some(1.125), Some(0.1 + 0.2), Some(-1e300 / 3.0)].choose(&mut random);
            let note = random.random_bool(0.7).then_some(note);
            vec![
                json!(id),
                json!(name),
                json!(note),
                json!([item]),
                json!(bytes),
                json!(float),
            ]
        });
        assert_comes_back(&types, &rows);
        assert_comes_back(&types[..2], &rows.map(|it| it[..2].to_vec()));
    }
}

#[test]
fn a_row_of_nulls_comes_back() {
    assert_comes_back(
        &["option<u8>"; 2],
        &[vec![Value::Null; 2], vec![json!(1), json!(5)]],
    );
    assert_comes_back(
        &["option<string>"],
        &[vec![Value::Null], vec![json!("\\N")]],
    );
}

#[test]
fn text_is_never_a_formula_wherever_a_spreadsheet_splits_it() {
    let mut random = StdRng::seed_from_u64(2);
    for _ in 0..20_000 {
        let text = text(&mut random) + "=1";
        for written in [
            cell(&json!(text), "string"),
            cell(&json!([text]), "list<string>"),
        ] {
            let shown = written.replace(['"', '\0', ' '], "");
            let is_formula = |it: &str| it.starts_with(['=', '+', '-', '@']);
            assert!(
                !shown.split([';', '\t', '\r', '\n']).any(is_formula),
                "{written:?}"
            );
        }
    }
}

#[test]
fn only_what_a_spreadsheet_would_convert_is_marked() {
    for text in [
        "76561198000000001",
        "007",
        "1e5",
        "3-4",
        "10:30",
        "50%",
        "$5",
        "(5)",
        "SEPT2",
        "true",
    ] {
        assert_eq!(cell(&json!(text), "string"), format!("'{text}"));
    }
    for text in ["Mario64", "steam:7656", "'tis", "May", "[TAG]Ann", "3f2a"] {
        assert_eq!(cell(&json!(text), "string"), text);
    }
    assert_eq!(cell(&json!("0012"), "bytes"), "'0012");
    assert_eq!(cell(&json!(0.1 + 0.2), "f64"), "'0.30000000000000004");
    assert_eq!(cell(&json!(0.3), "f64"), "0.3");
}
