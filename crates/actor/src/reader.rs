//! Reading a world without holding it up.
//!
//! A read is first tried on the actor's own thread with a small budget, which nearly all fit. One
//! that does not is run again on another thread, over a frozen view. Freezing is not free: while a
//! view lives, the world copies each node that it changes.

use reprise_query::Budget;
use reprise_store::Tables;
use reprise_types::probe::reached;
use reprise_types::{Error, ErrorCode, WorldId};

use crate::limits::{
    MAX_INLINE_BYTES, MAX_OWNER_QUERY_BYTES, MAX_OWNER_QUERY_ROWS, MAX_QUERY_BYTES, MAX_QUERY_ROWS,
};
use crate::{CatalogVersion, Dated, Effect, FrozenViews, Permit, Tuning};

/// A world as it stands between two entries.
#[allow(missing_docs)]
pub struct Reader<'a> {
    pub world: WorldId,
    pub tables: &'a Tables,
    pub at: Dated,
    pub catalog_version: CatalogVersion,
    pub inline: Budget,
}

impl<'a> Reader<'a> {
    /// With the budget for a read on the present thread.
    pub fn new(
        world: WorldId,
        tables: &'a Tables,
        at: Dated,
        catalog_version: CatalogVersion,
        tuning: &Tuning,
    ) -> Self {
        let inline = Budget {
            rows: tuning.inline_rows,
            bytes: MAX_INLINE_BYTES,
            ..Budget::UNLIMITED
        };
        Self {
            world,
            tables,
            at,
            catalog_version,
            inline,
        }
    }

    /// A job that reads a frozen view with the viewer's whole budget.
    pub fn elsewhere(
        &self,
        permit: Permit,
        views: &FrozenViews,
        read: impl FnOnce(&Tables, Budget, &Permit) -> Effect + Send + 'static,
    ) -> Result<Effect, Error> {
        permit.check_room_for_job()?;
        reached("node: a read moves to a frozen view");
        let budget = permit.whole_budget(self.tables);
        let frozen = views.freeze(self.tables, permit.is_owners)?;
        let counted = permit.begin_job();
        Ok(Effect::read_job(permit.reader, move || {
            let _counted = counted;
            read(&frozen, budget, &permit)
        }))
    }
}

impl Permit {
    /// The most that its read may cost.
    pub fn whole_budget(&self, tables: &Tables) -> Budget {
        let (rows, bytes) = match self.is_owners {
            // A job's thread is shared with other worlds. This is enough to
            // read every row many times over, and not to pair each with every other.
            true if self.is_for_issued_token => (
                MAX_QUERY_ROWS + tables.logical_bytes() as usize,
                MAX_OWNER_QUERY_BYTES,
            ),
            true => (MAX_OWNER_QUERY_ROWS, MAX_OWNER_QUERY_BYTES),
            false => (MAX_QUERY_ROWS, MAX_QUERY_BYTES),
        };
        Budget {
            rows,
            bytes,
            ..Budget::UNLIMITED
        }
    }
}

/// Whether a read ran out of its budget.
pub fn is_too_costly(error: &Error) -> bool {
    error.code == ErrorCode::QueryTooCostly
}
