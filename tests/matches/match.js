// Makes a match with the TypeScript client, and prints what came of it.

import { createMatch } from "../../sdk/typescript/dist/reprise.js";

const [node, token, template, key] = process.argv.slice(2);
try {
  const { world, nodes } = await createMatch({ nodes: [node], token, template, key });
  console.log(`${world} on ${nodes.length} nodes`);
} catch (error) {
  console.log(`${error.code}: ${error.message}`);
}
