//! Each part of a feed's state is spoilt in turn, behind the back of the others.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use reprise_store::Store;
use reprise_types::{Field, Identity, Index, Schema, Table, TableId, TableKind, Type, Visibility};

use super::*;
use crate::Catalog;
use crate::live::probes::{Gives, Ladder, Probe};
use crate::live::sorted::FeedSet;
use crate::plan::{Cover, Filter};

const TABLE: TableId = TableId(0);
const FEED: FeedId = FeedId(0);
const GUEST: Identity = Identity::guest(1);

/// One for each way in which a row finds a feed.
const PLAIN: [&str; 4] = [
    "SELECT * FROM spot WHERE x = 7",
    "SELECT * FROM spot WHERE x > 3 AND x < 9",
    "SELECT * FROM spot WHERE x > 3 AND x < 9 AND y > 3 AND y < 9",
    "SELECT * FROM spot WHERE x < y",
];
const DERIVED: &str = "SELECT * FROM spot WHERE x IN (SELECT y FROM spot WHERE id = 1)";

fn rules() -> [Visibility; 2] {
    [Visibility::Public, Visibility::Rule("id <> 0".to_owned())]
}

fn catalog(visibility: Visibility) -> Catalog {
    let table = Table {
        name: "spot".to_owned(),
        kind: TableKind::Rows,
        visibility,
        columns: ["id", "x", "y"].map(|it| Field::new(it, Type::U8)).into(),
        indexes: vec![Index {
            name: "by_id".to_owned(),
            columns: vec![0],
            unique: true,
        }],
        auto_increment: None,
    };
    let (tables, reducers) = (vec![table], Vec::new());
    Catalog::new(Arc::new(Schema { tables, reducers })).unwrap()
}

/// The feed has been bound, if it is derived, and has passed an audit.
fn watching(sql: &str, rule: Visibility) -> Feeds {
    let (catalog, mut feeds) = (catalog(rule), Feeds::default());
    let query = catalog.live(sql, GUEST).unwrap();
    assert_eq!(feeds.open(query), Ok(FEED));
    feeds.advance(Store::new(catalog.schema().clone()).tables(), &[], []);
    audit(&mut feeds);
    feeds
}

fn audit(feeds: &mut Feeds) {
    assert_eq!(feeds.audit(0, &mut { isize::MAX }), None);
}

#[track_caller]
fn assert_caught_by(mut feeds: Feeds, step: fn(&mut Feeds)) {
    let panic = catch_unwind(AssertUnwindSafe(|| step(&mut feeds)));
    let message = panic.expect_err("it is not caught").downcast::<String>();
    assert!(message.unwrap().starts_with("memory is corrupted"));
}

/// Whether the audit comes first or the last watcher leaves first.
#[track_caller]
fn assert_caught(sql: &str, spoil: impl Fn(&mut Feeds)) {
    for rule in rules() {
        for step in [audit, |feeds: &mut Feeds| feeds.close(FEED)] {
            let mut feeds = watching(sql, rule.clone());
            spoil(&mut feeds);
            assert_caught_by(feeds, step);
        }
    }
}

/// Flips the last bit of the id under which the index has a feed.
fn flip_in_index(feeds: &mut Feeds) {
    let anchors = feeds.open.get(FEED).anchors.as_ref();
    let matcher = &mut feeds.tables.get_mut(&TABLE).unwrap().plain;
    matcher.insert(FeedId(1), anchors);
    matcher.remove(FEED, anchors);
}

#[test]
fn a_flip_in_a_plan_is_caught() {
    for sql in PLAIN.into_iter().chain([DERIVED]) {
        assert_caught(sql, |feeds| feeds.open.get_mut(FEED).query.flip_bit());
    }
}

