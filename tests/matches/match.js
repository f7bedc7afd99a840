// Makes a match with the TypeScript client, and prints what came of it.

import { createMatch } from "../../sdk/typescript/dist/reprise.js";

const [nodes, token, template, key] = process.argv.slice(2);
try {
  const made = await createMatch({ nodes: nodes.split(","), token, template, key });
  console.log(`${made.world} on ${made.nodes.length} nodes`);
} catch (error) {
  console.log(`${error.code}: ${error.message}`);
}
