//! Chooses which old entries to write again, so that a few of them do not pin many dead segments.

use std::collections::{BTreeMap, VecDeque};

use reprise_types::{LogIndex, WorldId};

use super::contents::Contents;
use super::limits::{CARRY_GAIN, CARRY_SEARCH_ENTRIES};

/// The entries that are still to be carried. A large world has a million entries, and a flush
/// cannot wait for a search through them all, so each frame searches a few.
#[derive(Default)]
pub(super) struct Carry {
    /// The newest of the segments that are being emptied.
    through: u64,
    /// Where the search goes on, unless it is over.
    next: Option<(WorldId, LogIndex)>,
    found: VecDeque<(WorldId, LogIndex)>,
}

impl Carry {
    /// Segments die oldest first, so this picks the run of oldest segments that pays best. The new
    /// segment and the one before it are left alone: a snapshot may be about to cover them.
    pub(super) fn plan(sizes: &BTreeMap<u64, u64>, contents: &Contents) -> Self {
        let (mut gain, mut best_gain, mut best) = (0, 0, None);
        for (&segment, &size) in sizes.iter().take(sizes.len().saturating_sub(2)) {
            gain += i128::from(size) - i128::from(CARRY_GAIN * contents.live_bytes(segment));
            if gain > best_gain {
                (best_gain, best) = (gain, Some(segment));
            }
        }
        best.map_or_else(Self::default, Self::through)
    }

    /// Empties every segment up to this one.
    pub(super) fn through(through: u64) -> Self {
        Self {
            through,
            next: Some(Default::default()),
            found: VecDeque::new(),
        }
    }

    /// Looks a little further, if all that was found has been taken.
    pub(super) fn search(&mut self, contents: &Contents) {
        let is_pinned = contents
            .oldest_segment()
            .is_some_and(|it| it <= self.through);
        let Some(next) = self.next.filter(|_| is_pinned && self.found.is_empty()) else {
            return;
        };
        let mut held = contents.held_from(next);
        let stretch = held.by_ref().take(CARRY_SEARCH_ENTRIES);
        let old = stretch.filter(|&(_, segment)| segment <= self.through);
        self.found.extend(old.map(|(entry, _)| entry));
        self.next = held.next().map(|(entry, _)| entry);
    }

    pub(super) fn take(&mut self) -> Option<(WorldId, LogIndex)> {
        self.found.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use reprise_types::Epoch;

    use super::super::format::{Item, Place};
    use super::*;
    use crate::{Entry, Record, RecordBody};

    #[test]
    fn an_old_entry_behind_many_recent_ones_is_found_a_few_frames_later() {
        let mut contents = Contents::default();
        for (world, count, segment) in [(2, 1, 1), (1, 2 * CARRY_SEARCH_ENTRIES, 3)] {
            let (epoch, data) = (Epoch(1), Default::default());
            let (first, entries) = (LogIndex(1), vec![Entry { epoch, data }; count]);
            let (world, body) = (WorldId(world), RecordBody::Entries { first, entries });
            let place = Place {
                segment,
                sequence: 1,
            };
            contents.apply(Item::Record(Record { world, body }), place);
        }

        let mut carry = Carry::plan(&[(1, 1000), (2, 1000), (3, 1000)].into(), &contents);
        let frames = [(); 4].map(|()| {
            carry.search(&contents);
            carry.take()
        });
        assert_eq!(frames, [None, None, Some((WorldId(2), LogIndex(1))), None]);
    }
}
