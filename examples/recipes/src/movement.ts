// Bodies that walk, and that only those nearby can see.

import { ensure, fail, reducer, t, table } from "@reprise/module";

const SIGHT = 50;

/** Where each player looks from. It is private, so a client cannot move it but by walking. */
export const eyes = table("eye", {
  columns: { owner: t.identity, x: t.i32, y: t.i32 },
  key: "owner",
});

const inSight = (axis: string) =>
  `${axis} BETWEEN (SELECT ${axis} - ${SIGHT} FROM eye WHERE owner = :caller)
     AND (SELECT ${axis} + ${SIGHT} FROM eye WHERE owner = :caller)`;

export const bodies = table("body", {
  columns: { owner: t.identity, x: t.i32, y: t.i32 },
  key: "owner",
  indexes: { place: ["x", "y"] },
  visible: `${inSight("x")} AND ${inSight("y")}`,
});

export const spawn = reducer({
  args: { owner: t.identity, x: t.i32, y: t.i32 },
  owner: true,
  run(_tx, body) {
    bodies.upsert(body);
    eyes.upsert(body);
  },
});

export const walk = reducer({
  args: { dx: t.i8, dy: t.i8 },
  predict: true,
  run(tx, { dx, dy }) {
    ensure(Math.max(Math.abs(dx), Math.abs(dy)) <= 1, "too far");
    const { owner, x, y } = bodies.get(tx.caller) ?? fail("not in the world");
    const moved = { owner, x: x + dx, y: y + dy };
    bodies.update(moved);
    // An upsert reads nothing, so a prediction can make one in a table that it cannot see.
    eyes.upsert(moved);
  },
});
