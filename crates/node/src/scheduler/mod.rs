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
//! would wait longer than the scheduler's *patience* are refused, from the back of the queue.

mod account;
mod cost;
mod queue;
#[cfg(test)]
mod tests;
mod usual_cost;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reprise_actor::{Payer, Timing};
use reprise_types::probe::reached;
use reprise_types::{Moment, ReducerId};
use rustc_hash::FxHashMap;

use self::account::{Account, AccountId, Waiting};
use self::queue::{Place, Queue};
use crate::limits::{
    COSTLY_CALL, HALF_LIFE_PATIENCES, LEAST_RETRY_AFTER, LIGHT_USE, MAX_SCHEDULED_BYTES,
    SWEEPS_PER_PATIENCE,
};

/// `None` is for inputs that run no reducer, and only have to keep their order.
type Reducer = Option<ReducerId>;

pub(crate) struct Scheduler<T> {
    patience: Duration,
    accounts: FxHashMap<AccountId, Account<T>>,
    queues: BTreeMap<Reducer, Queue>,
    /// The queues in which someone may be waiting.
    busy: BTreeSet<Reducer>,
    waiting_bytes: usize,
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
}

impl<T: PartialEq> Scheduler<T> {
    pub(crate) fn new(patience: Duration) -> Self {
        Self {
            patience,
            accounts: FxHashMap::default(),
            queues: BTreeMap::new(),
            busy: BTreeSet::new(),
            waiting_bytes: 0,
            decisions: Vec::new(),
            sweep_at: Moment::default(),
            forget_at: Moment::default(),
        }
    }

    /// Takes a call with so many bytes of arguments. One that there is no room for is given back,
    /// as is a repeat of the call that its account is waiting on.
    pub(crate) fn add(&mut self, call: T, payer: Payer, bytes: usize, now: Moment) -> Option<T> {
        let id = AccountId::of(&payer);
        let account = self.accounts.entry(id).or_insert_with(|| Account::new(now));
        account.age(self.patience * HALF_LIFE_PATIENCES, now);
        let waiting = Waiting {
            call,
            payer,
            bytes,
            since: now,
            queued_before: account.queued_for(now),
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
        let (Grant { payer, prepaid }, patience) = (grant, self.patience);
        let (id, cost) = (
            AccountId::of(&payer),
            cost::of_time(timing.unwrap_or_default(), &payer),
        );
        let sample = timing.is_some_and(|it| it.has_run).then_some(cost.total);
        self.queue(payer.reducer, now).on_settled(id, sample);

        let account = (self.accounts.get_mut(&id)).expect("an account is kept while it is in use");
        account.on_settled(&payer, cost, prepaid, self.patience * HALF_LIFE_PATIENCES);
        if account.place().is_some() {
            return;
        }
        // Costly calls go one at a time, so those behind may wait too long without ever queueing.
        let is_late = |it: &Waiting<T>| cost.total >= COSTLY_CALL && now > it.since + patience;
        while self.account(id).first().is_some_and(is_late) {
            self.refuse_first(id, LEAST_RETRY_AFTER);
        }
        self.enqueue(id, now);
    }

    /// The world has a new module, which numbers its reducers afresh and may be the cure.
    pub(crate) fn forgive(&mut self) {
        self.queues.values_mut().for_each(Queue::forget_costs);
        self.accounts.values_mut().for_each(Account::forgive);
    }

    /// Decides what can be decided now, and returns when to do so again if nothing happens before.
    /// While the thread `is_behind`, only light users are let in.
    pub(crate) fn poll(&mut self, is_behind: bool, now: Moment) -> Option<Moment> {
        let mut waits = BTreeMap::new();
        while let Some(reducer) = self.busy.pop_first() {
            let wait = self.serve(reducer, is_behind, now);
            self.trim(reducer, now);
            waits.extend(wait.map(|wait| (reducer, wait)));
        }
        self.busy.extend(waits.keys());
        if now >= self.sweep_at {
            self.sweep(now);
            return self.poll(is_behind, now);
        }
        let wait = waits.into_values().min()?;
        Some(
            now + wait.clamp(
                Duration::from_micros(1),
                self.patience / SWEEPS_PER_PATIENCE,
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

    fn queue(&mut self, reducer: Reducer, now: Moment) -> &mut Queue {
        let new = || Queue::new(reducer.is_some(), self.patience, now);
        self.queues.entry(reducer).or_insert_with(new)
    }

    fn account(&mut self, id: AccountId) -> &mut Account<T> {
        (self.accounts.get_mut(&id)).expect("an account is kept while it is in use")
    }

    /// Gives the account's next call a place, unless it must wait for those that are in flight.
    fn enqueue(&mut self, id: AccountId, now: Moment) {
        if let Some((reducer, place)) = self.account(id).take_place(now) {
            self.queue(reducer, now).insert(place, now);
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
            if queue.is_full() || (is_behind && place.rank + prepaid > LIGHT_USE) {
                return Some(Duration::MAX);
            }
            if let Err(shortfall) = queue.pay_for_first(prepaid + extra, now) {
                reached("node: a call waits for its turn");
                return Some(shortfall);
            }

            let waiting = account.admit();
            self.waiting_bytes -= waiting.size();
            let Waiting { call, payer, .. } = waiting;
            (self.decisions).push(Decision::Admit(call, Grant { payer, prepaid }));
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
        let patience = self.patience;
        self.sweep_at = now + patience / SWEEPS_PER_PATIENCE;
        for reducer in self.busy.clone() {
            for place in self.queue(reducer, now).competing() {
                let queued_for = self.account(place.account).queued_for(now);
                let is_late = |it: &Waiting<T>| {
                    it.payer.reducer == reducer && queued_for > it.queued_before + patience
                };
                if self.account(place.account).first().is_some_and(is_late) {
                    reached("node: a call has waited too long for its turn");
                    self.refuse(reducer, place, now, is_late);
                }
            }
        }

        if now >= self.forget_at {
            let half_life = patience * HALF_LIFE_PATIENCES;
            self.forget_at = now + half_life;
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
        let wait = self.queue(reducer, now).remove(place);
        let retry_after = wait
            .max(LEAST_RETRY_AFTER)
            .min(self.patience * HALF_LIFE_PATIENCES);
        self.refuse_first(place.account, retry_after);
        while self.account(place.account).first().is_some_and(&goes_too) {
            self.refuse_first(place.account, retry_after);
        }
        self.enqueue(place.account, now);
    }

    fn refuse_first(&mut self, id: AccountId, retry_after: Duration) {
        let waiting = self.account(id).pop();
        self.waiting_bytes -= waiting.size();
        (self.decisions).push(Decision::Refuse(waiting.call, waiting.payer, retry_after));
    }
}
