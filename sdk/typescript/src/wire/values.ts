// Packed values, and the JavaScript values that stand for them.
//
// Integers of 64 bits, timestamps and durations are `bigint`, an identity is 32 hexadecimal digits,
// and an empty option is `null`. A variant is its name, or `{ tag, value }` if its enum has payloads.

import { badArguments, mention, RepriseError } from "../errors.js";
import { hex, isBroken, type Reader, utf8, Writer } from "./bytes.js";
import { describe, type Field, isUnit, type Type } from "./schema.js";

/** A row, a struct, or a call's arguments. */
export type Fields = Record<string, unknown>;

interface Integer {
  bytes: number;
  /** Added before packing, which flips the sign bit. */
  bias: bigint;
}

const unsigned = (bytes: number): Integer => ({ bytes, bias: 0n });
const signed = (bytes: number): Integer => ({ bytes, bias: 1n << BigInt(bytes * 8 - 1) });

const INTEGERS = {
  u8: unsigned(1),
  u16: unsigned(2),
  u32: unsigned(4),
  u64: unsigned(8),
  i8: signed(1),
  i16: signed(2),
  i32: signed(4),
  i64: signed(8),
  timestamp: signed(8),
  duration: unsigned(8),
};

export function unpack(reader: Reader, type: Type): unknown {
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

export function unpackFields(reader: Reader, fields: Field[]): Fields {
  const values: Fields = {};
  for (const { name, type } of fields) setField(values, name, unpack(reader, type));
  return values;
}

/** Assigning to a field that is named `__proto__` would set the prototype instead. */
export function setField(fields: Fields, name: string, value: unknown): void {
  if (name !== "__proto__") fields[name] = value;
  else Object.defineProperty(fields, name, { value, enumerable: true, writable: true });
}

function unpackInteger(reader: Reader, { bytes, bias }: Integer): number | bigint {
  if (bytes === 8) return reader.view.getBigUint64(reader.skip(8)) - bias;
  let value = 0;
  for (let place = 0; place < bytes; place++) value = value * 256 + reader.byte();
  return value - Number(bias);
}

function unpackVariant(reader: Reader, variants: Field[]): unknown {
  const variant = variants[reader.byte()];
  if (variant === undefined) throw new RepriseError("malformed", "an enum has no such variant");
  const { name: tag, type } = variant;
  if (isPlain(variants)) return tag;
  return isUnit(type) ? { tag } : { tag, value: unpack(reader, type) };
}

function isPlain(variants: Field[]): boolean {
  return variants.every((variant) => isUnit(variant.type));
}

/** Throws `bad_arguments`, naming `path`, if the value is not of the type. */
export function pack(writer: Writer, type: Type, value: unknown, path: string): void {
  if (!tryPack(writer, type, value, path)) {
    throw badArguments(`\`${path}\` must be ${describe(type)}, not ${mention(value)}`);
  }
}

function tryPack(writer: Writer, type: Type, value: unknown, path: string): boolean {
  switch (type.kind) {
    case "bool":
      if (typeof value !== "boolean") return false;
      writer.byte(Number(value));
      return true;
    case "f32":
    case "f64":
      if (typeof value !== "number") return false;
      if (type.kind === "f64") writer.reserve(8).setFloat64(0, value);
      else if (Number.isFinite(Math.fround(value)) !== Number.isFinite(value)) return false;
      else writer.reserve(4).setFloat32(0, value);
      return true;
    case "string":
      if (typeof value !== "string") return false;
      if (isBroken(value)) throw badArguments(`\`${path}\` has half of a surrogate pair`);
      writer.string(value);
      return true;
    case "bytes":
      if (!(value instanceof Uint8Array)) return false;
      writer.bytes(value);
      return true;
    case "identity":
      if (typeof value !== "string" || !/^[0-9a-f]{32}$/i.test(value)) return false;
      for (let place = 0; place < 32; place += 8)
        packWord(writer, 4, parseInt(value.slice(place, place + 8), 16));
      return true;
    case "option":
      writer.option(value ?? undefined, (inner) => pack(writer, type.inner, inner, path));
      return true;
    case "list":
      if (!Array.isArray(value)) return false;
      writer.list(value, (item) => pack(writer, type.inner, item, `${path}[]`));
      return true;
    case "struct": {
      const given = isUnit(type) ? (value ?? {}) : value;
      if (!isFieldsOf(type.fields, given, path)) return false;
      for (const { name, type: part } of type.fields) {
        pack(writer, part, fieldOf(given, name), `${path}.${name}`);
      }
      return true;
    }
    case "enum":
      return packVariant(writer, type.fields, value, path);
    default:
      return packInteger(writer, INTEGERS[type.kind], value);
  }
}

function packInteger(writer: Writer, { bytes, bias }: Integer, value: unknown): boolean {
  if (typeof value !== "bigint" && !Number.isSafeInteger(value)) return false;
  if (typeof value === "number" && bytes < 8) {
    const word = bias ? value + 2 ** (8 * bytes - 1) : value;
    if (word < 0 || word >= 2 ** (8 * bytes)) return false;
    packWord(writer, bytes, word);
    return true;
  }
  const bits = BigInt(value as number | bigint) + bias;
  if (bits !== BigInt.asUintN(bytes * 8, bits)) return false;
  // Shifting a `bigint` allocates, so each half is made a number first.
  if (bytes === 8) packWord(writer, 4, Number(bits >> 32n));
  packWord(writer, Math.min(bytes, 4), Number(bits & 0xffff_ffffn));
  return true;
}

function packWord(writer: Writer, bytes: number, word: number): void {
  for (let place = bytes - 1; place >= 0; place--) writer.byte((word >>> (place * 8)) & 255);
}

function packVariant(writer: Writer, variants: Field[], value: unknown, path: string): boolean {
  const [variant, payload] = variantOf(variants, value, path) ?? [];
  if (variant === undefined) return false;
  writer.byte(variants.indexOf(variant));
  pack(writer, variant.type, payload, `${path}.value`);
  return true;
}

/**
 * Whether a value is an object with named fields, or an array for a tuple. If it has a field that is
 * not among these, it throws `bad_arguments`, since a misspelt optional field would be left empty.
 */
export function isFieldsOf(
  fields: readonly { name: string }[],
  value: unknown,
  path: string,
): value is Fields {
  const isTuple = Array.isArray(value) && fields[0]?.name === "0";
  if (!isTuple && !isRecord(value)) return false;
  for (const [name, part] of Object.entries(value as Fields)) {
    if (part === undefined || fields.some((field) => field.name === name)) continue;
    const known = fields.map((field) => `\`${field.name}\``).join(", ") || "nothing";
    throw badArguments(`${mention(name)} is not expected in \`${path}\`, which takes ${known}`);
  }
  return true;
}

/** An array, a `Map` or a promise is an object too, but does not hold its contents as fields. */
export function isRecord(value: unknown): value is Fields {
  return Object.prototype.toString.call(value) === "[object Object]";
}

/** What every object inherits, such as `constructor`, is not a field that was given. */
export function fieldOf(fields: Fields, name: string): unknown {
  return name in Object.prototype && !Object.hasOwn(fields, name) ? undefined : fields[name];
}

const VARIANT_FIELDS = [{ name: "tag" }, { name: "value" }];

/** The variant that a name or a `{ tag, value }` stands for, and its payload. */
export function variantOf(
  variants: Field[],
  value: unknown,
  path: string,
): [Field, unknown] | undefined {
  const given = typeof value === "string" ? { tag: value } : value;
  if (!isFieldsOf(VARIANT_FIELDS, given, path)) return undefined;
  const variant = variants.find(({ name }) => name === given["tag"]);
  if (!variant) return undefined;
  // A game may know the variant from before it gained its optional fields.
  const isPlainStill = given["value"] === undefined && isAllOptional(variant.type);
  return [variant, isPlainStill ? {} : given["value"]];
}

function isAllOptional(type: Type): boolean {
  return type.kind === "struct" && type.fields.every((it) => it.type.kind === "option");
}

const keyWriter = new Writer();

/** The text of a row's key as deltas give it: packed, except that text and bytes are escaped and ended. */
export function keyOf(columns: Field[], row: Fields): string {
  keyWriter.clear();
  for (const { name, type } of columns) packKeyPart(keyWriter, type, row[name]);
  return keyText(keyWriter.finish());
}

/** A key as text with one byte in each character, which sorts as the key does. */
export function keyText(key: Uint8Array): string {
  return String.fromCharCode.apply(null, key as unknown as number[]);
}

function packKeyPart(writer: Writer, type: Type, value: unknown): void {
  if (type.kind === "option") {
    writer.option(value ?? undefined, (inner) => packKeyPart(writer, type.inner, inner));
  } else if (type.kind === "string" || type.kind === "bytes") {
    for (const byte of typeof value === "string" ? utf8(value) : (value as Uint8Array)) {
      writer.byte(byte);
      if (byte === 0) writer.byte(255);
    }
    writer.byte(0).byte(0);
  } else {
    pack(writer, type, value, "key");
  }
}

/** Whether two unpacked values are the same all the way down. */
export function isSame(left: unknown, right: unknown): boolean {
  if (Object.is(left, right)) return true;
  if (typeof left !== "object" || typeof right !== "object" || !left || !right) return false;
  if (left instanceof Uint8Array && right instanceof Uint8Array) {
    return left.length === right.length && left.every((byte, place) => byte === right[place]);
  }
  const names = Object.keys(left);
  return (
    names.length === Object.keys(right).length &&
    names.every((name) => isSame((left as Fields)[name], (right as Fields)[name]))
  );
}
