// The whole cluster at a glance: its worlds, with the worst off first, and its nodes.

import { badge, card, figure, make, meter, refresh, table } from "../dom.js";
import * as format from "../format.js";
import { sparkline } from "../plot.js";
import { SortedTable } from "../sorting.js";

const MOST_WORLDS_SHOWN = 200;
const USUAL_VOTERS = 3;
const WORLD_KEYS = {
  World: (it) => it.name,
  Health: (it) => it.health[0],
  "Players#": (it) => it.players,
  "Transactions/s#": (it) => it.rate,
  "p99#": (it) => it.tail,
  "Size#": (it) => it.bytes,
};

export function overview(pulse) {
  const [figures, unshown, nodes] = [make("div.figures"), make("div.note"), make("div.scroll")];
  const worlds = new SortedTable(WORLD_KEYS, "Health");
  const search = make("input", { type: "search", placeholder: "Find a world", oninput: update });

  function update() {
    // While no copy of any world is heard from, nothing is known of the totals.
    const total = (key) => {
      const known = pulse.worlds.map((it) => pulse.latest(it.name)[key]).filter(Number.isFinite);
      const isUnknown = known.length === 0 && (pulse.worlds.length > 0 || !pulse.hasLists);
      return isUnknown ? NaN : known.reduce((sum, it) => sum + it, 0);
    };
    const all = pulse.hasLists ? pulse.nodes : pulse.surveyed;
    const up = all.filter((node) => pulse.isUp(node));
    refresh(
      figures,
      figure("worlds", format.whole(pulse.hasLists ? pulse.worlds.length : NaN)),
      figure("nodes up", all.length > 1 || pulse.hasLists ? `${up.length} of ${all.length}` : "–"),
      figure("players", format.whole(total("players"))),
      figure("transactions a second", format.whole(total("rate"))),
    );
    const found = pulse.worlds.filter((it) => format.matches(it.name, search.value));
    showWorlds(worlds, pulse, found);
    const isCut = found.length > MOST_WORLDS_SHOWN;
    refresh(unshown, isCut && `The first ${MOST_WORLDS_SHOWN} of ${format.whole(found.length)}.`);
    refresh(nodes, nodeTable(pulse, all));
  }

  const element = [
    figures,
    card(["Worlds", search], worlds.element, unshown),
    card("Nodes", nodes),
  ];
  return { element, update };
}

/** How urgent it is, a tone, and some words. */
function health(pulse, { name, voters, joining }) {
  const readings = voters.map((voter) => pulse.readings.get(voter));
  const any = (metric) => readings.some((it) => it?.value(metric, name) === 1);
  const serving = readings.filter((it) => it?.value("world_serving", name) === 1).length;
  // A voter that has been down for a while loses its seat, and is then listed as joining.
  const wanted = Math.max(voters.length, Math.min(voters.length + joining.length, USUAL_VOTERS));
  if (readings.includes(undefined)) return [0, "faint", "not asked"];
  if (voters.some((it) => pulse.refusing.has(it))) return [2, "warm", "unknown"];
  if (serving === 0) return [3, "bad", "down"];
  if (any("world_disputed")) return [3, "bad", "copies differ"];
  if (readings.some((it) => it?.value("world_failing_timers", name) > 0)) {
    return [3, "bad", "a timer keeps failing"];
  }
  if (serving < wanted) return [2, "warm", `${serving} of ${wanted} copies`];
  return any("world_archive_failing") ? [1, "warm", "archive failing"] : [0, "good", "healthy"];
}

function copies(pulse, world) {
  return pulse.holders(world).map((node) => {
    const reading = pulse.readings.get(node.name);
    const role = reading?.role(world.name);
    const isOut = !pulse.isUp(node) || reading?.value("world_serving", world.name) === 0;
    const tone = isOut ? "bad" : role === "primary" ? "good" : "plain";
    return make(
      `span.chip.${tone}`,
      { title: isOut ? "down" : role },
      node.name,
      tone === "good" && " · primary",
      isOut && " · down",
    );
  });
}

function showWorlds(list, pulse, worlds) {
  const rows = worlds.map((it) => ({ ...it, ...pulse.latest(it.name), health: health(pulse, it) }));
  rows.sort((a, b) => a.name.localeCompare(b.name));
  const columns = {
    World: (it) => make("a", { href: `#/${it.name}/` }, it.name),
    Health: (it) => badge(...it.health.slice(1)),
    Copies: (it) => copies(pulse, it),
    "Players#": (it) => format.whole(it.players),
    "Transactions/s#": (it) => format.whole(it.rate),
    "": (it) => sparkline((pulse.trails.get(it.name) ?? []).map((beat) => beat.rate)),
    "p99#": (it) => format.span(it.tail),
    "Size#": (it) => format.weight(it.bytes),
  };
  list.show(columns, rows, whyNoWorlds(pulse), MOST_WORLDS_SHOWN);
}

function whyNoWorlds(pulse) {
  if (pulse.worlds.length > 0) return "No world has that in its name.";
  return pulse.failure
    ? "The worlds cannot be listed during the outage."
    : "No worlds. Try `reprise publish`.";
}

function nodeTable(pulse, nodes) {
  const value = (node, name) => pulse.readings.get(node.name)?.value(name);
  const state = (node) => {
    if (!pulse.isUp(node)) return badge("bad", "down");
    return node.draining ? badge("warm", "draining") : badge("good", "up");
  };
  const columns = {
    Node: (it) => make("b", it.name),
    State: state,
    Address: (it) => make("span.faint", it.url, it.zone && ` · ${it.zone}`),
    "Copies#": (it) => format.whole(it.copies),
    "Connections#": (it) => format.whole(value(it, "connections")),
    "Cores#": (it) => format.rate(pulse.readings.get(it.name)?.rate("process_cpu_seconds_total")),
    "Memory#": (it) => format.bytes(value(it, "process_resident_memory_bytes")),
    "Disk free#": (it) => format.bytes(value(it, "disk_free_bytes")),
    "Disk used": (it) => meter(1 - value(it, "disk_free_bytes") / value(it, "disk_size_bytes")),
  };
  return table(columns, nodes, "No node has answered.");
}
