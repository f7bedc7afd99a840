//! Times live queries on a world shaped like Lanternfall's busy one. The figures in
//! `journal/decisions/live-queries.md` come from here.
//!
//!     cargo run --release -p reprise-query --example matching -- [PLAYERS] [SHAPE]
//!
//! Other shapes of game, for `journal/decisions/boxes.md` and `journal/decisions/derived-queries.md`, are `boxes`,
//! `following`, `leaderboard`, `searches`, `ranks` and `guild`.

// This is a stopwatch, and no part of what the simulator runs.
#![allow(clippy::disallowed_methods)]

mod shapes;

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reprise_query::{Budget, Catalog, Feeds, History, LiveQuery};
use reprise_store::{Change, Store};
use reprise_types::{
    Field, Identity, Index, Position, Schema, Table, TableId, TableKind, Type, Visibility,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Every table is `(id, group, x, y)`, keyed by `id` and indexed by `group`.
const TABLES: [&str; 7] = [
    "location", "avatar", "vein", "vitals", "purse", "item", "offer",
];
/// From here on a table's group is its owner, and before it a chunk.
const FIRST_OWNED: u16 = 3;
const CHANGES_PER_RUN: usize = 150_000;

struct World {
    catalog: Catalog,
    store: Store,
    dice: ChaCha8Rng,
    /// By player.
    chunks: Vec<u32>,
    /// In chunks. Nine of them hold about 50 players.
    width: u32,
}

fn main() {
    let players = std::env::args()
        .nth(1)
        .map_or(10_000, |it| it.parse().expect("a number"));
    if let Some(shape) = std::env::args().nth(2) {
        return shapes::measure(&shape, players);
    }
    let mut world = World::new(players);

    let texts: Vec<_> = (0..players).map(|player| world.view_of(player)).collect();
    let count = texts.iter().map(Vec::len).sum();
    let plan = |(player, view): (u32, &Vec<String>)| -> Vec<_> {
        view.iter()
            .map(|sql| world.catalog.live(sql, identity(player)).unwrap())
            .collect()
    };
    let views: Vec<_> = time("plan a query", count, || {
        (0..).zip(&texts).map(plan).collect()
    });
    time("load a query", count, || {
        let mut budget = Budget::UNLIMITED;
        let mut load = |query: &LiveQuery| query.load(world.store.tables(), &mut budget);
        views
            .iter()
            .flatten()
            .for_each(|query| drop(black_box(load(query))));
    });

    let mut feeds = Feeds::default();
    time("open a query", count, || {
        views
            .iter()
            .flatten()
            .for_each(|it| drop(feeds.open(it.clone())))
    });
    measure_advancing("chunks", &mut world, &mut feeds);
    measure_resuming(&mut world, &views);

    let mut feeds = Feeds::default();
    for player in 0..players {
        let sql = format!(
            "SELECT * FROM location WHERE id BETWEEN {player} AND {}",
            player + 4
        );
        feeds
            .open(world.catalog.live(&sql, identity(player)).unwrap())
            .unwrap();
    }
    measure_advancing("ranges", &mut world, &mut feeds);
}

fn measure_advancing(kind: &str, world: &mut World, feeds: &mut Feeds) {
    for batch in [3, 150, 3000] {
        let mut spent = Duration::ZERO;
        for _ in 0..CHANGES_PER_RUN / batch {
            let changes = world.act(batch);
            let start = Instant::now();
            black_box(feeds.advance(world.store.tables(), &changes, []));
            spent += start.elapsed();
        }
        let what = format!(
            "advance a change: {} feeds on {kind}, batches of {batch}",
            feeds.len()
        );
        report(&what, CHANGES_PER_RUN, spent);
    }
}

fn measure_resuming(world: &mut World, views: &[Vec<LiveQuery>]) {
    let mut history = History::new(64 << 20);
    let entries: Vec<_> = (0..1000)
        .map(|_| world.act(CHANGES_PER_RUN / 1000))
        .collect();
    time("record a change", CHANGES_PER_RUN, || {
        for (entry, changes) in (0..).zip(&entries) {
            history.record(Position(entry), Position(entry + 1), changes, []);
        }
    });

    let mut resume = |what: &str, from, views: &[Vec<LiveQuery>]| {
        let tables = world.store.tables();
        let bytes: usize = time(what, views.len(), || {
            let one = |view: &Vec<_>| {
                history
                    .since(Position(from))?
                    .resume(tables, view, &mut { Budget::UNLIMITED })
            };
            views
                .iter()
                .map(one)
                .flat_map(Option::unwrap)
                .map(|it| it.len())
                .sum()
        });
        println!("{:>12} bytes each", bytes / views.len());
    };
    resume(
        "resume the first player, 150,000 changes back",
        0,
        &views[..1],
    );
    resume("resume a player, 150,000 changes back", 0, &views[1..501]);
    resume(
        "resume a player, 37,500 changes back",
        750,
        &views[501..1001],
    );
    println!("{:>12} bytes of history", history.bytes());
}

fn time<T>(what: &str, count: usize, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    report(what, count, start.elapsed());
    result
}

fn report(what: &str, count: usize, spent: Duration) {
    println!(
        "{:>12.3} µs to {what}",
        spent.as_secs_f64() * 1e6 / count as f64
    );
}

fn identity(player: u32) -> Identity {
    Identity(u128::from(player) + 2)
}

fn table((id, name): (u16, &str)) -> Table {
    let (group, visibility) = match id < FIRST_OWNED {
        true => (Field::new("chunk", Type::U32), Visibility::Public),
        false => (
            Field::new("owner", Type::Identity),
            Visibility::Rule("owner = :caller".into()),
        ),
    };
    let number = |name| Field::new(name, Type::U32);
    let index = |place: u16| Index {
        name: format!("by_{place}"),
        columns: vec![place],
        unique: place == 0,
    };
    Table {
        name: name.to_owned(),
        kind: TableKind::Rows,
        visibility,
        columns: vec![number("id"), group, number("x"), number("y")],
        indexes: vec![index(0), index(1)],
        auto_increment: None,
    }
}

impl World {
    fn new(players: u32) -> Self {
        let tables = (0..).zip(TABLES).map(table).collect();
        let schema = Arc::new(Schema {
            tables,
            reducers: Vec::new(),
        });
        let width = (players * 9 / 50).isqrt();
        let mut world = Self {
            catalog: Catalog::new(schema.clone()).unwrap(),
            store: Store::new(schema),
            dice: ChaCha8Rng::seed_from_u64(1),
            chunks: (0..players)
                .map(|player| player % (width * width))
                .collect(),
            width,
        };
        for table in 0..TABLES.len() as u16 {
            (0..players).for_each(|player| world.write(table, player));
        }
        world.store.commit(&mut Vec::new());
        world
    }

    /// Three queries for each of nine chunks, and four of the player's own.
    fn view_of(&self, player: u32) -> Vec<String> {
        let around = (0..9).map(|n| {
            (self.chunks[player as usize] + n / 3 * self.width + n % 3) % self.width.pow(2)
        });
        let public = around.flat_map(|chunk| {
            [
                format!("SELECT * FROM location WHERE chunk = {chunk}"),
                format!("SELECT * FROM vein WHERE chunk = {chunk}"),
                format!("SELECT avatar.* FROM avatar JOIN location ON avatar.id = location.id WHERE location.chunk = {chunk}"),
            ]
        });
        let own = TABLES[FIRST_OWNED.into()..]
            .iter()
            .map(|table| format!("SELECT * FROM {table}"));
        public.chain(own).collect()
    }

    /// Two changes in five are moves, and one move in twenty is to another chunk.
    fn act(&mut self, count: usize) -> Vec<Change> {
        for _ in 0..count {
            let player = self.dice.random_range(0..self.chunks.len());
            let table = self.dice.random_range(0..10u16).saturating_sub(3);
            if table == 0 && self.dice.random_bool(0.05) {
                self.chunks[player] = (self.chunks[player] + 1) % self.width.pow(2);
            }
            self.write(table, player as u32);
        }
        let mut changes = Vec::new();
        self.store.commit(&mut changes);
        changes
    }

    fn write(&mut self, table: u16, player: u32) {
        let mut row = player.to_be_bytes().to_vec();
        match table {
            0 => row.extend(self.chunks[player as usize].to_be_bytes()),
            1..FIRST_OWNED => row.extend((player % self.width.pow(2)).to_be_bytes()),
            _ => row.extend(identity(player).0.to_be_bytes()),
        }
        row.extend(self.dice.random::<[u8; 8]>());
        self.store.upsert(TableId(table), &row).unwrap();
    }
}
