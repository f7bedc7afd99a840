//! Handing out what a run of transactions did: first the changes, then the replies.

use std::collections::{BTreeMap, BTreeSet};

use reprise_actor::limits::SMALL_UNSENT_BYTES;
use reprise_actor::{Advance, Dated, Effect, LaneId, Report, Ticket, ToExecutor};
use reprise_query::{FeedChanges, FeedEvents, FeedId};
use reprise_types::input::Input;
use reprise_types::probe::reached;
use reprise_types::protocol::ServerMessage;
use reprise_types::{Answer, ErrorCode, Moment, Position, Sequence, WorldId};
use reprise_world::NoticeBody;

use super::Gateway;
use super::connection::Connection;
use super::events::BatchEvents;
use super::outbox::{Held, Outbox};
use super::unsent::share;
use super::world_route::Watcher;
use crate::limits::{PREFETCHED_COPIES, SHARED_CHANGE_DIVISOR};

/// The slots of the connections that a batch's changes have reached.
#[derive(Default)]
struct Recipients {
    now: Moment,
    /// Those that had no room, and must be closed.
    full: BTreeSet<usize>,
    /// Those whose writes must be scheduled.
    woken: Vec<usize>,
}

impl Recipients {
    #[inline(always)]
    fn give(
        &mut self,
        slot: usize,
        connection: &mut Connection,
        add: impl FnOnce(&mut Outbox) -> bool,
    ) {
        let is_refused = connection.outbox.len() >= SMALL_UNSENT_BYTES
            && (self.full.contains(&slot) || connection.outgrows_room());
        let outbox = &mut connection.outbox;
        outbox.cadence.note_change(self.now);
        if is_refused || !outbox.has_room_for_changes() {
            self.full.insert(slot);
        } else if add(outbox) {
            outbox.due = Some(self.now);
            self.woken.push(slot);
        }
    }
}

impl Gateway {
    pub(super) fn on_advance(&mut self, world: WorldId, advance: &Advance) {
        let route = self.routes.get(world);
        route.position = advance.at.position;
        if advance.at.time > route.time {
            (route.time, route.time_heard_at) = (advance.at.time, self.now);
        }
        self.note_lag(world, advance);
        self.report_overload(world);
        self.drop_overrun_watchers(world, LaneId::PROMPT, advance.changes.overrun());
        let slots = self.share_changes(world, LaneId::PROMPT, advance.at, &advance.changes);
        self.write_soon(world, slots, advance.waiting_since);

        for notice in &advance.notices {
            let ticket = Ticket(notice.to.ticket);
            if ticket.gateway() == self.id
                && !self.hold_ending(ticket, &notice.body, advance.at.position)
            {
                self.on_notice(world, ticket, &notice.body, advance.at.position);
            }
        }
    }

    pub(super) fn write_soon(&mut self, world: WorldId, slots: Vec<usize>, since: Moment) {
        let interval = self.schedule.interval(self.routes.get(world).updates_per_s);
        for slot in slots {
            let outbox = &mut self.connections[slot].outbox;
            self.schedule.changes(slot, outbox, since, interval);
        }
    }

    fn report_overload(&mut self, world: WorldId) {
        let route = self.routes.get(world);
        let is_refusing = route.admission.is_limiting();
        if std::mem::replace(&mut route.is_reported_overloaded, is_refusing) != is_refusing {
            self.effects
                .push(Effect::Report(Report::Overloaded { world, is_refusing }));
        }
    }

    /// The hottest loop of a busy node: it copies bytes that were encoded once for everyone. Returns the
    /// slots whose writes the caller must schedule.
    pub(super) fn share_changes(
        &mut self,
        world: WorldId,
        lane: LaneId,
        at: Dated,
        changes: &FeedChanges,
    ) -> Vec<usize> {
        let watchers = &self.routes.get(world).lanes.get(lane).watchers;
        let mut recipients = Recipients {
            now: self.now,
            ..Recipients::default()
        };
        let large_bytes = self.process.config.tuning.merge_bytes / SHARED_CHANGE_DIVISOR;
        let is_large = |operations: &[u8]| operations.len() >= large_bytes;

        changes.iter().for_each(|(feed, _)| watchers.prefetch(feed));
        let rows = || changes.iter().filter(|it| !FeedEvents::are_in(it.1));
        let mut copies = rows()
            .filter(|it| !is_large(it.1))
            .flat_map(|(feed, bytes)| watchers.of(feed).iter().map(move |it| (*it, bytes)));
        let mut next = Vec::with_capacity(PREFETCHED_COPIES);

        // Each copy would miss the cache twice, so a run of them waits for memory together.
        while let Some(first) = copies.next() {
            next.extend(
                [first]
                    .into_iter()
                    .chain(copies.by_ref().take(PREFETCHED_COPIES - 1)),
            );
            for (watcher, _) in &next {
                self.connections[watcher.slot as usize].outbox.prefetch();
            }
            for (watcher, operations) in next.drain(..) {
                let slot = watcher.slot as usize;
                recipients.give(slot, &mut self.connections[slot], |outbox| {
                    outbox.add(at, watcher.query, operations)
                });
            }
        }
        // The feeds that are derived from one other have the very same bytes.
        let mut by_address = BTreeMap::new();
        for (feed, operations) in rows().filter(|it| is_large(it.1)) {
            for watcher in watchers.of(feed) {
                reached("node: a large change is shared by its watchers");
                let shared = by_address
                    .entry((operations.as_ptr(), operations.len()))
                    .or_insert_with(|| share(operations, &self.process.unsent));
                let slot = watcher.slot as usize;
                recipients.give(slot, &mut self.connections[slot], |outbox| {
                    outbox.add_shared(at, watcher.query, shared.clone())
                });
            }
        }
        let watchers_of = |feed| watchers.of(feed);
        let events = BatchEvents::of(changes, watchers_of, large_bytes, &self.process.unsent);
        for (slot, events) in events.by_watcher() {
            let connection = &mut self.connections[slot];
            if events.are_too_many() {
                recipients.full.insert(slot);
                continue;
            }
            let delivery = connection.event_delivery();
            recipients.give(slot, connection, |it| events.add_to(it, at, delivery));
        }
        let Recipients {
            full, mut woken, ..
        } = recipients;
        woken.retain(|slot| !full.contains(slot));
        full.into_iter().for_each(|slot| self.overflow(slot));
        woken
    }

