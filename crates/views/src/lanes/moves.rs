//! Moving watchers from one lane to another. No one moves while a change of their view is under way.

use std::collections::BTreeSet;
use std::time::Duration;

use reprise_actor::metrics::CopyMeter;
use reprise_actor::{Dated, Effect, LaneChange, LaneId, Ticket, ToGateway};
use reprise_query::{Budget, Holdings, Past};
use reprise_types::Moment;
use reprise_types::probe::reached;

use super::load::{allowance, budget, costliest, per_second};
use super::{Lane, Lanes, Prompt, Request};
use crate::Place;
use crate::laps::work_of;
use crate::limits::{
    LAP_ROWS, LEAST_STAY, MAX_LANES, MAX_RETURN_CHANGES, MAX_RETURNS_PER_WINDOW, RETURN_DIVISOR,
    RETURN_ROWS,
};

impl Lanes {
    fn free_id(&self) -> Option<LaneId> {
        (1..=u8::MAX)
            .map(LaneId)
            .find(|it| !self.others.contains_key(it) && !self.ended.contains_key(it))
            .filter(|_| self.others.len() < usize::from(MAX_LANES))
    }

    /// Those who leave the prompt lane stand at the present, so they join a lane whose round begins now.
    pub(super) fn move_the_costliest(&mut self, prompt: &Prompt<'_>, effects: &mut Vec<Effect>) {
        if self.leaving.is_empty() {
            return;
        }
        let lightest = self.others.iter().min_by_key(|(_, it)| it.matching_rate);
        let Some(id) = lightest.map(|(&id, _)| id).or_else(|| self.free_id()) else {
            return;
        };
        let new = || Lane::new(&self.place, id, prompt.reader.at, self.seed);
        let lane = self.others.entry(id).or_insert_with(new);
        if !lane.is_ready() {
            return;
        }
        let busy = prompt.watches.changing_views();
        let leaving = self.leaving.drain(..).filter(|it| !busy.contains(it));
        let leaving = Vec::from_iter(leaving.map(|it| it.0));
        for holdings in prompt.watches.feeds().holdings(&leaving) {
            reached("views: a costly watcher is paced");
            lane.take(holdings, &self.place, effects);
        }
    }

    /// Takes views that stand `at` a position before the changes that come next. They may need seconds for
    /// those, so they get a new lane if there is one, and else the slowest.
    pub(crate) fn take_evicted(
        &mut self,
        mut views: Vec<Holdings>,
        at: Dated,
        now: Moment,
        effects: &mut Vec<Effect>,
    ) {
        views.retain(|it| self.requests_of(Ticket(it.watcher.connection)).is_none());
        // They stay among the prompt lane's watchers until their gateways release them, and must not leave it twice.
        let taken = BTreeSet::from_iter(views.iter().map(|it| Ticket(it.watcher.connection)));
        self.leaving.retain(|it| !taken.contains(it));

        let with_others = self.others.iter().filter(|(_, it)| !it.evicted.is_empty());
        let free_id = self
            .free_id()
            .filter(|_| with_others.count() < usize::from(MAX_LANES / 2));
        let slowest = self
            .others
            .iter()
            .max_by_key(|(_, it)| (!it.evicted.is_empty(), it.matching_rate));
        let id = free_id
            .or(slowest.map(|(&id, _)| id))
            .expect("an id that is not free is in use");
        for view in views {
            reached("views: a watcher is too costly for one batch");
            let new = || Lane::new(&self.place, id, at, self.seed);
            let lane = self.others.entry(id).or_insert_with(new);
            let ticket = lane.take(view, &self.place, effects);
            lane.evicted.insert(ticket, now + LEAST_STAY);
        }
    }

