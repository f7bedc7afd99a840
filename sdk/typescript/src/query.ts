// Queries that the compiler can check, and the SQL that they become.

import { hex } from "./wire/bytes.js";

/** How many times as many rows a join is asked for again, when repeated rows have used up its limit. */
const LIMIT_GROWTH = 4;

/** Stands for the identity of whoever is asking. */
export const CALLER: unique symbol = Symbol("caller");

/** What a column that holds a `T` may be compared with. A variant is compared by its name. */
export type Constant<T> = T extends { tag: infer Tag }
  ? Tag
  : T extends string
    ? T | typeof CALLER
    : T extends bigint
      ? bigint | number
      : T extends boolean | number | Uint8Array
        ? T
        : never;

export function literal(value: unknown): string {
  if (value === CALLER) return ":caller";
  if (typeof value === "string") return `'${value.replaceAll("'", "''")}'`;
  if (value instanceof Uint8Array) return `X'${hex(value)}'`;
  if (typeof value === "number" && !Number.isFinite(value)) {
    return `'${String(value).replace("Infinity", "inf")}'`;
  }
  return String(value);
}

/** The same for two values only if they are equal all the way down, whatever their fields' order. */
export function valueText(value: unknown): string {
  if (typeof value !== "object" || !value || value instanceof Uint8Array) return literal(value);
  if (Array.isArray(value)) return `[${value.map(valueText).join()}]`;
  const fields = Object.entries(value).filter(([, part]) => part !== undefined);
  const parts = fields.map(([name, part]) => `${literal(name)}:${valueText(part)}`);
  return `{${parts.sort().join()}}`;
}

/** Something that is true of some rows. */
export class Condition {
  /** Takes the name that the query gives the row's table. */
  readonly sql: (alias: string) => string;

  constructor(sql: (alias: string) => string) {
    this.sql = sql;
  }

  and(other: Condition): Condition {
    return new Condition((alias) => `(${this.sql(alias)} AND ${other.sql(alias)})`);
  }

  or(other: Condition): Condition {
    return new Condition((alias) => `(${this.sql(alias)} OR ${other.sql(alias)})`);
  }

  not(): Condition {
    return new Condition((alias) => `NOT (${this.sql(alias)})`);
  }
}

export class Column<T> {
  readonly name: string;

  constructor(name: string) {
    this.name = name;
  }

  eq = (value: Constant<T>): Condition => this.#is(`= ${literal(value)}`);
  ne = (value: Constant<T>): Condition => this.#is(`<> ${literal(value)}`);
  lt = (value: Constant<T>): Condition => this.#is(`< ${literal(value)}`);
  le = (value: Constant<T>): Condition => this.#is(`<= ${literal(value)}`);
  gt = (value: Constant<T>): Condition => this.#is(`> ${literal(value)}`);
  ge = (value: Constant<T>): Condition => this.#is(`>= ${literal(value)}`);
  in = (values: Constant<T>[]): Condition => this.#is(`IN (${values.map(literal).join(", ")})`);
  isNull = (): Condition => this.#is("IS NULL");

  #is(test: string): Condition {
    return new Condition((alias) => `${alias}."${this.name}" ${test}`);
  }
}

export type Columns<Row> = { readonly [Name in keyof Row]: Column<Row[Name]> };

const COLUMNS = new Proxy({}, { get: (_, name) => new Column(String(name)) });

function columnsOf<Row>(): Columns<Row> {
  return COLUMNS as Columns<Row>;
}

interface Parts {
  conditions: Condition[];
  join?: { table: string; on: string; conditions: Condition[] };
  order: string[];
  limit?: number;
}

/** Whole rows of one table. A query never changes: each method returns another. */
export class Query<Row> {
  readonly table: string;
  readonly #parts: Parts;

  constructor(table: string, parts: Parts = { conditions: [], order: [] }) {
    this.table = table;
    this.#parts = parts;
  }

  /** For the client. SQL gives a row once for each partner, and counts every one against the limit. */
  static async fetch<Row>(query: Query<Row>, ask: (sql: string) => Promise<Row[]>): Promise<Row[]> {
    const { join, limit: wanted = Infinity } = query.#parts;
    if (!join) return ask(String(query));
    for (let asked = wanted; ; asked *= LIMIT_GROWTH) {
      const found = await ask(String(asked === wanted ? query : query.limit(asked)));
      const rows = [...new Map(found.map((row) => [valueText(row), row])).values()];
      if (found.length < asked || rows.length >= wanted) return rows.slice(0, wanted);
    }
  }

  /** Keeps the rows for which a condition holds. */
  where(condition: (row: Columns<Row>) => Condition): Query<Row> {
    return this.#with({ conditions: [...this.#parts.conditions, condition(columnsOf())] });
  }

  /** Keeps the rows that have a partner among another query's. Both columns must lead an index. */
  join<Other, T>(
    partners: Query<Other>,
    on: (row: Columns<Row>, partner: Columns<Other>) => [Column<T>, Column<T>],
  ): Query<Row> {
    const { table, conditions } = { table: partners.table, ...partners.#parts };
    if (this.#parts.join ?? partners.#parts.join)
      throw new TypeError("a query has one join at most");
    const [own, theirs] = on(columnsOf(), columnsOf());
    // A join has no place for a limit on the partners, and a subquery has.
    if (partners.#parts.limit !== undefined) {
      const values = partners.#select(`a."${theirs.name}"`);
      return this.where(() => new Condition((alias) => `${alias}."${own.name}" IN (${values})`));
    }
    return this.#with({ join: { table, conditions, on: `a."${own.name}" = b."${theirs.name}"` } });
  }

  /** Sorts, after any earlier order. In a view, it only says which rows a limit keeps. */
  orderBy(column: keyof Row & string, direction: "asc" | "desc" = "asc"): Query<Row> {
    const term = `a."${column}" ${direction === "desc" ? "DESC" : "ASC"}`;
    return this.#with({ order: [...this.#parts.order, term] });
  }

  /** Keeps only the first rows. In a view, they are kept up to date. */
  limit(rows: number): Query<Row> {
    return this.#with({ limit: rows });
  }

  /** The SQL. */
  toString(): string {
    return this.#select("a.*");
  }

  #select(columns: string): string {
    const { conditions, join, order, limit } = this.#parts;
    const tests = conditions.map((condition) => condition.sql("a"));
    tests.push(...(join?.conditions ?? []).map((condition) => condition.sql("b")));

    let sql = `SELECT ${columns} FROM "${this.table}" a`;
    if (join) sql += ` JOIN "${join.table}" b ON ${join.on}`;
    if (tests.length > 0) sql += ` WHERE ${tests.join(" AND ")}`;
    if (order.length > 0) sql += ` ORDER BY ${order.join(", ")}`;
    return limit === undefined ? sql : `${sql} LIMIT ${limit}`;
  }

  #with(changes: Partial<Parts>): Query<Row> {
    return new Query(this.table, { ...this.#parts, ...changes });
  }
}
