//! Shares a world's thread among its callers, by the real time that their calls take.
//!
//! It chooses the order of inputs before they are logged, so it can use measurements that no two
//! copies would agree on. It knows nothing of the log: calls go in, [`Decision`]s come out, and
//! each admitted call's [`Timing`] comes back.
//!
//! A call has a *price* in time (see [`cost`]). Each reducer has a [`Queue`] that earns a second
//! of credit each second, and lets in the call whose [`Account`] has used least once it can pay
//! for it. A call's true cost is known only afterwards, so what its price missed is added to that
//! account's next. Paying first is what keeps one caller's debt from delaying another. Those who
//! would wait longer than the scheduler's *longest wait* are refused, from the back of the queue.
//! Only work that is ahead of a call can have it refused, and never the passing of time alone.
//!
//! Timers are not refused, and belong to no caller, so each kind has a [`TimerShare`] instead.

mod account;
mod cost;
mod guests;
mod queue;
#[cfg(test)]
mod tests;
mod timers;
mod usual_cost;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reprise_actor::{Payer, Timing};
use reprise_limits::ShareId;
use reprise_types::probe::reached;
use reprise_types::{Identity, Moment, ReducerId};
use rustc_hash::FxHashMap;

use self::account::{Account, Waiting};
pub(crate) use self::cost::time_taken;
use self::guests::Guests;
use self::queue::{Place, Queue};
pub(crate) use self::timers::TimerShare;
use crate::limits::{
    BACK_OFF_DIVISOR, HALF_LIFE_QUEUE_WAITS, IDLE_HALF_LIVES, LEAST_RETRY_AFTER, LIGHT_USE,
    LOOPING_SURCHARGE, MAX_FIRST_LOOP_QUEUE_WAITS, MAX_HOLD_UP, MAX_SCHEDULED_BYTES,
    MAX_SCHEDULED_LAG, MAX_USUAL_QUEUE_WAITS, SWEEPS_PER_QUEUE_WAIT,
};

/// `None` is for inputs that run no reducer, and only have to keep their order.
type Reducer = Option<ReducerId>;

pub(crate) struct Scheduler<T> {
    max_wait: Duration,
    accounts: FxHashMap<ShareId, Account<T>>,
    guests: Guests,
    queues: BTreeMap<Reducer, Queue>,
    /// The queues in which someone may be waiting.
    busy: BTreeSet<Reducer>,
    waiting_bytes: usize,
    /// How long the thread is known to have run for since the last poll.
    settled_time: Duration,
    /// What heavy users may put in the log while the thread is behind: a little less than they have
    /// had out of it. To stop them altogether would leave the thread idle for a whole commit.
    heavy_allowance: Duration,
    decisions: Vec<Decision<T>>,
    sweep_at: Moment,
    forget_at: Moment,
}

/// One account's calls are decided in the order in which they were added.
pub(crate) enum Decision<T> {
    /// The grant must be given back to [`Scheduler::settle`].
    Admit(T, Grant),
    /// With how long to wait before another attempt.
    Refuse(T, Payer, Duration),
}

/// A call that has been admitted, and not yet timed.
pub(crate) struct Grant {
    payer: Payer,
    /// The part of its price that was a guess at its cost.
    prepaid: Duration,
    is_heavy: bool,
}

impl Grant {
    pub(crate) fn budget_us(&self) -> u32 {
        self.payer.budget_us
    }
}

impl<T: PartialEq> Scheduler<T> {
    pub(crate) fn new(max_wait: Duration) -> Self {
        Self {
            max_wait,
            accounts: FxHashMap::default(),
            guests: Guests::default(),
            queues: BTreeMap::new(),
            busy: BTreeSet::new(),
            waiting_bytes: 0,
            settled_time: Duration::ZERO,
            heavy_allowance: Duration::ZERO,
            decisions: Vec::new(),
            sweep_at: Moment::default(),
            forget_at: Moment::default(),
        }
    }

    /// Who is to pay for an input of a session. A guest who has lately passed probation, on whatever
    /// connection, keeps their own account.
    pub(crate) fn recognise(&mut self, payer: Payer, now: Moment) -> Payer {
        if !payer.caller.is_guest() {
            return payer;
        }
        let (memory, accounts) = (self.memory(), &self.accounts);
        let is_waiting_in = |id| (accounts.get(&id)).is_some_and(|it| it.holds(payer.caller));
        let has_passed = self.guests.note(&payer, memory, is_waiting_in, now);
        Payer {
            address: payer.address.filter(|_| !has_passed),
            ..payer
        }
    }

