//! Corrupting a world on purpose, so that the simulator and tests can see the audit catch it.

use std::sync::Arc;

use reprise_types::Bytes;

use crate::World;

/// Where a bit can flip, besides the game's tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Part {
    Module,
    Schema,
    Candidate,
    Session,
    SessionReceipt,
    KeyedReceipt,
    FailedTimer,
}

impl Part {
    /// Every one.
    pub const ALL: [Self; 7] = [
        Self::Module,
        Self::Schema,
        Self::Candidate,
        Self::Session,
        Self::SessionReceipt,
        Self::KeyedReceipt,
        Self::FailedTimer,
    ];
}

impl World {
    /// Flips the bit that `choice` picks, behind the back of every hash, unless there is no such part.
    pub fn flip_bit_in(&mut self, part: Part, choice: u64) -> Option<()> {
        match part {
            Part::Module => flip(self.game.wasm_mut()?, choice),
            Part::Schema => self.game.flip_bit_in_schema(choice),
            Part::Candidate => flip(self.game.upgrades.wasm_mut()?, choice),
            Part::Session => {
                self.sessions.pick_mut(choice)?.identity.0 ^= 1 << (choice % 64);
                Some(())
            }
            Part::SessionReceipt => {
                *self
                    .sessions
                    .pick_mut(choice)?
                    .receipts
                    .last_position_mut()? ^= 1 << (choice % 64);
                Some(())
            }
            Part::KeyedReceipt => self.keys.flip_bit(choice).map(drop),
            Part::FailedTimer => flip(
                Arc::make_mut(&mut self.game.failed_timers).oldest_row_mut()?,
                choice,
            ),
        }
    }
}

/// Others may share the bytes, so it takes a copy.
fn flip(bytes: &mut Bytes, choice: u64) -> Option<()> {
    let (mut copy, bit) = (bytes.to_vec(), choice.checked_rem(bytes.len() as u64 * 8)?);
    copy[bit as usize / 8] ^= 1 << (bit % 8);
    *bytes = copy.into();
    Some(())
}
