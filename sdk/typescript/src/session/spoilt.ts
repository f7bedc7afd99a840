// The queries that the rows do not allow for now. The rest of the view goes on without them.

import { RepriseError } from "../errors.js";
import {
  LEAST_SPOILT_RETRY_MS,
  MOST_SPOILT_REQUESTS,
  MOST_SPOILT_RETRY_MS,
  SPOILT_ASKED_SINGLY,
  SPOILT_GAP_MS,
  SPOILT_PER_REQUEST,
} from "../limits.js";
import { Signal } from "../signal.js";

export class Spoilt {
  /** The one that the node's next refusal is for. */
  named: number | undefined;
  /** Those that the view is being restored without. Their rows stay in the cache until it is. */
  readonly omitted = new Map<number, [sql: string, reason: RepriseError]>();
  /** Those that have left the cache. Each in turn is asked for again. */
  waiting: string[] = [];
  readonly lost = new Signal<[sql: string, reason: RepriseError]>();
  /** How many have come back since one was last lost or refused. */
  #run = 0;
  /** Whether one has been refused again. */
  #isStuck = false;
  #since = 0;
  /** Each refusal adds its share of the pause to this, which begins when the requests are sent. */
  #pausedUntil = 0;
  #retryAt = 0;

  get deadline(): number {
    return this.waiting.length > 0 ? this.#retryAt : Infinity;
  }

  /** The queries of each request to send now. Hundreds would take too long at a round trip each, and a refusal names only one. */
  attempt(now: number): string[][] {
    const most = Math.min(1 + this.waiting.length / SPOILT_PER_REQUEST, MOST_SPOILT_REQUESTS);
    const count = this.#isStuck ? Math.floor(most) : 1;
    [this.#pausedUntil, this.#retryAt] = [now, now + this.#shareOfPause(now)];
    if (this.#run >= SPOILT_ASKED_SINGLY) return [this.waiting.slice(0, this.#run)];
    return this.waiting.slice(0, count).map((sql) => [sql]);
  }

  /** The view has been restored. Returns what the game is to be told. */
  restored(now: number): [sql: string, reason: RepriseError][] {
    const omitted = [...this.omitted.values()];
    this.omitted.clear();
    if (omitted.length > 0) [this.#since, this.#retryAt] = [now, now + LEAST_SPOILT_RETRY_MS];
    if (omitted.length > 0) this.#run = 0;
    this.waiting.push(...omitted.map(([sql]) => sql));
    return omitted.map(([sql, { message }]) => [sql, new RepriseError("throttled", message)]);
  }

  /** They share the pause, so that each is asked for as often as one alone would be. */
  #shareOfPause(now: number): number {
    const round = Math.max(now - this.#since, LEAST_SPOILT_RETRY_MS);
    return Math.floor(Math.min(round, MOST_SPOILT_RETRY_MS) / this.waiting.length);
  }

  /** The first so many are back, so the next are due. */
  returned(count: number, now: number): void {
    this.waiting.splice(0, count);
    this.#run += count;
    this.#retryAt = now;
  }

  /** The first so many are refused again, for now or for good. Of several, each may yet do by itself. */
  refused(count: number, error: RepriseError, isFinal: boolean, now: number): void {
    this.#run = 0;
    if (count > 1) {
      this.#retryAt = now;
      return;
    }
    this.#isStuck = true;
    this.#pausedUntil += this.#shareOfPause(now);
    this.#retryAt = Math.max(this.#pausedUntil, now + SPOILT_GAP_MS);
    for (const sql of this.waiting.splice(0, 1)) {
      if (isFinal) this.lost.emit(sql, error);
      else this.waiting.push(sql);
    }
  }

  clear(): void {
    this.omitted.clear();
    this.waiting = [];
  }
}
