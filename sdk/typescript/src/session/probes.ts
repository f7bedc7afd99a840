// Firefox holds back a WebSocket to a host by half as long again for each one that has failed, up to a
// minute. So there a node that could not be reached is first asked over HTTP whether it is back.

import type { Node } from "./nodes.js";

/** A page may be allowed sockets and no other requests, so a socket is still tried this often. */
const UNPROBED_OPENING_MS = 5000;

const failedAt = new WeakMap<Node, number>();

export function rootUrl(node: string): string {
  return `${node.replace(/^ws/, "http").replace(/\/+$/, "")}/`;
}

export function noteFailedOpening(node: Node): void {
  if (globalThis.navigator?.userAgent?.includes("Firefox/")) failedAt.set(node, performance.now());
}

/** Whether anything answers at the node's address. There is no need to ask if it returns nothing. */
export function probeBeforeOpening(node: Node): Promise<boolean> | undefined {
  if (performance.now() >= (failedAt.get(node) ?? -Infinity) + UNPROBED_OPENING_MS) return;
  const signal = AbortSignal.timeout(UNPROBED_OPENING_MS);
  return fetch(`${rootUrl(node.url)}v1/alive`, { cache: "no-store", signal }).then(
    () => true,
    () => false,
  );
}
