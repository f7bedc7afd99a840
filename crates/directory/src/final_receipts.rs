//! What the latest deleted worlds had taken of their senders' messages. The directory keeps that without reading it.

use reprise_store::{Store, Tables};
use reprise_types::input::Invocation;
use reprise_types::{Blob, Data, Position, WorldId};

use super::limits::MAX_FINAL_RECEIPTS;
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
    let first = |direction| {
        let all = KeyRange::all();
        let mut rows = tables.scan(FINAL_RECEIPTS, BY_AGE, &all, direction);
        rows.next().map(unpack::<FinalReceipts>)
    };
    let number = first(Direction::Backward).map_or(0, |it| it.number + 1);
    let is_full = tables.len(FINAL_RECEIPTS) >= MAX_FINAL_RECEIPTS;
    if let Some(oldest) = first(Direction::Forward).filter(|_| is_full) {
        store.delete(FINAL_RECEIPTS, &key(&oldest.world.0));
    }
    let row = FinalReceipts {
        world,
        number,
        receipts,
    };
    store.upsert(FINAL_RECEIPTS, &row.to_packed())?;
    Ok(())
}
