//! Checking the feeds' own state, in which a flipped bit would make watchers miss rows unnoticed.
//!
//! What never changes has a *seal*: a checksum, taken when it was made. What finds a feed for a row is
//! [kept twice](super::finder) instead. A link between feeds is checked from both ends. Everything is also
//! checked as it is taken out, while the evidence is there.
//!
//! A check that fails panics. That has the copy rebuilt, and every view that it served loaded again.

#[cfg(test)]
mod tests;

use std::hash::{Hash, Hasher};

use rustc_hash::FxHasher;

use super::open::Feed;
use super::query::OUTPUT;
use super::{FeedId, Feeds};
use crate::limits::AUDIT_BYTES_PER_WORK;

pub(crate) fn seal_of(it: impl Hash) -> u64 {
    let mut hasher = FxHasher::default();
    it.hash(&mut hasher);
    hasher.finish()
}

#[track_caller]
pub(crate) fn check(is_sound: bool, part: &str) {
    assert!(is_sound, "memory is corrupted: a live query's {part}");
}

impl Feeds {
    /// Checks the feeds from the id `from` on, until it has done that much `work`, which is in comparisons.
    /// A large feed overdraws it. Returns where to go on from, unless it came to the end. It panics if anything is wrong.
    pub fn audit(&self, from: u32, work: &mut isize) -> Option<u32> {
        let probes = &self.derived.probes;
        let end = self.open.id_count().max(probes.id_count()) as u32;
        for id in (from..end).map(FeedId) {
            if *work <= 0 {
                return Some(id.0);
            }
            let mut bytes = 0;
            if let Some(Some(feed)) = self.open.feeds.get(id.place()) {
                self.audit_feed(id, feed);
                bytes += feed.bytes();
            }
            bytes += probes.audit(id, |feed, probe| self.derived.has_probe(feed, probe));
            *work -= 1 + (bytes / AUDIT_BYTES_PER_WORK) as isize;
        }
        None
    }

    /// For tests: flips the one bit that stops the last feed, if there is one.
    pub fn flip_bit(&mut self) -> Option<()> {
        let last = self.open.feeds.iter().rposition(Option::is_some)?;
        self.open.get_mut(FeedId(last as u32)).is_given_up ^= true;
        Some(())
    }

    fn audit_feed(&self, id: FeedId, feed: &Feed) {
        self.open.check_brief(id);
        let watched: usize = feed.watchers.values().map(|&it| it as usize).sum();
        check(feed.holders >= watched + feed.followers.len(), "holders");
        for follower in feed.followers.iter() {
            let binding = self.derived.bound.get(follower);
            check(
                binding.is_some_and(|it| it.plain() == Some(id)),
                "followers",
            );
        }

        check(self.open.is_wanted(id) != feed.is_given_up, "flags");
        check(
            feed.has_ended || feed.is_given_up == feed.is_silent,
            "flags",
        );
        match feed.has_ended || feed.is_silent {
            true => check(self.by_query.get(&feed.query) != Some(&id), "flags"),
            false => self.check_found(id, feed),
        }
    }

    /// Checks a feed that is being followed, and all by which a change finds it.
    pub(super) fn check_found(&self, id: FeedId, feed: &Feed) {
        feed.check_seals();
        let (query, anchors) = (&feed.query, feed.anchors.as_ref());
        let is_read = |table| match query.is_plain() {
            true => self.tables.contains_key(&table),
            false => self.is_read_by_derived(table),
        };
        check(query.tables().all(is_read), "tables");

        if !query.is_plain() {
            return self.derived.check_binding(id, &self.open);
        }
        let is_found = match query.link() {
            Some(link) => self
                .joins
                .get(link)
                .is_some_and(|join| join.finds(id, query, anchors)),
            None => {
                let watched = &self.tables[&query.table()];
                let columns = query.side(OUTPUT).filter.columns(OUTPUT);
                watched.tested.covers(columns) && watched.plain.has(id)
            }
        };
        check(is_found, "place in an index");
    }
}
