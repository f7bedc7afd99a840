// Hands a loaded script's tables and reducers to the engine. The bundle ends by calling this.

import { engine } from "./engine.js";
import { type Declared, type ReducerDeclaration, registry } from "./registry.js";
import { describe, encodeType, type NamedReducer } from "./schema.js";

/** Numbering by name makes the schema the same however the source is arranged. */
const byName = (left: { name: string }, right: { name: string }) =>
  Number(left.name > right.name) - Number(left.name < right.name);

export function start(exports: Record<string, unknown>): void {
  registry.isClosed = true;
  const tables = registry.tables.sort((left, right) => byName(left.declaration, right.declaration));
  const reducers = registry.reducers.map((it) => nameReducer(it, exports)).sort(byName);

  for (const [id, table] of tables.entries()) engine.numberTable(table, id);
  for (const { name, run, args, returns, trigger } of reducers) {
    engine.declareReducer(`${name}()`, run, args, returns, trigger === "migration");
  }
  for (const type of registry.sentTypes) encodeType(type);
  const declarations = tables.map((table) => table.declaration);
  engine.setDescription(describe(declarations, reducers));
}

/** For the bundler: describes a script by just the names of its predicted reducers, as JSON. */
export function listPredicted(exports: Record<string, unknown>): void {
  const predicted = registry.reducers.filter((it) => it.declaration.predict);
  const names = predicted.map((it) => nameReducer(it, exports).name);
  engine.setDescription(engine.encodeText(JSON.stringify(names)));
}

/** Starts the module for clients. The bundler does so too, and so never writes one that has another reducer's code. */
export function startPredicting(predicted: Record<string, unknown>): void {
  registry.isPredicting = true;
  if (registry.reducers.some((it) => !it.declaration.predict)) {
    throw new Error(
      "a reducer without `predict` would be given to players, since a predicted one runs it, or is made " +
        "together with it. Declare each in a statement of its own, and put what they share in a function",
    );
  }
  start(predicted);
}

function nameReducer(
  reducer: Declared<ReducerDeclaration>,
  exports: Record<string, unknown>,
): NamedReducer {
  const { declaration } = reducer;
  const [name, second] = Object.keys(exports).filter((name) => exports[name] === reducer);
  if (name !== undefined && name !== "default" && second === undefined)
    return Object.assign(declaration, { name });

  declaration.origin.message =
    "a reducer is named by its export, so src/index.ts must export this one under exactly one name";
  throw declaration.origin;
}
