//! Ann guesses where the hidden ships are, and looks at what each guess costs her.

use reprise_query::Budget;
use reprise_types::{ErrorCode, Identity, Schema, Type, Visibility};
use serde_json::json;

use crate::game::{ANN, BOB, Game, table, told};

/// Each hides Bob's cloaked ships from Ann.
pub(crate) const RULES: [&str; 8] = [
    "cloak <> 1",
    "cloak = 0",
    "cloak <> 1 OR owner = :caller",
    "owner = :caller",
    "cloak = 0 AND owner IN (SELECT friend FROM ally WHERE player = :caller)",
    "owner NOT IN (SELECT friend FROM ally WHERE player = :caller AND friend <> :caller)",
    "cloak <= (SELECT x - 7 FROM buoy WHERE id = 1)",
    "cloak <> 1 OR :caller IN (SELECT friend FROM ally WHERE friend <> :caller)",
];
pub(crate) const SHIP_INDEXES: [&[&[u16]]; 3] = [
    &[&[0], &[1]],
    &[&[0], &[1], &[3]],
    &[&[0], &[1], &[2, 1], &[3, 1]],
];

pub(crate) fn sea(rule: &str, indexes: &[&[u16]]) -> Game {
    use Type::{U32, U64};
    let ship = [
        ("id", U64),
        ("x", U32),
        ("cloak", U32),
        ("owner", Type::Identity),
    ];
    let buoy = [("id", U64), ("x", U32), ("ship", U64)];
    let ally = [("player", Type::Identity), ("friend", Type::Identity)];
    let tables = vec![
        table("ship", Visibility::Rule(rule.to_owned()), &ship, indexes),
        table("buoy", Visibility::Public, &buoy, &[&[0], &[1], &[2]]),
        table("ally", Visibility::Private, &ally, &[&[0, 1]]),
    ];
    let reducers = Vec::new();
    let mut game = Game::with_schema(Schema { tables, reducers });
    for friend in [ANN, BOB] {
        game.put("ally", json!([ANN.to_string(), friend.to_string()]));
    }
    game
}

pub(crate) fn launch(game: &mut Game, id: u64, x: u32, owner: Identity) {
    game.put(
        "ship",
        json!([id, x, u32::from(owner == BOB), owner.to_string()]),
    );
}

pub(crate) fn cost(game: &Game, sql: &str) -> usize {
    let (query, mut budget) = (game.catalog.query(sql, ANN).unwrap(), Budget::UNLIMITED);
    query.spend(game.store.tables(), &mut budget).unwrap();
    if let Ok(view) = game.catalog.live(sql, ANN) {
        view.load(game.store.tables(), &mut budget).unwrap();
    }
    Budget::UNLIMITED.rows - budget.rows
}

#[test]
fn no_query_costs_more_for_guessing_where_the_hidden_ships_are() {
    let guesses = [
        "SELECT * FROM ship WHERE x = 7",
        "SELECT * FROM ship WHERE x = 7 AND cloak <= 1",
        "SELECT * FROM ship WHERE x < 10 OR id = 5000",
        "SELECT * FROM ship WHERE id < 1000",
        "SELECT * FROM ship ORDER BY x LIMIT 1",
        "SELECT * FROM ship LIMIT 1",
        "SELECT MIN(x) FROM ship",
        "SELECT s.* FROM buoy b JOIN ship s ON s.x = b.x WHERE b.id = 1",
        "SELECT b.* FROM buoy b JOIN ship s ON s.x = b.x WHERE b.id = 1",
        "SELECT COUNT(*) FROM ship a JOIN ship b ON b.x = a.x",
        "SELECT * FROM buoy WHERE x IN (SELECT x FROM ship WHERE x = 7)",
        "SELECT * FROM buoy b WHERE NOT EXISTS (SELECT * FROM ship s WHERE s.x = b.x)",
        "SELECT * FROM ship WHERE (x - 7) * (x - 7) <= 4",
        "SELECT AVG(x * 2) FROM ship WHERE x + 1 = 8",
        "SELECT * FROM buoy WHERE x > (SELECT COUNT(*) FROM ship WHERE x = 7)",
        "SELECT b.id, s.x FROM buoy b LEFT JOIN ship s ON s.x = b.x",
        "SELECT b.id, s.x FROM buoy b LEFT JOIN ship s ON s.id = b.ship",
        "SELECT b.id, s.x FROM buoy b LEFT JOIN ship s ON s.cloak = b.x",
        "SELECT t.id FROM buoy b LEFT JOIN ship s ON s.x = b.x JOIN ship t ON t.owner = s.owner",
    ];
    for (rule, indexes) in RULES
        .iter()
        .flat_map(|it| SHIP_INDEXES.map(|with| (it, with)))
    {
        // Nor may a few ships more show.
        let [near, far] = [(0, 300, 7), (9000, 310, 900)].map(|(first, count, x)| {
            let mut game = sea(rule, indexes);
            game.put("buoy", json!([1, 7, 0]));
            launch(&mut game, 5000, 7, ANN);
            launch(&mut game, 5001, 50, ANN);
            (first..first + count).for_each(|id| launch(&mut game, id, x, BOB));
            guesses.map(|sql| (sql, cost(&game, sql)))
        });
        assert_eq!(near, far, "under `{rule}` with {indexes:?}");
    }
}

