//! A publish that is retried. Its receipt says only where it began, and a world shows only its latest
//! upgrade. So when another follows, the end of that one is kept as a receipt of the world's own.

use reprise_types::input::{Action, Keyed, Packing};
use reprise_types::upgrade::{Stage, Standing};
use reprise_types::{
    Answer, Bytes, ErrorCode, Features, Identity, Outcome, Position, Timestamp, probe, wire,
};
use xxhash_rust::xxh3::xxh3_128;

use super::keyed::hash;
use crate::keys::{KeyedReceipt, Keys};
use crate::{NoticeBody, World};

impl World {
    pub(super) fn conclude_if_followed(&mut self, earlier: &Standing) {
        if self.is_followed(earlier.began) {
            let unfinished = "a later publish took the place of this one";
            keep_end(
                &mut self.keys,
                earlier,
                unfinished,
                self.clock.receipt_expiry(),
            );
        }
    }

    /// The end of the latest upgrade, as a receipt for a restored world, which shows no upgrade of its own.
    pub(super) fn carried_upgrade(&self) -> Option<Vec<Bytes>> {
        let (mut keys, unfinished) = (Keys::new(), "a restore has dropped this publish");
        keep_end(
            &mut keys,
            self.upgrade()?,
            unfinished,
            self.clock.receipt_expiry(),
        );
        Some(keys.rows().map(Bytes::copy_from_slice).collect())
    }

    /// What a request is told if it repeats a publish. One whose module cannot follow the live one is
    /// logged without it.
    pub(super) fn recall_publish(&self, keyed: &Keyed) -> Option<NoticeBody> {
        let receipt = || self.receipt_of(keyed);
        let first = match keyed.action {
            Action::Publish { .. } => {
                receipt().filter(|(_, it)| it.is_misfit() || it.action == hash(&keyed.action))
            }
            Action::Sent {
                digest,
                packing: Packing::Unfit(_) | Packing::UnfitModule(..),
            } => receipt().filter(|(_, it)| Some(it.action) == digest),
            _ => None,
        };
        let (holder, first) = first?;
        probe::reached("world: a keyed retry got its receipt");
        Some(match first.answer {
            Answer::Ran(Outcome { position, .. })
                if self.is_followed(position)
                    || self.keys.has(Identity::WORLD, position.0.into()) =>
            {
                // A first module, or the live one again, began no upgrade.
                let end = self.keys.get(Identity::WORLD, position.0.into());
                let end = match end {
                    Some(end) => end.answer,
                    None if self.keys.is_retained(holder, keyed.key) => forgotten_end(),
                    None => live_since(position),
                };
                NoticeBody::Concluded {
                    began: position,
                    end,
                }
            }
            answer => NoticeBody::Answered(answer),
        })
    }

    fn is_followed(&self, began: Position) -> bool {
        Features::at(self.revision()).keeps_followed_upgrades
            && self.upgrade().is_some_and(|latest| latest.began > began)
    }
}

/// What tells one refused publish from another, which may differ only in what it is allowed to destroy.
pub(super) fn digest_with_consents(action: &Action) -> Option<u128> {
    let parts = match action {
        Action::Publish { destroy, .. } => (hash(action), destroy),
        Action::Sent {
            digest,
            packing: Packing::UnfitModule(_, destroy),
        } => ((*digest)?, destroy),
        _ => return None,
    };
    Some(xxh3_128(&wire::encode(&parts)))
}

fn keep_end(keys: &mut Keys, upgrade: &Standing, unfinished: &str, expires: Timestamp) {
    let answer = match &upgrade.stage {
        &Stage::Switched(position) => live_since(position),
        Stage::Failed(problem) => Answer::NeverRuns(ErrorCode::BadModule.because(problem)),
        _ => Answer::NeverRuns(ErrorCode::Superseded.because(unfinished)),
    };
    let receipt = KeyedReceipt {
        action: 0,
        answer,
        date: None,
        sent: None,
    };
    keys.keep(Identity::WORLD, upgrade.began.0.into(), expires, &receipt);
}

fn live_since(position: Position) -> Answer {
    let result = Ok(Bytes::new());
    Answer::Ran(Outcome { position, result })
}

/// The publish may well have gone live, so this is no refusal.
fn forgotten_end() -> Answer {
    Answer::NeverRuns(ErrorCode::Unknown.because(
        "this publish was taken long ago, and a later one has followed it; it has not been run again",
    ))
}
