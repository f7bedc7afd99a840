// The Reprise client, bundled from sdk/typescript/src. Apache-2.0. Do not edit.
// src/limits.ts
var MAX_FRAME_BYTES = 1 << 20;
var MAX_ARGUMENT_BYTES = 512 << 10;
var MAX_SQL_BYTES = 16 << 10;
var MAX_QUERIES_IN_FLIGHT = 32;
var MAX_UNSETTLED_CALLS = 4096;
var MAX_TYPE_DEPTH = 16;
var MAX_QUEUED_CALLS = 1 << 16;
var MAX_QUEUED_REQUESTS = 1024;
var CONNECT_TIMEOUT_MS = 1e4;
var FIRST_BACKOFF_MS = 20;
var MAX_BACKOFF_MS = 1e3;
var SILENT_NODE_SHUNNED_MS = 1e3;
var FAILURE_REMEMBERED_MS = 6e3;
var MOVES_SPREAD_OVER_MS = 1e4;
var MAX_STRETCH = 32;
var STRETCH_REVIEW_MS = 500;
var OWN_PAUSE_MS = 20;
var MAX_EXCUSES = 3;
var REFUSAL_PAUSE_MS = 50;

// src/errors.ts
var ERROR_CODES = [
  "malformed",
  "unsupported_version",
  "too_large",
  "unauthenticated",
  "forbidden",
  "unknown_world",
  "unknown_reducer",
  "bad_arguments",
  "bad_query",
  "query_too_costly",
  "bad_module",
  "key_reused",
  "superseded",
  "session_expired",
  "reducer_failed",
  "throttled",
  "overloaded",
  "unavailable",
  "too_slow",
  "disk_full",
  "unknown",
  "unknown_path",
  "condemned",
  "unknown_node",
  "elsewhere",
  "outdated_client"
];
var TRANSIENT = [
  "throttled",
  "overloaded",
  "unavailable",
  "too_slow",
  "disk_full",
  "unknown"
];
var RepriseError = class extends Error {
  name = "RepriseError";
  code;
  /** When another attempt is worth making, if the node can tell. */
  retryAfterMs;
  constructor(code, message, retryAfterMs) {
    super(message);
    this.code = code;
    this.retryAfterMs = retryAfterMs;
  }
  /** Whether the same request might succeed later or elsewhere. */
  get isTransient() {
    return TRANSIENT.includes(this.code);
  }
};
function pauseAfter(error) {
  return error.retryAfterMs ?? REFUSAL_PAUSE_MS;
}
function malformed(problem) {
  return new RepriseError("malformed", `the node broke the protocol: ${problem}`);
}
var CallError = class extends RepriseError {
  name = "CallError";
  outcome;
  constructor(outcome, error) {
    super(error.code, error.message, error.retryAfterMs);
    this.outcome = outcome;
  }
};

