//! A constant means what was written, in a query and in a write, or it is refused.

use reprise_query::{Argument, Budget, Execution, SqlType};
use reprise_types::evolution::parse_type;
use reprise_types::write::{Effect, Expression};
use reprise_types::{Identity, Schema, TableId, Visibility, json, row};
use serde_json::{Value as Json, json};

use crate::game::{Game, table};

/// As large as a Steam id. Floats are 16 apart there.
const FIRST_ID: u64 = 76_561_198_243_149_160;
const HOUR: u64 = 3_600_000_000;
/// 2027-01-31.
const MIDNIGHT: u64 = 1_801_353_600_000_000;
const COLUMNS: [(&str, &str); 9] = [
    ("id", "u64"),
    ("gold", "u32"),
    ("rating", "f64"),
    ("began", "timestamp"),
    ("lasted", "duration"),
    ("weight", "option<f32>"),
    ("note", "string"),
    ("huge", "f64"),
    ("trip", "{took: option<duration>}"),
];

/// It has a row for each hour of a day.
pub(crate) fn game() -> Game {
    let columns = COLUMNS.map(|(name, ty)| (name, parse_type(ty).unwrap()));
    let mut game = Game::with_schema(Schema {
        tables: vec![table("t", Visibility::Public, &columns, &[&[0]])],
        reducers: Vec::new(),
    });
    for n in 0..24 {
        let (id, began) = (FIRST_ID + n, MIDNIGHT + n * HOUR + HOUR / 2);
        game.put(
            "t",
            json!([id, n * 10, 0.5, began, n, null, "7", 1e308, {"took": n}]),
        );
    }
    game.commit();
    game
}

/// The first value of the result.
pub(crate) fn ask(game: &Game, sql: &str) -> Result<Json, String> {
    let query = (game.catalog.query(sql, Identity::OWNER)).map_err(|it| it.message)?;
    let rows = (query.run(game.store.tables(), Budget::UNLIMITED)).map_err(|it| it.message)?;
    let first = row::column(query.columns(), &rows[0], 0);
    Ok(json::from_packed(&query.columns()[0].ty, first).unwrap())
}

fn effect(game: &Game, sql: &str) -> Result<Effect, String> {
    let write = game.catalog.write(sql, &[], Identity::OWNER);
    Ok(write.map_err(|it| it.message)?.statements.remove(0).effect)
}

pub(crate) fn deleted(game: &Game, condition: &str) -> Result<usize, String> {
    let Effect::Delete(search) = effect(game, &format!("DELETE FROM t WHERE {condition}"))? else {
        unreachable!()
    };
    let test = Expression::new(&search.condition, &game.catalog.schema().tables[0].columns);
    let (test, rows) = (test.unwrap(), game.store.tables().rows(TableId(0)));
    rows.map(|row| test.holds(row).map(usize::from).map_err(|it| it.0.into()))
        .sum()
}

/// What the last row gets, which has 230 gold.
pub(crate) fn stored(game: &Game, assignment: &str) -> Result<Json, String> {
    stored_by(game, effect(game, &format!("UPDATE t SET {assignment}"))?)
}

fn stored_by(game: &Game, update: Effect) -> Result<Json, String> {
    let Effect::Update(_, values) = update else {
        unreachable!()
    };
    let (columns, mut packed) = (&game.catalog.schema().tables[0].columns, Vec::new());
    let ty = &columns[usize::from(values[0].0)].ty;
    let last = game.store.tables().rows(TableId(0)).last().unwrap();
    let value = Expression::new(&values[0].1, columns).unwrap();
    value.pack(last, ty, &mut packed).map_err(|it| it.0)?;
    Ok(json::from_packed(ty, &packed).unwrap())
}

/// Plans a change with arguments that have no types.
pub(crate) fn effect_with(game: &Game, change: &str, texts: &[&str]) -> Result<Effect, String> {
    let sql = format!("UPDATE t SET {change}");
    let argument = |text: &&str| Argument {
        text: (*text).into(),
        ty: None,
        described: None,
    };
    let (span, arguments) = (0..sql.len(), texts.iter().map(argument).collect());
    let write = (game.catalog).write(&sql, &[Execution { span, arguments }], Identity::OWNER);
    Ok(write.map_err(|it| it.message)?.statements.remove(0).effect)
}

