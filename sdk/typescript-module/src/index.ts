// The SDK for modules in TypeScript. `docs/guide/typescript.md` is its guide.

export { callerAccount } from "./accounts.js";
export {
  http,
  type HttpCall,
  type HttpOutcome,
  message,
  onMessage,
  onOutcome,
  onResponse,
  onWebhook,
  type Outcome,
  type Payload,
  sender,
  setting,
  worldName,
} from "./outside.js";
export type { Bounds, Index, Rows } from "./ranges.js";
export {
  type Account,
  invariant,
  isPrediction,
  migration,
  onConnect,
  onDisconnect,
  onInit,
  onUpgrade,
  OWNER,
  type Reducer,
  reducer,
  timer,
  type Tx,
  WORLD,
} from "./reducers.js";
export { ensure, fail, Refusal, refusals, WriteError } from "./refusals.js";
export { type AnyTable, type Event, event, type Table, table } from "./tables.js";
export {
  type Duration,
  type Identity,
  type Infer,
  milliseconds,
  seconds,
  t,
  type Timestamp,
  type Type,
} from "./types.js";
