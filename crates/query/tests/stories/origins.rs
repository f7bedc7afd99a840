//! A feed's fate at a publish follows from what its text and its rules name, even if its plan has lost that.

use std::sync::Arc;

use reprise_query::{Budget, Catalog, ChangeLog, Digests, FeedId, Passage, Past, Watcher};
use reprise_types::upgrade::Plan;
use reprise_types::{Field, Identity, Position, Schema, SessionId, Type, Visibility};
use serde_json::json;

use crate::game::{ANN, BOB, Game, describe, table, told};

const BIDDEN: &str = "SELECT i.* FROM item i JOIN offer o ON o.item = i.id WHERE o.level >= 300";

fn market(item_rule: Option<&str>) -> Game {
    let stage = ["Draft", "Review"].map(|it| Field::new(it, Type::UNIT));
    let item = [("id", Type::U64), ("stage", Type::Enum(stage.into()))];
    let offer = [
        ("id", Type::U64),
        ("item", Type::U64),
        ("level", Type::U8),
        ("owner", Type::Identity),
    ];
    let visibility = item_rule.map_or(Visibility::Public, |it| Visibility::Rule(it.into()));
    let tables = vec![
        table("item", visibility, &item, &[&[0]]),
        table("offer", Visibility::Public, &offer, &[&[0], &[1], &[2]]),
    ];
    let reducers = Vec::new();
    Game::with_schema(Schema { tables, reducers })
}

/// Returns the feeds that end.
fn publish(game: &mut Game, change: impl FnOnce(&mut Schema)) -> Vec<FeedId> {
    let mut new = Schema::clone(game.catalog.schema());
    change(&mut new);
    let plan = Plan::new(game.catalog.schema().clone(), new.into(), &[]).unwrap();
    game.store.migrate(plan.new.clone()).unwrap();
    game.catalog = Catalog::new(plan.new.clone()).unwrap();
    (game.catalog.index_predicates())
        .for_each(|(id, predicate)| game.store.add_partial_index(id, predicate));
    game.feeds.carry_over(&Passage::new(&plan, |_| false))
}

fn add_stage(schema: &mut Schema) {
    if let Type::Enum(variants) = &mut schema.tables[0].columns[1].ty {
        variants.push(Field::new("Live", Type::UNIT));
    }
}

fn widen_level(schema: &mut Schema) {
    schema.tables[1].columns[2].ty = Type::U16;
}

/// Opens a feed on connection 1, so that its query can be asked for.
fn watch_as(game: &mut Game, viewer: Identity, sql: &str) -> FeedId {
    let watcher = Watcher {
        connection: 1,
        principal: viewer.into(),
    };
    let feed = game.feeds.open_for(watcher, game.live(viewer, sql));
    game.feeds.note_session(1, SessionId(1));
    feed.unwrap()
}

#[test]
fn a_join_that_could_match_nothing_ends_once_it_can_and_others_with_its_plan_do_not() {
    let in_subquery = format!(
        "SELECT * FROM item WHERE id IN ({})",
        BIDDEN.replace("i.*", "i.id")
    );
    for sql in [BIDDEN, &in_subquery, &format!("{in_subquery} EVERY 1 S")] {
        let mut game = market(None);
        let feed = game.watch(ANN, sql);
        game.watch(ANN, "SELECT * FROM item WHERE FALSE");

        assert_eq!(publish(&mut game, widen_level), [feed], "{sql}");
    }
}

#[test]
fn a_join_that_returns_from_a_slow_lane_finds_its_partners_though_the_indexes_have_moved() {
    let mut game = market(None);
    game.put("item", json!([1, "Draft"]));
    game.put("offer", json!([7, 1, 5, ANN.to_string()]));
    game.commit();
    watch_as(&mut game, ANN, &BIDDEN.replace(">= 300", "= 5"));
    let ended = publish(&mut game, |new| {
        let indexes = &mut new.tables[1].indexes;
        let mut by_owner = indexes[2].clone();
        (by_owner.name, by_owner.columns) = ("by_owner".into(), vec![3]);
        indexes.insert(2, by_owner);
    });
    assert_eq!(ended, []);

    game.put("item", json!([1, "Review"]));
    let mut log = ChangeLog::default();
    log.push(Position(0), Position(1), &game.commit(), []);
    let (queries, budget) = (&game.feeds.holdings(&[1])[0].queries, Budget::UNLIMITED);
    let past = Past::of_logs(&[Arc::new(log)]);
    let missed = past.resume(game.store.tables(), queries, &mut { budget });

    assert_eq!(describe(&missed.unwrap()[0]), ["patch 1 0010"]);
}

