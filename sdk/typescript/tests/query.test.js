// The order of a typed query's steps.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Query } from "../src/query.ts";

const scores = new Query({ name: "score" });
const top = scores.orderBy("points", "desc").limit(2);

test("a second limit brings back no rows", () => {
  assert.equal(String(top.limit(4)), String(top));
  assert.match(String(top.limit(1)), /LIMIT 1$/);
});

test("any other step after a limit is refused by name", () => {
  const on = (own, other) => [own.points, other.points];
  for (const [step, use] of [
    ["where", () => top.where((it) => it.points.eq(1))],
    ["orderBy", () => top.orderBy("points")],
    ["join", () => top.join(scores, on)],
    ["join", () => top.join(top, on)],
  ]) {
    assert.throws(use, {
      code: "bad_arguments",
      message: `\`${step}\` must come before \`limit\``,
    });
  }
});
