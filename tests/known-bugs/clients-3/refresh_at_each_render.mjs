// B2901. A page has no `token` and an inline `refreshToken`, and renders 20 times a second. Its one token is good for five minutes.
// In the control the function is the same at each render.
import { bindings, build, cannot, cluster, isControl, publish, react, sleep, studio, through, until, verdict } from "../clients-1/rig.mjs";

const { flags, sign } = studio();
const source = `import { t, table } from "@reprise/module";
export const veins = table("vein", { columns: { id: t.u32 }, key: "id", public: true });`;
const [nodes, module] = await Promise.all([cluster(flags), build(source)]);
await publish(module);
const { World } = await bindings(module);
const { useWorld, render } = await react();

let [asked, shown] = [0, {}];
const refresh = () => (asked++, sign("ann"));
function Page() {
  shown = useWorld(World, through(nodes, { refreshToken: isControl ? refresh : () => refresh() }));
  return null;
}
render(Page);
if (!(await until(() => shown.isConnected, 20))) cannot(`no connection: ${shown.error}`);
asked = 0;
for (let frame = 0; frame < 100; frame++, await sleep(50)) render(Page, { frame });
verdict(asked > 0, `no node refused a token, and the issuer was asked for ${asked} more in five seconds`);
