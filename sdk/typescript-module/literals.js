// Takes the properties that nothing reads out of the objects that a bundle declares.
//
// esbuild is the only parser that a project has. It prints each part of a literal on a line of its own once the first
// is, and its `define` finds the uses of a name, whatever texts and other scopes have the same word.

/** @typedef {typeof import("esbuild")} Esbuild */
/** @typedef {{ isWhole: boolean, properties: Map<string, Reads> }} Reads What is read of a value. */

const WORD = String.raw`[\p{ID_Continue}$]+`;
const STEP = String.raw`\??\.(${WORD})|(?:\?\.)?\["([^"\\]*)"\]`;
const KEY = new RegExp(
  String.raw`^(?:(?:[gs]et|async) )?\*?(?:(${WORD})|"([^"\\]*)")(: |\(|$)`,
  "u",
);
const ENTRY = new RegExp(`^(?:(${WORD}): )?(${WORD})$`, "u");
const TEXT = /"(?:[^"\\]|\\.)*"|'(?:[^'\\]|\\.)*'/g;
/** Without template literals, only a statement or a part of a literal can begin a line. */
const PRINTING = /** @type {const} */ ({
  charset: "utf8",
  supported: { "template-literal": false },
});

/**
 * The properties or the items of a value, if it is a literal of an object or an array.
 * @type {(esbuild: Esbuild, value: string) => string[] | undefined}
 */
export function partsOf(esbuild, value) {
  if (!/^[[{]/.test(value)) return undefined;
  const printed = esbuild.transformSync(`x = ${value[0]}\n${value.slice(1)};`, PRINTING).code;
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
  const unbound = code.replace(/^var (\S+) =/gm, (all, name) =>
    marks.has(name) ? "unused =" : all,
  );
  const define = Object.fromEntries(marks);
  const marked = esbuild.transformSync(unbound, { ...PRINTING, define, minifySyntax: true }).code;

  const reads = variables.map(nothing);
  const use = String.raw`(?:(\{[^{}]*\}) = )?object\$(\d+)\$((?:${STEP})*)([,;])?`;
  for (const found of marked.matchAll(new RegExp(use, "gu"))) {
    const [, pattern, place, path = ""] = found;
    const steps = [...path.matchAll(new RegExp(STEP, "gu"))].map((it) => it[1] ?? it[2] ?? "");
    const value = steps.reduce(within, reads[Number(place)] ?? nothing());
    const entries = pattern && found.at(-1) && entriesOf(pattern);
    for (const it of entries ? entries.map(([key]) => within(value, key)) : [value])
      it.isWhole = true;
  }
  // A default in a pattern that was not understood is a use too.
  for (const [, pattern = ""] of marked.matchAll(/(\{[^{}]*\}) = object\$/g)) {
    for (const [, place] of pattern.matchAll(/object\$(\d+)\$/g))
      (reads[Number(place)] ?? nothing()).isWhole = true;
  }
  return new Map(variables.map((name, place) => [name, reads[place] ?? nothing()]));
}

/** @type {() => Reads} */
function nothing() {
  return { isWhole: false, properties: new Map() };
}

/** @type {(reads: Reads, key: string) => Reads} */
function within({ properties }, key) {
  const reads = properties.get(key) ?? nothing();
  properties.set(key, reads);
  return reads;
}

/**
 * The words of some code, without those of its texts.
 * @type {(code: string) => string[]}
 */
export function wordsOf(code) {
  return code.replace(TEXT, "").match(new RegExp(WORD, "gu")) ?? [];
}

/**
 * A value without the properties that are not read. `seesOwner` says whether a word may reach the object that has it,
 * as `this` does.
 * @type {(esbuild: Esbuild, value: string, reads: Reads, seesOwner: (word: string) => boolean) => string}
 */
export function trimmed(esbuild, value, reads, seesOwner) {
  const frozen = /^Object\.freeze\((\{.*\})\)$/s.exec(value)?.[1];
  const literal = frozen ?? value;
  const callsInherited = [...reads.properties.keys()].some((it) => it in Object.prototype);
  if (reads.isWhole || callsInherited || !literal.startsWith("{")) return value;
  const properties =
    frozen && !isExpression(esbuild, frozen) ? undefined : partsOf(esbuild, literal);

  const kept = properties?.flatMap((text) => {
    const [head = "", word, quoted, after] = KEY.exec(text) ?? [];
    const key = word ?? quoted;
    // A spread, a computed key and a prototype may bring any property.
    if (key === undefined || key === "__proto__" || /^\d/.test(key)) return [text];
    const inner = reads.properties.get(key);
    if (!inner) return [];
    return [
      after === ": " ? head + trimmed(esbuild, text.slice(head.length), inner, seesOwner) : text,
    ];
  });
  if (!kept || kept.join() === properties?.join() || wordsOf(kept.join("\n")).some(seesOwner))
    return value;
  const object = `{\n  ${kept.join(",\n  ")}\n}`;
  return frozen ? `Object.freeze(${object})` : object;
}

/** @type {(esbuild: Esbuild, text: string) => boolean} */
function isExpression(esbuild, text) {
  try {
    return esbuild.transformSync(`x = ${text};`, { logLevel: "silent" }).code !== "";
  } catch {
    return false;
  }
}
