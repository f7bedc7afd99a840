// A card and strategy game for two, played in turns, with hidden hands and fog.

import { ensure, fail, reducer, t, table } from "@reprise/module";

const SIDE = 12;

export const profiles = table("profile", {
  columns: { player: t.identity, name: t.string, rating: t.u32 },
  key: "player",
  indexes: { rating: "rating" },
  public: true,
});

export const games = table("game", {
  columns: { id: t.u32, north: t.identity, south: t.identity, turn: t.u32, is_over: t.bool },
  key: "id",
  indexes: { north: "north", south: "south", busiest: ["is_over", "turn"] },
  public: true,
});

export const seats = table("seat", {
  columns: { player: t.identity, game: t.u32 },
  key: ["player", "game"],
  indexes: { game: "game" },
  public: true,
});

export const cards = table("card", {
  columns: {
    id: t.u32,
    game: t.u32,
    owner: t.identity,
    zone: t.enum("Deck", "Hand", "Board"),
    kind: t.u32,
  },
  key: "id",
  indexes: { pile: ["game", "owner", "zone"], held: ["owner", "zone"] },
  visible: "zone = 'Board' OR (owner = :caller AND zone = 'Hand')",
});

/** A cell's number is unique among all games. */
export const units = table("unit", {
  columns: { id: t.u32, game: t.u32, owner: t.identity, cell: t.u32 },
  key: "id",
  indexes: { game: "game", owner: "owner", cell: "cell" },
  visible: "owner = :caller OR cell IN (SELECT cell FROM sight WHERE player = :caller)",
});

export const sights = table("sight", {
  columns: { player: t.identity, cell: t.u32, scouts: t.u32 },
  key: ["player", "cell"],
  indexes: { cell: "cell" },
});

export const moves = table("move", {
  columns: { game: t.u32, turn: t.u32, kind: t.u32 },
  key: ["game", "turn"],
  public: true,
});

export const challenges = table("challenge", {
  columns: { player: t.identity, rating: t.u32, ticket: t.u32 },
  key: "player",
  indexes: { rating: "rating", ticket: "ticket" },
  public: true,
});

function look(player: string, cell: number, change: number) {
  const [x, y] = [cell % SIDE, Math.floor(cell / SIDE) % SIDE];
  for (let dy = y > 0 ? -1 : 0; dy <= (y < SIDE - 1 ? 1 : 0); dy++) {
    for (let dx = x > 0 ? -1 : 0; dx <= (x < SIDE - 1 ? 1 : 0); dx++) {
      const seen = cell + dy * SIDE + dx;
      const scouts = (sights.get(player, seen)?.scouts ?? 0) + change;
      if (scouts > 0) sights.upsert({ player, cell: seen, scouts });
      else sights.delete(player, seen);
    }
  }
}

/** Moves a unit, plays a card and draws one. The card that was on the board goes back to the deck. */
export const take_turn = reducer({
  args: { unit: t.u32, to: t.u32, card: t.u32, draw: t.u32 },
  run(tx, args) {
    const unit = units.get(args.unit) ?? fail("no such unit");
    const game = games.get(unit.game) ?? fail("no such game");
    const active = game.turn % 2 === 0 ? game.north : game.south;
    ensure(active === tx.caller && unit.owner === tx.caller, "it is not your turn");
    const card = cards.get(args.card) ?? fail("no such card");
    const drawn = cards.get(args.draw) ?? fail("no such card");
    ensure(card.zone === "Hand" && drawn.zone === "Deck", "you do not hold that");

    const cell = game.id * SIDE * SIDE + args.to;
    look(tx.caller, cell, 1);
    look(tx.caller, unit.cell, -1);
    units.update({ ...unit, cell });

    for (const old of cards.by.pile.equal(game.id).equal(tx.caller).equal("Board").toArray()) {
      cards.update({ ...old, zone: "Deck" });
    }
    cards.update({ ...card, zone: "Board" });
    cards.update({ ...drawn, zone: "Hand" });
    moves.insert({ game: game.id, turn: game.turn, kind: card.kind });
    games.update({ ...game, turn: game.turn + 1 });
  },
});

/** Posts a challenge, or withdraws it. */
export const seek = reducer({
  args: { ticket: t.u32 },
  run(tx, { ticket }) {
    const { rating } = profiles.get(tx.caller) ?? fail("no profile");
    if (!challenges.delete(tx.caller)) challenges.insert({ player: tx.caller, rating, ticket });
  },
});
