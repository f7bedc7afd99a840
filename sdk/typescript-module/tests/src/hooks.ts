import {
  ensure,
  event,
  invariant,
  onConnect,
  onDisconnect,
  onInit,
  reducer,
  refusals,
  t,
  table,
} from "@reprise/module";

export const bans = table("ban", { columns: { who: t.identity }, key: "who" });
export const notes = table("note", {
  columns: { id: t.u64, owner: t.identity, text: t.string },
  key: "id",
  auto: "id",
  indexes: { owner: "owner" },
  visible: "owner = :caller",
});
export const shouts = event("shout", { columns: { text: t.string }, public: true });

export const init = onInit((tx) => notes.insert({ owner: tx.caller, text: "init" }));
export const arrive = onConnect(
  (tx, { account }) => {
    ensure(!bans.get(tx.caller), "you are banned");
    if (account) console.log(account);
  },
  { account: true },
);
export const leave = onDisconnect((tx) => notes.insert({ owner: tx.caller, text: "left" }));
export const few_bans = invariant(() => ensure(bans.count() < 2, "too many bans"));

export const ban = reducer({
  args: { who: t.identity },
  owner: true,
  run(tx, { who }) {
    tx.endSessions(who, "you are banned");
    bans.insert({ who });
  },
});

export const shout = reducer({
  args: { text: t.string },
  run(_tx, { text }) {
    shouts.emit({ text: new TextDecoder().decode(new TextEncoder().encode(text)) });
    console.warn("shouted", { text, times: [1n] });
    ensure(text !== "", "say something");
  },
});

let calls = 0;

export const context = reducer({
  returns: t.struct({
    caller: t.identity,
    time: t.timestamp,
    now: t.f64,
    hasSession: t.bool,
    calls: t.u32,
  }),
  run: (tx) => ({
    caller: tx.caller,
    time: tx.time,
    now: Date.now(),
    hasSession: tx.session !== null,
    calls: ++calls,
  }),
});

export const roll = reducer({
  returns: t.struct({ fraction: t.f64, dice: t.list(t.i32), bytes: t.bytes }),
  run: (tx) => ({
    fraction: Math.random(),
    dice: Array.from({ length: 200 }, () => tx.randomInt(-2, 4)),
    bytes: tx.randomBytes(7),
  }),
});

/** The generator's first bytes while the script is loaded, when its key is all zeros. */
const unseeded = Math.random();
export const keystream = reducer({ returns: t.f64, run: () => unseeded });

const Door = refusals("DoorError", "Locked");

const Toll = refusals("TollError", {
  Closed: t.unit,
  Short: t.struct({ by: t.u64 }).named("Debt"),
});

export const toll = reducer({ run: () => ensure(false, Toll.Short({ by: 5n })) });

export const knock = reducer({
  args: { plain: t.struct({ times: t.u8 }), manner: t.enum("soft", "loud").named("Manner") },
  returns: t.struct({ times: t.u8 }).named("Echo"),
  run(_tx, { plain, manner }) {
    ensure(manner === "loud", Door.Locked);
    return plain;
  },
});
