//! Faults that only a fleet can have: in the middle of a move, a machine lost for good, and the end of
//! the directory.

use reprise_directory as directory;
use reprise_node::FleetRequest;
use reprise_types::membership::Configuration;
use reprise_types::{NodeId, WorldId, probe};

use super::lasting::NEVER;
use super::{Blow, Fault, Stray};
use crate::cluster::{Address, Ending};
use crate::network::Cut;
use crate::simulation::Simulation;

/// A disk that forgets is the worst, since it may also forget who the voters are.
const MID_MOVE: &[(Fault, u32)] = &[
    (Fault::RollBack, 6),
    (Fault::Wipe, 4),
    (Fault::LostLog, 1),
    (Fault::Loss, 1),
    (Fault::Stop(Ending::Crash), 2),
    (Fault::Stop(Ending::PowerCut), 3),
    (Fault::Blackout, 1),
    (Fault::Isolate, 4),
    (Fault::PartialCut, 3),
    (Fault::Pause, 2),
    (Fault::DiskStall, 3),
];

impl Simulation {
    /// A primary has just logged a step of a change of seats, and has yet to send it.
    pub(crate) fn harass_move(&mut self, primary: NodeId, world: WorldId, next: &Configuration) {
        let mut members: Vec<_> = next.nodes().collect();
        members.retain(|node| self.settings.has_machine(*node));
        if !self.is_growing() && self.dice.one_in(3) {
            let node = *self.dice.pick(&members);
            let machine = self.machine(node);
            machine.backups.push(machine.disk.back_up());
        }
        if self.is_calm() || !self.dice.one_in(self.storm.move_odds) {
            return;
        }
        let mut newcomers = (next.voters.lives())
            .filter(|it| next.is_joint() && next.outgoing.of(it.node) != Some(*it));
        let newcomer = newcomers.next().map(|it| it.node);
        match (newcomer, self.dice.within(0..6)) {
            (Some(joiner), 0) if joiner != primary => self.orphan_step(primary, joiner, &members),
            (Some(joiner), 1) if self.settings.is_fleet() && next.outgoing.of(joiner).is_none() => {
                self.countermand(joiner, primary, world)
            }
            _ => self.strike_members(&members),
        }
    }

    fn strike_members(&mut self, members: &[NodeId]) {
        probe::reached("sim: a fault strikes in the middle of a move");
        for _ in 0..self.dice.within(1..=3) {
            let (fault, node) = (*self.dice.weighted(MID_MOVE), *self.dice.pick(members));
            let delay = self.settings.flush_trip() * self.dice.magnitude(0..=200) as u32 / 100;
            let span = self.dice.millis(10..=3000);
            self.plan(fault, node, delay, span);
        }
    }

    /// The step reaches only the joiner, which then loses power. So the others elect a primary that
    /// has never heard of it, and the joiner comes back with a configuration that never was.
    fn orphan_step(&mut self, primary: NodeId, joiner: NodeId, members: &[NodeId]) {
        probe::reached("sim: a step of a move reaches only the joiner");
        let span = self.settings.tuning.peer_timeout * 4;
        for &member in members.iter().filter(|it| ![primary, joiner].contains(it)) {
            (self.network).cut(primary, member, Cut::Drops, self.now()..self.soon(span));
        }
        self.plan(
            Fault::Stop(Ending::PowerCut),
            joiner,
            self.settings.flush_trip(),
            span,
        );
    }

    /// The move is held up for long enough that the fleet controller orders another in its place.
    fn countermand(&mut self, joiner: NodeId, primary: NodeId, world: WorldId) {
        probe::reached("sim: a joiner is drained in the middle of its move");
        self.give_order(FleetRequest::Drain(joiner.to_string(), true), String::new());
        let span = self.dice.millis(200..=3000);
        self.hold_up(primary, |it| it == Address::Executor(world), span);
    }

    /// It counts as a harmed disk, until every world has replaced it.
    pub(super) fn lose_machine(&mut self, node: NodeId) -> Option<Blow> {
        let is_allowed =
            self.settings.is_fleet() && self.is_in_service(node) && self.has_sound_memory();
        (is_allowed && !self.checker.ledger.is_harmed(node) && self.may_harm(node)).then_some(())?;
        probe::reached("sim: a machine is lost for good");
        self.lose_for_good(node);
        Blow::sudden([node], format!("node {node} is gone for good"))
    }

    pub(super) fn lose_for_good(&mut self, node: NodeId) {
        self.fleet.lost.insert(node);
        self.stop(node, Ending::PowerCut);
        self.checker.ledger.harm(node);
    }

