// B2904. A page for guests has an inline `refreshToken` that would make a new guest if its token were refused. Nothing else renders it.
// In the control the function is the same at each render.
import { bindings, build, cannot, cluster, isControl, publish, react, sleep, through, until, verdict } from "../clients-1/rig.mjs";

const source = `import { t, table } from "@reprise/module";
export const veins = table("vein", { columns: { id: t.u32 }, key: "id", public: true });`;
const [nodes, module] = await Promise.all([cluster(), build(source)]);
await publish(module);
const { World } = await bindings(module);
const { useWorld, render } = await react();

const players = new Set();
const refresh = async () => (await (await fetch(`${nodes[0].url}/v1/guest`, { method: "POST" })).json()).token;
function Page() {
  const { world } = useWorld(World, through(nodes, { refreshToken: isControl ? refresh : () => refresh() }));
  if (world) players.add(world.identity);
  return null;
}
render(Page);
if (!(await until(() => players.size, 20))) cannot("no connection");
await sleep(5000);
verdict(players.size > 1, `no token was refused, and in five seconds the page has been ${players.size} player(s)`);
