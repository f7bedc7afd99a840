// Numbers, sizes, times and rows, for people.

const NOTHING = "–";
const IDENTITY = /^[0-9a-f]{32}$/;
const VALUE_CHARACTERS = 60;
const F32_DIGITS = 9;

const isKnown = (number) => Number.isFinite(number);

export const whole = (number) =>
  isKnown(number) ? Math.round(number).toLocaleString("en") : NOTHING;

/** Positions are not grouped, so that they can be pasted into a command. */
export const position = (number) => (isKnown(number) ? String(number) : NOTHING);

export const percent = (share) => (isKnown(share) ? `${(share * 100).toFixed(1)}%` : NOTHING);

function scaled(number, step, units) {
  if (!isKnown(number)) return NOTHING;
  const power = Math.floor(Math.log(Math.max(number, 1)) / Math.log(step));
  const place = Math.min(power, units.length - 1);
  return `${Number((number / step ** place).toPrecision(3))}${units[place]}`;
}

export const bytes = (number) => scaled(number, 1000, [" B", " kB", " MB", " GB", " TB"]);

/** The directory is not told of a world until it weighs something. */
export const weight = (number) => (number === 0 ? "small" : bytes(number));

export const rate = (number) => scaled(number, 1000, ["", "k", "M"]);

export const span = (seconds) =>
  seconds === 0 ? "0" : scaled(seconds * 1e6, 1000, [" µs", " ms", " s"]);

/** In UTC, as `--at` reads it. */
export function time(micros) {
  const date = new Date(Number(micros) / 1000);
  return isKnown(date.getTime()) ? date.toISOString() : String(micros);
}

/** An `f32` in the fewest digits that stand for it, as the command line shows it. */
export function f32(number) {
  for (let digits = 1; digits <= F32_DIGITS; digits++) {
    const shorter = Number(number.toPrecision(digits));
    if (Math.fround(shorter) === number) return String(shorter);
  }
  return String(number);
}

/** Whether a text has what was typed in a search box, in any letter case. */
export const matches = (text, search) => text.toLowerCase().includes(search.trim().toLowerCase());

/** Any value of a row, from JSON or from the client. */
export function value(it) {
  if (it === null || it === undefined) return "null";
  if (it instanceof Uint8Array) return `${whole(it.length)} bytes`;
  if (typeof it === "string" && IDENTITY.test(it)) return `${it.slice(0, 8)}…`;
  const text = spelled(it);
  return text.length > VALUE_CHARACTERS ? `${text.slice(0, VALUE_CHARACTERS)}…` : text;
}

function spelled(it) {
  if (Array.isArray(it)) return `[${it.slice(0, VALUE_CHARACTERS).map(value).join(", ")}]`;
  if (typeof it === "object") return `{${fields(it)}}`;
  return typeof it === "string" ? JSON.stringify(it) : String(it);
}

export const fields = (object) =>
  Object.entries(object)
    .map(([name, it]) => `${name}: ${value(it)}`)
    .join(", ");
