//! What goes wrong, when, and to whom.
//!
//! A run has a storm and then a calm. In the storm, faults come at random and also on cue: just
//! after a vote, an election or a commit, where they do the most harm. Each ends by the time the storm
//! does, except for one that may last for ever.

mod addresses;
mod binaries;
mod clock_waits;
mod clocks;
mod flips;
mod fullness;
mod growth;
mod harm;
mod held_publishes;
mod kinds;
mod lasting;
mod links;
mod machines;
mod memory;
mod moves;
mod overstep;
mod plots;
mod poison;
mod remedies;
mod rewind;
mod rot;
mod scenarios;
mod snapshot_rot;
mod twins;
mod waits;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reprise_types::input::Input;
use reprise_types::{Moment, NodeId, Position, WorldId};

pub(crate) use self::binaries::Binary;
use self::kinds::FAULTS;
pub(crate) use self::kinds::Fault;
use self::lasting::NEVER;
pub(crate) use self::memory::Stray;
pub(crate) use self::poison::{Crumbs, Poison};
pub(crate) use self::rewind::is_rewinders;
pub use self::scenarios::{SCENARIOS, Scenario};
pub(crate) use self::snapshot_rot::Rot;
pub(crate) use self::twins::Twin;
use crate::checks::Checked;
use crate::clock::Clock;
use crate::cluster::Ending;
use crate::dice::Dice;
use crate::simulation::{Event, Simulation};

/// A moment at which a node is easy to hurt.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Cue {
    Voted,
    Elected,
    Committed,
    Cleared,
    /// A step of writing, sending, receiving, loading or removing a snapshot.
    SnapshotWork,
    Trimmed,
    /// The fleet controller has planned a move.
    Ordered,
}

pub(crate) enum FaultEvent {
    /// It is time for the next fault at random.
    Next,
    /// A cue has drawn a fault on to this node.
    Strike(NodeId),
    /// A step of a plot, and when it ends.
    Planned(Fault, NodeId, Moment),
    /// A full disk has room again.
    Room(NodeId),
    /// An operator tries something against a poison input.
    Operator,
    /// A node has just run a poison input, and its peers are not to hear of it.
    Hush(NodeId),
    /// An operator gives a node another binary.
    Install,
    /// A machine is given less memory, or has it back.
    Resize,
    /// Connections pass between two machines with one name, or the second is switched off.
    Reroute,
    /// The storm is over.
    Calm,
    /// The fault that never heals may strike this node.
    Last(NodeId),
    /// Every copy of a world may be harmed, but for this node's.
    Overstep(WorldId, NodeId),
    /// An operator looks for worlds that wait for a node which will never answer.
    Inspect,
}

/// One seed's faults.
#[derive(Clone, Debug, Default)]
pub(crate) struct Storm {
    mix: Vec<(Fault, u32)>,
    mean_gap: Duration,
    longest_us: u64,
    /// One in so many cues draws a fault.
    cue_odds: u32,
    /// One in so many steps of a move draws a fault on to those who take part.
    move_odds: u32,
    /// Whether the next entry that a primary sends walks into one.
    has_ambush: bool,
    /// The nodes whose logs have holes that only the others can fill. No more may be lost meanwhile.
    pub(crate) holed: BTreeSet<NodeId>,
    pub(crate) ends: Moment,
    /// The fault that never heals, and the nodes that it touches.
    lasting: Option<Fault>,
    /// When nothing was left owing but a publish that needs an operator.
    pub(crate) publish_held_at: Option<Moment>,
    clock_waits: clock_waits::ClockWaits,
    casualties: Vec<NodeId>,
    /// Whether that is the end of two of the directory's voters, and the worlds that go with them.
    pub(crate) has_felled_directory: bool,
    /// A voter is yet to die for good, so no other may go astray.
    pub(crate) spares_lenders: bool,
    stranded: Vec<WorldId>,
    /// The newest world then. No node can be sure of one that is created by the directory's last entries.
    last_world: Option<WorldId>,
    /// Whether some world could not go on until an operator declared a machine lost.
    pub(crate) has_needed_operator: bool,
    /// The time that has gone by while every machine was frozen, and that the simulation has skipped.
    pub(crate) frozen_for: Duration,
    /// The nodes that have refused the first founder as being of another founding, or been refused by it.
    strangers_to_first: BTreeSet<NodeId>,
    /// Whether two copies of some world have been harmed at once.
    has_overstepped: bool,
    /// Where each forfeit world was once all of its voters had committed again.
    revival_lines: BTreeMap<WorldId, Position>,
    /// Whether a cluster with fewer than three founders has come to have three voters for every world.
    has_grown: bool,
    /// The clock of a node that was a world's only voter, without the errors that it has had since.
    former_lone_clocks: BTreeMap<(WorldId, NodeId), Clock>,
    /// The nodes that have had too little memory or disk.
    pub(crate) crowded: BTreeSet<NodeId>,
    /// Inputs as they were once a bit had flipped in them.
    flipped_inputs: Vec<Input>,
    /// The node on which a bit flips in every publish, so that the primary drops it.
    spoils_publishes: Option<NodeId>,
}

