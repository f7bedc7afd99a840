// What the cluster is doing: the directory's lists, and rates worked out from the nodes' metrics.
// A scrape asks nothing of any world, so watching costs the players nothing.

import { askAny, HOME, Refusal, scrape } from "./api.js";
import { remember, survey } from "./outage.js";

/** The beats that a plot shows. */
export const MEMORY = 120;
/** With more nodes than this, the overview goes by the directory alone for the rest. */
const MOST_SCRAPED = 24;
/** How many nodes are asked for the lists before that counts as an outage, besides the page's own. */
const MOST_SEEDS = 2;
/** A beat goes on without the lists after this long, so that its rates stay fresh in an outage. */
const LISTS_WAIT_MS = 500;

/**
 * Whether a node may be shown the token itself. A reader may have been broken into.
 * @param {{ duty: string, url: string }} node
 */
const isTrusted = ({ duty, url }) => duty === "votes" || url === HOME;

/** One node's metrics at one moment. */
class Reading {
  at = performance.now() / 1000;

  constructor(samples, before) {
    this.byWorld = Map.groupBy(samples, (it) => it.labels.world);
    this.before = before && Object.assign(before, { before: undefined });
  }

  all(name, world) {
    return (this.byWorld.get(world) ?? []).filter((it) => it.name === name);
  }

  value(name, world, labels = {}) {
    const matches = (it) => Object.entries(labels).every(([key, text]) => it.labels[key] === text);
    return this.all(name, world).find(matches)?.value;
  }

  /** A counter's growth in a second. One that has gone down has begun again, and says nothing. */
  rate(name, world, labels) {
    const growth = this.value(name, world, labels) - (this.before?.value(name, world, labels) ?? 0);
    return this.before && growth >= 0 ? growth / (this.at - this.before.at) : NaN;
  }

  role(world) {
    return this.all("world_role", world).find((it) => it.value === 1)?.labels.role;
  }
}

export class Pulse {
  nodes = [];
  worlds = [];
  /** By node. One that gave no metrics has `null`, and one that was not asked has nothing. */
  readings = new Map();
  /** By world: its last few beats. */
  trails = new Map();
  /** Why the directory gave no lists when it was last asked. `nodes` and `worlds` are then from before. */
  failure;
  /** During such a failure, each node that is known and whether it is up. */
  surveyed = [];
  /** Whether the directory has given the lists at all. */
  hasLists = false;
  /** The nodes that refused to give metrics, and so are up. */
  refusing = new Set();
  #listing;
  /** @type {Record<string, string | null>} By URL, the tokens that are each good on one reader. */
  #readerTokens = {};

  /**
   * What a request to a node must add. A reader is shown a token of its own, or none.
   * @param {{ duty: string, url: string }} node
   * @returns {RequestInit}
   */
  credentials(node) {
    if (isTrusted(node)) return {};
    return { headers: { Authorization: `Bearer ${this.#readerTokens[node.url] ?? ""}` } };
  }

