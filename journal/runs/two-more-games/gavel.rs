//! An auction house. A tenth of each sale goes to the seller's guild, and each sale scores on the season's ladder.

use reprise_module::prelude::*;

#[table(visible = "player = :caller")]
pub struct Purse {
    #[key]
    player: Identity,
    gold: u32,
}

#[table(public)]
pub struct Member {
    #[key]
    player: Identity,
    #[index]
    guild: u32,
}

#[table(
    public,
    index(cheapest(category, price)),
    index(ending(category, ends)),
    index(offers(item, price))
)]
pub struct Auction {
    #[key]
    id: u32,
    #[index]
    seller: Identity,
    item: u32,
    #[index]
    name: String,
    category: u32,
    level: u32,
    price: u32,
    leader: Option<Identity>,
    ends: u32,
}

#[table(visible = "bidder = :caller")]
pub struct Bid {
    #[key]
    #[index]
    auction: u32,
    #[key]
    #[index]
    bidder: Identity,
    amount: u32,
}

#[table(visible = "player = :caller")]
pub struct Wish {
    #[key]
    player: Identity,
    #[key]
    #[index]
    item: u32,
}

#[table(
    visible = "guild IN (SELECT guild FROM member WHERE player = :caller)",
    index(latest(guild, id))
)]
pub struct Ledger {
    #[key]
    id: u32,
    guild: u32,
    player: Identity,
    amount: u32,
}

#[table(public, index(ladder(season, points)))]
pub struct Standing {
    #[key]
    player: Identity,
    #[key]
    season: u32,
    guild: u32,
    points: u32,
}

#[table(public)]
pub struct Calendar {
    #[key]
    id: u8,
    season: u32,
}

#[reducer]
pub fn list(tx: &mut Tx, id: u32, item: u32, price: u32, ends: u32) -> Result {
    let metal = ["Iron", "Bronze", "Silver", "Oak", "Glass"][item as usize % 5];
    tx.auction().insert(Auction {
        id,
        seller: tx.caller(),
        item,
        name: format!("{metal} {item}"),
        category: item % 12,
        level: item % 61,
        price,
        leader: None,
        ends,
    })?;
    Ok(())
}

#[reducer]
pub fn raise(tx: &mut Tx, id: u32, amount: u32) -> Result {
    let mut auction = tx.auction().get(id).ok_or("it has ended")?;
    ensure!(amount > auction.price, "bid more");
    let bidder = tx.caller();
    if let Some(leader) = auction.leader {
        pay(tx, leader, auction.price)?;
    }
    let mut purse = tx.purse().get(bidder).ok_or("no purse")?;
    purse.gold = purse.gold.checked_sub(amount).ok_or("too poor")?;
    tx.purse().update(&purse)?;

    (auction.price, auction.leader) = (amount, Some(bidder));
    tx.auction().update(&auction)?;
    Ok(tx.bid().upsert(&Bid {
        auction: id,
        bidder,
        amount,
    })?)
}

/// Anyone may close an auction here, so that the model need not know the time.
#[reducer(budget_us = 5_000)]
pub fn close(tx: &mut Tx, id: u32, entry: u32) -> Result {
    let auction = tx.auction().get(id).ok_or("it has ended")?;
    tx.auction().delete(id);
    for bid in tx.bid().by_key().equal(id) {
        tx.bid().delete((id, bid.bidder));
    }
    if auction.leader.is_none() {
        return Ok(());
    }

    let (player, tithe) = (auction.seller, auction.price / 10);
    let guild = tx.member().get(player).ok_or("no guild")?.guild;
    pay(tx, player, auction.price - tithe)?;
    tx.ledger().insert(Ledger {
        id: entry,
        guild,
        player,
        amount: tithe,
    })?;

    let season = tx.calendar().get(0).ok_or("no season")?.season;
    let points = tx
        .standing()
        .get((player, season))
        .map_or(0, |it| it.points)
        + tithe;
    Ok(tx.standing().upsert(&Standing {
        player,
        season,
        guild,
        points,
    })?)
}

#[reducer(owner)]
pub fn begin_season(tx: &mut Tx, season: u32) -> Result {
    Ok(tx.calendar().upsert(&Calendar { id: 0, season })?)
}

fn pay(tx: &mut Tx, player: Identity, gold: u32) -> Result {
    let mut purse = tx.purse().get(player).ok_or("no purse")?;
    purse.gold += gold;
    Ok(tx.purse().update(&purse)?)
}
