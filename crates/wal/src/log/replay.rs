//! Applies the frames that recovery found, across any gaps between them.
//!
//! From a gap until a frame recaps it, the state of any world may be wrong. The recap puts that right.
//! Entries that were read stay good, unless the recap shows that the gap may have replaced some.

use std::collections::BTreeSet;

use reprise_types::{WorldId, wire};

use super::contents::Contents;
use super::format::{EVERYTHING, Frame, Item, Link, Place};
use super::scan::Scanned;

#[derive(Default)]
pub(super) struct Replay {
    /// The worlds that it takes, if not all.
    share: Option<Share>,
    pub(super) contents: Contents,
    last: Option<Link>,
    /// The first frame of the earliest gap that has not been recapped.
    gap: Option<u64>,
}

/// The worlds whose ids leave `number` when divided by `of`.
#[derive(Clone, Copy)]
struct Share {
    number: u64,
    of: u64,
}

impl Replay {
    pub(super) fn of_share(number: u64, of: u64) -> Self {
        Self {
            share: Some(Share { number, of }),
            ..Self::default()
        }
    }

    /// `None` if the segment passes its checksums and makes no sense.
    pub(super) fn segment(&mut self, segment: &Scanned) -> Option<()> {
        for frame in &segment.frames {
            if let Some(last) = self.last.filter(|&last| last != frame.header.previous) {
                self.gap.get_or_insert(last.sequence.saturating_add(1));
            }
            self.frame(frame, segment)?;
            self.gap.take_if(|gap| frame.recaps_from <= *gap);
            self.last = Some(frame.link);
        }
        Some(())
    }

    /// A recap of everything must leave no world out, or the frame would mean something else once the
    /// segments before it were gone. But a gap may have forgotten some that were deleted.
    fn frame(&mut self, frame: &Frame, segment: &Scanned) -> Option<()> {
        let place = Place {
            segment: segment.number,
            sequence: frame.link.sequence,
        };
        let mut left_out: BTreeSet<_> = match frame.recaps_from {
            EVERYTHING => self.contents.worlds().collect(),
            _ => BTreeSet::new(),
        };
        let mut items = &segment.bytes[frame.items.clone()];
        while !items.is_empty() {
            let item = wire::take(&mut items).ok()?;
            if let Item::Summary(world, summary) = &item {
                left_out.remove(world);
                if self.gap.is_some_and(|gap| summary.rewritten >= gap) {
                    self.contents.forget_entries(*world);
                }
            }
            // It follows the summaries, and comes before any record that could begin such a world again.
            if let Item::Life(_) = item {
                (left_out.iter()).for_each(|&world| self.contents.forget(world));
            }
            let is_ours = |world: WorldId| self.share.is_none_or(|it| world.0 % it.of == it.number);
            self.contents.apply_if(is_ours, item, place);
        }
        let is_forgotten = |&world: &_| self.gap.is_some() && self.contents.is_deleted(world);
        left_out.iter().all(is_forgotten).then_some(())
    }
}
