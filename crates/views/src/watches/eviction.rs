//! Taking out of the prompt lane the watchers whose feeds it has given up on in the middle of a batch.

use reprise_actor::{Effect, Ticket, ToViews, Watch};
use reprise_query::{FeedId, Holdings};

use super::Watches;

impl Watches {
    /// Returns what the watchers of these feeds hold. Their changes of view are taken back, to be begun again.
    pub(crate) fn evict(&mut self, overrun: &[FeedId], effects: &mut Vec<Effect>) -> Vec<Holdings> {
        let mut views = self.feeds.holdings(&self.feeds.watchers_of(overrun));
        for view in &mut views {
            let ticket = Ticket(view.watcher.connection);
            view.forget_totals();
            if let Some(early) = self.slices.early.remove(&ticket) {
                let feeds = early.into_feeds();
                view.omit(&feeds);
                self.close(ticket, feeds);
            }
            let waiting = self
                .slices
                .take(ticket)
                .or_else(|| self.resumes.take_waiting(ticket))
                .or_else(|| self.take_queued(ticket));
            effects.extend(waiting.map(|it| self.place.tell_self(ToViews::Watch(it))));

            let loading = self.loading.remove(&ticket).map(|it| (it.watch, it.feeds));
            let resuming = || {
                self.resumes
                    .take_running(ticket)
                    .map(|it| (it.watch, it.feeds))
            };
            if let Some((watch, feeds)) = loading.or_else(resuming) {
                view.omit(&feeds);
                self.release(ticket, &feeds);
                self.interrupted.insert(ticket, watch);
            }
        }
        views
    }

    fn take_queued(&mut self, ticket: Ticket) -> Option<Watch> {
        let place = self.queued.iter().position(|it| it.0.ticket == ticket)?;
        self.queued.remove(place).map(|it| it.0)
    }

    /// Whether a job is still at work on a change of view that has been taken back.
    pub(crate) fn is_interrupted(&self, ticket: Ticket) -> bool {
        self.interrupted.contains_key(&ticket)
    }

    /// That job has ended, so its result cannot be taken for that of the next.
    pub(super) fn begin_again(&mut self, ticket: Ticket) -> Option<Effect> {
        let watch = self.interrupted.remove(&ticket)?;
        Some(self.place.tell_self(ToViews::Watch(watch)))
    }
}
