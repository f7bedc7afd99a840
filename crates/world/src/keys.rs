//! The receipts of keyed requests.
//!
//! There may be millions, so they are rows in a store of their own, which gives them a hash, a
//! frozen view and an incremental snapshot for nothing.

mod administrators;
mod fingerprints;
mod retention;
mod steady_marks;

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use reprise_store::{Change, Direction, KeyRange, Store, Tables};
use reprise_types::input::RequestHashes;
use reprise_types::{
    Answer, Blob, Bytes, Data, Features, Field, Identity, Index, IndexId, Malformed, Outcome,
    Position, Reader, Schema, Signature, Table, TableId, TableKind, Timestamp, Type, Visibility,
    probe, wire,
};
use serde::{Deserialize, Serialize};

use self::administrators::Holders;
use self::retention::{Retained, is_current, retained_since};
use crate::limits::{MAX_KEPT_TYPE_BYTES, MAX_KEYED_RECEIPT_BYTES, MAX_TICK_EXPIRED_KEYS};
use crate::receipt_room::Ledger;

const RECEIPTS: TableId = TableId(0);
const BY_EXPIRY: IndexId = IndexId(1);
/// Comes before a receipt's date. An encoded [`Sent`] begins with an option's tag, and so never with this.
const DATE_TAG: u8 = 2;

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
    /// When its key was made, if the key said so.
    #[serde(skip)]
    pub(crate) date: Option<Timestamp>,
    /// It follows the rest, if the request was sent as JSON.
    #[serde(skip)]
    pub(crate) sent: Option<Sent>,
}

/// What lets a receipt outlast the module that its request was packed for.
#[derive(Serialize, Deserialize)]
pub(crate) struct Sent {
    /// A hash of what the caller sent.
    pub(crate) digest: Option<u128>,
    /// What a call was packed for.
    pub(crate) signature: Option<Signature>,
    /// The type of its result, encoded.
    pub(crate) returns: Option<Bytes>,
}

impl KeyedReceipt {
    /// One that answers no request, and only keeps some bytes for a receipt's lifetime.
    pub(crate) fn holding(bytes: &[u8]) -> Self {
        let (position, result) = (Position(0), Ok(Bytes::copy_from_slice(bytes)));
        Self {
            action: 0,
            answer: Answer::Ran(Outcome { position, result }),
            date: None,
            sent: None,
        }
    }

    /// One that is never stored, and only gives this request an answer.
    pub(crate) fn answering(request: RequestHashes, answer: Answer) -> Self {
        let sent = Sent {
            digest: request.digest,
            signature: request.signature,
            returns: None,
        };
        Self {
            action: request.packed.unwrap_or_default(),
            answer,
            date: None,
            sent: Some(sent),
        }
    }

    /// Whether this is a retry of its request. One value may be spelt in several ways.
    pub(crate) fn is_for(&self, request: RequestHashes) -> bool {
        let is_packed_alike = request.packed == Some(self.action);
        self.sent.as_ref().map_or(is_packed_alike, |sent| {
            sent.digest == request.digest
                || (is_packed_alike && sent.signature == request.signature)
        })
    }

    /// Whether its request was refused for not fitting the module, and so was never packed.
    pub(crate) fn is_misfit(&self) -> bool {
        self.action == 0 && self.sent.is_some()
    }

    /// What it keeps, if it was made by [`holding`](Self::holding).
    fn held(&self) -> Option<&Bytes> {
        match (self.action, &self.answer, &self.sent) {
            (0, Answer::Ran(it), None) if it.position == Position(0) => it.result.as_ref().ok(),
            _ => None,
        }
    }

    fn encode(&self) -> Vec<u8> {
        let mut bytes = wire::encode(self);
        self.date
            .iter()
            .for_each(|it| wire::write(&mut bytes, &(DATE_TAG, it)));
        self.sent.iter().for_each(|it| wire::write(&mut bytes, it));
        bytes
    }

    fn decode(mut bytes: &[u8]) -> Result<Self, Malformed> {
        let mut receipt: Self = wire::take(&mut bytes)?;
        if let [DATE_TAG, rest @ ..] = bytes {
            bytes = rest;
            receipt.date = Some(wire::take(&mut bytes)?);
        }
        if !bytes.is_empty() {
            receipt.sent = Some(wire::decode(bytes)?);
        }
        Ok(receipt)
    }

    /// Refuses what no world would have kept, since a restore's receipts are its caller's word.
    fn check(&self) -> Result<(), Malformed> {
        let returns = self.sent.as_ref().and_then(|it| it.returns.as_ref());
        match self.answer {
            Answer::Refused(_) => Err(Malformed("it settles nothing")),
            _ if returns.is_some_and(|it| it.len() > MAX_KEPT_TYPE_BYTES) => {
                Err(Malformed("its type is too long"))
            }
            _ => Ok(()),
        }
    }
}

