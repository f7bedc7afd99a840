//! Honest players of a game whose rule hides a few ships, and whose indexes know nothing of that.

use reprise_query::{Budget, Passage};
use reprise_types::upgrade::Plan;
use reprise_types::{Identity, Schema, Type, Visibility};
use serde_json::json;

use crate::game::{Game, table};

const SHIPS: u64 = 10_000;
const RULES: [&str; 4] = [
    "cloak <> 1",
    "cloak <> 1 OR owner = :caller",
    "cloak <> 1 AND owner <> :caller",
    "cloak <> 1 AND owner NOT IN (SELECT foe FROM feud WHERE player = :caller)",
];

pub(crate) fn captain(ship: u64) -> Identity {
    Identity(100 + u128::from(ship))
}

/// Twenty ships to each `x`, of which two are cloaked. Each has a flag, under a rule of its own.
pub(crate) fn sea(ship_rule: &str, flag_rule: &str) -> Game {
    use Type::{U32, U64};
    let columns = [
        ("id", U64),
        ("x", U32),
        ("name", Type::String),
        ("cloak", U32),
        ("owner", Type::Identity),
    ];
    let feud = [("player", Type::Identity), ("foe", Type::Identity)];
    let visibility = |rule: &str| match rule {
        "" => Visibility::Public,
        _ => Visibility::Rule(rule.to_owned()),
    };
    let tables = vec![
        table("ship", visibility(ship_rule), &columns, &[&[0], &[1], &[4]]),
        table("flag", visibility(flag_rule), &columns, &[&[0]]),
        table("feud", Visibility::Private, &feud, &[&[0, 1]]),
    ];
    let reducers = Vec::new();
    let mut game = Game::with_schema(Schema { tables, reducers });
    for (name, id) in (0..SHIPS).flat_map(|id| [("ship", id), ("flag", id)]) {
        put(&mut game, name, id, id / 20);
    }
    game.put("feud", json!([1, 2].map(|it| captain(it).to_string())));
    game.commit();
    game
}

pub(crate) fn put(game: &mut Game, table: &str, id: u64, x: u64) {
    let cloak = u32::from(id.is_multiple_of(10));
    game.put(table, json!([id, x, "", cloak, captain(id).to_string()]));
}

#[test]
fn a_query_reads_about_as_much_as_it_finds() {
    for rule in RULES {
        let game = sea(rule, "owner = :caller");
        for sql in [
            "SELECT * FROM ship WHERE x BETWEEN 7 AND 8",
            "SELECT * FROM ship WHERE id BETWEEN 7 AND 28",
            "SELECT * FROM ship ORDER BY x DESC LIMIT 10",
            "SELECT MAX(x) FROM ship",
            "SELECT COUNT(*) FROM ship WHERE x = 7",
            "SELECT * FROM flag WHERE id = 1",
        ] {
            let mut budget = Budget {
                rows: 200,
                ..Budget::UNLIMITED
            };
            let once = game.ask_within(budget.rows, captain(1), sql);
            assert!(once.is_ok(), "{sql} under `{rule}`");
            if let Ok(view) = game.catalog.live(sql, captain(1)) {
                let rows = view.load(game.store.tables(), &mut budget);
                assert!(rows.is_ok(), "live {sql} under `{rule}`");
            }
        }
    }
}

#[test]
fn an_index_that_starts_with_a_level_serves_a_rule_that_shows_the_lowest() {
    let columns = ["id", "level", "x"].map(|it| (it, Type::U32));
    let rule = Visibility::Rule("level <= (SELECT level FROM ship WHERE id = 5)".to_owned());
    let (tables, reducers) = (
        vec![table("ship", rule, &columns, &[&[0], &[1, 2]])],
        Vec::new(),
    );
    let mut game = Game::with_schema(Schema { tables, reducers });
    (0..SHIPS).for_each(|id| game.put("ship", json!([id, id % 10, id / 10])));

    let found = game.ask_within(50, captain(0), "SELECT id FROM ship WHERE x = 7");
    assert_eq!(found.unwrap().as_array().unwrap().len(), 6);
}

#[test]
fn a_rule_that_is_a_box_does_not_read_the_rows_beside_it() {
    let columns = ["id", "x", "y"].map(|it| (it, Type::U32));
    let side = |it| format!("{it} BETWEEN 200 AND (SELECT {it} + 9 FROM ship WHERE id = 0)");
    let rule = Visibility::Rule(["x", "y"].map(side).join(" AND "));
    let tables = vec![table("ship", rule, &columns, &[&[0], &[1, 2]])];
    let reducers = Vec::new();
    let mut game = Game::with_schema(Schema { tables, reducers });
    (0..SHIPS).for_each(|id| game.put("ship", json!([id, 200 + id % 10, 200 + id / 10])));

    let found = game.ask_within(3000, captain(0), "SELECT id FROM ship");
    assert_eq!(found.unwrap().as_array().unwrap().len(), 100);
}

