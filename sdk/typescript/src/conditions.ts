// Conditions that the compiler can check, and the SQL that they become.
//
// Plain JavaScript can pass anything, such as a part of a parsed request. So every value and name is
// either written in a form that the node reads back as that value or name, or is refused.

import { badArguments, mention } from "./errors.js";
import { hex } from "./wire/bytes.js";
import type { Type } from "./wire/schema.js";

/** Stands for the identity of whoever is asking. */
export const CALLER: unique symbol = Symbol("caller");

/** What a column that holds a `T` may be compared with. A variant is compared by its name. */
export type Constant<T> = T extends { tag: infer Tag }
  ? Tag
  : T extends string
    ? T | typeof CALLER
    : T extends bigint
      ? bigint | number
      : T extends boolean | number | Uint8Array
        ? T
        : never;

/** The same, or `null` for a column that may be empty. */
type ConstantOrNull<T> = Constant<T> | Extract<T, null>;

/** A table's or a column's name, as SQL writes it. */
export function quoted(name: string): string {
  if (typeof name !== "string") throw badArguments(`a name must be text, not ${mention(name)}`);
  return `"${name.replaceAll('"', '""')}"`;
}

type Operator = "AND" | "OR";

/** Something that is true of some rows. */
export class Condition {
  /** Takes the name that the query gives the row's table. */
  readonly sql: (alias: string) => string;
  /** The operator that joins its outermost parts, if it has several. */
  readonly #operator: Operator | undefined;

  constructor(sql: (alias: string) => string, operator?: Operator) {
    this.sql = sql;
    this.#operator = operator;
  }

  /** Throws `bad_arguments` for anything but a condition, such as the result of `===`. */
  static check(value: unknown): Condition {
    if (value instanceof Condition) return value;
    throw badArguments(`expected a condition such as \`row.id.eq(1)\`, not ${mention(value)}`);
  }

  and(other: Condition): Condition {
    return this.#join("AND", Condition.check(other));
  }

  or(other: Condition): Condition {
    return this.#join("OR", Condition.check(other));
  }

  not(): Condition {
    return new Condition((alias) => `NOT ${this.#bracketed(alias)}`);
  }

  /** A chain of one operator is written flat, since a node limits how deeply brackets nest. */
  #join(operator: Operator, other: Condition): Condition {
    const part = (it: Condition, alias: string) =>
      it.#operator === operator ? it.sql(alias).slice(1, -1) : it.sql(alias);
    const sql = (alias: string) => `(${part(this, alias)} ${operator} ${part(other, alias)})`;
    return new Condition(sql, operator);
  }

  #bracketed(alias: string): string {
    return this.#operator ? this.sql(alias) : `(${this.sql(alias)})`;
  }
}

export class Column<T> {
  readonly name: string;
  readonly #holdsFloats: boolean | undefined;

  /** The type is unknown if the world has no such column. */
  constructor(name: string, type: Type | undefined) {
    this.name = name;
    const kind = type?.kind === "option" ? type.inner.kind : type?.kind;
    this.#holdsFloats = kind && (kind === "f32" || kind === "f64");
  }

  /** With `null`, it is `isNull`. */
  eq = (value: ConstantOrNull<T>): Condition =>
    value === null ? this.isNull() : this.#compare("=", value);
  /** With `null`, it keeps the rows that have a value. */
  ne = (value: ConstantOrNull<T>): Condition =>
    value === null ? this.#is("IS NOT NULL") : this.#compare("<>", value);
  lt = (value: Constant<T>): Condition => this.#compare("<", value);
  le = (value: Constant<T>): Condition => this.#compare("<=", value);
  gt = (value: Constant<T>): Condition => this.#compare(">", value);
  ge = (value: Constant<T>): Condition => this.#compare(">=", value);
  isNull = (): Condition => this.#is("IS NULL");

  /** Whether it equals one of these. With none, it holds for no row. */
  in = (values: readonly ConstantOrNull<T>[]): Condition => {
    if (!Array.isArray(values)) throw this.#refuse("must be given a list", values);
    // SQL has no empty list. The node sees that no row can match this, and reads none.
    if (values.length === 0) return this.isNull().and(this.#is("IS NOT NULL"));
    const present = [...values].filter((it) => it !== null).map((it) => this.#literal(it));
    if (present.length === 0) return this.isNull();
    const listed = this.#is(`IN (${present.join(", ")})`);
    return present.length < values.length ? this.isNull().or(listed) : listed;
  };

  #compare(operator: string, value: unknown): Condition {
    return this.#is(`${operator} ${this.#literal(value)}`);
  }

  #is(test: string): Condition {
    return new Condition((alias) => `${alias}.${quoted(this.name)} ${test}`);
  }

  /** The node refuses a constant that is not of the column's type. */
  #literal(value: unknown): string {
    if (value === CALLER) return ":caller";
    if (typeof value === "string") return `'${value.replaceAll("'", "''")}'`;
    if (typeof value === "number") return this.#numeral(value);
    if (typeof value === "bigint" || typeof value === "boolean") return String(value);
    if (value instanceof Uint8Array) return `X'${hex(value)}'`;
    throw this.#refuse("must be compared with one value", value);
  }

  #numeral(value: number): string {
    if (!Number.isFinite(value)) return `'${String(value).replace("Infinity", "inf")}'`;
    if (!isRounded(value)) return String(value);
    if (this.#holdsFloats === false) throw this.#refuse(NEEDS_BIGINT, value);
    // Only a column of floats takes this form.
    return value.toExponential();
  }

  #refuse(rule: string, value: unknown): Error {
    return badArguments(`\`${this.name}\` ${rule}, not ${mention(value)}`);
  }
}

export const NEEDS_BIGINT = "needs a bigint for a number this large";

/** Whether a number is so large that it may be a neighbour of the whole number that was meant. */
export function isRounded(value: number): boolean {
  return Number.isInteger(value) && !Number.isSafeInteger(value);
}
