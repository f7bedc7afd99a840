// Hooks that keep a query in the view while a component needs it.

import type { Client, Events, Fields, Query, RepriseError } from "@reprise/client";
import { useCallback, useEffect, useSyncExternalStore } from "react";
import { type LiveRows, LOADING, predictionOf, snapshotOf, watch } from "./store.js";

/** The live rows of a typed query, a whole table or SQL. It waits while either argument is missing. */
export function useRows<Row = Fields>(
  world: Client | undefined,
  query: Query<Row> | string | undefined,
): LiveRows<Row> {
  return useSnapshot(world, query, snapshotOf);
}

/** The same rows, as the client's unsettled calls are expected to leave them. Give `useWorld` the option `predict`. */
export function usePredictedRows<Row = Fields>(
  world: Client | undefined,
  query: Query<Row> | string | undefined,
): LiveRows<Row> {
  return useSnapshot(world, query, predictionOf);
}

function useSnapshot<Row>(
  world: Client | undefined,
  query: Query<Row> | string | undefined,
  read: typeof snapshotOf,
): LiveRows<Row> {
  const sql = query?.toString();
  const subscribe = useCallback(
    (listener: () => void) => (world && sql ? watch(world, sql, listener) : () => {}),
    [world, sql],
  );
  const snapshot = (): LiveRows<unknown> => (world && sql ? read(world, sql) : LOADING);
  return useSyncExternalStore(subscribe, snapshot, () => LOADING) as LiveRows<Row>;
}

/** Calls back with each event of a stream. Returns the reason if the stream cannot be watched. */
export function useEvent<Row>(
  world: Client | undefined,
  events: Events<Row> | undefined,
  callback: (event: Row) => void,
): RepriseError | undefined {
  useEffect(() => events?.on(callback), [events, callback]);
  return useRows(world, events).error;
}
