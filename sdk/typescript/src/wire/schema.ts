// What a world's module declares, as its welcome describes it.

import { malformed } from "../errors.js";
import { MAX_TYPE_DEPTH } from "../limits.js";
import type { Reader } from "./bytes.js";

const SCALARS = [
  "bool",
  "u8",
  "u16",
  "u32",
  "u64",
  "i8",
  "i16",
  "i32",
  "i64",
  "f32",
  "f64",
  "string",
  "bytes",
  "identity",
  "timestamp",
  "duration",
] as const;

const TRIGGERS = [
  "anyone",
  "owner",
  "timer",
  "init",
  "connect",
  "disconnect",
  "invariant",
  "migration",
  "upgrade",
  "background",
] as const;

export type Scalar = (typeof SCALARS)[number];

export type Type =
  | { kind: Scalar }
  | { kind: "option" | "list"; inner: Type }
  | { kind: "struct" | "enum"; fields: Field[] };

/** A column, a parameter, a part of a struct or a variant of an enum. */
export interface Field {
  name: string;
  type: Type;
}

export interface TableSchema {
  name: string;
  kind: "rows" | "events" | "timers";
  visibility: "private" | "public" | "rule";
  /** The condition under which a player sees a row, if there is one. */
  rule?: string | undefined;
  columns: Field[];
  /** The column that the world numbers, if any. */
  autoColumn?: string | undefined;
  /** The primary key first. Events have none. */
  indexes: { name: string; columns: Field[]; unique: boolean }[];
}

export interface ReducerSchema {
  name: string;
  trigger: (typeof TRIGGERS)[number];
  parameters: Field[];
  returns: Type;
  /** The work that it may do, unless that is the usual. */
  budgetUs?: number | undefined;
}

export interface Schema {
  tables: TableSchema[];
  reducers: ReducerSchema[];
}

export function readSchema(reader: Reader): Schema {
  return {
    tables: reader.list(() => readTable(reader)),
    reducers: reader.list(() => readReducer(reader)),
  };
}

function readTable(reader: Reader): TableSchema {
  const name = reader.string();
  const kind = reader.oneOf(["rows", "events", "timers"] as const);
  if (kind === "timers") skipTimer(reader);
  const visibility = reader.oneOf(["private", "public", "rule"] as const);
  const rule = visibility === "rule" ? reader.string() : undefined;

  const columns = readFields(reader);
  const indexes = reader.list(() => ({
    name: reader.string(),
    columns: reader.list(() => reader.oneOf(columns)),
    unique: reader.bool(),
  }));
  const autoColumn = reader.option(() => reader.oneOf(columns).name);
  return { name, kind, visibility, rule, columns, autoColumn, indexes };
}

function skipTimer(reader: Reader): void {
  reader.uint();
  reader.uint();
  reader.option(() => reader.uint());
}

function readReducer(reader: Reader): ReducerSchema {
  return {
    name: reader.string(),
    trigger: reader.oneOf(TRIGGERS),
    parameters: readFields(reader),
    returns: readType(reader),
    budgetUs: reader.option(() => reader.uint()),
  };
}

export function readFields(reader: Reader): Field[] {
  return reader.list(() => ({ name: reader.string(), type: readType(reader) }));
}

/** Each node is followed by those of its parts, so their count is not needed. */
function readType(reader: Reader): Type {
  reader.uint();
  return readNode(reader, 0);
}

function readNode(reader: Reader, depth: number): Type {
  if (depth > MAX_TYPE_DEPTH) throw malformed("a type nests too deeply");
  const kind = reader.oneOf(["scalar", "option", "list", "struct", "enum"] as const);
  if (kind === "scalar") return { kind: reader.oneOf(SCALARS) };
  if (kind === "option" || kind === "list") return { kind, inner: readNode(reader, depth + 1) };

  const names = reader.list(() => reader.string());
  return { kind, fields: names.map((name) => ({ name, type: readNode(reader, depth + 1) })) };
}

/** Whether this is a struct without fields, which stands for nothing at all. */
export function isUnit(type: Type): boolean {
  return type.kind === "struct" && type.fields.length === 0;
}

/** The text by which bindings name a type, such as `list<{x: u32, y: u32}>`. */
export function describe(type: Type): string {
  const field = ({ name, type }: Field) => (isUnit(type) ? name : `${name}: ${describe(type)}`);
  switch (type.kind) {
    case "option":
    case "list":
      return `${type.kind}<${describe(type.inner)}>`;
    case "struct":
      return `{${type.fields.map(field).join(", ")}}`;
    case "enum":
      return `(${type.fields.map(field).join(" | ")})`;
    default:
      return type.kind;
  }
}

/** The text by which bindings name what a reducer takes and returns. */
export function signature({ parameters, returns }: ReducerSchema): string {
  return `${describe({ kind: "struct", fields: parameters })} -> ${describe(returns)}`;
}

/** The name by which a call asks for just this form of a reducer. It ends in the signature's FNV-1a. */
export function signedName(reducer: ReducerSchema): string {
  let hash = 0xcbf29ce484222325n;
  for (const byte of new TextEncoder().encode(signature(reducer))) {
    hash = BigInt.asUintN(64, (hash ^ BigInt(byte)) * 0x100000001b3n);
  }
  return `${reducer.name}@${hash.toString(16).padStart(16, "0")}`;
}

/** Whether a later schema lacks one of the reducers, or has it with another signature. */
export function changesAReducer(old: Schema, later: Schema): boolean {
  const signatures = new Map(later.reducers.map((it) => [it.name, signature(it)]));
  return old.reducers.some((it) => signatures.get(it.name) !== signature(it));
}

/** The type of a struct's field, or of an enum's variant, if it has one of this name. */
export function partOf(type: Type, name: string): Type | undefined {
  return "fields" in type ? type.fields.find((it) => it.name === name)?.type : undefined;
}
