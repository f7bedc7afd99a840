// The types of columns, arguments and results, and the JavaScript values that stand for them.

/** The engine numbers them in this order, and a schema numbers the first sixteen so too. */
const KINDS = [
  ...["bool", "u8", "u16", "u32", "u64", "i8", "i16", "i32", "i64", "f32", "f64"],
  ...["string", "bytes", "identity", "timestamp", "duration"],
  ...["option", "list", "struct", "enum", "union"],
] as const;

export type Kind = (typeof KINDS)[number];

/** A player, as 32 lower-case hexadecimal digits. */
export type Identity = string;
/** Microseconds since 1970. */
export type Timestamp = bigint;
/** Microseconds. */
export type Duration = bigint;

/** What a column, an argument or a result holds. Make one with `t`. */
export class Type<Value = unknown, K extends Kind = Kind> {
  /** It exists only for the type checker. */
  declare readonly value: Value;
  readonly code: number;
  /** What a column says of its table's earlier forms. */
  readonly history: { was?: string; default?: unknown } = {};
  /** What bindings call it, if the module has said. */
  label = "";

  constructor(
    readonly kind: K,
    /** The fields, the variants, or the one type that an option or a list holds. */
    readonly parts: readonly Type[] = [],
    readonly names: readonly string[] = [],
  ) {
    this.code = KINDS.indexOf(kind);
    parts.forEach((part, place) => {
      const what = names[place] === undefined ? `the item of ${kind}` : `\`${names[place]}\``;
      if (!(part instanceof Type)) throw new TypeError(`${what} needs a type, such as \`t.u32\``);
    });
  }

  /** For a new column: the value that it starts with in the rows that a world already has. */
  default(value: Value): Type<Value, K> {
    return this.withHistory({ default: value });
  }

  /** For a renamed column: what it used to be called. */
  was(name: string): Type<Value, K> {
    return this.withHistory({ was: name });
  }

  /** For a struct, an enum or a union: what bindings call it. */
  named(name: string): Type<Value, K> {
    return Object.assign(this.withHistory({}), { label: name });
  }

  private withHistory(more: Type["history"]): Type<Value, K> {
    const copy = new Type<Value, K>(this.kind, this.parts, this.names);
    Object.assign(copy.history, this.history, more);
    copy.label = this.label;
    return copy;
  }
}

/** Named types: a table's columns, a reducer's arguments or a struct's fields. */
export type Fields = Record<string, Type>;
/** The value of a type, or the row of a table: `Infer<typeof account>`. */
export type Infer<T extends { value: unknown }> = T["value"];
/** An object with a value for each field. */
export type Values<F extends Fields> = { -readonly [Name in keyof F]: Infer<F[Name]> } & {};

type Variants<F extends Fields> = {
  [Tag in keyof F]: F[Tag] extends Type<void> ? { tag: Tag } : { tag: Tag; value: Infer<F[Tag]> };
}[keyof F];

const unit = new Type<void, "struct">("struct");

export function isUnit(type: Type): boolean {
  return type.kind === "struct" && type.parts.length === 0;
}

/** The types. Whole numbers of 64 bits, timestamps and durations are `bigint`, as in the client. */
export const t = {
  bool: new Type<boolean, "bool">("bool"),
  u8: new Type<number, "u8">("u8"),
  u16: new Type<number, "u16">("u16"),
  u32: new Type<number, "u32">("u32"),
  u64: new Type<bigint, "u64">("u64"),
  i8: new Type<number, "i8">("i8"),
  i16: new Type<number, "i16">("i16"),
  i32: new Type<number, "i32">("i32"),
  i64: new Type<bigint, "i64">("i64"),
  f32: new Type<number, "f32">("f32"),
  f64: new Type<number, "f64">("f64"),
  string: new Type<string, "string">("string"),
  bytes: new Type<Uint8Array, "bytes">("bytes"),
  identity: new Type<Identity, "identity">("identity"),
  timestamp: new Type<Timestamp, "timestamp">("timestamp"),
  duration: new Type<Duration, "duration">("duration"),
  /** No value, for a variant of a union that holds none. */
  unit,

  /** A value or `null`. */
  option: <Value>(inner: Type<Value>) => new Type<Value | null, "option">("option", [inner]),

  list: <Value>(item: Type<Value>) => new Type<Value[], "list">("list", [item]),

  struct: <F extends Fields>(fields: F) =>
    new Type<Values<F>, "struct">("struct", Object.values(fields), Object.keys(fields)),

  /** One of some names: `t.enum("mage", "rogue")`. */
  enum<const Names extends [string, ...string[]]>(...names: Names) {
    const parts = names.map(() => unit);
    return new Type<Names[number], "enum">("enum", parts, names);
  },

  /** A `{ tag, value }` of one of some variants: `t.union({ idle: t.unit, chasing: t.u64 })`. */
  union<F extends Fields>(variants: F) {
    const type = new Type<Variants<F>, "union">(
      "union",
      Object.values(variants),
      Object.keys(variants),
    );
    if (type.parts.every(isUnit)) throw new TypeError("no variant holds a value, so use `t.enum`");
    return type;
  },
};

/** A duration of so many milliseconds, to the nearest microsecond. */
export function milliseconds(count: number): Duration {
  return BigInt(Math.round(count * 1000));
}

/** A duration of so many seconds. */
export function seconds(count: number): Duration {
  return milliseconds(count * 1000);
}
