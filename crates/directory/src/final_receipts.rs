//! What the latest deleted worlds had taken of their senders' messages. The directory keeps that without reading it.

use reprise_store::{Store, Tables};
use reprise_types::input::Invocation;
use reprise_types::{Blob, Data, Position, WorldId};

use super::limits::{
    ALL_LARGE_FINAL_RECEIPTS_BYTES, BLANK_FINAL_RECEIPTS_BYTES, MAX_FINAL_RECEIPTS,
    SMALL_FINAL_RECEIPTS_BYTES,
};
use super::rules::Refusal;
use super::schema::{BY_AGE, FINAL_RECEIPTS, Rule};
use super::{Direction, FinalReceipts, KeyRange, calls, get, key, unpack};

/// Those of a deleted world, if it left any and they are still kept.
pub fn final_receipts(tables: &Tables, world: WorldId) -> Option<Vec<u8>> {
    get::<FinalReceipts>(tables, FINAL_RECEIPTS, world.0).map(|it| it.receipts.0)
}

/// [Deletes a world](calls::delete_world), and keeps its final receipts if there are any.
pub fn delete_world_with(world: WorldId, last: Position, receipts: Option<&[u8]>) -> Invocation {
    match receipts {
        Some(it) => Rule::DeleteWorldWith.call(&((world, last.0), Blob(it.to_vec()))),
        None => calls::delete_world(world, last),
    }
}

/// Whether a repeat of this call changes nothing and gets the same answer, so that it needs no keyed receipt.
pub fn is_safe_to_repeat(call: &Invocation) -> bool {
    call.reducer == Rule::DeleteWorldWith.call(&()).reducer
}

/// Comes before the world's row goes, so that a repeat adds nothing.
pub(super) fn keep(store: &mut Store, world: WorldId, receipts: Blob) -> Result<(), Refusal> {
    let tables = store.tables();
    if super::world(tables, world).is_none() {
        return Ok(());
    }
    let number = by_age(tables, Direction::Backward)
        .next()
        .map_or(0, |it| it.number + 1);
    let is_full = tables.len(FINAL_RECEIPTS) >= MAX_FINAL_RECEIPTS;
    if let Some(dropped) = is_full.then(|| least_needed(tables)).flatten() {
        store.delete(FINAL_RECEIPTS, &key(&dropped.world.0));
    }
    let row = FinalReceipts {
        world,
        number,
        receipts,
    };
    store.upsert(FINAL_RECEIPTS, &row.to_packed())?;
    if is_large(&row) {
        drop_oldest_large(store);
    }
    Ok(())
}

fn is_large(row: &FinalReceipts) -> bool {
    row.receipts.0.len() > SMALL_FINAL_RECEIPTS_BYTES
}

/// Large ones have a room of their own, so that their bytes push out no small one.
fn drop_oldest_large(store: &mut Store) {
    let mut bytes = 0;
    let excess = by_age(store.tables(), Direction::Backward)
        .filter(is_large)
        .skip_while(|it| {
            bytes += it.receipts.0.len();
            bytes <= ALL_LARGE_FINAL_RECEIPTS_BYTES
        });
    for world in Vec::from_iter(excess.map(|it| it.world)) {
        store.delete(FINAL_RECEIPTS, &key(&world.0));
    }
}

/// Most matches take no message, and must not push out a world that did. But a first message may be on its way to
/// any world, so the newer half is always kept.
fn least_needed(tables: &Tables) -> Option<FinalReceipts> {
    let older = || by_age(tables, Direction::Forward).take(MAX_FINAL_RECEIPTS as usize / 2);
    let blank = older().find(|it| it.receipts.0.len() <= BLANK_FINAL_RECEIPTS_BYTES);
    blank.or_else(|| older().next())
}

fn by_age(tables: &Tables, direction: Direction) -> impl Iterator<Item = FinalReceipts> {
    tables
        .scan(FINAL_RECEIPTS, BY_AGE, &KeyRange::all(), direction)
        .map(unpack)
}
