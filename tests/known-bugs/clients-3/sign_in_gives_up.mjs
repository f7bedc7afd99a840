// B2902. Bob signs in on Ann's page, which has no `token`. The second request for his token fails, and no other does.
// In the control it is the first that fails.
import { bindings, build, cannot, cluster, isControl, publish, react, studio, through, until, verdict } from "../clients-1/rig.mjs";

const { flags, sign } = studio();
const source = `import { t, table } from "@reprise/module";
export const veins = table("vein", { columns: { id: t.u32 }, key: "id", public: true });`;
const [nodes, module] = await Promise.all([cluster(flags), build(source)]);
await publish(module);
const { World } = await bindings(module);
const { useWorld, render } = await react();

let [asked, shown] = [0, {}];
function Page({ refreshToken }) {
  shown = useWorld(World, through(nodes, { refreshToken }));
  return null;
}
render(Page, { refreshToken: () => sign("ann") });
if (!(await until(() => shown.isConnected, 20))) cannot(`no connection: ${shown.error}`);
const ann = shown.world.identity;
async function refreshToken() {
  if (++asked === (isControl ? 1 : 2)) throw new TypeError("fetch failed");
  return sign("bob");
}
render(Page, { refreshToken });
const isBob = await until(() => shown.isConnected && shown.world.identity !== ann, 10);
verdict(!isBob, isBob ? "Bob is connected" : `after ten seconds the page has no world, has asked ${asked} times, and shows ${shown.error}`);
