// The card game's plain model, its players' actions, and their live queries.

import { below, everyone, first, pick, skewed, times } from "./plain.js";

const SIDE = 12;

export function start(watchers, scale) {
  const players = everyone(watchers, 4000 * scale);
  const profiles = new Map(
    players.map((player, it) => [player, { player, name: `P${it}`, rating: 800 + below(1200) }]),
  );
  const [cards, units, moves, challenges] = [[], [], [], new Map()];
  const add = (table, row) => table[table.push({ id: table.length, ...row }) - 1];
  let tickets = 0;

  // Each player has two games. Those of offline players are over, and keep all but their sight.
  const sides = new Map();
  const games = players.map((north, id) => {
    const is_over = id >= watchers.length;
    const south = is_over ? players[Math.max(id - 1, watchers.length + 1)] : undefined;
    const game = {
      id,
      north,
      south: south ?? watchers[(id + 1) % watchers.length],
      turn: 10,
      is_over,
    };
    if (game.south === north) game.south = players.at(-1);
    const side = (owner) => ({
      units: times(4, () => add(units, { game: id, owner, cell: id * 144 + below(144) })),
      cards: times(10, (it) => {
        const zone = it < 1 ? "Board" : it < 5 ? "Hand" : "Deck";
        return add(cards, { game: id, owner, zone, kind: skewed(200) });
      }),
    });
    sides.set(game, [side(game.north), side(game.south)]);
    times(10, (turn) => moves.push({ game: id, turn, kind: skewed(200) }));
    return game;
  });

  function sightOf(someUnits) {
    const seen = new Map();
    for (const { owner: player, cell: at } of someUnits) {
      const [x, y] = [at % SIDE, Math.floor(at / SIDE) % SIDE];
      for (const [dx, dy] of times(9, (it) => [(it % 3) - 1, Math.floor(it / 3) - 1])) {
        if (x + dx < 0 || x + dx >= SIDE || y + dy < 0 || y + dy >= SIDE) continue;
        const cell = at + dy * SIDE + dx;
        const scouts = (seen.get(player + cell)?.scouts ?? 0) + 1;
        seen.set(player + cell, { player, cell, scouts });
      }
    }
    return seen;
  }

  function seek(player) {
    const [ticket, { rating }] = [tickets++, profiles.get(player)];
    if (!challenges.delete(player)) challenges.set(player, { player, rating, ticket });
    return { player, reducer: "seek", values: { ticket } };
  }

  function takeTurn(game) {
    const side = sides.get(game)[game.turn % 2];
    const from = (zone) => pick(side.cards.filter((it) => it.zone === zone));
    const [unit, to] = [pick(side.units), below(144)];
    const [old, card, drawn] = ["Board", "Hand", "Deck"].map(from);
    unit.cell = game.id * 144 + to;
    [old.zone, card.zone, drawn.zone] = ["Deck", "Board", "Hand"];
    moves.push({ game: game.id, turn: game.turn++, kind: card.kind });
    const values = { unit: unit.id, to, card: card.id, draw: drawn.id };
    return { player: unit.owner, reducer: "take_turn", values };
  }

  for (const player of players) if (below(4) === 0) seek(player);

  function round(count) {
    const places = new Set();
    while (places.size < count) places.add(skewed(watchers.length));
    return [...places].map((it) => (below(10) ? takeTurn(games[it]) : seek(watchers[it])));
  }

  const tables = () => ({
    profile: [...profiles.values()],
    game: games,
    seat: games.flatMap((it) => [it.north, it.south].map((player) => ({ player, game: it.id }))),
    card: cards,
    unit: units,
    sight: [...sightOf(units.filter((it) => !games[it.game].is_over)).values()],
    move: moves,
    challenge: [...challenges.values()],
  });

  const shown = new Map(watchers.map((it, place) => [it, place]));
  const myGames = (me) => games.filter((it) => it.north === me || it.south === me);
  const inMyGames = (me, rows) => {
    const ids = new Set(myGames(me).map((it) => it.id));
    return rows.filter((it) => ids.has(it.game));
  };
  const isOpen = (me) => (it) => it.zone === "Board" || (it.owner === me && it.zone === "Hand");
  const unitsSeen = (me) => {
    const seen = sightOf(units.filter((it) => it.owner === me));
    return units.filter((it) => it.owner === me || seen.has(me + it.cell));
  };
  const mine = "(SELECT game FROM seat WHERE player = :caller)";
  const myRating = (offset) => `(SELECT rating ${offset} FROM profile WHERE player = :caller)`;
  const nearMe = (me) => {
    const isNear = (it) => Math.abs(it.rating - profiles.get(me).rating) <= 100 && it.player !== me;
    return [...challenges.values()].filter(isNear);
  };
  const lobby = `challenge WHERE rating BETWEEN ${myRating("- 100")} AND ${myRating("+ 100")} AND player <> :caller`;

  const queries = [
    {
      name: "my games",
      table: "game",
      sql: () => "SELECT * FROM game WHERE (north = :caller OR south = :caller) AND NOT is_over",
      expect: myGames,
    },
    {
      name: "my games, by a join",
      table: "game",
      sql: () => "SELECT g.* FROM game g JOIN seat s ON s.game = g.id WHERE s.player = :caller",
      expect: myGames,
    },
    {
      name: "my opponents",
      table: "profile",
      sql: () =>
        `SELECT * FROM profile WHERE player IN (SELECT player FROM seat WHERE game IN ${mine}) AND player <> :caller`,
      expect: (me) => myGames(me).map((it) => profiles.get(it.north === me ? it.south : it.north)),
    },
    {
      name: "my hands",
      table: "card",
      sql: () => "SELECT * FROM card WHERE owner = :caller AND zone = 'Hand'",
      expect: (me) => cards.filter((it) => it.owner === me && it.zone === "Hand"),
    },
    {
      name: "one game's cards",
      table: "card",
      sql: (me) => `SELECT * FROM card WHERE game = ${shown.get(me)}`,
      expect: (me) => cards.filter((it) => it.game === shown.get(me)).filter(isOpen(me)),
    },
    {
      name: "my games' cards",
      table: "card",
      sql: () => `SELECT * FROM card WHERE game IN ${mine}`,
      expect: (me) => inMyGames(me, cards).filter(isOpen(me)),
    },
    {
      name: "the units that I see",
      table: "unit",
      sql: () => "SELECT * FROM unit",
      expect: unitsSeen,
    },
    {
      name: "one game's units",
      table: "unit",
      sql: (me) => `SELECT * FROM unit WHERE game = ${shown.get(me)}`,
      expect: (me) => unitsSeen(me).filter((it) => it.game === shown.get(me)),
    },
    {
      name: "how many enemies I see",
      sql: () => "SELECT COUNT(*) AS n FROM unit WHERE owner <> :caller",
      expect: (me) => [{ n: unitsSeen(me).filter((it) => it.owner !== me).length }],
    },
    {
      name: "one game's last moves",
      table: "move",
      sql: (me) => `SELECT * FROM move WHERE game = ${shown.get(me)} ORDER BY turn DESC LIMIT 10`,
      expect(me) {
        const all = moves.filter((it) => it.game === shown.get(me));
        return first(all, ["turn"], 10, -1);
      },
    },
    {
      name: "the oldest challenges near my rating",
      table: "challenge",
      sql: () => `SELECT * FROM ${lobby} ORDER BY ticket LIMIT 10`,
      expect: (me) => first(nearMe(me), ["ticket"], 10),
    },
    {
      name: "how many are near my rating",
      sql: () => `SELECT COUNT(*) AS n FROM ${lobby}`,
      expect: (me) => [{ n: nearMe(me).length }],
    },
    ...["NOT is_over", "is_over = FALSE"].map((isPlayed) => ({
      name: `others' games to watch, by ${isPlayed}`,
      table: "game",
      sql: () =>
        `SELECT * FROM game WHERE ${isPlayed} AND north <> :caller AND south <> :caller ORDER BY turn LIMIT 10`,
      expect(me) {
        const others = games.filter((it) => !it.is_over && it.north !== me && it.south !== me);
        return first(others, ["turn", "id"], 10);
      },
    })),
    {
      name: "the most played cards, every 5 s",
      sql: () =>
        "SELECT kind, COUNT(*) AS n FROM move GROUP BY kind ORDER BY n DESC, kind DESC LIMIT 10 EVERY 5 S",
      expect() {
        const counts = times(200, (kind) => ({ kind, n: 0 }));
        for (const { kind } of moves) counts[kind].n++;
        return first(counts, ["n", "kind"], 10, -1);
      },
    },
  ];
  return { tables, round, queries };
}
