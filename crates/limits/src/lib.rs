//! The mechanisms by which a node shares itself out: who pays, how much they may hold, how fast they may
//! ask, and when to ask again.
//!
//! Each knows nothing of what it limits, and is given the time. The sizes and rates are with their users.

mod pool;
mod principal;
mod rate;
mod retry;
mod standing_lag;

pub use pool::{Leaving, MemoryPool, Overdraft, PoolLimits, PoolPermit, Share};
pub use principal::{Class, Principal, ShareId};
pub use rate::{Meter, RateLimiter};
pub use retry::{Alarm, MAX_RETRY_WAIT, Retry};
pub use standing_lag::StandingLag;
