// Selling gold for money.
//
// The world asks a payment service to charge the player. The service says that it has either in its
// answer or later by a webhook, and perhaps in both, so the gold is tied to the purchase's row.

import {
  ensure,
  fail,
  http,
  type Identity,
  onResponse,
  onWebhook,
  reducer,
  setting,
  t,
  table,
  worldName,
} from "@reprise/module";
import { purseOf, purses, record } from "../../../lanternfall/typescript/src/index.js";

const GOLD_PER_PURCHASE = 500n;
const PRICE_CENTS = 199;

/**
 * A purchase that has been neither paid nor declined. Its id is the position of its transaction.
 * Unlike an `auto` number, a restore never gives that out again.
 */
export const purchases = table("purchase", {
  columns: { id: t.u64, buyer: t.identity },
  key: "id",
  unique: { buyer: "buyer" },
  visible: "buyer = :caller",
});

/** After any other outcome the player may have been charged, so the purchase waits for the webhook. */
export const charged = onResponse(t.u64, (_tx, id, outcome) => {
  const status = outcome.tag === "Delivered" ? outcome.value.status : 0;
  if (status === 200) close(id, true);
  if (outcome.tag === "Refused" || (status >= 400 && status <= 404)) close(id, false);
});

/** `card` is the token that the service's own form gave to the client. */
export const buy_gold = reducer({
  args: { card: t.string },
  returns: t.u64,
  run({ position: id, caller: buyer }, { card }) {
    const url = setting("shop_url") ?? fail("the shop is closed");
    ensure(purses.get(buyer), "no such player");
    ensure(card.length <= 200, "bad card");
    ensure(!purchases.by.buyer.get(buyer), "your last purchase is still open");
    purchases.insert({ id, buyer });

    const charge = { region: worldName(), purchase: Number(id), card, cents: PRICE_CENTS };
    const call = {
      url,
      headers: { "content-type": "application/json" },
      secretHeaders: { authorization: { prefix: "Bearer ", secret: "shop_key" } },
      body: JSON.stringify(charge),
    };
    http(call, charged, id);
    return id;
  },
});

/** The node has checked the service's signature. */
export const payment = onWebhook((_tx, { body }) => {
  const event: { region: string; purchase: number; paid: unknown } = JSON.parse(
    new TextDecoder().decode(body),
  );
  ensure(event.region === worldName(), "that is another region's purchase");
  ensure(Number.isSafeInteger(event.purchase), "no purchase is named");
  close(BigInt(event.purchase), event.paid === true);
});

function close(id: bigint, isPaid: boolean): void {
  const purchase = purchases.get(id);
  purchases.delete(id);
  if (purchase && isPaid) mint(purchase.buyer, GOLD_PER_PURCHASE);
}

export function mint(owner: Identity, gold: bigint): void {
  const purse = purseOf(owner);
  purses.update({ ...purse, gold: purse.gold + gold });
  record((totals) => (totals.gold_minted += gold));
}