// src/wire/bytes.ts
var decoder = new TextDecoder("utf-8", { ignoreBOM: true });
var encoder = new TextEncoder();
function utf8(text) {
  return encoder.encode(text);
}
function hex(bytes) {
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}
var Reader = class {
  view;
  #bytes;
  #offset = 0;
  constructor(bytes) {
    this.#bytes = bytes;
    this.view = new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
  }
  get remaining() {
    return this.#bytes.length - this.#offset;
  }
  /** Moves past some bytes, and returns where they start in `view`. */
  skip(count) {
    if (count > this.remaining) throw malformed("a message is cut short");
    this.#offset += count;
    return this.#offset - count;
  }
  take(count) {
    return this.#bytes.subarray(this.skip(count), this.#offset);
  }
  byte() {
    return this.view.getUint8(this.skip(1));
  }
  bool() {
    return this.byte() !== 0;
  }
  /** For counts and positions, which stay far below 2^53. */
  uint() {
    let value = 0;
    for (let scale = 1; ; scale *= 128) {
      const byte = this.byte();
      value += (byte & 127) * scale;
      if (byte < 128) return value;
    }
  }
  bigUint() {
    let value = 0n;
    for (let shift = 0n; shift < 128n; shift += 7n) {
      const byte = this.byte();
      value |= BigInt(byte & 127) << shift;
      if (byte < 128) return value;
    }
    throw malformed("a number is too long");
  }
  bytes() {
    return this.take(this.uint());
  }
  string() {
    return decoder.decode(this.bytes());
  }
  option(read) {
    return this.bool() ? read() : void 0;
  }
  list(read) {
    const length = this.uint();
    if (!(length <= this.remaining)) throw malformed("a list is longer than its message");
    return Array.from({ length }, () => read());
  }
  /** One of a numbered set of cases. */
  oneOf(cases) {
    const found = cases[this.uint()];
    if (found === void 0) throw malformed("a message is of an unknown kind");
    return found;
  }
};
var Writer = class {
  #bytes = new Uint8Array(64);
  #length = 0;
  get length() {
    return this.#length;
  }
  /** Adds room for some bytes, for the caller to fill. */
  reserve(count) {
    const start = this.#grow(count);
    return new DataView(this.#bytes.buffer, start, count);
  }
  raw(bytes) {
    const start = this.#grow(bytes.length);
    this.#bytes.set(bytes, start);
    return this;
  }
  byte(byte) {
    const start = this.#grow(1);
    this.#bytes[start] = byte;
    return this;
  }
  uint(value) {
    let rest = BigInt(value);
    for (; rest >= 128n; rest >>= 7n) this.byte(Number(rest & 127n) | 128);
    return this.byte(Number(rest));
  }
  bytes(bytes) {
    return this.uint(bytes.length).raw(bytes);
  }
  string(text) {
    return this.bytes(utf8(text));
  }
  option(value, write) {
    this.byte(value === void 0 ? 0 : 1);
    if (value !== void 0) write(value);
    return this;
  }
  list(items, write) {
    this.uint(items.length);
    for (const item of items) write(item);
    return this;
  }
  finish() {
    return this.#bytes.subarray(0, this.#length);
  }
  #grow(count) {
    const start = this.#length;
    this.#length += count;
    if (this.#length > this.#bytes.length) {
      const larger = new Uint8Array(this.#length * 2);
      larger.set(this.#bytes);
      this.#bytes = larger;
    }
    return start;
  }
};

// src/query.ts
var CALLER = /* @__PURE__ */ Symbol("caller");
function literal(value) {
  if (value === CALLER) return ":caller";
  if (typeof value === "string") return `'${value.replaceAll("'", "''")}'`;
  if (value instanceof Uint8Array) return `X'${hex(value)}'`;
  if (typeof value === "number" && !Number.isFinite(value)) {
    return `'${String(value).replace("Infinity", "inf")}'`;
  }
  return String(value);
}
var Condition = class _Condition {
  /** Takes the name that the query gives the row's table. */
  sql;
  constructor(sql) {
    this.sql = sql;
  }
  and(other) {
    return new _Condition((alias) => `(${this.sql(alias)} AND ${other.sql(alias)})`);
  }
  or(other) {
    return new _Condition((alias) => `(${this.sql(alias)} OR ${other.sql(alias)})`);
  }
  not() {
    return new _Condition((alias) => `NOT (${this.sql(alias)})`);
  }
};
var Column = class {
  name;
  constructor(name) {
    this.name = name;
  }
  eq = (value) => this.#is(`= ${literal(value)}`);
  ne = (value) => this.#is(`<> ${literal(value)}`);
  lt = (value) => this.#is(`< ${literal(value)}`);
  le = (value) => this.#is(`<= ${literal(value)}`);
  gt = (value) => this.#is(`> ${literal(value)}`);
  ge = (value) => this.#is(`>= ${literal(value)}`);
  in = (values) => this.#is(`IN (${values.map(literal).join(", ")})`);
  isNull = () => this.#is("IS NULL");
  #is(test) {
    return new Condition((alias) => `${alias}."${this.name}" ${test}`);
  }
};
var COLUMNS = new Proxy({}, { get: (_, name) => new Column(String(name)) });
function columnsOf() {
  return COLUMNS;
}
var Query = class _Query {
  table;
  #parts;
  constructor(table, parts = { conditions: [], order: [] }) {
    this.table = table;
    this.#parts = parts;
  }
  /** Keeps the rows for which a condition holds. */
  where(condition) {
    return this.#with({ conditions: [...this.#parts.conditions, condition(columnsOf())] });
  }
  /** Keeps the rows that have a partner among another query's. Both columns must lead an index. */
  join(partners, on) {
    const { table, conditions } = { table: partners.table, ...partners.#parts };
    if (this.#parts.join ?? partners.#parts.join)
      throw new TypeError("a query has one join at most");
    const [own, theirs] = on(columnsOf(), columnsOf());
    return this.#with({ join: { table, conditions, on: `a."${own.name}" = b."${theirs.name}"` } });
  }
  /** Sorts, after any earlier order. Only for a query that is run once. */
  orderBy(column, direction = "asc") {
    const term = `a."${column}" ${direction === "desc" ? "DESC" : "ASC"}`;
    return this.#with({ order: [...this.#parts.order, term] });
  }
  /** Only for a query that is run once. */
  limit(rows) {
    return this.#with({ limit: rows });
  }
  /** The SQL. */
  toString() {
    const { conditions, join, order, limit } = this.#parts;
    const tests = conditions.map((condition) => condition.sql("a"));
    tests.push(...(join?.conditions ?? []).map((condition) => condition.sql("b")));
    let sql = `SELECT a.* FROM "${this.table}" a`;
    if (join) sql += ` JOIN "${join.table}" b ON ${join.on}`;
    if (tests.length > 0) sql += ` WHERE ${tests.join(" AND ")}`;
    if (order.length > 0) sql += ` ORDER BY ${order.join(", ")}`;
    return limit === void 0 ? sql : `${sql} LIMIT ${limit}`;
  }
  #with(changes) {
    return new _Query(this.table, { ...this.#parts, ...changes });
  }
};

// src/signal.ts
var Signal = class {
  #callbacks = [];
  add(callback) {
    this.#callbacks = [...this.#callbacks, callback];
    return () => {
      this.#callbacks = this.#callbacks.filter((other) => other !== callback);
    };
  }
  /** What a callback throws is thrown again later, as from any event handler. */
  emit(...values) {
    for (const callback of this.#callbacks) {
      try {
        callback(...values);
      } catch (error) {
        queueMicrotask(() => {
          throw error;
        });
      }
    }
  }
};

// src/wire/schema.ts
var SCALARS = [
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
  "duration"
];
var TRIGGERS = [
  "anyone",
  "owner",
  "timer",
  "init",
  "connect",
  "disconnect",
  "invariant",
  "migration",
  "upgrade"
];
function readSchema(reader) {
  return {
    tables: reader.list(() => readTable(reader)),
    reducers: reader.list(() => readReducer(reader))
  };
}
function readTable(reader) {
  const name = reader.string();
  const kind = reader.oneOf(["rows", "events", "timers"]);
  if (kind === "timers") skipTimer(reader);
  const visibility = reader.oneOf(["private", "public", "rule"]);
  if (visibility === "rule") reader.string();
  const columns = readFields(reader);
  const indexes = reader.list(() => ({
    name: reader.string(),
    columns: reader.list(() => reader.oneOf(columns)),
    unique: reader.bool()
  }));
  reader.option(() => reader.uint());
  return { name, kind, visibility, columns, indexes };
}
function skipTimer(reader) {
  reader.uint();
  reader.uint();
  reader.option(() => reader.uint());
}
function readReducer(reader) {
  const reducer = {
    name: reader.string(),
    trigger: reader.oneOf(TRIGGERS),
    parameters: readFields(reader),
    returns: readType(reader)
  };
  reader.option(() => reader.uint());
  return reducer;
}
function readFields(reader) {
  return reader.list(() => ({ name: reader.string(), type: readType(reader) }));
}
function readType(reader) {
  reader.uint();
  return readNode(reader, 0);
}
function readNode(reader, depth) {
  if (depth > MAX_TYPE_DEPTH) throw malformed("a type nests too deeply");
  const kind = reader.oneOf(["scalar", "option", "list", "struct", "enum"]);
  if (kind === "scalar") return { kind: reader.oneOf(SCALARS) };
  if (kind === "option" || kind === "list") return { kind, inner: readNode(reader, depth + 1) };
  const names = reader.list(() => reader.string());
  return { kind, fields: names.map((name) => ({ name, type: readNode(reader, depth + 1) })) };
}
function isUnit(type) {
  return type.kind === "struct" && type.fields.length === 0;
}
function describe(type) {
  const field = ({ name, type: type2 }) => isUnit(type2) ? name : `${name}: ${describe(type2)}`;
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
function signature({ parameters, returns }) {
  return `${describe({ kind: "struct", fields: parameters })} -> ${describe(returns)}`;
}

// src/rows.ts
var Index = class {
  #columns;
  #groups = /* @__PURE__ */ new Map();
  constructor(columns, rows) {
    this.#columns = columns;
    for (const row of rows) this.add(row);
  }
  get(values) {
    return this.#groups.get(this.#key(values)) ?? [];
  }
  add(row) {
    const key = this.#key(row);
    this.#groups.set(key, (this.#groups.get(key) ?? /* @__PURE__ */ new Set()).add(row));
  }
  delete(row) {
    const key = this.#key(row);
    const group = this.#groups.get(key);
    if (group?.delete(row) && group.size === 0) this.#groups.delete(key);
  }
  #key(values) {
    return this.#columns.map((column) => literal(values[column])).join();
  }
};
var RowSet = class {
  name;
  /** By key. */
  rows = /* @__PURE__ */ new Map();
  /** The rows of each query that has the key. */
  holders = /* @__PURE__ */ new Map();
  /** The keys that the update in progress has written to. */
  touched = /* @__PURE__ */ new Set();
  /** Each column's type, as the bindings know it. */
  expected = {};
  inserted = new Signal();
  updated = new Signal();
  deleted = new Signal();
  happened = new Signal();
  /** Each is built when it is first used, and kept up from then on. */
  #indexes = /* @__PURE__ */ new Map();
  constructor(name) {
    this.name = name;
  }
  /** Throws unless rows with these columns have all that the bindings promise. */
  checkFit(columns) {
    for (const [name, expected] of Object.entries(this.expected)) {
      const column = columns.find((it) => it.name === name);
      const found = column ? describe(column.type) : "gone";
      if (found !== expected) throw outdated(`${this.name}.${name}`, expected, found);
    }
  }
  /** The rows that have these values. */
  matching(values) {
    const columns = Object.keys(values);
    const index = this.#indexes.get(columns.join()) ?? new Index(columns, this.rows.values());
    this.#indexes.set(columns.join(), index);
    return index.get(values);
  }
  replace(key, row) {
    const old = this.rows.get(key);
    for (const index of this.#indexes.values()) {
      if (old) index.delete(old);
      if (row) index.add(row);
    }
    if (row) this.rows.set(key, row);
    else this.rows.delete(key);
  }
};
function outdated(name, expected, found) {
  const message = `\`${name}\` was ${expected} when this client was built, and is now ${found}`;
  return new RepriseError("outdated_client", `${message}: run \`reprise generate\` again`);
}

// src/wire/values.ts
var unsigned = (bytes) => ({ bytes, bias: 0n });
var signed = (bytes) => ({ bytes, bias: 1n << BigInt(bytes * 8 - 1) });
var INTEGERS = {
  u8: unsigned(1),
  u16: unsigned(2),
  u32: unsigned(4),
  u64: unsigned(8),
  i8: signed(1),
  i16: signed(2),
  i32: signed(4),
  i64: signed(8),
  timestamp: signed(8),
  duration: unsigned(8)
};
function unpack(reader, type) {
  switch (type.kind) {
    case "bool":
      return reader.bool();
    case "f32":
      return reader.view.getFloat32(reader.skip(4));
    case "f64":
      return reader.view.getFloat64(reader.skip(8));
    case "string":
      return reader.string();
    case "bytes":
      return reader.bytes().slice();
    case "identity":
      return hex(reader.take(16));
    case "option":
      return reader.bool() ? unpack(reader, type.inner) : null;
    case "list":
      return reader.list(() => unpack(reader, type.inner));
    case "struct":
      return unpackFields(reader, type.fields);
    case "enum":
      return unpackVariant(reader, type.fields);
    default:
      return unpackInteger(reader, INTEGERS[type.kind]);
  }
}
function unpackFields(reader, fields) {
  const values = {};
  for (const { name, type } of fields) values[name] = unpack(reader, type);
  return values;
}
function unpackInteger(reader, { bytes, bias }) {
  if (bytes === 8) return reader.view.getBigUint64(reader.skip(8)) - bias;
  let value = 0;
  for (let place = 0; place < bytes; place++) value = value * 256 + reader.byte();
  return value - Number(bias);
}
function unpackVariant(reader, variants) {
  const variant = variants[reader.byte()];
  if (variant === void 0) throw new RepriseError("malformed", "an enum has no such variant");
  const { name: tag, type } = variant;
  if (isPlain(variants)) return tag;
  return isUnit(type) ? { tag } : { tag, value: unpack(reader, type) };
}
function isPlain(variants) {
  return variants.every((variant) => isUnit(variant.type));
}
function pack(writer, type, value, path) {
  if (!tryPack(writer, type, value, path)) {
    const message = `\`${path}\` must be ${describe(type)}, not ${String(value)}`;
    throw new RepriseError("bad_arguments", message);
  }
}
function tryPack(writer, type, value, path) {
  switch (type.kind) {
    case "bool":
      if (typeof value !== "boolean") return false;
      writer.byte(Number(value));
      return true;
    case "f32":
    case "f64":
      if (typeof value !== "number") return false;
      if (type.kind === "f32") writer.reserve(4).setFloat32(0, value);
      else writer.reserve(8).setFloat64(0, value);
      return true;
    case "string":
      if (typeof value !== "string") return false;
      writer.string(value);
      return true;
    case "bytes":
      if (!(value instanceof Uint8Array)) return false;
      writer.bytes(value);
      return true;
    case "identity":
      if (typeof value !== "string" || !/^[0-9a-f]{32}$/i.test(value)) return false;
      return packInteger(writer, unsigned(16), BigInt(`0x${value}`));
    case "option":
      writer.option(value ?? void 0, (inner) => pack(writer, type.inner, inner, path));
      return true;
    case "list":
      if (!Array.isArray(value)) return false;
      writer.list(value, (item) => pack(writer, type.inner, item, `${path}[]`));
      return true;
    case "struct":
      for (const { name, type: part } of type.fields) {
        pack(writer, part, value?.[name], `${path}.${name}`);
      }
      return true;
    case "enum":
      return packVariant(writer, type.fields, value, path);
    default:
      return packInteger(writer, INTEGERS[type.kind], value);
  }
}
function packInteger(writer, { bytes, bias }, value) {
  if (typeof value !== "bigint" && !Number.isSafeInteger(value)) return false;
  const bits = BigInt(value) + bias;
  if (bits !== BigInt.asUintN(bytes * 8, bits)) return false;
  for (let place = bytes - 1; place >= 0; place--) {
    writer.byte(Number(bits >> BigInt(place * 8) & 255n));
  }
  return true;
}
function packVariant(writer, variants, value, path) {
  const given = typeof value === "string" ? { tag: value } : value;
  const variant = variants.find(({ name }) => name === given?.["tag"]);
  if (variant === void 0) return false;
  writer.byte(variants.indexOf(variant));
  pack(writer, variant.type, given?.["value"], `${path}.value`);
  return true;
}
function packKey(columns, row) {
  const writer = new Writer();
  for (const { name, type } of columns) packKeyPart(writer, type, row[name]);
  return writer.finish();
}
function packKeyPart(writer, type, value) {
  if (type.kind === "option") {
    writer.option(value ?? void 0, (inner) => packKeyPart(writer, type.inner, inner));
  } else if (type.kind === "string" || type.kind === "bytes") {
    for (const byte of typeof value === "string" ? utf8(value) : value) {
      writer.byte(byte);
      if (byte === 0) writer.byte(255);
    }
    writer.byte(0).byte(0);
  } else {
    pack(writer, type, value, "key");
  }
}
function isSame(left, right) {
  if (Object.is(left, right)) return true;
  if (typeof left !== "object" || typeof right !== "object" || !left || !right) return false;
  if (left instanceof Uint8Array && right instanceof Uint8Array) {
    return left.length === right.length && left.every((byte, place) => byte === right[place]);
  }
  const names = Object.keys(left);
  return names.length === Object.keys(right).length && names.every((name) => isSame(left[name], right[name]));
}

// src/cache.ts
var [PUT, PATCH, REMOVE] = [0, 1, 2];
var Cache = class {
  /** The schema that the rows follow. */
  schema = { tables: [], reducers: [] };
  #tables = /* @__PURE__ */ new Map();
  #sources = /* @__PURE__ */ new Map();
  #notes = [];
  /** The rows of a table, whether or not it exists yet. */
  table(name) {
    const table = this.#tables.get(name) ?? new RowSet(name);
    this.#tables.set(name, table);
    return table;
  }
  /**
   * Drops the rows of the `dropped` queries, starts the `added` ones and applies `delta`, as one
   * update. A query that is both starts empty, so a reload shows only as what differs.
   */
  update(dropped, added, delta) {
    for (const query of dropped) this.#drop(query);
    for (const [query, table] of added) this.#add(query, table);
    for (const reader = new Reader(delta); reader.remaining > 0; ) {
      const source = this.#sources.get(reader.uint());
      if (!source) throw malformed("a delta names a query that is not in the view");
      const operations = new Reader(reader.bytes());
      while (operations.remaining > 0) this.#apply(source, operations);
    }
    this.#notes.forEach(settle);
  }
  /** Moves every query's rows to a new schema. */
  carryOver(schema, kept) {
    this.schema = schema;
    for (const [query, { table: old }] of this.#sources) {
      const id = schema.tables.findIndex(({ name }) => name === old.name);
      const source = this.#add(query, id);
      if (!kept[id]?.length) continue;
      for (const [key, row] of source.rows) {
        this.#write(source, key, convert(row, old, source.table, kept[id]));
      }
    }
    this.#notes.forEach(settle);
  }
  /** Calls back for what the latest update did. */
  announce() {
    for (const { shown, key, before, after } of this.#notes.splice(0)) {
      if (before === after) continue;
      if (before && after) shown.updated.emit(after, before);
      else if (before) shown.deleted.emit(before);
      else if (after) (key === void 0 ? shown.happened : shown.inserted).emit(after);
    }
  }
  #drop(query) {
    const source = this.#sources.get(query);
    if (!source) return;
    for (const key of source.rows.keys()) this.#write(source, key, void 0);
    this.#sources.delete(query);
  }
  #add(query, id) {
    const table = this.schema.tables[id];
    if (!table) throw malformed("a query reads a table that the schema lacks");
    const shown = this.table(table.name);
    shown.checkFit(table.columns);
    const source = { table, shown, rows: this.#sources.get(query)?.rows ?? /* @__PURE__ */ new Map() };
    this.#sources.set(query, source);
    return source;
  }
  #apply(source, operations) {
    const head = operations.uint();
    const [kind, bytes] = [head % 4, operations.take(Math.floor(head / 4))];
    if (kind === REMOVE) return this.#write(source, keyText(bytes), void 0);
    if (kind === PATCH) return this.#patch(source, keyText(bytes), operations);
    const { columns, indexes } = source.table;
    const row = unpackFields(new Reader(bytes), columns);
    if (kind === PUT) this.#write(source, keyText(packKey(indexes[0]?.columns ?? [], row)), row);
    else this.#notes.push({ shown: source.shown, after: row });
  }
  #patch(source, key, operations) {
    const old = source.rows.get(key);
    if (!old) throw malformed("a patch names a row that its query does not have");
    const row = { ...old };
    let mask = operations.bigUint();
    const values = new Reader(operations.bytes());
    for (const { name, type } of source.table.columns) {
      if (mask & 1n) row[name] = unpack(values, type);
      mask >>= 1n;
    }
    this.#write(source, key, row);
  }
  #write({ rows, shown }, key, row) {
    const holders = shown.holders.get(key) ?? /* @__PURE__ */ new Set();
    shown.holders.set(key, holders);
    if (row) {
      rows.set(key, row);
      holders.add(rows);
    } else {
      rows.delete(key);
      holders.delete(rows);
    }
    if (!shown.touched.has(key)) this.#notes.push({ shown, key });
    shown.touched.add(key);
  }
};
function settle(note) {
  const { shown, key } = note;
  if (key === void 0) return;
  const [holder] = shown.holders.get(key) ?? [];
  if (!holder) shown.holders.delete(key);
  shown.touched.delete(key);
  const row = holder?.get(key);
  note.before = shown.rows.get(key);
  note.after = isSame(note.before, row) ? note.before : row;
  if (note.after !== note.before) shown.replace(key, note.after);
}
function convert(row, old, table, sources) {
  const converted = {};
  table.columns.forEach(({ name, type }, place) => {
    const source = sources[place] ?? -1;
    converted[name] = typeof source === "number" ? row[old.columns[source]?.name ?? ""] : unpack(new Reader(source), type);
  });
  return converted;
}
function keyText(key) {
  return String.fromCharCode(...key);
}

