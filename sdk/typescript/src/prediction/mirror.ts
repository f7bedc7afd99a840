// What the game is shown of one table or query: the cache's rows, with the predicted ones in their place.

import { type Note, RowSet } from "../rows.js";
import { type Fields, isSame } from "../wire/values.js";

export class Mirror {
  readonly cached: RowSet;
  readonly shown: RowSet;
  /** The keys whose rows may have changed. */
  readonly stale: Set<string>;

  constructor(cached: RowSet) {
    this.cached = cached;
    this.shown = new RowSet(cached.name);
    this.stale = new Set(cached.rows.keys());
  }

  /** `predicted` gives nothing for a key that the layer lacks, and null for a row that is not to be shown. */
  refresh(predicted: (key: string) => Fields | null | undefined, notes: Note[]): void {
    const { cached, shown } = this;
    if (shown.schema !== cached.schema) shown.schema = cached.schema;
    shown.expected = cached.expected;
    shown.sampledAt = cached.sampledAt;
    if (this.stale.size === 0) return;
    for (const key of this.stale) {
      const before = shown.rows.get(key);
      const written = predicted(key);
      const after = written === undefined ? cached.rows.get(key) : (written ?? undefined);
      // A prediction that comes true changes nothing, not even which object the row is.
      if (isSame(before, after)) continue;
      shown.replace(key, after);
      notes.push({ shown, key, before, after });
    }
    this.stale.clear();
  }
}
