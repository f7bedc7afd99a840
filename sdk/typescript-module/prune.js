// Takes out of a bundle all of the project's code and data that its predicted reducers do not reach.
//
// A bundler must keep whatever might have a side effect, which is every table, every reducer and any constant
// that is computed. So each of the project's declarations is marked as having none, its other top-level statements
// are dropped, and esbuild then removes what is not used. It keeps or drops a declaration whole, so those that hold
// several things are first divided, and objects lose the properties that are not read.

import { entriesOf, partsOf, readsOf, trimmed, wordsOf } from "./literals.js";

/** @typedef {{ file: string, text: string, declares: string | undefined }} Statement */

const NAME = /[\p{ID_Continue}$]+/gu;
const DECLARATION = /^(?:var|let|const|class|(?:async )?function\*?) ([^\s(;]+)/;
const FUNCTION = /^(?:function|\S+ \S+ = (?:\(.*\) =>|function))/;
const OBJECT = /^(?:var|let|const) [^\s[{]+ = (?:Object\.freeze\()?\{/;
const MUTATORS = "set|add|delete|clear|push|pop|shift|unshift|splice|sort|reverse|fill|copyWithin";

/**
 * `isOwn` says whether a file is the project's.
 * @type {(esbuild: typeof import("esbuild"), bundle: string, isOwn: (file: string) => boolean) => string}
 */
export function prune(esbuild, bundle, isOwn) {
  const statements = statementsOf(bundle).flatMap((it, place) =>
    isOwn(it.file) ? divided(esbuild, it, place) : [it],
  );
  const own = statements.filter((it) => isOwn(it.file));
  const shake = (/** @type {Statement[]} */ all) => {
    const marked = all.map((it, place) => (isOwn(it.file) ? withoutEffects(it, place) : it.text));
    return esbuild.transformSync(marked.join("\n"), { format: "esm", treeShaking: true }).code;
  };
  // With nothing to use it, all of the project must go. What stayed would reach clients whatever they predict.
  const [stray] = shake(own).trim().split("\n");
  if (stray)
    refuse(`\`${stray}\` cannot be kept from clients. Declare one plain name in each statement.`);

  let shaken = shake(statements);
  // A property that goes may have been the last use of something else.
  while (trimObjects(esbuild, shaken, own)) shaken = shake(statements);
  const kept = declaredIn(shaken);
  const variables = own.flatMap(variablesOf).filter((it) => kept.has(it));
  for (const statement of own) {
    checkUnneeded(statement, variables, own);
    checkAllNeeded(statement, kept);
  }
  return esbuild.transformSync(shaken, { format: "iife", target: "es2022", minify: true }).code;
}

/** @type {(code: string) => Set<string | undefined>} */
function declaredIn(code) {
  return new Set(statementsOf(code).map((it) => it.declares));
}

/**
 * A statement for each name of a plain pattern. Any other statement stays as it is.
 * @type {(esbuild: typeof import("esbuild"), statement: Statement, place: number) => Statement[]}
 */
function divided(esbuild, statement, place) {
  const [pattern = "", value = ""] = assignmentOf(statement) ?? [];
  const entries = /^[[{]/.test(pattern) ? entriesOf(pattern) : undefined;
  if (!entries) return [statement];
  const declare = (/** @type {string} */ name, /** @type {string} */ part) => ({
    file: statement.file,
    text: `var ${name} = ${part};`,
    declares: name,
  });
  if (pattern.startsWith("[")) {
    const items = value.startsWith("[") ? partsOf(esbuild, value) : undefined;
    if (!items || items.some((it) => /^(?:\.\.\.|$)/.test(it))) return [statement];
    return entries.map(([, name], at) => declare(name, items[at] ?? "void 0"));
  }
  const isPath = /^[\w$.]+$/.test(value);
  const whole = isPath ? value : `whole$${place}`;
  const parts = entries.map(([key, name]) =>
    declare(name, `${whole}${/^\d/.test(key) ? `[${key}]` : `.${key}`}`),
  );
  return isPath ? parts : [declare(whole, value), ...parts];
}

/**
 * Rewrites the declarations of objects of which the code reads only some properties, and says if there were any.
 * @type {(esbuild: typeof import("esbuild"), code: string, own: Statement[]) => boolean}
 */
function trimObjects(esbuild, code, own) {
  const kept = declaredIn(code);
  const objects = own.filter((it) => kept.has(it.declares) && OBJECT.test(it.text));
  const reads = readsOf(esbuild, code, objects.flatMap(variablesOf));
  const methods = own.filter((it) => FUNCTION.test(it.text) && wordsOf(it.text).includes("this"));
  const seesOwner = (/** @type {string} */ word) =>
    word === "this" || methods.some((it) => it.declares === word);

  let hasTrimmed = false;
  for (const statement of objects) {
    const [name = "", value = ""] = assignmentOf(statement) ?? [];
    const read = reads.get(name);
    const rest = read ? trimmed(esbuild, value, read, seesOwner) : value;
    if (rest === value) continue;
    [statement.text, hasTrimmed] = [`var ${name} = ${rest};`, true];
  }
  return hasTrimmed;
}

/**
 * Ends the build if clients would get a statement that cannot be divided for the sake of a part of it.
 * @type {(statement: Statement, kept: Set<string | undefined>) => void}
 */
function checkAllNeeded(statement, kept) {
  const [names, value = ""] = [variablesOf(statement), assignmentOf(statement)?.[1]];
  if (!names.some((it) => kept.has(it))) return;
  if (/^__(?:commonJS|esm)\(/.test(value)) {
    refuse(
      `${statement.file} is CommonJS, or is loaded by \`require\` or \`import()\`, so players would get all of it.\n` +
        "A predicted reducer may use only files with `export`, and JSON, by way of `import`.",
    );
  }
  // All that goes into a call is used.
  const unused = value.endsWith(")") ? undefined : names.find((it) => !kept.has(it));
  if (unused !== undefined && value !== "") {
    refuse(
      `${statement.file}: players would get \`${unused}\`, which no predicted reducer uses. Declare it in a ` +
        "statement of its own.",
    );
  }
}

/**
 * esbuild begins each at the start of a line, and each file with a comment that names it.
 * @type {(bundle: string) => Statement[]}
 */
function statementsOf(bundle) {
  let file = "";
  return bundle.split(/\n(?=[^\s)\]}])/).flatMap((text) => {
    if (!text.startsWith("// "))
      return [{ file, text: text.trim(), declares: DECLARATION.exec(text)?.[1] }];
    // esbuild also keeps annotations, such as `// @__NO_SIDE_EFFECTS__`.
    if (!text.startsWith("// @__")) file = text.slice("// ".length).trim();
    return [];
  });
}

/** @type {(statement: Statement) => [pattern: string, value: string] | undefined} */
function assignmentOf({ text }) {
  const parts = /^(?:var|let|const) ([^\s[{]+|[[{].*?[\]}]) = (.*);$/s.exec(text);
  return parts ? [parts[1] ?? "", parts[2] ?? ""] : undefined;
}

/** @type {(statement: Statement) => string[]} */
function variablesOf(statement) {
  const pattern = assignmentOf(statement)?.[0] ?? /^(?:var|let) (.*);$/.exec(statement.text)?.[1];
  // A key and a default value name no variable.
  return pattern?.replace(/[\w$"]+:|= [^,\]}]*/g, "").match(NAME) ?? [];
}

/** @type {(statement: Statement, place: number) => string} */
function withoutEffects(statement, place) {
  const [pattern, value] = assignmentOf(statement) ?? [];
  if (!pattern) return statement.declares ? statement.text : "";
  const pure = (/** @type {string} */ name, /** @type {string} */ body) =>
    `var ${name} = /* @__PURE__ */ (() => { ${body}; })();`;
  if (!/^[[{]/.test(pattern)) return pure(pattern, `return ${value}`);

  const [names, whole] = [variablesOf(statement), `parts$${place}`];
  const parts = names.map((name) => pure(name, `return ${whole}.${name}`));
  return [pure(whole, `var ${pattern} = ${value}; return { ${names.join()} }`), ...parts].join(
    "\n",
  );
}

/**
 * Ends the build if a statement that was dropped would have changed a variable that was kept, by itself or in a
 * function that it names. Keeping it instead could give away whatever else it uses.
 * @type {(statement: Statement, variables: string[], all: Statement[]) => void}
 */
function checkUnneeded(statement, variables, all) {
  if (statement.declares) return;
  const reached = new Set([statement]);
  for (const { text } of reached) {
    const names = new Set(text.match(NAME));
    const isCalled = (/** @type {Statement} */ it) =>
      it.declares && names.has(it.declares) && FUNCTION.test(it.text);
    for (const callee of all.filter(isCalled)) reached.add(callee);

    const changed = variables.find((name) => names.has(name) && changes(text, name));
    if (changed === undefined) continue;
    const [line] = statement.text.split("\n");
    refuse(
      `${statement.file}: \`${line}\` changes \`${changed}\`, which a predicted reducer uses.\n` +
        "Clients get only declarations, so give it its whole value where it is declared.",
    );
  }
}

/** @type {(text: string, variable: string) => boolean} */
function changes(text, variable) {
  const name = variable.replaceAll("$", "\\$");
  const path = `(?<![\\w$.])${name}(?:\\.[\\w$]+|\\[.*?\\])*`;
  const assigned = `${path}(?: (?:[-+*/%&|^?]*|<<|>>>?)= |\\+\\+|--|\\.(?:${MUTATORS})\\()`;
  return new RegExp(`${assigned}|(?:assign|defineProperty|__export)\\(${name},`).test(text);
}

/** @type {(problem: string) => never} */
export function refuse(problem) {
  console.error(problem);
  process.exit(1);
}
