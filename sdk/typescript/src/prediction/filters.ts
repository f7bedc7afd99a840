// What a live query or a visibility rule says about some rows, as far as their own columns decide it.
//
// It understands comparisons of a column with constants, and `AND`, `OR` and `NOT` over them. Anything
// else, such as a subquery, a pattern or a join, may or may not hold. So it can fail to see that a row is
// covered, but never takes one for covered that is not.

import type { Field, TableSchema, Type } from "../wire/schema.js";
import { keyOf } from "../wire/values.js";
import { type Bounds, END, isOrdered, type Span, startingWith } from "./keys.js";

/** Whether a condition holds for all the rows within some bounds, or for none. Otherwise it gives nothing. */
export type Filter = (bounds: Bounds) => boolean | undefined;

export interface QueryFilter {
  matches: Filter;
  /** A query with a limit may leave out rows that match. */
  isLimited: boolean;
}

const UNKNOWN: Filter = () => undefined;
const TOKEN = /\s*(?:[xX]?'(?:[^']|'')*'|"(?:[^"]|"")*"|--.*|\/\*|<>|[<>!]=|:?\w+|\S)/g;
const UNREADABLE = /^(?:\/\*|CASE|EXCEPT|INTERSECT|OFFSET|UNION)$/i;
/** The identities of the owner and of issued admin tokens, to whom no rule applies. */
const ADMINISTRATOR = /^0{31}1$|^0{15}1/;
const NEGATIONS: Record<string, string> = {
  ...{ "=": "<>", "<>": "=", "!=": "=" },
  ...{ "<": ">=", ">=": "<", ">": "<=", "<=": ">" },
};
const MIRRORED: Record<string, string> = { "<": ">", ">": "<", "<=": ">=", ">=": "<=" };

export function filterOfRule(table: TableSchema, caller: string): Filter {
  if (ADMINISTRATOR.test(caller)) return () => true;
  if (table.visibility !== "rule") return () => table.visibility === "public";
  const tokens = tokensOf(table.rule ?? "");
  return tokens ? new Parser(table.columns, caller).condition(tokens, false) : UNKNOWN;
}

/** The query is one that a node has taken, and that gives whole rows of this table. */
export function filterOfQuery(sql: string, table: TableSchema, caller: string): QueryFilter {
  const tokens = tokensOf(sql);
  if (!tokens) return { matches: UNKNOWN, isLimited: true };
  const [unlimited = [], limit] = split(tokens, "LIMIT");
  const [source = [], condition] = split(split(unlimited, "ORDER")[0] ?? [], "WHERE");
  const isJoin = source.some((it) => is(it, "JOIN")) || source.includes(",");
  const parse = () => condition && new Parser(table.columns, caller).condition(condition, false);
  return { matches: isJoin ? UNKNOWN : (parse() ?? (() => true)), isLimited: limit !== undefined };
}

/** There are none if the text has something that would make its `AND` and `OR` mean less than they seem to. */
function tokensOf(sql: string): string[] | undefined {
  const tokens = Array.from(sql.match(TOKEN) ?? [], (it) => it.trim());
  if (tokens.some((it) => UNREADABLE.test(it))) return undefined;
  return tokens.filter((it) => it !== ";" && !it.startsWith("--"));
}

function is(token: string | undefined, word: string): boolean {
  return token?.toUpperCase() === word;
}

/** Splits at a word that is outside all brackets, and is not the `AND` of a `BETWEEN`. */
function split(tokens: string[], word: string): string[][] {
  const parts: string[][] = [[]];
  let [depth, isInBetween] = [0, false];
  tokens.forEach((token, place) => {
    depth += Number(token === "(") - Number(token === ")");
    const isKeyword = depth === 0 && tokens[place - 1] !== ".";
    if (isKeyword && isInBetween && is(token, "AND")) isInBetween = false;
    else if (isKeyword && is(token, word)) return void parts.push([]);
    isInBetween ||= isKeyword && is(token, "BETWEEN");
    parts.at(-1)?.push(token);
  });
  return parts;
}

/** What is inside the brackets, if one pair holds all of these. */
function inside(tokens: string[]): string[] | undefined {
  if (tokens[0] !== "(") return undefined;
  let depth = 0;
  const end = tokens.findIndex((it) => (depth += Number(it === "(") - Number(it === ")")) === 0);
  return end === tokens.length - 1 ? tokens.slice(1, -1) : undefined;
}

/** Holds if any part does, or with `decider` false, if all do. */
function combine(parts: Filter[], decider: boolean): Filter {
  return (bounds) => {
    let verdict: boolean | undefined = !decider;
    for (const part of parts) {
      const holds = part(bounds);
      if (holds === decider) return decider;
      if (holds === undefined) verdict = undefined;
    }
    return verdict;
  };
}

function within(column: string, allowed: Span[]): Filter {
  return (bounds) => {
    const { from, to } = bounds(column);
    if (allowed.some((it) => it.from <= from && to <= it.to)) return true;
    return allowed.every((it) => to <= it.from || it.to <= from) ? false : undefined;
  };
}

