//! Pacing the costliest watchers, so that they keep no one else waiting.
//!
//! The view actor itself is the *prompt lane*. When its watchers cost too much to match or to send to,
//! the costliest move to a *paced lane*, which has feeds of its own and runs as a job, one *round* at a time.
//! A round merges all the changes since the last. The next begins only when the gateways have written
//! this one out, so the fuller any stage is, the fewer and fresher are the updates, and no queue grows.
//! A lane with too much to match divides, and watchers return to the prompt lane when it has room.
//!
//! Feeds keep no rows, so a view changes lanes without being loaded. Its gateway is told that it has left
//! one lane, after that lane's changes up to some position, and then that it has joined another, with
//! whatever lies between that position and the new lane's. All of this passes through the view actor, in order.

mod load;
mod moves;
mod round;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use reprise_actor::{Effect, GatewayId, LaneId, ReadLimiter, Reader, Ticket, ToViews};
use reprise_query::{ChangeLog, FeedId, Passage};
use reprise_types::{Moment, Position, TableId};

use self::load::{PromptLoad, Window, costliest};
pub(crate) use self::round::Request;
use self::round::{Inbox, Outcome, Round};
use crate::Place;
use crate::audit::FeedAudit;
use crate::limits::MAX_LANE_BACKLOG_BYTES;
use crate::watches::Watches;

pub(crate) struct Lanes {
    place: Place,
    seed: u64,
    paced: BTreeMap<LaneId, Lane>,
    prompt_load: PromptLoad,
    /// Watchers of the prompt lane who are to join a paced one as its next round begins.
    leaving: Vec<Ticket>,
}

struct Lane {
    /// `None` while a job has them.
    watches: Option<Box<Watches>>,
    /// Where that job leaves them.
    outcome: Arc<Mutex<Option<Outcome>>>,
    /// Where it stands once its latest round has ended.
    position: Position,
    inbox: Inbox,
    /// When the first of the inbox's changes was handed to the executor.
    waiting_since: Option<Moment>,
    members: BTreeSet<Ticket>,
    /// Those who have joined in this window, and so seem cheaper than they are.
    newcomers: BTreeSet<Ticket>,
    /// The gateways that have yet to ask for the next round.
    writing: BTreeSet<GatewayId>,
    window: Window,
    /// The nanoseconds of matching for each second, in the last window.
    matching_rate: usize,
    audit: FeedAudit,
}

/// The prompt lane, as the others need it.
pub(crate) struct Prompt<'a> {
    pub(crate) watches: &'a mut Watches,
    pub(crate) reader: &'a Reader<'a>,
    pub(crate) read_limiter: &'a ReadLimiter,
}

