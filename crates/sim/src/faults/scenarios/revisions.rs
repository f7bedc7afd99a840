//! Scenarios in which an upgrade needs a later revision, and a lasting fault strikes before that comes.

use std::sync::Arc;

use reprise_sandbox::Runtime;
use reprise_types::{NodeId, Revision, WorldId};

use super::script::ms;
use crate::checks::Checked;
use crate::clients::needed_revision;
use crate::cluster::Ending;
use crate::dice::Dice;
use crate::faults::{Binary, Fault, FaultEvent, Storm};
use crate::simulation::{Event, Simulation};
use crate::workloads::{Game, Random, Workload};

/// Random games whose first module runs at the first revision, and whose second does not.
struct DemandingUpgrade(Random, Arc<Runtime>);

impl Workload for DemandingUpgrade {
    fn name(&self) -> &'static str {
        self.0.name()
    }

    fn deal(&self, dice: &mut Dice) -> Box<dyn Game> {
        loop {
            let game = self.0.deal(dice);
            if let [first, second, ..] = &game.modules()[..]
                && needed_revision(&self.1, first) == Revision::FIRST
                && needed_revision(&self.1, second) > Revision::FIRST
            {
                return game;
            }
        }
    }
}

impl Simulation {
    pub(super) fn dead_node_holds_a_publish_back(&mut self) -> Checked {
        self.play_until_a_publish_is_held()?;
        let [.., node] = self.cast(WorldId::DIRECTORY);
        self.doom(Fault::Stop(Ending::Crash), node);
        self.finish_the_roll_out(&[node])
    }

    pub(super) fn isolated_node_holds_a_publish_back(&mut self) -> Checked {
        self.play_until_a_publish_is_held()?;
        let [.., node] = self.cast(WorldId::DIRECTORY);
        self.doom(Fault::Isolate, node);
        self.finish_the_roll_out(&[])
    }

    /// Every node is heard by some other, so no operator helps.
    pub(super) fn cut_link_holds_no_publish_back(&mut self) -> Checked {
        self.play_until_a_publish_is_held()?;
        let [last, ..] = self.cast(WorldId::DIRECTORY);
        self.roll_out_except(&[last])?;
        let [_, a, b] = self.cast(WorldId::DIRECTORY);
        self.sever(a, &[b]);
        self.storm.lasting = Some(Fault::PartialCut);
        self.storm.casualties.extend([a, b]);
        self.finish_the_roll_out(&[])
    }

    pub(super) fn dead_directory_holds_a_publish_back(&mut self) -> Checked {
        self.deal_a_demanding_upgrade();
        self.play_apart_from_the_directory()?;
        self.until_a_publish_is_held()?;
        let [a, b, _] = self.cast(WorldId::DIRECTORY);
        for node in [a, b] {
            self.doom(Fault::Stop(Ending::Crash), node);
        }
        (self.storm.has_felled_directory, self.storm.stranded) = (true, vec![WorldId::DIRECTORY]);
        self.finish()
    }

    /// Starts the run afresh with such a game, and with old binaries.
    fn deal_a_demanding_upgrade(&mut self) {
        let workload = Arc::new(DemandingUpgrade(Random::default(), self.runtime.clone()));
        *self = Self::new(
            (self.settings.clone(), Storm::none()),
            self.dice.fork(),
            &[workload],
            self.runtime.clone(),
            std::mem::take(&mut self.trace),
        );
        for node in self.settings.node_ids() {
            self.machine(node).binary = Binary::of(Revision::FIRST);
        }
    }

    fn play_until_a_publish_is_held(&mut self) -> Checked {
        self.deal_a_demanding_upgrade();
        self.play()?;
        self.until_a_publish_is_held()
    }

    fn until_a_publish_is_held(&mut self) -> Checked {
        self.until("a publish to be refused for its revision", |it| {
            it.callers[0].refused_revision().is_some()
        })
    }

    fn roll_out_except(&mut self, spared: &[NodeId]) -> Checked {
        for node in self.settings.node_ids().filter(|it| !spared.contains(it)) {
            self.finish_roll_out(node);
            self.run_for(ms(3000))?;
        }
        Ok(())
    }

    fn finish_the_roll_out(&mut self, dead: &[NodeId]) -> Checked {
        self.roll_out_except(dead)?;
        (self.agenda).at(self.now(), Event::Fault(FaultEvent::Inspect));
        self.finish()
    }
}
