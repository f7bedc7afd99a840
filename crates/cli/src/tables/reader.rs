//! Reads a file's rows, and gathers them into requests.
//!
//! A format needs only to give [`Rows`]. Counting them and dividing them into [`Parts`] is the same for all.

use std::io::{BufRead, Cursor, Read};
use std::iter::Peekable;

use anyhow::Result;
use reprise_types::Field;
use reprise_world::edit::STAMP_FIELD;
use serde_json::{Map, Value};

use super::cells::CellReader;
use super::csv_rows::csv_rows;
use super::json_rows::json_rows;

/// The most that a part has, unless one row is larger. It is nginx's default limit on a body.
const PART_BYTES: usize = 1 << 20;

/// The line on which each row begins, and its values by the names of their columns.
pub(super) type Rows = Box<dyn Iterator<Item = Result<(u64, Map<String, Value>)>>>;

/// A file is JSON if it begins as an object or an array does, and otherwise CSV.
pub(super) fn read_rows(
    text: impl BufRead + 'static,
    columns: Vec<Field>,
    cells: CellReader,
) -> Result<Rows> {
    let (mut text, mut start) = (text, Vec::new());
    while start.last().is_none_or(u8::is_ascii_whitespace)
        && text.by_ref().take(1).read_to_end(&mut start)? > 0
    {}
    let is_json = matches!(start.trim_ascii(), [] | [b'{' | b'[']);
    let text = Cursor::new(start).chain(text);
    if is_json {
        Ok(json_rows(text, columns))
    } else {
        csv_rows(text, &columns, cells)
    }
}

/// The body of one request.
#[derive(Default)]
pub(super) struct Part {
    /// JSON lines.
    pub(super) text: Vec<u8>,
    /// Where each of its rows is in the file.
    pub(super) lines: Vec<u64>,
    pub(super) has_stamps: bool,
}

pub(super) struct Parts {
    rows: Peekable<Rows>,
}

impl Parts {
    pub(super) fn new(rows: Rows) -> Self {
        let rows = rows.peekable();
        Self { rows }
    }

    pub(super) fn has_more(&mut self) -> bool {
        self.rows.peek().is_some()
    }

