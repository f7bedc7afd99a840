//! How much each player may read from this copy. Reads change nothing, so this is not replicated.
//!
//! What a read costs is known only afterwards, and perhaps on another thread. So a player may start
//! any read while they are not too far in debt, and it is added to the debt when it ends.
//!
//! A view that is live costs nothing to keep, so one that was lost with its connection should not
//! wait for a debt to be paid. A player with no view may load one now and then, whatever they owe.
//!
//! Samples would take an allowance the moment that it returned, ahead of anything that the player asked. So the last of it
//! is a *reserve*, from which they may take only half as fast as it returns.
//!
//! Identities are free, so the guests of an address also have a debt together.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use reprise_limits::{Class, Meter, Principal, RateLimiter, ShareId};
use reprise_query::Budget;
use reprise_types::probe::reached;
use reprise_types::{Bytes, Error, ErrorCode, Identity, Moment, WorldId};

use crate::limits::{
    ADDRESS_JOBS_DIVISOR, BYTES_PER_ROW, FIRST_VIEW_GAP, MAX_QUERY_JOBS, MAX_READER_JOBS,
    OVERRUN_PENALTY, READER_BURST, READER_RESERVE, READERS_PER_ADDRESS, RESERVE_SAMPLE_FACTOR,
    ROWS_PER_QUERY,
};
use crate::metrics::CopyMeter;
use crate::{Effect, Offenders, Purpose, Recipient, Tuning};

/// A copy's executor and its view actors share one, so that a player has one allowance.
#[derive(Clone)]
pub struct ReadLimiter {
    world: WorldId,
    meter: Arc<CopyMeter>,
    shared: Arc<Mutex<(Debts, Offenders)>>,
}

struct Debts {
    /// Its tolerance ends where the reserve begins.
    reads: RateLimiter<ShareId>,
    /// When a sample may next take from the reserve.
    reserve_samples: RateLimiter<ShareId>,
    /// When a first view may next be loaded in spite of a debt.
    first_views: RateLimiter<ShareId>,
    /// Held by each job that reads a frozen view for a player, so that they can be counted.
    jobs: Arc<()>,
}

impl Default for Debts {
    fn default() -> Self {
        Self {
            reads: RateLimiter::new(READER_BURST - READER_RESERVE),
            reserve_samples: RateLimiter::new(Duration::ZERO),
            first_views: RateLimiter::new(Duration::ZERO),
            jobs: Arc::default(),
        }
    }
}

/// Leave to make one read.
#[derive(Clone)]
pub struct Permit {
    /// Whether it is an administrator's.
    pub is_owners: bool,
    /// Whether it is an administrator's who is not the cluster's owner.
    pub is_for_issued_token: bool,
    pub(crate) reader: Principal,
    rows_per_s: u64,
    /// Every read of the player's that is running holds one.
    meter: Meter,
    /// The same for a guest's address.
    address_meter: Option<Meter>,
    /// The same two again, for a sample that takes from their reserves.
    reserve_meters: [Option<Meter>; 2],
    /// It counts among those only [once it has a job](Self::begin_job), however long it waits for one.
    jobs: Weak<()>,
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

    /// Where the copy keeps its figures.
    pub fn meter(&self) -> &Arc<CopyMeter> {
        &self.meter
    }

    /// Lets a read begin, unless the viewer has been reading too much.
    pub fn permit(
        &self,
        reader: Principal,
        purpose: Purpose,
        tuning: &Tuning,
        now: Moment,
        effects: &mut Vec<Effect>,
    ) -> Result<Permit, Error> {
        let permit = self.lock().0.permit(reader, purpose, tuning, now);
        permit.inspect_err(|_| {
            let viewer = reader.identity();
            let offence = format!("the queries of {viewer} have been reading too much");
            effects.extend(self.report(viewer, offence, now));
        })
    }

