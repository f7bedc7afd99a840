//! Which changes have a query with a rate run before its time.

use std::sync::Arc;

use reprise_query::{Budget, ChangeLog, Past};
use reprise_types::{Identity, Position};
use serde_json::json;

use crate::game::{ANN, BOB, Game};

/// Ann and Bob are in parties of their own, each with some loot.
fn game() -> Game {
    let mut game = Game::new();
    for (party, player) in [(1, ANN), (2, BOB)] {
        game.put("member", json!([player.to_string(), party]));
        game.put("loot", json!([party, party, 10]));
    }
    game.commit();
    game
}

/// Whether the change has taken a row from Ann.
fn has_lost(change: impl FnOnce(&mut Game)) -> bool {
    let (mut game, mut log) = (game(), ChangeLog::default());
    let query = game.live(ANN, "SELECT MAX(worth) FROM loot EVERY 3600 S");
    change(&mut game);
    log.push(Position(0), Position(1), &game.commit(), []);

    let read = (game.store.tables(), &Past::of_logs(&[Arc::new(log)]));
    (game.catalog).has_lost_rows(&query, ANN, read, &mut { Budget::UNLIMITED })
}

#[test]
fn a_row_that_is_hidden_counts_just_as_one_that_is_deleted_does() {
    let leave = |game: &mut Game| game.put("member", json!([ANN.to_string(), 3]));

    assert!(has_lost(leave));
    assert!(has_lost(|it| it.put("loot", json!([1, 2, 10]))));
    assert!(has_lost(|it| it.delete("loot", 1)));
}

#[test]
fn no_change_to_what_others_see_or_to_an_untested_column_counts() {
    let leave = |game: &mut Game| game.put("member", json!([BOB.to_string(), 3]));

    assert!(!has_lost(leave));
    assert!(!has_lost(|it| it.delete("loot", 2)));
    assert!(!has_lost(|it| it.put("loot", json!([1, 1, 99]))));
}

#[test]
fn only_a_player_under_a_rule_is_ever_checked() {
    let is_checked = |viewer, table: &str| {
        let query = game().live(viewer, &format!("SELECT * FROM {table} EVERY 9 S"));
        !query.ruled_tables().is_empty()
    };

    assert!(is_checked(ANN, "loot"));
    assert!(!is_checked(ANN, "avatar") && !is_checked(Identity::OWNER, "loot"));
}
