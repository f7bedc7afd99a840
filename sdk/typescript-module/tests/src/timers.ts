import { reducer, seconds, t, table, timer } from "@reprise/module";
import { monsters } from "./searches.js";

export const bells = table("bell", {
  columns: { id: t.u8, due: t.timestamp, every: t.option(t.duration) },
  key: "id",
  due: "due",
  every: "every",
});

export const marches = table("march", {
  columns: { id: t.u8, due: t.timestamp, cursor: t.bytes, moved: t.u32 },
  key: "id",
  due: "due",
  cursor: "cursor",
});

export const schedule = reducer({
  run(tx) {
    bells.insert({ id: 1, due: tx.time + seconds(1), every: seconds(1) });
    bells.insert({ id: 2, due: tx.time + seconds(1.5), every: null });
  },
});

export const ring = timer(bells, (tx, bell) => console.log("bell", bell.id, tx.caller.at(-1)));

export const order = reducer({
  run: (tx) => marches.insert({ id: 0, due: tx.time, cursor: new Uint8Array(), moved: 0 }),
});

export const march = timer(
  marches,
  (_tx, job) => {
    const hasEnded = marches.sweep(job, monsters, 50, (monster) => {
      monsters.update({ ...monster, y: monster.y + 1000 });
      job.moved += 1;
    });
    console.log(hasEnded ? "ended at" : "paused at", job.moved);
  },
  { background: true },
);
