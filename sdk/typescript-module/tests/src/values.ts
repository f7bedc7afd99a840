import { type Infer, reducer, t, table } from "@reprise/module";

const columns = {
  id: t.u32,
  bool: t.bool,
  u8: t.u8,
  u16: t.u16,
  u32: t.u32,
  u64: t.u64,
  i8: t.i8,
  i16: t.i16,
  i32: t.i32,
  i64: t.i64,
  f32: t.f32,
  f64: t.f64,
  string: t.string,
  bytes: t.bytes,
  identity: t.identity,
  timestamp: t.timestamp,
  duration: t.duration,
  option: t.option(t.string),
  list: t.list(t.struct({ x: t.i8, tags: t.list(t.string) })),
  enum: t.enum("mage", "rogue"),
  union: t.union({ idle: t.unit, chasing: t.u64 }),
};

export const samples = table("sample", {
  columns,
  key: "id",
  indexes: { mixed: ["string", "option", "bytes", "enum", "identity", "i16", "bool", "timestamp"] },
  public: true,
});
export type Sample = Infer<typeof samples>;

/** Stores a row, and finds it again by an index of every kind that sorts. */
export const keep = reducer({
  args: { row: t.struct(columns) },
  returns: t.option(t.struct(columns)),
  run(_tx, { row }) {
    samples.upsert(row);
    const { string, option, bytes, identity, i16, bool, timestamp } = row;
    return (
      samples.by.mixed.get(string, option, bytes, row.enum, identity, i16, bool, timestamp) ?? null
    );
  },
});

/** Adds a good row, and then sets one column of row 0 to the value of some JavaScript. */
export const assign = reducer({
  args: { column: t.string, code: t.string },
  run(_tx, { column, code }) {
    const row = samples.get(0) as Sample;
    samples.insert({ ...row, id: 1 });
    samples.update({ ...row, [column]: (0, eval)(code) });
  },
});

/** It fits in its budget only if the keys of a `Set` rarely collide. */
export const distinct = reducer({
  returns: t.u32,
  budgetUs: 5000,
  run: () => new Set(Array.from({ length: 2000 }, (_, key) => key)).size,
});

/** A getter reads another row while this one is being packed. */
export const nest = reducer({
  run() {
    const row = samples.get(0) as Sample;
    samples.insert({
      ...row,
      id: 2,
      get string() {
        samples.insert({ ...row, id: 3, list: [{ x: 0, tags: ["x".repeat(9000)] }] });
        return samples.get(3)?.list[0]?.tags[0]?.slice(0, 2) ?? "";
      },
    });
  },
});
