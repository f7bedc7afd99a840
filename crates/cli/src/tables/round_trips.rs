//! Whatever is exported as CSV is imported again unchanged, and a spreadsheet finds nothing in it to run or to convert.

use std::io::Cursor;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};
use reprise_types::evolution::parse_type;
use reprise_types::{Field, Type, json};
use reprise_world::edit::STAMP_FIELD;
use serde_json::{Map, Value, json};

use super::cells::CellReader;
use super::csv_writer::{cells_of, write_csv};
use super::reader::read_rows;

const PIECES: [&str; 30] = [
    "'", "\"", ",", ";", "\t", "\r", "\n", " ", "\0", "|", "=", "+", "-", "@", "1", "007", "E+16",
    ".", "/", "a", "Zoë", "Total", "Sum", "i", "true", "Mar ", "#N/A", "\\N", "[", "\u{feff}",
];

fn cell(value: &Value, ty: &str) -> String {
    cells_of(&json!({"c0": value}), &columns(&[ty]), true).remove(0)
}

fn columns(types: &[&str]) -> Vec<Field> {
    let column =
        |(place, ty): (usize, &&str)| Field::new(&format!("c{place}"), parse_type(ty).unwrap());
    types.iter().enumerate().map(column).collect()
}

fn export(types: &[&str], rows: &[Vec<Value>], is_stamped: bool) -> String {
    let (mut columns, mut lines) = (columns(types), Vec::new());
    columns.extend(is_stamped.then(|| Field::new(STAMP_FIELD, Type::String)));
    let named = |row: &Vec<Value>| {
        let values = row.iter().cloned().chain([json!("stamp")]);
        Ok(columns.iter().map(|it| &it.name).zip(values).collect())
    };
    let keep = |line| {
        lines.push(line);
        Ok(())
    };
    write_csv(&columns, || rows.iter().map(named), keep).unwrap();
    lines.join("\n")
}

fn import(types: &[&str], file: &str) -> Vec<Vec<Value>> {
    let columns = columns(types);
    let read = read_rows(
        Cursor::new(file.to_owned()),
        columns.clone(),
        CellReader::default(),
    );
    let read: Vec<_> = read
        .and_then(Iterator::collect)
        .unwrap_or_else(|it| panic!("{file:?}: {it}"));
    let values = |(_, row): (u64, Map<_, _>)| {
        let value = |Field { name, ty }: &Field| {
            json::from_value(ty, &json::to_value(ty, &row[name]).unwrap())
        };
        columns.iter().map(value).collect()
    };
    read.into_iter().map(values).collect()
}

fn assert_comes_back(types: &[&str], rows: &[Vec<Value>]) {
    for is_stamped in [false, true] {
        let file = export(types, rows, is_stamped);
        assert_eq!(import(types, &file), rows, "{file:?}");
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

#[test]
fn rows_that_look_like_totals_come_back() {
    for name in [json!("Total"), json!(""), Value::Null] {
        let rows = [10, 20, 45, 75].map(|id| vec![json!(id), name.clone()]);
        assert_comes_back(&["u8", "option<string>"], &rows);
    }
}

#[test]
fn a_marked_label_loses_its_mark() {
    assert_eq!(
        import(&["string"], "c0,@exported\n'Total,'stamp"),
        [[json!("Total")]]
    );
}

#[test]
fn a_plain_export_has_only_its_tables_columns_unless_a_row_would_be_in_doubt() {
    let file = |text| export(&["string"], &[vec![json!(text)]], false);

    assert_eq!(
        ["Ann", "'tis", "=1", "007"].map(file),
        ["c0\nAnn", "c0\n'tis", "c0\n'=1", "c0,@marked\n'007,yes"]
    );
}

/// See `journal/bugs/backups/B1203-spreadsheet-rounds-ids.md`.
#[test]
#[should_panic(expected = "a spreadsheet has changed it")]
fn a_plain_exports_longest_floats_outlast_a_spreadsheet() {
    let rows = [vec![json!(0.1 + 0.2)]];
    let save = |cell: &str| {
        cell.parse()
            .map_or(cell.to_owned(), |it: f64| format!("{it:.14e}"))
    };
    let saved = Vec::from_iter(export(&["f64"], &rows, false).lines().map(save)).join("\n");

    assert_eq!(
        import(&["f64"], &saved),
        rows,
        "a spreadsheet has changed it"
    );
}
