// The view: which live queries the client has, changing them, and restoring them on a new link.
//
// One change is out at a time, and the client's queries change only when it is answered. So
// whenever a link breaks, the cache holds exactly `queries` at exactly `position`, which is what
// the next node is asked to carry on from, unless the view has been set aside.

import type { Added, Cache } from "../cache.js";
import { malformed, pauseAfter, RepriseError } from "../errors.js";
import {
  MAX_FRAME_BYTES,
  MAX_QUEUED_REQUESTS,
  MAX_REFRESH_ATTEMPTS,
  REFRESH_DELAY_MS,
  REFUSED_BEFORE_CHANGING_MS,
  REFUSED_BEFORE_MOVING_MS,
} from "../limits.js";
import { Signal } from "../signal.js";
import { encode, type Kept, type Subscribe, type Swap, type Upgrade } from "../wire/messages.js";
import type { Schema } from "../wire/schema.js";
import { isSame } from "../wire/values.js";
import { checkSql } from "./queries.js";
import { Spoilt } from "./spoilt.js";

/** A change to the set of live queries, made wholly or not at all. A query is known by its text. */
interface Change {
  add: string[];
  /** Which of the others stay. */
  keeps(sql: string): boolean;
  /** Whether it fails unless those of `add` that have been lost can be loaded again at once. */
  needsLost: boolean;
  resolve(): void;
  reject(error: unknown): void;
}

type State =
  | { name: "adrift" | "live" }
  /** The link's node does not have the view yet. */
  | { name: "restoring"; schema: Schema; welcomedAt: number; askAt: number };

/** For a query's number, its length and its hash. */
const QUERY_FRAMING_BYTES = 24;

/** The view has moved, and every row's callback has been called. */
export interface Update {
  position: number;
  /** The view had to be reloaded. Its rows are right, but events since the last update are lost. */
  missedEvents: boolean;
}

export class View {
  position = 0;
  /** Since when its restoration has been refused, and since when on this link. */
  refusedSince = Infinity;
  refusedHereSince = Infinity;
  /** The cache has been emptied, and the queries are still to be restored. */
  isSetAside = false;
  /** Whether the link's node takes hashes in place of sending rows again. */
  mayVouch = false;
  /** What that node has said of the swap that comes next. */
  kept: Kept | undefined;
  readonly updated = new Signal<[Update]>();
  readonly lost = new Signal<[RepriseError]>();
  readonly spoilt = new Spoilt();
  readonly #cache: Cache;
  readonly #queries = new Map<number, string>();
  readonly #changes: Change[] = [];
  #state: State = { name: "adrift" };
  #inFlight: Subscribe | undefined;
  /** Retries of spoilt queries that have followed it without waiting. */
  #following: Subscribe[] = [];
  #requests = 0;
  #refusedAt = 0;
  /** Times that the node has dropped the view, and is waiting to hear that the client knows. */
  #notesOwed = 0;
  /** Whether the restoration that is on its way also makes the next change. */
  #isChanging = false;
  /** The rows are from a session that has expired, and so perhaps from another world of this name. */
  #isStale = false;
  /**
   * Resumed rows came from another copy, which may have ended before it was found wrong. So they are
   * loaded again then, in one swap that misses no event.
   */
  #refreshAt = Infinity;
  #refreshRequest = 0;
  #refreshAttempts = 0;
  /** The queries that the present attempt has yet to replace, the last part first. The whole may be too much for one swap. */
  #refreshParts: number[][] = [];
  #retryRequest = 0;
  readonly #refreshDelay = REFRESH_DELAY_MS * (1 + Math.random());

  constructor(cache: Cache) {
    this.#cache = cache;
  }

  change(add: string[], keeps: Change["keeps"], needsLost: boolean): Promise<void> {
    return new Promise((resolve, reject) => {
      add.forEach(checkSql);
      if (this.#changes.length >= MAX_QUEUED_REQUESTS) {
        throw new RepriseError("overloaded", "this client has too many changes of view waiting");
      }
      this.#changes.push({ add, keeps, needsLost, resolve, reject });
    });
  }

  get isLive(): boolean {
    return this.#state.name === "live";
  }

  /** Whether the node owes an answer. */
  get isWaiting(): boolean {
    return this.#inFlight !== undefined;
  }

  /** A node holds both views during a refresh, and may never have room for that. */
  get needsReload(): boolean {
    return this.#refreshAttempts >= MAX_REFRESH_ATTEMPTS && this.#refreshParts.length === 0;
  }

