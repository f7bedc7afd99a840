//! Sends the copies' [news](crate::host::directory_news) through this node's copy of the directory.

use reprise_actor::{Effect, Now, Proposal};
use reprise_directory as directory;
use reprise_types::input::Action;
use reprise_types::{Moment, WorldId};

use super::Replicator;
use crate::host::shard::own_input;
use crate::limits::{FLEET_NEWS_IN_FLIGHT, LEAST_NEWS_BATCH};

impl Replicator {
    pub(super) fn send_news(&mut self, now: Now, effects: &mut Vec<Effect>) {
        if self.host.news.is_in_flight() && !self.directory_copy().has_batch_under_way() {
            let stamp = self.directory_stamp();
            self.host.news.on_landed(stamp);
        }
        while self.close_news_at().is_some_and(|it| it <= now.steady) {
            for world in self.host.news.close_batch() {
                self.wake(world, false);
            }
        }
        if self.send_news_at().is_none_or(|it| it > now.steady) {
            return;
        }
        let (host, shard) = (&mut self.host, &mut self.shard);
        let nodes = directory::nodes(host.directory.tables()).count().max(1);
        let most = (FLEET_NEWS_IN_FLIGHT / nodes).max(LEAST_NEWS_BATCH);
        let repeat_at = now.steady + host.process.config.tuning.input_retry;
        let calls = host.news.take_batch(most, now.steady, repeat_at);
        let batch = calls.into_iter().map(|it| {
            own_input(
                host.process.config.node,
                Action::Invoke(it),
                &mut shard.random,
            )
        });
        let batch = batch.map(Proposal::from).collect();
        self.with_copy(WorldId::DIRECTORY, now, effects, |copy, context| {
            copy.propose_batch(batch, context)
        });
    }

    /// When [`send_news`](Self::send_news) next has work that no event will bring.
    pub(super) fn news_due_at(&self) -> Option<Moment> {
        let moments = [self.close_news_at(), self.send_news_at()];
        moments.into_iter().flatten().min()
    }

    fn send_news_at(&self) -> Option<Moment> {
        (self.host.news.next_batch_at()).filter(|_| self.directory_copy().primary().is_some())
    }

    fn close_news_at(&self) -> Option<Moment> {
        let stamps = || (self.host.agreed_directory.stamp(), self.directory_stamp());
        self.host.news.next_close_at(stamps)
    }

    /// The directory snapshot may be a moment behind the executor's report.
    fn directory_stamp(&self) -> (u64, reprise_types::Position) {
        let era = self.host.directory.stamp().0;
        (era, self.directory_copy().executed_position())
    }
}
