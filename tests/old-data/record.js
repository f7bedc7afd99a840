// Records a release's data folders and archive, for the tests that open them. See README.md.

import { execFileSync } from "node:child_process";
import * as fs from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath, pathToFileURL } from "node:url";
import WebSocket from "ws";

const [binary, release, newest] = process.argv.slice(2);
if (!newest) throw new Error("usage: node tests/old-data/record.js BINARY RELEASE NEWEST_REVISION");

const WORLD = "realm";
const FIRST_WITH_SUBQUERIES = 4;
/** No machine that runs the tests has a calendar that is earlier than the recording's. */
const YEARS_AGO = 5;
/** No timer changes what these give. */
const LASTING_ROWS = [
  "SELECT * FROM account ORDER BY id",
  "SELECT * FROM letter ORDER BY id",
  "SELECT * FROM tally WHERE name <> 'pulse' ORDER BY name",
  "SELECT * FROM alarm WHERE name <> 'pulse' ORDER BY id",
];
const here = dirname(fileURLToPath(import.meta.url));
const scratch = fs.mkdtempSync(join(tmpdir(), "old-data-"));
const [cluster, archive, skew] = ["cluster", "archive", "skew"].map((it) => join(scratch, it));
const retries = [];
let urls, token;

function reprise(words, input) {
  const env = { ...process.env, REPRISE_URL: urls?.join(), REPRISE_TOKEN: token };
  return execFileSync(resolve(binary), words, { env, input, cwd: scratch, encoding: "utf8" });
}

async function until(what, attempt) {
  for (const end = Date.now() + 120_000; Date.now() < end; await sleep(50)) {
    const found = await attempt();
    if (found) return found;
  }
  throw new Error(`gave up waiting for ${what}`);
}

/** The first answer that does not say to try again. */
function request(method, path, { body, key, node = 0 } = {}) {
  const headers = { Authorization: `Bearer ${token}`, ...(key && { "Idempotency-Key": key }) };
  return until(path, async () => {
    const response = await fetch(`${urls[node]}/v1/${path}`, { method, headers, body }).catch(
      () => null,
    );
    if (!response) return null;
    const answer = { status: response.status, body: await response.json() };
    return ![429, 503, 504].includes(answer.status) && answer;
  });
}

async function call(reducer, values, status = 200, key = crypto.randomUUID()) {
  const body = JSON.stringify(values);
  const answer = await request("POST", `worlds/${WORLD}/call/${reducer}`, { body, key });
  if (status && answer.status !== status) throw new Error(JSON.stringify([reducer, answer]));
  return { reducer, arguments: values, key, ...answer };
}

const rows = async (body) => (await request("POST", `worlds/${WORLD}/sql`, { body })).body.rows;
const tally = async (name) => (await rows(`SELECT * FROM tally WHERE name = '${name}'`))[0]?.count;
const status = async (node) => (await request("GET", `worlds/${WORLD}/status`, { node })).body;
const statuses = () => Promise.all(urls.map((_, node) => status(node)));

/** Builds the version of game.rs that has these marks. */
function build(marks) {
  const isKept = (line) => {
    const mark = /\/\/ (first|second|parties)$/.exec(line);
    return !mark || marks.includes(mark[1]);
  };
  const lines = fs.readFileSync(join(here, "game.rs"), "utf8").split("\n");
  fs.writeFileSync(join(scratch, "game/src/lib.rs"), lines.filter(isKept).join("\n"));
  reprise(["build", "game", "--out", "game.wasm"]);
}

function start(revision) {
  const up = ["cluster", "up", "--json", "--data", cluster, `--env=REPRISE_SKEW_FILE=${skew}`];
  const archiving = ["--archive-interval=200ms", "--archive-snapshot-interval=0s"];
  const flags = [`--max-revision=${revision}`, `--archive=${archive}`, "--snapshot-replay-ms=2"];
  const manifest = JSON.parse(reprise([...up, "--", ...flags, ...archiving]));
  [urls, token] = [manifest.nodes.map((it) => it.url), manifest.token];
}

const stop = () => reprise(["cluster", "down", "--data", cluster]);

/** A guest's session, through the release's own client. */
async function connect() {
  const { Client } = await import(pathToFileURL(join(scratch, "client/reprise.js")));
  const client = await Client.connect({ nodes: urls, world: WORLD, WebSocket });
  await client.subscribe("SELECT * FROM letter");
  await client.reducer("write")({ text: "Dear me, ünïcödé" });
  await client.reducer("reward").attempt({ id: 999_999, gold: 1 });
  return client;
}

