import { ensure, http, message, onMessage, onOutcome, onResponse, onUpgrade, onWebhook, reducer, seconds, t, table, timer } from "@reprise/module";

export const notes = table("note", { columns: { id: t.u64, text: t.string }, key: "id", auto: "id", public: true });
export const items = table("item", { columns: { id: t.u32, gold: t.i32 }, key: "id", public: true });
export const sent = table("sent", { columns: { n: t.u32, outcome: t.string }, key: "n", public: true });
export const got = table("got", { columns: { id: t.u64, n: t.u32 }, key: "id", auto: "id", public: true });
export const alarms = table("alarm", { columns: { n: t.u32, due: t.timestamp }, key: "n", due: "due" });

const text = (bytes: Uint8Array) => String.fromCharCode(...bytes);
export const version = reducer({ returns: t.u32, run: () => 1 });
export const upgraded = onUpgrade(() => { notes.insert({ text: "upgraded" }); });
export const write = reducer({ args: { text: t.string }, run(_tx, it) { notes.insert(it); } });
export const put = reducer({ args: { id: t.u32, gold: t.i32 }, run(_tx, it) { items.upsert(it); } });

// An alarm fails while there is an item with its number.
export const later = reducer({ args: { n: t.u32, after: t.u32 }, run(tx, { n, after }) { alarms.insert({ n, due: tx.time + seconds(after) }); } });
export const ring = timer(alarms, (_tx, { n }) => {
  ensure(!items.get(n), "not yet");
  notes.insert({ text: `rang ${n}` });
});

const coin = t.struct({ n: t.u32 });
export const arrive = onMessage(coin, (_tx, it) => { got.insert(it); });
export const paid = onOutcome(coin, (_tx, { n }, it) => { sent.update({ n, outcome: it.tag === "Delivered" ? it.tag : `${it.tag}: ${it.value}` }); });
const ferry = message("arrive", coin, paid);
export const pay = reducer({ args: { to: t.string, n: t.u32 }, run(_tx, { to, n }) {
  sent.insert({ n, outcome: "waiting" });
  ferry(to, { n });
} });
export const pay_many = reducer({ args: { to: t.string, first: t.u32 }, budgetUs: 10_000, run(tx, { to, first }) {
  for (let n = first; n < first + 100; n++) pay.run(tx, { to, n });
} });

export const answered = onResponse(t.u32, (_tx, n, it) => {
  sent.update({ n, outcome: it.tag === "Delivered" ? `${it.value.status} ${text(it.value.payload.body)}` : `${it.tag}: ${it.value}` });
});
export const charge = reducer({ args: { url: t.string, n: t.u32 }, run(_tx, { url, n }) {
  sent.insert({ n, outcome: "waiting" });
  http({ url, body: `${n}`, secretQuery: { key: "key" } }, answered, n);
} });
export const hook = onWebhook((_tx, request) => { notes.insert({ text: `hook ${text(request.body)}` }); });
