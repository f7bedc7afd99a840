//! How a shard divides its time. The server and the simulator both go by this.
//!
//! A *pass* gives a turn to the replicator, the gateways and the small worlds that share a thread. While the node is
//! [batching](crate::host::activity), the shard then rests, so that whatever comes meanwhile shares the next pass.
//! A pass has a cost of its own, and begins with cold caches. So the fuller the node is, the fewer it makes, once it has no
//! idle core to pay for them with.

use std::time::Duration;

use reprise_actor::WaitingWrites;
use reprise_types::Moment;

/// While a node is batching, each shard begins a pass at most this often.
pub const PASS_INTERVAL: Duration = Duration::from_micros(1500);
/// That grows to this with the node's [`Pressure`](reprise_actor::Pressure). A reply waits for half a pass six times.
const LONGEST_PASS_INTERVAL: Duration = Duration::from_micros(4500);
/// The time that the shortest pass gives to its worlds' turns.
const TURNS_PER_PASS: Duration = Duration::from_micros(2500);
/// While a node is batching, the least time that it may give to writes before it looks for calls again.
const WRITES_PER_PASS: Duration = Duration::from_micros(1200);

/// One pass of one shard.
#[derive(Clone, Copy, Default)]
pub struct Pass {
    began_at: Moment,
    is_paced: bool,
    /// How much longer it is than the shortest.
    extension: Duration,
}

impl Pass {
    /// A shard that has a core to itself would save nothing by resting.
    pub fn begin(now: Moment, node: &WaitingWrites, has_core: bool) -> Self {
        Self {
            began_at: now,
            is_paced: node.is_batching() && !has_core,
            extension: Self::extension_on(node) * u32::from(!has_core),
        }
    }

    /// How much longer than the shortest a node's passes are. A part that fills its own core makes pressure too, but
    /// its passes grow by themselves, and a rest would only add to every reply's time.
    pub fn extension_on(node: &WaitingWrites) -> Duration {
        let longest = (LONGEST_PASS_INTERVAL - PASS_INTERVAL) * u32::from(!node.has_idle_cores());
        node.pressure().between(Duration::ZERO, longest)
    }

    /// What an allowance for the shortest pass comes to in this one, which has more to do.
    pub fn scale(self, allowance: Duration) -> Duration {
        allowance + allowance.mul_f64(self.extension.div_duration_f64(PASS_INTERVAL))
    }

    /// For worlds' turns that begin now: when those that are left go to other threads.
    pub fn turns_end_at(self, now: Moment) -> Moment {
        now + self.scale(TURNS_PER_PASS)
    }

    /// For writes to clients that begin now: when those that are left wait for the next pass. More fall due in a
    /// longer pass, so they may take as long as the rest of it has.
    pub fn writes_end_at(self, now: Moment) -> Moment {
        let allowed = now.since(self.began_at).max(self.scale(WRITES_PER_PASS));
        now + allowed * u32::from(self.is_paced)
    }

    /// The earliest that the next begins, if this one leaves nothing undone.
    pub fn next_at(self) -> Moment {
        self.began_at + (PASS_INTERVAL + self.extension) * u32::from(self.is_paced)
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
    fn pressure_lengthens_the_passes_of_a_node_that_batches_and_no_other() {
        let node = WaitingWrites::new(1);
        node.set_pressure(reprise_actor::Pressure::from_percent(100));
        assert_eq!(Pass::begin(START, &node, false).next_at(), START);

        node.set_batching(true);
        let long = Pass::begin(START, &node, false);
        assert_eq!(long.next_at(), START + LONGEST_PASS_INTERVAL);
        assert!(long.turns_end_at(START) > long.next_at());
        assert_eq!(Pass::begin(START, &node, true).next_at(), START);
    }

    #[test]
    fn one_full_part_lengthens_no_pass_while_cores_are_idle() {
        let node = WaitingWrites::new(1);
        node.set_batching(true);
        node.set_pressure(reprise_actor::Pressure::from_percent(100));
        node.set_idle_cores(true);
        let pass = Pass::begin(START, &node, false);
        assert_eq!(pass.next_at(), START + PASS_INTERVAL);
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