// src/wire/messages.ts
var VERSION = 1;
var encode = {
  hello(token, claim, attachment) {
    const writer = new Writer().uint(0).uint(VERSION);
    writer.option(token, (text) => writer.string(text));
    if ("nonce" in claim) writer.uint(0).uint(claim.nonce);
    else writer.uint(1).uint(claim.session);
    return writer.uint(attachment).finish();
  },
  call(sequence, acknowledged, reducer, packed) {
    const writer = new Writer().uint(1).uint(sequence).uint(acknowledged);
    return writer.string(reducer).bytes(packed).finish();
  },
  withdraw(sequence) {
    return new Writer().uint(2).uint(sequence).finish();
  },
  subscribe({ request, add, remove, resumeFrom }) {
    const writer = new Writer().uint(3).uint(request);
    writer.list(add, ([query, sql]) => writer.uint(query).string(sql));
    writer.list(remove, (query) => writer.uint(query));
    return writer.option(resumeFrom, (position) => writer.uint(position)).finish();
  },
  query(request, sql, freshness) {
    const writer = new Writer().uint(4).uint(request).string(sql);
    return writer.uint(freshness === "latest" ? 0 : 1).finish();
  },
  ping: () => Uint8Array.of(5),
  goodbye: () => Uint8Array.of(6),
  noted: () => Uint8Array.of(7)
};
function readMessage(reader) {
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
    default:
      throw malformed("a message is of an unknown kind");
  }
}
function readWelcome(reader) {
  return {
    identity: reader.bigUint().toString(16).padStart(32, "0"),
    token: reader.option(() => reader.string()),
    session: reader.uint(),
    position: reader.uint(),
    schema: readSchema(reader),
    nodes: reader.list(() => reader.string())
  };
}
function readUpgrade(reader) {
  const source = () => reader.bool() ? reader.bytes() : reader.uint();
  return {
    position: reader.uint(),
    schema: readSchema(reader),
    kept: reader.option(() => reader.list(() => reader.list(source)))
  };
}
function readAnswer(reader) {
  const kind = reader.oneOf(["ran", "neverRuns", "refused"]);
  if (kind !== "ran") return { kind, error: readError(reader) };
  const position = reader.uint();
  if (!reader.bool()) return { kind, position, result: reader.bytes() };
  reader.uint();
  return { kind, position, result: new RepriseError("reducer_failed", reader.string()) };
}
function readSwap(reader) {
  return {
    position: reader.uint(),
    tables: reader.list(() => reader.uint()),
    resumed: reader.bool(),
    delta: reader.bytes()
  };
}
function readRows(reader) {
  const position = reader.uint();
  const columns = readFields(reader);
  const rows = reader.list(() => unpackFields(new Reader(reader.bytes()), columns));
  return { position, columns, rows };
}
function readResult(reader, read) {
  return reader.bool() ? readError(reader) : read(reader);
}
function readError(reader) {
  const code = ERROR_CODES[reader.uint()] ?? "unrecognised";
  const message = reader.string();
  const retryAfterMs = reader.option(() => reader.uint());
  return new RepriseError(code, message, retryAfterMs);
}