/// The types that a driver is told.
pub(crate) fn parameters(game: &Game, change: &str) -> Vec<SqlType> {
    let sql = format!("UPDATE t SET {change}");
    let outline = game.catalog.outline(&sql, &[], Identity::OWNER);
    outline.unwrap().parameters
}

#[test]
fn integers_and_decimals_are_compared_without_rounding() {
    let game = game();
    for (condition, rows) in [
        ("id = 76561198243149169::numeric", 1),
        ("id = '76561198243149169.00'::numeric(20, 2)", 1),
        ("id = 76561198243149169.0", 1),
        ("id = 7.6561198243149169e16", 1),
        ("id = 76561198243149169.5", 0),
        ("id <> 76561198243149169.5", 24),
        ("id IN (76561198243149169.0, 76561198243149170.5)", 1),
        ("id < 76561198243149162.5", 3),
        ("76561198243149162.5 <= id", 21),
        ("id - 76561198243149169::numeric = 0", 1),
        ("id = 76561198243149168 + 1.0", 1),
        ("id * 1.0 = 76561198243149169", 1),
        ("id / -2.0 > -38280599121574581", 2),
        ("id % 2.0 = 1", 12),
        ("COALESCE(id, 0.5) IN (76561198243149169)", 1),
        ("gold * 1.1 > 110", 13),
        ("gold > -0.5", 24),
        ("gold < 1e-999999999", 1),
        ("gold < 1e999999999", 24),
        ("gold < 'NaN'::float8", 24),
        ("1.0 * began * began * began > 0", 24),
    ] {
        assert_eq!(deleted(&game, condition), Ok(rows), "{condition}");
        let count = format!("SELECT COUNT(*) FROM t WHERE {condition} OR gold + 1 = 0");
        assert_eq!(ask(&game, &count), Ok(json!(rows)), "{condition}");
    }
    assert!(deleted(&game, "id = rating * 2 * 76561198243149168").is_err());
    assert!(deleted(&game, "id = 76561198243149169::float8").is_err());
    assert!(deleted(&game, "id - 3.0 = 76561198243149169::float8").is_err());
    let grouped = "SELECT gold * 0.5 + 1 FROM t GROUP BY gold * 0.5 HAVING gold * 0.5 + 1 > 115";
    assert_eq!(ask(&game, grouped), Ok(json!(116.0)));
}

#[test]
fn a_times_offset_is_honoured_or_refused() {
    let game = game();
    for (time, rows) in [
        ("'2027-01-31T12:00:00.250000+09:00'::timestamptz", Some(3)),
        ("'2027-01-31 01:00-02'::timestamp with time zone", Some(3)),
        ("'2027-01-31T03:00:00.25+00:00'::timestamp", Some(3)),
        ("'2027-01-31 12:00:00'::timestamp::date", Some(0)),
        ("DATE '1969-12-31'", Some(0)),
        ("TIMESTAMP '2027-01-31' + 3600000000", Some(1)),
        ("TIMESTAMP '2027-01-31 12:00:00.25+09:00'", None),
        ("'2027-01-31 12:00:00.25+09:00 or so'::timestamptz", None),
        ("'2027-01-31 12:00:00'::date", None),
        ("'27-01-31'::date", None),
        ("DATE '2027-02-30'", None),
        ("DATE '2027-02-07' - 7", None),
    ] {
        let found = deleted(&game, &format!("began < {time}"));
        assert_eq!(found.ok(), rows, "{time}");
    }
    assert!(deleted(&game, "gold < DATE '2027-01-31'").is_err());
}

