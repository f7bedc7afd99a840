//! The limits that a world keeps in its own state, because they decide what its inputs do.

use std::collections::BTreeMap;

use reprise_types::{ReducerId, Timestamp, wire};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Limits {
    pub(crate) default_quota_bytes: Option<u64>,
    pub(crate) own_quota_bytes: Option<u64>,
    /// Until when each reducer's timers wait, after one of them looped or bred.
    pub(crate) paused_until: BTreeMap<ReducerId, Timestamp>,
    /// A snapshot has it apart from the rest, which is as earlier releases wrote it.
    #[serde(skip)]
    pub(crate) cap_bytes: Option<u64>,
    /// Likewise. What its indexes used when they began to count, which is added until a quota is set.
    #[serde(skip)]
    pub(crate) allowance_bytes: u64,
    /// Likewise. What its keyed receipts may weigh in all, if they are small.
    #[serde(skip)]
    pub(crate) receipt_limit_bytes: u64,
}

impl Limits {
    pub(crate) fn quota_bytes(&self) -> Option<u64> {
        let quota = self.own_quota_bytes.or(self.default_quota_bytes)?;
        Some(quota.saturating_add(self.allowance_bytes))
    }

    pub(crate) fn hash(&self) -> u128 {
        let cap = (self.cap_bytes).map_or(0, |it| xxh3_128(&it.to_le_bytes()));
        let additions = cap.wrapping_add(self.allowance_bytes.into());
        let additions = additions.wrapping_add(u128::from(self.receipt_limit_bytes) << 64);
        match *self == Self::default() {
            true => 0,
            false => xxh3_128(&wire::encode(self)).wrapping_add(additions),
        }
    }
}
