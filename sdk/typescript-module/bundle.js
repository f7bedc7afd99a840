// Bundles a project with esbuild. `reprise` runs this in the project's folder, from a copy of the SDK.
//
//   node bundle.js module OUT   Writes its `script` section to the folder OUT, and lists what it read in `inputs.json`
//   node bundle.js predicted OUT   Writes the `script` of its module for clients there, if it predicts any reducer
//   node bundle.js tests OUT    Writes each of its tests there for `node --test`, and lists them in `files.json`

import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";
import { join, resolve } from "node:path";
import { PRINTING } from "./literals.js";
import { prune, refuse } from "./prune.js";

/** @typedef {{ line: number, column: number, file: string, sourceLine: number }} Mapping */

/** The exit code that has `reprise` install the project's packages, and try again. */
const NOT_INSTALLED = 69;
const BASE64 = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
const SDK_NAMESPACE = "reprise";
const ENTRY = `import "@reprise/module/globals";
import * as game from "./src/index.ts";
import { start } from "@reprise/module/start";
start(game);`;
const LISTING_ENTRY = `import "@reprise/module/globals";
import * as game from "./src/index.ts";
import { listPredicted } from "@reprise/module/start";
listPredicted(game);`;

/** @type {(input: string) => boolean} */
const isSdk = (input) => input.startsWith(`${SDK_NAMESPACE}:`) || input === "<stdin>";

/** @type {() => typeof import("esbuild")} */
function loadEsbuild() {
  try {
    return createRequire(resolve("package.json"))("esbuild");
  } catch {
    console.error("the project has no esbuild; run `npm install --save-dev esbuild`");
    process.exit(NOT_INSTALLED);
  }
}

/**
 * Gives every importer the SDK that goes with the engine. Its own namespace keeps the folder that it
 * is in out of the bundle.
 * @type {import("esbuild").Plugin}
 */