    /// `disconnect` has run for this player. It cannot be refused, so if it used up its budget, its cost is
    /// added to the price of their next arrival. A guest may come back as another, so their address owes it too.
    ///
    /// One that is merely long is not charged: an honest crowd leaves together, and must be able to come back.
    pub(crate) fn charge_departure(&mut self, player: Identity, timing: Timing, now: Moment) {
        if !timing.is_exhausted || player == Identity::OWNER {
            return;
        }
        let cost = cost::of_time(timing, &Payer::new(player, None));
        let half_life = self.max_wait * HALF_LIFE_QUEUE_WAITS;
        let address = self.guests.address_of(player).map(ShareId::Address);
        for id in address.into_iter().chain([ShareId::Identity(player)]) {
            let account = self.accounts.entry(id).or_insert_with(|| Account::new(now));
            account.age(half_life, now);
            account.owe_for_departure(cost.total, half_life);
        }
    }

    /// The payer's next input is an arrival, which pays for the departures before it.
    pub(crate) fn note_arrival(&mut self, payer: &Payer, now: Moment) {
        let half_life = self.max_wait * HALF_LIFE_QUEUE_WAITS;
        let id = payer.share();
        if let Some(account) = self.accounts.get_mut(&id) {
            account.age(half_life, now);
            account.bill_departures(payer.reducer, half_life);
            if self.vacate_if_dearer(id) {
                self.enqueue(id, now);
            }
        }
    }

    /// Takes a call with so many bytes of arguments. One that there is no room for is given back,
    /// as is a repeat of the call that its account is waiting on.
    pub(crate) fn add(&mut self, call: T, payer: Payer, bytes: usize, now: Moment) -> Option<T> {
        let id = payer.share();
        let account = self.accounts.entry(id).or_insert_with(|| Account::new(now));
        account.age(self.max_wait * HALF_LIFE_QUEUE_WAITS, now);
        if let Some((reducer, _)) = account.place() {
            account.note_work(self.queues[&reducer].work());
        }
        let waiting = Waiting {
            call,
            payer,
            bytes,
            since: now,
            waited_before: account.waited_for(),
        };
        if !account.has_room_for(&waiting, self.waiting_bytes < MAX_SCHEDULED_BYTES) {
            return Some(waiting.call);
        }
        self.waiting_bytes += waiting.size();
        account.push(waiting);

        match account.place() {
            None => self.enqueue(id, now),
            Some((reducer, place)) if reducer != payer.reducer => {
                self.give_way(reducer, place, now)
            }
            Some(_) => {}
        }
        None
    }

    /// Charges an admitted call. It has no timing if it was lost, or its copy skipped past it.
    pub(crate) fn settle(&mut self, grant: Grant, timing: Option<Timing>, now: Moment) {
        let Grant {
            payer,
            prepaid,
            is_heavy,
        } = grant;
        let id = payer.share();
        let mut cost = cost::of_time(timing.unwrap_or_default(), &payer);
        let sample = timing.is_some_and(|it| it.has_run).then_some(cost.total);
        self.queue(payer.reducer, now).on_settled(id, sample);
        if timing.is_some_and(|it| it.is_exhausted) {
            let (lately, memory) = (self.max_wait * MAX_USUAL_QUEUE_WAITS, self.memory());
            self.queue(payer.reducer, now).note_looping(now + lately);
            // Once may be an accident, and those who share one pay in turn.
            if !self.accounts[&id].has_looped(now) {
                cost.total = cost.total.min(self.max_wait * MAX_FIRST_LOOP_QUEUE_WAITS);
            }
            cost.total += self.surcharge(id, cost.total, now);
            self.account(id).note_looping(now + memory);
        }
        self.note_work(timing.unwrap_or_default());
        if is_heavy {
            let earned = cost.time - cost.time / BACK_OFF_DIVISOR;
            self.heavy_allowance = MAX_SCHEDULED_LAG.min(self.heavy_allowance + earned);
        }

        let account = (self.accounts.get_mut(&id)).expect("an account is kept while it is in use");
        account.on_settled(&payer, cost, prepaid, self.max_wait * HALF_LIFE_QUEUE_WAITS);
        if account.place().is_none() || self.vacate_if_dearer(id) {
            self.enqueue(id, now);
        }
    }

