// What players say and make: in the log, and over their heads.

import { complain, element, field, make } from "./page.js";

const LINES = 50;
const BUBBLE_MS = 3500;
/** The demo's simulated players. Hundreds of them would push what people say out of the log at once. */
export const WANDERER = /^wanderer\d+$/;

export class Chat {
  /** @type {Map<bigint, { text: string, isMurmur: boolean }>} */
  bubbles = new Map();

  /** @param {import("./bindings/world.js").World} world */
  constructor(world) {
    world.events.chat.on(({ speaker, text }) => {
      this.#hear(speaker, world.tables.avatar.get(speaker)?.name ?? "Someone", text);
    });
    world.tables.avatar.onUpdate(({ id, name, crafted }, before) => {
      if (crafted > before.crafted) this.#hear(id, name, `✦ crafts lantern no. ${crafted}`, "news");
    });

    const words = field("words");
    element("chat").addEventListener("submit", (event) => {
      event.preventDefault();
      if (words.value.trim()) world.reducers.say({ text: words.value }).catch(complain);
      words.value = "";
      words.blur();
    });
  }

  /**
   * Adds a line that no player said.
   *
   * @param {string} text
   */
  announce(text) {
    addLine("news", text);
  }

  /**
   * The wanderers share one line and one bubble, which pass to another of them every few seconds.
   *
   * @param {bigint} speaker
   * @param {string} name
   * @param {string} text
   */
  #hear(speaker, name, text, kind = "") {
    const bubble = { text, isMurmur: WANDERER.test(name) };
    if (!bubble.isMurmur) addLine(kind, make("b", name), text);
    else if ([...this.bubbles.values()].some((it) => it.isMurmur)) return;
    else element("murmur").replaceChildren(make("b", name), text);

    this.bubbles.set(speaker, bubble);
    const burst = () => this.bubbles.get(speaker) === bubble && this.bubbles.delete(speaker);
    setTimeout(burst, BUBBLE_MS);
  }
}

/**
 * @param {string} className
 * @param {...(Node | string)} parts
 */
function addLine(className, ...parts) {
  const log = element("log");
  log.append(Object.assign(make("li", ...parts), { className }));
  if (log.children.length > LINES) log.firstElementChild?.remove();
  log.scrollTop = log.scrollHeight;
}
