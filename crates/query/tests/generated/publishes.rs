//! Feeds that are carried across random publishes, against their texts planned afresh.

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use reprise_query::{
    Budget, Catalog, ChangeLog, Digests, Event, FeedId, Feeds, LiveQuery, Passage, Past, Watcher,
};
use reprise_store::{Migration, Store};
use reprise_types::upgrade::{Heritage, Plan};
use reprise_types::{
    Field, Identity, Index, Position, Revision, Schema, SessionId, Table, TableId, TableKind, Type,
    Visibility,
};

use crate::live::View;
use crate::watch::Watch;
use crate::world::{Row, STORED_TABLES, VIEWERS, World, key_of, pack, value};
use crate::{Dice, for_each_seed};

const RULES: [&str; 8] = [
    "stage > 'Gem' AND :caller = 0x00000000000000000000000000000007",
    "stage > 'Gem' AND :caller IN (SELECT c2 FROM t1)",
    "stage <> 'Ore'",
    "stage NOT IN ('Ore', 'Wood', 'Gem')",
    "stage > 'Wood' OR :caller = 0x00000000000000000000000000000007",
    "stage = 'Gem'",
    "stage NOT IN ('Ore', 'Gem') AND c0 IN (SELECT c0 FROM t0 WHERE stage <> 'Wood')",
    ":caller = 0x00000000000000000000000000000007",
];

/// Random conditions are seldom plainly false, or about an enum. `A` and `B` stand for tables.
const TEXTS: [&str; 12] = [
    "SELECT * FROM A",
    "SELECT * FROM A WHERE stage = 'Gem'",
    "SELECT * FROM A WHERE stage IN ('Wood', 'Gem')",
    "SELECT * FROM A WHERE stage <> 'Ore'",
    "SELECT * FROM A WHERE level >= 300",
    "SELECT COUNT(*) FROM A WHERE stage > 'Ore'",
    "SELECT x.* FROM A x JOIN B l ON l.level = x.level",
    "SELECT x.* FROM A x JOIN B l ON l.level = x.level WHERE l.stage = 'Gem'",
    "SELECT x.* FROM A x JOIN B l ON l.level = x.level WHERE x.c0 = 1",
    "SELECT x.* FROM A x JOIN B l ON l.level = x.level WHERE l.level >= 300",
    "SELECT * FROM A WHERE c0 IN (SELECT x.c0 FROM A x JOIN B l ON l.c0 = x.c0 WHERE l.level >= 300)",
    "SELECT stage, COUNT(*) FROM A GROUP BY stage ORDER BY stage EVERY 1 S",
];

#[test]
fn a_feed_that_outlasts_publishes_equals_a_fresh_plan_in_any_lane() {
    for_each_seed(|dice| {
        let world = World::generate(dice);
        let texts = Vec::from_iter((0..12).map(|_| text(dice, &world)));
        let mut game = Game::new(dice, world);
        for round in 0..10 {
            (0..3).for_each(|_| game.watch(texts.choose(dice).unwrap(), dice));
            while dice.random_bool(0.5) {
                let (schema, heritage, is_addition) = revised(game.schema(), round, dice);
                game.publish(schema, &heritage, is_addition);
            }
            if dice.random_bool(0.2) {
                game.change_lanes();
            }
            game.play(dice);
        }
        (game.watching.iter()).for_each(|it| game.feeds.close_for(it.connection, it.feed));
        assert!(game.feeds.is_empty() && game.feeds.tables().next().is_none());
    });
}

fn text(dice: &mut Dice, world: &World) -> String {
    let [a, b] = [(); 2].map(|()| format!("t{}", dice.random_range(0..STORED_TABLES)));
    let sql = match dice.random_range(0..10) {
        0..4 => Watch::generate(dice, world).sql,
        4 => "SELECT * FROM t3 WHERE stage <> 'Wood'".to_owned(),
        _ => (TEXTS.choose(dice).unwrap().replace(" A", &format!(" {a}")))
            .replace(" B ", &format!(" {b} ")),
    };
    match dice.random_bool(0.25) && !sql.contains("EVERY") {
        true => sql + " EVERY 1 S",
        false => sql,
    }
}

