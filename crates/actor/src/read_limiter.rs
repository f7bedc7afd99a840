//! How much each player may read from this copy. Reads change nothing, so this is not replicated.
//!
//! What a read costs is known only afterwards, and perhaps on another thread. So a player may start
//! any read while they are not too far in debt, and it is added to the debt when it ends.
//!
//! A view that is live costs nothing to keep, so one that was lost with its connection should not
//! wait for a debt to be paid. A player with no view may load one now and then, whatever they owe.
//!
//! Identities are free, so the guests of an address also have a debt together.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use reprise_query::Budget;
use reprise_types::probe::reached;
use reprise_types::{Bytes, Error, ErrorCode, Identity, Moment, WorldId};

use crate::limits::{
    ADDRESS_JOBS_DIVISOR, BYTES_PER_ROW, FIRST_VIEW_GAP, MAX_QUERY_JOBS, MAX_READER_JOBS,
    OVERRUN_PENALTY, READER_BURST, READERS_PER_ADDRESS, ROWS_PER_QUERY,
};
use crate::metrics::CopyMeter;
use crate::{Effect, Offenders, Principal, Purpose, Recipient, Tuning};

/// A copy's executor and its view actors share one, so that a player has one allowance.
#[derive(Clone)]
pub struct ReadLimiter {
    world: WorldId,
    meter: Arc<CopyMeter>,
    shared: Arc<Mutex<(Debts, Offenders)>>,
}

#[derive(Default)]
struct Debts {
    debts: BTreeMap<Principal, TokenBucket>,
    /// The number of debts at which those that have been paid are next dropped.
    sweep_length: usize,
    /// Held by each job that reads a frozen view for a player, so that they can be counted.
    jobs: Arc<()>,
}

#[derive(Default)]
struct TokenBucket {
    paid_at: Moment,
    /// When a first view may next be loaded in spite of it.
    next_first_view_at: Moment,
    /// Rows that have been read since `paid_at` was worked out. Every read that is running holds it.
    rows: Arc<AtomicU64>,
}

/// Leave to make one read.
#[derive(Clone)]
pub struct Permit {
    /// Whether it is an administrator's.
    pub is_owners: bool,
    /// Whether it is an administrator's who is not the cluster's owner.
    pub is_for_issued_token: bool,
    pub(crate) party: Principal,
    rows: Arc<AtomicU64>,
    /// The same count for a guest's address.
    address_rows: Option<Arc<AtomicU64>>,
    jobs: Arc<()>,
    recipient: Option<Recipient>,
}

impl ReadLimiter {
    /// For a new state of a world, where no one owes anything.
    pub fn new(world: WorldId, meter: Arc<CopyMeter>) -> Self {
        let shared = Arc::default();
        Self {
            world,
            meter,
            shared,
        }
    }

    /// Lets a read begin, unless the viewer has been reading too much.
    pub fn permit(
        &self,
        (viewer, party): (Identity, Principal),
        purpose: Purpose,
        tuning: &Tuning,
        now: Moment,
        effects: &mut Vec<Effect>,
    ) -> Result<Permit, Error> {
        let permit = self.lock().0.permit((viewer, party), purpose, tuning, now);
        permit.inspect_err(|_| {
            let offence = format!("the queries of {viewer} have been reading too much");
            effects.extend(self.report(viewer, offence, now));
        })
    }

    /// The viewer watched a feed that was too costly to follow.
    pub fn penalise(&self, viewer: Identity, now: Moment) -> Option<Effect> {
        self.lock().0.penalise(viewer, now);
        let offence = format!("a live query of {viewer} was too costly to follow");
        self.report(viewer, offence, now)
    }

    fn report(&self, viewer: Identity, offence: String, now: Moment) -> Option<Effect> {
        self.meter.on_throttled_reader(viewer, now);
        self.lock().1.report(self.world, offence, now)
    }

