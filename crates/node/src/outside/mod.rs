//! The part of a primary that delivers its world's outbox, and answers the worlds that send to it.
//!
//! It keeps nothing that matters: whatever it has in memory, a new primary works out again from the
//! world's state. Nothing leaves before a majority has attested the hashes of a state that holds it.

mod calls;
mod channel;
mod receivers;
pub(crate) mod relay;
mod shares;
pub(crate) mod witnesses;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use reprise_actor::{Effect, Mail, Progress, Proposal, ReplicatorEvent, ToReplicator};
use reprise_auth::Seal;
use reprise_limits::Retry;
use reprise_replication::Group;
use reprise_types::input::{Check, Input};
use reprise_types::outside::{
    Address, Outcomes, OutsideInput, Parcel, Receipt, Settlement, StreamId,
};
use reprise_types::probe::reached;
use reprise_types::{Epoch, Features, Moment, NodeId, Position, Revision, Schema, WorldId, wire};
use reprise_world::outside::{Outgoing, Outside};

use self::calls::Calls;
use self::channel::Channel;
use self::witnesses::Witnesses;
use crate::commit::beginning::identification;
use crate::commit::delivery::Delivery;
use crate::commit::intake::Intake;
use crate::host::context::Context;
use crate::limits::{
    CROWDED_PASS_GAP, MAX_OWED_RECEIPTS, MAX_PASS_DESTINATIONS, STRANGER_INTERVAL,
    UNSCHEDULED_OUTCOME_INTERVAL,
};
use crate::peers::message::{Body, Envelope, Message};

/// A world that has nothing to do with the outside keeps this empty.
#[derive(Default)]
pub(crate) struct Courier {
    /// The last epoch in which the world was seen to know its address, and to have its secrets well sealed.
    prepared: Option<Epoch>,
    preparation: Retry,
    /// When the last parcel was taken from a world that is not accepted.
    strangers: Retry,
    traffic: Option<Box<Traffic>>,
}

#[derive(Default)]
struct Traffic {
    /// By the names of their receivers.
    channels: BTreeMap<String, Channel>,
    /// The channel of each stream whose receiver has been restored under another name, and answers by that.
    renamed: BTreeMap<StreamId, String>,
    calls: Calls,
    owed: BTreeMap<StreamId, OwedReceipt>,
    witnesses: Witnesses,
    /// When outcomes were last logged without waiting for a turn.
    unscheduled: Retry,
    /// If the last pass left some destinations for the next: the last that it took, and when the next is due.
    unfinished: Option<(String, Moment)>,
    /// The latest state, the agreed one and the directory, as they were at the last pass. Mail clears it.
    seen: Option<(Arc<Outside>, Option<Position>, Position)>,
    /// When the next pass is due, if nothing changes.
    alarm: Option<Moment>,
}

/// A sender that is to be told of its messages.
struct OwedReceipt {
    to: (NodeId, WorldId),
    /// The last message that it has been told of, and the last that it has asked about.
    told: u64,
    asked: u64,
    asked_at: Moment,
}

/// What one pass over the outbox works with.
struct Pass<'a, 'b> {
    latest: &'a Outside,
    position: Position,
    /// The requests up to this number are in a state that a majority has attested in the log.
    agreed_through: u64,
    /// The same, with the attestations that have yet to be logged.
    witnessed_through: u64,
    schema: Option<&'a Schema>,
    unscheduled: &'a mut Retry,
    renamed: &'a mut BTreeMap<StreamId, String>,
    intake: &'a mut Intake,
    context: &'a mut Context<'b>,
}

impl Pass<'_, '_> {
    /// Logs an input that settles requests, from `first` on. It waits for its turn, but a few do not, or a world
    /// whose players keep it busy would never hear of a payment.
    fn settle(&mut self, mut proposal: Proposal, first: &Outgoing) {
        let now = self.context.now();
        if self.unscheduled.is_due(UNSCHEDULED_OUTCOME_INTERVAL, now) {
            self.unscheduled.restart(now);
        } else {
            proposal.payer = self.schema.map(|it| shares::outcome_payer(first, it));
        }
        self.intake.add(vec![proposal], Vec::new());
    }

