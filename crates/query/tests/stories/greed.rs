//! A view actor that is behind closes those who have thousands of queries that each change reaches, and
//! no one else, however slow its machine is.

use std::collections::BTreeSet;

use reprise_query::limits::{LEAST_GREEDY_UPDATES, MAX_UPDATES_WHEN_BEHIND};
use reprise_query::{FeedId, Watcher};
use reprise_types::Identity;
use serde_json::json;

use crate::blame::{guest, tick, watch};
use crate::game::{Game, told};
use crate::standing::{account, proxied};

type Set = BTreeSet<FeedId>;
type Owners = fn(u32) -> Watcher;

/// Opens different queries that all match every monster, and gives each to the watcher of its number.
fn watch_all(game: &mut Game, numbers: std::ops::Range<u32>, by: Owners) -> Set {
    let sql = |n| format!("SELECT * FROM monster WHERE id < {}", 20 + n);
    numbers.map(|n| watch(game, by(n), &sql(n))).collect()
}

/// Who is closed in ten seconds, each with this many turns of twenty changes.
fn closed(game: &mut Game, turns_a_second: u32, is_late: fn(u32) -> bool) -> Set {
    let mut closed = Set::new();
    for turn in 0..10 * turns_a_second {
        if turn % turns_a_second == 0 {
            game.feeds.forgive();
        }
        game.feeds.set_behind(is_late(turn));
        closed.extend(tick(game, turn).overrun());
    }
    closed
}

#[test]
fn a_slow_machine_closes_none_of_an_honest_crowd() {
    let crowds: [(u32, Owners); 7] = [
        (5000, proxied),
        (5000, account),
        // As many as an address may have, each of whom gets every change four times.
        (1024, |n| guest(n / 4, 1)),
        // Behind a proxy that may have any number of connections, but is not trusted.
        (5000, |n| guest(n, 1)),
        (5000, |n| guest(n, (n % 20) as u8)),
        (1024, |_| account(1)),
        (5000, |n| Watcher {
            principal: Identity::OWNER.into(),
            ..proxied(n / 1000)
        }),
    ];
    for (place, (queries, by)) in crowds.into_iter().enumerate() {
        for updates_a_second in [LEAST_GREEDY_UPDATES / 2, MAX_UPDATES_WHEN_BEHIND / 8] {
            let mut game = Game::new();
            watch_all(&mut game, 0..queries, by);
            let turns = updates_a_second as u32 / queries / 20;
            assert_eq!(closed(&mut game, turns, |_| true), Set::new(), "{place}");
        }
    }
}

#[test]
fn the_greedy_are_closed_beside_an_honest_crowd_that_gets_more_than_they_do() {
    let greedy: [Owners; 3] = [
        |n| guest(n / 20 * 20, 1),
        |n| guest(n / 20 * 20, 1 + (n / 20 % 2) as u8),
        |n| Watcher {
            connection: (n / 1000 * 1000).into(),
            ..account(9999)
        },
    ];
    for by in greedy {
        let mut game = Game::new();
        let greedy = watch_all(&mut game, 5000..9000, by);
        watch_all(&mut game, 0..5000, proxied);

        let closed = closed(&mut game, 10, |_| true);
        assert!(closed.is_subset(&greedy));
        assert!(closed.len() >= greedy.len() - 2 * 1024, "{}", closed.len());
    }
}

#[test]
fn a_modest_guest_at_their_address_stays_and_so_does_a_query_that_another_shares() {
    let mut game = Game::new();
    let greedy = watch_all(&mut game, 1000..5000, |n| guest(n / 1000, 1));
    watch_all(&mut game, 0..3, |_| guest(0, 1));
    let shared = watch_all(&mut game, 1000..1003, |_| proxied(7));

    assert_eq!(closed(&mut game, 10, |_| true), &greedy - &shared);
}

#[test]
fn they_are_left_alone_until_a_batch_is_late_and_do_not_hold_up_that_one() {
    let mut game = Game::new();
    let greedy = watch_all(&mut game, 0..4000, |n| guest(n / 1000, 1));
    assert_eq!(closed(&mut game, 10, |_| false), Set::new());

    game.feeds.set_behind(true);
    assert_eq!(tick(&mut game, 100).overrun(), Vec::from_iter(greedy));
}

#[test]
fn they_are_closed_though_each_batch_takes_a_second() {
    let mut game = Game::new();
    let greedy = watch_all(&mut game, 0..14_000, |n| guest(n / 1000, 1));
    assert_eq!(closed(&mut game, 1, |_| true), greedy);
}

