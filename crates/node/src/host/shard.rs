//! The state that belongs to one shard: to one replicator and its copies, and to no other part of the node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::Rng;
use rand_chacha::ChaCha12Rng;
use reprise_actor::Process;
use reprise_types::input::{Action, Input, Keyed, Origin};
use reprise_types::{BootId, Identity, Moment, NodeId, WorldId};

use crate::host::activity::Activity;
use crate::host::check_turns::CheckTurns;
use crate::host::clock::WorldClock;
use crate::host::directory_batches::DirectoryBatches;
use crate::host::directory_news::NewsQueue;
use crate::host::rebuild_queue::RebuildQueue;
use crate::host::replay_share::ReplayShare;
use crate::host::writes::Writes;
use crate::peers::message::Message;

pub(crate) struct ShardState {
    pub writes: Writes,
    pub activity: Activity,
    pub news: NewsQueue,
    pub rebuilds: RebuildQueue,
    pub replay_share: ReplayShare,
    pub directory_batches: DirectoryBatches,
    pub random: ChaCha12Rng,
    /// The first moment that no copy has booked to trim its log.
    pub next_trim_at: Moment,
    /// When the next sleeping copy may wake for its upkeep.
    pub next_wake_at: Moment,
    pub check_turns: CheckTurns,
    pub world_clocks: BTreeMap<WorldId, WorldClock>,
    /// The copies that sleep, by the size of their rows. Some may have woken or gone since.
    pub sleepers: BTreeSet<(u64, WorldId)>,
    /// From one copy to another, which has it before the next turn.
    pub(super) local_messages: Vec<(WorldId, Message)>,
    /// Held by each of a world's jobs while it works, so that they can be counted.
    pub(super) jobs: BTreeMap<WorldId, Arc<()>>,
}

impl ShardState {
    pub(crate) fn new(random: ChaCha12Rng, now: Moment) -> Self {
        Self {
            writes: Writes::default(),
            activity: Activity::default(),
            news: NewsQueue::default(),
            replay_share: ReplayShare::default(),
            rebuilds: RebuildQueue::default(),
            directory_batches: DirectoryBatches::default(),
            random,
            next_trim_at: now,
            next_wake_at: now,
            check_turns: CheckTurns::new(now),
            world_clocks: BTreeMap::new(),
            sleepers: BTreeSet::new(),
            local_messages: Vec::new(),
            jobs: BTreeMap::new(),
        }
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

    /// Drops what is kept here for a world whose copy has gone.
    pub(crate) fn forget(&mut self, world: WorldId) {
        self.jobs.remove(&world);
        self.rebuilds.remove(world);
        self.world_clocks.remove(&world);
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
