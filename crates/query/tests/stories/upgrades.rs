//! Which feeds carry on when the schema changes, and which end.

use std::sync::Arc;

use reprise_query::{Catalog, FeedId, Passage};
use reprise_types::upgrade::Plan;
use reprise_types::{Field, Reducer, Schema, Table, Trigger, Type, Visibility};
use serde_json::json;

use crate::game::{ANN, BOB, Game, schema, told};

const NEIGHBOURS: &str =
    "SELECT a.* FROM avatar a JOIN location l ON l.entity = a.entity WHERE l.chunk = 1";

fn table<'a>(schema: &'a mut Schema, name: &str) -> &'a mut Table {
    let mut tables = schema.tables.iter_mut();
    tables.find(|table| table.name == name).unwrap()
}

/// Returns the feeds that end.
fn carry_over(game: &mut Game, new: Schema) -> Vec<FeedId> {
    let plan = Plan::new(Arc::new(schema()), Arc::new(new), &[]).unwrap();
    game.feeds.carry_over(&Passage::new(&plan, |_| false))
}

#[test]
fn a_join_keeps_its_feed_though_its_tables_columns_and_indexes_all_move() {
    let mut game = Game::with_crowd(30);
    let feed = game.watch(ANN, NEIGHBOURS);
    game.commit();
    let mut new = schema();
    new.tables.reverse();
    let location = table(&mut new, "location");
    location.columns.insert(0, Field::new("floor", Type::U32));
    let places = location.indexes.iter_mut().flat_map(|it| &mut it.columns);
    places.for_each(|place| *place += 1);

    assert_eq!(carry_over(&mut game, new.clone()), []);
    game.store.migrate(Arc::new(new.clone())).unwrap();
    game.catalog = Catalog::new(Arc::new(new)).unwrap();

    game.put("location", json!([1, 10, 2, 0, 0]));
    assert_eq!(told(&game.advance(), feed), ["remove 10"]);
    assert_eq!(game.watch(ANN, NEIGHBOURS), feed);
}

#[test]
fn a_feed_ends_if_its_rows_or_who_may_see_them_might_differ() {
    let changes: [fn(&mut Schema); 4] = [
        |new| table(new, "location").visibility = Visibility::Private,
        |new| table(new, "location").columns[1].name = "zone".into(),
        |new| table(new, "avatar").indexes[0].columns = vec![1],
        |new| {
            let old = Type::Struct(table(new, "avatar").columns.clone());
            let columns = &mut table(new, "avatar").columns;
            columns.push(Field::new("initial", Type::U8));
            let returns = Type::Struct(columns.clone());
            new.reducers.push(Reducer {
                name: "initial".into(),
                trigger: Trigger::Migration,
                parameters: vec![Field::new("avatar", old)],
                returns,
                budget_us: None,
            });
        },
    ];
    for change in changes {
        let (mut game, mut new) = (Game::with_crowd(30), schema());
        let feed = game.watch(ANN, NEIGHBOURS);
        game.watch(ANN, "SELECT * FROM item");
        change(&mut new);

        assert_eq!(carry_over(&mut game, new), [feed]);
        game.feeds.close(feed);
        assert_eq!(game.feeds.len(), 1);
    }
}

#[test]
fn a_rule_with_a_subquery_a_limit_and_named_columns_carry_on_though_everything_moves() {
    let mut game = Game::new();
    game.put("member", json!([ANN.to_string(), 1]));
    for (id, party, worth) in [(1, 1, 10), (2, 2, 30), (3, 2, 20)] {
        game.put("loot", json!([id, party, worth]));
    }
    game.commit();
    let sql = "SELECT id, worth FROM loot ORDER BY worth LIMIT 1";
    let feed = game.watch(ANN, sql);
    game.advance();

    let mut new = schema();
    new.tables.reverse();
    let loot = table(&mut new, "loot");
    loot.columns.insert(0, Field::new("floor", Type::U32));
    (loot.indexes.iter_mut().flat_map(|it| &mut it.columns)).for_each(|place| *place += 1);
    assert_eq!(carry_over(&mut game, new.clone()), []);
    game.store.migrate(Arc::new(new.clone())).unwrap();
    game.catalog = Catalog::new(Arc::new(new)).unwrap();

    game.put("member", json!([ANN.to_string(), 2]));
    assert_eq!(told(&game.advance(), feed), ["remove 1", "put 3"]);
    assert_eq!(game.watch(ANN, sql), feed);
}

