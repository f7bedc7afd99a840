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
  const [nodes, probes] = [["http://c", "http://d"], []];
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

test("a node that has just made a match is asked again, with no probe", async ({ mock }) => {
  const [nodes, sent] = [["http://e", "http://f", "http://g"], []];
  mock.method(performance, "now", () => 0);
  mock.method(globalThis, "fetch", async (url, { method }) => {
    sent.push(`${method ?? "GET"} ${new URL(url).host}`);
    return new Response(JSON.stringify({ name: "arena--one", urls: nodes }));
  });

  for (const key of ["one", "two", "three"]) {
    await createMatch({ nodes, token: "pass", template: "arena", key });
  }

  const host = sent[0].split(" ")[1];
  assert.deepEqual(sent, [`GET ${host}`, `PUT ${host}`, `PUT ${host}`, `PUT ${host}`]);
});
