// One-off queries. They change nothing, so a new link simply repeats those that are unanswered.

import { RepriseError } from "../errors.js";
import { MAX_QUERIES_IN_FLIGHT, MAX_QUEUED_REQUESTS, MAX_SQL_BYTES } from "../limits.js";
import { isBroken, utf8 } from "../wire/bytes.js";
import { encode, type Freshness, type Rows } from "../wire/messages.js";

interface Asked {
  sql: string;
  freshness: Freshness;
  resolve(rows: Rows): void;
  reject(error: RepriseError): void;
}

export class Queries {
  readonly #unanswered = new Map<number, Asked>();
  #newest = 0;
  /** The current link has been sent all of them up to here. */
  #sent = 0;

  add(sql: string, freshness: Freshness): Promise<Rows> {
    return new Promise((resolve, reject) => {
      checkSql(sql);
      if (this.#unanswered.size >= MAX_QUEUED_REQUESTS) {
        throw new RepriseError("overloaded", "this client has too many queries waiting");
      }
      this.#unanswered.set(++this.#newest, { sql, freshness, resolve, reject });
    });
  }

  get areWaiting(): boolean {
    return this.#unanswered.size > 0;
  }

  *messages(): Generator<Uint8Array> {
    let room = MAX_QUERIES_IN_FLIGHT;
    for (const [request, { sql, freshness }] of this.#unanswered) {
      if (room-- === 0) return;
      if (request <= this.#sent) continue;
      this.#sent = request;
      yield encode.query(request, sql, freshness);
    }
  }

  answered(request: number, result: Rows | RepriseError): void {
    const asked = this.#unanswered.get(request);
    this.#unanswered.delete(request);
    if (result instanceof RepriseError) asked?.reject(result);
    else asked?.resolve(result);
  }

  linkLost(): void {
    this.#sent = 0;
  }

  giveUpAll(error: RepriseError): void {
    for (const request of this.#unanswered.keys()) this.answered(request, error);
  }
}

/** A frame that is too large would cost the link, and then the next one. */
export function checkSql(sql: string): void {
  if (isBroken(sql)) throw new RepriseError("bad_query", "a query has half of a surrogate pair");
  if (utf8(sql).length > MAX_SQL_BYTES) {
    throw new RepriseError("too_large", `a query may be ${MAX_SQL_BYTES} bytes at most`);
  }
}
