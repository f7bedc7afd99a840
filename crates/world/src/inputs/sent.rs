//! Keyed requests that were sent as JSON. Each attempt is packed by the schema of its moment, so a
//! receipt knows its request by what was sent, and keeps the type of its result.

use reprise_sandbox::HostFault;
use reprise_types::input::{Action, Keyed, Packing, RequestHashes};
use reprise_types::upgrade::Stage;
use reprise_types::{Answer, ErrorCode, Identity, Outcome, Position, Timestamp, Type, probe, wire};
use xxhash_rust::xxh3::xxh3_128;

use super::keyed::{Reach, hash, hash_call, key_reused};
use crate::keys::{KeyedReceipt, Sent};
use crate::{NoticeBody, Output, World};

impl World {
    pub(super) fn answer_sent(
        &mut self,
        keyed: &Keyed,
        (digest, packing): (Option<u128>, &Packing),
        date: Option<Timestamp>,
        out: &mut Output,
    ) -> Result<NoticeBody, HostFault> {
        let hashes = hashes(digest, packing);
        let reducer = keyed.action.invocation().map_or("", |it| it.name());
        let reach = Reach::of(&keyed.action);
        if let Some(first) = self.recall((keyed.caller, keyed.key), reach, hashes, reducer) {
            return Ok(first);
        }
        let is_brief = self.keeps_only_a_bit_of(&keyed.action);
        let is_too_far_ahead = date.is_some_and(|it| self.is_too_far_ahead(keyed.caller, it));
        let answer = match (packing, self.lack_of_room(keyed.caller)) {
            _ if is_brief => self.act(keyed, out)?,
            (Packing::Unfit(error), _) => Answer::Refused(error.clone()),
            (&Packing::Staged { id, .. }, _)
                if self.is_staging(keyed.caller, id) && !is_too_far_ahead =>
            {
                self.act(keyed, out)?
            }
            (_, Some(error)) => Answer::Refused(error),
            (_, None) => self.act_within_room(keyed, date, out)?,
        };
        Ok(NoticeBody::Answered(match answer {
            Answer::Refused(_) => answer,
            // A receipt would refuse the very attempt that is to follow.
            Answer::NeverRuns(error)
                if matches!(
                    error.code,
                    ErrorCode::Unavailable | ErrorCode::OutdatedClient
                ) =>
            {
                Answer::Refused(error)
            }
            answer if is_brief => {
                self.settle_unkeyed(keyed.key, &answer);
                answer
            }
            answer => {
                let has_value = matches!(&answer, Answer::Ran(it) if it.result.is_ok());
                let sent = Sent {
                    digest,
                    signature: hashes.signature,
                    returns: (digest.filter(|_| has_value))
                        .and_then(|_| self.game.kept_type(reducer)),
                };
                let receipt = KeyedReceipt {
                    action: hashes.packed.unwrap_or_default(),
                    answer,
                    date,
                    sent: Some(sent),
                };
                self.keep_receipt(keyed, receipt)
            }
        }))
    }

    /// What a request is told if its key has been used before.
    pub(super) fn recall(
        &self,
        (caller, key): (Identity, u128),
        reach: Reach,
        hashes: RequestHashes,
        reducer: &str,
    ) -> Option<NoticeBody> {
        let Some((_, receipt)) = self.receipt_for((caller, key), reach, || hashes) else {
            let repeat = hashes.digest.is_none().then(|| self.recall_unkeyed(key));
            return repeat.flatten().map(NoticeBody::Answered);
        };
        if !receipt.is_for(hashes) {
            return Some(NoticeBody::Answered(key_reused()));
        }
        probe::reached("world: a keyed retry got its receipt");
        let returns = self.type_of_result(&receipt, reducer);
        Some(NoticeBody::Recalled(receipt.answer, returns.map(Box::new)))
    }

    /// The type of a receipt's value, or `None` if it has a value and the world cannot be sure of the type.
    fn type_of_result(&self, receipt: &KeyedReceipt, reducer: &str) -> Option<Type> {
        let position = match &receipt.answer {
            Answer::Ran(Outcome {
                position,
                result: Ok(value),
            }) if !value.is_empty() => *position,
            _ => return Some(Type::UNIT),
        };
        match &receipt.sent {
            Some(Sent {
                returns: Some(kept),
                ..
            }) => wire::decode(kept).ok(),
            Some(sent) => self.game.returns_of(sent.signature?).cloned(),
            // An earlier binary left it.
            None => {
                let schema = self.tables().schema();
                let returns = &schema.reducer(schema.reducer_id(reducer)?).returns;
                self.was_module_live_at(position).then(|| returns.clone())
            }
        }
    }

    /// Only the latest upgrade is remembered, so it may say no when it was.
    fn was_module_live_at(&self, position: Position) -> bool {
        self.upgrade().is_none_or(|latest| match latest.stage {
            Stage::Switched(at) => position > at,
            _ => position > latest.began,
        })
    }
}

pub(super) fn hashes(digest: Option<u128>, packing: &Packing) -> RequestHashes {
    let (packed, signature) = match packing {
        Packing::Call(call) => (Some(hash_call(call)), call.target().1),
        Packing::Import(import) => (Some(hash(&Action::Import(import.clone()))), None),
        Packing::Staged { .. } | Packing::Write(_) => {
            (Some(xxh3_128(&wire::encode(packing))), None)
        }
        Packing::Unfit(_) | Packing::NoLongerFit(_) | Packing::UnfitModule(..) => (None, None),
    };
    RequestHashes {
        digest,
        packed,
        signature,
    }
}