    /// Binds the unbound requests for one destination, from the `first` up to a number. With `None`, they are refused.
    fn bind(&mut self, first: &Outgoing, through: u64, to: Option<Address>) {
        let name = first.request.target.destination().to_owned();
        let is_refusal = to.is_none();
        let input = OutsideInput::Bind { name, through, to };
        match is_refusal {
            true => self.settle(Input::from(input).into(), first),
            false => self.log(input),
        }
    }

    fn log(&mut self, input: OutsideInput) {
        self.intake.add(vec![Input::from(input).into()], Vec::new());
    }
}

/// An input that is logged again as soon as it has had some effect, or else after a while.
#[derive(Default)]
struct Repeated {
    /// Tells whether it has had an effect.
    mark: u64,
    retry: Retry,
}

impl Repeated {
    fn is_due(&mut self, mark: u64, context: &mut Context<'_>) -> bool {
        if std::mem::replace(&mut self.mark, mark) != mark {
            self.retry.reset();
        }
        self.retry.fire(context.tuning().input_retry, context)
    }
}

/// The one way in which a world reaches another, wherever that is.
fn post((node, world): (NodeId, WorldId), mail: Mail, context: &mut Context<'_>) {
    if node == context.config().node {
        let event = ReplicatorEvent::Local(world, ToReplicator::Outside(mail));
        return context.effects.push(Effect::Replicator(event));
    }
    if let (Mail::Input(input), false) = (&mail, context.host.peers.is_up(node)) {
        return relay::send((node, world), input, context);
    }
    context.send_to_world(node, world, Message::Outside(mail));
}

/// The parcel that an effect carries whole, if any. The simulator uses this to check messages as they leave.
pub fn parcel_posted(effect: &Effect) -> Option<Parcel> {
    let parcel_in = |mail: &Mail| {
        if let Mail::Input(proposal) = mail
            && let Input::Outside(input) = proposal.decoded()?
            && let Some(parcel) = input.parcel()
        {
            return Some(parcel.clone());
        }
        None
    };
    match effect {
        Effect::Replicator(ReplicatorEvent::Local(_, ToReplicator::Outside(mail))) => {
            parcel_in(mail)
        }
        Effect::SendPeer(_, message) => {
            let envelope = wire::decode::<Envelope>(message).ok()?;
            match envelope.body {
                Body::World(_, Message::Outside(mail)) => parcel_in(&mail),
                Body::World(_, Message::Relayed { from, input, .. }) if from == envelope.from => {
                    parcel_in(&Mail::Input(input))
                }
                _ => None,
            }
        }
        _ => None,
    }
}

fn mail_of(input: OutsideInput) -> Mail {
    Mail::Input(Box::new(Input::from(input).into()))
}

fn input_of(parcel: Parcel, timers_of: Option<WorldId>, revision: Revision) -> OutsideInput {
    match timers_of.filter(|_| Features::at(revision).routine_parcels) {
        Some(world) => OutsideInput::Routine(parcel, world),
        None => OutsideInput::Parcel(parcel),
    }
}

/// An empty parcel gets a receipt that settles nothing, and so needs no second copy's word.
fn answer_greeting(
    node: NodeId,
    greeting: &Parcel,
    progress: &Progress,
    context: &mut Context<'_>,
) {
    let receipt = Receipt {
        from: progress.outside.address.clone(),
        position: Position(0),
        stream: greeting.stream,
        outcomes: Outcomes::default(),
    };
    if context.reaches_majority() {
        post(
            (node, greeting.from.id),
            mail_of(OutsideInput::Receipt(receipt)),
            context,
        );
    }
}

