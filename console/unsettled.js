// @ts-check
// The changes that have been confirmed, and that no one has dismissed yet. Each keeps its idempotency key
// through a reload, and in every tab, so that sending it again runs it only once.

const PREFIX = "reprise-unsettled ";
/** Storage is small. Older changes that have ended make way, and those in doubt never do. */
const MAX_ENDED = 50;

/** @typedef {{ path: string, body: string }} Request */
/** @typedef {{ name: string, nonce: string }} World The nonce tells it from any other that has had its name. */
/** @typedef {{ verdict: "done" | "not done", text: string }} Outcome */

/**
 * @typedef {object} Progress
 * @property {World} world
 * @property {string} key
 * @property {number} confirmedAt In milliseconds since 1970.
 * @property {number} attempts
 * @property {Outcome} [outcome] Set once it has ended.
 */

/** @typedef {Request & Progress} Change */

/**
 * Those of every world, oldest first.
 * @returns {Change[]}
 */
export function unsettledChanges() {
  const names = Object.keys(localStorage).filter((it) => it.startsWith(PREFIX));
  const changes = names.flatMap((it) => read(it) ?? []);
  return changes.sort((left, right) => left.key.localeCompare(right.key));
}

/**
 * An earlier change with the same text, unless it is known not to have run.
 * @param {World} world
 * @param {Request} request
 * @returns {Change | undefined}
 */
export function findChange({ nonce }, { path, body }) {
  const mayHaveRun = unsettledChanges().filter((it) => it.outcome?.verdict !== "not done");
  return mayHaveRun.find(
    (it) => it.world.nonce === nonce && it.path === path && it.body.trim() === body.trim(),
  );
}

/**
 * @param {World} world
 * @param {Request} request
 * @returns {Change}
 */
export function newChange(world, request) {
  return { ...request, world, key: datedKey(), confirmedAt: Date.now(), attempts: 0 };
}

/**
 * Must come before an attempt is sent.
 * @param {Change} change
 */
export function noteAttempt(change) {
  const known = read(nameOf(change)) ?? change;
  write({ ...known, attempts: known.attempts + 1 });
}

/**
 * Whether no other attempt at a change has been sent, from any tab.
 * @param {Change} change
 * @returns {boolean}
 */
export function hasOneAttempt(change) {
  return read(nameOf(change))?.attempts === 1;
}

/**
 * Keeps an outcome for someone to see, unless they have dismissed another attempt's.
 * @param {Change} change
 * @param {Outcome} outcome
 */
export function noteOutcome(change, outcome) {
  const known = read(nameOf(change));
  if (known) write({ ...known, outcome });
  const ended = unsettledChanges().filter((it) => it.outcome && it.key !== change.key);
  ended.slice(0, -MAX_ENDED).forEach(forgetChange);
}

/** @param {Change} change */
export function forgetChange(change) {
  localStorage.removeItem(nameOf(change));
}

/**
 * @param {Change} change
 * @returns {string}
 */
function nameOf({ world, key }) {
  return `${PREFIX}${world.nonce} ${key}`;
}

/**
 * @param {string} name
 * @returns {Change | undefined}
 */
function read(name) {
  const stored = JSON.parse(localStorage.getItem(name) ?? "null");
  // An entry that has only its request and its key has been sent an unknown number of times.
  const [, nonce, key = ""] = name.split(" ");
  const confirmedAt = Number.parseInt(key.replace("-", "").slice(0, 12), 16);
  return stored ? { world: { name: "", nonce }, confirmedAt, attempts: 2, ...stored } : undefined;
}

/** @param {Change} change */
function write(change) {
  localStorage.setItem(nameOf(change), JSON.stringify(change));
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