/** Uses every kind of input under the present revision. */
async function play(revision, purse) {
  const account = (id) => JSON.stringify({ id, [purse]: 100 * id, name: `player ${id}` });
  const accounts = Array.from({ length: 50 }, (_, id) => account(100 * revision + id));
  reprise(["import", "account", "--world", WORLD], accounts.join("\n"));

  const id = 100 * revision;
  retries.push(await call("reward", { id, gold: 5 }));
  retries.push(await call("reward", { id: 999_999, gold: 5 }, 422));
  await call("panic", {}, 422);
  // The calls on both sides of the budget's edge are logged, so any change of price changes a hash.
  for (let [fits, fails] = [0, 65_536]; fails - fits > 1;) {
    const times = (fits + fails) / 2;
    if ((await call("toil", { times }, null)).status === 200) fits = times;
    else fails = times;
  }
  (await connect()).close();

  const alarm = (name, after, every = null) => call("set_alarm", { name, after, every });
  await alarm("broken", 0);
  await alarm("once", 1000);
  await alarm("in a century", 100 * 365 * 86_400e6);
  if (revision === 1) await alarm("pulse", 0, 500_000);
  await call("begin_payday", {});
  await until("the timer", async () => (await tally("once")) === revision);
  await until("the job", async () => (await tally("payday")) === revision);
}

/** Gives the directory something to remember, too. */
function administer(revision) {
  reprise(["token", "issue", `tool-${revision}`, "--worlds", WORLD]);
  reprise(["quota", "--world", WORLD, `${100 + revision}`]);
  reprise(["world", "create", `spare-${revision}`]);
  reprise(["world", "delete", `spare-${revision}`, "--yes"]);
  reprise(["failover", "--world", WORLD]);
}

/** Waits until the copies have compared their hashes after all of the play, and that is archived. */
async function settle() {
  const pulses = (await tally("pulse")) + 3;
  await until("three pulses", async () => (await tally("pulse")) >= pulses);
  const { position } = await status(0);
  const isArchived = (it) => it.archive.position >= position;
  await until("the archive", async () => (await statuses()).some(isArchived));
}

async function record() {
  reprise(["new", "game"]);
  fs.rmSync(join(scratch, "game/tests"), { recursive: true, force: true });
  fs.writeFileSync(`${skew}.behind`, "");
  fs.truncateSync(`${skew}.behind`, YEARS_AGO * 365 * 86_400);
  build(["first"]);
  reprise(["generate", "game.wasm", "--language", "typescript", "--out", "client"]);
  fs.writeFileSync(join(scratch, "client/package.json"), '{"type": "module"}');

  for (let revision = 1; revision <= newest; revision++) {
    start(revision);
    if (revision === 1) reprise(["publish", "game.wasm", "--world", WORLD]);
    const isRaised = (it) => it.revision === revision && it.serving;
    await until("the revision", async () => (await statuses()).every(isRaised));

    const [purse, next] = revision % 2 ? ["gold", "second"] : ["copper", "first"];
    await play(revision, purse);
    build([next, revision >= FIRST_WITH_SUBQUERIES && "parties"]);
    reprise(["publish", "game.wasm", "--world", WORLD, "--destroy"]);
    administer(revision);
    await settle();
    if (revision < newest) stop();
  }

  // The nodes stop with a player connected, and with a world that began as a restore.
  reprise(["fork", "--world", WORLD, "--as", "twin", "--archive", archive]);
  const player = await connect();
  retries.push(await call("reward", { id: 101, gold: 7 }));
  await settle();
  const tables = {};
  for (const sql of LASTING_ROWS) tables[sql] = await rows(sql);
  const { position } = await status(0);
  await settle();
  stop();
  player.close();
  pack({ revision: Number(newest), position, rows: tables, retries });
}

function pack(expected) {
  const kept = ["archive", ...["a", "b", "c", "secrets.json"].map((it) => `cluster/${it}`)];
  const tar = ["--sort=name", "--owner=0", "--group=0", "--numeric-owner", "--exclude=pid"];
  const file = join(here, `${release}.tar.zst`);
  execFileSync("tar", [...tar, "-I", "zstd -19 --long=27", "-cf", file, "-C", scratch, ...kept]);
  fs.writeFileSync(join(here, `${release}.json`), `${JSON.stringify(expected)}\n`);
}

try {
  await record();
} finally {
  if (urls) stop();
  fs.rmSync(scratch, { recursive: true });
}
