//! The first rows under a few values, which are read for each value and merged.
//!
//! A fresh load is read in the same way, so these views are compared with a plain model.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reprise_query::{Budget, FeedId, Feeds, History, LiveQuery, WorkLimits};
use reprise_types::{Position, Schema, Type, Visibility};
use serde_json::json;

use crate::game::{ANN, Game, describe, table};

const LINES: u64 = 600;
const CHANNELS: u64 = 8;
const PLAYERS: u64 = 6;

#[derive(Clone, Copy)]
struct Line {
    channel: Option<u64>,
    score: Option<u32>,
    kind: u32,
}

#[derive(Default)]
struct Model {
    lines: BTreeMap<u64, Line>,
    /// The channel of each subscription. The remainder of its id is its player.
    subscriptions: BTreeMap<u64, Option<u64>>,
}

struct View {
    player: u64,
    least_kind: u32,
    is_by_score: bool,
    is_descending: bool,
    limit: usize,
}

fn game() -> Game {
    use Type::{U32, U64};
    let optional = |ty| Type::Option(Box::new(ty));
    let line = [
        ("id", U64),
        ("channel", optional(U64)),
        ("score", optional(U32)),
        ("kind", U32),
    ];
    let subscription = [("id", U64), ("player", U64), ("channel", optional(U64))];
    let tables = vec![
        table("line", Visibility::Public, &line, &[&[0], &[1], &[1, 2]]),
        table("hears", Visibility::Public, &subscription, &[&[0], &[1]]),
    ];
    let reducers = Vec::new();
    let mut game = Game::with_schema(Schema { tables, reducers });
    game.feeds = Feeds::default().with_limits(WorkLimits::OWN_THREAD);
    game
}

impl Model {
    fn change(&mut self, game: &mut Game, dice: &mut ChaCha8Rng) {
        let channel = dice
            .random_bool(0.9)
            .then(|| dice.random_range(0..CHANNELS));
        let id = dice.random_range(0..LINES);
        if dice.random_bool(0.05) {
            let id = id % (5 * PLAYERS);
            self.subscriptions.insert(id, channel);
            return game.put("hears", json!([id, id % PLAYERS, channel]));
        }
        if dice.random_bool(0.4) && self.lines.remove(&id).is_some() {
            return game.delete("line", id);
        }
        let score = dice.random_bool(0.8).then(|| dice.random_range(0..6));
        let kind = dice.random_range(0..10);
        game.put("line", json!([id, channel, score, kind]));
        let line = Line {
            channel,
            score,
            kind,
        };
        self.lines.insert(id, line);
    }

    fn first_rows(&self, view: &View) -> BTreeSet<u64> {
        let own = (self.subscriptions.iter()).filter(|it| it.0 % PLAYERS == view.player);
        let channels = Vec::from_iter(own.filter_map(|it| *it.1));
        let is_heard = |it: &Line| it.channel.is_some_and(|it| channels.contains(&it));
        let lines = (self.lines.iter()).filter(|it| is_heard(it.1) && it.1.kind >= view.least_kind);
        let place = |(&id, line): (&u64, &Line)| (line.score.filter(|_| view.is_by_score), id);
        let mut places = Vec::from_iter(lines.map(place));
        places.sort_unstable();
        if view.is_descending {
            places.reverse();
        }
        places.iter().take(view.limit).map(|it| it.1).collect()
    }
}

impl View {
    fn draw(dice: &mut ChaCha8Rng) -> Self {
        Self {
            player: dice.random_range(0..PLAYERS),
            least_kind: *[0, 0, 2, 9].choose(dice).unwrap(),
            is_by_score: dice.random(),
            is_descending: dice.random(),
            limit: *[1, 2, 7, 40, 300].choose(dice).unwrap(),
        }
    }

    fn sql(&self) -> String {
        format!(
            "SELECT * FROM line WHERE channel IN (SELECT channel FROM hears WHERE player = {}) \
             AND kind >= {} ORDER BY {} {} LIMIT {}",
            self.player,
            self.least_kind,
            if self.is_by_score { "score" } else { "id" },
            if self.is_descending { "DESC" } else { "ASC" },
            self.limit
        )
    }
}

fn applied(mut ids: BTreeSet<u64>, operations: &[u8]) -> BTreeSet<u64> {
    for operation in describe(operations) {
        let words = Vec::from_iter(operation.split(' '));
        let id = words[1].parse().unwrap();
        match words[0] {
            "put" => _ = ids.insert(id),
            "patch" => assert!(ids.contains(&id)),
            _ => assert!(ids.remove(&id)),
        }
    }
    ids
}

#[test]
fn such_views_equal_a_model_as_they_are_loaded_followed_and_resumed() {
    let seeds = std::env::var("PROBE_SEEDS").map_or(4, |it| it.parse().unwrap());
    for seed in 0..seeds {
        let (mut game, dice) = (game(), &mut ChaCha8Rng::seed_from_u64(seed));
        let (mut model, mut history) = (Model::default(), History::new(1 << 24));
        (0..1500).for_each(|_| model.change(&mut game, dice));
        game.commit();
        let views = Vec::from_iter((0..30).map(|_| View::draw(dice)));
        let queries: Vec<LiveQuery> = views.iter().map(|it| game.live(ANN, &it.sql())).collect();
        let open = |it: &LiveQuery| game.feeds.open(it.clone()).unwrap();
        let feeds: Vec<FeedId> = queries.iter().map(open).collect();
        let mut truths = vec![Vec::from_iter(views.iter().map(|it| model.first_rows(it)))];

        for round in 0..40 {
            (0..*[1, 3, 30, 400].choose(dice).unwrap()).for_each(|_| model.change(&mut game, dice));
            let (changed, tables) = (game.commit(), game.store.tables());
            history.record(Position(round), Position(round + 1), &changed, []);
            let changes = game.feeds.advance(tables, &changed, []);
            let from = dice.random_range(0..=round);
            let past = history.since(Position(from)).unwrap();
            let missed = past.resume(tables, &queries, &mut { Budget::UNLIMITED });
            let truth = Vec::from_iter(views.iter().map(|it| model.first_rows(it)));

            for (place, missed) in missed.unwrap().iter().enumerate() {
                let at = |round: u64| truths[round as usize][place].clone();
                let loaded = queries[place].load(tables, &mut { Budget::UNLIMITED });
                for found in [
                    applied(BTreeSet::new(), &loaded.unwrap()),
                    applied(at(round), changes.get(feeds[place]).unwrap_or_default()),
                    applied(at(from), missed),
                ] {
                    assert_eq!(found, truth[place], "seed {seed}: {}", views[place].sql());
                }
            }
            truths.push(truth);
        }
    }
}

#[test]
fn one_values_long_history_of_rows_that_fail_is_not_read_through() {
    let mut game = game();
    (0..50_000).for_each(|id| game.put("line", json!([id, 1 + id % 2, null, id % 2])));
    game.commit();
    let sql = "SELECT * FROM line WHERE channel IN (1, 2) AND kind = 1 ORDER BY id DESC LIMIT 2";
    let mut budget = Budget {
        rows: 200,
        ..Budget::UNLIMITED
    };

    let loaded = game.live(ANN, sql).load(game.store.tables(), &mut budget);

    assert_eq!(describe(&loaded.unwrap()), ["put 49999", "put 49997"]);
}
