// Players with the real client, who predict. Each line that this prints is something that one of them did or saw.
// They play until a line comes on the standard input, and then settle their calls and say what they hold.

import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import WebSocket from "ws";
import predicted from "./predicted.js";
import { World } from "./world.js";

const {
  nodes,
  world: name,
  players,
  pauseMs,
  seed,
  views,
  roaming,
  reads,
} = JSON.parse(process.argv[2]);
const KINDS =
  "unit unit slay flag flag score score furl look look earn earn earn cheat join leave loot loot spend befriend spurn cry cry ponder ponder".split(
    " ",
  );
let [state, lastOp, isOver] = [seed, 0, false];

function below(end) {
  state = (Math.imul(state, 1664525) + 1013904223) >>> 0;
  return Math.floor((state / 2 ** 32) * end);
}

const oneOf = (items) => items[below(items.length)];
const fill = (sql) => sql.replaceAll("$n", below(12) - 6);
const text = (value) =>
  JSON.stringify(value, (_, it) => (typeof it === "bigint" ? Number(it) : it));
const plain = (rows) => [...rows].map((it) => Object.values(it));
const sorted = (rows) => plain(rows).map(text).sort().join();

async function play(player) {
  const note = (what, more) =>
    console.log(text({ what, player, at: Number(process.hrtime.bigint() / 1000n), ...more }));
  const options = {
    nodes,
    world: name,
    WebSocket,
    predict: predicted,
    timestamps: true,
    compress: player % 2 === 0,
  };
  const world = await World.connect(options);
  const { camera } = world.tables;
  const [watched, told] = [new Set(), new Map()];
  let [unsettled, offered, earned] = [0, 0, 0];
  note("began", { identity: world.identity });

  /** Notes only the results that differ from the last that were noted. */
  function look(what) {
    const changed = {};
    for (const sql of watched) {
      const result = world.result(sql);
      const seen = { rows: plain(result), sampledAt: result.sampledAt };
      if (told.get(sql) !== text(seen)) changed[sql] = seen;
      told.set(sql, text(seen));
    }
    for (const sql of told.keys()) if (!watched.has(sql) && told.delete(sql)) changed[sql] = null;
    note(what, { position: world.position, ms: world.clock.updatedAt, changed });
  }

  async function watch(...queries) {
    for (;;) {
      try {
        await world.subscribe(...queries);
        return queries.forEach((it) => watched.add(it));
      } catch (error) {
        note(error.isTransient ? "busy" : "trouble", { why: `${queries}: ${error}` });
        if (!error.isTransient) return;
        await sleep(200);
      }
    }
  }

  async function call(kind) {
    const move = { op: ++lastOp, kind, a: below(40), b: below(20) - 10, c: below(20) - 10 };
    [unsettled, offered] = [unsettled + 1, offered + (kind === "earn")];
    note("call", move);
    const { outcome, position, error } =
      await world.reducers[kind === "ponder" ? kind : "act"].attempt(move);
    earned += kind === "earn" && outcome === "committed";
    note("verdict", { op: move.op, outcome, position, view: world.position, why: error?.code });
    if (--unsettled > 0) return;
    const differs = [...watched].filter(
      (it) => sorted(world.result(it).predicted) !== sorted(world.result(it)),
    );
    note("settled", { rows: world.prediction.rows, differs });
  }

  async function read() {
    const sql = fill(oneOf(reads));
    const sent = Number(process.hrtime.bigint() / 1000n);
    await world.sql(sql).then(
      ({ rows, position }) => note("read", { sql, sent, position, rows: plain(rows) }),
      (error) => note(error.isTransient ? "busy" : "trouble", { why: `${sql}: ${error}` }),
    );
  }

  async function roam() {
    while (!isOver) {
      const sql = fill(oneOf(roaming));
      await watch(sql);
      await sleep(below(4000));
      watched.delete(sql);
      await world.unsubscribe(sql).catch(() => {});
    }
  }

  world.events.cry.on(({ op }) => note("cry", { op }));
  world.onUpdate(({ position, missedEvents }) => {
    note("update", { position, missedEvents });
    if (below(4) === 0) look("view");
  });
  world.onConnected((url) => note("connected", { url }));
  world.onViewLost((why) => note("trouble", { why: `the view is lost: ${why}` }));
  world.onQueryLost((sql, why) => note("trouble", { why: `${sql} is lost: ${why}` }));
  world.onClosed((why) => note("trouble", { why: `closed: ${why}` }));
  await watch("SELECT * FROM camera", "SELECT * FROM cry", ...views.filter(() => below(3) > 0));
  watched.delete("SELECT * FROM cry");
  note("watching", { position: world.position });
  world.onPrediction(() => {
    const coins = (rows) => rows.get(world.identity)?.coins ?? 0;
    note("predicted", {
      coins: coins(camera.predicted),
      confirmed: coins(camera),
      offered,
      earned,
    });
  });

  const pending = new Set([roam()]);
  while (!isOver) {
    const it = below(30) === 0 ? read() : call(oneOf(KINDS));
    pending.add(it);
    it.then(() => pending.delete(it));
    do await sleep(below(2 * pauseMs));
    while (pending.size > 40);
  }
  await Promise.all(pending);
  await call("earn");
  look("view");
  note("ended", { predicted: world.prediction.predicted });
}

once(process.stdin, "data").then(() => (isOver = true));
await Promise.all(Array.from({ length: players }, (_, it) => play(it)));
process.stdout.write("", () => process.exit());
