// Lanternfall in a browser: signing in, and starting each part of the game.
//
// Once the player is in, nothing here retries, reconnects or reloads. When a node fails, the client does all of that.

import predicted from "./bindings/predicted.js";
import { RepriseError, World } from "./bindings/world.js";
import { Chat, WANDERER } from "./chat.js";
import { takeControls } from "./controls.js";
import { Hero } from "./hero.js";
import { showLink } from "./link.js";
import { showMarket } from "./market.js";
import { element, field, toast } from "./page.js";
import { showPanels } from "./panels.js";
import { Scene } from "./scene.js";

/** Each tab is a player of its own, who outlasts a reload. */
const saved = sessionStorage;

/** How long the world may be silent before the player is told, and the pause before trying it again. */
const PATIENCE_MS = 1500;

/** @param {string} text */
const notify = (text) => (element("notice").textContent = text);

/** Waits for as long as the world is down. */
async function connect() {
  const options = await (await fetch("world.json")).json();
  const timer = setTimeout(notify, PATIENCE_MS, "The world is not answering. Still trying…");
  for (;;) {
    const token = saved.getItem("token") ?? undefined;
    try {
      const world = await World.connect({
        ...options,
        token,
        predict: predicted,
        timestamps: true,
      });
      clearTimeout(timer);
      notify("");
      return world;
    } catch (error) {
      if (!(error instanceof RepriseError)) throw error;
      // A token that is refused is from a cluster that has gone.
      if (token && error.code === "unauthenticated") saved.clear();
      else if (error.isTransient) await new Promise((wake) => setTimeout(wake, PATIENCE_MS));
      else throw error;
    }
  }
}

/** @returns {Promise<string>} */
function askName() {
  return new Promise((resolve) => {
    element("gate").onsubmit = (event) => {
      event.preventDefault();
      resolve(field("name").value.trim() || "Stranger");
    };
  });
}

/**
 * Asks again until the world takes a name.
 *
 * @param {Hero} hero
 * @param {string} name
 */
async function enter(hero, name) {
  for (; ; name = await askName()) {
    try {
      if (WANDERER.test(name)) throw new Error("That name is a wanderer’s. Try another.");
      return await hero.enter(name, BigInt(saved.getItem("id") ?? 0));
    } catch (error) {
      if (!(error instanceof Error)) throw error;
      notify(error.message === "bad name" ? "That name is too long. Try another." : error.message);
    }
  }
}

async function play() {
  const typedName = askName();
  const world = await connect();
  saved.setItem("token", world.token);
  addEventListener("pagehide", () => world.close());

  const hero = await Hero.arrive(world, JSON.parse(saved.getItem("tile") ?? "null"));
  const chat = new Chat(world);
  const scene = new Scene(world, hero, chat);

  await enter(hero, saved.getItem("name") ?? (await typedName));
  addEventListener("pagehide", () => saved.setItem("tile", JSON.stringify(hero.tile)));
  saved.setItem("name", hero.name);
  saved.setItem("id", String(hero.id));

  showLink(world, chat);
  showPanels(world, hero);
  showMarket(world);
  takeControls(hero, scene);
  element("gate").hidden = true;
  element("game").hidden = false;
}

play().catch((error) => toast(error.message, Infinity));
