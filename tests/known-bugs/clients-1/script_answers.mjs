// A reducer in TypeScript computes a value, and Node does too: `finally` (B1919), `locale` (B1920) or `decoder` (B1921).
// Each scene has its code and its control's. A call that fails is no wrong answer, except in the first.
import { ask, build, cannot, cluster, isControl, publish, text, verdict } from "./rig.mjs";

const closures = (leave) => `
  const made = [];
  (() => { for (const turn of [1, 2, 3]) try { const own = turn; made.push(() => own); ${leave} } finally { continue; } })();
  return made.map((it) => it());`;
const day = (timeZone) => `return new Date("2027-01-30T22:00:00Z").toLocaleDateString("en-US", { timeZone: "${timeZone}" }).split("/")[1];`;
const decoded = (bytes) => `return new TextDecoder().decode(Uint8Array.of(${bytes}));`;
const scenes = {
  finally: [closures("return;"), closures("")],
  locale: [day("Asia/Tokyo"), day("UTC")],
  decoder: [decoded("0xed, 0xa0, 0xbd, 0xed, 0xb8, 0x80"), decoded("0xf0, 0x9f, 0x98, 0x80")],
};
const name = process.argv[2];
const code = scenes[name]?.[Number(isControl)] ?? cannot(`name one of ${Object.keys(scenes)}`);
const [nodes, module] = await Promise.all([cluster(), build(`
import { reducer, t } from "@reprise/module";
export const compute = reducer({ returns: t.string, run: () => JSON.stringify((() => { ${code} })()) });`)]);
await publish(module);
const { value, status, error } = await ask(nodes[0], "POST", "worlds/game/call/compute");
if (status !== 200 && status !== 422) cannot(text(error));
const expected = text(Function(code)());
verdict(value !== expected && (status === 200 || name === "finally"), `Node gives ${expected}, and the reducer ${value ?? error.message}`);
