// Timing a link's silences.
//
// A paused or cut-off node closes no socket, so silence is the only sign. It is also what a lost
// packet or a full network looks like, so it only puts the link in doubt, and another node is asked.
// Any frame counts as life: a node that answers pings will see its calls through, or say that it cannot.

import {
  CALM_MS,
  FIRST_OPENING_WAIT_MS,
  KEEPALIVE_MS,
  LEAST_QUEUE_MS,
  MAX_DOUBT_MS,
  MAX_EXCUSES,
  MAX_ROUND_TRIP_MS,
  MAX_STALL_MS,
  MAX_STRETCH,
  MAX_STRETCHED_WAIT_MS,
  OWN_PAUSE_MS,
  QUEUES_PER_ANSWER,
  RECOVERY_WAIT_MS,
  STRETCH_FACTOR,
} from "../limits.js";
import { encode } from "../wire/messages.js";

/**
 * How long a node may be silent. The client adds its round trip and a half to the first two, and
 * stretches them after a false alarm.
 */
export interface Patience {
  /** While a reply is owed, the silence after which the client pings. */
  pingAfterMs: number;
  /** The further silence after which it asks another node, and leaves if that has lost this one too. */
  leaveAfterMs: number;
  /** Takes the place of the first while nothing is owed. */
  idleMs: number;
}

const USUAL_PATIENCE: Patience = { pingAfterMs: 80, leaveAfterMs: 120, idleMs: 700 };

export class Watch {
  /** Whether the node has said that it can answer nothing for now. The client is then looking for another already. */
  isCutOff = false;
  readonly #patience: Patience;
  /** What the waits are multiplied by, after false alarms. */
  #stretch = 1;
  #calmSince = 0;
  /** The lower of the last two measurements, so that one lost packet does not count. */
  #roundTrip: number | undefined;
  #lastMeasurement = 0;
  /** The least that has been measured on this link. */
  #shortest = 0;
  /** How many probes there have been, and when the last was sent if it is unanswered. */
  #probes = 0;
  #probedAt: number | undefined;

  #heardAt = 0;
  /** When the first part came of a frame that is not yet whole. */
  #arrivingSince: number | undefined;
  /** Since when the node has owed an answer, if it does. */
  #owedSince: number | undefined;
  /** Whether something is owed that may be large, or that an earlier link did not see through. */
  #isCatchingUp = true;
  /** When the client pinged, if it has heard nothing since. */
  #pingedAt: number | undefined;
  /** Since when that ping has been overdue. */
  #doubtedAt: number | undefined;
  /** Own pauses during this silence. */
  #excuses = 0;
  #keepaliveAt = 0;

  constructor(patience: Partial<Patience> = {}) {
    this.#patience = { ...USUAL_PATIENCE, ...patience };
  }

