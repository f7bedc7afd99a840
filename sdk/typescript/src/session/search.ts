// Opening sockets, and choosing the one to say hello on.
//
// A hello takes the session from whichever link has it, and opening a socket takes nothing. So a client
// whose link is in doubt keeps it, and opens another to a node that says how things stand. It moves only
// if that is better, and a link that recovers meanwhile has cost no view and no call.

import { MAX_ATTEMPTS, OPENING_TIMEOUT_MS } from "../limits.js";
import type { Link } from "./link.js";
import type { Failure, Node, Nodes } from "./nodes.js";
import type { Watch } from "./watch.js";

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
      const isLate = attempt.phase === "opening" && now >= attempt.dialledAt + OPENING_TIMEOUT_MS;
      if (isLate || (this.isInvited(attempt) && attempt.isRefusing)) {
        this.giveUp(attempt, "silent", now);
      }
    }

    const wasNeeded = this.#needsLink;
    this.#needsLink = !link || this.#watch.isInDoubt || this.#cutOffUntil(link) <= now;
    if (this.#needsLink) this.#nodes.beginSearch(now);
    else if (wasNeeded) this.#callOff(link, now);

    const ready = this.#attempts.filter((it) => this.#readyAt(link, it) <= now);
    if (ready.length > 0) return ready.find((it) => !it.isRefusing) ?? ready[0];
    const [node, at] = this.#nextDial(link) ?? [];
    if (node && at !== undefined && at <= now) this.#dial(node, now);
    return undefined;
  }

  deadline(link: Link | undefined): number {
    const each = this.#attempts.map((it) =>
      it.phase === "opening" ? it.dialledAt + OPENING_TIMEOUT_MS : this.#readyAt(link, it),
    );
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
    if (!link) return openedAt;
    if (attempt.isRefusing) return Infinity;
    // Nobody can be asked about a node that has not said which it is.
    if (link.nodeId === undefined) return openedAt;
    if (attempt.nodeId === undefined) return openedAt + this.#watch.answerWait;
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
    const newest = this.#attempts[this.#attempts.length - 1];
    if (!newest && this.#invitedTo) return [this.#invitedTo, -Infinity];
    const next = this.#needsLink ? this.nextNode(link) : undefined;
    if (!newest || !next) return next;

    const isFull = this.#attempts.length === MAX_ATTEMPTS && newest.phase !== "opening";
    if (isFull || this.#attempts.some((it) => it.phase !== "opening" && !it.isRefusing)) return;
    const wait = Math.max(
      this.#watch.openingWait,
      this.#nodes.headStart(newest.dialledAt, next[0]),
    );
    return [next[0], Math.max(next[1], newest.dialledAt + wait)];
  }

  nextNode(link?: Link): [Node, number] | undefined {
    const links = link ? [link, ...this.#attempts] : this.#attempts;
    const refuses = (it: Link) =>
      it === link ? it.cutOffAt !== Infinity && !this.#watch.isInDoubt : it.isRefusing;
    const urls = (some: Link[]) => some.map((it) => it.node.url);
    return this.#nodes.next(urls(links), urls(links.filter(refuses)));
  }

  /** It is the newest attempt that makes way, so that the oldest has time to finish however far away its node is. */
  #dial(node: Node, now: number): void {
    const newest = this.#attempts[MAX_ATTEMPTS - 1];
    if (newest) this.giveUp(newest, "silent", now);
    this.#nodes.dialled(now);
    this.#attempts.push(this.#open(node, now));
  }

  giveUp(attempt: Link, failure: Failure, now: number): void {
    this.#attempts = this.#attempts.filter((it) => it !== attempt);
    attempt.close();
    if (this.isInvited(attempt)) this.#invitedTo = undefined;
    this.#nodes.failed(attempt.node, failure, now);
  }

  /** Hands an attempt over. One that was dialled earlier and has yet to open is the slower for it. */
  take(attempt: Link, now: number): void {
    const [oldest] = this.#attempts;
    this.#attempts = this.#attempts.filter((it) => it !== attempt);
    if (oldest?.phase === "opening") this.giveUp(oldest, "silent", now);
  }

  closeAll(): void {
    [this.#invitedTo, this.#needsLink] = [undefined, false];
    for (const attempt of this.#attempts.splice(0)) attempt.close();
  }

  /** The link has recovered. A search for a welcome goes on until there is one. */
  #callOff(link: Link | undefined, now: number): void {
    this.closeAll();
    this.#watch.beMorePatient(now);
    if (link?.phase === "welcomed") this.#nodes.endSearch();
  }
}
