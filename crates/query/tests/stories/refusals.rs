//! SQL that is wrong, unsupported or hostile.

use std::sync::Arc;

use reprise_query::{Catalog, Feeds};
use reprise_types::{ErrorCode, Visibility};

use crate::game::{ANN, Game, schema};

/// Each line is a query, and a part of what it must be told.
const ONE_OFF: &str = "
    DELETE FROM avatar                                       => call a reducer
    SELECT * FROM avatars                                    => try one of: location, avatar, item, whisper
    SELECT nam FROM avatar                                   => try one of: entity, name
    SELECT avatar.name FROM avatar a                         => goes by that alone
    SELECT x FROM location GROUP BY chunk                    => put it in GROUP BY
    SELECT chunk, COUNT(*) FROM location                     => put it in GROUP BY
    SELECT COUNT(*) FILTER (WHERE x = 1) FROM location       => expected FROM
    SELECT COUNT(*) FROM location ORDER BY x                 => put it in GROUP BY
    SELECT ABS(x) FROM location                              => the only functions are COUNT, SUM
    SELECT SUM(name) FROM avatar                             => SUM needs a number
    SELECT x, y AS x FROM location                           => rename one with AS
    SELECT * FROM avatar, location                           => write JOIN
    SELECT name FROM avatar FULL JOIN location ON x = 1      => the only joins are
    SELECT name FROM avatar ANTI JOIN location ON x = 1      => found `ANTI`
    SELECT name FROM avatar JOIN location ON x = 1           => an equality with an indexed column
    SELECT name FROM avatar JOIN location ON entity = 1      => say which
    SELECT name FROM avatar a JOIN location ON a.entity = x  => same simple type
    SELECT name FROM avatar JOIN avatar ON TRUE              => rename one with AS
    SELECT * FROM avatar UNION SELECT * FROM avatar          => cannot be combined
    SELECT * FROM avatar; SELECT * FROM avatar               => expected the end of the query
    SELECT * FROM avatar FOR UPDATE                          => expected the end of the query
    SELECT * FROM avatar WHERE entity IN (SELECT 1)          => expected FROM
    SELECT * FROM avatar a WHERE EXISTS (SELECT * FROM item WHERE id > a.entity) => sees only its own tables
    SELECT * FROM avatar WHERE EXISTS (SELECT COUNT(*) FROM item) => has no totals
    SELECT * FROM item WHERE id IN (SELECT * FROM avatar)    => selects one column
    SELECT * FROM item WHERE id IN (SELECT x FROM location)  => same simple type
    SELECT * FROM item WHERE id IN (SELECT item.id FROM avatar) => sees only its own tables
    SELECT * FROM item WHERE owner = (SELECT owner FROM whisper) => subscribe to it
    SELECT * FROM avatar WHERE entity = 1.5                  => write a whole number
    SELECT * FROM avatar WHERE entity = $1                   => the only parameter is
    SELECT * FROM avatar WHERE name ILIKE 'a%'               => case matters
    SELECT * FROM avatar WHERE entity LIKE '1%'              => LIKE needs text
    SELECT * FROM avatar WHERE name = NULL                   => write IS NULL
    SELECT * FROM avatar WHERE name = 'open                  => Unterminated
    SELECT * FROM avatar WHERE                               => the query ends
    SELECT * FROM avatar ORDER BY name NULLS LAST            => found `NULLS` at line 1, column 36
    SELECT * FROM avatar LIMIT -1                            => a number of rows
    SELECT * FROM item WHERE kind = 'Wood'                   => (Ore | Gem)
    SELECT * FROM item WHERE owner = 0xabc                   => 32 hexadecimal digits
    SELECT * FROM whisper                                    => subscribe to it";

const LIVE: &str = "
    SELECT DISTINCT name FROM avatar                                                => no arithmetic
    SELECT x FROM location GROUP BY x HAVING x > 1                                  => GROUP BY or
    SELECT COUNT(DISTINCT chunk) FROM location                                      => no arithmetic
    SELECT AVG(x) FROM location                                                     => no arithmetic
    SELECT x + 1 FROM location                                                      => no arithmetic
    SELECT name FROM avatar LEFT JOIN location ON x = 1                             => no arithmetic
    SELECT * FROM avatar WHERE entity + 1 = 2                                       => no arithmetic
    SELECT name FROM avatar                                                         => select `entity` too
    SELECT * FROM avatar a JOIN location l ON a.entity = l.entity                   => rows of one table
    SELECT a.entity, l.x FROM avatar a JOIN location l ON a.entity = l.entity       => rows of one table
    SELECT entity, name, name AS again FROM avatar                                  => only once
    SELECT * FROM avatar ORDER BY name                                              => only with LIMIT
    SELECT * FROM avatar LIMIT 5 OFFSET 5                                           => or OFFSET
    SELECT * FROM avatar LIMIT 5000                                                 => at most 1024
    SELECT a.* FROM avatar a JOIN location l ON a.entity = l.entity LIMIT 5         => single table
    SELECT * FROM whisper LIMIT 5                                                   => no first rows
    SELECT text FROM whisper                                                        => given whole
    SELECT COUNT(*) FROM location GROUP BY chunk                                    => GROUP BY or
    SELECT MAX(x) FROM location                                                     => LIMIT 1
    SELECT entity, COUNT(*) FROM location                                           => beside plain columns
    EXPLAIN SELECT * FROM avatar                                                    => no EXPLAIN
    SELECT a.* FROM location a JOIN location b ON a.x = b.x                         => add an index
    SELECT a.* FROM location a JOIN location b ON a.chunk = b.chunk AND a.x < b.x   => exactly one equality
    SELECT w.* FROM whisper w JOIN item i ON w.owner = i.owner                      => cannot be joined";

