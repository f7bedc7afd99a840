//! Deciding which receipts are old enough to drop.
//!
//! A receipt is there for a caller who has yet to hear the answer, so it ages only while a retry could
//! be answered. Its expiry is written in the world's time, but that serves only to put receipts in
//! order. Every few seconds a copy takes a sample: if the world is serving, it notes the world's
//! time. A receipt that is older than a lifetime's worth of such samples may go. An outage, a pause or
//! a step of the clock adds at most one sample, however long it is.
//!
//! Only a primary knows that it would log a call. A replica needs proof, which is that the world has run an input.
//! A closed world refuses its players, so its time counts only while someone uses it.
//!
//! Samples are kept in memory. A process that has just started has none, and might never live to have
//! enough. So until it has, a primary logs a mark after every few, and the world adds those up.

use std::collections::VecDeque;
use std::time::Duration;

use reprise_actor::Progress;
use reprise_types::input::{Input, MARKS_PER_LIFETIME};
use reprise_types::limits::RECEIPT_LIFETIME;
use reprise_types::{Features, LogIndex, Moment, Position, Timestamp};

const SAMPLES_PER_LIFETIME: u32 = 120;

/// What a copy would do with a call.
#[derive(Clone, Copy)]
pub(super) enum Standing {
    Refusing,
    /// It would take only an administrator's or a tester's.
    Closed,
    /// It would forward the call, to a primary that may be logging none.
    Replica,
    /// It would log the call after this entry.
    Primary(LogIndex),
}

#[derive(Default)]
pub(super) struct ReceiptAges {
    /// The world's time at each sample that is less than a lifetime old, the oldest first.
    samples: VecDeque<Timestamp>,
    /// And at the newest that is older.
    aged: Option<Timestamp>,
    next_sample_at: Moment,
    /// How far the executor had come at the last attempt.
    executed: (LogIndex, Position, Position),
    /// The world's marks at the last sample, and the samples since it came to have that many.
    marks: u64,
    samples_since_mark: u32,
}

impl ReceiptAges {
    pub(super) fn next_sample_at(&self) -> Moment {
        self.next_sample_at
    }

    pub(super) fn sample(
        &mut self,
        progress: &Progress,
        standing: Standing,
        lifetime: Duration,
        now: Moment,
    ) {
        self.next_sample_at = now + lifetime / SAMPLES_PER_LIFETIME;
        let executed = (progress.index, progress.position, progress.last_use);
        let (index, position, last_use) = std::mem::replace(&mut self.executed, executed);
        let is_serving = match standing {
            Standing::Refusing => false,
            Standing::Closed => progress.last_use > last_use,
            Standing::Replica => progress.position > position,
            // A world whose disks or executor have stalled has a primary, and answers no one.
            Standing::Primary(last) => progress.index >= last || progress.index != index,
        };
        if !is_serving {
            return;
        }
        if std::mem::replace(&mut self.marks, progress.service_marks) != self.marks {
            self.samples_since_mark = 0;
        }
        self.samples_since_mark = self.samples_since_mark.saturating_add(1);
        self.samples.push_back(progress.time.get());
        if self.samples.len() > SAMPLES_PER_LIFETIME as usize {
            self.aged = self.samples.pop_front();
        }
    }

    /// The mark that a primary should log, if one is due.
    pub(super) fn mark(&self, progress: &Progress) -> Option<Input> {
        let is_due = self.aged.is_none()
            && Features::at(progress.revision).logs_time_served
            && self.marks == progress.service_marks
            && self.samples_since_mark > SAMPLES_PER_LIFETIME / MARKS_PER_LIFETIME;
        is_due.then_some(Input::Served(self.marks))
    }

    /// The latest expiry that only a receipt from before the aged sample can have.
    pub(super) fn cutoff(&self, progress: &Progress) -> Timestamp {
        let cutoff = |aged| aged + RECEIPT_LIFETIME - Duration::from_micros(1);
        (self.aged.max(progress.served_since)).map_or(Timestamp(0), cutoff)
    }