#[test]
fn a_join_looks_up_the_ships_in_one_place() {
    for (rule, count) in [(RULES[0], 18), (RULES[1], 19)] {
        let sql = "SELECT COUNT(*) FROM flag f JOIN ship s ON s.x = f.x WHERE f.id = 1";
        let found = sea(rule, "").ask_within(100, captain(0), sql);
        assert_eq!(
            found.unwrap(),
            json!([[count]].map(|[it]| json!({"count": it})))
        );
    }
}

pub(crate) const JOINS: [&str; 2] = [
    "SELECT f.* FROM flag f JOIN ship s ON s.id = f.id WHERE s.x = ?",
    "SELECT s.* FROM flag f JOIN ship s ON s.id = f.id WHERE s.x = ?",
];

#[test]
fn a_crowd_keeps_its_joins_while_ships_come_and_go() {
    let rules = [["", RULES[1]], [RULES[0]; 2], [RULES[1]; 2]];
    for ([ships, flags], sql) in rules.into_iter().flat_map(|it| JOINS.map(|sql| (it, sql))) {
        let mut game = sea(ships, flags);
        for id in 0..2000 {
            game.watch(captain(id), &sql.replace('?', &(id % 20).to_string()));
        }
        for round in 0..20 {
            (0..200).for_each(|id| put(&mut game, "ship", id, (id + round) % 20));
            let changes = game.advance();
            assert!(
                !changes.is_empty() && changes.overrun().is_empty(),
                "{sql} under `{flags}`"
            );
        }
    }
}

/// The ship is where she has guessed, and it is its flag that is hidden from her. Its owner watches too.
#[test]
fn a_live_join_is_not_closed_for_a_hidden_partner_that_keeps_changing() {
    for (rule, sql) in RULES[..2].iter().flat_map(|it| JOINS.map(|sql| (it, sql))) {
        let mut game = sea("", rule);
        let sql = sql.replace('?', "0");
        game.watch(captain(10), &sql);
        for guess in 0..3000 {
            game.watch(captain(1), &format!("{sql} AND f.x <> {}", 10_000 + guess));
        }
        for round in 0..3000 {
            put(&mut game, "flag", 10, round);
            assert!(game.advance().overrun().is_empty(), "{sql} under `{rule}`");
        }
    }
}

#[test]
#[should_panic = "N50"]
fn an_index_is_used_under_any_rule() {
    let rules = ["name NOT LIKE '%ghost%'", "cloak <> 1 OR owner = :caller"];
    let is_refused = |rule| {
        let game = sea("", rule);
        let sql = "SELECT * FROM flag WHERE id BETWEEN 7 AND 28";
        game.ask_within(200, captain(1), sql).is_err()
    };
    assert_eq!(rules.map(is_refused), [false; 2], "N50");
}

/// Each ship is joined to its owner's profile, and several ships may have one owner.
#[test]
#[should_panic = "N50"]
fn a_crowd_keeps_joins_of_many_rows_to_one_under_a_rule_with_exceptions() {
    let owner = ("owner", Type::Identity);
    let ship = [("id", Type::U64), ("x", Type::U64), owner.clone()];
    let rule = Visibility::Rule("owner <> :caller".to_owned());
    let tables = vec![
        table("ship", Visibility::Public, &ship, &[&[0], &[1], &[2]]),
        table("profile", rule, &[owner], &[&[0]]),
    ];
    let reducers = Vec::new();
    let mut game = Game::with_schema(Schema { tables, reducers });
    let sail = |game: &mut Game, round: u64| {
        for id in 0..200 {
            game.put(
                "ship",
                json!([id, (id + round) % 20, captain(id).to_string()]),
            );
        }
    };
    (0..2000).for_each(|id| game.put("profile", json!([captain(id).to_string()])));
    sail(&mut game, 0);
    game.commit();
    for id in 0..2000 {
        let sql = "SELECT p.* FROM profile p JOIN ship s ON s.owner = p.owner WHERE s.x =";
        game.watch(captain(id), &format!("{sql} {}", id % 20));
    }
    for round in 1..20 {
        sail(&mut game, round);
        assert!(game.advance().overrun().is_empty(), "N50");
    }
}

/// Each player joins nine places. They come a few at a time, and are all bound again after the upgrade.
#[test]
fn a_crowd_keeps_its_joins_through_an_upgrade_under_a_rule_with_a_subquery() {
    let mut game = sea("cloak <> 1 OR :caller IN (SELECT player FROM feud)", "");
    for id in 0..5000 {
        for x in id..id + 9 {
            game.watch(captain(id), &JOINS[0].replace('?', &(x % 500).to_string()));
        }
        if id % 100 == 99 {
            put(&mut game, "ship", 1, id % 7);
            assert!(game.advance().overrun().is_empty());
            game.feeds.clear_costs();
        }
    }
    let schema = game.catalog.schema().clone();
    let plan = Plan::new(schema.clone(), schema, &[]).unwrap();
    assert_eq!(game.feeds.carry_over(&Passage::new(&plan, |_| false)), []);
    put(&mut game, "ship", 1, 499);
    assert_eq!(game.advance().overrun().len(), 0);
}
