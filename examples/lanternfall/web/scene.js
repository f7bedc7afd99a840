// Draws the world around the hero, each frame, straight from the cache.

import { Interpolator } from "./bindings/world.js";
import { CHUNK_TILES, cornerOf, distance } from "./map.js";
import { element } from "./page.js";
import * as paint from "./paint.js";

/** @typedef {import("./map.js").Point} Point */

/** The longer side of the window, which the nine chunks in view always fill. */
const TILES_ACROSS = 2 * CHUNK_TILES;
/** How long the hero takes to cover most of the way to where it really is. */
const OWN_GLIDE_MS = 90;
/** How long another's step takes at most. They are drawn that far in the past, and a little more for the network. */
const [STEP_MS, DELAY_MS] = [250, 300];
/** Others show their names when they are close, but not so close as to cover the hero's. */
const NAME_TILES = { from: 1.3, to: 4 };

export class Scene {
  /** @type {Point | undefined} Where the player has clicked. */
  goal;
  #canvas = /** @type {HTMLCanvasElement} */ (element("scene"));
  #context = /** @type {CanvasRenderingContext2D} */ (this.#canvas.getContext("2d"));
  #world;
  #hero;
  #chat;
  #camera;
  #drawnAt = 0;
  /** @type {Map<bigint, Point>} Where each player is drawn. */
  #figures = new Map();
  /** @type {Map<bigint, Interpolator<Point>>} Where each has lately been. */
  #trails = new Map();
  /** @type {WeakMap<object, HTMLCanvasElement>} Rows never change, so each is painted once. */
  #grounds = new WeakMap();

  /**
   * @param {import("./bindings/world.js").World} world
   * @param {import("./hero.js").Hero} hero
   * @param {import("./chat.js").Chat} chat
   */
  constructor(world, hero, chat) {
    this.#world = world;
    this.#hero = hero;
    this.#chat = chat;
    this.#camera = { ...hero.tile };

    const { location } = world.tables;
    const note = (/** @type {import("./bindings/world.js").Location} */ row) => {
      const trail = this.#trails.get(row.id) ?? new Interpolator(STEP_MS);
      trail.push(world.clock.updatedAt, row);
      this.#trails.set(row.id, trail);
    };
    for (const row of location) note(row);
    location.onInsert(note);
    location.onUpdate(note);
    location.onDelete(({ id }) => [this.#figures, this.#trails].map((it) => it.delete(id)));
    requestAnimationFrame((now) => this.#draw(now));
  }

  /** A whole, even number, or seams would show between the chunks. */
  get #tilePixels() {
    return 2 * Math.ceil(Math.max(innerWidth, innerHeight) / TILES_ACROSS / 2);
  }

  /** @param {{ clientX: number, clientY: number }} pointer */
  tileAt({ clientX, clientY }) {
    return {
      x: Math.round(this.#camera.x + (clientX - innerWidth / 2) / this.#tilePixels),
      y: Math.round(this.#camera.y + (clientY - innerHeight / 2) / this.#tilePixels),
    };
  }

  /** @param {Point} tile */
  veinAt(tile) {
    return this.#world.tables.vein.find(tile);
  }

  /** @param {number} now */
  #draw(now) {
    this.#glide(now - this.#drawnAt);
    this.#drawnAt = now;
    this.#aim();

    const [context, vein] = [this.#context, this.#world.tables.vein.predicted];
    const figures = [...this.#figures].sort(([, left], [, right]) => left.y - right.y);
    this.#drawGround();
    for (const it of vein) paint.veinLight(context, it, now);
    for (const [id, at] of figures) paint.lanternLight(context, at, id, id === this.#hero.id, now);
    if (this.goal) paint.marker(context, this.goal);
    for (const it of vein) paint.vein(context, it);
    for (const [id, at] of figures) paint.figure(context, at, id, id === this.#hero.id, now);
    paint.night(context, this.#camera, TILES_ACROSS / 2);
    for (const [id, at] of figures) this.#drawWords(id, at);
    requestAnimationFrame((next) => this.#draw(next));
  }

  /** @param {number} elapsedMs */
  #glide(elapsedMs) {
    approach(this.#camera, this.#hero.tile, elapsedMs / OWN_GLIDE_MS);
    const time = this.#world.clock.renderTime(DELAY_MS);
    for (const [id, trail] of this.#trails) {
      const blend = trail.at(time);
      if (blend) this.#figures.set(id, id === this.#hero.id ? this.#camera : between(blend));
    }
  }

  /** Clears the canvas, and makes its unit one tile, with the camera in the middle. */
  #aim() {
    const [canvas, context] = [this.#canvas, this.#context];
    const density = devicePixelRatio > 1 ? 2 : 1;
    const [width, height] = [innerWidth * density, innerHeight * density];
    if (canvas.width !== width || canvas.height !== height)
      Object.assign(canvas, { width, height });

    context.resetTransform();
    context.clearRect(0, 0, width, height);
    const scale = this.#tilePixels * density;
    const [left, top] = [width / 2 - this.#camera.x * scale, height / 2 - this.#camera.y * scale];
    context.setTransform(scale, 0, 0, scale, Math.round(left), Math.round(top));
  }

  #drawGround() {
    for (const terrain of this.#world.tables.terrain) {
      const corner = cornerOf(Number(terrain.id));
      const ground = this.#grounds.get(terrain) ?? paint.ground(corner, terrain.tiles);
      this.#grounds.set(terrain, ground);
      this.#context.drawImage(ground, corner.x - 0.5, corner.y - 0.5, CHUNK_TILES, CHUNK_TILES);
    }
  }

  /**
   * @param {bigint} id
   * @param {Point} at
   */
  #drawWords(id, at) {
    const [name, words] = [this.#world.tables.avatar.get(id)?.name, this.#chat.bubbles.get(id)];
    const [isHero, tiles] = [id === this.#hero.id, distance(at, this.#camera)];
    const opacity = isHero ? 1 : Math.min(tiles - NAME_TILES.from, NAME_TILES.to - tiles, 0.6);
    if (name && opacity > 0) paint.name(this.#context, at, name, isHero, opacity);
    if (words) paint.bubble(this.#context, at, words.text);
  }
}

/**
 * @param {Point} point
 * @param {Point} goal
 * @param {number} time In units of the time that it takes to cover most of the way.
 */
function approach(point, goal, time) {
  const share = 1 - Math.exp(-time);
  point.x += (goal.x - point.x) * share;
  point.y += (goal.y - point.y) * share;
}

/** @param {{ from: Point, to: Point, fraction: number }} blend */
function between({ from, to, fraction }) {
  return { x: from.x + (to.x - from.x) * fraction, y: from.y + (to.y - from.y) * fraction };
}
