// Making a match from a template, which is one HTTP request to any node.
//
// A machine that is gone looks like a busy one, and a second request would only add to a busy cluster's work. So it
// is a cheap probe that is sent to one node after another, and the first to answer that is asked.
// It is probed again while the request waits, and if it has fallen silent the search goes on beside that.

import { ERROR_CODES, RepriseError } from "./errors.js";
import { FIRST_OPENING_WAIT_MS, MAX_UNANSWERED } from "./limits.js";
import { socketUrl } from "./session/link.js";
import { rootUrl } from "./session/probes.js";

/** Longer than a node takes to answer that it does not know. */
const REQUEST_TIMEOUT_MS = 7000;
/** While no node can answer, all are asked again after each of these... */
const PAUSES_MS = [100, 200, 400, 800, 1600, 3200];
/** ...unless it has taken this long. */
const REPEATED_FOR_MS = 10_000;
/** A node that has promptly made a match is asked first, and without a probe, for so long. Its connection is still open. */
const FAVOURED_FOR_MS = 4000;

/** The last such node, and when. */
let favourite: { node: string; at: number } | undefined;

export interface MatchOptions {
  /** The URLs of one or more nodes. */
  nodes: string[];
  /** An admin token, a player's, or the studio's JWT. */
  token: string;
  /** The world whose module and rows it begins with. */
  template: string;
  /** All who use a key get the same match. */
  key: string;
}

/** A world that began as a copy of a template, and where to enter it. Pass both to `connect`. */
export interface Match {
  world: string;
  nodes: string[];
}

interface Answer {
  name?: string;
  urls?: string[];
  error?: { code: string; message: string; retry_after_ms?: number };
}

/** Makes the template's match with this key, unless there is one. It resolves once that can be entered. */
export async function createMatch(options: MatchOptions): Promise<Match> {
  const search = new Search(options);
  try {
    for (const pause of PAUSES_MS) {
      try {
        return await search.askEach();
      } catch (error) {
        const mayPass =
          error instanceof RepriseError && ["unavailable", "unknown"].includes(error.code);
        if (!mayPass || performance.now() >= search.began + REPEATED_FOR_MS) throw error;
      }
      await new Promise((resolve) => setTimeout(resolve, (pause * (1 + Math.random())) / 2));
    }
    return await search.askEach();
  } finally {
    search.stop();
  }
}

/** A probe that is out, or a request to a node that has fallen silent. */
interface Awaited {
  readonly node: string;
  readonly ended: Promise<Heard>;
  release(): void;
}

interface Heard {
  awaited: Awaited;
  /** The node's answer to a request, or what to say of it if it has been silent. */
  answer: Answer | undefined;
}

/** Finds out whether a node is silent. It asks for a node's root, since that does not count against an address's arrivals. */
class Probe implements Awaited {
  /** All the matches that are being made share one probe of a node, so that a stall adds no work for each. */
  static readonly #shared = new Map<string, Probe>();

  readonly node: string;
  readonly ended: Promise<Heard>;
  readonly #controller = new AbortController();
  #users = 0;

  /** It must be released. */
  static of(node: string, isNeeded: boolean): Probe {
    const probe = (isNeeded && Probe.#shared.get(node)) || new Probe(node, isNeeded);
    probe.#users++;
    return probe;
  }

  constructor(node: string, isNeeded: boolean) {
    this.node = node;
    this.ended = this.#send(isNeeded).then((answer) => ({ awaited: this, answer }));
  }

  async #send(isNeeded: boolean): Promise<Answer | undefined> {
    if (!isNeeded) return undefined;
    Probe.#shared.set(this.node, this);
    const { signal } = this.#controller;
    const timer = setTimeout(() => this.#controller.abort(), REQUEST_TIMEOUT_MS);
    try {
      const request = { redirect: "manual", cache: "no-store", signal } as const;
      // Once the answer has been read, its connection can be used again.
      await (await fetch(rootUrl(this.node), request)).arrayBuffer();
      return undefined;
    } catch (problem) {
      // A browser does not say whether it has blocked an answer, so only the request itself can tell.
      return signal.aborted ? unreached(this.node, problem) : undefined;
    } finally {
      clearTimeout(timer);
      this.#retire();
    }
  }

  /** One that no one waits for would keep a process from ending. */
  release(): void {
    if (--this.#users === 0 && this.#retire()) this.#controller.abort();
  }

  /** Returns whether it was still out. */
  #retire(): boolean {
    return Probe.#shared.get(this.node) === this && Probe.#shared.delete(this.node);
  }
}

class Search {
  readonly began = performance.now();
  readonly #options: MatchOptions;
  readonly #awaited = new Set<Awaited>();
  /** The nodes that have no probe or request out. */
  readonly #idle: string[] = [];
  /** Whether the search may yet go on beside a request. It does so once, since every node may only be slow. */
  #mayMoveOn: boolean;

