// Bundles the client into `dist/`, which is committed because the `reprise` binary embeds it.
// With `--check`, fails if `dist/` is not what the sources give.

import { readFileSync, writeFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { generateDtsBundle } from "dts-bundle-generator";
import { buildSync } from "esbuild";

const BANNER = "// The Reprise client, bundled from sdk/typescript/src. Apache-2.0. Do not edit.\n";

process.chdir(fileURLToPath(new URL(".", import.meta.url)));
const entry = "src/index.ts";
const options = {
  absWorkingDir: process.cwd(),
  bundle: true,
  format: "esm",
  target: "es2022",
  write: false,
};
// Names are kept, for the sake of stack traces.
const minify = { minifyWhitespace: true, minifySyntax: true, lineLimit: 500 };
const output = { noBanner: true, exportReferencedTypes: false };
const files = {
  "dist/reprise.js": buildSync({ entryPoints: [entry], ...options, ...minify }).outputFiles[0].text,
  "dist/reprise.d.ts": generateDtsBundle([{ filePath: entry, output }])[0],
};

for (const [path, text] of Object.entries(files)) {
  if (!process.argv.includes("--check")) {
    writeFileSync(path, BANNER + text);
  } else if (readFileSync(path, "utf8") !== BANNER + text) {
    console.error(`sdk/typescript/${path} is out of date: run \`npm run bundle\``);
    process.exitCode = 1;
  }
}
