// A player's connection to a world, as the game uses it. Generated bindings extend this class.

import { Cache } from "./cache.js";
import type { WorldClock } from "./clock.js";
import { CallError, RepriseError, type Verdict } from "./errors.js";
import { CONNECT_TIMEOUT_MS } from "./limits.js";
import { type PredictionReport, Predictor } from "./prediction/predictor.js";
import { Query, type Sampled } from "./query.js";
import { outdated, type RowSet } from "./rows.js";
import { type Options, Session } from "./session/session.js";
import type { Update } from "./session/view.js";
import type { Unsubscribe } from "./signal.js";
import { Events, type LiveResult, Table } from "./tables.js";
import { Reader, Writer } from "./wire/bytes.js";
import { canCall, narrower, parse } from "./wire/evolution.js";
import type { Freshness, Rows } from "./wire/messages.js";
import { isUnit, type ReducerSchema, type Schema, signature, signedName } from "./wire/schema.js";
import { type Fields, isSame, pack, unpack, unpackFields } from "./wire/values.js";

export interface CallOptions {
  /** When to stop trying. Without it, the client tries until it knows. */
  timeoutMs?: number;
}

/** Runs a reducer once, after this client's earlier calls. */
export interface Reducer<Arguments, Value> {
  /** Resolves once the call's effects are in the cache, or rejects with a `CallError`. */
  (values: Arguments, options?: CallOptions): Promise<Value>;
  /** The same, but never rejects. */
  attempt(values: Arguments, options?: CallOptions): Promise<Verdict<Value>>;
}

/** A typed query, a whole table, or SQL. */
export type LiveQuery = Pick<Query<unknown>, "table" | "toString"> | string;

/**
 * It keeps a local copy of the rows that the player watches, runs each call at most once, and moves
 * to another node when its own fails, without the game having to notice.
 */
export class Client {
  readonly #cache = new Cache();
  readonly #session: Session;
  readonly #predictor: Predictor | undefined;

  /** Connects to a world, and resolves once a node has welcomed the client. */
  static connect<Kind extends Client>(
    this: new (options: Options) => Kind,
    options: Options,
  ): Promise<Kind> {
    return new Promise((resolve, reject) => {
      const client = new this(options);
      const { view, onWaiting } = options;
      const giveUp = () => {
        const message = `\`${options.world}\` is not served at ${options.nodes.join(", ")}: ${client.#session.lastFailure}`;
        client.#session.close(new RepriseError("unavailable", message));
      };
      let timeout: ReturnType<typeof setTimeout> | undefined = setTimeout(
        giveUp,
        CONNECT_TIMEOUT_MS,
      );
      const loaded = client.#predictor?.loaded;
      const enter = () => (loaded ? loaded.then(() => resolve(client), reject) : resolve(client));
      const stopTiming = () => (timeout = void clearTimeout(timeout));
      if (view?.length) {
        client
          .setView(view.map(String))
          .then(enter, (error: RepriseError) => client.#session.close(error));
      }
      client.onWaiting((reason, retryInMs) => {
        if (onWaiting && timeout !== undefined) {
          clearTimeout(timeout);
          timeout = setTimeout(giveUp, retryInMs + CONNECT_TIMEOUT_MS);
        }
        onWaiting?.(reason, retryInMs);
      });
      client.onConnected(() => {
        stopTiming();
        if (!view?.length) enter();
      });
      client.onClosed((reason) => {
        stopTiming();
        reject(reason);
      });
    });
  }

  /** Use `connect`. */
  constructor(options: Options) {
    const { predict } = options;
    Predictor.check(predict);
    this.#session = new Session(options, this.#cache);
    this.#predictor = predict && new Predictor(predict, this.#cache, this.#session);
    this.#predictor?.loaded.catch((error: RepriseError) => this.#session.close(error));
  }

  /** Who the client is, as 32 hexadecimal digits. */
  get identity(): string {
    return this.#session.identity ?? "";
  }

  /** The token that signs in as the same player again. */
  get token(): string {
    return this.#session.token ?? "";
  }

  /** The URL of the node that the client is connected to, if it is. */
  get node(): string | undefined {
    return this.#session.node;
  }

  /** Where the view stands. It goes down only if the cluster has been founded again. */
  get position(): number {
    return this.#session.view.position;
  }

  /** Whether a node is keeping the view up to date. */
  get isLive(): boolean {
    return this.#session.view.isLive;
  }

  /** The round trip to the node, and the world's clock as far as the client can tell. */
  get clock(): WorldClock {
    return this.#session.clock;
  }

  /** How many calls have been predicted, and why the others were not, if the option `predict` was given. */
  get prediction(): PredictionReport | undefined {
    return this.#predictor?.report;
  }

  /** The world's tables and reducers as they are now, which may be more than the bindings know. */
  get schema(): Schema {
    return this.#session.schema;
  }

  /** Adds live queries to the view. When this is done, their rows are in the cache. */
  subscribe(...queries: LiveQuery[]): Promise<void> {
    return this.#changeView(queries, () => true, true);
  }

  unsubscribe(...queries: LiveQuery[]): Promise<void> {
    const unwanted = new Set(queries.map(String));
    return this.#changeView([], (sql) => !unwanted.has(sql));
  }

  /** Makes these the whole view, in one step. Those that are in it already are not loaded again. */
  setView(queries: LiveQuery[]): Promise<void> {
    return this.#changeView(queries, () => false);
  }

  #changeView(add: LiveQuery[], keeps: (sql: string) => boolean, needsLost = false): Promise<void> {
    this.#session.wake();
    return this.#session.view.change(add.map(String), keeps, needsLost);
  }

