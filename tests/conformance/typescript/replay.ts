// Runs the client's session on a fake clock and fake sockets, as its input says. See the README above.

import { createInterface } from "node:readline";
import { Cache } from "../../../sdk/typescript/src/cache.js";
import { Session } from "../../../sdk/typescript/src/session/session.js";

type Listener = (event: { data: unknown }) => void;

let now = 0;
let alarm: { at: number; ring: () => void } | undefined;
let lots: number[] = [];
let calls = 0;
const lines: string[] = [];
const sockets: FakeSocket[] = [];

function note(line: string): void {
  lines.push(`${now} ${line}`);
}

class FakeSocket {
  binaryType = "";
  isOpen = false;
  readonly #number = sockets.push(this);
  readonly #listeners = new Map<string, Listener>();

  constructor(url: string) {
    note(`${this.#number} open http://${new URL(url).host}`);
  }

  addEventListener(type: string, listener: Listener): void {
    this.#listeners.set(type, listener);
  }

  send(frame: Uint8Array): void {
    note(`${this.#number} send ${Buffer.from(frame).toString("hex")}`);
  }

  close(): void {
    note(`${this.#number} close`);
  }

  fire(type: string, bytes: number[] | Buffer = []): void {
    this.#listeners.get(type)?.({ data: Uint8Array.from(bytes).buffer });
  }
}

Object.assign(globalThis, {
  setTimeout: (ring: () => void, delay: number) => (alarm = { at: now + delay, ring }),
  clearTimeout: () => (alarm = undefined),
});
performance.now = () => now;
// It spreads the refreshes as the core's seed does.
Math.random = () => 0.001;

function start(nodes: string[]): Session {
  const options = { nodes, world: "harbour", WebSocket: FakeSocket };
  const session = new Session(options, new Cache(), () => lots.shift() ?? Number.NaN);
  session.connected.add((url) => note(`link connected ${url}`));
  session.disconnected.add(() => note("link disconnected"));
  session.waiting.add((_, retryInMs) => note(`link waiting ${Math.floor(retryInMs / 1000)}`));
  session.closed.add((reason) => note(`closed ${reason ? "error" : "ok"}`));
  session.view.updated.add((it) => note(`view at ${it.position} ${Number(it.missedEvents)}`));
  session.view.lost.add(() => note("lost view"));
  session.view.spoilt.lost.add((sql) => note(`lost ${sql}`));
  return session;
}

/** Lets the session take its turns, and their promises settle. */
async function settle(): Promise<void> {
  for (let turn = 0; turn < 6; turn++) await undefined;
}

async function ringUntil(end: number): Promise<void> {
  while (alarm && alarm.at <= end) {
    const { at, ring } = alarm;
    [now, alarm] = [Math.max(now, at), undefined];
    ring();
    await settle();
  }
  now = end;
}

function report(subject: string, request: Promise<unknown>): void {
  request.then(
    () => note(`${subject} ok`),
    () => note(`${subject} error`),
  );
}

function ask(session: Session, command: string, rest: string): void {
  if (command === "call") {
    const [attempt, number] = [{ reducer: "sail", packed: new Uint8Array() }, ++calls];
    session.calls.add({
      ...attempt,
      deadline: Number(rest) < 0 ? Infinity : Number(rest),
      repack: () => attempt,
      settle: ({ outcome }) => note(`settled ${number} ${outcome}`),
    });
  }
  if (command === "view")
    report(
      "changed",
      session.view.change(rest.split(","), () => false, false),
    );
  if (command === "query") report("rows", session.queries.add(rest, "latest"));
  if (command === "close") session.close();
  session.wake();
}

function deliver(socket: FakeSocket, command: string, hex: string): void {
  if (command === "opened" && !socket.isOpen) socket.fire("open");
  if (command === "frame") socket.fire("message", Buffer.from(hex, "hex"));
  if (command === "progress") socket.fire("message", [126]);
  if (command === "closed") socket.fire("close");
  socket.isOpen = true;
}

let session: Session | undefined;
for await (const line of createInterface({ input: process.stdin })) {
  const [command = "", ...words] = line.split(" ");
  const [rest, socket] = [words.join(" "), sockets[Number(words[0]) - 1]];
  if (command === "lots") lots = rest.split(",").map(Number);
  else if (command === "start") session = start(rest.split(","));
  else if (command === "wait") await ringUntil(Number(rest));
  else if (command === "pause") now = Number(rest);
  else if (command === "report") console.log([...lines.splice(0), "done"].join("\n"));
  else if (!["opened", "frame", "progress", "closed"].includes(command)) {
    if (session) ask(session, command, rest);
  } else if (socket) deliver(socket, command, words[1] ?? "");
  await settle();
}
