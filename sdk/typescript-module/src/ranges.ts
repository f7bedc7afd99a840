// Searching an index, one column at a time. These are the types, and `engine/scans.c` has the methods.

/**
 * Rows in an index's order. The table may be written while a loop goes over them: each row comes as
 * it is when the loop reaches it, and rows that are inserted meanwhile are left out.
 */
export interface Rows<Row> extends Iterable<Row> {
  /** The first row, paying for no other. */
  first(): Row | undefined;
  /** All the rows, or the first `limit`. */
  toArray(limit?: number): Row[];
  /** How many rows there are, up to `limit`. It reads none of them. */
  count(limit?: number): number;
  /** The same rows from the other end. */
  reverse(): Rows<Row>;
  /** An iterator, which reads rows only as they are needed, and has `filter`, `map`, `take` and the rest. */
  values(): IteratorObject<Row, undefined>;
}

/** Give at most one of `gt` and `gte`, and one of `lt` and `lte`. */
export interface Bounds<Value> {
  gt?: Value;
  gte?: Value;
  lt?: Value;
  lte?: Value;
}

type Rest<Key extends unknown[]> = Key extends [unknown, ...infer Others] ? Others : [];
type Side<Value> = Value extends number | bigint ? readonly [from: Value, to: Value] : never;

/** The rows of an index. `Key` has the columns that `equal` has not yet fixed. */
export interface Index<Row, Key extends unknown[]> extends Rows<Row> {
  /** The first row with these values: in a unique index, the only one. */
  get(...key: Key): Row | undefined;
  /** The rows that have this value in the next column. */
  equal(value: Key[0]): Rest<Key> extends [] ? Rows<Row> : Index<Row, Rest<Key>>;
  /** The rows whose next column lies within bounds. */
  range(bounds: Bounds<Key[0]>): Rows<Row>;
  /** The rows whose next two columns, which are whole numbers, lie in a box. Both ends are included. */
  within(x: Side<Key[0]>, y: Side<Key[1]>): Rows<Row>;
}
