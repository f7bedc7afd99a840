// What a client and a node say to each other. docs/reference/protocol.md gives the layouts.

import { ERROR_CODES, malformed, RepriseError } from "../errors.js";
import { Reader, Writer } from "./bytes.js";
import { type Field, readFields, readSchema, type Schema } from "./schema.js";
import { type Fields, unpackFields } from "./values.js";

const VERSION = 1;

export type Claim = { nonce: bigint } | { session: number };

/** A change of view, under the numbers that the client gives its queries. */
export interface Subscribe {
  request: number;
  add: [query: number, sql: string][];
  remove: number[];
  resumeFrom?: number | undefined;
}

/** What the client holds of the queries that it adds: a hash for each, in order. */
export interface HeldRows {
  seed: number;
  hashes: bigint[];
}

/** What a swap that is not resumed spares the client. */
export interface Kept {
  /** The added queries that carry on from the rows that it holds. */
  queries: number[];
  hasEveryEvent: boolean;
}

/** Whether a query sees every acknowledged write, or whatever the node's own copy has. */
export type Freshness = "latest" | "local";

export const encode = {
  hello(token: string | undefined, claim: Claim, attachment: number): Uint8Array {
    const writer = new Writer().uint(0).uint(VERSION);
    writer.option(token, (text) => writer.string(text));
    if ("nonce" in claim) writer.uint(0).uint(claim.nonce);
    else writer.uint(1).uint(claim.session);
    return writer.uint(attachment).finish();
  },

  call(sequence: number, acknowledged: number, reducer: string, packed: Uint8Array): Uint8Array {
    const writer = new Writer().uint(1).uint(sequence).uint(acknowledged);
    return writer.string(reducer).bytes(packed).finish();
  },

  compress(): Uint8Array {
    return Uint8Array.of(11);
  },

  withdraw(sequence: number): Uint8Array {
    return new Writer().uint(2).uint(sequence).finish();
  },

  subscribe({ request, add, remove, resumeFrom }: Subscribe, held?: HeldRows): Uint8Array {
    const writer = new Writer().uint(held ? 9 : 3).uint(request);
    writer.list(add, ([query, sql]) => writer.uint(query).string(sql));
    writer.list(remove, (query) => writer.uint(query));
    writer.option(resumeFrom, (position) => writer.uint(position));
    if (held) writer.uint(held.seed).list(held.hashes, (hash) => writer.uint(hash));
    return writer.finish();
  },

  query(request: number, sql: string, freshness: Freshness): Uint8Array {
    const writer = new Writer().uint(4).uint(request).string(sql);
    return writer.uint(freshness === "latest" ? 0 : 1).finish();
  },

  ping: (): Uint8Array => Uint8Array.of(5),
  probe: (number: number): Uint8Array => new Writer().uint(10).uint(number).finish(),
  timestamps: (): Uint8Array => Uint8Array.of(12),
  goodbye: (): Uint8Array => Uint8Array.of(6),
  noted: (): Uint8Array => Uint8Array.of(7),
  adopted: (position: number): Uint8Array => new Writer().uint(8).uint(position).finish(),
};

export interface Welcome {
  identity: string;
  token: string | undefined;
  session: number;
  position: number;
  schema: Schema;
  nodes: string[];
}

export type Answer =
  | { kind: "ran"; position: number; result: Uint8Array | RepriseError }
  | { kind: "neverRuns" | "refused"; error: RepriseError };

export interface Swap {
  position: number;
  /** The table that each added query reads. */
  tables: number[];
  resumed: boolean;
  delta: Uint8Array;
}

/** What a one-off query found, and the position that it read. */
export interface Rows<Row = Fields> {
  position: number;
  columns: Field[];
  rows: Row[];
}

/** Where a column of a held row comes from: the old row's column at this place, or a packed value. */
export type ColumnSource = number | Uint8Array;

export interface Upgrade {
  position: number;
  schema: Schema;
  /** If the view carries on, each table's columns. A table whose rows are as they were has none. */
  kept: ColumnSource[][] | undefined;
}

