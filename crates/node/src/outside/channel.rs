//! Delivering the messages for one world: binding them to its history, finding its primary, and
//! repeating them until their receipt has been logged.
//!
//! A bound message is in doubt if its receiver ends without saying what it has taken, and an unbound one is not. So
//! messages are bound only just after the receiver's primary has been heard from. A quiet channel first *greets* it.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use reprise_actor::Proposal;
use reprise_directory as directory;
use reprise_limits::Retry;
use reprise_types::input::Input;
use reprise_types::outside::{Address, OutsideInput, Parcel, Receipt, Settlement, StreamId};
use reprise_types::probe::{planted, reached};
use reprise_types::{Features, Moment, NodeId, Timestamp, WorldId};
use reprise_world::limits::ROUTE_LIFETIME;
use reprise_world::outside::Outgoing;

use super::receivers::{Whereabouts, follow, goes_on, is_listed, whereabouts};
use super::{Pass, Repeated, input_of, mail_of, post};
use crate::commit::beginning::address_of;
use crate::host::context::Context;
use crate::host::requests::HostRequest;
use crate::limits::{CHANNEL_LINGER, MAX_PARCELS_IN_FLIGHT};

#[derive(Default)]
pub(super) struct Channel {
    /// The receiver's history, and the stream, that the fields down to `receipt` are about. A history of an earlier
    /// cluster may have had the id of its successor in this one.
    subject: Option<Subject>,
    /// Where the receiver's primary is thought to be.
    node: Option<NodeId>,
    /// Whether that was out of reach already when a replica named it, so that parcels are relayed.
    is_relayed: bool,
    /// What that node has said of the primary, if it is not that itself.
    redirect: Option<Redirect>,
    /// The last number of each parcel that has been sent and not settled, or 0 for a greeting.
    in_flight: VecDeque<u64>,
    repeats: Retry,
    /// Whether the last attempt has had no answer, so that only one parcel is sent.
    is_probing: bool,
    /// The latest receipt, and the last message that it covers.
    receipt: Option<(u64, Proposal)>,
    /// Whether a receipt has come since the last pass.
    has_answered: bool,
    /// The receiver that last answered, and when a pass found that.
    heard: Option<(WorldId, Moment)>,
    /// The history that had the name when the unbound messages up to this number were last looked at.
    sought: Option<(Address, u64)>,
    settling: Repeated,
    binding: Repeated,
    /// The number and the time of the newest message that has been seen.
    newest: (u64, Timestamp),
    routing: Retry,
    /// Where the latest route leads. It may have expired.
    route: Option<Address>,
    /// Since when the directory has lacked the name, and the history that the first message is bound to.
    nameless_since: Option<Moment>,
    unlisted_since: Option<Moment>,
    /// A moment at which the messages up to this number had been made, and their receiver was not known here.
    unfound: Option<(Moment, u64)>,
    empty_since: Option<Moment>,
}

#[derive(Clone, Copy, PartialEq)]
struct Subject {
    world: WorldId,
    nonce: u64,
    stream: StreamId,
}

impl Subject {
    fn new(receiver: &Address, stream: StreamId) -> Self {
        let (world, nonce) = (receiver.id, receiver.nonce);
        Self {
            world,
            nonce,
            stream,
        }
    }
}

struct Redirect {
    primary: Option<NodeId>,
}

impl Channel {
    pub(super) fn on_redirect(
        &mut self,
        (from, world): (NodeId, WorldId),
        primary: Option<NodeId>,
    ) {
        if self.node == Some(from) && self.subject.is_some_and(|it| it.world == world) {
            self.redirect = Some(Redirect { primary });
        }
    }

    pub(super) fn on_receipt(&mut self, receipt: &Receipt, proposal: impl FnOnce() -> Proposal) {
        let last = receipt.outcomes.last;
        let is_awaited = self.subject == Some(Subject::new(&receipt.from, receipt.stream));
        self.has_answered |= is_awaited;
        if is_awaited && self.receipt.as_ref().map_or(0, |it| it.0) < last {
            self.receipt = Some((last, proposal()));
        }
    }

    /// Returns whether the channel is worth keeping. An empty one still knows where the primary is.
    pub(super) fn advance(
        &mut self,
        name: &str,
        may_linger: bool,
        pass: &mut Pass<'_, '_>,
    ) -> bool {
        self.close_dead_route(pass);
        if std::mem::take(&mut self.has_answered) {
            self.heard = self.subject.map(|it| (it.world, pass.context.now()));
            if self.in_flight == [0] {
                self.on_answered(0, pass.context.now());
            }
        }
        let Some(head) = pass.latest.outbox.after(name, 0).next() else {
            self.nameless_since = None;
            let since = *self.empty_since.get_or_insert(pass.context.now());
            return may_linger && !pass.context.has_come(since + CHANNEL_LINGER);
        };
        self.empty_since = None;
        let silent = self.bind(name, pass);
        self.keep_route(name, pass);
        if let Some(to) = head.bound_to.as_ref().or(silent.as_ref()) {
            let subject = Subject::new(to, head.stream);
            if self.subject.replace(subject) != Some(subject) {
                (self.node, self.receipt, self.in_flight) = Default::default();
                (self.settling, self.unlisted_since) = Default::default();
                if to.name != name {
                    pass.renamed.insert(head.stream, name.to_owned());
                }
            }
            match head.bound_to {
                Some(_) => self.deliver(name, head, to, pass),
                None => self.greet(head, to, pass),
            }
        }
        true
    }

