// B1903. A signed-in player's link breaks just before a release begins to take accounts. Its `disconnect` reads the
// account, and marks the player as gone. In the control the link breaks just after the release.
import { bindings, build, cannot, cluster, isControl, link, must, publish, sleep, sql, studio, through, until, verdict } from "./rig.mjs";

const source = (hasAccounts) => `
import { callerAccount, onConnect, onDisconnect, t, table } from "@reprise/module";
const online = table("online", { columns: { session: t.u64 }, key: "session" });
export const arrive = onConnect((tx) => { if (tx.session) online.insert({ session: tx.session }); }, ${hasAccounts ? "{ account: true }" : "{}"});
export const leave = onDisconnect((tx) => {
  ${hasAccounts ? 'console.log("goodbye", callerAccount()?.subject);' : ""}
  online.delete(tx.session!);
});`;
const { flags, sign } = studio();
const [nodes, first, second] = await Promise.all([cluster(flags), build(source(false)), build(source(true))]);
await publish(first);
const line = await link(nodes[0]);
const world = await (await bindings(first)).World.connect(through([line], { token: sign("ann") }));

if (!isControl) line.cut();
const began = Date.now();
await publish(second, "--break-clients");
if (isControl) {
  await sleep(1000);
  if (!(await until(() => world.node, 10))) cannot("the player did not come back");
  line.cut();
} else if (Date.now() - began > 4500) cannot("the publish took longer than a player stays present");

const hasLeft = await until(async () => (await sql("SELECT * FROM online")).length === 0, 20);
console.log((await must("logs", "--world", "game")).trim());
verdict(!hasLeft, hasLeft ? "the player left" : "20 s after the link broke, the player is still online");
