//! The tagged sections of a snapshot's header, which let a feature add state without a new format.
//!
//! A section is left out while its value is the default, and is read as the default when it is absent. So an
//! older snapshot loads, and an older binary reads a newer one's snapshot until a new feature has been used.
//! A section that this binary does not know is refused, since passing over it would lose state.

use std::collections::BTreeMap;
use std::sync::Arc;

use reprise_types::{Bytes, Malformed, SessionId, wire};
use serde::Serialize;

use crate::game::{DraftRoom, FailedTimers, FormerReducers, Relapses, Retired, Trace};
use crate::service::Service;

/// Declares [`Sections`] from rows that each give a tag, a field and its type.
macro_rules! sections {
    ($($(#[doc = $doc:literal])+ $tag:literal => $name:ident: $ty:ty,)+) => {
        /// The state that follows the fixed part of a header.
        #[derive(Clone, Debug, Default)]
        pub(crate) struct Sections {
            $($(#[doc = $doc])+ pub(crate) $name: $ty,)+
        }

        impl Sections {
            /// Appends a map from each tag to its encoded value.
            pub(super) fn write(&self, out: &mut Vec<u8>) {
                let all = [$(($tag, unless_default(&self.$name)),)+];
                let present = all.into_iter().filter_map(|(tag, bytes)| Some((tag, bytes?)));
                wire::write(out, &BTreeMap::from_iter(present));
            }

            pub(super) fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
                let mut sections = Self::default();
                for (tag, bytes) in wire::decode::<BTreeMap<String, Bytes>>(bytes)? {
                    match tag.as_str() {
                        $($tag => sections.$name = wire::decode(&bytes)?,)+
                        _ => return Err(Malformed("its header has a section from a later release")),
                    }
                }
                Ok(sections)
            }
        }
    };
}

// The tags are on disk. Once a tag has been released, neither it nor the encoding of its type may change.
sections! {
    /// The latest era that has begun.
    "era" => era: u64,
    /// The marks of service, by which receipts expire.
    "service" => service: Service,

    /// The size beyond which the world's nodes have no room for it.
    "cap" => cap_bytes: Option<u64>,
    /// What the world's indexes used when they began to count towards the quota.
    "allowance" => allowance_bytes: u64,

    /// What the keyed receipts may weigh in all, if they are small.
    "receipt-limit" => receipt_limit_bytes: u64,
    /// Whether a restore that has yet to open has brought receipts.
    "carrying" => is_carrying: bool,
    /// The accounts that it has brought.
    "carried-accounts" => carried_accounts: Arc<crate::inputs::CarriedAccounts>,
    /// Which of its sessions `connect` has yet to see.
    "carried-unannounced" => carried_unannounced: Arc<std::collections::BTreeSet<SessionId>>,
    /// The worlds that this one comes from.
    "ancestors" => ancestors: Vec<reprise_types::input::Ancestor>,

    /// What is added to a position to make a session's id.
    "session-offset" => session_offset: u64,
    /// The sessions' accounts. In memory each session holds its own, and this is empty.
    "accounts" => accounts: BTreeMap<SessionId, Bytes>,

    /// The memory that the pending upgrade has been given.
    "upgrade-room" => upgrade_room: Option<DraftRoom>,
    /// The signatures that upgrades have taken from reducers.
    "former-reducers" => former: Arc<FormerReducers>,
    /// The names and types that upgrades have taken from columns.
    "retired-names" => retired: Arc<Retired>,
    /// The tables whose overdue timers may be going round in a circle.
    "relapses" => relapses: Relapses,
    /// The timers whose reducers have failed.
    "failed-timers" => failed_timers: Arc<FailedTimers>,

    /// The outbox, the inboxes and the settings.
    "outside" => outside: Arc<crate::outside::Outside>,
    /// What those know of the world's place among the others.
    "lineage" => lineage: crate::outside::Lineage,

    /// The hash of every write, event and result so far.
    "trace" => trace: Trace,
}

fn unless_default<T: Default + Serialize>(value: &T) -> Option<Bytes> {
    let encoded = wire::encode(value);
    (encoded != wire::encode(&T::default())).then(|| encoded.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encoded(sections: &[(&str, u64)]) -> Vec<u8> {
        let sections = (sections.iter()).map(|(tag, it)| (tag, Bytes::from(wire::encode(it))));
        wire::encode(&BTreeMap::from_iter(sections))
    }

    #[test]
    fn only_what_differs_from_the_default_is_written_and_the_rest_is_read_as_the_default() {
        let mut bytes = Vec::new();
        let sections = Sections {
            era: 7,
            ..Sections::default()
        };

        sections.write(&mut bytes);

        assert_eq!(bytes, encoded(&[("era", 7)]));
        let read = Sections::decode(&bytes).unwrap();
        assert_eq!((read.era, read.cap_bytes), (7, None));
    }

    #[test]
    fn an_unknown_section_is_refused() {
        assert!(Sections::decode(&encoded(&[("era", 7), ("weather", 1)])).is_err());
    }
}
