//! Stopping worlds from growing once a node that holds them is nearly full, whatever their quotas add up to.
//!
//! Each node says in its pings how much room it has left. Copies must fail the same calls, so the primary
//! logs a *cap*, and lifts it when there is room again. The largest worlds are capped first. An upgrade can
//! grow a small world faster than that, so each of its steps says how much room there is.
//!
//! No cap can refuse a write that only makes a row visible, though that adds to the indexes of visible rows. So
//! a node reserves memory for those indexes as if no row were hidden.

use reprise_actor::Progress;
use reprise_directory::{self as directory, Duty};
use reprise_types::input::Input;
use reprise_types::limits::LEAST_CAP_BYTES;
use reprise_types::probe::planted;
use reprise_types::{Features, Moment, WorldId};

use crate::host::context::Context;
use crate::limits::{
    CAP_AHEAD_FREE_BYTES, CAP_AHEAD_INTERVAL, COPY_BYTES, WORLD_BYTES_PER_FREE_BYTE,
};
use crate::peers::reports::Memory;

/// Decides the cap, on a world's primary.
#[derive(Default)]
pub(crate) struct Capper {
    look_at: Moment,
    /// While the world is capped, the most that has been reserved for its indexes of visible rows.
    highest_reserve: Option<u64>,
    ahead: Option<CapAhead>,
}

/// A cap that a world with indexes of visible rows is given before it needs one.
#[derive(Clone, Copy)]
struct CapAhead {
    bytes: u64,
    /// When it was worked out, and how large the world was then.
    made_at: Moment,
    world_bytes: u64,
}

impl Capper {
    /// The input that changes the world's cap, if it should change.
    pub(crate) fn review(
        &mut self,
        progress: &Progress,
        context: &mut Context<'_>,
    ) -> Option<Input> {
        if context.world == WorldId::DIRECTORY
            || !Features::at(progress.revision).full_nodes_cap_growth
        {
            return None;
        }
        let mut cap = progress.cap_bytes;
        if context.now() >= self.look_at {
            self.look_at = context.now() + context.tuning().peer_retry;
            if self.is_far_from_a_cap(progress, context) {
                return None;
            }
            let free = free_but_for_drafts(progress, context);
            let (bytes, reserve) = (progress.bytes, progress.partial_index_reserve.unwrap_or(0));
            if let Some(free) = free {
                let free_if_reserving = progress.partial_index_reserve.map(|_| free);
                let ahead = self.cap_ahead(bytes, free_if_reserving, context.now());
                let beside = reserve + progress.unweighed_bytes;
                cap = self
                    .make_way_for(reserve, cap_for(bytes, beside, free, cap))
                    .or(ahead);
            }
        }
        if planted("keep-a-cap") {
            cap = cap.or(progress.cap_bytes);
        }
        // An idle world has no turns, and its next call must not fail for want of one.
        if cap.is_some() {
            context.wake_after(context.tuning().input_retry);
        }
        (cap != progress.cap_bytes).then_some(Input::Cap(cap))
    }

    /// Whether it has none, and would need none even on the fullest node within reach. To ask which of those hold the
    /// world takes several searches of the directory.
    fn is_far_from_a_cap(&self, progress: &Progress, context: &Context<'_>) -> bool {
        let (host, beside) = (&context.host, progress.unweighed_bytes);
        let memories = host.peers.memories().map(|it| it.1);
        let least = memories.chain(host.fullness.memory).map(|it| it.free_bytes);
        progress
            .cap_bytes
            .or(progress.partial_index_reserve)
            .is_none()
            && (self.highest_reserve.is_none() && self.ahead.is_none())
            && (least.min()).is_some_and(|it| cap_for(progress.bytes, beside, it, None).is_none())
    }

