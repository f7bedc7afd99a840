//! Putting together the messages that cross a link in parts, of which several may be half here.

use std::collections::BTreeMap;
use std::time::Duration;

use reprise_types::{Bytes, Moment};
use serde::{Deserialize, Serialize};

use crate::limits::{MAX_ASSEMBLED_BYTES, MAX_PAUSED_CHUNKED_MESSAGES};

/// Some of an encoded envelope, of which only the body counts.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Part {
    /// The sequence that the whole would have had.
    pub(super) chunked: u64,
    pub(super) offset: usize,
    pub(super) is_last: bool,
    pub(super) bytes: Bytes,
    /// The other chunked messages that the sender has begun and will go on with. No more will come of any but those.
    pub(super) paused: Vec<u64>,
}

/// Those that one link is receiving.
#[derive(Default)]
pub(super) struct Assembly {
    chunked_messages: BTreeMap<u64, Vec<u8>>,
    part_at: Moment,
}

impl Assembly {
    /// Returns the whole, if this ends it and no part has been lost.
    pub(super) fn take(&mut self, part: Part, now: Moment) -> Option<Vec<u8>> {
        let mut bytes = self
            .chunked_messages
            .remove(&part.chunked)
            .unwrap_or_default();
        let paused = &part.paused[..part.paused.len().min(MAX_PAUSED_CHUNKED_MESSAGES)];
        self.chunked_messages.retain(|it, _| paused.contains(it));

        let held = self.held_bytes() + bytes.len();
        if bytes.len() != part.offset || held + part.bytes.len() > MAX_ASSEMBLED_BYTES {
            return None;
        }
        bytes.extend_from_slice(&part.bytes);
        self.part_at = now;
        if part.is_last {
            return Some(bytes);
        }
        self.chunked_messages.insert(part.chunked, bytes);
        None
    }

    pub(super) fn held_bytes(&self) -> usize {
        self.chunked_messages.values().map(Vec::len).sum()
    }

    /// Whether any is half here, and one has grown within that time.
    pub(super) fn is_growing(&self, within: Duration, now: Moment) -> bool {
        !self.chunked_messages.is_empty() && now.since(self.part_at) < within
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is held at most, if a peer sends so many parts of each of so many chunked messages, and ends none.
    fn most_held(chunked_messages: u64, parts: usize, size: usize) -> (usize, usize) {
        let (mut assembly, mut most) = (Assembly::default(), (0, 0));
        for (chunked, part) in
            (0..parts).flat_map(|part| (0..chunked_messages).map(move |it| (it, part)))
        {
            let part = Part {
                chunked,
                offset: part * size,
                is_last: false,
                bytes: vec![0; size].into(),
                paused: (0..chunked_messages).collect(),
            };
            assembly.take(part, Moment(0));
            most = most.max((assembly.held_bytes(), assembly.chunked_messages.len()));
        }
        most
    }

    #[test]
    fn a_peer_that_ends_no_chunked_message_takes_only_so_much_memory() {
        assert_eq!(most_held(1, 200, 1 << 20), (MAX_ASSEMBLED_BYTES, 1));
        assert_eq!(most_held(20, 10, 1 << 20), (MAX_ASSEMBLED_BYTES, 20));
        assert_eq!(most_held(1000, 1, 0), (0, MAX_PAUSED_CHUNKED_MESSAGES + 1));
    }
}