    /// The same for a sample. No one has asked for it just now, so it is no offence.
    pub fn permit_sample(&self, reader: Principal, tuning: &Tuning, now: Moment) -> Option<Permit> {
        self.lock().0.permit_sample(reader, tuning, now)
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
        reader: Principal,
        purpose: Purpose,
        tuning: &Tuning,
        now: Moment,
    ) -> Result<Permit, Error> {
        let is_owners = reader.is_administrator();
        let own = ShareId::Identity(reader.identity());
        let address = reader.address().map(ShareId::Address);
        let debtors = || address.into_iter().chain([own]);
        let waits = debtors().map(|it| self.wait(it, purpose, now));
        let wait = waits.max().unwrap_or_default();
        if !is_owners && !wait.is_zero() {
            reached("node: a reader is throttled");
            let error = ErrorCode::Throttled.because("your queries have been reading too much");
            return Err(error.retry_after(wait + tuning.queue_delay));
        }
        for debtor in debtors().filter(|_| purpose == Purpose::FirstView) {
            self.first_views.bar(debtor, FIRST_VIEW_GAP, now);
        }
        Ok(Permit {
            is_owners,
            is_for_issued_token: reader.class() == Class::Token,
            reader,
            rows_per_s: tuning.reader_rows_per_s,
            meter: self.reads.meter(own, now),
            address_meter: address.map(|it| self.reads.meter(it, now)),
            reserve_meters: Default::default(),
            jobs: Arc::downgrade(&self.jobs),
            recipient: None,
        })
    }

    fn permit_sample(&mut self, reader: Principal, tuning: &Tuning, now: Moment) -> Option<Permit> {
        let mut permit = self.permit(reader, Purpose::Other, tuning, now).ok()?;
        let own = ShareId::Identity(reader.identity());
        let debtors = [Some(own), reader.address().map(ShareId::Address)];
        for (debtor, meter) in debtors.into_iter().zip(&mut permit.reserve_meters) {
            let is_short = |&it: &ShareId| !self.reads.wait(it, now).is_zero();
            if let Some(debtor) = debtor.filter(|_| !permit.is_owners).filter(is_short) {
                (self.reserve_samples.wait(debtor, now).is_zero()).then_some(())?;
                *meter = Some(self.reserve_samples.meter(debtor, now));
            }
        }
        Some(permit)
    }

    fn penalise(&mut self, viewer: Identity, now: Moment) {
        let debtor = ShareId::Identity(viewer);
        self.reads
            .bar(debtor, READER_RESERVE + OVERRUN_PENALTY, now);
        self.first_views.bar(debtor, OVERRUN_PENALTY, now);
    }

    /// How long it is until a read may begin.
    fn wait(&mut self, debtor: ShareId, purpose: Purpose, now: Moment) -> Duration {
        let wait = self.reads.wait(debtor, now).saturating_sub(READER_RESERVE);
        match purpose {
            Purpose::FirstView => wait.min(self.first_views.wait(debtor, now)),
            Purpose::Unsubscribe => Duration::ZERO,
            Purpose::Other => wait,
        }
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
        let nanos = (rows as u64).saturating_mul(1_000_000_000) / self.rows_per_s;
        let costs = [nanos, nanos / READERS_PER_ADDRESS].map(Duration::from_nanos);
        self.meter.charge(costs[0]);
        (self.address_meter.iter()).for_each(|it| it.charge(costs[1]));
        for (meter, cost) in self.reserve_meters.iter().zip(costs) {
            (meter.iter()).for_each(|it| it.charge(cost * RESERVE_SAMPLE_FACTOR));
        }
    }

    /// Fails if the guests of its address have their share of large reads running.
    pub fn check_address(&self) -> Result<(), Error> {
        let free = MAX_QUERY_JOBS.saturating_sub(self.running_jobs());
        match self.address_meter.as_ref().map_or(0, Meter::others) * ADDRESS_JOBS_DIVISOR > free {
            true => Err(ErrorCode::Throttled
                .because("too many large queries from your address are running")),
            false => Ok(()),
        }
    }

    /// Fails if its reader, or the guests of its address, may start no more jobs for now.
    pub fn check_own_jobs(&self) -> Result<(), Error> {
        self.check_address()?;
        match !self.is_owners && self.meter.others() >= MAX_READER_JOBS {
            true => Err(ErrorCode::Throttled.because("too many of your large queries are running")),
            false => Ok(()),
        }
    }

    /// Whether the read may move to a job. No number of players can leave the owner without one.
    pub fn check_room_for_job(&self) -> Result<(), Error> {
        self.check_own_jobs()?;
        let (own, all) = (self.meter.others(), self.running_jobs());
        if MAX_QUERY_JOBS <= if self.is_owners { own } else { all } {
            Err(ErrorCode::Overloaded.because("too many large queries are running"))
        } else {
            Ok(())
        }
    }

    /// Counts its read among the copy's jobs, until the result is dropped.
    pub(crate) fn begin_job(&self) -> Option<Arc<()>> {
        self.jobs.upgrade()
    }

