// Declaring tables and events.

import { engine } from "./engine.js";
import { sweep } from "./jobs.js";
import type { Index, Rows } from "./ranges.js";
import {
  checkDeclaration,
  type Declared,
  type IndexDeclaration,
  registry,
  type TableDeclaration,
} from "./registry.js";
import { type Fields, type Infer, type Kind, t, type Type, type Values } from "./types.js";

/** The names of the columns of some kinds. */
type ColumnOf<C extends Fields, K extends Kind> = {
  [Name in keyof C & string]: C[Name]["kind"] extends K ? Name : never;
}[keyof C & string];

type Ordered<C extends Fields> = ColumnOf<
  C,
  Exclude<Kind, "f32" | "f64" | "list" | "struct" | "union">
>;
/** One column, or several with the most significant first. */
type Columns<C extends Fields> = Ordered<C> | readonly Ordered<C>[];
type Indexes<C extends Fields> = Record<string, Columns<C>>;

type KeyOf<C extends Fields, Names> = Names extends readonly unknown[]
  ? { -readonly [Place in keyof Names]: Infer<C[Names[Place] & string]> } extends infer Key extends
      unknown[]
    ? Key
    : never
  : [Infer<C[Names & string]>];

type IndexesOf<C extends Fields, Named> = {
  readonly [Name in keyof Named]: Index<Values<C>, KeyOf<C, Named[Name]>>;
};

export interface EventOptions<C extends Fields> {
  columns: C;
  /** Whether everyone may read it. With neither this nor `visible`, only the owner may. */
  public?: boolean;
  /** A SQL condition that says who may read a row, such as `owner = :caller`. */
  visible?: string;
  /** What it used to be called. */
  was?: string;
}

export interface TableOptions<
  C extends Fields,
  Key,
  Plain,
  Unique,
  Auto,
  Due,
> extends EventOptions<C> {
  /** The primary key. */
  key: Key;
  /** Indexes by name: `{ chunk: "chunk", rank: ["level", "points"] }`. */
  indexes?: Plain;
  /** The same, for indexes that refuse ties. */
  unique?: Unique;
  /** A column that gets the table's next number, from 1, when `insert` leaves it out. */
  auto?: Auto;
  /** Makes each row a timer, which is due at the time in this column. */
  due?: Due;
  /** The column that says how often a timer repeats: a duration, or an option of one. */
  every?: ColumnOf<C, "duration" | "option">;
  /** The column in which `sweep` keeps a job's place. Start it empty. */
  cursor?: ColumnOf<C, "bytes">;
}

/** What any table has, whatever its keys. */
export interface AnyTable<Row> extends Rows<Row>, Declared<TableDeclaration> {
  /** It exists only for the type checker: `Infer<typeof table>` is the row. */
  readonly value: Row;
  /** Replaces the row that has the same primary key. Throws a `WriteError` if there is none. */
  update(row: Row): void;
  /** Replaces the row that has the same primary key, or else adds it. */
  upsert(row: Row): void;
}

/** A table. A row that is read is a copy: change it, and then pass it to `update`. */
export interface Table<Row, Key extends unknown[], By, NewRow = Row> extends AnyTable<Row> {
  /** The row with this primary key. */
  get(...key: Key): Row | undefined;
  /** Adds a row and returns it, with its `auto` column numbered. Throws a `WriteError` on a clash. */
  insert(row: NewRow): Row;
  /** Removes the row with this primary key, and says whether there was one. */
  delete(...key: Key): boolean;
  /** The indexes. `key` is the primary key. */
  readonly by: By;
  /**
   * For a timer table with a `cursor`: visits the next `sliceRows` rows of `over`, and sets `job` to
   * run again if there are more. Returns whether the job has ended. Changes to `job` are kept.
   */
  sweep<Visited>(
    job: Row,
    over: AnyTable<Visited>,
    sliceRows: number,
    visit: (row: Visited) => void,
  ): boolean;
}

/** Something that reaches those who are subscribed to it when the transaction commits, and is not stored. */
export interface Event<Row> extends Declared<TableDeclaration> {
  readonly value: Row;
  emit(event: Row): void;
}

type NewRow<Row, Auto extends keyof Row> = [Auto] extends [never]
  ? Row
  : Omit<Row, Auto> & Partial<Pick<Row, Auto>>;

type Names = string | readonly string[];
type AnyOptions = TableOptions<
  Fields,
  Names,
  Record<string, Names>,
  Record<string, Names>,
  string,
  string
>;

