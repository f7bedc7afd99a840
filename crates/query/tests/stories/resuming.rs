//! Carrying on from an earlier position, or being told to reload.

use reprise_query::{Budget, FeedId, History, SharedResumes};
use reprise_types::Position;
use serde_json::json;

use crate::game::{ANN, Game, describe};

const FIRST_CHUNK: &str = "SELECT * FROM location WHERE chunk = 0";

/// Each log entry is ten positions long, and moves one entity within its chunk.
fn walk(game: &mut Game, history: &mut History, entries: std::ops::Range<u64>) {
    for entry in entries {
        let entity = entry % 1000;
        game.put(
            "location",
            json!([entity, entity / 10, entity % 10, entry + 1]),
        );
        history.record(
            Position(10 * entry),
            Position(10 * entry + 10),
            &game.commit(),
            [],
        );
    }
}

fn resume(
    game: &Game,
    history: &mut History,
    from: u64,
    sql: &str,
    rows: usize,
) -> Option<Vec<String>> {
    let (queries, mut budget) = (
        [game.live(ANN, sql)],
        Budget {
            rows,
            ..Budget::UNLIMITED
        },
    );
    Some(describe(
        &history
            .since(Position(from))?
            .resume(game.store.tables(), &queries, &mut budget)?[0],
    ))
}

#[test]
fn only_the_ends_of_records_can_be_resumed_from() {
    let (mut game, mut history) = (Game::with_crowd(10), History::new(1 << 20));
    walk(&mut game, &mut history, 0..3);

    let mut from = |position| resume(&game, &mut history, position, FIRST_CHUNK, 100);
    assert_eq!(from(10).unwrap(), ["patch 1 1000", "patch 2 1000"]);
    assert_eq!(from(30), Some(Vec::new()));
    assert_eq!((from(15), from(40)), (None, None));
}

#[test]
fn a_feed_is_resumed_once_for_every_position_before_its_next_change() {
    let (mut game, mut history) = (Game::with_crowd(30), History::new(1 << 20));
    walk(&mut game, &mut history, 0..22);
    let queries = [game.live(ANN, "SELECT * FROM location WHERE chunk = 2")];
    let shared = SharedResumes::default();
    let mut from = |position, rows| {
        let (past, tables) = (history.since(Position(position))?, game.store.tables());
        let mut budget = Budget {
            rows,
            ..Budget::UNLIMITED
        };
        let missed = past.resume_sharing(tables, &queries, &[], &[FeedId(0)], &shared, &mut budget);
        Some(describe(&missed?[0]).len())
    };

    assert_eq!(from(50, 100), Some(2));
    assert_eq!([50, 60, 200].map(|it| from(it, 0)), [Some(2); 3]);
    assert_eq!([40, 210].map(|it| from(it, 0)), [None; 2]);
    assert_eq!(from(210, 100), Some(1));
}

#[test]
fn a_gap_in_the_record_ends_resuming_from_before_it() {
    let (mut game, mut history) = (Game::with_crowd(10), History::new(1 << 20));
    walk(&mut game, &mut history, 0..3);
    walk(&mut game, &mut history, 4..5);

    assert_eq!(resume(&game, &mut history, 30, FIRST_CHUNK, 100), None);
    assert_eq!(
        resume(&game, &mut history, 40, FIRST_CHUNK, 100).unwrap(),
        ["patch 4 1000"]
    );
}

#[test]
fn old_positions_are_forgotten_and_recent_ones_kept() {
    for (max_bytes, entries) in [(20_000, 1_000), (usize::MAX, 40_000)] {
        let (mut game, mut history) = (Game::with_crowd(1000), History::new(max_bytes));
        walk(&mut game, &mut history, 0..entries);

        assert!(history.bytes() <= max_bytes);
        assert_eq!(
            resume(&game, &mut history, 0, FIRST_CHUNK, usize::MAX),
            None
        );
        assert!(
            resume(
                &game,
                &mut history,
                10 * (entries - 50),
                FIRST_CHUNK,
                usize::MAX
            )
            .is_some()
        );
    }
}

#[test]
fn shrinking_spares_the_changes_after_a_position() {
    let (mut game, mut history) = (Game::with_crowd(1000), History::new(200_000));
    walk(&mut game, &mut history, 0..1000);
    let can_resume = |history: &mut History, from| history.since(Position(from)).is_some();

    history.shrink(history.bytes(), Position(10_000));
    assert!(can_resume(&mut history, 0));

    history.shrink(0, Position(8000));
    assert!(!can_resume(&mut history, 0));
    assert!(can_resume(&mut history, 8000));
}

#[test]
fn ageing_leaves_only_the_fresh_changes_however_large_a_history_may_be() {
    let (mut game, mut history) = (Game::with_crowd(1000), History::new(32 << 20));
    walk(&mut game, &mut history, 0..1000);
    history.age(10_000, Position(0));
    let fresh = history.bytes();

    for first in (1000..10_000).step_by(1000) {
        walk(&mut game, &mut history, first..first + 1000);
        history.age(10_000, Position(10 * first));

        assert!(history.bytes() <= fresh, "{} of {fresh}", history.bytes());
        assert!(history.since(Position(10 * first)).is_some());
    }
}

#[test]
fn a_resume_pays_for_its_own_changes_and_not_for_everyone_elses() {
    let (mut game, mut history) = (Game::with_crowd(1000), History::new(64 << 20));
    walk(&mut game, &mut history, 0..5000);

    assert_eq!(
        resume(&game, &mut history, 0, FIRST_CHUNK, 100)
            .unwrap()
            .len(),
        10
    );
    let range = "SELECT * FROM location WHERE entity BETWEEN 500 AND 504";
    assert_eq!(resume(&game, &mut history, 0, range, 100).unwrap().len(), 5);
    assert_eq!(
        resume(&game, &mut history, 0, "SELECT * FROM location", 100),
        None
    );
}

#[test]
fn a_past_stays_as_it_was_while_the_history_goes_on() {
    // Once with a last segment that is copied, and once with one that is ended early.
    for end in [3, 1003] {
        let (mut game, mut history) = (Game::with_crowd(1000), History::new(1 << 20));
        walk(&mut game, &mut history, 0..end);
        let from = 10 * (end - 2);
        let past = history.since(Position(from)).unwrap();
        let frozen = game.store.freeze();
        walk(&mut game, &mut history, end..end + 1);

        let then = past.resume(&frozen, &[game.live(ANN, FIRST_CHUNK)], &mut {
            Budget::UNLIMITED
        });
        assert_eq!(describe(&then.unwrap()[0]).len(), 2);
        let now = resume(&game, &mut history, from, FIRST_CHUNK, 100);
        assert_eq!(now.unwrap().len(), 3);
    }
}
