//! One payer: its waiting calls, what it has lately used, and what it still owes.

use std::collections::VecDeque;
use std::time::Duration;

use reprise_actor::Payer;
use reprise_actor::limits::SMALL_CALL_BYTES;
use reprise_types::{Identity, Moment};

use super::Reducer;
use super::cost::{self, Cost};
use super::queue::Place;
use crate::limits::{
    COSTLY_CALL, DEBT_RELIEF_DIVISOR, IDLE_HALF_LIVES, LATE_WORK_DIVISOR, MAX_ACCOUNT_BYTES,
    MAX_ISSUED_TOKEN_WINDOW_US, MAX_OWNER_WINDOW_US, MAX_WINDOW_US, WAITING_CALL_BYTES,
};

pub(super) struct Account<T> {
    waiting: VecDeque<Waiting<T>>,
    waiting_bytes: usize,
    /// Where the first of those stands, unless the window holds it back.
    place: Option<(Reducer, Place)>,
    /// The work that queues have done while it had a place in them, in all...
    waited_for: Duration,
    /// ...as of when its present queue had done this much.
    queue_work: Duration,
    /// Time and bytes. This and the debts halve as they age.
    used: Duration,
    /// What its calls to each reducer cost beyond their prices.
    debts: Vec<(Reducer, Duration)>,
    /// What its departures that looped have cost since its last arrival.
    departures: Duration,
    /// Until when it counts among those whose calls use up their budgets.
    looping_until: Moment,
    /// What that adds to the price of its first call.
    surcharge: Duration,
    aged_at: Moment,
    relieved_at: Moment,
    in_flight: usize,
    in_flight_us: u32,
    /// A call cannot be stopped once it is logged. So the budgets in flight are bounded by this,
    /// which grows with each cheap call and starts again after a costly one.
    window_us: u32,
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
            debts: Vec::new(),
            departures: Duration::ZERO,
            looping_until: now,
            surcharge: Duration::ZERO,
            aged_at: now,
            relieved_at: now,
            in_flight: 0,
            in_flight_us: 0,
            window_us: 0,
        }
    }

    pub(super) fn age(&mut self, half_life: Duration, now: Moment) {
        let relief = now.since(std::mem::replace(&mut self.relieved_at, now)) / DEBT_RELIEF_DIVISOR;
        (self.debts.iter_mut()).for_each(|(_, debt)| *debt = debt.saturating_sub(relief));
        self.departures = self.departures.saturating_sub(relief);
        while now >= self.aged_at + half_life {
            self.aged_at = self.aged_at + half_life;
            self.used /= 2;
            self.departures /= 2;
            self.debts.iter_mut().for_each(|(_, debt)| *debt /= 2);
        }
    }

    pub(super) fn is_forgotten(&self, half_life: Duration, now: Moment) -> bool {
        let is_idle = self.waiting.is_empty() && self.in_flight == 0;
        is_idle && now >= self.aged_at + half_life * IDLE_HALF_LIVES
    }

    pub(super) fn forgive(&mut self) {
        self.debts.clear();
        (self.departures, self.looping_until, self.surcharge) = Default::default();
    }

    pub(super) fn note_looping(&mut self, until: Moment) {
        self.looping_until = until;
    }

    pub(super) fn has_looped(&self, now: Moment) -> bool {
        now < self.looping_until
    }

    pub(super) fn set_surcharge(&mut self, surcharge: Duration) {
        self.surcharge = surcharge;
    }

    /// Whether any of this player's calls is waiting.
    pub(super) fn holds(&self, player: Identity) -> bool {
        (self.waiting.iter().rev()).any(|it| it.payer.caller == player)
    }

    pub(super) fn owe_for_departure(&mut self, cost: Duration, most_debt: Duration) {
        self.departures = most_debt.min(self.departures + cost);
    }

    /// Makes that a debt to the reducer that arrivals run, if they run any.
    pub(super) fn bill_departures(&mut self, reducer: Reducer, most_debt: Duration) {
        let owed = std::mem::take(&mut self.departures);
        self.owe(reducer, owed, most_debt);
    }

    /// When the scheduler is full, there is still room for one small call from each account.
    pub(super) fn has_room_for(&self, new: &Waiting<T>, is_roomy: bool) -> bool {
        match self.waiting.front() {
            None => is_roomy || new.bytes <= SMALL_CALL_BYTES,
            Some(first) => {
                let is_modest = self.waiting_bytes < MAX_ACCOUNT_BYTES;
                is_roomy && (is_modest || new.payer.caller.is_owner()) && first.call != new.call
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
        self.surcharge = Duration::ZERO;
        waiting
    }

    /// What its first call costs beyond the usual for that reducer.
    pub(super) fn extra_price(&self) -> Duration {
        self.first().map_or(Duration::ZERO, |first| {
            let debt = self.debts.iter().find(|it| it.0 == first.payer.reducer);
            let owed = debt.map_or(Duration::ZERO, |it| it.1) + self.surcharge;
            owed + cost::of_bytes(first.bytes, &first.payer)
        })
    }

    pub(super) fn place(&self) -> Option<(Reducer, Place)> {
        self.place
    }

    /// The queue in which it has a place has now done this much work.
    pub(super) fn note_work(&mut self, queue_work: Duration) {
        self.waited_for += queue_work - std::mem::replace(&mut self.queue_work, queue_work);
    }

    pub(super) fn waited_for(&self) -> Duration {
        self.waited_for
    }

    /// Whether its first call has waited too long, and for work. A wait for the log or for a stalled
    /// machine is no one's fault, and refusing calls would not shorten it.
    pub(super) fn is_late(&self, max_wait: Duration, now: Moment) -> bool {
        self.first().is_some_and(|first| {
            now > first.since + max_wait
                && self.waited_for > first.waited_before + max_wait / LATE_WORK_DIVISOR
        })
    }

    /// Its first call stands in a queue that has so far done `queue_work`.
    pub(super) fn take_place(&mut self, place: (Reducer, Place), queue_work: Duration) {
        (self.place, self.queue_work) = (Some(place), queue_work);
    }

    pub(super) fn leave_place(&mut self, queue_work: Duration) {
        self.note_work(queue_work);
        self.place = None;
    }

    /// Where its first call would stand, if the window allows.
    pub(super) fn next_place(&self) -> Option<(Reducer, Place)> {
        let first = self
            .first()
            .filter(|_| self.in_flight_us <= self.window_us)?;
        let extra = self.extra_price();
        let place = Place {
            rank: self.used + extra,
            since: first.since,
            account: first.payer.share(),
            extra,
        };
        Some((first.payer.reducer, place))
    }

    /// Takes the first call, whose price has been paid.
    pub(super) fn admit(&mut self) -> Waiting<T> {
        let waiting = self.pop();
        self.debts.retain(|it| it.0 != waiting.payer.reducer);
        self.used += cost::of_bytes(waiting.bytes, &waiting.payer);
        self.in_flight += 1;
        self.in_flight_us += waiting.payer.budget_us;
        waiting
    }

    pub(super) fn on_settled(
        &mut self,
        payer: &Payer,
        cost: Cost,
        prepaid: Duration,
        most_debt: Duration,
    ) {
        self.in_flight -= 1;
        self.in_flight_us -= payer.budget_us;
        self.used += cost.time;

        let most_us = match payer.caller {
            Identity::OWNER => MAX_OWNER_WINDOW_US,
            caller if caller.is_owner() => MAX_ISSUED_TOKEN_WINDOW_US,
            _ => MAX_WINDOW_US,
        };
        self.window_us = match cost.total < COSTLY_CALL {
            true => most_us.min(self.window_us + payer.budget_us),
            false => 0,
        };

        self.owe(payer.reducer, cost.total.saturating_sub(prepaid), most_debt);
    }

    fn owe(&mut self, reducer: Reducer, owed: Duration, most_debt: Duration) {
        match self.debts.iter_mut().find(|it| it.0 == reducer) {
            Some((_, debt)) => *debt = most_debt.min(*debt + owed),
            None => self.debts.push((reducer, most_debt.min(owed))),
        }
    }
}
