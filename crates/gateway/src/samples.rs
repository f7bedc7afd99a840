//! The queries that have `EVERY`: when each is due, and who is sent its samples.
//!
//! Equal queries share a *series* of samples. A watcher who has had the last one is sent the difference from that, and any
//! other the whole of the next. So one who has just come, or reads too slowly for every sample, needs nothing kept for them.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::{BuildHasherDefault, DefaultHasher};
use std::sync::{Arc, Weak};

use reprise_actor::{SampleOutcome, SampleRequest, SampleRound, Samples, Ticket, ToViews};
use reprise_limits::Principal;
use reprise_query::{Digests, LiveQuery};
use reprise_types::probe::reached;
use reprise_types::protocol::ServerMessage;
use reprise_types::{Bytes, Error, ErrorCode, Moment, Position, QueryId, WorldId};

use super::Gateway;
use crate::limits::{LEAST_SAMPLE_ROUND_GAP, LEAST_UNSWEPT_SAMPLE_WATCHERS, MAX_SAMPLES_PER_ROUND};

/// A view has one for each such query, and drops it to be sent no more.
pub(super) type Subscription = Arc<()>;

#[derive(Default)]
pub(super) struct Sampling {
    worlds: BTreeMap<WorldId, WorldSamples>,
    /// When each world that has no round out may begin its next.
    next_rounds: BTreeSet<(Moment, WorldId)>,
    /// Numbers both series and rounds.
    issued: u64,
}

#[derive(Default)]
struct WorldSamples {
    ids: HashMap<LiveQuery, u64, BuildHasherDefault<DefaultHasher>>,
    series: BTreeMap<u64, Series>,
    /// Those that are in no round.
    due: BTreeSet<(Moment, u64)>,
    /// The number of the round that is out, and its series, each with when it was due.
    round: Option<(u64, Vec<(Moment, u64)>)>,
    /// Its entry in [`Sampling::next_rounds`].
    next_round: Option<Moment>,
    last_round: Moment,
    /// How many watchers may be added before those who have gone are looked for.
    until_sweep: usize,
}

struct Series {
    query: LiveQuery,
    watchers: Vec<SampleWatcher>,
    last: Option<(Position, Digests)>,
    /// How often it has been due. Its watchers take turns to pay.
    turns: usize,
}

struct SampleWatcher {
    subscription: Weak<()>,
    ticket: Ticket,
    query: QueryId,
    principal: Principal,
    /// Where it was given its first rows. A round that was out then has older ones.
    since: Position,
    has_last: bool,
}

impl Sampling {
    pub(super) fn deadline(&self) -> Option<Moment> {
        self.next_rounds.first().map(|it| it.0)
    }

    /// Adds a watcher whose view has been given the query at that position.
    pub(super) fn add(
        &mut self,
        world: WorldId,
        (ticket, id, principal): (Ticket, QueryId, Principal),
        query: LiveQuery,
        since: Position,
        now: Moment,
    ) -> Subscription {
        let samples = self.worlds.entry(world).or_default();
        samples.sweep_if_due();
        let series = *samples.ids.entry(query.clone()).or_insert_with(|| {
            self.issued += 1;
            let gap = query.sample_gap().expect("it has a rate");
            samples.due.insert((now + gap, self.issued));
            self.issued
        });
        let series = samples.series.entry(series).or_insert_with(|| Series {
            query,
            watchers: Vec::new(),
            last: None,
            turns: 0,
        });
        let subscription = Subscription::default();
        series.watchers.push(SampleWatcher {
            subscription: Arc::downgrade(&subscription),
            ticket,
            query: id,
            principal,
            since,
            has_last: false,
        });
        self.schedule(world);
        subscription
    }

    /// For a world whose players have all been closed. A round that is out may never be answered.
    pub(super) fn forget(&mut self, world: WorldId) {
        if let Some(at) = self.worlds.remove(&world).and_then(|it| it.next_round) {
            self.next_rounds.remove(&(at, world));
        }
    }

    fn schedule(&mut self, world: WorldId) {
        let Some(samples) = self.worlds.get_mut(&world) else {
            return;
        };
        if samples.series.is_empty() {
            return self.forget(world);
        }
        let first = samples.due.first().filter(|_| samples.round.is_none());
        let at = first.map(|it| it.0.max(samples.last_round + LEAST_SAMPLE_ROUND_GAP));
        if let Some(old) = std::mem::replace(&mut samples.next_round, at) {
            self.next_rounds.remove(&(old, world));
        }
        self.next_rounds.extend(at.map(|at| (at, world)));
    }
}

impl WorldSamples {
    /// A series that is seldom due would otherwise keep all who have ever watched it.
    fn sweep_if_due(&mut self) {
        if let Some(left) = self.until_sweep.checked_sub(1) {
            self.until_sweep = left;
            return;
        }
        for id in Vec::from_iter(self.series.keys().copied()) {
            self.until_sweep += self.watched(id).map_or(0, |it| it.watchers.len());
        }
        self.due.retain(|it| self.series.contains_key(&it.1));
        self.until_sweep += LEAST_UNSWEPT_SAMPLE_WATCHERS;
    }