    /// An expiry is rounded up, so a world's last receipts are covered only by a sample of a later time.
    /// In a world that has been idle for a whole lifetime, a tick supplies that time.
    pub(super) fn want_tick(&self, progress: &Progress) -> bool {
        let is_idle = self.aged == Some(progress.time.get());
        (progress.next_expiry).is_some_and(|expiry| expiry <= self.cutoff(progress) || is_idle)
    }
}

#[cfg(test)]
mod tests {
    use reprise_types::Guarded;

    use super::*;

    const START: Timestamp = Timestamp(1_800_000_000_000_000);
    const INTERVAL: Duration = Duration::from_secs(5);

    /// A copy of a world with one receipt, which was made at the start.
    struct Copy {
        ages: ReceiptAges,
        progress: Progress,
    }

    impl Copy {
        fn new() -> Self {
            let progress = Progress {
                time: Guarded::new(START),
                next_expiry: Some(START + RECEIPT_LIFETIME),
                ..Progress::default()
            };
            let ages = ReceiptAges::default();
            Self { ages, progress }
        }

        fn sample(&mut self, times: u32, standing: Standing) {
            for _ in 0..times {
                let now = self.ages.next_sample_at();
                (self.ages).sample(&self.progress, standing, RECEIPT_LIFETIME, now);
            }
        }

        /// Executes an entry before each sample, with more always waiting.
        fn serve(&mut self, times: u32, step: Duration) {
            for _ in 0..times {
                self.progress.index.0 += 1;
                self.progress.time = Guarded::new(self.progress.time.get() + step);
                self.sample(1, Standing::Primary(LogIndex(u64::MAX)));
            }
        }

        fn is_expired(&self) -> bool {
            self.progress.next_expiry <= Some(self.ages.cutoff(&self.progress))
        }
    }

    #[test]
    fn a_receipt_goes_after_a_lifetime_of_service_however_the_worlds_time_leaps() {
        for step in [INTERVAL, INTERVAL * 100_000] {
            let mut copy = Copy::new();
            copy.serve(120, step);
            assert!(!copy.ages.want_tick(&copy.progress));
            copy.serve(1, step);
            assert!(copy.is_expired() && copy.ages.want_tick(&copy.progress));
        }
    }

    #[test]
    fn a_receipt_does_not_age_without_a_quorum_or_while_the_log_is_stuck() {
        for standing in [Standing::Refusing, Standing::Primary(LogIndex(u64::MAX))] {
            let mut copy = Copy::new();
            copy.serve(60, INTERVAL);
            copy.sample(1000, standing);
            copy.serve(60, INTERVAL);
            assert!(!copy.is_expired());
            copy.serve(1, INTERVAL);
            assert!(copy.is_expired());
        }
    }

    #[test]
    fn a_replica_counts_only_the_time_in_which_inputs_run() {
        let mut copy = Copy::new();
        copy.progress.time = Guarded::new(START + INTERVAL);
        for inputs in 1..=121 {
            assert!(!copy.is_expired());
            copy.progress.position = Position(inputs);
            copy.sample(100, Standing::Replica);
        }
        assert!(copy.is_expired());
    }

    #[test]
    fn a_closed_world_counts_only_the_time_in_which_it_is_used() {
        let mut copy = Copy::new();
        copy.progress.time = Guarded::new(START + INTERVAL);
        for uses in 1..=121 {
            assert!(!copy.is_expired());
            copy.progress.last_use = Position(uses);
            for _ in 0..10 {
                copy.progress.position.0 += 1;
                copy.sample(1, Standing::Closed);
            }
        }
        assert!(copy.is_expired());
    }

    #[test]
    fn an_idle_world_drops_its_last_receipt_with_one_more_tick() {
        let mut copy = Copy::new();
        copy.sample(121, Standing::Primary(LogIndex(0)));
        assert!(!copy.is_expired() && copy.ages.want_tick(&copy.progress));

        copy.serve(1, RECEIPT_LIFETIME);
        assert!(!copy.ages.want_tick(&copy.progress));
        copy.sample(120, Standing::Primary(LogIndex(1)));
        assert!(copy.is_expired());
    }
}
