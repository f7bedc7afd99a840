// The tables of the first edition in `../../src/tables.rs`.

import { event, t, table } from "@reprise/module";

const { u64, identity } = t;

export const deeds = table("deed", {
  columns: {
    number: u64,
    position: u64,
    time: u64,
    kind: u64,
    who: identity,
    tag: u64,
    seen: u64,
    roll: u64,
    digest: u64,
  },
  key: "number",
  auto: "number",
});

export const purses = table("purse", {
  columns: { id: u64, shelf: u64, coins: u64 },
  key: "id",
  indexes: { shelf: "shelf" },
  public: true,
});

export const charms = table("charm", {
  columns: { id: u64, slot: u64, purse: u64 },
  key: "id",
  auto: "id",
  unique: { slot: "slot" },
  indexes: { purse: "purse" },
  public: true,
});

export const letters = table("letter", {
  columns: { recipient: identity, tag: u64 },
  key: "recipient",
  visible: "recipient = :caller",
});

export const heads = table("head", {
  columns: { id: u64, count: u64, digest: u64 },
  key: "id",
  public: true,
});

export const visitors = table("visitor", { columns: { who: identity }, key: "who", public: true });

export const alarms = table("alarm", {
  columns: { id: u64, due: t.timestamp, every: t.option(t.duration), rings_left: u64 },
  key: "id",
  auto: "id",
  due: "due",
  every: "every",
});

export const echoes = event("echo", { columns: { shelf: u64, tag: u64 }, public: true });

/** No reducer touches it. An administrator counts in it by SQL. */
table("warrant", { columns: { id: t.u64, uses: t.u64 }, key: "id" });
