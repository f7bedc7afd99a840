//! Telling operators that a node is without its peers because they run another release.

use parking_lot::Mutex;
use reprise_types::{Error, ErrorCode, Moment};

use crate::limits::OTHER_VERSION_REMEMBERED;
use crate::runtime::clock;

/// When a peer was last turned away for its version, with that version and this node's.
static LAST_REFUSED: Mutex<Option<(Moment, u32, u32)>> = Mutex::new(None);

pub(super) fn note_refusal(theirs: u32, ours: u32) {
    *LAST_REFUSED.lock() = Some((clock::steady(), theirs, ours));
}

/// Adds the likely cause to a refusal. Such a peer has proved nothing, so its word changes only the text.
pub(crate) fn explain(mut error: Error) -> Error {
    if error.code == ErrorCode::Unavailable
        && let Some((at, theirs, ours)) = *LAST_REFUSED.lock()
        && clock::steady() < at + OTHER_VERSION_REMEMBERED
    {
        error.message += &format!(
            ". A peer speaks version {theirs} of the peer protocol, and this node version {ours}, so they cannot \
             work together. That machine is not lost: stop every node, and start them all on one release"
        );
    }
    error
}
