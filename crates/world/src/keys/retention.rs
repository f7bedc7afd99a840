//! What becomes of a keyed receipt whose lifetime is over.
//!
//! A player's is dropped. An administrator's is *retained* for a day more, in a room of its own. When that is full,
//! the caller who holds the most of it loses their oldest receipts. Each leaves a [fingerprint](super::fingerprints),
//! and only when those fill the room are new undated keys refused.
//! The world's time may leap, so that day is counted in *steady time*, which leaves out most of any long gap between ticks.
//!
//! A key may say when it was made, which is its *date*. Dropping such a key's receipt raises a *horizon* to that date,
//! and a key that has no receipt is refused unless its date is beyond the horizon. So a dated key never runs twice.
//! A horizon comes from other keys' dates and not from the world's time, so no node's calendar can make a key seem old.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use reprise_store::{Direction, KeyRange};
use reprise_types::limits::{KEY_RETENTION, RECEIPT_LIFETIME};
use reprise_types::{Blob, Data, Features, Identity, Position, Timestamp, probe};

use super::fingerprints::Pages;
use super::{BY_EXPIRY, Key, KeyedReceipt, Keys, RECEIPTS, unpack};
use crate::limits::{
    BUSY_CALLER_DIVISOR, HORIZON_STEP, MAX_COUNTED_GAP, MAX_TICK_EXPIRED_KEYS,
    RETAINED_RECEIPT_BYTES, RETENTION_WARNING_INTERVAL, ROOM_PER_DATED_FINGERPRINT_BYTE,
    ROOM_PER_WHOLE_RECEIPT_BYTE, TICK_NOTE_INTERVAL,
};

/// In place of an expiry, a retained receipt has this plus the steady time when its lifetime ended. So the index of
/// expiries has those in order, after all the others.
const RETAINED: i64 = 1 << 62;
/// The expiry of a row that holds something for good, such as a horizon.
pub(super) const NEVER: Timestamp = Timestamp(i64::MAX);

/// How long a receipt is retained in steady time, of which one leap may take an hour.
const STEADY_RETENTION: Duration = KEY_RETENTION.saturating_add(MAX_COUNTED_GAP);

/// The keys of those rows. Under an administrator, the first is that caller's own horizon. Under
/// [`Identity::WORLD`], it is everyone's. No receipt of the world's own has a key in this range.
const HORIZON: u128 = 1 << 100;
/// The horizon that all players share, since there is no end to their identities.
const PLAYERS_HORIZON: u128 = HORIZON + 1;
/// When an administrator was last warned that their undated keys are being dropped early.
const WARNED: u128 = HORIZON + 2;
/// The time of a recent tick, and how far steady time is behind the world's.
const LAST_TICK: (Identity, u128) = (Identity::WORLD, HORIZON + 3);
const SKIPPED: (Identity, u128) = (Identity::WORLD, HORIZON + 4);
/// The horizon of a match's sessions: the position at which it opened, which is about the time in microseconds.
const SESSIONS_HORIZON: u128 = HORIZON + 5;
/// The [names of tokens](super::administrators) that earlier releases issued.
pub(super) const TOKEN_NAMES: u128 = HORIZON + 6;
/// The [marks of the cluster's steady time](super::steady_marks).
pub(super) const STEADY_MARKS: u128 = HORIZON + 7;

/// Whether a row with this expiry is a receipt within its lifetime.
pub(super) fn is_current(expires: Timestamp) -> bool {
    expires.0 < RETAINED
}

/// The retained receipts of each caller. It follows from their rows.
#[derive(Default)]
pub(super) struct Retained {
    by_caller: BTreeMap<Identity, Holding>,
    /// Each caller of `by_caller`, after their holding's weight.
    by_weight: BTreeSet<(u64, Identity)>,
    /// What those weigh, which leaves out the pages.
    weight: u64,
    pub(super) pages: Pages,
}

#[derive(Default)]
struct Holding {
    weight: u64,
    receipts: BTreeSet<Rank>,
}

/// The order in which a caller's receipts make room. A dated key's goes first, since its retry is then still safe.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_undated: bool,
    expires: Timestamp,
    key: u128,
}

