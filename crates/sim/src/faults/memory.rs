//! One copy going astray: a bit flips in its memory, it runs a step differently, or it panics.
//!
//! Such a copy may answer wrongly until a hash catches it, so its answers are kept from the clients.
//! What is checked is that it is caught and healed, and that the fault never spreads: not to another
//! copy, and not to a snapshot that a log has been trimmed to.

use std::collections::BTreeSet;
use std::time::Duration;

use reprise_node::{ReplicatorEvent, ViewActorId};
use reprise_store::Tables;
use reprise_types::input::{Action, Batch, Input, Invocation, Packing};
use reprise_types::whereabouts::Place;
use reprise_types::{LogIndex, NodeId, WorldId, probe, wire};
use reprise_wal::Entry;
use reprise_world::Part;

use super::{Blow, Fault};
use crate::checks::{Checked, Realm};
use crate::cluster::Mail;
use crate::simulation::Simulation;

/// Well below the number of rebuilds after which a copy gives up.
const MAX_BLOWS: u32 = 4;
/// A flipped bit is owed a cure only if an audit comes round within the run.
const LONGEST_AUDIT_INTERVAL: Duration = Duration::from_secs(5);

/// The one copy that goes astray in a run, however often.
#[derive(Clone, Debug)]
pub(crate) struct Stray {
    pub(crate) node: NodeId,
    pub(crate) world: WorldId,
    blows: u32,
    will_misstep: bool,
    /// What it then runs in place of the call, if not the same with a bit flipped.
    substitute: Option<Invocation>,
    /// The nodes whose present state of the world has been wrong.
    tainted: BTreeSet<NodeId>,
}

impl Stray {
    fn new(node: NodeId, world: WorldId) -> Self {
        Self {
            node,
            world,
            blows: 0,
            will_misstep: false,
            substitute: None,
            tainted: BTreeSet::new(),
        }
    }
}

impl Simulation {
    /// A log has been trimmed. If that leaves a voter in need of a snapshot, now is the worst time for
    /// the third, which will be asked for one, to go astray.
    pub(crate) fn tempt_lender(&mut self, trimmer: NodeId, world: WorldId, through: LogIndex) {
        let ledger = &self.checker.ledger;
        let (behind, lenders): (Vec<_>, Vec<_>) = (self.voters(world).into_iter())
            .filter(|node| *node != trimmer)
            .partition(|node| ledger.last_entry(*node, world) < through);
        let is_allowed = self.stray.is_none()
            && ledger.harmed().is_empty()
            && self.storm.holed.is_empty()
            && self.storm.lasting.is_none()
            && !self.storm.spares_lenders
            && !self.is_calm();
        if let ([_], &[lender]) = (&behind[..], &lenders[..])
            && is_allowed
            && self.poison.is_none()
            && self.played_worlds().contains(&world)
            && self.dice.one_in(2)
        {
            probe::reached("sim: a snapshot's lender goes astray");
            self.stray = Some(Stray::new(lender, world));
            self.inflict(Fault::Misstep, lender, self.now());
        }
    }

    /// The fault model allows one bad copy at a time, so this and a harmed disk go to the same node.
    pub(super) fn lead_astray(&mut self, fault: Fault, node: NodeId) -> Option<Blow> {
        self.poison.is_none().then_some(())?;
        let harmed = self.checker.ledger.harmed();
        (harmed.len() <= 1).then_some(())?;
        let node = harmed.first().copied().unwrap_or(node);
        let mut worlds = self.played_worlds();
        if self.is_set_up() && self.dice.one_in(4) {
            worlds = vec![WorldId::DIRECTORY];
        }
        worlds.retain(|&world| self.is_in_service(node) && self.is_involved(node, world));
        let world = *self.dice.pick_any(&worlds)?;
        let stray = self.stray.get_or_insert(Stray::new(node, world));
        (stray.blows < MAX_BLOWS).then(|| stray.blows += 1)?;

        let (node, world) = (stray.node, stray.world);
        let what = match fault {
            Fault::Misstep => {
                stray.will_misstep = true;
                "will run its next call differently".into()
            }
            Fault::BitFlip | Fault::StateFlip | Fault::MirrorFlip => {
                self.flip_bit(fault, node, world)?
            }
            Fault::ViewActorPanic => {
                self.copy(node, world)?;
                let actors = self.settings.config(node).view_actors;
                let actor = ViewActorId(self.dice.within(0..actors));
                self.fail_view_actor(node, world, actor, "the simulator says so".into());
                "has a view actor panic".into()
            }
            _ => {
                self.copy(node, world)?;
                self.fail_executor(node, world, "the simulator says so".into(), None);
                "panics".into()
            }
        };
        Blow::sudden(
            [node],
            format!("the copy of world {world} on node {node} {what}"),
        )
    }

