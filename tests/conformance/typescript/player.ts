// The TypeScript client's player for the conformance suite. See ../README.md.

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import WebSocket from "ws";
import {
  CALLER,
  CallError,
  Interpolator,
  type Piece,
  RepriseError,
  type Sample,
  BidError,
  ShopError,
  World,
} from "bindings/world.js";
import { misuse } from "./misuse.js";

const PATIENT = { pingAfterMs: 600_000, leaveAfterMs: 600_000, idleMs: 600_000 };

const INVENTION: Sample = {
  id: 1,
  class: true,
  byte: 200,
  short: 60_000,
  long: 18_000_000_000_000_000_001n,
  tiny: -100,
  small: -30_000,
  int: -2_000_000_000,
  large: -9_000_000_000_000_000_001n,
  float: 0.1,
  double: -1.5e300,
  type: "\uFEFFit's 🏮",
  blob: Uint8Array.of(0, 255, 7),
  sample: "80000000000000010000000000000002",
  time: -5n,
  span: 1_500_000n,
  maybe: 0,
  note: null,
  mood: "Wild",
  figure: { tag: "Path", value: [{ x: 1.5, y: -2 }] },
  pair: { 0: 9, 1: "Calm" },
  grid: [[], [null, { tag: "Nothing" }, { tag: "Circle", value: 3 }]],
};

const TOTALS = "SELECT COUNT(*) AS pieces, SUM(worth) AS worth FROM piece WHERE zone = 1";
const WORTHS = "SELECT worth, slot, name FROM piece WHERE zone = 1";

let world: World;
let authority: Buffer | undefined;
let discover = true;
let timestamps = false;
let sockets = 0;

class TrustingSocket extends WebSocket {
  constructor(url: string) {
    super(url, { ca: authority });
    sockets++;
  }
}

const show = (piece?: Piece) => (piece ? `${piece.tag}/${piece.zone}/${piece.worth}` : "-");
const byTag = <Row extends { tag: number }>(rows: Iterable<Row>) =>
  [...rows].sort((left, right) => left.tag - right.tag);

let refreshToken: (() => Promise<string>) | undefined;

async function connect(urls: string, name: string, token: string, patience: string) {
  world = await World.connect({
    nodes: urls.split(","),
    world: name,
    token: token === "-" ? null : token.replace(/^empty$/, ""),
    patience: patience === "patient" ? PATIENT : {},
    discover,
    timestamps,
    refreshToken,
    WebSocket: TrustingSocket,
  }).catch((error) => {
    console.log(`unserved ${error.message}`);
    throw error;
  });
  world.tables.piece.onInsert((row) => console.log(`insert ${show(row)}`));
  world.tables.piece.onUpdate((row, before) => console.log(`update ${show(before)} ${show(row)}`));
  world.tables.piece.onDelete((row) => console.log(`delete ${show(row)}`));
  world.events.tick.on(({ count }) => console.log(`tick ${count}`));
  world.onUpdate(({ missedEvents }) => console.log(missedEvents ? "reloaded" : "moved"));
  world.onConnected((url) => console.log(`connected ${url}`));
  world.onDisconnected(() => console.log("disconnected"));
  world.onViewLost(({ code }) => console.log(`lost ${code}`));
  world.onQueryLost((_, { code }) => console.log(`spoilt ${code}`));
  world.onClosed((reason) => console.log(`closed ${reason?.code ?? "asked"}`));
  return [world.identity, world.token];
}

function query(word: string) {
  if (word.startsWith("SELECT+")) return word.replaceAll("+", " ");
  const { piece, label, tally, sample } = world.tables;
  const [name = "", digits] = word.split(":");
  const number = Number(digits ?? 0);
  const zone = piece.where((it) => it.zone.eq(number));
  const extreme = piece.where((it) => it.worth.gt(number).or(it.worth.lt(-1000n)));
  return {
    zone,
    rich: extreme.where((it) => it.zone.in([8, 9]).not()),
    labels: label.join(zone, (label, piece) => [label.tag, piece.tag]),
    champions: label.join(piece.orderBy("worth", "desc").limit(number), (label, piece) => [
      label.tag,
      piece.tag,
    ]),
    tally: tally.where((it) => it.owner.eq(CALLER)),
    ticks: world.events.tick,
    samples: sample,
    top: piece.orderBy("worth", "desc").limit(number),
    labelled: piece.join(label, (piece, label) => [piece.tag, label.tag]).every(50),
    totals: TOTALS,
    worths: WORTHS,
    secret: "SELECT * FROM secret",
  }[name]!;
}

