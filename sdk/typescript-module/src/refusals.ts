// How a reducer says no. A refusal rolls the transaction back, and the caller reads just its message.

import { engine } from "./engine.js";
import { checkDeclaration, registry } from "./registry.js";
import { type Fields, type Infer, isUnit, t, type Type } from "./types.js";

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
  registry.errors.push([name, variants]);
  const message = ([variant, type]: [string, Type]) =>
    isUnit(type) ? variant : (value: unknown) => writeRefusal(variant, type, value);
  return Object.fromEntries(variants.map((it) => [it[0], message(it)]));
}

/** As `write_refusal` of `crates/types` does: the value for people, and then packed for bindings. */
function writeRefusal(variant: string, type: Type, value: unknown): string {
  const packed = Array.from(engine.pack(variant, type, value), (it) =>
    it.toString(16).padStart(2, "0"),
  );
  const shown = JSON.stringify(value, (_, it: unknown) =>
    typeof it === "bigint" ? String(it) : it,
  );
  return `${variant}(${[...shown].slice(0, 200).join("")}) #${packed.join("")}`;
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
