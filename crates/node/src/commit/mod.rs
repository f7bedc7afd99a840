//! The path of an input through one copy of a world: from `intake`, through the `scheduler` and the
//! node's shared `writes`, to `delivery` to the executor.
//!
//! The other files log the inputs that a world needs on its own behalf, such as its time and its timers.

pub(crate) mod beginning;
pub(crate) mod chores;
pub(crate) mod delivery;
pub(crate) mod held;
pub(crate) mod intake;
pub(crate) mod loan;
pub(crate) mod pace;
pub(crate) mod reads;
pub(crate) mod revisions;
pub(crate) mod scheduler;
pub(crate) mod scheduling;
pub(crate) mod ticks;
pub(crate) mod time;
pub(crate) mod under_way;
pub(crate) mod upgrades;
pub(crate) mod writes;
