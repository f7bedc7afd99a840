//! The steps that scenarios are written in.

use std::time::Duration;

use reprise_directory as directory;
use reprise_node::FleetRequest;
use reprise_types::{NodeId, WorldId};

use crate::checks::{Checked, Promise, require};
use crate::cluster::Ending;
use crate::faults::lasting::NEVER;
use crate::faults::{Fault, FaultEvent};
use crate::simulation::{Event, Simulation};

/// How long any one step may take.
const TIMEOUT: Duration = Duration::from_secs(30);

pub(super) const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

impl Simulation {
    pub(super) fn has_another_primary(&self, world: WorldId, old: NodeId) -> bool {
        (self.checker.ledger.primary(world)).is_some_and(|it| it != old)
    }

    /// Stops at the very event that makes the condition true.
    pub(super) fn until(&mut self, goal: &str, is_done: impl Fn(&Self) -> bool) -> Checked {
        let deadline = self.now() + TIMEOUT;
        while !is_done(self) {
            require!(
                Promise::Progress,
                self.now() < deadline,
                "{TIMEOUT:?} is not enough for {goal}"
            );
            self.step()?;
        }
        self.trace.note(
            self.agenda.now(),
            &[],
            format!("the wait for {goal} is over"),
        );
        Ok(())
    }

    /// Starts the founders, and has a game played on them.
    pub(super) fn play(&mut self) -> Checked<WorldId> {
        self.start_newcomers()?;
        self.admit_clients(Duration::ZERO);
        self.until("a game", Self::is_set_up)?;
        let world = self.checker.world(1)?;
        self.until_settled()?;
        self.until_served(world)?;
        Ok(world)
    }

    /// Starts the founders, and has every other node join.
    pub(super) fn gather(&mut self) -> Checked {
        self.start_newcomers()?;
        while self.admit_a_node()? {}
        self.until("the nodes to be seen", |it| {
            let is_seen = |row: directory::NodeRow| row.sighting.is_up || it.life(row.id).is_none();
            directory::nodes(it.directory()).all(is_seen)
        })
    }

    /// Has the next node join and start. Returns whether there was one.
    pub(super) fn admit_a_node(&mut self) -> Checked<bool> {
        let Some(node) = self.settings.node_ids().find(|it| !self.has_joined(*it)) else {
            return Ok(false);
        };
        let deadline = self.now() + TIMEOUT;
        while let Some(join) = self.next_join().filter(|_| !self.has_joined(node)) {
            require!(
                Promise::Upkeep,
                self.now() < deadline,
                "node {node} cannot join"
            );
            self.give_order(join, String::new());
            self.run_for(ms(100))?;
        }
        self.start_newcomers()?;
        Ok(true)
    }

    /// Until every voter that is up knows its own life to be seated, and no move is under way.
    pub(super) fn until_settled(&mut self) -> Checked {
        self.until("every world to settle", |it| {
            directory::placements(it.directory()).all(|placement| {
                let is_seated = |&node: &NodeId| {
                    it.life(node).is_none()
                        || it.checker.ledger.has_caught_up(node, placement.world)
                };
                placement.is_settled() && it.voters(placement.world).iter().all(is_seated)
            })
        })
    }

    /// Until a client has seen something that is committed from now on.
    pub(super) fn until_served(&mut self, world: WorldId) -> Checked {
        let before = self.checker.history(world)?.position();
        self.until("the world to serve", |it| {
            it.checker
                .history(world)
                .is_ok_and(|history| history.seen > before)
        })
    }

    /// Requires that a world gets no further, for some seconds.
    pub(super) fn stays_down(&mut self, world: WorldId) -> Checked {
        self.run_for(ms(500))?;
        let before = self.checker.history(world)?.entries();
        self.run_for(ms(5000))?;
        let after = self.checker.history(world)?.entries();
        require!(
            Promise::CatchUpFirst,
            before == after,
            "world {world} goes on from entry {before} to {after}, with two harmed copies"
        );
        Ok(())
    }

    /// A world's three voters, with the primary first.
    pub(super) fn cast(&self, world: WorldId) -> [NodeId; 3] {
        let mut voters = self.voters(world);
        voters.sort_by_key(|it| Some(*it) != self.checker.ledger.primary(world));
        voters.try_into().expect("the world has settled")
    }

