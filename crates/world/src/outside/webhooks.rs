//! The ids of the webhooks that have run, so that a provider's retry runs nothing.

use reprise_types::{Features, Revision, Timestamp};
use serde::{Deserialize, Serialize};

use super::hashed_map::HashedMap;
use crate::limits::{
    DELIVERY_LIFETIME, DELIVERY_LIFETIME_GAPS, MAX_COUNTED_GAP, MAX_DELIVERIES,
    MAX_UNAGED_DELIVERIES,
};

pub(crate) type DeliveryId = [u8; 16];

/// What shows that an id has had its days.
#[derive(Clone, Copy)]
pub(crate) enum Aging {
    /// The cluster's steady time, by which those up to this time of the world's have.
    Steady(Option<Timestamp>),
    /// The gaps between later deliveries. Only logs of revision 7 go by these.
    ByGaps,
    /// The world's time alone. Only logs of revision 7 and earlier go by it.
    ByWorldTime,
}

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

    /// Forgets a few that have had their time, and says whether another can be remembered.
    pub(crate) fn make_room(&mut self, now: Timestamp, aging: Aging) -> bool {
        let oldest = self.by_time.iter().take(4).map(|it| *it.0);
        let mut due = Vec::from_iter(oldest.filter(|it| it.0 + DELIVERY_LIFETIME < now));
        let aged = match aging {
            Aging::Steady(aged) => aged,
            Aging::ByGaps if !due.is_empty() && self.ids.len() < MAX_DELIVERIES => {
                self.surely_aged(now)
            }
            Aging::ByGaps | Aging::ByWorldTime => Some(now),
        };
        due.retain(|it| Some(it.0) <= aged);
        for key in &due {
            self.by_time.remove(key);
            self.ids.remove(&key.1);
        }
        match aging {
            Aging::Steady(None) => self.ids.len() < MAX_UNAGED_DELIVERIES,
            _ => self.ids.len() < MAX_DELIVERIES || !due.is_empty(),
        }
    }

    /// The time of the latest delivery that has had its lifetime even if the world's time has leapt. It goes back
    /// from one delivery to another, at least an hour at a step, so a leap of any length is one step.
    fn surely_aged(&self, now: Timestamp) -> Option<Timestamp> {
        (0..DELIVERY_LIFETIME_GAPS).try_fold(now, |time, _| {
            let latest = (time - MAX_COUNTED_GAP, [u8::MAX; 16]);
            self.by_time.last_key_through(latest).map(|it| it.0)
        })
    }

    pub(crate) fn add(&mut self, time: Timestamp, id: DeliveryId, revision: Revision) {
        let most = match Features::at(revision).keeps_steady_time {
            true => MAX_UNAGED_DELIVERIES,
            false => MAX_DELIVERIES,
        };
        if !self.has(&id) && self.ids.len() < most {
            self.ids.insert(id, ());
            self.by_time.insert((time, id), ());
        }
    }
}
