//! Which of a connection's frames are compressed.
//!
//! A client chooses its queries, and so can make every operation miss the compressor's slots. Each then costs the
//! gateway many times what its copy did. So only so many bytes a second are compressed, and other frames go plain.

use reprise_store::{prefetch, prefetch_lines};
use reprise_types::Moment;
use reprise_types::probe::reached;
use reprise_types::protocol::compression::Compressor;

use crate::limits::{COMPRESSION_BURST, COMPRESSION_PER_BYTE};

#[derive(Default)]
pub(super) struct Compression {
    /// When the frames that have been compressed will have been paid for.
    paid_at: Moment,
    compressor: Compressor,
}

impl Compression {
    pub(super) fn prefetch(&self) {
        prefetch(&self.paid_at);
        prefetch_lines(&raw const self.compressor, 2);
        prefetch(self.compressor.hottest());
    }

    /// The frame to send in place of this one, if any.
    pub(super) fn compress(&mut self, frame: &[u8], now: Moment) -> Option<Vec<u8>> {
        if self.paid_at > now + COMPRESSION_BURST {
            return None;
        }
        let compressed = self.compressor.compress(frame)?;
        reached("node: a frame is compressed");
        self.paid_at = self.paid_at.max(now) + COMPRESSION_PER_BYTE * frame.len() as u32;
        Some(compressed)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use reprise_types::protocol::ServerMessage;
    use reprise_types::protocol::compression::Decompressor;
    use reprise_types::protocol::delta::{self, Operation};
    use reprise_types::{Position, QueryId};

    use super::*;

    /// The bytes that are compressed, and those that are not, when a change reaches so many queries 30 times a
    /// second for ten seconds.
    fn play(queries: u32) -> [usize; 2] {
        let (mut compression, mut client) = (Compression::default(), Decompressor::default());
        let mut bytes = [0; 2];
        for turn in 0..300 {
            let (mut operation, mut changes, mut frame) = (Vec::new(), Vec::new(), Vec::new());
            Operation::Put(&[turn as u8; 40]).write(&mut operation);
            (0..queries).for_each(|it| delta::write_section(&mut changes, QueryId(it), &operation));
            ServerMessage::write_update(&mut frame, Position(turn), &changes);

            let now = Moment::default() + Duration::from_secs(turn) / 30;
            let compressed = compression.compress(&frame, now);
            bytes[usize::from(compressed.is_none())] += frame.len();
            if let Some(compressed) = compressed {
                let mut plain = Vec::new();
                client.decompress(&compressed, &mut plain).unwrap();
                assert_eq!(plain, frame);
            }
        }
        bytes
    }

    #[test]
    fn a_view_that_is_six_times_a_busy_players_is_always_compressed() {
        assert!(matches!(play(49), [(500_000..), 0]));
    }

    #[test]
    fn one_that_multiplies_each_change_by_a_thousand_is_compressed_only_in_part() {
        assert!(matches!(play(1024), [2_500_000..2_900_000, (10_000_000..)]));
    }
}
