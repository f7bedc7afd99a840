//! Taking over a view from another lane.

use std::collections::BTreeSet;

use reprise_actor::{MovedFeed, Ticket};
use reprise_query::Holdings;
use reprise_types::{Bytes, Error, ErrorCode};

use super::Watches;

impl Watches {
    /// The connections whose changes of view have been begun here, and not answered.
    pub(crate) fn changing_views(&self) -> BTreeSet<Ticket> {
        let loading = self.loading.keys().copied();
        loading
            .chain(self.resumes.tickets())
            .chain(self.slices.tickets())
            .collect()
    }

    /// Opens a view's feeds without loading them. `missed` has the operations that bring each up to this
    /// lane's position, or is empty if the view is there already.
    pub(crate) fn adopt(
        &mut self,
        holdings: &Holdings,
        mut missed: Vec<Bytes>,
    ) -> Result<Vec<MovedFeed>, Error> {
        let opened = self.open_queries(holdings.watcher, holdings.session, &holdings.queries);
        let opened = opened.map_err(|it| ErrorCode::Throttled.because(it.error.message))?;
        missed.resize(opened.len(), Bytes::new());
        let moved = |((&old, new), operations)| MovedFeed {
            old,
            new,
            operations,
        };
        Ok(holdings
            .feeds
            .iter()
            .zip(opened)
            .zip(missed)
            .map(moved)
            .collect())
    }
}
