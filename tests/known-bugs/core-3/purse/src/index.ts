import {
  ensure,
  http,
  message,
  onMessage,
  onOutcome,
  onResponse,
  reducer,
  sender,
  t,
  table,
} from "@reprise/module";

export const purses = table("purse", {
  columns: { id: t.u32, gold: t.i32 },
  key: "id",
  public: true,
});
export const sent = table("sent", {
  columns: { n: t.u32, dest: t.string, fate: t.string, why: t.string },
  key: "n",
  public: true,
});
export const got = table("got", {
  columns: { id: t.u64, source: t.string, n: t.u32, time: t.timestamp },
  key: "id",
  auto: "id",
  public: true,
});
export const notes = table("note", {
  columns: { id: t.u64, text: t.string },
  key: "id",
  auto: "id",
  public: true,
});

function add(id: number, gold: number) {
  purses.upsert({ id, gold: (purses.get(id)?.gold ?? 0) + gold });
}

export const give = reducer({
  args: { id: t.u32, gold: t.i32 },
  run: (_tx, { id, gold }) => add(id, gold),
});
export const write = reducer({
  args: { text: t.string },
  run(_tx, it) {
    notes.insert(it);
  },
});
export const work = reducer({
  args: { turns: t.u32 },
  budgetUs: 10_000,
  run(_tx, { turns }) {
    let sum = 0;
    for (let it = 0; it < turns; it++) sum ^= it;
    add(9, sum & 0);
  },
});

// Each message carries one gold from purse 0 of its sender to purse 0 of its receiver.
const coin = t.struct({ n: t.u32, bad: t.bool });
export const arrive = onMessage(coin, (tx, { n, bad }) => {
  ensure(!bad, "a bad coin");
  add(0, 1);
  got.insert({ source: sender() ?? "", n, time: tx.time });
});
export const paid = onOutcome(coin, (_tx, { n }, outcome) => {
  const row = sent.get(n)!;
  ensure(!purses.get(7), "purse 7 makes outcomes fail");
  if (outcome.tag === "Refused") add(0, 1);
  sent.update({
    ...row,
    fate: row.fate + outcome.tag,
    why: outcome.tag === "Delivered" ? "" : outcome.value,
  });
});
const ferry = message("arrive", coin, paid);
export const pay = reducer({
  args: { to: t.string, bad: t.bool },
  returns: t.u32,
  run(_tx, { to, bad }) {
    const n = Number(sent.count()) + 1;
    add(0, -1);
    sent.insert({ n, dest: to, fate: "", why: "" });
    ferry(to, { n, bad });
    return n;
  },
});

export const charged = onResponse(t.u32, (_tx, n, outcome) => {
  const row = sent.get(n)!;
  sent.update({
    ...row,
    fate: row.fate + outcome.tag,
    why: outcome.tag === "Delivered" ? "" : outcome.value,
  });
});
export const charge = reducer({
  args: { url: t.string },
  returns: t.u32,
  run(_tx, { url }) {
    const n = Number(sent.count()) + 1;
    sent.insert({ n, dest: url, fate: "", why: "" });
    http(
      { url, body: `${n}`, secretHeaders: { authorization: { prefix: "", secret: "key" } } },
      charged,
      n,
    );
    return n;
  },
});
