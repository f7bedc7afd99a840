//! Requests outside any session: each runs once for its caller and key.

use reprise_sandbox::HostFault;
use reprise_types::input::{Action, Attempt, Invocation, Keyed, Packing, RequestHashes, Staging};
use reprise_types::outside::Order;
use reprise_types::{Answer, Error, ErrorCode, Features, Identity, Timestamp, probe, wire};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use super::{dated, republish, sent};
use crate::keys::KeyedReceipt;
use crate::limits::{EXPIRY_STEP, SMALL_RESULT_BYTES};
use crate::receipt_room::RoomFor;
use crate::{NoticeBody, Output, World};

/// What a request may change, and so who could repeat it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reach {
    World,
    /// Only the parts of its caller's own import. A token that takes that over must send them again.
    OwnParts,
}

impl Reach {
    pub(super) fn of(action: &Action) -> Self {
        match action {
            Action::Sent {
                packing: Packing::Staged { step, .. },
                ..
            } if !matches!(step, Staging::Apply(_)) => Self::OwnParts,
            _ => Self::World,
        }
    }
}

impl World {
    /// Whether a caller's own key has a receipt.
    pub fn has_receipt(&self, caller: Identity, key: u128) -> bool {
        self.keys.has(caller, key)
    }

    pub(super) fn keyed_with_name(
        &mut self,
        keyed: &Keyed,
        date: Option<Timestamp>,
        name_bits: u64,
        out: &mut Output,
    ) -> Result<(), HostFault> {
        self.keys.note_name(keyed.caller, name_bits);
        self.keyed_with_date(keyed, date, out)
    }

    /// Any receipt that this leaves has the key's `date`.
    pub(super) fn keyed(
        &mut self,
        keyed: &Keyed,
        date: Option<Timestamp>,
        out: &mut Output,
    ) -> Result<(), HostFault> {
        if let Some(body) = self.recall_publish(keyed) {
            out.tell(keyed.origin, body);
            return Ok(());
        }
        if let Action::Sent { digest, packing } = &keyed.action {
            let digest = republish::digest_with_consents(&keyed.action).or(*digest);
            let body = self.answer_sent(keyed, (digest, packing), date, out)?;
            out.tell(keyed.origin, body);
            return Ok(());
        }
        let action = hash(&keyed.action);
        let first = self.first_answer(keyed.caller, keyed.key, action);
        let answer = match first.or_else(|| self.lack_of_room(keyed.caller).map(Answer::Refused)) {
            Some(answer) => answer,
            None => match self.act_within_room(keyed, date, out)? {
                answer @ Answer::Refused(_) => answer,
                // A receipt would refuse the very retry that the caller is told to make.
                Answer::NeverRuns(error) if error.code == ErrorCode::Unavailable => {
                    Answer::Refused(error)
                }
                answer if self.needs_no_receipt(&keyed.action) => answer,
                answer => {
                    let receipt = KeyedReceipt {
                        action,
                        answer,
                        date,
                        sent: None,
                    };
                    self.keep_receipt(keyed, receipt)
                }
            },
        };
        out.tell(keyed.origin, NoticeBody::Answered(answer));
        Ok(())
    }

    /// Every node would hold one for each match that has expired in the last ten minutes, and for each world whose
    /// voters have changed.
    fn needs_no_receipt(&self, action: &Action) -> bool {
        let is_report = |call| {
            Features::at(self.revision()).reports_leave_no_receipts
                && reprise_directory::calls::is_report(call)
        };
        self.is_directory()
            && matches!(action, Action::Invoke(it) if reprise_directory::is_safe_to_repeat(it) || is_report(it))
    }

    /// The receipt that answers a request, and its holder. That of one which did not fit is only for that same
    /// request, so that its caller can put it right. A request that is in doubt gets one that holds its refusal.
    pub(super) fn receipt_for(
        &self,
        (caller, key): (Identity, u128),
        reach: Reach,
        hashes: impl Fn() -> RequestHashes,
    ) -> Option<(Identity, KeyedReceipt)> {
        self.own_receipt_for(caller, key, &hashes).or_else(|| {
            let refusal = self.refusal_in_doubt((caller, key), reach, &hashes)?;
            Some((caller, KeyedReceipt::answering(hashes(), refusal)))
        })
    }

