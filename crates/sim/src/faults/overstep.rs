//! Beyond the fault model: two copies of one world are harmed at once, both in ways that show.
//!
//! The world must then stop, or be right, so every check stays on. It owes progress again once an
//! operator has accepted the loss. If a surviving copy has every committed entry, nothing may be lost
//! even then. Otherwise the world's history has forked, and it is *forfeit*: its copies must come to agree
//! and to commit, and its players to follow what [comes after](crate::checks::Checker::sequels).

use reprise_directory as directory;
use reprise_node::survey::{Survey, Verdict};
use reprise_node::{RecoveryRequest, RequestKind};
use reprise_types::{NodeId, WorldId, probe};
use reprise_wal::Mark;

use super::lasting::NEVER;
use super::{Fault, FaultEvent};
use crate::cluster::Ending;
use crate::network::Cut;
use crate::simulation::{Event, Simulation};

impl Simulation {
    /// Chooses the copy that is to survive, and as often as not lets it fall behind first.
    pub(super) fn prepare_overstep(&mut self) {
        let world = self.dice.pick_any(&self.played_worlds()).copied();
        let voters = world.map_or(Vec::new(), |it| self.voters(it));
        if let Some((world, &survivor)) = world.zip(self.dice.pick_any(&voters)) {
            let lag = self.dice.millis(20..=200) * u32::from(self.dice.one_in(2));
            for voter in voters {
                (self.network).cut(voter, survivor, Cut::Drops, self.now()..self.now() + lag);
            }
            self.agenda
                .after(lag, Event::Fault(FaultEvent::Overstep(world, survivor)));
        }
    }

    /// The directory is left with a whole copy, since a storm could take anything from it. A scenario does not.
    pub(super) fn overstep(&mut self, world: WorldId, survivor: NodeId) {
        let mut victims = self.voters(world);
        victims.retain(|&it| it != survivor && self.is_in_service(it));
        let ledger = &self.checker.ledger;
        let is_whole =
            |it: &NodeId| !victims.contains(it) && ledger.holds_all(*it, WorldId::DIRECTORY);
        let has_survivor = ledger
            .lasting_voters(WorldId::DIRECTORY)
            .iter()
            .any(is_whole);
        if victims.len() != 2 || !has_survivor || !self.is_sound() || !self.fleet.lost.is_empty() {
            return self.try_again(FaultEvent::Overstep(world, survivor));
        }

        probe::reached("sim: two copies of one world are harmed");
        for node in victims {
            let machine = self.machine(node);
            let would_show = machine.disk.load().is_some() && !machine.backups.is_empty();
            let harms = [Fault::Wipe, Fault::LostLog, Fault::RollBack];
            let harm = *self.dice.pick(&harms[..2 + usize::from(would_show)]);
            self.harm_regardless(harm, node);
        }
        self.storm.has_overstepped = true;
    }

    /// The process crashes, so the mark is there to show up an old disk. Its last words are lost.
    pub(super) fn harm_regardless(&mut self, harm: Fault, node: NodeId) {
        let now = self.now();
        let blow = self.spoil_disk(harm, node, Ending::Crash, now);
        self.machine(node).silenced = Some(self.machine(node).life);
        self.record(harm, blow, now);
    }

    /// A world may need this within the fault model too, if it was founded on two lives that had ended.
    pub(super) fn may_accept_loss(&self, world: WorldId) -> bool {
        self.storm.has_overstepped || !self.checker.ledger.has_committed(world)
    }

    /// As `reprise recover --accept-loss` does.
    pub(super) fn accept_loss(&mut self, world: WorldId) {
        let machines = self.sound_machines().into_iter();
        let inventory = |node| {
            Some(
                self.machine(node)
                    .process
                    .as_ref()?
                    .replicator()
                    .inventory(),
            )
        };
        let survey = Survey(machines.filter_map(inventory).collect());
        let silent = Vec::from_iter(survey.silent().iter().map(|it| it.id));
        if !silent.is_empty() {
            return silent.into_iter().for_each(|it| self.write_off_silent(it));
        }
        let Verdict::Stand(candidate, last) = survey.judge(world) else {
            return;
        };
        probe::reached("sim: an operator accepts a loss");
        self.storm.has_needed_operator |= !self.storm.has_overstepped;
        // A copy that the directory has taken away may be gone, or out of touch, at any moment.
        let (tables, voters) = (self.directory(), self.checker.ledger.lasting_voters(world));
        let is_listed = |node| match world {
            WorldId::DIRECTORY => !directory::is_retired(tables, node),
            _ => directory::copy(tables, world, node).is_some(),
        };
        let mut kept = self.sound_machines();
        kept.retain(|&node| voters.contains(&node) || is_listed(node));
        if self.checker.ledger.accept_loss(world, &kept) {
            probe::reached("sim: a world goes on without committed entries");
            self.cut_off_deleted_games();
        }
        if world == WorldId::DIRECTORY {
            self.administrator.on_loss_in_directory();
        }
        let text = format!("an operator accepts the loss in world {world}");
        self.trace.note(self.agenda.now(), &[], text);
        let order =
            RequestKind::Recover(RecoveryRequest::AcceptLoss(world, last, Default::default()));
        self.ask_as_operator(candidate, order, String::new());
    }

    /// The command waits for every listed node, so one that will never be of use is switched off, and then
    /// declared lost.
    fn write_off_silent(&mut self, node: NodeId) {
        if self.sound_machines().contains(&node) {
            return;
        }
        probe::reached("sim: a survey waits for a node");
        match self.machine(node).process.is_some() {
            true => {
                self.storm.casualties.clear();
                self.inflict(Fault::Stop(Ending::PowerCut), node, NEVER);
            }
            false => self.declare_lost(node),
        }
    }

    /// The voters of a forfeit world, as the directory has them.
    pub(super) fn listed_voters(&self, world: WorldId) -> Vec<NodeId> {
        let placement = directory::placement(self.directory(), world);
        let mut voters = placement.map_or(Vec::new(), |it| it.seating.voters);
        voters.retain(|it| self.sound_machines().contains(it));
        voters
    }

    /// Each voter must commit in the new era, and then come as far as the world had when the last of them did.
    pub(crate) fn owed_by_forfeit_worlds(&mut self) -> Option<String> {
        let worlds = self
            .checker
            .worlds()
            .filter(|it| self.checker.ledger.is_forfeit(it.0));
        Vec::from_iter(worlds)
            .into_iter()
            .find_map(|(world, realm)| {
                let state = |&node: &NodeId| {
                    let state = self.forfeit_state(node, world);
                    state.filter(|_| self.checker.ledger.has_revived(node, world))
                };
                let states: Vec<_> = self.listed_voters(world).iter().map(state).collect();
                let history = (self.checker.sequels(realm).next())
                    .filter(|_| states.iter().all(Option::is_some));
                let line = history.map(|it| {
                    *self
                        .storm
                        .revival_lines
                        .entry(world)
                        .or_insert(it.position())
                });
                let is_there = |&state: &Option<_>| {
                    state
                        .zip(history)
                        .is_some_and(|((position, hashes), history)| {
                            Some(position) >= line && history.hashes_at(position) == Some(hashes)
                        })
                };
                (!states.iter().all(is_there)).then(|| {
                    format!("world {world} has not revived: its copies are at {states:x?}")
                })
            })
    }
}
