// The layer of predicted rows: what this client's unsettled calls would do to its cache.
//
// The layer follows from the cache and those calls alone, so it is made again whenever either changes, and is
// empty once they have settled. Nothing here writes to the cache, or has any say in what is sent.
//
// It is made again only between frames. A call's effects come just before its reply, and in between the call would
// be counted twice. After a change of node that gap is a round trip, for which the layer stays as it is.

import type { Cache, CacheObserver } from "../cache.js";
import { badArguments, mention } from "../errors.js";
import {
  MAX_GIVE_UP_REASONS,
  MAX_PREDICTED_CALLS,
  MAX_PREDICTION_US,
  STEPS_PER_US,
} from "../limits.js";
import { announce, type Note, type RowSet } from "../rows.js";
import type { Session } from "../session/session.js";
import { Signal } from "../signal.js";
import type { ReducerSchema, Schema, TableSchema } from "../wire/schema.js";
import { type Fields, isSame } from "../wire/values.js";
import { Coverage } from "./coverage.js";
import { LayeredTable } from "./layered-table.js";
import { Mirror } from "./mirror.js";
import { GiveUp, type PredictedReducers, Program } from "./program.js";
import { Transaction } from "./transaction.js";

/** How prediction has gone. A call counts by its first prediction. */
export interface PredictionReport {
  /** All the calls that the client has made, of any reducer. */
  readonly calls: number;
  /** Those whose outcome it predicted, which may be a failure. */
  readonly predicted: number;
  /** Why it did not predict the others, such as "gather: read `vein` outside the view", and how often. */
  readonly unpredicted: ReadonlyMap<string, number>;
  /** The rows that are in the layer now. */
  readonly rows: number;
}

interface PendingCall {
  name: string;
  id: number;
  input: Uint8Array<ArrayBuffer>;
  steps: number;
  hasRun: boolean;
}

/** The caller, the time and the position. */
const CONTEXT_BYTES = 32;
const USUAL_BUDGET_US = 1000;

export class Predictor implements CacheObserver {
  /** The predicted rows have changed, and every row's callback has been called. */
  readonly changed = new Signal<[]>();
  readonly loaded: Promise<void>;
  readonly #cache: Cache;
  readonly #session: Session;
  #program: Program | undefined;
  #transaction: Transaction | undefined;

  /** In the order in which the world will run them. */
  readonly #pending = new Set<PendingCall>();
  readonly #mirrors = new Map<RowSet, Mirror>();
  /** For each of the world's reducers, its number among the predicted ones, or why it has none. */
  readonly #ids = new WeakMap<ReducerSchema, number | string>();
  /** What the next two are for. */
  #basis: { schema: Schema; caller: string } | undefined;
  #coverage: Coverage;
  /** By name. Each is made when a prediction first uses it. */
  readonly #tables = new Map<string, LayeredTable>();
  readonly #context = new DataView(new ArrayBuffer(CONTEXT_BYTES));
  #isDue = false;
  #isAnnouncing = false;
  /** Whether the cache may show calls whose replies have yet to come. */
  #isAhead = false;

  #calls = 0;
  #predicted = 0;
  readonly #unpredicted = new Map<string, number>();

  /** Throws for what could not be a module, before the client has begun to connect. */
  static check(reducers: unknown): void {
    if (reducers === undefined || typeof reducers === "function") return;
    const wanted = "the default export of `predicted.js`, from `reprise generate`";
    throw badArguments(`\`predict\` must be ${wanted}, not ${mention(reducers)}`);
  }

