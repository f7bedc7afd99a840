//! What runs the actors: threads, clocks, sockets, and the queues between them.

pub(crate) mod clock;
pub(crate) mod code_cache;
pub(crate) mod compiler;
pub(crate) mod cores;
pub(crate) mod executors;
mod helper_demand;
pub(crate) mod helpers;
pub(crate) mod jobs;
pub(crate) mod last_words;
pub(crate) mod load;
mod log_pacing;
pub(crate) mod mailbox;
pub(crate) mod pool;
pub(crate) mod reactor;
pub(crate) mod router;
pub(crate) mod shards;
pub(crate) mod socket;
pub(crate) mod stopwatch;
pub(crate) mod supervisor;
pub(crate) mod threads;
pub(crate) mod tls;
pub(crate) mod views;
mod waits;