#[test]
fn an_update_stores_what_a_report_shows() {
    let game = game();
    for formula in ["gold / 100 * 100", "1 / 2", "gold / 100.0", "gold * 1.1"] {
        let shown = ask(&game, &format!("SELECT {formula} FROM t WHERE gold = 230"));
        let kept = stored(&game, &format!("rating = {formula}"));
        assert_eq!(kept.unwrap().as_f64(), shown.unwrap().as_f64(), "{formula}");
    }
    assert_eq!(
        stored(&game, "id = id + 2::numeric"),
        Ok(json!(FIRST_ID + 25))
    );
    assert_eq!(stored(&game, "gold = gold + '5'"), Ok(json!(235)));
    assert_eq!(stored(&game, "rating = 4.75::FLOAT(53)"), Ok(json!(4.75)));
    for refused in [
        "gold = gold * 1.01",
        "gold = gold / 100.0 * 110",
        "gold = 1.5::int",
        "rating = 1.255::numeric(5, 2)",
        "note = 'abc'::varchar(2)",
        "gold = 1::int precision",
    ] {
        assert!(stored(&game, refused).is_err(), "{refused}");
    }
}

#[test]
fn a_parameter_with_no_type_is_not_taken_as_whole_for_a_division_that_a_float_stores() {
    let game = game();
    let plan = |change: &str| effect_with(&game, change, &["50"]);
    for unclear in [
        "rating * ($1 / 100)",
        "gold / $1",
        "gold * $1 / 100",
        "COALESCE($1, 0) / 2",
        "id % $1",
    ] {
        let refusal = plan(&format!("rating = {unclear}")).unwrap_err();
        assert!(refusal.contains("::float8"), "{refusal}");
    }
    for clear in [
        "rating = rating * $1 / 100",
        "rating = $1::float8 / 100",
        "rating = gold / $1::int",
        "gold = gold * $1 / 100",
    ] {
        plan(clear).unwrap();
    }
}

/// A driver converts each argument to the type that it is told, and says nothing of what that drops.
#[test]
fn nor_is_one_narrowed_in_any_other_value_for_a_float() {
    let game = game();
    for (value, ty) in [
        ("COALESCE($1, 0)", SqlType::Float8),
        ("COALESCE($1, gold) - gold", SqlType::Numeric),
        ("COALESCE($1, $2)", SqlType::Float8),
        ("COALESCE($1, 1::int)", SqlType::Float8),
        ("COALESCE($1, $2, 0.5)", SqlType::Float8),
        ("gold - $1", SqlType::Numeric),
        ("($1 - began) * 0.000001", SqlType::Numeric),
        ("rating / (1 + $1)", SqlType::Numeric),
        ("rating / 2 + $1 * 2", SqlType::Numeric),
        ("gold / 2 + $1", SqlType::Numeric),
        ("gold * $1 / 100.0", SqlType::Numeric),
        ("rating % $1", SqlType::Float8),
    ] {
        for column in ["rating", "weight"] {
            let (change, count) = (format!("{column} = {value}"), value.matches('$').count());
            assert_eq!(parameters(&game, &change), vec![ty; count], "{change}");
            effect_with(&game, &change, &vec!["0.25"; count]).unwrap();
        }
    }
}

/// The last row's id is 76561198243149183.
#[test]
fn a_parameter_that_is_taken_from_a_long_id_is_no_float() {
    let game = game();
    for (value, texts, right) in [
        ("id - $1", &["76561198243149178"][..], 5.0),
        ("($1 - id) / 2.0", &["76561198243149188.0"], 2.5),
        ("id + $1 - id", &["3"], 3.0),
        ("COALESCE($1, 0) - id", &["76561198243149184"], 1.0),
        ("$1 + 1 + $2 - id", &["2", "76561198243149183"], 3.0),
        ("id - $1 + $2", &["76561198243149178", "0.25"], 5.25),
        ("COALESCE(id - $1, 0.5) / 2", &["76561198243149178"], 2.5),
        ("$1 - 76561198243149183", &["76561198243149184"], 1.0),
        ("$1 - $2", &["76561198243149183", "76561198243149178"], 5.0),
        ("$1 - 9007199254740992", &["9007199254740993"], 1.0),
        ("id * $1", &["0.5"], 76_561_198_243_149_183.0 / 2.0),
        ("id * $1", &["1e30"], 76_561_198_243_149_183.0 * 1e30),
    ] {
        let change = format!("rating = {value}");
        let kept = stored_by(&game, effect_with(&game, &change, texts).unwrap());

        assert_eq!(kept, Ok(json!(right)), "{value}");
        assert_eq!(
            parameters(&game, &change),
            vec![SqlType::Numeric; texts.len()],
            "{value}"
        );
    }
    assert_eq!(
        parameters(&game, "rating = rating * $1 / id"),
        [SqlType::Float8]
    );
    assert!(effect_with(&game, "rating = id * $1", &["1e999"]).is_err());
}