    /// Reads on until a row has a stamp. It fails at a malformed row, since one might follow that.
    pub(super) fn has_stamps(&mut self) -> Result<bool> {
        for row in &mut self.rows {
            if is_stamped(&row?.1) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// It is empty only if there are no more rows.
    pub(super) fn next_part(&mut self) -> Result<Part> {
        let mut part = Part::default();
        while let Some(Ok((line, row))) = self.rows.peek() {
            let before = part.text.len();
            serde_json::to_writer(&mut part.text, row)?;
            part.text.push(b'\n');
            if before > 0 && part.text.len() > PART_BYTES {
                part.text.truncate(before);
                return Ok(part);
            }
            part.lines.push(*line);
            part.has_stamps |= is_stamped(row);
            self.rows.next();
        }
        self.rows.next_if(Result::is_err).transpose().map(|_| part)
    }
}

fn is_stamped(row: &Map<String, Value>) -> bool {
    row.get(STAMP_FIELD).is_some_and(|it| !it.is_null())
}

#[cfg(test)]
mod tests {
    use reprise_types::evolution::parse_type;

    use super::*;
    use crate::tables::decimals::Decimal;
    use crate::text::decoded;

    fn parts(file: Vec<u8>) -> Parts {
        Parts::new(
            read_rows(
                decoded(Cursor::new(file)),
                Vec::new(),
                CellReader::default(),
            )
            .unwrap(),
        )
    }

    fn read(file: &str, decimal: Option<Decimal>) -> Result<String> {
        let columns = [
            ("item_id", "u8"),
            ("weight", "option<f32>"),
            ("name", "string"),
        ];
        let columns = columns.map(|(name, ty)| Field::new(name, parse_type(ty).unwrap()));
        let rows = read_rows(
            decoded(Cursor::new(file.to_owned())),
            columns.into(),
            CellReader {
                decimal,
                ..CellReader::default()
            },
        )?;
        Ok(String::from_utf8(Parts::new(rows).next_part()?.text)?)
    }

    #[test]
    fn a_spreadsheet_gives_the_same_rows_however_it_was_saved() {
        let clean = "item_id,weight,name\n1,0.5,007\n2,,\"Zoë\"\n";
        let rows = "{\"item_id\":1,\"weight\":\"0.5\",\"name\":\"007\"}\n{\"item_id\":2,\"weight\":null,\"name\":\"Zoë\"}\n";
        for file in [
            format!("\u{feff}{clean}"),
            format!("Items of 2027,,\n\n{clean},,\n"),
            format!("sep=;\n{}", clean.replace(',', ";").replace('.', ",")),
            clean.replace(',', "\t").replace('\n', "\r"),
            clean.replace('\n', ",\r\n").replace("item_id", " Item ID"),
            clean.trim_end().replace("2,", "2.0,"),
            clean.replace("2,", "2.00E+00,").replace("1,", "1e0,"),
            clean.replace('"', "").replace(',', " , "),
            clean.replace('\n', ",Notes\n"),
            clean
                .replace("name", "name,@MARKED")
                .replace("007", "'007,yes"),
        ] {
            assert_eq!(read(&file, None).unwrap(), rows, "{file}");
        }
        assert!(
            read("item_id;weight\n1;1,250", Some(Decimal::Comma))
                .unwrap()
                .contains("1.250")
        );
    }

    #[test]
    fn a_row_of_totals_is_refused_and_one_that_only_resembles_it_is_not() {
        let ending_in = |row| {
            read(
                &format!("name;item_id;weight\na;1;0,1\nb;2;0,2\n{row}"),
                None,
            )
        };
        for row in ["Total;3;", " Totals: ;0;0,3", "Summe;3;0,3"] {
            let refusal = ending_in(row).unwrap_err().to_string();
            assert!(refusal.contains("line 4 has the totals"), "{refusal}");
        }
        for row in ["c;3;0,3", "Summoner;3;0,3", "Total;4;0,5"] {
            assert_eq!(ending_in(row).unwrap().lines().count(), 3);
        }
    }

    #[test]
    fn a_quote_that_is_out_of_place_swallows_no_rows() {
        for rows in [
            "1,\"oak\n2,iron\n3,\"gold\"\n",
            "1,\"Axe, old\r\n2,Bow\r\n4,\"Dart\"\r\n5,Egg",
            "1,\"Big\" Bertha\n",
        ] {
            for separator in [",", "\t", ";"] {
                let file = format!("item_id,name\n{rows}").replace(',', separator);
                let refusal = read(&file, None).unwrap_err().to_string();
                assert!(refusal.starts_with("line 2 has a quote"), "{refusal}");
            }
        }
        let sound = "item_id,name\r\n\r\n\"1\" ,\"\"\"a\"\"\r\nb\"\r\n2,5\" nail\r\n3,\"\"";
        assert_eq!(read(sound, None).unwrap().lines().count(), 3);
    }

    #[test]
    fn a_point_that_may_mark_thousands_is_a_fraction_only_if_the_file_shows_so() {
        let weights = |separator: &str, cells: [&str; 2]| {
            let rows = cells.map(|it| format!("1{separator}{it}\n")).concat();
            read(&format!("item_id{separator}weight\n{rows}"), None)
        };
        for (separator, cells) in [
            ("\t", ["0,5", "1.250"]),
            ("\t", ["1.250", "0,5"]),
            ("|", ["1.250", "7"]),
            (",", ["1.250", "\"0,5\""]),
        ] {
            let refusal = weights(separator, cells).unwrap_err().to_string();
            assert!(refusal.contains("--decimal"), "{refusal}");
        }
        assert!(weights("\t", ["1.250", "0.5"]).is_ok());
        assert!(weights(",", ["1.250", "7"]).is_ok());
    }

    #[test]
    fn a_name_that_begins_as_a_label_does_is_data() {
        let file = "item_id,name\n1,Ann\n2,Bob\n3,Sumi\n";
        assert!(read(file, None).unwrap().ends_with(":\"Sumi\"}\n"));
    }

    #[test]
    fn a_row_of_totals_needs_no_label_to_be_refused() {
        let refusal = read("name,item_id,weight\na,1,0.5\nb,2,2\n,3,2.5\n", None);
        assert!(refusal.unwrap_err().to_string().contains("has the totals"));
    }

    #[test]
    fn a_last_row_of_only_sums_is_refused_although_its_blanks_may_be_null() {
        for last in ["75,", "75,23", "75,23\n,\n"] {
            let file = format!("item_id,weight\n10,5\n20,7\n45,11\n{last}");
            let refusal = read(&file, None).unwrap_err().to_string();
            assert!(refusal.contains("line 5 has the totals"), "{refusal}");
        }
    }

    #[test]
    fn so_are_the_totals_of_two_rows_even_if_they_continue_a_series() {
        for rows in [
            "10,5\n25,7\n35,12",
            "10,100\n20,200\n30,300",
            "1,10\n2,15\n3,25",
        ] {
            let refusal = read(&format!("item_id,weight\n{rows}"), None).unwrap_err();
            assert!(refusal.to_string().contains("--no-totals"), "{refusal}");
        }
        for rows in [
            "item_id\n1\n2\n3",
            "item_id,weight\n10,100\n20,200\n30,300\n40,400",
        ] {
            assert!(read(rows, None).is_ok());
        }
    }

    #[test]
    fn text_that_a_spreadsheet_has_spoiled_is_refused() {
        for cell in [
            "7.6561198E+016",
            "\"7,65612E+16\"",
            "#N/A",
            "#REF!",
            "#SPILL!",
            "#WERT!",
            "#¡VALOR!",
            "#NOM?",
            "#Н/Д",
            "#ДЕЛ/0!",
            "Err:502",
        ] {
            let refusal = read(&format!("item_id,name\n1,{cell}"), None).unwrap_err();
            assert!(refusal.to_string().contains("apostrophe"), "{refusal}");
        }
        read("item_id,name,@marked\n1,#WIN!,yes", None).unwrap();
        for cell in ["#1", "#FF00AA", "#winning!", "#10/0"] {
            read(&format!("item_id,name\n1,{cell}"), None).unwrap();
        }
    }

    #[test]
    fn a_cell_that_spills_under_the_exports_own_column_is_refused() {
        for spilt in ["250", " the Brave", "'s"] {
            let file = format!("item_id,name,@marked\n1,'Axe,'all:\n2,Bow,{spilt}");
            let refusal = format!("{:#}", read(&file, None).unwrap_err());
            assert!(
                refusal.contains("line 3") && refusal.contains("needs quotes"),
                "{refusal}"
            );
        }
    }

    #[test]
    fn what_does_not_fit_is_named_by_line_and_column() {
        for (file, problem) in [
            (
                "item_id,name\r\n1,a\r\n\r\n256,b\r\n",
                "line 4, column `item_id`",
            ),
            ("item_id,name\r1,\"a\rb\"\rx,b", "line 4, column `item_id`"),
            ("item_id,name\n1.000,a", "line 2, column `item_id`"),
            ("item_id;weight\n1;1.250", "--decimal"),
            ("item_id,name\n1.2E+02,a", "may have been rounded"),
            ("item_id,name\n1,a ", "--spaces"),
            ("item_id,weight,name,note\n1,2,a,b,", "needs quotes"),
            ("item_id,name\n1", "line 2 has 1 of the header's 2"),
            ("item_id,name\n1,a,b", "line 2: `b` is under no column"),
            (
                "item_id,name\n1,\"a\n2,b\n",
                "line 2 has a quote that is never closed",
            ),
            ("item_id,nam\n1,a", "no column `nam`"),
            ("item_id,Item ID\n1,1", "`item_id` twice"),
            (
                "[\n{\"item_id\": 1},\n{\"item_id\": -1}]",
                "line 3, row 2: `item_id`",
            ),
            ("[{\"item_id\": 1},", "cut short"),
        ] {
            let refusal = format!("{:#}", read(file, None).unwrap_err());
            assert!(refusal.contains(problem), "{file:?}: {refusal}");
        }
    }

    #[test]
    fn a_file_gives_the_same_rows_however_it_was_saved() {
        let clean = "{\"name\":\"Zoë\"}\n{\"name\":\"b\"}\n";
        let utf_16 = format!("\u{feff}{clean}");
        for file in [
            format!("\u{feff}{clean}").into_bytes(),
            clean.replace('\n', "\r").into_bytes(),
            clean.replace('\n', "\r\n\r\n").into_bytes(),
            clean.replace('\n', "").replace(':', "\n  :\n").into_bytes(),
            format!("[{}]", clean.trim().replace('\n', ",")).into_bytes(),
            utf_16.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        ] {
            let part = parts(file).next_part().unwrap();
            assert_eq!(
                (str::from_utf8(&part.text), part.lines.len()),
                (Ok(clean), 2)
            );
        }
    }

    #[test]
    fn text_in_another_encoding_is_refused_and_not_changed() {
        let refusal = parts(b"{}\n{\"name\": \"Zo\xeb\"}".into())
            .next_part()
            .err()
            .unwrap();
        assert!(
            refusal
                .to_string()
                .starts_with("line 2, row 2 is not a JSON object in UTF-8")
        );
    }

    #[test]
    fn a_part_ends_between_rows_and_within_a_proxys_limit() {
        let row = format!("{{\n\"a\":\n\"{}\"\n}}\n", "b".repeat(1000));
        let mut parts = parts(row.repeat(1500).into_bytes());

        let [first, second] = [(); 2].map(|()| parts.next_part().unwrap());

        assert!(first.text.len() <= PART_BYTES && first.text.ends_with(b"}\n"));
        assert_eq!(
            (first.lines.len() + second.lines.len(), parts.has_more()),
            (1500, false)
        );
    }
}
