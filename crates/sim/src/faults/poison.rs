//! An input that no binary but a fixed one can run, and what becomes of it.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use reprise_node::{CrashRecord, ExecutorEvent, Leads, Reach, Report};
use reprise_types::input::{Action, Batch, Input};
use reprise_types::whereabouts::Place;
use reprise_types::{LogIndex, NodeId, Position, Timestamp, WorldId, probe};
use reprise_wal::Entry;

use super::Blow;
use super::rewind::Rewinder;
use crate::checks::{Checked, Promise, require};
use crate::simulation::Simulation;

/// What a machine remembers of how its processes fared.
#[derive(Clone, Default)]
pub(crate) struct Crumbs {
    pub(super) aborts: Vec<(WorldId, Place)>,
    reach: Arc<[Reach; 32]>,
    leads: Arc<Mutex<Option<Leads>>>,
    /// When the node last ran. It is on the disk.
    pub(crate) time: Arc<Mutex<Option<Timestamp>>>,
}

impl Crumbs {
    /// Forgets what is kept in memory, beside the mark.
    pub(crate) fn clear_memory(&mut self) {
        (self.reach, self.leads) = Default::default();
    }

    /// The next process's steady clock reads zero so much later than the last one's.
    pub(crate) fn shift_leads(&self, micros: i64) {
        if let Some(leads) = self.leads() {
            self.note_leads(leads.shifted(micros));
        }
    }
}

impl CrashRecord for Crumbs {
    fn aborts(&self) -> &[(WorldId, Place)] {
        &self.aborts
    }

    fn reach(&self, world: WorldId) -> &Reach {
        &self.reach[world.0 as usize % self.reach.len()]
    }

    fn leads(&self) -> Option<Leads> {
        *self.leads.lock().expect("no holder panics")
    }

    fn note_leads(&self, leads: Leads) {
        *self.leads.lock().expect("no holder panics") = Some(leads);
    }

    fn last_time(&self) -> Option<Timestamp> {
        *self.time.lock().expect("no holder panics")
    }

    fn note_time(&self, time: Timestamp) {
        *self.time.lock().expect("no holder panics") = Some(time);
    }
}

/// The one poison input of a run.
pub(crate) struct Poison {
    pub(super) world: WorldId,
    /// `None` until an input has been chosen.
    pub(super) place: Option<Place>,
    /// Whether it takes the process down, or only panics.
    aborts: bool,
    /// Whether the operator has a fixed binary, and tries it back and forth, as well as a rewind.
    pub(super) has_a_fix: bool,
    pub(super) fixed: BTreeSet<NodeId>,
    /// The nodes that have served a state from beyond the input.
    pub(super) shown_by: BTreeSet<NodeId>,
    pub(super) rewinder: Rewinder,
    /// While a scenario is in charge, no voter loses its snapshots, and the world is not deleted. Nor does
    /// chance strike a fixed binary before the operator has decided.
    pub(super) is_scripted: bool,
}

impl Simulation {
    /// A copy that goes astray needs both others to outvote it, so a run has one or the other.
    pub(super) fn brew_poison(&mut self) -> Option<Blow> {
        (self.poison.is_none() && self.stray.is_none() && self.is_set_up()).then_some(())?;
        self.fleet.lost.is_empty().then_some(())?;
        let mut worlds = self.played_worlds();
        if worlds.iter().any(|it| !self.read_copies(*it).is_empty()) {
            worlds.retain(|it| !self.read_copies(*it).is_empty());
        }
        let world = *self.dice.pick_any(&worlds)?;
        let voters = self.voters(world);
        let has_a_fix = !self.dice.one_in(3);
        // A node may have had the fixed binary all along, and so be serving when the input comes.
        let is_fixed = |node: &NodeId| {
            has_a_fix && self.dice.one_in(if voters.contains(node) { 12 } else { 2 })
        };
        let fixed = self.settings.node_ids().filter(is_fixed).collect();
        self.poison = Some(Poison {
            world,
            place: None,
            aborts: !self.dice.one_in(3),
            has_a_fix,
            fixed,
            shown_by: BTreeSet::new(),
            rewinder: Rewinder::default(),
            is_scripted: false,
        });
        Blow::sudden([], format!("an input of world {world} will be poison"))
    }

