// The auction house's plain model, its players' actions, and their live queries.

import { below, everyone, first, pick, skewed, sums, times } from "./plain.js";

const METALS = ["Iron", "Bronze", "Silver", "Oak", "Glass"];
const ITEMS = 2000;
const SEASON = 2;

export function start(watchers, scale) {
  const players = everyone(watchers, 10_000 * scale);
  const guilds = new Map(players.map((it) => [it, below(players.length / 50)]));
  const purses = new Map(players.map((player) => [player, { player, gold: 10_000_000 }]));
  const standing = (season) => (player) => {
    return { player, season, guild: guilds.get(player), points: skewed(20_000) };
  };
  const standings = new Map(players.map((it) => [it, standing(SEASON)(it)]));
  const earlier = players.map(standing(SEASON - 1));
  const ledger = times(50_000 * scale, (id) => {
    const player = pick(players);
    return { id, guild: guilds.get(player), player, amount: below(100) };
  });
  const wishes = new Map(players.map((it) => [it, new Set(times(5, () => skewed(ITEMS)))]));
  const [auctions, bids] = [[], new Map()];
  let listed = 0;

  function list(seller) {
    const [id, item, price] = [listed++, skewed(ITEMS), 10 + below(1000)];
    const ends = id + below(20_000);
    const kind = { name: `${METALS[item % 5]} ${item}`, category: item % 12, level: item % 61 };
    auctions.push({ id, seller, item, ...kind, price, leader: null, ends });
    bids.set(id, new Map());
    return { player: seller, reducer: "list", values: { id, item, price, ends } };
  }

  function raise(player, auction) {
    const amount = auction.price + 1 + below(20);
    if (auction.leader) purses.get(auction.leader).gold += auction.price;
    purses.get(player).gold -= amount;
    Object.assign(auction, { price: amount, leader: player });
    bids.get(auction.id).set(player, amount);
    return { player, reducer: "raise", values: { id: auction.id, amount } };
  }

  function close(player, place) {
    const { id, seller, price, leader } = auctions[place];
    const [entry, amount] = [ledger.length, Math.floor(price / 10)];
    auctions[place] = auctions.at(-1);
    auctions.pop();
    bids.delete(id);
    if (leader) {
      purses.get(seller).gold += price - amount;
      ledger.push({ id: entry, guild: guilds.get(seller), player: seller, amount });
      standings.get(seller).points += amount;
    }
    return { player, reducer: "close", values: { id, entry } };
  }

  times(20_000 * scale, () => list(pick(players)));
  times(30_000 * scale, () => raise(pick(players), pick(auctions)));

  function round(count) {
    const [actions, touched, newest] = [[], new Set(), listed];
    while (actions.length < count) {
      const [player, place, kind] = [pick(watchers), skewed(auctions.length), below(10)];
      const auction = auctions[place];
      if (touched.has(auction) || auction.id >= newest) continue;
      touched.add(auction);
      if (kind < 6) actions.push(raise(player, auction));
      else actions.push(kind < 8 ? list(player) : close(player, place));
    }
    return actions;
  }

  const tables = () => ({
    calendar: [{ id: 0, season: SEASON }],
    member: [...guilds].map(([player, guild]) => ({ player, guild })),
    purse: [...purses.values()],
    standing: [...standings.values(), ...earlier],
    ledger,
    wish: [...wishes].flatMap(([player, items]) => [...items].map((item) => ({ player, item }))),
    auction: auctions,
    bid: [...bids].flatMap(([auction, all]) =>
      [...all].map(([bidder, amount]) => ({ auction, bidder, amount })),
    ),
  });

  const taste = new Map(watchers.map((it) => [it, { category: skewed(12), level: below(50) }]));
  const bidOn = (me) => auctions.filter((it) => bids.get(it.id).has(me));
  const ourLedger = (me) => ledger.filter((it) => it.guild === guilds.get(me));
  const ladder = () => [...standings.values()];
  const above = (me) => ladder().filter((it) => it.points > standings.get(me).points);
  const season = "season = (SELECT season FROM calendar WHERE id = 0)";
  const beatsMe = `${season} AND points > (SELECT points FROM standing WHERE player = :caller AND ${season})`;

  const queries = [
    {
      name: "my purse",
      table: "purse",
      sql: () => "SELECT * FROM purse",
      expect: (me) => [purses.get(me)],
    },
    {
      name: "a category's cheapest, for my levels",
      table: "auction",
      sql(me) {
        const { category, level } = taste.get(me);
        return `SELECT * FROM auction WHERE category = ${category} AND level BETWEEN ${level} AND ${level + 10} ORDER BY price LIMIT 25`;
      },
      expect(me) {
        const { category, level } = taste.get(me);
        const fits = (it) =>
          it.category === category && it.level >= level && it.level <= level + 10;
        return first(auctions.filter(fits), ["price", "id"], 25);
      },
    },
    {
      name: "ending soon, and not mine",
      table: "auction",
      sql: (me) =>
        `SELECT * FROM auction WHERE category = ${taste.get(me).category} AND seller <> :caller ORDER BY ends LIMIT 10`,
      expect(me) {
        const fits = (it) => it.category === taste.get(me).category && it.seller !== me;
        return first(auctions.filter(fits), ["ends", "id"], 10);
      },
    },
    {
      name: "what I can afford",
      table: "auction",
      sql: (me) =>
        `SELECT * FROM auction WHERE category = ${taste.get(me).category} AND price <= (SELECT gold FROM purse WHERE player = :caller) ORDER BY ends LIMIT 10`,
      expect(me) {
        const { gold } = purses.get(me);
        const fits = (it) => it.category === taste.get(me).category && it.price <= gold;
        return first(auctions.filter(fits), ["ends", "id"], 10);
      },
    },
    {
      name: "a search by name",
      table: "auction",
      sql: (me) =>
        `SELECT * FROM auction WHERE name LIKE 'Iron ${taste.get(me).level + 1}%' ORDER BY price LIMIT 20`,
      expect(me) {
        const fits = (it) => it.name.startsWith(`Iron ${taste.get(me).level + 1}`);
        return first(auctions.filter(fits), ["price", "id"], 20);
      },
    },
    {
      name: "what I have bid on",
      table: "auction",
      sql: () =>
        "SELECT a.* FROM auction a JOIN bid b ON b.auction = a.id WHERE b.bidder = :caller",
      expect: bidOn,
    },
    {
      name: "how often I am outbid",
      sql: () =>
        "SELECT COUNT(*) AS n FROM auction WHERE id IN (SELECT auction FROM bid WHERE bidder = :caller) AND leader <> :caller",
      expect: (me) => [{ n: bidOn(me).filter((it) => it.leader !== me).length }],
    },
    {
      name: "my wishes' cheapest",
      table: "auction",
      sql: () =>
        "SELECT * FROM auction WHERE item IN (SELECT item FROM wish WHERE player = :caller) ORDER BY price LIMIT 20",
      expect(me) {
        const wanted = auctions.filter((it) => wishes.get(me).has(it.item));
        return first(wanted, ["price", "id"], 20);
      },
    },
    {
      name: "my guild's latest entries",
      table: "ledger",
      sql: () => "SELECT * FROM ledger ORDER BY id DESC LIMIT 30",
      expect: (me) => first(ourLedger(me), ["id"], 30, -1),
    },
    {
      name: "my guild's balance",
      sql: () => "SELECT SUM(amount) AS total FROM ledger",
      expect: (me) => [{ total: sums(ourLedger(me), "guild", "amount")[0].total }],
    },
    {
      name: "my guild's donors, each second",
      sql: () => "SELECT player, SUM(amount) AS total FROM ledger GROUP BY player EVERY 1 S",
      expect: (me) => sums(ourLedger(me), "player", "amount"),
    },
    {
      name: "the season's top",
      table: "standing",
      sql: () => `SELECT * FROM standing WHERE ${season} ORDER BY points DESC LIMIT 50`,
      expect: () => first(ladder(), ["points", "player"], 50, -1),
    },
    {
      name: "my rank this season",
      sql: () => `SELECT COUNT(*) AS n FROM standing WHERE ${beatsMe}`,
      expect: (me) => [{ n: above(me).length }],
    },
    {
      name: "the five above me",
      table: "standing",
      sql: () => `SELECT * FROM standing WHERE ${beatsMe} ORDER BY points LIMIT 5`,
      expect: (me) => first(above(me), ["points", "player"], 5),
    },
    {
      name: "the guilds' ladder, every 2 s",
      sql: () =>
        `SELECT guild, SUM(points) AS total FROM standing WHERE ${season} GROUP BY guild ORDER BY total DESC, guild DESC LIMIT 20 EVERY 2 S`,
      expect: () => first(sums(ladder(), "guild", "points"), ["total", "guild"], 20, -1),
    },
  ];
  return { tables, round, queries };
}