    /// What an administrator is told whose request may have run, though no receipt can give them its outcome.
    fn refusal_in_doubt(
        &self,
        (caller, key): (Identity, u128),
        reach: Reach,
        hashes: impl Fn() -> RequestHashes,
    ) -> Option<Answer> {
        if !caller.is_owner() || !self.retains_keys() {
            return None;
        }
        if Features::at(self.revision()).keys_guard_other_names
            && reach == Reach::World
            && (self.keys.ran_for_others(caller, key)).any(|it| is_same(&it, hashes()))
        {
            probe::reached("world: a request has run under another name");
            return Some(Answer::NeverRuns(ErrorCode::KeyReused.because(
                "this same request has already run under this key, for a token of another name, so it was not \
                 run again; if it is meant to run twice, choose a new key",
            )));
        }
        let has_shrunk = |key| self.keys.has_fingerprint(caller, key, &hashes);
        let has_bar_shrunk = || {
            self.keys.fingerprint_bytes() > 0
                && !(self
                    .keys
                    .open_to(caller, key, Features::at(self.revision())))
                .is_empty()
                && has_shrunk(key_of_displaced_bar(key, hashes().digest))
        };
        (has_shrunk(key) || has_bar_shrunk()).then(|| {
            Answer::Refused(ErrorCode::KeyExpired.because(
                "this key has been used, and the world had no room to keep its outcome, so the request was not \
                 run now, though it may have run before",
            ))
        })
    }

    /// The receipt that answers a request among those of the caller's own name, and its holder.
    fn own_receipt_for(
        &self,
        caller: Identity,
        key: u128,
        hashes: impl FnOnce() -> RequestHashes,
    ) -> Option<(Identity, KeyedReceipt)> {
        let features = Features::at(self.revision());
        let mut receipts = self.keys.open_to(caller, key, features);
        let hashes = (!receipts.is_empty()).then(hashes)?;
        let is_bar = |it: &KeyedReceipt| features.misfits_leave_receipts && it.is_misfit();
        if features.misfits_leave_receipts {
            let aside = key_of_displaced_bar(key, hashes.digest);
            receipts.extend(self.keys.open_to(caller, aside, features));
        }
        let is_same = |it: &KeyedReceipt| is_same(it, hashes);
        // Tokens may each have used the key before the world knew that they share a name.
        let (holder, mut receipt) = receipts
            .into_iter()
            .filter(|(_, it)| !is_bar(it) || is_same(it))
            .min_by_key(|(_, it)| (is_bar(it), !is_same(it)))?;
        if let (true, Answer::NeverRuns(error)) = (is_bar(&receipt), &mut receipt.answer) {
            error.message += " (that was the answer when this key was first used, and it stands; if the module has \
                              changed since, use a new key)";
        }
        Some((holder, receipt))
    }

    /// As [`receipt_for`](Self::receipt_for), for a whole request.
    pub(super) fn receipt_of(&self, keyed: &Keyed) -> Option<(Identity, KeyedReceipt)> {
        self.receipt_for((keyed.caller, keyed.key), Reach::of(&keyed.action), || {
            let mut hashes = match &keyed.action {
                Action::Sent { digest, packing } => sent::hashes(*digest, packing),
                action => packed_as(hash(action)),
            };
            if let Some(digest) = republish::digest_with_consents(&keyed.action) {
                (hashes.packed, hashes.digest) = (hashes.packed.or(hashes.digest), Some(digest));
            }
            hashes
        })
    }

    /// A key has one row, and another request must not lift the bar on one that did not fit. So that moves to a row of
    /// its own, which lasts as long as the new one.
    pub(super) fn move_bar_aside(&mut self, keyed: &Keyed, expires: Timestamp) {
        if Features::at(self.revision()).misfits_leave_receipts
            && let Some(bar) = self.keys.get(keyed.caller, keyed.key)
            && let Some(sent) = bar.sent.as_ref().filter(|_| bar.is_misfit())
        {
            let aside = key_of_displaced_bar(keyed.key, sent.digest);
            self.keys.keep(keyed.caller, aside, expires, &bar);
        }
    }

