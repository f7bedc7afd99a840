// Which rows of a table the view would have, if they existed.

import type { Cache, CachedQuery } from "../cache.js";
import type { RowSet } from "../rows.js";
import type { TableSchema } from "../wire/schema.js";
import type { Fields } from "../wire/values.js";
import { type Filter, filterOfQuery, filterOfRule, type QueryFilter } from "./filters.js";
import { type Bounds, boundsOfRow } from "./keys.js";

export class Coverage {
  readonly #cache: Cache;
  readonly #caller: string;
  readonly #queries = new WeakMap<CachedQuery, QueryFilter>();
  readonly #rules = new WeakMap<TableSchema, Filter>();

  constructor(cache: Cache, caller: string) {
    this.#cache = cache;
    this.#caller = caller;
  }

  /** Whether the cache has every row that the world has within these bounds. */
  isComplete(table: RowSet, bounds: Bounds): boolean {
    return this.#cache.queriesOf(table).some((query) => {
      const { matches, isLimited } = this.#filterOf(query);
      return !isLimited && matches(bounds) === true && this.#ruleOf(query.table)(bounds) === true;
    });
  }

  /**
   * Whether a table's or a query's rows would include this one. Where its own columns do not decide that, as in
   * a join or under a limit, it stays in the queries that have it, and enters no other.
   */
  wouldShow(rows: RowSet, key: string, row: Fields): boolean {
    const bounds = boundsOfRow(rows.schema?.columns ?? [], row);
    return this.#cache.queriesOf(rows).some((query) => {
      const { matches, isLimited } = this.#filterOf(query);
      const verdict = matches(bounds);
      if (verdict === false || this.#ruleOf(query.table)(bounds) === false) return false;
      return (verdict && !isLimited) || query.rows.has(key);
    });
  }

  #filterOf(query: CachedQuery): QueryFilter {
    const filter = this.#queries.get(query) ?? filterOfQuery(query.sql, query.table, this.#caller);
    this.#queries.set(query, filter);
    return filter;
  }

  #ruleOf(table: TableSchema): Filter {
    const filter = this.#rules.get(table) ?? filterOfRule(table, this.#caller);
    this.#rules.set(table, filter);
    return filter;
  }
}
