//! The result of work that someone else is doing.

use std::sync::mpsc::{self, Receiver, SyncSender, TryRecvError};

use reprise_types::WorldId;

use crate::{Effect, ReplicatorEvent, ToReplicator};

/// Held by a part of a copy, which looks at it in each turn. Dropping it abandons the result.
pub struct Pending<T>(Receiver<T>);

/// Held by whoever does the work.
pub struct Promise<T> {
    world: WorldId,
    sender: SyncSender<T>,
}

impl<T> Pending<T> {
    /// The two ends, for work on behalf of this world's copy.
    pub fn new(world: WorldId) -> (Self, Promise<T>) {
        let (sender, receiver) = mpsc::sync_channel(1);
        (Self(receiver), Promise { world, sender })
    }

    /// The result, if it has come.
    pub fn take(&self) -> Option<T> {
        self.0.try_recv().ok()
    }

    /// Abandons the result. Returns whether the work has ended, in success or in a panic.
    pub fn has_ended(&self) -> bool {
        !matches!(self.0.try_recv(), Err(TryRecvError::Empty))
    }
}

impl<T> Promise<T> {
    /// Hands the result over, and gives the copy a turn in which to find it.
    pub fn keep(self, result: T) -> Effect {
        // If no one wants it any more, this is a better thread to drop it on anyway.
        let _ = self.sender.send(result);
        Effect::Replicator(ReplicatorEvent::Local(self.world, ToReplicator::Wake))
    }
}