fn rule(dice: &mut Dice) -> Visibility {
    Visibility::Rule(RULES.choose(dice).unwrap().to_string())
}

fn add_index(table: &mut Table, place: usize, column: u16, unique: bool) {
    let name = format!("by_{column}_{}", table.indexes.len());
    let columns = vec![column];
    if table.kind == TableKind::Rows {
        let index = Index {
            name,
            columns,
            unique,
        };
        table.indexes.insert(place.min(table.indexes.len()), index);
    }
}

fn add_column(table: &mut Table, place: u16, column: Field) {
    table.columns.insert(place.into(), column);
    let places = table.indexes.iter_mut().flat_map(|it| &mut it.columns);
    places.filter(|it| **it >= place).for_each(|it| *it += 1);
}

/// One change, and whether it is among those that views are promised to outlast.
fn revised(old: &Schema, round: usize, dice: &mut Dice) -> (Schema, Vec<Heritage>, bool) {
    let (mut new, mut heritage) = (old.clone(), Vec::new());
    let table = &mut new.tables[dice.random_range(0..old.tables.len())];
    let (level, column) = (
        table.column_place("level").unwrap(),
        dice.random_range(0..table.columns.len() as u16),
    );
    let kind = dice.random_range(0..12);
    match kind {
        0 | 1 => add_index(table, 1, column, dice.random_bool(0.2)),
        2 => add_column(table, column, Field::new(&format!("n{round}"), Type::U8)),
        3 => new.tables.shuffle(dice),
        4 => {
            let name = format!("added{round}");
            let added = Table {
                name,
                ..table.clone()
            };
            new.tables.insert(0, added);
        }
        5 | 6 => {
            let stage = table.column_place("stage").unwrap();
            if let Type::Enum(variants) = &mut table.columns[usize::from(stage)].ty {
                variants.push(Field::new(&format!("New{round}"), Type::UNIT));
            }
        }
        7 if table.indexes.len() > 1 => drop(table.indexes.remove(1)),
        8 => table.columns[usize::from(level)].ty = Type::U16,
        9 => {
            let name = format!("was{round}");
            table.columns[usize::from(level)].name.clone_from(&name);
            let place = table.columns.len() as u16;
            add_column(table, place, Field::new("level", Type::U16));
            add_index(table, 1, place, false);
            heritage.push(Heritage {
                table: table.name.clone(),
                renamed: vec![(name, "level".into())],
                ..Heritage::default()
            });
        }
        10 => table.visibility = Visibility::Public,
        _ => table.visibility = rule(dice),
    }
    (new, heritage, kind < 7)
}

struct Game {
    catalog: Catalog,
    store: Store,
    feeds: Feeds,
    watching: Vec<Watching>,
    connections: u64,
}

struct Watching {
    sql: String,
    viewer: Identity,
    connection: u64,
    feed: FeedId,
    /// As it was last planned afresh.
    fresh: LiveQuery,
    view: View,
}

impl Game {
    /// Gives each of a world's tables an enum and a small number, and perhaps a rule about the enum.
    fn new(dice: &mut Dice, world: World) -> Self {
        let mut schema = Schema::clone(&world.schema);
        let variants = ["Ore", "Wood", "Gem"].map(|name| Field::new(name, Type::UNIT));
        for table in &mut schema.tables {
            add_column(table, 5, Field::new("stage", Type::Enum(variants.to_vec())));
            add_column(table, 6, Field::new("level", Type::U8));
            add_index(table, 9, 6, false);
            let rule = rule(dice);
            // Not every world has the column that a rule may compare with the caller.
            if dice.random_bool(0.4) && !matches!(&rule, Visibility::Rule(it) if it.contains("c2"))
            {
                table.visibility = rule;
            }
        }
        let mut game = Self {
            catalog: world.catalog,
            store: world.store,
            feeds: Feeds::default(),
            watching: Vec::new(),
            connections: 0,
        };
        assert!(game.publish(schema, &[], false));
        game
    }

    fn schema(&self) -> &Arc<Schema> {
        self.catalog.schema()
    }

