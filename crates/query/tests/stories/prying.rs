//! Ann asks for more than she pays for, and watches what hidden rows do to the bill.

use reprise_query::{Budget, History};
use reprise_types::{ErrorCode, Field, Identity, Position, Schema, Type, Visibility};
use serde_json::json;

use crate::game::{ANN, BOB, Game, table};

const TEXT_BYTES: usize = 100 << 10;

/// Letter 1 is long and is Bob's, and letter 2 is long and is Ann's. Her short ones answer both.
fn post_office() -> Game {
    let rule = |text: &str| Visibility::Rule(text.to_owned());
    let mail = [
        ("id", Type::U32),
        ("code", Type::U32),
        ("sender", Type::Identity),
        ("recipient", Type::Identity),
        ("answers", Type::U32),
        ("text", Type::String),
    ];
    let of_either = rule("sender = :caller OR recipient = :caller");
    let (cell, unseen) = (
        [("cell", Type::U32)],
        rule("cell NOT IN (SELECT cell FROM stealth)"),
    );
    let tables = vec![
        table("mail", of_either, &mail, &[&[0], &[2], &[3], &[4]]),
        table("stealth", Visibility::Private, &cell, &[&[0]]),
        table("spot", unseen, &cell, &[&[0]]),
    ];
    let reducers = Vec::new();
    let mut game = Game::with_schema(Schema { tables, reducers });
    let mut send = |id: u32, who: Identity, answers: u32, bytes: usize| {
        let who = who.to_string();
        game.put(
            "mail",
            json!([id, 777, who, who, answers, "a".repeat(bytes)]),
        );
    };
    send(1, BOB, 0, TEXT_BYTES);
    send(2, ANN, 0, TEXT_BYTES);
    (11..=12).for_each(|id| send(id, ANN, id - 10, 0));
    game
}

fn patterns() -> String {
    Vec::from_iter((0..8).map(|it| format!("b.text NOT LIKE '%{it}_z'"))).join(" AND ")
}

fn cost(spend: impl FnOnce(&mut Budget)) -> usize {
    let mut budget = Budget::UNLIMITED;
    spend(&mut budget);
    Budget::UNLIMITED.rows - budget.rows
}

/// As a one-off query, and as a view.
fn costs(game: &Game, sql: &str) -> [usize; 2] {
    let (query, tables) = (game.catalog.query(sql, ANN).unwrap(), game.store.tables());
    [
        cost(|budget| drop(query.spend(tables, budget).unwrap())),
        cost(|budget| drop(game.live(ANN, sql).load(tables, budget).unwrap())),
    ]
}

#[test]
fn a_pattern_is_paid_for_however_its_row_is_reached() {
    let (game, patterns) = (post_office(), patterns());
    for sql in [
        format!("SELECT b.* FROM mail b WHERE b.id = 2 AND {patterns}"),
        format!(
            "SELECT a.* FROM mail a JOIN mail b ON b.id = a.answers WHERE a.id = 12 AND {patterns}"
        ),
        format!(
            "SELECT * FROM mail WHERE answers IN (SELECT id FROM mail b WHERE id = 2 AND {patterns})"
        ),
    ] {
        let least = 8 * TEXT_BYTES / 1024;
        assert!(costs(&game, &sql).iter().all(|&it| it > least), "{sql}");
    }
}

#[test]
fn many_comparisons_cost_more_than_a_few() {
    let game = post_office();
    let sql = |count: u32| {
        let tests = (0..count).map(|it| format!("(code = {it} AND answers <> {it})"));
        let tests = Vec::from_iter(tests).join(" OR ");
        format!("SELECT * FROM mail WHERE id = 11 AND (code < id OR {tests})")
    };
    assert!(costs(&game, &sql(100))[0] > costs(&game, &sql(2))[0]);
}

#[test]
fn a_guess_about_a_hidden_row_costs_the_same_whether_it_is_right_or_wrong() {
    let (game, patterns) = (post_office(), patterns());
    for from in [
        "SELECT b.* FROM mail b WHERE b.id = 1",
        "SELECT b.* FROM mail b WHERE b.answers = 0 AND b.id <> 2",
        "SELECT a.* FROM mail a JOIN mail b ON b.id = a.answers WHERE a.id = 11",
    ] {
        let [right, wrong] = [777, 778]
            .map(|code| costs(&game, &format!("{from} AND b.code = {code} AND {patterns}")));
        assert_eq!(right, wrong, "{from}");
    }
}