    /// A cap follows the writes that call for it by a moment, and rows that get in meanwhile can be made visible
    /// at any later time. So when little is left, such a world is capped ahead of need. It may grow by half of
    /// what is left, and the other half is for the reserve, which grows no faster than the world does.
    fn cap_ahead(&mut self, bytes: u64, free_bytes: Option<u64>, now: Moment) -> Option<u64> {
        let earlier = self.ahead.take();
        let free_bytes = free_bytes.filter(|&it| it < CAP_AHEAD_FREE_BYTES)?;
        let kept = earlier.filter(|it| now < it.made_at + CAP_AHEAD_INTERVAL);
        let ahead = kept.unwrap_or_else(|| {
            // What the nodes say is a little old, so it is added to a size that is older still.
            let counted = earlier.map_or(bytes, |it| it.world_bytes.min(bytes));
            // Whole steps keep the small changes of other worlds out of this one's log.
            let steps = (counted + free_bytes / 2).div_ceil(LEAST_CAP_BYTES);
            CapAhead {
                bytes: steps.max(1) * LEAST_CAP_BYTES,
                made_at: now,
                world_bytes: bytes,
            }
        });
        Some(self.ahead.insert(ahead).bytes)
    }

    /// A capped world may still trade some rows for others that need more of the reserve, which the cap does
    /// not count. So the cap falls by as much as the reserve grows.
    fn make_way_for(&mut self, reserve: u64, cap: Option<u64>) -> Option<u64> {
        let before = self.highest_reserve.take().unwrap_or(reserve);
        let lowered = cap?.saturating_sub(reserve.saturating_sub(before));
        self.highest_reserve = Some(before.max(reserve));
        Some(lowered.max(LEAST_CAP_BYTES))
    }
}

/// If the world is capped, what each voter must have left for it to be loaded and have its cap lifted.
pub(crate) fn free_bytes_to_lift(progress: &Progress) -> Option<u64> {
    let reserve = progress.partial_index_reserve;
    let bytes = progress.bytes + progress.unweighed_bytes + reserve.unwrap_or(0);
    let spare =
        (bytes / WORLD_BYTES_PER_FREE_BYTE).max(reserve.map_or(0, |_| CAP_AHEAD_FREE_BYTES));
    progress.cap_bytes.map(|_| COPY_BYTES + bytes + spare)
}

/// What an upgrade's drafts and indexes of visible rows may come to. Even on a full node, a small one can be made.
pub(crate) fn room_for_upgrade(progress: &Progress, context: &Context<'_>) -> Option<u64> {
    let free = free_but_for_drafts(progress, context)?;
    (Features::at(progress.revision).bounded_conversion).then_some(free.max(LEAST_CAP_BYTES))
}

/// A world's own drafts go when its upgrade ends, either way. A node with nothing left does not say how far
/// over it is.
fn free_but_for_drafts(progress: &Progress, context: &Context<'_>) -> Option<u64> {
    least_of_voters(context, |it| match it.free_bytes {
        0 => 0,
        free => free.saturating_add(progress.draft_bytes + progress.draft_partial_index_reserve),
    })
}

pub(crate) fn least_of_voters(context: &Context<'_>, bytes: impl Fn(Memory) -> u64) -> Option<u64> {
    let memory = |node| match node == context.config().node {
        true => context.host.fullness.memory,
        false => context.host.peers.memory(node),
    };
    // Nothing waits for a node that never votes, and no world needs it.
    let may_vote = |&node: &_| {
        directory::node(context.host.directory.tables(), node)
            .is_none_or(|it| it.duty == Duty::Votes)
    };
    let holders = context.holders().into_iter().filter(may_vote);
    // One whose disk is already full logs nothing, so a cap would spare it nothing.
    let holders =
        holders.filter(|&it| !context.host.is_disk_full(it) || planted("cap-for-a-full-disk"));
    holders.filter_map(memory).map(bytes).min()
}