    /// Ends two of the directory's voters, if some game needs only one of them. It must go on serving.
    pub(super) fn fell_directory(&mut self) -> bool {
        let voters = self.voters(WorldId::DIRECTORY);
        if !self.is_sound() || voters.len() != 3 {
            return false;
        }
        let mut choices = voters.iter().map(|spared| {
            let victims: Vec<_> = voters.iter().copied().filter(|it| it != spared).collect();
            let worlds = self.checker.worlds().map(|(world, _)| world);
            let stranded: Vec<_> = worlds.filter(|it| !self.can_go_on(*it, &victims)).collect();
            (victims, stranded)
        });
        let leaves_a_game = |(_, stranded): &(_, Vec<_>)| {
            self.played_worlds().iter().any(|it| !stranded.contains(it))
        };
        let Some((victims, stranded)) = choices.find(leaves_a_game) else {
            return false;
        };

        probe::reached("sim: the directory is down for good");
        let fault = Fault::Stop(*self.dice.pick(&[Ending::Crash, Ending::PowerCut]));
        (self.storm.has_felled_directory, self.storm.stranded) = (true, stranded);
        self.storm.last_world = Some(directory::newest_world(self.directory()));
        (victims.into_iter()).for_each(|node| self.inflict(fault, node, NEVER));
        true
    }

    /// Whoever is left must know of the world already, since no one will tell them.
    fn can_go_on(&self, world: WorldId, victims: &[NodeId]) -> bool {
        let mut nodes = self.checker.ledger.members(world);
        let placement = directory::placement(self.directory(), world);
        nodes.extend(placement.into_iter().flat_map(|it| it.goal));
        let is_gone = |node: &&NodeId| victims.contains(node) || !self.is_in_service(**node);
        let knows =
            |node: &NodeId| victims.contains(node) || self.checker.ledger.has_entries(*node, world);
        let (ledger, mut others) = (&self.checker.ledger, self.sound_machines());
        others.retain(|it| !victims.contains(it));
        let is_enough_without = |&it| ledger.is_enough_without(world, &others, it);
        nodes.iter().filter(is_gone).count() <= 1
            && ledger.members(world).iter().all(knows)
            && victims.iter().any(is_enough_without)
    }

    /// Whether the directory's end has left a world with too few voters, or with one that no one will tell of it.
    /// Or whether lost machines have.
    pub(crate) fn is_stranded(&self, world: WorldId) -> bool {
        let ledger = &self.checker.ledger;
        let has_enough = || {
            let mut informed = self.sound_machines();
            informed.retain(|&it| ledger.has_entries(it, world));
            ledger.is_enough(world, &informed)
        };
        (self.storm.stranded.contains(&world) || self.lacks_machines(WorldId::DIRECTORY))
            && !has_enough()
            || self.lacks_machines(world)
            || self.storm.last_world.is_some_and(|last| world > last)
    }

    /// Whether lost machines have left too few for any operator's word to help. An entry needs a second disk, and
    /// two copies that differ need a third.
    pub(crate) fn lacks_machines(&self, world: WorldId) -> bool {
        let is_disputed = |it: &Stray| it.world == world && self.is_astray(it.node, world);
        !self.fleet.lost.is_empty()
            && match self.sound_machines().len() {
                0 | 1 => true,
                2 => self.stray.as_ref().is_some_and(is_disputed),
                _ => false,
            }
    }

    /// Whether one of a world's members is gone for good, or has the lasting fault.
    pub(crate) fn has_gap(&self, world: WorldId) -> bool {
        (self.checker.ledger.members(world).into_iter()).any(|it| self.is_out(it))
    }

    /// Whether a world was founded on so many machines that were gone that it never started. Its creation
    /// has then not been acknowledged, which is checked when it is answered.
    pub(crate) fn is_stillborn(&self, world: WorldId) -> bool {
        let (ledger, sound) = (&self.checker.ledger, self.sound_machines());
        !ledger.has_committed(world)
            && self.has_gap(world)
            && !ledger.is_enough(world, &sound)
            && self.culprit(world, &sound).is_none()
    }

    fn is_out(&self, node: NodeId) -> bool {
        !self.is_in_service(node) || self.storm.is_casualty(node)
    }

    pub(super) fn is_beside_a_gap(&self, node: NodeId) -> bool {
        let is_member = |world| self.checker.ledger.members(world).contains(&node);
        let mut worlds = self.checker.worlds().map(|(world, _)| world);
        self.is_in_service(node) && worlds.any(|it| is_member(it) && self.has_gap(it))
    }

    /// Whether no copy of any world is harmed.
    pub(super) fn is_sound(&self) -> bool {
        !self.is_growing()
            && self.checker.ledger.harmed().is_empty()
            && self.storm.holed.is_empty()
            && self.has_sound_memory()
    }

    fn has_sound_memory(&self) -> bool {
        self.is_set_up() && self.stray.is_none() && self.poison.is_none()
    }
}
