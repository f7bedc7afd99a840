// How a type may have grown since bindings were written, and still suit them.
//
// Values are packed and unpacked by the world's own types. So a game sees new fields and variants
// under their names. Only a number that has become wider is turned back into what the bindings promise.

import { RepriseError } from "../errors.js";
import {
  type Field,
  isUnit,
  partOf,
  type ReducerSchema,
  type Scalar,
  type Type,
} from "./schema.js";
import type { Fields } from "./values.js";

const WIDER: Partial<Record<Type["kind"], Type["kind"][]>> = {
  u8: ["u16", "u32", "u64", "i16", "i32", "i64"],
  u16: ["u32", "u64", "i32", "i64"],
  u32: ["u64", "i64"],
  i8: ["i16", "i32", "i64"],
  i16: ["i32", "i64"],
  i32: ["i64"],
  f32: ["f64"],
};

/** Whether a game that knows a type by this description can read values of `live`. */
export function canRead(description: string, live: Type): boolean {
  return fits(parse(description), live, "read");
}

/** Whether a game that knows a reducer by this signature can call `live`. */
export function canCall(signature: string, live: ReducerSchema): boolean {
  const [takes = "", returns = ""] = signature.split(" -> ");
  const parameters: Type = { kind: "struct", fields: live.parameters };
  return fits(parse(takes), parameters, "send") && canRead(returns, live.returns);
}

function fits(known: Type, live: Type, use: "read" | "send"): boolean {
  if (known.kind !== live.kind) return !!WIDER[known.kind]?.includes(live.kind);
  if ("inner" in known && "inner" in live) return fits(known.inner, live.inner, use);
  if (!("fields" in known && "fields" in live)) return true;

  const isKnown = ({ name }: Field) => known.fields.some((it) => it.name === name);
  const kept = known.kind === "enum" ? live.fields : live.fields.filter(isKnown);
  const keepsAll = known.fields.every(({ name, type }, place) => {
    const part = kept[place];
    return part?.name === name && fits(type, part.type, use);
  });
  if (!keepsAll) return false;
  if (known.kind === "struct") {
    return use === "read" || live.fields.every((it) => isKnown(it) || it.type.kind === "option");
  }
  // An enum's first payload turns all of its variants from strings into objects.
  const isPlain = (variants: Field[]) => variants.every((it) => isUnit(it.type));
  return use === "send" || isPlain(known.fields) === isPlain(live.fields);
}

/** Whether an integer anywhere in the type has grown from one that is a `number` to one that is a `bigint`. */
export function becomesBigint(known: Type, live: Type): boolean {
  if ("inner" in known && "inner" in live) return becomesBigint(known.inner, live.inner);
  if (!("fields" in known)) return /^[ui]64$/.test(live.kind) && !!WIDER[known.kind];
  return known.fields.some(({ name, type }) => becomesBigint(type, partOf(live, name) ?? type));
}

/** Gives a value as the bindings know it, changing it in place. It throws if a number does not fit. */
export type Narrower = (value: unknown) => unknown;

/** There is none unless `live` has a wider integer somewhere. The game must be able to read it. */
export function narrower(known: Type, live: Type, path: string): Narrower | undefined {
  if ("inner" in known && "inner" in live) {
    const inner = narrower(known.inner, live.inner, path);
    if (inner && known.kind === "list") return (items) => (items as unknown[]).map(inner);
    return inner && ((value) => (value === null ? null : inner(value)));
  }
  if (!("fields" in known && "fields" in live)) {
    const isKept = known.kind === live.kind || known.kind === "f32";
    return isKept ? undefined : (value) => narrowInteger(Number(value), known.kind, path);
  }

  const parts = new Map<string, Narrower>();
  for (const { name, type } of known.fields) {
    const now = live.fields.find((it) => it.name === name);
    const part = now && narrower(type, now.type, `${path}.${name}`);
    if (part) parts.set(name, part);
  }
  if (parts.size === 0) return undefined;
  return (value) => {
    const fields = value as Fields;
    for (const [name, part] of parts) {
      if (known.kind === "struct") fields[name] = part(fields[name]);
      else if (fields["tag"] === name) fields["value"] = part(fields["value"]);
    }
    return fields;
  };
}

function narrowInteger(value: number, kind: string, path: string): number {
  const size = 2 ** Number(kind.slice(1));
  const least = kind.startsWith("i") ? -size / 2 : 0;
  if (value >= least && value < least + size) return value;
  const message = `\`${path}\` no longer fits the ${kind} that it was when this client was built`;
  throw new RepriseError("outdated_client", `${message}: run \`reprise generate\` again`);
}

/** The reverse of `describe`. */
export function parse(description: string): Type {
  const tokens = [...(description.match(/\w+|[{}():]/g) ?? [])].reverse();
  const take = (token: string) => tokens.at(-1) === token && !!tokens.pop();
  const parts = (end: string): Field[] => {
    const fields: Field[] = [];
    while (tokens.length > 0 && !take(end)) {
      const name = tokens.pop() ?? "";
      fields.push({ name, type: take(":") ? type() : { kind: "struct", fields: [] } });
    }
    return fields;
  };
  const type = (): Type => {
    const kind = tokens.pop();
    if (kind === "{") return { kind: "struct", fields: parts("}") };
    if (kind === "(") return { kind: "enum", fields: parts(")") };
    return kind === "option" || kind === "list"
      ? { kind, inner: type() }
      : { kind: kind as Scalar };
  };
  return type();
}
