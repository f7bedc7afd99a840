//! The bounds that more than one actor relies on, and those of the metrics. Those that are worth changing are in `Tuning`.

use std::time::Duration;

use reprise_limits::{Overdraft, PoolLimits, Share};

/// The bytes of arguments in a call for which a nearly full queue may still have room.
pub const SMALL_CALL_BYTES: usize = 2 << 10;

/// How many times the directory is asked in one `Tuning::token_lease`.
pub const RENEWALS_PER_LEASE: u32 = 7;

/// As a rule, one share of a pool may hold one part in this many of what is free.
pub const SHARE_DIVISOR: usize = 6;
/// However full a world's room for receipts is, the guests of an address may hold this much of it.
pub(crate) const FEW_ADDRESS_BYTES: u64 = 128 << 10;
/// A node knows where a guest who holds nothing came from for this long, by when what it asked for has run.
pub(crate) const GUEST_MEMORY: std::time::Duration = std::time::Duration::from_secs(60);
pub(crate) const USUAL_COPIES: u64 = 3;
/// The room for all that waits to be sent to clients is one part in this many of a node's memory...
const UNSENT_DIVISOR: u64 = 8;
/// ...within these bounds. A share of the first holds the largest view.
const UNSENT_BYTES: (u64, u64) = (512 << 20, 2 << 30);
/// Those who are not guests may have one part in this many of that, even if guests have taken it all.
const ACCOUNTS_UNSENT_DIVISOR: usize = 8;
/// This much may wait for a connection without being counted in it.
pub const SMALL_UNSENT_BYTES: usize = 64 << 10;
/// The room for what frozen views keep alive is one part in this many of a node's memory...
const FROZEN_DIVISOR: u64 = 8;
/// Of what other actors leave in the pool for frozen views, players may take one part in this many...
pub(crate) const PLAYERS_FROZEN_DIVISOR: usize = 2;
/// ...and administrators all but one in this many.
pub(crate) const FROZEN_LEFT_BY_ADMINISTRATORS_DIVISOR: usize = 4;
/// How long to wait before asking again for what there was no room for.
pub(crate) const NO_ROOM_WAIT: Duration = Duration::from_millis(500);

/// The rows that one query, or one change of view, may read.
pub(crate) const MAX_QUERY_ROWS: usize = 2_000_000;
/// The memory that a change of view may take.
pub(crate) const MAX_QUERY_BYTES: usize = 64 << 20;
/// The same for a player's query.
pub const MAX_PLAYER_QUERY_BYTES: usize = 8 << 20;
/// The same for an administrator.
pub(crate) const MAX_OWNER_QUERY_BYTES: usize = 128 << 20;
/// What the owner's queries may read, since checking a whole world is the owner's job.
pub(crate) const MAX_OWNER_QUERY_ROWS: usize = 1 << 32;
/// The bytes that a query may return on an actor's own thread.
pub(crate) const MAX_INLINE_BYTES: usize = 1 << 20;
/// A world's queries that run on other threads at once. Each pins a frozen view.
pub(crate) const MAX_QUERY_JOBS: usize = 256;
/// How many of them one player may have.
pub(crate) const MAX_READER_JOBS: usize = 4;
/// The guests of an address may have one part in this many of those that are free...
pub(crate) const ADDRESS_JOBS_DIVISOR: usize = 4;
/// ...and may read as fast as this many players.
pub(crate) const READERS_PER_ADDRESS: u64 = 2;
/// How far ahead of their allowance a player may read.
pub(crate) const READER_BURST: Duration = Duration::from_secs(5);
/// The last of that is kept for what they ask...
pub(crate) const READER_RESERVE: Duration = Duration::from_secs(2);
/// ...but for one part in this many of its return, which samples may take.
pub(crate) const RESERVE_SAMPLE_FACTOR: u32 = 2;
/// How often a player who is further ahead may still load a first view. The largest there can be,
/// loaded this often, is the usual allowance.
pub(crate) const FIRST_VIEW_GAP: Duration = Duration::from_secs(5);
/// What a query costs before it reads anything, in rows.
pub const ROWS_PER_QUERY: usize = 20;
/// What it returns counts as a row for each this many bytes.
pub(crate) const BYTES_PER_ROW: usize = 128;
/// How long the watchers of a feed that could not be followed may read nothing.
pub(crate) const OVERRUN_PENALTY: Duration = Duration::from_secs(5);
/// The least time between two reports about the same offender.
pub(crate) const REPORT_GAP: Duration = Duration::from_secs(10);
/// The offenders that a world reports in that time.
pub(crate) const MAX_REPORTED_OFFENDERS: usize = 16;

