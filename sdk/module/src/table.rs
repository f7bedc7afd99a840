//! Reading and writing one table by its primary key.

use std::marker::PhantomData;

use crate::writes::{self, Kind};
use crate::{Index, Key, Row, Rows, WriteError, host, key};

/// The table whose rows are `R`, as `tx.vein()` gives it. It borrows nothing, so a reducer may use
/// any number of tables at once.
pub struct Table<R>(PhantomData<R>);

impl<R: Row> Table<R> {
    pub(crate) const HANDLE: Self = Self(PhantomData);

    /// The row with this primary key.
    pub fn get(&self, key: impl Key<R::Key>) -> Option<R> {
        self.by_key().get(key)
    }

    /// How many rows there are. This costs the same however many that is.
    pub fn count(&self) -> u64 {
        host::count(R::declaration())
    }

    /// Every row, in the order of the primary key.
    pub fn iter(&self) -> Rows<R> {
        self.by_key().iter()
    }

    /// The primary key as an index, to search by a prefix or a range of it.
    pub fn by_key(&self) -> Index<R, R::Key> {
        self.index(0)
    }

    /// Adds a row and hands it back, with its `#[auto]` column numbered if that was 0.
    pub fn insert(&self, mut row: R) -> Result<R, WriteError> {
        if let Some(number) = host::insert(R::declaration(), &host::packed(&row))? {
            row.set_number(number);
        }
        writes::note(R::declaration(), Kind::Insert, |out| row.pack_key(out));
        Ok(row)
    }

    /// Replaces the row that has the same primary key.
    pub fn update(&self, row: &R) -> Result<(), WriteError> {
        host::update(R::declaration(), &host::packed(row))?;
        writes::note(R::declaration(), Kind::Update, |out| row.pack_key(out));
        Ok(())
    }

    /// Replaces the row that has the same primary key, or else adds it.
    pub fn upsert(&self, row: &R) -> Result<(), WriteError> {
        host::upsert(R::declaration(), &host::packed(row))?;
        writes::note(R::declaration(), Kind::Update, |out| row.pack_key(out));
        Ok(())
    }

    /// Removes the row with this primary key, and says whether there was one.
    pub fn delete(&self, key: impl Key<R::Key>) -> bool {
        Self::delete_packed(&key::packed(key))
    }

    #[inline]
    pub(crate) fn delete_packed(key: &[u8]) -> bool {
        let was_there = host::delete(R::declaration(), key);
        if was_there {
            writes::note(R::declaration(), Kind::Delete, |out| {
                out.extend_from_slice(key)
            });
        }
        was_there
    }

    #[doc(hidden)]
    pub fn index<Columns>(&self, number: u32) -> Index<R, Columns> {
        Index::new(number)
    }
}
