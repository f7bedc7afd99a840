//! The map: tiles, the chunks that they are grouped in, and how a chunk is made.

use reprise_module::prelude::*;

use crate::tables::*;

/// The side of a chunk.
pub const CHUNK_TILES: u32 = 16;
/// The side of the largest map.
pub const MAX_MAP_CHUNKS: u32 = 1000;
/// Vein `k` of a chunk has the id `chunk * VEINS_PER_CHUNK + k`.
pub const VEINS_PER_CHUNK: u32 = 4;
/// The chunks that one call of `build_map` has the budget for.
pub const MAX_CHUNKS_PER_CALL: u32 = 256;

/// The chunk that holds a tile, unless no map is that large.
pub fn chunk_of(x: u32, y: u32) -> Option<u32> {
    let (column, row) = (x / CHUNK_TILES, y / CHUNK_TILES);
    (column.max(row) < MAX_MAP_CHUNKS).then(|| row * MAX_MAP_CHUNKS + column)
}

/// The steps from one tile to another, where a diagonal counts as one.
pub fn distance((x, y): (u32, u32), (other_x, other_y): (u32, u32)) -> u32 {
    x.abs_diff(other_x).max(y.abs_diff(other_y))
}

/// A tile that is on the map.
pub(crate) struct Tile {
    pub(crate) chunk: u32,
    pub(crate) stamina: u32,
}

pub(crate) fn tile(tx: &Tx, x: u32, y: u32) -> Result<Tile> {
    let chunk = chunk_of(x, y).ok_or("off the map")?;
    let terrain = tx.terrain().get(u64::from(chunk)).ok_or("off the map")?;
    let place = y % CHUNK_TILES * CHUNK_TILES + x % CHUNK_TILES;
    let stamina = terrain.tiles.0[place as usize].into();
    Ok(Tile { chunk, stamina })
}

/// Adds the missing chunks of a rectangle, which is measured in chunks.
#[reducer(owner, budget_us = 10_000)]
pub fn build_map(tx: &mut Tx, x: u32, y: u32, width: u32, height: u32) -> Result {
    let (right, bottom) = (x.saturating_add(width), y.saturating_add(height));
    ensure!(
        right.max(bottom) <= MAX_MAP_CHUNKS,
        "a map is at most {MAX_MAP_CHUNKS} chunks across"
    );
    ensure!(
        width * height <= MAX_CHUNKS_PER_CALL,
        "build at most {MAX_CHUNKS_PER_CALL} chunks in a call"
    );

    let ore = Rules::current(tx).vein_ore;
    for row in y..bottom {
        for column in x..right {
            build_chunk(tx, column * CHUNK_TILES, row * CHUNK_TILES, ore)?;
        }
    }
    Ok(())
}

fn build_chunk(tx: &mut Tx, left: u32, top: u32, ore: u32) -> Result {
    let chunk = chunk_of(left, top).ok_or("off the map")?;
    if tx.terrain().get(u64::from(chunk)).is_some() {
        return Ok(());
    }

    let tiles = (0..CHUNK_TILES * CHUNK_TILES)
        .map(|place| roughness(left + place % CHUNK_TILES, top + place / CHUNK_TILES));
    tx.terrain().insert(Terrain {
        id: chunk.into(),
        growth: 0,
        tiles: Blob(tiles.collect()),
    })?;

    for number in 0..VEINS_PER_CHUNK {
        tx.vein().insert(Vein {
            id: (chunk * VEINS_PER_CHUNK + number).into(),
            chunk,
            x: left + 4 + 8 * (number % 2),
            y: top + 4 + 8 * (number / 2),
            ore_left: ore,
            mined: 0,
        })?;
    }
    Ok(())
}

fn roughness(x: u32, y: u32) -> u8 {
    if (x + 2 * y).is_multiple_of(5) { 2 } else { 1 }
}