  /** Starts on a new link, whose node owes a welcome. Opening it took two round trips, or more. */
  restart(openingMs: number, now: number): void {
    this.#shortest = this.#lastMeasurement = openingMs / 2;
    this.#roundTrip = Math.min(this.#lastMeasurement, MAX_ROUND_TRIP_MS);
    this.#calmSince = this.#heardAt = this.#owedSince = now;
    this.#probedAt = this.#arrivingSince = this.#pingedAt = this.#doubtedAt = undefined;
    this.#probes = this.#excuses = 0;
    [this.#isCatchingUp, this.isCutOff] = [true, false];
    this.#keepaliveAt = now + KEEPALIVE_MS;
  }

  heard(now: number): void {
    this.heardPart(now);
    this.#arrivingSince = undefined;
  }

  heardPart(now: number): void {
    if (this.#stretch > 1) this.#reviewStretch(now);
    this.#arrivingSince ??= now;
    this.#heardAt = now;
    this.#pingedAt = this.#doubtedAt = undefined;
    this.#excuses = 0;
  }

  /** Patience does not shrink while whatever needed it may still be unanswered. */
  #reviewStretch(now: number): void {
    const { pingAfterMs, leaveAfterMs } = this.#patience;
    const expectedSince = Math.max(this.#owedSince ?? this.#pingedAt ?? now, this.#heardAt);
    if (now - expectedSince >= this.#usual(pingAfterMs) + this.#usual(leaveAfterMs)) {
      this.#calmSince = now;
    } else if (now >= this.#calmSince + CALM_MS && !this.#isCatchingUp) {
      [this.#stretch, this.#calmSince] = [this.#stretch / 2, now];
    }
  }

  beMorePatient(now: number): void {
    this.#stretch = Math.min(this.#stretch * STRETCH_FACTOR, MAX_STRETCH);
    this.#calmSince = now;
  }

  /** A pong may come unasked, so only a probe is timed. */
  ping(mayProbe: boolean, now: number): Uint8Array {
    if (!mayProbe || this.#probedAt !== undefined) return encode.ping();
    this.#probedAt = now;
    return encode.probe(++this.#probes);
  }

  probed(number: number, now: number): void {
    if (this.#probedAt === undefined || number !== this.#probes) return;
    this.#roundTrip = Math.min(this.#lastMeasurement, now - this.#probedAt, MAX_ROUND_TRIP_MS);
    [this.#lastMeasurement, this.#probedAt] = [now - this.#probedAt, undefined];
    this.#shortest = Math.min(this.#shortest, this.#lastMeasurement);
  }

  /** An answer takes a round trip or more, so a prompt one shows at once that a queue has gone. */
  setOwed(isOwed: boolean, isCatchingUp: boolean, now: number): void {
    this.#isCatchingUp = isCatchingUp;
    if (!isOwed && this.#owedSince !== undefined) {
      this.#roundTrip = Math.min(this.#roundTrip ?? 0, now - this.#owedSince);
    }
    this.#owedSince = isOwed ? (this.#owedSince ?? now) : undefined;
  }

  get roundTrip(): number | undefined {
    return this.#roundTrip;
  }

  get isInDoubt(): boolean {
    return this.#doubtedAt !== undefined;
  }

  get deadline(): number {
    if (this.#doubtedAt !== undefined) return this.#doubtedAt + MAX_DOUBT_MS;
    return Math.min(this.#endOfSilence, this.#keepaliveAt);
  }

  get #endOfSilence(): number {
    if (this.#pingedAt !== undefined) {
      const spent = this.#heardAt - (this.#arrivingSince ?? this.#heardAt);
      return this.#pingedAt + Math.max(this.answerWait, Math.min(spent, MAX_STALL_MS));
    }
    const wait = this.#stretched(this.#usual(this.#patience.pingAfterMs));
    const idle = this.#heardAt + Math.max(this.#patience.idleMs, wait);
    if (this.#owedSince === undefined || this.isCutOff) return idle;
    return Math.min(Math.max(this.#owedSince, this.#heardAt) + wait, idle) + this.#queueing;
  }

  /** A call crosses a full network's queues more often than a ping, and a ping for each would keep them full. */
  get #queueing(): number {
    const queue = Math.max((this.#roundTrip ?? 0) - this.#shortest - LEAST_QUEUE_MS, 0);
    return Math.min(queue * QUEUES_PER_ANSWER, MAX_ROUND_TRIP_MS);
  }

  /** What the silence calls for. */
  poll(now: number): "ping" | "leave" | undefined {
    const { deadline, isInDoubt } = this;
    if (now < deadline) return undefined;
    const isOver = now >= this.#endOfSilence;
    if (!isInDoubt && (!isOver || this.#pingedAt === undefined)) {
      this.#keepaliveAt = now + KEEPALIVE_MS;
      if (isOver) this.#pingedAt = now;
      return "ping";
    }

    // The ping may not have left, or its answer may lie unread, so the wait starts again.
    if (now - deadline > OWN_PAUSE_MS && this.#excuses++ < MAX_EXCUSES) {
      [this.#pingedAt, this.#doubtedAt] = [now, isInDoubt ? now : undefined];
      this.#keepaliveAt = now + KEEPALIVE_MS;
      return undefined;
    }
    this.#doubtedAt = now;
    return isInDoubt ? "leave" : undefined;
  }

  /** How long a node that is alive may take to answer a ping. */
  get answerWait(): number {
    return this.#stretched(this.#usual(this.#patience.leaveAfterMs));
  }

  /** How long a socket has to itself, before another is opened beside it. */
  get openingWait(): number {
    const least = this.#patience.pingAfterMs + this.#patience.leaveAfterMs;
    if (this.#roundTrip !== undefined) return this.#stretched(least + this.#roundTrip * 4);
    return Math.max(least, FIRST_OPENING_WAIT_MS);
  }

  /** How long a link in doubt may yet recover, if its node is alive. Where a socket is slow to open, so is TCP to repair one. */
  recoveryWait(openingMs: number): number {
    return this.#stretched(Math.max(openingMs, RECOVERY_WAIT_MS));
  }

  /** How long a node that says it is cut off is given to come back: no time at all, unless there have been false alarms. */
  get cutOffWait(): number {
    return this.answerWait - this.#usual(this.#patience.leaveAfterMs);
  }

  #usual(least: number): number {
    return least + (this.#roundTrip ?? 0) * 1.5;
  }

  #stretched(wait: number): number {
    return Math.max(Math.min(wait * this.#stretch, MAX_STRETCHED_WAIT_MS), wait);
  }
}
