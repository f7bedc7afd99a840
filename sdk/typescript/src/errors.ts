// Why a request was not carried out, and what may be said about a call.

import { REFUSAL_PAUSE_MS } from "./limits.js";

/** How much of a text an error quotes. */
const MENTIONED_CHARACTERS = 64;

/** In the order of their numbers in the protocol. */
export const ERROR_CODES = [
  "malformed",
  "unsupported_version",
  "too_large",
  "unauthenticated",
  "forbidden",
  "unknown_world",
  "unknown_reducer",
  "bad_arguments",
  "bad_query",
  "query_too_costly",
  "bad_module",
  "key_reused",
  "superseded",
  "session_expired",
  "reducer_failed",
  "throttled",
  "overloaded",
  "unavailable",
  "too_slow",
  "disk_full",
  "unknown",
  "unknown_path",
  "condemned",
  "unknown_node",
  "elsewhere",
  "outdated_client",
  "row_changed",
  "key_expired",
  "nonce_required",
] as const;

/** A code that is newer than this client is `unrecognised`. */
export type ErrorCode = (typeof ERROR_CODES)[number] | "unrecognised";

const TRANSIENT: ErrorCode[] = [
  "throttled",
  "overloaded",
  "unavailable",
  "too_slow",
  "disk_full",
  "unknown",
];

/** A code for programs, and a message that says what to fix. */
export class RepriseError extends Error {
  override name = "RepriseError";
  readonly code: ErrorCode;
  /** When another attempt is worth making, if the node can tell. */
  readonly retryAfterMs: number | undefined;

  constructor(code: ErrorCode, message: string, retryAfterMs?: number) {
    super(message);
    this.code = code;
    this.retryAfterMs = retryAfterMs;
  }

  /** Whether the same request might succeed later or elsewhere. */
  get isTransient(): boolean {
    return TRANSIENT.includes(this.code);
  }
}

/** How long to wait before repeating something that was refused. */
export function pauseAfter(error: RepriseError): number {
  return error.retryAfterMs ?? REFUSAL_PAUSE_MS;
}

export function badArguments(problem: string): RepriseError {
  return new RepriseError("bad_arguments", problem);
}

/** A value that was refused, in a few words. It runs none of the value's own code. */
export function mention(value: unknown): string {
  if (typeof value === "string") return JSON.stringify(value.slice(0, MENTIONED_CHARACTERS));
  if (typeof value === "function") return "a function";
  if (typeof value !== "object" || value === null) return String(value);
  return Array.isArray(value) ? "a list" : "an object";
}

export function malformed(problem: string): RepriseError {
  return new RepriseError("malformed", `the node broke the protocol: ${problem}`);
}

/** What came of a call. */
export type Verdict<Value> =
  /** It ran once, and its effects are durable and in the cache. */
  | { outcome: "committed"; position: number; value: Value }
  /** It ran once, and was rolled back. The error's message is the reducer's own. */
  | { outcome: "failed"; position: number; error: RepriseError }
  /** It has not run and never will. */
  | { outcome: "refused"; error: RepriseError }
  /** It ran once or not at all, and the client can no longer find out which. */
  | { outcome: "unknown"; error: RepriseError };

/** A call that is not known to have committed. */
export class CallError extends RepriseError {
  override name = "CallError";
  readonly outcome: "failed" | "refused" | "unknown";

  constructor(outcome: CallError["outcome"], error: RepriseError) {
    super(error.code, error.message, error.retryAfterMs);
    this.outcome = outcome;
  }
}

/** Throws `bad_arguments` unless this is a time or a length of time. */
export function checkMs(what: string, value: unknown): void {
  if (typeof value === "number" && value >= 0) return;
  throw badArguments(`${what} must be a number of milliseconds, not ${mention(value)}`);
}
