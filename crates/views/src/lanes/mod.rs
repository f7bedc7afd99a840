//! Dividing watchers among threads, so that the costliest keep no one else waiting.
//!
//! The view actor itself is the *prompt lane*. When its watchers take too much of its time, or a single batch
//! would, the costliest move to another lane, which has feeds of its own and runs as a job, one *round* at a time.
//! A round merges all the changes since the last, and the next begins when the gateways have taken this one. So the
//! fuller any stage is, the fewer and fresher are the updates. If it is sending that there is no time for, the
//! gateways *pace* the lane by waiting before they ask for more.
//! A lane with too much to match divides, and watchers return to the prompt lane when it has room.
//!
//! Feeds keep no rows, so a view changes lanes without being loaded. Its gateway is told that it has left
//! one lane, after that lane's changes up to some position, and then that it has joined another, with
//! whatever lies between that position and the new lane's. All of this passes through the view actor, in order.

mod ending;
mod load;
mod moves;
mod round;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, PoisonError};

use reprise_actor::metrics::{CopyMeter, LaneUse};
use reprise_actor::{Dated, Effect, GatewayId, LaneId, ReadLimiter, Reader, Ticket, ToViews};
use reprise_query::{ChangeLog, FeedId, Hurry, Passage};
use reprise_types::{Moment, TableId};

use self::load::{PromptLoad, Window, costliest};
pub(crate) use self::round::Request;
use self::round::{Inbox, Outcome, Round};
use crate::Place;
use crate::audit::FeedAudit;
use crate::limits::{
    HURRIED_BACKLOG_BYTES, LEAST_STAY, MAX_COUNTED_LOG_BYTES, MAX_LANE_BACKLOG_BYTES,
};
use crate::watches::Watches;

pub(crate) struct Lanes {
    place: Place,
    seed: u64,
    others: BTreeMap<LaneId, Lane>,
    /// Those that have been [given up on](ending), and still hold feeds.
    ended: BTreeMap<LaneId, Lane>,
    /// When an upgrade takes its next step against the lanes that are behind, and whether it has hurried them yet.
    switch_due_at: Option<Moment>,
    is_switch_late: bool,
    prompt_load: PromptLoad,
    /// Watchers of the prompt lane who are to join another as its next round begins.
    leaving: Vec<Ticket>,
    /// Whether a gateway has been full in this window, and until when all lanes are paced for that.
    is_gateway_full: bool,
    paced_until: Moment,
    meter: Arc<CopyMeter>,
    /// What that was last told.
    reported: LaneUse,
}

struct Lane {
    /// `None` while a job has them.
    watches: Option<Box<Watches>>,
    hurry: Hurry,
    /// Where that job leaves them.
    outcome: Arc<Mutex<Option<Outcome>>>,
    /// Where it stands once its latest round has ended.
    at: Dated,
    inbox: Inbox,
    /// When the first of the inbox's changes was handed to the executor.
    waiting_since: Option<Moment>,
    members: BTreeSet<Ticket>,
    /// Those who have joined in this window, and so seem cheaper than they are.
    newcomers: BTreeSet<Ticket>,
    /// Those who were too costly for one of the prompt lane's batches, with when each may return there.
    evicted: BTreeMap<Ticket, Moment>,
    /// The gateways that have yet to ask for the next round.
    writing: BTreeSet<GatewayId>,
    window: Window,
    /// The nanoseconds of matching for each second, in the last window.
    matching_rate: usize,
    /// Whether its updates were too costly to send at once, in that window.
    sends_much: bool,
    audit: FeedAudit,
}

/// The prompt lane, as the others need it.
pub(crate) struct Prompt<'a> {
    pub(crate) watches: &'a mut Watches,
    pub(crate) reader: &'a Reader<'a>,
    pub(crate) read_limiter: &'a ReadLimiter,
}

