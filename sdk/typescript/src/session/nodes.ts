// Which node to try next, and when.
//
// Each node is due at a time of its own, and the one that is due first is dialled. So a silent node, which is
// dialled again ever more seldom, keeps the client from no other.
//
// There is one back-off for all the nodes, since what makes one refuse usually troubles the rest, and
// each attempt adds to it. But the first few that have not been tried yet are tried at once.
//
// A client that knows which nodes serve its world keeps to those. It asks another, a stranger, only when
// most of them have been out of reach for a while, since the world may have moved.

import type { RepriseError } from "../errors.js";
import {
  BACKOFF_DIVISOR,
  FAILURE_REMEMBERED_MS,
  FIRST_DECLINE_MS,
  FRONT_DOOR_TRIES,
  LEAST_BACKOFF_MS,
  MAX_BACKOFF_MS,
  MAX_BACKOFF_WHILE_PRESENT_MS,
  MAX_DECLINE_MS,
  MAX_HEAD_START_MS,
  MAX_HOLD_MS,
  MAX_UNANSWERED,
  PRESENCE_MS,
  PROMPT_TRIES,
  SHUNNED_MS,
  STRANGER_WAIT_MS,
} from "../limits.js";
import type { Link } from "./link.js";

/** A node that was silent has cost a wait already. A broken socket closed without a word, or did not open. */
export type Failure = "silent" | "broken" | RepriseError;

/** The time from when the client needs a node until it has one. */
interface Search {
  began: number;
  backoffUntil: number;
  /**
   * Which of the untried nodes need not wait for that: none once a newcomer has been told to wait, and
   * all once a node has denied the world or the token, since all must be asked before it is believed.
   */
  exempt: "none" | "firstFew" | "all";
  /** Those that have earned a back-off. */
  failures: number;
  /** How many nodes in a row have been dialled, and have not answered. */
  unanswered: number;
  /** When strangers were last asked, or a node answered while most of the world's were in reach. */
  informedAt: number;
  /** The strangers that have been dialled since then. */
  strangersDialled: number;
}

/** The sockets that the client has. */
export interface Sockets {
  /** The one that has had the hello. */
  link: Link | undefined;
  /** Since when its node has been holding the client, if that node still answers. */
  heldSince: number | undefined;
  attempts: Link[];
  /** How long a socket has to itself. */
  headStart: number;
}

function leadTo({ link, attempts }: Sockets, { url }: Node): boolean {
  return link?.node.url === url || attempts.some((it) => it.node.url === url);
}

function areRefusedBy({ link, heldSince, attempts }: Sockets, { url }: Node): boolean {
  if (heldSince !== undefined && link?.node.url === url) return true;
  return attempts.some((it) => it.node.url === url && it.isRefusing);
}

export class Node {
  readonly url: string;
  /** Of the nodes that are due together, the one whose turn comes first is tried. */
  turn = -Infinity;
  /** Settles a tie, so that clients spread out. */
  lot: number;
  /** It has asked to be left alone until then. */
  restsUntil = -Infinity;
  failedAt = -Infinity;
  /** Whether it has failed in this search. */
  isTried = false;
  /** What has come of the last try at it in this search. It is silent from a dial until its answer. */
  reach: "presumed" | "silent" | "broken" = "presumed";
  /** Whether it was a stranger when it was last dialled. */
  wasStranger = false;
  /** Since it last welcomed the client. */
  failures = 0;
  hasWelcomed = false;
  /** It has welcomed the client without being among the nodes that serve the world. */
  isProxy = false;
  /** Its invitations that were taken up since then. */
  #invitations = 0;
  #declinedUntil = -Infinity;

  constructor(url: string, lot: number) {
    [this.url, this.lot] = [url, lot];
  }

  welcomed(): void {
    this.hasWelcomed = true;
    this.failures = this.#invitations = 0;
    this.#declinedUntil = -Infinity;
  }

