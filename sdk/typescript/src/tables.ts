// The typed faces of a table. Each is also the query for all of it, and the start of narrower ones.

import { Query } from "./query.js";
import type { RowSet } from "./rows.js";
import type { Unsubscribe } from "./signal.js";
import type { TableSchema } from "./wire/schema.js";
import type { Fields } from "./wire/values.js";

/**
 * The rows of one table that are in the view. A change replaces a row, so the objects never change.
 * Callbacks come once the whole update that brought the change is in the cache.
 */
export class Table<Row = Fields> extends Query<Row> implements Iterable<Row> {
  readonly #rows: RowSet;
  #predicted: this | undefined;

  constructor(rows: RowSet) {
    super(rows);
    this.#rows = rows;
  }

  /** The columns and the key that the rows have now, once the client knows them. */
  get schema(): TableSchema | undefined {
    return this.#rows.schema;
  }

  /**
   * These rows as the client's unsettled calls are expected to leave them, with callbacks of their own.
   * Without the option `predict`, they are the same rows.
   */
  get predicted(): this {
    // Bindings give each table a class with its look-ups.
    const Kind = this.constructor as new (rows: RowSet) => this;
    this.#predicted ??= new Kind(this.#rows.predicted);
    return this.#predicted;
  }

  get size(): number {
    return this.#rows.rows.size;
  }

  /** For the result of a query that has `EVERY`, the position at which its rows were last known to be so. */
  get sampledAt(): number | undefined {
    return this.#rows.sampledAt;
  }

  /** In no particular order, unless they are the result of a query that has `EVERY`. */
  [Symbol.iterator](): Iterator<Row> {
    return this.#rows.rows.values() as Iterator<Row>;
  }

  /** The rows that have these values. Each set of columns gets an index when it is first used. */
  filter(values: Partial<Row>): Row[] {
    return [...this.#rows.matching(values)] as Row[];
  }

  /** One row that has these values. */
  find(values: Partial<Row>): Row | undefined {
    const [first] = this.#rows.matching(values);
    return first as Row | undefined;
  }

  /** A row came into view. */
  onInsert(callback: (row: Row) => void): Unsubscribe {
    return this.#rows.inserted.add((row) => callback(row as Row));
  }

  /** A row changed and is still in view, perhaps through another query. */
  onUpdate(callback: (row: Row, before: Row) => void): Unsubscribe {
    return this.#rows.updated.add((row, before) => callback(row as Row, before as Row));
  }

  /** A row went out of view. */
  onDelete(callback: (row: Row) => void): Unsubscribe {
    return this.#rows.deleted.add((row) => callback(row as Row));
  }
}

/** The rows of one live query. They are read as a table's are. */
export type LiveResult<Row = Fields> = Iterable<Row> &
  Pick<
    Table<Row>,
    "schema" | "size" | "sampledAt" | "filter" | "find" | "onInsert" | "onUpdate" | "onDelete"
  > & { readonly predicted: LiveResult<Row> };

/** A stream of events, which are not kept. */
export class Events<Row = Fields> extends Query<Row> {
  readonly #rows: RowSet;

  constructor(rows: RowSet) {
    super(rows);
    this.#rows = rows;
  }

  /** Events come in the order of their transactions, each once, however many queries match it. */
  on(callback: (event: Row) => void): Unsubscribe {
    return this.#rows.happened.add((event) => callback(event as Row));
  }
}
