//! Serving the connections whose views are followed in a [lane](reprise_actor::LaneId) on another thread.
//!
//! Such a view is behind the world, so what its client must not hear before the view shows it is held
//! back. Rounds follow each other at once, unless the lane is *paced*. Then a round's writes are made a few at a time,
//! after everyone else's, and the gateway rests for as long as they took before it asks for the next round. So a crowd
//! gets no more than half of its time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use reprise_actor::{Dated, LaneChange, LaneId, LaneRound, MovedFeed, Ticket, ToViews};
use reprise_types::probe::{planted, reached};
use reprise_types::{Moment, Position, WorldId};

use super::Gateway;
use super::outbox::Held;
use super::world_route::{Watcher, Watchers};
use crate::limits::PACED_WRITES_PER_POLL;

/// Where one connection's view is followed.
pub(super) struct Pace {
    /// `None` while it is between two lanes, and so holds no feed.
    pub lane: Option<LaneId>,
}

/// What a gateway knows of each of one world's lanes.
#[derive(Default)]
pub(super) struct Lanes(Vec<Lane>);

#[derive(Default)]
pub(super) struct Lane {
    pub watchers: Watchers,
    /// The rest is kept only for a paced lane.
    position: Position,
    /// The connections for which something is held.
    holding: BTreeSet<Ticket>,
    asked_at: Moment,
}

/// The rounds that are being written out.
#[derive(Default)]
pub(super) struct Rounds {
    writing: VecDeque<Round>,
    /// When to ask for each lane's next.
    resting: BTreeMap<(WorldId, LaneId), Moment>,
}

struct Round {
    world: WorldId,
    lane: LaneId,
    came_at: Moment,
    slots: Vec<usize>,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            lane: Some(LaneId::PROMPT),
        }
    }
}

impl Pace {
    pub(super) fn is_prompt(&self) -> bool {
        self.lane == Some(LaneId::PROMPT)
    }
}

impl Lanes {
    /// Every lane has caught up with the world, as it must for a switch of module.
    pub(super) fn reach(&mut self, position: Position) {
        self.0.iter_mut().for_each(|lane| lane.position = position);
    }

    pub(super) fn get(&mut self, LaneId(id): LaneId) -> &mut Lane {
        let place = usize::from(id);
        self.0
            .resize_with(self.0.len().max(place + 1), Lane::default);
        &mut self.0[place]
    }
}

impl Rounds {
    /// The prompt lane has no rounds, so asking for one does nothing but wake the view actor.
    pub(super) fn wake_views_at(&mut self, world: WorldId, at: Moment) {
        self.resting.insert((world, LaneId::PROMPT), at);
    }

    pub(super) fn deadline(&self, now: Moment) -> Option<Moment> {
        match self.writing.is_empty() {
            true => self.resting.values().min().copied(),
            false => Some(now),
        }
    }
}

impl Gateway {
    pub(super) fn on_round(&mut self, world: WorldId, round: &LaneRound) {
        let &LaneRound { lane, at, .. } = round;
        self.drop_overrun_watchers(world, lane, round.changes.overrun());
        let mut slots = self.share_changes(world, lane, at, &round.changes);
        if !round.is_paced {
            self.write_soon(world, std::mem::take(&mut slots), round.waiting_since);
        }

        let known = self.routes.get(world).lanes.get(lane);
        known.position = at.position;
        for ticket in std::mem::take(&mut known.holding) {
            match self.release_held(world, ticket) {
                Some(slot) if !round.is_paced => self.hurry(slot),
                slot => slots.extend(slot),
            }
        }
        if !round.is_paced {
            return self.tell_view_actor(world, ToViews::RoundWritten(lane, self.id));
        }
        let came_at = self.now;
        self.rounds.writing.push_back(Round {
            world,
            lane,
            came_at,
            slots,
        });
    }

    pub(super) fn write_rounds(&mut self) {
        for _ in 0..PACED_WRITES_PER_POLL {
            let slot = self
                .rounds
                .writing
                .front_mut()
                .and_then(|it| it.slots.pop());
            if let Some(slot) = slot.filter(|&it| self.connections.contains(it)) {
                self.connections[slot].outbox.due = Some(self.now);
                self.write(slot);
            }
        }
        let (now, tuning) = (self.now, &self.process.config.tuning);
        while let Some(round) = self.rounds.writing.pop_front_if(|it| it.slots.is_empty()) {
            let rested_at = now + now.since(round.came_at).min(tuning.peer_timeout);
            let asked_at = &mut self.routes.get(round.world).lanes.get(round.lane).asked_at;
            *asked_at = rested_at.max(now.min(*asked_at) + tuning.round_gap);
            self.rounds
                .resting
                .insert((round.world, round.lane), *asked_at);
        }
        let rested = self.rounds.resting.extract_if(.., |_, at| *at <= now);
        for ((world, lane), _) in Vec::from_iter(rested) {
            self.tell_view_actor(world, ToViews::RoundWritten(lane, self.id));
        }
    }

