// Takes out of a bundle all of the project's code and data that its predicted reducers do not reach.
//
// A bundler must keep whatever might have a side effect, which is every table, every reducer and any constant
// that is computed. So each of the project's declarations is marked as having none, its other top-level statements
// are dropped, and esbuild then removes what is not used. It keeps or drops a declaration whole, so those that hold
// several things are first divided, and objects lose the properties that are not read.

import { entriesOf, hasThis, PRINTING, partsOf, readsOf, trimmed } from "./literals.js";

/** @typedef {{ file: string, text: string, declares: string | undefined }} Statement */
/** @typedef {(text: string) => boolean} Test */

const NAME = /[\p{ID_Continue}$]+/gu;
const DECLARATION = /^(?:var|let|const|class|(?:async )?function\*?) ([^\s(;]+)/;
const FUNCTION = /^(?:function|\S+ \S+ = (?:\(.*\) =>|function))/;
const CLASS = /^(?:\S+ \S+ = )?class\b/;
const STATIC = /^ {2}static [\w$]+\(/m;
const OBJECT = /^(?:var|let|const) [^\s[{]+ = (?:Object\.freeze\()?\{/;
const CALL = /(?<![\w$.])([\p{ID_Continue}$]+)(?:\.[\w$]+)*\(/gu;
const PARAMETERS = /(?<!\b(?:if|for|while|switch|catch) )\(([^()]*)\) (?:=>|\{)/g;
const MUTATORS = "set|add|delete|clear|push|pop|shift|unshift|splice|sort|reverse|fill|copyWithin";

/**
 * `isOwn` says whether a file is the project's.
 * @type {(esbuild: typeof import("esbuild"), bundle: string, isOwn: (file: string) => boolean) => string}
 */
export function prune(esbuild, bundle, isOwn) {
  const written = statementsOf(bundle);
  const hasAnyEffect = effectsOn(
    written.filter((it) => isOwn(it.file)),
    () => true,
  );
  const statements = written.flatMap((it, place) =>
    isOwn(it.file) ? divided(esbuild, it, place, hasAnyEffect) : [it],
  );
  const own = statements.filter((it) => isOwn(it.file));
  const shake = (/** @type {Statement[]} */ all) => {
    const marked = all.map((it, place) => (isOwn(it.file) ? withoutEffects(it, place) : it.text));
    return esbuild.transformSync(marked.join("\n"), {
      ...PRINTING,
      format: "esm",
      treeShaking: true,
    }).code;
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
    checkAllNeeded(statement, kept, hasAnyEffect);
  }
  return esbuild.transformSync(shaken, { format: "iife", target: "es2022", minify: true }).code;
}

/** @type {(code: string) => Set<string | undefined>} */
function declaredIn(code) {
  return new Set(statementsOf(code).map((it) => it.declares));
}

/**
 * A statement for each name of a plain pattern. Any other statement stays as it is.
 * @type {(esbuild: typeof import("esbuild"), statement: Statement, place: number, hasEffect: Test) => Statement[]}
 */
function divided(esbuild, statement, place, hasEffect) {
  const [pattern = "", value = ""] = assignmentOf(statement) ?? [];
  const entries = /^[[{]/.test(pattern) ? entriesOf(pattern) : undefined;
  if (!entries) return [statement];
  const declare = (/** @type {string} */ name, /** @type {string} */ part) => ({
    file: statement.file,
    text: `var ${name} = ${part};`,
    declares: name,
  });
  if (pattern.startsWith("[")) {
    const items = value.startsWith("[") && !hasEffect(value) ? partsOf(esbuild, value) : undefined;
    if (!items || items.some((it) => /^(?:\.\.\.|$)/.test(it))) return [statement];
    return entries.map(([, name], at) => declare(name, items[at] ?? "void 0"));
  }
  const isPath = /^[\p{ID_Continue}$.]+$/u.test(value);
  const whole = isPath ? value : `whole$${place}`;
  const parts = entries.map(([key, name]) => declare(name, `${whole}.${key}`));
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
  const ignoresThis = (/** @type {string} */ name) =>
    own.some((it) => it.declares === name && FUNCTION.test(it.text) && !hasThis(esbuild, it.text));
  const around = { esbuild, ignoresThis, hasEffect: effectsOn(own, (it) => kept.has(it)) };

  let hasTrimmed = false;
  for (const statement of objects) {
    const [name = "", value = ""] = assignmentOf(statement) ?? [];
    const read = reads.get(name);
    const rest = read ? trimmed(value, read, around) : value;
    if (rest === value) continue;
    [statement.text, hasTrimmed] = [`var ${name} = ${rest};`, true];
  }
  return hasTrimmed;
}

/**
 * Ends the build if clients would get a statement that cannot be divided for the sake of a part of it.
 * @type {(statement: Statement, kept: Set<string | undefined>, hasEffect: Test) => void}
 */
function checkAllNeeded(statement, kept, hasEffect) {
  const [names, value = ""] = [variablesOf(statement), assignmentOf(statement)?.[1]];
  if (!names.some((it) => kept.has(it))) return;
  if (/^__(?:commonJS|esm)\(/.test(value)) {
    refuse(
      `${statement.file} is CommonJS, or is loaded by \`require\` or \`import()\`, so players would get all of it.\n` +
        "A predicted reducer may use only files with `export`, and JSON, by way of `import`.",
    );
  }
  // All that goes into a call is used, and so is all of an array that has a name.
  const isWhole =
    /^$|\)$/.test(value) || (/^\S+ \[/.test(statement.text) && !value.startsWith("["));
  const unused = names.find((it) => !kept.has(it));
  if (unused !== undefined && !isWhole && !hasEffect(value)) {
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
  for (const text of reachedFrom(statement.text, all)) {
    const names = new Set(text.match(NAME));
    const changed = variables.find((name) => names.has(name) && changes(text, name));
    if (changed === undefined) continue;
    const [line] = statement.text.split("\n");
    refuse(
      `${statement.file}: \`${line}\` changes \`${changed}\`, which a predicted reducer uses.\n` +
        "Clients get only declarations, so give it its whole value where it is declared.",
    );
  }
}

/**
 * Some code, and the text of each function that it names, however indirectly. `isRun` may add other declarations.
 * @type {(code: string, all: Statement[], isRun?: (it: Statement, by: string) => boolean) => Set<string>}
 */
function reachedFrom(code, all, isRun = () => false) {
  const reached = new Set([code]);
  for (const text of reached) {
    const names = new Set(text.match(NAME));
    for (const it of all.filter((it) => names.has(it.declares ?? "")))
      if (FUNCTION.test(it.text) || isRun(it, text)) reached.add(it.text);
  }
  return reached;
}

/**
 * Tests whether working a value out may change one of the variables that matter. It may by a function, a constructor or
 * a method, by handing one to a function, or by calling one that a call has made, as a generator of random numbers is.
 * @type {(own: Statement[], matters: Test) => Test}
 */
function effectsOn(own, matters) {
  const variables = own.flatMap(variablesOf).filter(matters);
  const namesOf = (/** @type {Test} */ isOne) =>
    new Set(own.filter((it) => isOne(it.text)).flatMap(variablesOf));
  const made = namesOf((it) => it.endsWith(");") && !FUNCTION.test(it) && !OBJECT.test(it));
  const stateful = namesOf((it) => (OBJECT.test(it) || STATIC.test(it)) && changes(it, "this"));
  const holders = namesOf((it) => OBJECT.test(it) || /^\S+ \S+ = (?:\[|new )/.test(it));
  const isRun = (/** @type {Statement} */ it, /** @type {string} */ by) =>
    CLASS.test(it.text) || (OBJECT.test(it.text) && calledIn(by).has(it.declares));

  return (value) => {
    if (!/[(=]|\+\+|--/.test(value)) return false;
    const reached = [...reachedFrom(value, own, isRun)];
    const changesArgument = reached.some((it) =>
      parametersOf(it).some((name) => changes(it, name)),
    );
    const callsArgument = reached.some((it) =>
      parametersOf(it).some((name) => calledIn(it).has(name)),
    );
    return reached.some((text) => {
      // Within a class, esbuild puts an underscore before its name.
      const [names, called] = [new Set(text.match(NAME)), calledIn(text)];
      const isChanged = (/** @type {string} */ it) =>
        changes(text, it) ||
        (CLASS.test(text) && changes(text, `_${it}`)) ||
        ((called.has(it) || callsArgument) && (made.has(it) || stateful.has(it))) ||
        (changesArgument && holders.has(it));
      return variables.some((it) => names.has(it) && isChanged(it));
    });
  };
}

/** @type {(text: string) => Set<string | undefined>} */
function calledIn(text) {
  return new Set(Array.from(text.matchAll(CALL), (it) => it[1]));
}

/** @type {(text: string) => string[]} */
function parametersOf(text) {
  return Array.from(text.matchAll(PARAMETERS), (it) => it[1]?.match(NAME) ?? []).flat();
}

/** @type {(text: string, variable: string) => boolean} */
function changes(text, variable) {
  const name = variable.replaceAll("$", "\\$");
  const path = `(?<![\\w$.]|\\b(?:var|let|const) )${name}(?:\\.[\\w$]+|\\[.*?\\])*`;
  const assigned = `${path}(?: (?:[-+*/%&|^?]*|<<|>>>?)= |\\+\\+|--|\\.(?:${MUTATORS})\\()|(?:\\+\\+|--)${path}`;
  return new RegExp(`${assigned}|(?:assign|defineProperty|__export)\\(${name},`).test(text);
}

/** @type {(problem: string) => never} */
export function refuse(problem) {
  console.error(problem);
  process.exit(1);
}
