//! Games without chunks: boxes around players who crowd into towns, leaderboards and guilds.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reprise_query::{Budget, Catalog, FeedId, Feeds, WorkLimits};
use reprise_store::Store;
use reprise_types::{Field, Index, Schema, Table, TableId, TableKind, Type, Visibility};

use crate::{identity, report, time};

const MAP_WIDTH: u32 = 20_000;
/// From a player to each side of their box.
const REACH: u32 = 200;
const STEP: u32 = 4;
const BATCH: usize = 150;

/// One table, `player(id, owner, x, y)`, with indexes on `owner`, on `x` and `y`, and on `y`.
struct Game {
    catalog: Catalog,
    store: Store,
    feeds: Feeds,
    dice: ChaCha8Rng,
    /// By player.
    places: Vec<[u32; 2]>,
}

pub(crate) fn measure(shape: &str, players: u32) {
    let mut game = Game::new(players);
    match shape {
        "boxes" => boxes(&mut game),
        "following" => following(&mut game),
        "leaderboard" => leaderboard(&mut game),
        "searches" => searches(&mut game),
        "ranks" => ranks(&mut game),
        "guild" => guild(&mut game),
        _ => panic!("there is no shape `{shape}`"),
    }
}

/// Each player asks for a box by its corners, and for another when they have moved.
fn boxes(game: &mut Game) {
    let around = |game: &Game, player: u32| {
        let [x, y] = game.places[player as usize].map(|it| (it - REACH, it + REACH));
        format!(
            "SELECT * FROM player WHERE x BETWEEN {} AND {} AND y BETWEEN {} AND {}",
            x.0, x.1, y.0, y.1
        )
    };
    let feeds = Vec::from_iter(game.players().map(|it| game.watch(it, &around(game, it))));
    game.play("advance a move under fixed boxes", 400, Game::walk);

    let texts = Vec::from_iter(game.players().map(|it| around(game, it)));
    let mut bytes = 0;
    time("plan, load and open another box", texts.len(), || {
        for (player, sql) in (0..).zip(&texts) {
            let query = game.catalog.live(sql, identity(player)).unwrap();
            let rows = query.load(game.store.tables(), &mut { Budget::UNLIMITED });
            bytes += rows.unwrap().len();
            game.feeds.open(query).unwrap();
            game.feeds.close(feeds[player as usize]);
        }
    });
    println!("{:>12} bytes each", bytes / texts.len());
}

/// Each box follows its player, at every step.
fn following(game: &mut Game) {
    let own = |sum| format!("(SELECT {sum} {REACH} FROM player WHERE owner = :caller)");
    let [left, right, bottom, top] = ["x -", "x +", "y -", "y +"].map(own);
    let sql = format!(
        "SELECT * FROM player WHERE x BETWEEN {left} AND {right} AND y BETWEEN {bottom} AND {top}"
    );
    game.players().for_each(|it| _ = game.watch(it, &sql));
    game.play("advance a move, and the mover's box", 400, Game::walk);
}

/// The score is `x`. Half of all changes are to players near the top.
fn leaderboard(game: &mut Game) {
    game.watch(0, "SELECT * FROM player ORDER BY x DESC, y DESC LIMIT 100");
    game.play("advance a change under a top 100", 400, |game| {
        let among = if game.dice.random() {
            200
        } else {
            game.places.len()
        };
        let player = game.dice.random_range(0..among);
        game.places[player][0] += game.dice.random_range(0..1000);
        game.write(player as u32);
    });
}

/// The price is `y`. Each of 55 pages shows the cheapest of a tenth of the rows, and every change is to a cheap one.
fn searches(game: &mut Game) {
    let sixtieth = game.players().end / 60;
    for page in 0..55 {
        let (first, last) = (page * sixtieth, (page + 6) * sixtieth);
        let sql = format!(
            "SELECT id, y FROM player WHERE id BETWEEN {first} AND {last} ORDER BY y LIMIT 20"
        );
        game.watch(0, &sql);
    }
    game.advance();
    let mut by_price = Vec::from_iter(game.players());
    by_price.sort_by_key(|&it| game.places[it as usize][1]);
    by_price.truncate(by_price.len() / 4);
    let spent = by_price.iter().map(|&cheapest| {
        game.places[cheapest as usize][1] += 2 * MAP_WIDTH;
        game.write(cheapest);
        game.advance().0
    });
    report(
        "advance a sale that six pages show",
        by_price.len(),
        spent.sum(),
    );
}

