// The last few values of one moving thing, so that it can be drawn between two of them.

import { checkMs } from "./errors.js";
import { INTERPOLATED_VALUES } from "./limits.js";

/** Where a thing is: `fraction` of the way between two values. Beyond either end, they are the same. */
export interface Blend<Value> {
  from: Value;
  to: Value;
  /** From 0 to 1. */
  fraction: number;
}

/** Give it each value with `clock.updatedAt`, and ask it for `clock.renderTime`. */
export class Interpolator<Value> {
  readonly #maxStepMs: number;
  /** Oldest first. */
  readonly #values: { time: number; value: Value }[] = [];

  /** A move takes `maxStepMs` at most. After a longer gap, the thing is taken to have stood still until then. */
  constructor(maxStepMs: number) {
    checkMs("the longest step", maxStepMs);
    this.#maxStepMs = maxStepMs;
  }

  /** Adds a value, in place of any that are not earlier. Without a time, as from an older node, it replaces them all. */
  push(time: number | undefined, value: Value): void {
    time ??= 0;
    checkMs("a time", time);
    const values = this.#values;
    while ((values.at(-1)?.time ?? -1) >= time) values.pop();
    if (values.push({ time, value }) > INTERPOLATED_VALUES) values.shift();
  }

  /** There is no answer until it has a value. It never guesses beyond the last, which it gives if the time is unknown. */
  at(time: number | undefined): Blend<Value> | undefined {
    time ??= Infinity;
    checkMs("a time", time);
    const values = this.#values;
    let next = values.length;
    while ((values[next - 1]?.time ?? -1) > time) next--;
    const [start, end] = [values[Math.max(next - 1, 0)], values[next] ?? values.at(-1)];
    if (!start || !end) return undefined;
    const [step, left] = [Math.min(end.time - start.time, this.#maxStepMs), end.time - time];
    return {
      from: start.value,
      to: end.value,
      fraction: left > 0 && left < step ? 1 - left / step : 0,
    };
  }
}
