// The map: tiles, the chunks that they are grouped in, and how a chunk is made.

import { ensure, fail, reducer, t } from "@reprise/module";
import { currentRules, terrain, veins } from "./tables.js";

/** The side of a chunk. */
const CHUNK_TILES = 16;
/** The side of the largest map. */
const MAX_MAP_CHUNKS = 1000;
/** Vein `k` of a chunk has the id `chunk * VEINS_PER_CHUNK + k`. */
const VEINS_PER_CHUNK = 4;
/** The chunks that one call of `build_map` has the budget for. */
const MAX_CHUNKS_PER_CALL = 256;
/** Rough ground repeats after this many tiles. */
const ROUGH_PERIOD = 5;

/** Each chunk has one of these patterns. They are computed once, when the module is published. */
const PATTERNS = Array.from({ length: ROUGH_PERIOD }, (_, phase) =>
  Uint8Array.from({ length: CHUNK_TILES ** 2 }, (_, place) => {
    const [x, y] = [place % CHUNK_TILES, Math.floor(place / CHUNK_TILES)];
    return (phase + x + 2 * y) % ROUGH_PERIOD === 0 ? 2 : 1;
  }),
);

function chunkOf(x: number, y: number): number {
  const column = Math.floor(x / CHUNK_TILES);
  const row = Math.floor(y / CHUNK_TILES);
  ensure(column < MAX_MAP_CHUNKS && row < MAX_MAP_CHUNKS, "off the map");
  return row * MAX_MAP_CHUNKS + column;
}

/** The steps from a place to a tile, where a diagonal counts as one. */
export function distance(from: { x: number; y: number }, x: number, y: number): number {
  return Math.max(Math.abs(from.x - x), Math.abs(from.y - y));
}

/** The chunk of a tile that is on the map, and what it costs to walk there. */
export function tile(x: number, y: number): { chunk: number; stamina: number } {
  const chunk = chunkOf(x, y);
  const place = (y % CHUNK_TILES) * CHUNK_TILES + (x % CHUNK_TILES);
  return { chunk, stamina: terrain.get(BigInt(chunk))?.tiles[place] ?? fail("off the map") };
}

/** Adds the missing chunks of a rectangle, which is measured in chunks. */
export const build_map = reducer({
  args: { x: t.u32, y: t.u32, width: t.u32, height: t.u32 },
  owner: true,
  budgetUs: 10_000,
  run(_tx, { x, y, width, height }) {
    const [right, bottom] = [x + width, y + height];
    ensure(
      Math.max(right, bottom) <= MAX_MAP_CHUNKS,
      `a map is at most ${MAX_MAP_CHUNKS} chunks across`,
    );
    ensure(
      width * height <= MAX_CHUNKS_PER_CALL,
      `build at most ${MAX_CHUNKS_PER_CALL} chunks in a call`,
    );

    const ore = currentRules().vein_ore;
    for (let row = y; row < bottom; row++) {
      for (let column = x; column < right; column++)
        buildChunk(column * CHUNK_TILES, row * CHUNK_TILES, ore);
    }
  },
});

function buildChunk(left: number, top: number, ore: number): void {
  const chunk = chunkOf(left, top);
  const id = BigInt(chunk);
  if (terrain.get(id)) return;

  const tiles = PATTERNS[(left + 2 * top) % ROUGH_PERIOD] ?? fail("no such pattern");
  terrain.insert({ id, growth: 0, tiles });
  for (let number = 0; number < VEINS_PER_CHUNK; number++) {
    veins.insert({
      id: BigInt(chunk * VEINS_PER_CHUNK + number),
      chunk,
      x: left + 4 + 8 * (number % 2),
      y: top + 4 + 8 * (number >> 1),
      ore_left: ore,
      mined: 0n,
    });
  }
}
