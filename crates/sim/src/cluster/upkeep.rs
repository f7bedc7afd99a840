//! What a log does when it has nothing to write: it recaps its last frame, and it is scrubbed.

use std::time::Duration;

use reprise_types::{NodeId, probe};
use reprise_wal::LogError;

use super::Internal;
use crate::checks::{Checked, Promise, require};
use crate::simulation::Simulation;

/// Between one round and the next, at rest and while there is work.
const REST: Duration = Duration::from_millis(300);
const PAUSE: Duration = Duration::from_millis(3);
/// A scrub begins after one in so many rests.
const RESTS_PER_SCRUB: u32 = 16;

impl Simulation {
    pub(crate) fn begin_scrub(&mut self, node: NodeId) {
        let writer = &mut self.process(node).writer;
        writer.scrub = Some(writer.log.scrub());
    }

    pub(super) fn tend_log(&mut self, node: NodeId) -> Checked {
        let is_stalled = self.now() < self.machine(node).disk_stalled_until;
        let writer = &mut self.process(node).writer;
        let has_work = writer.scrub.is_some() || writer.log.is_rewriting();
        if !is_stalled && !writer.is_busy {
            match writer.log.upkeep() {
                Ok(()) | Err(LogError::Full) => {}
                Err(error) => return self.log_failed(node, &error),
            }
        }
        if self.meets_doom(node) {
            return Ok(());
        }

        let time = self.now() + if has_work { PAUSE } else { REST };
        self.schedule(node, time, Internal::TendLog);
        if has_work {
            return self.scrub(node);
        }
        if self.dice.one_in(RESTS_PER_SCRUB) {
            self.begin_scrub(node);
        }
        self.end_rot(node)
    }

    fn scrub(&mut self, node: NodeId) -> Checked {
        let writer = &mut self.process(node).writer;
        let Some(step) = writer.scrub.as_mut().and_then(Iterator::next) else {
            writer.scrub = None;
            return Ok(());
        };
        let damaged = step.map_or(Ok(None), |flaw| writer.log.rewrite(flaw));
        let disowned =
            |error| Promise::NoBreakdown.broken(format!("node {node}'s log fails: {error}"));
        if let Some(file) = damaged.map_err(disowned)? {
            let text = format!("node {node} finds that {file} is damaged");
            require!(
                Promise::NoBreakdown,
                self.machine(node).is_rotting,
                "{text}, and it is not"
            );
            self.trace.note(self.agenda.now(), &[node], text);
        }
        Ok(())
    }

    /// A whole scrub has been made since the damage, so the disk must be as good as it was.
    fn end_rot(&mut self, node: NodeId) -> Checked {
        if !std::mem::take(&mut self.machine(node).is_rotting) {
            return Ok(());
        }
        probe::reached("sim: a scrub mends a log");
        self.review_harm(node);
        self.audit_disk(node)
    }
}