export type NodeMessage =
  | { kind: "welcome"; welcome: Welcome }
  | { kind: "update"; position: number; delta: Uint8Array }
  | { kind: "reply"; sequence: number; answer: Answer }
  | { kind: "subscribed"; request: number; result: Swap | RepriseError }
  | { kind: "rows"; request: number; result: Rows | RepriseError }
  | { kind: "pong" }
  | { kind: "closing"; error: RepriseError }
  | { kind: "nodes"; urls: string[] }
  | { kind: "upgraded"; upgrade: Upgrade }
  | { kind: "spoilt"; query: number }
  | { kind: "sampled"; query: number; position: number; pieces: Uint8Array }
  | { kind: "takesHashes" }
  | { kind: "kept"; kept: Kept }
  | { kind: "speaks"; minor: number; compression: number; node: bigint }
  | { kind: "probed"; number: number; time: bigint }
  | { kind: "time"; stepMs: number }
  | { kind: "cutOff"; isCutOff: boolean }
  | { kind: "standing"; isRefusing: boolean; unreachable: bigint[] };

export function readMessage(reader: Reader): NodeMessage {
  switch (reader.uint()) {
    case 0:
      return { kind: "welcome", welcome: readWelcome(reader) };
    case 1:
      return { kind: "update", position: reader.uint(), delta: reader.bytes() };
    case 2:
      return { kind: "reply", sequence: reader.uint(), answer: readAnswer(reader) };
    case 3:
      return { kind: "subscribed", request: reader.uint(), result: readResult(reader, readSwap) };
    case 4:
      return { kind: "rows", request: reader.uint(), result: readResult(reader, readRows) };
    case 5:
      return { kind: "pong" };
    case 6:
      return { kind: "closing", error: readError(reader) };
    case 7:
      return { kind: "nodes", urls: reader.list(() => reader.string()) };
    case 8:
      return { kind: "upgraded", upgrade: readUpgrade(reader) };
    case 9:
      return { kind: "spoilt", query: reader.uint() };
    case 10:
      return { kind: "takesHashes" };
    case 11:
      return { kind: "kept", kept: readKept(reader) };
    case 12:
      return {
        kind: "speaks",
        minor: reader.uint(),
        compression: reader.uint(),
        node: reader.bigUint(),
      };
    case 13:
      return { kind: "probed", number: reader.uint(), time: reader.bigUint() };
    case 14:
      return { kind: "cutOff", isCutOff: reader.bool() };
    case 15:
      return {
        kind: "standing",
        isRefusing: reader.bool(),
        unreachable: reader.list(() => reader.bigUint()),
      };
    case 16: {
      const [query, position] = [reader.uint(), reader.uint()];
      return { kind: "sampled", query, position, pieces: reader.bytes() };
    }
    case 17:
      return { kind: "time", stepMs: reader.uint() };
    default:
      throw malformed("a message is of an unknown kind");
  }
}

function readWelcome(reader: Reader): Welcome {
  return {
    identity: reader.bigUint().toString(16).padStart(32, "0"),
    token: reader.option(() => reader.string()),
    session: reader.uint(),
    position: reader.uint(),
    schema: readSchema(reader),
    nodes: reader.list(() => reader.string()),
  };
}

function readUpgrade(reader: Reader): Upgrade {
  const source = () => (reader.bool() ? reader.bytes() : reader.uint());
  return {
    position: reader.uint(),
    schema: readSchema(reader),
    kept: reader.option(() => reader.list(() => reader.list(source))),
  };
}

function readAnswer(reader: Reader): Answer {
  const kind = reader.oneOf(["ran", "neverRuns", "refused"] as const);
  if (kind !== "ran") return { kind, error: readError(reader) };

  const position = reader.uint();
  if (!reader.bool()) return { kind, position, result: reader.bytes() };
  // The failure's kind is also in its message.
  reader.uint();
  return { kind, position, result: new RepriseError("reducer_failed", reader.string()) };
}

function readKept(reader: Reader): Kept {
  return { queries: reader.list(() => reader.uint()), hasEveryEvent: reader.bool() };
}

function readSwap(reader: Reader): Swap {
  return {
    position: reader.uint(),
    tables: reader.list(() => reader.uint()),
    resumed: reader.bool(),
    delta: reader.bytes(),
  };
}

function readRows(reader: Reader): Rows {
  const position = reader.uint();
  const columns = readFields(reader);
  const rows = reader.list(() => unpackFields(new Reader(reader.bytes()), columns));
  return { position, columns, rows };
}

function readResult<T>(reader: Reader, read: (reader: Reader) => T): T | RepriseError {
  return reader.bool() ? readError(reader) : read(reader);
}

function readError(reader: Reader): RepriseError {
  const code = ERROR_CODES[reader.uint()] ?? "unrecognised";
  const message = reader.string();
  const retryAfterMs = reader.option(() => reader.uint());
  return new RepriseError(code, message, retryAfterMs);
}
