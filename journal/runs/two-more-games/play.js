// Plays a game on a fresh cluster, with one live query at a time, and prints what each costs.
// A sample of the watchers is checked against the game's plain model after each query.
//
//   node play.js REPRISE GAME WATCHERS SCALE [PATTERN]

import { execFileSync } from "node:child_process";
import { mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import WebSocket from "ws";
import { Client } from "./bindings/reprise.js";

const [binary, name, count, scale, pattern = ""] = process.argv.slice(2);
const ACTIONS = Number(process.env.ACTIONS ?? 1000);
const ACTIONS_PER_ROUND = 20;
const CHECKED_WATCHERS = 25;

const folder = mkdtempSync(`${tmpdir()}/two-games-`);
const run = (...words) => execFileSync(binary, words, { stdio: ["ignore", "pipe", "inherit"] });
run("cluster", "up", "--data", `${folder}/cluster`);
const cluster = JSON.parse(readFileSync(`${folder}/cluster/cluster.json`, "utf8"));
const nodes = cluster.nodes.map((it) => it.url);
Object.assign(process.env, { REPRISE_URL: nodes.join(), REPRISE_TOKEN: cluster.token });

// Pings to thousands of idle sockets outweigh most queries, so the threads that serve views are counted apart.
// Those come and go, so they are read often.
const viewThreads = new Map();
const read = (path) => readFileSync(path, "utf8");

/** The processor time of the three nodes, in microseconds: of their views and jobs, and in all. */
function used() {
  let all = 0;
  for (const { pid } of cluster.nodes) {
    const fields = read(`/proc/${pid}/stat`).split(") ")[1].split(" ");
    all += (Number(fields[11]) + Number(fields[12])) * 10_000;
    for (const thread of readdirSync(`/proc/${pid}/task`).map((it) => `/proc/${pid}/task/${it}`)) {
      try {
        if (!/^(views|lanes|job)/.test(read(`${thread}/comm`))) continue;
        viewThreads.set(thread, Number(read(`${thread}/schedstat`).split(" ")[0]) / 1000);
      } catch {
        // It has ended.
      }
    }
  }
  return { all, views: [...viewThreads.values()].reduce((a, b) => a + b, 0) };
}
setInterval(used, 500);

/** The real time that the view actors have been busy, on whatever thread, in microseconds. */
async function busy() {
  const headers = { authorization: `Bearer ${cluster.token}`, connection: "close" };
  const pages = nodes.map(async (it) => (await fetch(`${it}/metrics`, { headers })).text());
  const line = new RegExp(`views_busy_seconds_total{world="${name}"} (.*)`);
  return (await Promise.all(pages)).reduce((sum, it) => sum + it.match(line)[1] * 1e6, 0);
}

const text = (row) =>
  JSON.stringify(Object.entries(row).sort(), (_, it) => (typeof it === "bigint" ? Number(it) : it));

async function measure(game, clients, query) {
  const sqlOf = (client) => query.sql(client.identity);
  const rowsOf = (it) => (query.table ? it.table(query.table) : it.result(sqlOf(it)));
  const [trouble, stops] = [new Map(), []];
  const note = (what) => trouble.set(what, (trouble.get(what) ?? 0) + 1);
  let changes = 0;

  const [beforeLoad, watching] = [used(), []];
  for (let start = 0; query.sql && start < clients.length; start += 50) {
    const loads = clients.slice(start, start + 50).map(async (client) => {
      await client.subscribe(sqlOf(client));
      watching.push(client);
      for (const hook of ["onInsert", "onUpdate", "onDelete"]) {
        stops.push(rowsOf(client)[hook](() => changes++));
      }
      stops.push(client.onQueryLost(() => note("query lost")));
      stops.push(client.onDisconnected((error) => note(error.message.replace(/ to http.*/, ""))));
    });
    await Promise.all(loads.map((it) => it.catch((error) => note(error.message))));
  }
  const [beforePlay, busyBefore, began] = [used(), await busy(), Date.now()];
  const byIdentity = new Map(clients.map((it) => [it.identity, it]));

  // The actions of one round touch different rows, or commute, so the model needs no order.
  for (let done = 0; done < ACTIONS; done += ACTIONS_PER_ROUND) {
    const calls = game.round(ACTIONS_PER_ROUND).map(async ({ player, reducer, values }) => {
      const call = () => byIdentity.get(player).reducer(reducer).attempt(values);
      let verdict = await call();
      for (; verdict.outcome === "refused"; verdict = await call()) {
        note(`call ${verdict.error.code}`);
        await sleep(100);
      }
      if (verdict.outcome !== "committed") throw verdict.error;
    });
    await Promise.all([...calls, sleep(40)]);
  }
  const seconds = (Date.now() - began) / 1000;

  const step = Math.ceil(watching.length / CHECKED_WATCHERS);
  const sample = watching.filter((_, place) => place % step === 0);
  await sleep(300);
  const [afterPlay, busyAfter] = [used(), await busy()];
  const expected = [];
  for (const { identity } of sample) {
    expected.push(query.expect(identity).map(text).sort().join());
    // The model is slow, and a client that is silent for 15 s is closed.
    await sleep(10);
  }
  const differs = (it, place) => [...rowsOf(it)].map(text).sort().join() !== expected[place];
  for (let waits = 0; waits < 300 && sample.some(differs); waits++) await sleep(100);
  for (const _ of sample.filter(differs)) note("WRONG OR 30 s LATE");

  for (const stop of stops) stop();
  await Promise.all(watching.map((it) => it.unsubscribe(sqlOf(it))));
  const load = Math.round((beforePlay.all - beforeLoad.all) / clients.length);
  const costs = [afterPlay.all - beforePlay.all, afterPlay.views - beforePlay.views];
  const action = [...costs, busyAfter - busyBefore].map((it) => Math.round(it / ACTIONS));
  const notes = [...trouble].map(([what, times]) => `${times} x ${what}`);
  const figures = [load, ...action, (changes / ACTIONS).toFixed(1), seconds.toFixed(1)];
  console.log(`| ${query.name} | ${figures.join(" | ")} | ${notes.join("; ")} |`);
}

try {
  run("publish", `${name}.wasm`, "--world", name);
  const guests = [];
  while (guests.length < Number(count)) {
    const guest = async () => (await fetch(`${nodes[0]}/v1/guest`, { method: "POST" })).json();
    guests.push(...(await Promise.all(Array.from({ length: 50 }, guest))));
  }
  const { start } = await import(`./${name}.js`);
  const identities = guests.map((it) => it.identity);
  const game = start(identities, Number(scale));
  for (const [table, rows] of Object.entries(game.tables())) {
    writeFileSync(`${folder}/rows.jsonl`, rows.map((it) => JSON.stringify(it)).join("\n"));
    run("import", table, `${folder}/rows.jsonl`, "--world", name, "--piecemeal");
  }
  // One busy thread runs every client, and they must not blame their nodes for that.
  const patience = { pingAfterMs: 5000, leaveAfterMs: 30_000, idleMs: 5000 };
  const clients = [];
  while (guests.length > 0) {
    const connect = ({ token }) =>
      Client.connect({ nodes, world: name, token, WebSocket, patience });
    clients.push(...(await Promise.all(guests.splice(0, 50).map(connect))));
  }
  await sleep(3000);

  console.log(
    "| Query | µs to load | µs an action | Views | Busy | Rows an action | Seconds | Trouble |",
  );
  for (const query of [{ name: "none" }, ...game.queries]) {
    if (query.sql && !new RegExp(pattern).test(query.name)) continue;
    await measure(game, clients, query);
  }
} catch (error) {
  console.error(error);
  process.exitCode = 1;
}
run("cluster", "down", "--data", `${folder}/cluster`);
rmSync(folder, { recursive: true });
process.exit();
