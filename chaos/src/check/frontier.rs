//! The highest position that anyone had been shown of a world, at each moment.

use crate::record::{Log, Note, Time};

/// A sighting counts from the end of its step, so this errs only on the low side.
const STEP: Time = 250;

pub(super) struct Frontier(Vec<u64>);

impl Frontier {
    pub(super) fn of(logs: &[Log]) -> Self {
        let mut steps = vec![0];
        for line in logs.iter().flat_map(Log::lines) {
            let Some(position) = position_shown(&line.note) else {
                continue;
            };
            let step = (line.at / STEP + 1) as usize;
            steps.resize(steps.len().max(step + 1), 0);
            steps[step] = position.max(steps[step]);
        }
        for step in 1..steps.len() {
            steps[step] = steps[step].max(steps[step - 1]);
        }
        Self(steps)
    }

    pub(super) fn before(&self, time: Time) -> u64 {
        self.0[((time / STEP) as usize).min(self.0.len() - 1)]
    }
}

fn position_shown(note: &Note) -> Option<u64> {
    match note {
        Note::Answered { answer, .. } => answer.position(),
        Note::View(view) => Some(view.position),
        Note::Read(read) => Some(read.position),
        Note::Paid(paid) => Some(paid.position),
        Note::Reading(reading) => Some(reading.position),
        Note::Status(status) => Some(status.position),
        Note::Welcomed { position, .. }
        | Note::Deeds { position, .. }
        | Note::Upgraded { position }
        | Note::Logged { position } => Some(*position),
        _ => None,
    }
}
