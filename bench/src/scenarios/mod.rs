//! The scenarios, each a function from options and a seed to a report. `bench/README.md` defines
//! them.

pub(crate) mod busy_world;
mod caller;
pub(crate) mod capacity;
pub(crate) mod crossing;
pub(crate) mod crowd;
pub(crate) mod failover;
pub(crate) mod far_players;
pub(crate) mod fleet;
pub(crate) mod full_network;
pub(crate) mod hostile;
pub(crate) mod large_module;
pub(crate) mod large_world;
mod other_clients;
pub(crate) mod overload;
pub(crate) mod queries;
pub(crate) mod runaway;
pub(crate) mod rush;
mod search;
pub(crate) mod shapes;
pub(crate) mod thinkers;
pub(crate) mod timers;
pub(crate) mod transfer;