#[test]
fn a_feed_ends_if_a_table_that_its_rule_reads_might_differ() {
    let (mut game, mut new) = (Game::new(), schema());
    let feed = game.watch(ANN, "SELECT * FROM loot");
    game.advance();
    table(&mut new, "member").indexes[0].columns = vec![0, 1];

    assert_eq!(carry_over(&mut game, new), [feed]);
    game.feeds.close(feed);
    assert!(game.feeds.is_empty());
}

/// The rule is as it was, but the store can no longer test `shield` on each write.
#[test]
fn a_feed_stays_right_if_an_upgrade_changes_which_rows_everyone_is_known_to_see() {
    let texts = Type::List(Box::new(Type::String));
    let with = |extra: &[(&'static str, Type)]| {
        let [id, cloak, shield, x] = ["id", "cloak", "shield", "x"].map(|it| (it, Type::U64));
        let columns = [&[id, x, cloak], extra, &[shield]].concat();
        let rule = "cloak = 0 OR shield = 1 OR shield > x OR shield > id OR shield > cloak";
        let rule = rule.to_owned();
        let camera = [("id", Type::U64), ("x", Type::U64)];
        let tables = vec![
            crate::game::table("ship", Visibility::Rule(rule), &columns, &[&[0], &[1]]),
            crate::game::table("camera", Visibility::Public, &camera, &[&[0]]),
        ];
        let reducers = Vec::new();
        Arc::new(Schema { tables, reducers })
    };
    let (old, new) = (with(&[]), with(&[("tags", texts)]));
    let mut game = Game::with_schema(Schema::clone(&old));
    game.put("ship", json!([1, 7, 1, 1]));
    game.put("camera", json!([1, 0]));
    game.commit();
    let sql =
        "SELECT * FROM ship WHERE x = (SELECT x FROM camera WHERE id = 1) ORDER BY id LIMIT 5";
    let feed = game.watch(ANN, sql);
    game.advance();

    let plan = Plan::new(old, new.clone(), &[]).unwrap();
    let ended = game.feeds.carry_over(&Passage::new(&plan, |_| false));
    game.store.migrate(new.clone()).unwrap();
    game.catalog = Catalog::new(new).unwrap();
    (game.catalog.index_predicates())
        .for_each(|(id, predicate)| game.store.add_partial_index(id, predicate));
    assert_eq!(ended, []);

    game.put("camera", json!([1, 7]));
    assert_eq!(told(&game.advance(), feed), ["put 1"]);
}

/// Followed as it was, it would be charged for all the hidden rows that came to share its value.
#[test]
fn a_join_under_a_rule_carries_on_as_a_subquery_if_its_column_is_no_longer_unique() {
    let with = |is_unique| {
        let mut schema = schema();
        table(&mut schema, "item").indexes[1].unique = is_unique;
        schema
    };
    let mut game = Game::with_schema(with(true));
    game.put("avatar", json!([1, ""]));
    game.give(0, ANN, 1);
    game.commit();
    let sql = "SELECT a.* FROM avatar a JOIN item i ON i.worth = a.entity WHERE a.entity = 1";
    let feed = game.watch(ANN, sql);
    game.advance();

    let new = Arc::new(with(false));
    let plan = Plan::new(with(true).into(), new.clone(), &[]).unwrap();
    assert_eq!(game.feeds.carry_over(&Passage::new(&plan, |_| false)), []);
    game.store.migrate(new.clone()).unwrap();
    game.catalog = Catalog::new(new).unwrap();

    game.delete("item", 0);
    assert_eq!(told(&game.advance(), feed), ["remove 1"]);
    (1..5000).for_each(|id| game.give(id, BOB, 1));
    for round in 0..3000 {
        game.put("avatar", json!([1, round.to_string()]));
        assert!(game.advance().overrun().is_empty());
    }
    game.give(0, ANN, 1);
    assert_eq!(told(&game.advance(), feed), ["put 1"]);
    assert_eq!(game.watch(ANN, sql), feed);
}

#[test]
fn a_new_variant_ends_only_the_feeds_whose_rows_have_types_of_their_own() {
    let (mut game, mut new) = (Game::with_crowd(30), schema());
    let named = game.watch(ANN, "SELECT id, kind FROM item");
    game.watch(ANN, "SELECT * FROM item");
    for column in &mut table(&mut new, "item").columns {
        if let Type::Enum(variants) = &mut column.ty {
            variants.push(Field::new("Potion", Type::UNIT));
        }
    }

    assert_eq!(carry_over(&mut game, new), [named]);
}