    fn first_watcher(&mut self, world: WorldId, lane: LaneId, feed: FeedId) -> Option<Watcher> {
        let lane = self.routes.get(world).lanes.get(lane);
        lane.watchers.first_of(feed)
    }

    /// A feed that has missed changes can no longer be shown to anyone. What it costs depends on
    /// what others do, so its watchers may come back.
    pub(super) fn drop_overrun_watchers(&mut self, world: WorldId, lane: LaneId, feeds: &[FeedId]) {
        for &feed in feeds {
            while let Some(watcher) = self.first_watcher(world, lane, feed) {
                let viewer = self.connections[watcher.slot as usize].player().identity;
                self.tell_executor(world, ToExecutor::Blame(viewer));
                let message = format!("live query {} is too costly to follow", watcher.query);
                let error = ErrorCode::Throttled.because(message);
                self.close(watcher.slot as usize, error);
            }
        }
    }

    /// These have done nothing wrong, so they may read again at once.
    pub(super) fn drop_displaced_watchers(
        &mut self,
        world: WorldId,
        lane: LaneId,
        feeds: &[FeedId],
    ) {
        for &feed in feeds {
            while let Some(watcher) = self.first_watcher(world, lane, feed) {
                let query = watcher.query;
                let message = format!("live query {query} has given way to a player who had less");
                self.close(watcher.slot as usize, ErrorCode::Throttled.because(message));
            }
        }
    }

    /// Holds a notice that would close a paced connection, and says whether it did.
    fn hold_ending(&mut self, ticket: Ticket, body: &NoticeBody, position: Position) -> bool {
        let ending = match body {
            NoticeBody::Detached(error) => NoticeBody::Detached(error.clone()),
            NoticeBody::Rejected(error) => NoticeBody::Rejected(error.clone()),
            _ => return false,
        };
        let slot = self.slot_of(ticket).filter(|&slot| {
            let connection = &mut self.connections[slot];
            connection.is_playing() && !connection.player().pace.is_prompt()
        });
        slot.map(|slot| self.hold_until(slot, position, Held::Notice(ending)))
            .is_some()
    }

    /// Sends a reply once the connection's view has reached `position`.
    fn reply_at(&mut self, slot: usize, position: Position, sequence: Sequence, answer: Answer) {
        let connection = &mut self.connections[slot];
        let world = connection.player().world;
        if connection.player().pace.is_prompt() {
            connection.outbox.reach(position);
            return self.reply(slot, world, sequence, answer);
        }
        if let Answer::Refused(error) | Answer::NeverRuns(error) = &answer {
            self.count_refusal(Some(world), error);
        }
        let reply = ServerMessage::Reply { sequence, answer };
        self.hold_until(slot, position, Held::message(&reply, 0));
    }

    pub(super) fn on_notice(
        &mut self,
        world: WorldId,
        ticket: Ticket,
        body: &NoticeBody,
        position: Position,
    ) {
        match (body, self.slot_of(ticket)) {
            (NoticeBody::Reply { sequence, answer }, Some(slot)) => {
                let connection = &mut self.connections[slot];
                let route = self.routes.get(world);
                if connection
                    .player()
                    .calls
                    .settle(*sequence, answer, route, self.now)
                {
                    self.reply_at(slot, position, *sequence, answer.clone());
                }
                self.try_again(slot);
            }
            (NoticeBody::Answered(answer), _) => {
                self.with_api(|api| api.on_request_answered(world, ticket, answer, None))
            }
            (NoticeBody::Recalled(answer, returns), _) => self.with_api(|api| {
                api.on_request_answered(world, ticket, answer, Some(returns.as_deref()))
            }),
            (NoticeBody::Concluded { end, .. }, _) => {
                self.with_api(|api| api.on_publish_concluded(world, ticket, end))
            }
            (NoticeBody::Attached { session, .. }, Some(slot)) => {
                self.welcome(slot, world, *session, position)
            }
            (
                &NoticeBody::Attached {
                    session,
                    attachment,
                    ..
                },
                None,
            ) => {
                reached("node: a session is attached to a connection that has gone");
                if !self.routes.get(world).partings.contains_key(&ticket) {
                    self.detach(
                        world,
                        ticket,
                        Input::Detach {
                            session,
                            attachment,
                            for_good: false,
                        }
                        .into(),
                    );
                }
            }
            (NoticeBody::Rejected(error), Some(slot)) => self.reject(slot, error.clone()),
            (NoticeBody::Rejected(_), None) => {
                drop(self.routes.get(world).partings.remove(&ticket))
            }
            (NoticeBody::Detached(error), slot) => {
                slot.into_iter()
                    .for_each(|slot| self.close(slot, error.clone()));
                self.routes.get(world).partings.remove(&ticket);
            }
            (NoticeBody::Reply { .. }, None) => {}
        }
    }
}
