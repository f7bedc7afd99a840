//! Scenarios in which nodes change their addresses.

use reprise_directory as directory;
use reprise_types::{NodeId, WorldId};

use super::script::ms;
use crate::checks::{Checked, Promise};
use crate::cluster::Ending;
use crate::faults::Fault;
use crate::faults::lasting::NEVER;
use crate::simulation::Simulation;

impl Simulation {
    /// No founder is ever told of another's move, so in the end only the directory has a good address.
    pub(super) fn every_node_changes_its_address(&mut self) -> Checked {
        self.gather()?;
        let world = self.play()?;
        for node in self.settings.node_ids() {
            self.readdress(node, self.now() + ms(500));
            self.until("the new address to be listed", |it| {
                directory::node(it.directory(), node).is_some_and(|row| it.is_at(node, &row.peer))
            })?;
            self.until_settled()?;
            self.until_served(world)?;
        }
        self.finish()
    }

    /// A node starts at another address than it joined with, and the directory passes to a voter that it was not told of.
    pub(super) fn moved_joiner_has_never_heard_of_the_primary(&mut self) -> Checked {
        let (heir, joiner) = (NodeId(4), NodeId(5));
        let others = [1, 2, 3, 4].map(NodeId);
        self.play()?;
        self.admit_a_node()?;
        self.sever(joiner, &others);
        self.machine(joiner).address = Some("elsewhere".into());
        self.admit_a_node()?;
        self.drain(others[0])?;
        self.until("the move", |it| {
            it.checker.ledger.votes_in(heir, WorldId::DIRECTORY)
        })?;
        self.until_settled()?;
        for _ in 0..100 {
            match self.leading_voter(WorldId::DIRECTORY) {
                primary if primary == heir => {
                    self.mend(joiner, &others);
                    return self.finish();
                }
                primary => self.inflict(Fault::Stop(Ending::Crash), primary, self.now() + ms(500)),
            }
            self.run_for(ms(1500))?;
        }
        Err(Promise::Progress.broken("the new voter never leads"))
    }

    /// Two voters move while each is cut off from the other's news. The third must tell them where to dial.
    pub(super) fn two_voters_move_unawares(&mut self) -> Checked {
        self.play()?;
        let [_, early, late] = self.cast(WorldId::DIRECTORY);
        self.inflict(Fault::Stop(Ending::Crash), late, NEVER);
        self.inflict(Fault::Stop(Ending::Crash), early, self.now() + ms(100));
        self.machine(early).address = Some("elsewhere".into());
        self.until("the new address to be listed", |it| {
            directory::node(it.directory(), early).is_some_and(|row| it.is_at(early, &row.peer))
        })?;
        for _ in 0..8 {
            let primary = self.leading_voter(WorldId::DIRECTORY);
            if primary != early {
                self.inflict(Fault::Stop(Ending::Crash), primary, self.now() + ms(300));
                self.run_for(ms(1000))?;
            }
        }

        self.machine(late).address = Some("far away".into());
        self.switch_on(late)?;
        self.until("the two to meet", |it| {
            it.machines[late.0 as usize - 1]
                .reaches
                .contains(&early.to_string())
        })?;
        self.finish()
    }
}
