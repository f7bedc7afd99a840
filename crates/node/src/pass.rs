//! How a shard divides its time. The server and the simulator both go by this.
//!
//! A *pass* gives a turn to the replicator, the gateways and the small worlds that share a thread. While the node is
//! [batching](crate::host::activity), the shard then rests, so that whatever comes meanwhile shares the next pass.

use std::time::Duration;

use reprise_actor::WaitingWrites;
use reprise_types::Moment;

/// While a node is batching, each shard begins a pass at most this often.
pub const PASS_INTERVAL: Duration = Duration::from_micros(1500);
/// The time that a pass gives to its worlds' turns.
const TURNS_PER_PASS: Duration = Duration::from_micros(2500);
/// While a node is batching, the least time that a pass may give to writes before it looks for calls again.
const WRITES_PER_PASS: Duration = Duration::from_micros(1200);

/// One pass of one shard.
#[derive(Clone, Copy, Default)]
pub struct Pass {
    began_at: Moment,
    is_paced: bool,
}

impl Pass {
    /// A shard that has a core to itself would save nothing by resting.
    pub fn begin(now: Moment, node: &WaitingWrites, has_core: bool) -> Self {
        Self {
            began_at: now,
            is_paced: node.is_batching() && !has_core,
        }
    }

    /// For worlds' turns that begin now: when those that are left go to other threads.
    pub fn turns_end_at(self, now: Moment) -> Moment {
        now + TURNS_PER_PASS
    }

    /// For writes to clients that begin now: when those that are left wait for the next pass. More fall due in a
    /// longer pass, so they may take as long as the rest of it has.
    pub fn writes_end_at(self, now: Moment) -> Moment {
        let allowed = now.since(self.began_at).max(WRITES_PER_PASS);
        now + allowed * u32::from(self.is_paced)
    }

    /// The earliest that the next begins, if this one leaves nothing undone.
    pub fn next_at(self) -> Moment {
        self.began_at + PASS_INTERVAL * u32::from(self.is_paced)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Moment = Moment(0);

    fn pass(is_batching: bool, has_core: bool) -> Pass {
        let node = WaitingWrites::new(1);
        node.set_batching(is_batching);
        Pass::begin(START, &node, has_core)
    }

    #[test]
    fn a_shard_rests_only_while_its_node_batches_and_it_has_no_core() {
        assert!(pass(true, false).next_at() > START);
        assert_eq!(pass(true, true).next_at(), START);
        assert_eq!(pass(false, false).next_at(), START);
    }

    #[test]
    fn writes_have_half_of_a_full_shard() {
        let rest = PASS_INTERVAL * 4;
        assert_eq!(
            pass(true, false).writes_end_at(START + rest),
            START + rest * 2
        );
    }
}
