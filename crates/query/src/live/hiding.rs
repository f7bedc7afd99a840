//! Finding out whether a query with `EVERY` may have rows that its player can no longer see, without running it.
//!
//! A row that is deleted counts too. Otherwise an early sample would tell a player that it had only been hidden.

use reprise_store::Tables;
use reprise_types::protocol::delta::{self, Operation};
use reprise_types::{Identity, TableId};

use super::{LiveQuery, Past};
use crate::limits::PLANNED_BYTES_PER_ROW_CHARGE;
use crate::{Budget, Catalog};

impl Catalog {
    /// Whether the viewer has lost a row of a table that the query reads under a rule, or it costs too much to tell.
    pub fn has_lost_rows(
        &self,
        query: &LiveQuery,
        viewer: Identity,
        (tables, past): (&Tables, &Past),
        budget: &mut Budget,
    ) -> bool {
        let mut has_lost = |id: TableId| {
            let sql = format!("SELECT * FROM \"{}\"", self.schema().table(id).name);
            let visible = self.live(&sql, viewer).ok()?;
            // Its plan lacks what the rule reads only if it can match none of these rows.
            if !visible.tables().all(|id| query.tables().any(|it| it == id)) {
                return Some(false);
            }
            (budget.spend_rows(visible.footprint() / PLANNED_BYTES_PER_ROW_CHARGE)).ok()?;
            let changes = past.resume(tables, &[visible], budget)?;
            let mut operations = delta::operations(&changes[0]);
            Some(operations.any(|it| matches!(it, Ok(Operation::Remove(_)))))
        };
        query
            .ruled_tables()
            .iter()
            .any(|&id| has_lost(id).unwrap_or(true))
    }
}
