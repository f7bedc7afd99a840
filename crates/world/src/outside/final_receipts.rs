//! What a world leaves in the directory when it is deleted, so that its senders learn which messages never ran.
//!
//! Every node can read the directory, so this names no stream and quotes no reducer.

use std::cmp::Reverse;

use reprise_sandbox::Module;
use reprise_types::outside::{Address, Outcome, Outcomes, Receipt, Settlement, StreamId};
use reprise_types::{Bytes, Timestamp, wire};
use serde::{Deserialize, Serialize};

use super::{END, Outside};
use crate::limits::{FINAL_RECEIPTS_HEADER_BYTES, MAX_FINAL_RECEIPTS_BYTES};

type StreamHash = [u8; 8];

#[derive(Serialize, Deserialize)]
struct FinalReceipts {
    nonce: u64,
    streams: Vec<(StreamHash, Outcomes)>,
    /// No stream that is left out had a message taken that was sent after this.
    doubtful_through: Option<Timestamp>,
}

fn hash(stream: StreamId) -> StreamHash {
    *Module::hash_of(&stream.0)
        .first_chunk()
        .expect("a hash is 32 bytes")
}

impl Outside {
    /// What has become of the latest senders' messages, as far as there is room.
    pub fn final_receipts(&self) -> Bytes {
        let mut inboxes = Vec::from_iter(self.inboxes.by_stream.iter());
        inboxes.sort_by_key(|it| Reverse(it.1.sent_at));
        let mut kept = FinalReceipts {
            nonce: self.address.nonce,
            streams: Vec::new(),
            doubtful_through: self.inboxes.forgotten_through,
        };
        let mut bytes = FINAL_RECEIPTS_HEADER_BYTES;
        for (&stream, inbox) in inboxes {
            let mut entry = (hash(stream), inbox.outcomes.clone());
            for (.., outcome) in &mut entry.1.exceptions {
                if let Outcome::Refused(reason) | Outcome::Unknown(reason) = outcome {
                    reason.clear();
                }
            }
            bytes += wire::Size::of(&entry).bytes;
            if bytes > MAX_FINAL_RECEIPTS_BYTES {
                kept.doubtful_through = kept.doubtful_through.max(Some(inbox.sent_at));
                break;
            }
            kept.streams.push(entry);
        }
        wire::encode(&kept).into()
    }
}

/// The nonce of the history that has left these [final receipts](Outside::final_receipts).
pub fn final_receipts_nonce(mut receipts: &[u8]) -> Option<u64> {
    wire::take(&mut receipts).ok()
}

/// What settles a stream's messages to a deleted history, if these [final receipts](Outside::final_receipts) are its.
pub fn final_receipt(receipts: &[u8], from: &Address, stream: StreamId) -> Option<Settlement> {
    let kept = wire::decode::<FinalReceipts>(receipts)
        .ok()
        .filter(|it| it.nonce == from.nonce)?;
    let hash = hash(stream);
    let own = kept.streams.into_iter().find(|it| it.0 == hash);
    Some(Settlement::Ended {
        receipt: Receipt {
            from: from.clone(),
            position: END,
            stream,
            outcomes: own.map(|it| it.1).unwrap_or_default(),
        },
        doubtful_through: kept.doubtful_through,
    })
}
