// Making a match from a template, which is one HTTP request to any node.

import { ERROR_CODES, RepriseError } from "./errors.js";
import { socketUrl } from "./session/link.js";

/** Longer than a node takes to answer that it does not know. */
const REQUEST_TIMEOUT_MS = 7000;
/** While no node can answer, all are asked again after each of these. */
const PAUSES_MS = [100, 200, 400, 800, 1600, 3200];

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
  for (const pause of PAUSES_MS) {
    const began = performance.now();
    try {
      return await askEach(options);
    } catch (error) {
      const mayPass =
        error instanceof RepriseError && ["unavailable", "unknown"].includes(error.code);
      if (!mayPass || performance.now() >= began + REQUEST_TIMEOUT_MS) throw error;
    }
    await new Promise((resolve) => setTimeout(resolve, (pause * (1 + Math.random())) / 2));
  }
  return askEach(options);
}

async function askEach(options: MatchOptions): Promise<Match> {
  const first = Math.floor(Math.random() * options.nodes.length);
  let last = new RepriseError("malformed", "give the URL of at least one node");
  for (const node of [...options.nodes.slice(first), ...options.nodes.slice(0, first)]) {
    const { name, urls, error } = await ask(node, options);
    if (name !== undefined && urls !== undefined) {
      return { world: name, nodes: entrances(options.nodes, node, urls) };
    }
    const code = ERROR_CODES.find((it) => it === (error?.code ?? "unavailable")) ?? "unrecognised";
    last = new RepriseError(code, error?.message ?? `${node} made no match`, error?.retry_after_ms);
    if (!last.isTransient) break;
  }
  throw last;
}

/** If no given URL is that of a node with the match, they may be proxies, and the nodes' own out of reach. */
function entrances(given: string[], answered: string, serving: string[]): string[] {
  if (given.some((url) => serving.includes(url))) return serving;
  return given.length === 1 ? given : [...serving, answered];
}

async function ask(node: string, { token, template, key }: MatchOptions): Promise<Answer> {
  const socket = socketUrl(node, template).replace(/^ws/, "http");
  const url = `${socket.slice(0, socket.lastIndexOf("/"))}/matches/${encodeURIComponent(key)}`;
  try {
    const response = await fetch(url, {
      method: "PUT",
      headers: { Authorization: `Bearer ${token}` },
      redirect: "error",
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    return (await response.json()) as Answer;
  } catch (problem) {
    return { error: { code: "unavailable", message: `${node} made no match: ${problem}` } };
  }
}
