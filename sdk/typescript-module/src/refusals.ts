// How a reducer says no. A refusal rolls the transaction back, and the caller reads just its message.

import { engine } from "./engine.js";
import { checkDeclaration, registry } from "./registry.js";
import { type Fields, type Infer, isUnit, t, type Type } from "./types.js";

/** A node cuts a longer message, and with it the value. */
const MAX_MESSAGE_BYTES = 2048;

/** For each name of a variant, how many enums have it. */
const namesakes = new Map<string, number>();

/** The variants that have had a message made without the name of their enum, each with that name. */
const unlabelled = new Map<string, string>();

/** What `fail` and `ensure` throw. Anything else that a reducer throws is reported as a bug, with its line. */
export const Refusal: new (message: string) => Error = engine.Refusal;

/** Refuses the call. As an expression, it suits a lookup: `vein.get(id) ?? fail("no such vein")`. */
export const fail: (message: string) => never = engine.fail;

/** Refuses the call unless the condition holds. */
export const ensure: (condition: unknown, message: string) => asserts condition = engine.ensure;

/** Declares messages that bindings know as an enum: `const Shop = refusals("ShopError", "SoldOut")`, for `fail(Shop.SoldOut)`. */
export function refusals<const Names extends [string, ...string[]]>(
  name: string,
  ...variants: Names
): { readonly [Name in Names[number]]: Name };
/** The same with values: `refusals("ShopError", { SoldOut: t.unit, TooPoor: t.u32 })`, for `fail(Shop.TooPoor(5))`. */
export function refusals<F extends Fields>(
  name: string,
  variants: F,
): {
  readonly [Name in keyof F]: F[Name] extends Type<void> ? Name : (value: Infer<F[Name]>) => string;
};
export function refusals(name: string, ...given: (string | Fields)[]): object {
  checkDeclaration("refusals", {}, []);
  const variants = given.flatMap((it): [string, Type][] =>
    typeof it === "string" ? [[it, t.unit]] : Object.entries(it),
  );
  for (const [variant] of variants) checkUnused(name, variant);
  registry.errors.push([name, variants]);
  for (const [variant] of variants) namesakes.set(variant, (namesakes.get(variant) ?? 0) + 1);
  // An enum that is declared later may have a variant of the same name, so no message is made before it is used.
  const property = ([variant, type]: [string, Type]): [string, PropertyDescriptor] => {
    const write = (value?: unknown) => writeRefusal(name, variant, type, value);
    return [variant, { enumerable: true, ...(isUnit(type) ? { get: write } : { value: write }) }];
  };
  return Object.defineProperties({}, Object.fromEntries(variants.map(property)));
}

/** Throws if a message that has been made would also read as this enum's. A test may load two versions of one enum. */
function checkUnused(family: string, variant: string): void {
  const earlier = unlabelled.get(variant) ?? family;
  if (earlier === family) return;
  throw new Error(
    `declare \`${family}\` before \`${earlier}.${variant}\` is used, since both enums have that variant`,
  );
}

/** As `write_refusal` of `crates/types` does: the value for people, and then packed for bindings. */
function writeRefusal(family: string, variant: string, type: Type, value: unknown): string {
  const label = (namesakes.get(variant) ?? 0) > 1 ? `${family};` : "";
  if (!label && !registry.isClosed) unlabelled.set(variant, family);
  if (isUnit(type)) return label ? `${variant}(${label}) #` : variant;

  const packed = engine.pack(variant, type, value);
  const json = JSON.stringify(value, (_, it: unknown) =>
    typeof it === "bigint" ? String(it) : it,
  );
  const start = `${variant}(${[...(label + json)].slice(0, 200).join("")}) #`;
  if (engine.encodeText(start).length + 2 * packed.length > MAX_MESSAGE_BYTES) {
    throw new RangeError(
      `the value of \`${family}.${variant}\` takes ${packed.length} bytes, and an error has room for about 900`,
    );
  }
  return start + Array.from(packed, (it) => it.toString(16).padStart(2, "0")).join("");
}

/** A write that was refused. It changed nothing, so the reducer may catch it and carry on. */
export class WriteError extends Refusal {
  constructor(
    readonly table: string,
    /** The index in which another row has the same values. It is undefined if there was no row to update. */
    readonly index: string | undefined,
  ) {
    super(
      index === undefined
        ? `\`${table}\` has no such row to update`
        : `\`${table}\` already has a row with that ${index}`,
    );
  }
}
