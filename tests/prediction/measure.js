// Times Lanternfall's predictions on a small view and a large one, and counts the share of the benchmarks' mix.
//
// Each time is of a whole call, from its arguments to its callbacks. All but the bursts follow a wait, so the
// processor's caches are cold.

import { administer, below, connect, insist, oneOf, options, World } from "./rig.js";

const [SIDE_CHUNKS, CALLS] = [96, 2000];

const admin = await administer();
const hour = 3_600_000_000n;
const rules = { max_step: 4, reach: 100, vein_ore: 1_000_000, respawn_after: hour };
await admin.reducer("configure")({ ...rules, rest_every: 10_000n, offer_lifetime: hour });
for (let y = 0; y < SIDE_CHUNKS; y++) {
  await insist(() => admin.reducer("build_map")({ x: 0, y, width: SIDE_CHUNKS, height: 1 }));
}

await admin.reducer("set_vein")({ vein: 4004n, ore_left: 1_000_000 });

const NEARBY = [0, 1, 2, 1000, 1001, 1002, 2000, 2001, 2002];
for (const size of ["small", "large", "unpredicted"]) {
  const startedAt = performance.now();
  const world = await (size === "unpredicted" ? World.connect(options) : connect());
  const connectMs = performance.now() - startedAt;
  const { rules, player, location, vein, terrain, purse, vitals, item, offer } = world.tables;
  const id = await world.reducers.enter({ name: size, x: 20, y: 20 });
  const chunks = NEARBY.flatMap((chunk) => [
    location.where((it) => it.chunk.eq(chunk)),
    vein.where((it) => it.chunk.eq(chunk)),
    terrain.where((it) => it.id.eq(chunk)),
  ]);
  const own = [rules, player, purse, vitals, item, offer];
  await world.setView([...own, ...chunks, ...(size === "large" ? [vein, terrain] : [])]);
  // The page shows these.
  for (const table of [location, vein, purse, vitals]) table.predicted.onUpdate(() => {});

  const failures = new Map();
  const times = { move_to: [], gather: [] };
  for (let made = 0; made < CALLS; made++) {
    const { x, y } = location.predicted.get(id);
    const near = (at) => Math.min(Math.max(at + below(3) - 1, 0), 47);
    const [lantern, offered] = [[...item][0], [...offer][0]];
    const trade = offered
      ? ["cancel", { offer: offered.id }]
      : ["offer", { item: lantern?.id ?? 0n, price: 5n }];
    const [name, values] = oneOf([
      ...Array(35).fill(["move_to", { x: near(x), y: near(y) }]),
      ...Array(6).fill(["gather", { vein: 4004n }]),
      ...Array(4).fill(["craft", {}]),
      ...Array(4).fill(trade),
      ["say", { text: "hello" }],
    ]);
    const began = performance.now();
    const verdict = world.reducers[name].attempt(values);
    times[name]?.push(performance.now() - began);
    const { error } = await verdict;
    if (error) failures.set(error.message, (failures.get(error.message) ?? 0) + 1);
  }

  const report = world.prediction;
  // One after another, as unsettled calls are run again after an update.
  times["move_to, 20 in a row"] = [];
  for (let burst = 0; burst < 50; burst++) {
    const { x, y } = location.predicted.get(id);
    const verdicts = Array.from({ length: 20 }, (_, step) => {
      const began = performance.now();
      const verdict = world.reducers.move_to.attempt({ x: x ^ (step % 2), y });
      times["move_to, 20 in a row"].push(performance.now() - began);
      return verdict;
    });
    await Promise.all(verdicts);
    await new Promise((resume) => setTimeout(resume, 50));
  }

  const { calls, predicted, unpredicted } = report ?? { calls: CALLS, predicted: 0 };
  const rows = Object.values(world.tables).reduce((sum, it) => sum + it.size, 0);
  console.error(
    `${size}: ${rows} rows, connected in ${connectMs.toFixed(0)} ms, ${predicted} of ${calls} predicted`,
  );
  for (const [name, all] of Object.entries(times)) {
    const [first] = all;
    all.sort((left, right) => left - right);
    const at = (share) => (all[Math.floor(all.length * share)] * 1000).toFixed(0);
    console.error(
      `  ${name}: median ${at(0.5)} µs, p90 ${at(0.9)}, p99 ${at(0.99)}, first ${(first * 1000).toFixed(0)}`,
    );
  }
  console.error("  unpredicted:", unpredicted, "failed:", failures);
}
process.exit();
