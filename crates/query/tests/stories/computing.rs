//! Players compute: arithmetic, a radius, `LEFT JOIN` and `EXISTS`, over only the rows that they may see.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reprise_query::{Budget, History};
use reprise_types::{ErrorCode, Field, Identity, Position, Schema, Type, Visibility};
use serde_json::{Value as Json, json};

use crate::game::{ANN, BOB, Game, describe, table, told};
use crate::guessing::{RULES, SHIP_INDEXES, cost, launch, sea};

fn sorted(rows: Json) -> Vec<String> {
    let mut rows = Vec::from_iter(rows.as_array().unwrap().iter().map(Json::to_string));
    rows.sort();
    rows
}

/// Any that worked something out for a hidden ship would divide by zero.
#[test]
fn a_player_computes_what_an_administrator_would_if_the_hidden_rows_were_not_there() {
    let queries = [
        "SELECT id, 100 / (1 - cloak) AS ratio FROM ship",
        "SELECT id FROM ship WHERE 1 / (1 - cloak) = 1 AND (x - 7) * (x - 7) < 2",
        "SELECT DISTINCT x / (1 - cloak) FROM ship",
        "SELECT cloak, AVG(x), COUNT(DISTINCT owner) FROM ship GROUP BY 1 HAVING SUM(x) > 0",
        "SELECT b.id, s.id AS ship FROM buoy b LEFT JOIN ship s ON s.x = b.x AND 1 / (1 - s.cloak) = 1",
        "SELECT b.id, s.x FROM buoy b LEFT JOIN ship s ON s.id = b.ship",
        "SELECT b.id, s.id AS ship FROM buoy b LEFT JOIN ship s ON s.cloak = b.x",
        "SELECT t.id FROM buoy b LEFT JOIN ship s ON s.x = b.x JOIN ship t ON t.x = s.x",
        "SELECT t.id FROM ship s LEFT JOIN ship t ON t.owner = s.owner",
        "SELECT id, (SELECT MAX(x / (1 - cloak)) FROM ship) AS most FROM buoy",
        "SELECT id FROM buoy WHERE x + 0 IN (SELECT DISTINCT x FROM ship)",
        "SELECT id FROM buoy b WHERE NOT EXISTS (SELECT * FROM ship s WHERE s.x = b.x)",
        "SELECT id FROM buoy WHERE EXISTS (SELECT * FROM ship WHERE cloak = 1)",
    ];
    for (rule, indexes) in (RULES.iter()).flat_map(|it| SHIP_INDEXES.map(|with| (it, with))) {
        let [real, bare] = [12, 0].map(|hidden| {
            let mut game = sea(rule, indexes);
            (0..12).for_each(|id| game.put("buoy", json!([id, id % 2 * 6 + id, id * 2])));
            (0..5).for_each(|id| launch(&mut game, id, 5 + id as u32, ANN));
            (0..hidden).for_each(|id| launch(&mut game, 10 + id, id as u32, BOB));
            game
        });
        for sql in queries {
            let (seen, expected) = (real.ask(ANN, sql), bare.ask(Identity::OWNER, sql));
            assert_eq!(sorted(seen), sorted(expected), "{sql} under `{rule}`");
        }
    }
}

#[test]
fn a_private_table_is_forbidden_wherever_a_report_names_it() {
    for sql in [
        "SELECT odds + 1 FROM secret",
        "SELECT a.name FROM avatar a LEFT JOIN secret s ON s.entity = a.entity",
        "SELECT (SELECT AVG(odds) FROM secret) FROM avatar",
        "SELECT * FROM avatar WHERE EXISTS (SELECT * FROM secret)",
        "SELECT * FROM avatar a WHERE EXISTS (SELECT * FROM secret s WHERE s.entity = a.entity)",
    ] {
        let error = Game::new().catalog.query(sql, ANN).unwrap_err();
        assert_eq!(error.code, ErrorCode::Forbidden, "{sql}");
    }
}

#[test]
fn a_sample_that_joins_a_table_with_a_rule_is_each_players_own_and_follows_the_rules_tables() {
    let game = Game::new();
    let sql = "SELECT a.name, l.worth FROM avatar a LEFT JOIN loot l ON l.id = a.entity EVERY 1 S";
    let member = game.catalog.schema().table_id("member").unwrap();

    assert_ne!(game.live(ANN, sql), game.live(BOB, sql));
    assert!(game.live(ANN, sql).tables().any(|it| it == member));
}

