// Steps that several of the scripts take.
import { createHmac } from "node:crypto";
import fs from "node:fs";
import { cluster, LANGUAGES, player, proxy, WORK } from "./lab.mjs";

export const each = (test) => Promise.all(LANGUAGES.map(test));
export const inTurn = async (test) => {
  const found = [];
  for (const language of LANGUAGES) found.push(await test(language));
  return found;
};
export const NOTES = "SELECT * FROM note";
export const put = (site, id, text, slot = 0) => site.call("put", { id, slot, text });
export const last = (it, start) => it.lines.findLast((line) => line.startsWith(start));
export const count = (it, start) => it.lines.filter((line) => line.startsWith(start)).length;

/** Deletes the world, and publishes a new one under its name. */
export async function recreate(site) {
  await site.cli("world", "delete", "w", "--yes");
  await site.publish("first");
}

/** A studio that signs its players' tokens with a shared secret. */
export function issuer() {
  const [secret, text] = ["0123456789abcdef0123456789abcdef", (it) => Buffer.from(JSON.stringify(it)).toString("base64url")];
  fs.writeFileSync(`${WORK}/keys.json`, JSON.stringify({ keys: [{ kty: "oct", alg: "HS256", k: Buffer.from(secret).toString("base64url") }] }));
  const sign = (sub) => {
    const signed = `${text({ alg: "HS256" })}.${text({ iss: "https://studio", aud: "game", sub, exp: Math.floor(Date.now() / 1000) + 300 })}`;
    return `${signed}.${createHmac("sha256", secret).update(signed).digest("base64url")}`;
  };
  return { sign, flags: ["--issuer", "https://studio", "--audience", "game", "--issuer-keys", `${WORK}/keys.json`] };
}

export async function loadView(rows, seconds) {
  const site = await cluster();
  await site.publish("first");
  for (let first = 0; first < rows; first += 100) await site.call("fill", { first, count: 100, bytes: 1000 });
  return each(async (language) => {
    const links = await Promise.all(site.urls.map(proxy));
    links.forEach((link) => (link.down = 250_000));
    const it = await player(language, links.map((link) => link.url));
    const loaded = await it.begin("view", NOTES)(seconds * 1000);
    console.log(`${language}: ${loaded ? "loaded" : `not loaded after ${seconds} s`}; ${count(it, "disconnected")} disconnections; ${last(it, "disconnected") ?? ""}`);
    return !loaded && `${language} never loaded its view`;
  });
}
