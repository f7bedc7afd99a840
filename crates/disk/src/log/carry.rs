//! Chooses which old entries to write again, so that a few of them do not pin many dead segments.

use std::collections::{BTreeMap, VecDeque};

use reprise_types::{LogIndex, WorldId};

use super::contents::Contents;
use super::limits::CARRY_GAIN;

/// Segments die oldest first, so this picks the run of oldest segments that pays best. The new
/// segment and the one before it are left alone: a snapshot may be about to cover them.
pub(super) fn plan(
    sizes: &BTreeMap<u64, u64>,
    contents: &Contents,
) -> VecDeque<(WorldId, LogIndex)> {
    let (mut gain, mut best_gain, mut best) = (0, 0, None);
    for (&segment, &size) in sizes.iter().take(sizes.len().saturating_sub(2)) {
        gain += i128::from(size) - i128::from(CARRY_GAIN * contents.live_bytes(segment));
        if gain > best_gain {
            (best_gain, best) = (gain, Some(segment));
        }
    }
    best.map_or_else(VecDeque::new, |last| contents.held_up_to(last).collect())
}
