//! Opening feeds, what they are told, and what they may cost.

use reprise_query::limits::{
    IDLE_COMPARISONS_PER_CHANGE, IDLE_WINDOW_CHANGES, MAX_UNINDEXED_COMPARISONS,
};
use reprise_types::ErrorCode;
use serde_json::json;

use crate::game::{ANN, BOB, Game, told};

fn avatars_in(chunk: u32) -> String {
    format!(
        "SELECT a.* FROM avatar a JOIN location l ON l.entity = a.entity WHERE l.chunk = {chunk}"
    )
}

#[test]
fn the_same_question_shares_a_feed_until_its_last_holder_lets_go() {
    let mut game = Game::with_crowd(30);
    let feed = game.watch(ANN, "SELECT * FROM location WHERE chunk IN (1, 2)");
    let respelled = "select l.* from location l where 2 = chunk or not chunk <> 1";
    assert_eq!(game.watch(BOB, respelled), feed);

    game.feeds.close(feed);
    game.delete("location", 10);
    assert_eq!(told(&game.advance(), feed), ["remove 10"]);

    game.feeds.close(feed);
    game.delete("location", 11);
    assert!(game.advance().is_empty());
    assert_eq!(
        game.watch(ANN, "SELECT * FROM avatar"),
        feed,
        "its id is free again"
    );
}

#[test]
fn a_batch_sends_each_rows_net_change_and_only_the_columns_that_differ() {
    let mut game = Game::with_crowd(30);
    let feed = game.watch(ANN, "SELECT * FROM location WHERE chunk = 0");

    game.put("location", json!([1, 2, 7, 7]));
    game.put("location", json!([1, 0, 1, 9]));
    game.put("location", json!([99, 0, 0, 0]));
    game.delete("location", 99);
    assert_eq!(told(&game.advance(), feed), ["patch 1 1000"]);
}

#[test]
fn an_avatar_follows_its_location_even_when_both_change_at_once() {
    let mut game = Game::with_crowd(30);
    let feeds = [0, 1].map(|chunk| game.watch(ANN, &avatars_in(chunk)));

    game.put("location", json!([3, 1, 0, 0]));
    game.put("location", json!([4, 1, 0, 0]));
    game.put("avatar", json!([4, "renamed"]));
    game.put("avatar", json!([5, "renamed"]));
    game.put("location", json!([6, 0, 9, 9]));
    let changes = game.advance();
    assert_eq!(
        told(&changes, feeds[0]),
        ["remove 4", "patch 5 0010", "remove 3"]
    );
    assert_eq!(told(&changes, feeds[1]), ["put 4", "put 3"]);
}

#[test]
fn queries_that_cannot_be_indexed_are_rationed_and_the_others_are_not() {
    let mut game = Game::new();
    let unindexed = |n| format!("SELECT * FROM location WHERE x <> {n}");
    let feeds: Vec<_> = (0..MAX_UNINDEXED_COMPARISONS)
        .map(|n| game.watch(ANN, &unindexed(n)))
        .collect();

    let one_more = game.live(ANN, &unindexed(9999));
    assert_eq!(
        game.feeds.open(one_more.clone()).unwrap_err().code,
        ErrorCode::Overloaded
    );
    for sql in [
        "SELECT * FROM location",
        "SELECT * FROM location WHERE y > 5",
        &avatars_in(1),
    ] {
        game.watch(BOB, sql);
    }

    game.feeds.close(feeds[0]);
    assert!(game.feeds.open(one_more).is_ok());
}

#[test]
fn queries_on_every_combination_of_columns_are_all_followed() {
    let mut game = Game::new();
    let sql = |combination: u32| {
        let tests =
            (0..)
                .zip(["entity", "chunk", "x", "y"])
                .map(|(place, column)| match combination / 3u32.pow(place) % 3 {
                    0 => "TRUE".to_owned(),
                    1 => format!("{column} = 5"),
                    _ => format!("{column} BETWEEN 4 AND 6"),
                });
        format!(
            "SELECT * FROM location WHERE {}",
            tests.collect::<Vec<_>>().join(" AND ")
        )
    };
    let feeds: Vec<_> = (0..81)
        .map(|combination| game.watch(ANN, &sql(combination)))
        .collect();

    game.put("location", json!([5, 5, 5, 5]));
    let changes = game.advance();
    assert!(feeds.iter().all(|&feed| told(&changes, feed) == ["put 5"]));
}