impl Lanes {
    pub(crate) fn new(place: Place, seed: u64) -> Self {
        Self {
            place,
            seed,
            paced: BTreeMap::new(),
            prompt_load: PromptLoad::default(),
            leaving: Vec::new(),
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.paced.is_empty() && self.leaving.is_empty()
    }

    /// Whether every gateway has been sent all the changes that have come.
    pub(crate) fn are_current(&self) -> bool {
        (self.paced.values()).all(|it| it.watches.is_some() && !it.is_behind())
    }

    /// Whether so many changes wait for a round that the world must wait too.
    pub(crate) fn are_full(&self) -> bool {
        (self.paced.values()).any(|it| it.inbox.change_bytes > MAX_LANE_BACKLOG_BYTES)
    }

    /// Where a paced connection's changes of view wait.
    pub(crate) fn requests_of(&mut self, ticket: Ticket) -> Option<&mut Vec<Request>> {
        let lane = self
            .paced
            .values_mut()
            .find(|it| it.members.contains(&ticket))?;
        Some(&mut lane.inbox.requests)
    }

    pub(crate) fn release(&mut self, lane: LaneId, ticket: Ticket, feeds: Vec<FeedId>) {
        let lane = self
            .paced
            .get_mut(&lane)
            .expect("a lane lasts as long as its feeds");
        lane.inbox.releases.push((ticket, feeds));
    }

    /// Takes changes that the prompt lane has just followed, and sees whether that lane is full.
    pub(crate) fn on_changes(
        &mut self,
        changes: &[Arc<ChangeLog>],
        waiting_since: Moment,
        prompt: &mut Watches,
        now: Moment,
    ) {
        for lane in self.paced.values_mut() {
            for log in changes.iter().filter(|it| !it.is_empty()) {
                lane.inbox.change_bytes += log.bytes() + size_of::<ChangeLog>();
                lane.inbox.changes.push(log.clone());
                lane.waiting_since.get_or_insert(waiting_since);
            }
        }
        let (cost, tuning) = (prompt.feeds().cost(), &self.place.process.config.tuning);
        if let Some(excess) = self
            .prompt_load
            .review(cost, now.since(waiting_since), tuning, now)
        {
            self.leaving.clear();
            if excess > 0 {
                // Those who have moved stay among its watchers until their gateways release them.
                let mut costs = prompt.feeds().costs_by_connection();
                costs.retain(|&(_, connection)| self.requests_of(Ticket(connection)).is_none());
                let left: usize = costs.iter().map(|(cost, _)| cost).sum();
                let gone = (cost.matching + cost.sending).saturating_sub(left);
                self.leaving = costliest(costs, excess.saturating_sub(gone));
            }
            prompt.clear_costs();
        }
    }

    pub(crate) fn on_written(&mut self, lane: LaneId, gateway: GatewayId) {
        if let Some(lane) = self.paced.get_mut(&lane) {
            lane.writing.remove(&gateway);
        }
    }

    /// Passes on what a round came to. Word may also come of a lane that ended with an earlier state.
    pub(crate) fn on_round_ended(&mut self, id: LaneId, effects: &mut Vec<Effect>) {
        if let Some(lane) = self.paced.get_mut(&id)
            && let Some(outcome) = lane
                .outcome
                .lock()
                .unwrap_or_else(PoisonError::into_inner)
                .take()
        {
            effects.extend(outcome.effects);
            lane.watches = Some(outcome.watches);
        }
    }

    /// Begins the rounds that are due. While `is_draining`, lanes only catch up, and wait for no gateway.
    pub(crate) fn poll(
        &mut self,
        mut prompt: Prompt<'_>,
        is_draining: bool,
        now: Moment,
        effects: &mut Vec<Effect>,
    ) {
        if !is_draining {
            self.review(&mut prompt, now, effects);
            self.pace_the_costliest(&prompt, effects);
        }
        for (&id, lane) in &mut self.paced {
            let is_due = match &lane.watches {
                None => false,
                Some(_) if is_draining => lane.is_behind(),
                Some(watches) => {
                    lane.is_ready() && (!lane.inbox.is_empty() || watches.has_slices())
                }
            };
            if is_due {
                effects.push(lane.begin_round(id, &self.place, &prompt, now));
            }
        }
        let unused = self.paced.extract_if(.., |_, lane| lane.is_unused());
        effects.extend(unused.map(Effect::discard));
    }

    /// As [`Watches::carry_over`], for lanes that [are current](Self::are_current).
    pub(crate) fn carry_over(
        &mut self,
        passage: &Passage,
        position: Position,
    ) -> Vec<(LaneId, FeedId)> {
        let mut ended = Vec::new();
        for (&id, lane) in &mut self.paced {
            let watches = lane.watches.as_mut().expect("its round has ended");
            ended.extend(
                watches
                    .carry_over(passage, position)
                    .into_iter()
                    .map(|it| (id, it)),
            );
            lane.inbox.requests.clear();
            lane.position = position;
        }
        ended
    }

    /// The tables that are read by the lanes which are between rounds.
    pub(crate) fn tables(&self) -> impl Iterator<Item = TableId> {
        let watches = self.paced.values().filter_map(|it| it.watches.as_ref());
        watches.flat_map(|it| it.feeds().tables())
    }
}

impl Lane {
    fn new(place: &Place, id: LaneId, position: Position, seed: u64) -> Self {
        Self {
            watches: Some(Box::new(Watches::new(place.clone(), id, position, seed))),
            outcome: Arc::default(),
            position,
            inbox: Inbox::default(),
            waiting_since: None,
            members: BTreeSet::new(),
            newcomers: BTreeSet::new(),
            writing: BTreeSet::new(),
            window: Window::default(),
            matching_rate: 0,
            audit: FeedAudit::default(),
        }
    }

    /// Whether a round could begin.
    fn is_ready(&self) -> bool {
        self.watches.is_some() && self.writing.is_empty()
    }

    fn is_behind(&self) -> bool {
        !self.inbox.changes.is_empty()
    }

    fn is_unused(&self) -> bool {
        self.members.is_empty() && (self.watches.as_ref()).is_some_and(|it| it.feeds().is_empty())
    }

    fn begin_round(
        &mut self,
        id: LaneId,
        place: &Place,
        prompt: &Prompt<'_>,
        now: Moment,
    ) -> Effect {
        let reader = prompt.reader;
        let mut watches = self.watches.take().expect("its last round has ended");
        self.audit
            .before_changes(watches.feeds(), &place.audits, now);
        watches.forgive(now);
        if self.is_behind() {
            self.writing = self.members.iter().map(|it| it.gateway()).collect();
        }
        let round = Round {
            place: place.clone(),
            lane: id,
            now,
            read_limiter: prompt.read_limiter.clone(),
            catalog_version: reader.catalog_version,
            from: std::mem::replace(&mut self.position, reader.position),
            to: reader.position,
            tables: reader.tables.clone(),
            gateways: self.writing.iter().copied().collect(),
            waited: self
                .waiting_since
                .take()
                .map_or(Duration::ZERO, |it| now.since(it)),
        };
        let (inbox, slot) = (std::mem::take(&mut self.inbox), self.outcome.clone());
        let place = place.clone();
        Effect::vital_job(place.world, "follow a lane", move || {
            let outcome = round.run(watches, inbox);
            *slot.lock().unwrap_or_else(PoisonError::into_inner) = Some(outcome);
            place.tell_self(ToViews::RoundEnded(id))
        })
    }
}