    fn lock(&self) -> MutexGuard<'_, (Debts, Offenders)> {
        self.shared.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Debts {
    fn permit(
        &mut self,
        (viewer, party): (Identity, Principal),
        purpose: Purpose,
        tuning: &Tuning,
        now: Moment,
    ) -> Result<Permit, Error> {
        self.sweep(tuning, now);
        let is_owners = viewer.is_owner();
        let (own, address) = (
            Principal::One(viewer),
            matches!(party, Principal::Guests(_)).then_some(party),
        );
        let debtors = || address.into_iter().chain([own]);
        let waits = debtors().map(|it| {
            self.debts
                .entry(it)
                .or_default()
                .wait(it, purpose, tuning, now)
        });
        let wait = waits.max().unwrap_or_default();
        if !is_owners && !wait.is_zero() {
            reached("node: a reader is throttled");
            let error = ErrorCode::Throttled.because("your queries have been reading too much");
            return Err(error.retry_after(wait + tuning.queue_delay));
        }
        for debtor in debtors().filter(|_| purpose == Purpose::FirstView) {
            self.debts.entry(debtor).or_default().next_first_view_at = now + FIRST_VIEW_GAP;
        }
        Ok(Permit {
            is_owners,
            is_for_issued_token: is_owners && viewer != Identity::OWNER,
            party,
            rows: self.debts[&own].rows.clone(),
            address_rows: address.map(|it| self.debts[&it].rows.clone()),
            jobs: self.jobs.clone(),
            recipient: None,
        })
    }

    fn penalise(&mut self, viewer: Identity, now: Moment) {
        let debt = self.debts.entry(Principal::One(viewer)).or_default();
        debt.paid_at = debt.paid_at.max(now + READER_BURST + OVERRUN_PENALTY);
        debt.next_first_view_at = now + OVERRUN_PENALTY;
    }

    fn sweep(&mut self, tuning: &Tuning, now: Moment) {
        if self.debts.len() > self.sweep_length {
            self.debts.retain(|&debtor, debt| {
                Arc::strong_count(&debt.rows) > 1 || !debt.reckon(debtor, tuning, now).is_zero()
            });
            self.sweep_length = self.debts.len() * 2;
        }
    }
}

impl TokenBucket {
    /// How long it is until a read may begin.
    fn wait(
        &mut self,
        debtor: Principal,
        purpose: Purpose,
        tuning: &Tuning,
        now: Moment,
    ) -> Duration {
        let wait = self
            .reckon(debtor, tuning, now)
            .saturating_sub(READER_BURST);
        match purpose {
            Purpose::FirstView => wait.min(self.next_first_view_at.since(now)),
            Purpose::Unsubscribe => Duration::ZERO,
            Purpose::Other => wait,
        }
    }

    /// How long it will take to pay off.
    fn reckon(&mut self, debtor: Principal, tuning: &Tuning, now: Moment) -> Duration {
        let rows_per_s = match debtor {
            Principal::Guests(_) => tuning.reader_rows_per_s.saturating_mul(READERS_PER_ADDRESS),
            Principal::One(_) => tuning.reader_rows_per_s,
        };
        let micros = self.rows.swap(0, Relaxed).saturating_mul(1_000_000) / rows_per_s;
        self.paid_at = now.max(self.paid_at + Duration::from_micros(micros));
        self.paid_at.since(now)
    }
}

impl Permit {
    /// The same leave, for only as long as the result is awaited.
    pub fn sent_to(self, recipient: Recipient) -> Self {
        let recipient = Some(recipient);
        Self { recipient, ..self }
    }

    /// Reads within a budget, and charges for what is used of it.
    pub fn spend<T>(&self, budget: Budget, read: impl FnOnce(&mut Budget) -> T) -> T {
        let mut left = Budget {
            stop: self.recipient.as_ref().map(|it| it.is_gone.clone()),
            ..budget
        };
        let result = read(&mut left);
        let (rows, bytes) = (budget.rows - left.rows, budget.bytes - left.bytes);
        self.charge(ROWS_PER_QUERY + rows + bytes / BYTES_PER_ROW);
        result
    }

    /// Fails if there is no room to keep what has been read until its recipient takes it.
    pub fn keep(&self, found: Vec<Bytes>) -> Result<Vec<Bytes>, Error> {
        let bytes = found.iter().map(|it| size_of::<Bytes>() + it.len()).sum();
        self.recipient
            .iter()
            .try_for_each(|it| it.make_room(bytes))?;
        Ok(found)
    }

    /// Charges for work that is worth this many rows.
    pub fn charge(&self, rows: usize) {
        for count in self.address_rows.iter().chain([&self.rows]) {
            count.fetch_add(rows as u64, Relaxed);
        }
    }

