// Reaching beyond the world: messages to other worlds, HTTP calls, webhooks and settings.

import { engine } from "./engine.js";
import {
  type Budget,
  checkFunction,
  declare,
  type Ignored,
  type Reducer,
  type Tx,
} from "./reducers.js";
import { checkDeclaration, registry } from "./registry.js";
import { encodeNumber, encodeType } from "./schema.js";
import { type Fields, type Infer, t, type Type } from "./types.js";

const OPERATIONS = { worldName: 0, sender: 1, setting: 2, send: 3 };
const NOTHING = new Uint8Array();

const header = t.struct({ name: t.string, value: t.string });
const payload = t.struct({ headers: t.list(header), body: t.bytes });
const response = t.struct({ status: t.u16, payload });
const failures = { Refused: t.string, Unknown: t.string };
const outcome = t.union({ Delivered: t.unit, ...failures });
const httpOutcome = t.union({ Delivered: response, ...failures });

// These parts of a `Request` of `crates/types` are packed just as postcard writes them.
const secret = t.struct({ isQuery: t.bool, name: t.string, prefix: t.string, secret: t.string });
const target = t.union({
  world: t.struct({ name: t.string, reducer: t.string }),
  http: t.struct({
    method: t.string,
    url: t.string,
    headers: t.list(header),
    secrets: t.list(secret),
    body: t.bytes,
  }),
});
const optionalName = t.option(t.string);

/** The headers, with their names in lower case, and the raw body. */
export type Payload = Infer<typeof payload>;
/** `Refused` means that the message certainly had no effect. After `Unknown`, it may have had. */
export type Outcome = Infer<typeof outcome>;
/** `Delivered` means that the service answered, with whatever status. */
export type HttpOutcome = Infer<typeof httpOutcome>;

/** A reducer that is given a value back, with what became of it. */
export type OutcomeReducer<Value, Result> = Reducer<{ value: Value; outcome: Result }>;

export interface HttpCall {
  url: string;
  /** The default is `GET`, or `POST` if there is a body. */
  method?: string;
  headers?: Record<string, string>;
  body?: string | Uint8Array;
  /** Headers whose values are a prefix and then the world's secret of a name. */
  secretHeaders?: Record<string, { prefix?: string; secret: string }>;
  /** Parameters of the URL's query, whose values are the secrets of these names. */
  secretQuery?: Record<string, string>;
  /** For how long a call that fails is tried again. The default is an hour. */
  retryForSeconds?: number;
}

function declareFor<Args>(
  trigger: "message" | "outcome" | "webhook",
  args: Fields,
  run: (tx: Tx, args: Args) => Ignored,
  given: unknown,
  options: Budget,
): Reducer<Args> {
  checkDeclaration("a reducer", options, ["budgetUs"]);
  checkFunction(given);
  return declare(trigger, run, { args: t.struct(args), budgetUs: options.budgetUs });
}

/** Runs once for each message that another world sends to it. If it fails, the sender is told `Refused`. */
export function onMessage<Value>(
  type: Type<Value>,
  run: (tx: Tx, message: Value) => Ignored,
  options: Budget = {},
): Reducer<{ message: Value }> {
  return declareFor("message", { message: type }, (tx, it) => run(tx, it.message), run, options);
}

function outcomeReducer<Result>(result: Type<Result>) {
  return <Value>(
    type: Type<Value>,
    run: (tx: Tx, value: Value, outcome: Result) => Ignored,
    options: Budget = {},
  ): OutcomeReducer<Value, Result> => {
    registry.sentTypes.push(type);
    return declareFor(
      "outcome",
      { value: type, outcome: result },
      (tx, it) => run(tx, it.value, it.outcome),
      run,
      options,
    );
  };
}

/** Runs with a message that this world has sent, and what became of it. */
export const onOutcome = outcomeReducer(outcome);
/** Runs with the value that was given to `http`, and what became of the call. */
export const onResponse = outcomeReducer(httpOutcome);

/** Runs once for each request that a provider has signed, once `reprise webhook set` has opened it. */
export function onWebhook(
  run: (tx: Tx, request: Payload) => Ignored,
  options: Budget = {},
): Reducer<{ request: Payload }> {
  return declareFor("webhook", { request: payload }, (tx, it) => run(tx, it.request), run, options);
}

/**
 * Declares a kind of message, for the receiver's reducer of this name. The function that it returns sends
 * one if the transaction commits, and refuses if it is too large or the outbox is full.
 */
export function message<Value>(
  reducer: string,
  type: Type<Value>,
  then?: OutcomeReducer<NoInfer<Value>, Outcome>,
): (world: string, value: Value) => void {
  registry.sentTypes.push(type);
  return (name, value) =>
    request(
      [engine.pack("message", target, { tag: "world", value: { name, reducer } })],
      then,
      type,
      value,
    );
}

/** Has an HTTP call made at least once, if the transaction commits. Every attempt has the same `Idempotency-Key`. */
export function http(call: HttpCall): void;
export function http<Value>(
  call: HttpCall,
  then: OutcomeReducer<Value, HttpOutcome>,
  value: NoInfer<Value>,
): void;
export function http(call: HttpCall, then?: Reducer<never>, value?: unknown): void {
  const {
    url,
    body = NOTHING,
    method = call.body === undefined ? "GET" : "POST",
    headers = {},
    secretHeaders = {},
    secretQuery = {},
    retryForSeconds = 3600,
    ...rest
  } = call;
  for (const name in rest) throw new TypeError(`an HTTP call has no option \`${name}\``);
  const parts = {
    method,
    url,
    headers: Object.entries(headers).map(([name, value]) => ({ name, value })),
    secrets: [
      ...Object.entries(secretHeaders).map(([name, it]) => ({
        isQuery: false,
        name,
        prefix: "",
        ...it,
      })),
      ...Object.entries(secretQuery).map(([name, secret]) => ({
        isQuery: true,
        name,
        prefix: "",
        secret,
      })),
    ],
    body: typeof body === "string" ? engine.encodeText(body) : body,
  };
  if (retryForSeconds !== retryForSeconds >>> 0)
    throw new RangeError("`retryForSeconds` must be a whole number");
  const start = [
    engine.pack("http", target, { tag: "http", value: parts }),
    encodeNumber(retryForSeconds),
  ];
  request(start, then, then?.declaration.args.parts[0] ?? t.unit, value);
}

/** This world's name. */
export function worldName(): string {
  return engine.outside(OPERATIONS.worldName, NOTHING) ?? "";
}

/** In `onMessage`, the world that sent it. In `onOutcome` and `onResponse`, where it was sent. */
export function sender(): string | null {
  return engine.outside(OPERATIONS.sender, NOTHING);
}

/** What `reprise setting set` has given this name. */
export function setting(name: string): string | null {
  return engine.outside(OPERATIONS.setting, engine.encodeText(name));
}

function request(
  start: Uint8Array[],
  then: Reducer<never> | undefined,
  type: Type,
  value: unknown,
): void {
  const packed = engine.pack("value", type, value);
  const parts = [
    ...start,
    engine.pack("then", optionalName, then?.declaration.name ?? null),
    encodeType(type),
    encodeNumber(packed.length),
    packed,
  ];
  const whole = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  let length = 0;
  for (const part of parts) {
    whole.set(part, length);
    length += part.length;
  }
  const refusal = engine.outside(OPERATIONS.send, whole);
  if (refusal !== null) engine.fail(refusal);
}
