// Real nodes, real clients in three languages, and a proxy that can be cut or slowed.
import { execFile, spawn } from "node:child_process";
import fs from "node:fs";
import net from "node:net";
import { createInterface } from "node:readline";
import { promisify } from "node:util";

export const { REPRISE, BUILT, TMPDIR: WORK } = process.env;
export const LANGUAGES = (process.env.LANGUAGES ?? "typescript,csharp,rust").split(",");
export const sleep = (ms) => new Promise((done) => setTimeout(done, ms));
export const cleanups = [];
/** More flags for `reprise cluster up`. */
export const upFlags = [];
let clusters = 0;

export async function cluster(nodes = 3, ...flags) {
  const data = `${WORK}/cluster${clusters++}`;
  const run = async (env, words) =>
    (await promisify(execFile)(REPRISE, words.map(String), { env: { ...process.env, ...env }, maxBuffer: 1 << 28 })).stdout.trim();
  cleanups.push(() => run({}, ["cluster", "down", "--data", data]));
  const up = () => run({}, ["cluster", "up", "--nodes", nodes, "--data", data, ...upFlags, "--", "--mark-dir", WORK, ...flags]);
  const env = { REPRISE_WORLD: "w" };
  for (const [, name, value] of (await up()).matchAll(/(REPRISE_\w+)='?([^'\s;]+)/g)) env[name] = value;
  const self = {
    data, env, up,
    urls: env.REPRISE_URL.split(","),
    token: env.REPRISE_TOKEN,
    cli: (...words) => run(env, words),
    publish: (version, ...flags) => self.cli("publish", `${BUILT}/${version}.wasm`, ...flags),
    manifest: () => JSON.parse(fs.readFileSync(`${data}/cluster.json`)),
    post: async (path, body) =>
      (await fetch(`${self.urls[0]}/v1/${path}`, { method: "POST", body, headers: { authorization: `Bearer ${self.token}` } })).json(),
    call: (reducer, values) => self.post(`worlds/w/call/${reducer}`, JSON.stringify(values)),
    sql: (text) => self.post("worlds/w/sql", text),
    guest: async () => (await self.post("guest", "")).token,
    notes: async () => (await self.sql("SELECT * FROM note")).rows.map((it) => `${it.id}/${it.slot}=${it.text}`).sort().join(" "),
  };
  return self;
}

/** `isCut` refuses connections. `down` and `up` are each connection's bytes a second, to and from the client. */
export async function proxy(url) {
  const sockets = new Set();
  const self = { url: "", target: url, isCut: false, down: Infinity, up: Infinity, bytes: 0 };
  const server = net.createServer({ noDelay: true }, (client) => {
    if (self.isCut) return client.destroy();
    const node = net.connect({ host: "127.0.0.1", port: new URL(self.target).port, noDelay: true });
    for (const it of [client, node]) sockets.add(it), it.on("error", () => {}), it.on("close", () => sockets.delete(it));
    const pass = async (from, to, way) => {
      try {
        for await (const chunk of from) {
          const step = Math.min(Math.ceil(self[way] / 50), chunk.length);
          for (let at = 0; at < chunk.length && !to.destroyed; at += step) {
            const part = chunk.subarray(at, at + step);
            to.write(part), (self.bytes += part.length);
            if (part.length * 1000 > self[way]) await sleep((part.length * 1000) / self[way]);
          }
        }
      } catch {}
      to.end();
      setTimeout(() => to.destroy(), 500);
    };
    pass(client, node, "up"), pass(node, client, "down");
  });
  await new Promise((done) => server.listen(0, "127.0.0.1", done));
  self.url = `http://127.0.0.1:${server.address().port}`;
  self.drop = () => sockets.forEach((it) => it.destroy());
  self.cut = () => ((self.isCut = true), self.drop());
  return self;
}

export async function player(language, urls, token = "") {
  const [program, ...words] = {
    typescript: [process.execPath, `${BUILT}/player.mjs`],
    csharp: ["mono", `${BUILT}/Player.exe`],
    rust: [`${BUILT}/player`],
  }[language];
  const child = spawn(program, words, { stdio: ["pipe", "pipe", "ignore"] });
  cleanups.push(() => child.kill("SIGKILL"));
  const lines = [];
  createInterface({ input: child.stdout }).on("line", (line) => {
    lines.push(line.trim());
    if (process.env.VERBOSE) console.log(`  [${language} ${(performance.now() / 1000).toFixed(1)}] ${line.slice(0, 200)}`);
  });
  let requests = 0;
  const self = {
    language, lines, child,
    tell: (...words) => child.stdin.write(`${words.join("\t")}\n`),
    /** The first line that starts so, or undefined if there is none in time. */
    async hear(start, ms = 20000, from = 0) {
      for (const end = Date.now() + ms; ; await sleep(10)) {
        const line = lines.slice(from).find((it) => `${it} `.match(`^(${start}) `));
        if (line || Date.now() > end) return line;
      }
    },
    /** Makes a request, and returns a function that waits for its answer. */
    begin(command, ...words) {
      const id = `#${++requests}`;
      self.tell(command, id, ...words);
      return async (ms) => (await self.hear(`\\w+ ${id}`, ms))?.split(" ").slice(2).join(" ");
    },
    ask: (...words) => self.begin(...words)(),
  };
  self.tell("connect", [urls].flat().join(), token);
  if (!(await self.hear("connected"))) throw new Error(`the ${language} player did not connect: ${lines}`);
  return self;
}

/** Runs one case. It returns a list of what is wrong. */
export async function main(story) {
  let status = 2, verdict = "the script itself failed";
  try {
    const wrong = (await story()).flat().filter(Boolean);
    status = wrong.length ? 1 : 0;
    verdict = wrong.length ? `BUG: ${wrong.join("; ")}` : "ok: the bug did not show";
  } catch (error) {
    console.error(error);
  }
  for (const cleanup of cleanups.reverse()) await Promise.resolve().then(cleanup).catch(() => {});
  console.log(verdict);
  process.exit(status);
}
