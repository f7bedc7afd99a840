// Makes a module from a few lines.

import { mkdirSync, mkdtempSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { after } from "node:test";

export const home = mkdtempSync(join(tmpdir(), "reprise-projects-"));
symlinkSync(resolve("../../../node_modules"), join(home, "node_modules"));
after(() => rmSync(home, { recursive: true }));

/** The source begins on the second line of `src/index.ts`. */
export function project(source: string): string {
  const folder = mkdtempSync(join(home, "game-"));
  const names =
    "event, migration, onConnect, onInit, onUpgrade, reducer, refusals, fail, t, table, timer";
  mkdirSync(join(folder, "src"));
  writeFileSync(
    join(folder, "src/index.ts"),
    `import { ${names} } from "@reprise/module";\n${source}`,
  );
  return folder;
}
