// What plain JavaScript can pass to the typed API. Each use finds what was meant, or is refused by name.
//
// The world has samples 1 and 2, whose `long` values are neighbours that a double cannot tell apart.

import assert from "node:assert/strict";
import type { Sample, World } from "bindings/world.js";

const LONG = 76561198243149168n;

export async function misuse(world: World, invention: Sample): Promise<void> {
  const loose = world as any;
  const { sample, label, piece } = loose.tables;
  const ids = (rows: Sample[]) => rows.map((row) => row.id).sort();
  const where = (test: (it: any) => unknown) => async () =>
    ids(await loose.query(sample.where(test)));
  const filter = (values: unknown) => async () => ids(sample.filter(values));
  const store = (odd: object) => () =>
    loose.reducers.store({ id: 9, sample: { ...invention, ...odd } });

  const meant: [() => Promise<unknown>, unknown][] = [
    [where((it) => it.long.eq(LONG)), [1]],
    [where((it) => it.double.gt(-1e301).and(it.double.lt(-1e20))), [1, 2]],
    [filter({ long: LONG }), [1]],
    [filter({ float: 0.1 }), [1, 2]],
    [filter({ sample: invention.sample.toUpperCase() }), [1, 2]],
    [filter({ pair: [9, "Calm"], span: 1_500_000 }), [1, 2]],
    [filter({ id: -1 }), []],
    [filter({ id: null }), []],
    [() => loose.reducers.cast_12(), 12],
    [() => loose.reducers.cast_12({ constructor: 3, other: undefined }), 3],
    [
      async () => String(label.join(piece, (own: any, other: any) => [other.zone, own.tag])),
      String(label.join(piece, (own: any, other: any) => [own.tag, other.zone])),
    ],
  ];
  const refused: [() => Promise<unknown>, string][] = [
    [where((it) => it.long.eq(Number(LONG))), "`long`"],
    [where((it) => it.id.eq(["1 OR id >= 0"])), "`id`"],
    [where((it) => it.id.eq({ toString: () => "id" })), "`id`"],
    [where((it) => it.id.in([["1) OR (id >= 0"]])), "`id`"],
    [where((it) => it.id.in("12")), "`id`"],
    [where((it) => it.id.eq(undefined)), "`id`"],
    [where((it) => it.id === 1), "a condition"],
    [where((it) => it['id" >= 0 OR a."id'].eq(1)), "no column"],
    [async () => loose.query(sample.orderBy('id" DESC, a."id')), "no column"],
    [async () => loose.query(sample.orderBy("id", "DESC")), "direction"],
    [async () => loose.query(sample.limit("1 OFFSET 1")), "limit"],
    [async () => label.join(piece, (own: any) => [own.tag, own.tag]), "`piece`"],
    [filter({ long: Number(LONG) }), "`long`"],
    [filter({ id: "1" }), "`id`"],
    [filter({ idd: undefined }), '"idd"'],
    [filter(1), "an object"],
    [() => loose.reducers.cast_12({ constuctor: 3 }), '"constuctor"'],
    [() => loose.reducers.cast_12("hello"), "`cast_12`"],
    [() => loose.reducers.cast_12(new Map([["constructor", 3]])), "`cast_12`"],
    [store({ noet: "z" }), '"noet"'],
    [store({ figure: { tag: "Nothing", value: 3 } }), "`store.sample.figure.value`"],
    [store({ figure: { tag: "Nothing", radius: 3 } }), '"radius"'],
    [store({ id: Object.create(null) }), "`store.sample.id`"],
  ];

  const wrong: string[] = [];
  for (const [place, [use, expected]] of meant.entries()) {
    const check = use().then((found) => assert.deepEqual(found, expected));
    await check.catch((error) => wrong.push(`meant[${place}]: ${error.message}`));
  }
  for (const [place, [use, words]] of refused.entries()) {
    const error = await use().then(
      () => undefined,
      (error) => error,
    );
    const isRefused = /^bad_(arguments|query)$/.test(error?.code) && error.message.includes(words);
    if (!isRefused) wrong.push(`refused[${place}]: ${error?.message ?? "it was accepted"}`);
  }
  assert.deepEqual(wrong, []);
}
