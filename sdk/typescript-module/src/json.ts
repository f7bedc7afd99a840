// Converts between a module's values and the JSON of the HTTP API, for the test kit.

import { isUnit, type Type } from "./types.js";

type Fields = Record<string, unknown>;

const LARGE_INTEGERS = ["u64", "i64", "timestamp", "duration"];

/** Returns text, since `JSON.stringify` cannot write a bigint. What does not fit is left for `reprise` to refuse. */
export function toJson(type: Type, value: unknown): string {
  if (value === undefined || value === null) return "null";
  if (typeof value === "bigint") return String(value);
  if (typeof value === "number" && !Number.isFinite(value)) return `"${value}"`;
  if (value instanceof Uint8Array) return `"${Buffer.from(value).toString("hex")}"`;

  const { kind, parts, names } = type;
  const [inner] = parts;
  const member = (part: Type, place: number, it: unknown) =>
    `"${names[place]}":${toJson(part, it)}`;
  if (inner && kind === "option") return toJson(inner, value);
  if (inner && kind === "list" && Array.isArray(value)) {
    return `[${value.map((item) => toJson(inner, item))}]`;
  }
  if (kind === "struct") {
    return `{${names.map((name, place) => member(parts[place] as Type, place, (value as Fields)[name]))}}`;
  }
  if (kind === "union") {
    const { tag, value: held } = value as { tag: string; value?: unknown };
    const variant = parts[names.indexOf(tag)];
    if (!variant || isUnit(variant)) return JSON.stringify(tag);
    return `{${member(variant, names.indexOf(tag), held)}}`;
  }
  return JSON.stringify(value);
}

/** Integers that a number cannot hold come as strings. */
export function fromJson(type: Type, json: unknown): unknown {
  if (isUnit(type)) return undefined;
  if (json === null) return null;
  const { kind, parts, names } = type;
  const partNamed = (name: string) => parts[names.indexOf(name)] as Type;
  if (LARGE_INTEGERS.includes(kind)) return BigInt(json as string | number);
  switch (kind) {
    case "f32":
    case "f64":
      return typeof json === "string" ? Number(json.replace("inf", "Infinity")) : json;
    case "bytes":
      return new Uint8Array(Buffer.from(json as string, "hex"));
    case "option":
      return fromJson(parts[0] as Type, json);
    case "list":
      return (json as unknown[]).map((item) => fromJson(parts[0] as Type, item));
    case "struct":
      return Object.fromEntries(
        names.map((name) => [name, fromJson(partNamed(name), (json as Fields)[name])]),
      );
    case "union": {
      if (typeof json === "string") return { tag: json };
      const [tag = ""] = Object.keys(json as Fields);
      return { tag, value: fromJson(partNamed(tag), (json as Fields)[tag]) };
    }
    default:
      return json;
  }
}
