//! Each principal's part of the comparisons that are made on every change.
//!
//! A table can bear few of these, so no one share may have them all. A feed that several of its
//! connections share counts once.

use std::collections::{BTreeMap, BTreeSet};

use reprise_limits::{Principal, ShareId};
use reprise_query::limits::MAX_READER_UNINDEXED;
use reprise_query::{FeedId, Feeds};
use reprise_types::{Error, ErrorCode};

/// How many holds each share has on each such feed.
#[derive(Default)]
pub(super) struct Unindexed(BTreeMap<(ShareId, FeedId), usize>);

impl Unindexed {
    /// Counts them even if it fails.
    pub(super) fn add(
        &mut self,
        principal: Principal,
        ids: &[FeedId],
        feeds: &Feeds,
    ) -> Result<(), Error> {
        let comparisons = |id: FeedId| feeds.unindexed_comparisons(id);
        let counted = BTreeSet::from_iter(ids.iter().copied().filter(|&id| comparisons(id) > 0));
        let added: usize = counted.into_iter().map(comparisons).sum();
        if added == 0 || principal.is_administrator() {
            return Ok(());
        }
        let share = principal.share();
        for &id in ids.iter().filter(|&&id| comparisons(id) > 0) {
            *self.0.entry((share, id)).or_default() += 1;
        }
        let held = self.0.range((share, FeedId(0))..=(share, FeedId(u32::MAX)));
        let total: usize = held.map(|(&(_, id), _)| comparisons(id)).sum();

        // What is over the limit only with older queries may fit once those have been released.
        let code = match (added, total) {
            (_, ..=MAX_READER_UNINDEXED) => return Ok(()),
            (..=MAX_READER_UNINDEXED, _) => ErrorCode::Throttled,
            _ => ErrorCode::QueryTooCostly,
        };
        Err(code.because(
            "too much of your view must be tried on every change; narrow each alternative with =, \
             IN or a range",
        ))
    }

    pub(super) fn remove(&mut self, principal: Principal, id: FeedId) {
        let share = principal.share();
        match self.0.get_mut(&(share, id)) {
            Some(1) => drop(self.0.remove(&(share, id))),
            Some(holds) => *holds -= 1,
            None => {}
        }
    }
}
