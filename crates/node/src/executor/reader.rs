//! Reading a world without holding it up.
//!
//! A read is first tried on the world's own thread with a small budget, which nearly all fit. One
//! that does not is run again on another thread, over a frozen view. Freezing is not free: while a
//! view lives, the world copies each node that it changes.

use std::sync::Arc;

use reprise_query::{Budget, Query};
use reprise_store::Tables;
use reprise_types::probe::reached;
use reprise_types::protocol::Rows;
use reprise_types::{Error, ErrorCode, Identity, Position, WorldId};

use super::Edition;
use crate::Effect;
use crate::gateway::{Done, Ticket};
use crate::limits::{MAX_OWNER_QUERY_ROWS, MAX_QUERY_BYTES, MAX_QUERY_JOBS, MAX_QUERY_ROWS};

/// A world as it stands between two entries.
pub(super) struct Reader<'a> {
    pub world: WorldId,
    pub tables: &'a Tables,
    pub position: Position,
    pub edition: Edition,
    pub inline: Budget,
    pub readers: &'a Arc<()>,
}

impl Reader<'_> {
    pub(super) fn query(
        &self,
        ticket: Ticket,
        edition: Edition,
        viewer: Identity,
        query: Query,
    ) -> Effect {
        let (world, position) = (self.world, self.position);
        let respond = move |rows| ticket.done(world, Done::Queried(rows));
        if edition != self.edition {
            return respond(Err(
                ErrorCode::Unavailable.because("the world's module has changed")
            ));
        }
        let run = move |tables: &Tables, budget| {
            let rows = query.run(tables, budget)?;
            Ok(Rows {
                position,
                columns: query.columns().to_vec(),
                rows,
            })
        };

        match run(self.tables, self.inline) {
            Err(error) if is_too_costly(&error) => {
                let job =
                    self.elsewhere(viewer, move |tables, budget| respond(run(tables, budget)));
                job.unwrap_or_else(|error| respond(Err(error)))
            }
            rows => respond(rows),
        }
    }

    /// A job that reads a frozen view with the viewer's whole budget.
    pub(super) fn elsewhere(
        &self,
        viewer: Identity,
        read: impl FnOnce(&Tables, Budget) -> Effect + Send + 'static,
    ) -> Result<Effect, Error> {
        if Arc::strong_count(self.readers) > MAX_QUERY_JOBS {
            return Err(ErrorCode::Overloaded.because("too many large queries are running"));
        }
        reached("node: a read moves to a frozen view");
        let rows = if viewer == Identity::OWNER {
            MAX_OWNER_QUERY_ROWS
        } else {
            MAX_QUERY_ROWS
        };
        let (frozen, counted) = (self.tables.clone(), self.readers.clone());
        Ok(Effect::job("read", move || {
            let effect = read(
                &frozen,
                Budget {
                    rows,
                    bytes: MAX_QUERY_BYTES,
                },
            );
            drop(counted);
            effect
        }))
    }
}

pub(super) fn is_too_costly(error: &Error) -> bool {
    error.code == ErrorCode::QueryTooCostly
}
