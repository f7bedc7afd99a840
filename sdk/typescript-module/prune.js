// Takes out of a bundle all of the project's code and data that its predicted reducers do not reach.
//
// A bundler must keep whatever might have a side effect, which is every table, every reducer and any constant
// that is computed. So each of the project's declarations is marked as having none, its other top-level statements
// are dropped, and esbuild then removes what is not used.

/** @typedef {{ file: string, text: string, declares: string | undefined }} Statement */

const NAME = /[\p{ID_Continue}$]+/gu;
const DECLARATION = /^(?:var|let|const|class|(?:async )?function\*?) ([^\s(;]+)/;
const MUTATORS = "set|add|delete|clear|push|pop|shift|unshift|splice|sort|reverse|fill|copyWithin";

/**
 * `isOwn` says whether a file is the project's.
 * @type {(esbuild: typeof import("esbuild"), bundle: string, isOwn: (file: string) => boolean) => string}
 */
export function prune(esbuild, bundle, isOwn) {
  const statements = statementsOf(bundle);
  const own = statements.filter((it) => isOwn(it.file));
  const shake = (/** @type {Statement[]} */ all) => {
    const marked = all.map((it, place) => (isOwn(it.file) ? withoutEffects(it, place) : it.text));
    return esbuild.transformSync(marked.join("\n"), { format: "esm", treeShaking: true }).code;
  };
  // With nothing to use it, all of the project must go. What stayed would reach clients whatever they predict.
  const [stray] = shake(own).trim().split("\n");
  if (stray)
    refuse(`\`${stray}\` cannot be kept from clients. Declare one plain name in each statement.`);

  const shaken = shake(statements);
  const kept = new Set(statementsOf(shaken).map((it) => it.declares));
  const variables = own.flatMap(variablesOf).filter((it) => kept.has(it));
  for (const statement of own) checkUnneeded(statement, variables, own);
  return esbuild.transformSync(shaken, { format: "iife", target: "es2022", minify: true }).code;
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
      it.declares &&
      names.has(it.declares) &&
      /^(?:function|\S+ \S+ = (?:\(.*\) =>|function))/.test(it.text);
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