    /// Before deleted worlds left receipts, no primary answered a greeting.
    fn has_just_heard(&self, from: WorldId, context: &Context<'_>) -> bool {
        let is_recent = |at| context.now() <= at + context.tuning().input_retry;
        from == context.world
            || !Features::at(context.host.directory.revision()).keeps_final_receipts
            || self.heard.is_some_and(|it| it.0 == from && is_recent(it.1))
    }

    fn greet(&mut self, head: &Outgoing, to: &Address, pass: &mut Pass<'_, '_>) {
        if let Some(node) = self.choose_node(to.id, pass.context)
            && self.in_flight.is_empty()
        {
            let greeting = Parcel {
                from: pass.latest.address.clone(),
                position: pass.position,
                to: to.nonce,
                stream: head.stream,
                acknowledged: 0,
                after: 0,
                messages: Vec::new(),
            };
            self.send((node, to.id), &to.name, greeting, pass);
        }
    }

    fn send(&mut self, to: (NodeId, WorldId), name: &str, parcel: Parcel, pass: &mut Pass<'_, '_>) {
        if self.in_flight.is_empty() {
            self.repeats.on_attempt(pass.context.now());
            pass.context.wake_after(pass.context.tuning().peer_retry);
        }
        self.in_flight
            .push_back(parcel.messages.last().map_or(0, |it| it.number));
        let timers_of = pass.latest.timers_behind(name, &parcel);
        let input = input_of(parcel, timers_of, pass.context.host.directory.revision());
        post(to, mail_of(input), pass.context);
    }

    fn on_answered(&mut self, through: u64, now: Moment) {
        if self.in_flight.front().is_some_and(|&it| it <= through) {
            self.in_flight.retain(|&it| it > through);
            self.repeats.restart(now);
            (self.is_probing, self.redirect) = (false, None);
        }
    }

    /// Returns the receiver, if some messages are not bound because it has yet to be heard from.
    fn bind(&mut self, name: &str, pass: &mut Pass<'_, '_>) -> Option<Address> {
        let first = pass.latest.outbox.unbound(name, u64::MAX).next()?;
        let (context, last) = (&mut *pass.context, pass.latest.outbox.last_number());
        let tables = context.host.agreed_directory.tables();
        self.sought.take_if(|it| it.1 < first.number);
        let (to, through) = match (&self.sought, directory::find(tables, name).map(address_of)) {
            // They were not meant for a later world of the name, unless a restore makes that.
            (Some((sought, through)), _) if !goes_on(tables, sought) => (None, Some(*through)),
            (_, Some(to)) => {
                (self.nameless_since, self.unfound) = (None, None);
                self.sought = Some((to.clone(), last));
                if !self.has_just_heard(to.id, context) {
                    return Some(to);
                }
                (Some(to), Some(last))
            }
            (_, None)
                if directory::is_pending(tables, name) && !planted("pending-names-refuse") =>
            {
                reached("node: a message waits for a pending name");
                (self.nameless_since, self.unfound) = (None, None);
                return None;
            }
            (_, None) => (None, self.refusable(first.number..=last, context)),
        };
        if let Some(through) = through
            && self.binding.is_due(first.number, context)
        {
            pass.bind(first, through, to);
        }
        None
    }

    /// The last of the unbound messages whose receiver is known not to have existed when they were made.
    fn refusable(
        &mut self,
        unbound: RangeInclusive<u64>,
        context: &mut Context<'_>,
    ) -> Option<u64> {
        let now = context.now();
        self.unfound.take_if(|it| it.1 < *unbound.start());
        let (made_by, through) = *self.unfound.get_or_insert((now, *unbound.end()));
        // A game may send to a match that it has only just asked for.
        let grace = *self.nameless_since.get_or_insert(now) + context.tuning().node_lost;
        if !context.has_come(grace) {
            return None;
        }
        if !context.knows_directory_at(made_by.max(grace)) {
            reached("node: a message waits for the directory");
            return None;
        }
        Some(through)
    }

    /// This input goes ahead of the calls that wait. What they send is then refused, or goes to the name's next world.
    fn close_dead_route(&mut self, pass: &mut Pass<'_, '_>) {
        let tables = pass.context.host.agreed_directory.tables();
        if let Some(to) = self
            .route
            .take_if(|it| !is_listed(tables, it) && !planted("keep-a-dead-route"))
        {
            reached("node: a route to a deleted world is closed");
            pass.log(OutsideInput::CloseRoute(to));
        }
    }