  constructor(reducers: PredictedReducers, cache: Cache, session: Session) {
    this.#cache = cache;
    this.#session = session;
    this.#coverage = new Coverage(cache, "");
    cache.observer = this;
    session.view.updated.add(() => this.#viewMoved());
    this.loaded = Program.load(reducers, (program) => {
      this.#transaction = new Transaction(program, (id) => this.#table(program.schema.tables[id]));
      return this.#transaction.imports();
    }).then((program) => void (this.#program = program));
  }

  get report(): PredictionReport {
    const rows = [...this.#tables.values()].reduce((sum, it) => sum + it.written.size, 0);
    const unpredicted = new Map(this.#unpredicted);
    return { calls: this.#calls, predicted: this.#predicted, unpredicted, rows };
  }

  /** Predicts a call that has just been made. Before any callback runs, `keep` is given what to call when it settles. */
  begin(reducer: ReducerSchema, packed: Uint8Array, keep: (retract: () => void) => void): void {
    this.#calls++;
    const call = this.#prepare(reducer, packed);
    if (typeof call === "string") return this.#count(reducer.name, call);

    this.#pending.add(call);
    keep(() => {
      if (!call.hasRun) this.#count(call.name, "was settled at once");
      this.#pending.delete(call);
      this.#schedule();
    });
    if (this.#isDue || this.#isAnnouncing) this.#schedule();
    else this.#advance(false);
  }

  rowChanged(
    rows: RowSet,
    key: string,
    before: Fields | undefined,
    after: Fields | undefined,
  ): void {
    this.#mirrors.get(rows)?.stale.add(key);
    // Rows of a new schema are not for the indexes of the old, which will be dropped.
    const table = this.#checkBasis() && this.#tables.get(rows.name);
    if (table && table.cached === rows) table.follow(key, before, after);
    this.#schedule();
  }

  predictedRows(rows: RowSet): RowSet {
    let mirror = this.#mirrors.get(rows);
    if (!mirror) {
      this.#mirrors.set(rows, (mirror = new Mirror(rows)));
      this.#refresh(mirror, []);
    }
    return mirror.shown;
  }

  /** Returns why the call cannot be predicted, if it cannot. */
  #prepare(reducer: ReducerSchema, packed: Uint8Array): PendingCall | string {
    if (!this.#program || !this.#session.identity) return "was called before the client was ready";
    const id = this.#ids.get(reducer) ?? idOf(reducer, this.#program.schema);
    this.#ids.set(reducer, id);
    if (typeof id === "string") return id;
    if (this.#pending.size >= MAX_PREDICTED_CALLS) return "was behind too many unsettled calls";

    const { clock, identity, view } = this.#session;
    const arrivesAt = (clock.now() ?? Date.now()) + (clock.roundTripMs ?? 0) / 2;
    const context = this.#context;
    for (let word = 0; word < 4; word++) {
      context.setUint32(12 - 4 * word, parseInt(identity.slice(8 * word, 8 * word + 8), 16), true);
    }
    context.setBigInt64(16, BigInt(Math.round(arrivesAt * 1000)), true);
    context.setBigUint64(24, BigInt(view.position + this.#pending.size + 1), true);
    const input = new Uint8Array(CONTEXT_BYTES + packed.length);
    input.set(new Uint8Array(context.buffer));
    input.set(packed, CONTEXT_BYTES);
    const steps = Math.min(reducer.budgetUs ?? USUAL_BUDGET_US, MAX_PREDICTION_US) * STEPS_PER_US;
    return { name: reducer.name, id, input, steps, hasRun: false };
  }

  /** Whether the layered tables still fit the cache. Each welcome brings the schema anew, which alone is no change. */
  #checkBasis(): boolean {
    const [basis, { schema }] = [this.#basis, this.#cache];
    if (basis && basis.caller === this.#session.identity && isSame(basis.schema, schema)) {
      basis.schema = schema;
      return true;
    }
    this.#basis = undefined;
    return false;
  }

  #viewMoved(): void {
    this.#isAhead ||= this.#isInDoubt;
    this.#schedule();
  }

  get #isInDoubt(): boolean {
    return this.#session.calls.areInDoubt || this.#session.calls.areHeld;
  }

  /** A microtask comes after the frame that is being read, and before the game hears that a call has settled. */
  #schedule(): void {
    if (this.#isDue) return;
    this.#isDue = true;
    queueMicrotask(() => {
      this.#isDue = false;
      this.#isAhead &&= this.#isInDoubt && this.#pending.size > 0;
      this.#advance(!this.#isAhead);
    });
  }

  /** Runs the calls that have not run, or else all of them over an empty layer, and shows the result. */
  #advance(startsAgain: boolean): void {
    const isStale = !this.#checkBasis();
    if (startsAgain || isStale) {
      this.#markWritten();
      for (const table of this.#tables.values()) table.written.clear();
    }
    if (isStale) {
      const [schema, caller] = [this.#cache.schema, this.#session.identity ?? ""];
      [this.#basis, this.#coverage] = [{ schema, caller }, new Coverage(this.#cache, caller)];
      this.#tables.clear();
    }
    for (const call of this.#pending) if (startsAgain || !call.hasRun) this.#run(call);

    const notes: Note[] = [];
    for (const mirror of this.#mirrors.values()) this.#refresh(mirror, notes);
    this.#isAnnouncing = true;
    announce(notes);
    if (notes.length > 0) this.changed.emit();
    this.#isAnnouncing = false;
  }

  #run(call: PendingCall): void {
    const [program, transaction] = [this.#program, this.#transaction];
    if (!program || !transaction) return;
    transaction.writes = [];
    try {
      if (!program.call(call.id, call.input, call.steps)) transaction.rollBack();
      if (!call.hasRun) this.#predicted++;
    } catch (error) {
      if (!(error instanceof GiveUp)) throw error;
      transaction.rollBack();
      if (!call.hasRun) this.#count(call.name, error.reason);
    }
    call.hasRun = true;
  }

  #table(own: TableSchema | undefined): LayeredTable {
    if (!own) throw new GiveUp("used a table that it lacks");
    let table = this.#tables.get(own.name);
    if (!table) {
      const cached = this.#cache.table(own.name);
      const shapeOf = (it?: TableSchema) => [it?.columns, it?.indexes[0]?.columns];
      if (!isSame(shapeOf(own), shapeOf(cached.schema)) || cached.checkFit(own.columns)) {
        throw new GiveUp(`used \`${own.name}\`, which has changed since the bindings were written`);
      }
      this.#tables.set(own.name, (table = new LayeredTable(own, cached, this.#coverage)));
    }
    return table;
  }

  /** A query of whole rows has its table's schema, and one with a result of its own has no table. */
  #layerOf({ cached }: Mirror): LayeredTable["written"] | undefined {
    return this.#tables.get(cached.schema?.name ?? "")?.written;
  }

  #markWritten(): void {
    for (const mirror of this.#mirrors.values()) {
      for (const key of this.#layerOf(mirror)?.keys() ?? []) mirror.stale.add(key);
    }
  }

  #refresh(mirror: Mirror, notes: Note[]): void {
    const layer = this.#layerOf(mirror);
    for (const key of layer?.keys() ?? []) mirror.stale.add(key);
    mirror.refresh((key) => {
      const row = layer?.get(key);
      return row && (this.#coverage.wouldShow(mirror.cached, key, row) ? row : null);
    }, notes);
  }

  #count(reducer: string, reason: string): void {
    let text = `${reducer}: ${reason}`;
    const counts = this.#unpredicted;
    if (!counts.has(text) && counts.size >= MAX_GIVE_UP_REASONS) text = "other reasons";
    counts.set(text, (counts.get(text) ?? 0) + 1);
  }
}

function idOf({ name, parameters }: ReducerSchema, { reducers }: Schema): number | string {
  const id = reducers.findIndex((it) => it.name === name);
  if (id < 0) return "is not marked `predict`";
  const fits = isSame(reducers[id]?.parameters, parameters);
  return fits ? id : "has changed since the bindings were written";
}
