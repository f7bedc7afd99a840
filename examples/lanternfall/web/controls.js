// Keys and clicks.

import { element, field } from "./page.js";

const STEP_MS = 130;

/** @type {Record<string, [number, number]>} */
const DIRECTIONS = {
  KeyW: [0, -1],
  KeyA: [-1, 0],
  KeyS: [0, 1],
  KeyD: [1, 0],
  ArrowUp: [0, -1],
  ArrowLeft: [-1, 0],
  ArrowDown: [0, 1],
  ArrowRight: [1, 0],
};

/**
 * @param {import("./hero.js").Hero} hero
 * @param {import("./scene.js").Scene} scene
 */
export function takeControls(hero, scene) {
  /** @type {Set<string>} */
  const held = new Set();
  let timer = 0;

  function heading() {
    const { goal } = scene;
    let [x, y] = goal ? [goal.x - hero.tile.x, goal.y - hero.tile.y] : [0, 0];
    for (const key of held) {
      const [across, down] = DIRECTIONS[key] ?? [0, 0];
      [x, y] = [x + across, y + down];
    }
    return { x: Math.sign(x), y: Math.sign(y) };
  }

  function walk() {
    const direction = heading();
    const isMoving = direction.x !== 0 || direction.y !== 0;
    timer = isMoving ? setTimeout(walk, STEP_MS) : 0;
    if (isMoving) hero.step(direction);
    else scene.goal = undefined;
  }

  addEventListener("keydown", (event) => {
    if (event.target instanceof HTMLInputElement || event.ctrlKey || event.metaKey) return;
    if (event.code in DIRECTIONS) {
      held.add(event.code);
      scene.goal = undefined;
      if (!timer) walk();
    } else if (event.code === "KeyE") hero.gather();
    else if (event.code === "KeyC" && !event.repeat) hero.craft();
    else if (event.code === "Enter" && event.target === document.body) field("words").focus();
    else return;
    event.preventDefault();
  });
  addEventListener("keyup", (event) => held.delete(event.code));
  addEventListener("blur", () => held.clear());

  element("scene").addEventListener("pointerdown", (event) => {
    const tile = scene.tileAt(event);
    const vein = scene.veinAt(tile);
    if (vein) return void hero.gather(vein);
    scene.goal = tile;
    if (!timer) walk();
  });
  // A button that is clicked does not take the keyboard from the game.
  element("game").addEventListener("mousedown", (event) => {
    if (event.target instanceof HTMLButtonElement) event.preventDefault();
  });
  element("gather").addEventListener("click", () => hero.gather());
  element("craft").addEventListener("click", () => hero.craft());
}
