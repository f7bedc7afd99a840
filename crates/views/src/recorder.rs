//! Keeping a history without making replies wait for it.
//!
//! In a busy world, changes are set aside as they come, and a job sorts a run of them into segments. Whoever
//! needs the history before then has the rest recorded at once, and that job's result is dropped.
//! A node that is batching sets every world's aside. A small world's are then forgotten before they are worth a job,
//! and are never sorted unless someone resumes.

use std::sync::{Arc, OnceLock};

use reprise_actor::Effect;
use reprise_query::{ChangeLog, History};
use reprise_types::Position;
use reprise_types::probe::reached;

use crate::limits::LATE_RECORDING_FACTOR;

pub(super) struct Recorder {
    history: History,
    /// The changes that are worth a job.
    job_bytes: usize,
    /// What has happened since that ends.
    pending: Vec<Arc<ChangeLog>>,
    pending_bytes: usize,
    /// How many of those a job has, and where it leaves their history.
    job: Option<(usize, Arc<OnceLock<History>>)>,
    /// Of the changes since it was last aged, and in the interval before.
    recent_bytes: [usize; 2],
}

impl Recorder {
    pub(super) fn new(history: History, job_bytes: usize) -> Self {
        Self {
            history,
            job_bytes,
            pending: Vec::new(),
            pending_bytes: 0,
            job: None,
            recent_bytes: [0; 2],
        }
    }

    pub(super) fn record(
        &mut self,
        log: &Arc<ChangeLog>,
        is_batching: bool,
        effects: &mut Vec<Effect>,
    ) {
        self.recent_bytes[0] += log.bytes();
        effects.extend(self.end_job().map(Effect::discard));
        let is_job_late = self.pending_bytes > LATE_RECORDING_FACTOR * self.job_bytes;
        if self.sorts_at_once(is_batching) || is_job_late {
            return self.history().record_all(log);
        }
        self.pending_bytes += log.bytes();
        self.pending.push(log.clone());
        if self.job.is_none() && self.pending_bytes >= self.job_bytes {
            reached("views: a job records history");
            let (logs, done) = (self.pending.clone(), Arc::new(OnceLock::new()));
            self.job = Some((logs.len(), done.clone()));
            effects.push(Effect::chore("record history", move || {
                _ = done.set(History::of_logs(&logs))
            }));
        }
    }

    /// If its job has ended, takes the result, and returns the changes that it stands for.
    fn end_job(&mut self) -> Option<Vec<Arc<ChangeLog>>> {
        let (count, done) = self.job.take_if(|it| it.1.get().is_some())?;
        self.history.append(done.get().expect("it is done").clone());
        let recorded = Vec::from_iter(self.pending.drain(..count));
        self.pending_bytes = self.pending.iter().map(|it| it.bytes()).sum();
        Some(recorded)
    }

    fn sorts_at_once(&self, is_batching: bool) -> bool {
        !is_batching && self.recent_bytes[1] < self.job_bytes
    }

    /// Up to the present.
    pub(super) fn history(&mut self) -> &mut History {
        (self.job, self.pending_bytes) = (None, 0);
        self.pending
            .drain(..)
            .for_each(|log| self.history.record_all(&log));
        &mut self.history
    }

    /// Ends an interval, and [ages](History::age) the history. Returns the memory that is left.
    pub(super) fn age(&mut self, bytes: usize, through: Position, is_batching: bool) -> usize {
        self.recent_bytes = [0, self.recent_bytes[0]];
        if self.sorts_at_once(is_batching) {
            self.history();
        } else if is_batching {
            // A world that has stopped changing would otherwise keep both forms.
            self.end_job();
            if self.job.is_none() {
                self.forget_pending(bytes, through);
            }
        }
        let room = bytes.saturating_sub(self.pending_bytes * usize::from(is_batching));
        self.history.age(room, through);
        self.history.bytes() + self.pending_bytes
    }

    /// Forgets the oldest until no more than `bytes` are set aside, but none after `through`.
    fn forget_pending(&mut self, bytes: usize, through: Position) {
        let (mut count, mut end) = (0, None);
        while self.pending_bytes > bytes
            && let Some(log) = self
                .pending
                .get(count)
                .filter(|it| it.end() <= Some(through))
        {
            (count, end) = (count + 1, log.end().or(end));
            self.pending_bytes -= log.bytes();
        }
        self.pending.drain(..count);
        if let Some(end) = end {
            reached("views: changes are forgotten unsorted");
            self.history.clear();
            self.history.record(end, end, &[], []);
        }
    }
}

#[cfg(test)]
mod tests {
    use reprise_query::Event;
    use reprise_types::TableId;

    use super::*;

    const JOB_BYTES: usize = 1 << 20;

    /// One that has had an event of a kilobyte at each position up to `last`, on a node that is batching.
    fn recorder(last: u64, effects: &mut Vec<Effect>) -> Recorder {
        let mut recorder = Recorder::new(History::new(32 << 20), JOB_BYTES);
        for from in 0..last {
            let event = Event {
                table: TableId(0),
                row: &[0; 1000],
                changes_before: 0,
            };
            let mut log = ChangeLog::default();
            log.push(Position(from), Position(from + 1), &[], [event]);
            recorder.record(&Arc::new(log), true, effects);
        }
        recorder
    }

    fn earliest(recorder: &mut Recorder) -> Option<u64> {
        (0..2000).find(|&it| recorder.history().since(Position(it)).is_some())
    }

    #[test]
    fn a_small_worlds_changes_are_sorted_only_for_a_resume() {
        let effects = &mut Vec::new();
        let mut recorder = recorder(100, effects);
        recorder.age(JOB_BYTES, Position(100), true);
        assert!(effects.is_empty() && recorder.history.bytes() == 0);
        assert_eq!(earliest(&mut recorder), Some(0));
    }

    #[test]
    fn the_oldest_are_forgotten_but_never_the_fresh_ones_or_the_present() {
        let after_ageing = |bytes, through| {
            let mut recorder = recorder(100, &mut Vec::new());
            recorder.age(bytes, Position(through), true);
            earliest(&mut recorder)
        };
        assert_eq!(after_ageing(11_000, 100), Some(90));
        assert_eq!(after_ageing(11_000, 60), Some(60));
        assert_eq!(after_ageing(0, 100), Some(100));
    }

    #[test]
    fn what_a_job_has_sorted_is_forgotten_before_what_came_later() {
        let mut effects = Vec::new();
        let mut recorder = recorder(1100, &mut effects);
        assert!(recorder.age(0, Position(1100), true) > JOB_BYTES);

        let Some(Effect::Run(job)) = effects.pop() else {
            panic!("a job has been asked for");
        };
        job.run();
        assert!(recorder.age(11_000, Position(1100), true) <= 11_000);
        assert_eq!(earliest(&mut recorder), Some(1090));
    }
}
