// One world: how busy it is, how each of its copies stands, and what its time goes on.

import { ask, Refusal } from "../api.js";
import { badge, card, figure, make, meter, refresh, table } from "../dom.js";
import * as format from "../format.js";
import { plot } from "../plot.js";
import { SortedTable } from "../sorting.js";

/** How much of a reducer's rate is the last beat's, which keeps the rows from jumping about. */
const SMOOTHING = 0.3;

const REDUCER_KEYS = {
  Reducer: (it) => it.name,
  "Calls/s#": (it) => it.calls,
  "Work each#": (it) => it.each,
  "Failed#": (it) => it.failing,
  "Share of the work#": (it) => it.work,
};

export function world(pulse, name) {
  const [alarms, figures] = [make("div.alarms"), make("div.figures")];
  const [rate, latency] = [make("div"), make("div")];
  const [copies, reducers] = [
    make("div.scroll"),
    new SortedTable(REDUCER_KEYS, "Share of the work#"),
  ];
  const [statuses, usage] = [new Map(), new Map()];

  function draw() {
    const [trail, now] = [pulse.trails.get(name) ?? [], pulse.latest(name)];
    const line = (label, tone, key) => ({ label, tone, values: trail.map((it) => it[key]) });
    const listed = pulse.world(name);
    refresh(
      figures,
      figure("players", format.whole(now.players)),
      figure("transactions a second", format.whole(now.rate)),
      figure("of a core, in reducers", format.percent(now.work)),
      figure("in rows and indexes", format.weight(pulse.failure ? NaN : listed?.bytes)),
    );
    refresh(alarms, ...failures([...statuses.values()]));
    refresh(rate, plot([line("a second", "warm", "rate")], format.rate));
    const quantiles = [line("p99", "cool", "tail"), line("median", "good", "median")];
    refresh(latency, plot(quantiles, format.span));
    refresh(copies, copyTable(pulse, name, listed ? pulse.holders(listed) : [], statuses));
    showReducers(reducers, name, usage, pulse.serving(name).length > 0);
  }

  function update() {
    const listed = pulse.world(name);
    for (const node of listed ? pulse.holders(listed) : []) {
      const status = ask(node.url, `worlds/${name}/status`, undefined, pulse.credentials(node));
      const note = (it) => statuses.set(node.name, it);
      const explain = (error) =>
        error instanceof Refusal
          ? { role: "unknown", refusal: error.message }
          : { refusal: "it does not answer" };
      status.catch(explain).then(note).then(draw);
    }
    measure(usage, pulse.serving(name)[0], name);
    draw();
  }

  const plots = make(
    "div.pair",
    card("Transactions", rate),
    card("Time to answer a call", latency),
  );
  const tables = [card("Copies", copies), card("Reducers", reducers.element)];
  return { element: [alarms, figures, plots, ...tables], update };
}

/** What keeps failing while every copy is well: repeating timers, and HTTP calls. */
function failures(statuses) {
  const first = (part) => statuses.map((it) => it[part]).find((it) => it?.length > 0);
  const [timers, calls] = [first("failing_timers"), first("failing_calls")];
  const error = (it) => [badge("bad", "failing"), make("small", it.error)];
  const timerColumns = {
    Reducer: (it) => make("b", it.reducer),
    "Failures in a row#": (it) => format.whole(it.failures),
    "Last error": error,
  };
  const callColumns = {
    To: (it) => make("b", it.to),
    "Attempts#": (it) => format.whole(it.attempts),
    "Last error": error,
  };
  return [
    timers && card("Repeating timers that keep failing", table(timerColumns, timers)),
    calls && card("HTTP calls that are being tried again", table(callColumns, calls)),
  ].filter(Boolean);
}

function copyTable(pulse, world, nodes, statuses) {
  const rows = nodes.map(({ name }) => ({
    ...statuses.get(name),
    name,
    metric: (metric) => pulse.readings.get(name)?.value(`world_${metric}`, world),
  }));
  const role = ({ role, votes, refusal }) => {
    if (refusal) return [badge("bad", role ?? "down"), make("small", refusal)];
    return role && badge(role === "primary" ? "good" : "plain", votes ? role : "read copy");
  };
  const agreement = ({ metric }) => {
    if (metric("disputed")) return badge("bad", "disputed");
    const agreed = metric("agreed_position");
    return agreed ? [badge("good", "agreed"), make("span.faint", ` at ${agreed}`)] : "–";
  };
  const archived = ({ archive }) =>
    archive?.alarm
      ? [badge("bad", "failing"), make("small", archive.alarm)]
      : format.position(archive?.position);
  const columns = {
    Node: (it) => make("b", it.name),
    Role: role,
    "Epoch#": (it) => format.whole(it.epoch),
    "Position#": (it) => format.position(it.position),
    "Hash there": (it) => make("code.faint", { title: it.hash }, it.hash?.slice(0, 8)),
    "Last compared": agreement,
    "Lag#": (it) => format.span(it.metric("lag_seconds")),
    "Seen archived#": archived,
  };
  return table(columns, rows, "There is no such world.");
}

/** Brings each reducer's smoothed rates up to date. Without a reading there are none. */
function measure(usage, reading, world) {
  const all = reading?.all("reducer_calls_total", world) ?? [];
  const earlier = new Map(usage);
  usage.clear();
  for (const { labels, value } of all) {
    const before = earlier.get(labels.reducer);
    const smooth = (key, metric) => {
      const now = reading.rate(`reducer_${metric}_total`, world, labels);
      const then = Number.isFinite(before?.[key]) ? before[key] : now;
      return Number.isFinite(now) ? then + (now - then) * SMOOTHING : then;
    };
    usage.set(labels.reducer, {
      name: labels.reducer,
      calls: smooth("calls", "calls"),
      work: smooth("work", "work_seconds"),
      each: reading.value("reducer_work_seconds_total", world, labels) / value,
      failing: reading.value("reducer_failures_total", world, labels) / value,
      bars: reading.value("reducer_throttles_total", world, labels),
    });
  }
}

function showReducers(reducers, world, usage, isServed) {
  const rows = [...usage.values()].sort((a, b) => b.each - a.each);
  const total = rows.reduce((sum, it) => sum + (it.work || 0), 0);
  const link = ({ name }) => make("a", { href: `#/${world}/history?reducer=${name}` }, name);
  const columns = {
    Reducer: (it) => [link(it), " ", it.bars > 0 && badge("bad", `throttled ${it.bars} times`)],
    "Calls/s#": (it) => format.whole(it.calls),
    "Work each#": (it) => format.span(it.each),
    "Failed#": (it) => format.percent(it.failing),
    "Share of the work#": (it) => format.percent(it.work / total),
    "": (it) => meter(it.work / total),
  };
  reducers.show(
    columns,
    rows,
    isServed ? "No reducer has run since the last publish." : "No serving copy is heard from.",
  );
}