    /// Drops a series' watchers who have gone, and ends it if those were all.
    fn watched(&mut self, id: u64) -> Option<&mut Series> {
        let series = self.series.get_mut(&id)?;
        series
            .watchers
            .retain(|it| it.subscription.strong_count() > 0);
        if series.watchers.is_empty() {
            self.ids.remove(&series.query);
            self.series.remove(&id);
        }
        self.series.get_mut(&id)
    }
}

impl Gateway {
    pub(super) fn begin_sample_rounds(&mut self) {
        while let Some(&(at, world)) = self.sampling.next_rounds.first()
            && at <= self.now
        {
            self.begin_sample_round(world);
            self.sampling.schedule(world);
        }
    }

    fn begin_sample_round(&mut self, world: WorldId) {
        let samples = self
            .sampling
            .worlds
            .get_mut(&world)
            .expect("it is scheduled");
        let (mut taken, mut requests) = (Vec::new(), Vec::new());
        samples.last_round = self.now;
        while taken.len() < MAX_SAMPLES_PER_ROUND
            && let Some(&(at, id)) = samples.due.first().filter(|it| it.0 <= self.now)
        {
            samples.due.pop_first();
            let Some(series) = samples.watched(id) else {
                continue;
            };
            series.turns += 1;
            let mut payers = Vec::from_iter(series.watchers.iter().map(|it| it.principal));
            payers.dedup();
            let turn = series.turns % payers.len();
            payers.rotate_left(turn);
            requests.push(SampleRequest {
                query: series.query.clone(),
                payers,
                last: series.last.clone(),
                wants_whole: series.watchers.iter().any(|it| !it.has_last),
            });
            taken.push((at, id));
        }
        if requests.is_empty() {
            return;
        }
        self.sampling.issued += 1;
        samples.round = Some((self.sampling.issued, taken));
        let round = SampleRound {
            gateway: self.id,
            number: self.sampling.issued,
            catalog_version: self.routes.get(world).catalog_version,
            requests,
        };
        self.tell_view_actor(world, ToViews::Sample(round));
    }

    pub(super) fn on_samples(&mut self, world: WorldId, found: Samples) {
        let is_out = |it: &mut (u64, _)| it.0 == found.number;
        let samples = self.sampling.worlds.get_mut(&world);
        let Some((_, taken)) = samples.and_then(|it| it.round.take_if(is_out)) else {
            return;
        };
        let mut outcomes = found.outcomes.into_iter();
        for (at, id) in taken {
            let samples = self
                .sampling
                .worlds
                .get_mut(&world)
                .expect("it had a round out");
            let Some(mut series) = samples.series.remove(&id) else {
                continue;
            };
            let gap = series.query.sample_gap().expect("it has a rate");
            let next = outcomes.next().map_or(at, |outcome| {
                self.hand_out_sample(&mut series, found.position, outcome);
                // One that is late does not make up for it, and still leaves half a gap.
                (at + gap).max(self.now + gap / 2)
            });
            let samples = self
                .sampling
                .worlds
                .get_mut(&world)
                .expect("it had a round out");
            samples.series.insert(id, series);
            samples.due.insert((next, id));
        }
        self.sampling.schedule(world);
    }

    fn hand_out_sample(&mut self, series: &mut Series, position: Position, outcome: SampleOutcome) {
        let is_there = |it: &&mut SampleWatcher| it.subscription.strong_count() > 0;
        let watchers = series.watchers.iter_mut().filter(is_there);
        match outcome {
            SampleOutcome::Skipped => {}
            SampleOutcome::Failed(error) => {
                // Each then restores its view, and is told which query cannot be in it.
                let error = no_longer_possible(&error);
                for watcher in watchers.filter(|it| it.since <= position) {
                    self.close(watcher.ticket.slot(), error.clone());
                }
            }
            SampleOutcome::Taken {
                digests,
                difference,
                whole,
            } => {
                for watcher in watchers.filter(|it| it.since <= position) {
                    let pieces = if watcher.has_last {
                        &difference
                    } else {
                        &whole
                    };
                    if let Some(pieces) = pieces {
                        watcher.has_last = self.send_sample(watcher, position, pieces);
                    }
                }
                series.last = Some((position, digests));
            }
        }
    }

    /// It does not if the client has yet to read what it has been sent.
    fn send_sample(&mut self, to: &SampleWatcher, position: Position, pieces: &Bytes) -> bool {
        let (slot, room) = (
            to.ticket.slot(),
            self.process.config.tuning.client_backlog_bytes,
        );
        let connection = &mut self.connections[slot];
        if connection.outbox.backlogged_since.is_some()
            || !connection.outbox.take_room_for_rows(pieces.len(), room)
        {
            reached("node: a slow reader misses a sample");
            return false;
        }
        let message = ServerMessage::Sampled {
            query: to.query,
            position,
            pieces: pieces.clone(),
        };
        self.say(slot, &message);
        self.connections[slot].count_unsent();
        true
    }
}

fn no_longer_possible(error: &Error) -> Error {
    ErrorCode::Throttled.because(format!("a query with EVERY has failed: {}", error.message))
}
