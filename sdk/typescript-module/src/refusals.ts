// How a reducer says no. A refusal rolls the transaction back, and the caller reads just its message.

import { engine } from "./engine.js";
import { checkDeclaration, registry } from "./registry.js";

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
): { readonly [Name in Names[number]]: Name } {
  checkDeclaration("refusals", {}, []);
  registry.errors.push([name, variants]);
  return Object.fromEntries(variants.map((it) => [it, it])) as { [Name in Names[number]]: Name };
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
