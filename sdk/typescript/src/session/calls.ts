// Calls, from when they are made until they are settled.
//
// A call keeps its sequence number at every attempt, and that is what makes it run at most once.
// The care is all in what may be said afterwards: "refused" promises that no attempt will ever run,
// including one that is still on its way through a node that the client has left.

import { pauseAfter, RepriseError, type Verdict } from "../errors.js";
import { MAX_ARGUMENT_BYTES, MAX_QUEUED_CALLS, MAX_UNSETTLED_CALLS } from "../limits.js";
import { type Answer, encode } from "../wire/messages.js";
import type { View } from "./view.js";

export interface Attempt {
  reducer: string;
  packed: Uint8Array;
}

export interface Invocation extends Attempt {
  /** When to stop trying. */
  deadline: number;
  /** What to send for the reducer as that is now, or why nothing may be. */
  repack(isInDoubt: boolean): Attempt | RepriseError;
  settle(verdict: Verdict<Uint8Array>): void;
}

interface Call extends Invocation {
  /** `inDoubt`: an attempt on an earlier link may have run, or may yet. */
  stage: "unsent" | "sent" | "inDoubt";
  /** Why a call in doubt is being withdrawn. */
  refusal?: RepriseError;
}

/** A call that has run, until the game may hear of it. */
interface Held {
  call: Invocation;
  verdict: Verdict<Uint8Array>;
  /** Where the view must be. */
  position: number;
}

/** It stands for the calls between these two sequence numbers, and keeps back later ones too. */
interface Barrier {
  after: number;
  until: number;
}

export class Calls {
  /** In the order of their sequence numbers. */
  readonly #unsettled = new Map<number, Call>();
  readonly #held = new Map<number, Held>();
  /** No call up to here is held. */
  #released = 0;
  #newest = 0;
  /** Every call up to here is settled. */
  #acknowledged = 0;
  /** The current link has been sent every unsettled call up to here. */
  #sent = 0;
  /** When to send the current link each withdrawal that is not on its way. */
  readonly #withdrawals = new Map<number, number>();
  /** No call's deadline is earlier. */
  #firstDeadline = Infinity;
  /** No call after any of these may be sent. The oldest comes first. */
  readonly #barriers = new Set<Barrier>();
  #latestBarrier: Barrier | undefined;

