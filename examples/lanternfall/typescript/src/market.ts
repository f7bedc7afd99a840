// Selling lanterns.
//
// An item on offer leaves its seller's pack and lives in the offer's row. That row is also the timer
// that expires it, so whichever of a sale, a withdrawal and the expiry comes first leaves nothing for
// the others to find.

import { ensure, fail, type Identity, type Infer, reducer, t, timer } from "@reprise/module";
import { stow } from "./crafting.js";
import { spendStamina, whereabouts } from "./players.js";
import {
  avatars,
  currentRules,
  items,
  listings,
  offers,
  purseOf,
  purses,
  record,
  stalls,
} from "./tables.js";

/** The offers that one player may have open. */
const MAX_OFFERS = 8;
const MAX_PRICE = 1_000_000n;
/** The gold that each sale burns. */
const FEE = 1n;

/** Puts one of the caller's items up for sale, and returns the offer's id. */
export const offer = reducer({
  args: { item: t.u64, price: t.u64 },
  returns: t.u64,
  run(tx, { item, price }) {
    const here = whereabouts(tx);
    const seller = tx.caller;
    ensure(FEE <= price && price <= MAX_PRICE, "bad price");
    const lantern = items.get(item);
    ensure(lantern?.owner === seller, "not your item");
    ensure(offers.by.seller.equal(seller).count() < MAX_OFFERS, "too many offers");

    items.delete(item);
    const { brightness, engraving } = lantern;
    const expires = tx.time + currentRules().offer_lifetime;
    const { id } = offers.insert({ seller, item, brightness, engraving, price, expires });
    listings.insert({ id, chunk: here.chunk, brightness, price });

    spendStamina(tx, 1);
    return id;
  },
});

/** Makes an offer under the caller's name. */
export const open_stall = reducer({
  args: { item: t.u64, price: t.u64 },
  returns: t.u64,
  run(tx, { item, price }) {
    const [id, here] = [offer.run(tx, { item, price }), whereabouts(tx)];
    const seller = avatars.get(here.id)?.name ?? fail("no such player");
    console.log(`${seller} asks ${price} gold for lantern ${item}`);
    stalls.insert({
      id,
      chunk: here.chunk,
      seller,
      closes: tx.time + currentRules().offer_lifetime,
    });
    return id;
  },
});

/** A timer's row is deleted as it fires, which is all that a stall needs. */
export const close_stall = timer(stalls, () => {});

/** Accepts an offer only at the price that the buyer was shown. */
export const buy = reducer({
  args: { offer: t.u64, price: t.u64 },
  returns: t.u64,
  run(tx, args) {
    const { price } = offers.get(args.offer) ?? fail("no such offer");
    ensure(price === args.price, "the price has changed");
    return accept.run(tx, args);
  },
});

/** Buys what is on offer, and returns the item's id. */
export const accept = reducer({
  args: { offer: t.u64 },
  returns: t.u64,
  run(tx, args) {
    whereabouts(tx);
    const offer = offers.get(args.offer) ?? fail("no such offer");
    ensure(offer.seller !== tx.caller, "your own offer");
    // The buyer sees only the listing, and an administrator may have changed either row.
    ensure(listings.get(offer.id)?.price === offer.price, "the price has changed");

    const buyer = purseOf(tx.caller);
    const seller = purseOf(offer.seller);
    ensure(buyer.gold >= offer.price, "not enough gold");
    buyer.gold -= offer.price;
    seller.gold += offer.price - FEE;
    purses.update(buyer);
    purses.update(seller);
    record((totals) => (totals.gold_burned += FEE));

    spendStamina(tx, 1);
    return close(offer, tx.caller);
  },
});

/** Withdraws one of the caller's offers, and returns the item's id. */
export const cancel = reducer({
  args: { offer: t.u64 },
  returns: t.u64,
  run(tx, args) {
    whereabouts(tx);
    const offer = offers.get(args.offer) ?? fail("no such offer");
    ensure(offer.seller === tx.caller, "not your offer");

    spendStamina(tx, 1);
    return close(offer, tx.caller);
  },
});

/** Gives an unsold item back. */
export const expire = timer(offers, (_tx, offer) => close(offer, offer.seller));

/** Ends an offer by giving its item to `owner`, and returns the item's id. */
function close(offer: Infer<typeof offers>, owner: Identity): bigint {
  offers.delete(offer.id);
  listings.delete(offer.id);
  stow({ id: offer.item, owner, brightness: offer.brightness, engraving: offer.engraving });
  return offer.item;
}
