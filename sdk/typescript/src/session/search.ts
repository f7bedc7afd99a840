// Opening sockets, and choosing the one to say hello on.
//
// A hello takes the session from whichever link has it, and opening a socket takes nothing. So a client
// whose link is in doubt keeps it, and opens another to a node that says how things stand. It moves only
// if that is better, and a link that recovers meanwhile has cost no view and no call.
//
// The other sockets are kept until the client is welcomed, so that a quick refusal cuts no slow node short.

import { ATTEMPT_TIMEOUT_MS, MAX_ATTEMPTS, MAX_REFUSING } from "../limits.js";
import type { Link } from "./link.js";
import type { Failure, Node, Nodes } from "./nodes.js";
import type { Watch } from "./watch.js";

/** A node closes a socket that has no hello sooner than this, unless it has lost its power. */
function expiry({ phase, dialledAt, openedAt }: Link): number {
  return (phase === "opening" ? dialledAt : openedAt) + ATTEMPT_TIMEOUT_MS;
}

/** Its methods take the link that has the session, if one has. */
export class Search {
  /** The node whose invitation the client is taking up. */
  #invitedTo: Node | undefined;
  /** The links on which it has not said hello, oldest first. */
  #attempts: Link[] = [];
  /** Whether it has no link, or one that is in doubt or cut off. */
  #needsLink = false;
  readonly #nodes: Nodes;
  readonly #watch: Watch;
  readonly #open: (node: Node, now: number) => Link;

  constructor(nodes: Nodes, watch: Watch, open: (node: Node, now: number) => Link) {
    [this.#nodes, this.#watch, this.#open] = [nodes, watch, open];
  }

  invite(node: Node, now: number): void {
    if (this.#attempts.length === 0 && node.acceptInvitation(now)) this.#invitedTo = node;
  }

  isInvited(attempt: Link): boolean {
    return attempt.node.url === this.#invitedTo?.url;
  }

  /** Returns the attempt to move to, if it is time to. */
  tend(link: Link | undefined, now: number): Link | undefined {
    for (const attempt of [...this.#attempts]) {
      if (now >= expiry(attempt) || (this.isInvited(attempt) && attempt.isRefusing)) {
        this.giveUp(attempt, "silent", now);
      }
    }

    const wasNeeded = this.#needsLink;
    this.#needsLink = !link || this.#watch.isInDoubt || this.#cutOffUntil(link) <= now;
    if (this.#needsLink) this.#nodes.beginSearch(now);
    else if (wasNeeded) this.#callOff(link, now);

    const ready = this.#attempts.filter((it) => this.#readyAt(link, it) <= now);
    if (ready.length > 0) return ready.find((it) => !it.isRefusing) ?? ready[0];
    for (let next = this.#nextDial(link); next && next[1] <= now; next = this.#nextDial(link)) {
      this.#dial(next[0], now);
    }
    return undefined;
  }

  deadline(link: Link | undefined): number {
    const each = this.#attempts.map((it) => Math.min(expiry(it), this.#readyAt(link, it)));
    const cutOff = this.#needsLink ? Infinity : this.#cutOffUntil(link);
    return Math.min(...each, cutOff, this.#nextDial(link)?.[1] ?? Infinity);
  }

  /** A link whose hello is only being held has no view that would be worth waiting for. */
  #cutOffUntil(link: Link | undefined): number {
    const wait = link?.phase === "welcomed" ? this.#watch.cutOffWait : 0;
    return (link?.cutOffAt ?? Infinity) + wait;
  }

  /** From when a socket is better than the link that the client has. */
  #readyAt(link: Link | undefined, attempt: Link): number {
    const { openedAt, dialledAt } = attempt;
    if (!this.#needsLink && !this.#invitedTo) return Infinity;
    if (!link) return openedAt;
    if (attempt.isRefusing) return Infinity;
    // Nobody can be asked about a node that has not said which it is.
    if (link.nodeId === undefined) return openedAt;
    // It may be an older node, or only busy. So a node that answers is not left for it.
    if (attempt.nodeId === undefined) {
      return this.#watch.isInDoubt ? openedAt + this.#watch.answerWait : Infinity;
    }
    if (this.hasReasonToMove(link, attempt)) return openedAt;
    return this.#watch.isInDoubt
      ? openedAt + this.#watch.recoveryWait(openedAt - dialledAt)
      : Infinity;
  }

  /** Whether there is more to go by than silence. */
  hasReasonToMove(link: Link, attempt: Link): boolean {
    const isLost = link.nodeId !== undefined && attempt.unreachable.includes(link.nodeId);
    return isLost || link.cutOffAt !== Infinity || this.isInvited(attempt);
  }

  /** Where to open a socket next, and the time before which not to. */
  #nextDial(link: Link | undefined): [Node, number] | undefined {
    if (this.#attempts.length === 0 && this.#invitedTo) return [this.#invitedTo, -Infinity];
    const hasEnough =
      this.#attempts.filter((it) => it.isRefusing).length >= MAX_REFUSING ||
      this.#attempts.some((it) => it.nodeId !== undefined && !it.isRefusing);
    return this.#needsLink && !hasEnough ? this.nextNode(link) : undefined;
  }

  nextNode(link?: Link): [Node, number] | undefined {
    const [heldSince, headStart] = [this.heldSince(link), this.#watch.openingWait];
    return this.#nodes.next({ link, heldSince, attempts: this.#attempts, headStart });
  }

  /** Since when the link's node has been cut off, if it still answers and so will say when that ends. */
  heldSince(link: Link | undefined): number | undefined {
    return link?.cutOffAt === Infinity || this.#watch.isInDoubt ? undefined : link?.cutOffAt;
  }

  /** It is the second oldest attempt that makes way, so that the oldest has time to finish however far away its node is. */
  #dial(node: Node, now: number): void {
    const [, second] = this.#attempts.filter((it) => !it.isRefusing);
    if (second && this.#attempts.length === MAX_ATTEMPTS) this.giveUp(second, "silent", now);
    const attempt = this.#open(node, now);
    attempt.isRepeat = this.#nodes.dialled(node, now);
    this.#attempts.push(attempt);
  }

  giveUp(attempt: Link, failure: Failure, now: number): void {
    this.#attempts = this.#attempts.filter((it) => it !== attempt);
    attempt.close();
    if (this.isInvited(attempt)) this.#invitedTo = undefined;
    this.#nodes.failed(attempt.node, failure, now);
  }

  /** Hands an attempt over. Those that were dialled earlier and have yet to open are the slower for it. */
  take(attempt: Link, now: number): void {
    for (const earlier of this.#attempts.slice(0, this.#attempts.indexOf(attempt))) {
      if (earlier.phase === "opening") this.#nodes.failed(earlier.node, "silent", now);
    }
    this.#nodes.reached(attempt.node);
    this.#attempts = this.#attempts.filter((it) => it !== attempt);
    [this.#invitedTo, this.#needsLink] = [undefined, false];
  }

  /** Ends the search, until it is tended again. */
  stop(): void {
    this.#needsLink = false;
    this.closeAll();
  }

  closeAll(): void {
    this.#invitedTo = undefined;
    for (const attempt of this.#attempts.splice(0)) attempt.close();
  }

  /** The link has recovered. A search for a welcome goes on until there is one. */
  #callOff(link: Link | undefined, now: number): void {
    this.closeAll();
    this.#watch.beMorePatient(now);
    if (link?.phase === "welcomed") this.#nodes.endSearch();
  }
}
