// Telling a node that is gone from one that is busy, or far away.
//
// A paused or cut-off node closes no socket, so silence is the only sign. Any frame counts as life:
// a node that answers pings will see its calls through, or say that it cannot.

import {
  CROWDED_STRETCH,
  KEEPALIVE_MS,
  MAX_EXCUSES,
  MAX_STALL_MS,
  MAX_STRETCH,
  OWN_PAUSE_MS,
  STRETCH_REVIEW_MS,
} from "../limits.js";

/** How long a node may be silent. The client stretches these while every node seems slow. */
export interface Patience {
  /** While a reply is owed, the silence after which the client pings. */
  pingAfterMs: number;
  /** While a reply is owed, the further silence, besides a round trip, after which it leaves. */
  leaveAfterMs: number;
  /** Takes the place of each of those at other times. */
  idleMs: number;
}

const USUAL_PATIENCE: Patience = { pingAfterMs: 80, leaveAfterMs: 120, idleMs: 1000 };

export class Watch {
  #stretch = 1;
  /** The least that it is on this link. */
  #leastStretch = 1;
  readonly #patience: Patience;
  #heardAt = 0;
  /** When the first part came of a frame that is not yet whole. */
  #arrivingSince = Infinity;
  /** Since when the node has owed a prompt answer. */
  #owedSince = Infinity;
  /** When the client pinged, if it has heard nothing since. */
  #pingedAt: number | undefined;
  /** When the oldest unanswered ping was sent. */
  #timingSince: number | undefined;
  #roundTrip = 0;
  #timedAt = 0;
  /** Own pauses during this silence. */
  #excuses = 0;

  constructor(patience: Partial<Patience> = {}) {
    this.#patience = { ...USUAL_PATIENCE, ...patience };
  }

  /** What patience is multiplied by. */
  get stretch(): number {
    return Math.max(this.#stretch, this.#leastStretch);
  }

  /** Starts on a new link. */
  restart(mayBeCrowded: boolean, now: number): void {
    this.#leastStretch = mayBeCrowded ? CROWDED_STRETCH : 1;
    this.heard(now);
    this.#owedSince = Infinity;
    this.#timingSince = undefined;
  }

  heard(now: number): void {
    this.heardPart(now);
    this.#arrivingSince = Infinity;
  }

  heardPart(now: number): void {
    this.#arrivingSince = Math.min(this.#arrivingSince, now);
    this.#heardAt = now;
    this.#pingedAt = undefined;
    this.#excuses = 0;
  }

  /** A ping has been sent. */
  time(now: number): void {
    this.#timingSince ??= now;
    this.#timedAt = now;
  }

  /**
   * A pong that would have come in good time with half the patience halves it, but not while
   * whatever needed that patience may still be unanswered.
   */
  ponged(isCatchingUp: boolean, now: number): void {
    if (this.#timingSince === undefined) return;
    this.#roundTrip = Math.min(now - this.#timingSince, this.#patience.idleMs);
    this.#timingSince = undefined;
    if (!isCatchingUp && this.#roundTrip * 4 < this.#patience.leaveAfterMs * this.stretch) {
      this.#stretch = Math.max(this.#stretch / 2, 1);
      this.#leastStretch = Math.max(this.#leastStretch / 2, 1);
    }
  }

  setOwed(isOwed: boolean, now: number): void {
    this.#owedSince = isOwed ? Math.min(this.#owedSince, now) : Infinity;
  }

  beMorePatient(): void {
    this.#stretch = Math.min(this.#stretch * 2, MAX_STRETCH);
  }

  get deadline(): number {
    const { pingAfterMs, leaveAfterMs, idleMs } = this.#patience;
    const start = this.#pingedAt ?? this.#heardAt;
    const whenOwed = this.#pingedAt === undefined ? pingAfterMs : leaveAfterMs + this.#roundTrip;
    const owed = Math.max(this.#owedSince, start) + whenOwed * this.stretch;
    const usual = Math.min(owed, start + Math.max(idleMs, whenOwed) * this.stretch);
    const stall = Math.min(this.#heardAt - this.#arrivingSince, MAX_STALL_MS);
    return this.#pingedAt === undefined ? usual : Math.max(usual, start + stall);
  }

  /** What the silence calls for. */
  poll(now: number): "ping" | "leave" | undefined {
    const { deadline } = this;
    const interval = this.stretch > 1 ? STRETCH_REVIEW_MS : KEEPALIVE_MS;
    if (now < deadline) return now >= this.#timedAt + interval ? "ping" : undefined;
    const hasPinged = this.#pingedAt !== undefined;
    this.#pingedAt = now;
    if (!hasPinged) return "ping";

    // The ping may not have left, or its answer may lie unread, so the wait starts again.
    return now - deadline > OWN_PAUSE_MS && this.#excuses++ < MAX_EXCUSES ? undefined : "leave";
  }
}