impl Retained {
    /// `sign` is 1 for a row that has come, and -1 for one that has gone.
    pub(super) fn count(&mut self, row: &[u8], sign: i64) {
        let ((caller, Identity(key)), expires, Blob(receipt)) =
            unpack::<(Key, Timestamp, Blob)>(row);
        if expires == NEVER {
            return;
        }
        let receipt = KeyedReceipt::decode(&receipt).ok();
        let weight = sign * (row.len() as u64 + RETAINED_RECEIPT_BYTES).cast_signed();
        if receipt.as_ref().is_some_and(|it| it.is_page(caller, key)) {
            return self.pages.count(key, weight);
        }
        let rank = Rank {
            is_undated: receipt.is_none_or(|it| it.date.is_none()),
            expires,
            key,
        };

        let holding = self.by_caller.entry(caller).or_default();
        self.by_weight.remove(&(holding.weight, caller));
        holding.weight = holding.weight.wrapping_add_signed(weight);
        self.weight = self.weight.wrapping_add_signed(weight);
        match sign > 0 {
            true => holding.receipts.insert(rank),
            false => holding.receipts.remove(&rank),
        };
        match holding.receipts.is_empty() {
            true => drop(self.by_caller.remove(&caller)),
            false => drop(self.by_weight.insert((holding.weight, caller))),
        }
    }

    /// The receipt that must go first, if they weigh more than their room.
    fn excess(&self, room_bytes: u64) -> Option<(Identity, Rank)> {
        let left = room_bytes - self.pages.weight.min(room_for_pages(room_bytes));
        let &(_, caller) = self.by_weight.last().filter(|_| self.weight > left)?;
        Some((caller, *self.by_caller.get(&caller)?.receipts.first()?))
    }
}

impl Keys {
    /// What the retained receipts weigh.
    pub(crate) fn retained_bytes(&self) -> u64 {
        self.retained.weight + self.fingerprint_bytes()
    }

    /// The part of that which is fingerprints.
    pub(crate) fn fingerprint_bytes(&self) -> u64 {
        self.retained.pages.weight
    }

    /// Whether fingerprints fill their part of the room, and this caller is one of those whose receipts add to them.
    pub(crate) fn has_filled_room(&self, caller: Identity, room_bytes: u64) -> bool {
        let held = self.retained.by_caller.get(&caller);
        self.fingerprint_bytes() >= room_for_pages(room_bytes)
            && held.is_some_and(|it| it.weight >= self.retained.weight / BUSY_CALLER_DIVISOR)
    }

    pub(crate) fn is_retained(&self, caller: Identity, key: u128) -> bool {
        self.expiry_of(caller, key)
            .is_some_and(|it| !is_current(it))
    }

    /// Whether a key of this date may have had a receipt that has been dropped.
    pub(crate) fn may_have_dropped(
        &self,
        caller: Identity,
        date: Timestamp,
        features: Features,
    ) -> bool {
        let horizons = [(Identity::WORLD, HORIZON), own_horizon(caller)];
        let is_namesake =
            |it: &Identity| features.receipts_outlive_tokens && self.are_namesakes(*it, caller);
        let is_behind = horizons
            .into_iter()
            .chain(
                self.holders
                    .of(HORIZON)
                    .filter(is_namesake)
                    .map(own_horizon),
            )
            .any(|it| self.time_in(it) >= Some(date));
        is_behind && !probe::planted("keys-without-a-horizon")
    }

    /// Notes where a match opens. A restore carries that on, like the other horizons.
    pub(crate) fn note_match_opening(&mut self, position: Position) {
        self.raise(
            (Identity::WORLD, SESSIONS_HORIZON),
            Timestamp(position.0.cast_signed()),
        );
        self.commit();
    }

    /// Where the world opened, if it did so as a match, or has been restored from one that did.
    pub(crate) fn match_opening(&self) -> Option<Position> {
        let horizon = self.time_in((Identity::WORLD, SESSIONS_HORIZON))?;
        horizon.0.try_into().ok().map(Position)
    }

    /// Refuses keys from a day before an administrator's newest, so that an old key is refused in a new world as
    /// in any other.
    pub(crate) fn refuse_a_day_before(&mut self, date: Timestamp) {
        let (everyone, day_before) = (
            (Identity::WORLD, HORIZON),
            date - KEY_RETENTION - HORIZON_STEP,
        );
        if self.time_in(everyone) < Some(day_before - HORIZON_STEP) {
            self.raise(everyone, day_before);
            self.commit();
        }
    }

