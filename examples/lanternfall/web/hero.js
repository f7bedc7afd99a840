// The player's own character: where it is, what it watches, and what it does.
//
// The module's own reducers predict each step, so walking does not wait for replies, or for a failover.
// The hero is wherever its predicted row is, and nothing here repeats a rule or undoes a step.

import { CallError } from "./bindings/world.js";
import { CHUNK_TILES, chunkOf, cornerOf, distance, MAX_MAP_CHUNKS, surroundings } from "./map.js";
import { complain, toast } from "./page.js";

/** @typedef {import("./bindings/world.js").World} World */
/** @typedef {import("./map.js").Point} Point */

/** How far the hero may get ahead of the world. */
const MAX_UNANSWERED_STEPS = 12;
/** The lanterns that a player can carry. */
export const PACK_ITEMS = 8;
/** How long a warning waits to be confirmed. */
const WARNING_MS = 4000;
/** A press that comes sooner than this after the last is part of a double click, and confirms nothing. */
const READING_MS = 600;

export class Hero {
  /** Zero until it has entered. */
  id = 0n;
  name = "";
  /** Where it will be once every step that has been sent is taken. */
  tile;
  #world;
  #unansweredSteps = 0;
  #unansweredCrafts = 0;
  #warnedAt = -Infinity;

  /**
   * Looks at where the player last stood, or else at the middle of the map, where the town is.
   *
   * @param {World} world
   * @param {Point | null} formerTile
   */
  static async arrive(world, formerTile) {
    const chunks = world.tables.terrain.where((it) => it.id.lt(MAX_MAP_CHUNKS ** 2));
    const [last] = await world.query(chunks.orderBy("id", "desc").limit(1));
    const corner = cornerOf(Number(last?.id ?? 0));
    const middle = (/** @type {number} */ edge) =>
      Math.ceil(edge / CHUNK_TILES / 2) * CHUNK_TILES + 6 + Math.floor(Math.random() * 4);

    const hero = new Hero(world, formerTile ?? { x: middle(corner.x), y: middle(corner.y) });
    await hero.#look();
    return hero;
  }

  /**
   * @param {World} world
   * @param {Point} tile
   */
  constructor(world, tile) {
    this.#world = world;
    this.tile = tile;
    // A player who is unreachable for five seconds is taken off the map.
    world.tables.location.onDelete(({ id }) => {
      if (id === this.id && world.isLive) this.enter(this.name, id).catch(complain);
    });
    world.onPrediction(() => this.#follow());
  }

  /**
   * @param {string} name
   * @param {bigint} formerId For when the world has yet to notice that the hero left.
   */
  async enter(name, formerId) {
    this.name = name;
    try {
      this.id = await this.#world.reducers.enter({ name, ...this.tile });
    } catch (error) {
      if (!(error instanceof CallError && error.message === "already here")) throw error;
      this.id = formerId;
    }
    await this.#look();
    this.#follow();
  }

  /** A query for each chunk, so that neighbours share them and crossing a border keeps two thirds. */
  #look() {
    const { terrain, location, avatar, vein, listing, stall, ...own } = this.#world.tables;
    const nearby = surroundings(this.tile).flatMap((chunk) => {
      const people = location.where((it) => it.chunk.eq(chunk));
      return [
        people,
        avatar.join(people, (avatar, location) => [avatar.id, location.id]),
        terrain.where((it) => it.id.eq(chunk)),
        vein.where((it) => it.chunk.eq(chunk)),
        listing.where((it) => it.chunk.eq(chunk)),
        stall.where((it) => it.chunk.eq(chunk)),
        this.#world.events.chat.where((it) => it.chunk.eq(chunk)),
      ];
    });
    const self = location.where((it) => it.id.eq(this.id));
    const { rules, player, vitals, purse, item, offer } = own;
    return this.#world.setView([...nearby, self, rules, player, vitals, purse, item, offer]);
  }

  #follow() {
    const { x, y } = this.#world.tables.location.predicted.get(this.id) ?? this.tile;
    const isNewChunk = chunkOf({ x, y }) !== chunkOf(this.tile);
    this.tile = { x, y };
    if (isNewChunk) this.#look().catch(complain);
  }

  /** @param {Point} direction */
  async step(direction) {
    const tile = { x: this.tile.x + direction.x, y: this.tile.y + direction.y };
    const isOnMap = tile.x >= 0 && this.#world.tables.terrain.get(BigInt(chunkOf(tile)));
    if (!isOnMap || this.#unansweredSteps >= MAX_UNANSWERED_STEPS) return;

    this.#unansweredSteps++;
    await this.#world.reducers.move_to(tile).catch(complain);
    this.#unansweredSteps--;
  }

  /** Takes ore from a vein, or from the nearest that has any. */
  async gather(vein = this.#nearestVein()) {
    if (vein) await this.#world.reducers.gather({ vein: vein.id }).catch(complain);
    else toast("no ore in sight");
  }

  #nearestVein() {
    const veins = [...this.#world.tables.vein.predicted].filter((vein) => vein.ore_left > 0);
    return veins.sort((left, right) => distance(left, this.tile) - distance(right, this.tile))[0];
  }

  async craft() {
    const isFull = this.#world.tables.item.size + this.#unansweredCrafts >= PACK_ITEMS;
    const sinceWarning = performance.now() - this.#warnedAt;
    if (isFull && (sinceWarning < READING_MS || sinceWarning > WARNING_MS)) {
      this.#warnedAt = performance.now();
      return toast("your pack is full. Craft again to burn your oldest lantern", WARNING_MS);
    }
    this.#warnedAt = -Infinity;
    this.#unansweredCrafts++;
    await this.#world.reducers.craft().catch(complain);
    this.#unansweredCrafts--;
  }
}
