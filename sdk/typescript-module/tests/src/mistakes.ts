import { type Bounds, fail, Refusal, reducer, t, table } from "@reprise/module";
import { bans } from "./hooks.js";

class Outbid extends Refusal {}

function weigh(item: { grams: number } | undefined): number {
  return item!.grams; // The line of `undefined`.
}

const recurse = (depth: number): number => 1 + recurse(depth + 1);
const idle = async () => {};

const MISTAKES = {
  undefined: () => weigh(undefined) + 1, // The caller of `undefined`.
  error() {
    throw new Error("on purpose"); // The line of `error`.
  },
  value() {
    throw { code: 7n }; // The line of `value`.
  },
  refusal: () => fail("no"),
  subclass() {
    throw new Outbid("outbid");
  },
  loop() {
    for (;;) {
      try {
        for (;;); // The line of `loop`.
      } catch {
        continue;
      }
    }
  },
  scan() {
    for (;;) bans.by.key.range({ gt: "0".repeat(32) }).count(); // The line of `scan`.
  },
  recursion: () => recurse(0),
  memory: () => new Uint8Array(64 << 20),
  promise() {
    try {
      void idle();
    } catch {
      return;
    }
  },
  microtask: () => queueMicrotask(() => {}),
  timeout: () => setTimeout(idle, 1),
  key: () => bans.get("ann"), // The line of `key`.
  bounds: () => bans.by.key.range({ from: "" } as Bounds<string>),
  declaration: () => table("late", { columns: { id: t.u8 }, key: "id" }),
};

export type Mistake = keyof typeof MISTAKES;

/** Writes a row, and then makes a mistake. */
export const err = reducer({
  args: { name: t.string },
  run(tx, { name }) {
    bans.insert({ who: tx.caller });
    MISTAKES[name as Mistake](); // The caller of each.
  },
});

export const misreturn = reducer({ returns: t.u8, run: () => 256 });

const NESTINGS: Record<string, (depth: number) => number> = {
  map: (depth) => [depth].map((it) => descend("map", it))[0]!,
  getter: (depth) =>
    ({
      get value() {
        return descend("getter", depth);
      },
    }).value,
  generator: (depth) =>
    [
      ...(function* () {
        yield descend("generator", depth);
      })(),
    ][0]!,
};

function descend(way: string, depth: number): number {
  if (depth === 0) return 0;
  return 1 + (way === "call" ? descend(way, depth - 1) : NESTINGS[way]!(depth - 1));
}

export const dive = reducer({
  args: { way: t.string, depth: t.u32 },
  returns: t.u32,
  run: (_tx, { way, depth }) => descend(way, depth),
});
