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
use super::long_numbers::Rounded;
use super::marks::Apostrophes;
use super::reader::read_rows;

pub(super) const PIECES: [&str; 30] = [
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
    write_csv(&columns, rows.iter().map(named), keep).unwrap();
    lines.join("\n")
}

fn import(types: &[&str], file: &str) -> Vec<Vec<Value>> {
    try_import(types, file, None).unwrap_or_else(|it| panic!("{file:?}: {it}"))
}

fn try_import(
    types: &[&str],
    file: &str,
    rounded: Option<Rounded>,
) -> anyhow::Result<Vec<Vec<Value>>> {
    let reader = CellReader {
        rounded,
        ..CellReader::default()
    };
    read_with(types, file, reader)
}

fn read_with(types: &[&str], file: &str, reader: CellReader) -> anyhow::Result<Vec<Vec<Value>>> {
    let columns = columns(types);
    let read = read_rows(Cursor::new(file.to_owned()), columns.clone(), reader);
    let read: Vec<_> = read.and_then(Iterator::collect)?;
    let values = |(_, row): (u64, Map<_, _>)| {
        let value = |Field { name, ty }: &Field| {
            json::from_value(ty, &json::to_value(ty, &row[name]).unwrap())
        };
        assert!(
            row.get(STAMP_FIELD)
                .is_none_or(|it| it.is_null() || it == "stamp")
        );
        columns.iter().map(value).collect()
    };
    Ok(read.into_iter().map(values).collect())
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
fn all_text_is_marked_since_a_spreadsheet_converts_words_of_any_language() {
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
        "Mon Jan 5",
        "Sunday, May 2, 2027",
        "Mo 1.2.27",
        "5. Mrz 2027",
        "Jän 5",
        "3 vorm.",
        "true",
        "verdadeiro",
        "5 Kč",
        "ΑΛΗΘΕΣ",
        "5 лв.",
        "03-mars",
        "'tis",
        "Ann",
    ] {
        assert_eq!(cell(&json!(text), "string"), format!("'{text}"));
    }
    assert_eq!(cell(&json!("0012"), "bytes"), "'0012");
    assert_eq!(cell(&json!(0.1 + 0.2), "f64"), "'0.30000000000000004");
    assert_eq!(cell(&json!(0.3), "f64"), "0.3");
}

/// Asserts that the import names the cause if a spreadsheet has changed this part of an export, unless told not to.
fn assert_is_asked_about(ty: &str, text: &str, (before, after): (&str, &str), cause: &str) {
    let (types, rows) = (["u8", ty], [vec![json!(1), json!(text)]]);
    assert_comes_back(&types, &rows);
    for is_stamped in [false, true] {
        let file = export(&types, &rows, is_stamped).replacen(before, after, 1);

        let refusal = try_import(&types, &file, None).unwrap_err().to_string();

        assert!(
            refusal.starts_with("line 2, column `c1`") && refusal.contains(cause),
            "{refusal}"
        );
        let trusting = CellReader {
            trust_text: true,
            ..CellReader::default()
        };
        read_with(&types, &file, trusting).unwrap();
    }
}

/// Each is as LibreOffice saves it in that language, once an edit has removed its mark.
#[test]
fn a_date_that_a_spreadsheet_has_made_of_text_in_any_language_is_refused() {
    for (text, saved) in [
        ("3 mars", "03/03/27"),
        ("5 ene", "05/01/27"),
        ("3-augusti", "2027-08-03"),
        ("sierpień 3", "1.08.2003"),
        ("3 август 2027 10:30", "03.08.27 10:30"),
        ("3:30 odp.", "15:30:00"),
        ("八月 3", "27年8月3日"),
    ] {
        assert_is_asked_about("string", text, (&format!("'{text}"), saved), "a date");
    }
}

#[test]
fn a_mark_that_an_editor_has_curled_is_not_stored_as_text() {
    assert_is_asked_about("string", "Ann", ("'", "’"), "curled");
    assert_comes_back(&["string"], &[vec![json!("’tis")]]);
}

#[test]
fn text_that_a_spreadsheet_has_cut_or_stripped_is_refused() {
    let long = "ab".repeat(35_000);
    for (ty, text, change) in [
        ("string", "one\r\ntwo", ("\r", "")),
        ("string", "one\rtwo", ("\r", "\n")),
        ("string", "one\ttwo", ("\t", "")),
        ("string", "Ann\0a", ("\0", "")),
        ("option<string>", "\0", ("'\0", "")),
        ("string", &long, (&long, &long[..65_535])),
        ("bytes", &long, (&long, &long[..32_766])),
    ] {
        assert_is_asked_about(ty, text, change, "was exported with");
    }
}

#[test]
fn other_edits_of_such_text_go_in_and_so_does_a_date_on_an_added_line() {
    for (text, edited) in [
        ("one\r\ntwo", "1st\r\n2"),
        ("one\ntwo", "one"),
        ("Potion 2", "10-20"),
        ("Potion 2", "\"1,2,3\""),
        ("Potion 2", "Patch 1.2.3"),
    ] {
        for is_stamped in [false, true] {
            let file = export(&["string"], &[vec![json!(text)]], is_stamped);
            let file = file.replace(&format!("'{text}"), edited) + "\n03/03/27,";

            assert_eq!(
                import(&["string"], &file),
                [[json!(edited.trim_matches('"'))], [json!("03/03/27")]]
            );
        }
    }
}