#[test]
fn changes_to_a_hidden_row_do_not_get_a_view_closed_for_guessing_right() {
    let mut game = post_office();
    game.commit();
    // So long a list leaves the planner no room for the rule's alternatives.
    let listed = Vec::from_iter((777..777 + 1024).map(|it| it.to_string())).join(",");
    let sql = format!(
        "SELECT * FROM mail b WHERE code IN ({listed}) AND {}",
        patterns()
    );
    game.watch(ANN, &sql);

    for round in 0..40 {
        let (bob, text) = (BOB.to_string(), "b".repeat(TEXT_BYTES + round));
        game.put("mail", json!([1, 777, bob, bob, 0, text]));
        assert_eq!(game.advance().overrun(), []);
    }
}

#[test]
fn a_plan_says_nothing_of_what_a_rule_finds() {
    let mut game = post_office();
    let plans = |game: &Game| {
        ["= 1", "= 477", "IN (476, 477)", "> 400"].map(|test| {
            game.ask(
                ANN,
                &format!("EXPLAIN SELECT * FROM spot WHERE cell {test}"),
            )
        })
    };
    let before = plans(&game);

    (477..2000).for_each(|cell| game.put("stealth", json!([cell])));

    assert_eq!(plans(&game), before);
    assert!(!json!(before).to_string().contains("nothing"));
}

fn nested_between(depth: usize) -> String {
    let listed = Vec::from_iter((0..400).map(|it| it.to_string())).join(",");
    let nest = |inner, _| format!("(SELECT cell FROM spot WHERE {inner}) BETWEEN cell AND cell");
    (0..depth).fold(format!("cell IN ({listed})"), nest)
}

#[test]
fn a_subquery_before_between_counts_twice() {
    let catalog = post_office().catalog;
    let plan = |depth| {
        catalog.live(
            &format!("SELECT * FROM spot WHERE {}", nested_between(depth)),
            ANN,
        )
    };

    assert!(plan(1).is_ok());
    assert_eq!(plan(8).err().map(|it| it.code), Some(ErrorCode::BadQuery));
}

#[test]
fn a_short_query_cannot_bring_in_a_huge_rule_or_many_copies_of_a_wide_type() {
    let cell = [("cell", Type::U32)];
    let wide = Vec::from_iter((0..10_000).map(|it| Field::new(&format!("f{it}"), Type::U8)));
    let tables = vec![
        table("spot", Visibility::Public, &cell, &[&[0]]),
        table("maze", Visibility::Rule(nested_between(8)), &cell, &[&[0]]),
        table(
            "wide",
            Visibility::Public,
            &[("id", Type::U8), ("c", Type::Struct(wide))],
            &[&[0]],
        ),
    ];
    let reducers = Vec::new();
    let catalog = Game::with_schema(Schema { tables, reducers }).catalog;
    let refusal = |sql: &str| catalog.query(sql, ANN).err().map(|it| it.code);

    assert_eq!(
        refusal("SELECT * FROM maze"),
        Some(ErrorCode::QueryTooCostly)
    );
    assert_eq!(refusal("SELECT * FROM wide"), None);
    let copies = Vec::from_iter((0..64).map(|it| format!("c AS c{it}"))).join(", ");
    assert_eq!(
        refusal(&format!("SELECT {copies} FROM wide")),
        Some(ErrorCode::QueryTooCostly)
    );
}

/// Note 1 is long and is hidden, note 2 is long and is not, and there is no note 3. The rule reads all of
/// a note. There are `pins` pins to each of the three.
fn notice_board(pins: u32) -> Game {
    let note = [("id", Type::U32), ("text", Type::String)];
    let pin = [("id", Type::U32), ("board", Type::U32), ("note", Type::U32)];
    let rule = Visibility::Rule("text NOT LIKE '%secret'".to_owned());
    let tables = vec![
        table("note", rule, &note, &[&[0]]),
        table("pin", Visibility::Public, &pin, &[&[0], &[1], &[2]]),
    ];
    let reducers = Vec::new();
    let mut game = Game::with_schema(Schema { tables, reducers });
    game.put("note", json!([1, "a".repeat(5 * TEXT_BYTES) + "secret"]));
    game.put("note", json!([2, "a".repeat(5 * TEXT_BYTES)]));
    (0..3 * pins).for_each(|id| game.put("pin", json!([id, 1 + id % 3, 1 + id % 3])));
    game
}

#[test]
fn a_hidden_row_costs_what_a_missing_one_does_however_much_of_it_the_rule_reads() {
    let game = notice_board(1);
    for sql in [
        "SELECT * FROM note WHERE id = ?",
        "SELECT * FROM note WHERE id IN (0, ?) OR id = 9 AND text = ''",
        "SELECT p.* FROM pin p JOIN note n ON n.id = p.note WHERE p.board = ?",
        "SELECT * FROM pin WHERE id = 0 AND note IN (SELECT id FROM note WHERE id = ?)",
    ] {
        let [hidden, visible, missing] =
            ["1", "2", "3"].map(|id| costs(&game, &sql.replace('?', id)));
        assert_eq!(hidden, missing, "{sql}");
        assert!(visible.iter().all(|&it| it > TEXT_BYTES / 128), "{sql}");
    }
}