/// Once may be the machine's fault. Twice at one place is the input's.
pub(crate) const ABORTS_BEFORE_QUARANTINE: usize = 2;

/// How a pool for views or answers is shared. An administrator's one request may be larger than any share.
pub const fn reading_pool(size: usize, share_divisor: usize) -> PoolLimits {
    PoolLimits {
        overdraft: Overdraft::Tokens,
        ..PoolLimits::new(size, Share::PartOfFree(share_divisor))
    }
}

/// The pool for all that waits to be sent to clients, on a machine with so much memory.
pub fn unsent_pool(memory_bytes: u64) -> PoolLimits {
    let (least, most) = UNSENT_BYTES;
    let size = (memory_bytes / UNSENT_DIVISOR).clamp(least, most) as usize;
    PoolLimits {
        reserve: size / ACCOUNTS_UNSENT_DIVISOR,
        ..reading_pool(size, SHARE_DIVISOR)
    }
}

/// The pool for the old rows that reads keep alive, on a machine with so much memory.
pub fn frozen_pool(memory_bytes: u64) -> PoolLimits {
    let size = (memory_bytes / FROZEN_DIVISOR) as usize;
    PoolLimits::new(size, Share::Fixed(size))
}

/// How much of the directory each node audits at each change of it.
pub(crate) const DIRECTORY_AUDIT_BYTES: usize = 128 << 10;
/// One that is too large for that has only this much audited for each view, beside the rows that have changed.
pub(crate) const DIRECTORY_AUDIT_STEP_BYTES: usize = 8 << 10;
pub use reprise_directory::MAX_TEMPLATE_BYTES;

/// A node takes no newcomer for this long after one of its stages was full.
pub(crate) const ENTRANCE_SHUT_TIME: Duration = Duration::from_secs(1);
/// It then takes one a second for each so many players that it has, and no fewer than so many. Those whom it
/// refuses come back at that rate too.
pub(crate) const PLAYERS_PER_NEWCOMER: usize = 50;
pub(crate) const LEAST_NEWCOMERS_PER_S: usize = 5;
/// The rate doubles in this time, so many times, and then has no limit.
pub(crate) const ENTRANCE_DOUBLING_TIME: Duration = Duration::from_secs(2);
pub(crate) const ENTRANCE_DOUBLINGS: u32 = 6;
/// The bounds on how long a newcomer is told to wait.
pub(crate) const SHORTEST_NEWCOMER_WAIT: Duration = Duration::from_secs(1);
pub(crate) const LONGEST_NEWCOMER_WAIT: Duration = Duration::from_secs(30);
/// It is no longer than this and the time for which the node has been full.
pub(crate) const FIRST_NEWCOMER_WAIT: Duration = Duration::from_secs(6);

#[cfg(test)]
mod tests {
    use reprise_limits::{MemoryPool, Principal};
    use reprise_types::Identity;

    use super::*;

    #[test]
    fn guests_who_read_slowly_leave_room_for_an_accounts_large_answer() {
        let (pool, mut held) = (MemoryPool::new(unsent_pool(4 << 30)), Vec::new());
        let take = |principal, bytes| {
            let mut permit = pool.open(principal);
            permit.try_resize(bytes).then_some(permit)
        };
        let account = |number: u128| Principal::from(Identity::account(number << 2));
        let answer = take(account(0), 8 << 20).unwrap();
        for host in 0..=255 {
            let guest = Principal::new(Identity::guest(0), Some([192, 0, 2, host].into()));
            held.extend(std::iter::from_fn(|| take(guest, 64 << 10)));
        }

        assert!(!answer.is_in_the_way());
        assert!(take(account(1), 8 << 20).is_some());

        held.extend((2..5000).filter_map(|it| take(account(it), 64 << 10)));
        assert!(pool.taken() <= (512 + 64) << 20);
    }
}
