//! The path of an input through one copy of a world: from `intake`, through the `scheduler` and the
//! node's shared `writes`, to `delivery` to the executor.
//!
//! The other files log the inputs that a world needs on its own behalf, such as its time and its timers.

pub(crate) mod apply_lag;
pub(crate) mod beginning;
pub(crate) mod cap;
pub(crate) mod catch_up;
pub(crate) mod company;
pub(crate) mod deferred_inputs;
pub(crate) mod delivery;
pub(crate) mod in_flight_inputs;
pub(crate) mod intake;
mod issued_tokens;
mod pace;
mod prompt_rounds;
pub(crate) mod reads;
pub(crate) mod receipt_limit;
pub(crate) mod revisions;
pub(crate) mod scheduler;
pub(crate) mod scheduling;
pub(crate) mod standby;
pub(crate) mod system_inputs;
pub(crate) mod ticks;
pub(crate) mod time;
pub(crate) mod upgrades;
mod verdicts;
