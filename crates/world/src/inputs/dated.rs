//! Keyed requests whose retries may come late. `keys/retention.rs` has the rules.

use reprise_sandbox::HostFault;
use reprise_types::input::Keyed;
use reprise_types::{Answer, ErrorCode, Features, LogLevel, LogLine, Timestamp, probe};

use crate::limits::{LEAST_RETAINED_BYTES, ROOM_PER_RETAINED_BYTE};
use crate::receipt_room::room;
use crate::{NoticeBody, Output, World};

impl World {
    pub(super) fn keyed_with_date(
        &mut self,
        keyed: &Keyed,
        date: Timestamp,
        out: &mut Output,
    ) -> Result<(), HostFault> {
        if !self.retains_keys() || self.keys.has(keyed.caller, keyed.key) {
            return self.keyed(keyed, None, out);
        }
        if self.keys.may_have_dropped(keyed.caller, date) {
            probe::reached("world: a key is older than the receipts");
            let error = ErrorCode::KeyExpired.because(
                "this key is older than the world's receipts, so the request was not run now, though it may \
                 have run before; if the key is new, the clock that made it is behind",
            );
            out.tell(keyed.origin, NoticeBody::Answered(Answer::Refused(error)));
            return Ok(());
        }
        let date = self.keys.believe(keyed.caller, date, self.clock.time);
        self.keyed(keyed, date, out)
    }

    pub(super) fn expire_keys(&mut self, cutoff: Timestamp, out: &mut Output) {
        if !self.retains_keys() {
            return self.keys.expire(cutoff);
        }
        let warned = self
            .keys
            .expire_or_retain(cutoff, self.clock.time, self.retention_room());
        out.logs.extend(warned.into_iter().map(|caller| LogLine {
            position: self.clock.position,
            time: self.clock.time,
            level: LogLevel::Warn,
            reducer: "(keys)".to_owned(),
            message: format!(
                "{caller} uses too many idempotency keys for all to be kept for a day, so a late retry may run \
                 twice; make its keys UUIDv7s, which never do"
            ),
        }));
    }

    /// The directory's keys are all the nodes' own.
    pub(super) fn retains_keys(&self) -> bool {
        Features::at(self.revision()).guards_late_retries && !self.is_directory()
    }

    /// It stops growing while the world's nodes are nearly full.
    fn retention_room(&self) -> u64 {
        let usual = room(self.room().quota_bytes, self.revision()) / ROOM_PER_RETAINED_BYTE;
        match self.cap_bytes() {
            Some(_) => self
                .keys
                .retained_bytes()
                .clamp(LEAST_RETAINED_BYTES, usual),
            None => usual,
        }
    }
}