    /// Does a tick's share of retaining the receipts whose expiry is no later than `cutoff`, and of dropping others.
    /// Returns the administrators to warn that they have lost an undated key's receipt before its day was over.
    pub(crate) fn expire_or_retain(
        &mut self,
        cutoff: Timestamp,
        now: Timestamp,
        room_bytes: u64,
        features: Features,
    ) -> Vec<Identity> {
        let mut warned = Vec::new();
        let (skipped, retention) = match features.retention_ignores_leaps {
            true => (self.skip_gap(now), STEADY_RETENTION),
            false => (Duration::ZERO, KEY_RETENTION),
        };
        for _ in 0..MAX_TICK_EXPIRED_KEYS {
            if let Some((caller, Rank { key, expires, .. })) = self.retained.excess(room_bytes) {
                let horizon = match features.receipts_leave_fingerprints && caller.is_owner() {
                    true => self.shrink((caller, key), expires, room_bytes),
                    false => own_horizon(caller),
                };
                let is_dated = self.drop_receipt((caller, key), horizon);
                if !is_dated
                    && caller != Identity::WORLD
                    && self.time_in((caller, WARNED)) < Some(now - RETENTION_WARNING_INTERVAL)
                {
                    self.raise((caller, WARNED), now);
                    warned.push(caller);
                }
            } else if let Some(((caller, key), _)) = self.oldest().filter(|it| it.1 <= cutoff) {
                self.end_lifetime(caller, key.0, now - skipped, features);
            } else if let Some((caller, key)) = self.retained_before(cutoff - skipped - retention) {
                self.drop_receipt((caller, key.0), (Identity::WORLD, HORIZON));
            } else {
                break;
            }
            self.commit();
        }
        warned
    }

    /// Leaves a fingerprint of an administrator's receipt that is about to go early, and returns the horizon to raise.
    /// Its retry may come under any name, so a dated key that gets no fingerprint raises everyone's.
    fn shrink(
        &mut self,
        (caller, key): (Identity, u128),
        retained: Timestamp,
        room_bytes: u64,
    ) -> (Identity, u128) {
        let receipt = self.get(caller, key).expect("it is retained");
        if receipt.date.is_some()
            && self.fingerprint_bytes() >= room_bytes / ROOM_PER_DATED_FINGERPRINT_BYTE
        {
            return (Identity::WORLD, HORIZON);
        }
        self.add_fingerprint((caller, key), retained, &receipt);
        own_horizon(caller)
    }

    /// Drops some of the retained rows whose day is over. A world has no ticks while it only refuses requests.
    pub(crate) fn expire_retained(&mut self, now: Timestamp) {
        let cutoff = now - self.skip_gap(now) - STEADY_RETENTION;
        for _ in 0..MAX_TICK_EXPIRED_KEYS {
            let Some((caller, key)) = self.retained_before(cutoff) else {
                break;
            };
            self.drop_receipt((caller, key.0), (Identity::WORLD, HORIZON));
            self.commit();
        }
    }

    /// Notes a tick, and returns how far steady time is behind.
    fn skip_gap(&mut self, now: Timestamp) -> Duration {
        let mut skipped = self
            .time_in(SKIPPED)
            .unwrap_or_default()
            .since(Timestamp(0));
        let noted = self.time_in(LAST_TICK);
        if noted <= Some(now - TICK_NOTE_INTERVAL)
            && let Some((_, newest)) = self.first_retained(NEVER, Direction::Backward)
        {
            // No tick is noted while nothing is retained.
            let last = (Timestamp(newest.0 - RETAINED) + skipped).max(noted.unwrap_or_default());
            skipped += now.since(last + MAX_COUNTED_GAP);
            self.raise(SKIPPED, Timestamp(0) + skipped);
            self.raise(LAST_TICK, now);
            self.commit();
        }
        skipped
    }

