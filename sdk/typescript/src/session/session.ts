// A client's session, carried from one link to the next: saying hello, being welcomed, reading
// its messages and leaving it.

import type { Cache } from "../cache.js";
import { Clock } from "../clock.js";
import { malformed, RepriseError } from "../errors.js";
import {
  MAX_EARLY_BYTES,
  OLDER_NODE_PAUSE_MS,
  REFUSED_BEFORE_LOSING_MS,
  REFUSED_BEFORE_MOVING_MS,
  WORLD_AWAITED_MS,
} from "../limits.js";
import type { PredictedReducers } from "../prediction/program.js";
import { Signal } from "../signal.js";
import { Reader } from "../wire/bytes.js";
import {
  type Claim,
  encode,
  type NodeMessage,
  readMessage,
  type Swap,
  type Welcome,
} from "../wire/messages.js";
import { changesAReducer, type Schema } from "../wire/schema.js";
import { Calls } from "./calls.js";
import { Link, type SocketClass, socketUrl } from "./link.js";
import { type Failure, type Node, Nodes } from "./nodes.js";
import { Queries } from "./queries.js";
import { Renewal } from "./renewal.js";
import { Search } from "./search.js";
import { View } from "./view.js";
import { type Patience, Watch } from "./watch.js";

/** Where a world is served, and who is asking. */
export interface Options {
  /** The URLs of one or more nodes. The first connection goes to one of them at random. */
  nodes: string[];
  world: string;
  /** A player's token, or an administrator's. If it is missing or empty, the client is a new guest. */
  token?: string | null | undefined;
  /** Gives a fresh token when the one in use is refused. If it throws or takes ten seconds, it is called again. */
  refreshToken?: (() => string | Promise<string>) | undefined;
  /** Whether to use the other nodes that these name, too. It does unless told not to. */
  discover?: boolean;
  /** Whether to ask a node to compress its updates. It does unless told not to. */
  compress?: boolean;
  /**
   * Whether to ask for the world's time with each update, which `clock.updatedAt` gives. Turn it on to
   * interpolate. It is off because it takes 2 to 4 bytes of each update: see journal/decisions/world-clock.md.
   */
  timestamps?: boolean;
  /** The default export of the bindings' `predicted.js`. Each table's `predicted` then shows a call's effects at once. */
  predict?: PredictedReducers | undefined;
  /** Live queries that `connect` loads before it resolves, which takes a round trip less than subscribing afterwards. */
  view?: { toString(): string }[] | undefined;
  /**
   * Is called whenever a node has no room for the player, with how soon the client will ask again.
   * `connect` then goes on for as long as the nodes keep saying so.
   */
  onWaiting?: ((reason: RepriseError, retryInMs: number) => void) | undefined;
  patience?: Partial<Patience>;
  /** For where there is no global one, as before Node 22: pass the `ws` package's. */
  WebSocket?: SocketClass;
}

