// What things look like. Lengths are in tiles, and there are no image files.

import { CHUNK_TILES } from "./map.js";

/** @typedef {CanvasRenderingContext2D} Context */
/** @typedef {import("./map.js").Point} Point */
/** @typedef {import("./bindings/world.js").Vein} Vein */

const GROUND_PIXELS = 48;
/** Browsers will not lay text out at a third of a unit, so it is drawn larger and scaled down. */
const TEXT_UNITS = 40;
const FULL_VEIN = 20;

const CLOAK = new Path2D(
  "M0-.62C.17-.62.2-.45.19-.3L.27.2Q0 .33-.27.2L-.19-.3C-.2-.45-.17-.62 0-.62",
);
const SHARD = new Path2D("M0 0L-.14-.12L-.12-.62L0-.8L.12-.62L.14-.12Z");
const FACET = new Path2D("M0 0L0-.8L.12-.62L.14-.12Z");
const SHARDS = [
  { lean: -1, size: 0.8 },
  { lean: 1.1, size: 0.7 },
  { lean: 0.1, size: 1.3 },
];
const [FLAME, ORE] = [glow("255 160 60"), glow("70 200 255")];

/**
 * The same number from 0 to 1, whenever it is given the same seeds.
 *
 * @param {...number} seeds
 */
function chance(...seeds) {
  let hash = 0x9e3779b9;
  for (const seed of seeds) {
    hash = Math.imul(hash ^ seed, 0x85ebca6b);
    hash = Math.imul(hash ^ (hash >>> 15), 0xc2b2ae35);
  }
  return (hash >>> 0) / 2 ** 32;
}

/** @param {number} pixels */
function square(pixels) {
  const canvas = Object.assign(document.createElement("canvas"), { width: pixels, height: pixels });
  return /** @type {Context} */ (canvas.getContext("2d"));
}

/** @param {string} colour */
function glow(colour) {
  const context = square(128);
  const gradient = context.createRadialGradient(64, 64, 0, 64, 64, 64);
  for (let stop = 0; stop <= 1; stop += 1 / 8) {
    gradient.addColorStop(stop, `rgb(${colour} / ${(1 - stop) ** 2.4})`);
  }
  context.fillStyle = gradient;
  context.fillRect(0, 0, 128, 128);
  return context.canvas;
}

/**
 * @param {Context} context
 * @param {string} colour
 * @param {[x: number, y: number, across: number, down: number]} shape
 */
function oval(context, colour, ...shape) {
  context.fillStyle = colour;
  context.beginPath();
  context.ellipse(...shape, 0, 0, 2 * Math.PI);
  context.fill();
}

/**
 * Runs `draw` with its origin at a point, and undoes whatever it sets.
 *
 * @param {Context} context
 * @param {Point} origin
 * @param {number} scale
 * @param {() => void} draw
 */
function at(context, { x, y }, scale, draw) {
  context.save();
  context.transform(scale, 0, 0, scale, x, y);
  draw();
  context.restore();
}

/**
 * One chunk. Tiles that cost more stamina are overgrown.
 *
 * @param {Point} corner
 * @param {Uint8Array} tiles
 */
export function ground(corner, tiles) {
  const context = square(CHUNK_TILES * GROUND_PIXELS);
  context.scale(GROUND_PIXELS, GROUND_PIXELS);
  tiles.forEach((cost, place) => {
    const tile = { x: place % CHUNK_TILES, y: Math.floor(place / CHUNK_TILES) };
    const [x, y] = [corner.x + tile.x, corner.y + tile.y];
    const moss = Math.sin(x / 3.1 + Math.sin(y / 4.3) * 2) * Math.cos(y / 3.7 + x / 9);
    context.fillStyle = `hsl(${188 - moss * 20} 36% ${11.5 + moss * 2 + chance(x, y) * 1.3}%)`;
    context.fillRect(tile.x, tile.y, 1, 1);
    at(context, tile, 1, () => plants(context, cost > 1, (...seeds) => chance(x, y, ...seeds)));
  });
  return context.canvas;
}

/**
 * @param {Context} context
 * @param {boolean} isOvergrown
 * @param {typeof chance} draw
 */
function plants(context, isOvergrown, draw) {
  const [x, y] = [0.3 + draw(1) * 0.4, 0.5 + draw(2) * 0.4];
  if (!isOvergrown) {
    if (draw(3) < 0.07) oval(context, "#2c3f4a", x, y, 0.09, 0.06);
    else if (draw(3) < 0.13)
      oval(context, draw(4) < 0.5 ? "#8d7fb8" : "#9db8a5", x, y, 0.035, 0.035);
    return;
  }
  context.lineWidth = 0.045;
  context.lineCap = "round";
  context.strokeStyle = `hsl(${150 + draw(3) * 25} 32% ${17 + draw(4) * 7}%)`;
  context.beginPath();
  for (let blade = -2; blade <= 2; blade++) {
    const height = 0.18 + draw(5, blade) * 0.24;
    context.moveTo(x + blade * 0.04, y);
    context.quadraticCurveTo(x + blade * 0.05, y - height * 0.7, x + blade * 0.12, y - height);
  }
  context.stroke();
}

