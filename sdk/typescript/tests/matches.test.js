// Making a match when nodes are slow to answer, or a browser blocks their answers.

import assert from "node:assert/strict";
import { test } from "node:test";
import { createMatch } from "../src/matches.ts";

test("a node is asked for a match although its probe was blocked", async ({ mock }) => {
  const nodes = ["http://a", "http://b"];
  mock.method(globalThis, "fetch", async (_, { method }) => {
    if (method !== "PUT") throw new TypeError("Failed to fetch");
    return new Response(JSON.stringify({ name: "arena--one", urls: nodes }));
  });

  const made = await createMatch({ nodes, token: "pass", template: "arena", key: "one" });

  assert.deepEqual(made, { world: "arena--one", nodes });
});

test("matches that are made during a stall share one probe of each node", async ({ mock }) => {
  const [nodes, probes] = [["http://a", "http://b"], []];
  mock.method(globalThis, "fetch", async (_, { method }) => {
    if (method !== "PUT") await new Promise((answer) => probes.push(answer));
    return new Response(JSON.stringify({ name: "arena--one", urls: nodes }));
  });
  const options = { nodes, token: "pass", template: "arena", key: "one" };

  const made = Array.from({ length: 100 }, () => createMatch(options));
  for (const answer of probes) answer();
  await Promise.all(made);

  assert.ok(probes.length <= nodes.length, `${probes.length} probes`);
});
