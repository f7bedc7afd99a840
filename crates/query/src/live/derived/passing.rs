//! Giving derived feeds what came of their plain ones, as whole rows or named columns.

use reprise_store::Tables;
use reprise_types::protocol::delta;

use crate::limits::JOIN_ROWS_PER_OPERATION;
use crate::live::{FeedChanges, FeedId, Feeds};

impl Feeds {
    /// Ends a batch: gives derived feeds what came of their plain ones, in their own forms. A plain
    /// feed that only they hold is not mentioned.
    pub(in crate::live) fn pass_on(&mut self, changes: &mut FeedChanges, tables: &Tables) {
        let replayed = std::mem::take(&mut self.derived.replayed);
        let (mut audience, sources) = (Vec::new(), std::mem::take(&mut changes.feeds));
        for (source, range) in sources {
            match self.open.brief(source).sole_recipient() {
                Some(id) => audience.push(id),
                None => audience.extend(self.audience(source)),
            }
            audience.retain(|id| *id == source || !replayed.contains(id));
            for id in audience.drain(..) {
                if !self.open.is_wanted(id) {
                    continue;
                }
                if !self.open.brief(id).names_columns {
                    changes.feeds.push((id, range.clone()));
                    continue;
                }
                let query = &self.open.get(id).query;
                let form = query.named_columns().expect("its brief says so");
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
        self.open.get(id).audience(id)
    }
}
