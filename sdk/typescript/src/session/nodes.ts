// Which node to try next, and when.
//
// There is one back-off for all the nodes, since what makes one refuse usually troubles the rest, and
// each attempt adds to it. But the first few that have not been tried yet are tried at once.
//
// A client that knows which nodes serve its world keeps to those. It asks one other, a stranger, only when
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
  PRESENCE_MS,
  PROMPT_TRIES,
  SHUNNED_MS,
  STRANGER_WAIT_MS,
} from "../limits.js";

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
  failures: number;
  /** When a stranger was last tried, or a node answered while most of the world's were in reach. */
  informedAt: number;
  asksStranger: boolean;
  /** The strangers since then whose sockets have broken. */
  passedOver: number;
}

export class Node {
  readonly url: string;
  /** Of all the nodes, the one whose turn comes first is tried. */
  turn = -Infinity;
  /** Settles a tie, so that clients spread out. */
  lot: number;
  /** It has asked to be left alone until then. */
  restsUntil = -Infinity;
  failedAt = -Infinity;
  /** Whether it has failed in this search. */
  isTried = false;
  /** Whether it last did so without a word. */
  isUnreached = false;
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
      [node.isTried, node.isUnreached, node.lot] = [false, false, this.#random()];
      if (now >= node.turn + FAILURE_REMEMBERED_MS) node.turn = -Infinity;
    }
    this.#search = {
      began: now,
      backoffUntil: -Infinity,
      exempt: "firstFew",
      failures: 0,
      informedAt: now,
      asksStranger: false,
      passedOver: 0,
    };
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

  /** How long a socket that is still opening holds up a try at `next`, which may serve at any moment if it answers. */
  headStart(dialledAt: number, next: Node): number {
    const isUrgent = this.#isPresent(dialledAt) && next.isTried && !next.isUnreached;
    return Math.min(
      this.searchedFor(dialledAt),
      isUrgent ? MAX_BACKOFF_WHILE_PRESENT_MS : MAX_BACKOFF_MS,
    );
  }

  /**
   * The node to try next, and the time before which it should be left alone. It is one that the client
   * has a socket to only if there is no other.
   *
   * A node that is `refusing` on an open socket will say when that ends, so another would only cost it a
   * handshake. That is not so of a proxy, whose next socket may go to another node.
   */
  next(inUse: string[], refusing: string[]): [Node, number] | undefined {
    if (!this.#search) return undefined;
    const { backoffUntil, exempt, failures, asksStranger } = this.#search;
    const open = this.#known.filter((node) => !this.#isHidden(node));
    const wanted = prefer(open, (it) => exempt === "all" || this.#isStranger(it) === asksStranger);
    const free = wanted.filter(
      ({ url }) => !this.#serving.includes(url) || !refusing.includes(url),
    );
    if (free.length === 0) return undefined;
    const node = prefer(free, (it) => !inUse.includes(it.url)).reduce((best, it) =>
      (it.turn === best.turn ? it.lot < best.lot : it.turn < best.turn) ? it : best,
    );
    const isExempt = exempt === "all" || (exempt === "firstFew" && failures < PROMPT_TRIES);
    const mustWait = node.isTried || !isExempt;
    return [node, Math.max(node.restsUntil, mustWait ? backoffUntil : -Infinity)];
  }

  /** A world's only known node may be silent, which is no failure for a long time. So a stranger's turn is settled now. */
  dialled(now: number): void {
    if (!this.#search || this.#serving.length !== 1) return;
    const nextTry = now + Math.min(this.searchedFor(now), MAX_BACKOFF_MS);
    this.#search.asksStranger ||= nextTry >= this.#search.informedAt + STRANGER_WAIT_MS;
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
    node.isUnreached = !refusal;
    [node.failedAt, node.isTried, node.restsUntil] = [now, true, now + asked];
    node.turn = node.restsUntil + (refusal ? 0 : SHUNNED_MS);

    const isStranger = this.#isStranger(node);
    const isInformed = isStranger || (refusal && this.#areMostInReach);
    // Only a node that serves the world can know that a session has ended.
    if (isStranger && refusal?.code === "session_expired") {
      this.#serving = [...this.#serving, node.url];
    }
    const search = this.#search;
    if (!search) return;
    search.failures++;
    // A stranger that is not there has said nothing of the world, and has cost no wait.
    const isAbsent = isStranger && search.asksStranger && failure === "broken";
    const strangers = this.#known.filter((it) => this.#isStranger(it)).length;
    if (isAbsent && search.passedOver + 1 < Math.min(strangers, PROMPT_TRIES)) {
      search.passedOver++;
      return;
    }
    if (isInformed) [search.informedAt, search.asksStranger, search.passedOver] = [now, false, 0];
    search.asksStranger ||= now >= search.informedAt + STRANGER_WAIT_MS;
    if (failure === "silent") return;
    search.backoffUntil = now + (exempt === "none" ? asked : 0) + backoff;
    search.exempt = exempt;
  }

  /** Whether every node has failed since then, or shortly before. */
  haveAllFailed(since: number): boolean {
    return this.#known.every((node) => since < node.failedAt + FAILURE_REMEMBERED_MS);
  }

  /** A minority of the world's nodes, or its only one, may not have heard that it has moved, and so refuse for ever. */
  get #areMostInReach(): boolean {
    const serving = this.#known.filter((node) => this.#serving.includes(node.url));
    return (
      serving.length > 1 && 2 * serving.filter((node) => node.isUnreached).length < serving.length
    );
  }

  #isStranger(node: Node): boolean {
    return this.#serving.length > 0 && !this.#serving.includes(node.url) && !node.isProxy;
  }

  /** Behind a load balancer the nodes' own URLs are usually out of reach, and each would cost a time-out. */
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
