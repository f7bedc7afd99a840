//! Pacing a rollout, however many publishes its caller sends at once.
//!
//! An upgrade takes a few commits, and waits for every copy within reach. So with only a few under way, a rollout slows
//! as the nodes lag, and its work never queues in front of players' calls.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use reprise_types::Identity;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::limits::UPGRADES_AT_ONCE;

/// Each caller has a queue of their own.
pub(super) struct UpgradeTurns {
    callers: Mutex<BTreeMap<Identity, Weak<Semaphore>>>,
    longest_turn: Duration,
}

impl UpgradeTurns {
    pub(super) fn new(longest_turn: Duration) -> Self {
        Self {
            callers: Mutex::default(),
            longest_turn,
        }
    }

    /// Begins an upgrade when it is its turn, or when `hurry` comes. One that takes long lets the next begin beside it.
    pub(super) async fn run<T>(
        &self,
        caller: Identity,
        hurry: impl Future<Output = ()>,
        upgrade: impl Future<Output = T>,
    ) -> T {
        let (turns, mut upgrade) = (self.of(caller), pin!(upgrade));
        let turn = tokio::select! {
            turn = turns.acquire() => turn.ok(),
            () = hurry => None,
        };
        let answer = timeout(self.longest_turn, &mut upgrade).await;
        drop(turn);
        match answer {
            Ok(answer) => answer,
            Err(_) => upgrade.await,
        }
    }

    fn of(&self, caller: Identity) -> Arc<Semaphore> {
        let mut all = self.callers.lock();
        all.retain(|_, it| it.strong_count() > 0);
        let turns = all.get(&caller).and_then(Weak::upgrade);
        let turns = turns.unwrap_or_else(|| Arc::new(Semaphore::new(UPGRADES_AT_ONCE)));
        all.insert(caller, Arc::downgrade(&turns));
        turns
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
    use tokio::sync::oneshot;
    use tokio::task::yield_now;
    use tokio_util::sync::CancellationToken;

    use super::*;

    const SENT: usize = 20;

    /// As each upgrade begins, it hands over what ends it.
    fn roll_out(
        turns: &Arc<UpgradeTurns>,
        stopping: &CancellationToken,
    ) -> UnboundedReceiver<oneshot::Sender<()>> {
        let (sender, begun) = unbounded_channel();
        for _ in 0..SENT {
            let (turns, sender) = (turns.clone(), sender.clone());
            let hurry = stopping.clone().cancelled_owned();
            let upgrade = async move {
                let (end, ended) = oneshot::channel();
                _ = sender.send(end);
                _ = ended.await;
            };
            tokio::spawn(async move { turns.run(Identity::OWNER, hurry, upgrade).await });
        }
        begun
    }

    /// The test has one thread, so after this no task can go further.
    async fn settle() {
        for _ in 0..SENT {
            yield_now().await;
        }
    }

    #[tokio::test]
    async fn only_a_few_of_each_callers_upgrades_are_under_way_until_the_node_stops() {
        let turns = Arc::new(UpgradeTurns::new(Duration::from_secs(3600)));
        let stopping = CancellationToken::new();
        let mut under_way = roll_out(&turns, &stopping);

        for _ in 0..2 {
            settle().await;
            assert_eq!(under_way.len(), UPGRADES_AT_ONCE);
            drop(under_way.recv().await);
        }
        let another = Identity::administrator(7);
        turns.run(another, pending(), async {}).await;

        stopping.cancel();
        settle().await;
        assert_eq!(under_way.len(), SENT - 2);
    }

    #[tokio::test]
    async fn upgrades_that_never_end_keep_no_other_from_beginning() {
        let turns = Arc::new(UpgradeTurns::new(Duration::from_millis(1)));
        let (mut begun, mut stuck) = (roll_out(&turns, &CancellationToken::new()), Vec::new());

        while stuck.len() < SENT {
            stuck.push(begun.recv().await.unwrap());
        }

        assert!(stuck.iter().all(|it| !it.is_closed()));
    }
}
