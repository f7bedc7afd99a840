// Tiles and chunks, numbered as the module numbers them.

/** @typedef {{ x: number, y: number }} Point */

export const CHUNK_TILES = 16;
export const MAX_MAP_CHUNKS = 1000;

/** @param {Point} tile */
export function chunkOf({ x, y }) {
  return Math.floor(y / CHUNK_TILES) * MAX_MAP_CHUNKS + Math.floor(x / CHUNK_TILES);
}

/**
 * A chunk's top left tile.
 *
 * @param {number} chunk
 */
export function cornerOf(chunk) {
  const [column, row] = [chunk % MAX_MAP_CHUNKS, Math.floor(chunk / MAX_MAP_CHUNKS)];
  return { x: column * CHUNK_TILES, y: row * CHUNK_TILES };
}

/**
 * The nine chunks that a player here watches.
 *
 * @param {Point} tile
 */
export function surroundings({ x, y }) {
  const steps = [-CHUNK_TILES, 0, CHUNK_TILES];
  const tiles = steps.flatMap((down) => steps.map((across) => ({ x: x + across, y: y + down })));
  return tiles.filter((tile) => tile.x >= 0 && tile.y >= 0).map(chunkOf);
}

/**
 * @param {Point} from
 * @param {Point} to
 */
export function distance(from, to) {
  return Math.max(Math.abs(from.x - to.x), Math.abs(from.y - to.y));
}
