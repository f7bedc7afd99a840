//! What the latest deleted worlds had taken of their senders' messages. The directory keeps that without reading it.
//!
//! Blank, small and large ones each have a room, and push out only their own kind. So a crowd of matches that took no
//! message costs no other world its receipts. A room is a range of numbers, which rise by each row's weight.

use std::ops::Bound;

use reprise_store::{Store, Tables};
use reprise_types::input::Invocation;
use reprise_types::{Blob, Data, Position, WorldId};

use super::limits::{
    ALL_LARGE_FINAL_RECEIPTS_BYTES, BLANK_FINAL_RECEIPTS_BYTES, FINAL_RECEIPTS_ROW_BYTES,
    LEAST_KEPT_FINAL_RECEIPTS, SMALL_FINAL_RECEIPTS_BYTES,
};
use super::rules::Refusal;
use super::schema::{BY_AGE, FINAL_RECEIPTS, Rule};
use super::{Direction, FinalReceipts, KeyRange, calls, get, key, unpack};

/// Those of a deleted world, if it left any and they are still kept.
pub fn final_receipts(tables: &Tables, world: WorldId) -> Option<Vec<u8>> {
    get::<FinalReceipts>(tables, FINAL_RECEIPTS, world.0).map(|it| it.receipts.0)
}

/// All that are kept of this cluster's own worlds.
pub fn own_final_receipts(tables: &Tables) -> impl Iterator<Item = FinalReceipts> {
    tables.rows(FINAL_RECEIPTS).map(unpack)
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
    [Rule::DeleteWorldWith, Rule::DeleteWorldLeaving]
        .iter()
        .any(|it| call.reducer == it.call(&()).reducer)
}

pub(super) fn keep(store: &mut Store, world: WorldId, receipts: Blob) -> Result<(), Refusal> {
    let tables = store.tables();
    let (room, weight) = Room::of(receipts.0.len() as u64);
    let newest = room.rows(tables, Direction::Backward).next();
    let number = newest.map_or(room.first, |it| {
        it.number + Room::of(it.receipts.0.len() as u64).1
    });
    let excess = (room.rows(tables, Direction::Forward))
        .take_while(|it| number + weight - it.number > room.capacity);
    for dropped in Vec::from_iter(excess.map(|it| it.world)) {
        store.delete(FINAL_RECEIPTS, &key(&dropped.0));
    }
    let row = FinalReceipts {
        world,
        number,
        receipts,
    };
    store.upsert(FINAL_RECEIPTS, &row.to_packed())?;
    Ok(())
}

/// No cluster deletes enough worlds to use up one room's numbers.
const NUMBERS_PER_ROOM: u64 = 1 << 62;

struct Room {
    /// The lowest of its numbers.
    first: u64,
    /// What its rows may weigh together.
    capacity: u64,
}

impl Room {
    /// The room for final receipts of this length, and their weight in it.
    fn of(bytes: u64) -> (Self, u64) {
        let (place, capacity, weight) = if bytes <= BLANK_FINAL_RECEIPTS_BYTES {
            (0, LEAST_KEPT_FINAL_RECEIPTS, 1)
        } else if bytes <= SMALL_FINAL_RECEIPTS_BYTES {
            let most = SMALL_FINAL_RECEIPTS_BYTES + FINAL_RECEIPTS_ROW_BYTES;
            let weight = bytes + FINAL_RECEIPTS_ROW_BYTES;
            (1, LEAST_KEPT_FINAL_RECEIPTS * most, weight)
        } else {
            (2, ALL_LARGE_FINAL_RECEIPTS_BYTES, bytes)
        };
        let first = place * NUMBERS_PER_ROOM;
        (Self { first, capacity }, weight)
    }

    /// Its rows by age.
    fn rows(&self, tables: &Tables, direction: Direction) -> impl Iterator<Item = FinalReceipts> {
        let [from, to] = [self.first, self.first + NUMBERS_PER_ROOM].map(|it| key(&it));
        let range = KeyRange::new(Bound::Included(&from), Bound::Excluded(&to));
        (tables.scan(FINAL_RECEIPTS, BY_AGE, &range, direction)).map(unpack)
    }
}