    /// Keeps something from a paced connection until its view has reached `position`.
    pub(super) fn hold_until(&mut self, slot: usize, position: Position, held: Held) {
        reached("node: an answer waits for a paced view");
        let connection = &mut self.connections[slot];
        let (ticket, world) = (connection.ticket, connection.player().world);
        connection.outbox.hold(position, held);
        // A connection that has outgrown its room is closed by the next sweep.
        if connection.count_unsent() {
            self.keep_sweeping();
        }
        if let Some(slot) = self.release_held(world, ticket) {
            self.hurry(slot);
        }
    }

    /// Puts in the outbox what the view has reached. Returns the slot, if it now has something to write.
    fn release_held(&mut self, world: WorldId, ticket: Ticket) -> Option<usize> {
        let slot = self.slot_of(ticket)?;
        let connection = &mut self.connections[slot];
        let lane = self
            .routes
            .get(world)
            .lanes
            .get(connection.player().pace.lane?);
        let (position, mut has_news) = (lane.position, false);
        while let Some(held) = connection.outbox.release(position) {
            if let Held::Notice(body) = held {
                // If the connection outlives it, what was held behind it is still owed.
                self.on_notice(world, ticket, &body, position);
                self.release_held(world, ticket);
                return self.slot_of(ticket);
            }
            has_news = true;
        }
        if connection.outbox.is_holding() {
            lane.holding.insert(ticket);
        }
        has_news.then_some(slot)
    }

    pub(super) fn on_left_lane(&mut self, world: WorldId, ticket: Ticket) {
        if let Some(slot) = self.slot_of(ticket) {
            let player = self.connections[slot].player();
            let (lane, feeds) = (player.pace.lane.take(), player.view.feeds());
            self.stop_watching(world, lane, ticket, feeds);
        }
    }

    pub(super) fn on_joined_lane(&mut self, world: WorldId, change: LaneChange) {
        let LaneChange {
            ticket,
            lane,
            at,
            feeds,
        } = change;
        let slot = self.slot_of(ticket);
        let mut feeds = match feeds {
            Ok(feeds) => feeds,
            Err(error) => {
                return slot
                    .into_iter()
                    .for_each(|slot| self.close(slot, error.clone()));
            }
        };
        self.routes.get(world).lanes.get(lane).position = at.position;
        if let Some(slot) = slot {
            self.renumber_feeds(slot, lane, at, &mut feeds);
            self.hurry(slot);
        }
        let unused = feeds.into_iter().map(|it| it.new).collect();
        let catalog_version = self.routes.get(world).catalog_version;
        self.release(world, lane, ticket, catalog_version, unused);
        self.release_held(world, ticket);
    }

    /// Has a view watch its feeds in their new lane, and leaves in `moved` those that it no longer has.
    fn renumber_feeds(&mut self, slot: usize, lane: LaneId, at: Dated, moved: &mut Vec<MovedFeed>) {
        let connection = &mut self.connections[slot];
        let player = connection.player();
        player.pace.lane = Some(lane);
        let watchers = &mut self.routes.get(player.world).lanes.get(lane).watchers;
        let mut wanted = player.view.feeds();
        wanted.sort_unstable();

        let (mut wanted, mut missed) = (wanted.into_iter().peekable(), Vec::new());
        moved.retain_mut(|feed| {
            let Some((_, query)) = wanted.next_if(|(old, _)| *old == feed.old) else {
                return true;
            };
            connection.player().view.set_feed(query, feed.new);
            watchers.add(
                feed.new,
                Watcher {
                    slot: slot as u32,
                    query,
                },
            );
            if !feed.operations.is_empty() && !planted("lane-change-misses-changes") {
                missed.push((query, std::mem::take(&mut feed.operations)));
            }
            false
        });
        if !missed.is_empty() {
            let delivery = connection.event_delivery();
            let missed = missed.iter().map(|(query, it)| (*query, &it[..]));
            (connection.outbox).add_feeds(at, missed, delivery);
        }
        assert!(
            wanted.next().is_none(),
            "a view has left a feed behind in its old lane"
        );
    }
}