    /// Fails if the guests of its address have their share of large reads running.
    pub fn check_address(&self) -> Result<(), Error> {
        let free = MAX_QUERY_JOBS.saturating_sub(others(&self.jobs));
        match self.address_rows.as_ref().map_or(0, others) * ADDRESS_JOBS_DIVISOR > free {
            true => Err(ErrorCode::Throttled
                .because("too many large queries from your address are running")),
            false => Ok(()),
        }
    }

    /// Whether the read may move to a job. No number of players can leave the owner without one.
    pub(crate) fn check_room_for_job(&self) -> Result<(), Error> {
        self.check_address()?;
        let (own, all) = (others(&self.rows), others(&self.jobs));
        if !self.is_owners && own >= MAX_READER_JOBS {
            Err(ErrorCode::Throttled.because("too many of your large queries are running"))
        } else if MAX_QUERY_JOBS <= if self.is_owners { own } else { all } {
            Err(ErrorCode::Overloaded.because("too many large queries are running"))
        } else {
            Ok(())
        }
    }
}

/// How many other permits hold a count, beside this one and the debts.
fn others<T>(count: &Arc<T>) -> usize {
    Arc::strong_count(count).saturating_sub(2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_player_deep_in_debt_gets_a_view_back_but_not_over_and_over() {
        let (mut read_limiter, tuning) = (Debts::default(), Tuning::default());
        let reader = (Identity(7), Principal::One(Identity(7)));
        let mut ask =
            |purpose, after| read_limiter.permit(reader, purpose, &tuning, Moment(0) + after);
        let a_minute_of_rows = tuning.reader_rows_per_s as usize * 60;
        ask(Purpose::Other, Duration::ZERO)
            .unwrap()
            .charge(a_minute_of_rows);

        assert!(ask(Purpose::FirstView, Duration::ZERO).is_ok());
        assert!(ask(Purpose::FirstView, FIRST_VIEW_GAP / 2).is_err());
        assert!(ask(Purpose::Other, FIRST_VIEW_GAP).is_err());
        assert!(ask(Purpose::FirstView, FIRST_VIEW_GAP).is_ok());
    }

    #[test]
    fn a_barred_player_may_unsubscribe_which_leaves_the_bar_and_their_next_first_view_alone() {
        let (mut debts, tuning) = (Debts::default(), Tuning::default());
        let reader = (Identity(7), Principal::One(Identity(7)));
        debts.penalise(reader.0, Moment(0));
        let mut ask = |purpose, after| debts.permit(reader, purpose, &tuning, Moment(0) + after);

        assert!(ask(Purpose::Unsubscribe, Duration::ZERO).is_ok());
        assert!(ask(Purpose::FirstView, Duration::ZERO).is_err());
        let a_minute_of_rows = tuning.reader_rows_per_s as usize * 60;
        (ask(Purpose::Unsubscribe, OVERRUN_PENALTY).unwrap()).charge(a_minute_of_rows);

        assert!(ask(Purpose::Other, OVERRUN_PENALTY).is_err());
        assert!(ask(Purpose::FirstView, OVERRUN_PENALTY).is_ok());
    }

    fn ask(debts: &mut Debts, guest: u16, address: Option<u8>) -> Result<Permit, Error> {
        let guest = Identity::guest(guest.into());
        let party = Principal::of(guest, address.map(|it| [192, 0, 2, it].into()));
        debts.permit(
            (guest, party),
            Purpose::Other,
            &Tuning::default(),
            Moment(0),
        )
    }

    #[test]
    fn new_guests_do_not_renew_the_allowance_of_an_address_but_a_proxys_have_one_each() {
        let (mut debts, a_second) = (Debts::default(), Tuning::default().reader_rows_per_s);
        let mut read =
            |guest, address| ask(&mut debts, guest, address).map(|it| it.charge(a_second as usize));

        assert_eq!((0..100).filter(|&it| read(it, Some(1)).is_ok()).count(), 11);
        assert!(read(100, Some(2)).is_ok());
        assert!((0..5000).all(|it| read(it, None).is_ok()));
    }

    #[test]
    fn the_guests_of_an_address_leave_most_jobs_to_others() {
        let mut debts = Debts::default();
        let mut begin = |guest, address| {
            let permit = ask(&mut debts, guest, Some(address)).unwrap();
            permit.check_room_for_job().ok().map(|()| permit)
        };

        let running = Vec::from_iter((0..999).map_while(|it| begin(it, 1)));

        assert!(running.len() < MAX_QUERY_JOBS / 4);
        assert!(begin(999, 2).is_some());
    }
}
