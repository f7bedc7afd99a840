// Puts the engine's fast paths through their edge cases. A test compares each answer with Node's.

import { reducer, t } from "@reprise/module";

// biome-ignore lint/suspicious/noExplicitAny: Each case is given values of every type.
type Any = any;

const operands = (): Any[] => [
  ...[0, -0, 1, -1, 7, -33, 65_536, 2 ** 31 - 1, -(2 ** 31), 2 ** 31, 0.5, -2.5, NaN, Infinity],
  ...[0n, -3n, 2n ** 31n - 1n, -(2n ** 31n), 2n ** 40n, "", "2", true, null, undefined],
  [4, { x: 5 }],
  Uint8Array.of(8, 9),
  { x: [1], y: "kept" },
  Object.freeze({ x: 2 }),
  Object.create({ x: 3 }),
  new Proxy({}, { get: (_, name) => (name === "x" ? 6 : undefined) }),
  Object.defineProperty({}, "x", { get: () => 7 }),
];

class Adopter {
  constructor(other: object) {
    // biome-ignore lint/correctness/noConstructorReturn: A subclass then defines its fields on any object.
    return other;
  }
}

class Tagged extends Adopter {
  tag = 1;
}

function* pairs(a: Any, b: Any): Generator<Any> {
  for (let turn = 0; turn < 2; turn++) yield { a, sent: yield b, turn };
}

export const CASES: Record<string, (a: Any, b: Any) => unknown> = {
  add: (a, b) => a + b,
  returnThatFinallyOverrides(a, b) {
    const made: (() => Any)[] = [];
    for (const turn of [a, b]) {
      try {
        const own = typeof turn;
        made.push(() => own);
        return "overridden";
      } finally {
        // biome-ignore lint/correctness/noUnsafeFinally: That is the case.
        if (made.length > 0) continue;
      }
    }
    return made.map((it) => it()).join();
  },
  searchOfBytes: (a) =>
    [Int8Array.of(0, -1, -33, 7, -1), Uint8Array.of(0, 255, 7)].map((it) =>
      [it.indexOf(a), it.lastIndexOf(a), it.includes(a)].join(),
    ),
  subtract: (a, b) => a - b,
  multiply: (a, b) => a * b,
  divide: (a, b) => a / b,
  remainder: (a, b) => a % b,
  bits: (a, b) => [a & b, a | b, a ^ b],
  shifts: (a, b) => typeof b !== "bigint" && [Math.abs(1), a << b, a >> b, a >>> b],
  comparisons: (a, b) => [a < b, a <= b, a > b, a >= b, a === b, a !== b],
  branches: (a, b) => [a < b ? 1 : 0, a >= b ? 1 : 0, a !== b ? 1 : 0, !(a <= b) ? 1 : 0],
  truth: (a, b) => [!a, a ? 1 : 0, a && b, a || b, a ?? b, a?.x],
  rounding: (a) => [Math.floor(a), Math.abs(a), Math.sqrt(a)],
  extremes: (a, b) => [Math.min(a, b), Math.max(a, b), Math.imul(a, b), Math.max(a)],
  bigint: (a) => [BigInt(a)],
  element: (a, b) => [a[b], a.length],
  literal: (a, b) => ({ a, inner: a ? { b, 0: a } : { a: b }, ...b, x: { b }.b }),
  fields: (a) => new Tagged(a),
  generator: (a, b) => [...pairs(a, b)],
  putElement(a, b) {
    if (Array.isArray(a) && b > 99) return;
    a[b] = [b];
    return a;
  },
  putField(a, b) {
    a.x = b;
    a.x += b;
    return a;
  },
  destructure(a) {
    const { x, y } = a;
    return [x, y, (({ x }: Any) => x)(a)];
  },
  increment(a, b) {
    let count = a;
    count++;
    count = count + b;
    return count;
  },
  tooEarly(a) {
    const read = () => late.x;
    if (a) return read();
    const late = { x: a };
    return read();
  },
  turns(a, b) {
    const readers = [];
    outer: for (let row = 0; row < 3; row++) {
      for (let column = 0; column < 2;) {
        column++;
        readers.push(() => [row, column]);
        if (a) continue;
        if (b) continue outer;
      }
    }
    return readers.map((read) => read());
  },
  turnsThatThrow(a, b) {
    const readers = [];
    for (const item of [a, b, 1]) {
      try {
        try {
          const kind = typeof item;
          readers.push(() => kind);
          if (item) throw item;
        } catch (thrown) {
          readers.push(() => typeof thrown);
          throw thrown;
        }
      } catch {}
    }
    return readers.map((read) => read());
  },
  unwinding(a, b) {
    const seen = [];
    try {
      for (const item of a) seen.push({ item, x: b.x });
    } catch {
      seen.push("caught");
    } finally {
      seen.push(Math.floor(1.5));
    }
    return seen;
  },
};

function spell(value: Any): string {
  if (typeof value !== "object" || value === null) {
    return `${typeof value} ${Object.is(value, -0) ? "-0" : value}`;
  }
  return `{${Object.keys(value).map((key) => `${key}: ${spell(value[key])}`)}}`;
}

/** What a case gives with one operand on its left, for each on its right. There are none past the last operand. */
export function answers(name: string, left: number): string[] {
  return (left < operands().length ? operands() : []).map((right) => {
    try {
      return spell(CASES[name]?.(operands()[left], right));
    } catch (error) {
      return (error as Error).name;
    }
  });
}

export const evaluate = reducer({
  args: { name: t.string, left: t.u8 },
  returns: t.list(t.string),
  budgetUs: 10_000,
  run: (_tx, { name, left }) => answers(name, left),
});