/// Who is closed in five late seconds, in each of which one change sends every guest of an address 2,000 rows.
fn closed_for_joins() -> Set {
    let mut game = Game::new();
    (1..=2000).for_each(|it| game.put("location", json!([it, 1, 0, 0])));
    game.commit();
    let join = "SELECT l.* FROM location l JOIN location me ON me.chunk = l.chunk";
    let sql = |n| format!("{join} WHERE me.entity = 0 AND l.x <= {n}");
    let feeds = Vec::from_iter((0..256).map(|n| watch(&mut game, guest(n, 1), &sql(n))));

    let mut closed = Set::new();
    for second in 0..5 {
        game.feeds.forgive();
        game.feeds.set_behind(true);
        game.put("location", json!([0, 1 + second % 2, 0, 0]));
        let changes = game.advance();
        closed.extend(changes.overrun());
        assert!(!closed.is_empty() || told(&changes, feeds[255]).len() >= 2000);
    }
    closed
}

#[test]
fn one_change_may_bring_each_guest_of_an_address_thousands_of_rows_of_a_join() {
    assert_eq!(closed_for_joins(), Set::new());
}

/// Hostile ones need do nothing that those honest ones do not.
#[test]
#[should_panic = "S15"]
fn guests_who_keep_a_slow_view_actor_behind_with_a_join_each_are_given_up_on() {
    assert!(!closed_for_joins().is_empty(), "S15: none was closed");
}

#[test]
fn no_one_answers_for_the_feed_whose_id_theirs_was_given() {
    let mut game = Game::new();
    let gone = watch_all(&mut game, 0..4000, |_| guest(1, 1));
    game.feeds.set_behind(true);
    (0..10).for_each(|turn| _ = tick(&mut game, turn));
    game.feeds.forgive();

    gone.into_iter().for_each(|it| game.feeds.close_for(1, it));
    watch_all(&mut game, 0..4100, |_| guest(2, 2));
    assert_eq!(tick(&mut game, 10).overrun(), []);
}

#[test]
fn one_late_batch_closes_no_school_whose_players_have_a_dozen_busy_queries_each() {
    for each in [5, 12] {
        let mut game = Game::new();
        for n in 0..256 * each {
            let sql = format!("SELECT * FROM monster WHERE id < {}", 20 + n);
            watch(&mut game, guest(n / each, 1), &sql);
        }
        assert_eq!(closed(&mut game, 20, |turn| turn == 39), Set::new());
    }
}

#[test]
fn a_school_with_scores_of_busy_queries_each_is_closed_only_if_the_lateness_lasts() {
    let closed_by = |players: u32, each: u32, is_late| {
        let mut game = Game::new();
        for n in 0..players * each {
            let sql = format!("SELECT * FROM monster WHERE id < {}", 20 + n);
            watch(&mut game, guest(n / each, 1), &sql);
        }
        closed(&mut game, 10, is_late).len()
    };
    for (players, each) in [(256, 17), (20, 250)] {
        assert_eq!(closed_by(players, each, |turn| turn == 39), 0);
        // A stall across the end of every third second.
        assert_eq!(closed_by(players, each, |turn| turn % 30 / 5 % 5 == 0), 0);
        assert!(closed_by(players, each, |turn| (39..=50).contains(&turn)) > 0);
    }
}

/// Each change reaches only its player's queries, but brings each of them hundreds of rows.
#[test]
fn nor_one_whose_players_all_move_at_once_with_several_joins_each() {
    let mut game = Game::new();
    (1000..1300).for_each(|it| game.put("location", json!([it, 1, 0, 0])));
    game.commit();
    let join = "SELECT l.* FROM location l JOIN location me ON me.chunk = l.chunk";
    for (player, n) in (0..256).flat_map(|player| (0..6).map(move |n| (player, n))) {
        let sql = format!("{join} WHERE me.entity = {player} AND l.x <= {n}");
        watch(&mut game, guest(player, 1), &sql);
    }

    (0..256).for_each(|player| game.put("location", json!([player, 1, 9, 0])));
    assert_eq!(game.advance().overrun(), []);
    game.feeds.set_behind(true);
    game.put("location", json!([1000, 1, 0, 1]));
    assert_eq!(game.advance().overrun(), []);
}

/// The bound is on an average, which the changes that pass them by bring down.
#[test]
#[should_panic = "S15"]
fn the_greedy_are_closed_though_most_changes_do_not_reach_them() {
    let mut game = Game::new();
    watch_all(&mut game, 0..4000, |n| guest(n / 1000, 1));
    game.feeds.set_behind(true);

    let is_given_up = (0..50).any(|turn| {
        (10_000..10_100).for_each(|id| game.put("monster", json!([id, turn, 0])));
        !tick(&mut game, turn).overrun().is_empty()
    });
    assert!(is_given_up, "S15: none was closed");
}
