// @ts-check
// Which nodes are up, found out without the directory, for when it does not answer.

import { HOME, nameAt, scrape } from "./api.js";

const REMEMBERED = "reprise-nodes";

/** @typedef {{ name: string, url?: string }} Node */

/**
 * Keeps the nodes' names and URLs for a tab that is opened during an outage.
 * @param {Node[]} nodes
 */
export function remember(nodes) {
  const text = JSON.stringify(nodes.map(({ name, url }) => ({ name, url })));
  if (localStorage.getItem(REMEMBERED + HOME) !== text)
    localStorage.setItem(REMEMBERED + HOME, text);
}

/**
 * Every node that is known, and whether it is up. A remembered URL may since have passed to another
 * cluster, so it is only asked its name, which takes no token.
 * @param {Node[]} listed The directory's last list, which is empty if it has given none.
 * @returns {Promise<(Node & { up: boolean })[]>}
 */
export async function survey(listed) {
  /** @type {Node[]} */
  const known =
    listed.length > 0 ? listed : JSON.parse(localStorage.getItem(REMEMBERED + HOME) ?? "[]");
  const [own, samples, names] = await Promise.all([
    nameAt(HOME),
    scrape(HOME).catch(() => []),
    Promise.all(known.map(({ url }) => url && nameAt(url))),
  ]);

  /** @type {Map<string, Node & { up: boolean }>} */
  const nodes = new Map(
    known.map((it, place) => [it.name, { ...it, up: names[place] === it.name }]),
  );
  for (const { labels, value } of samples.filter((it) => it.name === "peer_up")) {
    const node = nodes.get(labels.peer);
    nodes.set(labels.peer, { ...node, name: labels.peer, up: node?.up || value === 1 });
  }
  if (own) nodes.set(own, { url: HOME, ...nodes.get(own), name: own, up: true });
  return [...nodes.values()].sort((a, b) => a.name.localeCompare(b.name));
}
