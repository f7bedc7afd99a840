// One live query, shared by the components that show it.
//
// The client knows a query by its text and keeps no count, so one component's leaving would take it from the rest.

import type { Client, RepriseError, Unsubscribe } from "@reprise/client";

export interface LiveRows<Row> {
  /** In no particular order. A row that has not changed is the same object as before. */
  readonly rows: readonly Row[];
  /** Whether the first rows have yet to come. */
  readonly isLoading: boolean;
  /** Why the query was refused or lost. It is cleared when its rows come. */
  readonly error: RepriseError | undefined;
}

export const LOADING: LiveRows<never> = { rows: [], isLoading: true, error: undefined };

const RETRY_MS = 1000;

/** For each client, the queries that some component is showing. */
const stores = new WeakMap<Client, Map<string, QueryStore>>();

export function snapshotOf(world: Client, sql: string): LiveRows<unknown> {
  return stores.get(world)?.get(sql)?.snapshot ?? LOADING;
}

/** The same, with the rows as the client's unsettled calls are expected to leave them. */
export function predictionOf(world: Client, sql: string): LiveRows<unknown> {
  return stores.get(world)?.get(sql)?.prediction() ?? LOADING;
}

/** Keeps a query in the view, and calls back once for each update that changes its snapshot. */
export function watch(world: Client, sql: string, listener: () => void): Unsubscribe {
  const shared = stores.get(world) ?? new Map<string, QueryStore>();
  const store = shared.get(sql) ?? new QueryStore(world, sql);
  stores.set(world, shared.set(sql, store));
  store.listeners.add(listener);
  return () => {
    store.listeners.delete(listener);
    // A component that takes this one's place in the same render finds the rows still loaded.
    queueMicrotask(() => {
      if (store.listeners.size > 0 || shared.get(sql) !== store) return;
      shared.delete(sql);
      store.close();
    });
  };
}

class QueryStore {
  snapshot: LiveRows<unknown> = LOADING;
  readonly listeners = new Set<() => void>();
  readonly close: () => void;
  /** It costs nothing until it is first called. */
  readonly prediction: () => LiveRows<unknown>;

  constructor(world: Client, sql: string) {
    const result = world.result(sql);
    let hasChanged = false;
    const touch = (): void => {
      hasChanged = true;
    };
    const show = (error?: RepriseError): void => {
      hasChanged = false;
      this.snapshot = { rows: [...result], isLoading: false, error };
      for (const listener of this.listeners) listener();
    };

    let isWanted = true;
    let retry: ReturnType<typeof setTimeout> | undefined;
    const refused = (reason: RepriseError): void => {
      show(reason);
      clearTimeout(retry);
      if (isWanted && reason.isTransient) retry = setTimeout(load, reason.retryAfterMs ?? RETRY_MS);
    };
    const load = (): Promise<void> => world.subscribe(sql).then(() => show(), refused);
    const stopAsking = (): void => {
      isWanted = false;
      clearTimeout(retry);
    };

    const updated = ({ missedEvents }: { missedEvents: boolean }): void => {
      // Until its own request is answered, what it hears may be an earlier store's leaving.
      if (this.snapshot.isLoading) return;
      if (hasChanged) show();
      // A lost query comes back in a reload, and may have no row to show for it.
      else if (missedEvents && this.snapshot.error?.isTransient) void load();
    };
    const viewLost = (reason: RepriseError): void => {
      show(reason);
      // The client has forgotten every query, though only one may be at fault.
      if (isWanted && !reason.isTransient) void load();
    };

    const callbacks = [
      result.onInsert(touch),
      result.onUpdate(touch),
      result.onDelete(touch),
      world.onUpdate(updated),
      world.onViewLost(viewLost),
      world.onQueryLost((lost, reason) => lost === sql && show(reason)),
      world.onClosed((reason) => reason && show(reason)),
      world.onClosed(stopAsking),
    ];
    let predicted: LiveRows<unknown> | undefined;
    let hasPredictionChanged = false;
    const followPrediction = (): LiveRows<unknown> => {
      const rows = result.predicted;
      const touch = (): void => {
        hasPredictionChanged = true;
      };
      const shown = (): void => {
        if (!hasPredictionChanged) return;
        [hasPredictionChanged, predicted] = [false, { ...this.snapshot, rows: [...rows] }];
        for (const listener of this.listeners) listener();
      };
      callbacks.push(rows.onInsert(touch), rows.onUpdate(touch), rows.onDelete(touch));
      callbacks.push(world.onPrediction(shown));
      return { ...this.snapshot, rows: [...rows] };
    };
    this.prediction = () => {
      const { isLoading, error } = this.snapshot;
      if (isLoading) return LOADING;
      predicted ??= followPrediction();
      if (predicted.error !== error) predicted = { ...predicted, error };
      return predicted;
    };

    load();
    this.close = () => {
      stopAsking();
      for (const remove of callbacks) remove();
      // No component is left to be told that this failed, as it does once the client has closed.
      world.unsubscribe(sql).catch(() => {});
    };
  }
}
