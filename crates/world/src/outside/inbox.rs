//! How far each sender's messages have been taken, which is what makes each run once and in order.
//!
//! An inbox never expires. Only when there are too many is the quietest forgotten, and a message that
//! it might have taken is then answered as unknown, and never run.

use reprise_types::Timestamp;
use reprise_types::outside::{Outcomes, StreamId};
use serde::{Deserialize, Serialize};

use super::hashed_map::HashedMap;
use crate::limits::{LEAST_STRANGERS, MAX_CORRESPONDENTS, MAX_STRANGERS, QUOTA_PER_STRANGER_BYTES};

/// See the [module](self).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inboxes {
    pub(super) by_stream: HashedMap<StreamId, Inbox>,
    /// No forgotten inbox had taken a message that was sent after this.
    pub(super) forgotten_through: Option<Timestamp>,
    /// How many inboxes have been opened for senders that were not accepted.
    strangers: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Inbox {
    pub(crate) outcomes: Outcomes,
    /// When the last message that it took was sent.
    pub(crate) sent_at: Timestamp,
    /// A forgotten inbox of this stream may have taken the messages that were sent up to then.
    pub(crate) doubtful_through: Option<Timestamp>,
}

impl Inboxes {
    pub(super) fn hash(&self) -> u128 {
        let forgotten = self.forgotten_through.map_or(0, |it| it.0 as u128);
        self.by_stream
            .hash()
            .wrapping_add(forgotten)
            .wrapping_add(u128::from(self.strangers) << 64)
    }

    pub(super) fn is_sound(&self) -> bool {
        self.by_stream.is_sound()
    }

    /// What has become of a stream's messages.
    pub fn outcomes(&self, stream: StreamId) -> Option<&Outcomes> {
        self.by_stream.get(&stream).map(|it| &it.outcomes)
    }

    /// Whether a sender that is not accepted can be answered. A refusal must be remembered, and strangers must
    /// not crowd out the others or use up the quota, so beyond a few their messages wait.
    pub(crate) fn admit_stranger(&mut self, stream: StreamId, quota_bytes: u64) -> bool {
        let most =
            (LEAST_STRANGERS + quota_bytes / QUOTA_PER_STRANGER_BYTES).min(MAX_STRANGERS.into());
        let is_known = self.by_stream.get(&stream).is_some();
        let is_admitted = !is_known && u64::from(self.strangers) < most;
        self.strangers += u32::from(is_admitted);
        is_known || is_admitted
    }

    pub(crate) fn open(&self, stream: StreamId) -> Inbox {
        self.by_stream.get(&stream).cloned().unwrap_or(Inbox {
            doubtful_through: self.forgotten_through,
            ..Inbox::default()
        })
    }

    pub(crate) fn put(&mut self, stream: StreamId, inbox: Inbox) {
        self.by_stream.insert(stream, inbox);
        let forgotten = self.by_stream.evict(MAX_CORRESPONDENTS, |it| it.sent_at);
        self.forgotten_through = self.forgotten_through.max(forgotten);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_quietest_senders_are_forgotten_and_their_old_messages_doubted() {
        let stream = |number: usize| StreamId((number as u128).to_le_bytes());
        let mut inboxes = Inboxes::default();

        for number in 0..=MAX_CORRESPONDENTS {
            let sent_at = Timestamp(number as i64);
            inboxes.put(
                stream(number),
                Inbox {
                    sent_at,
                    ..Inbox::default()
                },
            );
        }

        let last_forgotten = MAX_CORRESPONDENTS / 16;
        assert!(inboxes.outcomes(stream(last_forgotten)).is_none());
        assert_eq!(
            inboxes.open(stream(0)).doubtful_through,
            Some(Timestamp(last_forgotten as i64))
        );
        assert_eq!(
            inboxes.open(stream(last_forgotten + 1)).doubtful_through,
            None
        );
    }
}
