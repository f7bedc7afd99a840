// Bundles the flame graph's script into `dist/`, which is committed because the `reprise` binary embeds it.
// With `--check`, fails if `dist/` is not what the sources give.

import { readFileSync, writeFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { buildSync } from "esbuild";

const BUNDLE = "dist/draw.js";

process.chdir(fileURLToPath(new URL(".", import.meta.url)));
const { outputFiles, metafile } = buildSync({
  absWorkingDir: process.cwd(),
  entryPoints: ["draw.js"],
  bundle: true,
  format: "esm",
  // The page has its own styles.
  loader: { ".css": "empty" },
  minify: true,
  lineLimit: 500,
  metafile: true,
  write: false,
});

// Every page carries the licences of the packages that are in it.
const folders = Object.keys(metafile.inputs).flatMap(
  (it) => it.match(/.*node_modules\/[^/]+/) ?? [],
);
const licences = new Set(folders.map((it) => readFileSync(`${it}/LICENSE`, "utf8")));
const text = `/* d3-flame-graph and D3, bundled with draw.js. Do not edit.\n\n${[...licences].join("\n")}*/
${outputFiles[0]?.text}`;

if (!process.argv.includes("--check")) {
  writeFileSync(BUNDLE, text);
} else if (readFileSync(BUNDLE, "utf8") !== text) {
  throw new Error("the flame graph's script is out of date: run `npm run flame-graph`");
}
