// Queries that the compiler can check, and the SQL that they become.

import { Column, Condition, quoted } from "./conditions.js";
import { badArguments, mention } from "./errors.js";
import { valueText } from "./matching.js";
import type { RowSet } from "./rows.js";
import type { Rows } from "./wire/messages.js";

/** How many times as many rows a join is asked for again, when repeated rows have used up its limit. */
const LIMIT_GROWTH = 4;

export type Columns<Row> = { readonly [Name in keyof Row]: Column<Row[Name]> };

/** A table's columns by any name. Each one that is asked for is added to `made`. */
function columnsOf<Row>(rows: RowSet, made = new Set<unknown>()): Columns<Row> {
  const get = (_: unknown, key: string | symbol) => {
    const name = String(key);
    const column = new Column(name, rows.schema?.columns.find((it) => it.name === name)?.type);
    made.add(column);
    return column;
  };
  return new Proxy({}, { get }) as Columns<Row>;
}

interface Parts {
  conditions: Condition[];
  join?: { table: string; on: string; conditions: Condition[] };
  order: string[];
  limit?: number;
}

/** A query at a rate, to subscribe to. Its rows keep their order, and are read by `world.result`. */
export interface Sampled<Row> {
  readonly table: string;
  /** It is never set, and only carries the type of the rows. */
  readonly row?: Row;
  toString(): string;
}

/** Whole rows of one table. A query never changes: each method returns another. */
export class Query<Row> {
  readonly table: string;
  readonly #rows: RowSet;
  readonly #parts: Parts;

  constructor(rows: RowSet, parts: Parts = { conditions: [], order: [] }) {
    this.table = rows.name;
    this.#rows = rows;
    this.#parts = parts;
  }

  /** For the client. SQL gives a row once for each partner, and counts every one against the limit. */
  static async fetch<Row>(query: Query<Row>, ask: (sql: string) => Promise<Rows>): Promise<Row[]> {
    // Plain JavaScript may pass text, or a query that another copy of this library has built.
    if (!(query instanceof Query) || !query.#parts.join) {
      return (await ask(String(query))).rows as Row[];
    }
    const wanted = query.#parts.limit ?? Infinity;
    for (let asked = wanted; ; asked *= LIMIT_GROWTH) {
      const found = await ask(String(asked === wanted ? query : query.#with({ limit: asked })));
      const type = { kind: "struct", fields: found.columns } as const;
      const byText = new Map(found.rows.map((row) => [valueText(type, row, query.table), row]));
      const rows = [...byText.values()] as Row[];
      if (found.rows.length < asked || rows.length >= wanted) return rows.slice(0, wanted);
    }
  }

  /** Keeps the rows for which a condition holds. */
  where(condition: (row: Columns<Row>) => Condition): Query<Row> {
    this.#checkUnlimited("where");
    const added = Condition.check(condition(columnsOf(this.#rows)));
    return this.#with({ conditions: [...this.#parts.conditions, added] });
  }

  /** Keeps the rows that have a partner among another query's. Both columns must lead an index. */
  join<Other, T>(
    partners: Query<Other>,
    on: (row: Columns<Row>, partner: Columns<Other>) => [Column<T>, Column<T>],
  ): Query<Row> {
    this.#checkUnlimited("join");
    const { table, conditions } = { table: partners.table, ...partners.#parts };
    if (this.#parts.join ?? partners.#parts.join)
      throw new TypeError("a query has one join at most");
    const [ours, others] = [new Set<unknown>(), new Set<unknown>()];
    const pair = on(columnsOf(this.#rows, ours), columnsOf(partners.#rows, others));
    // An equality means the same in either order.
    const own = pair.find((it) => ours.has(it));
    const theirs = pair.find((it) => others.has(it));
    if (!own || !theirs || pair.length !== 2) {
      throw badArguments(`a join needs one column of \`${this.table}\` and one of \`${table}\``);
    }
    const [left, right] = [quoted(own.name), quoted(theirs.name)];
    // A join has no place for a limit on the partners, and a subquery has.
    if (partners.#parts.limit !== undefined) {
      const values = partners.#select(`a.${right}`);
      return this.where(() => new Condition((alias) => `${alias}.${left} IN (${values})`));
    }
    return this.#with({ join: { table, conditions, on: `a.${left} = b.${right}` } });
  }

  /** Sorts, after any earlier order. In a view, it only says which rows a limit keeps. */
  orderBy(column: keyof Row & string, direction: "asc" | "desc" = "asc"): Query<Row> {
    this.#checkUnlimited("orderBy");
    if (direction !== "asc" && direction !== "desc") {
      throw badArguments(`a direction must be "asc" or "desc", not ${mention(direction)}`);
    }
    const term = `a.${quoted(column)} ${direction.toUpperCase()}`;
    return this.#with({ order: [...this.#parts.order, term] });
  }

  /** Keeps only the first rows. In a view, they are kept up to date. Only another limit may follow it. */
  limit(rows: number): Query<Row> {
    if (!Number.isSafeInteger(rows) || rows < 0) {
      throw badArguments(`a limit must be a whole number of rows, not ${mention(rows)}`);
    }
    return this.#with({ limit: Math.min(rows, this.#parts.limit ?? rows) });
  }

  /** Has it run again after each gap, from 50 ms to an hour, if its tables have changed. */
  every(milliseconds: number): Sampled<Row> {
    if (!Number.isSafeInteger(milliseconds) || milliseconds < 0) {
      throw badArguments(`a gap must be a whole number of ms, not ${mention(milliseconds)}`);
    }
    // Such a query would give a row once for each of its partners.
    const sql = `${this.#select(this.#parts.join ? "DISTINCT a.*" : "a.*")} EVERY ${milliseconds} MS`;
    return { table: this.table, toString: () => sql };
  }

  /** The SQL. */
  toString(): string {
    return this.#select("a.*");
  }

  /** SQL applies its limit last, so a later step would find rows that the limit had left out. */
  #checkUnlimited(step: string): void {
    if (this.#parts.limit !== undefined)
      throw badArguments(`\`${step}\` must come before \`limit\``);
  }

  #select(columns: string): string {
    const { conditions, join, order, limit } = this.#parts;
    const tests = conditions.map((condition) => condition.sql("a"));
    tests.push(...(join?.conditions ?? []).map((condition) => condition.sql("b")));

    let sql = `SELECT ${columns} FROM ${quoted(this.table)} a`;
    if (join) sql += ` JOIN ${quoted(join.table)} b ON ${join.on}`;
    if (tests.length > 0) sql += ` WHERE ${tests.join(" AND ")}`;
    if (order.length > 0) sql += ` ORDER BY ${order.join(", ")}`;
    return limit === undefined ? sql : `${sql} LIMIT ${limit}`;
  }

  #with(changes: Partial<Parts>): Query<Row> {
    return new Query(this.#rows, { ...this.#parts, ...changes });
  }
}
