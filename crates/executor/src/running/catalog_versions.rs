//! Telling the gateways of a world's modules: the one that it has, and the one that is on its way.

use std::sync::Arc;

use reprise_actor::{Effect, Fault, FromExecutor, Published, ToGateway};
use reprise_query::{Catalog, Event, Passage};
use reprise_types::TableId;
use reprise_types::input::{Batch, Input};
use reprise_types::upgrade::Plan;

use super::Running;

/// Everything before such a batch is announced before it runs, while the old tables are still there.
pub(super) fn is_step_of_upgrade(batch: &Batch) -> bool {
    matches!(
        batch.inputs[..],
        [Input::Upgrade { .. } | Input::UpgradeWithin { .. }]
    )
}

impl Running {
    /// Gives the view actors the world's present schema. Without a plan, every feed ends.
    pub(super) fn replan(
        &mut self,
        plan: Option<Arc<Plan>>,
        effects: &mut Vec<Effect>,
    ) -> Result<(), Fault> {
        let catalog = Catalog::new(self.world.tables().schema().clone());
        let catalog = catalog.map_err(|error| self.fault(error))?;
        let catalog = catalog.telling(self.world.client_schema());
        let catalog = catalog.with_retired_names(self.world.retired_names());
        let catalog = catalog.succeeding(self.world.ancestors());
        let catalog = catalog.made_at(self.world.revision());
        let catalog = Arc::new(catalog.declaring(self.world.declarations().cloned()));
        self.catalog_version.publishes += 1;
        self.add_predicates(&catalog);

        let (mut at, end) = (self.at(), self.world.position());
        at.position = plan.as_ref().and(self.world.switched_at()).unwrap_or(end);
        let (changes, events) = (&mut self.output.changes, &mut self.output.events);
        self.handover.changes = Default::default();
        // The upgrade reducer's events follow the switch, if the world has taken a position for them.
        if at.position < end {
            let events = events.iter().map(|it| Event {
                table: it.table,
                row: &it.row,
                changes_before: 0,
            });
            self.handover.changes.push(at.position, end, &[], events);
        }
        let is_written = |table: TableId| {
            changes.iter().any(|it| it.table == table)
                || at.position == end && events.iter().any(|it| it.table == table)
        };
        let published = Arc::new(Published {
            catalog_version: self.catalog_version,
            at,
            catalog,
            tables: self.world.tables().clone(),
            passage: plan.map(|plan| Arc::new(Passage::new(&plan, is_written))),
            read_limiter: self.read_limiter.clone(),
        });
        changes.clear();
        events.clear();
        self.tell_view_actors(effects, || FromExecutor::Published(published.clone()));
        Ok(())
    }

    /// Has an upgrade make its copies of indexes as it goes, and not at the switch while the world waits.
    #[inline]
    pub(super) fn add_upgrade_predicates(&mut self) {
        // Rules that do not compile are reported if they ever become the world's.
        let index_predicates = |catalog: Catalog| catalog.index_predicates().collect();
        (self.world).add_upgrade_predicates(|new| {
            Catalog::new(new.clone()).map_or(Vec::new(), index_predicates)
        });
    }

    /// Has a restore make its copies of indexes as its rows come, so that they are counted before it opens.
    #[inline]
    pub(super) fn add_restore_predicates(&mut self) {
        if self.world.is_published() {
            return;
        }
        // Rules that do not compile are reported if the world ever opens.
        if let Ok(catalog) = Catalog::new(self.world.tables().schema().clone()) {
            self.add_predicates(&catalog);
        }
    }

    fn add_predicates(&mut self, catalog: &Catalog) {
        for (table, predicate) in catalog.index_predicates() {
            self.world.add_partial_index(table, predicate);
        }
    }

    /// This comes before the answer to the publish that began the upgrade.
    pub(super) fn announce_upgrade(&mut self, effects: &mut Vec<Effect>) {
        if !self.output.spent.is_empty() {
            effects.push(Effect::discard(std::mem::take(&mut self.output.spent)));
        }
        if let Some(standing) = self.world.upgrade()
            && self.upgrade.as_ref() != Some(standing)
        {
            self.upgrade = Some(standing.clone());
            let news = || ToGateway::Upgrade(standing.clone());
            self.tell_gateways(effects, news);
        }
    }
}