impl Storm {
    pub(crate) fn draw(dice: &mut Dice) -> Self {
        let odds = dice.within(1..=4);
        let mut mix = FAULTS.to_vec();
        mix.retain(|_| dice.one_in(odds));
        mix.push(*dice.pick(FAULTS));
        for (_, weight) in &mut mix {
            *weight *= dice.within(1..=4);
        }
        Self {
            mix,
            mean_gap: dice.millis(100..=2000),
            longest_us: dice.magnitude(200_000..=8_000_000),
            cue_odds: *dice.pick(&[0, 0, 3, 6, 20]),
            move_odds: *dice.pick(&[0, 2, 4, 12]),
            has_ambush: false,
            holed: BTreeSet::new(),
            ends: Moment(0) + dice.millis(4000..=20_000),
            lasting: None,
            publish_held_at: None,
            clock_waits: Default::default(),
            casualties: Vec::new(),
            has_felled_directory: false,
            spares_lenders: false,
            stranded: Vec::new(),
            last_world: None,
            has_needed_operator: false,
            frozen_for: Duration::ZERO,
            strangers_to_first: BTreeSet::new(),
            has_overstepped: false,
            revival_lines: BTreeMap::new(),
            has_grown: false,
            former_lone_clocks: BTreeMap::new(),
            crowded: BTreeSet::new(),
            flipped_inputs: Vec::new(),
            spoils_publishes: None,
        }
    }

    /// One with no faults, which never ends, so that clients keep playing.
    pub(crate) fn none() -> Self {
        Self {
            ends: NEVER,
            ..Self::default()
        }
    }

    pub(crate) fn is_casualty(&self, node: NodeId) -> bool {
        self.casualties.contains(&node)
    }

    /// Whether the lasting fault keeps a node from doing its part in a world. Either end of a cut link can.
    pub(crate) fn disables(
        &self,
        node: NodeId,
        world: WorldId,
        is_behind: bool,
        is_writing: bool,
    ) -> bool {
        self.is_casualty(node)
            && match self.lasting {
                Some(Fault::PartialCut | Fault::OneWayCut) => self.casualties.len() == 1,
                Some(Fault::HungExecutor(hung)) => hung == world && is_behind,
                Some(Fault::HungViews(_)) => false,
                Some(Fault::DiskStall | Fault::DiskFull) => is_writing,
                _ => true,
            }
    }

    /// Whether the mix has anything that could make a snapshot fail.
    pub(crate) fn may_spoil_snapshots(&self) -> bool {
        use Fault::{Damage, DiskError, DiskFull, RollBack};
        let may_spoil = |fault| matches!(fault, DiskError | DiskFull | Damage | RollBack);
        !self.casualties.is_empty()
            || self.has_overstepped
            || self.mix.iter().any(|(fault, _)| may_spoil(*fault))
    }

    /// The storm's start and its end. Some begin before the cluster has formed.
    pub(crate) fn first_events(&self, dice: &mut Dice) -> [(Moment, FaultEvent); 2] {
        let start = Moment(0) + dice.millis(10..=2000);
        [(start, FaultEvent::Next), (self.ends, FaultEvent::Calm)]
    }
}

