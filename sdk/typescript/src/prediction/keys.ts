// Keys as text with one byte in each character, which sorts as the world's indexes do.

import { type Field, isUnit, type Type } from "../wire/schema.js";
import { type Fields, keyOf } from "../wire/values.js";

/** It is above every byte, so `key + END` comes just after all that starts with `key`. */
export const END = "\u0100";

/** The keys from `from` up to, but not including, `to`. */
export interface Span {
  from: string;
  to: string;
}

export const EVERYTHING: Span = { from: "", to: END };

/** What is known of some rows: the span that each of these columns is in. */
export type Bounds = (column: string) => Span;

const WIDTHS: Partial<Record<Type["kind"], number>> = {
  ...{ bool: 1, u8: 1, i8: 1, enum: 1, u16: 2, i16: 2, u32: 4, i32: 4 },
  ...{ u64: 8, i64: 8, timestamp: 8, duration: 8, identity: 16 },
};

export function startingWith(key: string): Span {
  return { from: key, to: key + END };
}

/** Whether an index could have a column of this type. */
export function isOrdered(type: Type): boolean {
  if (type.kind === "option") return isOrdered(type.inner);
  if (type.kind === "enum") return type.fields.every((it) => isUnit(it.type));
  return type.kind in WIDTHS || type.kind === "string" || type.kind === "bytes";
}

/** All that there is to know of one row. */
export function boundsOfRow(columns: Field[], row: Fields): Bounds {
  // Most of a view's queries of one table test the same column.
  let [lastName, lastSpan] = ["", EVERYTHING];
  return (name) => {
    if (name === lastName) return lastSpan;
    const column = columns.find((it) => it.name === name);
    lastName = name;
    try {
      lastSpan = column ? startingWith(keyOf([column], row)) : EVERYTHING;
    } catch {
      // The game has written to a row that it was shown.
      lastSpan = EVERYTHING;
    }
    return lastSpan;
  };
}

/** What a span of an index says of its columns: the first few have one value each, and the next is in a range. */
export function boundsOfSpan(columns: Field[], { from, to }: Span): Map<string, Span> {
  const spans = new Map<string, Span>();
  for (const { name, type } of columns) {
    const [least, most] = [firstPart(type, from), firstPart(type, to)];
    if (least === undefined || least !== most) {
      const isWhole = (key: string, part: string) => key === part || key === part + END;
      spans.set(name, {
        from: least === undefined || isWhole(from, least) ? from : least,
        to: most === undefined || isWhole(to, most) ? to : most + END,
      });
      break;
    }
    spans.set(name, startingWith(least));
    [from, to] = [from.slice(least.length), to.slice(least.length)];
  }
  return spans;
}

/** The column that starts so many bytes into every key of an index, if one does. */
export function columnAt(columns: Field[], key: string, offset: number): Field | undefined {
  for (const column of columns) {
    if (offset <= 0) return offset === 0 ? column : undefined;
    const length = WIDTHS[column.type.kind] ?? firstPart(column.type, key)?.length ?? Infinity;
    [key, offset] = [key.slice(length), offset - length];
  }
  return undefined;
}

/** The first column's part of a key, if the key has all of it. */
function firstPart(type: Type, key: string): string | undefined {
  if (type.kind === "option") {
    if (key[0] === "\0") return key[0];
    const inner = key[0] === "\x01" ? firstPart(type.inner, key.slice(1)) : undefined;
    return inner && key[0] + inner;
  }
  // A zero in a text is followed by 255, so the first two zeros end it.
  const end = key.indexOf("\0\0");
  const length = WIDTHS[type.kind] ?? (end < 0 ? Infinity : end + 2);
  return length <= key.length && key[length - 1] !== END ? key.slice(0, length) : undefined;
}
