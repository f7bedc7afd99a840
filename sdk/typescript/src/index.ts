// The TypeScript client for Reprise, for browsers and Node. docs/guide/clients.md shows how to use it.

export { type CallOptions, Client, type LiveQuery, type Reducer } from "./client.js";
export type { WorldClock } from "./clock.js";
export { CALLER, type Column, type Condition } from "./conditions.js";
export { CallError, type ErrorCode, RepriseError, type Verdict } from "./errors.js";
export { type Blend, Interpolator } from "./interpolator.js";
export { createMatch, type Match, type MatchOptions } from "./matches.js";
export type { PredictionReport } from "./prediction/predictor.js";
export type { PredictedReducers } from "./prediction/program.js";
export type { Columns, Query, Sampled } from "./query.js";
export { readRefusal } from "./refusals.js";
export type { Socket, SocketClass } from "./session/link.js";
export type { Options } from "./session/session.js";
export type { Update } from "./session/view.js";
export type { Patience } from "./session/watch.js";
export type { Unsubscribe } from "./signal.js";
export { Events, type LiveResult, Table } from "./tables.js";
export type { Freshness, Rows } from "./wire/messages.js";
export type { Field, ReducerSchema, Schema, TableSchema, Type } from "./wire/schema.js";
export { describe } from "./wire/schema.js";
export type { Fields } from "./wire/values.js";