    /// Flips a bit of a node's directory, having tried bits until one has the wanted effect.
    pub(super) fn flip_until(&mut self, node: NodeId, is_wanted: impl Fn(&Tables) -> bool) {
        let directory = self.copy(node, WorldId::DIRECTORY).expect("the node is up");
        let (tables, mut choices) = (directory.tables().clone(), 0..1 << 20);
        let choice = choices.find(|&choice| {
            let mut trial = tables.clone();
            trial.flip_bit(choice).is_some() && is_wanted(&trial)
        });
        self.stray = Some(Stray::new(node, WorldId::DIRECTORY));
        let what = self.flip(
            node,
            WorldId::DIRECTORY,
            choice.expect("some bit has that effect"),
        );
        let text = format!(
            "the directory of node {node} {}",
            what.expect("it was tried")
        );
        self.record(Fault::BitFlip, Blow::sudden([node], text), self.now());
    }

    pub(super) fn mislead_directory(&mut self, node: NodeId) {
        self.stray = Some(Stray::new(node, WorldId::DIRECTORY));
        self.inflict(Fault::Misstep, node, self.now());
    }

    fn flip_bit(&mut self, fault: Fault, node: NodeId, world: WorldId) -> Option<String> {
        (self.settings.tuning.audit_interval <= LONGEST_AUDIT_INTERVAL).then_some(())?;
        // Finding a second bit to flip would mean walking a tree that may be broken.
        (!self.is_tainted(node)).then_some(())?;
        let choice = self.dice.number();
        match fault {
            Fault::StateFlip => {
                let part = *self.dice.pick(&Part::ALL);
                self.flip_part(node, world, part)
            }
            Fault::MirrorFlip => self.flip_mirror(node, world),
            _ => self.flip(node, world, choice),
        }
    }

    /// Makes this the copy that goes astray in a scenario.
    pub(super) fn choose_stray(&mut self, node: NodeId, world: WorldId) {
        self.stray = Some(Stray::new(node, world));
    }

    /// Has this copy run its next call with a bit flipped.
    pub(super) fn mislead(&mut self, node: NodeId, world: WorldId) {
        self.stray = Some(Stray {
            will_misstep: true,
            ..Stray::new(node, world)
        });
    }

    /// Has a node's directory run this in place of its next call.
    pub(super) fn substitute_in_directory(&mut self, node: NodeId, substitute: Invocation) {
        self.stray = Some(Stray {
            will_misstep: true,
            substitute: Some(substitute),
            ..Stray::new(node, WorldId::DIRECTORY)
        });
    }

    pub(super) fn flip_part(&mut self, node: NodeId, world: WorldId, part: Part) -> Option<String> {
        let choice = self.dice.number();
        let executor = self.machine(node).process.as_mut()?.executor_mut(world)?;
        executor.world_mut()?.flip_bit_in(part, choice)?;
        self.taint(node);
        Some(format!("has a bit flipped in its {part:?}"))
    }

    pub(super) fn flip_mirror(&mut self, node: NodeId, world: WorldId) -> Option<String> {
        self.copy(node, world)?;
        let choice = self.dice.number();
        let process = self.machine(node).process.as_mut()?;
        let place = (process.view_actors_mut(world)).find_map(|it| it.flip_bit(choice))?;
        self.taint(node);
        Some(format!("has a bit flipped in a mirror's {place}"))
    }

    pub(super) fn flip(&mut self, node: NodeId, world: WorldId, choice: u64) -> Option<String> {
        let executor = self.machine(node).process.as_mut()?.executor_mut(world)?;
        let place = executor.world_mut()?.flip_bit(choice)?;
        self.taint(node);
        Some(format!("has a bit flipped in {place}"))
    }

    /// Does what the server does when an executor panics.
    pub(crate) fn fail_executor(
        &mut self,
        node: NodeId,
        world: WorldId,
        reason: String,
        place: Option<Place>,
    ) {
        if let Some(process) = &mut self.machine(node).process {
            process.end_executor(world);
        }
        self.deliver(
            node,
            Mail::Replicator(ReplicatorEvent::Panicked {
                world,
                reason,
                place,
            }),
        );
    }

    /// Changes a call on its way to the stray copy's executor, if that is due.
    pub(crate) fn misstep(&mut self, node: NodeId, world: WorldId, entries: &mut [Entry]) {
        let is_due = |it: &&mut Stray| it.will_misstep && (it.node, it.world) == (node, world);
        if let Some(stray) = self.stray.as_mut().filter(is_due)
            && entries
                .iter_mut()
                .any(|it| alter(it, stray.substitute.as_ref()).is_some())
        {
            probe::reached("sim: a copy runs a call differently");
            stray.will_misstep = false;
            self.taint(node);
        }
    }