#[test]
fn an_index_that_starts_with_what_the_rule_tests_still_serves_and_so_does_a_key() {
    for rule in [
        "cloak = 0",
        "owner = :caller",
        "cloak = 0 OR owner = :caller",
    ] {
        let mut game = sea(rule, SHIP_INDEXES[2]);
        game.put("buoy", json!([1, 8, 8]));
        (0..5000).for_each(|id| launch(&mut game, id, id as u32, [ANN, BOB][id as usize % 2]));
        for sql in [
            "SELECT * FROM ship WHERE x = 8",
            "SELECT * FROM ship WHERE x BETWEEN 7 AND 9",
            "SELECT * FROM ship WHERE id IN (8, 9)",
            "SELECT s.* FROM buoy b JOIN ship s ON s.id = b.ship WHERE b.id = 1",
        ] {
            assert_eq!(game.ask(ANN, sql).as_array().unwrap().len(), 1, "{sql}");
            assert!(cost(&game, sql) < 20, "{sql} under `{rule}`");
        }
    }
}

#[test]
fn a_flag_that_a_rule_negates_can_lead_an_index() {
    let ship = [
        ("id", Type::U32),
        ("is_cloaked", Type::Bool),
        ("x", Type::U32),
    ];
    let rule = Visibility::Rule("NOT is_cloaked".to_owned());
    let tables = vec![table("ship", rule, &ship, &[&[0], &[1, 2]])];
    let reducers = Vec::new();
    let mut game = Game::with_schema(Schema { tables, reducers });
    (0..5000).for_each(|id| game.put("ship", json!([id, id % 2 == 1, id / 2])));

    assert!(cost(&game, "SELECT * FROM ship WHERE x = 8") < 20);
}

#[test]
fn a_guess_at_what_a_rule_finds_costs_the_same_whether_it_is_right_or_wrong() {
    let friends = "owner IN (SELECT friend FROM ally WHERE player = :caller)";
    let padding = " AND (x < cloak OR x = 1 OR id = 3) AND x <> cloak".to_owned()
        + &String::from_iter((0..99).map(|it| format!(" AND id <> {it}")));
    for rule in [
        RULES[4],
        friends,
        &format!("cloak = 0 OR {friends}"),
        "owner = (SELECT friend FROM ally WHERE player = :caller ORDER BY friend DESC)",
    ] {
        for (indexes, sql) in SHIP_INDEXES.iter().flat_map(|indexes| {
            [
                "SELECT * FROM ship WHERE owner = ?",
                "SELECT * FROM ship WHERE owner = ? AND x IN (1, 2)",
                "SELECT * FROM ship WHERE owner = ? OR id = 5",
                "SELECT * FROM ship WHERE owner >= ?",
                "SELECT * FROM ship WHERE owner = ? ORDER BY x LIMIT 1",
                &format!("SELECT * FROM ship WHERE owner = ? {padding}"),
                "SELECT s.* FROM buoy b JOIN ship s ON s.x = b.x WHERE s.owner = ?",
                "SELECT s.* FROM buoy b LEFT JOIN ship s ON s.x = b.x AND s.owner = ?",
                "SELECT b.* FROM buoy b JOIN ship s ON s.id = b.ship WHERE s.owner = ? AND b.id = 1",
            ]
            .map(|sql| (indexes, sql.to_owned()))
        }) {
            let mut game = sea(rule, indexes);
            (0..3).for_each(|id| game.put("buoy", json!([id, 7, 0])));
            let [right, wrong] = [BOB, Identity(0xc)].map(|it| cost(&game, &sql.replace('?', &format!("'{it}'"))));
            assert_eq!(right, wrong, "{sql:.90} under `{rule}` with {indexes:?}");
        }
    }
}

