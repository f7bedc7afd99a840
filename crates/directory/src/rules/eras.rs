//! The rule for going on after an accepted loss, which may have taken any of the directory's last entries.

use reprise_store::Store;
use reprise_types::Revision;
use reprise_types::probe::planted;

use crate::schema::{NODES, WORLDS};
use crate::{IDS_PER_ERA, tokens};

/// Those entries may have given out ids, whose worlds and nodes are still about. They may also have revoked
/// tokens, and nothing says which.
pub(super) fn begin(store: &mut Store, era: u32, revision: Revision) {
    if u64::from(era) <= crate::era(store.tables()) {
        return;
    }
    for table in [WORLDS, NODES]
        .into_iter()
        .skip(planted("era-keeps-its-ids").into())
    {
        store.raise_counter(table, u64::from(era) * IDS_PER_ERA);
    }
    if planted("era-keeps-its-tokens") {
        return;
    }
    let holders = crate::grants(store.tables()).filter_map(|it| it.0.administrator_number());
    for number in holders.collect::<Vec<_>>() {
        tokens::revoke(store, number, revision);
    }
}
