// Reading the typed errors of reducers.

import { RepriseError } from "./errors.js";
import { Reader } from "./wire/bytes.js";
import { parse } from "./wire/evolution.js";
import { unpack } from "./wire/values.js";

/**
 * For bindings: the variant with which a reducer failed, if it is one of the enum that is described.
 * The message is the variant's name, or else as in `TooPoor(5) #00000005`, which ends in the packed value.
 * If another enum has such a variant too, the brackets begin with the enum's name and a semicolon.
 */
export function readRefusal(error: unknown, description: string, family?: string): unknown {
  if (!(error instanceof RepriseError) || error.code !== "reducer_failed") return undefined;
  const [, name, label, digits = ""] =
    /^(\w+)(?:\((?:(\w+);)?.*\) #((?:[0-9a-f]{2})*))?$/s.exec(error.message) ?? [];
  if (label && family && label !== family) return undefined;
  const type = parse(description);
  const number = "fields" in type ? type.fields.findIndex((it) => it.name === name) : -1;
  if (number < 0) return undefined;

  const bytes = (digits.match(/../g) ?? []).map((it) => Number.parseInt(it, 16));
  const reader = new Reader(Uint8Array.of(number, ...bytes));
  try {
    const variant = unpack(reader, type);
    return reader.remaining === 0 ? variant : undefined;
  } catch {
    return undefined;
  }
}
