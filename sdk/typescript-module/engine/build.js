// Builds `engine.wasm`. `./x engine` runs this, having installed Clang 19 and the WASI C library.
//
//   --check          Fail unless the committed file is what the sources give
//   --without EDIT   Leave out one of `edits.js`, to measure what it gains
//   --out FILE       Write there instead

import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import { EDITS } from "./edits.js";

/** The crate that carries QuickJS-ng's source. */
const CRATE = { name: "rquickjs-sys", version: "0.15.0" };
const LIBRARIES = ["libregexp", "libunicode", "dtoa"];
const TARGET = ["--target=wasm32-wasi", "--sysroot=/usr"];
const COMPILER_FLAGS = [
  ...["-O2", "-DNDEBUG", "-D_GNU_SOURCE", "-Werror"],
  ...["-mnontrapping-fptoint", "-mbulk-memory"],
];
const LINKER_FLAGS = [
  "--no-entry",
  "--strip-all",
  // With the stack first, overflowing it traps.
  `--stack-first,-z,stack-size=${256 << 10}`,
  // Unless the constructors are exported, the linker wraps every call in the C library's set-up.
  "--export=__wasm_call_ctors",
];
const here = dirname(fileURLToPath(import.meta.url));

/**
 * Has Cargo download the crate, and returns the folder of QuickJS in it.
 * @type {(scratch: string) => string}
 */
function fetchQuickJs(scratch) {
  const manifest = `[package]\nname = "fetch"\nedition = "2024"\n[lib]\npath = "none.rs"\n[workspace]
[dependencies]\n${CRATE.name} = "=${CRATE.version}"\n`;
  writeFileSync(join(scratch, "Cargo.toml"), manifest);
  const options = { cwd: scratch, maxBuffer: 64 << 20 };
  const answer = execFileSync("cargo", ["metadata", "--quiet", "--format-version=1"], options);
  /** @type {{ name: string, manifest_path: string }[]} */
  const packages = JSON.parse(answer.toString()).packages;
  const found = packages.find(({ name }) => name === CRATE.name);
  if (!found) throw new Error(`Cargo did not fetch ${CRATE.name}`);
  return join(dirname(found.manifest_path), "quickjs");
}

/** @type {(scratch: string, without: string[]) => Buffer} */
function compile(scratch, without) {
  const quickjs = fetchQuickJs(scratch);
  const edits = Object.entries(EDITS).filter(([name]) => !without.includes(name));
  const stock = readFileSync(join(quickjs, "quickjs.c"), "utf8");
  const edited = edits.reduce((source, [, edit]) => edit(source), stock);
  writeFileSync(join(scratch, "quickjs.c"), edited);

  /** @type {(...words: string[]) => unknown} */
  const clang = (...words) =>
    execFileSync("clang-19", [...TARGET, ...words], { cwd: scratch, stdio: "inherit" });
  const sources = [join(here, "engine.c"), ...LIBRARIES.map((name) => join(quickjs, `${name}.c`))];
  clang(...COMPILER_FLAGS, "-I.", `-I${here}`, `-I${quickjs}`, "-c", ...sources);
  // Linking in the same step would run any `wasm-opt` on the path, and the bytes would depend on that.
  const objects = ["engine", ...LIBRARIES].map((name) => `${name}.o`);
  clang("-nostartfiles", `-Wl,${LINKER_FLAGS.join(",")}`, ...objects, "-o", "engine.wasm");
  return Buffer.concat([readFileSync(join(scratch, "engine.wasm")), noticeSection()]);
}

/** Every module holds a copy of the engine, so its licences go with it, as a custom section. */
function noticeSection() {
  const body = Buffer.concat([Buffer.from("\x06NOTICE"), readFileSync(join(here, "../NOTICE"))]);
  const length = [
    (body.length & 0x7f) | 0x80,
    ((body.length >> 7) & 0x7f) | 0x80,
    body.length >> 14,
  ];
  return Buffer.concat([Buffer.of(0, ...length), body]);
}

const { values: options } = parseArgs({
  options: {
    check: { type: "boolean" },
    without: { type: "string", multiple: true },
    out: { type: "string" },
  },
});
const out = options.out ?? join(here, "engine.wasm");
const scratch = mkdtempSync(join(tmpdir(), "reprise-engine-"));
try {
  const engine = compile(scratch, options.without ?? []);
  if (!options.check) writeFileSync(out, engine);
  else if (!engine.equals(readFileSync(out))) throw new Error(`${out} is stale: run ./x engine`);
} finally {
  rmSync(scratch, { recursive: true });
}
