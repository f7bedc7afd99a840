// Takes the properties that nothing reads out of the objects that a bundle declares.
//
// esbuild is the only parser that a project has. It prints each part of a literal on a line of its own once the first
// is, and its `define` finds the uses of a name, whatever texts, comments and other scopes have the same word.

/** @typedef {typeof import("esbuild")} Esbuild */
/** @typedef {{ isWhole: boolean, isCalled: boolean, properties: Map<string, Reads> }} Reads What is read of a value. */

/**
 * @typedef {object} Surroundings
 * @property {Esbuild} esbuild
 * @property {(name: string) => boolean} ignoresThis Whether that names a function which has no `this`.
 * @property {(value: string) => boolean} hasEffect Whether working it out may change what clients have.
 */

const WORD = String.raw`[\p{ID_Continue}$]+`;
const CONSTANT = String.raw`(?:"[^"\\]*"|\d[\d.e]*)`;
const STEP = new RegExp(String.raw`\??\.${WORD}|(?:\?\.)?\[${CONSTANT}\]`, "gu");
/** A marked variable, with any pattern that takes it, the steps into it, and what follows those. */
const USE = new RegExp(
  String.raw`(?:(?<=(?:var|let|const|,) )(\{[^{}]*\}) = )?object\$(\d+)\$((?:${STEP.source})*)([,;(]|\?\.\()?`,
  "gu",
);
const KEY = new RegExp(
  String.raw`^([gs]et )?(?:async )?\*?(${CONSTANT}|\[${CONSTANT}\]|${WORD})(: |\(|$)`,
  "u",
);
const ENTRY = new RegExp(String.raw`^(?:(?!\d)(${WORD}): )?(${WORD})$`, "u");
const FUNCTION = /^(?:async )?(?:function\b|\([^()]*\) => )/;

/** Without template literals, only a statement or a part of a literal can begin a line. */
export const PRINTING = /** @type {const} */ ({
  charset: "utf8",
  legalComments: "none",
  supported: { "template-literal": false },
});

/** @type {(esbuild: Esbuild, code: string) => string} */
function withoutComments(esbuild, code) {
  return esbuild.transformSync(code, { ...PRINTING, minifyWhitespace: true }).code;
}

/**
 * The properties or the items of a value, without comments, if it is a literal of an object or an array.
 * @type {(esbuild: Esbuild, value: string) => string[] | undefined}
 */
export function partsOf(esbuild, value) {
  if (!/^[[{]/.test(value)) return undefined;
  const bare = withoutComments(esbuild, `x = ${value};`);
  const printed = esbuild.transformSync(bare.replace(/^x=./, "$&\n"), PRINTING).code;
  const body = /^x = [[{]((?:\n {2}.*)*)\n[\]}];\n$/.exec(printed)?.[1];
  const parts = body?.split(/\n {2}(?=[^\s)\]}])/).slice(1);
  return parts?.map((it) => it.replace(/,$/, ""));
}

/**
 * Each key of a pattern such as `{ speed, reach: REACH }`, with the name that takes it. It has no other form.
 * @type {(pattern: string) => [key: string, name: string][] | undefined}
 */
export function entriesOf(pattern) {
  const entries = pattern
    .slice(1, -1)
    .split(",")
    .map((it) => ENTRY.exec(it.trim()));
  if (entries.includes(null)) return undefined;
  return entries.map((it) => [it?.[1] ?? it?.[2] ?? "", it?.[2] ?? ""]);
}

/**
 * What some code reads of each of these variables, which it declares at its top level.
 * @type {(esbuild: Esbuild, code: string, variables: string[]) => Map<string, Reads>}
 */
export function readsOf(esbuild, code, variables) {
  const marks = new Map(variables.map((name, place) => [name, `object$${place}$`]));
  const unbound = code.replace(/^var (\S+) =/gm, (all, it) => (marks.has(it) ? "unused =" : all));
  const options = { ...PRINTING, define: Object.fromEntries(marks), minifySyntax: true };
  const marked = esbuild.transformSync(withoutComments(esbuild, unbound), options).code;

  const reads = variables.map(nothing);
  const readsAt = (/** @type {string | undefined} */ place) => reads[Number(place)] ?? nothing();
  for (const [, pattern = "", place, path = "", next = ""] of marked.matchAll(USE)) {
    const steps = (path.match(STEP) ?? []).map((it) => keyOf(it.replace(/^\??\./, "")));
    const value = steps.reduce(within, readsAt(place));
    const entries = pattern && /[,;]/.test(next) ? entriesOf(pattern) : undefined;
    for (const it of entries?.map(([key]) => within(value, key)) ?? [value]) it.isWhole = true;
    value.isCalled ||= next.endsWith("(");
    // A pattern's defaults may use other variables.
    for (const [, other] of pattern.matchAll(/object\$(\d+)\$/g)) readsAt(other).isWhole = true;
  }
  return new Map(variables.map((name, place) => [name, reads[place] ?? nothing()]));
}

