// What the cluster is doing: the directory's lists, and rates worked out from the nodes' metrics.
// A scrape asks nothing of any world, so watching costs the players nothing.

import { askAny, scrape } from "./api.js";

/** The beats that a plot shows. */
export const MEMORY = 120;
/** With more nodes than this, the overview goes by the directory alone for the rest. */
const MOST_SCRAPED = 24;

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
  /** By node. One that did not answer has `null`, and one that was not asked has nothing. */
  readings = new Map();
  /** By world: its last few beats. */
  trails = new Map();

  /** Asks again: the copies of one world, or the whole cluster. */
  async beat(focus) {
    const answering = this.nodes.filter((it) => this.readings.get(it.name)).map((it) => it.url);
    const seeds = [...answering, location.origin];
    const lists = Promise.all([askAny(seeds, "nodes"), askAny(seeds, "worlds")]);
    // A cluster without a directory is when the metrics are wanted most.
    const failure = await lists.then(
      ([{ nodes }, { worlds }]) => void Object.assign(this, { nodes, worlds }),
      (error) => error,
    );

    const world = this.worlds.find((it) => it.name === focus);
    const asked = world ? this.holders(world) : this.nodes.slice(0, MOST_SCRAPED);
    const read = async ({ name, url }) => {
      const samples = await scrape(url).catch(() => null);
      return [name, samples && new Reading(samples, this.readings.get(name))];
    };
    this.readings = new Map(await Promise.all(asked.map(read)));
    this.worlds.forEach((it) => this.#remember(it));
    if (failure) throw failure;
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
    const world = this.worlds.find((it) => it.name === name);
    const holders = world ? this.holders(world) : [];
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
