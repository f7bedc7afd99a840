//! Taking over a view from another lane.

use std::collections::BTreeSet;

use reprise_actor::{MovedFeed, Ticket};
use reprise_query::{FeedId, Holdings};
use reprise_types::Bytes;

use super::Watches;

impl Watches {
    /// The connections whose changes of view have been begun here, and not answered.
    pub(crate) fn changing_views(&self) -> BTreeSet<Ticket> {
        let loading = self.loading.keys().copied();
        loading
            .chain(self.queued.iter().map(|it| it.0.ticket))
            .chain(self.resumes.tickets())
            .chain(self.slices.tickets())
            .collect()
    }

    /// Opens a view's feeds without loading them. `missed` has the operations that bring each up to this
    /// lane's position, or is empty if the view is there already.
    pub(crate) fn adopt(&mut self, holdings: &Holdings, missed: Vec<Bytes>) -> Vec<MovedFeed> {
        let (opened, watcher) = (self.feeds.adopt(holdings), holdings.watcher);
        self.held[usize::from(Ticket(watcher.connection).gateway().0)] += opened.len();
        // They count against its next change of view, even if they are too many here.
        _ = self.unindexed.add(watcher.principal, &opened, &self.feeds);
        self.moved(holdings, opened, missed)
    }

    /// The same, but only if the view would be allowed here as a new one.
    pub(crate) fn adopt_if_allowed(
        &mut self,
        holdings: &Holdings,
        missed: Vec<Bytes>,
    ) -> Option<Vec<MovedFeed>> {
        let opened = self.open_queries(holdings.watcher, holdings.session, &holdings.queries);
        Some(self.moved(holdings, opened.ok()?, missed))
    }

    /// Only the prompt lane keeps a history. Another borrows it for a round in which a view is restored.
    pub(crate) fn borrow_history(&mut self, prompt: &mut Self) {
        self.recorder
            .history()
            .clone_from(prompt.recorder.history());
        (self.doubted, self.switched_at) = (prompt.doubted, prompt.switched_at);
    }

    pub(crate) fn return_history(&mut self) {
        self.recorder.history().clear();
    }

    /// Whether a view that is being restored has yet to be answered.
    pub(crate) fn is_restoring(&self) -> bool {
        let is_queued = self.queued.iter().any(|it| it.0.resume_from.is_some());
        self.is_opening() || is_queued || self.loading.values().any(|it| it.is_resuming_events)
    }

    fn moved(
        &mut self,
        holdings: &Holdings,
        opened: Vec<FeedId>,
        mut missed: Vec<Bytes>,
    ) -> Vec<MovedFeed> {
        if missed.is_empty() {
            self.feeds.take_totals(holdings, &opened);
        }
        missed.resize(opened.len(), Bytes::new());
        let moved = |((&old, new), operations)| MovedFeed {
            old,
            new,
            operations,
        };
        holdings
            .feeds
            .iter()
            .zip(opened)
            .zip(missed)
            .map(moved)
            .collect()
    }
}