const EVENT_OPTIONS = ["columns", "public", "visible", "was"];
const TABLE_OPTIONS = [
  ...EVENT_OPTIONS,
  "key",
  "indexes",
  "unique",
  "auto",
  "due",
  "every",
  "cursor",
];

/** Declares a table, under the name that SQL and clients know it by. */
export function table<
  C extends Fields,
  const Key extends Columns<C>,
  const Plain extends Indexes<C> = Record<never, never>,
  const Unique extends Indexes<C> = Record<never, never>,
  Auto extends ColumnOf<C, "u8" | "u16" | "u32" | "u64"> = never,
  Due extends ColumnOf<C, "timestamp"> = never,
>(
  name: string,
  options: TableOptions<C, Key, Plain, Unique, Auto, Due>,
): Table<
  Values<C>,
  KeyOf<C, Key>,
  IndexesOf<C, { key: Key } & Plain & Unique & { [Name in Due]: Name }>,
  NewRow<Values<C>, Auto>
>;
export function table(name: string, options: AnyOptions): object {
  checkDeclaration("a table", options, TABLE_OPTIONS);
  const declaration = declareRows(name, options);
  const object = register(declaration);
  const by = declaration.indexes.map(({ name }, id) => [name, engine.declareIndex(object, id)]);
  const { insert, update, upsert, rangePrototype } = engine;
  // `get` is repeated here, where it is found sooner.
  const methods = { get: rangePrototype.get, insert, update, upsert, delete: engine.delete, sweep };
  return Object.assign(object, methods, { by: Object.fromEntries(by) });
}

/** Declares a kind of event. It is private, public or visible by a rule, as a table is. */
export function event<C extends Fields>(name: string, options: EventOptions<C>): Event<Values<C>> {
  checkDeclaration("an event", options, EVENT_OPTIONS);
  const object = register(declareColumns(name, options));
  return Object.setPrototypeOf(Object.assign(object, { emit: engine.emit }), Object.prototype);
}

function register(declaration: TableDeclaration): Declared<TableDeclaration> {
  const { name, row, indexes, auto } = declaration;
  const keys = indexes.map((index) => index.columns);
  const object = Object.assign(engine.declareTable(name, row, keys, auto), { declaration });
  registry.tables.push(object);
  return object;
}

function declareColumns(name: string, options: EventOptions<Fields>): TableDeclaration {
  const { columns, visible, was } = options;
  if (typeof name !== "string" || typeof columns !== "object") {
    throw new TypeError(
      'give a name and then columns: `("chat", { columns: { text: t.string } })`',
    );
  }
  if (options.public && visible !== undefined) {
    throw new TypeError(`\`${name}\` can be \`public\` or \`visible\` by a rule, but not both`);
  }
  const readers = visible ?? options.public === true;
  const unmarked = { auto: -1, due: -1, every: -1, cursor: -1 };
  return { name, row: t.struct(columns), readers, was, indexes: [], ...unmarked };
}

function declareRows(name: string, options: AnyOptions): TableDeclaration {
  const declaration = declareColumns(name, options);
  const placeOf = (column: string | undefined) => findColumn(name, declaration.row, column);
  const index = (name: string, columns: Names, isUnique: boolean): IndexDeclaration => ({
    name,
    columns: [columns].flat().map(placeOf),
    isUnique,
  });

  const { key, indexes = {}, unique = {}, auto, due, every, cursor } = options;
  if (key === undefined) throw new TypeError(`\`${name}\` needs a \`key\``);
  if (due === undefined && (every ?? cursor) !== undefined) {
    throw new TypeError(`\`${name}\` needs a \`due\` column to go with \`every\` or \`cursor\``);
  }
  if (due !== undefined && Object.hasOwn(indexes, due) && String(indexes[due]) !== due) {
    throw new TypeError(
      `the index \`${due}\` of \`${name}\` is that of its due times; give yours another name`,
    );
  }
  const plain = due === undefined ? indexes : { ...indexes, [due]: due };
  return {
    ...declaration,
    indexes: [
      index("key", key, true),
      ...Object.entries(unique).map(([name, columns]) => index(name, columns, true)),
      ...Object.entries(plain).map(([name, columns]) => index(name, columns, false)),
    ],
    auto: placeOf(auto),
    due: placeOf(due),
    every: placeOf(every),
    cursor: placeOf(cursor),
  };
}

function findColumn(table: string, row: Type, column: string | undefined): number {
  const place = column === undefined ? -1 : row.names.indexOf(column);
  if (place < 0 && column !== undefined) {
    throw new TypeError(`\`${table}\` has no column \`${column}\``);
  }
  return place;
}