pub(crate) struct Keys {
    store: Box<Store>,
    /// No one watches these rows, so this is emptied after every commit.
    changes: Vec<Change>,
    /// It counts only the receipts that are within their lifetime.
    ledger: Ledger,
    retained: Retained,
    holders: Holders,
    /// What the committed rows say, once it has been asked. Every tick asks, and a look would miss the cache.
    next_expiry: OnceCell<Option<Timestamp>>,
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
        let tables = store.freeze();
        let mut keys = Self {
            store: Box::new(store),
            changes: Vec::new(),
            ledger: Ledger::default(),
            retained: Retained::default(),
            holders: Holders::default(),
            next_expiry: OnceCell::new(),
        };
        tables.rows(RECEIPTS).for_each(|row| keys.count(row, 1));
        keys
    }

    pub(crate) fn checkpoint(&mut self) -> Tables {
        self.store.checkpoint()
    }

    pub(crate) fn flip_bit(&mut self, choice: u64) -> Option<String> {
        self.store.flip_bit(choice)
    }

    pub(crate) fn tables(&self) -> &Tables {
        self.store.tables()
    }

    pub(crate) fn hash(&self) -> u128 {
        self.tables().hash().0
    }

    pub(crate) fn is_full(&self) -> bool {
        self.tables().logical_bytes() >= MAX_KEYED_RECEIPT_BYTES
    }

    pub(crate) fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub(crate) fn take_changed_guests(&mut self) -> BTreeSet<Identity> {
        std::mem::take(&mut self.ledger.changed_guests)
    }

    pub(crate) fn get(&self, caller: Identity, key: u128) -> Option<KeyedReceipt> {
        let key: Key = (caller, Identity(key));
        let row = self.tables().get(RECEIPTS, &key.to_packed())?;
        let (_, _, Blob(receipt)) = unpack::<(Key, Timestamp, Blob)>(row);
        Some(KeyedReceipt::decode(&receipt).expect("only `keep` writes receipts"))
    }

    fn expiry_of(&self, caller: Identity, key: u128) -> Option<Timestamp> {
        let key: Key = (caller, Identity(key));
        let row = self.tables().get(RECEIPTS, &key.to_packed())?;
        Some(unpack::<(Key, Timestamp)>(row).1)
    }

    /// What a receipt that was made by [`KeyedReceipt::holding`] holds.
    pub(crate) fn bytes(&self, caller: Identity, key: u128) -> Option<Bytes> {
        self.get(caller, key)?.held().cloned()
    }

    pub(crate) fn has(&self, caller: Identity, key: u128) -> bool {
        let key: Key = (caller, Identity(key));
        self.tables().get(RECEIPTS, &key.to_packed()).is_some()
    }

    pub(crate) fn forget(&mut self, caller: Identity, key: u128) {
        let key: Key = (caller, Identity(key));
        self.store.delete(RECEIPTS, &key.to_packed());
        self.commit();
    }

    /// Stores a key's receipt.
    pub(crate) fn keep(
        &mut self,
        caller: Identity,
        key: u128,
        expires: Timestamp,
        receipt: &KeyedReceipt,
    ) {
        self.write(caller, key, expires, receipt);
        self.commit();
    }

    fn write(&mut self, caller: Identity, key: u128, expires: Timestamp, receipt: &KeyedReceipt) {
        let row = (caller, Identity(key), expires, Blob(receipt.encode()));
        let inserted = self.store.upsert(RECEIPTS, &row.to_packed());
        inserted.expect("answers are smaller than rows");
    }

    /// Every receipt, as [`put_back`](Self::put_back) takes them.
    pub(crate) fn rows(&self) -> impl Iterator<Item = &[u8]> {
        self.tables().rows(RECEIPTS)
    }

    /// Keeps another world's receipts for a whole lifetime from now: all of them, or none.
    /// `retains` has this world's features, if it retains receipts.
    pub(crate) fn put_back(
        &mut self,
        rows: &[Bytes],
        expires: Timestamp,
        most_bytes: u64,
        retains: Option<Features>,
    ) -> Result<(), String> {
        let mut pages = Vec::new();
        let result = rows.iter().try_for_each(|row| {
            let malformed = |problem| format!("a receipt is malformed: {problem}");
            let (key, expired, blob) =
                <(Key, Timestamp, Blob)>::from_packed(row).map_err(malformed)?;
            let receipt = KeyedReceipt::decode(&blob.0).map_err(malformed)?;
            receipt.check().map_err(malformed)?;
            let is_page = retains.is_some_and(|it| it.receipts_leave_fingerprints)
                && receipt.is_page(key.0, key.1.0);
            let expires = match retains {
                _ if is_page => Some(retained_since(expires)),
                Some(_) => self.inherit((key, expired), &receipt, expires),
                None => Some(expires),
            };
            pages.extend(is_page.then_some((key.1.0, blob.0.len())));
            // A world trusts what it holds for itself, and these are only the caller's word.
            if let Some(expires) = expires
                && (receipt.held().is_none() || is_page)
                && self.tables().get(RECEIPTS, &key.to_packed()).is_none()
            {
                let row = (key, expires, blob).to_packed();
                (self.store.insert(RECEIPTS, &row)).map_err(|it| it.to_string())?;
            }
            match self.tables().logical_bytes() <= most_bytes {
                true => Ok(()),
                false => Err("its receipts take more room than its quota allows".to_owned()),
            }
        });
        let result = result.and_then(|()| self.check_pages(&pages));
        match result {
            Ok(()) => self.commit(),
            Err(_) => self.store.rollback(),
        }
        result
    }

    pub(crate) fn next_expiry(&self) -> Option<Timestamp> {
        debug_assert!(self.store.pending().is_empty());
        *(self.next_expiry).get_or_init(|| self.oldest().map(|(_, expires)| expires))
    }

    /// Whether a tick would leave every row as it is.
    pub(crate) fn is_quiet_through(&self, cutoff: Timestamp) -> bool {
        self.retained_bytes() == 0 && self.next_expiry().is_none_or(|it| it > cutoff)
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
        rows.next()
            .map(unpack)
            .filter(|&(_, expires)| is_current(expires))
    }

    fn commit(&mut self) {
        self.next_expiry.take();
        self.store.commit(&mut self.changes);
        let mut changes = std::mem::take(&mut self.changes);
        for Change { before, after, .. } in changes.drain(..) {
            before.inspect(|row| self.count(row, -1));
            after.inspect(|row| self.count(row, 1));
        }
        self.changes = changes;
    }

    fn count(&mut self, row: &[u8], sign: i64) {
        let ((caller, key), expires) = unpack::<(Key, Timestamp)>(row);
        self.holders.set(caller, key.0, sign > 0);
        match is_current(expires) {
            true => self.ledger.count(caller, row.len(), sign),
            false => self.retained.count(row, sign),
        }
    }
}

