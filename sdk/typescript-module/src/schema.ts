// Writes a module's description: a `Schema` and a list of `Heritage`, as `crates/types` defines them,
// in the postcard format.

import { engine } from "./engine.js";
import { type ReducerDeclaration, registry, type TableDeclaration, TRIGGERS } from "./registry.js";
import { type Kind, t, type Type } from "./types.js";

export interface NamedReducer extends ReducerDeclaration {
  name: string;
}

/** The variants of a type's node. The first is for scalars. */
const NODES: Partial<Record<Kind, number>> = { option: 1, list: 2, struct: 3, enum: 4, union: 4 };
const TABLE_KINDS = { rows: 0, events: 1, timers: 2 };
const VISIBILITIES = { private: 0, public: 1, rule: 2 };

class Writer {
  readonly bytes: number[] = [];

  number(number: number): void {
    for (; number > 0x7f; number >>>= 7) this.bytes.push((number & 0x7f) | 0x80);
    this.bytes.push(number);
  }

  /** A string is packed just as postcard writes it. */
  text(text: string): void {
    this.raw(engine.pack("name", t.string, text));
  }

  raw(bytes: Uint8Array): void {
    for (const byte of bytes) this.bytes.push(byte);
  }

  list<Item>(items: readonly Item[], write: (item: Item, place: number) => void): void {
    this.number(items.length);
    items.forEach(write);
  }

  option<Value>(value: Value | undefined, write: (value: Value) => void): void {
    this.list(value === undefined ? [] : [value], write);
  }

  /** The place of a column that may be absent. */
  column(place: number): void {
    this.option(place < 0 ? undefined : place, (it) => this.number(it));
  }
}

/** Both lists are in the order of their ids. */
export function describe(tables: TableDeclaration[], reducers: NamedReducer[]): Uint8Array {
  const out = new Writer();
  out.list(tables, (table) => writeTable(out, table, reducers));
  out.list(reducers, (reducer) => writeReducer(out, reducer));
  out.list(tables, (table) => writeHeritage(out, table));
  out.list(tables, (table) => writeConsumed(out, table, reducers));
  writeVocabulary(out, tables, reducers);
  return new Uint8Array(out.bytes);
}

const encodedTypes = new Map<Type, Uint8Array>();

/** What is encoded while the script loads stays encoded, and costs a call nothing. */
export function encodeType(type: Type): Uint8Array {
  let bytes = encodedTypes.get(type);
  if (!bytes) {
    const out = new Writer();
    writeType(out, type);
    bytes = new Uint8Array(out.bytes);
    encodedTypes.set(type, bytes);
  }
  return bytes;
}

export function encodeNumber(number: number): Uint8Array {
  const out = new Writer();
  out.number(number);
  return new Uint8Array(out.bytes);
}

function writeVocabulary(out: Writer, tables: TableDeclaration[], reducers: NamedReducer[]): void {
  const signatures = reducers.flatMap((it) => [
    ...(it.table ? [it.args] : it.args.parts),
    it.returns,
  ]);
  const types = [...tables.map((it) => it.row), ...signatures].flatMap(flatten);
  out.list(
    types.filter((it) => it.names.length > 0),
    (it) => out.text(it.label),
  );
  out.list(registry.errors, ([name, variants]) => {
    out.text(name);
    out.list(variants, ([variant, type]) => {
      out.text(variant);
      writeType(out, type, true);
    });
  });
}

function flatten(type: Type): Type[] {
  return [type, ...type.parts.flatMap(flatten)];
}

function writeType(out: Writer, type: Type, hasLabels = false): void {
  out.list(flatten(type), ({ kind, code, names: own, label }) => {
    const names = own.map((it, place) =>
      hasLabels && label && place === 0 ? `${it}@${label}` : it,
    );
    const node = NODES[kind];
    out.number(node ?? 0);
    if (node === undefined) out.number(code);
    else if (kind !== "option" && kind !== "list") out.list(names, (name) => out.text(name));
  });
}

function fieldsOf({ parts, names }: Type): [string, Type][] {
  return parts.map((part, place) => [names[place] ?? "", part]);
}

function writeFields(out: Writer, fields: [string, Type][]): void {
  out.list(fields, ([name, type]) => {
    out.text(name);
    writeType(out, type);
  });
}

function writeTable(out: Writer, table: TableDeclaration, reducers: NamedReducer[]): void {
  out.text(table.name);
  if (table.due < 0 || registry.isPredicting)
    out.number(table.indexes.length > 0 ? TABLE_KINDS.rows : TABLE_KINDS.events);
  else writeTimers(out, table, reducers);

  if (typeof table.readers === "string") {
    out.number(VISIBILITIES.rule);
    out.text(table.readers);
  } else {
    out.number(table.readers ? VISIBILITIES.public : VISIBILITIES.private);
  }

  writeFields(out, fieldsOf(table.row));
  out.list(table.indexes, ({ name, columns, isUnique }) => {
    out.text(name);
    out.list(columns, (place) => out.number(place));
    out.number(Number(isUnique));
  });
  out.column(table.auto);
}

function writeTimers(out: Writer, table: TableDeclaration, reducers: NamedReducer[]): void {
  const [only, ...others] = reducers.filter(
    (it) => it.table === table && it.trigger !== "migration",
  );
  if (only === undefined || others.length > 0) {
    throw new Error(
      `\`${table.name}\` has a \`due\` column, so exactly one \`timer\` must take its rows`,
    );
  }
  out.number(TABLE_KINDS.timers);
  out.number(reducers.indexOf(only));
  out.number(table.indexes.findIndex(({ name }) => name === table.row.names[table.due]));
  out.column(table.every);
}

function writeReducer(out: Writer, reducer: NamedReducer): void {
  const { name, trigger, table, args, returns, budgetUs } = reducer;
  out.text(name);
  out.number(TRIGGERS.indexOf(trigger));
  // A row is one parameter, which is packed just as its columns would be.
  writeFields(out, table ? [[table.name, args]] : fieldsOf(args));
  writeType(out, returns);
  out.option(budgetUs, (it) => out.number(it));
}

function writeConsumed(out: Writer, table: TableDeclaration, reducers: NamedReducer[]): void {
  const migrations = reducers.filter((it) => it.table === table);
  const pairs = migrations.flatMap(({ name, consumes }) =>
    consumes.map((column) => ({ name, column })),
  );
  out.list(pairs, ({ name, column }) => {
    out.text(name);
    out.text(column);
  });
}

/** Every type inside one, each under a path such as `pet.name`. That of an option or a list is its `value`. */
function pathsIn({ parts, names }: Type, prefix = ""): [string, Type][] {
  return parts.flatMap((part, place): [string, Type][] => {
    const path = prefix + (names[place] ?? "value");
    return [[path, part], ...pathsIn(part, `${path}.`)];
  });
}

function writeHeritage(out: Writer, { name, was, row }: TableDeclaration): void {
  out.text(name);
  out.option(was, (it) => out.text(it));
  const columns = pathsIn(row);

  const renamed = columns.filter(([, type]) => type.history.was !== undefined);
  out.list(renamed, ([column, type]) => {
    out.text(column);
    out.text(type.history.was ?? "");
  });

  const defaulted = columns.filter(([, type]) => "default" in type.history);
  out.list(defaulted, ([column, type]) => {
    const packed = engine.pack(`${name}.${column}.default`, type, type.history.default);
    out.text(column);
    out.number(packed.length);
    out.raw(packed);
  });
}
