// What players say: in the log, and over their heads.

import { complain, element, field, make } from "./page.js";

const LINES = 6;
const BUBBLE_MS = 3500;

export class Chat {
  /** @type {Map<bigint, string>} */
  bubbles = new Map();
  /**
   * The log's lines by their text. A crowd that says one thing gets one line.
   *
   * @type {Map<string, { line: HTMLElement, voices: number }>}
   */
  #lines = new Map();

  /** @param {import("./bindings/world.js").World} world */
  constructor(world) {
    world.events.chat.on(({ speaker, text }) => {
      this.#hear(world.tables.avatar.get(speaker)?.name ?? "Someone", text);
      if (![...this.bubbles.values()].includes(text)) this.#float(speaker, text);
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
    const { line } = this.#line(text);
    line.className = "news";
    line.textContent = text;
  }

  /**
   * @param {string} name
   * @param {string} text
   */
  #hear(name, text) {
    const entry = this.#line(text);
    const echoes = entry.voices++;
    entry.line.replaceChildren(make("b", echoes > 0 ? `${name} +${echoes}` : name), text);
  }

  /** @param {string} text */
  #line(text) {
    const entry = this.#lines.get(text) ?? { line: make("li"), voices: 0 };
    if (!entry.line.isConnected) element("log").append(entry.line);
    this.#lines.set(text, entry);

    for (const [oldest, { line }] of [...this.#lines].slice(0, -LINES)) {
      line.remove();
      this.#lines.delete(oldest);
    }
    return entry;
  }

  /**
   * @param {bigint} speaker
   * @param {string} text
   */
  #float(speaker, text) {
    this.bubbles.set(speaker, text);
    setTimeout(() => this.bubbles.get(speaker) === text && this.bubbles.delete(speaker), BUBBLE_MS);
  }
}