    /// Looks at each lane that is between rounds, and at the end of a window.
    pub(super) fn review(
        &mut self,
        prompt: &mut Prompt<'_>,
        now: Moment,
        effects: &mut Vec<Effect>,
    ) {
        let ready = self.others.iter_mut().filter(|(_, lane)| lane.is_ready());
        let due = Vec::from_iter(ready.filter_map(|(&id, lane)| Some((id, lane.window.end(now)?))));
        let tuning = &self.place.process.config.tuning;
        let budget = budget(tuning);
        for (id, window) in due {
            let free_id = self.free_id();
            let lane = self.others.get_mut(&id).expect("it was just found");
            let cost = lane.watches.as_ref().expect("it is between rounds").cost();
            lane.matching_rate = per_second(cost.matching, window);
            lane.sends_much = per_second(cost.sending, window) > budget / RETURN_DIVISOR;
            lane.evicted.retain(|_, until| now < *until);
            let mut costs = lane.end_window(window, &self.meter);
            let is_full = lane.matching_rate > allowance(budget, cost, window, tuning);
            match free_id.filter(|_| is_full && costs.len() > 1) {
                Some(free_id) => {
                    let mut new = Lane::new(&self.place, free_id, lane.at, self.seed);
                    lane.divide(&mut new, costs, &self.place, effects);
                    self.others.insert(free_id, new);
                }
                None if now < self.paced_until => {}
                None => {
                    costs.retain(|it| !lane.evicted.contains_key(&Ticket(it.1)));
                    let rate = &mut self.prompt_load.rate;
                    let fits = |&(cost, _): &(usize, u64)| {
                        let sum = rate.saturating_add(cost);
                        (sum <= budget / RETURN_DIVISOR)
                            .then(|| *rate = sum)
                            .is_some()
                    };
                    let cheapest = costs
                        .into_iter()
                        .take(MAX_RETURNS_PER_WINDOW)
                        .take_while(fits);
                    let cheapest = Vec::from_iter(cheapest.map(|(_, connection)| connection));
                    lane.send_back(&cheapest, prompt, &self.place, effects);
                }
            }
            let lane = self.others.get_mut(&id).expect("it was just found");
            lane.send_back_empty_views(prompt, &self.place, effects);
        }
    }
}

impl Lane {
    /// Takes a view from the prompt lane.
    fn take(&mut self, view: Holdings, place: &Place, effects: &mut Vec<Effect>) -> Ticket {
        let ticket = leave(&view, place, effects);
        self.members.insert(ticket);
        self.newcomers.insert(ticket);
        self.inbox.join(view);
        ticket
    }

    /// With those who have yet to arrive.
    fn changing_views(&self) -> BTreeSet<Ticket> {
        let begun = self.watches.iter().flat_map(|it| it.changing_views());
        let joining = self.inbox.joining.values().flatten();
        begun
            .chain(joining.map(|it| Ticket(it.watcher.connection)))
            .chain(self.inbox.requests.iter().map(Request::ticket))
            .collect()
    }

    /// Returns the members who could move, each with their cost for a second, the cheapest first.
    fn end_window(&mut self, window: Duration, meter: &CopyMeter) -> Vec<(usize, u64)> {
        let mut busy = self.changing_views();
        busy.append(&mut self.newcomers);
        let watches = self.watches.as_mut().expect("it is between rounds");
        let known = watches.feeds().costs_by_connection(watches.cost().matching);
        meter.lanes.add_time(watches.clear_costs());

        let cost = |ticket: &Ticket| {
            let place = known.binary_search_by_key(&ticket.0, |it| it.1);
            (
                place.map_or(0, |it| per_second(known[it].0, window)),
                ticket.0,
            )
        };
        let movable = self
            .members
            .difference(&busy)
            .filter(|it| watches.feeds().watcher(it.0).is_some());
        let mut costs = Vec::from_iter(movable.map(cost));
        costs.sort_unstable();
        costs
    }

