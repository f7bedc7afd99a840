//! A crowd whose queries are all bound in one batch, after a failover or an upgrade.

use std::sync::Arc;

use reprise_query::{Catalog, FeedId, Passage};
use reprise_types::upgrade::Plan;
use reprise_types::{Schema, Visibility};
use serde_json::json;

use crate::fog::{JOINS, captain, put, sea};
use crate::game::{Game, told};

const MODERATED: &str = "cloak <> 1 OR :caller IN (SELECT player FROM feud)";
const FRIENDS: &str = "owner IN (SELECT foe FROM feud WHERE player = :caller)";

fn upgrade(game: &mut Game, change: impl FnOnce(&mut Schema)) {
    let old = game.catalog.schema().clone();
    let mut new = Schema::clone(&old);
    change(&mut new);
    let new = Arc::new(new);
    let plan = Plan::new(old, new.clone(), &[]).unwrap();
    assert_eq!(game.feeds.carry_over(&Passage::new(&plan, |_| false)), []);
    game.store.migrate(new.clone()).unwrap();
    game.catalog = Catalog::new(new).unwrap();
    (game.catalog.index_predicates())
        .for_each(|(id, predicate)| game.store.add_partial_index(id, predicate));
    game.feeds.clear_costs();
}

fn befriend(game: &mut Game, player: u64, friends: std::ops::Range<u64>) {
    for friend in friends {
        let pair = [player, friend].map(|it| captain(it).to_string());
        game.put("feud", json!(pair));
    }
}

fn assert_all_hear(game: &mut Game, feeds: &[FeedId], word: &str) {
    let changes = game.advance();
    assert_eq!(changes.overrun().len(), 0);
    assert!(feeds.iter().all(|&it| told(&changes, it) == [word]));
    game.feeds.audit(0, &mut { isize::MAX });
}

#[test]
fn a_crowd_keeps_joins_that_it_opens_all_at_once_and_through_an_upgrade_that_moves_their_tables() {
    for rule in [MODERATED, FRIENDS] {
        let mut game = sea(rule, "");
        (10..5010).for_each(|id| befriend(&mut game, id, 1..1 + 10 * u64::from(rule == FRIENDS)));
        game.commit();
        let mut at_seven = Vec::new();
        for (id, x) in (10..5010).flat_map(|id| (id..id + 9).map(move |x| (id, x % 500))) {
            let feed = game.watch(captain(id), &JOINS[0].replace('?', &x.to_string()));
            at_seven.extend((x == 7).then_some(feed));
        }
        put(&mut game, "ship", 1, 7);
        assert_all_hear(&mut game, &at_seven, "put 1");

        upgrade(&mut game, |new| new.tables.reverse());
        put(&mut game, "ship", 1, 8);
        assert_all_hear(&mut game, &at_seven, "remove 1");
    }
}

/// Binding these in one batch would read too much.
#[test]
fn an_upgrade_leaves_bound_the_feeds_whose_tables_it_leaves_alone() {
    let (mut game, mut feeds) = (sea("", ""), Vec::new());
    for id in 0..1000 {
        let sql = format!("SELECT * FROM ship WHERE id >= {id} ORDER BY id LIMIT 1000");
        feeds.push(game.watch(captain(id), &sql));
        let sql = format!("SELECT * FROM ship WHERE id > {id} ORDER BY id LIMIT 999");
        feeds.push(game.watch(captain(id), &sql));
        assert_eq!(game.advance().overrun(), []);
        game.feeds.clear_costs();
    }
    upgrade(&mut game, |new| {
        new.tables[2].visibility = Visibility::Public;
    });
    put(&mut game, "ship", 999, 1);
    assert_all_hear(&mut game, &feeds[..1999], "patch 999 0010");
}

#[test]
fn a_feed_that_an_upgrade_has_left_bound_still_follows_its_subquery() {
    for moves_flags in [false, true] {
        let mut game = sea(FRIENDS, FRIENDS);
        game.put("flag", json!([77, 0, "", 0, captain(5).to_string()]));
        game.commit();
        let [ships, flags, count] = [
            "* FROM ship",
            "* FROM flag WHERE id = 77",
            "COUNT(*) FROM ship",
        ]
        .map(|it| game.watch(captain(1), &format!("SELECT {it}")));
        game.advance();
        upgrade(&mut game, |new| {
            let mut index = new.tables[0].indexes[1].clone();
            index.name = "by_x".to_owned();
            new.tables[1].indexes.extend(moves_flags.then_some(index));
        });

        befriend(&mut game, 1, 5..6);
        let changes = game.advance();
        let words = [ships, flags, count].map(|it| told(&changes, it));
        assert_eq!(words, [["put 5"], ["put 77"], ["put 2"]]);
        game.feeds.audit(0, &mut { isize::MAX });
        ([ships, flags, count].into_iter()).for_each(|it| game.feeds.close(it));
        assert!(game.feeds.is_empty());
    }
}

#[test]
fn guests_who_open_costly_subqueries_all_at_once_are_still_closed() {
    let many_anchors = "id IN (SELECT id FROM ship WHERE id < 1000)";
    let many_rows = "id IN (SELECT id FROM ship WHERE id < 1000 AND x < cloak AND x <> ?)";
    for (test, guests) in [(many_anchors, 500), (many_rows, 3000)] {
        let mut game = sea("", "");
        for guest in 0..guests {
            let sql = format!("SELECT * FROM flag WHERE {test} AND x <> ?");
            game.watch(captain(0), &sql.replace('?', &guest.to_string()));
        }
        assert!(!game.advance().overrun().is_empty(), "{test}");
    }
}

/// What is left of N50.
#[test]
#[should_panic = "N50"]
fn a_crowd_keeps_long_limits_that_it_opens_all_at_once() {
    let mut game = sea("", "");
    for id in 0..2000 {
        let sql = format!("SELECT * FROM ship WHERE id >= {id} ORDER BY id LIMIT 1000");
        game.watch(captain(id), &sql);
    }
    assert_eq!(game.advance().overrun().len(), 0, "N50");
}
