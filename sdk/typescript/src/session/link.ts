// One WebSocket to one node.

import { RepriseError } from "../errors.js";
import { MAX_FRAME_BYTES } from "../limits.js";
import { Reader, Writer } from "../wire/bytes.js";
import { Decompressor } from "../wire/decompressor.js";
import { type NodeMessage, readMessage } from "../wire/messages.js";
import type { Failure, Node } from "./nodes.js";
import { noteFailedOpening, probeBeforeOpening } from "./probes.js";

/** As much of a WebSocket as the client uses. A browser's fits, and so does the `ws` package's. */
export interface Socket {
  binaryType: string;
  addEventListener(type: "open" | "close" | "error", listener: () => void): void;
  addEventListener(type: "message", listener: (event: { data: unknown }) => void): void;
  send(frame: Uint8Array<ArrayBuffer>): void;
  close(): void;
}

export type SocketClass = new (url: string) => Socket;

/** Who hears of a link, until it is closed from this side. */
export interface LinkOwner {
  opened(): void;
  /** Part of a frame has come. */
  progressed(): void;
  received(frame: Uint8Array): void;
  broke(): void;
}

/** How a piece of a frame begins. A socket shows no part of a message, so a node cuts large ones up. */
const [EARLIER_PIECE, LAST_PIECE] = [126, 127];

export function socketUrl(node: string, world: string): string {
  const [, isSecure, address] = /^(?:http|ws)(s?):\/\/([^\s?#]+?)\/*$/.exec(node) ?? [];
  if (address === undefined) {
    const message = `\`${node}\` is not a node's URL, such as http://127.0.0.1:7001`;
    throw new RepriseError("malformed", message);
  }
  return `ws${isSecure}://${address}/v1/worlds/${encodeURIComponent(world)}/connect?pieces=true&minor=3`;
}

export class Link {
  readonly node: Node;
  phase: "opening" | "open" | "greeted" | "welcomed" = "opening";
  readonly dialledAt = performance.now();
  /** Its node was silent already. Such a socket holds up no try at another node. */
  isRepeat = false;
  openedAt = Infinity;
  /** Which node it is, if that speaks minor version 3. */
  nodeId: bigint | undefined;
  /** What that node has said before the hello: whether it turns clients away, and whom it has lost. */
  isRefusing = false;
  unreachable: bigint[] = [];
  cutOffAt = Infinity;
  /** Whether its node offers the compression that this client can read. */
  mayCompress = false;
  readonly decompressor = new Decompressor();
  #socket: Socket | undefined;
  #owner: LinkOwner | undefined;
  #pieces: Uint8Array[] = [];

  constructor(node: Node, connect: () => Socket, owner: LinkOwner) {
    this.node = node;
    this.#owner = owner;
    const probe = probeBeforeOpening(node);
    if (!probe) this.#open(connect);
    void probe?.then((isUp) => (isUp && this.#owner ? this.#open(connect) : this.#owner?.broke()));
  }

  #open(connect: () => Socket): void {
    try {
      this.#socket = connect();
    } catch {
      // A page that was served over TLS may not open a plain socket, for one.
      queueMicrotask(() => this.#owner?.broke());
      return;
    }
    this.#socket.binaryType = "arraybuffer";
    this.#socket.addEventListener("open", () => this.#owner?.opened());
    this.#socket.addEventListener("error", () => {
      if (this.#owner && this.phase === "opening") noteFailedOpening(this.node);
      this.#owner?.broke();
    });
    this.#socket.addEventListener("close", () => this.#owner?.broke());
    this.#socket.addEventListener("message", ({ data }) => {
      this.#receive(new Uint8Array(data as ArrayBuffer));
    });
  }

  #receive(bytes: Uint8Array): void {
    if (bytes[0] !== EARLIER_PIECE && bytes[0] !== LAST_PIECE) return this.#owner?.received(bytes);
    this.#pieces.push(bytes.subarray(1));
    if (bytes[0] === EARLIER_PIECE) return this.#owner?.progressed();

    const frame = new Writer();
    for (const piece of this.#pieces.splice(0)) frame.raw(piece);
    this.#owner?.received(frame.finish());
  }

  introduced(speaks: NodeMessage & { kind: "speaks" }): void {
    this.nodeId = speaks.node;
    this.mayCompress = speaks.compression === 1;
  }

  /** Reads a frame that has come before the hello. Returns why the link is of no use, if it is not. */
  readStanding(frame: Uint8Array): Failure | undefined {
    try {
      for (const reader = new Reader(frame); reader.remaining > 0;) {
        const message = readMessage(reader);
        if (message.kind === "speaks") this.introduced(message);
        else if (message.kind === "cutOff") this.isRefusing = message.isCutOff;
        else if (message.kind === "closing") return message.error;
        else if (message.kind !== "standing") return "broken";
        else [this.isRefusing, this.unreachable] = [message.isRefusing, message.unreachable];
      }
    } catch {
      return "broken";
    }
    return undefined;
  }

  /** Sends messages in as few frames as will hold them. */
  send(messages: Iterable<Uint8Array>): void {
    let frame = new Writer();
    for (const message of messages) {
      if (frame.length + message.length > MAX_FRAME_BYTES) {
        this.#socket?.send(frame.finish());
        frame = new Writer();
      }
      frame.raw(message);
    }
    if (frame.length > 0) this.#socket?.send(frame.finish());
  }

  /** A browser does not say why a socket could not be opened. */
  describeFailure(): string {
    return this.phase === "opening"
      ? `no WebSocket could be opened to ${this.node.url}; it may be down, or behind a proxy that drops the Upgrade header`
      : `the connection to ${this.node.url} failed`;
  }

  close(): void {
    this.#owner = undefined;
    this.#socket?.close();
  }
}