export class Session {
  readonly calls = new Calls();
  readonly queries = new Queries();
  readonly view: View;
  readonly clock = new Clock(() => this.#watch.roundTrip);
  readonly connected = new Signal<[url: string]>();
  readonly disconnected = new Signal<[RepriseError]>();
  readonly waiting = new Signal<[reason: RepriseError, retryInMs: number]>();
  readonly closed = new Signal<[RepriseError | undefined]>();
  identity: string | undefined;
  token: string | undefined;
  /** Why the last link was left, or came to nothing. */
  lastFailure = "no node answered";
  /** The newest that a node has sent. The cache's follows it once the view is restored. */
  schema: Schema = { tables: [], reducers: [] };

  readonly #options: Options;
  readonly #Socket: SocketClass;
  readonly #nodes: Nodes;
  readonly #watch: Watch;
  readonly #search: Search;
  readonly #renewal = new Renewal();
  /** The one on which the client last said hello, unless it has left that. */
  #link: Link | undefined;
  /** How many links have had a hello. Each one's number among those is its attachment to the session. */
  #hellos = 0;
  #claim = newClaim();
  /** When a node first denied the world or the token, if none has welcomed the client since. */
  #shutOutSince: number | undefined;
  /** When it was first ready to believe them. */
  #lastRoundBegan: number | undefined;
  /** Whether the last node to accept a view spoke minor version 3. */
  #hasNewerView = false;
  /** Why the client has stopped for good, if it has. */
  #ended: RepriseError | undefined;
  #alarm: ReturnType<typeof setTimeout> | undefined;
  #isTurnDue = false;

  constructor(options: Options, cache: Cache, random: () => number = Math.random) {
    if (options.nodes.length === 0) throw new TypeError("a client needs the URL of a node");
    for (const node of options.nodes) socketUrl(node, options.world);
    this.#Socket = options.WebSocket ?? globalThis.WebSocket;
    if (!this.#Socket) throw new TypeError("there is no WebSocket here: pass one in the options");

    this.#options = options;
    this.#nodes = new Nodes(options.nodes, random);
    this.#watch = new Watch(options.patience);
    this.#search = new Search(this.#nodes, this.#watch, (node) => this.#open(node));
    this.token = options.token || undefined;
    this.view = new View(cache);
    this.wake();
  }

  get node(): string | undefined {
    return this.#link?.phase === "welcomed" ? this.#link.node.url : undefined;
  }

  /** Asks for a turn. It comes after the running code, so calls made together share a frame. */
  wake(): void {
    if (this.#isTurnDue) return;
    this.#isTurnDue = true;
    queueMicrotask(() => this.#turn());
  }

  /** Ends the session. Calls that were sent and are not yet settled become unknown. */
  close(reason?: RepriseError): void {
    if (this.#ended) return;
    if (this.#link?.phase === "welcomed") {
      // Calls that the game has just made have not had their turn.
      const calls = reason ? [] : this.calls.messages(performance.now());
      this.#link.send([...calls, encode.goodbye()]);
    }
    this.#ended = reason ?? new RepriseError("session_expired", "the client was closed");
    this.#renewal.stop();
    this.#dropLink();
    this.#search.stop();
    this.wake();
    this.closed.emit(reason);
  }

  #turn(): void {
    const now = performance.now();
    if (!this.#ended) {
      this.calls.expire(now, this.view);
      this.#sendRequests(now);
      this.calls.release(this.view);
      if (this.#link) this.#mindSilence(this.#link, now);
      this.#tendAttempts(now);
      this.#askEarly(now);
    }
    this.#isTurnDue = false;
    clearTimeout(this.#alarm);

    if (this.#ended) return this.#giveUpAll(this.#ended);
    const link = this.#link ? this.#watch.deadline : now + WORLD_AWAITED_MS;
    const search = this.#search.deadline(this.#link);
    const deadline = Math.min(link, search, this.calls.deadline, this.view.deadline);
    this.#alarm = setTimeout(() => this.wake(), Math.max(Math.ceil(deadline - now), 0));
  }

  #giveUpAll(error: RepriseError): void {
    this.calls.giveUpAll(error);
    this.calls.release(this.view);
    // A verdict must not come beside rows that do not show it, so those go first.
    if (this.calls.areHeld) this.view.abandon(error);
    this.calls.release(this.view);
    this.view.giveUpAll(error);
    this.queries.giveUpAll(error);
  }

  /** The view goes first, so that it is restored by the time that repeated calls are answered. */
  #sendRequests(now: number): void {
    if (this.#link?.phase !== "welcomed") return;
    const { view, calls, queries } = this;
    this.#link.send([...view.messages(now), ...calls.messages(now), ...queries.messages()]);
  }

  /** The view is asked for behind the hello, which saves a round trip. */
  #askEarly(now: number): void {
    if (this.#link?.phase !== "greeted" || this.#link.nodeId === undefined) return;
    const room = MAX_EARLY_BYTES - (this.token?.length ?? 0);
    this.#link.send(this.view.earlyMessages(this.schema, room, now));
  }

  #mindSilence(link: Link, now: number): void {
    const { view, calls, queries } = this;
    const awaitsMuch = view.isWaiting || queries.areWaiting;
    const isOwed = link.phase !== "welcomed" || awaitsMuch || calls.areWaiting;
    this.#watch.setOwed(isOwed, awaitsMuch || !view.isLive || calls.areInDoubt, now);
    this.#watch.isCutOff = link.cutOffAt !== Infinity;

    const alarm = this.#watch.poll(now);
    if (alarm === "ping") {
      link.send([this.#watch.ping(link.nodeId !== undefined, now)]);
    } else if (alarm === "leave") {
      this.#watch.beMorePatient(now);
      this.#leave(unavailable(`${link.node.url} went silent`), "silent");
      this.#nodes.endDoubt(now);
    }
  }

  #tendAttempts(now: number): void {
    if (this.#ended || this.#renewal.isAwaited) return this.#search.stop();
    const attempt = this.#search.tend(this.#link, now);
    if (attempt) this.#moveTo(attempt, now);
  }

  #open(node: Node): Link {
    const connect = () => new this.#Socket(socketUrl(node.url, this.#options.world));
    const link: Link = new Link(node, connect, {
      opened: () => {
        [link.phase, link.openedAt] = ["open", performance.now()];
        this.#nodes.reached(node);
        if (!this.#link) this.#moveTo(link, link.openedAt);
        this.wake();
      },
      progressed: () => {
        if (link === this.#link) this.#watch.heardPart(performance.now());
        this.wake();
      },
      received: (frame) =>
        link === this.#link ? this.#read(link, frame) : this.#readAttempt(link, frame),
      broke: () => {
        if (link === this.#link) return this.#leave(unavailable(link.describeFailure()), "broken");
        this.lastFailure = link.describeFailure();
        this.#search.giveUp(link, "broken", performance.now());
        this.wake();
      },
    });
    return link;
  }

  /** Gives up the link for this socket, and says hello on it. */
  #moveTo(attempt: Link, now: number): void {
    const [link, isInvited] = [this.#link, this.#search.isInvited(attempt)];
    if (link && !this.#search.hasReasonToMove(link, attempt)) this.#watch.beMorePatient(now);
    this.#search.take(attempt, now);
    if (link && isInvited) {
      this.#leave(unavailable(`moving to ${attempt.node.url}, which has more room`), "none");
    } else if (link) {
      const trouble = link.cutOffAt === Infinity ? "went silent" : "is cut off from the world";
      const reason = unavailable(`${link.node.url} ${trouble}`);
      this.#leave(reason, this.#search.heldSince(link) === undefined ? "silent" : reason);
    }
    // The game may have closed the client on hearing of that.
    if (this.#ended) return attempt.close();

    [this.#link, attempt.phase] = [attempt, "greeted"];
    this.#watch.restart(attempt.openedAt - attempt.dialledAt, now);
    this.clock.linkBegan();
    attempt.send([encode.hello(this.token, this.#claim, ++this.#hellos)]);
    this.#useMinor3(attempt);
  }

  /** Once the hello is out and the node has sent `Speaks`, in either order. */
  #useMinor3(link: Link): void {
    if (link.nodeId !== undefined) this.view.mayVouch = true;
    if (link.mayCompress && this.#options.compress !== false) link.send([encode.compress()]);
    if (link.nodeId !== undefined && this.#options.timestamps) link.send([encode.timestamps()]);
  }

  #readAttempt(attempt: Link, frame: Uint8Array): void {
    const [failure, now] = [attempt.readStanding(frame), performance.now()];
    if (failure) this.#search.giveUp(attempt, failure, now);
    if (failure instanceof RepriseError) this.#refused(failure, now);
    this.wake();
  }

  /** Tells the game if a refusal at the door means a wait outside. */
  #refused(reason: RepriseError, now: number): void {
    this.lastFailure = reason.message;
    if (reason.code !== "overloaded" || this.#link) return;
    this.waiting.emit(reason, Math.max((this.#search.nextNode()?.[1] ?? now) - now, 0));
  }

  #read(link: Link, frame: Uint8Array): void {
    const now = performance.now();
    this.#watch.heard(now);
    try {
      const reader = new Reader(link.decompressor.expand(frame));
      while (reader.remaining > 0 && this.#link === link) {
        this.#handle(link, readMessage(reader), now);
        this.calls.release(this.view);
      }
    } catch (error) {
      // Trying another node would hide the fault, and the cache may already be wrong.
      this.close(error instanceof RepriseError ? error : malformed(String(error)));
    }
    this.wake();
  }

  #handle(link: Link, message: NodeMessage, now: number): void {
    switch (message.kind) {
      case "welcome":
        return this.#welcomed(link, message.welcome, now);
      case "update":
        return this.view.update(message.position, message.delta);
      case "reply":
        return this.calls.answered(message.sequence, message.answer, now);
      case "subscribed":
        return this.#subscribed(link, message.request, message.result, now);
      case "sampled":
        return this.view.sampled(message.query, message.position, message.pieces);
      case "spoilt":
        this.view.spoilt.named = message.query;
        return;
      case "takesHashes":
        this.view.mayVouch = true;
        return;
      case "speaks":
        link.introduced(message);
        return this.#useMinor3(link);
      case "kept":
        this.view.kept = message.kept;
        return;
      case "rows":
        return this.queries.answered(message.request, message.result);
      case "cutOff":
        link.cutOffAt = message.isCutOff ? Math.min(link.cutOffAt, now) : Infinity;
        return;
      case "probed":
        this.clock.probed(message.time, now);
        return this.#watch.probed(message.number, now);
      case "time":
        return this.clock.stepped(message.stepMs, now);
      case "closing":
        return this.#turnedAway(link, message.error, now);
      case "upgraded":
        if (changesAReducer(this.schema, message.upgrade.schema)) {
          link.send([encode.adopted(message.upgrade.position)]);
        }
        this.schema = message.upgrade.schema;
        return this.view.upgraded(message.upgrade, now);
      case "nodes":
        return this.#toldOfNodes(link, message.urls, now);
    }
  }

  /** An older node may not know a query that a newer one has accepted, so its refusal is not the last word at first. */
  #subscribed(link: Link, request: number, answer: Swap | RepriseError, now: number): void {
    const isNewer = link.nodeId !== undefined;
    const hasTime = !this.view.isLive && now < this.view.refusedSince + REFUSED_BEFORE_LOSING_MS;
    let result = answer;
    if (!(answer instanceof RepriseError)) {
      this.#hasNewerView = isNewer;
    } else if (this.#hasNewerView && !isNewer && hasTime && answer.code === "bad_query") {
      const message = `this node may be too old for the view: ${answer.message}`;
      result = new RepriseError("unavailable", message, OLDER_NODE_PAUSE_MS);
    }
    this.view.subscribed(request, result, now);
    if (result instanceof RepriseError) this.#mindRefusal(result, now);
  }

  /**
   * A view that cannot be restored must not keep the game waiting without a word, nor keep rows that
   * are overdue to be replaced.
   */
  #mindRefusal(error: RepriseError, now: number): void {
    const { refusedSince, refusedHereSince, isSetAside } = this.view;
    if (this.view.isLive && this.view.needsReload) return this.#leave(error);
    // A query that is refused for good says nothing of the node's room.
    if (refusedHereSince === Infinity || !error.isTransient) return;
    // A node gets as long as all before it had, since a row may spoil a view on every one.
    const stay = Math.max(refusedHereSince - refusedSince, REFUSED_BEFORE_MOVING_MS);
    const doesHarm = this.calls.areHeld || this.view.needsReload;
    if (doesHarm && !isSetAside && now >= refusedSince + REFUSED_BEFORE_LOSING_MS) {
      this.view.setAside(error);
    } else if (this.#nodes.count > 1 && now >= refusedHereSince + stay) {
      this.#leave(error);
    }
  }

  #toldOfNodes(link: Link, urls: string[], now: number): void {
    if (this.#options.discover !== false) this.#nodes.learn(urls);
    const node = this.#nodes.invitedBy(urls);
    if (link.phase === "welcomed" && node && node.url !== link.node.url)
      this.#search.invite(node, now);
  }

  #welcomed(link: Link, welcome: Welcome, now: number): void {
    if (link.phase !== "greeted") throw malformed("a welcome came out of turn");
    this.schema = welcome.schema;
    if (this.view.hasResumedInVain(welcome.schema)) return void this.#dropLink();
    this.view.welcomed(welcome.schema, welcome.position, now);
    link.phase = "welcomed";
    // An older node sends no times.
    if (link.nodeId === undefined) this.clock.updatedAt = undefined;
    this.#nodes.welcomed(link.node, welcome.nodes);
    if ("nonce" in this.#claim) for (const part of [this.calls, this.clock]) part.sessionBegan();
    this.#claim = { session: welcome.session };
    this.identity = welcome.identity;
    this.#shutOutSince = this.#lastRoundBegan = undefined;
    this.#renewal.welcomed();
    this.token = welcome.token ?? this.token;
    if (this.#options.discover !== false) this.#nodes.learn(welcome.nodes);
    this.#search.closeAll();
    this.connected.emit(link.node.url);
  }

  #turnedAway(link: Link, error: RepriseError, now: number): void {
    const { refreshToken } = this.#options;
    this.#leave(error);
    if (link.phase !== "welcomed") this.#refused(error, now);
    if (error.code === "session_expired") {
      this.#claim = newClaim();
      this.view.sessionExpired();
      this.calls.giveUpSent(error);
    } else if (error.code === "unknown_world") {
      // One node may not have heard of a world that the others serve.
      this.#believe(error, false, now);
    } else if (error.code === "unauthenticated" && refreshToken && this.#renewal.refused()) {
      this.#renewal.ask(refreshToken, (token) => {
        this.token = token || this.token;
        this.wake();
      });
    } else if (error.code === "unauthenticated") {
      // One node's calendar may be wrong, and so take every pass for expired.
      this.#believe(error, this.#nodes.denied(link.node), now);
    } else if (!error.isTransient) {
      this.close(error);
    }
  }

  /**
   * Ends the client once every node has been tried. One that has been welcomed first waits for a
   * long time, unless the nodes' word is sure.
   */
  #believe(error: RepriseError, isSure: boolean, now: number): void {
    const since = (this.#shutOutSince ??= now);
    const hasWaited = this.identity === undefined || now - since >= WORLD_AWAITED_MS;
    if (!isSure && !hasWaited) return;
    // The last round of the nodes may be long, if some are silent. Earlier ones say nothing of now.
    this.#lastRoundBegan ??= now;
    if (this.#nodes.haveAllFailed(this.#lastRoundBegan)) this.close(error);
  }

  #leave(reason: RepriseError, failure: Failure | "none" = reason): void {
    const [link, now] = [this.#dropLink(), performance.now()];
    this.lastFailure = reason.message;
    this.#nodes.beginSearch(now);
    if (link && failure !== "none") this.#nodes.failed(link.node, failure, now);
    this.wake();
    if (link?.phase === "welcomed") this.disconnected.emit(reason);
  }

  #dropLink(): Link | undefined {
    const link = this.#link;
    this.#link = undefined;
    link?.close();
    for (const part of [this.view, this.calls, this.queries]) part.linkLost();
    return link;
  }
}

/** Two clients of a player that drew one nonce would share a session, and a game may seed `Math.random`. */
function newClaim(): Claim {
  const [drawn] = globalThis.crypto?.getRandomValues(new BigUint64Array(1)) ?? [];
  if (drawn !== undefined) return { nonce: drawn };

  // Node 18 has no global `crypto`. Whatever the seed, the nanoseconds tell two draws apart.
  const [started, since] = [performance.timeOrigin * 1e3, performance.now() * 1e6];
  const time = BigInt(Math.round(started)) * 1000n + BigInt(Math.round(since));
  return { nonce: BigInt.asUintN(64, time + BigInt(Math.floor(Math.random() * 2 ** 53))) };
}

function unavailable(message: string): RepriseError {
  return new RepriseError("unavailable", message);
}
