//! Keyed requests whose retries may come late. `keys/retention.rs` has the rules.

use std::time::Duration;

use reprise_sandbox::HostFault;
use reprise_types::input::{Action, Keyed};
use reprise_types::limits::{KEY_RETENTION, MAX_KEY_LEAD, RECEIPT_LIFETIME};
use reprise_types::{
    Answer, Error, ErrorCode, Features, Identity, LogLevel, LogLine, Timestamp, probe,
};

use crate::keys::KeyedReceipt;
use crate::limits::{LEAST_RETAINED_BYTES, MAX_FINGERPRINT_ROOMS, ROOM_PER_RETAINED_BYTE};
use crate::receipt_room::room;
use crate::{NoticeBody, Output, World};

impl World {
    pub(super) fn keyed_with_date(
        &mut self,
        keyed: &Keyed,
        date: Option<Timestamp>,
        out: &mut Output,
    ) -> Result<(), HostFault> {
        let date = date.filter(|_| self.retains_keys() && self.receipt_of(keyed).is_none());
        let Some(date) = date else {
            return self.keyed(keyed, None, out);
        };
        if self
            .keys
            .may_have_dropped(keyed.caller, date, Features::at(self.revision()))
        {
            probe::reached("world: a key is older than the receipts");
            let error = ErrorCode::KeyExpired.because(
                "this key is older than the world's receipts, so the request was not run now, though it may \
                 have run before; if the key is new, the clock that made it is behind",
            );
            out.tell(keyed.origin, NoticeBody::Answered(Answer::Refused(error)));
            return Ok(());
        }
        if keyed.caller.is_owner() && self.excess_lead(date).is_zero() {
            self.keys.refuse_a_day_before(date);
        }
        self.keyed(keyed, Some(date), out)
    }

    /// Keeps the receipt of a request that has been settled, and returns its answer.
    ///
    /// Dropping a receipt raises a horizon to its key's date, which must not pass the keys of clients whose clocks
    /// are right. So the receipt of a key from a fast clock lasts until the world has caught up with it.
    pub(super) fn keep_receipt(&mut self, keyed: &Keyed, mut receipt: KeyedReceipt) -> Answer {
        // Such a request was refused, so its key may safely count as new again.
        let dropped = receipt
            .date
            .take_if(|it| self.is_too_far_ahead(keyed.caller, *it));
        debug_assert!(dropped.is_none() || !matches!(receipt.answer, Answer::Ran(_)));
        let lead = receipt
            .date
            .map_or(Duration::ZERO, |it| self.excess_lead(it));
        let expires = self.clock.receipt_expiry() + lead;
        self.move_bar_aside(keyed, expires);
        self.keys.keep(keyed.caller, keyed.key, expires, &receipt);
        receipt.answer
    }

    /// Whether a new request with an undated key must be refused, because its key could not be kept for the day.
    /// A restore is never held up in this way, and nor is the larger quota that would make room.
    pub(super) fn lacks_room_for_undated(&mut self, keyed: &Keyed) -> bool {
        let is_exempt = matches!(
            keyed.action,
            Action::Sent { digest: None, .. } | Action::SetQuota(_)
        );
        let is_full = |world: &Self| {
            world
                .keys
                .has_filled_room(keyed.caller, world.retention_room())
                || world.keys.fingerprint_bytes()
                    >= world.usual_retention_room() * MAX_FINGERPRINT_ROOMS
        };
        if self.keys.fingerprint_bytes() == 0
            || is_exempt
            || !keyed.caller.is_owner()
            || !self.is_published()
            || !is_full(self)
        {
            return false;
        }
        self.keys.expire_retained(self.clock.time);
        is_full(self)
    }

    /// Players share their room for receipts, so none of them may hold a part of it for longer than usual.
    pub(super) fn is_too_far_ahead(&self, caller: Identity, date: Timestamp) -> bool {
        let allowed = match caller.is_owner() {
            true => KEY_RETENTION,
            false => Duration::ZERO,
        };
        self.excess_lead(date) > allowed
    }

    fn excess_lead(&self, date: Timestamp) -> Duration {
        date.since(self.clock.time + MAX_KEY_LEAD)
    }

    pub(super) fn expire_keys(&mut self, cutoff: Timestamp, out: &mut Output) {
        if self.keys.is_quiet_through(cutoff) {
            return;
        }
        if !self.retains_keys() {
            return self.keys.expire(cutoff);
        }
        let warned = self.keys.expire_or_retain(
            cutoff,
            self.clock.time,
            self.retention_room(),
            Features::at(self.revision()),
        );
        let risk = match Features::at(self.revision()).receipts_leave_fingerprints {
            true => "a late retry is refused, as new keys may come to be",
            false => "a late retry may run twice",
        };
        out.logs.extend(warned.into_iter().map(|caller| LogLine {
            position: self.clock.position,
            time: self.clock.time,
            level: LogLevel::Warn,
            reducer: "(keys)".to_owned(),
            message: format!(
                "{caller} uses too many idempotency keys for all their outcomes to be kept for a day, so {risk}; \
                 make its keys UUIDv7s"
            ),
        }));
    }

    /// The directory's keys are all the nodes' own.
    pub(super) fn retains_keys(&self) -> bool {
        Features::at(self.revision()).guards_late_retries && !self.is_directory()
    }

    fn usual_retention_room(&self) -> u64 {
        room(self.game.limits.quota_bytes(), self.revision()) / ROOM_PER_RETAINED_BYTE
    }

    /// It stops growing while the world's nodes are nearly full.
    fn retention_room(&self) -> u64 {
        let usual = self.usual_retention_room();
        match self.cap_bytes() {
            Some(_) => self
                .keys
                .retained_bytes()
                .clamp(LEAST_RETAINED_BYTES, usual),
            None => usual,
        }
    }
}

pub(super) fn too_many_undated() -> Error {
    let problem = "the world has no room to remember more idempotency keys for a day, so the request was not run; \
                   make its key a UUIDv7, which needs none, or raise the world's quota";
    (ErrorCode::Throttled.because(problem)).retry_after(RECEIPT_LIFETIME)
}

pub(super) fn too_far_ahead() -> Error {
    probe::reached("world: a key is dated too far ahead");
    ErrorCode::KeyExpired.because(
        "this key is dated too far ahead of the world's time to be remembered, so the request was not run; \
         correct the clock that made it, or the nodes' clocks, and use a new key",
    )
}
