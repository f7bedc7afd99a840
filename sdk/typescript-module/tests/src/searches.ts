import { reducer, t, table, WriteError } from "@reprise/module";

export const monsters = table("monster", {
  columns: { id: t.u32, name: t.string, x: t.i32, y: t.i32 },
  key: "id",
  auto: "id",
  unique: { name: "name" },
  indexes: { place: ["x", "y"] },
});

export const scores = table("score", {
  columns: { player: t.string, round: t.u8, points: t.u32 },
  key: ["player", "round"],
});

const ids = (rows: Iterable<{ id: number }>) => Array.from(rows, (row) => row.id);

/** Fills the square from -half to half, one column after another, and returns the last id. */
export const fill = reducer({
  args: { half: t.i32 },
  returns: t.u32,
  budgetUs: 10_000,
  run(_tx, { half }) {
    let id = 0;
    for (let x = -half; x <= half; x++) {
      for (let y = -half; y <= half; y++) id = monsters.insert({ name: `${x},${y}`, x, y }).id;
    }
    return id;
  },
});

const SEARCHES = {
  all: () => ids(monsters),
  backward: () => ids(monsters.reverse().toArray(3)),
  equal: () => ids(monsters.by.place.equal(0)),
  between: () => ids(monsters.by.place.equal(0).range({ gt: -1, lte: 1 })),
  below: () => ids(monsters.by.place.range({ lt: 0 }).reverse()),
  box: () => ids(monsters.by.place.within([0, 1], [-1, 0])),
  unique: () => [monsters.by.name.get("1,0")?.id ?? 0, monsters.by.name.get("2,0")?.id ?? 0],
  first: () => [
    monsters.by.place.equal(1).first()?.id ?? 0,
    monsters.by.place.equal(9).first()?.id ?? 0,
  ],
  helpers: () =>
    ids(
      monsters
        .values()
        .filter((it) => it.y === 1)
        .take(2),
    ),
  counts: () => [
    monsters.count(),
    monsters.by.place.within([0, 1], [-1, 0]).count(),
    monsters.by.place.equal(0).count(2),
  ],

  composite() {
    for (const [player, round] of [
      ["ann", 2],
      ["ann", 1],
      ["ann\0", 1],
      ["anne", 1],
    ] as const) {
      scores.insert({ player, round, points: 10 * round + player.length });
    }
    const points = scores.by.key
      .equal("ann")
      .toArray()
      .map((it) => it.points);
    return [...points, Number(scores.delete("anne", 1)), Number(scores.delete("anne", 1))];
  },

  /** Each row in hand moves further along the index, and a row is added ahead. */
  moving() {
    const seen = [];
    for (const monster of monsters.by.place) {
      seen.push(monster.id);
      monsters.update({ ...monster, x: monster.x + 100 });
      monsters.insert({ name: `child of ${monster.id}`, x: 50, y: 0 });
    }
    return seen;
  },

  /** The next row has been fetched already when it is deleted, and so has the one that changes. */
  changing() {
    const seen = [];
    for (const monster of monsters) {
      seen.push(monster.y === 77 ? 77 : monster.id);
      monsters.delete(monster.id + 1);
      if (monster.id === 1) monsters.update({ id: 5, name: "changed", x: 0, y: 77 });
    }
    return seen;
  },
};

export type Search = keyof typeof SEARCHES;

export const search = reducer({
  args: { name: t.string },
  returns: t.list(t.u32),
  budgetUs: 10_000,
  run: (_tx, { name }) => SEARCHES[name as Search](),
});

export const clash = reducer({
  args: { isCaught: t.bool },
  returns: t.string,
  run(_tx, { isCaught }) {
    try {
      monsters.insert({ name: "0,0", x: 0, y: 0 });
    } catch (error) {
      if (isCaught && error instanceof WriteError) return `${error.table}.${error.index}`;
      throw error;
    }
    return "";
  },
});
