//! The receipts of keyed requests.
//!
//! There may be millions, so they are rows in a store of their own, which gives them a hash, a
//! frozen view and an incremental snapshot for nothing.

use std::sync::{Arc, LazyLock};

use reprise_store::{Change, Direction, KeyRange, Store, Tables};
use reprise_types::{
    Answer, Blob, Data, Field, Identity, Index, IndexId, Reader, Schema, Table, TableId, TableKind,
    Timestamp, Type, Visibility, probe, wire,
};
use serde::{Deserialize, Serialize};

use crate::limits::{MAX_KEYED_RECEIPT_BYTES, MAX_TICK_EXPIRED_KEYS};

const RECEIPTS: TableId = TableId(0);
const BY_EXPIRY: IndexId = IndexId(1);

/// The caller, and their key in the only column type that is wide enough.
type Key = (Identity, Identity);

static SCHEMA: LazyLock<Arc<Schema>> = LazyLock::new(|| {
    let index = |name: &str, columns: &[u16], unique| Index {
        name: name.into(),
        columns: columns.into(),
        unique,
    };
    let table = Table {
        name: "keyed_receipt".into(),
        kind: TableKind::Rows,
        visibility: Visibility::Private,
        columns: vec![
            Field::new("caller", Type::Identity),
            Field::new("key", Type::Identity),
            Field::new("expires", Type::Timestamp),
            Field::new("receipt", Type::Bytes),
        ],
        indexes: vec![index("key", &[0, 1], true), index("expires", &[2], false)],
        auto_increment: None,
    };
    Arc::new(Schema {
        tables: vec![table],
        reducers: Vec::new(),
    })
});

#[derive(Serialize, Deserialize)]
pub(crate) struct KeyedReceipt {
    /// A hash of what was asked.
    pub(crate) action: u128,
    pub(crate) answer: Answer,
}

pub(crate) struct Keys {
    store: Store,
    /// No one watches these rows, so this is emptied after every commit.
    changes: Vec<Change>,
}

impl Keys {
    pub(crate) fn new() -> Self {
        Self::over(Store::new(Arc::clone(&SCHEMA)))
    }

    /// It fails if the tables are not ones that [`checkpoint`](Self::checkpoint) gave.
    pub(crate) fn restore(tables: Tables) -> Option<Self> {
        (*tables.schema() == *SCHEMA).then(|| Self::over(Store::holding(tables)))
    }

    fn over(store: Store) -> Self {
        let changes = Vec::new();
        Self { store, changes }
    }

    pub(crate) fn checkpoint(&mut self) -> Tables {
        self.store.checkpoint()
    }

    fn tables(&self) -> &Tables {
        self.store.tables()
    }

    pub(crate) fn hash(&self) -> u128 {
        self.tables().hash().0
    }

    pub(crate) fn is_full(&self) -> bool {
        self.tables().logical_bytes() >= MAX_KEYED_RECEIPT_BYTES
    }

    pub(crate) fn get(&self, caller: Identity, key: u128) -> Option<KeyedReceipt> {
        let key: Key = (caller, Identity(key));
        let row = self.tables().get(RECEIPTS, &key.to_packed())?;
        let (_, _, Blob(receipt)) = unpack::<(Key, Timestamp, Blob)>(row);
        Some(wire::decode(&receipt).expect("only `keep` writes receipts"))
    }

    /// Stores the receipt of a key that has none.
    pub(crate) fn keep(
        &mut self,
        caller: Identity,
        key: u128,
        expires: Timestamp,
        receipt: &KeyedReceipt,
    ) {
        let row = (caller, Identity(key), expires, Blob(wire::encode(receipt)));
        let inserted = self.store.insert(RECEIPTS, &row.to_packed());
        inserted.expect("the key is new, and answers are smaller than rows");
        self.commit();
    }

    pub(crate) fn next_expiry(&self) -> Option<Timestamp> {
        self.oldest().map(|(_, expires)| expires)
    }

    /// Drops a tick's share of the receipts whose time is up.
    pub(crate) fn expire(&mut self, now: Timestamp) {
        for _ in 0..MAX_TICK_EXPIRED_KEYS {
            let Some((key, _)) = self.oldest().filter(|&(_, expires)| expires <= now) else {
                break;
            };
            probe::reached("world: a keyed receipt expired");
            self.store.delete(RECEIPTS, &key.to_packed());
        }
        self.commit();
    }

    fn oldest(&self) -> Option<(Key, Timestamp)> {
        let all = KeyRange::all();
        let mut rows = (self.tables()).scan(RECEIPTS, BY_EXPIRY, &all, Direction::Forward);
        rows.next().map(unpack)
    }

    fn commit(&mut self) {
        self.store.commit(&mut self.changes);
        self.changes.clear();
    }
}

/// A row's leading columns.
fn unpack<T: Data>(row: &[u8]) -> T {
    T::unpack(&mut Reader::new(row)).expect("the store checked the row")
}
