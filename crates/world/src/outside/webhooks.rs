//! The ids of the webhooks that have run, so that a provider's retry runs nothing.

use reprise_types::Timestamp;
use serde::{Deserialize, Serialize};

use super::hashed_map::HashedMap;
use crate::limits::{DELIVERY_LIFETIME, MAX_DELIVERIES};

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

    pub(super) fn bytes(&self) -> u64 {
        self.ids.bytes() + self.by_time.bytes()
    }

    pub(super) fn is_sound(&self) -> bool {
        self.ids.is_sound() && self.by_time.is_sound()
    }

    pub(crate) fn has(&self, id: &DeliveryId) -> bool {
        self.ids.get(id).is_some()
    }

    /// Forgets a few that have had their time, and says whether another can be remembered.
    pub(crate) fn make_room(&mut self, now: Timestamp) -> bool {
        let oldest = self.by_time.iter().take(4).map(|it| *it.0);
        for key in Vec::from_iter(oldest.filter(|it| it.0 + DELIVERY_LIFETIME < now)) {
            self.by_time.remove(&key);
            self.ids.remove(&key.1);
        }
        self.ids.len() < MAX_DELIVERIES
    }

    pub(crate) fn add(&mut self, time: Timestamp, id: DeliveryId) {
        if !self.has(&id) && self.ids.len() < MAX_DELIVERIES {
            self.ids.insert(id, ());
            self.by_time.insert((time, id), ());
        }
    }
}
