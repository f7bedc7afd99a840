//! The final receipts that records have brought. They go by nonce, since another cluster has used the same ids.

use reprise_store::{Direction, KeyRange, Store, Tables, WriteError};
use reprise_types::{Data, WorldId};

use super::KeptReceipts;
use crate::limits::ALL_KEPT_RECEIPTS_BYTES;
use crate::schema::{BY_AGE, KEPT_RECEIPTS};
use crate::{get, key, unpack};

/// A row ends with a number that rises with each.
type Row = (KeptReceipts, u64);

/// All of them, the oldest first.
pub fn kept_receipts(tables: &Tables) -> impl Iterator<Item = KeptReceipts> {
    by_age(tables, Direction::Forward).map(|it| it.0)
}

/// Receipts that are found by id may be another life's. They begin with their own nonce, which their reader checks.
pub(super) fn of(tables: &Tables, id: WorldId, nonce: u64) -> Option<Vec<u8>> {
    let kept = get::<Row>(tables, KEPT_RECEIPTS, nonce).map(|it| it.0.receipts.0);
    kept.or_else(|| crate::final_receipts(tables, id))
}

pub(super) fn keep(store: &mut Store, all: Vec<KeptReceipts>) -> Result<(), WriteError> {
    let newest = by_age(store.tables(), Direction::Backward).next();
    for row in all.into_iter().zip(newest.map_or(0, |it| it.1 + 1)..) {
        store.upsert(KEPT_RECEIPTS, &row.to_packed())?;
    }
    while store.tables().table_bytes(KEPT_RECEIPTS) > ALL_KEPT_RECEIPTS_BYTES {
        let oldest = kept_receipts(store.tables()).next();
        let oldest = oldest.expect("a table with bytes has rows");
        store.delete(KEPT_RECEIPTS, &key(&oldest.life));
    }
    Ok(())
}

fn by_age(tables: &Tables, direction: Direction) -> impl Iterator<Item = Row> {
    (tables.scan(KEPT_RECEIPTS, BY_AGE, &KeyRange::prefix(&[]), direction)).map(unpack)
}