  /** Runs a query once. It sees every write that was acknowledged before, unless it is `local`. */
  query<Row>(query: Query<Row>, freshness?: Freshness): Promise<Row[]> {
    return Query.fetch(query, async (sql) => {
      const found = await this.#ask(sql, freshness);
      const table = this.#cache.table(query.table);
      const narrow = table.checkFit(found.columns);
      table.checkConversion(this.schema);
      this.#cache.checkQuery(sql, this.schema);
      if (narrow) found.rows.forEach(narrow);
      return found;
    });
  }

  /** The same for any `SELECT`. */
  async sql(sql: string, freshness?: Freshness): Promise<Rows> {
    const found = await this.#ask(sql, freshness);
    this.#cache.checkQuery(sql, this.schema, true);
    return found;
  }

  #ask(sql: string, freshness: Freshness = "latest"): Promise<Rows> {
    this.#session.wake();
    return this.#session.queries.add(sql, freshness);
  }

  /** A table by name, for a program without bindings. */
  table(name: string): Table {
    return new Table(this.#cache.table(name));
  }

  /**
   * The rows of one live query, by its text. Only here are those of a query that names columns or
   * totals. They are there while the query is in the view. What this returns is kept, with its
   * callbacks, for as long as the client.
   */
  result<Row = Fields>(sql: string | Sampled<Row>): LiveResult<Row> {
    return new Table<Row>(this.#cache.result(String(sql)));
  }

  /** A stream of events by name, for a program without bindings. */
  eventsOf(name: string): Events {
    return new Events(this.#cache.table(name));
  }

  /** A reducer by name. Bindings also say what they expect it to take and return. */
  reducer<Arguments = Fields, Value = unknown>(
    name: string,
    expected?: string,
  ): Reducer<Arguments, Value> {
    const attempt = (values: Arguments, options?: CallOptions) =>
      this.#call(name, expected, values, options) as Promise<Verdict<Value>>;
    const call = async (values: Arguments, options?: CallOptions) => {
      const verdict = await attempt(values, options);
      if (verdict.outcome !== "committed") throw new CallError(verdict.outcome, verdict.error);
      return verdict.value;
    };
    return Object.assign(call, { attempt });
  }

  async #call(
    name: string,
    expected: string | undefined,
    values: unknown,
    { timeoutMs = Infinity }: CallOptions = {},
  ): Promise<Verdict<unknown>> {
    const reducer = this.#findReducer(name, expected);
    if (reducer instanceof RepriseError) return { outcome: "refused", error: reducer };
    const packed = packArguments(reducer, values);
    if (packed instanceof RepriseError) return { outcome: "refused", error: packed };

    let form = { schema: this.schema, reducer, packed };
    const repack = (isInDoubt: boolean) => {
      if (form.schema === this.schema) return { reducer: name, packed: form.packed };
      const now = this.#findReducer(name, signature(form.reducer));
      if (now instanceof RepriseError) return now;
      // A call in doubt may have run already, so any attempt must give its result in the same form.
      if (isInDoubt && !isSame(now.returns, form.reducer.returns)) {
        return { reducer: signedName(form.reducer), packed: form.packed };
      }
      const given = unpackFields(new Reader(form.packed), form.reducer.parameters);
      const repacked = packArguments(now, given);
      if (repacked instanceof RepriseError) return repacked;
      form = { schema: this.schema, reducer: now, packed: repacked };
      return { reducer: name, packed: repacked };
    };
    const deadline = performance.now() + timeoutMs;
    const verdict = await new Promise<Verdict<Uint8Array>>((resolve) => {
      let [isSettled, retract]: [boolean, (() => void) | undefined] = [false, undefined];
      const settle = (verdict: Verdict<Uint8Array>) => {
        isSettled = true;
        retract?.();
        resolve(verdict);
      };
      this.#session.calls.add({ reducer: name, packed, deadline, repack, settle });
      this.#session.wake();
      // Predicting runs the game's callbacks, and a call that they make comes after this one.
      if (!isSettled) this.#predictor?.begin(reducer, packed, (it) => (retract = it));
    });
    if (verdict.outcome !== "committed") return verdict;
    try {
      const read = readResult(form.reducer, verdict.value, expected);
      if (read) return { ...verdict, value: read.value };
    } catch (overflow) {
      if (!(overflow instanceof RepriseError)) throw overflow;
      const error = new RepriseError(overflow.code, `the call committed, but ${overflow.message}`);
      this.#session.close(error);
      return { outcome: "unknown", error };
    }
    const error = new RepriseError("outdated_client", "its result is of another type");
    return { outcome: "unknown", error };
  }

  #findReducer(name: string, expected: string | undefined): ReducerSchema | RepriseError {
    const reducer = this.schema.reducers.find((it) => it.name === name);
    const found = reducer ? signature(reducer) : "gone";
    if (expected !== undefined && found !== expected && !(reducer && canCall(expected, reducer))) {
      return outdated(name, expected, found);
    }
    return reducer ?? new RepriseError("unknown_reducer", `there is no reducer \`${name}\``);
  }

  /** For `useWorld`: keeps back later calls, until what this returns is called. Given a reason, that refuses them. */
  holdCalls(): (refusal?: string) => void {
    const release = this.#session.calls.hold();
    return (refusal) => {
      release(refusal);
      this.#session.wake();
    };
  }

  /** For bindings: a table's rows, the type that each of its columns must have, and its key. */
  protected bind(name: string, columns: Record<string, string>, key?: string[]): RowSet {
    return Object.assign(this.#cache.table(name), { expected: columns, expectedKey: key });
  }

  /** A node has welcomed the client again. */
  onConnected(callback: (url: string) => void): Unsubscribe {
    return this.#session.connected.add(callback);
  }

  /** The node was lost, and the client is looking for another. */
  onDisconnected(callback: (reason: RepriseError) => void): Unsubscribe {
    return this.#session.disconnected.add(callback);
  }

  /** A node has no room for the player just now. The client will ask again by itself. */
  onWaiting(callback: (reason: RepriseError, retryInMs: number) => void): Unsubscribe {
    return this.#session.waiting.add(callback);
  }

  /** The view has moved, and every row's callback has been called. */
  onUpdate(callback: (update: Update) => void): Unsubscribe {
    return this.#session.view.updated.add(callback);
  }

  /** Predicted rows have changed, and every one's callback has been called. Without `predict`, it is `onUpdate`. */
  onPrediction(callback: () => void): Unsubscribe {
    return this.#predictor?.changed.add(callback) ?? this.onUpdate(() => callback());
  }

  /**
   * The view could not be restored, as when a publish has dropped its table. It is now empty.
   * If the reason is transient and the client goes on, it comes back once a node can load it.
   */
  onViewLost(callback: (reason: RepriseError) => void): Unsubscribe {
    return this.#session.view.lost.add(callback);
  }

  /**
   * The view has been restored without a query that the rows do not allow for, such as a sum that
   * does not fit. If the reason is transient, the query comes back once a node can load it.
   */
  onQueryLost(callback: (sql: string, reason: RepriseError) => void): Unsubscribe {
    return this.#session.view.spoilt.lost.add(callback);
  }

  /** The client has stopped for good: because it was asked to, or for this reason. */
  onClosed(callback: (reason: RepriseError | undefined) => void): Unsubscribe {
    return this.#session.closed.add(callback);
  }

  /** Says goodbye, so that the player leaves the world at once. */
  close(): void {
    this.#session.close();
  }
}

/** There is none if the bytes are of another type. It throws if a number does not fit the bindings. */
function readResult(
  { name, returns }: ReducerSchema,
  packed: Uint8Array,
  expected: string | undefined,
): { value: unknown } | undefined {
  const reader = new Reader(packed);
  const known = isUnit(returns) ? undefined : expected?.split(" -> ")[1];
  const narrow = known === undefined ? undefined : narrower(parse(known), returns, name);
  let value: unknown;
  try {
    value = unpack(reader, returns);
  } catch {
    return undefined;
  }
  if (reader.remaining > 0) return undefined;
  return { value: isUnit(returns) ? undefined : narrow ? narrow(value) : value };
}

function packArguments(reducer: ReducerSchema, values: unknown): Uint8Array | RepriseError {
  const writer = new Writer();
  try {
    // A reducer that has only optional parameters may be called with nothing.
    pack(writer, { kind: "struct", fields: reducer.parameters }, values ?? {}, reducer.name);
  } catch (error) {
    if (error instanceof RepriseError) return error;
    throw error;
  }
  return writer.finish();
}