#[test]
#[should_panic = "memory is corrupted"]
fn no_rows_are_loaded_by_a_plan_that_has_a_flip() {
    let catalog = catalog(Visibility::Public);
    let mut query = catalog.live(PLAIN[0], Identity::OWNER).unwrap();
    query.flip_bit();
    let store = Store::new(catalog.schema().clone());
    _ = query.load(store.tables(), &mut { crate::Budget::UNLIMITED });
}

#[test]
fn a_flip_in_an_anchor_is_caught() {
    for sql in &PLAIN[..3] {
        assert_caught(sql, |feeds| {
            feeds.open.get_mut(FEED).anchors.as_mut().unwrap().groups[0].extents[0][1][0] ^= 1;
        });
    }
}

#[test]
fn a_flip_in_an_index_is_caught_by_the_audit() {
    for (sql, rule) in PLAIN.iter().flat_map(|sql| rules().map(|it| (sql, it))) {
        let mut feeds = watching(sql, rule);
        flip_in_index(&mut feeds);
        assert_caught_by(feeds, audit);
    }
}

#[test]
fn a_flip_in_the_columns_that_are_tested_is_caught() {
    assert_caught(PLAIN[0], |feeds| {
        let watched = feeds.tables.get_mut(&TABLE).unwrap();
        watched.tested.remove([1].into_iter().collect());
    });
}

#[test]
fn a_flip_in_a_flag_is_caught() {
    let flips: [fn(&mut Feed); 3] = [
        |it| it.is_given_up = true,
        |it| it.is_silent = true,
        |it| it.has_ended = true,
    ];
    for flip in flips {
        let mut feeds = watching(PLAIN[0], Visibility::Public);
        flip(feeds.open.get_mut(FEED));
        assert_caught_by(feeds, audit);
    }
}

#[test]
fn a_flip_in_what_a_derived_feed_has_come_to_is_caught() {
    let plain = |feeds: &Feeds| feeds.derived.bound[&FEED].plain().unwrap();
    assert_caught(DERIVED, |feeds| {
        feeds.open.get_mut(plain(feeds)).query.flip_bit();
    });
    assert_caught(DERIVED, |feeds| {
        feeds.open.get_mut(plain(feeds)).followers = FeedSet::of(FeedId(2));
    });
}

#[test]
fn a_flip_in_what_a_probe_keeps_is_caught() {
    fn first(feeds: &mut Feeds) -> &mut Probe {
        feeds.derived.probes.first_mut()
    }
    let top = "SELECT * FROM spot ORDER BY x LIMIT 3";
    let sum = "SELECT SUM(y) FROM spot WHERE x > 3";
    for sql in [DERIVED, top, sum] {
        assert_caught(sql, |feeds| first(feeds).key.gives = Gives::Values(0));
    }
    assert_caught(DERIVED, |feeds| {
        first(feeds).kept.values.as_mut().unwrap().flip_bit()
    });
    assert_caught(top, |feeds| {
        first(feeds).kept.list.as_mut().unwrap().flip_bit()
    });

    for step in [audit, |feeds: &mut Feeds| feeds.close(FEED)] {
        let mut feeds = watching("SELECT COUNT(*) FROM spot WHERE x > 3", Visibility::Public);
        first(&mut feeds).kept.ladder = Ladder::default();
        assert_caught_by(feeds, step);
    }
}

#[test]
fn a_flip_in_a_brief_is_caught() {
    for sql in PLAIN.into_iter().chain([DERIVED]) {
        assert_caught(sql, |feeds| feeds.open.flip_bit_in_brief(FEED));
    }
}

#[test]
fn a_flip_in_a_template_is_caught() {
    assert_caught(DERIVED, |feeds| {
        let query = feeds.open.get(FEED).query.clone();
        let binding = feeds.derived.bound.get_mut(&FEED).unwrap();
        binding.flip_bit_in_template(&query);
    });
}