const sdkPlugin = {
  name: SDK_NAMESPACE,
  setup(build) {
    /** @type {(name: string) => import("esbuild").OnResolveResult} */
    const sdkFile = (name) => ({ path: `${name}.ts`, namespace: SDK_NAMESPACE });
    build.onResolve({ filter: /^@reprise\/module(\/|$)/ }, ({ path }) =>
      sdkFile(path.split("/")[2] ?? "index"),
    );
    build.onResolve({ filter: /^\.\//, namespace: SDK_NAMESPACE }, ({ path }) =>
      sdkFile(path.slice("./".length, -".js".length)),
    );
    build.onLoad({ filter: /./, namespace: SDK_NAMESPACE }, ({ path }) => ({
      contents: readFileSync(new URL(`src/${path}`, import.meta.url)),
      loader: "ts",
    }));
  },
};

/**
 * Reads one segment of a source map: some numbers in base 64, five bits to a digit.
 * @type {(segment: string) => number[]}
 */
function readSegment(segment) {
  const numbers = [];
  let [bits, shift] = [0, 0];
  for (const letter of segment) {
    const digit = BASE64.indexOf(letter);
    bits |= (digit & 31) << shift;
    shift += 5;
    if (digit < 32) {
      numbers.push(bits & 1 ? -(bits >>> 1) : bits >>> 1);
      [bits, shift] = [0, 0];
    }
  }
  return numbers;
}

/**
 * Where in the bundle each line of source begins, counting from 1. Code of the SDK has no file.
 * @type {(map: { sources: string[], mappings: string }) => Mapping[]}
 */
function readMappings({ sources, mappings }) {
  /** @type {Mapping[]} */
  const found = [];
  const files = sources.map((it) => (isSdk(it) ? "" : decodeURIComponent(it)));
  let [source, sourceLine] = [0, 1];
  mappings.split(";").forEach((segments, place) => {
    let column = 1;
    for (const segment of segments.split(",").filter(Boolean)) {
      const [columns = 0, sourceStep = 0, lines = 0] = readSegment(segment);
      [column, source, sourceLine] = [column + columns, source + sourceStep, sourceLine + lines];
      const [file = "", last] = [files[source], found.at(-1)];
      if (last?.file === file && (file === "" || last.sourceLine === sourceLine)) continue;
      found.push({
        line: place + 1,
        column: last?.line === place + 1 ? column : 0,
        file,
        sourceLine,
      });
    }
  });
  return found;
}

/**
 * The layout is `ScriptHeader` in `engine/exports.c`.
 * @type {(bundle: Uint8Array, mappings: Mapping[]) => Buffer}
 */
function scriptSection(bundle, mappings) {
  const offsets = new Map();
  let names = Buffer.alloc(0);
  for (const file of new Set(mappings.map((it) => it.file))) {
    offsets.set(file, names.length);
    names = Buffer.concat([names, Buffer.from(`${file}\0`)]);
  }
  const rows = mappings.flatMap((it) => [it.line, it.column, it.sourceLine, offsets.get(it.file)]);
  const words = [mappings.length, names.length, bundle.length].concat(rows);
  const head = Buffer.alloc(4 * words.length);
  for (const [place, word] of words.entries()) head.writeUInt32LE(word, 4 * place);
  return Buffer.concat([head, names, bundle, Buffer.of(0)]);
}

/** @type {(options: import("esbuild").BuildOptions) => Promise<import("esbuild").BuildResult>} */
function bundle(options) {
  /** @type {import("esbuild").BuildOptions} */
  const common = { bundle: true, target: "es2022", plugins: [sdkPlugin], logLevel: "error" };
  const building = loadEsbuild().build({ ...common, ...options, metafile: true });
  // esbuild has printed what is wrong.
  return building.catch(() => process.exit(1));
}

/** @type {(entry: string) => import("esbuild").BuildOptions} */
function scriptOptions(entry) {
  return {
    stdin: { contents: entry, resolveDir: "." },
    // Libraries then give the builds that need nothing of Node.
    platform: "browser",
    define: { "process.env.NODE_ENV": '"production"' },
    format: "iife",
    write: false,
  };
}

/** @type {(out: string) => Promise<void>} */
async function bundleModule(out) {
  const { outputFiles: [map, code] = [], metafile } = await bundle({
    ...scriptOptions(ENTRY),
    outfile: "bundle.js",
    sourcemap: "external",
    sourcesContent: false,
  });
  if (!map || !code) throw new Error("esbuild gave no bundle");
  const mappings = readMappings(JSON.parse(map.text));
  writeFileSync(join(out, "script"), scriptSection(code.contents, mappings));

  const inputs = Object.keys(metafile?.inputs ?? {});
  const own = inputs.filter((it) => !isSdk(it) && !it.includes("node_modules/"));
  writeFileSync(join(out, "inputs.json"), JSON.stringify(own));
}

/**
 * Loads the project in the engine, as a world would, to see which of its reducers have `predict`.
 * @type {() => Promise<string[]>}
 */
async function predictedNames() {
  const { outputFiles: [code] = [], metafile } = await bundle(scriptOptions(LISTING_ENTRY));
  const files = Object.keys(metafile?.inputs ?? {}).filter((it) => !isSdk(it) && existsSync(it));
  if (!code || !files.some((it) => /\bpredict\b/.test(readFileSync(it, "utf8")))) return [];
  return JSON.parse(load(code.contents));
}

/**
 * Starts a script in the engine, and returns its description. One that throws ends the build.
 * @type {(code: Uint8Array) => string}
 */
function load(code) {
  // Node's types leave out WebAssembly.
  const { Module, Instance } = Reflect.get(globalThis, "WebAssembly");
  const engine = new Module(readFileSync(new URL("engine.wasm", import.meta.url)));
  const script = scriptSection(code, []);
  const memory = () => Buffer.from(exports.memory.buffer);
  let description = "[]";
  /** @type {Record<string, (...values: number[]) => unknown>} */
  const known = {
    script: (out = 0, room = 0) =>
      room < script.length ? script.length : script.copy(memory(), out),
    finish: (_how, start = 0, length = 0) =>
      (description = memory().toString("utf8", start, start + length)),
    panic: (start = 0, length = 0) => refuse(memory().toString("utf8", start, start + length)),
  };
  const imports = new Proxy(known, { get: (it, name) => it[String(name)] ?? (() => {}) });
  const { exports } = new Instance(engine, { reprise_v1: imports });
  exports.reprise_prepare();
  exports.reprise_describe();
  return description;
}

/** @type {(out: string) => Promise<void>} */
async function bundlePredicted(out) {
  const names = await predictedNames();
  if (names.length === 0) return;
  const imported = names.map((name, place) => `${JSON.stringify(name)} as it${place}`);
  const named = names.map((name, place) => `[${JSON.stringify(name)}]: it${place}`);
  const entry = `import "@reprise/module/globals";
import { ${imported.join()} } from "./src/index.ts";
import { startPredicting } from "@reprise/module/start";
startPredicting({ ${named.join()} });`;

  const options = scriptOptions(entry);
  const { outputFiles: [whole] = [] } = await bundle({
    ...options,
    ...PRINTING,
    // A direct `eval` could name anything, so with one in any package, esbuild would keep the whole project.
    define: { ...options.define, eval: "globalThis.eval" },
    format: "esm",
  });
  const isOwn = (/** @type {string} */ file) => !isSdk(file) && !file.includes("node_modules/");
  const code = Buffer.from(prune(loadEsbuild(), whole?.text ?? "", isOwn));
  // This refuses one that still has another reducer, whatever kept it.
  load(code);
  writeFileSync(join(out, "script"), scriptSection(code, []));
}

/** @type {(out: string) => Promise<void>} */
async function bundleTests(out) {
  const { metafile } = await bundle({
    entryPoints: ["tests/**/*.test.ts"],
    platform: "node",
    format: "cjs",
    outdir: out,
    outExtension: { ".js": ".cjs" },
    sourcemap: "inline",
  });
  const files = Object.keys(metafile?.outputs ?? {}).map((it) => resolve(it));
  writeFileSync(join(out, "files.json"), JSON.stringify(files));
}

const [what, out = ""] = process.argv.slice(2);
await (what === "tests" ? bundleTests : what === "predicted" ? bundlePredicted : bundleModule)(out);
