// Which node to try next, and when.

import {
  FAILURE_REMEMBERED_MS,
  FIRST_BACKOFF_MS,
  MAX_BACKOFF_MS,
  MOVES_SPREAD_OVER_MS,
  SILENT_NODE_SHUNNED_MS,
} from "../limits.js";

export class Node {
  readonly url: string;
  /** Of all the nodes, the one whose turn comes first is tried. Chance spreads clients out. */
  turn = -Math.random();
  /** It is not tried before this. */
  restsUntil = -Infinity;
  failedAt = -Infinity;
  /** Since it last welcomed the client. */
  failures = 0;

  constructor(url: string) {
    this.url = url;
  }

  /** Rests it for longer at each failure, and for at least as long as it `asked`. */
  failed(wasSilent: boolean, asked: number, now: number): void {
    const backoff = Math.min(FIRST_BACKOFF_MS * 2 ** this.failures++, MAX_BACKOFF_MS);
    this.failedAt = now;
    this.restsUntil = now + asked + (backoff * (1 + Math.random())) / 2;
    this.turn = this.restsUntil + (wasSilent ? SILENT_NODE_SHUNNED_MS : 0);
  }
}

export class Nodes {
  /** Given by the user, and so never forgotten. */
  readonly #given: string[];
  #known: Node[] = [];
  /** Those that were last said to serve the world. */
  #serving: string[] = [];
  /** When to leave a healthy node, and for which. */
  #move: { at: number; url: string } | undefined;

  constructor(urls: string[]) {
    this.#given = urls;
    this.learn([]);
  }

  /** Replaces the nodes that were learned before. */
  learn(urls: string[]): void {
    const all = new Set([...this.#given, ...urls]);
    this.#known = Array.from(all, (url) => this.#find(url) ?? new Node(url));
    this.#serving = urls;
    if (this.#move && !urls.includes(this.#move.url)) this.#move = undefined;
  }

  /**
   * Draws one of the nodes that now serve the world, and plans a move if that one is new. As every
   * client does so, a new node gets its even share and no one else moves.
   */
  considerMoving(urls: string[], now: number): void {
    const url = urls[Math.floor(Math.random() * urls.length)];
    if (url !== undefined && !this.#serving.includes(url)) {
      this.#move = { at: now + Math.random() * MOVES_SPREAD_OVER_MS, url };
    }
  }

  get moveDueAt(): number {
    return this.#move?.at ?? Infinity;
  }

  /** If a move is due, makes its node the next to be tried, and returns it. */
  takeMove(now: number): Node | undefined {
    if (!this.#move || now < this.#move.at) return undefined;
    const node = this.#find(this.#move.url);
    this.#move = undefined;
    if (node) node.turn = -1;
    return node;
  }

  get next(): Node {
    return this.#known.reduce((best, node) => (node.turn < best.turn ? node : best));
  }

  /** Whether every node has failed of late, when time-outs are `stretch` times as long as usual. */
  haveAllFailed(stretch: number, now: number): boolean {
    return this.#known.every((node) => now - node.failedAt < FAILURE_REMEMBERED_MS * stretch);
  }

  #find(url: string): Node | undefined {
    return this.#known.find((node) => node.url === url);
  }
}
