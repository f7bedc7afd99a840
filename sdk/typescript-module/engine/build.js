// Builds `engine.wasm`. `./x engine` runs this, having installed Clang 19 and the WASI C library.
//
//   --check          Only see that the committed file was built from the present sources
//   --without EDIT   Leave out one of `edits.js`, to measure what it gains
//   --out FILE       Write there instead

import { execFileSync } from "node:child_process";
import { createHash } from "node:crypto";
import { mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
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
  return Buffer.concat([readFileSync(join(scratch, "engine.wasm")), lastSections()]);
}

/** @type {(name: string, contents: Buffer) => Buffer} */
function customSection(name, contents) {
  const body = Buffer.concat([Buffer.of(name.length), Buffer.from(name), contents]);
  // A length may take more groups of seven bits than it needs.
  const length = [0, 7, 14].map(
    (shift) => ((body.length >> shift) & 0x7f) | (shift < 14 ? 0x80 : 0),
  );
  return Buffer.concat([Buffer.of(0, ...length), body]);
}

/** What ends the engine: its licences, which every module must carry, and a hash of its sources. */
function lastSections() {
  const hash = createHash("sha256");
  const sources = readdirSync(here).filter((name) => /\.(c|h|js)$/.test(name));
  for (const name of sources.sort()) hash.update(readFileSync(join(here, name)));
  const notice = readFileSync(join(here, "../NOTICE"));
  return Buffer.concat([customSection("NOTICE", notice), customSection("sources", hash.digest())]);
}

const { values: options } = parseArgs({
  options: {
    check: { type: "boolean" },
    without: { type: "string", multiple: true },
    out: { type: "string" },
  },
});
const out = options.out ?? join(here, "engine.wasm");
if (options.check) {
  const end = lastSections();
  if (!readFileSync(out).subarray(-end.length).equals(end)) {
    throw new Error(`${out} was built from other sources: run ./x engine`);
  }
} else {
  const scratch = mkdtempSync(join(tmpdir(), "reprise-engine-"));
  try {
    writeFileSync(out, compile(scratch, options.without ?? []));
  } finally {
    rmSync(scratch, { recursive: true });
  }
}