    fn table_of<'a>(&'a self, query: &'a LiveQuery) -> &'a Table {
        (query.result()).map_or(self.schema().table(query.table()), |it| it)
    }

    fn load(&self, query: &LiveQuery) -> View {
        let (mut view, budget) = (View::default(), &mut { Budget::UNLIMITED });
        if query.sample_gap().is_none() {
            let rows = query.load(self.store.tables(), budget).unwrap();
            view.apply(self.table_of(query), &rows);
        }
        view
    }

    /// Two players ask, so that they may share a feed.
    fn watch(&mut self, sql: &str, dice: &mut Dice) {
        for &viewer in VIEWERS.choose_multiple(dice, 2) {
            self.connections += 1;
            let (connection, principal) = (self.connections, viewer.into());
            let watcher = Watcher {
                connection,
                principal,
            };
            if let Ok(fresh) = self.catalog.live(sql, viewer)
                && let Ok(feed) = self.feeds.open_for(watcher, fresh.clone())
            {
                self.feeds.note_session(connection, SessionId(connection));
                self.watching.push(Watching {
                    sql: sql.to_owned(),
                    viewer,
                    connection,
                    feed,
                    view: self.load(&fresh),
                    fresh,
                });
            }
        }
        if let Some(displaced) = self.feeds.take_displaced() {
            self.close(displaced.overrun());
        }
    }

    fn close(&mut self, feeds: &[FeedId]) {
        for it in self.watching.extract_if(.., |it| feeds.contains(&it.feed)) {
            self.feeds.close_for(it.connection, it.feed);
        }
    }

    /// The query that a watcher's feed now has.
    fn carried(&self, watching: &Watching) -> LiveQuery {
        self.feeds.holdings(&[watching.connection])[0].queries[0].clone()
    }

    /// The new catalog and tables, unless a world would refuse them.
    fn convert(&self, new: Schema, heritage: &[Heritage]) -> Option<(Arc<Plan>, Catalog, Store)> {
        new.check().ok()?;
        let plan = Arc::new(Plan::new(self.schema().clone(), new.into(), heritage).ok()?);
        let catalog = Catalog::new(plan.new.clone()).ok()?;
        let (mut migration, tables) = (
            Migration::new(plan.clone(), Revision::NEWEST),
            self.store.tables(),
        );
        let no_functions = &mut |_, _: &[u8]| Err(String::new());
        while !migration.advance(u32::MAX, tables, no_functions).ok()? {}
        let mut store = Store::holding(migration.finish(tables));
        (catalog.index_predicates())
            .for_each(|(id, predicate)| store.add_partial_index(id, predicate));
        Some((plan, catalog, store))
    }

    /// Says whether it was allowed.
    fn publish(&mut self, new: Schema, heritage: &[Heritage], is_addition: bool) -> bool {
        let Some((plan, catalog, store)) = self.convert(new, heritage) else {
            return false;
        };
        (self.catalog, self.store) = (catalog, store);
        let mut ended = self.feeds.carry_over(&Passage::new(&plan, |_| false));
        self.feeds.audit(0, &mut { isize::MAX });

        let columns = |it: &LiveQuery| it.result().map(|it| it.columns.clone());
        for it in &mut self.watching {
            let fresh = self.catalog.live(&it.sql, it.viewer);
            // A join that is followed as a subquery does without the index that a new one is asked for.
            if (fresh.as_ref()).is_err_and(|it| it.message.contains("both columns indexed")) {
                ended.push(it.feed);
            }
            // A client cannot be told that the columns of a result have changed.
            let fresh = fresh.ok().filter(|new| columns(new) == columns(&it.fresh));
            if ended.contains(&it.feed) {
                assert!(!is_addition || fresh.is_none(), "{} has ended", it.sql);
                continue;
            }
            let fresh = fresh.unwrap_or_else(|| panic!("{} has been kept", it.sql));
            if fresh.result().is_none() {
                let (id, descent) = plan.heir_of(it.fresh.table()).unwrap();
                let (old, new) = (plan.old.table(descent.from), plan.new.table(id));
                for row in it.view.rows.values_mut() {
                    let before = std::mem::take(row);
                    descent.reshape(row, old, new, &before);
                }
            }
            it.fresh = fresh;
        }
        self.close(&ended);
        for it in &self.watching {
            assert_eq!(it.view.rows, self.load(&it.fresh).rows, "{}", it.sql);
        }
        true
    }

