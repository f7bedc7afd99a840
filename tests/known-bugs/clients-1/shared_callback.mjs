// B1917. Two panels give one function to `onUpdate`, and one panel closes. In the control each has its own function.
import { bindings, build, cluster, isControl, publish, through, verdict } from "./rig.mjs";

const [nodes, module] = await Promise.all([cluster(), build(`
import { reducer, t, table } from "@reprise/module";
const scores = table("score", { columns: { id: t.u32 }, key: "id", public: true });
export const score = reducer({ run: () => void scores.insert({ id: 1 }) });`)]);
await publish(module);
const world = await (await bindings(module)).World.connect(through(nodes));
await world.subscribe(world.tables.score);

let draws = 0;
const draw = () => draws++;
const closeFirst = world.onUpdate(draw);
world.onUpdate(isControl ? () => draw() : draw);
closeFirst();
await world.reducers.score();
verdict(draws === 0, `a row came, and the panel that is still open was called ${draws} times`);
