// The page of B4003's script. It takes a node's URL, and who is signed in at the end.
// For B4401, $FRAMES has it render and buy in each frame of Bob's stay.
import { createHmac } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { createElement } from "react";
import { flushSync } from "react-dom";
import { createRoot } from "react-dom/client";
import WebSocket from "ws";
import { Client } from "../../../sdk/typescript/dist/reprise.js";
import { useWorld } from "../../../sdk/typescript/react/connection.ts";

const [url, last] = process.argv.slice(2);
const part = (value) => Buffer.from(JSON.stringify(value)).toString("base64url");

async function signIn(sub) {
  await sleep(sub === "bob" ? 2000 : 0);
  const claims = { iss: "https://studio.example", aud: "game", sub, exp: 4e9 };
  const body = `${part({ alg: "HS256", kid: "1" })}.${part(claims)}`;
  return `${body}.${createHmac("sha256", "7".repeat(33)).update(body).digest("base64url")}`;
}

// For B4406, the first answer comes before Ann's session is restored.
const answers = [process.env.FIRST ?? "ann"];
const functions = { ann: () => signIn(answers.pop() ?? "ann"), bob: () => signIn("bob") };
let world;

function Page({ user }) {
  const refreshToken = process.env.FRAMES === "inline" ? () => signIn(user) : functions[user];
  const options = { nodes: [url], world: "vale", WebSocket, refreshToken };
  ({ world } = useWorld(Client, options));
  return null;
}

async function play() {
  globalThis.window = { HTMLIFrameElement: class {} };
  const ownerDocument = { nodeType: 9, addEventListener() {} };
  const root = createRoot({ nodeType: 1, tagName: "DIV", ownerDocument, addEventListener() {} });
  root.render(createElement(Page, { user: "ann" }));
  while (!world) await sleep(50);
  const ann = world.identity;
  root.render(createElement(Page, { user: "bob" }));
  await sleep(300);
  const purchase = world.reducer("buy").attempt({});
  const more = [];
  for (let frame = 0; frame < 17; frame++) {
    if (process.env.FRAMES) root.render(createElement(Page, { user: "bob" }));
    await sleep(frame < 16 ? 20 : 2);
    if (process.env.FRAMES) more.push(world.reducer("buy").attempt({}));
  }
  flushSync(() => root.render(createElement(Page, { user: last })));
  const outcomes = (await Promise.all([purchase, ...more])).map((it) => it.outcome);
  console.log(JSON.stringify({ ann, outcome: [...new Set(outcomes)].join(" or ") }));
  process.exit();
}

void play();