impl Simulation {
    pub(crate) fn is_calm(&self) -> bool {
        self.now() >= self.storm.ends
    }

    pub(crate) fn fault_event(&mut self, event: FaultEvent) -> Checked {
        self.review_growth();
        match event {
            FaultEvent::Calm => {
                self.end_flipped_processes();
                return self.calm_down();
            }
            FaultEvent::Inspect => return self.write_off_what_holds_worlds_up(),
            // But for the rot, which is to be the last fault, the run would have ended by now.
            FaultEvent::Last(_) | FaultEvent::Overstep(..) if self.rot.has_begun() => {}
            FaultEvent::Last(node) => self.inflict_for_good(node),
            FaultEvent::Overstep(world, survivor) => self.overstep(world, survivor),
            FaultEvent::Reroute => self.reroute(),
            FaultEvent::Operator => return self.treat_poison(),
            _ if self.is_calm() => {}
            FaultEvent::Room(node) => self.machine(node).disk.set_full(false),
            FaultEvent::Install => self.install(),
            FaultEvent::Resize => self.resize_some_machine(),
            FaultEvent::Hush(node) => self.hush(node),
            FaultEvent::Planned(fault, node, until) => self.inflict(fault, node, until),
            FaultEvent::Strike(node) => self.strike(node),
            FaultEvent::Next => {
                let victim = self.choose_victim();
                self.strike(victim);
                let gap = self.storm.mean_gap * self.dice.magnitude(1..=400) as u32 / 100;
                self.agenda.after(gap, Event::Fault(FaultEvent::Next));
            }
        }
        Ok(())
    }

    /// Something delicate has just happened on a node.
    pub(crate) fn cue(&mut self, cue: Cue, node: NodeId) {
        let rarity = match cue {
            Cue::Voted | Cue::Cleared | Cue::Ordered => 2,
            Cue::Elected => 1,
            Cue::Trimmed => 5,
            Cue::SnapshotWork => 40,
            Cue::Committed => 50,
        };
        if self.dice.one_in(self.storm.cue_odds * rarity) {
            let delay = self.dice.micros(1..=20_000);
            (self.agenda).after(delay, Event::Fault(FaultEvent::Strike(node)));
        }
    }

    /// A primary, as often as not.
    fn choose_victim(&mut self) -> NodeId {
        let worlds = self.checker.worlds();
        let primaries = worlds.filter_map(|(world, _)| self.checker.ledger.primary(world));
        let primaries: Vec<NodeId> = primaries.collect();
        match self.dice.pick_any(&primaries) {
            Some(primary) if self.dice.one_in(2) => *primary,
            _ => self.settings.any_node(&mut self.dice),
        }
    }

    fn is_everyone_up(&self) -> bool {
        let voters = self
            .settings
            .node_ids()
            .filter(|it| self.settings.may_vote(*it));
        (voters.filter(|it| self.is_in_service(*it))).all(|it| self.life(it).is_some())
    }

    fn strike(&mut self, node: NodeId) {
        let fault = *self.dice.weighted(&self.storm.mix);
        let shortest_us = *self.dice.pick(&[1000, 100_000]);
        let duration = self.dice.micros(shortest_us..=self.storm.longest_us);
        let until = match fault {
            Fault::Absence if self.is_everyone_up() => self.storm.ends,
            _ => self.storm.ends.min(self.now() + duration),
        };
        self.back_up_now_and_then();
        self.inflict(fault, node, until);
    }

