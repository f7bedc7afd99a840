//! What a feed's watchers have missed, worked out once for all who resume together.
//!
//! A lost node's players stopped at different positions, but most of their feeds did not change in between. So
//! an answer serves every position from the one that it was found for, up to the feed's next change.

use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};

use reprise_types::Bytes;
use rustc_hash::FxHashMap;

use super::FeedId;
use super::segment::Time;

/// For resumes that all end at one moment, while their feeds stay open.
#[derive(Default)]
pub struct SharedResumes(Mutex<FxHashMap<FeedId, Vec<Missed>>>);

/// What one query has missed.
pub(super) struct Missed {
    pub(super) operations: Bytes,
    /// The times that they may follow.
    pub(super) starts: Range<Time>,
}

impl SharedResumes {
    /// For each feed, what it has had since `from`, if that is known.
    pub(super) fn find(&self, feeds: &[FeedId], from: Time) -> Vec<Option<Bytes>> {
        let known = self.lock();
        let find = |feed| {
            let missed = known
                .get(feed)?
                .iter()
                .find(|it| it.starts.contains(&from))?;
            Some(missed.operations.clone())
        };
        feeds.iter().map(find).collect()
    }

    pub(super) fn add(&self, found: impl Iterator<Item = (FeedId, Missed)>) {
        let mut known = self.lock();
        found.for_each(|(feed, missed)| known.entry(feed).or_default().push(missed));
    }

    fn lock(&self) -> MutexGuard<'_, FxHashMap<FeedId, Vec<Missed>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
