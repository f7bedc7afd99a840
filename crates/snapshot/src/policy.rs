//! What a snapshot rewrites so that patches and dead blocks never take much of the disk.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use super::SnapshotOptions;
use super::block::{PackId, raw_bytes, stored_bytes};
use super::limits::*;
use super::manifest::{Manifest, Shard};

/// A shard of the last snapshot.
pub(super) struct OldShard {
    pub(super) shard: Shard,
    /// Whether it is to get a new base instead of a patch.
    pub(super) is_rewritten: bool,
}

/// The urgency at which a shard is due for rewriting.
const DUE: u64 = 1000;

/// Chooses the shards that are most overdue, as many as the budget allows. `indexes` has the shards
/// of each index, and how many entries it has now.
pub(super) fn choose_rewrites(
    mut indexes: Vec<(&mut [OldShard], u64)>,
    last_patch_bytes: u64,
    options: SnapshotOptions,
) {
    let (mut due, mut total) = (Vec::new(), 0);
    for (index, (shards, entries)) in indexes.iter_mut().enumerate() {
        let base_entries: u64 = shards.iter().map(|old| old.shard.base_entries).sum();
        for (place, old) in shards.iter_mut().enumerate() {
            total += stored_bytes(&old.shard.layers[0]);
            old.is_rewritten = old.shard.layers.len() >= MAX_LAYERS;
            let urgency = urgency(&old.shard, *entries < base_entries / 2);
            due.extend((urgency >= DUE).then_some((Reverse(urgency), index, place)));
        }
    }

    let wanted = last_patch_bytes.saturating_mul(REWRITE_MULTIPLE);
    let budget = wanted.clamp(total / LEAST_REWRITE_DIVISOR, total / MOST_REWRITE_DIVISOR);
    // A small world has many tiny shards, and can afford to rewrite them all.
    let mut budget = budget.max(options.shard_bytes as u64 / 2);
    due.sort_unstable();
    for (_, index, place) in due {
        if budget == 0 {
            break;
        }
        // Small neighbours are taken along, or the shards that deletions leave would never merge.
        let is_small = |old: &OldShard| raw_bytes(&old.shard.layers[0]) < options.shard_bytes / 4;
        let shards = &mut indexes[index].0[place..];
        let count = 1 + usize::from(shards.get(1).is_some_and(is_small));
        for old in shards[..count].iter_mut().filter(|old| !old.is_rewritten) {
            old.is_rewritten = true;
            budget = budget.saturating_sub(old.shard.layers.iter().map(stored_bytes).sum());
        }
    }
}

/// Deletions make tiny patches, so in an index that `is_thinned` any patch is reason enough.
fn urgency(shard: &Shard, is_thinned: bool) -> u64 {
    let (base, patches) = (&shard.layers[0], &shard.layers[1..]);
    let patch_bytes: u64 = patches.iter().map(stored_bytes).sum();
    let by_size = DUE * PATCH_DIVISOR * patch_bytes / stored_bytes(base).max(1);
    let by_count = DUE * patches.len() as u64 / MANY_PATCHES;
    let by_deletions = DUE * u64::from(is_thinned && !patches.is_empty());
    by_size.max(by_count).max(by_deletions)
}

/// Chooses the packs whose live blocks should be moved out, the deadest first.
pub(super) fn choose_evacuations(manifest: &Manifest) -> BTreeSet<PackId> {
    let with_dead =
        |(pack, live): (PackId, u64)| (pack, live, manifest.packs[&pack].saturating_sub(live));
    let mut packs: Vec<_> = manifest.live_bytes().into_iter().map(with_dead).collect();
    packs.sort_by_key(|&(_, live, dead)| Reverse(1000 * dead / live.max(1)));

    let allowed = packs.iter().map(|&(_, live, _)| live).sum::<u64>() / DEAD_DIVISOR;
    let mut all_dead: u64 = packs.iter().map(|&(_, _, dead)| dead).sum();
    let chosen = packs.into_iter().take_while(|&(_, _, dead)| {
        let is_needed = all_dead > allowed;
        all_dead -= dead;
        is_needed
    });
    chosen.map(|(pack, _, _)| pack).collect()
}