  /** Whether to move here. If this client cannot reach it, each attempt would cost a socket. */
  acceptInvitation(now: number): boolean {
    if (now < Math.max(this.#declinedUntil, this.restsUntil)) return false;
    const decline = FIRST_DECLINE_MS * 2 ** this.#invitations++;
    this.#declinedUntil = now + Math.min(decline, MAX_DECLINE_MS);
    return true;
  }
}

/** Those that pass the test, or all of them if none does. */
function prefer(nodes: Node[], test: (node: Node) => boolean): Node[] {
  return nodes.some(test) ? nodes.filter(test) : nodes;
}

export class Nodes {
  /** Given by the user, and so never forgotten. */
  readonly #given: string[];
  readonly #random: () => number;
  #known: Node[] = [];
  /** Those that were last said to serve the world. */
  #serving: string[] = [];
  /** The first to turn the token down since the client was last welcomed. */
  #denier: Node | undefined;
  /** The given URL that last welcomed the client, if it is no node's own: a load balancer, most likely. */
  #frontDoor: Node | undefined;
  #hasBeenWelcomed = false;
  #search: Search | undefined;

  constructor(urls: string[], random: () => number) {
    [this.#given, this.#random] = [urls, random];
    this.learn([]);
  }

  /** Replaces the nodes that were learned before. */
  learn(urls: string[]): void {
    const all = new Set([...this.#given, ...urls]);
    this.#known = this.#known.filter((node) => all.has(node.url));
    for (const url of all) if (!this.#find(url)) this.#known.push(new Node(url, this.#random()));
    this.#serving = urls;
  }

  /** The node that a list invites the client to: its first, if that is named again. */
  invitedBy([first, ...rest]: string[]): Node | undefined {
    const node = first !== undefined && rest.includes(first) ? this.#find(first) : undefined;
    return node && !this.#isHidden(node) ? node : undefined;
  }

  /** Unless one is going on. Old failures are forgotten, or all the clients that share a past would choose alike. */
  beginSearch(now: number): void {
    if (this.#search) return;
    for (const node of this.#known) {
      [node.isTried, node.reach, node.lot] = [false, "presumed", this.#random()];
      if (now >= node.restsUntil) node.restsUntil = -Infinity;
      if (now >= node.turn + FAILURE_REMEMBERED_MS) node.turn = -Infinity;
    }
    this.#search = {
      began: now,
      backoffUntil: -Infinity,
      exempt: "firstFew",
      failures: 0,
      unanswered: 0,
      informedAt: now,
      strangersDialled: 0,
    };
  }

  /**
   * A link has been given up after long doubt. One of the world's nodes that has answered meanwhile has had no
   * hello, and may hold the client once it has. So strangers wait again.
   */
  endDoubt(now: number): void {
    const answers = (node: Node) => node.reach === "presumed" && this.#serving.includes(node.url);
    if (this.#search && this.#known.some(answers)) this.#search.informedAt = now;
  }

  endSearch(): void {
    this.#search = undefined;
  }

  /** For how long the client had been searching by then. */
  searchedFor(at: number): number {
    return Math.max(at - (this.#search?.began ?? at), 0);
  }

  #isPresent(at: number): boolean {
    return this.#hasBeenWelcomed && this.searchedFor(at) < PRESENCE_MS;
  }

  /** The node to try next, and the time before which it should be left alone. */
  next(sockets: Sockets): [Node, number] | undefined {
    const search = this.#search;
    if (!search) return undefined;
    // A front door that is silent may be one node by another name, so it takes turns with the nodes' own URLs.
    const newest = sockets.attempts[sockets.attempts.length - 1];
    const isDoorSilent = newest?.phase === "opening" && newest.node === this.#frontDoor;
    const asksStrangers = search.exempt === "all" || !this.#areMostInReach;
    // A node that is refusing on an open socket will say when that ends, so another would only cost it a
    // handshake. That is not so of a proxy, whose next socket may go to another node.
    const worthTrying = this.#known
      .filter((it) => isDoorSilent || !this.#isHidden(it))
      .filter((it) => asksStrangers || !this.#isStranger(it))
      .filter((it) => !this.#serving.includes(it.url) || !areRefusedBy(sockets, it));
    if (worthTrying.length === 0) return undefined;

    const due = Math.min(...worthTrying.map((it) => this.#due(it, search, sockets)));
    const first = worthTrying.filter((it) => this.#due(it, search, sockets) === due);
    const node = prefer(first, (it) => !leadTo(sockets, it)).reduce((best, it) =>
      (it.turn === best.turn ? it.lot < best.lot : it.turn < best.turn) ? it : best,
    );
    return [node, due];
  }

  #due(node: Node, search: Search, sockets: Sockets): number {
    const { exempt, failures, backoffUntil, informedAt, unanswered } = search;
    const isExempt = exempt === "all" || (exempt === "firstFew" && failures < PROMPT_TRIES);
    // A stranger can only be asked with a hello, for which the client would give up a place that is held for it.
    const holdEnds = (sockets.heldSince ?? -Infinity) + MAX_HOLD_MS;
    const strangersTurn = Math.max(holdEnds, informedAt + STRANGER_WAIT_MS);

    // A client that no node answers suspects itself, or a crowd, and slows down.
    const isSlow = node.reach === "silent" || leadTo(sockets, node) || unanswered >= MAX_UNANSWERED;
    // Strangers are asked only in case, so they hold up none of the world's own nodes.
    const isIgnored = (other: Node) => !this.#isStranger(node) && this.#strangers.includes(other);
    // The nodes' own URLs may lead nowhere, so they never hold up a front door.
    const ahead = sockets.attempts.filter(
      (it) =>
        (isSlow || (!it.isRepeat && !isIgnored(it.node))) &&
        (node !== this.#frontDoor || it.node === node),
    );
    const dialledAt = ahead[ahead.length - 1]?.dialledAt ?? -Infinity;
    const wait = isSlow
      ? Math.max(Math.min(this.searchedFor(dialledAt), MAX_BACKOFF_MS), sockets.headStart)
      : Math.min(sockets.headStart, MAX_HEAD_START_MS);

    return Math.max(
      node.restsUntil,
      dialledAt + wait,
      node.isTried || !isExempt ? backoffUntil : -Infinity,
      exempt !== "all" && this.#isStranger(node) ? strangersTurn : -Infinity,
    );
  }

  /** Returns whether that is a repeat, since the node is silent. */
  dialled(node: Node, now: number): boolean {
    const [search, strangers, isRepeat] = [this.#search, this.#strangers, node.reach === "silent"];
    [node.reach, node.wasStranger] = ["silent", strangers.includes(node)];
    if (search && !isRepeat) search.unanswered++;
    if (search && node.wasStranger) {
      // A stranger that is not there says nothing of the world, so a few may be tried in a row.
      const isLast = ++search.strangersDialled >= Math.min(strangers.length, PROMPT_TRIES);
      if (isLast || isRepeat || search.unanswered >= MAX_UNANSWERED) {
        [search.informedAt, search.strangersDialled] = [now, 0];
      }
    }
    return isRepeat;
  }

  /** A socket to the node has opened. */
  reached(node: Node): void {
    node.reach = "presumed";
    if (this.#search) this.#search.unanswered = 0;
  }

  get count(): number {
    return this.#known.length;
  }

  welcomed(node: Node, serving: string[]): void {
    const isFrontDoor = this.#given.every((url) => url === node.url) && !serving.includes(node.url);
    this.#frontDoor = isFrontDoor ? node : undefined;
    this.#denier = this.#search = undefined;
    this.#hasBeenWelcomed = true;
    node.isProxy = !serving.includes(node.url);
    node.welcomed();
  }

  /** A node has turned the token down. Says whether another has too, or there is no other. */
  denied(node: Node): boolean {
    return (this.#denier ??= node) !== node || this.count === 1;
  }

  failed(node: Node, failure: Failure, now: number): void {
    const searched = this.searchedFor(now);
    const isPresent = this.#isPresent(now);
    const longest = isPresent ? MAX_BACKOFF_WHILE_PRESENT_MS : MAX_BACKOFF_MS;
    const most = Math.min(Math.max(searched / BACKOFF_DIVISOR, LEAST_BACKOFF_MS), longest);
    const backoff = Math.floor((Math.floor(most) * (1 + this.#random())) / 2);

    const refusal = typeof failure === "string" ? undefined : failure;
    let asked = refusal?.retryAfterMs ?? 0;
    let exempt: Search["exempt"] = "firstFew";
    if (refusal?.code === "overloaded" && isPresent) asked = Math.min(asked, longest);
    else if (refusal?.code === "overloaded") exempt = "none";
    else if (refusal?.code === "unknown_world" || refusal?.code === "unauthenticated")
      exempt = "all";

    // What the others said before this denial is no reason to wait with asking them about it.
    if (exempt === "all" && this.#search?.exempt !== "all") {
      for (const other of this.#known) other.isTried = false;
    }
    node.failures++;
    node.reach = typeof failure === "string" ? failure : "presumed";
    [node.failedAt, node.isTried, node.restsUntil] = [now, true, now + asked];
    node.turn = node.restsUntil + (refusal ? 0 : SHUNNED_MS);

    const isStranger = this.#strangers.includes(node);
    const isInformed = refusal && (isStranger || this.#areMostInReach);
    // Only a node that serves the world can know that a session has ended.
    if (isStranger && refusal?.code === "session_expired") {
      this.#serving = [...this.#serving, node.url];
    }
    const search = this.#search;
    if (!search || failure === "silent") return;
    [search.unanswered, search.exempt] = [0, exempt];
    if (isInformed) [search.informedAt, search.strangersDialled] = [now, 0];
    // Strangers are asked seldom, and that one does not serve says nothing of the world's own nodes.
    if (node.wasStranger && isStranger && exempt === "firstFew") return;
    search.failures++;
    search.backoffUntil = now + (exempt === "none" ? asked : 0) + backoff;
  }

  /** Whether every node has failed since then, or shortly before. */
  haveAllFailed(since: number): boolean {
    return this.#known.every((node) => since < node.failedAt + FAILURE_REMEMBERED_MS);
  }

  /** A minority of the world's nodes, or its only one, may not have heard that it has moved, and so refuse for ever. */
  get #areMostInReach(): boolean {
    const serving = this.#known.filter((node) => this.#serving.includes(node.url));
    const unreached = serving.filter((node) => node.reach !== "presumed");
    return serving.length > 1 && 2 * unreached.length < serving.length;
  }

  get #strangers(): Node[] {
    return this.#known.filter((node) => this.#isStranger(node));
  }

  #isStranger(node: Node): boolean {
    return this.#serving.length > 0 && !this.#serving.includes(node.url) && !node.isProxy;
  }

  /** Behind a load balancer the nodes' own URLs are usually out of reach, or not meant for players. */
  #isHidden(node: Node): boolean {
    const door = this.#frontDoor;
    if (!door || door.failures >= FRONT_DOOR_TRIES || this.#serving.includes(door.url))
      return false;
    return !node.hasWelcomed && !this.#given.includes(node.url);
  }

  #find(url: string): Node | undefined {
    return this.#known.find((node) => node.url === url);
  }
}
