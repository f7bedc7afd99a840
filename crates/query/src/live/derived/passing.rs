//! Giving derived feeds what came of their plain ones, as whole rows or named columns.

use reprise_store::Tables;
use reprise_types::protocol::delta;

use crate::limits::{JOIN_ROWS_PER_OPERATION, PREFETCH_DISTANCE};
use crate::live::{FeedChanges, FeedId, Feeds};

impl Feeds {
    /// Ends a batch: gives derived feeds what came of their plain ones, in their own forms. A plain
    /// feed that only they hold is not mentioned.
    pub(in crate::live) fn pass_on(&mut self, changes: &mut FeedChanges, tables: &Tables) {
        let replayed = std::mem::take(&mut self.derived.replayed);
        let (mut audience, sources) = (Vec::new(), std::mem::take(&mut changes.feeds));
        for (place, (source, range)) in sources.iter().cloned().enumerate() {
            if let Some(&(later, _)) = sources.get(place + PREFETCH_DISTANCE) {
                (self.open.get(later).followers.iter().take(2))
                    .for_each(|&it| self.open.prefetch(it));
            }
            if let Some(&(later, _)) = sources.get(place + 2 * PREFETCH_DISTANCE) {
                self.open.prefetch(later);
            }
            let is_owed = |id: &FeedId| *id == source || !replayed.contains(id);
            audience.extend(self.audience(source).filter(is_owed));
            for id in audience.drain(..) {
                if !self.open.is_wanted(id) {
                    continue;
                }
                let (feed, query) = (self.open.get(id), &self.open.get(id).query);
                let Some(form) = feed.names_columns.then(|| query.named_columns()).flatten() else {
                    changes.feeds.push((id, range.clone()));
                    continue;
                };
                // Named columns are copied for each feed, so they count towards the ceiling.
                if changes.operations.len() + range.len() > self.ceiling.bytes {
                    self.open.give_up_on(id);
                    continue;
                }
                let whole = &changes.operations[range.clone()];
                let own = form.project(tables.schema().table(query.table()), whole);
                let [taken, given] = [whole, &own].map(|it| delta::operations(it).count());
                (self.open).charge(id, (taken - given) * JOIN_ROWS_PER_OPERATION);
                self.open.charge_updates(id, given);
                changes.add(id, &own);
            }
        }
        changes.feeds.sort_unstable_by_key(|(id, _)| *id);
    }

    /// The feeds that are told what becomes of one.
    pub(in crate::live) fn audience(&self, id: FeedId) -> impl Iterator<Item = FeedId> {
        let feed = self.open.get(id);
        let is_watched = feed.holders > feed.followers.len();
        (feed.followers.iter().copied()).chain(is_watched.then_some(id))
    }
}
