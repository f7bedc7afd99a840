// A page signs in by `refreshToken` alone, and its function is new at each render. Ann signs out, and then Bob signs in.
//   waits:  while nobody is signed in, the function's promise stays pending. In the control it is rejected.
//   guest:  guests are allowed, and nobody is signed in before Bob. The control passes his `token` too.
//   soon:   Bob buys 300 ms after the page has got his function, which answers at once. In the control he waits 3 s.
import { bindings, build, cannot, cluster, isControl, publish, react, SHOP, sleep, sql, studio, text, through, until, verdict } from "./rig.mjs";

const scene = process.argv[2];
const issuer = studio();
const flags = scene === "guest" ? ["--guests", "allow"] : [];
const [nodes, module] = await Promise.all([cluster([...issuer.flags, ...flags]), build(SHOP)]);
await publish(module);
const { World } = await bindings(module);
const names = {};
for (const user of ["ann", "bob"]) {
  names[(await World.connect(through(nodes, { token: issuer.sign(user) }))).identity] = user;
}

const { useWorld, render } = await react();
const nobody = () => (scene === "waits" && !isControl ? new Promise(() => {}) : Promise.reject(new Error("signed out")));
const bobs = issuer.sign("bob");
let page = {};
function Game({ user }) {
  const token = scene === "guest" && isControl && user ? bobs : undefined;
  page = useWorld(World, through(nodes, { token, refreshToken: () => (user ? issuer.sign(user) : nobody()) }));
  return null;
}
render(Game, { user: scene === "guest" ? undefined : "ann" });
if (!(await until(() => page.world, 20))) cannot(`the page did not get in: ${page.error}`);
await sleep(2500);
render(Game, { user: undefined });
await sleep(scene === "soon" ? 100 : 2000);
render(Game, { user: "bob" });
await sleep(scene !== "soon" ? 8000 : isControl ? 3000 : 300);
if (!page.world) verdict(false, `the hook gives no world: ${page.error?.message}`);
await page.world.reducers.buy({});
const payer = names[text(await sql("SELECT owner FROM purse")).match(/[0-9a-f]{32}/)[0]] ?? "a guest";
verdict(payer !== "bob", `Bob is signed in and bought something. It was paid by ${payer}`);
