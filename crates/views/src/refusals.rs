//! Why a view cannot be loaded, as its client is told.
//!
//! A client that is refused for good while it restores its view loses the whole of it. But a load fails
//! only for what is in the rows, which other players write, and they may yet change.

use reprise_actor::{Purpose, Watch};
use reprise_query::LiveQuery;
use reprise_types::{Error, ErrorCode};

use crate::limits::UNLOADABLE_VIEW_WAIT;

/// Whether the client had this view before.
#[derive(Clone, Copy)]
pub(super) enum Restoring {
    Surely,
    /// After an upgrade, or in a new session, it cannot say where from.
    Perhaps,
    No,
}

impl Restoring {
    pub(super) fn of(watch: &Watch) -> Self {
        match (watch.resume_from, watch.purpose) {
            (Some(_), _) => Self::Surely,
            (None, Purpose::FirstView) => Self::Perhaps,
            (None, _) => Self::No,
        }
    }

    pub(super) fn refusal(self, error: Error) -> Error {
        let is_passing = match self {
            Self::Surely => true,
            Self::Perhaps => LiveQuery::is_spoilt_by_rows(&error),
            Self::No => false,
        };
        match is_passing {
            true => (ErrorCode::Throttled.because(error.message)).retry_after(UNLOADABLE_VIEW_WAIT),
            false => error,
        }
    }
}