#[test]
fn a_query_costs_the_same_however_many_rows_a_rule_hides_or_the_rule_cannot_be_published() {
    let unindexed = sea("owner = :caller", SHIP_INDEXES[0]);
    unindexed.catalog.check_indexes().unwrap_err();

    let [few, many] = [1, 1000].map(|count| {
        let mut game = sea("owner = :caller", SHIP_INDEXES[1]);
        game.catalog.check_indexes().unwrap();
        (0..count).for_each(|id| launch(&mut game, id, 7, BOB));
        cost(&game, "SELECT * FROM ship WHERE x = 8")
    });
    assert_eq!(few, many);
}

/// What is left of N40.
#[test]
#[should_panic(expected = "the cost shows how many are hidden")]
fn a_query_costs_the_same_however_many_rows_a_personal_rule_hides_that_no_index_serves_whole() {
    let [few, many] = [1, 1000].map(|count| {
        let mut game = sea("owner = :caller AND x < cloak", SHIP_INDEXES[1]);
        game.catalog.check_indexes().unwrap();
        (0..count).for_each(|id| launch(&mut game, id, 7, ANN));
        assert_eq!(game.ask(ANN, "SELECT * FROM ship"), json!([]));
        cost(&game, "SELECT * FROM ship")
    });
    assert_eq!(few, many, "the cost shows how many are hidden");
}

#[test]
fn under_a_rule_that_is_the_same_for_all_a_query_does_not_show_how_many_rows_are_hidden() {
    let [few, many] = [1, 1000].map(|count| {
        let mut game = sea(RULES[0], SHIP_INDEXES[0]);
        (0..count).for_each(|id| launch(&mut game, id, 7, BOB));
        cost(&game, "SELECT * FROM ship")
    });
    assert_eq!(few, many);
}

/// Whether any of Ann's views is closed while `stir` makes changes.
fn is_closed(game: &mut Game, view: impl Fn(u32) -> String, stir: fn(&mut Game, u32)) -> bool {
    game.commit();
    (0..1000).for_each(|it| _ = game.watch(ANN, &view(it)));
    (0..3000).any(|round| {
        stir(game, round);
        !game.advance().overrun().is_empty()
    })
}

#[test]
fn a_live_join_is_not_closed_for_the_hidden_rows_that_have_its_value() {
    let [near, far] = [7, 900].map(|x| {
        let mut game = sea("owner = :caller", SHIP_INDEXES[1]);
        (0..5000).for_each(|id| launch(&mut game, id, x, BOB));
        let view = |_| "SELECT b.* FROM buoy b JOIN ship s ON s.x = b.x WHERE b.id = 1".to_owned();
        is_closed(&mut game, view, |game, round| {
            game.put("buoy", json!([1, 7, round]))
        })
    });
    assert_eq!([near, far], [false; 2]);
}

#[test]
fn a_live_join_is_not_closed_for_the_key_of_a_hidden_row_that_keeps_changing() {
    for (rule, buoys) in RULES.iter().flat_map(|it| [(it, 1), (it, 2000)]) {
        let mut game = sea(rule, SHIP_INDEXES[1]);
        (0..buoys).for_each(|id| game.put("buoy", json!([id, 0, 7])));
        let view = |it| {
            format!(
                "SELECT s.* FROM ship s JOIN buoy b ON b.ship = s.id WHERE b.id = 0 AND s.x <> {it}"
            )
        };
        let is_closed = is_closed(&mut game, view, |game, round| launch(game, 7, round, BOB));
        assert!(!is_closed, "with {buoys} under `{rule}`");
    }
}