/// It is whole there, as in a report. A driver that was told so would cut the fraction unseen.
#[test]
fn a_fraction_for_an_integer_in_a_floats_subquery_is_sent_and_refused() {
    let game = game();
    for item in [
        "gold * $1",
        "COALESCE(gold, $1)",
        "(SELECT gold + $1 FROM t LIMIT 1)",
    ] {
        let change = format!("rating = (SELECT {item} FROM t WHERE gold = $2 LIMIT 1)");

        assert_eq!(
            parameters(&game, &change),
            [SqlType::Numeric, SqlType::Int8],
            "{item}"
        );
        effect_with(&game, &change, &["2", "10"]).unwrap();
        assert!(
            effect_with(&game, &change, &["0.5", "10"]).is_err(),
            "{item}"
        );
    }
    let change = "rating = (SELECT rating * $1 FROM t LIMIT 1)";
    assert_eq!(parameters(&game, change), [SqlType::Float8]);
}

#[test]
fn nothing_may_follow_a_numeral_unseen() {
    for numeral in ["1_000_000", "0b11", "0o17", "10k", "1e", "1.5x"] {
        let answer = ask(&game(), &format!("SELECT lasted + {numeral} FROM t"));
        assert!(answer.is_err(), "{numeral}: {answer:?}");
    }
}

#[test]
fn every_total_of_every_type_is_answered_or_refused() {
    let game = game();
    for column in COLUMNS.map(|it| it.0).into_iter().chain(["trip.took"]) {
        for total in ["SUM(", "AVG(", "MIN(", "COUNT(", "AVG(DISTINCT "] {
            for argument in [column.to_owned(), format!("COALESCE({column}, {column})")] {
                let answer = ask(&game, &format!("SELECT {total}{argument}) * 1 FROM t"));
                let plain = ask(&game, &format!("SELECT {total}{column} + 0) FROM t"));
                assert!(plain.is_err() || answer == plain, "{total}{argument})");
            }
        }
    }
    assert_eq!(ask(&game, "SELECT AVG(lasted) FROM t"), Ok(json!(11.5)));
}

#[test]
fn a_sum_of_floats_that_does_not_fit_is_an_error_in_a_report_too() {
    for total in ["SUM(huge)", "COALESCE(SUM(huge), 0)", "AVG(huge)"] {
        let answer = ask(&game(), &format!("SELECT {total} FROM t"));
        assert!(answer.unwrap_err().contains("does not fit"), "{total}");
    }
}

#[test]
fn a_default_for_a_narrow_float_keeps_its_digits() {
    let answer = ask(&game(), "SELECT COALESCE(weight, 123456789) FROM t");
    assert_eq!(answer, Ok(json!(123_456_789.0)));
}

#[test]
fn an_arguments_text_is_read_as_its_declared_type() {
    let game = game();
    for (condition, ty, text, rows) in [
        (
            "id = $1 AND gold = 80",
            SqlType::Float8,
            "7.656119824314917e+16",
            1,
        ),
        (
            "id = $1 AND gold = 80",
            SqlType::Float8,
            "76561198243149170",
            1,
        ),
        ("gold = $1", SqlType::Float8, "10.0", 1),
        ("TRUE = $1 OR gold + 1 = 0", SqlType::Bool, "on", 24),
    ] {
        let (ty, sql) = (Some(ty), format!("SELECT id FROM t WHERE {condition}"));
        let arguments = [Argument {
            ty,
            text: text.into(),
            described: None,
        }];
        let query = game
            .catalog
            .query_with(&sql, &arguments, Identity::OWNER)
            .unwrap();
        let found = query.run(game.store.tables(), Budget::UNLIMITED).unwrap();
        assert_eq!(found.len(), rows, "{text}");
    }
}
