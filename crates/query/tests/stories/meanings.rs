//! A form means what it does in PostgreSQL, or it is refused.

use reprise_query::{Argument, SqlType, needs_time_zone};
use serde_json::json;

use crate::constants::{ask, deleted, effect_with, game, parameters, stored};

#[test]
fn a_formula_has_no_name_to_be_sorted_or_grouped_by() {
    let game = game();
    for clause in ["ORDER BY value", "GROUP BY value"] {
        let refusal = ask(&game, &format!("SELECT gold * 2 FROM t {clause}")).unwrap_err();
        assert!(refusal.contains("there is no column `value`"), "{refusal}");
    }
    for (item, name, first) in [
        ("gold * 2 AS value", "value", 460),
        ("trip.took", "took", 23),
        ("SUM(gold + 0)", "sum", 2760),
    ] {
        let sql = format!("SELECT {item} FROM t ORDER BY {name} DESC");
        assert_eq!(ask(&game, &sql), Ok(json!(first)));
    }
}

#[test]
fn a_truncation_needs_the_time_zone_wherever_postgresql_would_use_it() {
    let noon = "'2027-01-31 12:00+09'::timestamptz";
    for (unit, time, needs) in [
        ("day", noon, true),
        ("week", noon, true),
        ("hour", noon, true),
        ("minute", noon, false),
        ("day", &format!("COALESCE({noon}, began)"), true),
        ("day", &format!("(SELECT {noon} FROM t LIMIT 1)"), true),
        ("day", "$1", true),
        ("second", "DATE '2027-01-31'", true),
        ("day", "TIMESTAMP '2027-01-31 12:00'", false),
        ("day", "began", false),
    ] {
        let sql =
            format!("DELETE FROM t WHERE began < date_trunc('{unit}', {time}) AND began < {noon}");
        let argument = Argument {
            ty: Some(SqlType::Timestamptz),
            text: "2027-01-31 12:00+09".into(),
            described: None,
        };
        assert_eq!(needs_time_zone(&sql, &[argument]), needs, "{sql}");
    }
}

#[test]
fn the_first_of_two_dates_is_still_a_date() {
    let (game, first) = (game(), "COALESCE(DATE '2027-02-01', DATE '2027-01-01')");

    assert_eq!(deleted(&game, &format!("began < {first}")), Ok(24));
    let refusal = deleted(&game, &format!("began < {first} - 30")).unwrap_err();
    assert!(refusal.contains("not days"), "{refusal}");
}

#[test]
fn the_remainder_of_an_integer_by_a_decimal_is_exact() {
    let game = game();
    for (formula, right) in [
        ("gold % 0.1", 0.0),
        ("gold % 0.3", 0.2),
        ("-gold % 0.3", -0.2),
    ] {
        let shown = ask(&game, &format!("SELECT {formula} FROM t WHERE gold = 230"));
        let kept = stored(&game, &format!("rating = {formula}"));
        assert_eq!(
            [shown, kept],
            [Ok(json!(right)), Ok(json!(right))],
            "{formula}"
        );
    }
}

/// A driver that was told of an integer would cut the fraction unseen.
#[test]
fn a_fraction_in_arithmetic_for_an_integer_is_sent_and_refused() {
    let game = game();
    for change in [
        "gold = gold * $1",
        "gold = gold / $1",
        "gold = (SELECT gold * $1 FROM t LIMIT 1)",
        "gold = COALESCE($1, 1) * gold",
    ] {
        assert_eq!(parameters(&game, change), [SqlType::Numeric], "{change}");
        effect_with(&game, change, &["2"]).unwrap();
        assert!(effect_with(&game, change, &["0.5"]).is_err(), "{change}");
    }
    assert_ne!(parameters(&game, "gold = gold + $1"), [SqlType::Numeric]);
}