function look(tag: number, zone: number) {
  const { piece } = world.tables;
  const found = [piece.get(`é\0${tag}`, tag % 2 === 1 ? -7 : null), piece.by_tag(tag)];
  return [...found, ...byTag(piece.by_zone(zone))].map(show);
}

function results() {
  const totals = [...world.result(TOTALS)].map((row) => `${row["pieces"]}/${row["worth"] ?? "-"}`);
  const worths = [...world.result<{ worth: bigint }>(WORTHS)].map((row) => Number(row.worth));
  return [...totals, ...worths.sort((left, right) => left - right)];
}

function bump(count: number, timeoutMs: number) {
  for (let call = 0; call < count; call++) {
    world.reducers.bump(undefined, { timeoutMs }).then(
      (value) => {
        const tally = world.tables.tally.get(world.identity)?.count ?? 0n;
        console.log(`settled committed ${value} ${tally}`);
      },
      (error) => console.log(`settled ${describe(error)}`),
    );
  }
}

function fetchSamples(count: number) {
  for (let query = 0; query < count; query++) {
    const found = world.query(world.tables.sample).then((rows) => rows.length, describe);
    void found.then((result) => console.log(`fetched ${result}`));
  }
}

async function copy(from: number, to: number) {
  const sample = await world.reducers.store({ id: to, sample: world.tables.sample.get(from)! });
  await world.reducers.store({ id: to + 1, sample });
}

async function match(id: number) {
  const row = world.tables.sample.get(id)!;
  const alike = world.tables.sample
    .where((it) => it.class.eq(row.class).and(it.long.ge(row.long)).and(it.large.le(row.large)))
    .where((it) => it.float.eq(row.float).and(it.double.eq(row.double)).and(it.type.eq(row.type)))
    .where((it) => it.blob.eq(row.blob).and(it.sample.eq(row.sample)).and(it.time.eq(row.time)))
    .where((it) => it.span.eq(row.span).and(it.maybe.ne(1)).and(it.note.isNull()))
    .where((it) => it.mood.eq(row.mood).and(it.figure.eq(row.figure.tag)));
  return (await world.query(alike.orderBy("id"))).map((sample) => sample.id);
}

async function garble() {
  const samples = [{ type: "half \ud83c" }, { note: "\udfee half" }, { float: 1e39 }];
  const store = (odd: object) => world.reducers.store({ id: 1, sample: { ...INVENTION, ...odd } });
  const calls = samples.map((odd) => store(odd).then(() => "stored", describe));
  const found = world.query(world.tables.sample.where((it) => it.type.eq("\ud83c")));
  const asked = await found.then(() => "asked", describe);
  return [...new Set(await Promise.all(calls)), asked];
}

async function edges() {
  const { sample } = world.tables;
  const evens = Array.from({ length: 100 }, (_, half) => half * 2);
  const queries = [
    sample.where((it) => it.maybe.in([])),
    sample.where((it) => it.maybe.in([]).not()),
    sample.where((it) => it.maybe.eq(null)),
    sample.where((it) => it.maybe.ne(null)),
    sample.where((it) => it.maybe.in([null, 0])),
    sample.where((it) => evens.map(it.id.eq).reduce((all, one) => all.or(one))),
    sample.where((it) => it.id.eq(1).or(it.id.eq(2)).and(it.class.eq(false)).not()),
    sample.where((it) => it.type.in(["\\", "' OR ''='", INVENTION.type])),
  ];
  await world.subscribe(...queries);
  const found = await Promise.all(queries.map((it) => world.query(it.orderBy("id"))));
  return found.map((rows) => rows.map((it) => it.id).join("+") || "-");
}

function sift(id: number) {
  const { pair, figure, grid } = structuredClone(world.tables.sample.get(id)!);
  const ids = (values: Partial<Sample>) => world.tables.sample.filter(values).map((it) => it.id);
  return [{ pair }, { figure }, { grid }].map((values) => ids(values).sort().join("+"));
}