    /// Looks at an event on its way to an executor, before the history does.
    pub(crate) fn watch_poison(
        &mut self,
        node: NodeId,
        world: WorldId,
        event: &ExecutorEvent,
    ) -> Checked {
        let ExecutorEvent::Committed { first, entries, .. } = event else {
            return Ok(());
        };
        self.choose_input(world, *first, &entries[0])?;
        let delivered = first.0..first.0 + entries.len() as u64;
        let is_delivered = |(_, place): &(_, Place)| delivered.contains(&place.entry.0);
        let Some((poison, place)) = self.poison_in(world).filter(is_delivered) else {
            return Ok(());
        };
        match (poison.fixed.contains(&node), poison.aborts) {
            (true, _) => {
                probe::reached("sim: a fixed binary runs a poison input");
                if !poison.is_scripted || poison.rewinder.has_decided() {
                    self.hush_now_and_then(node, 3);
                }
            }
            (false, true) => self.abort(node, world, place)?,
            (false, false) => self.fail_executor(node, world, "poison".into(), Some(place)),
        }
        Ok(())
    }

    /// Looks at a node's report. Returns whether the poison explains it.
    pub(crate) fn hear_of_poison(&mut self, node: NodeId, report: &Report) -> Checked<bool> {
        if let Report::Serving { world, ref refusal } = *report {
            let serving = &mut self.machine(node).serving;
            serving.retain(|it| *it != world);
            serving.extend(refusal.is_none().then_some(world));
            self.watch_showing(node, world);
        }
        Ok(match *report {
            Report::Stopped { world, ref reason } | Report::Rebuilding { world, ref reason } => {
                self.poison_in(world).is_some() && reason.contains("the input at")
            }
            _ => false,
        })
    }

    /// A copy has had a turn, or begun to serve.
    pub(super) fn watch_showing(&mut self, node: NodeId, world: WorldId) {
        let is_serving = self.machine(node).serving.contains(&world);
        let reached = self.position_at(node, world);
        let is_shown = |(_, place): &(_, Place)| is_serving && reached >= place.position;
        if let Some((poison, _)) = self.poison_in(world).filter(is_shown) {
            poison.shown_by.insert(node);
        }
    }

    fn poison_in(&mut self, world: WorldId) -> Option<(&mut Poison, Place)> {
        let poison = self.poison.as_mut().filter(|it| it.world == world)?;
        poison.place.map(|place| (poison, place))
    }

    /// Any transaction will do, except a publish, without which the clients would wait for ever.
    fn choose_input(&mut self, world: WorldId, index: LogIndex, entry: &Entry) -> Checked {
        let is_calm = self.is_calm();
        let is_due = |it: &&mut Poison| it.world == world && it.place.is_none() && !is_calm;
        let Some(poison) = self.poison.as_mut().filter(is_due) else {
            return Ok(());
        };
        let history = self.checker.history(world)?;
        let is_next = index.0 == history.entries() + 1;
        let inputs = Batch::from_entry(&entry.data).map_or(Vec::new(), |it| it.inputs);
        if inputs.is_empty() || inputs.iter().any(is_publish) || !is_next {
            return Ok(());
        }
        let position = history.position().0 + self.dice.within(1..=inputs.len() as u64);
        poison.place = Some(Place {
            entry: index,
            position: Some(Position(position)),
        });
        let is_scripted = poison.is_scripted;
        self.call_operator();
        if !is_scripted {
            self.strip_a_voter_now_and_then(world);
        }
        Ok(())
    }

    fn abort(&mut self, node: NodeId, world: WorldId, place: Place) -> Checked {
        let now = self.now();
        self.trace
            .note(now, &[node], format!("node {node} aborts at {place}"));
        let machine = self.machine(node);
        machine.crumbs.aborts.push((world, place));
        require!(
            Promise::NoBreakdown,
            machine.crumbs.aborts.len() <= 2,
            "{place} takes node {node} down a third time"
        );
        (machine.process.iter_mut()).for_each(|process| process.end_executor(world));
        self.exit_at(node, now);
        Ok(())
    }
}

fn is_publish(input: &Input) -> bool {
    matches!(input.keyed(), Some(keyed) if matches!(keyed.action, Action::Publish { .. }))
}
