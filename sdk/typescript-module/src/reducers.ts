// Declaring reducers. Each is known by the name under which `src/index.ts` exports it.

import { noteFiring } from "./jobs.js";
import {
  checkDeclaration,
  type Declared,
  type ReducerDeclaration,
  registry,
  type TableDeclaration,
} from "./registry.js";
import type { AnyTable } from "./tables.js";
import {
  type Fields,
  type Identity,
  type Infer,
  t,
  type Timestamp,
  Type,
  type Values,
} from "./types.js";

/** The transaction that a reducer runs in. */
export interface Tx {
  /** Who is calling. For a timer, that is `WORLD`. */
  readonly caller: Identity;
  /** The time that this transaction was given. It never goes back. `Date.now()` gives it too. */
  readonly time: Timestamp;
  /** This transaction's place in the world's history, which no other has. */
  readonly position: bigint;
  /** The session that the call was made in, or that a hook is about. Timers and calls over HTTP have none. */
  readonly session: bigint | null;
  /** A number from 0 up to 1, which no player can predict. `Math.random()` is the same. */
  random(): number;
  /** A whole number from `min` up to, but not including, `max`. */
  randomInt(min: number, max: number): number;
  randomBytes(length: number): Uint8Array;
  /**
   * How many more microseconds of work this call may do, which is the same on every copy and in every replay.
   * A call that passes its budget is rolled back whole, so a tick should stop while a tenth is left.
   */
  budgetLeft(): number;
  /** Closes a player's connections if the transaction commits. In `onConnect`, it spares the one that is arriving. */
  endSessions(player: Identity, reason: string): void;
}

/** The caller of timers. */
export const WORLD: Identity = "0".padStart(32, "0");
/** The holder of the admin token. */
export const OWNER: Identity = "1".padStart(32, "0");

/** A game rule, run as one transaction. */
export interface Reducer<Args = void, Result = void> extends Declared<ReducerDeclaration> {
  /** Runs it from another reducer, within that one's transaction and budget. */
  run(tx: Tx, args: Args): Result;
}

/** Anything but a promise, so that an `async` function is a type error. */
export type Ignored =
  void | null | boolean | number | bigint | string | (object & { then?: never });

export interface Budget {
  /** The work that it may do, in nominal microseconds. The default is 1,000. */
  budgetUs?: number;
}

export interface ReducerOptions<A extends Fields, Result> extends Budget {
  args?: A;
  returns?: Type<Result>;
  /** Whether only the holder of the admin token may call it. */
  owner?: boolean;
  /** Whether clients are given its code and all that it uses, so that they can show its effects at once. */
  predict?: boolean;
  run(tx: Tx, args: Values<A>): [Result] extends [void] ? Ignored : NoInfer<Result>;
}

export interface TimerOptions extends Budget {
  /** Whether its work may wait for players' calls and for other timers. */
  background?: boolean;
}

type Hook = (run: (tx: Tx) => Ignored, options?: Budget) => Reducer;

/** Declares a reducer that clients call. */
export function reducer<A extends Fields = Record<never, never>, Result = void>(
  options: ReducerOptions<A, Result>,
): Reducer<keyof A extends never ? void : Values<A>, Result> {
  checkDeclaration("a reducer", options, [
    "args",
    "returns",
    "owner",
    "predict",
    "budgetUs",
    "run",
  ]);
  const { args = {}, returns = t.unit, owner, predict = false, budgetUs, run } = options;
  if (typeof predict !== "boolean") throw new TypeError("`predict` is `true` or `false`");
  if (!(returns instanceof Type)) throw new TypeError("`returns` needs a type, such as `t.u32`");
  return declare(owner ? "owner" : "anyone", run, {
    args: t.struct(args),
    returns,
    budgetUs,
    predict,
  });
}

/** Whether this is a client's prediction, and not the call itself. A reducer can then skip what players do not see. */
export function isPrediction(): boolean {
  return registry.isPredicting;
}

function hook(trigger: ReducerDeclaration["trigger"]): Hook {
  return (run, options = {}) => {
    checkDeclaration("a reducer", options, ["budgetUs"]);
    return declare(trigger, run, { budgetUs: options.budgetUs });
  };
}

/** Runs when the world is first published. */
export const onInit: Hook = hook("init");
/** Runs when a world switches to this module from another. */
export const onUpgrade: Hook = hook("upgrade");

const account = () =>
  t.struct({
    issuer: t.string,
    subject: t.string,
    claims: t.list(t.struct({ name: t.string, value: t.string })),
    guest: t.option(t.identity),
  });

/** What a player's token said, and the guest whose token they showed too, if any. */
export type Account = Infer<ReturnType<typeof account>>;

/**
 * Runs when a player arrives. A refusal turns them away. With `{ account: true }` it is also given
 * their account, which is null for a guest or an administrator.
 */
export function onConnect(run: (tx: Tx) => Ignored, options?: Budget): Reducer;
export function onConnect(
  run: (tx: Tx, args: { account: Account | null }) => Ignored,
  options: Budget & { account: true },
): Reducer<{ account: Account | null }>;
export function onConnect(
  run: ReducerDeclaration["run"],
  options: Budget & { account?: true } = {},
): Declared<ReducerDeclaration> {
  checkDeclaration("a reducer", options, ["budgetUs", "account"]);
  const args = options.account ? t.struct({ account: t.option(account()) }) : t.unit;
  return declare("connect", run, { args, budgetUs: options.budgetUs });
}

