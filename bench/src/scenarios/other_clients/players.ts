// Players on the TypeScript client, who do as `far_players/player.rs` does.

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { createSecureContext } from "node:tls";
import Ws from "ws";
import { Client } from "../../../../sdk/typescript/src/index.js";

const [urls = "", world = "", scenery = "", ...rest] = process.argv.slice(2);
const [first = 0, end = 0, purses = 0, arrivalMs = 0, room = 0] = rest.map(Number);
// Node would otherwise parse its authorities again for each socket.
const secureContext = createSecureContext({ ca: readFileSync(rest[5] ?? "") });
const now = (): number => performance.timeOrigin + performance.now();
let isPlaying = true;

class WebSocket extends Ws {
  constructor(address: string) {
    super(address, { secureContext } as Ws.ClientOptions);
  }
}

async function play(account: number): Promise<void> {
  const note = (kind: string, began: number) =>
    process.stdout.write(`${JSON.stringify([kind, account, began, now() - began])}\n`);
  await sleep(Math.random() * arrivalMs);
  const dialled = now();
  const mates = Array.from(
    { length: room },
    (_, place) => `SELECT * FROM account WHERE id = ${account ^ place}`,
  );
  const view = [...mates, ...scenery.split(";").filter(Boolean)];
  const client = await Client.connect({ nodes: urls.split(","), world, view, WebSocket });
  note("Entered", dialled);

  let waiting: [kind: string, began: number] | undefined;
  client.onDisconnected(({ message }) => {
    waiting ??= [message.startsWith("moving to") ? "Invited" : "Left", now()];
  });
  client.onUpdate(() => {
    if (waiting) note(...waiting);
    waiting = undefined;
  });

  let paid = 0n;
  const call = async (began: number): Promise<void> => {
    const values = { from: purses + account, to: account, amount: 1n };
    const { outcome } = await client.reducer("transfer").attempt(values);
    if (outcome !== "committed")
      return void note(outcome === "refused" ? "Refused" : "Wrong", began);
    const balance = client.table("account").find({ id: account })?.balance as bigint;
    note(balance > paid++ ? "Committed" : "Wrong", began);
  };
  const calls: Promise<void>[] = [];
  while (await sleep(-500 * Math.log(1 - Math.random())).then(() => isPlaying))
    calls.push(call(now()));
  await Promise.all(calls);
  client.close();
}

process.stdin.resume().on("end", () => {
  isPlaying = false;
  // If the benchmark has been interrupted, no call will ever settle.
  void sleep(60_000).then(() => process.exit(1));
});
const players = Array.from({ length: end - first }, (_, place) => play(first + place));
void Promise.all(players).then(() => process.stdout.write("", () => process.exit()));