    /// Gives the costlier half of its work to a new lane, which starts where this one stands.
    fn divide(
        &mut self,
        new: &mut Self,
        mut costs: Vec<(usize, u64)>,
        place: &Place,
        effects: &mut Vec<Effect>,
    ) {
        reached("views: a lane divides");
        let half = costs.iter().map(|(cost, _)| cost).sum::<usize>() / 2;
        let leaving = Vec::from_iter(
            costliest(costs.split_off(1), half)
                .into_iter()
                .map(|it| it.0),
        );
        self.matching_rate /= 2;

        new.inbox.changes.clone_from(&self.inbox.changes);
        new.inbox.change_bytes = self.inbox.change_bytes;
        (new.waiting_since, new.matching_rate) = (self.waiting_since, self.matching_rate);
        let watches = self.watches.as_ref().expect("it is between rounds");
        for holdings in watches.feeds().holdings(&leaving) {
            let ticket = leave(&holdings, place, effects);
            self.members.remove(&ticket);
            new.members.insert(ticket);
            new.evicted.extend(self.evicted.remove_entry(&ticket));
            new.inbox.joining.entry(0).or_default().push(holdings);
        }
    }

    /// The prompt lane is ahead by the changes in the inbox, so each view is resumed over those. That is
    /// done on the view actor's thread, so it stops after a lap's work.
    fn send_back(
        &mut self,
        connections: &[u64],
        prompt: &mut Prompt<'_>,
        place: &Place,
        effects: &mut Vec<Effect>,
    ) {
        let changes: usize = self.inbox.changes.iter().map(|it| it.len()).sum();
        if connections.is_empty() || changes > MAX_RETURN_CHANGES {
            return;
        }
        let past = self.is_behind().then(|| Past::of_logs(&self.inbox.changes));
        let mut left = Budget {
            rows: RETURN_ROWS,
            ..prompt.reader.inline.clone()
        };
        let mut opening_rows = LAP_ROWS;
        let watches = self.watches.as_ref().expect("it is between rounds");
        for holdings in watches.feeds().holdings(connections) {
            let Some(rows) = opening_rows.checked_sub(holdings.queries.iter().map(work_of).sum())
            else {
                continue;
            };
            opening_rows = rows;
            let resume =
                |past: &Past| past.resume(prompt.reader.tables, &holdings.queries, &mut left);
            let Some(missed) = past.as_ref().map_or(Some(Vec::new()), resume) else {
                continue;
            };
            if let Some(feeds) = prompt.watches.adopt_if_allowed(&holdings, missed).map(Ok) {
                reached("views: a paced watcher is prompt again");
                let (lane, at) = (LaneId::PROMPT, prompt.reader.at);
                let ticket = leave(&holdings, place, effects);
                self.members.remove(&ticket);
                effects.push(place.tell_of_lane(LaneChange {
                    ticket,
                    lane,
                    at,
                    feeds,
                }));
            }
            prompt.watches.tell_of_displaced(effects);
        }
    }

    /// Most of those who hold no feed have gone, and this is how the lane forgets them.
    fn send_back_empty_views(
        &mut self,
        prompt: &Prompt<'_>,
        place: &Place,
        effects: &mut Vec<Effect>,
    ) {
        let watches = self.watches.as_ref().expect("it is between rounds");
        let mut busy = self.changing_views();
        busy.extend(self.evicted.keys());
        let is_empty = |it: &Ticket| watches.feeds().watcher(it.0).is_none() && !busy.contains(it);
        for ticket in self.members.extract_if(.., is_empty) {
            let (lane, at, feeds) = (LaneId::PROMPT, prompt.reader.at, Ok(Vec::new()));
            effects.push(place.tell_of_lane(LaneChange {
                ticket,
                lane,
                at,
                feeds,
            }));
        }
    }
}

/// Tells a view's gateway to take no more changes from its lane, and to release its feeds there.
fn leave(holdings: &Holdings, place: &Place, effects: &mut Vec<Effect>) -> Ticket {
    let ticket = Ticket(holdings.watcher.connection);
    effects.push(place.tell(ticket.gateway(), ToGateway::LeftLane(ticket)));
    ticket
}