#[test]
fn a_radius_reads_only_its_box_and_finds_what_the_formula_alone_would() {
    let (mut game, dice) = (Game::new(), &mut ChaCha8Rng::seed_from_u64(0));
    for id in 0..20_000 {
        let [x, y] = [(); 2].map(|()| dice.random_range(-300..300));
        game.put("monster", json!([id, x, y]));
    }
    let own = ["x", "y"].map(|it| format!("({it} - (SELECT {it} FROM monster WHERE id = 7))"));
    for (x, y, test) in [
        ("(x - 40)", "(y + 17)", "? <= 100"),
        ("(-40 - x)", "y", "? < 10 * 10"),
        ("(x - 0.5)", "(y - 99.5)", "90.25 >= ?"),
        (&own[0], &own[1], "? <= 144"),
    ] {
        let sql = |extra| {
            let sum = format!("{x} * {x} + {y} * {y}{extra}");
            format!("SELECT id FROM monster WHERE {}", test.replace('?', &sum))
        };
        let (boxed, whole) = (sql(""), sql(" + 0"));
        let found = sorted(game.ask(ANN, &boxed));
        assert!(
            found.len() > 5 && found == sorted(game.ask(ANN, &whole)),
            "{boxed}"
        );
        assert!(cost(&game, &boxed) * 30 < cost(&game, &whole), "{boxed}");
    }

    let no_square = "SELECT COUNT(*) FROM monster WHERE (x - 7) * (7 - x) <= 4";
    assert_eq!(game.ask(ANN, no_square), json!([{"count": 20_000}]));
}

#[test]
fn exists_is_never_unknown_and_is_live_without_a_rate() {
    let maybe = || Type::Option(Box::new(Type::U32));
    let columns = [("id", Type::U64), ("chain", maybe())];
    let tables = ["quest", "done"].map(|it| table(it, Visibility::Public, &columns, &[&[0]]));
    let (tables, reducers) = (tables.into(), Vec::new());
    let mut game = Game::with_schema(Schema { tables, reducers });
    for (id, chain) in [(1, Some(1)), (2, Some(2)), (3, None)] {
        game.put("quest", json!([id, chain]));
        game.put("done", json!([id, chain.filter(|&it| it == 1)]));
    }
    game.commit();
    let sql = |not| {
        format!(
            "SELECT * FROM quest q WHERE {not} EXISTS (SELECT 1 FROM done d WHERE q.chain = d.chain)"
        )
    };
    assert_eq!(game.ask(ANN, &sql("")), json!([{"id": 1, "chain": 1}]));
    assert_eq!(game.ask(ANN, &sql("NOT")).as_array().unwrap().len(), 2);

    let feed = game.watch(ANN, &sql("NOT"));
    game.put("done", json!([2, 2]));
    assert_eq!(told(&game.advance(), feed), ["remove 2"]);
}

#[test]
fn a_formula_pays_for_each_pass_along_a_long_value_and_needs_room_for_its_copies() {
    let list = Type::List(Box::new(Type::U8));
    let columns = [("id", Type::U64), ("text", Type::String), ("tiles", list)];
    let tables = vec![table("map", Visibility::Public, &columns, &[&[0]])];
    let reducers = Vec::new();
    let mut game = Game::with_schema(Schema { tables, reducers });
    game.put("map", json!([1, "a".repeat(200_000), vec![1; 200_000]]));
    let tests = ["COALESCE(text, text) LIKE '%z'"; 10].join(" OR ");
    let patterns = format!("SELECT id FROM map WHERE {tests}");
    assert!(cost(&game, &patterns) > 10 * 200_000 / 512);

    let tests = ["tiles IS NULL"; 20].join(" OR ");
    let query = game.catalog.query(
        &format!("SELECT id FROM map WHERE id + 1 = 2 OR {tests}"),
        ANN,
    );
    let budget = Budget {
        bytes: 16 << 20,
        ..Budget::UNLIMITED
    };
    let error = query.unwrap().run(game.store.tables(), budget).unwrap_err();
    assert_eq!(error.code, ErrorCode::QueryTooCostly);
}