    /// Promise 4, after each of an executor's turns. One turn may both end a state and begin the next.
    pub(crate) fn watch_copy(
        &mut self,
        node: NodeId,
        world: WorldId,
        is_replaced: bool,
    ) -> Checked {
        if self.checker.ledger.is_forfeit(world) {
            let copy = self.copy(node, world);
            return copy.map_or(Ok(()), |it| {
                self.checker.revived_copy_matches(node, world, it)
            });
        }
        if self.is_imagined(node, world) {
            return Ok(());
        }
        self.watch_revision(node, world)?;
        self.watch_showing(node, world);
        let found = self
            .copy(node, world)
            .map(|it| (it.position(), it.hashes()));
        let history = self.checker.history(world)?;
        let verdict = found.map(|(position, hashes)| history.copy_matches(node, position, hashes));
        if let (Some((position, _)), Some(Ok(()))) = (found, &verdict) {
            (self.checker.history_mut(world)?.sent).note_right_copy(node, position);
        }
        let Some(stray) = self.stray.as_mut().filter(|it| it.world == world) else {
            return verdict.unwrap_or(Ok(()));
        };

        let is_stray = node == stray.node;
        let has_ended = is_replaced || verdict.is_none();
        if has_ended && stray.tainted.remove(&node) && world == WorldId::DIRECTORY {
            self.doubt_open_orders(node);
        }
        match verdict {
            None => {}
            Some(Err(_)) if is_stray => self.taint(node),
            Some(verdict) => return verdict,
        }
        Ok(())
    }

    /// A wrong directory may list a world that does not exist. Its node may start an executor for that,
    /// so long as it gives it no state. The ledger allows it no log.
    fn is_imagined(&self, node: NodeId, world: WorldId) -> bool {
        let stray = self.stray.as_ref().map(|it| (it.node, it.world));
        stray == Some((node, WorldId::DIRECTORY))
            && self.checker.history(world).is_err()
            && self.copy(node, world).is_none()
    }

    /// Whether the node has a state that has been wrong, which excuses a panic.
    pub(crate) fn is_tainted(&self, node: NodeId) -> bool {
        (self.stray.as_ref()).is_some_and(|stray| stray.tainted.contains(&node))
    }

    /// Whether what the node says of this world is to be kept from players.
    pub(crate) fn is_corrupt(&self, node: NodeId, realm: Realm) -> bool {
        let stray = self.stray.as_ref().map(|stray| stray.world);
        self.is_tainted(node) && self.checker.world(realm).ok() == stray
    }

    /// The same for callers, whose calls are all counted in one history.
    pub(crate) fn is_unreliable(&self, node: NodeId, realm: Realm) -> bool {
        self.is_corrupt(node, realm) || realm > 0 && self.is_broken_off(realm)
    }

    /// Whether the node's copy has wrong hashes, or contents that do not bear its hashes out.
    pub(crate) fn is_astray(&self, node: NodeId, world: WorldId) -> bool {
        let copy = self.copy(node, world).filter(|_| self.is_tainted(node));
        copy.zip(self.checker.history(world).ok())
            .is_some_and(|(copy, history)| {
                (history.copy_matches(node, copy.position(), copy.hashes())).is_err()
                    || copy.audit().finish().is_err()
            })
    }

    /// From now until it has a new state, no client hears from the node's copy.
    fn taint(&mut self, node: NodeId) {
        if (self.stray.as_mut()).is_some_and(|stray| stray.tainted.insert(node)) {
            self.cut_off_sockets(node);
            self.cut_off_requests(node);
            self.cut_off_administrator(node);
        }
    }
}

/// Changes the first of an entry's calls that can be changed.
fn alter(entry: &mut Entry, substitute: Option<&Invocation>) -> Option<()> {
    let mut batch = Batch::from_entry(&entry.data).ok()?;
    batch.inputs.iter_mut().find_map(|input| match substitute {
        Some(other) => invocation_in(input).map(|it| *it = other.clone()),
        None => alter_input(input),
    })?;
    *entry = Entry::sealed(entry.epoch, &wire::encode(&batch));
    Some(())
}

/// Flips the last bit of a call's arguments, if it has any.
pub(super) fn alter_input(input: &mut Input) -> Option<()> {
    let arguments = &mut invocation_in(input)?.arguments;
    let mut altered = arguments.to_vec();
    *altered.last_mut()? ^= 1;
    *arguments = altered.into();
    Some(())
}

fn invocation_in(input: &mut Input) -> Option<&mut Invocation> {
    match input {
        Input::Call(call) => call.invocation.as_mut(),
        Input::Keyed(keyed) | Input::Dated(keyed, _) => match &mut keyed.action {
            Action::Invoke(invocation)
            | Action::Sent {
                packing: Packing::Call(invocation),
                ..
            } => Some(invocation),
            _ => None,
        },
        _ => None,
    }
}