#[test]
fn a_join_that_reads_far_more_than_changes_is_given_up_on_and_harms_no_other() {
    let mut game = Game::new();
    (0..5000).for_each(|entity| game.put("location", json!([entity, 0, 0, 0])));
    game.put("avatar", json!([0, "first"]));
    game.commit();
    let neighbours =
        "SELECT a.* FROM location a JOIN location b ON a.chunk = b.chunk WHERE b.entity = 7";
    let (costly, cheap) = (game.watch(ANN, neighbours), game.watch(BOB, &avatars_in(0)));

    for round in 1..IDLE_WINDOW_CHANGES * IDLE_COMPARISONS_PER_CHANGE / 4000 {
        game.put("location", json!([0, 0, round, 0]));
        game.put("avatar", json!([0, round.to_string()]));
        let changes = game.advance();
        assert_eq!(told(&changes, cheap), ["patch 0 0010"]);
        if changes.overrun() == [costly] {
            return assert!(round > 1 && changes.get(costly).is_none());
        }
        assert_eq!(told(&changes, costly), ["patch 0 0100"]);
    }
    panic!("the join was never given up on");
}

fn neighbours_of(entity: u32) -> String {
    format!(
        "SELECT a.* FROM location a JOIN location b ON a.chunk = b.chunk WHERE b.entity = {entity}"
    )
}

#[test]
fn a_row_that_thousands_of_joins_reach_can_change_for_ever() {
    let mut game = Game::new();
    (0..2000).for_each(|entity| game.put("location", json!([entity, 0, 0, 0])));
    game.commit();
    let feeds = Vec::from_iter((0..2000).map(|it| game.watch(ANN, &neighbours_of(it))));

    for round in 1..=IDLE_WINDOW_CHANGES {
        game.put("location", json!([0, 0, round, 0]));
        let changes = game.advance();
        assert_eq!(changes.overrun(), []);
        assert_eq!(changes.iter().count(), feeds.len());
    }
}

#[test]
fn a_wasteful_feed_is_given_up_on_and_the_others_on_its_join_are_kept() {
    let mut game = Game::new();
    (0..5000).for_each(|entity| game.put("location", json!([entity, 0, 0, 0])));
    game.put("location", json!([5000, 1, 0, 0]));
    game.commit();
    let wasteful = game.watch(ANN, &neighbours_of(7));
    let honest = game.watch(BOB, &neighbours_of(5000));

    let overrun = (1..IDLE_WINDOW_CHANGES).find_map(|round| {
        game.put("location", json!([0, 0, round, 0]));
        game.put("location", json!([5000, 1, round, 0]));
        let changes = game.advance();
        assert_eq!(told(&changes, honest), ["patch 5000 0100"]);
        Some(changes.overrun().to_vec()).filter(|feeds| !feeds.is_empty())
    });
    assert_eq!(overrun, Some(vec![wasteful]));
}

#[test]
fn queries_that_only_look_narrow_are_given_up_on_and_an_honest_one_is_kept() {
    let mut game = Game::new();
    let disguised = |n| format!("SELECT * FROM location WHERE x > -{n} AND y < x");
    let wasteful: Vec<_> = (1..=1000).map(|n| game.watch(ANN, &disguised(n))).collect();
    let honest = game.watch(BOB, "SELECT * FROM location WHERE chunk = 0");

    let overrun = (0..IDLE_WINDOW_CHANGES).find_map(|entity| {
        game.put("location", json!([entity, 0, 0, 0]));
        let changes = game.advance();
        assert_eq!(told(&changes, honest), [format!("put {entity}")]);
        Some(changes.overrun().to_vec()).filter(|feeds| !feeds.is_empty())
    });
    assert_eq!(overrun, Some(wasteful));
}
