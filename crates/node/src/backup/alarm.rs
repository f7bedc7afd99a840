//! The alarm, which goes by the outcome: whatever the reason, it rings if the archive could not restore what
//! the world had committed a while ago.

use std::time::Duration;

use reprise_actor::{ArchiveNews, Report};
use reprise_types::{LogIndex, Moment};

use crate::host::context::Context;

#[derive(Default)]
pub(super) struct Alarm {
    /// An entry that could not be restored, and since when it has been owed.
    debt: Option<(LogIndex, Moment)>,
    /// What the operator was last told is wrong.
    pub reason: Option<String>,
}

impl Alarm {
    /// Whether an entry up to `owed` has been beyond what is `restorable` for longer than `timeout`.
    pub(super) fn is_overdue(
        &mut self,
        owed: LogIndex,
        restorable: LogIndex,
        timeout: Duration,
        context: &mut Context<'_>,
    ) -> bool {
        self.debt.take_if(|(index, _)| *index <= restorable);
        if self.debt.is_none() && owed > restorable {
            self.debt = Some((owed, context.now()));
        }
        (self.debt).is_some_and(|(_, since)| context.has_come(since + timeout))
    }

    /// Tells the operator when it begins to ring, and when it ends.
    pub(super) fn set(&mut self, problem: Option<&str>, context: &mut Context<'_>) {
        let was_ringing = self.reason.is_some();
        if self.reason.as_deref() != problem {
            self.reason = problem.map(str::to_owned);
        }
        if problem.is_some() != was_ringing {
            let news = (self.reason.clone()).map_or(ArchiveNews::Working, ArchiveNews::Failing);
            let world = context.world;
            context.report(Report::Archive { world, news });
        }
    }
}
