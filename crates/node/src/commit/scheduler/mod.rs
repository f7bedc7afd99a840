//! Shares a world's thread among its callers, by the real time that their calls take.
//!
//! A call goes straight to the log while the thread has time for it. Otherwise it waits, and the
//! [`Account`] that has lately used least goes first. The log is given only a few milliseconds of such
//! work ahead of the thread, so the cheap calls of light users, which never wait here, stay prompt. A call
//! is refused only once the thread has done a *longest wait* of other work while it waited. Calls that
//! keep looping, and floods of bytes, wait in [`Lane`]s of their own, which are much slower.
//!
//! This orders inputs before they are logged, so it can use measurements that no two copies would agree on.
//! It knows nothing of the log: calls go in, [`Decision`]s come out, and each admitted call's [`Timing`]
//! comes back. Timers are not refused, and belong to no caller, so each kind has a [`TimerShare`] instead.

mod account;
mod cost;
mod guests;
mod headroom;
mod pacer;
mod queue;
mod reducers;
#[cfg(test)]
mod tests;
mod timers;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reprise_actor::{Payer, Timing};
use reprise_limits::ShareId;
use reprise_types::probe::reached;
use reprise_types::{Identity, Moment, ReducerId};
use rustc_hash::FxHashMap;

use self::account::{Account, Waiting};
pub(crate) use self::cost::time_taken;
use self::cost::{Estimate, Waste};
use self::guests::Guests;
pub(crate) use self::headroom::Headroom;
use self::pacer::Pacer;
use self::queue::{Lane, Place, Queue};
use self::reducers::Reducers;
pub(crate) use self::timers::TimerShare;
use crate::limits::{
    CHEAP_CALL, CONGESTED_WAIT, CONGESTION_MEMORY, HALF_LIFE_QUEUE_WAITS, IDLE_HALF_LIVES,
    LEAST_RETRY_AFTER, MAX_SCHEDULED_BYTES, MAX_SHARED_PAUSE_QUEUE_WAITS, SWEEPS_PER_QUEUE_WAIT,
};

/// `None` is for inputs that run no reducer, and only have to keep their order.
type Reducer = Option<ReducerId>;

