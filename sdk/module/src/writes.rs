//! The rows that are written while a scan of their table is open, so that the scan can tell when
//! those which it has fetched ahead are out of date.

use std::cell::{Cell, RefCell};

use crate::declarations::TableDeclaration;

thread_local! {
    /// How many [`Watch`]es there are, and a bit for each table that one has been of. Tables may
    /// share a bit.
    static WATCHED: Cell<(u32, u64)> = const { Cell::new((0, 0)) };
    /// Empty while there are none.
    static WRITES: RefCell<Vec<Write>> = const { RefCell::new(Vec::new()) };
    /// How many that is, for the sake of a scan that meets none.
    static COUNT: Cell<usize> = const { Cell::new(0) };
}

pub(crate) struct Write {
    table: u32,
    pub(crate) kind: Kind,
    /// The row's primary key.
    pub(crate) key: Vec<u8>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Insert,
    Update,
    Delete,
}

/// Has a table's writes noted for as long as it lives.
pub(crate) struct Watch {
    table: u32,
    seen: usize,
}

fn bit(table: u32) -> u64 {
    1 << (table % u64::BITS)
}

/// Notes a write that has succeeded, if a scan may want to know.
#[inline]
pub(crate) fn note(table: &TableDeclaration, kind: Kind, pack_key: impl FnOnce(&mut Vec<u8>)) {
    if WATCHED.get().1 & bit(table.id()) != 0 {
        let mut key = Vec::with_capacity(32);
        pack_key(&mut key);
        push(table.id(), kind, key);
    }
}

fn push(table: u32, kind: Kind, key: Vec<u8>) {
    WRITES.with_borrow_mut(|writes| writes.push(Write { table, kind, key }));
    COUNT.set(COUNT.get() + 1);
}

impl Watch {
    pub(crate) fn new(table: &TableDeclaration) -> Self {
        let (table, seen) = (table.id(), COUNT.get());
        let (count, tables) = WATCHED.get();
        WATCHED.set((count + 1, tables | bit(table)));
        Self { table, seen }
    }

    #[inline]
    pub(crate) fn has_news(&self) -> bool {
        self.seen != COUNT.get()
    }

    /// Shows each write to its table since it was last asked.
    pub(crate) fn catch_up(&mut self, show: impl FnMut(&Write)) {
        WRITES.with_borrow_mut(|writes| {
            let news = writes[self.seen..].iter();
            news.filter(|it| it.table == self.table).for_each(show);
            // A lone scan through a large table must not keep a key for each row.
            if WATCHED.get().0 == 1 {
                writes.clear();
                COUNT.set(0);
            }
            self.seen = writes.len();
        });
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        let (count, tables) = WATCHED.get();
        WATCHED.set((count - 1, if count > 1 { tables } else { 0 }));
        if count == 1 && COUNT.replace(0) > 0 {
            WRITES.with_borrow_mut(Vec::clear);
        }
    }
}
