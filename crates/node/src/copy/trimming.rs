//! A log is trimmed a few entries at a time, since freeing them all would be a stall.
//!
//! Each copy books a moment of its own. If all waited for the node's next free one, each would be woken once for
//! every copy ahead of it.

use reprise_types::probe::reached;
use reprise_types::{LogIndex, Moment};

use super::WorldCopy;
use crate::host::context::Context;
use crate::limits::{LEAST_TRIM_PAUSE, TRIM_ENTRIES, TRIM_PAUSE};

#[derive(Default)]
pub(super) struct Trimming {
    /// When it may trim, and how many entries.
    booking: Option<(Moment, u64)>,
    book_again_at: Moment,
}

impl WorldCopy {
    pub(super) fn trim(&mut self, through: LogIndex, context: &mut Context<'_>) {
        let base = self.group.log().base().index;
        let wanted = through.0.saturating_sub(base.0).min(TRIM_ENTRIES);
        if wanted == 0 {
            return self.trimming.booking = None;
        }
        if !context.has_come(self.trimming.book_again_at) {
            return;
        }
        let (at, entries) = *self.trimming.booking.get_or_insert_with(|| {
            let mut common = context.shard.common();
            let at = common.next_trim_at.max(context.clocks.steady);
            let pause = TRIM_PAUSE * wanted as u32 / TRIM_ENTRIES as u32;
            common.next_trim_at = at + pause.max(LEAST_TRIM_PAUSE);
            (at, wanted)
        });
        let through = LogIndex(base.0 + entries.min(wanted));
        if context.has_come(at) && self.group.trim(through, context) {
            reached("node: the log is trimmed");
            self.trimming = Trimming {
                booking: None,
                book_again_at: context.wake_after(TRIM_PAUSE),
            };
        }
    }
}
