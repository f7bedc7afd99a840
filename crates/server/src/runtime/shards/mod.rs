//! Runs the replicator and the gateways on as few threads as their load allows.
//!
//! Each of those actors, with its sockets, is a [`Part`]. A *shard* is a thread that runs some parts, and
//! the turns of the small worlds whose players they serve. So a small world's action need cross no thread.
//! A node begins with one shard. A shard that fills up splits, and two that have little to do merge.
//!
//! No price can bound a turn's real time. So a shard is set down while its thread runs one, and if the turn
//! overruns, another thread picks the shard up and goes on.

mod packing;
mod shard;
#[cfg(test)]
mod tests;
mod watchdog;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use reprise_node::WaitingWrites;
use reprise_types::Moment;

use self::shard::{Member, Shard};
use self::watchdog::Watchdog;
use crate::limits::{EXECUTOR_SLICE, SPARE_SHARD_THREADS, STACK_BYTES};
use crate::runtime::clock;
use crate::runtime::cores::Cores;
use crate::runtime::mailbox::Inbox;
use crate::runtime::pool::{Pool, Task};
use crate::runtime::reactor::Handle;

/// An actor with its sockets, which any thread may run.
pub(crate) trait Part: Send {
    /// How to wait for it together with other parts.
    fn handle(&self) -> io::Result<Handle>;

    /// Learns which of its sockets are ready. If it has nothing to do, it waits for that until the deadline.
    fn wait(&mut self, deadline: Option<Moment>) -> io::Result<()>;

    /// Reads those sockets and its mail, runs the actor, and carries out the effects.
    fn run(&mut self) -> Result<()>;

    /// When it must run again, if nothing happens before then.
    fn deadline(&self) -> Option<Moment>;
}

/// One turn of a small world's executor or view actor.
pub(crate) struct Turn {
    pub(crate) task: Task,
    /// Where it goes if its shard has no time for it, or if it wants more than a slice of time.
    pub(crate) pool: Pool,
}

impl Turn {
    pub(crate) fn send_to_pool(self) {
        self.pool.push(self.task);
    }

    /// Takes turns on this thread for one slice of time, and any more on its pool. A brief turn often leaves a little
    /// to do, such as a view actor's answer to a ping, which is not worth waking a thread for.
    fn take_slice(mut self) {
        let ends_at = clock::steady() + EXECUTOR_SLICE;
        while (self.task)() {
            if clock::steady() >= ends_at {
                return self.send_to_pool();
            }
        }
    }

    pub(crate) fn take_slice_on(self, pool: &Pool) {
        let mut turn = Some(self);
        pool.submit(move || {
            turn.take().into_iter().for_each(Self::take_slice);
            false
        });
    }
}

/// What a node's shards share.
pub(crate) struct Shards {
    /// A shard's thread is named after the replicator if it has that part, and otherwise after the gateways.
    replicator_threads: Pool,
    gateway_threads: Pool,
    /// Each shard, by the number of its first part.
    listed: Mutex<BTreeMap<usize, Listing>>,
    watchdog: Arc<Watchdog>,
    cores: Cores,
    /// How many the process may run on.
    core_count: usize,
    /// It says whether the node is batching.
    node: Arc<WaitingWrites>,
    on_failure: Box<dyn Fn(anyhow::Error) + Send + Sync>,
}

/// What one shard knows of another.
struct Listing {
    /// The share of a core that it takes, with its arrivals.
    load: f64,
    /// For each of its parts, the share of the time that it is awake, which includes its waits for a core.
    awake: Vec<f64>,
    /// The parts that other shards have handed to it.
    arrivals: Vec<Member>,
    inbox: Arc<dyn Inbox>,
}

impl Shards {
    /// Whether small worlds that left a shard would find a core. If not, they would take the same cores as before, and
    /// wake a thread for each turn.
    fn has_core_to_spare(&self) -> bool {
        !self.node.is_batching() || self.node.has_idle_cores()
    }

    /// Runs the parts, of which the replicator is the first, until one fails or panics.
    pub(crate) fn start(
        parts: Vec<Box<dyn Part>>,
        node: Arc<WaitingWrites>,
        cores: Cores,
        on_failure: impl Fn(anyhow::Error) + Send + Sync + 'static,
    ) -> io::Result<Arc<Self>> {
        let threads =
            |name, parts| Pool::with_stand_ins(name, parts + SPARE_SHARD_THREADS, STACK_BYTES);
        let shards = Arc::new(Self {
            replicator_threads: threads("replicator", 1)?,
            gateway_threads: threads("gateway", parts.len() - 1)?,
            listed: Mutex::default(),
            watchdog: Watchdog::start()?,
            cores,
            core_count: std::thread::available_parallelism().map_or(1, usize::from),
            node,
            on_failure: Box::new(on_failure),
        });
        let members = (parts.into_iter().enumerate()).map(|(number, it)| Member::new(number, it));
        Shard::new(shards.clone(), members.collect::<io::Result<_>>()?).start();
        Ok(shards)
    }
}
