//! Keeping one event on a node from filling its log with a line for each of its worlds.

use std::collections::BTreeMap;

use reprise_node::Report;
use reprise_types::Moment;

use crate::limits::{LOG_PERIOD, LOGGED_CHANGES_PER_PERIOD};

/// Counts the reports of copies' roles and service in the present period.
#[derive(Default)]
pub(super) struct LogPacing {
    began_at: Moment,
    logged: usize,
    /// By what they would have said, without its numbers.
    omitted: BTreeMap<String, usize>,
}

impl LogPacing {
    /// Whether to log a report. If not, it is counted for the summary.
    pub(super) fn admit(&mut self, report: &Report, now: Moment) -> bool {
        if !matches!(report, Report::Role { .. } | Report::Serving { .. }) {
            return true;
        }
        if self.omitted.is_empty() && now >= self.began_at + LOG_PERIOD {
            (self.began_at, self.logged) = (now, 0);
        }
        self.logged += 1;
        let gist = match report {
            _ if self.logged <= LOGGED_CHANGES_PER_PERIOD => return true,
            Report::Serving {
                refusal: Some(it), ..
            } => format!("not serving: {it}"),
            Report::Role { role, .. } => role.name().to_owned(),
            _ => "serving".to_owned(),
        };
        *self.omitted.entry(gist).or_default() += 1;
        false
    }

    /// When there will be a summary to log, if there will.
    pub(super) fn deadline(&self) -> Option<Moment> {
        (!self.omitted.is_empty()).then(|| self.began_at + LOG_PERIOD)
    }

    /// What has been left out and how often, once its period is over.
    pub(super) fn take_summary(&mut self, now: Moment) -> BTreeMap<String, usize> {
        match self.deadline().is_some_and(|due| due <= now) {
            true => std::mem::take(&mut self.omitted),
            false => BTreeMap::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use reprise_types::WorldId;

    use super::*;

    #[test]
    fn a_change_to_thousands_of_worlds_is_summed_up_and_nothing_else_is_left_out() {
        let (mut pacing, start) = (LogPacing::default(), Moment(0));
        let stalled = |world| Report::Serving {
            world: WorldId(world),
            refusal: Some("stalled".to_owned()),
        };
        let logged = (0..5000).filter(|&it| pacing.admit(&stalled(it), start));
        assert_eq!(logged.count(), LOGGED_CHANGES_PER_PERIOD);
        assert!(pacing.admit(&Report::Drained, start));
        assert!(pacing.take_summary(start).is_empty());

        let due = pacing.deadline().unwrap();
        let summary = Vec::from_iter(pacing.take_summary(due));
        let omitted = 5000 - LOGGED_CHANGES_PER_PERIOD;
        assert_eq!(summary, [("not serving: stalled".to_owned(), omitted)]);
        assert!(pacing.admit(&stalled(1), due));
    }
}