    /// What a request is told if its key has been used before.
    pub(super) fn first_answer(&self, caller: Identity, key: u128, action: u128) -> Option<Answer> {
        let (_, receipt) = self.receipt_for((caller, key), Reach::World, || packed_as(action))?;
        if receipt.action != action {
            return Some(key_reused());
        }
        probe::reached("world: a keyed retry got its receipt");
        Some(receipt.answer)
    }

    /// With no room for a receipt nothing can be promised: a repeat may yet find room.
    pub(super) fn lack_of_room(&self, caller: Identity) -> Option<Error> {
        if !Features::at(self.revision()).receipt_shares {
            let problem = "the world has no room for more receipts; retry with the same key";
            return (self.keys.is_full() && !caller.is_owner())
                .then(|| ErrorCode::Unknown.because(problem));
        }
        (self.room_for(caller) == RoomFor::Nothing).then(no_room)
    }

    /// The limit is for all receipts, and retained ones take their part of it first.
    pub(crate) fn current_receipt_limit_bytes(&self) -> u64 {
        (self.receipt_limit_bytes()).saturating_sub(self.keys.retained_bytes())
    }

    fn room_for(&self, caller: Identity) -> RoomFor {
        let limits = (self.room().quota_bytes, self.current_receipt_limit_bytes());
        self.keys.ledger().room_for(caller, limits, self.revision())
    }

    /// No one knows how large a result is until the call has run. If there is no room for it, the call is
    /// undone, and refused as it would have been beforehand.
    pub(super) fn act_within_room(
        &mut self,
        keyed: &Keyed,
        date: Option<Timestamp>,
        out: &mut Output,
    ) -> Result<Answer, HostFault> {
        if date.is_some_and(|it| self.is_too_far_ahead(keyed.caller, it)) {
            return Ok(Answer::NeverRuns(dated::too_far_ahead()));
        }
        if date.is_none() && self.lacks_room_for_undated(keyed) {
            return Ok(Answer::Refused(dated::too_many_undated()));
        }
        if self.receipt_limit_bytes() == 0 || self.room_for(keyed.caller) != RoomFor::SmallResult {
            return self.act(keyed, out);
        }
        self.game.result_room = Some(SMALL_RESULT_BYTES);
        let answer = self.act(keyed, out)?;
        let was_undone = self.game.result_room.take().is_none();
        let message = match &answer {
            Answer::Ran(outcome) => outcome.result.as_ref().err().map(|it| &it.message),
            Answer::NeverRuns(error) | Answer::Refused(error) => Some(&error.message),
        };
        Ok(
            match was_undone || message.is_some_and(|it| it.len() > SMALL_RESULT_BYTES) {
                true => Answer::Refused(no_room()),
                false => answer,
            },
        )
    }

