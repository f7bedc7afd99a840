//! Each party's part of the comparisons that are made on every change.
//!
//! A table can bear few of these, so no one party may have them all. A feed that several of its
//! connections share counts once.

use std::collections::{BTreeMap, BTreeSet};

use reprise_actor::Principal;
use reprise_query::limits::MAX_READER_UNINDEXED;
use reprise_query::{FeedId, Feeds};
use reprise_types::{Error, ErrorCode};

/// How many holds each party has on each such feed.
#[derive(Default)]
pub(super) struct Unindexed(BTreeMap<(Principal, FeedId), usize>);

impl Unindexed {
    /// Counts them even if it fails.
    pub(super) fn add(
        &mut self,
        party: Principal,
        ids: &[FeedId],
        feeds: &Feeds,
    ) -> Result<(), Error> {
        let comparisons = |id: FeedId| feeds.unindexed_comparisons(id);
        let counted = BTreeSet::from_iter(ids.iter().copied().filter(|&id| comparisons(id) > 0));
        let added: usize = counted.into_iter().map(comparisons).sum();
        if added == 0 || party.is_administrator() {
            return Ok(());
        }
        for &id in ids.iter().filter(|&&id| comparisons(id) > 0) {
            *self.0.entry((party, id)).or_default() += 1;
        }
        let held = self.0.range((party, FeedId(0))..=(party, FeedId(u32::MAX)));
        let share: usize = held.map(|(&(_, id), _)| comparisons(id)).sum();

        // What is over the limit only with older queries may fit once those have been released.
        let code = match (added, share) {
            (_, ..=MAX_READER_UNINDEXED) => return Ok(()),
            (..=MAX_READER_UNINDEXED, _) => ErrorCode::Throttled,
            _ => ErrorCode::QueryTooCostly,
        };
        Err(code.because(
            "too much of your view must be tried on every change; narrow each alternative with =, \
             IN or a range",
        ))
    }

    pub(super) fn remove(&mut self, party: Principal, id: FeedId) {
        match self.0.get_mut(&(party, id)) {
            Some(1) => drop(self.0.remove(&(party, id))),
            Some(holds) => *holds -= 1,
            None => {}
        }
    }
}
