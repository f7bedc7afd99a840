//! Random upgrades under views that stay open. Whatever is kept bound, each must hold what a load would give.

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng as Dice;
use reprise_query::{Budget, Catalog, FeedId, Passage};
use reprise_types::upgrade::Plan;
use reprise_types::{Field, Identity, Schema, Type, Visibility};
use serde_json::json;

use crate::fog::captain;
use crate::game::{Game, describe, table, told};

const TABLES: [&str; 3] = ["ship", "crew", "ally"];
const RULES: [&str; 8] = [
    "cloak <> 1",
    "cloak = 0",
    "cloak <> 1 OR owner = :caller",
    "cloak <> 1 AND owner <> :caller",
    "cloak <> 1 OR :caller IN (SELECT owner FROM ally WHERE x = 0)",
    "cloak <> 1 OR x < (SELECT x FROM ally WHERE id = 1)",
    "x IN (SELECT x FROM ally WHERE owner = :caller)",
    "x IN (SELECT x FROM crew WHERE band IN (SELECT band FROM ally WHERE owner = :caller))",
];
const QUERIES: [&str; 7] = [
    "SELECT * FROM ship",
    "SELECT * FROM ship ORDER BY x, id LIMIT 3",
    "SELECT * FROM ship WHERE band IN (SELECT band FROM crew WHERE x = 1)",
    "SELECT s.* FROM ship s JOIN crew c ON c.band = s.band WHERE s.x = 1",
    "SELECT c.* FROM ship s JOIN crew c ON c.band = s.band WHERE s.x = 1",
    "SELECT s.* FROM ship s JOIN crew c ON c.id = s.band WHERE s.x = 2",
    "SELECT s.* FROM ship s JOIN crew c ON c.id = s.id WHERE c.x = 0",
];

struct View {
    asked: (Identity, &'static str),
    feed: FeedId,
    ids: BTreeSet<String>,
}

fn visibility(dice: &mut Dice) -> Visibility {
    match dice.random_bool(0.2) {
        true => Visibility::Public,
        false => Visibility::Rule(RULES.choose(dice).unwrap().to_string()),
    }
}

fn apply(ids: &mut BTreeSet<String>, words: Vec<String>) {
    for word in words {
        match Vec::from_iter(word.split(' '))[..] {
            ["put", id] => drop(ids.insert(id.to_owned())),
            ["remove", id] => assert!(ids.remove(id)),
            ["patch", id, _] => assert!(ids.contains(id)),
            _ => unreachable!(),
        }
    }
}

fn load(game: &Game, (viewer, sql): (Identity, &str)) -> BTreeSet<String> {
    let (query, mut ids) = (game.live(viewer, sql), BTreeSet::new());
    let rows = query.load(game.store.tables(), &mut { Budget::UNLIMITED });
    apply(&mut ids, describe(&rows.unwrap()));
    ids
}

fn open(game: &mut Game, asked: (Identity, &'static str)) -> View {
    let (feed, ids) = (game.watch(asked.0, asked.1), load(game, asked));
    View { asked, feed, ids }
}

fn write(dice: &mut Dice, game: &mut Game, name: &str) {
    let [id, x, cloak, band, owner] = [8, 3, 3, 4, 3].map(|it| dice.random_range(0..it));
    let owner = captain(owner).to_string();
    game.put(name, json!([id, x, cloak, band, owner, null]));
}

/// Returns the feeds that it ends.
fn upgrade(dice: &mut Dice, game: &mut Game) -> Vec<FeedId> {
    let old = game.catalog.schema().clone();
    let (mut new, place) = (Schema::clone(&old), dice.random_range(0..3));
    let (changed, kind) = (&mut new.tables[place], dice.random_range(0..7));
    match kind {
        0 => changed.visibility = visibility(dice),
        1 => changed.indexes.swap(1, 2),
        2 => match changed.columns.len() {
            5 => (changed.columns).push(Field::new("note", Type::Option(Type::U8.into()))),
            _ => changed.columns.truncate(5),
        },
        3 => new.tables.swap(0, place),
        _ => {}
    }
    let new = Arc::new(new);
    let plan = Plan::new(old, new.clone(), &[]).unwrap();
    game.store.migrate(new.clone()).unwrap();
    game.catalog = Catalog::new(new.clone()).unwrap();
    // No feed hears of what the upgrade reducer writes.
    (0..3 * u8::from(kind == 4)).for_each(|_| write(dice, game, &new.tables[place].name));
    let written = game.commit();
    (game.catalog.index_predicates())
        .for_each(|(id, predicate)| game.store.add_partial_index(id, predicate));
    let passage = Passage::new(&plan, |id| written.iter().any(|it| it.table == id));
    game.feeds.carry_over(&passage)
}

#[test]
fn views_stay_right_through_any_run_of_upgrades() {
    let numbers = ["id", "x", "cloak", "band"].map(|it| (it, Type::U64));
    let columns = [&numbers[..], &[("owner", Type::Identity)]].concat();
    for seed in 0..100 {
        let dice = &mut Dice::seed_from_u64(seed);
        let tables = TABLES.map(|it| table(it, visibility(dice), &columns, &[&[0], &[1], &[3]]));
        let (tables, reducers) = (tables.into(), Vec::new());
        let (mut game, mut views) = (Game::with_schema(Schema { tables, reducers }), Vec::new());
        for _ in 0..60 {
            let viewer = captain(dice.random_range(0..3));
            views.push(open(&mut game, (viewer, QUERIES.choose(dice).unwrap())));
            if views.len() > 12 {
                let View { feed, .. } = views.swap_remove(dice.random_range(0..12));
                game.feeds.close(feed);
            }
            while dice.random_bool(0.3) {
                let ended = upgrade(dice, &mut game);
                for view in views.iter_mut().filter(|it| ended.contains(&it.feed)) {
                    game.feeds.close(view.feed);
                    *view = open(&mut game, view.asked);
                }
            }
            for _ in 0..dice.random_range(1..5) {
                let name = TABLES.choose(dice).unwrap();
                write(dice, &mut game, name);
            }
            let changes = game.advance();
            assert_eq!(changes.overrun(), [], "seed {seed}");
            for View { asked, feed, ids } in &mut views {
                apply(ids, told(&changes, *feed));
                assert_eq!(*ids, load(&game, *asked), "seed {seed}: {asked:?}");
            }
            game.feeds.audit(0, &mut { isize::MAX });
        }
        views.iter().for_each(|it| game.feeds.close(it.feed));
        assert!(game.feeds.is_empty(), "seed {seed}");
    }
}