    /// Its primary, or some voter if it has none. It need not have three.
    pub(super) fn leading_voter(&self, world: WorldId) -> NodeId {
        let primary = self.checker.ledger.primary(world);
        primary.unwrap_or_else(|| self.voters(world)[0])
    }

    /// Has a voter's process miss so much that it needs a snapshot, until it is [switched on](Self::switch_on).
    pub(super) fn crash_for_long(&mut self, node: NodeId) -> Checked {
        // The story goes on to lose another voter, and no world is owed progress if the third is corrupt.
        self.storm.spares_lenders = true;
        self.inflict(Fault::Stop(Ending::Crash), node, NEVER);
        self.run_for(ms(8000))
    }

    /// For a story in which a voter that was cut off must stand in for another. Call it before the nodes start.
    pub(super) fn keep_absent_voters(&mut self) {
        self.settings.tuning.drop_absent_after = Duration::from_secs(3600);
        self.storm.spares_lenders = true;
    }

    pub(super) fn drain(&mut self, node: NodeId) -> Checked {
        let order = || FleetRequest::Drain(node.to_string(), true);
        self.insist(order, "", |it| {
            directory::node(it.directory(), node).is_some_and(|it| it.is_draining)
        })
    }

    /// Gives an order until the directory shows its effect.
    pub(super) fn insist(
        &mut self,
        order: impl Fn() -> FleetRequest,
        world: &str,
        is_done: impl Fn(&Self) -> bool,
    ) -> Checked {
        let deadline = self.now() + TIMEOUT;
        while !is_done(self) {
            require!(
                Promise::Upkeep,
                self.now() < deadline,
                "{:?} is not carried out",
                order()
            );
            self.give_order(order(), world.into());
            let again = self.now() + ms(500);
            self.until("an order", |it| is_done(it) || it.now() > again)?;
        }
        Ok(())
    }

    /// Cuts links both ways until they are mended. What is on its way is lost.
    pub(super) fn sever(&mut self, node: NodeId, peers: &[NodeId]) {
        let text = format!("node {node} is cut off from {peers:?}");
        self.trace.note(self.agenda.now(), &[node], text);
        (peers.iter()).for_each(|&peer| self.network.set_severed(node, peer, true));
    }

    pub(super) fn mend(&mut self, node: NodeId, peers: &[NodeId]) {
        let text = format!("node {node} can reach {peers:?} again");
        self.trace.note(self.agenda.now(), &[node], text);
        (peers.iter()).for_each(|&peer| self.network.set_severed(node, peer, false));
    }

    pub(super) fn reboot(&mut self, node: NodeId, downtime: Duration) {
        self.inflict(Fault::Stop(Ending::PowerCut), node, self.now() + downtime);
    }

    /// Until it is [switched on](Self::switch_on).
    pub(super) fn switch_off(&mut self, node: NodeId) {
        self.inflict(Fault::Stop(Ending::PowerCut), node, NEVER);
    }

    pub(super) fn switch_on(&mut self, node: NodeId) -> Checked {
        self.machine(node).down_until = self.now();
        self.start(node)
    }

    /// Inflicts a fault that never heals.
    pub(super) fn doom(&mut self, fault: Fault, node: NodeId) {
        self.inflict(fault, node, NEVER);
        self.storm.lasting = Some(fault);
        self.storm.casualties.push(node);
    }

    /// Ends the scenario as any run ends, when nothing more is owed. No operator helps.
    pub(super) fn finish(&mut self) -> Checked {
        self.storm.ends = self.now();
        self.trace
            .note(self.agenda.now(), &[], "the script is over".into());
        self.agenda.at(self.storm.ends, Event::Review);
        self.run_to_the_end()
    }

    /// The same, with an operator who accepts the loss wherever two copies have been harmed.
    pub(super) fn finish_by_accepting_loss(&mut self) -> Checked {
        self.storm.has_overstepped = true;
        self.finish_with_an_operator()
    }

    /// The same, with the operator of a storm.
    pub(super) fn finish_with_an_operator(&mut self) -> Checked {
        self.agenda
            .at(self.now(), Event::Fault(FaultEvent::Inspect));
        self.finish()
    }
}
