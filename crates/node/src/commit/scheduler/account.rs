//! One payer: its waiting calls, what it has lately used, and where its calls have looped.

use std::collections::VecDeque;
use std::time::Duration;

use reprise_actor::Payer;
use reprise_actor::limits::SMALL_CALL_BYTES;
use reprise_types::{Identity, Moment};

use super::Reducer;
use super::cost::{self, Estimate, Waste};
use super::queue::{Lane, Place};
use super::reducers::Reducers;
use crate::limits::{
    BACK_OFF_DIVISOR, BULKY_CALL_FACTOR, CHEAP_CALL, IDLE_HALF_LIVES, LEAST_CONGESTED_WINDOW,
    LIGHT_USE, LOOPS_IN_A_ROW, MAX_ACCOUNT_BYTES, MAX_ISSUED_TOKEN_WINDOW_US, MAX_OWNER_WINDOW_US,
    MAX_WINDOW_US, OVERTAKING_TIME, SURPRISING_TIME, WAITING_CALL_BYTES,
};

pub(super) struct Account<T> {
    waiting: VecDeque<Waiting<T>>,
    waiting_bytes: usize,
    /// Where the first of those stands, unless the window holds it back.
    place: Option<(Lane, Place)>,
    /// The work that queues have done while it had a place in them, in all...
    waited_for: Duration,
    /// ...as of when its present queue had done this much.
    queue_work: Duration,
    /// Time and bytes. It halves as it ages.
    used: Duration,
    /// The reducer of its last call that was not cheap, and what its last call to that one took.
    costly: Option<(Reducer, Duration)>,
    suspicions: Vec<Suspicion>,
    /// When the pauses for its departures that looped will be over.
    pub(super) departures_paid_at: Moment,
    aged_at: Moment,
    in_flight: usize,
    in_flight_us: u32,
    /// A call cannot be stopped once it is logged. So the budgets in flight are bounded by this, which grows
    /// with each call that takes about as long as was expected.
    window_us: u32,
}

/// A reducer in which an account's calls have lately been wasted.
struct Suspicion {
    reducer: Reducer,
    until: Moment,
    /// The worst of those calls. Any call that ends within its budget makes up for those that did not.
    waste: Waste,
    count: u32,
}

impl Suspicion {
    /// Using up a budget once or twice may be an accident, and so may one slow call.
    fn is_confirmed(&self) -> bool {
        match self.waste {
            Waste::Exhausted => self.count >= LOOPS_IN_A_ROW,
            Waste::Ungranted => self.count > 1,
            Waste::Both => true,
        }
    }
}

pub(super) struct Waiting<T> {
    pub call: T,
    pub payer: Payer,
    pub bytes: usize,
    pub since: Moment,
    /// The work that its account had waited for by then.
    pub waited_before: Duration,
}

impl<T> Waiting<T> {
    pub(super) fn size(&self) -> usize {
        WAITING_CALL_BYTES + self.bytes
    }
}

impl<T: PartialEq> Account<T> {
    pub(super) fn new(now: Moment) -> Self {
        Self {
            waiting: VecDeque::new(),
            waiting_bytes: 0,
            place: None,
            waited_for: Duration::ZERO,
            queue_work: Duration::ZERO,
            used: Duration::ZERO,
            costly: None,
            suspicions: Vec::new(),
            departures_paid_at: now,
            aged_at: now,
            in_flight: 0,
            in_flight_us: 0,
            window_us: 0,
        }
    }

    pub(super) fn age(&mut self, half_life: Duration, now: Moment) {
        while now >= self.aged_at + half_life {
            self.aged_at = self.aged_at + half_life;
            self.used /= 2;
        }
    }

    pub(super) fn is_forgotten(&self, half_life: Duration, now: Moment) -> bool {
        let is_idle = self.waiting.is_empty() && self.in_flight == 0;
        is_idle && now >= self.aged_at + half_life * IDLE_HALF_LIVES
    }

    pub(super) fn forgive(&mut self) {
        self.suspicions.clear();
        (self.departures_paid_at, self.costly) = Default::default();
    }

    /// Whether its next call to this reducer is likely to be wasted.
    pub(super) fn is_suspect(&self, reducer: Reducer, now: Moment) -> bool {
        let mut suspicions = self.suspicions.iter();
        suspicions.any(|it| it.reducer == reducer && now < it.until && it.is_confirmed())
    }

    pub(super) fn note_waste(&mut self, reducer: Reducer, waste: Waste, until: Moment) {
        self.window_us = 0;
        let earlier = self
            .suspicions
            .extract_if(.., |it| it.reducer == reducer)
            .next();
        self.suspicions.push(Suspicion {
            reducer,
            until,
            count: earlier.as_ref().map_or(1, |it| it.count.saturating_add(1)),
            waste: earlier.map_or(waste, |it| it.waste.max(waste)),
        });
    }

    /// A call has run, and was not wasted.
    pub(super) fn note_run(&mut self, reducer: Reducer, time: Duration, now: Moment) {
        let is_cleared = |it: &Suspicion| it.waste == Waste::Exhausted || now >= it.until;
        self.suspicions
            .retain(|it| it.reducer != reducer || !is_cleared(it));
        if time > CHEAP_CALL || self.costly.is_some_and(|it| it.0 == reducer) {
            self.costly = Some((reducer, time));
        }
    }

    /// Whether any of this player's calls is waiting.
    pub(super) fn holds(&self, player: Identity) -> bool {
        (self.waiting.iter().rev()).any(|it| it.payer.caller == player)
    }