// src/session/calls.ts
var Calls = class {
  /** In the order of their sequence numbers. */
  #unsettled = /* @__PURE__ */ new Map();
  #newest = 0;
  /** Every call up to here is settled. */
  #acknowledged = 0;
  /** The current link has been sent every unsettled call up to here. */
  #sent = 0;
  /** When to send the current link each withdrawal that is not on its way. */
  #withdrawals = /* @__PURE__ */ new Map();
  /** No call's deadline is earlier. */
  #firstDeadline = Infinity;
  add(invocation) {
    const error = this.#refusal(invocation);
    if (error) return invocation.settle({ outcome: "refused", error });
    this.#unsettled.set(++this.#newest, { ...invocation, stage: "unsent" });
    this.#firstDeadline = Math.min(this.#firstDeadline, invocation.deadline);
  }
  #refusal({ packed }) {
    if (packed.length > MAX_ARGUMENT_BYTES) {
      const message = `a call's arguments may be ${MAX_ARGUMENT_BYTES} bytes at most`;
      return new RepriseError("too_large", message);
    }
    if (this.#unsettled.size >= MAX_QUEUED_CALLS) {
      return new RepriseError("overloaded", "this client has too many calls unsettled");
    }
    return void 0;
  }
  get areWaiting() {
    return this.#unsettled.size > 0;
  }
  get deadline() {
    return Math.min(this.#firstDeadline, ...this.#withdrawals.values());
  }
  /** What the current link is due: withdrawals, and calls in order as far as the window allows. */
  *messages(now) {
    for (const [sequence, dueAt] of this.#withdrawals) {
      if (dueAt > now) continue;
      this.#withdrawals.delete(sequence);
      yield encode.withdraw(sequence);
    }
    this.#sent = Math.max(this.#sent, this.#acknowledged);
    while (this.#sent < Math.min(this.#newest, this.#acknowledged + MAX_UNSETTLED_CALLS)) {
      const message = this.#attempt(++this.#sent);
      if (message) yield message;
    }
  }
  #attempt(sequence) {
    const call = this.#unsettled.get(sequence);
    if (!call) return void 0;
    const refusal = call.refusal ?? call.misfit();
    if (!refusal) {
      if (call.stage === "unsent") call.stage = "sent";
      return encode.call(sequence, this.#acknowledged, call.reducer, call.packed);
    }
    if (call.stage === "unsent") {
      this.#giveUp(sequence, call, refusal);
      return void 0;
    }
    call.refusal = refusal;
    return encode.withdraw(sequence);
  }
  /** Takes the answer to an attempt. If that settles the call, returns it with its verdict. */
  answered(sequence, answer, now) {
    const call = this.#unsettled.get(sequence);
    if (!call) return void 0;
    const verdict = verdictOn(call, answer);
    if (verdict) {
      this.#remove(sequence);
      return [call, verdict];
    }
    if (answer.kind === "refused") {
      this.#withdrawals.set(sequence, call.refusal ? now + pauseAfter(answer.error) : now);
      call.refusal ??= answer.error;
    }
    return void 0;
  }
  linkLost() {
    this.#sent = 0;
    this.#withdrawals.clear();
    for (const call of this.#unsettled.values()) {
      if (call.stage === "sent") call.stage = "inDoubt";
    }
  }
  /** Gives up on the calls whose deadlines have passed. */
  expire(now) {
    if (now < this.#firstDeadline) return;
    const error = new RepriseError("unavailable", "the call's deadline passed");
    this.#firstDeadline = Infinity;
    for (const [sequence, call] of this.#unsettled) {
      if (call.deadline <= now) this.#giveUp(sequence, call, error);
      else this.#firstDeadline = Math.min(this.#firstDeadline, call.deadline);
    }
  }
  /** Gives up on the calls that were sent in a session which has ended. The rest go to the next. */
  giveUpSent(error) {
    for (const [sequence, call] of this.#unsettled) {
      if (call.stage !== "unsent") this.#giveUp(sequence, call, error);
    }
  }
  giveUpAll(error) {
    for (const [sequence, call] of this.#unsettled) this.#giveUp(sequence, call, error);
  }
  #giveUp(sequence, call, error) {
    this.#remove(sequence);
    call.settle({ outcome: call.stage === "unsent" ? "refused" : "unknown", error });
  }
  #remove(sequence) {
    this.#unsettled.delete(sequence);
    this.#withdrawals.delete(sequence);
    while (this.#acknowledged < this.#newest && !this.#unsettled.has(this.#acknowledged + 1)) {
      this.#acknowledged++;
    }
  }
};
function verdictOn(call, answer) {
  if (answer.kind === "ran") {
    const { position, result } = answer;
    return result instanceof RepriseError ? { outcome: "failed", position, error: result } : { outcome: "committed", position, value: result };
  }
  const { kind, error } = answer;
  if (kind === "refused" && call.stage !== "inDoubt") return { outcome: "refused", error };
  if (error.code === "session_expired") return { outcome: "unknown", error };
  return kind === "neverRuns" ? { outcome: "refused", error: call.refusal ?? error } : void 0;
}

