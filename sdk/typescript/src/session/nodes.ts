// Which node to try next, and when.

import {
  FAILURE_REMEMBERED_MS,
  FIRST_BACKOFF_MS,
  FIRST_DECLINE_MS,
  FRONT_DOOR_TRIES,
  MAX_BACKOFF_MS,
  MAX_DECLINE_MS,
  SILENCE_REMEMBERED_MS,
  SILENT_NODE_SHUNNED_MS,
} from "../limits.js";

export class Node {
  readonly url: string;
  /** Of all the nodes, the one whose turn comes first is tried. Chance spreads clients out. */
  turn = -Math.random();
  wentSilentAt = -Infinity;
  /** It is not tried before this. */
  restsUntil = -Infinity;
  failedAt = -Infinity;
  /** Since it last welcomed the client. */
  failures = 0;
  hasWelcomed = false;
  /** Its invitations that were taken up since then. */
  #invitations = 0;
  #declinedUntil = -Infinity;

  constructor(url: string) {
    this.url = url;
  }

  welcomed(): void {
    this.hasWelcomed = true;
    this.failures = this.#invitations = 0;
    this.#declinedUntil = -Infinity;
  }

  /** Whether to move here. If this client cannot reach it, each attempt would cost a time-out. */
  acceptInvitation(now: number): boolean {
    if (now < Math.max(this.#declinedUntil, this.restsUntil)) return false;
    const decline = FIRST_DECLINE_MS * 2 ** this.#invitations++;
    this.#declinedUntil = now + Math.min(decline, MAX_DECLINE_MS);
    return true;
  }

  /** Rests it for longer at each failure, and for at least as long as it `asked`. */
  failed(wasSilent: boolean, asked: number, now: number): void {
    const backoff = Math.min(FIRST_BACKOFF_MS * 2 ** this.failures++, MAX_BACKOFF_MS);
    this.failedAt = now;
    this.wentSilentAt = wasSilent ? now : -Infinity;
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
  /** The first to turn the token down since the client was last welcomed. */
  #denier: Node | undefined;
  /** The given URL that last welcomed the client, if it is no node's own: a load balancer, most likely. */
  #frontDoor: Node | undefined;

  constructor(urls: string[]) {
    this.#given = urls;
    this.learn([]);
  }

  /** Replaces the nodes that were learned before. */
  learn(urls: string[]): void {
    const all = new Set([...this.#given, ...urls]);
    this.#known = Array.from(all, (url) => this.#find(url) ?? new Node(url));
    this.#serving = urls;
    if (this.#frontDoor && urls.includes(this.#frontDoor.url)) this.#frontDoor = undefined;
  }

  /** The node that a list invites the client to: its first, if that is named again. */
  invitedBy([first, ...rest]: string[]): Node | undefined {
    const node = first !== undefined && rest.includes(first) ? this.#find(first) : undefined;
    return node && !this.#isHidden(node) ? node : undefined;
  }

  /**
   * Begins a search for another node. Old failures are forgotten, or all the clients that share a
   * past would choose alike. Nodes that do not serve the world come after those that do.
   */
  beginSearch(now: number, preferred?: Node): void {
    for (const node of this.#known) {
      if (node === preferred) node.turn = -1;
      else if (this.#serving.length > 0 && !this.#serving.includes(node.url)) {
        node.turn = Math.max(node.turn, now);
      } else if (now >= node.restsUntil + FAILURE_REMEMBERED_MS) node.turn = -Math.random();
    }
  }

  get count(): number {
    return this.#known.length;
  }

  welcomed(node: Node, serving: string[]): void {
    const isFrontDoor = this.#given.every((url) => url === node.url) && !serving.includes(node.url);
    this.#frontDoor = isFrontDoor ? node : undefined;
    this.#denier = undefined;
    node.welcomed();
  }

  /** A node has turned the token down. Says whether another has too, or there is no other. */
  denied(node: Node): boolean {
    return (this.#denier ??= node) !== node || this.count === 1;
  }

  get next(): Node {
    const open = this.#known.filter((node) => !this.#isHidden(node));
    return open.reduce((best, node) => (node.turn < best.turn ? node : best));
  }

  /**
   * Nodes seldom die together. So if another has just been silent, one that is known to be within reach is more
   * likely slow than dead, and giving up on it too would only add to the load.
   */
  mayBeCrowded(node: Node, now: number): boolean {
    const wasSilent = (it: Node) => it !== node && now - it.wentSilentAt < SILENCE_REMEMBERED_MS;
    return (node.hasWelcomed || this.#given.includes(node.url)) && this.#known.some(wasSilent);
  }

  /** Whether every node has failed of late, when time-outs are `stretch` times as long as usual. */
  haveAllFailed(stretch: number, now: number): boolean {
    return this.#known.every((node) => now - node.failedAt < FAILURE_REMEMBERED_MS * stretch);
  }

  /** Behind a load balancer the nodes' own URLs are usually out of reach, and each would cost a time-out. */
  #isHidden(node: Node): boolean {
    const isDoorOpen = this.#frontDoor !== undefined && this.#frontDoor.failures < FRONT_DOOR_TRIES;
    return isDoorOpen && !node.hasWelcomed && !this.#given.includes(node.url);
  }

  #find(url: string): Node | undefined {
    return this.#known.find((node) => node.url === url);
  }
}
