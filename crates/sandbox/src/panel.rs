//! What a rewritten module keeps count of, in a second memory that none of its own code can name.
//!
//! ```text
//! floor: i64 | fuel: i64 | stack: i32 | growth: i32 | joins: i32 | frame: i32 | spare | a byte for each card of the module's own memory
//! ```
//!
//! Globals would do as well for the module, but the host reads and writes the fuel around every
//! import, and the runtime checks a global's type each time.

use std::ops::Range;

use crate::limits::CARD_SHIFT;

/// The module stops once its fuel is below this. It is zero until the call is [interrupted](crate::Interrupt).
pub(crate) const FLOOR: usize = 0;
/// Where a [`Panel`] begins. It leaves the floor out, since another thread may write that.
pub(crate) const OWN: usize = 8;
/// The units of work that are left. It is negative once the budget has run out.
pub(crate) const FUEL: usize = 8;
/// The bytes of stack that are left. It is negative once calls have nested too deeply.
pub(crate) const STACK: usize = 16;
/// What came of the call's last `memory.grow`, or 0.
pub(crate) const GROWTH: usize = 20;
/// All ones if a frame's weight includes its joins, as it does from revision 5, and otherwise 0.
pub(crate) const JOINS: usize = 24;
/// One more than the index in its line table of the module's last noted frame, or 0.
pub(crate) const FRAME: usize = 28;
/// The card map, in which 1 says that a card was written.
pub(crate) const CARDS: usize = 64;

/// In [`GROWTH`]: the module asked for more than it may have.
pub(crate) const GROWTH_OVER_LIMIT: i32 = 1;
/// In [`GROWTH`]: the module was within its rights, but this machine had no memory to give.
pub(crate) const GROWTH_FAILED: i32 = 2;
/// In [`GROWTH`]: it was done, so the memory may be elsewhere now.
pub(crate) const GROWTH_DONE: i32 = 3;

/// The frame that a value of [`FRAME`] stands for.
pub(crate) fn frame_in(value: i32) -> Option<u32> {
    (value as u32).checked_sub(1)
}

/// The host's view of that memory.
pub(crate) struct Panel<'a>(pub(crate) &'a mut [u8]);

/// The counts, as a stopped call left them.
pub(crate) struct Gauges {
    pub(crate) fuel: i64,
    pub(crate) stack: i32,
    pub(crate) growth: i32,
}

impl<'a> Panel<'a> {
    /// Readies the counts for a call.
    #[inline]
    pub(crate) fn start(&mut self, fuel: i64, stack_bytes: u32, counts_joins: bool) {
        self.set_fuel(fuel);
        *self.at(STACK) = stack_bytes.to_le_bytes();
        *self.at(JOINS) = (-i32::from(counts_joins)).to_le_bytes();
        *self.at(GROWTH) = 0_i32.to_le_bytes();
        *self.at(FRAME) = 0_i32.to_le_bytes();
    }

    pub(crate) fn frame(&mut self) -> Option<u32> {
        frame_in(i32::from_le_bytes(*self.at(FRAME)))
    }

    #[inline]
    pub(crate) fn fuel(&mut self) -> i64 {
        i64::from_le_bytes(*self.at(FUEL))
    }

    #[inline]
    pub(crate) fn set_fuel(&mut self, fuel: i64) {
        *self.at(FUEL) = fuel.to_le_bytes();
    }

    #[inline]
    pub(crate) fn has_tried_to_grow(&mut self) -> bool {
        *self.at(GROWTH) != [0; 4]
    }

    #[inline]
    pub(crate) fn gauges(&mut self) -> Gauges {
        Gauges {
            fuel: self.fuel(),
            stack: i32::from_le_bytes(*self.at(STACK)),
            growth: i32::from_le_bytes(*self.at(GROWTH)),
        }
    }

    pub(crate) fn cards(self) -> &'a mut [u8] {
        &mut self.0[CARDS - OWN..]
    }

    /// Marks the cards that the host wrote to.
    #[inline]
    pub(crate) fn mark(self, written: Range<usize>) {
        match &mut self.cards()[written.start >> CARD_SHIFT..written.end.div_ceil(1 << CARD_SHIFT)]
        {
            [only] => *only = 1,
            several => several.fill(1),
        }
    }

    #[inline]
    fn at<const BYTES: usize>(&mut self, offset: usize) -> &mut [u8; BYTES] {
        let bytes = self.0[offset - OWN..].first_chunk_mut();
        bytes.expect("the panel is larger than its counts")
    }
}
