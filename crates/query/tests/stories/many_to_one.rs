//! Live joins in which many ships share a captain, and a rule hides some of either.

use reprise_query::{Budget, History};
use reprise_types::{Position, Schema, Type, Visibility};
use serde_json::json;

use crate::fog::captain;
use crate::game::{Game, table, told};

const JOINS: [&str; 2] = [
    "SELECT p.* FROM profile p JOIN ship s ON s.owner = p.owner WHERE s.x = ?",
    "SELECT s.* FROM profile p JOIN ship s ON s.owner = p.owner WHERE s.x = ?",
];
const SHARED_RULES: [&str; 3] = [
    "cloak <> 1",
    "cloak = 0",
    "cloak <> 1 OR :caller IN (SELECT owner FROM moderator)",
];
const EXCEPTION: &str = "owner <> :caller";

fn fleet(ship_rule: &str, profile_rule: &str) -> Game {
    let [id, x, cloak] = ["id", "x", "cloak"].map(|it| (it, Type::U64));
    let columns = [
        id,
        x,
        cloak,
        ("name", Type::String),
        ("owner", Type::Identity),
    ];
    let visibility = |rule: &str| match rule {
        "" => Visibility::Public,
        _ => Visibility::Rule(rule.to_owned()),
    };
    let tables = vec![
        table("ship", visibility(ship_rule), &columns, &[&[0], &[1], &[4]]),
        table("profile", visibility(profile_rule), &columns, &[&[4]]),
        table("moderator", Visibility::Private, &columns[4..5], &[&[0]]),
    ];
    let reducers = Vec::new();
    Game::with_schema(Schema { tables, reducers })
}

fn put(game: &mut Game, table: &str, [id, x, cloak, owner]: [u64; 4]) {
    let owner = captain(owner).to_string();
    game.put(table, json!([id, x, cloak, cloak.to_string(), owner]));
}

/// Each player has a query of their own for one place, and the ships move a few at a time.
fn crowd_keeps_its_joins(ship_rule: &str, profile_rule: &str, sql: &str) -> bool {
    let places = 50;
    let mut game = fleet(ship_rule, profile_rule);
    let sail = |game: &mut Game, step: u64| {
        let (id, round) = (step % 4000, step / 4000);
        put(
            game,
            "ship",
            [id, (id + round) % places, u64::from(id % 9 == 0), id / 2],
        );
    };
    (0..2000).for_each(|id| put(&mut game, "profile", [id, 0, 0, id]));
    (0..4000).for_each(|step| sail(&mut game, step));
    game.commit();
    for id in 0..2000 {
        let sql = format!("{sql} AND s.id <> {}", 9000 + id);
        game.watch(captain(id), &sql.replace('?', &(id % places).to_string()));
    }
    let is_kept = (1000..2000).all(|batch| {
        (0..4).for_each(|it| sail(&mut game, batch * 4 + it));
        put(&mut game, "profile", [batch, 1, 0, batch]);
        let changes = game.advance();
        !changes.is_empty() && changes.overrun().is_empty()
    });
    game.feeds.audit(0, &mut { isize::MAX });
    is_kept
}

#[test]
fn a_crowd_keeps_its_joins_of_many_rows_to_one() {
    let mut rules = Vec::from_iter(SHARED_RULES.map(|it| [it, ""]));
    rules.push([SHARED_RULES[0]; 2]);
    rules.push([SHARED_RULES[0], "cloak <> 1 OR owner = :caller"]);
    let cases = rules.into_iter().flat_map(|it| JOINS.map(|sql| (it, sql)));
    let closed =
        cases.filter(|([ships, profiles], sql)| !crowd_keeps_its_joins(ships, profiles, sql));
    assert_eq!(Vec::from_iter(closed), []);
}

/// What is left of N50.
#[test]
#[should_panic = "N50"]
fn a_crowd_keeps_its_joins_by_a_column_that_is_not_unique_under_a_personal_rule() {
    let rule = "cloak <> 1 OR owner = :caller";
    assert!(crowd_keeps_its_joins(rule, "", JOINS[0]), "N50");
}

/// She watches one captain, who has 5,000 hidden ships. They and his profile keep changing.
#[test]
fn hidden_rows_that_share_a_joins_value_cost_nothing_to_load_follow_or_resume() {
    for (rule, side) in SHARED_RULES.iter().flat_map(|it| [(it, "p"), (it, "s")]) {
        let [right, wrong] = [7, 8].map(|owner| {
            let mut game = fleet(rule, "");
            (0..5000).for_each(|id| put(&mut game, "ship", [id, 0, 1, owner]));
            put(&mut game, "profile", [7, 0, 0, 7]);
            game.commit();
            let join = "FROM profile p JOIN ship s ON s.owner = p.owner WHERE p.owner =";
            let sql = format!("SELECT {side}.* {join} '{}'", captain(7));
            game.watch(captain(1), &sql);
            let mut history = History::new(usize::MAX);
            for round in 0..3000 {
                put(&mut game, "ship", [round, 1, 1, owner]);
                put(&mut game, "profile", [7, round + 1, 0, 7]);
                let changes = game.commit();
                history.record(Position(round), Position(round + 1), &changes, []);
                let changes = game.feeds.advance(game.store.tables(), &changes, []);
                assert_eq!(changes.overrun(), [], "{sql} under `{rule}`");
            }
            let (query, mut budget) = (game.live(captain(1), &sql), Budget::UNLIMITED);
            query.load(game.store.tables(), &mut budget).unwrap();
            let past = history.since(Position(0)).unwrap();
            past.resume(game.store.tables(), &[query], &mut budget)
                .unwrap();
            budget.rows
        });
        assert_eq!(right, wrong, "{side} under `{rule}`");
    }
}

/// Her own profile is hidden from her, and has many ships. In a join, each of her feeds would be passed over for
/// each ship whenever it changed, and neither she nor the other player could be charged for that.
#[test]
fn a_row_that_an_exception_hides_has_no_partners_to_be_tried_for_nothing() {
    for (sql, rule) in JOINS.iter().flat_map(|it| [(it, ""), (it, "cloak <> 1")]) {
        let mut game = fleet(rule, EXCEPTION);
        put(&mut game, "profile", [8, 0, 0, 8]);
        game.commit();
        let feed = game.watch(captain(7), &sql.replace('?', "0"));
        put(&mut game, "ship", [8, 0, 0, 8]);
        assert_eq!(told(&game.advance(), feed), ["put 8"]);
        assert_eq!(game.feeds.len(), 2, "it is followed as a subquery");
    }
}
