// Records a release's data folders and archive, for the tests that open them. See README.md.

import { execFileSync } from "node:child_process";
import { createHmac } from "node:crypto";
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
const FIRST_WITH_MESSAGES = 6;
const ISSUER = "https://accounts.example";
/** It signs the players' tokens and the webhook. */
const SECRET = "this secret guards nothing but a recording";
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
const issuerKeys = join(scratch, "issuer.json");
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
function request(method, path, { body, key, node = 0, moreHeaders } = {}) {
  const headers = { Authorization: `Bearer ${token}`, ...(key && { "Idempotency-Key": key }) };
  Object.assign(headers, moreHeaders);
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

function start(revision, snapshots = ["--snapshot-replay-ms=2"]) {
  const up = ["cluster", "up", "--json", "--data", cluster, `--env=REPRISE_SKEW_FILE=${skew}`];
  const archiving = ["--archive-interval=200ms", "--archive-snapshot-interval=0s"];
  const flags = [`--max-revision=${revision}`, `--archive=${archive}`, ...snapshots];
  if (revision >= FIRST_WITH_MESSAGES) {
    const key = { kty: "oct", alg: "HS256", k: Buffer.from(SECRET).toString("base64url") };
    fs.writeFileSync(issuerKeys, JSON.stringify({ keys: [key] }));
    flags.push(`--issuer=${ISSUER}`, `--issuer-keys=${issuerKeys}`, "--audience=game");
    flags.push("--claims=roles", "--guests=allow", "--sleep-after-ms=3000");
  }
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

async function post(world, path, values, moreHeaders) {
  const options = { body: JSON.stringify(values), key: crypto.randomUUID(), moreHeaders };
  const answer = await request("POST", `worlds/${world}/${path}`, options);
  if (answer.status !== 200) throw new Error(JSON.stringify([world, path, answer]));
}

const publish = (path, world) => reprise(["publish", join(here, "../..", path), "--world", world]);
const sign = (text, encoding) => createHmac("sha256", SECRET).update(text).digest(encoding);

/** Leaves delivered and refused messages, a refused call, a webhook, and a message that is held. */
async function trade() {
  const west = (words, input) => reprise([...words, "--world", "west"], input);
  for (const world of ["west", "east"]) publish("tests/modules/caravan", world);
  reprise(["messages", "accept", "west", "--world", "east"]);
  west(["setting", "set", "season", "winter"]);
  west(["secret", "set", "shop"], SECRET);
  west(["webhook", "set", "paid", "--scheme=hmac-sha256:signature", "--secret=shop"]);
  await post("west", "webhooks/paid", {}, { signature: sign("{}", "hex") });
  await post("west", "call/stock", { first: 1, count: 20 });
  for (let sent = 0; sent < 8; sent++) await post("west", "call/ship", { to: "east" });
  // The nodes allow no host, so this call never leaves.
  await post("west", "call/buy", { url: `${urls[0]}/v1/health` });
  const has = async (world, table, count) => (await tableOf(world, table)).length === count;
  await until("the messages", () => has("east", "cargo", 7));
  await until("the call's outcome", () => has("west", "note", 3));
  west(["outbox", "hold"]);
  await post("west", "call/ship", { to: "east" });
}

/** Leaves a template in TypeScript, with an import and an administrator's writes, and a match of it. */
async function makeMatch() {
  publish("examples/bank/typescript", "vale");
  reprise(["import", "account", "--world", "vale"], "id,balance\n1,10\n2,20\n3,35\n");
  for (const sql of [
    "INSERT INTO account (id, balance) VALUES (4, 40)",
    "UPDATE account SET balance = 25 WHERE id = 2",
    "DELETE FROM account WHERE id = 3",
  ]) {
    reprise(["sql", sql, "--world", "vale"]);
  }
  reprise(["world", "template", "vale", "--expire-after=0"]);
  reprise(["world", "match", "vale", "one"]);
  await post("vale--one", "call/transfer", { from: 1, to: 2, amount: 3 });
}

async function signIn() {
  publish("tests/modules/lobby", "lobby");
  const claims = { iss: ISSUER, aud: "game", sub: "ann", roles: "bard", exp: 4_000_000_000 };
  const encode = (it) => Buffer.from(JSON.stringify(it)).toString("base64url");
  const signed = [{ alg: "HS256", typ: "JWT" }, claims].map(encode).join(".");
  const jwt = `${signed}.${sign(signed, "base64url")}`;
  await post("lobby", "call/wave", {}, { Authorization: `Bearer ${jwt}` });
  const { Client } = await import(pathToFileURL(join(scratch, "client/reprise.js")));
  const client = await Client.connect({ nodes: urls, world: "lobby", token: jwt, WebSocket });
  await client.reducer("introduce")({});
  client.close();
  await until("the player to leave", async () => !(await tableOf("lobby", "member")).length);
}

async function tableOf(world, table) {
  const answer = await request("POST", `worlds/${world}/sql`, { body: `SELECT * FROM ${table}` });
  if (answer.status !== 200) throw new Error(JSON.stringify([world, table, answer]));
  return answer.body.rows;
}

/** Makes the worlds that are recorded asleep, and returns some of their tables. */
async function makeSleepers() {
  await trade();
  await makeMatch();
  await signIn();
  const kept = [
    ["west", "note"],
    ["west", "route"],
    ["east", "cargo"],
    ["vale", "account"],
    ["vale--one", "account"],
    ["lobby", "member"],
  ];
  const tables = [];
  for (const [world, table] of kept)
    tables.push({ world, table, rows: await tableOf(world, table) });
  for (const url of urls) {
    await until("sleep", async () => {
      const headers = { Authorization: `Bearer ${token}` };
      const page = await (await fetch(`${url}/metrics`, { headers })).text();
      return ["east", "vale--one", "lobby"].every((it) =>
        page.includes(`reprise_world_asleep{world="${it}"} 1`),
      );
    });
  }
  return tables;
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
    stop();
  }

  // With few snapshots from here on, each log ends with hashes for a replay to reach.
  start(Number(newest), []);
  await until("the last start", async () => (await statuses()).every((it) => it.serving));
  const others = newest >= FIRST_WITH_MESSAGES ? await makeSleepers() : [];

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
  pack({ revision: Number(newest), position, rows: tables, retries, others });
}

function pack(expected) {
  const kept = ["archive", ...["a", "b", "c", "secrets.json"].map((it) => `cluster/${it}`)];
  const tar = ["--sort=name", "--owner=0", "--group=0", "--numeric-owner", "--exclude=pid"];
  // Compiled code is a large cache, which only the build that wrote it can use.
  tar.push("--exclude=code-*");
  // The ballast is random bytes, which a node writes again.
  tar.push("--exclude=ballast");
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
