//! Opening and closing a large view's feeds a slice in each lap, so that changes pass between them.
//!
//! Its feeds are *held early*, just as if someone else watched them, and nothing is kept of what they
//! yield. Once all are there the view is opened in one step like any other, which is then cheap. So its
//! client still sees one swap, at one position.

use std::collections::{BTreeMap, VecDeque};

use reprise_actor::{Effect, Permit, Reader, Ticket, Watch};
use reprise_query::{FeedId, Feeds, Watcher};
use reprise_types::Identity;

use super::Watches;
use crate::laps::work_of;
use crate::limits::{CLOSED_BYTES_PER_SLICE, LAP_ROWS};

#[derive(Default)]
pub(super) struct Slices {
    /// Each with how many closings came before it, and the place of its next query.
    opening: VecDeque<(u64, Watch, Permit, usize)>,
    pub(super) early: BTreeMap<Ticket, Early>,
    closing: VecDeque<(Ticket, Vec<FeedId>)>,
    /// How many of those have been finished.
    closed: u64,
}

pub(super) struct Early {
    pub(super) viewer: Identity,
    /// Each with the place of its query, and the work of opening it.
    holds: Vec<(FeedId, usize, usize)>,
}

impl Slices {
    pub(super) fn take(&mut self, ticket: Ticket) -> Option<Watch> {
        let place = self.tickets().position(|it| it == ticket)?;
        self.opening.remove(place).map(|(_, watch, ..)| watch)
    }

    pub(super) fn tickets(&self) -> impl Iterator<Item = Ticket> {
        self.opening.iter().map(|(_, watch, ..)| watch.ticket)
    }
}

impl Early {
    /// A feed that is given up on has to be opened again with the view, so that loading can say what is
    /// wrong with it. If that is too much for one step, this is the place of the query to leave out.
    pub(super) fn first_of_many_lost(&self, feeds: &Feeds) -> Option<usize> {
        let mut lost = self.holds.iter().filter(|it| !feeds.is_followed(it.0));
        let &(_, place, _) = lost.next()?;
        (lost.map(|&(.., work)| work).sum::<usize>() > LAP_ROWS).then_some(place)
    }

    /// Whether these holds are just what opening the view would give, so that they can be its own.
    pub(super) fn is_whole(&self, watch: &Watch, feeds: &Feeds) -> bool {
        let is_ordinary = |id| feeds.is_followed(id) && feeds.unindexed_comparisons(id) == 0;
        self.holds.len() == watch.queries.len() && self.holds.iter().all(|it| is_ordinary(it.0))
    }

    pub(super) fn into_feeds(self) -> Vec<FeedId> {
        self.holds.into_iter().map(|it| it.0).collect()
    }
}

pub(super) fn watcher_of(watch: &Watch) -> Watcher {
    Watcher {
        connection: watch.ticket.0,
        principal: watch.viewer,
    }
}

impl Watches {
    pub(crate) fn is_opening(&self) -> bool {
        !self.slices.opening.is_empty()
    }

    pub(crate) fn has_slices(&self) -> bool {
        self.is_opening() || !self.slices.closing.is_empty()
    }

    pub(super) fn open_in_slices(&mut self, watch: Watch, permit: Permit) {
        let after = self.slices.closed + self.slices.closing.len() as u64;
        self.slices.opening.push_back((after, watch, permit, 0));
    }

    /// A large view may need the memory of those that ended before it came, so it waits for them. If it
    /// waited for later ones too, a crowd could keep it out for ever.
    pub(crate) fn do_slice(&mut self, reader: &Reader<'_>) -> Option<Effect> {
        if let Some((ticket, feeds)) = self.slices.closing.pop_front() {
            match self.close_slice(ticket, feeds) {
                Some(rest) => self.slices.closing.push_front((ticket, rest)),
                None => self.slices.closed += 1,
            }
        }
        let closed = self.slices.closed;
        let due = self.slices.opening.pop_front_if(|it| it.0 <= closed);
        let (after, watch, permit, from) = due?;
        if from == watch.queries.len() {
            return self.begin(watch, permit, reader);
        }
        let next = self.hold_early(&watch, from);
        self.slices.opening.push_front((after, watch, permit, next));
        None
    }

    /// Holds a slice of its queries, and returns the place of the next. If one is refused it holds no
    /// more, and leaves that to be found again as the view is opened.
    pub(super) fn hold_early(&mut self, watch: &Watch, from: usize) -> usize {
        let (connection, mut next, mut work) = (watch.ticket.0, from, 0);
        let early = self.slices.early.entry(watch.ticket);
        let (viewer, holds) = (watch.viewer.identity(), Vec::new());
        let early = early.or_insert(Early { viewer, holds });
        while let Some(query) = watch.queries.get(next).filter(|_| work < LAP_ROWS) {
            let (place, own) = (next, work_of(query));
            (next, work) = (next + 1, work + own);
            match self.feeds.open_for(watcher_of(watch), query.clone()) {
                // Whether its principal may have these is judged for the whole view. They are few.
                Ok(id) if self.feeds.unindexed_comparisons(id) > 0 => {
                    self.feeds.close_for(connection, id)
                }
                Ok(id) => early.holds.push((id, place, own)),
                Err(_) => next = watch.queries.len(),
            }
        }
        self.feeds.note_session(connection, watch.session);
        next
    }

    /// Forgets the views that have yet to be opened.
    pub(super) fn stop_opening(&mut self) {
        self.slices.opening.clear();
        for (ticket, early) in std::mem::take(&mut self.slices.early) {
            self.close(ticket, early.into_feeds());
        }
    }

    pub(crate) fn release(&mut self, ticket: Ticket, feeds: &[FeedId]) {
        let Some(principal) = self.feeds.watcher(ticket.0).map(|it| it.principal) else {
            return;
        };
        self.held[usize::from(ticket.gateway().0)] -= feeds.len();
        // Those with a part of an allowance go at once, since the next view may need it.
        let mut rest = Vec::new();
        for &feed in feeds {
            self.unindexed.remove(principal, feed);
            match self.feeds.unindexed_comparisons(feed) {
                0 => rest.push(feed),
                _ => self.feeds.close_for(ticket.0, feed),
            }
        }
        self.close(ticket, rest);
    }

    /// Closes a slice of them now, and the rest later.
    pub(super) fn close(&mut self, ticket: Ticket, feeds: Vec<FeedId>) {
        if let Some(rest) = self.close_slice(ticket, feeds) {
            self.slices.closing.push_back((ticket, rest));
        }
    }

    /// Returns the rest, if there are any.
    fn close_slice(&mut self, ticket: Ticket, feeds: Vec<FeedId>) -> Option<Vec<FeedId>> {
        let (mut feeds, mut bytes) = (feeds.into_iter(), 0);
        while bytes < CLOSED_BYTES_PER_SLICE
            && let Some(feed) = feeds.next()
        {
            bytes += self.feeds.bytes_freed_by_closing(feed);
            self.feeds.close_for(ticket.0, feed);
        }
        (feeds.len() > 0).then(|| feeds.collect())
    }
}