impl Courier {
    /// Returns whether it has brought messages from another world that this one accepts, and which this one's own
    /// timers have not caused.
    pub(crate) fn on_mail(
        &mut self,
        from: NodeId,
        mail: Mail,
        (group, delivery): (&Group, &Delivery),
        intake: &mut Intake,
        context: &mut Context<'_>,
    ) -> bool {
        let proposal = match mail {
            Mail::Input(proposal) => *proposal,
            Mail::Redirect(world, primary) => {
                if let Some(traffic) = &mut self.traffic {
                    (traffic.channels.values_mut())
                        .for_each(|it| it.on_redirect((from, world), primary));
                    traffic.seen = None;
                }
                return false;
            }
        };
        let (Some(Input::Outside(input)), true) = (proposal.decoded(), proposal.is_intact()) else {
            return false;
        };
        match &**input {
            OutsideInput::Parcel(parcel) | OutsideInput::Routine(parcel, _)
                if !group.is_primary() =>
            {
                reached("node: a parcel comes to a replica");
                post(
                    (from, parcel.from.id),
                    Mail::Redirect(context.world, group.primary()),
                    context,
                );
            }
            // Its sender repeats it.
            OutsideInput::Parcel(_) | OutsideInput::Routine(..)
                if delivery.inherited(group).is_none() => {}
            OutsideInput::Parcel(parcel) if parcel.messages.is_empty() => {
                answer_greeting(from, parcel, delivery.progress(), context);
            }
            OutsideInput::Parcel(parcel) | OutsideInput::Routine(parcel, _) => {
                let (progress, now) = (delivery.progress(), context.now());
                let is_stranger = !progress.outside.accepts(&parcel.from);
                // Any tenant may send to any world, so refusing must take little of its time or its log.
                if is_stranger && !self.strangers.fire(STRANGER_INTERVAL, context) {
                    return false;
                }
                let traffic = self.traffic.get_or_insert_default();
                let Some(taken) = traffic.on_parcel(from, parcel, progress, now) else {
                    return false;
                };
                let timers_of = match **input {
                    OutsideInput::Routine(_, world) => Some(world),
                    _ => None,
                };
                let wrap = |single| input_of(single, timers_of, progress.revision);
                let inputs = match progress.schema.as_ref().filter(|_| !is_stranger) {
                    Some(schema) => shares::singly(parcel, wrap, taken, schema),
                    None if Features::at(progress.revision).world_judges_strangers => {
                        vec![Input::from(OutsideInput::Unaccepted(parcel.emptied())).into()]
                    }
                    None => vec![Input::from(OutsideInput::Parcel(parcel.emptied())).into()],
                };
                intake.add(inputs, Vec::new());
                return !is_stranger
                    && timers_of != Some(context.world)
                    && parcel.from.id != context.world;
            }
            OutsideInput::Receipt(receipt) => {
                if let Some(traffic) = &mut self.traffic {
                    traffic.on_receipt(receipt, &proposal);
                }
            }
            _ => {}
        }
        false
    }

    /// A replica has forwarded these for the log.
    pub(crate) fn on_checks(&mut self, checks: &[Check]) {
        for check in checks {
            if let (Some(traffic), Check::Attest(attestation)) = (&mut self.traffic, check) {
                traffic.witnesses.hear(attestation);
            }
        }
    }

    /// An HTTP call may have been answered.
    pub(crate) fn on_wake(&mut self) {
        self.traffic.iter_mut().for_each(|it| it.seen = None);
    }

    /// Whether a sender has yet to be told of its messages.
    pub(crate) fn owes_receipts(&self) -> bool {
        self.traffic.as_ref().is_some_and(|it| !it.owed.is_empty())
    }

    /// Whether this copy leads, and has yet to see that the world's secrets are well sealed.
    pub(crate) fn is_unprepared(&self, group: &Group) -> bool {
        group.is_primary() && self.prepared != Some(group.epoch())
    }

    /// Whether it has nothing to do until the world has news for the outside.
    pub(crate) fn is_idle(&self, group: &Group) -> bool {
        self.traffic.is_none() && !self.is_unprepared(group)
    }

