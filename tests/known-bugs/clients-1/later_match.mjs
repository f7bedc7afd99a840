// B1909. A player goes offline in a match, and resigns. The match expires, and their party asks for the same key again.
// The player's link then returns. In the control the party takes another key. `defaults` waits out the usual 60 s.
import { ask, bindings, build, cannot, cluster, isControl, link, must, publish, sql, text, through, until, verdict } from "./rig.mjs";

const [nodes, module] = await Promise.all([cluster(), build(`
import { reducer, t, table } from "@reprise/module";
const losers = table("loser", { columns: { who: t.identity }, key: "who", public: true });
export const resign = reducer({ run: (tx) => losers.upsert({ who: tx.caller }) });`)]);
await publish(module);
await must("world", "template", "game", ...(process.argv.includes("defaults") ? [] : ["--expire-after", 8]));
await must("world", "match", "game", "party");
const line = await link(nodes[0]);
const world = await (await bindings(module)).World.connect(through([line], { world: "game--party" }));

line.cut();
await until(() => !world.node, 5);
const resigned = world.reducers.resign.attempt({}, { timeoutMs: process.argv.includes("defaults") ? 90_000 : 30_000 });
const isGone = async () => (await ask(nodes[0], "GET", "worlds")).worlds?.every((it) => it.name !== "game--party");
if (!(await until(isGone, 80))) cannot("the match did not expire");
await must("world", "template", "game", "--expire-after", 600);
const key = isControl ? "party-2" : "party";
await must("world", "match", "game", key);
line.mend();

const { outcome } = await resigned;
const losers = await sql("SELECT * FROM loser", `game--${key}`);
verdict(losers.length > 0, `the call that was made in the first match ended as ${outcome}, and the second has the losers ${text(losers)}`);
