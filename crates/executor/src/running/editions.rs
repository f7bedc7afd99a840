//! Telling the gateways of a world's modules: the one that it has, and the one that is on its way.

use std::sync::Arc;

use reprise_actor::{Effect, Fault, Switch, ToGateway};
use reprise_query::{Catalog, Passage};
use reprise_types::TableId;
use reprise_types::input::{Batch, Input};
use reprise_types::upgrade::Plan;

use super::Running;
use crate::views::Views;

/// Everything before such a batch is announced before it runs, while the old tables are still there.
pub(super) fn is_step_of_upgrade(batch: &Batch) -> bool {
    matches!(batch.inputs[..], [Input::Upgrade { .. }])
}

impl Running {
    /// Gives the gateways the world's present schema. Without a plan, every feed ends.
    pub(super) fn replan(
        &mut self,
        plan: Option<Arc<Plan>>,
        effects: &mut Vec<Effect>,
    ) -> Result<(), Fault> {
        let catalog = Catalog::new(self.world.tables().schema().clone());
        let catalog = Arc::new(catalog.map_err(|error| self.fault(error))?);
        self.edition.publishes += 1;
        let (world, edition, position) = (self.applied.world, self.edition, self.world.position());

        let (changes, events) = (&mut self.output.changes, &mut self.output.events);
        if let Some((plan, views)) = plan.zip(self.views.as_mut()) {
            let is_written = |table: TableId| {
                changes.iter().any(|it| it.table == table)
                    || events.iter().any(|it| it.table == table)
            };
            let passage = Passage::new(&plan, is_written);
            let ended = views.carry_over(&passage, position);
            let switch = Arc::new(Switch {
                edition,
                position,
                catalog,
                passage,
                ended,
            });
            (self.process).tell_gateways(world, effects, || ToGateway::Switched(switch.clone()));
        } else {
            self.views = Some(Views::new(position, &self.process.config, self.seed));
            self.views_since = edition;
            let news = || ToGateway::Catalog(edition, catalog.clone());
            self.process.tell_gateways(world, effects, news);
        }
        changes.clear();
        events.clear();
        Ok(())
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
            self.process
                .tell_gateways(self.applied.world, effects, news);
        }
    }
}