    /// While the world `is_behind`, a crowded outbox is gone through more slowly.
    #[inline]
    pub(crate) fn advance(
        &mut self,
        (group, delivery): (&Group, &Delivery),
        is_behind: bool,
        intake: &mut Intake,
        context: &mut Context<'_>,
    ) {
        let progress = delivery.progress();
        if self.is_idle(group) && !progress.has_outbox() {
            return;
        }
        // A state that is being replayed has calls that were settled long ago, and secrets that have been replaced.
        if !group.is_primary() || delivery.inherited(group).is_none() || progress.checks.is_disputed
        {
            self.traffic = None;
            return;
        }
        if self.prepared != Some(group.epoch())
            && Features::at(progress.revision).reaches_outside
            && progress.index >= group.commit()
        {
            self.prepare(group.epoch(), progress, intake, context);
        }
        if self.traffic.is_some() || progress.has_outbox() {
            let traffic = self.traffic.get_or_insert_default();
            traffic.witnesses.follow(progress.generation);
            if traffic
                .witnesses
                .review(&progress.checks.urgent, &group.configuration().voters)
            {
                reached("node: messages may leave before their attestations are logged");
                traffic.seen = None;
            }
            traffic.advance(progress, is_behind, intake, context);
            self.traffic.take_if(|it| it.is_idle());
        }
    }

    /// Tells a world from before revision 6 who it is, and seals again what a rotation would make unreadable.
    #[cold]
    fn prepare(
        &mut self,
        epoch: Epoch,
        progress: &Progress,
        intake: &mut Intake,
        context: &mut Context<'_>,
    ) {
        let (outside, auth) = (&progress.outside, &context.config().auth);
        let is_nameless = outside.address.name.is_empty() && context.world != WorldId::DIRECTORY;
        let reseal = |name: &String| {
            let (world, old) = (&outside.address.name, outside.sealed_secret(name)?.clone());
            let (value, _) = auth
                .open_secret(world, name, &old)
                .filter(|it| it.1 == Seal::Dated)?;
            let new = auth.seal_secret(world, name, &value).into();
            Some(Input::from(OutsideInput::Reseal {
                name: name.clone(),
                old,
                new,
            }))
        };
        let mut inputs = Vec::from_iter(outside.secret_names().filter_map(reseal));
        if !is_nameless && inputs.is_empty() {
            self.prepared = Some(epoch);
        } else if self.preparation.fire(context.tuning().input_retry, context) {
            inputs.extend(identification(context).filter(|_| is_nameless));
            intake.add(inputs.into_iter().map(Into::into).collect(), Vec::new());
        }
    }
}

impl Traffic {
    fn is_idle(&self) -> bool {
        self.channels.is_empty()
            && self.calls.is_idle()
            && self.owed.is_empty()
            && self.unfinished.is_none()
    }

    fn on_receipt(&mut self, receipt: &Receipt, proposal: &Proposal) {
        let name = (self.renamed.get(&receipt.stream)).unwrap_or(&receipt.from.name);
        let Some(channel) = self.channels.get_mut(name) else {
            return;
        };
        channel.on_receipt(receipt, || match *name == receipt.from.name {
            true => proposal.clone(),
            false => Input::from(Settlement::Receipt(receipt.clone()).into_input(name)).into(),
        });
        self.seen = None;
    }

    /// If the parcel is to be logged, returns the last number of its stream that has been taken.
    fn on_parcel(
        &mut self,
        from: NodeId,
        parcel: &Parcel,
        progress: &Progress,
        now: Moment,
    ) -> Option<u64> {
        let asked = parcel.messages.last().map_or(0, |it| it.number);
        let has_room = self.owed.len() < MAX_OWED_RECEIPTS;
        if !has_room || !progress.is_published || progress.is_paused {
            return None;
        }
        // A parcel that follows no other is a first attempt or a repeat, whose receipt may have been lost.
        let earlier = self.owed.get(&parcel.stream);
        let owed = OwedReceipt {
            to: (from, parcel.from.id),
            told: earlier
                .filter(|_| parcel.after > 0)
                .map_or(parcel.acknowledged, |it| it.told),
            asked: earlier.map_or(asked, |it| it.asked.max(asked)),
            asked_at: now,
        };
        self.owed.insert(parcel.stream, owed);
        self.seen = None;
        let taken = progress.outside.inboxes.outcomes(parcel.stream);
        Some(taken.map_or(0, |it| it.last)).filter(|&it| it < asked)
    }