    /// The expiry for a receipt that has come from another world, where it had this one. If the row is a horizon
    /// instead, this world's is raised to it, and there is none. The caller commits.
    pub(super) fn inherit(
        &mut self,
        ((caller, Identity(key)), expired): (Key, Timestamp),
        receipt: &KeyedReceipt,
        expires: Timestamp,
    ) -> Option<Timestamp> {
        if expired != NEVER {
            let is_retained = !is_current(expired) && caller.is_owner();
            return Some(if is_retained {
                retained_since(expires)
            } else {
                // The receipt of a key from a fast clock must still outlast its date.
                let outlasting = receipt.date.map_or(expires, |it| it + RECEIPT_LIFETIME);
                outlasting.clamp(expires, expires + KEY_RETENTION)
            });
        }
        if key == TOKEN_NAMES {
            self.add_names(receipt.held_names());
        }
        // Each caller's own is merged into everyone's, so that a restore cannot bring rows that never expire.
        if let (HORIZON | PLAYERS_HORIZON | SESSIONS_HORIZON, Some(date)) =
            (key, receipt.held_time())
        {
            self.raise((Identity::WORLD, key), date);
        }
        None
    }

    fn end_lifetime(&mut self, caller: Identity, key: u128, now: Timestamp, features: Features) {
        probe::reached("world: a keyed receipt expired");
        // Without a digest, the key was a gateway's own.
        let may_be_retried = |it: &KeyedReceipt| {
            it.held().is_none() && it.sent.as_ref().is_none_or(|it| it.digest.is_some())
        };
        // The world's own receipt for no action is the end of an upgrade, which a retry of its publish is told.
        let is_upgrade = |it: &KeyedReceipt| {
            features.retains_followed_upgrades && caller == Identity::WORLD && it.action == 0
        };
        let is_retained =
            |it: &KeyedReceipt| (caller.is_owner() || is_upgrade(it)) && may_be_retried(it);
        match self.get(caller, key).filter(is_retained) {
            Some(receipt) => self.write(caller, key, retained_since(now), &receipt),
            None => drop(self.drop_receipt((caller, key), own_horizon(caller))),
        }
    }

    /// Says whether its key had a date, and so will be refused from now on.
    fn drop_receipt(&mut self, (caller, key): (Identity, u128), horizon: (Identity, u128)) -> bool {
        let date = self.get(caller, key).and_then(|it| it.date);
        self.store
            .delete(RECEIPTS, &(caller, Identity(key)).to_packed());
        date.inspect(|&date| self.raise(horizon, date)).is_some()
    }

    /// The oldest retained receipt, if its lifetime ended before `time`.
    fn retained_before(&self, time: Timestamp) -> Option<Key> {
        self.first_retained(retained_since(time), Direction::Forward)
            .map(|it| it.0)
    }

    /// The first, from one end, of the retained receipts whose rows have an expiry below `end`.
    fn first_retained(&self, end: Timestamp, direction: Direction) -> Option<(Key, Timestamp)> {
        if self.retained_bytes() == 0 {
            return None;
        }
        let [from, to] = [Timestamp(RETAINED), end].map(|it| it.to_packed());
        let range = KeyRange::new(Bound::Included(&from), Bound::Excluded(&to));
        let mut rows = self.tables().scan(RECEIPTS, BY_EXPIRY, &range, direction);
        rows.next().map(unpack)
    }

    fn time_in(&self, (caller, key): (Identity, u128)) -> Option<Timestamp> {
        self.get(caller, key)?.held_time()
    }

    fn raise(&mut self, (caller, key): (Identity, u128), time: Timestamp) {
        if self.time_in((caller, key)) < Some(time) {
            self.write(
                caller,
                key,
                NEVER,
                &KeyedReceipt::holding(&time.to_packed()),
            );
        }
    }
}

impl KeyedReceipt {
    fn held_time(&self) -> Option<Timestamp> {
        Timestamp::from_packed(self.held()?).ok()
    }
}

fn own_horizon(caller: Identity) -> (Identity, u128) {
    match caller.is_owner() {
        true => (caller, HORIZON),
        false => (Identity::WORLD, PLAYERS_HORIZON),
    }
}

fn room_for_pages(room_bytes: u64) -> u64 {
    room_bytes - room_bytes / ROOM_PER_WHOLE_RECEIPT_BYTE
}

pub(super) fn retained_since(time: Timestamp) -> Timestamp {
    Timestamp(RETAINED + time.0.clamp(0, RETAINED - 2))
}
