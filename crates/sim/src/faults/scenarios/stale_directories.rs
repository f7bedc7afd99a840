//! Scenarios in which one node's copy of the directory is wrong or behind, or its primary cannot hear a node.

use reprise_directory as directory;
use reprise_node::{FleetRequest, RequestKind};
use reprise_types::{NodeId, Revision, WorldId};

use super::script::ms;
use crate::checks::Checked;
use crate::faults::Fault;
use crate::faults::binaries::Binary;
use crate::faults::lasting::NEVER;
use crate::simulation::Simulation;

impl Simulation {
    /// One node still has an old binary. A world's primary wrongly retires it in its own copy of the directory,
    /// which alone goes on to the next revision. The other voters are slow to say that they differ.
    pub(super) fn wrong_directory_raises_no_revision(&mut self) -> Checked {
        let old = NodeId(4);
        for node in self.settings.node_ids() {
            self.machine(node).binary = Binary::of(Revision(Revision::NEWEST.0 - 1));
        }
        self.gather()?;
        self.drain(old)?;
        let world = self.play()?;
        self.until("the old node to have no votes", |it| {
            directory::votes_of(it.directory(), old).is_empty()
        })?;
        for node in self.cast(world) {
            self.finish_roll_out(node);
            self.run_for(ms(3000))?;
        }
        let [stray, second, third] = self.lead_with_the_directory(world)?;

        for node in [second, third] {
            self.inflict(Fault::HungExecutor(WorldId::DIRECTORY), node, NEVER);
        }
        self.substitute_in_directory(stray, directory::calls::retire(old));
        let order = RequestKind::Fleet(FleetRequest::CreateWorld);
        self.ask_as_operator(stray, order, "other".into());
        self.until("the wrong copy to rise", |it| {
            (it.copy(stray, WorldId::DIRECTORY)).is_some_and(|it| it.revision() == Revision::NEWEST)
        })?;
        self.run_for(ms(1000))?;

        for node in [second, third] {
            self.machine(node).hung.clear();
        }
        self.until("it to be caught", |it| !it.is_tainted(stray))?;
        self.finish_roll_out(old);
        self.finish()
    }

    /// The last node to be upgraded cannot reach the primary of the directory and of a world.
    pub(super) fn revision_rises_across_a_cut_link(&mut self) -> Checked {
        for node in self.settings.node_ids() {
            self.machine(node).binary = Binary::of(Revision(Revision::NEWEST.0 - 1));
        }
        let world = self.play()?;
        let [first, second, last] = self.cast(world);
        for node in [first, second] {
            self.finish_roll_out(node);
            self.run_for(ms(3000))?;
        }
        self.switch_off(last);
        self.run_for(ms(3000))?;
        let primary = self.leading_voter(WorldId::DIRECTORY);
        self.sever(last, &[primary]);
        self.finish_roll_out(last);
        self.switch_on(last)?;

        self.until("both revisions to rise", |it| {
            let histories = &it.checker.histories[..2];
            histories.iter().all(|it| it.revision() == Revision::NEWEST)
        })?;
        self.mend(last, &[primary]);
        self.finish()
    }

    /// Fails a world over until its primary is the directory's. Returns their voters, with that one first.
    fn lead_with_the_directory(&mut self, world: WorldId) -> Checked<[NodeId; 3]> {
        let name = self.checker.history(world)?.name.clone();
        let is_shared = |it: &Self| it.cast(world)[0] == it.cast(WorldId::DIRECTORY)[0];
        for _ in 0..20 {
            if !is_shared(self) {
                self.ask_as_operator(self.cast(world)[0], RequestKind::Failover, name.clone());
                self.run_for(ms(1000))?;
            }
        }
        self.until("one primary for both", is_shared)?;
        Ok(self.cast(world))
    }

    /// A player asks for a closed world at every node while it is being created. One node first hears of it
    /// after it has checked the player's token.
    pub(super) fn closed_world_is_news_to_a_node(&mut self) -> Checked {
        self.play()?;
        let [primary, replica, behind] = self.cast(WorldId::DIRECTORY);
        self.inflict(Fault::HungExecutor(WorldId::DIRECTORY), behind, NEVER);
        let (bytes, is_forced) = (0, false);
        let order = RequestKind::Fleet(FleetRequest::CreateClosedWorld { bytes, is_forced });
        self.ask_as_operator(primary, order, "staging".into());
        for _ in 0..20 {
            for node in [primary, replica, behind] {
                self.trespass(node, "staging");
            }
            self.run_for(ms(20))?;
        }

        self.machine(behind).hung.clear();
        self.until("that node to turn the player away", |it| {
            it.administrator.turned_away_by.contains(&behind)
        })?;
        self.finish()
    }

    /// A world is closed while one of its nodes hears nothing more from the directory.
    pub(super) fn world_is_closed_behind_a_nodes_back(&mut self) -> Checked {
        self.play()?;
        let [primary, _, behind] = self.cast(WorldId::DIRECTORY);
        self.ask_as_operator(
            primary,
            RequestKind::Fleet(FleetRequest::CreateWorld),
            "staging".into(),
        );
        self.until("every node to list the world", |it| {
            let processes = it.machines.iter().flat_map(|it| &it.process);
            let mut gateways = processes.flat_map(|it| it.gateways());
            gateways.all(|it| it.directory().world("staging").is_some())
        })?;
        self.run_for(ms(3000))?;

        self.inflict(Fault::HungExecutor(WorldId::DIRECTORY), behind, NEVER);
        let order = RequestKind::Fleet(FleetRequest::SetAccess(Some(Vec::new())));
        self.ask_as_operator(primary, order, "staging".into());
        self.until("the world to be closed", |it| {
            directory::closed_worlds(it.directory()).next().is_some()
        })?;
        self.run_for(ms(3000))?;
        for _ in 0..20 {
            self.trespass(behind, "staging");
            self.run_for(ms(20))?;
        }
        // A status first waits a while for the directory, which would turn the player away by itself.
        self.until("the answers", |it| it.administrator.has_every_answer())?;

        self.release_hung_actors();
        self.finish()
    }
}