#[test]
fn a_live_count_in_a_subquery_is_of_visible_rows_and_can_be_resumed() {
    let (mut game, mut history) = (Game::with_crowd(9), History::new(1 << 20));
    game.give(1, ANN, 0);
    game.commit();
    let view = [game.live(
        ANN,
        "SELECT * FROM location WHERE x = (SELECT COUNT(*) FROM item)",
    )];
    let feed = game.feeds.open(view[0].clone()).unwrap();

    (2..5).for_each(|id| game.give(id, ANN, 0));
    (5..9).for_each(|id| game.give(id, BOB, 0));
    game.give(1, BOB, 0);
    let (changes, tables) = (game.commit(), game.store.tables());
    history.record(Position(0), Position(1), &changes, []);

    let expected = ["remove 1", "put 3"];
    assert_eq!(
        told(&game.feeds.advance(tables, &changes, []), feed),
        expected
    );
    let past = history.since(Position(0)).unwrap();
    let missed = past.resume(tables, &view, &mut { Budget::UNLIMITED });
    assert_eq!(describe(&missed.unwrap()[0]), expected);
}

/// `DATE_TRUNC` has its argument twice, so this text stands for 16⁷ copies of its innermost column.
#[test]
fn looking_for_a_radius_does_not_walk_through_subqueries_that_compute() {
    let truncated = |it| (0..4).fold(it, |it, _| format!("DATE_TRUNC('day', {it})"));
    let nested = (0..7).fold("x".to_owned(), |it, _| {
        format!("(SELECT {} FROM monster)", truncated(it))
    });
    for product in [format!("{nested} * 1"), format!("(x - {nested}) * x")] {
        let sql = format!("SELECT id FROM monster WHERE {product} < 4");
        let error = Game::new().catalog.query(&sql, ANN).unwrap_err();
        assert!(error.message.contains("at most 512 terms"), "{error}");
    }
}

fn monsters(count: usize) -> Game {
    let mut game = Game::new();
    (0..count).for_each(|id| game.put("monster", json!([id, id * 37 % count, 0])));
    game
}

#[test]
fn a_long_constant_is_paid_for_in_each_copy_that_a_plan_keeps_or_a_row_gets() {
    let (game, text, ones) = (monsters(10), "a".repeat(10_000), ["1"; 100].join(","));
    for clause in ["ORDER", "GROUP"] {
        let sql = format!("SELECT DISTINCT '{text}' FROM monster {clause} BY {ones}");
        assert!(game.catalog.query(&sql, ANN).unwrap().footprint() > 100 * text.len());
        assert!(cost(&game, &sql) > 10 * 100 * text.len() / 2048);
    }
    let sql = format!("SELECT id FROM monster WHERE COALESCE('{text}', '') LIKE '%a_b%'");
    assert!(cost(&game, &sql) > 10 * text.len() / 512);
}

#[test]
fn a_sort_by_many_keys_pays_for_its_comparisons_and_one_by_a_few_for_none() {
    let game = monsters(1024);
    let sql = |ties: usize| {
        let keys = "y, ".repeat(ties);
        format!("SELECT x + 0 AS x FROM monster ORDER BY {keys} x DESC")
    };
    assert_eq!(game.ask(ANN, &sql(200))[1], json!({"x": 1022}));
    assert!(cost(&game, &sql(200)) > 1024 * 10 * 200 / 8);
    assert_eq!(cost(&game, &sql(3)), 1024);
}

#[test]
fn a_field_inside_exists_is_that_of_the_subquerys_own_row() {
    let place = Type::Struct(vec![Field::new("x", Type::U32)]);
    let columns = [("id", Type::U64), ("place", place), ("goal", Type::U32)];
    let tables = vec![table("unit", Visibility::Public, &columns, &[&[0]])];
    let reducers = Vec::new();
    let mut game = Game::with_schema(Schema { tables, reducers });
    game.put("unit", json!([1, {"x": 5}, 5]));
    game.put("unit", json!([2, {"x": 6}, 7]));

    let sql = "SELECT id FROM unit WHERE EXISTS (SELECT * FROM unit v WHERE place.x = v.goal)";
    assert_eq!(game.ask(ANN, sql), json!([{"id": 1}, {"id": 2}]));
    let sql = "DELETE FROM unit WHERE EXISTS (SELECT * FROM unit v WHERE v.id = unit.id)";
    game.catalog.write(sql, &[], Identity::OWNER).unwrap();
}

/// A sort is charged by the row, so repeats would be work that no one pays for.
#[test]
fn an_ordinary_query_sorts_and_groups_by_each_column_once() {
    let plan = |sql: String| format!("{:?}", Game::new().catalog.query(&sql, ANN).unwrap());
    for sql in [
        "SELECT id FROM monster ORDER BY y?, x",
        "SELECT COUNT(*) FROM monster GROUP BY y? ORDER BY y?",
    ] {
        assert_eq!(plan(sql.replace('?', ", y")), plan(sql.replace('?', "")));
    }
}