    /// When the scheduler is full, there is still room for one small call from each account.
    pub(super) fn has_room_for(&self, new: &Waiting<T>, is_roomy: bool) -> bool {
        match self.waiting.front() {
            None => is_roomy || new.bytes <= SMALL_CALL_BYTES,
            Some(first) => {
                let is_modest = self.waiting_bytes < MAX_ACCOUNT_BYTES;
                // A call that reaches a new primary ahead of its predecessor cannot run there, so its repeat must.
                let may_be_early =
                    self.waiting.len() > 1 && new.since < first.since + OVERTAKING_TIME;
                let is_needless = first.call == new.call && !may_be_early;
                is_roomy && (is_modest || new.payer.caller.is_owner()) && !is_needless
            }
        }
    }

    pub(super) fn push(&mut self, waiting: Waiting<T>) {
        self.waiting_bytes += waiting.size();
        self.waiting.push_back(waiting);
    }

    pub(super) fn first(&self) -> Option<&Waiting<T>> {
        self.waiting.front()
    }

    pub(super) fn pop(&mut self) -> Waiting<T> {
        let waiting = self.waiting.pop_front().expect("it had a place");
        self.waiting_bytes -= waiting.size();
        waiting
    }

    pub(super) fn place(&self) -> Option<(Lane, Place)> {
        self.place
    }

    /// The queue in which it has a place has now done this much work.
    pub(super) fn note_work(&mut self, queue_work: Duration) {
        self.waited_for += queue_work - std::mem::replace(&mut self.queue_work, queue_work);
    }

    pub(super) fn waited_for(&self) -> Duration {
        self.waited_for
    }

    /// Whether its first call has waited for too much work. A wait for the log or for a stalled
    /// machine is no one's fault, and refusing calls would not shorten it.
    pub(super) fn is_late(&self, max_wait: Duration) -> bool {
        self.first()
            .is_some_and(|it| self.waited_for > it.waited_before + max_wait)
    }

    /// Its first call stands in a queue that has so far done `queue_work`.
    pub(super) fn take_place(&mut self, place: (Lane, Place), queue_work: Duration) {
        (self.place, self.queue_work) = (Some(place), queue_work);
    }

    pub(super) fn leave_place(&mut self, queue_work: Duration) {
        self.note_work(queue_work);
        self.place = None;
    }

    /// Nothing is known of a reducer that no one has tried, so no window has been earned for it.
    pub(super) fn has_window(&self, payer: &Payer, reducers: &Reducers) -> bool {
        let is_tried = || reducers.usual_time(payer.reducer).is_some();
        self.in_flight_us == 0 || (self.in_flight_us <= self.window_us && is_tried())
    }

    pub(super) fn estimate(
        &self,
        payer: &Payer,
        bytes: usize,
        reducers: &Reducers,
        now: Moment,
    ) -> Estimate {
        let (reducer, is_owner) = (payer.reducer, payer.caller == Identity::OWNER);
        let budget = || Duration::from_micros(payer.budget_us.into());
        let own = self
            .costly
            .filter(|it| it.0 == reducer)
            .unwrap_or_default()
            .1;
        let time = reducers.usual_time(reducer).unwrap_or_else(budget).max(own);
        let of_bytes = cost::of_bytes(bytes, payer);
        let is_heavy = self.used + of_bytes > LIGHT_USE && !is_owner;
        let lane = if self.is_suspect(reducer, now) || reducers.is_suspect(reducer, now) {
            Lane::Quarantine(reducer)
        } else if is_heavy && of_bytes > CHEAP_CALL.max(time * BULKY_CALL_FACTOR) {
            Lane::Bytes
        } else {
            Lane::Thread
        };
        let is_free = lane == Lane::Thread && (is_owner || (time <= CHEAP_CALL && !is_heavy));
        Estimate {
            time,
            lane,
            is_heavy,
            is_free,
        }
    }

    /// What its first call would cost and where it would stand, if the window allows.
    pub(super) fn next(&self, reducers: &Reducers, now: Moment) -> Option<(Estimate, Place)> {
        let first = self
            .first()
            .filter(|it| self.has_window(&it.payer, reducers))?;
        let estimate = self.estimate(&first.payer, first.bytes, reducers, now);
        let place = Place {
            rank: self.used + estimate.time + cost::of_bytes(first.bytes, &first.payer),
            since: first.since,
            account: first.payer.share(),
        };
        Some((estimate, place))
    }

    pub(super) fn on_admitted(&mut self, payer: &Payer, bytes: usize) {
        self.used += cost::of_bytes(bytes, payer);
        self.in_flight += 1;
        self.in_flight_us += payer.budget_us;
    }

    pub(super) fn on_settled(
        &mut self,
        payer: &Payer,
        time: Duration,
        estimate: &Estimate,
        is_congested: bool,
    ) {
        self.in_flight -= 1;
        self.in_flight_us -= payer.budget_us;
        self.used += time;

        let most_us = match payer.caller {
            Identity::OWNER => MAX_OWNER_WINDOW_US,
            caller if caller.is_owner() => MAX_ISSUED_TOKEN_WINDOW_US,
            _ => MAX_WINDOW_US,
        };
        let is_surprise = time > estimate.time * 2 + SURPRISING_TIME;
        let is_burden = is_congested && time.min(estimate.time) > CHEAP_CALL;
        self.window_us = match (is_surprise || is_burden) && payer.caller != Identity::OWNER {
            true => self.window_us / 2,
            false if is_congested && self.window_us / LEAST_CONGESTED_WINDOW > payer.budget_us => {
                self.window_us - payer.budget_us / BACK_OFF_DIVISOR
            }
            false => most_us.min(self.window_us + payer.budget_us),
        };
    }
}
