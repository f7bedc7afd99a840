//! An input that no binary but a fixed one can run, and what becomes of it.
//!
//! Whether the input runs or is condemned is not known when it is committed, so the history waits
//! there. A copy that runs it meanwhile is in doubt, and is kept from clients until it serves. That
//! settles the matter, or breaks a promise if the input has been condemned.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use reprise_disk::Entry;
use reprise_node::{Breadcrumbs, ExecutorEvent, Report};
use reprise_types::input::{Action, Batch, Input};
use reprise_types::whereabouts::Place;
use reprise_types::{LogIndex, NodeId, Position, WorldId, probe, wire};

use super::Blow;
use crate::checks::{Checked, Promise, Realm, require};
use crate::simulation::Simulation;

/// What a machine remembers of how its processes fared. Here even a power cut spares it, which
/// leaves out the one gap that `docs/RECOVERY.md` admits to.
#[derive(Clone, Default)]
pub(crate) struct Crumbs {
    pub(super) aborts: Vec<(WorldId, Place)>,
    reach: Arc<[AtomicU64; 32]>,
}

impl Breadcrumbs for Crumbs {
    fn aborts(&self) -> &[(WorldId, Place)] {
        &self.aborts
    }

    fn reach(&self, world: WorldId) -> &AtomicU64 {
        &self.reach[world.0 as usize % self.reach.len()]
    }
}