/** `NOT` is carried down to each comparison, since neither that nor its opposite holds for an empty option. */
class Parser {
  readonly #columns: Field[];
  readonly #caller: string;

  constructor(columns: Field[], caller: string) {
    this.#columns = columns;
    this.#caller = caller;
  }

  condition(tokens: string[], isNegated: boolean): Filter {
    if (is(tokens[0], "SELECT")) return UNKNOWN;
    for (const word of ["OR", "AND"]) {
      const parts = split(tokens, word);
      const parse = (part: string[]) => this.condition(part, isNegated);
      if (parts.length > 1) return combine(parts.map(parse), (word === "OR") !== isNegated);
    }
    if (is(tokens[0], "NOT")) return this.condition(tokens.slice(1), !isNegated);
    const inner = inside(tokens);
    if (inner) return this.condition(inner, isNegated);
    if (tokens.length === 1 && /^(true|false)$/i.test(tokens[0] ?? "")) {
      return () => is(tokens[0], "TRUE") !== isNegated;
    }
    return this.#test(tokens, isNegated) ?? this.#mirroredTest(tokens, isNegated) ?? UNKNOWN;
  }

  /** Reads `:caller = owner` as `owner = :caller`. */
  #mirroredTest(tokens: string[], isNegated: boolean): Filter | undefined {
    const place = tokens.findIndex((it) => Object.hasOwn(NEGATIONS, it));
    const operator = tokens[place];
    if (!operator) return undefined;
    const [left, right] = [tokens.slice(0, place), tokens.slice(place + 1)];
    return this.#test([...right, MIRRORED[operator] ?? operator, ...left], isNegated);
  }

  #test(tokens: string[], isNegated: boolean): Filter | undefined {
    let [name = "", ...rest] = tokens[1] === "." ? tokens.slice(2) : tokens;
    if (name.startsWith('"')) name = name.slice(1, -1).replaceAll('""', '"');
    else if (/^(true|false|null)$/i.test(name)) return undefined;
    const column = this.#columns.find((it) => it.name === name);
    if (!column || !isOrdered(column.type)) return undefined;

    const compare = (operator: string, constant: string[]) =>
      this.#compare(column, isNegated ? (NEGATIONS[operator] ?? "") : operator, constant);
    if (rest.length === 0) return compare("=", ["TRUE"]);
    const words = rest.join(" ").toUpperCase();
    if (words === "IS NULL" || words === "IS NOT NULL") {
      const isNull = (words === "IS NULL") !== isNegated;
      if (column.type.kind !== "option") return () => !isNull;
      return within(name, [startingWith(isNull ? "\0" : "\x01")]);
    }
    if (is(rest[0], "NOT")) [isNegated, rest] = [!isNegated, rest.slice(1)];

    const [operator = "", ...operand] = rest;
    if (is(operator, "BETWEEN")) {
      const [least = [], most = []] = split(operand, "AND");
      return combine([compare(">=", least), compare("<=", most)], isNegated);
    }
    if (is(operator, "IN")) {
      const list = inside(operand);
      if (!list || is(list[0], "SELECT")) return undefined;
      return combine(
        split(list, ",").map((it) => compare("=", it)),
        !isNegated,
      );
    }
    return Object.hasOwn(NEGATIONS, operator) ? compare(operator, operand) : undefined;
  }

  #compare(column: Field, operator: string, constant: string[]): Filter {
    const key = this.#keyOf(column, constant);
    if (key === undefined) return UNKNOWN;
    const least = column.type.kind === "option" ? "\x01" : "";
    const [below, above] = [
      { from: least, to: key },
      { from: key + END, to: END },
    ];
    const allowed: Record<string, Span[]> = {
      "=": [startingWith(key)],
      "<": [below],
      ">": [above],
      "<=": [{ from: least, to: key + END }],
      ">=": [{ from: key, to: END }],
    };
    return within(column.name, allowed[operator] ?? [below, above]);
  }

  /** There is none for a constant that this cannot read, or that the column cannot hold. */
  #keyOf(column: Field, constant: string[]): string | undefined {
    if (constant.length !== (constant[0] === "-" ? 2 : 1)) return undefined;
    const type = column.type.kind === "option" ? column.type.inner : column.type;
    const value = this.#valueOf(type, constant.join(""));
    try {
      return value === undefined ? undefined : keyOf([{ ...column, name: "value" }], { value });
    } catch {
      return undefined;
    }
  }

  #valueOf({ kind }: Type, text: string): unknown {
    const digits = /^(?:0x|x?')((?:[0-9a-f]{2})+)'?$/i.exec(text)?.[1];
    switch (kind) {
      case "bool":
        return is(text, "TRUE") || (is(text, "FALSE") ? false : undefined);
      case "string":
      case "enum":
        return text.startsWith("'") ? text.slice(1, -1).replaceAll("''", "'") : undefined;
      case "identity":
        return text === ":caller" ? this.#caller : digits;
      case "bytes":
        return digits && Uint8Array.from(digits.match(/../g) ?? [], (it) => parseInt(it, 16));
      default:
        return /^-?\d+$/.test(text) ? BigInt(text) : undefined;
    }
  }
}