/**
 * @param {Context} context
 * @param {HTMLCanvasElement} source
 * @param {Point} centre
 * @param {number} radius
 * @param {number} strength
 */
function shine(context, source, centre, radius, strength) {
  at(context, centre, radius, () => {
    context.globalCompositeOperation = "lighter";
    context.globalAlpha = strength;
    context.drawImage(source, -1, -1, 2, 2);
  });
}

/** @type {(context: Context, vein: Vein, now: number) => void} */
export function veinLight(context, vein, now) {
  const pulse = 1 + Math.sin(now / 700 + Number(vein.id)) / 10;
  shine(context, ORE, vein, 3 * pulse, 0.5 * Math.sqrt(Math.min(vein.ore_left / FULL_VEIN, 1)));
}

/** @type {(context: Context, where: Point, id: bigint, isHero: boolean, now: number) => void} */
export function lanternLight(context, where, id, isHero, now) {
  const flicker = 1 + Math.sin(now / 130 + Number(id)) / 40;
  shine(context, FLAME, where, (isHero ? 6 : 2.4) * flicker, isHero ? 0.5 : 0.27);
}

/** Its crystals shrink as it is mined. @type {(context: Context, vein: Vein) => void} */
export function vein(context, vein) {
  const fullness = Math.min(vein.ore_left / FULL_VEIN, 1);
  at(context, vein, 1, () => {
    oval(context, "#0007", 0, 0.3, 0.68, 0.22);
    oval(context, "#33465a", 0, 0.16, 0.58, 0.27);
    for (const { lean, size } of vein.ore_left > 0 ? SHARDS : []) {
      at(context, { x: lean / 5, y: 0.25 }, size * (0.45 + fullness * 0.55), () => {
        context.rotate(lean / 2);
        context.fillStyle = "#b6f3ff";
        context.fill(SHARD);
        context.fillStyle = "#4fb8e0";
        context.fill(FACET);
      });
    }
  });
}

/** @type {(context: Context, where: Point, id: bigint, isHero: boolean, now: number) => void} */
export function figure(context, where, id, isHero, now) {
  const sway = Math.sin(now / 240 + Number(id)) * 0.025;
  at(context, where, isHero ? 1.25 : 0.9, () => {
    oval(context, "#0006", 0, 0.26, 0.3, 0.1);
    context.fillStyle = isHero ? "#f4ead2" : `hsl(${chance(Number(id)) * 360} 32% 50%)`;
    context.fill(CLOAK);
    oval(context, "#151220", 0.03, -0.39, 0.105, 0.12);
    const lantern = { x: 0.34 + sway, y: -0.04 };
    shine(context, FLAME, lantern, 0.6, 0.9);
    oval(context, "#ffe9b0", lantern.x, lantern.y, 0.065, 0.09);
  });
}

/** @type {(context: Context, tile: Point) => void} */
export function marker(context, { x, y }) {
  oval(context, "#ffe9b055", x, y + 0.2, 0.35, 0.16);
}

/** Hides the edge of the view. @type {(context: Context, centre: Point, radius: number) => void} */
export function night(context, centre, radius) {
  at(context, centre, radius, () => {
    const gradient = context.createRadialGradient(0, 0, 0.3, 0, 0, 1.1);
    gradient.addColorStop(0, "#070b1400");
    gradient.addColorStop(1, "#070b14f2");
    context.fillStyle = gradient;
    context.fillRect(-2, -2, 4, 4);
  });
}

/** @type {(context: Context, where: Point, text: string, isHero: boolean, opacity: number) => void} */
export function name(context, where, text, isHero, opacity) {
  at(context, where, 1 / TEXT_UNITS, () => {
    context.font = `${isHero ? "600 13px" : "11px"} system-ui, sans-serif`;
    context.textAlign = "center";
    context.globalAlpha = opacity;
    context.fillStyle = "#fff4dd";
    context.fillText(text, 0, isHero ? 30 : 24);
  });
}

/** @type {(context: Context, where: Point, text: string) => void} */
export function bubble(context, where, text) {
  at(context, where, 1 / TEXT_UNITS, () => {
    context.font = "12px system-ui, sans-serif";
    context.textAlign = "center";
    const width = context.measureText(text).width + 18;
    const outline = new Path2D("M-5-42L5-42L0-35Z");
    outline.roundRect(-width / 2, -64, width, 23, 8);
    context.fillStyle = "#f4ead2";
    context.fill(outline);
    context.fillStyle = "#1b1826";
    context.fillText(text, 0, -48);
  });
}
