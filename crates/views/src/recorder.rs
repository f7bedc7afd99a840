//! Keeping a history without making replies wait for it.
//!
//! In a busy world, changes are set aside as they come, and a job sorts a run of them into segments. Whoever
//! needs the history before then has the rest recorded at once, and that job's result is dropped.

use std::sync::{Arc, OnceLock};

use reprise_actor::Effect;
use reprise_query::{ChangeLog, History};
use reprise_types::Position;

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

    pub(super) fn record(&mut self, log: &Arc<ChangeLog>, effects: &mut Vec<Effect>) {
        self.recent_bytes[0] += log.bytes();
        if let Some((count, done)) = self.job.take_if(|it| it.1.get().is_some()) {
            self.history.append(done.get().expect("it is done").clone());
            let recorded = Vec::from_iter(self.pending.drain(..count));
            self.pending_bytes = self.pending.iter().map(|it| it.bytes()).sum();
            effects.push(Effect::discard(recorded));
        }
        let is_job_late = self.pending_bytes > LATE_RECORDING_FACTOR * self.job_bytes;
        if self.recent_bytes[1] < self.job_bytes || is_job_late {
            return self.history().record_all(log);
        }
        self.pending_bytes += log.bytes();
        self.pending.push(log.clone());
        if self.job.is_none() && self.pending_bytes >= self.job_bytes {
            reprise_types::probe::reached("views: a job records history");
            let (logs, done) = (self.pending.clone(), Arc::new(OnceLock::new()));
            self.job = Some((logs.len(), done.clone()));
            effects.push(Effect::chore("record history", move || {
                _ = done.set(History::of_logs(&logs))
            }));
        }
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
    pub(super) fn age(&mut self, bytes: usize, through: Position) -> usize {
        self.recent_bytes = [0, self.recent_bytes[0]];
        if self.recent_bytes[1] < self.job_bytes {
            self.history();
        }
        self.history.age(bytes, through);
        self.history.bytes() + self.pending_bytes
    }
}

#[cfg(test)]
mod tests {
    use reprise_query::Event;
    use reprise_types::TableId;

    use super::*;

    /// A view that nothing has touched stays at an old position, and its client must miss no event in a failover.
    #[test]
    fn forgetting_a_busy_tables_changes_leaves_their_positions_for_views_of_other_tables() {
        let mut recorder = Recorder::new(History::new(32 << 20), 1 << 20);
        for from in 0..500 {
            let event = Event {
                table: TableId(0),
                row: &[0; 1000],
                changes_before: 0,
            };
            let mut log = ChangeLog::default();
            log.push(Position(from), Position(from + 1), &[], [event]);
            recorder.record(&Arc::new(log), &mut Vec::new());
        }
        assert!(recorder.age(100_000, Position(500)) <= 100_000);

        let history = recorder.history();
        assert!(history.since(Position(1)).is_none());
        assert!(history.since_for(Position(1), &[]).is_some());
    }
}