    /// Has a busy channel's messages bound as they are made.
    fn keep_route(&mut self, name: &str, pass: &mut Pass<'_, '_>) {
        let outbox = &pass.latest.outbox;
        let Some(newest) = outbox.queue(name).and_then(|it| outbox.get(name, it.last)) else {
            return;
        };
        let (number, time) = std::mem::replace(&mut self.newest, (newest.number, newest.sent_at));
        let (renewal, now) = (ROUTE_LIFETIME / 2, pass.context.now());
        let is_busy = newest.number > number && newest.sent_at < time + renewal;
        if is_busy
            && self.routing.is_due(renewal, now)
            && let Some(to) = directory::find(pass.context.host.agreed_directory.tables(), name)
            && self.has_just_heard(to.id, pass.context)
        {
            reached("node: a busy channel gets a route");
            self.routing.restart(now);
            let to = self.route.insert(address_of(to));
            pass.log(OutsideInput::Route(to.clone()));
        }
    }

    fn deliver(&mut self, name: &str, head: &Outgoing, to: &Address, pass: &mut Pass<'_, '_>) {
        self.receipt.take_if(|it| it.0 < head.number);
        if let Some((_, receipt)) = &self.receipt {
            if self.settling.is_due(head.number, pass.context) {
                pass.settle(receipt.clone(), head);
            }
        } else if !self.may_send(name, head, to, pass) {
            return;
        }

        let answered = self.receipt.as_ref().map_or(head.number - 1, |it| it.0);
        self.on_answered(answered, pass.context.now());
        let Some(node) = self.choose_node(to.id, pass.context) else {
            return;
        };
        while self.in_flight.len()
            < if self.is_probing {
                1
            } else {
                MAX_PARCELS_IN_FLIGHT
            }
        {
            let after = self
                .in_flight
                .back()
                .or(self.receipt.as_ref().map(|it| &it.0));
            let range = (
                after.copied().unwrap_or(0),
                pass.agreed_through.max(pass.witnessed_through),
            );
            let Some(parcel) = pass.latest.parcel(name, range, pass.position) else {
                break;
            };
            self.send((node, to.id), name, parcel, pass);
        }
    }

    /// Whether the history that the first message is bound to may yet take it. If not, this has the message follow its
    /// receiver's line, or settles it.
    fn may_send(
        &mut self,
        name: &str,
        head: &Outgoing,
        to: &Address,
        pass: &mut Pass<'_, '_>,
    ) -> bool {
        let context = &mut *pass.context;
        let (tables, cluster) = (
            context.host.agreed_directory.tables(),
            context.host.peers.founding(),
        );
        let settlement = match whereabouts(tables, cluster, context.world, to, head.stream) {
            Whereabouts::Listed => {
                self.unlisted_since = None;
                return true;
            }
            Whereabouts::Pending => {
                reached("node: a bound message waits for its receiver's line");
                return false;
            }
            Whereabouts::Succeeded(successor) => {
                if self.settling.is_due(head.number, context) {
                    pass.log(follow(name, to, successor));
                }
                return false;
            }
            Whereabouts::Ended(settlement) => settlement,
            Whereabouts::Unknown => {
                let since = *self.unlisted_since.get_or_insert(context.now());
                // It was listed before the message was bound, unless it is of another cluster.
                if !context.knows_directory_at(since) {
                    return true;
                }
                Settlement::Gone(to.clone())
            }
        };
        if self.settling.is_due(head.number, context) {
            reached("node: a receiver is gone");
            pass.settle(Input::from(settlement.into_input(name)).into(), head);
        }
        false
    }

    /// Gives up on what is in flight if its node is down or silent, and turns to the next voter.
    fn choose_node(&mut self, world: WorldId, context: &mut Context<'_>) -> Option<NodeId> {
        let (now, tuning) = (context.now(), context.tuning());
        let wait = match self.redirect {
            // Two copies may each name the other, so only the first redirection is followed at once.
            Some(_) => tuning.peer_retry * u32::from(self.is_probing),
            None => self
                .repeats
                .backoff(tuning.input_retry / 2)
                .min(tuning.node_lost),
        };
        let is_overdue = !self.in_flight.is_empty() && self.repeats.is_due(wait, now);
        // Nothing tells a channel of a link that breaks or comes up, or of a change in the directory.
        context.wake_after(tuning.peer_retry);

        context.request(HostRequest::LinkToVoters(world));
        let host = &context.host;
        let is_reachable = self
            .node
            .is_some_and(|it| self.is_relayed || host.peers.is_up(it));
        if is_overdue || !is_reachable {
            self.is_probing |= !self.in_flight.is_empty();
            self.in_flight.clear();
            let mut voters = host.likely_voters(world);
            let next = voters
                .iter()
                .position(|&it| Some(it) == self.node)
                .map_or(0, |it| it + 1);
            voters.rotate_left(next);
            let named = self.redirect.take().and_then(|it| it.primary);
            self.is_relayed = named.is_some_and(|it| !host.peers.is_up(it));
            self.node = named.or_else(|| voters.into_iter().find(|&it| host.peers.is_up(it)));
        }
        self.node
    }
}
