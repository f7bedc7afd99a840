//! Crossing to another region with all that one carries.
//!
//! The belongings leave this world in the transaction that sends them, so they are never in two places.
//! Until the outcome is in, they are in the outbox, which is as durable as any table.

#![allow(missing_docs)]

use lanternfall::*;
use reprise_module::Outcome;
use reprise_module::prelude::*;

/// The most lanterns that a traveller carries, which keeps a crossing within its budget. The rest stay.
pub const MAX_LUGGAGE: usize = 50;

/// The message. A field that is added later must be an `Option`, until every region has it.
#[derive(Data, Clone, Debug, PartialEq)]
pub struct Traveller {
    pub owner: Identity,
    pub name: String,
    pub gold: u64,
    pub lanterns: Vec<Lantern>,
}

#[derive(Data, Clone, Debug, PartialEq)]
pub struct Lantern {
    pub brightness: u32,
    pub engraving: String,
}

/// Tells a client that its belongings are here, so that it can enter.
#[event(visible = "owner = :caller")]
#[derive(Debug, PartialEq)]
pub struct Landing {
    pub owner: Identity,
    /// Why the ferry came back, if it did.
    pub refusal: Option<String>,
}

/// A traveller who may or may not have arrived. Giving the belongings back could double them, so
/// support staff decide.
#[table]
#[derive(Debug, PartialEq)]
pub struct Castaway {
    #[key]
    #[auto]
    pub id: u64,
    pub traveller: Traveller,
    pub reason: String,
}

/// Takes the caller off the map, and sends their gold and lanterns to another region.
#[reducer]
pub fn cross(tx: &mut Tx, region: String) -> Result {
    let routes = tx.read_setting("routes").unwrap_or_default();
    ensure!(
        routes.split(',').any(|it| it == region),
        "no ferry goes there"
    );
    let owner = tx.caller();
    let player = tx
        .player()
        .by_identity()
        .get(owner)
        .ok_or("no such player")?;
    players::leave(tx);

    let mut purse = Purse::of(tx, owner);
    let gold = std::mem::take(&mut purse.gold);
    tx.purse().update(&purse)?;
    let mut lanterns = Vec::new();
    for Item {
        id,
        brightness,
        engraving,
        ..
    } in tx.item().by_owner().equal(owner).iter().take(MAX_LUGGAGE)
    {
        tx.item().delete(id);
        lanterns.push(Lantern {
            brightness,
            engraving,
        });
    }
    Ledger::record(tx, |ledger| {
        ledger.gold_burned += gold;
        ledger.items_burned += lanterns.len() as u64;
    })?;

    let name = tx.avatar().get(player.id).ok_or("no such player")?.name;
    tx.send_then(
        &region,
        "arrive",
        &Traveller {
            owner,
            name,
            gold,
            lanterns,
        },
        "crossed",
    )
}

/// Runs in the other region, once. If it fails, the sender is told that it was refused.
#[reducer(message)]
pub fn arrive(tx: &mut Tx, traveller: Traveller) -> Result {
    land(tx, traveller, None)
}

/// Runs in the region that was left.
#[reducer(outcome)]
pub fn crossed(tx: &mut Tx, traveller: Traveller, outcome: Outcome) -> Result {
    match outcome {
        Outcome::Delivered(()) => Ok(()),
        Outcome::Refused(reason) => land(tx, traveller, Some(reason)),
        Outcome::Unknown(reason) => Ok(tx
            .castaway()
            .insert(Castaway {
                id: 0,
                traveller,
                reason,
            })
            .map(drop)?),
    }
}

fn land(
    tx: &mut Tx,
    Traveller {
        owner,
        name,
        gold,
        lanterns,
    }: Traveller,
    refusal: Option<String>,
) -> Result {
    if tx.purse().get(owner).is_none() {
        players::register(tx, owner, name, 0)?;
    }
    crate::shop::mint(tx, owner, gold)?;

    // Each region numbers its own items.
    let count = lanterns.len() as u64;
    let last = Ledger::record(tx, |ledger| ledger.items_crafted += count)?.items_crafted;
    for (
        id,
        Lantern {
            brightness,
            engraving,
        },
    ) in (last + 1 - count..).zip(lanterns)
    {
        tx.item().insert(Item {
            id,
            owner,
            brightness,
            engraving,
        })?;
    }
    tx.emit(&Landing { owner, refusal });
    Ok(())
}