  /**
   * Keeps back the calls that are made from now on, until what this returns is called.
   * Given a reason, that refuses those which were made before the next hold began.
   */
  hold(): (refusal?: string) => void {
    const barrier = { after: this.#newest, until: Infinity };
    if (this.#latestBarrier) this.#latestBarrier.until = barrier.after;
    this.#latestBarrier = barrier;
    this.#barriers.add(barrier);
    return (refusal) => {
      if (!this.#barriers.delete(barrier) || refusal === undefined) return;
      const error = new RepriseError("unauthenticated", refusal);
      for (const [sequence, call] of [...this.#unsettled]) {
        if (barrier.after < sequence && sequence <= barrier.until)
          this.#giveUp(sequence, call, error);
      }
    };
  }

  add(invocation: Invocation): void {
    const error = this.#refusal(invocation);
    if (error) return invocation.settle({ outcome: "refused", error });
    this.#unsettled.set(++this.#newest, { ...invocation, stage: "unsent" });
    this.#firstDeadline = Math.min(this.#firstDeadline, invocation.deadline);
  }

  #refusal({ packed }: Invocation): RepriseError | undefined {
    if (packed.length > MAX_ARGUMENT_BYTES) {
      const message = `a call's arguments may be ${MAX_ARGUMENT_BYTES} bytes at most`;
      return new RepriseError("too_large", message);
    }
    if (this.#unsettled.size + this.#held.size >= MAX_QUEUED_CALLS) {
      return new RepriseError("overloaded", "this client has too many calls unsettled");
    }
    return undefined;
  }

  get areWaiting(): boolean {
    return this.#unsettled.size > 0;
  }

  get areInDoubt(): boolean {
    return this.#unsettled.get(this.#acknowledged + 1)?.stage === "inDoubt";
  }

  get areHeld(): boolean {
    return this.#held.size > 0;
  }

  get deadline(): number {
    return Math.min(this.#firstDeadline, ...this.#withdrawals.values());
  }

  /** What the current link is due: withdrawals, and calls in order as far as the window allows. */
  *messages(now: number): Generator<Uint8Array> {
    for (const [sequence, dueAt] of this.#withdrawals) {
      if (dueAt > now) continue;
      this.#withdrawals.delete(sequence);
      yield encode.withdraw(sequence);
    }
    this.#sent = Math.max(this.#sent, this.#acknowledged);
    const [{ after: last } = { after: this.#newest }] = this.#barriers;
    while (this.#sent < Math.min(last, this.#acknowledged + MAX_UNSETTLED_CALLS)) {
      const message = this.#attempt(++this.#sent);
      if (message) yield message;
    }
  }

  #attempt(sequence: number): Uint8Array | undefined {
    const call = this.#unsettled.get(sequence);
    if (!call) return undefined;

    const attempt = call.refusal ?? call.repack(call.stage !== "unsent");
    if (!(attempt instanceof RepriseError)) {
      if (call.stage === "unsent") call.stage = "sent";
      return encode.call(sequence, this.#acknowledged, attempt.reducer, attempt.packed);
    }
    const refusal = attempt;
    if (call.stage === "unsent") {
      this.#giveUp(sequence, call, refusal);
      return undefined;
    }
    call.refusal = refusal;
    return encode.withdraw(sequence);
  }

  /** Takes the answer to an attempt. If the call ran, its verdict waits to be released. */
  answered(sequence: number, answer: Answer, now: number): void {
    const call = this.#unsettled.get(sequence);
    if (!call) return;

    const verdict = verdictOn(call, answer);
    if (verdict) {
      this.#remove(sequence);
      if (!("position" in verdict)) call.settle(verdict);
      else this.#held.set(sequence, { call, verdict, position: verdict.position });
    } else if (answer.kind === "refused") {
      this.#withdrawals.set(sequence, call.refusal ? now + pauseAfter(answer.error) : now);
      call.refusal ??= answer.error;
    }
  }

  /**
   * Gives out verdicts in the order of the calls, which is that of their positions, and only once
   * the view shows their effects. After a change of node, replies can come in neither order.
   */
  release(view: View): void {
    for (; this.#released < this.#acknowledged; this.#released++) {
      const held = this.#held.get(this.#released + 1);
      if (held && !view.reach(held.position)) return;
      this.#held.delete(this.#released + 1);
      held?.call.settle(held.verdict);
    }
  }

  linkLost(): void {
    this.#sent = 0;
    this.#withdrawals.clear();
    for (const call of this.#unsettled.values()) {
      if (call.stage === "sent") call.stage = "inDoubt";
    }
  }

  /** Gives up on the calls whose deadlines have passed. */
  expire(now: number, view: View): void {
    if (now < this.#firstDeadline) return;
    const error = new RepriseError("unavailable", "the call's deadline passed");
    this.#firstDeadline = Infinity;
    for (const [sequence, call] of this.#unsettled) {
      if (call.deadline <= now) this.#giveUp(sequence, call, error);
      else this.#firstDeadline = Math.min(this.#firstDeadline, call.deadline);
    }
    this.release(view);
    for (const [sequence, { call }] of this.#held) {
      if (call.deadline > now) this.#firstDeadline = Math.min(this.#firstDeadline, call.deadline);
      else if (this.#held.delete(sequence)) call.settle({ outcome: "unknown", error });
    }
  }

  /** The positions of held verdicts need mean nothing to a new session. */
  sessionBegan(): void {
    for (const held of this.#held.values()) held.position = 0;
  }

  /** Gives up on the calls that were sent in a session which has ended. The rest go to the next. */
  giveUpSent(error: RepriseError): void {
    for (const [sequence, call] of this.#unsettled) {
      if (call.stage !== "unsent") this.#giveUp(sequence, call, error);
    }
  }

  giveUpAll(error: RepriseError): void {
    for (const [sequence, call] of this.#unsettled) this.#giveUp(sequence, call, error);
  }

  #giveUp(sequence: number, call: Call, error: RepriseError): void {
    this.#remove(sequence);
    call.settle({ outcome: call.stage === "unsent" ? "refused" : "unknown", error });
  }

  #remove(sequence: number): void {
    this.#unsettled.delete(sequence);
    this.#withdrawals.delete(sequence);
    while (this.#acknowledged < this.#newest && !this.#unsettled.has(this.#acknowledged + 1)) {
      this.#acknowledged++;
    }
  }
}

function verdictOn(call: Call, answer: Answer): Verdict<Uint8Array> | undefined {
  if (answer.kind === "ran") {
    const { position, result } = answer;
    return result instanceof RepriseError
      ? { outcome: "failed", position, error: result }
      : { outcome: "committed", position, value: result };
  }
  const { kind, error } = answer;
  if (kind === "refused" && call.stage !== "inDoubt") return { outcome: "refused", error };
  // Without the session's receipts, the node cannot speak for earlier attempts.
  if (error.code === "session_expired") return { outcome: "unknown", error };
  if (kind === "refused") return undefined;
  const reason = error.code === "superseded" ? lostRefusal() : error;
  return { outcome: "refused", error: call.refusal ?? reason };
}

/**
 * A call that was never withdrawn is superseded only if a node refused it, the refusal was lost, and
 * later calls went on. Sending it again would run it after them, so that is left to the game.
 */
function lostRefusal(): RepriseError {
  const message = "a node refused the call just before the connection broke";
  return new RepriseError("unavailable", message);
}
