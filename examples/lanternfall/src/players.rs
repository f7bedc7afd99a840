//! Coming, going, walking, resting and talking.

use reprise_module::prelude::*;

use crate::map;
use crate::tables::*;

/// What a newcomer is given.
pub const STARTING_GOLD: u64 = 1000;
/// What a newcomer has, and the most that resting gives.
pub const MAX_STAMINA: u32 = 100;
/// What each rest gives back.
pub const STAMINA_PER_REST: u32 = 10;

const MAX_NAME_BYTES: usize = 32;
const MAX_CHAT_BYTES: usize = 200;

/// Puts the caller on the map, and returns their id. Only a newcomer's name is kept.
#[reducer]
pub fn enter(tx: &mut Tx, name: String, x: u32, y: u32) -> Result<u64> {
    ensure!((1..=MAX_NAME_BYTES).contains(&name.len()), "bad name");
    let chunk = map::tile(tx, x, y)?.chunk;
    let id = match player_id(tx) {
        Some(id) => id,
        None => {
            log::info!("{name} has come to Lanternfall, at {x}, {y}");
            register(tx, tx.caller(), name, STARTING_GOLD)?
        }
    };

    let arrival = tx.location().insert(Location { id, chunk, x, y });
    ensure!(arrival.is_ok(), "already here");

    let every = Rules::current(tx).rest_every;
    let (owner, due) = (tx.caller(), tx.time() + every);
    tx.rest().insert(Rest { owner, due, every })?;
    Ok(id)
}

/// Makes the rows of a player who is new to this world, and returns their id.
pub fn register(tx: &mut Tx, owner: Identity, name: String, gold: u64) -> Result<u64> {
    let ledger = Ledger::record(tx, |ledger| {
        ledger.players += 1;
        ledger.gold_minted += gold;
    })?;
    let id = ledger.players;

    tx.player().insert(Player::new(id, owner, String::new()))?;
    tx.avatar().insert(Avatar::new(id, name))?;
    tx.vitals().insert(Vitals {
        owner,
        stamina: MAX_STAMINA,
    })?;
    tx.purse().insert(Purse {
        owner,
        gold,
        ore: 0,
    })?;
    Ok(id)
}

/// Takes a player off the map. What they own waits for them, and their offers stand.
#[reducer(disconnect)]
pub fn leave(tx: &mut Tx) {
    if let Some(id) = player_id(tx) {
        tx.location().delete(id);
        tx.rest().delete(tx.caller());
    }
}

/// Walks to a tile nearby.
#[reducer(predict)]
pub fn move_to(tx: &mut Tx, x: u32, y: u32) -> Result {
    let here = whereabouts(tx)?;
    let step = map::distance((here.x, here.y), (x, y));
    ensure!(step <= Rules::current(tx).max_step, "too far");

    let (id, map::Tile { chunk, stamina }) = (here.id, map::tile(tx, x, y)?);
    tx.location().update(&Location { id, chunk, x, y })?;
    spend_stamina(tx, stamina)
}

/// Speaks to everyone who is watching the caller's chunk.
#[reducer(predict)]
pub fn say(tx: &mut Tx, text: String) -> Result {
    let here = whereabouts(tx)?;
    ensure!((1..=MAX_CHAT_BYTES).contains(&text.len()), "bad message");

    tx.emit(&Chat {
        chunk: here.chunk,
        speaker: here.id,
        text,
    });
    spend_stamina(tx, 1)
}

/// Gives some stamina back.
#[reducer(timer)]
pub fn recover(tx: &mut Tx, rest: Rest) -> Result {
    let mut vitals = tx.vitals().get(rest.owner).ok_or("no such player")?;
    vitals.stamina = MAX_STAMINA.min(vitals.stamina + STAMINA_PER_REST);
    Ok(tx.vitals().update(&vitals)?)
}

/// Where the caller stands. Every action starts with this.
pub(crate) fn whereabouts(tx: &Tx) -> Result<Location> {
    let location = player_id(tx).and_then(|id| tx.location().get(id));
    Ok(location.ok_or("not in the world")?)
}

/// Every action ends with this, which bounds how fast anyone can act.
pub(crate) fn spend_stamina(tx: &mut Tx, cost: u32) -> Result {
    let mut vitals = tx.vitals().get(tx.caller()).ok_or("no such player")?;
    vitals.stamina = vitals.stamina.checked_sub(cost).ok_or("too tired")?;
    Ok(tx.vitals().update(&vitals)?)
}

fn player_id(tx: &Tx) -> Option<u64> {
    Some(tx.player().by_identity().get(tx.caller())?.id)
}