impl Lanes {
    pub(crate) fn new(place: Place, meter: Arc<CopyMeter>, seed: u64) -> Self {
        meter.lanes.set(place.id, LaneUse::default());
        Self {
            place,
            seed,
            others: BTreeMap::new(),
            ended: BTreeMap::new(),
            switch_due_at: None,
            is_switch_late: false,
            prompt_load: PromptLoad::default(),
            leaving: Vec::new(),
            is_gateway_full: false,
            paced_until: Moment(0),
            meter,
            reported: LaneUse::default(),
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.others.is_empty() && self.ended.is_empty() && self.leaving.is_empty()
    }

    fn find(&mut self, id: LaneId) -> Option<&mut Lane> {
        self.others.get_mut(&id).or(self.ended.get_mut(&id))
    }

    /// Where a connection's changes of view wait, unless it is in the prompt lane.
    pub(crate) fn requests_of(&mut self, ticket: Ticket) -> Option<&mut Vec<Request>> {
        let lane = self
            .others
            .values_mut()
            .find(|it| it.members.contains(&ticket))?;
        Some(&mut lane.inbox.requests)
    }

    pub(crate) fn release(&mut self, lane: LaneId, ticket: Ticket, feeds: Vec<FeedId>) {
        let lane = self.find(lane).expect("a lane lasts as long as its feeds");
        lane.inbox.releases.push((ticket, feeds));
    }

    /// Takes changes that the prompt lane has just followed, and sees whether that lane is full.
    pub(crate) fn on_changes(
        &mut self,
        changes: &[Arc<ChangeLog>],
        waiting_since: Moment,
        prompt: &mut Watches,
        now: Moment,
        effects: &mut Vec<Effect>,
    ) {
        for lane in self.others.values_mut() {
            for log in changes.iter().filter(|it| !it.is_empty()) {
                lane.inbox.change_bytes +=
                    log.bytes().min(MAX_COUNTED_LOG_BYTES) + size_of::<ChangeLog>();
                lane.inbox.changes.push(log.clone());
                lane.waiting_since.get_or_insert(waiting_since);
            }
            if lane.inbox.change_bytes > HURRIED_BACKLOG_BYTES {
                lane.hurry.set(true);
            }
        }
        self.end(|it| it.inbox.change_bytes > MAX_LANE_BACKLOG_BYTES, effects);

        let (mut cost, tuning) = (prompt.cost(), &self.place.process.config.tuning);
        let Some(mut excess) = self
            .prompt_load
            .review(cost, now.since(waiting_since), tuning, now)
        else {
            return;
        };
        if std::mem::take(&mut self.is_gateway_full) {
            (cost.matching, excess) = (0, cost.sending / 2);
        }
        self.leaving.clear();
        if excess > 0 {
            // Those who have moved stay among its watchers until their gateways release them.
            let mut costs = prompt.feeds().costs_by_connection(cost.matching);
            let gone = costs.extract_if(.., |it| self.requests_of(Ticket(it.1)).is_some());
            let gone: usize = gone.map(|(cost, _)| cost).sum();
            self.leaving = costliest(costs, excess.saturating_sub(gone));
        }
        self.meter.lanes.add_time(prompt.clear_costs());
    }

    pub(crate) fn on_gateway_full(&mut self, now: Moment) {
        (self.is_gateway_full, self.paced_until) = (true, now + LEAST_STAY);
    }

    pub(crate) fn on_written(&mut self, lane: LaneId, gateway: GatewayId) {
        if let Some(lane) = self.others.get_mut(&lane) {
            lane.writing.remove(&gateway);
        }
    }

    /// Passes on what a round came to. Word may also come of a lane that ended with an earlier state.
    pub(crate) fn on_round_ended(&mut self, id: LaneId, effects: &mut Vec<Effect>) {
        if let Some(lane) = self.find(id)
            && let Some(outcome) = lane
                .outcome
                .lock()
                .unwrap_or_else(PoisonError::into_inner)
                .take()
        {
            effects.extend(outcome.effects);
            (lane.watches, lane.audit) = (Some(outcome.watches), outcome.audit);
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
            self.move_the_costliest(&prompt, effects);
        }
        for (&id, lane) in self.others.iter_mut().chain(&mut self.ended) {
            let is_due = match &lane.watches {
                None => false,
                Some(_) if is_draining => lane.owes_round(),
                Some(watches) => {
                    lane.is_ready() && (!lane.inbox.is_empty() || watches.has_slices())
                }
            };
            if is_due {
                lane.hurry.set(self.is_switch_late);
                let is_paced = lane.sends_much || now < self.paced_until;
                let round = lane.next_round(id, &self.place, self.seed, &prompt, now);
                effects.push(lane.begin(Round { is_paced, ..round }, prompt.watches));
            }
        }
        for lanes in [&mut self.others, &mut self.ended] {
            let unused = lanes.extract_if(.., |_, lane| lane.is_unused());
            effects.extend(unused.map(Effect::discard));
        }
        self.report(now);
    }

    fn report(&mut self, now: Moment) {
        let mut lanes = LaneUse::default();
        for lane in self.others.values() {
            lanes.lanes += 1;
            match lane.sends_much || now < self.paced_until {
                true => lanes.paced_watchers += lane.members.len() as u64,
                false => lanes.unpaced_watchers += lane.members.len() as u64,
            }
        }
        if std::mem::replace(&mut self.reported, lanes) != lanes {
            self.meter.lanes.set(self.place.id, lanes);
        }
    }

    /// As [`Watches::carry_over`], for lanes that [are current](Lane::is_current).
    pub(crate) fn carry_over(&mut self, passage: &Passage, at: Dated) -> Vec<(LaneId, FeedId)> {
        let mut ended = Vec::new();
        for (&id, lane) in &mut self.others {
            let watches = lane.watches.as_mut().expect("its round has ended");
            ended.extend(
                watches
                    .carry_over(passage, at.position)
                    .into_iter()
                    .map(|it| (id, it)),
            );
            lane.inbox.requests.clear();
            lane.at = at;
        }
        ended
    }

    /// The tables that are read by the lanes which are between rounds.
    pub(crate) fn tables(&self) -> impl Iterator<Item = TableId> {
        let watches = self.others.values().filter_map(|it| it.watches.as_ref());
        watches.flat_map(|it| it.feeds().tables())
    }
}

impl Lane {
    fn new(place: &Place, id: LaneId, at: Dated, seed: u64) -> Self {
        let watches = Box::new(Watches::new(place.clone(), id, at.position, seed));
        Self {
            hurry: watches.feeds().hurry().clone(),
            watches: Some(watches),
            outcome: Arc::default(),
            at,
            inbox: Inbox::default(),
            waiting_since: None,
            members: BTreeSet::new(),
            newcomers: BTreeSet::new(),
            evicted: BTreeMap::new(),
            writing: BTreeSet::new(),
            window: Window::default(),
            matching_rate: 0,
            sends_much: false,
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

    fn owes_round(&self) -> bool {
        self.is_behind() || !self.inbox.joining.is_empty()
    }

    /// Whether its gateways have been sent all the changes that have come.
    fn is_current(&self) -> bool {
        self.watches.is_some() && !self.owes_round()
    }

    fn is_unused(&self) -> bool {
        self.members.is_empty() && (self.watches.as_ref()).is_some_and(|it| it.feeds().is_empty())
    }

    fn next_round(
        &mut self,
        id: LaneId,
        place: &Place,
        seed: u64,
        prompt: &Prompt<'_>,
        now: Moment,
    ) -> Round {
        let reader = prompt.reader;
        if self.is_behind() {
            self.members
                .iter()
                .for_each(|it| _ = self.writing.insert(it.gateway()));
        }
        Round {
            place: place.clone(),
            lane: id,
            now,
            seed,
            read_limiter: prompt.read_limiter.clone(),
            catalog_version: reader.catalog_version,
            from: std::mem::replace(&mut self.at, reader.at),
            to: reader.at,
            tables: reader.tables.clone(),
            gateways: self.writing.iter().copied().collect(),
            waiting_since: self.waiting_since.take().unwrap_or(now),
            is_paced: false,
        }
    }

    fn begin(&mut self, round: Round, prompt: &mut Watches) -> Effect {
        let mut watches = self.watches.take().expect("its last round has ended");
        let (inbox, slot) = (std::mem::take(&mut self.inbox), self.outcome.clone());
        let is_restoring =
            |it: &Request| matches!(it, Request::Watch(it) if it.resume_from.is_some());
        if watches.is_restoring() || inbox.requests.iter().any(is_restoring) {
            watches.borrow_history(prompt);
        }
        let (place, id, mut audit) = (
            round.place.clone(),
            round.lane,
            std::mem::take(&mut self.audit),
        );
        Effect::urgent_job(place.world, "follow a lane", move || {
            audit.before_changes(watches.feeds(), &place.audits, round.now);
            let effects = round.run(&mut watches, inbox);
            *slot.lock().unwrap_or_else(PoisonError::into_inner) = Some(Outcome {
                watches,
                audit,
                effects,
            });
            place.tell_self(ToViews::RoundEnded(id))
        })
    }
}