  /** Asks again: the copies of one world, or the whole cluster. */
  async beat(focus) {
    this.#listing ??= this.#list().finally(() => (this.#listing = undefined));
    const enough = new Promise((wake) => this.hasLists && setTimeout(wake, LISTS_WAIT_MS));
    await Promise.race([this.#listing, enough]);

    const world = this.world(focus);
    const asked = world ? this.holders(world) : this.nodes.slice(0, MOST_SCRAPED);
    const refusing = new Set();
    const read = async (node) => {
      const { name, url } = node;
      try {
        const samples = await scrape(url, this.credentials(node));
        return [name, new Reading(samples, this.readings.get(name))];
      } catch (error) {
        if (error instanceof Refusal) refusing.add(name);
        return [name, null];
      }
    };
    this.readings = new Map(await Promise.all(asked.map(read)));
    this.refusing = refusing;
    this.worlds.forEach((it) => this.#remember(it));
  }

  async #list() {
    const trusted = this.nodes.filter(isTrusted);
    const answering = trusted.filter((it) => this.readings.get(it.name)).map((it) => it.url);
    // Each attempt after a failure starts elsewhere, since the first few nodes may be cut off.
    const start = this.failure ? Math.floor(Math.random() * answering.length) : 0;
    const seeds = [...new Set([...answering.slice(start, start + MOST_SEEDS), HOME])];
    try {
      const lists = [askAny(seeds, "nodes"), askAny(seeds, "worlds")];
      const [{ nodes }, { worlds }] = await Promise.all(lists);
      if (!nodes.every(isTrusted)) {
        const made = await askAny(seeds, "reader-tokens").catch(() => undefined);
        Object.assign(this.#readerTokens, made?.tokens);
      }
      // A world that has been deleted takes its plots with it, even if another has its name.
      const kept = new Set(worlds.map((it) => it.nonce));
      this.worlds.filter((it) => !kept.has(it.nonce)).forEach((it) => this.trails.delete(it.name));
      Object.assign(this, { nodes, worlds, failure: undefined, surveyed: [], hasLists: true });
      remember(nodes);
    } catch (failure) {
      const isOutage = !(failure.status < 500);
      const surveyed = isOutage ? await survey(this.nodes.slice(0, MOST_SCRAPED)) : [];
      Object.assign(this, { failure, surveyed });
    }
  }

  world(name) {
    return this.worlds.find((it) => it.name === name);
  }

  isUp({ name, up }) {
    if (this.readings.has(name)) return this.readings.get(name) !== null || this.refusing.has(name);
    return this.surveyed.find((it) => it.name === name)?.up ?? up;
  }

  holders({ voters, joining, read_copies }) {
    const names = [...voters, ...joining, ...read_copies];
    return this.nodes.filter((node) => names.includes(node.name));
  }

  /** The readings of the copies that serve a world. Those that are replaying would race. */
  serving(world) {
    const readings = [...this.readings.values()];
    return readings.filter((it) => it?.value("world_serving", world) === 1);
  }

  /** The URLs to ask about a world: those that serve it first, and the primary last of them. */
  urls(name) {
    const rank = ({ name: node }) => {
      const reading = this.readings.get(node);
      return reading?.value("world_serving", name) ? Number(reading.role(name) === "primary") : 2;
    };
    const world = this.world(name);
    const holders = world ? this.holders(world).filter(isTrusted) : [];
    return holders.sort((a, b) => rank(a) - rank(b)).map((node) => node.url);
  }

  latest(world) {
    return this.trails.get(world)?.at(-1) ?? {};
  }

  #remember({ name }) {
    const copies = this.serving(name);
    const sum = (of) => (copies.length ? copies.reduce((total, it) => total + of(it), 0) : NaN);
    const beat = {
      rate: copies[0]?.rate("world_transactions_total", name),
      work: copies[0]?.rate("world_work_seconds_total", name),
      players: sum((it) => it.value("world_players", name) ?? 0),
      ...latency(name, copies),
    };
    this.trails.set(name, [...(this.trails.get(name) ?? []), beat].slice(-MEMORY));
  }
}

/** The median and the 99th percentile of the calls since the last beat, on all of these copies. */
function latency(world, copies) {
  const HISTOGRAM = "world_call_seconds_bucket";
  const buckets = (copies[0]?.all(HISTOGRAM, world) ?? []).map(({ labels }) => ({
    bound: Number(labels.le),
    calls: copies.reduce((total, it) => total + (it.rate(HISTOGRAM, world, labels) || 0), 0),
  }));
  const quantile = (share) => {
    const wanted = share * buckets.at(-1)?.calls;
    const place = buckets.findIndex((it) => it.calls >= wanted);
    if (!(wanted > 0)) return NaN;
    const [low, high] = [buckets[place - 1] ?? { bound: 0, calls: 0 }, buckets[place]];
    const part = (wanted - low.calls) / (high.calls - low.calls);
    return low.bound + ((high.bound || low.bound) - low.bound) * part;
  };
  return { median: quantile(0.5), tail: quantile(0.99) };
}
