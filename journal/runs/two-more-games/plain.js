// What both models share: a seeded generator, and SQL's steps over arrays.

let state = 1;

export function below(bound) {
  state = (state * 48271) % 2147483647;
  return state % bound;
}

/** Low numbers come far more often than high ones. */
export const skewed = (bound) => Math.floor(bound * (below(1e6) / 1e6) ** 3);
export const pick = (list) => list[below(list.length)];
export const times = (count, make) => Array.from({ length: count }, (_, place) => make(place));

/** The watchers, and then players who are offline. */
export const everyone = (watchers, count) =>
  times(count, (it) => watchers[it] ?? (it + 1).toString(16).padStart(32, "0"));

/** The first rows by some columns, which are all ascending or all descending. */
export function first(rows, columns, limit, sign = 1) {
  const compare = (a, b) => {
    const column = columns.find((it) => a[it] !== b[it]);
    return column ? (a[column] < b[column] ? -sign : sign) : 0;
  };
  return rows.toSorted(compare).slice(0, limit);
}

export function sums(rows, key, column) {
  const totals = new Map();
  for (const row of rows) totals.set(row[key], (totals.get(row[key]) ?? 0) + row[column]);
  return [...totals].map(([value, total]) => ({ [key]: value, total }));
}
