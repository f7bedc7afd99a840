//! The ids of the webhooks that have run, so that a provider's retry runs nothing.

use reprise_types::Timestamp;
use serde::{Deserialize, Serialize};

use super::hashed_map::HashedMap;
use crate::limits::{DELIVERY_LIFETIME, DELIVERY_LIFETIME_GAPS, MAX_COUNTED_GAP, MAX_DELIVERIES};

pub(crate) type DeliveryId = [u8; 16];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Deliveries {
    ids: HashedMap<DeliveryId, ()>,
    pub(super) by_time: HashedMap<(Timestamp, DeliveryId), ()>,
}

impl Deliveries {
    pub(super) fn hash(&self) -> u128 {
        self.ids.hash().wrapping_add(self.by_time.hash())
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.ids.bytes() + self.by_time.bytes()
    }

    pub(super) fn is_sound(&self) -> bool {
        self.ids.is_sound() && self.by_time.is_sound()
    }

    pub(crate) fn has(&self, id: &DeliveryId) -> bool {
        self.ids.get(id).is_some()
    }

    /// Forgets a few that have had their time, and says whether another can be remembered. A lull looks just like a
    /// leap of the world's time, so it counts in full if the world is short of room.
    pub(crate) fn make_room(&mut self, now: Timestamp, counts_lulls: bool) -> bool {
        let oldest = self.by_time.iter().take(4).map(|it| *it.0);
        let mut due = Vec::from_iter(oldest.filter(|it| it.0 + DELIVERY_LIFETIME < now));
        if !counts_lulls && !due.is_empty() && self.ids.len() < MAX_DELIVERIES {
            let aged = self.surely_aged(now);
            due.retain(|it| Some(it.0) <= aged);
        }
        for key in due {
            self.by_time.remove(&key);
            self.ids.remove(&key.1);
        }
        self.ids.len() < MAX_DELIVERIES
    }

    /// The time of the latest delivery that has had its lifetime even if the world's time has leapt. It goes back
    /// from one delivery to another, at least an hour at a step, so a leap of any length is one step.
    fn surely_aged(&self, now: Timestamp) -> Option<Timestamp> {
        (0..DELIVERY_LIFETIME_GAPS).try_fold(now, |time, _| {
            let latest = (time - MAX_COUNTED_GAP, [u8::MAX; 16]);
            self.by_time.last_key_through(latest).map(|it| it.0)
        })
    }

    pub(crate) fn add(&mut self, time: Timestamp, id: DeliveryId) {
        if !self.has(&id) && self.ids.len() < MAX_DELIVERIES {
            self.ids.insert(id, ());
            self.by_time.insert((time, id), ());
        }
    }
}
