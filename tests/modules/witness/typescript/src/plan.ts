// What an act does follows from its tag alone, just as in `../../src/plan.rs`.

export const PURSES = 32n;
export const SHELVES = 4n;
const SLOTS = 64n;

export type Plan = ReturnType<typeof planOf>;

export function planOf(tag: bigint) {
  const draw = (which: bigint, below: bigint) => mix(tag, which) % below;
  const ending = draw(8n, 1000n);
  return {
    from: draw(0n, PURSES),
    to: draw(1n, PURSES),
    shelf: draw(2n, SHELVES),
    slot: draw(3n, SLOTS),
    alarm: draw(4n, 16n) === 0n ? { after: draw(5n, 2000n) * 1000n, rings: draw(6n, 4n) } : null,
    logs: draw(7n, 32n) === 0n,
    ending: ending < 1n ? "loop" : ending < 10n ? "panic" : ending < 100n ? "error" : "commit",
  } as const;
}

/** A hash of some numbers, in order, by the finaliser of SplitMix64. */
export function mix(...numbers: bigint[]): bigint {
  let hash = 0n;
  for (const number of numbers) {
    hash = BigInt.asUintN(64, (hash ^ number) + 0x9e3779b97f4a7c15n);
    hash = BigInt.asUintN(64, (hash ^ (hash >> 30n)) * 0xbf58476d1ce4e5b9n);
    hash = BigInt.asUintN(64, (hash ^ (hash >> 27n)) * 0x94d049bb133111ebn);
    hash ^= hash >> 31n;
  }
  return hash;
}