pub(crate) struct Scheduler<T> {
    max_wait: Duration,
    /// An account's use halves in this time. A caller or a reducer that loops is suspected for as long.
    half_life: Duration,
    accounts: FxHashMap<ShareId, Account<T>>,
    guests: Guests,
    reducers: Reducers,
    pacer: Pacer,
    /// Whether some voter is catching up. Deep pipelines would leave it no time for that, so their windows shrink.
    pub(crate) has_laggard: bool,
    queues: BTreeMap<Lane, Queue>,
    /// The lanes in which someone may be waiting.
    busy: BTreeSet<Lane>,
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
    estimate: Estimate,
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
            half_life: max_wait * HALF_LIFE_QUEUE_WAITS,
            accounts: FxHashMap::default(),
            guests: Guests::default(),
            reducers: Reducers::default(),
            pacer: Pacer::default(),
            has_laggard: false,
            queues: BTreeMap::new(),
            busy: BTreeSet::new(),
            waiting_bytes: 0,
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
        let (memory, accounts) = (self.half_life * IDLE_HALF_LIVES, &self.accounts);
        let is_waiting_in = |id| accounts.get(&id).is_some_and(|it| it.holds(payer.caller));
        let has_passed = self.guests.note(&payer, memory, is_waiting_in, now);
        Payer {
            address: payer.address.filter(|_| !has_passed),
            ..payer
        }
    }

    /// `disconnect` has run for this player. It cannot be refused, so if it looped, it counts against their
    /// arrivals. A guest may come back as another, so it counts against their address too.
    ///
    /// One that is merely long is not charged: an honest crowd leaves together, and must be able to come back.
    pub(crate) fn charge_departure(&mut self, player: Identity, timing: Timing, now: Moment) {
        if !timing.is_exhausted || player == Identity::OWNER {
            return;
        }
        let address = self.guests.address_of(player).map(ShareId::Address);
        for id in address.into_iter().chain([ShareId::Identity(player)]) {
            let account = self.accounts.entry(id).or_insert_with(|| Account::new(now));
            let paid_at = account.departures_paid_at.max(now) + cost::pause_after(timing);
            account.departures_paid_at = paid_at.min(now + self.half_life);
        }
    }

    /// Takes an input that opens or resumes a session, like [`add`](Self::add). It is refused while the pauses for
    /// its account's departures come to over half of the most that they can.
    pub(crate) fn add_arrival(
        &mut self,
        arrival: T,
        payer: Payer,
        bytes: usize,
        now: Moment,
    ) -> Option<T> {
        let paid_at = self
            .accounts
            .get(&payer.share())
            .map_or(now, |it| it.departures_paid_at);
        let excess = paid_at.since(now + self.half_life / 2);
        if excess.is_zero() {
            return self.add(arrival, payer, bytes, now);
        }
        self.decisions.push(Decision::Refuse(
            arrival,
            payer,
            excess.max(LEAST_RETRY_AFTER),
        ));
        None
    }

    /// Takes a call with so many bytes of arguments. One that there is no room for is given back,
    /// as is a repeat of the call that its account is waiting on.
    pub(crate) fn add(&mut self, call: T, payer: Payer, bytes: usize, now: Moment) -> Option<T> {
        let id = payer.share();
        let account = self.accounts.entry(id).or_insert_with(|| Account::new(now));
        account.age(self.half_life, now);
        if account.first().is_none() && account.has_window(&payer, &self.reducers) {
            let estimate = account.estimate(&payer, bytes, &self.reducers, now);
            let has_time =
                || !self.busy.contains(&Lane::Thread) && self.pacer.wait(&estimate, now).is_zero();
            if estimate.is_free || (estimate.lane == Lane::Thread && has_time()) {
                account.on_admitted(&payer, bytes);
                self.pacer.on_admitted(&estimate, now);
                self.decisions
                    .push(Decision::Admit(call, Grant { payer, estimate }));
                return None;
            }
        }

        if let Some((lane, _)) = account.place() {
            account.note_work(self.queues[&lane].work(now));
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

        let is_held_up = account
            .first()
            .is_some_and(|it| it.payer.reducer != payer.reducer);
        match account.place() {
            None => self.enqueue(id, now),
            Some((lane, place)) if is_held_up => self.give_way(lane, place, now),
            Some(_) => {}
        }
        None
    }

    /// Charges an admitted call. It has no timing if it was lost, or its copy skipped past it.
    pub(crate) fn settle(&mut self, grant: Grant, timing: Option<Timing>, now: Moment) {
        let (Grant { payer, estimate }, timing) = (grant, timing.unwrap_or_default());
        let (id, time) = (payer.share(), time_taken(timing));
        self.pacer.on_settled(&estimate, time, now);
        self.note_waited_for(time);
        if let Lane::Quarantine(_) = estimate.lane {
            self.queue(estimate.lane).is_on_trial = false;
        }

        let account = self
            .accounts
            .get_mut(&id)
            .expect("an account is kept while it is in use");
        // Many players wait on the account of an address or of a game's server. Costly calls are heavy with no pipeline.
        let is_shared = payer.address.is_some() || payer.caller.is_owner();
        let is_pipeline = estimate.is_heavy && !is_shared && estimate.time <= CHEAP_CALL;
        let is_congested = now < self.pacer.congested_until || (self.has_laggard && is_pipeline);
        account.on_settled(&payer, time, &estimate, is_congested);
        let has_next = account.place().is_none() && account.first().is_some();
        match Waste::of(timing, &payer) {
            Some(waste) => self.on_waste(&payer, waste, timing, now),
            None if timing.has_run => {
                account.note_run(payer.reducer, time, now);
                if self.reducers.note_run(payer.reducer, id, time) {
                    self.release(Lane::Quarantine(payer.reducer), now);
                }
            }
            None => self.reducers.note_tried(payer.reducer),
        }
        if has_next {
            self.enqueue(id, now);
        }
    }

    /// The thread has run an input that had no grant, such as a tick.
    pub(crate) fn note_work(&mut self, timing: Timing, now: Moment) {
        self.pacer.on_other_work(time_taken(timing), now);
        self.note_waited_for(time_taken(timing));
    }

    /// Changes have been waiting at least this long on some voter. That voter may be slow for reasons of its own,
    /// so calls are slowed for it, and never stopped.
    pub(crate) fn on_standing_wait(&mut self, wait: Duration, now: Moment) {
        if wait > CONGESTED_WAIT {
            self.pacer.congested_until = now + CONGESTION_MEMORY;
        }
    }

    /// The world has a new module, which numbers its reducers afresh and may be the cure.
    pub(crate) fn forgive(&mut self, now: Moment) {
        self.reducers = Reducers::default();
        self.accounts.values_mut().for_each(Account::forgive);
        for lane in Vec::from_iter(self.queues.keys().copied()) {
            self.release(lane, now);
        }
    }

    /// Decides what can be decided now, and returns when to do so again if nothing happens before.
    /// `lag` is how long ago the thread was given the oldest work that it has not done.
    pub(crate) fn poll(&mut self, lag: Duration, now: Moment) -> Option<Moment> {
        self.pacer.set_lag(lag);
        if now >= self.sweep_at {
            self.sweep(now);
        }
        let mut waits = BTreeMap::new();
        while let Some(lane) = self.busy.pop_first() {
            waits.extend(self.serve(lane, now).map(|wait| (lane, wait)));
        }
        self.busy.extend(waits.keys());
        let wait = waits.into_values().min()?;
        Some(self.sweep_at.min(now + wait.max(Duration::from_micros(1))))
    }

    /// Whether there is no need to poll.
    pub(crate) fn is_idle(&self) -> bool {
        self.busy.is_empty() && self.decisions.is_empty()
    }

    /// Whether no call waits here, even for its account's window.
    pub(crate) fn is_empty(&self) -> bool {
        self.waiting_bytes == 0 && self.is_idle()
    }

    pub(crate) fn decisions(&mut self) -> impl Iterator<Item = Decision<T>> {
        self.decisions.drain(..)
    }

    fn queue(&mut self, lane: Lane) -> &mut Queue {
        self.queues.entry(lane).or_default()
    }

    fn account(&mut self, id: ShareId) -> &mut Account<T> {
        self.accounts
            .get_mut(&id)
            .expect("an account is kept while it is in use")
    }

    fn note_waited_for(&mut self, time: Duration) {
        if self.busy.contains(&Lane::Thread) {
            self.queue(Lane::Thread).add_work(time);
        }
    }

    #[cold]
    fn on_waste(&mut self, payer: &Payer, waste: Waste, timing: Timing, now: Moment) {
        let (id, reducer, until) = (payer.share(), payer.reducer, now + self.half_life);
        self.reducers
            .note_waste(reducer, id, time_taken(timing), until);
        self.account(id).note_waste(reducer, waste, until);
        if self.account(id).is_suspect(reducer, now) || self.reducers.is_suspect(reducer, now) {
            self.pause_quarantine(reducer, cost::pause_after(timing), now);
        }
    }

    /// The more reducers loop, the longer each is paused, so that together they take no more than one would.
    fn pause_quarantine(&mut self, reducer: Reducer, pause: Duration, now: Moment) {
        reached("node: calls that loop are rationed");
        let lane = Lane::Quarantine(reducer);
        let others = self.queues.range(Lane::Quarantine(None)..);
        let others = others.filter(|it| *it.0 != lane && !it.1.pause(now).is_zero());
        let pause = pause.saturating_mul(1 + others.count() as u32);
        // Callers who have done nothing wait for a suspected reducer too, and one of them may prove it cured.
        let longest = match self.reducers.is_suspect(reducer, now) {
            true => self.max_wait * MAX_SHARED_PAUSE_QUEUE_WAITS,
            false => self.half_life,
        };
        let queue = self.queue(lane);
        queue.set_pause(pause.max(queue.pause(now)).min(longest), now);
    }

    /// Ends a lane's pause, and has those who wait there choose their lanes again.
    fn release(&mut self, lane: Lane, now: Moment) {
        self.queue(lane).set_pause(Duration::ZERO, now);
        for place in Vec::from_iter(self.queue(lane).places()) {
            self.leave(lane, place, now);
            self.enqueue(place.account, now);
        }
    }

    /// Decides the account's calls until one must wait, either for its window or at a place in a queue.
    fn enqueue(&mut self, id: ShareId, now: Moment) {
        while let Some((estimate, place)) = self.accounts[&id].next(&self.reducers, now) {
            let pause = self.queue(estimate.lane).pause(now);
            if self.accounts[&id].is_late(self.max_wait) || pause > self.max_wait {
                self.refuse_first(id, pause);
            } else if estimate.is_free {
                self.admit_first(id, estimate, now);
            } else {
                self.queue(estimate.lane).insert(place);
                let work = self.queue(estimate.lane).work(now);
                self.account(id).take_place((estimate.lane, place), work);
                self.busy.insert(estimate.lane);
                return;
            }
        }
    }

    /// Admits calls for as long as there is time for the first. Returns how long that one must wait.
    fn serve(&mut self, lane: Lane, now: Moment) -> Option<Duration> {
        loop {
            let queue = self.queues.get(&lane)?;
            let place = queue.first()?;
            // Its earlier calls may have run since it took its place, and changed its lane or its window.
            let next = self.accounts[&place.account].next(&self.reducers, now);
            let estimate = next.map(|it| it.0).filter(|it| it.lane == lane);
            let wait = match (&estimate, lane) {
                (None, _) => Duration::ZERO,
                (Some(estimate), Lane::Thread) => self.pacer.wait(estimate, now),
                _ if queue.is_on_trial => Duration::MAX,
                _ => queue.pause(now),
            };
            if !wait.is_zero() {
                reached("node: a call waits for its turn");
                return Some(wait);
            }
            self.leave(lane, place, now);
            if let Some(estimate) = estimate {
                self.admit_first(place.account, estimate, now);
                self.admit_while_first(place.account, now);
            }
            self.enqueue(place.account, now);
        }
    }

    /// Admits the account's further calls for as long as each would be first in the thread's queue, and have
    /// no need to wait there. A deep pipeline's calls then take no place, only to leave it at once.
    fn admit_while_first(&mut self, id: ShareId, now: Moment) {
        let rival = self.queue(Lane::Thread).first();
        while let account = &self.accounts[&id]
            && let Some((estimate, place)) = account.next(&self.reducers, now)
            && estimate.lane == Lane::Thread
            && !account.is_late(self.max_wait)
            && rival.is_none_or(|rival| place < rival)
            && self.pacer.wait(&estimate, now).is_zero()
        {
            self.admit_first(id, estimate, now);
        }
    }

    fn leave(&mut self, lane: Lane, place: Place, now: Moment) {
        self.queue(lane).remove(place);
        let work = self.queue(lane).work(now);
        self.account(place.account).leave_place(work);
    }

    fn admit_first(&mut self, id: ShareId, estimate: Estimate, now: Moment) {
        let account = self.account(id);
        let waiting = account.pop();
        account.on_admitted(&waiting.payer, waiting.bytes);
        self.waiting_bytes -= waiting.size();
        let Waiting {
            call, payer, bytes, ..
        } = waiting;
        self.pacer.on_admitted(&estimate, now);
        match estimate.lane {
            Lane::Thread => {}
            Lane::Bytes => {
                let cost = cost::of_bytes(bytes, &payer);
                self.queue(Lane::Bytes).add_pause(cost, now);
            }
            Lane::Quarantine(_) => self.queue(estimate.lane).is_on_trial = true,
        }
        self.decisions
            .push(Decision::Admit(call, Grant { payer, estimate }));
    }

    /// A caller's calls run in order. So one that has little hope must not hold up the next.
    fn give_way(&mut self, lane: Lane, place: Place, now: Moment) {
        let is_looping = matches!(lane, Lane::Quarantine(it) if self.reducers.is_suspect(it, now));
        if is_looping || now < self.queue(lane).overloaded_until {
            reached("node: a waiting call gives way to its caller's next");
            let (id, pause) = (place.account, self.queue(lane).pause(now));
            let first_reducer = |it: &mut Self| it.account(id).first().map(|it| it.payer.reducer);
            let hopeless = first_reducer(self);
            self.leave(lane, place, now);
            while first_reducer(self) == hopeless {
                self.refuse_first(id, pause);
            }
            self.enqueue(id, now);
        }
    }

    /// Refuses the calls that have been overtaken for too long, and forgets idle accounts.
    fn sweep(&mut self, now: Moment) {
        let (max_wait, half_life) = (self.max_wait, self.half_life);
        self.sweep_at = now + max_wait / SWEEPS_PER_QUEUE_WAIT;
        for lane in self.busy.clone() {
            let queue = self.queue(lane);
            let (work, pause) = (queue.work(now), queue.pause(now));
            for place in Vec::from_iter(queue.places()) {
                let account = self.account(place.account);
                account.note_work(work);
                if account.is_late(max_wait) {
                    reached("node: a call has waited too long for its turn");
                    self.queue(lane).overloaded_until = now + max_wait;
                    self.leave(lane, place, now);
                    self.refuse_first(place.account, pause);
                    self.enqueue(place.account, now);
                }
            }
        }

        if now >= self.forget_at {
            self.forget_at = now + half_life;
            self.guests.forget_idle(half_life * IDLE_HALF_LIVES, now);
            self.accounts
                .retain(|_, it| !it.is_forgotten(half_life, now));
        }
    }

    fn refuse_first(&mut self, id: ShareId, pause: Duration) {
        let Waiting { call, payer, .. } = self.pop(id);
        self.decisions
            .push(Decision::Refuse(call, payer, pause.max(LEAST_RETRY_AFTER)));
    }

    fn pop(&mut self, id: ShareId) -> Waiting<T> {
        let waiting = self.account(id).pop();
        self.waiting_bytes -= waiting.size();
        waiting
    }
}
