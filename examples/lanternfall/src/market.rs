//! Selling lanterns.
//!
//! An item on offer leaves its seller's pack and lives in the offer's row. That row is also the
//! timer that expires it, so whichever of a sale, a withdrawal and the expiry comes first leaves
//! nothing for the others to find.

use reprise_module::prelude::*;

use crate::crafting::stow;
use crate::players::{spend_stamina, whereabouts};
use crate::tables::*;

/// The offers that one player may have open.
pub const MAX_OFFERS: usize = 8;
/// The most that can be asked.
pub const MAX_PRICE: u64 = 1_000_000;
/// The gold that each sale burns.
pub const FEE: u64 = 1;

/// Puts one of the caller's items up for sale, and returns the offer's id.
#[reducer]
pub fn offer(tx: &mut Tx, item: u64, price: u64) -> Result<u64> {
    let (here, seller) = (whereabouts(tx)?, tx.caller());
    ensure!((FEE..=MAX_PRICE).contains(&price), "bad price");
    let item = tx.item().get(item).filter(|item| item.owner == seller);
    let item = item.ok_or("not your item")?;
    let open = tx.offer().by_seller().equal(seller).iter().count();
    ensure!(open < MAX_OFFERS, "too many offers");

    tx.item().delete(item.id);
    let offer = tx.offer().insert(Offer {
        id: 0,
        seller,
        item: item.id,
        brightness: item.brightness,
        engraving: item.engraving,
        price,
        expires: tx.time() + Rules::current(tx).offer_lifetime,
    })?;
    tx.listing().insert(Listing {
        id: offer.id,
        chunk: here.chunk,
        brightness: offer.brightness,
        price,
    })?;

    spend_stamina(tx, 1)?;
    Ok(offer.id)
}

/// Makes an offer under the caller's name.
#[reducer]
pub fn open_stall(tx: &mut Tx, item: u64, price: u64) -> Result<u64> {
    let (id, here) = (offer(tx, item, price)?, whereabouts(tx)?);
    let seller = tx.avatar().get(here.id).ok_or("no such player")?.name;
    log::info!("{seller} asks {price} gold for lantern {item}");
    tx.stall().insert(Stall {
        id,
        chunk: here.chunk,
        seller,
        closes: tx.time() + Rules::current(tx).offer_lifetime,
    })?;
    Ok(id)
}

/// A timer's row is deleted as it fires, which is all that a stall needs.
#[reducer(timer)]
pub fn close_stall(_tx: &mut Tx, stall: Stall) {
    drop(stall);
}

/// Accepts an offer only at the price that the buyer was shown.
#[reducer]
pub fn buy(tx: &mut Tx, offer: u64, price: u64) -> Result<u64> {
    let asked = tx.offer().get(offer).ok_or("no such offer")?.price;
    ensure!(asked == price, "the price has changed");
    accept(tx, offer)
}

/// Buys what is on offer, and returns the item's id.
#[reducer]
pub fn accept(tx: &mut Tx, offer: u64) -> Result<u64> {
    whereabouts(tx)?;
    let offer = tx.offer().get(offer).ok_or("no such offer")?;
    ensure!(offer.seller != tx.caller(), "your own offer");
    // The buyer sees only the listing, and an administrator may have changed either row.
    let listed = tx.listing().get(offer.id).map(|it| it.price);
    ensure!(listed == Some(offer.price), "the price has changed");

    let (mut buyer, mut seller) = (Purse::of(tx, tx.caller()), Purse::of(tx, offer.seller));
    ensure!(buyer.gold >= offer.price, "not enough gold");
    buyer.gold -= offer.price;
    seller.gold += offer.price - FEE;
    tx.purse().update(&buyer)?;
    tx.purse().update(&seller)?;
    Ledger::record(tx, |ledger| ledger.gold_burned += FEE)?;

    spend_stamina(tx, 1)?;
    close(tx, offer, buyer.owner)
}

/// Withdraws one of the caller's offers, and returns the item's id.
#[reducer]
pub fn cancel(tx: &mut Tx, offer: u64) -> Result<u64> {
    whereabouts(tx)?;
    let offer = tx.offer().get(offer).ok_or("no such offer")?;
    ensure!(offer.seller == tx.caller(), "not your offer");

    spend_stamina(tx, 1)?;
    close(tx, offer, tx.caller())
}

/// Gives an unsold item back.
#[reducer(timer)]
pub fn expire(tx: &mut Tx, offer: Offer) -> Result {
    let seller = offer.seller;
    close(tx, offer, seller).map(drop)
}

/// Ends an offer by giving its item to `owner`, and returns the item's id.
fn close(tx: &mut Tx, offer: Offer, owner: Identity) -> Result<u64> {
    tx.offer().delete(offer.id);
    tx.listing().delete(offer.id);

    let item = Item {
        id: offer.item,
        owner,
        brightness: offer.brightness,
        engraving: offer.engraving,
    };
    stow(tx, item)?;
    Ok(offer.item)
}
