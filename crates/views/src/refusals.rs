//! Why a view cannot be loaded, as its client is told.
//!
//! A client that is refused for good while it restores its view loses the whole of it. But a load fails
//! only for what is in the rows, which other players write, and they may yet change.

use reprise_actor::{Done, Purpose, Unloaded, Watch, is_too_costly};
use reprise_query::{Budget, LiveQuery, Loader};
use reprise_store::Tables;
use reprise_types::{Bytes, ErrorCode};

use crate::limits::UNLOADABLE_VIEW_WAIT;

/// Whether to take it that the client had this view before.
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

    pub(super) fn refusal(self, Unloaded { error, culprit }: Unloaded) -> Unloaded {
        let is_passing = match self {
            Self::Surely => true,
            Self::Perhaps => LiveQuery::is_spoilt_by_rows(&error),
            Self::No => false,
        };
        let error = match is_passing {
            true => (ErrorCode::Throttled.because(error.message)).retry_after(UNLOADABLE_VIEW_WAIT),
            false => error,
        };
        Unloaded { error, culprit }
    }
}

pub(super) fn refused(Unloaded { error, culprit }: Unloaded) -> Done {
    match culprit {
        Some(place) => Done::Spoilt(place, error),
        None => Done::Watching(Err(error)),
    }
}

/// Loads each query in turn. If the budget runs out, the one at fault is that which had most of it.
pub(super) fn load_each(
    queries: &[Loader],
    tables: &Tables,
    left: &mut Budget,
) -> Result<Vec<Bytes>, Unloaded> {
    const WHOLE: u128 = 1 << 20;
    let share = |spent: usize, of: usize| spent as u128 * WHOLE / of.max(1) as u128;
    let (rows, bytes) = (left.rows, left.bytes);
    let (mut loaded, mut shares) = (Vec::with_capacity(queries.len()), Vec::new());

    for (place, query) in queries.iter().enumerate() {
        let before = (left.rows, left.bytes);
        match query.load(tables, left) {
            Ok(found) => loaded.push(found),
            Err(error) => {
                let is_shared = is_too_costly(&error) && !LiveQuery::is_spoilt_by_rows(&error);
                shares.push(share(before.0, rows).min(share(before.1, bytes)));
                let costliest = (0..shares.len()).max_by_key(|&it| shares[it]);
                let culprit = costliest.filter(|_| is_shared).or(Some(place));
                return Err(Unloaded { error, culprit });
            }
        }
        let spent = (
            before.0.saturating_sub(left.rows),
            before.1.saturating_sub(left.bytes),
        );
        shares.push(share(spent.0, rows).max(share(spent.1, bytes)));
    }
    Ok(loaded)
}