    /// A busy world has thousands of turns a second, in most of which nothing here has changed.
    fn advance(
        &mut self,
        progress: &Progress,
        is_behind: bool,
        intake: &mut Intake,
        context: &mut Context<'_>,
    ) {
        if self
            .unfinished
            .as_ref()
            .is_some_and(|it| !context.has_come(it.1))
        {
            return;
        }
        let (latest, agreed) = (&progress.outside, progress.checks.agreed);
        let directory = context.host.agreed_directory.position();
        let is_same = self
            .seen
            .as_ref()
            .is_some_and(|it| Arc::ptr_eq(&it.0, latest) && (it.1, it.2) == (agreed, directory));
        if !is_same || self.unfinished.is_some() || self.alarm.is_some_and(|it| it <= context.now())
        {
            let others = context.alarm.take();
            self.answer_senders(progress, context);
            self.send(progress, is_behind, intake, context);
            self.alarm = std::mem::replace(&mut context.alarm, others);
            self.seen = (!progress.is_paused).then(|| (latest.clone(), agreed, directory));
        }
        if self.alarm.is_some_and(|it| context.has_come(it)) {
            context.again();
        }
    }

    fn answer_senders(&mut self, progress: &Progress, context: &mut Context<'_>) {
        let agreed = progress
            .checks
            .agreed_outside
            .as_ref()
            .zip(progress.checks.agreed);
        self.owed.retain(|&stream, owed| {
            let receipt = agreed.and_then(|(state, position)| state.receipt(stream, position));
            if let Some(receipt) = receipt.filter(|it| it.outcomes.last > owed.told) {
                owed.told = receipt.outcomes.last;
                post(owed.to, mail_of(OutsideInput::Receipt(receipt)), context);
            }
            owed.told < owed.asked
                && !context.has_come(owed.asked_at + context.tuning().request_timeout)
        });
    }

    fn send(
        &mut self,
        progress: &Progress,
        is_behind: bool,
        intake: &mut Intake,
        context: &mut Context<'_>,
    ) {
        let latest = &*progress.outside;
        let start = self.unfinished.take().map(|it| it.0).unwrap_or_default();
        if latest.is_held || progress.is_paused || !progress.is_published {
            (self.channels, self.renamed, self.calls) = Default::default();
            return;
        }
        let agreed = progress.checks.agreed_outside.as_ref();
        let mut pass = Pass {
            latest,
            position: progress.position,
            agreed_through: agreed.map_or(0, |it| it.outbox.last_number()),
            witnessed_through: self.witnesses.agreed_through,
            schema: progress.schema.as_deref(),
            unscheduled: &mut self.unscheduled,
            renamed: &mut self.renamed,
            intake,
            context,
        };
        let later = (Bound::Excluded(start.as_str()), Bound::Unbounded);
        let names = first_destinations([
            &mut latest.outbox.destinations_after(&start),
            &mut self.channels.range::<str, _>(later).map(|it| it.0),
            &mut self.calls.hosts.range::<str, _>(later).map(|it| it.0),
        ]);
        for name in &names {
            if name.contains('/') {
                self.calls.advance(name, &mut pass);
                continue;
            }
            let may_linger = self.channels.len() < MAX_PASS_DESTINATIONS;
            let channel = self.channels.entry(name.clone()).or_default();
            if !channel.advance(name, may_linger, &mut pass) {
                self.channels.remove(name);
                pass.renamed.retain(|_, it| it != name);
            }
        }
        // One that began in the middle is followed by another, since the first destinations may have had news.
        let last = names.into_iter().nth(MAX_PASS_DESTINATIONS - 1);
        if last.is_some() || !start.is_empty() {
            reached("node: an outbox takes several passes");
            let gap = CROWDED_PASS_GAP * if is_behind { 10 } else { 1 };
            self.unfinished = Some((last.unwrap_or_default(), context.now() + gap));
            context.wake_after(gap);
        }
    }
}

/// As many as one pass takes, from lists that are each in order. A player's text may name a destination, so
/// there may be tens of thousands, and all the node's worlds wait during a pass.
fn first_destinations(lists: [&mut dyn Iterator<Item = &String>; 3]) -> Vec<String> {
    let firsts = lists
        .into_iter()
        .flat_map(|it| it.take(MAX_PASS_DESTINATIONS));
    let merged = BTreeSet::from_iter(firsts).into_iter();
    merged.take(MAX_PASS_DESTINATIONS).cloned().collect()
}