  get deadline(): number {
    if (this.#inFlight) return Infinity;
    if (this.#state.name === "restoring") return this.#state.askAt;
    return this.isLive ? Math.min(this.#refreshAt, this.spoilt.deadline) : Infinity;
  }

  welcomed(schema: Schema, position: number, now: number): void {
    this.#checkRising(position);
    this.#state = { name: "restoring", schema, welcomedAt: position, askAt: now };
    if (this.#queries.size === 0) {
      this.#goLive();
      this.#moveTo(position);
    }
  }

  /** A publish has changed the schema. The view carries on, or is loaded again as on a new link. */
  upgraded({ position, schema, kept }: Upgrade, now: number): void {
    if (!kept) {
      this.#notesOwed++;
      [this.#inFlight, this.#following, this.#refreshParts] = [undefined, [], []];
      this.welcomed(schema, position, now);
    } else if (this.#state.name === "restoring") {
      this.#state = { ...this.#state, schema, welcomedAt: position };
    } else {
      this.#checkRising(position);
      this.#cache.carryOver(schema, kept);
      this.#arrive(position, false);
    }
  }

  /** No position that the client has seen need mean anything to the next session. */
  sessionExpired(): void {
    this.#isStale = true;
  }

  linkLost(): void {
    this.#notesOwed = 0;
    this.mayVouch = false;
    this.kept = undefined;
    this.spoilt.named = undefined;
    this.refusedHereSince = Infinity;
    this.#state = { name: "adrift" };
    [this.#inFlight, this.#following, this.#refreshParts] = [undefined, [], []];
  }

  *messages(now: number): Generator<Uint8Array> {
    for (; this.#notesOwed > 0; this.#notesOwed--) yield encode.noted();
    if (this.#inFlight) return;
    const state = this.#state;
    if (state.name === "live") {
      this.#inFlight = this.#refresh(now) ?? this.#retrySpoilt(now) ?? this.#nextChange();
    }
    if (state.name === "restoring" && state.askAt <= now) {
      this.#inFlight = this.#restoration(this.#mayResume(state.schema), now);
    }
    if (this.#inFlight) yield this.#encode(this.#inFlight);
    for (const asked of this.#following) yield this.#encode(asked);
  }

  /** What to ask for before the welcome, if it takes no more than `room`. The schema is the last that a node sent. */
  *earlyMessages(schema: Schema, room: number, now: number): Generator<Uint8Array> {
    if (this.#inFlight) return;
    const texts = [...this.#queries.values(), ...(this.#changes[0]?.add ?? [])];
    const size = (sql: string) => new TextEncoder().encode(sql).length + QUERY_FRAMING_BYTES;
    if (texts.reduce((sum, sql) => sum + size(sql), 0) > room) return;
    if (this.#queries.size === 0) this.#inFlight = this.#nextChange();
    else this.#inFlight = this.#restoration(this.#mayResume(schema), now);
    if (this.#inFlight) yield this.#encode(this.#inFlight);
  }

  /** Whether it has asked to carry on from rows that turn out to be of another schema. */
  hasResumedInVain(schema: Schema): boolean {
    return this.#inFlight?.resumeFrom !== undefined && !this.#mayResume(schema);
  }

  #mayResume(schema: Schema): boolean {
    const hasRows = !this.#isStale && !this.isSetAside && !this.needsReload;
    return hasRows && isSame(schema, this.#cache.schema);
  }

  /** Vouches for the rows that the cache has, unless the view nearly fills a frame without that. */
  #encode(asked: Subscribe): Uint8Array {
    const plain = encode.subscribe(asked);
    const hasRows = asked.request === this.#refreshRequest || asked.resumeFrom !== undefined;
    if (!hasRows || !this.mayVouch || plain.length > MAX_FRAME_BYTES / 2) return plain;
    const seed = Math.floor(Math.random() * 2 ** 32);
    const hashes = asked.add.map(([query]) => this.#cache.hash(query, seed));
    return encode.subscribe(asked, { seed, hashes });
  }

  /** The queries whose rows are replaced by the swap that has come. */
  #takeReplaced(): number[] {
    const kept = new Set(this.kept?.queries);
    this.kept = undefined;
    return [...this.#queries.keys()].filter((query) => !kept.has(query));
  }

  /** If the view keeps being refused, this asks for what the next change would make of it. */
  #restoration(mayResume: boolean, now: number): Subscribe {
    const isStuck = now >= this.refusedSince + REFUSED_BEFORE_CHANGING_MS;
    const change = isStuck ? this.#nextChange() : undefined;
    this.#isChanging = change !== undefined;
    const kept = [...this.#queries].filter(
      ([query]) => !change?.remove.includes(query) && !this.spoilt.omitted.has(query),
    );
    const add = [...(change?.add ?? []), ...kept];
    const resumeFrom = mayResume && !change ? this.position : undefined;
    return { request: ++this.#requests, add, remove: [], resumeFrom };
  }

  /** If it is refused, or its link breaks, it is due again after the same delay. */
  #refresh(now: number): Subscribe | undefined {
    if (this.#queries.size === 0) this.#loaded();
    if (this.#refreshParts.length === 0 && now >= this.#refreshAt) {
      this.#refreshAt = now + this.#refreshDelay;
      this.#refreshAttempts++;
      this.#refreshParts.push([...this.#queries.keys()].sort((a, b) => a - b));
    }
    const remove = this.#refreshParts[this.#refreshParts.length - 1];
    if (!remove) return undefined;
    const request = (this.#refreshRequest = ++this.#requests);
    const add = [...this.#queries].filter(([query]) => remove.includes(query));
    return { request, add, remove, resumeFrom: undefined };
  }

  #retrySpoilt(now: number): Subscribe | undefined {
    if (now < this.spoilt.deadline) return undefined;
    let free = 0;
    const numbered = (sql: string): [number, string] => {
      while (this.#queries.has(free)) free++;
      return [free++, sql];
    };
    const request = (this.#retryRequest = ++this.#requests);
    const due = this.spoilt.attempt(now);
    this.#following = due.map((it) => ({ request, add: it.map(numbered), remove: [] }));
    return this.#following.shift();
  }

  /** No row that was resumed is left. */
  #loaded(): void {
    this.#refreshAt = Infinity;
    this.#refreshAttempts = 0;
  }

  #nextChange(): Subscribe | undefined {
    for (let change; (change = this.#changes[0]); this.#changes.shift()) {
      const subscribe = this.#plan(change);
      // The whole view must fit in the one message that restores it.
      const waiting = this.spoilt.waiting.map((sql): [number, string] => [2 ** 16, sql]);
      const whole = {
        ...subscribe,
        add: [...this.#queries, ...waiting, ...subscribe.add],
        resumeFrom: 2 ** 53,
      };
      if (encode.subscribe(whole).length <= MAX_FRAME_BYTES) return subscribe;
      change.reject(new RepriseError("too_large", "the view's queries are too long in all"));
    }
    return undefined;
  }

  /** Works out what a change adds and removes. Low numbers take less room in every delta. */
  #plan(change: Change): Subscribe {
    const wanted = new Set(change.add);
    if (!change.needsLost) for (const sql of this.spoilt.waiting) wanted.delete(sql);
    const subscribe: Subscribe = { request: ++this.#requests, add: [], remove: [] };
    for (const [query, sql] of this.#queries) {
      if (!wanted.delete(sql) && !change.keeps(sql)) subscribe.remove.push(query);
    }
    let free = 0;
    for (const sql of wanted) {
      while (this.#queries.has(free)) free++;
      subscribe.add.push([free++, sql]);
    }
    return subscribe;
  }

  update(position: number, delta: Uint8Array): void {
    // Until it is restored, the view that the node is updating is an empty one.
    if (!this.isLive) return;
    this.#checkRising(position);
    this.#cache.update([], [], delta);
    this.#arrive(position, false);
  }

  sampled(query: number, position: number, pieces: Uint8Array): void {
    if (!this.isLive) return;
    this.#cache.resample(query, position, pieces);
    this.#arrive(this.position, false);
  }

  /** Whether the view shows what a call that has been answered did at this position. */
  reach(position: number): boolean {
    // A node sends what a call changed before its reply, so the view had nothing to change.
    if (this.isLive) this.position = Math.max(this.position, position);
    return this.isLive || (!this.#isStale && !this.isSetAside && position <= this.position);
  }

  subscribed(request: number, result: Swap | RepriseError, now: number): void {
    const [asked, state] = [this.#inFlight, this.#state];
    if (asked?.request !== request) throw malformed("a change of view was answered out of turn");
    const named = this.spoilt.named;
    const culprit = named === undefined ? undefined : this.#queries.get(named);
    [this.#inFlight, this.spoilt.named] = [this.#following.shift(), undefined];

    if (request === this.#refreshRequest) this.#finishRefresh(asked, result, named);
    else if (request === this.#retryRequest) this.#finishRetry(asked, result, named, now);
    else if (state.name !== "restoring") this.#finishChange(asked, result);
    else if (!(result instanceof RepriseError)) this.#restore(asked, result, now);
    else if (named !== undefined && culprit) this.spoilt.omitted.set(named, [culprit, result]);
    else if (!result.isTransient && !this.#isChanging) this.abandon(result);
    else {
      state.askAt = now + Math.min(pauseAfter(result), REFUSED_BEFORE_MOVING_MS);
      // An outage between two refusals counts for no more than the longest pause.
      const outage = Math.max(now - this.#refusedAt - REFUSED_BEFORE_MOVING_MS, 0);
      this.refusedSince = Math.min(this.refusedSince + outage, now);
      this.#refusedAt = now;
      this.refusedHereSince = Math.min(this.refusedHereSince, now);
      if (this.#isChanging) this.#changes.shift()?.reject(result);
    }
  }

  #finishChange(asked: Subscribe, result: Swap | RepriseError): void {
    if (result instanceof RepriseError) return this.#changes.shift()?.reject(result);
    this.#swap(asked.remove, asked.add, result);
    this.#changeMade();
    this.#arrive(result.position, false);
  }

  #changeMade(): void {
    const change = this.#changes.shift();
    const stays = (sql: string) =>
      !change || (change.add.includes(sql) ? !change.needsLost : change.keeps(sql));
    this.spoilt.waiting = this.spoilt.waiting.filter(stays);
    change?.resolve();
  }

  #finishRetry(
    asked: Subscribe,
    result: Swap | RepriseError,
    named: number | undefined,
    now: number,
  ): void {
    if (result instanceof RepriseError) {
      const isFinal = named === undefined && !result.isTransient;
      return this.spoilt.refused(asked.add.length, result, isFinal, now);
    }
    this.spoilt.returned(asked.add.length, now);
    this.#swap([], asked.add, result);
    this.#arrive(result.position, true);
  }

  #finishRefresh(asked: Subscribe, result: Swap | RepriseError, named: number | undefined): void {
    const part = this.#refreshParts.pop() ?? [];
    if (result instanceof RepriseError) {
      // A node names a query when the rows are to blame, and then each half may do by itself.
      if (named === undefined || part.length < 2) this.#refreshParts = [];
      else this.#refreshParts.push(part.splice(part.length >> 1), part);
      return;
    }
    if (this.#refreshParts.length === 0) this.#loaded();
    const replaced = this.#takeReplaced().filter((query) => part.includes(query));
    this.#swap(replaced, asked.add, result);
    this.#arrive(result.position, false);
  }

  #restore(asked: Subscribe, swap: Swap, now: number): void {
    const isResumed = swap.resumed && asked.resumeFrom !== undefined;
    if (isResumed) this.#refreshAt = Math.min(this.#refreshAt, now + this.#refreshDelay);
    else this.#loaded();
    this.#goLive();
    const missedEvents = !isResumed && !this.kept?.hasEveryEvent;
    this.#swap(isResumed ? [...this.spoilt.omitted.keys()] : this.#takeReplaced(), asked.add, swap);
    const omitted = this.spoilt.restored(now);
    if (this.#isChanging) this.#changeMade();
    this.#arrive(swap.position, missedEvents);
    for (const [sql, reason] of omitted) this.spoilt.lost.emit(sql, reason);
  }

  /** Empties the view, which then has nothing to be restored. */
  abandon(error: RepriseError): void {
    const position = this.#empty();
    this.#goLive();
    this.#queries.clear();
    this.spoilt.clear();
    this.#arrive(position, true);
    this.lost.emit(error);
  }

  /** Empties the cache and tells the game, which may then watch less. Verdicts wait until the view is back. */
  setAside(error: RepriseError): void {
    this.isSetAside = true;
    this.#arrive(this.#empty(), true);
    this.lost.emit(error);
  }

  /** Returns where the view then stands. */
  #empty(): number {
    const state = this.#state;
    if (state.name === "restoring") this.#cache.schema = state.schema;
    this.#cache.update([...this.#queries.keys()], [], new Uint8Array());
    return state.name === "restoring" ? Math.max(state.welcomedAt, this.#floor) : this.position;
  }

  #goLive(): void {
    this.isSetAside = false;
    this.refusedSince = this.refusedHereSince = Infinity;
    if (this.#state.name === "restoring") this.#cache.schema = this.#state.schema;
    this.#state = { name: "live" };
  }

  #swap(dropped: number[], added: Subscribe["add"], { position, tables, delta }: Swap): void {
    this.#checkRising(position);
    const sources = added.map(([query, sql], place): Added => [query, tables[place] ?? -1, sql]);
    this.#cache.update(dropped, sources, delta);
    for (const query of dropped) this.#queries.delete(query);
    for (const [query, sql] of added) this.#queries.set(query, sql);
  }

  /** How much of the session's history the view is known to show. */
  get #floor(): number {
    return this.#isStale ? 0 : this.position;
  }

  #moveTo(position: number): void {
    this.position = position;
    this.#isStale = false;
  }

  #checkRising(position: number): void {
    if (position < this.#floor) throw malformed("the view's position went down");
  }

  #arrive(position: number, missedEvents: boolean): void {
    this.#moveTo(position);
    this.#cache.announce();
    this.updated.emit({ position, missedEvents });
  }

  /** Answers everything that is waiting, since the view will never move again. */
  giveUpAll(error: RepriseError): void {
    this.linkLost();
    for (const change of this.#changes.splice(0)) change.reject(error);
  }
}
