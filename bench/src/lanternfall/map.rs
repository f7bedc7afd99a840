//! The map, and where players live on it.
//!
//! Most are spread evenly, and a few crowd into towns. A larger population gets a larger map and
//! more towns, so that an action has about as many watchers at any size.

use rand::Rng;
use serde::{Deserialize, Serialize};

use super::Size;

const CHUNK_TILES: u32 = 16;
const CHUNKS_PER_ROW: u32 = 1000;
pub(super) const VEINS_PER_CHUNK: u32 = 4;
/// The side of the largest square that one call of `build_map` is asked for.
const PLOT_CHUNKS: u32 = 8;

/// With the towns, this gives an action a little over 50 watchers.
const PLAYERS_PER_CHUNK: f64 = 4.4;
/// From this many players on, a map is drawn smaller if that is what it takes to reach...
const FEWEST_PLAYERS_FOR_FAN_OUT: u32 = 500;
/// ...this many watchers by estimate, which leaves room for chance above 50.
const AIMED_WATCHERS: f64 = 53.0;
/// Of every this many players, some share one home.
const PLAYERS_PER_TOWN: u32 = 5000;
/// How many do, in the busy world.
pub(crate) const USUAL_TOWN: u32 = 300;

/// Its `x` and `y`.
pub(super) type Tile = (u32, u32);

/// A square of tiles, numbered as the game numbers it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(super) struct Chunk(pub(super) u32);

impl Chunk {
    fn at(x: u32, y: u32) -> Self {
        Self(y * CHUNKS_PER_ROW + x)
    }

    pub(super) fn of((x, y): Tile) -> Self {
        Self::at(x / CHUNK_TILES, y / CHUNK_TILES)
    }

    /// Those that hold any of the tiles in a rectangle.
    pub(super) fn between(first: Tile, last: Tile) -> impl Iterator<Item = Self> {
        let [(left, top), (right, bottom)] = [first, last].map(|it| Self::of(it).place());
        (top..=bottom).flat_map(move |y| (left..=right).map(move |x| Self::at(x, y)))
    }

    fn place(self) -> (u32, u32) {
        (self.0 % CHUNKS_PER_ROW, self.0 / CHUNKS_PER_ROW)
    }

    pub(super) fn random_tile(self, random: &mut impl Rng) -> Tile {
        let (x, y) = self.place();
        let mut within = |chunk| chunk * CHUNK_TILES + random.random_range(0..CHUNK_TILES);
        (within(x), within(y))
    }

    pub(super) fn vein(self, number: u32) -> u64 {
        (self.0 * VEINS_PER_CHUNK + number).into()
    }

    pub(super) fn veins(self) -> impl Iterator<Item = u64> {
        (0..VEINS_PER_CHUNK).map(move |number| self.vein(number))
    }

    /// The nine chunks that a player here watches. Nobody walks on the map's rim.
    pub(super) fn surroundings(self) -> impl Iterator<Item = Self> + Clone {
        let (x, y) = self.place();
        (y - 1..=y + 1).flat_map(move |y| (x - 1..=x + 1).map(move |x| Self::at(x, y)))
    }

    pub(super) fn random_neighbour(self, random: &mut impl Rng) -> Self {
        let (x, y) = self.place();
        let (x, y) = [(x - 1, y), (x + 1, y), (x, y - 1), (x, y + 1)][random.random_range(0..4)];
        Self::at(x, y)
    }
}

pub(super) fn vein_tile(vein: u64) -> Tile {
    let (chunk, number) = (vein as u32 / VEINS_PER_CHUNK, vein as u32 % VEINS_PER_CHUNK);
    let (x, y) = Chunk(chunk).place();
    let (across, down) = (4 + 8 * (number % 2), 4 + 8 * (number / 2));
    (x * CHUNK_TILES + across, y * CHUNK_TILES + down)
}

pub(super) fn distance(from: Tile, to: Tile) -> u32 {
    from.0.abs_diff(to.0).max(from.1.abs_diff(to.1))
}

/// A square of homes, inside a margin to stroll into and another to look at from there.
#[derive(Debug)]
pub(super) struct Map {
    homes_across: u32,
    towns_across: u32,
    town: u32,
    pub(super) size: Size,
}

impl Map {
    const MARGIN: u32 = 2;

    pub(super) fn of(size @ Size { players, town, .. }: Size) -> Self {
        let side = |area: f64| (area.sqrt().round() as u32).max(1);
        let countryside =
            f64::from(players) * (1.0 - f64::from(town) / f64::from(PLAYERS_PER_TOWN));
        let mut homes_across = side(countryside / PLAYERS_PER_CHUNK);
        if (FEWEST_PLAYERS_FOR_FAN_OUT..PLAYERS_PER_TOWN).contains(&players) {
            while estimate_watchers(players.into(), countryside, homes_across.into())
                < AIMED_WATCHERS
            {
                homes_across -= 1;
            }
        }
        Self {
            homes_across,
            towns_across: (players.div_ceil(PLAYERS_PER_TOWN) - 1).isqrt() + 1,
            town,
            size,
        }
    }

    fn side(&self) -> u32 {
        self.homes_across + 2 * Self::MARGIN
    }

    pub(super) fn chunks(&self) -> impl Iterator<Item = Chunk> {
        (0..self.side()).flat_map(|y| (0..self.side()).map(move |x| Chunk::at(x, y)))
    }

    /// The rectangles that make up the map, as `build_map` takes them.
    pub(super) fn plots(&self) -> impl Iterator<Item = (u32, u32, u32, u32)> {
        let starts = || (0..self.side()).step_by(PLOT_CHUNKS as usize);
        let length = |start| PLOT_CHUNKS.min(self.side() - start);
        starts().flat_map(move |y| starts().map(move |x| (x, y, length(x), length(y))))
    }

    /// Where the player in this seat lives. Townspeople's seats are spread evenly among the rest.
    pub(super) fn home(&self, seat: u32, random: &mut impl Rng) -> Chunk {
        if seat % PLAYERS_PER_TOWN * self.town % PLAYERS_PER_TOWN < self.town {
            return self.town_centre(seat / PLAYERS_PER_TOWN);
        }
        let mut anywhere = || Self::MARGIN + random.random_range(0..self.homes_across);
        Chunk::at(anywhere(), anywhere())
    }

    pub(super) fn town_centre(&self, number: u32) -> Chunk {
        let across = self.towns_across;
        let centre = |step| Self::MARGIN + (2 * step + 1) * self.homes_across / (2 * across);
        Chunk::at(centre(number % across), centre(number / across))
    }
}

/// For a map with one town. A small world's town is small, and more of its players live at the edge.
/// The constants are fitted to runs of 500 and 2,500 players.
fn estimate_watchers(players: f64, countryside: f64, homes_across: f64) -> f64 {
    let share_in_view = ((3.0 - 2.25 / homes_across) / homes_across)
        .powi(2)
        .min(1.0);
    let town = players - countryside;
    (players + town) * countryside / players * share_in_view + 0.9 * town * town / players
}
