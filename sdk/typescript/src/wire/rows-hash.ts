// The hash by which a client shows that it already has a live query's rows. docs/reference/protocol.md defines it.

const rotate = (word: number, bits: number): number => (word << bits) | (word >>> (32 - bits));

/** The rows are packed, and may come in any order. */
export function hashRows(seed: number, rows: Iterable<Uint8Array>): bigint {
  let [highSum, lowSum] = [0, 0];
  for (const row of rows) {
    let [high, low] = [seed, ~seed];
    for (let place = 0; place < row.length + 3; place++) {
      high = rotate(Math.imul(high ^ (row[place] ?? 1), 0x9e3779b1), 15);
      low = rotate(Math.imul(low ^ high, 0x85ebca77), 13);
      high = (high + low) | 0;
    }
    highSum = (highSum + high) >>> 0;
    lowSum = (lowSum + low) >>> 0;
  }
  return (BigInt(highSum) << 32n) | BigInt(lowSum);
}
