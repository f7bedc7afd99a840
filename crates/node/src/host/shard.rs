//! What copies change as they like. The replicator has one [`ShardState`], and each of its workers a fork of it.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;
use reprise_actor::Process;
use reprise_types::input::{Action, Input, Keyed, Origin};
use reprise_types::{BootId, Identity, Moment, NodeId, WorldId};

use crate::host::activity::Activity;
use crate::host::check_turns::CheckTurns;
use crate::host::clock::WorldClock;
use crate::host::copy_queue::CopyQueue;
use crate::host::directory_batches::DirectoryBatches;
use crate::host::replay_share::ReplayShare;
use crate::host::writes::Writes;
use crate::peers::message::Message;

pub(crate) struct ShardState {
    pub writes: Writes,
    pub activity: Activity,
    pub random: ChaCha12Rng,
    /// From one copy to another, which has it before the next turn.
    pub(super) local_messages: Vec<(WorldId, Message)>,
    common: Arc<Mutex<Common>>,
}

/// How the node paces its copies' upkeep. Workers take their places in it in any order, so no promise may rest on one.
pub(crate) struct Common {
    pub rebuilds: CopyQueue,
    pub starts: CopyQueue,
    pub replay_share: ReplayShare,
    pub directory_batches: DirectoryBatches,
    /// The first moment that no copy has booked to trim its log.
    pub next_trim_at: Moment,
    /// When the next sleeping copy may wake for its upkeep.
    pub next_wake_at: Moment,
    pub check_turns: CheckTurns,
    /// The copies that sleep, by the size of their rows. Some may have woken or gone since.
    pub sleepers: BTreeSet<(u64, WorldId)>,
}

/// What every part of one copy can reach. It lasts until the world is deleted, though the copy is made again.
#[derive(Default)]
pub(crate) struct WorldState {
    /// A snapshot does not say what its module's constants will take, so a waking copy reserves at least this.
    pub slept_bytes: u64,
    pub clock: WorldClock,
    /// Held by each of the world's jobs while it works, so that they can be counted.
    pub(super) jobs: Option<Arc<()>>,
}

impl ShardState {
    pub(crate) fn new(random: ChaCha12Rng, now: Moment) -> Self {
        let common = Common {
            replay_share: ReplayShare::default(),
            rebuilds: CopyQueue::default(),
            starts: CopyQueue::default(),
            directory_batches: DirectoryBatches::default(),
            next_trim_at: now,
            next_wake_at: now,
            check_turns: CheckTurns::new(now),
            sleepers: BTreeSet::new(),
        };
        Self::with(Arc::new(Mutex::new(common)), random)
    }

    fn with(common: Arc<Mutex<Common>>, random: ChaCha12Rng) -> Self {
        Self {
            writes: Writes::default(),
            activity: Activity::default(),
            random,
            local_messages: Vec::new(),
            common,
        }
    }

    /// A worker's. It must [`follow`](Self::follow) this before each use, and be [`join`](Self::join)ed after it.
    pub(crate) fn fork(&mut self) -> Self {
        Self::with(self.common.clone(), ChaCha12Rng::from_rng(&mut self.random))
    }

    pub(crate) fn follow(&mut self, original: &Self) {
        self.writes.follow(&original.writes);
        self.activity.follow(&original.activity);
    }

    pub(crate) fn join(&mut self, fork: &mut Self) {
        self.writes.join(&mut fork.writes);
        self.activity.join(&fork.activity);
        self.local_messages.append(&mut fork.local_messages);
    }

    /// It borrows the whole of this, so that no one can lock it twice.
    pub(crate) fn common(&mut self) -> MutexGuard<'_, Common> {
        // A worker's panic ends the process.
        self.common.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn review_activity(&mut self, process: &Process, now: Moment) {
        self.activity
            .review(process.config.tuning.batching_worlds, now);
        let node = &process.waiting_writes;
        if node.is_batching() != self.activity.is_batching() {
            node.set_batching(self.activity.is_batching());
        }
    }

    pub(crate) fn take_local_message(&mut self) -> Option<(WorldId, Message)> {
        self.local_messages.pop()
    }

    pub(crate) fn has_local_messages(&self) -> bool {
        !self.local_messages.is_empty()
    }
}

/// An input that a node makes by itself, with the owner's rights.
pub(crate) fn own_input(node: NodeId, action: Action, random: &mut ChaCha12Rng) -> Input {
    // No process has this boot, so no one is sent the answer.
    let origin = Origin {
        node,
        boot: BootId(0),
        ticket: 0,
    };
    Input::Keyed(Box::new(Keyed {
        origin,
        caller: Identity::OWNER,
        key: random.random(),
        action,
    }))
}
