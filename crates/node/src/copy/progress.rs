//! What an executor's report calls for: a review soon, a short turn, or nothing.
//!
//! Most reports of a played world say only that some calls have run. On a node that is batching, such a report
//! needs no turn. The review that follows every short turn gives it one in any case.

use reprise_actor::Progress;
use reprise_types::probe::reached;

use super::WorldCopy;
use crate::host::context::Context;

impl WorldCopy {
    /// Returns whether the copy needs a turn.
    pub(super) fn on_executed(
        &mut self,
        progress: Box<Progress>,
        context: &mut Context<'_>,
    ) -> bool {
        let (earlier, now) = (self.delivery.progress(), context.now());
        let is_news = is_news_for_a_review(&progress, earlier);
        let needs_turn = is_news
            || !context.shard.activity.is_batching()
            || !self.system_inputs.can_wait(&self.group, &progress, earlier)
            || !self.expects_a_review(context)
            || !self.has_nothing_under_way();
        if is_news {
            self.turns.want_review_soon();
        }
        if !needs_turn {
            reached("node: an executor's report needs no turn");
            self.system_inputs.follow(&self.group, &progress, context);
        }

        self.intake.on_executed(&progress, context);
        self.system_inputs.on_executed(&progress, now);
        self.delivery.on_executed(*progress);
        if self.turns.was_steady() {
            // What a review had found waiting would otherwise count as lag until the next.
            (self.service).show_headway(&self.delivery, &self.sleep, context);
        }
        needs_turn
    }

    /// Whether none of its parts is waiting for an entry to run.
    fn has_nothing_under_way(&self) -> bool {
        self.delivery.delivered() == self.group.commit()
            && self.intake.awaits_no_entry()
            && self.courier.is_idle(&self.group)
            && self.reads.is_empty()
            && !self.removed_copies.has_uncleared()
    }
}

/// Whether the world has done more than run calls and timers, and compare hashes that agree.
fn is_news_for_a_review(progress: &Progress, earlier: &Progress) -> bool {
    let gist = |it: &Progress| {
        let rules = (it.generation, it.revision, it.era, it.catalog_version);
        let room = (it.cap_bytes, it.default_quota_bytes);
        let players = (it.is_published, it.is_paused, it.has_departures);
        (rules, room, players, it.checks.doubted)
    };
    gist(progress) != gist(earlier)
        || progress.processes != earlier.processes
        || progress.upgrade.is_some()
        || earlier.upgrade.is_some()
        || progress.checks.is_disputed
}
