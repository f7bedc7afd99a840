import {
  ensure,
  http,
  message,
  onMessage,
  onOutcome,
  onResponse,
  onWebhook,
  reducer,
  sender,
  setting,
  t,
  table,
  worldName,
} from "@reprise/module";

export const news = table("news", {
  columns: { id: t.u64, text: t.string },
  key: "id",
  auto: "id",
});

const tell = (text: string) => news.insert({ id: 0n, text });
const decode = (bytes: Uint8Array) => new TextDecoder().decode(bytes);
const gift = t.struct({ gold: t.u32, note: t.string });

export const receive = onMessage(gift, (_, { gold, note }) => {
  ensure(gold > 0, "that is no gift");
  tell(`${worldName()} has ${gold} from ${sender()}: ${note}`);
});

export const given = onOutcome(gift, (_, { gold }, outcome) => {
  tell(outcome.tag === "Delivered" ? `gave ${gold}` : `${outcome.tag}: ${outcome.value}`);
});

const sendGift = message("receive", gift, given);

export const give = reducer({
  args: { to: t.string, gold: t.u32 },
  run: (_, { to, gold }) => sendGift(to, { gold, note: "für dich" }),
});

export const charged = onResponse(t.u64, (_, order, outcome) => {
  tell(
    `${order}: ${outcome.tag === "Delivered" ? decode(outcome.value.payload.body) : outcome.tag}`,
  );
});

export const charge = reducer({
  run() {
    const url = setting("shop") ?? "";
    http({ url, body: "199", secretHeaders: { authorization: { secret: "key" } } }, charged, 7n);
    http({ url });
  },
});

export const refunded = onWebhook((_, { headers, body }) =>
  tell(`${headers[0]?.value} ${decode(body)}`),
);