/// The move would add up a wrong difference, and then drop all that could show that.
#[test]
fn a_flip_in_the_rows_that_are_added_up_is_caught_when_they_move() {
    let moves: fn(&mut Feeds) = |feeds| {
        let mut store = Store::new(catalog(Visibility::Public).schema().clone());
        let mut changes = Vec::new();
        store.insert(TABLE, &[1, 5, 5]).unwrap();
        store.commit(&mut changes);
        feeds.advance(store.tables(), &changes, []);
        audit(feeds);
    };
    let sql = "SELECT SUM(y) FROM spot WHERE x > (SELECT x FROM spot WHERE id = 1)";
    let mut feeds = watching(sql, Visibility::Public);
    feeds.derived.bound.get_mut(&FEED).unwrap().flip_bit();

    assert_caught_by(feeds, moves);
}

/// A join has a copy of its far table's cover, by which it passes over that table's rows.
#[test]
fn a_flip_in_what_a_join_takes_for_visible_is_caught() {
    let sql = "SELECT a.* FROM spot a JOIN spot b ON b.id = a.id WHERE b.x = 7";
    let flips: [fn(&mut Cover); 3] = [
        |it| it.predicate = None,
        |it| it.predicate = Some(Arc::new(Filter::NEVER)),
        |it| it.exceptions = it.exceptions.with(1),
    ];
    for flip in flips {
        for step in [audit, |feeds: &mut Feeds| feeds.close(FEED)] {
            let [_, rule] = rules();
            let mut feeds = watching(sql, rule);
            flip(feeds.joins.values_mut().next().unwrap().copies_mut().0);
            assert_caught_by(feeds, step);
        }
    }
}

#[test]
fn a_flip_in_the_predicate_of_a_joins_end_is_caught() {
    let sql = "SELECT a.* FROM spot a JOIN spot b ON b.id = a.id WHERE b.x = 7";
    for (side, step) in [(0, audit as fn(&mut Feeds)), (1, |feeds| feeds.close(FEED))] {
        let mut schema = Schema::clone(catalog(rules()[1].clone()).schema());
        schema.tables[0].indexes[0].columns.push(2);
        let (catalog, mut feeds) = (Catalog::new(schema.into()).unwrap(), Feeds::default());
        feeds.open(catalog.live(sql, GUEST).unwrap()).unwrap();
        audit(&mut feeds);
        let (_, index_predicates) = feeds.joins.values_mut().next().unwrap().copies_mut();
        *index_predicates[side].as_mut().unwrap() = Arc::new(Filter::NEVER);
        assert_caught_by(feeds, step);
    }
}

/// A flip in a tree's inner node hides the feeds below, until another feed is added there and the node is
/// worked out again. So the row that would miss them must catch it. Here one twin is made to lose a feed,
/// or to have another in its place.
#[test]
fn a_flip_in_an_index_is_caught_by_the_first_row_that_it_would_mislead() {
    let cases = PLAIN.iter().flat_map(|sql| rules().map(|it| (sql, it)));
    for (sql, rule) in cases {
        for (twin, is_replaced) in [(0, false), (0, true), (1, false), (1, true)] {
            let mut feeds = watching(sql, rule.clone());
            let other = catalog(rule.clone()).live("SELECT * FROM spot WHERE id = 9", GUEST);
            let other = feeds.open(other.unwrap()).unwrap();
            add_a_row(&mut feeds);

            let anchors = feeds.open.get(FEED).anchors.as_ref();
            let matcher = &mut feeds.tables.get_mut(&TABLE).unwrap().plain.twins[twin];
            matcher.remove(FEED, anchors);
            if is_replaced {
                matcher.insert(other, anchors);
            }
            assert_caught_by(feeds, add_a_row);
        }
    }
}

/// It is in each of the plain queries.
fn add_a_row(feeds: &mut Feeds) {
    let mut store = Store::new(catalog(Visibility::Public).schema().clone());
    let mut changes = Vec::new();
    store.insert(TABLE, &[1, 7, 8]).unwrap();
    store.commit(&mut changes);
    assert!(
        feeds
            .advance(store.tables(), &changes, [])
            .get(FEED)
            .is_some()
    );
}
