// The client's estimate of the world's clock.
//
// Each time that a node gives is late by however long it took to come, so the estimate follows whichever
// was least late. It runs a little slow, so that it also follows a route that has become slower, without
// ever stepping back.

import { CLOCK_SLIP } from "./limits.js";
import { checkMs } from "./errors.js";

/** The round trip, and the time that reducers see. Times are milliseconds since 1970, as for `Date`. */
export interface WorldClock {
  /** How long the node takes to answer a ping, once a socket has opened. */
  readonly roundTripMs: number | undefined;
  /** The world's time at the latest update, if the option `timestamps` is on. */
  readonly updatedAt: number | undefined;
  /** The world's time now. It is known once a ping has been answered, or an update has had a timestamp. */
  now(): number | undefined;
  /**
   * The time to draw others at: `delayMs` before that of an update which comes promptly now. Within a
   * session it never goes back. Two of the world's ticks make a good delay.
   */
  renderTime(delayMs: number): number | undefined;
}

export class Clock implements WorldClock {
  updatedAt: number | undefined;
  readonly #roundTrip: () => number | undefined;
  /** The least late of the times that have come, and when it came. */
  #freshest: { time: number; cameAt: number } | undefined;
  /** The sum of the steps on this link. */
  #linkMs = 0;

  constructor(roundTrip: () => number | undefined) {
    this.#roundTrip = roundTrip;
  }

  get roundTripMs(): number | undefined {
    return this.#roundTrip();
  }

  now(): number | undefined {
    return this.#arriving(performance.now() + (this.roundTripMs ?? 0) / 2);
  }

  renderTime(delayMs: number): number | undefined {
    checkMs("a delay", delayMs);
    const arriving = this.#arriving(performance.now());
    return arriving === undefined ? undefined : arriving - delayMs;
  }

  #arriving(now: number): number | undefined {
    const freshest = this.#freshest;
    return freshest && freshest.time + (now - freshest.cameAt) * (1 - 1 / CLOCK_SLIP);
  }

  linkBegan(): void {
    this.#linkMs = 0;
  }

  /** The world may be another of the same name. */
  sessionBegan(): void {
    this.#freshest = this.updatedAt = undefined;
  }

  stepped(stepMs: number, now: number): void {
    this.#linkMs += stepMs;
    this.updatedAt = Math.max(this.updatedAt ?? 0, this.#linkMs);
    this.#heard(this.#linkMs, now);
  }

  probed(micros: bigint, now: number): void {
    if (micros > 0n) this.#heard(Number(micros) / 1000, now);
  }

  #heard(time: number, now: number): void {
    if ((this.#arriving(now) ?? -Infinity) < time) this.#freshest = { time, cameAt: now };
  }
}