async function obey(command: string, words: string[]): Promise<unknown[] | void> {
  const [first = 0, second = Infinity] = words.map(Number);
  switch (command) {
    case "trust":
      return void (authority = readFileSync(words.join(" ")));
    case "firefox": {
      Object.defineProperty(globalThis, "navigator", { value: { userAgent: "Firefox/140.0" } });
      const realFetch = fetch;
      globalThis.fetch = (...request) => {
        console.log(`probed ${sockets}`);
        return realFetch(...request);
      };
      return;
    }
    case "spare":
      return void (refreshToken = async () => words[0] ?? "");
    case "haggle": {
      const error = await world.reducers
        .haggle({ offer: Number(words[0]) })
        .catch((it: unknown) => it);
      const bid = BidError.of(error);
      if (bid?.tag === "Outbid") return [String(bid.value.by), bid.value.rival];
      return [String(bid?.tag ?? ShopError.of(error) ?? "none")];
    }
    case "confine":
      return void (discover = false);
    case "timed":
      return void (timestamps = true);
    case "clock": {
      const { clock } = world;
      const times = [clock.updatedAt, clock.renderTime(100), clock.now(), clock.roundTripMs];
      return times.map((it) => (it === undefined ? "-" : Math.floor(it)));
    }
    case "glide": {
      const trail = new Interpolator<number>(100);
      [100, 150, 1000].forEach((time, place) => trail.push(time, place * 10));
      const blends = words.map((time) => trail.at(Number(time)));
      return blends.map((it) => it && Math.round(it.from + (it.to - it.from) * it.fraction));
    }
    case "connect":
      return connect(...(words as [string, string, string, string]));
    case "view":
      return world.setView(words.map(query));
    case "subscribe":
      return world.subscribe(...words.map(query));
    case "unsubscribe":
      return world.unsubscribe(...words.map(query));
    case "pieces":
      return byTag(world.tables.piece).map(show);
    case "labels":
      return byTag(world.tables.label).map((label) => label.text);
    case "look":
      return look(first, second);
    case "place":
      return world.reducers.place({ tag: first, zone: second, worth: BigInt(words[2]!) });
    case "stumble":
      return world.reducers.stumble({ excuse: words.join(" ") });
    case "bump":
      return bump(first, second);
    case "fetch":
      return fetchSamples(first);
    case "invent":
      return void (await world.reducers.store({ id: 1, sample: INVENTION }));
    case "copy":
      return copy(first, second);
    case "match":
      return match(first);
    case "garble":
      return garble();
    case "edges":
      return edges();
    case "misuse":
      return misuse(world, INVENTION);
    case "rows":
      return byTag(world.result<Piece>(String(query(words[0]!)))).map(show);
    case "columns": {
      const rows = [...world.result(String(query(words[0]!)))];
      return [...new Set(rows.flatMap(Object.keys))].sort();
    }
    case "sift":
      return sift(first);
    case "slot":
      await world.subscribe(world.tables.slot);
      return [JSON.stringify(world.tables.slot.get(first) ?? null)];
    case "seed":
      return void (Math.random = () => 0.5);
    case "sulk":
      world.tables.piece.onInsert(() => {
        throw new Error("a sulk");
      });
      return void world.tables.piece.onInsert((row) => console.log(`heard ${show(row)}`));
    case "richest":
      return (await world.query(world.tables.piece.orderBy("worth", "desc").limit(2))).map(show);
    case "occupied": {
      const { label, piece } = world.tables;
      const all = label.join(piece, (label, piece) => [label.tag, piece.zone]).orderBy("tag");
      return (await world.query(words.length > 0 ? all.limit(first) : all)).map((it) => it.text);
    }
    case "zones": {
      const result = world.result(String(query(words[0]!)));
      const zones = [...result].map((row) => `${row["zone"]}/${row["pieces"]}`);
      return result.sampledAt === undefined ? [] : ["sampled", ...zones];
    }
    case "results":
      return results();
    case "count":
      return [(await world.sql("SELECT COUNT(*) AS pieces FROM piece")).rows[0]?.["pieces"]];
    default:
      bump(first, Infinity);
      return world.close();
  }
}

function describe(error: unknown): string {
  if (!(error instanceof RepriseError)) throw error;
  if (!(error instanceof CallError)) return error.code;
  return `${error.outcome} ${error.outcome === "failed" ? error.message : error.code}`;
}

/** Never run: the bindings must keep these from compiling. */
export function mistakes() {
  // @ts-expect-error A zone is a number.
  world.tables.piece.where((it) => it.zone.eq("north"));
  // @ts-expect-error There is no such variant.
  world.tables.sample.where((it) => it.mood.eq("Sleepy"));
  // @ts-expect-error The columns of a join have one type.
  world.tables.label.join(world.tables.piece, (label, piece) => [label.tag, piece.worth]);
  // @ts-expect-error An argument is missing.
  world.reducers.place({ tag: 1, zone: 1 });
  // @ts-expect-error Players cannot read it.
  world.tables.secret;
}

process.on("uncaughtException", (error) => {
  if (error.message !== "a sulk") throw error;
});

for await (const line of createInterface({ input: process.stdin })) {
  const [command = "", ...words] = line.split(" ");
  try {
    console.log(["ok", ...((await obey(command, words)) ?? [])].join(" "));
  } catch (error) {
    console.log(`error ${describe(error)}`);
  }
}
process.exit();