#[test]
fn no_float_is_written_as_if_its_point_marked_thousands() {
    let mut random = StdRng::seed_from_u64(4);
    for _ in 0..2000 {
        let (digits, exponent) = (
            random.random_range(-99_999..99_999),
            [-133, -4, -3, -2, 30].choose(&mut random).unwrap(),
        );
        let float: f64 = format!("{digits}e{exponent}").parse().unwrap();
        let rows = [vec![json!(float)]];

        let file = export(&["f64"], &rows, false);

        let written = file
            .lines()
            .nth(1)
            .unwrap()
            .split(['e', ','])
            .next()
            .unwrap();
        assert_ne!(
            written.split_once('.').map(|it| it.1.len()),
            Some(3),
            "{file}"
        );
        assert_comes_back(&["f64"], &rows);
    }
}

#[test]
fn rows_that_look_like_totals_come_back() {
    for name in [json!("Total"), json!(""), Value::Null] {
        let rows = [10, 20, 45, 75].map(|id| vec![json!(id), name.clone()]);
        assert_comes_back(&["u8", "option<string>"], &rows);
    }
}

#[test]
fn an_earlier_releases_export_loses_only_the_marks_that_it_added() {
    for (name, sign) in [("@exported", "'stamp"), ("@marked", "yes")] {
        let rows = ["'Total", "'007", "'tis", "Ann"].map(|it| format!("\n{it},{sign}"));
        let file = format!("c0,{name}{}", rows.concat());

        for apostrophes in [None, Some(Apostrophes::Remove)] {
            let reader = CellReader {
                apostrophes,
                ..CellReader::default()
            };
            assert_eq!(
                read_with(&["string"], &file, reader).unwrap(),
                ["Total", "007", "'tis", "Ann"].map(|it| [json!(it)])
            );
        }
    }
}

#[test]
fn an_earlier_export_with_no_sign_comes_back_if_its_apostrophes_are_kept() {
    let reader = CellReader {
        apostrophes: Some(Apostrophes::Keep),
        ..CellReader::default()
    };
    assert_eq!(
        read_with(&["string"], "c0\nAnn\n'tis\n'=1\n'", reader).unwrap(),
        ["Ann", "'tis", "=1", ""].map(|it| [json!(it)])
    );
}

#[test]
fn an_export_that_has_lost_its_last_column_keeps_no_mark_unasked() {
    let refusal = try_import(&["u8", "string"], "c0,c1\n1,Bob\n2,'Ann", None).unwrap_err();
    assert!(refusal.to_string().contains("--apostrophes"), "{refusal}");
}

#[test]
fn an_export_whose_marks_a_spreadsheet_has_taken_loses_no_more() {
    for is_stamped in [false, true] {
        let file = export(&["string"], &[vec![json!("'tis")]], is_stamped);
        let saved = file.replace("\n'", "\n").replace(",'", ",");

        assert_eq!(import(&["string"], &saved), [[json!("'tis")]]);
    }
}

/// Rewrites each cell that is a number, as a spreadsheet does.
fn saved(file: &str, digits: usize) -> String {
    let cell = |cell: &str| {
        cell.parse()
            .map_or(cell.to_owned(), |it: f64| format!("{it:.*E}", digits - 1))
    };
    let line = |line: &str| Vec::from_iter(line.split(',').map(cell)).join(",");
    Vec::from_iter(file.lines().map(line)).join("\n")
}

#[test]
fn a_plain_exports_longest_floats_outlast_a_spreadsheet() {
    let types = ["f64", "f64", "option<f64>"];
    let mut random = StdRng::seed_from_u64(3);
    for _ in 0..500 {
        let float = random.random_range(-1.0..1.0) * 10_f64.powi(random.random_range(-300..300));
        let rows = [vec![json!(0.3), json!(0.1 + 0.2), json!(float)]];
        let file = saved(&export(&types, &rows, false), 15);
        let with_commas = file.replace(',', ";").replacen('.', ",", 3);

        for file in [file, with_commas] {
            let refusal = try_import(&types, &file, None).unwrap_err().to_string();
            assert!(
                refusal.starts_with("line 2, column `c1`")
                    && refusal.contains("exported as 0.30000000000000004, and a spreadsheet"),
                "{refusal}"
            );
            let restored = try_import(&types, &file, Some(Rounded::Restore));
            assert_eq!(restored.unwrap(), rows, "{file}");
        }
    }
}

/// Keeps 15 digits of each cell that is an integer, and writes it without an exponent.
fn kept_in_a_workbook(file: &str) -> String {
    let cell = |cell: &str| match cell.parse::<i128>() {
        Ok(it) => format!("{:.0}", format!("{it:.14e}").parse::<f64>().unwrap()),
        Err(_) => cell.to_owned(),
    };
    let line = |line: &str| Vec::from_iter(line.split(',').map(cell)).join(",");
    Vec::from_iter(file.lines().map(line)).join("\n")
}

