//! When this process last came out of a freeze, in which no client could have reached it.

use reprise_actor::Pulse;
use reprise_types::Moment;

#[derive(Default)]
pub(crate) struct Freezes {
    /// When the replicator has asked for its next poll. Even a lone, idle node asks for one each second.
    due: Option<Moment>,
    thawed_at: Moment,
}

impl Freezes {
    pub(crate) fn expect_poll(&mut self, deadline: Option<Moment>, now: Moment) {
        self.due = deadline.map(|it| it.max(now));
    }

    pub(crate) fn on_poll(&mut self, now: Moment) {
        if self.due.is_some_and(|due| now > due + Pulse::SLACK) {
            self.thawed_at = now;
        }
    }

    pub(crate) fn thawed_at(&self) -> Moment {
        self.thawed_at
    }
}
