// What the stories of prediction share. `crates/cli/tests/cluster/prediction.rs` runs each with a folder of
// bindings, the nodes' URLs, a world and the admin token.

import { once } from "node:events";
import { pathToFileURL } from "node:url";
import WebSocket from "ws";

const [bindings, urls, name, adminToken] = process.argv.slice(2);
const load = (file) => import(pathToFileURL(`${bindings}/${file}`));

export const { World, Interpolator } = await load("world.js");
export const { default: predicted } = await load("predicted.js");
export const options = { nodes: urls.split(","), world: name, WebSocket };

const seed = Number(process.env.PREDICTION_SEED ?? Math.floor(Math.random() * 2 ** 31));
let state = seed;
process.on("exit", (code) => code && console.error(`for these calls, set PREDICTION_SEED=${seed}`));

/** A whole number below this one. */
export function below(end) {
  state = (Math.imul(state, 1664525) + 1013904223) >>> 0;
  return Math.floor((state / 2 ** 32) * end);
}

export const oneOf = (items) => items[below(items.length)];

/** Arguments for `put` or `survey`, from few enough values that they often meet. */
export function place(hows) {
  const name = oneOf(["", "a", "a\0", "ab", "b'", "é", "\uffff", "🏮"]) + oneOf(["", 1, 2, 3, 4]);
  return {
    how: below(hows),
    id: below(60),
    name,
    zone: below(4),
    x: below(7) - 3,
    y: below(7) - 3,
  };
}

/** Rows as sorted text, for comparing. */
export function show(rows) {
  const text = (row) => JSON.stringify(row, (_, it) => (typeof it === "bigint" ? `${it}` : it));
  return [...rows].map(text).sort();
}

/** The way from the nodes to one client. What it holds back is lost if it is cut. */
export class Wire {
  /** Whether what the client sends is lost too. */
  isMute = false;
  #held;
  #sockets = new Set();

  Socket = ((wire) =>
    class extends WebSocket {
      constructor(url) {
        super(url);
        wire.#sockets.add(this);
        this.on("close", () => wire.#sockets.delete(this));
      }

      send(frame) {
        if (!wire.isMute) super.send(frame);
      }

      addEventListener(type, listener) {
        const pass = (event) =>
          wire.#held ? wire.#held.push(() => listener(event)) : listener(event);
        super.addEventListener(type, type === "message" ? pass : listener);
      }
    })(this);

  hold() {
    this.#held ??= [];
  }

  /** Each frame comes in a turn of its own, as in a browser. */
  async release() {
    while (this.#held?.length) {
      await new Promise(setImmediate);
      this.#held?.shift()?.();
    }
    this.#held = undefined;
  }

  cut() {
    this.isMute = false;
    this.#held = undefined;
    for (const socket of this.#sockets) socket.terminate();
  }
}

const PATIENT = { pingAfterMs: 600_000, leaveAfterMs: 600_000, idleMs: 600_000 };

/** A client that predicts. On a wire, it does not take being held back for a dead node. */
export function connect(wire) {
  const over = wire && { WebSocket: wire.Socket, patience: PATIENT };
  return World.connect({ ...options, predict: predicted, ...over });
}

export const administer = () => World.connect({ ...options, token: adminToken });

/** Repeats a request that a busy machine has refused. */
export async function insist(request) {
  for (;;) {
    try {
      return await request();
    } catch (error) {
      if (!error.isTransient) throw error;
      await new Promise((resume) => setTimeout(resume, 50));
    }
  }
}

/** Has the test do something to the cluster. */
export async function ask(wish) {
  console.log(wish);
  await once(process.stdin, "data");
}