    fn inflict(&mut self, fault: Fault, node: NodeId, until: Moment) {
        let outcome = match fault {
            _ if !self.settings.has_machine(node) => None,
            _ if fault.is_loss() && (self.is_growing() || !self.storm.holed.is_empty()) => None,
            Fault::Stop(ending) => self.take_down(node, ending, until),
            Fault::StopAmidDiskWork(ending) => self.light_fuse(node, ending, until),
            Fault::Absence => self.take_down(node, Ending::Crash, until),
            Fault::Blackout => self.black_out(until),
            Fault::Stutter => self.stutter(node),
            Fault::Readdress => self.readdress_alone(node, until),
            Fault::HandOver => self.hand_over(node, false, until),
            Fault::Shutdown => self.hand_over(node, true, until),
            Fault::Pause => self.pause(node, until),
            Fault::BusyThread => self.busy_thread(node, until),
            Fault::Starvation | Fault::SlowViews => self.starve(fault, node, until),
            Fault::HungExecutor(world) => self.hang_executor(node, world),
            Fault::HungViews(world) => self.hang_views(node, world),
            Fault::Twin => self.duplicate_machine(node, until),
            Fault::DiskStall => self.stall_disks(vec![node], until),
            Fault::EveryDiskStalls => self.stall_disks(self.settings.node_ids().collect(), until),
            Fault::DiskError => self.arm_disk_error(node),
            Fault::DiskFull => self.fill_disk(node, until),
            Fault::Wipe
            | Fault::RollBack
            | Fault::Damage
            | Fault::LostLog
            | Fault::LostSnapshots => self.harm_disk(fault, node, until),
            Fault::Rot => self.rot(node),
            Fault::EveryLogRots => self.rot_every_log(until),
            Fault::Loss => self.lose_machine(node),
            Fault::Ambush => return self.storm.has_ambush = true,
            Fault::Misstep | Fault::BitFlip | Fault::ExecutorPanic | Fault::ViewActorPanic => {
                self.lead_astray(fault, node)
            }
            Fault::StateFlip | Fault::MirrorFlip => self.lead_astray(fault, node),
            Fault::EntryFlip => self.flip_some_entry(node),
            Fault::InputFlip => self.doom_next_input(node),
            Fault::Poison => self.brew_poison(),
            Fault::ClockJump => self.jump_clock(node),
            Fault::EveryClockLeaps => self.leap_clocks(),
            Fault::EveryClockGlitches => self.glitch_clocks(until),
            Fault::TwoClocksJump => self.jump_two_clocks(node, until),
            Fault::ClockIsSet => self.set_clock(node),
            Fault::LongOutage => self.long_outage(until),
            Fault::Isolate => self.isolate(node, until),
            Fault::OneWayCut => self.cut_one_way(node, until),
            Fault::PartialCut => self.cut_one_link(node, until),
            Fault::Squeeze => self.squeeze(node, until),
            Fault::Flapping => self.flap(node, until),
            Fault::ConnectionReset => self.reset_connection(node),
            Fault::PlayerCrash => self.crash_player(until),
            Fault::PlayerPause => self.pause_player(until),
            Fault::SocketReset => self.reset_socket(),
            Fault::SocketSilence => self.silence_socket(),
            Fault::StrandedCalls => self.strand_calls(),
            Fault::Farewell(player) => self.end_client(player, true, until),
        };
        self.record(fault, outcome, until);
    }

    fn record(&mut self, fault: Fault, blow: Option<Blow>, until: Moment) {
        let Some(Blow { nodes, text, lasts }) = blow else {
            return;
        };

        let now = self.now();
        if until > self.storm.ends.max(now) {
            self.storm.lasting = Some(fault);
            self.storm.casualties.extend(&nodes);
        }
        let (until, span) = match lasts {
            false => (now, String::new()),
            true if until > self.storm.ends.max(now) => (until, ", for good".into()),
            true => (until, format!(", for {} ms", until.since(now).as_millis())),
        };
        self.trace
            .fault(now..until, &nodes, fault.legend(), text + &span);
    }
}

/// What a fault did, for the timeline.
pub(crate) struct Blow {
    nodes: Vec<NodeId>,
    text: String,
    lasts: bool,
}

impl Blow {
    pub(crate) fn lasting(nodes: impl Into<Vec<NodeId>>, text: String) -> Option<Self> {
        let (nodes, lasts) = (nodes.into(), true);
        Some(Self { nodes, text, lasts })
    }

    pub(crate) fn sudden(nodes: impl Into<Vec<NodeId>>, text: String) -> Option<Self> {
        let (nodes, lasts) = (nodes.into(), false);
        Some(Self { nodes, text, lasts })
    }
}