    /// Takes away a place that allowed for a much lower price, since those behind it would wait while
    /// the account saves up. Returns whether it did.
    fn vacate_if_dearer(&mut self, id: ShareId) -> bool {
        let account = self.account(id);
        let is_stale = |it: &(_, Place)| account.extra_price() > it.1.extra + MAX_HOLD_UP;
        let Some((reducer, place)) = account.place().filter(is_stale) else {
            return false;
        };
        let queue = (self.queues.get_mut(&reducer)).expect("it has a place there");
        queue.remove(place);
        let work = queue.work();
        self.account(id).leave_place(work);
        true
    }

    /// The thread has run an input. Those who stand aside have waited for it, whoever paid.
    pub(crate) fn note_work(&mut self, timing: Timing) {
        self.settled_time += time_taken(timing);
    }

    /// The world has a new module, which numbers its reducers afresh and may be the cure.
    pub(crate) fn forgive(&mut self) {
        self.queues.values_mut().for_each(Queue::forget_costs);
        self.accounts.values_mut().for_each(Account::forgive);
    }

    /// Decides what can be decided now, and returns when to do so again if nothing happens before.
    /// While the thread `is_behind`, heavy users are slowed down.
    pub(crate) fn poll(&mut self, is_behind: bool, now: Moment) -> Option<Moment> {
        if !is_behind {
            self.heavy_allowance = Duration::ZERO;
        }
        let mut waits = BTreeMap::new();
        while let Some(reducer) = self.busy.pop_first() {
            let wait = self.serve(reducer, is_behind, now);
            self.trim(reducer, now);
            waits.extend(wait.map(|wait| (reducer, wait)));
        }
        self.busy.extend(waits.keys());
        self.settled_time = Duration::ZERO;
        if now >= self.sweep_at {
            self.sweep(now);
            return self.poll(is_behind, now);
        }
        let wait = waits.into_values().min()?;
        Some(
            now + wait.clamp(
                Duration::from_micros(1),
                self.max_wait / SWEEPS_PER_QUEUE_WAIT,
            ),
        )
    }

    /// Whether there is no need to poll.
    pub(crate) fn is_idle(&self) -> bool {
        self.busy.is_empty() && self.decisions.is_empty()
    }

    pub(crate) fn decisions(&mut self) -> impl Iterator<Item = Decision<T>> {
        self.decisions.drain(..)
    }

    /// How long an account, or a guest, is remembered.
    fn memory(&self) -> Duration {
        self.max_wait * HALF_LIFE_QUEUE_WAITS * IDLE_HALF_LIVES
    }

    /// Those whose calls have used up their budgets have less than one queue's credit between them. They pay
    /// the cost of looping again for each other reducer that loops, up to the most that a usual cost can be.
    ///
    /// No one else does. A higher usual cost would shut those reducers for callers who have done nothing.
    fn surcharge(&self, id: ShareId, cost: Duration, now: Moment) -> Duration {
        if !self.accounts[&id].has_looped(now) {
            return Duration::ZERO;
        }
        let looping = self.queues.values().filter(|it| it.is_looping(now));
        let others = looping.count().saturating_sub(1) as u32;
        let most = (self.max_wait * MAX_USUAL_QUEUE_WAITS).saturating_sub(cost);
        most.min(cost.saturating_mul(others * LOOPING_SURCHARGE))
    }

    fn queue(&mut self, reducer: Reducer, now: Moment) -> &mut Queue {
        let new = || Queue::new(reducer.is_some(), self.max_wait, now);
        self.queues.entry(reducer).or_insert_with(new)
    }

    fn account(&mut self, id: ShareId) -> &mut Account<T> {
        (self.accounts.get_mut(&id)).expect("an account is kept while it is in use")
    }

    /// Gives the account's next call a place, unless it must wait for those that are in flight.
    fn enqueue(&mut self, id: ShareId, now: Moment) {
        let max_wait = self.max_wait;
        while self.account(id).is_late(max_wait, now) {
            self.refuse_first(id, LEAST_RETRY_AFTER);
        }
        if self.account(id).has_looped(now) {
            let reducer = self.account(id).first().map(|it| it.payer.reducer);
            let queue = reducer.and_then(|it| self.queues.get(&it));
            let usual = queue.filter(|it| it.is_looping(now)).map(Queue::usual_cost);
            let surcharge = self.surcharge(id, usual.unwrap_or_default(), now);
            self.account(id).set_surcharge(surcharge);
        }
        if let Some((reducer, place)) = self.account(id).next_place() {
            let queue = self.queue(reducer, now);
            queue.insert(place, now);
            let work = queue.work();
            self.account(id).take_place((reducer, place), work);
            self.busy.insert(reducer);
        }
    }