  constructor(options: MatchOptions) {
    this.#options = options;
    this.#mayMoveOn = options.nodes.length > 1;
    for (const node of new Set(options.nodes)) {
      socketUrl(node, options.template);
      this.#idle.splice(Math.floor(Math.random() * (this.#idle.length + 1)), 0, node);
    }
  }

  /** Asks each node that answers a probe. It waits for silent ones only if there are no others. */
  async askEach(): Promise<Match> {
    const { nodes } = this.#options;
    let last = new RepriseError("malformed", "give the URL of at least one node");
    const untried = this.#idle.splice(0);
    const favoured =
      favourite && performance.now() < favourite.at + FAVOURED_FOR_MS && favourite.node;
    untried.sort((one, other) => Number(other === favoured) - Number(one === favoured));
    for (let unanswered = 0; untried.length + this.#awaited.size > 0;) {
      for (const node of untried.splice(0, 1)) {
        // A lone node needs no probe, since there is no other to ask.
        this.#awaited.add(Probe.of(node, nodes.length > 1 && node !== favoured));
        unanswered++;
      }
      const age = Math.min(performance.now() - this.began, REQUEST_TIMEOUT_MS);
      const wait = unanswered < MAX_UNANSWERED ? FIRST_OPENING_WAIT_MS : age;
      const heard = await firstOf(
        [...this.#awaited].map((it) => it.ended),
        untried.length + this.#idle.length > 0 ? wait : undefined,
      );
      if (!heard && untried.length === 0) break;
      if (!heard) continue;

      const { node } = heard.awaited;
      this.#awaited.delete(heard.awaited);
      const answer = heard.answer ?? (await this.#ask(node));
      if (!answer) continue;
      this.#idle.push(node);
      unanswered = 0;
      const { name, urls, error } = answer;
      if (name !== undefined && urls !== undefined) {
        return { world: name, nodes: entrances(nodes, node, urls) };
      }
      const code =
        ERROR_CODES.find((it) => it === (error?.code ?? "unavailable")) ?? "unrecognised";
      last = new RepriseError(
        code,
        error?.message ?? `${node} made no match`,
        error?.retry_after_ms,
      );
      if (!last.isTransient) break;
    }
    throw last;
  }

  /** Gives nothing if the node falls silent. Any answer then comes as a late probe's would. */
  async #ask(node: string): Promise<Answer | undefined> {
    const [began, controller] = [performance.now(), new AbortController()];
    const request: Awaited = {
      node,
      ended: ask(node, this.#options, controller).then((answer) => ({ awaited: request, answer })),
      release: () => controller.abort(),
    };
    const wait = this.#mayMoveOn ? FIRST_OPENING_WAIT_MS : undefined;
    let heard = await firstOf([request.ended], wait);
    while (!heard) {
      if (favourite?.node === node) favourite = undefined;
      const probe = Probe.of(node, true);
      heard = await firstOf([request.ended, probe.ended], wait);
      probe.release();
      if (heard?.awaited === request) break;
      if (!heard || heard.answer) {
        this.#awaited.add(request);
        this.#mayMoveOn = false;
        return undefined;
      }
      heard = await firstOf([request.ended], wait);
    }
    const at = performance.now();
    const isPrompt = heard.answer?.name !== undefined && at < began + FIRST_OPENING_WAIT_MS;
    favourite = isPrompt ? { node, at } : undefined;
    return heard.answer;
  }

  stop(): void {
    for (const it of this.#awaited) it.release();
  }
}

function firstOf(ends: Promise<Heard>[], withinMs: number | undefined): Promise<Heard | undefined> {
  let timer: ReturnType<typeof setTimeout> | undefined;
  const late = new Promise<undefined>((resolve) => {
    if (withinMs !== undefined) timer = setTimeout(() => resolve(undefined), withinMs);
  });
  return Promise.race([...ends, late]).finally(() => clearTimeout(timer));
}

/** If no given URL is that of a node with the match, they may be proxies, and the nodes' own out of reach. */
function entrances(given: string[], answered: string, serving: string[]): string[] {
  if (given.some((url) => serving.includes(url))) return serving;
  return given.length === 1 ? given : [...serving, answered];
}

async function ask(
  node: string,
  { token, template, key }: MatchOptions,
  controller: AbortController,
): Promise<Answer> {
  const socket = socketUrl(node, template).replace(/^ws/, "http");
  const url = `${socket.slice(0, socket.lastIndexOf("/"))}/matches/${encodeURIComponent(key)}`;
  const timer = setTimeout(() => controller.abort(), REQUEST_TIMEOUT_MS);
  try {
    const response = await fetch(url, {
      method: "PUT",
      headers: { Authorization: `Bearer ${token}` },
      redirect: "error",
      signal: controller.signal,
    });
    return (await response.json()) as Answer;
  } catch (problem) {
    return unreached(node, problem);
  } finally {
    clearTimeout(timer);
  }
}

function unreached(node: string, problem: unknown): Answer {
  return { error: { code: "unavailable", message: `${node} made no match: ${problem}` } };
}
