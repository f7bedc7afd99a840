//! The one table from lag to response.
//!
//! An action passes through stages: the network, a world's executor, and its view actor and gateway. Each has one
//! estimate of its lag. The further a stage falls behind, the more is given up, and those who are playing come last.

use std::time::Duration;

use crate::Tuning;

/// What is done about a stage that lags, from the mildest to the gravest for each stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Response {
    /// The network: watchers get fewer and fuller updates, messages to peers share packets, and players are not spread.
    SpaceWrites,
    /// The network, even for a moment: watchers get the fewest updates that they ever do.
    HoldWrites,
    /// The network, by the spacing that this has taken: newcomers are told when to come back.
    RefuseNewcomersForSpacing,

    /// From a commit to a gateway: the primary slows background work.
    SlowBackground,
    /// The same in a quarter of a node's worlds: writes are spaced, as for the network.
    SpaceWritesForWorlds,
    /// The same in most of a node's worlds: newcomers are told when to come back.
    RefuseNewcomers,
    /// The copy invites no one, and asks its peers to take some of its players.
    SeekRelief,
    /// Those who send most have calls refused, and the costliest watchers are paced.
    LimitCalls,
    /// The costliest watchers are closed.
    CloseWatchers,

    /// The executor: the copy invites no one, and asks its peers to take some of its players.
    SeekReliefForExecutor,
    /// Its peers are told, so that each learns whether it is alone.
    TellPeers,
    /// If it is alone, it takes no more clients, and those that it has leave one by one.
    Drain,
    /// Those who are left go all at once, since a queue elsewhere would keep them less long.
    Abandon,
}

impl Tuning {
    /// The lag that calls for a response.
    pub fn lag_for(&self, response: Response) -> Duration {
        match response {
            Response::SpaceWrites => (self.ping_interval * 7 / 4).max(self.executor_lag / 5),
            Response::HoldWrites => self.lag_for(Response::SpaceWrites) * 2,
            Response::RefuseNewcomersForSpacing => Duration::from_millis(200),
            Response::SlowBackground => Duration::from_millis(5),
            Response::SpaceWritesForWorlds => self.executor_lag / 10,
            Response::RefuseNewcomers => self.queue_delay / 2,
            Response::SeekRelief => self.executor_lag / 4,
            Response::LimitCalls => self.queue_delay,
            Response::CloseWatchers => self.queue_delay * 10,
            Response::SeekReliefForExecutor => self.executor_lag,
            Response::TellPeers => self.executor_lag * 2,
            Response::Drain => self.executor_lag * 3,
            Response::Abandon => self.executor_lag * 6,
        }
    }

    /// How long the lag from a commit to a gateway must have stood before the response. A failover, a publish or a
    /// pause makes a queue too, but one that drains.
    pub fn patience_for(&self, response: Response) -> Duration {
        match response {
            Response::SlowBackground => Duration::from_millis(20),
            Response::SpaceWritesForWorlds => self.ping_interval * 5,
            Response::SeekRelief => self.executor_lag,
            Response::RefuseNewcomers | Response::LimitCalls => self.queue_delay * 10,
            _ => Duration::ZERO,
        }
    }
}