/// A cap never rises, since timers may go beyond it. It follows a world down, since others take what is freed.
/// `beside` is what else the world has or may take, which the cap does not count.
fn cap_for(bytes: u64, beside: u64, free_bytes: u64, cap: Option<u64>) -> Option<u64> {
    let is_near = |cap: &u64| bytes >= cap - cap / WORLD_BYTES_PER_FREE_BYTE;
    ((bytes + beside) / WORLD_BYTES_PER_FREE_BYTE >= free_bytes)
        .then(|| cap.filter(is_near).unwrap_or(bytes).max(LEAST_CAP_BYTES))
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1 << 30;

    #[test]
    fn a_large_world_is_capped_before_a_small_one_and_no_longer_than_it_must_be() {
        assert_eq!(cap_for(20 * GB, 0, 4 * GB, None), None);
        assert_eq!(cap_for(20 * GB, 0, GB, None), Some(20 * GB));
        assert_eq!(cap_for(GB, 0, GB, None), None);
        assert_eq!(cap_for(0, 0, 0, None), Some(LEAST_CAP_BYTES));

        let cap = Some(20 * GB);
        assert_eq!(cap_for(21 * GB, 0, 0, cap), cap);
        assert_eq!(cap_for(10 * GB, 0, 0, cap), Some(10 * GB));
        assert_eq!(cap_for(20 * GB, 0, 4 * GB, cap), None);
    }

    #[test]
    fn only_a_world_that_the_fullest_node_could_cap_is_looked_at_closely() {
        crate::fixture::with_context(|context| {
            context.host.for_test().fullness.memory = Some(Memory {
                free_bytes: GB,
                spare_bytes: 0,
            });
            let is_far = |bytes, cap_bytes| {
                let progress = Progress {
                    bytes,
                    cap_bytes,
                    ..Progress::default()
                };
                Capper::default().is_far_from_a_cap(&progress, context)
            };

            assert!(is_far(GB, None));
            assert!(!is_far(20 * GB, None) && !is_far(GB, Some(GB)));
        });
    }

    #[test]
    fn a_cap_ahead_of_need_leaves_half_for_the_reserve_and_never_counts_free_memory_twice() {
        const MB: u64 = 1 << 20;
        let mut capper = Capper::default();
        let mut ahead = |bytes, free, after| {
            capper.cap_ahead(bytes, free, Moment(0) + CAP_AHEAD_INTERVAL / 2 * after)
        };

        assert_eq!(ahead(0, None, 0), None);
        assert_eq!(ahead(0, Some(GB), 0), None);
        assert_eq!(ahead(0, Some(100 * MB), 0), Some(50 * MB));
        // The nodes have yet to say that these rows have come.
        assert_eq!(ahead(20 * MB, Some(100 * MB), 1), Some(50 * MB));
        assert_eq!(ahead(40 * MB, Some(100 * MB), 2), Some(50 * MB));
        // They turn out to have needed no reserve.
        assert_eq!(ahead(40 * MB, Some(60 * MB), 4), Some(70 * MB));
        assert_eq!(ahead(40 * MB, Some(GB), 5), None);
    }

    #[test]
    fn the_reserve_for_visible_rows_brings_a_cap_sooner_and_lowers_it_as_it_grows() {
        assert_eq!(cap_for(10 * GB, 8 * GB, GB, None), Some(10 * GB));

        let mut capper = Capper::default();
        assert_eq!(capper.make_way_for(2 * GB, Some(9 * GB)), Some(9 * GB));
        assert_eq!(capper.make_way_for(3 * GB, Some(9 * GB)), Some(8 * GB));
        assert_eq!(capper.make_way_for(GB, Some(8 * GB)), Some(8 * GB));
        assert_eq!(capper.make_way_for(3 * GB, Some(8 * GB)), Some(8 * GB));
        assert_eq!(capper.make_way_for(3 * GB, None), None);
        assert_eq!(capper.make_way_for(5 * GB, Some(9 * GB)), Some(9 * GB));
    }
}
