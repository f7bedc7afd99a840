// React hooks, published as `@reprise/client/react`. docs/guide/install.md shows how to use them.

export { type Connection, useWorld } from "./connection.js";
export { useEvent, usePredictedRows, useRows } from "./queries.js";
export type { LiveRows } from "./store.js";