/// It would take hours if the rule were tried for each pin.
#[test]
fn a_join_tries_the_rule_on_such_a_row_only_once() {
    let game = notice_board(50_000);
    let sql =
        |id| format!("SELECT p.* FROM pin p JOIN note n ON n.id = p.note WHERE p.board = {id}");
    assert_eq!(costs(&game, &sql(1)), costs(&game, &sql(3)));
}

fn battlefield(rule: &str) -> Game {
    let unit = [
        ("id", Type::U32),
        ("x", Type::U32),
        ("cloak", Type::U32),
        ("owner", Type::Identity),
        ("victim", Type::Identity),
        ("text", Type::String),
    ];
    let rule = Visibility::Rule(rule.to_owned());
    let tables = vec![table("unit", rule, &unit, &[&[0]])];
    let reducers = Vec::new();
    Game::with_schema(Schema { tables, reducers })
}

/// Each of these hides from Ann the unit that `stir` changes.
const CLOAKS: [&str; 4] = [
    "cloak <> 1",
    "cloak <> 1 OR owner = :caller",
    "cloak = 0 OR cloak = 2",
    "victim <> :caller",
];

/// Changes Bob's unit, which is at 477.
fn stir(game: &mut Game, bytes: usize) {
    let (owner, victim) = (BOB.to_string(), ANN.to_string());
    game.put("unit", json!([1, 477, 1, owner, victim, "a".repeat(bytes)]));
}

/// Whether any of Ann's views is closed while that unit changes, with some other players watching too.
fn is_closed_by_hidden_changes(
    rule: &str,
    views: impl IntoIterator<Item = String>,
    bytes: usize,
) -> bool {
    let mut game = battlefield(rule);
    (100..200).for_each(|it| _ = game.watch(Identity(it), "SELECT * FROM unit WHERE x = 5"));
    views.into_iter().for_each(|sql| _ = game.watch(ANN, &sql));

    (0..1000).any(|round| {
        stir(&mut game, bytes + round % 2);
        !game.advance().overrun().is_empty()
    })
}

#[test]
fn changes_to_a_hidden_row_are_not_charged_to_the_patterns_of_a_subquery() {
    let guess = format!("SELECT id FROM unit b WHERE x = 477 AND {}", patterns());
    let view = format!("SELECT * FROM unit WHERE id IN ({guess})");
    assert!(!is_closed_by_hidden_changes(CLOAKS[0], [view], TEXT_BYTES));
}

#[test]
fn many_views_cannot_tell_a_value_of_a_hidden_row_that_keeps_changing() {
    for rule in CLOAKS {
        let view = |id| format!("SELECT * FROM unit WHERE x = 477 AND id <> {id}");
        let is_closed = is_closed_by_hidden_changes(rule, (2..3000).map(view), 0);
        assert!(!is_closed, "the right guess was closed under `{rule}`");
    }
}

#[test]
fn a_resume_costs_the_same_whether_its_guess_about_a_hidden_row_is_right_or_wrong() {
    for rule in CLOAKS {
        let (mut game, mut history) = (battlefield(rule), History::new(1 << 20));
        for entry in 0..100 {
            stir(&mut game, entry as usize % 2);
            history.record(Position(entry), Position(entry + 1), &game.commit(), []);
        }
        let past = history.since(Position(1)).unwrap();
        for view in [
            "SELECT * FROM unit WHERE x = ?",
            "SELECT id, x FROM unit WHERE x = ?",
            "SELECT * FROM unit WHERE id IN (SELECT id FROM unit WHERE x = ?)",
        ] {
            let [right, wrong] = ["477", "478"].map(|x| {
                let queries = [game.live(ANN, &view.replace('?', x))];
                cost(|budget| drop(past.resume(game.store.tables(), &queries, budget).unwrap()))
            });
            assert_eq!(right, wrong, "{view} under `{rule}`");
        }
    }
}

#[test]
fn a_crowd_that_each_have_a_rule_of_their_own_are_told_what_they_may_see() {
    let mut game = battlefield("victim <> :caller");
    let sql = |x: u128| format!("SELECT * FROM unit WHERE x = {}", 477 + x % 2);
    let crowd = Vec::from_iter((0..5000).rev().map(|it| game.watch(Identity(it), &sql(it))));

    for round in 0..10 {
        stir(&mut game, round);
        let changes = game.advance();
        assert_eq!((changes.iter().count(), changes.overrun()), (2499, &[][..]));
    }
    crowd.into_iter().for_each(|feed| game.feeds.close(feed));
    assert!(game.feeds.is_empty());
}
