// Comparing the values that a game looks for with those that rows hold.

import { isRounded, NEEDS_BIGINT } from "./conditions.js";
import { badArguments, mention } from "./errors.js";
import { hex } from "./wire/bytes.js";
import { describe, partOf, type Type } from "./wire/schema.js";
import { fieldOf, isFieldsOf, variantOf } from "./wire/values.js";

/**
 * Text that is the same for two values only if a column of this type holds them alike. A value that
 * is merely beyond the type, such as -1 for a `u32`, has a text that no row has. A value of another
 * kind throws `bad_arguments`, naming `path`. A field counts only if `known`, the type in the game's
 * bindings, has it.
 */
export function valueText(type: Type, value: unknown, path: string, known: Type = type): string {
  if (value === null || value === undefined) {
    return type.kind === "struct" && type.fields.length === 0 ? "{}" : "null";
  }
  const text = tryText(type, value, path, known);
  if (text !== undefined) return text;
  throw badArguments(`\`${path}\` must be ${describe(type)}, not ${mention(value)}`);
}

function tryText(type: Type, value: unknown, path: string, known: Type): string | undefined {
  const inner = "inner" in known ? known.inner : undefined;
  switch (type.kind) {
    case "bool":
      return typeof value === "boolean" ? String(value) : undefined;
    case "f32":
      return typeof value === "number" ? String(nearestF32(value)) : undefined;
    case "f64":
      return typeof value === "number" ? String(value) : undefined;
    case "string":
      return typeof value === "string" ? JSON.stringify(value) : undefined;
    case "identity":
      return typeof value === "string" ? JSON.stringify(value.toLowerCase()) : undefined;
    case "bytes":
      return value instanceof Uint8Array ? `x${hex(value)}` : undefined;
    case "option":
      return valueText(type.inner, value, path, inner);
    case "list":
      if (!Array.isArray(value)) return undefined;
      return `[${Array.from(value, (item) => valueText(type.inner, item, `${path}[]`, inner)).join()}]`;
    case "struct": {
      if (!isFieldsOf(type.fields, value, path)) return undefined;
      const parts = type.fields.map(({ name, type: part }) => {
        const knownPart = partOf(known, name);
        return knownPart && valueText(part, fieldOf(value, name), `${path}.${name}`, knownPart);
      });
      return `{${parts.join()}}`;
    }
    case "enum": {
      const [variant, payload] = variantOf(type.fields, value, path) ?? [];
      if (!variant) return undefined;
      const { name, type: part } = variant;
      return `${name}(${valueText(part, payload, `${path}.value`, partOf(known, name))})`;
    }
    default:
      if (typeof value === "number" && isRounded(value)) {
        throw badArguments(`\`${path}\` ${NEEDS_BIGINT}, not ${value}`);
      }
      return typeof value === "number" || typeof value === "bigint" ? String(value) : undefined;
  }
}

/** A number that is beyond every `f32` stays as it is, so that it does not find an infinity. */
function nearestF32(value: number): number {
  return Number.isFinite(Math.fround(value)) ? Math.fround(value) : value;
}
