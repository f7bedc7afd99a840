//! The common room for live queries, from which memory can be taken back.
//!
//! One who has been refused everywhere else may still have room here, for as long as some party's large
//! views hold more than the newcomer would. The largest such view is *recalled*, and its view actor told.
//! The newcomer does not wait for that, so the room is overfull for a moment. Small views are never recalled.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use reprise_actor::{Holding, Party, Room, ViewActorId};
use reprise_query::limits::MODEST_VIEW_BYTES;
use reprise_query::{Lease, Leased};
use reprise_types::WorldId;

use crate::limits::RECALLED_ONE_IN;

/// A view actor.
pub(super) type Home = (WorldId, ViewActorId);
/// A connection's view.
pub(super) type ViewId = (Home, u64);

/// Its clones are the same room.
#[derive(Clone)]
pub(super) struct CommonRoom {
    room: Room,
    book: Arc<Mutex<Book>>,
}

#[derive(Default)]
struct Book {
    parties: BTreeMap<Party, Held>,
    /// The parties that have large views, by what those hold. Guests come under `true`.
    hoards: BTreeSet<(bool, usize, Party)>,
    /// What has been recalled, and not yet given back.
    recalled_bytes: usize,
}

#[derive(Default)]
struct Held {
    views: BTreeMap<ViewId, View>,
    bytes: usize,
    /// The part of that which could be recalled.
    hoard_bytes: usize,
}

#[derive(Default)]
struct View {
    bytes: usize,
    is_recalled: Arc<AtomicBool>,
}

struct CommonLease {
    holding: Holding,
    view: ViewId,
    is_recalled: Arc<AtomicBool>,
    book: Arc<Mutex<Book>>,
}

impl CommonRoom {
    pub(super) fn new(size: usize) -> Self {
        let (room, book) = (Room::new(size), Arc::default());
        Self { room, book }
    }

    /// Within the party's share of what is free.
    pub(super) fn take(&self, party: Party, view: ViewId, bytes: usize) -> Option<Lease> {
        let (mut book, mut holding) = (lock(&self.book), self.room.open(party));
        (!book.is_recalled(party, view) && holding.try_resize(bytes))
            .then(|| self.lease(&mut book, holding, view))
    }

    /// Beyond that share, at the cost of one who holds more. If a view is recalled, `tell` gets its home.
    pub(super) fn take_back(
        &self,
        party: Party,
        view: ViewId,
        bytes: usize,
        tell: impl FnOnce(Home),
    ) -> Option<Lease> {
        let mut book = lock(&self.book);
        let hoarder = book.hoarder_for(party, bytes)?;
        let size = self.room.size();
        let lacking = (self.room.taken() + bytes).saturating_sub(size + book.recalled_bytes);
        if book.is_recalled(party, view) {
            return None;
        }
        if lacking > 0 {
            let views = book.parties[&hoarder].views.iter();
            let (freed, largest) = views.map(|(&id, it)| (it.hoard_bytes(), id)).max()?;
            // A view actor that is slow to give way must not let the room grow without bound.
            if freed < lacking || book.recalled_bytes >= size / RECALLED_ONE_IN {
                return None;
            }
            book.change(hoarder, largest, |it| it.is_recalled.store(true, Relaxed));
            tell(largest.0);
        }
        let mut holding = self.room.open(party);
        holding.resize(bytes);
        Some(self.lease(&mut book, holding, view))
    }

    fn lease(&self, book: &mut Book, holding: Holding, view: ViewId) -> Lease {
        let is_recalled = book.change(holding.party(), view, |it| {
            it.bytes += holding.bytes();
            it.is_recalled.clone()
        });
        Box::new(CommonLease {
            holding,
            view,
            is_recalled,
            book: self.book.clone(),
        })
    }

    #[cfg(test)]
    pub(super) fn taken(&self) -> usize {
        self.room.taken()
    }
}

impl Book {
    fn is_recalled(&self, party: Party, view: ViewId) -> bool {
        let view = self.parties.get(&party).and_then(|it| it.views.get(&view));
        view.is_some_and(|it| it.is_recalled.load(Relaxed))
    }

    /// The party whose large views hold most, if that is well over what the newcomer would hold. The
    /// margin keeps equals from displacing each other by turns. Only guests give way to a guest.
    fn hoarder_for(&self, newcomer: Party, more: usize) -> Option<Party> {
        let own = self.parties.get(&newcomer).map_or(0, |it| it.bytes) + more;
        let guests = self.hoards.last().filter(|it| it.0);
        let first_guests = (true, 0, newcomer);
        let accounts = self.hoards.range(..first_guests).next_back();
        let accounts = accounts.filter(|_| !newcomer.is_guests());
        let &(_, bytes, party) = guests.into_iter().chain(accounts).max_by_key(|it| it.1)?;
        (bytes > own + MODEST_VIEW_BYTES).then_some(party)
    }

    /// Changes a view, and keeps the totals right.
    fn change<T>(&mut self, party: Party, id: ViewId, change: impl FnOnce(&mut View) -> T) -> T {
        let held = self.parties.entry(party).or_default();
        (self.hoards).remove(&(party.is_guests(), held.hoard_bytes, party));
        let view = held.views.entry(id).or_default();
        held.bytes -= view.bytes;
        held.hoard_bytes -= view.hoard_bytes();
        self.recalled_bytes -= view.recalled_bytes();

        let result = change(view);

        held.bytes += view.bytes;
        held.hoard_bytes += view.hoard_bytes();
        self.recalled_bytes += view.recalled_bytes();
        if held.hoard_bytes > 0 && !party.is_administrator() {
            (self.hoards).insert((party.is_guests(), held.hoard_bytes, party));
        }
        if view.bytes == 0 {
            held.views.remove(&id);
        }
        if held.views.is_empty() {
            self.parties.remove(&party);
        }
        result
    }
}

impl View {
    fn recalled_bytes(&self) -> usize {
        self.bytes * usize::from(self.is_recalled.load(Relaxed))
    }

    fn hoard_bytes(&self) -> usize {
        match self.bytes > MODEST_VIEW_BYTES {
            true => self.bytes - self.recalled_bytes(),
            false => 0,
        }
    }
}

impl Leased for CommonLease {
    fn is_recalled(&self) -> bool {
        self.is_recalled.load(Relaxed)
    }
}

impl Drop for CommonLease {
    fn drop(&mut self) {
        let (mut book, holding) = (lock(&self.book), &mut self.holding);
        book.change(holding.party(), self.view, |it| it.bytes -= holding.bytes());
        holding.resize(0);
    }
}

fn lock(book: &Mutex<Book>) -> MutexGuard<'_, Book> {
    book.lock().unwrap_or_else(PoisonError::into_inner)
}
