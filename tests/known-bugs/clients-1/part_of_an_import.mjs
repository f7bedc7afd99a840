// B1922. A world that has had one module takes a part of an import. The control imports the row in one request.
import { ask, build, cannot, cluster, isControl, publish, text, verdict } from "./rig.mjs";

const [nodes, module] = await Promise.all([cluster(), build(`
import { t, table } from "@reprise/module";
table("recipe", { columns: { id: t.u32 }, key: "id" });`)]);
await publish(module);
const reply = await ask(nodes[0], "POST", `worlds/game/import/recipe${isControl ? "" : "/part?id=1&after=0"}`, { id: 1 });
if (reply.status !== 200) cannot(text(reply));
verdict(reply.omitted, `the answer was ${text(reply)}`);