/// The one poison input of a run.
pub(crate) struct Poison {
    pub(super) world: WorldId,
    /// `None` until an input has been chosen.
    pub(super) place: Option<Place>,
    /// Whether it takes the process down, or only panics.
    aborts: bool,
    /// Whether the operator tries binaries, back and forth, as well as motions.
    pub(super) has_a_fix: bool,
    pub(super) fate: Option<Fate>,
    pub(super) fixed: BTreeSet<NodeId>,
    /// The nodes whose present state has been told to fail the input.
    warned: BTreeSet<NodeId>,
    in_doubt: BTreeSet<NodeId>,
    /// The nodes that have ever stopped at the input, and those that have ever run it.
    stopped: BTreeSet<NodeId>,
    ran: BTreeSet<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fate {
    Ran,
    Condemned,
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
            fate: None,
            fixed,
            warned: BTreeSet::new(),
            in_doubt: BTreeSet::new(),
            stopped: BTreeSet::new(),
            ran: BTreeSet::new(),
        });
        Blow::sudden([], format!("an input of world {world} will be poison"))
    }

    /// Whether the node's copy may have run the input, and has yet to show it.
    pub(crate) fn is_in_doubt(&self, node: NodeId, world: WorldId) -> bool {
        (self.poison.as_ref()).is_some_and(|it| it.world == world && it.in_doubt.contains(&node))
    }

    pub(crate) fn poisoned_entry(&self, realm: Realm) -> Option<LogIndex> {
        let poison = self
            .poison
            .as_ref()
            .filter(|it| Ok(it.world) == self.checker.world(realm))?;
        poison.place.map(|place| place.entry)
    }

    /// Looks at an event on its way to an executor, before the history does.
    pub(crate) fn watch_poison(
        &mut self,
        node: NodeId,
        world: WorldId,
        event: &ExecutorEvent,
    ) -> Checked {
        if let ExecutorEvent::Committed { first, entries, .. } = event {
            self.choose_input(world, *first, &entries[0])?;
        }
        let voters = self.voters(world);
        let Some((poison, place)) = self.poison_in(world) else {
            return Ok(());
        };
        match event {
            ExecutorEvent::Restore(state) => {
                poison.warned.remove(&node);
                if state.index >= place.entry {
                    self.doubt(node, world);
                }
            }
            ExecutorEvent::Condemn(_) => {
                poison.warned.insert(node);
                require!(
                    Promise::SerialOrder,
                    poison.fate.is_some()
                        || voters.iter().all(|voter| poison.stopped.contains(voter)),
                    "{place} of world {world} is condemned, and only {:?} have stopped at it",
                    poison.stopped
                );
                self.settle_fate(world, Fate::Condemned)?;
            }
            ExecutorEvent::Committed { first, entries, .. }
                if (first.0..first.0 + entries.len() as u64).contains(&place.entry.0)
                    && !poison.warned.contains(&node) =>
            {
                match (poison.fixed.contains(&node), poison.aborts) {
                    (true, _) => {
                        poison.ran.insert(node);
                        self.doubt(node, world);
                        self.hush_now_and_then(node, 3);
                    }
                    (false, true) => self.abort(node, world, place)?,
                    (false, false) => self.fail_executor(node, world, "poison".into(), Some(place)),
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Looks at a node's report. Returns whether the poison explains it.
    pub(crate) fn hear_of_poison(&mut self, node: NodeId, report: &Report) -> Checked<bool> {
        if let Report::Serving { world, ref refusal } = *report {
            let serving = &mut self.machine(node).serving;
            serving.retain(|it| *it != world);
            serving.extend(refusal.is_none().then_some(world));
        }
        match *report {
            Report::Stopped { world, ref reason } | Report::Rebuilding { world, ref reason } => {
                let poison = self
                    .poison_in(world)
                    .filter(|_| reason.contains("the input at"));
                let stopped = matches!(report, Report::Stopped { .. }).then_some(node);
                return Ok(poison.map(|(it, _)| it.stopped.extend(stopped)).is_some());
            }
            Report::Serving {
                world,
                refusal: None,
            } if self.is_in_doubt(node, world) => {
                self.watch_doubt(node, world)?;
            }
            // A majority has got past the input, and may now trim their logs.
            Report::Saved {
                world, position, ..
            } => {
                let is_news = |(it, place): (&mut Poison, Place)| {
                    it.fate.is_none() && Some(position) >= place.position
                };
                if self.poison_in(world).is_some_and(is_news) {
                    self.settle_fate(world, Fate::Ran)?;
                }
            }
            _ => {}
        }
        Ok(false)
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
        let history = self.checker.history_mut(world)?;
        let inputs = wire::decode::<Batch>(&entry.data).map_or(Vec::new(), |it| it.inputs);
        if inputs.is_empty() || inputs.iter().any(is_publish) || !history.wait_at(index) {
            return Ok(());
        }
        let position = history.position().0 + self.dice.within(1..=inputs.len() as u64);
        poison.place = Some(Place {
            entry: index,
            position: Some(Position(position)),
        });
        self.call_operator();
        self.strip_a_voter_now_and_then(world);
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

    fn doubt(&mut self, node: NodeId, world: WorldId) {
        if let Some((poison, _)) = self.poison_in(world)
            && poison.fate != Some(Fate::Ran)
            && poison.in_doubt.insert(node)
        {
            self.cut_off_sockets(node);
            self.cut_off_requests(node);
        }
    }

    /// A copy in doubt has had a turn, or begun to serve. It shows the input once it has run it.
    pub(super) fn watch_doubt(&mut self, node: NodeId, world: WorldId) -> Checked {
        let reached = self.copy(node, world).map(|copy| copy.position());
        let input = self.poison_in(world).and_then(|(_, place)| place.position);
        if reached < input || !self.machine(node).serving.contains(&world) {
            return Ok(());
        }
        self.end_doubt(node, world)
    }

    /// The copy serves, so whatever it holds is there to be seen.
    fn end_doubt(&mut self, node: NodeId, world: WorldId) -> Checked {
        let Some(reached) = self.copy(node, world).map(|copy| copy.position()) else {
            return Ok(());
        };
        let (_, place) = self.poison_in(world).expect("only poison casts doubt");
        let (ledger, mut objectors) = (&self.checker.ledger, self.voters(world));
        objectors.extend(ledger.leaver_after(world, place.entry));
        let is_deleted = ledger.is_deleted(world);
        let poison = self.poison.as_mut().expect("it has a place");
        poison.in_doubt.remove(&node);
        if poison.fate.is_none() && Some(reached) >= place.position {
            // A read copy may be removed before it can object, and the voters may then fail the input.
            require!(
                Promise::SerialOrder,
                is_deleted || objectors.iter().any(|it| poison.ran.contains(it)),
                "node {node} shows {place} of world {world}, which no voter has run"
            );
            self.settle_fate(world, Fate::Ran)?;
            self.hush_now_and_then(node, 1);
        }
        self.watch_copy(node, world)
    }

    fn settle_fate(&mut self, world: WorldId, fate: Fate) -> Checked {
        let (poison, place) = self.poison_in(world).expect("only poison has a fate");
        let Some(earlier) = poison.fate.replace(fate) else {
            match fate {
                Fate::Ran => probe::reached("sim: a fixed binary runs a poison input"),
                Fate::Condemned => probe::reached("sim: a poison input is condemned"),
            }
            let condemned = place.position.filter(|_| fate == Fate::Condemned);
            return self.checker.history_mut(world)?.go_on(condemned);
        };
        require!(
            Promise::SerialOrder,
            earlier == fate,
            "{place} of world {world} has been shown to have run, and is then condemned"
        );
        Ok(())
    }
}

fn is_publish(input: &Input) -> bool {
    matches!(input, Input::Keyed(keyed) if matches!(keyed.action, Action::Publish { .. }))
}
