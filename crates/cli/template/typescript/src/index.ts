// The game's tables and rules. Each reducer runs as one transaction: if it fails, nothing happened.

import {
  ensure,
  fail,
  type Infer,
  onConnect,
  onDisconnect,
  reducer,
  t,
  table,
  type Tx,
} from "@reprise/module";

/** The width and the height of the field. */
const SIZE = 100;

/** Everyone who has ever come. The table is public, so every player may watch it. */
export const players = table("player", {
  columns: {
    identity: t.identity,
    // A count, since a reloaded tab connects again before its old connection is given up.
    connections: t.u32,
    hue: t.u32,
    x: t.u32,
    y: t.u32,
  },
  key: "identity",
  public: true,
});

export const arrive = onConnect((tx) => {
  const player = players.get(tx.caller) ?? {
    identity: tx.caller,
    connections: 0,
    hue: tx.randomInt(0, 360),
    x: tx.randomInt(0, SIZE),
    y: tx.randomInt(0, SIZE),
  };
  player.connections += 1;
  players.upsert(player);
});

export const leave = onDisconnect((tx) => {
  const player = me(tx);
  player.connections -= 1;
  players.update(player);
});

export const walk = reducer({
  args: { x: t.u32, y: t.u32 },
  run(tx, { x, y }) {
    ensure(x < SIZE && y < SIZE, "that is outside the field");
    players.update({ ...me(tx), x, y });
  },
});

function me(tx: Tx): Infer<typeof players> {
  return players.get(tx.caller) ?? fail("you are not here");
}