    fn change_lanes(&mut self) {
        let mut lane = Feeds::default();
        for it in &mut self.watching {
            it.feed = lane.adopt(&self.feeds.holdings(&[it.connection])[0])[0];
        }
        self.feeds = lane;
    }

    /// Writes some rows, and emits an event.
    fn write(&mut self, dice: &mut Dice) -> Arc<ChangeLog> {
        let (schema, mut changes) = (self.schema().clone(), Vec::new());
        let row = |table: &Table, dice: &mut Dice| {
            let values = table.columns.iter().map(|it| value(dice, &it.ty));
            pack(table, &Row::from_iter(values))
        };
        for _ in 0..8 {
            let name = format!("t{}", dice.random_range(0..STORED_TABLES));
            let id = schema.table_id(&name).unwrap();
            let (table, rows) = (schema.table(id), self.store.tables().rows(id));
            match Vec::from_iter(rows.map(|it| key_of(table, it))).choose(dice) {
                Some(key) if dice.random_bool(0.3) => assert!(self.store.delete(id, key)),
                _ => drop(self.store.upsert(id, &row(table, dice))),
            }
        }
        self.store.commit(&mut changes);

        let (table, mut log) = (schema.table_id("t3").unwrap(), ChangeLog::default());
        let event = Event {
            table,
            row: &row(schema.table(table), dice),
            changes_before: changes.len() / 2,
        };
        log.push(Position(0), Position(1), &changes, [event]);
        Arc::new(log)
    }

    /// Each view takes a batch both as its feed gives it, and as it would on its way back from a slow lane.
    fn play(&mut self, dice: &mut Dice) {
        let log = self.write(dice);
        let changed = self.feeds.advance_by(self.store.tables(), [&*log]);
        self.feeds.audit(0, &mut { isize::MAX });
        assert_eq!(changed.overrun(), []);

        let past = Past::of_logs(&[log]);
        let resume = |query: &LiveQuery| {
            let (queries, budget) = (std::slice::from_ref(query), &mut { Budget::UNLIMITED });
            past.resume(self.store.tables(), queries, budget).unwrap()
        };
        let follow = |it: &Watching| {
            let (carried, table) = (self.carried(it), self.table_of(&it.fresh));
            if carried.sample_gap().is_some() {
                self.check_sample(it, &carried);
                return View::default();
            }
            let [mut followed, mut returned, mut expected] = [(); 3].map(|()| it.view.clone());
            followed.apply(table, changed.get(it.feed).unwrap_or_default());
            returned.apply(table, &resume(&carried)[0]);
            expected.apply(table, &resume(&it.fresh)[0]);
            expected.rows = self.load(&it.fresh).rows;
            assert_eq!(followed, expected, "{}", it.sql);
            assert_eq!(returned, expected, "{}, from a slow lane", it.sql);
            followed
        };
        let views = Vec::from_iter(self.watching.iter().map(follow));
        (self.watching.iter_mut().zip(views)).for_each(|(it, view)| it.view = view);
    }

    /// It must come due by the right tables, and be right whichever of its watchers pays for it.
    fn check_sample(&self, watching: &Watching, carried: &LiveQuery) {
        let tables = |it: &LiveQuery| BTreeSet::<TableId>::from_iter(it.tables());
        assert_eq!(tables(carried), tables(&watching.fresh), "{}", watching.sql);

        let sample = |query, viewer| {
            let (read, budget) = ((self.store.tables(), 0), &mut { Budget::UNLIMITED });
            let sample = self.catalog.sample(query, viewer, read, budget).unwrap();
            sample.pieces_after(&Digests::default())
        };
        let expected = sample(&watching.fresh, watching.viewer);
        for payer in self.watching.iter().filter(|it| it.feed == watching.feed) {
            assert_eq!(sample(carried, payer.viewer), expected, "{}", watching.sql);
        }
    }
}