/// The score is `y`, and each player watches how many are ahead of them.
fn ranks(game: &mut Game) {
    let sql = "SELECT COUNT(*) FROM player WHERE y > (SELECT y FROM player WHERE owner = :caller)";
    game.players().for_each(|it| _ = game.watch(it, sql));
    game.play("advance a score under everyone's rank", 20, |game| {
        let player = game.dice.random_range(game.players());
        game.places[player as usize][1] += game.dice.random_range(500..1000);
        game.write(player);
    });
}

/// The guild is `x`, and all are in one but the first, who comes and goes. Each watches the others.
fn guild(game: &mut Game) {
    let sql = "SELECT * FROM player WHERE owner IN (SELECT owner FROM player WHERE x IN \
               (SELECT x FROM player WHERE owner = :caller))";
    for player in game.players() {
        game.places[player as usize][0] = 1;
        game.write(player);
        game.watch(player, sql);
    }
    game.advance();
    let spent = (0..20).map(|round| {
        game.places[0][0] = round % 2;
        game.write(0);
        game.advance().0
    });
    report("advance a joining or a leaving", 20, spent.sum());
}

impl Game {
    /// Seven in ten are in one of twenty towns, whose sizes follow Zipf's law.
    fn new(players: u32) -> Self {
        let mut dice = ChaCha8Rng::seed_from_u64(1);
        let anywhere = |dice: &mut ChaCha8Rng| [(); 2].map(|()| dice.random_range(0..MAP_WIDTH));
        let towns = [(); 20].map(|()| anywhere(&mut dice));
        let mut place = |_| {
            let town = towns[21_f64.powf(dice.random()) as usize - 1];
            let centre = if dice.random_bool(0.7) {
                town
            } else {
                anywhere(&mut dice)
            };
            centre.map(|it| 1000 + it + dice.random_range(0..1000) + dice.random_range(0..1000))
        };
        let places = (0..players).map(&mut place).collect();

        let schema = Arc::new(Schema {
            tables: vec![table()],
            reducers: Vec::new(),
        });
        let mut game = Self {
            catalog: Catalog::new(schema.clone()).unwrap(),
            store: Store::new(schema),
            feeds: Feeds::default().with_limits(WorkLimits::OWN_THREAD),
            dice,
            places,
        };
        game.players().for_each(|player| game.write(player));
        game.advance();
        game
    }

    fn players(&self) -> std::ops::Range<u32> {
        0..self.places.len() as u32
    }

    fn watch(&mut self, player: u32, sql: &str) -> FeedId {
        let query = self.catalog.live(sql, identity(player)).unwrap();
        self.feeds.open(query).unwrap()
    }

    fn walk(&mut self) {
        let player = self.dice.random_range(self.players());
        for coordinate in &mut self.places[player as usize] {
            *coordinate = *coordinate + self.dice.random_range(0..=2 * STEP) - STEP;
        }
        self.write(player);
    }

    fn write(&mut self, player: u32) {
        let [x, y] = self.places[player as usize].map(u32::to_be_bytes);
        let row = [
            &player.to_be_bytes()[..],
            &identity(player).0.to_be_bytes(),
            &x,
            &y,
        ];
        self.store.upsert(TableId(0), &row.concat()).unwrap();
    }

    /// Returns the time that it took, the bytes that it gave, and how many feeds it gave up on.
    fn advance(&mut self) -> (Duration, usize, usize) {
        let mut changes = Vec::new();
        self.store.commit(&mut changes);
        self.feeds.clear_costs();
        let start = Instant::now();
        let changed = self.feeds.advance(self.store.tables(), &changes, []);
        let bytes = changed.iter().map(|(_, operations)| operations.len());
        (start.elapsed(), bytes.sum(), changed.overrun().len())
    }

    fn play(&mut self, what: &str, batches: usize, act: impl Fn(&mut Self)) {
        self.advance();
        let (mut spent, mut bytes, mut overrun) = (Duration::ZERO, 0, 0);
        for _ in 0..batches {
            (0..BATCH).for_each(|_| act(self));
            let batch = self.advance();
            (spent, bytes, overrun) = (spent + batch.0, bytes + batch.1, overrun + batch.2);
        }
        report(what, batches * BATCH, spent);
        let bytes = bytes / (batches * BATCH);
        println!("{bytes:>12} bytes each, and {overrun} feeds given up on");
    }
}

fn table() -> Table {
    let number = |name| Field::new(name, Type::U32);
    let index = |place: u16| Index {
        name: format!("by_{place}"),
        columns: if place == 2 { vec![2, 3] } else { vec![place] },
        unique: place < 2,
    };
    let owner = Field::new("owner", Type::Identity);
    Table {
        name: "player".to_owned(),
        kind: TableKind::Rows,
        visibility: Visibility::Public,
        columns: vec![number("id"), owner, number("x"), number("y")],
        indexes: (0..4).map(index).collect(),
        auto_increment: None,
    }
}
