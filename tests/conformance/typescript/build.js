// Checks the player's types against the bindings in the given folder, and bundles it there.

import { writeFileSync } from "node:fs";
import { execFileSync } from "node:child_process";
import { fileURLToPath } from "node:url";
import { buildSync } from "esbuild";

const folder = process.argv[2];
const path = (relative) => fileURLToPath(new URL(relative, import.meta.url));
const tsconfig = `${folder}/tsconfig.json`;

const compilerOptions = {
  paths: { "bindings/*": [`${folder}/*`] },
  typeRoots: [path("../../../node_modules/@types")],
  types: ["node"],
};
const files = [path("player.ts")];
const base = path("../../../tsconfig.base.json");
writeFileSync(tsconfig, JSON.stringify({ extends: base, compilerOptions, files }));
execFileSync(path("../../../node_modules/.bin/tsc"), ["-p", tsconfig], { stdio: [0, 2, 2] });

buildSync({
  entryPoints: files,
  outfile: `${folder}/player.mjs`,
  tsconfig,
  bundle: true,
  platform: "node",
  format: "esm",
  // `ws` is CommonJS, and asks for Node's own modules.
  banner: {
    js: "import { createRequire } from 'node:module'; const require = createRequire(import.meta.url);",
  },
});
