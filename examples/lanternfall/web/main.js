// Lanternfall in a browser: signing in, and starting each part of the game.
//
// Nothing here retries, reconnects or reloads. When a node fails, the client does all of that.

import { RepriseError, World } from "./bindings/world.js";
import { Chat } from "./chat.js";
import { takeControls } from "./controls.js";
import { Hero } from "./hero.js";
import { showLink } from "./link.js";
import { element, field, toast } from "./page.js";
import { showPanels } from "./panels.js";
import { Scene } from "./scene.js";

/** Each tab is a player of its own, who outlasts a reload. */
const saved = sessionStorage;

async function connect() {
  const options = await (await fetch("world.json")).json();
  try {
    return await World.connect({ ...options, token: saved.getItem("token") ?? undefined });
  } catch (error) {
    if (!(error instanceof RepriseError && error.code === "unauthenticated")) throw error;
    // The token is from a cluster that has gone.
    saved.clear();
    return World.connect(options);
  }
}

/** @returns {Promise<string>} */
function askName() {
  return new Promise((resolve) => {
    element("gate").addEventListener("submit", (event) => {
      event.preventDefault();
      resolve(field("name").value.trim() || "Stranger");
    });
  });
}

async function play() {
  const typedName = askName();
  const world = await connect();
  saved.setItem("token", world.token);
  addEventListener("pagehide", () => world.close());

  const hero = await Hero.arrive(world);
  const chat = new Chat(world);
  const scene = new Scene(world, hero, chat);

  const name = saved.getItem("name") ?? (await typedName);
  await hero.enter(name, BigInt(saved.getItem("id") ?? 0));
  saved.setItem("name", name);
  saved.setItem("id", String(hero.id));

  showLink(world, hero, chat);
  showPanels(world, hero);
  takeControls(hero, scene);
  element("gate").hidden = true;
  element("game").hidden = false;
}

play().catch((error) => toast(error.message, Infinity));