#[test]
fn a_new_variant_reaches_just_the_views_whose_rule_and_text_would_show_it() {
    for rule in ["stage <> 'Draft'", "stage NOT IN ('Draft', 'Review')"] {
        let mut game = market(Some(rule));
        let all = game.watch(ANN, "SELECT * FROM item");
        let reviewed = game.watch(ANN, "SELECT * FROM item WHERE stage = 'Review'");
        assert_eq!(game.watch(BOB, "SELECT * FROM item"), all);

        assert_eq!(publish(&mut game, add_stage), []);
        game.put("item", json!([1, "Live"]));

        let changes = game.advance();
        assert_eq!(told(&changes, all), ["put 1"]);
        assert!(changes.get(reviewed).is_none());
        assert_eq!(game.watch(BOB, "SELECT * FROM item"), all);
    }
}

#[test]
fn players_share_a_feed_under_such_a_rule_unless_it_tells_them_apart() {
    let master = format!(":caller = 0x{ANN}");
    for (rest, is_masters_too) in [
        ("OR id NOT IN (SELECT item FROM offer)", true),
        (&format!("OR {master}")[..], false),
        (&format!("AND stage <> 'Review' AND {master}"), false),
    ] {
        let game = market(Some(&format!("stage <> 'Draft' {rest}")));
        let [masters, one, other] =
            [ANN, BOB, Identity(1 << 100)].map(|it| game.live(it, "SELECT COUNT(*) FROM item"));

        assert!(one == other, "{rest}");
        assert_eq!(masters == one, is_masters_too, "{rest}");
    }
}

#[test]
fn a_query_with_a_rate_outlasts_additions_and_comes_due_by_its_tables_new_numbers() {
    let (mut game, sql) = (
        market(None),
        "SELECT COUNT(*) FROM item WHERE stage <> 'Draft' EVERY 1 S",
    );
    watch_as(&mut game, ANN, sql);

    let ended = publish(&mut game, |new| {
        add_stage(new);
        new.tables[0].columns.push(Field::new("worth", Type::U8));
        new.tables.reverse();
    });

    assert_eq!(ended, []);
    let carried = &game.feeds.holdings(&[1])[0].queries[0];
    assert!(carried.tables().eq(game.live(ANN, sql).tables()));
}

#[test]
fn a_shared_series_is_never_run_under_a_rule_or_as_an_administrator() {
    let (mut game, sql) = (market(None), "SELECT id FROM offer EVERY 1 S");
    let (feed, shared) = (game.watch(ANN, sql), game.live(ANN, sql));
    let sample = |game: &Game, viewer| {
        let (read, budget) = ((game.store.tables(), 0), &mut { Budget::UNLIMITED });
        let sample = game.catalog.sample(&shared, viewer, read, budget);
        sample.map(|it| it.pieces_after(&Digests::default()))
    };
    assert!(sample(&game, BOB).is_ok());
    assert!(sample(&game, Identity::OWNER).is_err());

    let rule = Visibility::Rule("owner = :caller".into());
    let ended = publish(&mut game, |new| new.tables[1].visibility = rule);

    assert_eq!(ended, [feed]);
    assert!(sample(&game, BOB).is_err());
}

/// What is left of B8504 and B8708. A client cannot be told that a result's columns have changed.
#[test]
#[should_panic = "the view is dropped"]
fn a_result_whose_own_columns_grow_outlasts_the_publish_too() {
    let mut game = market(None);
    game.watch(ANN, "SELECT id, stage FROM item");
    game.watch(ANN, "SELECT * FROM offer EVERY 1 S");

    let ended = publish(&mut game, |new| {
        add_stage(new);
        new.tables[1].columns.push(Field::new("worth", Type::U8));
    });

    assert!(ended.is_empty(), "the view is dropped, with its events");
}