#[test]
fn a_live_join_under_a_rule_may_have_more_values_than_a_subquery() {
    let mut game = sea("owner = :caller", SHIP_INDEXES[1]);
    (0..1500).for_each(|id| launch(&mut game, id, id as u32, ANN));
    game.put("buoy", json!([1, 2000, 0]));
    game.commit();
    let feed = game.watch(ANN, "SELECT b.* FROM buoy b JOIN ship s ON s.x = b.x");

    launch(&mut game, 3, 2000, ANN);
    assert_eq!(told(&game.advance(), feed), ["put 1"]);
}

#[test]
fn a_crowd_pays_for_rules_that_every_change_must_try_whatever_it_has_guessed() {
    let closed = |crowd: u128, guess: u32| {
        let mut game = sea("owner > :caller", SHIP_INDEXES[0]);
        let sql = format!("SELECT * FROM ship WHERE x = {guess}");
        (0..crowd).for_each(|it| _ = game.watch(Identity(100 + it), &sql));
        (0..3000).position(|id| {
            launch(&mut game, id, 7, BOB);
            !game.advance().overrun().is_empty()
        })
    };
    assert!(closed(3000, 7).is_some());
    assert_eq!(closed(3000, 7), closed(3000, 8));
    assert_eq!(closed(500, 7), None);
}

/// There are 400 long notes, each a text or a list of lines, which the rule hides, and a pin to each of those and to 400 that are missing.
fn pinned(rule: &str) -> Game {
    let note = [
        ("id", Type::U32),
        ("text", Type::String),
        ("lines", Type::List(Box::new(Type::String))),
        ("owner", Type::Identity),
    ];
    let pin = [("id", Type::U32), ("note", Type::U32)];
    let tables = vec![
        table("note", Visibility::Rule(rule.to_owned()), &note, &[&[0]]),
        table("pin", Visibility::Public, &pin, &[&[0], &[1]]),
    ];
    let reducers = Vec::new();
    let mut game = Game::with_schema(Schema { tables, reducers });
    let (text, lines) = match rule.contains("text") {
        true => ("a".repeat(50_000) + "z", Vec::new()),
        false => (String::new(), vec!["a".repeat(99); 500]),
    };
    (0..400).for_each(|id| game.put("note", json!([id, text, lines, BOB.to_string()])));
    (0..800).for_each(|id| game.put("pin", json!([id, id])));
    game
}

#[test]
fn a_costly_rule_is_paid_for_on_keys_that_are_looked_up_whether_or_not_they_are_there() {
    for (rule, bytes_per_row) in [("text NOT LIKE '%z'", 512), ("owner = :caller", 2048)] {
        let game = pinned(rule);
        for sql in [
            "SELECT * FROM note WHERE id IN (?)",
            "SELECT p.* FROM pin p JOIN note n ON n.id = p.note WHERE p.id IN (?)",
            "SELECT n.* FROM pin p JOIN note n ON n.id = p.note WHERE p.id IN (?)",
            "SELECT n.id FROM pin p LEFT JOIN note n ON n.id = p.note WHERE p.id IN (?)",
        ] {
            let keys = |it: std::ops::Range<u32>| Vec::from_iter(it.map(|it| it.to_string()));
            let [hidden, missing, one] =
                [0..400, 400..800, 0..1].map(|it| sql.replace('?', &keys(it).join(",")));
            let whole_table = 400 * 50_000 / bytes_per_row;

            assert_eq!(cost(&game, &hidden), cost(&game, &missing), "{sql}");
            let refusal = game.ask_within(whole_table, ANN, &hidden).err();
            assert_eq!(refusal.map(|it| it.code), Some(ErrorCode::QueryTooCostly));
            assert!(game.ask_within(3 * whole_table, ANN, &hidden).is_ok());
            assert!(game.ask_within(whole_table / 10, ANN, &one).is_ok());
        }
    }
}
