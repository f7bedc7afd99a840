// Scores. The ranks are live queries, so nothing here keeps them.

import { reducer, t, table } from "@reprise/module";

export const scores = table("score", {
  columns: { owner: t.identity, points: t.u32 },
  key: "owner",
  indexes: { points: "points" },
  public: true,
});

export const award = reducer({
  args: { owner: t.identity, points: t.u32 },
  owner: true,
  run(_tx, { owner, points }) {
    scores.upsert({ owner, points: (scores.get(owner)?.points ?? 0) + points });
  },
});