/** @type {(written: string) => string} */
function keyOf(written) {
  const key = written.replace(/^\[(.*)\]$/, "$1");
  return key.startsWith('"') ? key.slice(1, -1) : /^\d/.test(key) ? `${Number(key)}` : key;
}

/** @type {() => Reads} */
function nothing() {
  return { isWhole: false, isCalled: false, properties: new Map() };
}

/** @type {(reads: Reads, key: string) => Reads} */
function within({ properties }, key) {
  const reads = properties.get(key) ?? nothing();
  properties.set(key, reads);
  return reads;
}

/** @type {(esbuild: Esbuild, code: string) => boolean} */
export function hasThis(esbuild, code) {
  const marked = code.replace(/\b(?:this\b|super(?=[.[]))/g, "this$");
  const define = { this$: "owner$" };
  return marked !== code && esbuild.transformSync(marked, { define }).code.includes("owner$");
}

/**
 * A value without the properties that are not read.
 * @type {(value: string, reads: Reads, around: Surroundings) => string}
 */
export function trimmed(value, reads, around) {
  const frozen = /^Object\.freeze\((\{.*\})\)$/s.exec(value)?.[1];
  const literal = frozen && isExpression(around.esbuild, frozen) ? frozen : value;
  const texts = reads.isWhole || !literal.startsWith("{") ? [] : partsOf(around.esbuild, literal);
  const properties = (texts ?? []).map(propertyOf);
  if (isReachedWhole(properties, reads, around)) return value;

  const kept = properties.flatMap(({ text, key, head, value }) => {
    // A spread or a computed key may bring any property.
    if (key === undefined) return [text];
    const inner = reads.properties.get(key);
    if (value === undefined || FUNCTION.test(value)) return inner ? [text] : [];
    return inner || around.hasEffect(value)
      ? [head + trimmed(value, inner ?? nothing(), around)]
      : [];
  });
  if (kept.join() === properties.map((it) => it.text).join()) return value;
  const object = `{\n  ${kept.join(",\n  ")}\n}`;
  return literal === frozen ? `Object.freeze(${object})` : object;
}

/**
 * @typedef {object} Property
 * @property {string} text
 * @property {string | undefined} key It has none if it is a spread, or its key is computed.
 * @property {string} head What comes before its value.
 * @property {string | undefined} value A method and an accessor have none.
 * @property {boolean} isAccessor
 */

/** @type {(text: string) => Property} */
function propertyOf(text) {
  const [head = "", accessor, written, after] = KEY.exec(text) ?? [];
  const parts = { text, key: written && keyOf(written), isAccessor: accessor !== undefined };
  if (after === "") return { ...parts, head: "", value: text };
  return { ...parts, head, value: after === ": " ? text.slice(head.length) : undefined };
}

/**
 * Whether what is read may get at the rest by `this`, as a method can that comes from anywhere else.
 * @type {(properties: Property[], reads: Reads, around: Surroundings) => boolean}
 */
function isReachedWhole(properties, reads, { esbuild, ignoresThis }) {
  const isAlone = (/** @type {Property} */ { text, value }) =>
    value === undefined || FUNCTION.test(value)
      ? !hasThis(esbuild, `x = {${text}}`)
      : ignoresThis(value);
  const unknown = properties.filter((it) => it.key === undefined);
  const reaches = (/** @type {[string, Reads]} */ [key, { isCalled }]) => {
    const named = properties.filter((it) => it.key === key);
    if (isCalled && (named.length === 0 || unknown.length > 0)) return true;
    return !named.filter((it) => isCalled || it.isAccessor).every(isAlone);
  };
  return (
    properties.some((it) => it.key === "__proto__") ||
    unknown.some((it) => it.text.startsWith("get ")) ||
    [...reads.properties].some(reaches)
  );
}

/** @type {(esbuild: Esbuild, text: string) => boolean} */
function isExpression(esbuild, text) {
  try {
    return esbuild.transformSync(`x = ${text};`, { logLevel: "silent" }).code !== "";
  } catch {
    return false;
  }
}