#[test]
fn times_and_long_ids_outlast_a_workbook() {
    let types = ["u64", "option<i64>", "timestamp", "duration"];
    let mut random = StdRng::seed_from_u64(5);
    for _ in 0..500 {
        let [id, debt, time, span] = [(); 4].map(|()| random.random_range(1_i64 << 50..1 << 53));
        let rows = [vec![json!(id | 1), json!(-debt), json!(time), json!(span)]];
        let [plain, stamped] =
            [false, true].map(|it| kept_in_a_workbook(&export(&types, &rows, it)));

        assert_eq!(import(&types, &stamped), rows, "{stamped}");
        let refusal = try_import(&types, &plain, None).unwrap_err().to_string();
        assert!(refusal.starts_with("line 2, column `c0`"), "{refusal}");
        assert_eq!(
            try_import(&types, &plain, Some(Rounded::Restore)).unwrap(),
            rows
        );
    }
}

#[test]
fn only_a_long_integer_is_marked_and_an_edit_of_one_goes_in() {
    for short in [0, 999_999_999_999_999_u64] {
        assert_eq!(cell(&json!(short), "u64"), short.to_string());
    }
    let round = 76_561_198_000_000_100_u64;
    assert_eq!(cell(&json!(round), "u64"), format!("'{round}"));
    assert_comes_back(&["u64", "i64"], &[vec![json!(u64::MAX), json!(i64::MIN)]]);

    for edit in [4_503_599_627_370_498_u64, 4_503_599_627_370_510, 7] {
        let file = format!("c0,@marked\n{edit},yes c0=4503599627370497");
        assert_eq!(import(&["u64"], &file), [[json!(edit)]]);
    }
}

#[test]
fn an_edit_of_a_long_float_goes_in_and_only_a_rounding_is_asked_about() {
    let file = export(&["option<f64>"], &[vec![json!(2.0 / 3.0)]], false);
    assert_eq!(
        file,
        "c0,@marked\n0.6666666666666666,'all: c0=0.6666666666666666"
    );
    let read = |cell, rounded| {
        let edited = file.replacen("0.6666666666666666", cell, 1);
        try_import(&["option<f64>"], &edited, rounded).map(|it| it[0][0].as_f64())
    };

    for edit in [
        "0.7",
        "0.667",
        "1",
        "-0.666666666666667",
        "0.6666666666666667",
        "",
    ] {
        for rounded in [None, Some(Rounded::Restore), Some(Rounded::Keep)] {
            assert_eq!(read(edit, rounded).unwrap(), edit.parse().ok());
        }
    }
    for cell in [
        "0.666666666666667",
        "0.666666666666666",
        "0.666666667",
        "6.6667E-01",
    ] {
        assert!(read(cell, None).is_err(), "{cell}");
        assert_eq!(read(cell, Some(Rounded::Restore)).unwrap(), Some(2.0 / 3.0));
        assert_eq!(read(cell, Some(Rounded::Keep)).unwrap(), cell.parse().ok());
    }
    assert_eq!(
        import(&["f64"], "c0,@marked\n0.66667,yes"),
        [[json!(0.66667)]]
    );
}

#[test]
fn small_floats_outlast_being_saved_with_twenty_decimals() {
    for (float, saved) in [
        (5.24560164915884e-14, "0.00000000000005245602"),
        (1.2345675e-14, "0.00000000000001234568"),
    ] {
        let rows = [vec![json!(float)]];
        let file = export(&["f64"], &rows, false).replacen(&format!("{float:e}"), saved, 1);

        assert!(try_import(&["f64"], &file, None).is_err(), "{file}");
        assert_eq!(
            try_import(&["f64"], &file, Some(Rounded::Restore)).unwrap(),
            rows
        );
        assert_eq!(cell(&json!(float), "f64"), format!("'{float:e}"));
        assert_comes_back(&["f64"], &rows);
    }
}

#[test]
fn floats_with_an_exponent_outlast_being_saved_with_three_digits() {
    for (ty, float) in [
        ("f64", 1.255e-6),
        ("f64", 1.0 / 300_000.0),
        ("option<f64>", -1.234e16),
        ("f32", 7.125e-6_f32.into()),
    ] {
        let rows = [vec![json!(float)]];
        let [plain, stamped] = [false, true].map(|it| saved(&export(&[ty], &rows, it), 3));

        assert_eq!(import(&[ty], &stamped), rows);
        assert!(try_import(&[ty], &plain, None).is_err(), "{plain}");
        let restored = try_import(&[ty], &plain, Some(Rounded::Restore));
        assert_eq!(restored.unwrap(), rows);
    }
}

#[test]
fn an_f32_is_not_asked_about_if_its_rounding_changes_nothing() {
    for (float, digits) in [(0.1_f32, 15), (7.125e-6, 15), (1e-6, 3)] {
        let rows = [vec![json!(f64::from(float))]];
        let file = saved(&export(&["f32"], &rows, false), digits);

        assert_eq!(import(&["f32"], &file), rows);
    }
}
