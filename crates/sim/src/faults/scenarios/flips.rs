//! Scenarios in which a bit flips where the copies' hashes do not reach.

use reprise_node::FleetRequest;
use reprise_types::{NodeId, Position, WorldId};
use reprise_world::{Part, directory};

use super::script::ms;
use crate::checks::{Checked, Promise, require};
use crate::cluster::Ending;
use crate::faults::Fault;
use crate::simulation::Simulation;

impl Simulation {
    /// A bit flips in entries that the primary has run, and that a replica which is away has yet to be sent.
    pub(super) fn flipped_entry(&mut self) -> Checked {
        let world = self.play()?;
        let [primary, away, _] = self.cast(world);
        self.inflict(Fault::Stop(Ending::Crash), away, self.now() + ms(2000));
        self.run_for(ms(1000))?;

        let life = self.life(primary);
        let blow = self.flip_entry(primary, world, 5);
        self.record(Fault::EntryFlip, blow, self.now());
        self.until("the primary to exit", |it| it.life(primary) != life)?;
        self.finish()
    }

    /// A bit flips in a call on each node. It is dropped, and its gateway repeats it.
    pub(super) fn flipped_input(&mut self) -> Checked {
        let world = self.play()?;
        for node in self.cast(world) {
            self.inflict(Fault::InputFlip, node, self.now());
        }
        self.until("a flip", |it| !it.storm.flipped_inputs.is_empty())?;
        self.run_for(ms(2000))?;
        self.finish()
    }

    pub(super) fn flipped_module(&mut self) -> Checked {
        let world = self.play()?;
        let [primary, ..] = self.cast(world);
        self.choose_stray(primary, world);
        (self.flip_part(primary, world, Part::Module)).expect("it has a module");
        self.until("the audit", |it| !it.is_tainted(primary))?;
        self.finish()
    }

    /// A bit flips in the rows of some node's view actor.
    pub(super) fn flipped_mirror(&mut self) -> Checked {
        let world = self.play()?;
        for node in self.cast(world).into_iter().cycle().take(300) {
            self.run_for(ms(100))?;
            self.choose_stray(node, world);
            if self.flip_mirror(node, world).is_some() {
                self.until("the audit", |it| !it.is_tainted(node))?;
                return self.finish();
            }
        }
        Err(Promise::Progress.broken("no one watches a row"))
    }

    /// One node's directory deletes a world by mistake, and is slow to be rebuilt once it has been caught.
    pub(super) fn wrong_listing(&mut self) -> Checked {
        self.play()?;
        let create = || FleetRequest::CreateWorld;
        let find = |it: &Self, name| directory::find(it.directory(), name).map(|it| it.id);
        self.insist(create, "quiet", |it| find(it, "quiet").is_some())?;
        self.until_settled()?;
        self.run_for(ms(2000))?;

        let [_, node, _] = self.cast(WorldId::DIRECTORY);
        let quiet = find(self, "quiet").expect("it was created");
        self.substitute_in_directory(node, directory::calls::delete_world(quiet, Position(0)));
        self.give_order(create(), "other".into());
        self.until("the mistake", |it| it.is_tainted(node))?;
        self.until("it to be caught", |it| !it.is_tainted(node))?;
        self.inflict(Fault::HungExecutor(WorldId::DIRECTORY), node, self.now());
        self.run_for(ms(1000))?;

        require!(
            Promise::SameHash,
            self.gateways_list(node, "quiet"),
            "the gateways of node {node} go by a directory that has been caught wrong"
        );
        self.machine(node).hung.clear();
        self.reboot(node, ms(100));
        self.finish()
    }

    fn gateways_list(&mut self, node: NodeId, name: &str) -> bool {
        let process = self.machine(node).process.as_ref().expect("it is up");
        (process.gateways()).all(|it| it.listing().world(name).is_some())
    }
}