    /// The debts have one reference.
    fn running_jobs(&self) -> usize {
        self.jobs.strong_count().saturating_sub(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_player_deep_in_debt_gets_a_view_back_but_not_over_and_over() {
        let (mut read_limiter, tuning) = (Debts::default(), Tuning::default());
        let reader = Principal::from(Identity(7));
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
        let reader = Principal::from(Identity(7));
        debts.penalise(reader.identity(), Moment(0));
        let mut ask = |purpose, after| debts.permit(reader, purpose, &tuning, Moment(0) + after);

        assert!(ask(Purpose::Unsubscribe, Duration::ZERO).is_ok());
        assert!(ask(Purpose::FirstView, Duration::ZERO).is_err());
        let a_minute_of_rows = tuning.reader_rows_per_s as usize * 60;
        (ask(Purpose::Unsubscribe, OVERRUN_PENALTY).unwrap()).charge(a_minute_of_rows);

        assert!(ask(Purpose::Other, OVERRUN_PENALTY).is_err());
        assert!(ask(Purpose::FirstView, OVERRUN_PENALTY).is_ok());
    }

    /// Five minutes in which samples of so many rows are always due, and the player asks for so many with this pause,
    /// waiting as long as they are told. Gives the longest that each went without being served.
    fn longest_waits(sample_rows: usize, asked_rows: usize, pause: Duration) -> [Duration; 2] {
        let (mut debts, tuning) = (Debts::default(), Tuning::default());
        let reader = Principal::new(Identity::guest(7), Some([192, 0, 2, 1].into()));
        let (mut ask_at, mut since, mut longest) = (Moment(0), [Moment(0); 2], [Duration::ZERO; 2]);
        for now in (0..300_000).map(|ms| Moment(ms * 1000)) {
            if now.0 % 50_000 == 0
                && let Some(permit) = debts.permit_sample(reader, &tuning, now)
            {
                permit.charge(sample_rows);
                since[0] = now;
            }
            if now >= ask_at {
                match debts.permit(reader, Purpose::Other, &tuning, now) {
                    Ok(permit) => {
                        permit.charge(asked_rows);
                        (ask_at, since[1]) = (now + pause, now + pause);
                    }
                    Err(error) => {
                        ask_at = now + Duration::from_millis(error.retry_after_ms.unwrap().into())
                    }
                }
            }
            longest = [0, 1].map(|it| longest[it].max(now.since(since[it])));
        }
        longest
    }

    #[test]
    fn samples_and_what_a_player_asks_never_starve_each_other() {
        let second = Duration::from_secs(1);
        let [samples, moves] = longest_waits(100_000, 100, second / 2);
        assert!(samples < second && moves.is_zero(), "{samples:?} {moves:?}");

        let [samples, moves] = longest_waits(1_000_000, 100, second / 2);
        assert!(samples < 6 * second && moves < 6 * second, "{moves:?}");

        let [samples, queries] = longest_waits(100_000, 100_000, Duration::ZERO);
        assert!(samples < second && queries < second, "{samples:?}");
    }

    fn ask(debts: &mut Debts, guest: u16, address: Option<u8>) -> Result<Permit, Error> {
        let guest = Identity::guest(guest.into());
        let reader = Principal::new(guest, address.map(|it| [192, 0, 2, it].into()));
        debts.permit(reader, Purpose::Other, &Tuning::default(), Moment(0))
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
    fn views_that_wait_to_be_resumed_take_no_job_from_others() {
        let mut debts = Debts::default();
        let waiting = Vec::from_iter((0..5000).map(|it| ask(&mut debts, it, None).unwrap()));
        assert!(waiting[0].check_room_for_job().is_ok());

        let _running = Vec::from_iter(waiting[..MAX_QUERY_JOBS].iter().map(Permit::begin_job));
        assert!(waiting[MAX_QUERY_JOBS].check_room_for_job().is_err());
    }

    #[test]
    fn the_guests_of_an_address_leave_most_jobs_to_others() {
        let mut debts = Debts::default();
        let mut begin = |guest, address| {
            let permit = ask(&mut debts, guest, Some(address)).unwrap();
            permit
                .check_room_for_job()
                .ok()
                .map(|()| (permit.begin_job(), permit))
        };

        let running = Vec::from_iter((0..999).map_while(|it| begin(it, 1)));

        assert!(running.len() < MAX_QUERY_JOBS / 4);
        assert!(begin(999, 2).is_some());
    }
}
