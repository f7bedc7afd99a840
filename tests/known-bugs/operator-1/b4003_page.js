// The page of B4003's script. It takes a node's URL, and who is signed in at the end.
import { createHmac } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { createElement } from "react";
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

const functions = { ann: () => signIn("ann"), bob: () => signIn("bob") };
let world;

function Page({ user }) {
  const options = { nodes: [url], world: "vale", WebSocket, refreshToken: functions[user] };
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
  await sleep(300);
  root.render(createElement(Page, { user: last }));
  console.log(JSON.stringify({ ann, outcome: (await purchase).outcome }));
  process.exit();
}

void play();