// src/session/link.ts
function socketUrl(node, world) {
  const [, isSecure, address] = /^(?:http|ws)(s?):\/\/([^\s?#]+?)\/*$/.exec(node) ?? [];
  if (address === void 0) {
    const message = `\`${node}\` is not a node's URL, such as http://127.0.0.1:7001`;
    throw new RepriseError("malformed", message);
  }
  return `ws${isSecure}://${address}/v1/worlds/${encodeURIComponent(world)}/connect`;
}
var Link = class {
  node;
  phase = "opening";
  #socket;
  #owner;
  constructor(node, connect, owner) {
    this.node = node;
    this.#owner = owner;
    try {
      this.#socket = connect();
    } catch {
      queueMicrotask(() => this.#owner?.broke());
      return;
    }
    this.#socket.binaryType = "arraybuffer";
    this.#socket.addEventListener("open", () => this.#owner?.opened());
    this.#socket.addEventListener("error", () => this.#owner?.broke());
    this.#socket.addEventListener("close", () => this.#owner?.broke());
    this.#socket.addEventListener("message", ({ data }) => {
      this.#owner?.received(new Uint8Array(data));
    });
  }
  /** Sends messages in as few frames as will hold them. */
  send(messages) {
    let frame = new Writer();
    for (const message of messages) {
      if (frame.length + message.length > MAX_FRAME_BYTES) {
        this.#socket?.send(frame.finish());
        frame = new Writer();
      }
      frame.raw(message);
    }
    if (frame.length > 0) this.#socket?.send(frame.finish());
  }
  close() {
    this.#owner = void 0;
    this.#socket?.close();
  }
};

// src/session/nodes.ts
var Node = class {
  url;
  /** Of all the nodes, the one whose turn comes first is tried. Chance spreads clients out. */
  turn = -Math.random();
  /** It is not tried before this. */
  restsUntil = -Infinity;
  failedAt = -Infinity;
  /** Since it last welcomed the client. */
  failures = 0;
  constructor(url) {
    this.url = url;
  }
  /** Rests it for longer at each failure, and for at least as long as it `asked`. */
  failed(wasSilent, asked, now) {
    const backoff = Math.min(FIRST_BACKOFF_MS * 2 ** this.failures++, MAX_BACKOFF_MS);
    this.failedAt = now;
    this.restsUntil = now + asked + backoff * (1 + Math.random()) / 2;
    this.turn = this.restsUntil + (wasSilent ? SILENT_NODE_SHUNNED_MS : 0);
  }
};
var Nodes = class {
  /** Given by the user, and so never forgotten. */
  #given;
  #known = [];
  /** Those that were last said to serve the world. */
  #serving = [];
  /** When to leave a healthy node, and for which. */
  #move;
  constructor(urls) {
    this.#given = urls;
    this.learn([]);
  }
  /** Replaces the nodes that were learned before. */
  learn(urls) {
    const all = /* @__PURE__ */ new Set([...this.#given, ...urls]);
    this.#known = Array.from(all, (url) => this.#find(url) ?? new Node(url));
    this.#serving = urls;
    if (this.#move && !urls.includes(this.#move.url)) this.#move = void 0;
  }
  /**
   * Draws one of the nodes that now serve the world, and plans a move if that one is new. As every
   * client does so, a new node gets its even share and no one else moves.
   */
  considerMoving(urls, now) {
    const url = urls[Math.floor(Math.random() * urls.length)];
    if (url !== void 0 && !this.#serving.includes(url)) {
      this.#move = { at: now + Math.random() * MOVES_SPREAD_OVER_MS, url };
    }
  }
  get moveDueAt() {
    return this.#move?.at ?? Infinity;
  }
  /** If a move is due, makes its node the next to be tried, and returns it. */
  takeMove(now) {
    if (!this.#move || now < this.#move.at) return void 0;
    const node = this.#find(this.#move.url);
    this.#move = void 0;
    if (node) node.turn = -1;
    return node;
  }
  get next() {
    return this.#known.reduce((best, node) => node.turn < best.turn ? node : best);
  }
  /** Whether every node has failed of late, when time-outs are `stretch` times as long as usual. */
  haveAllFailed(stretch, now) {
    return this.#known.every((node) => now - node.failedAt < FAILURE_REMEMBERED_MS * stretch);
  }
  #find(url) {
    return this.#known.find((node) => node.url === url);
  }
};

// src/session/queries.ts
var Queries = class {
  #unanswered = /* @__PURE__ */ new Map();
  #newest = 0;
  /** The current link has been sent all of them up to here. */
  #sent = 0;
  add(sql, freshness) {
    return new Promise((resolve, reject) => {
      checkLength(sql);
      if (this.#unanswered.size >= MAX_QUEUED_REQUESTS) {
        throw new RepriseError("overloaded", "this client has too many queries waiting");
      }
      this.#unanswered.set(++this.#newest, { sql, freshness, resolve, reject });
    });
  }
  get areWaiting() {
    return this.#unanswered.size > 0;
  }
  *messages() {
    let room = MAX_QUERIES_IN_FLIGHT;
    for (const [request, { sql, freshness }] of this.#unanswered) {
      if (room-- === 0) return;
      if (request <= this.#sent) continue;
      this.#sent = request;
      yield encode.query(request, sql, freshness);
    }
  }
  answered(request, result) {
    const asked = this.#unanswered.get(request);
    this.#unanswered.delete(request);
    if (result instanceof RepriseError) asked?.reject(result);
    else asked?.resolve(result);
  }
  linkLost() {
    this.#sent = 0;
  }
  giveUpAll(error) {
    for (const request of this.#unanswered.keys()) this.answered(request, error);
  }
};
function checkLength(sql) {
  if (utf8(sql).length > MAX_SQL_BYTES) {
    throw new RepriseError("too_large", `a query may be ${MAX_SQL_BYTES} bytes at most`);
  }
}

// src/session/view.ts
var View = class {
  position = 0;
  updated = new Signal();
  lost = new Signal();
  #cache;
  #queries = /* @__PURE__ */ new Map();
  #changes = [];
  #state = { name: "adrift" };
  #inFlight;
  #requests = 0;
  /** Times that the node has dropped the view, and is waiting to hear that the client knows. */
  #notesOwed = 0;
  /** Replies that came while the view was behind them. */
  #held = [];
  constructor(cache) {
    this.#cache = cache;
  }
  change(add, keeps) {
    return new Promise((resolve, reject) => {
      add.forEach(checkLength);
      if (this.#changes.length >= MAX_QUEUED_REQUESTS) {
        throw new RepriseError("overloaded", "this client has too many changes of view waiting");
      }
      this.#changes.push({ add, keeps, resolve, reject });
    });
  }
  get isLive() {
    return this.#state.name === "live";
  }
  /** Whether the node owes an answer. */
  get isWaiting() {
    return this.#inFlight !== void 0;
  }
  get deadline() {
    return this.#state.name === "restoring" && !this.#inFlight ? this.#state.askAt : Infinity;
  }
  welcomed(schema, position, now) {
    this.#checkRising(position);
    this.#state = { name: "restoring", schema, welcomedAt: position, askAt: now };
    if (this.#queries.size === 0) {
      this.#goLive();
      this.position = position;
    }
  }
  /** A publish has changed the schema. The view carries on, or is loaded again as on a new link. */
  upgraded({ position, schema, kept }, now) {
    if (!kept) {
      this.#notesOwed++;
      this.#inFlight = void 0;
      this.welcomed(schema, position, now);
    } else if (this.#state.name === "restoring") {
      this.#state = { ...this.#state, schema, welcomedAt: position };
    } else {
      this.#checkRising(position);
      this.#cache.carryOver(schema, kept);
      this.#arrive(position, false);
    }
  }
  linkLost() {
    this.#notesOwed = 0;
    this.#state = { name: "adrift" };
    this.#inFlight = void 0;
  }
  *messages(now) {
    for (; this.#notesOwed > 0; this.#notesOwed--) yield encode.noted();
    if (this.#inFlight) return;
    const state = this.#state;
    if (state.name === "live") this.#inFlight = this.#nextChange();
    if (state.name === "restoring" && state.askAt <= now) {
      const resumeFrom = isSame(state.schema, this.#cache.schema) ? this.position : void 0;
      const add = [...this.#queries];
      this.#inFlight = { request: ++this.#requests, add, remove: [], resumeFrom };
    }
    if (this.#inFlight) yield encode.subscribe(this.#inFlight);
  }
  #nextChange() {
    for (let change; change = this.#changes[0]; this.#changes.shift()) {
      const subscribe = this.#plan(change);
      const whole = {
        ...subscribe,
        add: [...this.#queries, ...subscribe.add],
        resumeFrom: 2 ** 53
      };
      if (encode.subscribe(whole).length <= MAX_FRAME_BYTES) return subscribe;
      change.reject(new RepriseError("too_large", "the view's queries are too long in all"));
    }
    return void 0;
  }
  /** Works out what a change adds and removes. Low numbers take less room in every delta. */
  #plan(change) {
    const wanted = new Set(change.add);
    const subscribe = { request: ++this.#requests, add: [], remove: [] };
    for (const [query, sql] of this.#queries) {
      if (!wanted.delete(sql) && !change.keeps(sql)) subscribe.remove.push(query);
    }
    let free = 0;
    for (const sql of wanted) {
      while (this.#queries.has(free)) free++;
      subscribe.add.push([free++, sql]);
    }
    return subscribe;
  }
  update(position, delta) {
    if (!this.isLive) return;
    this.#checkRising(position);
    this.#cache.update([], [], delta);
    this.#arrive(position, false);
  }
  /** Delivers a verdict, unless the view does not yet show what the call did. */
  deliver(call, verdict) {
    const position = "position" in verdict ? verdict.position : 0;
    if (this.isLive) {
      this.position = Math.max(this.position, position);
    } else if (position > this.position || this.#held.length > 0) {
      this.#held.push([call, verdict]);
      return;
    }
    call.settle(verdict);
  }
  subscribed(request, result, now) {
    const [asked, state] = [this.#inFlight, this.#state];
    if (asked?.request !== request) throw malformed("a change of view was answered out of turn");
    this.#inFlight = void 0;
    if (state.name !== "restoring") this.#finishChange(asked, result);
    else if (!(result instanceof RepriseError)) this.#restore(asked, result);
    else if (result.isTransient) state.askAt = now + pauseAfter(result);
    else this.#lose(state.welcomedAt, result);
  }
  #finishChange(asked, result) {
    if (result instanceof RepriseError) return this.#changes.shift()?.reject(result);
    this.#swap(asked.remove, asked.add, result);
    this.#changes.shift()?.resolve();
    this.#arrive(result.position, false);
  }
  #restore(asked, swap) {
    const isResumed = swap.resumed && asked.resumeFrom !== void 0;
    this.#goLive();
    this.#swap(isResumed ? [] : [...this.#queries.keys()], asked.add, swap);
    this.#arrive(swap.position, !isResumed);
    this.#releaseHeld();
  }
  #lose(position, error) {
    this.#goLive();
    this.#cache.update([...this.#queries.keys()], [], new Uint8Array());
    this.#queries.clear();
    this.#arrive(position, true);
    this.lost.emit(error);
    this.#releaseHeld();
  }
  #goLive() {
    if (this.#state.name === "restoring") this.#cache.schema = this.#state.schema;
    this.#state = { name: "live" };
  }
  #swap(dropped, added, { position, tables, delta }) {
    this.#checkRising(position);
    const sources = added.map(([query], place) => [query, tables[place] ?? -1]);
    this.#cache.update(dropped, sources, delta);
    for (const query of dropped) this.#queries.delete(query);
    for (const [query, sql] of added) this.#queries.set(query, sql);
  }
  #checkRising(position) {
    if (position < this.position) throw malformed("the view's position went down");
  }
  #arrive(position, missedEvents) {
    this.position = position;
    this.#cache.announce();
    this.updated.emit({ position, missedEvents });
  }
  #releaseHeld() {
    for (const [call, verdict] of this.#held.splice(0)) this.deliver(call, verdict);
  }
  /** Answers everything that is waiting, since the view will never move again. */
  giveUpAll(error) {
    if (this.#held.length > 0) this.#lose(this.position, error);
    this.linkLost();
    for (const change of this.#changes.splice(0)) change.reject(error);
  }
};

// src/session/watch.ts
var USUAL_PATIENCE = { pingAfterMs: 80, leaveAfterMs: 120, idleMs: 1e3 };
var Watch = class {
  /** What patience is multiplied by. */
  stretch = 1;
  #patience;
  #heardAt = 0;
  /** Since when the node has owed a prompt answer. */
  #owedSince = Infinity;
  /** When the client pinged, if it has heard nothing since. */
  #pingedAt;
  /** When the oldest unanswered ping was sent. */
  #timingSince;
  #roundTrip = 0;
  #reviewAt = 0;
  /** Own pauses during this silence. */
  #excuses = 0;
  constructor(patience = {}) {
    this.#patience = { ...USUAL_PATIENCE, ...patience };
  }
  /** Starts on a new link. */
  restart(now) {
    this.heard(now);
    this.#owedSince = Infinity;
    this.#timingSince = void 0;
  }
  heard(now) {
    this.#heardAt = now;
    this.#pingedAt = void 0;
    this.#excuses = 0;
  }
  /** A ping has been sent. */
  time(now) {
    this.#timingSince ??= now;
    this.#reviewAt = now + STRETCH_REVIEW_MS;
  }
  /** A pong that would have come in good time with half the patience halves it. */
  ponged(now) {
    this.#roundTrip = Math.min(now - (this.#timingSince ?? now), this.#patience.idleMs);
    this.#timingSince = void 0;
    if (this.#roundTrip * 4 < this.#patience.leaveAfterMs * this.stretch) {
      this.stretch = Math.max(this.stretch / 2, 1);
    }
  }
  setOwed(isOwed, now) {
    this.#owedSince = isOwed ? Math.min(this.#owedSince, now) : Infinity;
  }
  beMorePatient() {
    this.stretch = Math.min(this.stretch * 2, MAX_STRETCH);
  }
  get deadline() {
    const { pingAfterMs, leaveAfterMs, idleMs } = this.#patience;
    const start = this.#pingedAt ?? this.#heardAt;
    const whenOwed = this.#pingedAt === void 0 ? pingAfterMs : leaveAfterMs + this.#roundTrip;
    const owed = Math.max(this.#owedSince, start) + whenOwed * this.stretch;
    return Math.min(owed, start + Math.max(idleMs, whenOwed) * this.stretch);
  }
  /** What the silence calls for. */
  poll(now) {
    const { deadline } = this;
    if (now < deadline) return this.stretch > 1 && now >= this.#reviewAt ? "ping" : void 0;
    const hasPinged = this.#pingedAt !== void 0;
    this.#pingedAt = now;
    if (!hasPinged) return "ping";
    return now - deadline > OWN_PAUSE_MS && this.#excuses++ < MAX_EXCUSES ? void 0 : "leave";
  }
};

// src/session/session.ts
var Session = class {
  calls = new Calls();
  queries = new Queries();
  view;
  connected = new Signal();
  disconnected = new Signal();
  closed = new Signal();
  identity;
  token;
  /** The newest that a node has sent. The cache's follows it once the view is restored. */
  schema = { tables: [], reducers: [] };
  #options;
  #Socket;
  #nodes;
  #watch;
  #link;
  /** How many links there have been. Each one's number is its attachment to the session. */
  #links = 0;
  #claim = newClaim();
  /** Why the client has stopped for good, if it has. */
  #ended;
  #alarm;
  #isTurnDue = false;
  constructor(options, cache) {
    if (options.nodes.length === 0) throw new TypeError("a client needs the URL of a node");
    for (const node of options.nodes) socketUrl(node, options.world);
    this.#Socket = options.WebSocket ?? globalThis.WebSocket;
    if (!this.#Socket) throw new TypeError("there is no WebSocket here: pass one in the options");
    this.#options = options;
    this.#nodes = new Nodes(options.nodes);
    this.#watch = new Watch(options.patience);
    this.token = options.token;
    this.view = new View(cache);
    this.wake();
  }
  get node() {
    return this.#link?.phase === "welcomed" ? this.#link.node.url : void 0;
  }
  /** Asks for a turn. It comes after the running code, so calls made together share a frame. */
  wake() {
    if (this.#isTurnDue) return;
    this.#isTurnDue = true;
    queueMicrotask(() => this.#turn());
  }
  /** Ends the session. Calls that were sent and are not yet settled become unknown. */
  close(reason) {
    if (this.#ended) return;
    if (this.#link?.phase === "welcomed") this.#link.send([encode.goodbye()]);
    this.#ended = reason ?? new RepriseError("session_expired", "the client was closed");
    this.#dropLink();
    this.wake();
    this.closed.emit(reason);
  }
  #turn() {
    const now = performance.now();
    if (!this.#ended) {
      this.calls.expire(now);
      this.#sendRequests(now);
      this.#tendLink(now);
    }
    this.#isTurnDue = false;
    clearTimeout(this.#alarm);
    if (this.#ended) {
      for (const part of [this.view, this.calls, this.queries]) part.giveUpAll(this.#ended);
      return;
    }
    const link = this.#link ? this.#watch.deadline : this.#nodes.next.restsUntil;
    const deadline = Math.min(link, this.#nodes.moveDueAt, this.calls.deadline, this.view.deadline);
    this.#alarm = setTimeout(() => this.wake(), Math.max(Math.ceil(deadline - now), 0));
  }
  /** The view goes first, so that it is restored by the time that repeated calls are answered. */
  #sendRequests(now) {
    if (this.#link?.phase !== "welcomed") return;
    const { view, calls, queries } = this;
    this.#link.send([...view.messages(now), ...calls.messages(now), ...queries.messages()]);
  }
  #tendLink(now) {
    if (this.#link) this.#mindSilence(this.#link, now);
    const better = this.#nodes.takeMove(now);
    if (better && this.#link && this.#link.node !== better) {
      this.#leave(unavailable(`moving to ${better.url}, which has begun to serve the world`));
    }
    if (!this.#link && !this.#ended && this.#nodes.next.restsUntil <= now) this.#open(now);
  }
  #mindSilence(link, now) {
    const mayBeLarge = link.phase !== "welcomed" || this.view.isWaiting || this.queries.areWaiting;
    this.#watch.setOwed(this.calls.areWaiting && !mayBeLarge, now);
    const alarm = this.#watch.poll(now);
    if (alarm === "ping" && link.phase !== "opening") {
      this.#watch.time(now);
      link.send([encode.ping()]);
    } else if (alarm === "leave") {
      this.#leave(unavailable(`${link.node.url} went silent`), true);
      if (this.#nodes.haveAllFailed(this.#watch.stretch, now)) this.#watch.beMorePatient();
    }
  }
  #open(now) {
    const [node, attachment] = [this.#nodes.next, ++this.#links];
    const connect = () => new this.#Socket(socketUrl(node.url, this.#options.world));
    const link = new Link(node, connect, {
      opened: () => this.#greet(link, attachment),
      received: (frame) => this.#read(link, frame),
      broke: () => this.#leave(unavailable(`the connection to ${node.url} failed`))
    });
    this.#link = link;
    this.#watch.restart(now);
  }
  /** The ping finds out how far away the node is. */
  #greet(link, attachment) {
    const now = performance.now();
    this.#watch.heard(now);
    this.#watch.time(now);
    link.phase = "greeted";
    link.send([encode.hello(this.token, this.#claim, attachment), encode.ping()]);
  }
  #read(link, frame) {
    const [reader, now] = [new Reader(frame), performance.now()];
    this.#watch.heard(now);
    try {
      while (reader.remaining > 0 && this.#link === link) {
        this.#handle(link, readMessage(reader), now);
      }
    } catch (error) {
      this.close(error instanceof RepriseError ? error : malformed(String(error)));
    }
    this.wake();
  }
  #handle(link, message, now) {
    switch (message.kind) {
      case "welcome":
        return this.#welcomed(link, message.welcome, now);
      case "update":
        return this.view.update(message.position, message.delta);
      case "reply": {
        const settled = this.calls.answered(message.sequence, message.answer, now);
        return settled && this.view.deliver(...settled);
      }
      case "subscribed":
        return this.view.subscribed(message.request, message.result, now);
      case "rows":
        return this.queries.answered(message.request, message.result);
      case "pong":
        return this.#watch.ponged(now);
      case "closing":
        return this.#turnedAway(message.error, now);
      case "upgraded":
        this.schema = message.upgrade.schema;
        return this.view.upgraded(message.upgrade, now);
      case "nodes":
        if (this.#options.discover === false) return;
        if (link.phase === "welcomed") this.#nodes.considerMoving(message.urls, now);
        return this.#nodes.learn(message.urls);
    }
  }
  #welcomed(link, welcome, now) {
    if (link.phase !== "greeted") throw malformed("a welcome came out of turn");
    this.view.welcomed(welcome.schema, welcome.position, now);
    link.phase = "welcomed";
    link.node.failures = 0;
    this.#claim = { session: welcome.session };
    this.identity = welcome.identity;
    this.token = welcome.token ?? this.token;
    this.schema = welcome.schema;
    if (this.#options.discover !== false) this.#nodes.learn(welcome.nodes);
    this.connected.emit(link.node.url);
  }
  #turnedAway(error, now) {
    this.#leave(error);
    if (error.code === "session_expired") {
      this.#claim = newClaim();
      this.calls.giveUpSent(error);
    } else if (error.code === "unknown_world") {
      if (this.identity === void 0 && this.#nodes.haveAllFailed(1, now)) this.close(error);
    } else if (!error.isTransient) {
      this.close(error);
    }
  }
  #leave(reason, wasSilent = false) {
    const link = this.#dropLink();
    link?.node.failed(wasSilent, reason.retryAfterMs ?? 0, performance.now());
    this.wake();
    if (link?.phase === "welcomed") this.disconnected.emit(reason);
  }
  #dropLink() {
    const link = this.#link;
    this.#link = void 0;
    link?.close();
    for (const part of [this.view, this.calls, this.queries]) part.linkLost();
    return link;
  }
};
function newClaim() {
  const half = () => BigInt(Math.floor(Math.random() * 2 ** 32));
  return { nonce: half() << 32n | half() };
}
function unavailable(message) {
  return new RepriseError("unavailable", message);
}

// src/tables.ts
var Table = class extends Query {
  #rows;
  constructor(rows) {
    super(rows.name);
    this.#rows = rows;
  }
  get size() {
    return this.#rows.rows.size;
  }
  /** In no particular order. */
  [Symbol.iterator]() {
    return this.#rows.rows.values();
  }
  /** The rows that have these values. Each set of columns gets an index when it is first used. */
  filter(values) {
    return [...this.#rows.matching(values)];
  }
  /** One row that has these values. */
  find(values) {
    const [first] = this.#rows.matching(values);
    return first;
  }
  /** A row came into view. */
  onInsert(callback) {
    return this.#rows.inserted.add((row) => callback(row));
  }
  /** A row changed and is still in view, perhaps through another query. */
  onUpdate(callback) {
    return this.#rows.updated.add((row, before) => callback(row, before));
  }
  /** A row went out of view. */
  onDelete(callback) {
    return this.#rows.deleted.add((row) => callback(row));
  }
};
var Events = class extends Query {
  #rows;
  constructor(rows) {
    super(rows.name);
    this.#rows = rows;
  }
  /** An event comes once for each query of the view that matches it. */
  on(callback) {
    return this.#rows.happened.add((event) => callback(event));
  }
};

// src/client.ts
var Client = class {
  #cache = new Cache();
  #session;
  /** Connects to a world, and resolves once a node has welcomed the client. */
  static connect(options) {
    return new Promise((resolve, reject) => {
      const client = new this(options);
      const timeout = setTimeout(() => {
        const message = `\`${options.world}\` is not served at ${options.nodes.join(", ")}`;
        client.#session.close(new RepriseError("unavailable", message));
      }, CONNECT_TIMEOUT_MS);
      client.onConnected(() => {
        clearTimeout(timeout);
        resolve(client);
      });
      client.onClosed((reason) => {
        clearTimeout(timeout);
        reject(reason);
      });
    });
  }
  /** Use `connect`. */
  constructor(options) {
    this.#session = new Session(options, this.#cache);
  }
  /** Who the client is, as 32 hexadecimal digits. */
  get identity() {
    return this.#session.identity ?? "";
  }
  /** The token that signs in as the same player again. */
  get token() {
    return this.#session.token ?? "";
  }
  /** The URL of the node that the client is connected to, if it is. */
  get node() {
    return this.#session.node;
  }
  /** Where the view stands. It never goes down. */
  get position() {
    return this.#session.view.position;
  }
  /** Whether a node is keeping the view up to date. */
  get isLive() {
    return this.#session.view.isLive;
  }
  /** The world's tables and reducers as they are now, which may be more than the bindings know. */
  get schema() {
    return this.#session.schema;
  }
  /** Adds live queries to the view. When this is done, their rows are in the cache. */
  subscribe(...queries) {
    return this.#changeView(queries, () => true);
  }
  unsubscribe(...queries) {
    const unwanted = new Set(queries.map(String));
    return this.#changeView([], (sql) => !unwanted.has(sql));
  }
  /** Makes these the whole view, in one step. Those that are in it already are not loaded again. */
  setView(queries) {
    return this.#changeView(queries, () => false);
  }
  #changeView(add, keeps) {
    this.#session.wake();
    return this.#session.view.change(add.map(String), keeps);
  }
  /** Runs a query once. It sees every write that was acknowledged before, unless it is `local`. */
  async query(query, freshness) {
    const { columns, rows } = await this.sql(String(query), freshness);
    this.#cache.table(query.table).checkFit(columns);
    return rows;
  }
  /** The same for any `SELECT`. */
  sql(sql, freshness = "latest") {
    this.#session.wake();
    return this.#session.queries.add(sql, freshness);
  }
  /** A table by name, for a program without bindings. */
  table(name) {
    return new Table(this.#cache.table(name));
  }
  /** A stream of events by name, for a program without bindings. */
  eventsOf(name) {
    return new Events(this.#cache.table(name));
  }
  /** A reducer by name. Bindings also say what they expect it to take and return. */
  reducer(name, expected) {
    const attempt = (values, options) => this.#call(name, expected, values, options);
    const call = async (values, options) => {
      const verdict = await attempt(values, options);
      if (verdict.outcome !== "committed") throw new CallError(verdict.outcome, verdict.error);
      return verdict.value;
    };
    return Object.assign(call, { attempt });
  }
  async #call(name, expected, values, { timeoutMs = Infinity } = {}) {
    const reducer = this.#findReducer(name, expected);
    if (reducer instanceof RepriseError) return { outcome: "refused", error: reducer };
    const packed = packArguments(reducer, values);
    if (packed instanceof RepriseError) return { outcome: "refused", error: packed };
    const { schema } = this;
    const misfit = () => {
      const now = schema === this.schema ? reducer : this.#findReducer(name, signature(reducer));
      return now instanceof RepriseError ? now : void 0;
    };
    const deadline = performance.now() + timeoutMs;
    const verdict = await new Promise((settle2) => {
      this.#session.calls.add({ reducer: name, packed, deadline, misfit, settle: settle2 });
      this.#session.wake();
    });
    if (verdict.outcome !== "committed") return verdict;
    const value = unpack(new Reader(verdict.value), reducer.returns);
    return { ...verdict, value: isUnit(reducer.returns) ? void 0 : value };
  }
  #findReducer(name, expected) {
    const reducer = this.schema.reducers.find((it) => it.name === name);
    const found = reducer ? signature(reducer) : "gone";
    if (expected !== void 0 && found !== expected) return outdated(name, expected, found);
    return reducer ?? new RepriseError("unknown_reducer", `there is no reducer \`${name}\``);
  }
  /** For bindings: a table's rows, and the type that each of its columns must have. */
  bind(name, columns) {
    return Object.assign(this.#cache.table(name), { expected: columns });
  }
  /** A node has welcomed the client again. */
  onConnected(callback) {
    return this.#session.connected.add(callback);
  }
  /** The node was lost, and the client is looking for another. */
  onDisconnected(callback) {
    return this.#session.disconnected.add(callback);
  }
  /** The view has moved, and every row's callback has been called. */
  onUpdate(callback) {
    return this.#session.view.updated.add(callback);
  }
  /** The view could not be restored, as when a publish has dropped its table. It is now empty. */
  onViewLost(callback) {
    return this.#session.view.lost.add(callback);
  }
  /** The client has stopped for good: because it was asked to, or for this reason. */
  onClosed(callback) {
    return this.#session.closed.add(callback);
  }
  /** Says goodbye, so that the player leaves the world at once. */
  close() {
    this.#session.close();
  }
};
function packArguments(reducer, values) {
  const writer = new Writer();
  try {
    pack(writer, { kind: "struct", fields: reducer.parameters }, values, reducer.name);
  } catch (error) {
    if (error instanceof RepriseError) return error;
    throw error;
  }
  return writer.finish();
}
export {
  CALLER,
  CallError,
  Client,
  Events,
  RepriseError,
  Table,
  describe
};