fn cases(table: &str) -> impl Iterator<Item = (&str, &str)> {
    let lines = table
        .trim()
        .lines()
        .map(|line| line.split_once("=>").unwrap());
    lines.map(|(sql, advice)| (sql.trim(), advice.trim()))
}

#[test]
fn what_is_outside_the_subset_is_refused_with_advice() {
    let catalog = Game::new().catalog;
    let once = cases(ONE_OFF).map(|case| (case, catalog.query(case.0, ANN).err()));
    let live = cases(LIVE).map(|case| (case, catalog.live(case.0, ANN).err()));
    for ((sql, advice), error) in once.chain(live) {
        let error = error.unwrap_or_else(|| panic!("{sql} was accepted"));
        assert_eq!(error.code, ErrorCode::BadQuery);
        assert!(error.message.contains(advice), "{sql}: {error}");
    }
}

#[test]
fn a_rule_that_makes_no_sense_is_a_fault_in_the_module() {
    let mut schema = schema();
    schema.tables[2].visibility = Visibility::Rule("worth = :caller".to_owned());
    let error = Catalog::new(Arc::new(schema)).unwrap_err();
    assert_eq!(error.code, ErrorCode::BadModule);
    assert!(
        error
            .message
            .starts_with("the visibility rule of `item`: `worth` is of type u64")
    );
}

#[test]
fn hostile_text_is_refused() {
    let catalog = Game::new().catalog;
    for (condition, reason) in [
        ("(".repeat(16_000), "nest at most"),
        ("NOT ".repeat(4_000), "nest at most"),
        (
            "x IN (SELECT x FROM location WHERE ".repeat(400),
            "subqueries",
        ),
        ("x=1 OR ".repeat(2_000), "comparisons"),
        (format!("x = {}1", "1+".repeat(8_000)), "at most 512 terms"),
        (format!("x*1.5+{}1 > 0", "x+".repeat(8_000)), "512 terms"),
        (format!("x+1 IN ({}1)", "1.5,".repeat(1_000)), "512 terms"),
        (
            format!("x+1=2 OR 1.{} IN (1, 2)", "1".repeat(14_000)),
            "48 characters",
        ),
        (format!("x+1 = '1.{}'", "1".repeat(14_000)), "48 characters"),
        (
            vec![format!("x = (SELECT {}1 FROM location)", "x+".repeat(99)); 4].join(" OR "),
            "512 terms",
        ),
        (format!("x IN ({}1)", "1,".repeat(8_000)), "split it up"),
        (
            format!("x = {}.5", "9".repeat(16_000)),
            "write a whole number",
        ),
        (" ".repeat(17_000), "at most 16384 bytes"),
    ] {
        let error = catalog
            .query(&format!("SELECT * FROM location WHERE {condition}"), ANN)
            .unwrap_err();
        assert!(
            error.message.contains(reason) && error.message.len() < 300,
            "{error}"
        );
    }
}

#[test]
fn conditions_at_the_limits_are_answered_on_a_small_stack() {
    // Multiplied out, the first would have 3^85 alternatives.
    let wide = (1..=85).map(|n| format!("(x = 3 OR y = {n} OR chunk = {n})"));
    let wide = wide.collect::<Vec<_>>().join(" AND ");
    let deep = (0..32).fold("x = 3".to_owned(), |inner, n| {
        format!("y = {} OR chunk < {} AND ({inner})", n + 1, n + 9)
    });

    let list = (0..1020)
        .map(|n| (2 * n + 3).to_string())
        .collect::<Vec<_>>()
        .join(",");
    let many = (0..30)
        .map(|n| format!("(chunk = {n} AND y < {})", n + 1))
        .collect::<Vec<_>>()
        .join(" OR ");
    let long = format!("x IN ({list}) AND (x < 4 OR y = 1) AND ({many})");

    let answer = move || {
        let game = Game::with_crowd(50);
        for condition in [wide, deep, long] {
            let sql = format!("SELECT * FROM location WHERE {condition}");
            assert_eq!(game.ask(ANN, &sql).as_array().unwrap().len(), 5);
            let opened = Feeds::default().open(game.live(ANN, &sql));
            assert!(
                opened
                    .err()
                    .is_none_or(|error| error.code == ErrorCode::QueryTooCostly)
            );
        }
    };
    std::thread::Builder::new()
        .stack_size(256 << 10)
        .spawn(answer)
        .unwrap()
        .join()
        .unwrap();
}
