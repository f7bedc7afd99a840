// @ts-check
// The changes that have been sent, and whose outcomes are not known. Each keeps its idempotency key through a reload,
// and in every tab, so that sending it again runs it only once.

/** @typedef {{ path: string, body: string }} Request */
/** @typedef {Request & { key: string }} Keyed */

export class Unsettled {
  #prefix;

  /** @param {string} nonce Tells the world from any other that has had its name. */
  constructor(nonce) {
    this.#prefix = `reprise-unsettled ${nonce} `;
  }

  /** @returns {Keyed[]} */
  list() {
    const names = Object.keys(localStorage).filter((it) => it.startsWith(this.#prefix));
    return names.sort().flatMap((it) => JSON.parse(localStorage.getItem(it) ?? "[]"));
  }

  /**
   * @param {Request} request
   * @returns {Keyed | undefined}
   */
  find({ path, body }) {
    return this.list().find((it) => it.path === path && it.body.trim() === body.trim());
  }

  /**
   * @param {Request} request
   * @returns {Keyed}
   */
  add(request) {
    const keyed = { ...request, key: datedKey() };
    localStorage.setItem(this.#prefix + keyed.key, JSON.stringify(keyed));
    return keyed;
  }

  /** @param {Keyed} request */
  forget({ key }) {
    localStorage.removeItem(this.#prefix + key);
  }
}

/**
 * A UUIDv7. A world refuses one that is older than its receipts, and so does not run it a second time.
 * @returns {string}
 */
function datedKey() {
  const time = Date.now().toString(16).padStart(12, "0");
  const digit = () => (Number(crypto.getRandomValues(new Uint8Array(1))[0]) % 16).toString(16);
  return `${time.slice(0, 8)}-${time.slice(8)}-${"7xxx-8xxx-xxxxxxxxxxxx".replace(/x/g, digit)}`;
}
