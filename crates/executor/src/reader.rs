//! Reading a world without holding it up.
//!
//! A read is first tried on the world's own thread with a small budget, which nearly all fit. One
//! that does not is run again on another thread, over a frozen view. Freezing is not free: while a
//! view lives, the world copies each node that it changes.

use reprise_actor::{Done, Edition, Effect, Ticket};
use reprise_query::{Budget, Query};
use reprise_store::Tables;
use reprise_types::probe::reached;
use reprise_types::protocol::Rows;
use reprise_types::{Error, ErrorCode, Position, WorldId};

use super::quotas::Permit;
use crate::limits::{
    MAX_OWNER_QUERY_BYTES, MAX_OWNER_QUERY_ROWS, MAX_PLAYER_QUERY_BYTES, MAX_QUERY_BYTES,
    MAX_QUERY_ROWS,
};

/// A world as it stands between two entries.
pub(super) struct Reader<'a> {
    pub world: WorldId,
    pub tables: &'a Tables,
    pub position: Position,
    pub edition: Edition,
    pub inline: Budget,
}

impl Reader<'_> {
    pub(super) fn query(
        &self,
        ticket: Ticket,
        edition: Edition,
        permit: Permit,
        query: Query,
    ) -> Effect {
        let (world, position) = (self.world, self.position);
        let respond = move |rows| ticket.done(world, Done::Queried(rows));
        if edition != self.edition {
            return ticket.done(world, Done::Outdated);
        }
        let run = move |tables: &Tables, budget: Budget, permit: &Permit| {
            let bytes = match permit.is_owners {
                true => budget.bytes,
                false => budget.bytes.min(MAX_PLAYER_QUERY_BYTES),
            };
            let rows =
                permit.spend(Budget { bytes, ..budget }, |left| query.spend(tables, left))?;
            Ok(Rows {
                position,
                columns: query.columns().to_vec(),
                rows,
            })
        };

        match run(self.tables, self.inline, &permit) {
            Err(error) if is_too_costly(&error) => {
                let job = self.elsewhere(permit, move |tables, budget, permit| {
                    respond(run(tables, budget, permit))
                });
                job.unwrap_or_else(|error| respond(Err(error)))
            }
            rows => respond(rows),
        }
    }

    /// A job that reads a frozen view with the viewer's whole budget.
    pub(super) fn elsewhere(
        &self,
        permit: Permit,
        read: impl FnOnce(&Tables, Budget, &Permit) -> Effect + Send + 'static,
    ) -> Result<Effect, Error> {
        permit.check_room_for_job()?;
        reached("node: a read moves to a frozen view");
        let (rows, bytes) = match permit.is_owners {
            // A job cannot be stopped, and its thread is shared with other worlds. This is enough to
            // read every row many times over, and not to pair each with every other.
            true if permit.is_for_issued_token => (
                MAX_QUERY_ROWS + self.tables.logical_bytes() as usize,
                MAX_OWNER_QUERY_BYTES,
            ),
            true => (MAX_OWNER_QUERY_ROWS, MAX_OWNER_QUERY_BYTES),
            false => (MAX_QUERY_ROWS, MAX_QUERY_BYTES),
        };
        let frozen = self.tables.clone();
        Ok(Effect::job("read", move || {
            read(&frozen, Budget { rows, bytes }, &permit)
        }))
    }
}

pub(super) fn is_too_costly(error: &Error) -> bool {
    error.code == ErrorCode::QueryTooCostly
}