/// A row's leading columns.
fn unpack<T: Data>(row: &[u8]) -> T {
    T::unpack(&mut Reader::new(row)).expect("the store checked the row")
}

#[cfg(test)]
mod tests {
    use reprise_types::Revision;

    use super::*;
    use crate::receipt_room::RoomFor;

    /// Gives the caller the largest receipts until they are refused, and says how many that was.
    fn hoard(keys: &mut Keys, caller: Identity) -> u128 {
        let (position, result) = (Position(1), Ok(vec![0; 64 << 10].into()));
        let (action, answer) = (0, Answer::Ran(Outcome { position, result }));
        let sent = None;
        let (receipt, mut count) = (
            KeyedReceipt {
                action,
                answer,
                date: None,
                sent,
            },
            0,
        );
        let room = |keys: &Keys| (keys.ledger).room_for(caller, (Some(0), 0), Revision(3));
        while room(keys) == RoomFor::AnyResult && count < 10_000 {
            keys.keep(caller, count, Timestamp(0), &receipt);
            count += 1;
        }
        count
    }

    #[test]
    fn hundreds_of_hoarders_leave_room_for_a_newcomer_and_for_a_token() {
        let mut keys = Keys::new();

        let counts = Vec::from_iter((0..500).map(|it| hoard(&mut keys, Identity::guest(it))));

        assert_eq!((counts[0], counts[499]), (121, 1));
        assert_eq!(hoard(&mut keys, Identity::administrator(1)), 1024);
    }

    /// Each sends a key, and the nodes have memory to spare. The 18 million receipts are only counted.
    #[test]
    fn five_thousand_guests_can_make_six_calls_a_second_for_a_receipts_lifetime() {
        let (position, result) = (Position(1 << 50), Ok(Bytes::new()));
        let receipt = KeyedReceipt {
            action: u128::MAX,
            answer: Answer::Ran(Outcome { position, result }),
            date: None,
            sent: Some(Sent {
                digest: Some(u128::MAX),
                signature: None,
                returns: Some(wire::encode(&Type::UNIT).into()),
            }),
        };
        let mut keys = Keys::new();
        keys.keep(Identity::OWNER, 0, Timestamp(0), &receipt);
        let row_bytes = keys.tables().logical_bytes() as usize + size_of::<Signature>();
        let (ledger, limits) = (&mut keys.ledger, (Some(32 << 30), u64::MAX));

        for count in 0..5_000 * 6 * 600 {
            let guest = Identity::guest(count % 5_000);
            let room = ledger.room_for(guest, limits, Revision::NEWEST);
            assert_eq!(room, RoomFor::AnyResult, "after {count} calls");
            ledger.count(guest, row_bytes, 1);
        }

        let without_loan = |caller| ledger.room_for(caller, (limits.0, 0), Revision::NEWEST);
        assert_eq!(without_loan(Identity::guest(0)), RoomFor::Nothing);
        assert_eq!(without_loan(Identity::account(1)), RoomFor::AnyResult);
    }
}
