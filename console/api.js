// Asking the nodes.

const TOKEN = "reprise-token";
const PATIENCE_MS = 3000;

/** The node that served the page, with any path that a proxy has put before it. */
export const HOME = new URL("..", location.href).href.replace(/\/$/, "");

/** It lasts as long as the tab does, and is sent only to the page's own node and to those that vote. */
export const token = {
  get: () => sessionStorage.getItem(TOKEN),
  set: (text) => sessionStorage.setItem(TOKEN, text),
  forget: () => sessionStorage.removeItem(TOKEN),
};

/** What a node said in place of an answer. */
export class Refusal extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

async function get(url, patienceMs = PATIENCE_MS, request = {}) {
  if (/[^!-~]/.test(token.get())) {
    throw new Refusal(401, "a token has no spaces, curly quotes or accents; copy it again");
  }
  const headers = { Authorization: `Bearer ${token.get()}`, ...request.headers };
  const response = await fetch(url, {
    ...request,
    headers,
    signal: AbortSignal.timeout(patienceMs),
  });
  if (response.ok) return response;
  // A proxy answers in its own way for a node that is down.
  const said = await response.json().catch(() => undefined);
  if (!said?.error)
    throw new Error(`${new URL(url).host} answers ${response.status}, and not as a node`);
  throw new Refusal(response.status, said.error.message);
}

/**
 * The name of the node at a URL, if one answers. It sends no token.
 * @param {string} node
 * @returns {Promise<string | undefined>}
 */
export function nameAt(node) {
  const answer = fetch(`${node}/v1/alive`, { signal: AbortSignal.timeout(PATIENCE_MS) });
  return answer
    .then((it) => it.json())
    .then(
      (it) => it.node,
      () => undefined,
    );
}

/** A 64-bit number that JavaScript would round is kept whole. */
function exact(_, value, context) {
  const isRounded = Number.isInteger(value) && !Number.isSafeInteger(value);
  return isRounded && /^-?\d+$/.test(context?.source) ? BigInt(context.source) : value;
}

export async function ask(node, path, patienceMs, request) {
  return JSON.parse(await (await get(`${node}/v1/${path}`, patienceMs, request)).text(), exact);
}

/** The first answer from some nodes, tried in turn. A refusal `followsDoubt` if an earlier node gave no answer. */
export async function askAny(nodes, path, patienceMs, request) {
  let failure = new Error("no node has a copy");
  for (const [place, node] of nodes.entries()) {
    try {
      return await ask(node, path, patienceMs, request);
    } catch (error) {
      if (error.status < 500) throw Object.assign(error, { followsDoubt: place > 0 });
      // A node's own words say more than a failure to reach another.
      if (!(failure instanceof Refusal)) failure = error;
    }
  }
  throw failure;
}

/** A node's metrics, as a list of `{ name, labels, value }`. */
export async function scrape(node, request) {
  const response = await get(`${node}/metrics`, PATIENCE_MS, request);
  const lines = (await response.text()).matchAll(/^(\w+)(\{.*\})? (\S+)$/gm);
  return [...lines].map(([, name, labels = "", value]) => ({
    name: name.replace(/^reprise_/, ""),
    labels: Object.fromEntries([...labels.matchAll(/(\w+)="([^"]*)"/g)].map((it) => it.slice(1))),
    value: Number(value),
  }));
}