    /// Admits calls for as long as the first can be paid for. Returns how long that one must wait.
    fn serve(&mut self, reducer: Reducer, is_behind: bool, now: Moment) -> Option<Duration> {
        loop {
            let queue = self.queues.get_mut(&reducer)?;
            let place = queue.first()?;
            let account = self.accounts.get_mut(&place.account)?;
            let (prepaid, extra) = (queue.usual_cost(), account.extra_price());
            let (price, is_heavy) = (prepaid + extra, place.rank + prepaid > LIGHT_USE);
            if is_behind && is_heavy && price >= self.heavy_allowance {
                queue.stand_aside(self.settled_time, now);
                return Some(Duration::MAX);
            }
            if queue.is_full() {
                return Some(Duration::MAX);
            }
            if let Err(shortfall) = queue.pay_for_first(price, now) {
                reached("node: a call waits for its turn");
                return Some(shortfall);
            }

            if is_heavy {
                self.heavy_allowance = self.heavy_allowance.saturating_sub(price);
            }
            account.leave_place(queue.work());
            let waiting = account.admit();
            self.waiting_bytes -= waiting.size();
            let Waiting { call, payer, .. } = waiting;
            let grant = Grant {
                payer,
                prepaid,
                is_heavy,
            };
            self.decisions.push(Decision::Admit(call, grant));
            self.enqueue(place.account, now);
        }
    }

    /// Refuses those at the back, who would not have their turn in time.
    fn trim(&mut self, reducer: Reducer, now: Moment) {
        while let Some(place) = self.queue(reducer, now).overflow(now) {
            reached("node: a call is refused from the back of a queue");
            self.refuse(reducer, place, now, |_| false);
        }
    }

    /// A caller's calls run in order. So one that has little hope must not hold up the next.
    fn give_way(&mut self, reducer: Reducer, place: Place, now: Moment) {
        let queue = self.queue(reducer, now);
        if queue.has_overflowed(now) && !queue.is_imminent(place, now) {
            reached("node: a waiting call gives way to its caller's next");
            self.refuse(reducer, place, now, |next| next.payer.reducer == reducer);
        }
    }

    /// Refuses the calls that have been overtaken for too long, and forgets idle accounts.
    fn sweep(&mut self, now: Moment) {
        let max_wait = self.max_wait;
        self.sweep_at = now + max_wait / SWEEPS_PER_QUEUE_WAIT;
        for reducer in self.busy.clone() {
            let queue = self.queue(reducer, now);
            let work = queue.work();
            for place in Vec::from_iter(queue.places()) {
                let account = self.account(place.account);
                account.note_work(work);
                if account.is_late(max_wait, now) {
                    reached("node: a call has waited too long for its turn");
                    self.refuse(reducer, place, now, |_| false);
                }
            }
        }

        if now >= self.forget_at {
            let half_life = max_wait * HALF_LIFE_QUEUE_WAITS;
            self.forget_at = now + half_life;
            self.guests.forget_idle(self.memory(), now);
            self.accounts
                .retain(|_, it| !it.is_forgotten(half_life, now));
        }
    }

    /// Refuses the call at `place`, and those of its account's next that `goes_too`.
    fn refuse(
        &mut self,
        reducer: Reducer,
        place: Place,
        now: Moment,
        goes_too: impl Fn(&Waiting<T>) -> bool,
    ) {
        let queue = self.queue(reducer, now);
        let (wait, work) = (queue.remove(place), queue.work());
        self.account(place.account).leave_place(work);
        let retry_after = wait
            .max(LEAST_RETRY_AFTER)
            .min(self.max_wait * HALF_LIFE_QUEUE_WAITS);
        self.refuse_first(place.account, retry_after);
        while self.account(place.account).first().is_some_and(&goes_too) {
            self.refuse_first(place.account, retry_after);
        }
        self.enqueue(place.account, now);
    }

    fn refuse_first(&mut self, id: ShareId, retry_after: Duration) {
        let waiting = self.account(id).pop();
        self.waiting_bytes -= waiting.size();
        (self.decisions).push(Decision::Refuse(waiting.call, waiting.payer, retry_after));
    }
}