/** Runs when a player has left. */
export const onDisconnect: Hook = hook("disconnect");
/** Runs when a test, the simulator or the owner asks whether the game's rules still hold. */
export const invariant: Hook = hook("invariant");

/** Runs when a row of a table with a `due` column is due. */
export function timer<Row>(
  table: AnyTable<Row>,
  run: (tx: Tx, row: Row) => Ignored,
  options: TimerOptions = {},
): Reducer<Row> {
  checkDeclaration("a timer", options, ["background", "budgetUs"]);
  const declaration = declarationOf(table);
  if (declaration.due < 0) throw new TypeError(`\`${declaration.name}\` has no \`due\` column`);
  const rest = { args: declaration.row, table: declaration, budgetUs: options.budgetUs };
  const trigger = options.background ? "background" : "timer";
  if (declaration.cursor < 0 || declaration.every < 0) return declare(trigger, run, rest);

  checkFunction(run);
  const runJob = (tx: Tx, job: Row & Record<string, unknown>) => {
    noteFiring(declaration, job);
    return run(tx, job);
  };
  // Another reducer that runs this one is no firing.
  return Object.assign(declare<Row, void>(trigger, runJob, rest), { run });
}

export interface MigrationOptions<Old extends Fields> {
  /** The old columns whose values go into others of the new row. They may be dropped without `--destroy`. */
  consumes?: readonly NoInfer<keyof Old & string>[];
}

/** Converts each row of a world whose table has exactly the `old` columns. It sees nothing else. */
export function migration<Row, Old extends Fields>(
  table: AnyTable<Row>,
  old: Old,
  convert: (old: Values<Old>) => NoInfer<Row>,
  options: MigrationOptions<Old> = {},
): Reducer<Values<Old>, Row> {
  checkDeclaration("a migration", options, ["consumes"]);
  checkFunction(convert);
  const { consumes = [] } = options;
  const words = String(convert).split(/\W+/);
  const unread = consumes.find((name) => !Object.hasOwn(old, name) || !words.includes(name));
  if (unread !== undefined) {
    throw new TypeError(
      `the migration \`consumes\` \`${unread}\`, but its function reads no such column`,
    );
  }
  const declaration = declarationOf(table);
  const rest = { args: t.struct(old), returns: declaration.row, table: declaration, consumes };
  const renamings = renamingsOf(declaration.row, old);
  const run = (_: Tx, before: Values<Old>) => carryOver(renamings, before, convert(before));
  return declare("migration", run, rest);
}

/** `isReused` says whether the new table has another column under the old name. */
type Renaming = [name: string, was: string, isReused: boolean];

/** The columns of `row` that are renamed in an upgrade from the `old` ones. */
function renamingsOf(row: Type, old: Fields): Renaming[] {
  return row.names.flatMap((name, place): Renaming[] => {
    const was = row.parts[place]?.history.was;
    const applies = was !== undefined && Object.hasOwn(old, was) && !Object.hasOwn(old, name);
    return applies ? [[name, was, row.names.includes(was)]] : [];
  });
}

/** Gives each renamed column that a migration has left out the value that it has under its old name. */
function carryOver(
  renamings: Renaming[],
  before: Record<string, unknown>,
  after: unknown,
): unknown {
  if (typeof after !== "object" || after === null) return after;
  const missing = renamings.filter(([name]) => !(name in after));
  if (missing.length === 0) return after;
  const row: Record<string, unknown> = { ...after };
  for (const [name, was, isReused] of missing) {
    row[name] = was in row && !isReused ? row[was] : before[was];
  }
  return row;
}

function declarationOf(table: Declared<TableDeclaration> | undefined): TableDeclaration {
  if (table?.declaration?.indexes?.length) return table.declaration;
  throw new TypeError("the first argument must be a table that has already been declared");
}

export function checkFunction(run: unknown): void {
  if (typeof run !== "function") throw new TypeError("a reducer needs a function to run");
  if (Object.getPrototypeOf(run) !== Function.prototype) {
    throw new TypeError(
      "a reducer cannot be `async` or a generator, because it runs to its end as one transaction; " +
        "for work that comes later, use a timer",
    );
  }
}

export function declare<Args, Result>(
  trigger: ReducerDeclaration["trigger"],
  run: ReducerDeclaration["run"],
  rest: Partial<ReducerDeclaration>,
): Reducer<Args, Result> {
  checkFunction(run);
  const { args = t.unit, returns = t.unit, budgetUs, table, consumes = [], predict = false } = rest;
  if (budgetUs !== undefined && budgetUs !== budgetUs >>> 0) {
    throw new RangeError("`budgetUs` must be a whole number of microseconds");
  }
  const declaration = {
    trigger,
    run,
    args,
    returns,
    budgetUs,
    table,
    consumes,
    predict,
    origin: new Error(),
  };
  const declared = { declaration, run: run as Reducer<Args, Result>["run"] };
  registry.reducers.push(declared);
  return declared;
}