    pub(super) fn act(&mut self, keyed: &Keyed, out: &mut Output) -> Result<Answer, HostFault> {
        let (game, clock) = (&mut self.game, &mut self.clock);
        match keyed.action {
            Action::Invoke(ref invocation)
            | Action::Sent {
                packing: Packing::Call(ref invocation),
                ..
            } => {
                if let Err(error) = game.admit_caller(keyed.caller, clock, out)? {
                    probe::reached("world: a keyed call was turned away by the game");
                    return Ok(Answer::NeverRuns(error));
                }
                game.invoke(invocation, keyed.caller, None, clock, out)
            }
            Action::Sent {
                packing:
                    Packing::Unfit(ref error)
                    | Packing::NoLongerFit(ref error)
                    | Packing::UnfitModule(ref error, _),
                ..
            } => Ok(Answer::NeverRuns(error.clone())),
            // A webhook comes with a signature, and with no token.
            Action::Outside(ref order @ (Order::Deliver(..) | Order::DeliverAt(..)))
                if keyed.caller == Identity::WORLD || keyed.caller.is_owner() =>
            {
                self.deliver(order, out)
            }
            _ if !keyed.caller.is_owner() => {
                let problem = "that needs the admin token";
                Ok(Answer::NeverRuns(ErrorCode::Forbidden.because(problem)))
            }
            Action::Publish {
                ref module,
                metering,
                ceiling_us,
                ref destroy,
            } => {
                let earlier = game.upgrades.standing().cloned();
                let answer = game.publish(module, (metering, ceiling_us), destroy, clock, out);
                if game.is_published() {
                    self.forget_carried_receipts();
                }
                if let Some(earlier) = earlier {
                    self.conclude_if_followed(&earlier);
                }
                answer
            }
            Action::Restore(ref step) => self.take_restoration(step, keyed.caller, out),
            Action::SetQuota(bytes) => Ok(game.set_quota(bytes, clock)),
            Action::Outside(ref order) => game.obey(order, clock, out),
            Action::FailedTimers(ref order) => Ok(game.dispose_of_timers(order, clock, out)),
            Action::Sent {
                packing: Packing::Write(ref write),
                ..
            } => Ok(game.write(write, clock, out)),
            Action::Import(ref import)
            | Action::Sent {
                packing: Packing::Import(ref import),
                ..
            } => Ok(game.import(std::slice::from_ref(import), clock, out)),
            Action::Sent {
                packing:
                    Packing::Staged {
                        id,
                        step,
                        room_bytes,
                        ref import,
                    },
                ..
            } => Ok(self.stage((keyed.caller, id), (step, room_bytes), import, out)),
        }
    }

    fn deliver(&mut self, order: &Order, out: &mut Output) -> Result<Answer, HostFault> {
        if let Order::DeliverAt(.., steady) = *order
            && Features::at(self.revision()).keeps_steady_time
        {
            self.keys.mark_steady_time(steady, self.clock.time);
        }
        let delivery = order.delivery().expect("only a delivery comes here");
        (self.game).take_webhook(delivery, self.keys.aged_through(), &mut self.clock, out)
    }
}

/// What is logged of a request that is throttled: enough to find its receipt.
pub fn attempt_of(keyed: &Keyed) -> Attempt {
    let Keyed { origin, key, .. } = *keyed;
    match &keyed.action {
        Action::Sent { digest, packing } => Attempt::Sent {
            origin,
            key,
            hashes: sent::hashes(*digest, packing),
        },
        action => Attempt::Request {
            origin,
            key,
            action: hash(action),
        },
    }
}

/// Whether a receipt is for this request. A question about a publish has the hash of that for its digest.
fn is_same(receipt: &KeyedReceipt, hashes: RequestHashes) -> bool {
    receipt.is_for(hashes) || hashes.digest == Some(receipt.action)
}

/// The hashes of a request that was not sent as JSON.
fn packed_as(action: u128) -> RequestHashes {
    RequestHashes {
        digest: None,
        packed: Some(action),
        signature: None,
    }
}

fn key_of_displaced_bar(key: u128, digest: Option<u128>) -> u128 {
    xxh3_128_with_seed(&wire::encode(&(key, digest)), 0)
}

fn no_room() -> Error {
    let problem = "the receipts of your recent HTTP calls take too much room; use a WebSocket";
    ErrorCode::Throttled
        .because(problem)
        .retry_after(EXPIRY_STEP)
}

pub(super) fn key_reused() -> Answer {
    let problem = "this key was first used for a different request; choose a new one";
    Answer::NeverRuns(ErrorCode::KeyReused.because(problem))
}

pub(super) fn hash_call(call: &Invocation) -> u128 {
    xxh3_128_with_seed(&call.arguments, xxh3_64(call.name().as_bytes()))
}

/// Tells a retry from a different request. The metering version is left out, because it is the
/// choice of whichever node took the request.
pub fn hash(action: &Action) -> u128 {
    match action {
        Action::Invoke(call) => hash_call(call),
        Action::Publish {
            module, ceiling_us, ..
        } => xxh3_128_with_seed(module, ceiling_us.map_or(u64::MAX, u64::from)),
        Action::Restore(_)
        | Action::Import(_)
        | Action::SetQuota(_)
        | Action::Sent { .. }
        | Action::Outside(_)
        | Action::FailedTimers(_) => xxh3_128_with_seed(&wire::encode(action), 0),
    }
}
