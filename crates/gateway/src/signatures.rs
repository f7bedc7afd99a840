//! Which form of a reducer a socket's call was packed for.
//!
//! A client sends only calls that fit the newest schema which it has read. But a call that arrives
//! after an upgrade may have left before the news did, so a client says when it has read the news.

use std::collections::BTreeMap;

use reprise_types::probe::reached;
use reprise_types::{Error, ErrorCode, Position, Schema, Signature};

use crate::limits::MAX_CHANGED_REDUCERS;

/// Where an upgrade last changed or dropped each reducer, while some client may not know of that.
#[derive(Default)]
pub(super) struct ChangedReducers(BTreeMap<String, Position>);

/// How much one client is known to have read.
pub(super) struct Informed {
    /// Every change of a reducer up to here.
    pub position: Position,
}

impl ChangedReducers {
    /// Forgets what every client knew by `known_to_all`, and says whether there is room for the rest.
    pub(super) fn note(
        &mut self,
        (old, new): (&Schema, &Schema),
        position: Position,
        known_to_all: Position,
    ) -> bool {
        self.0.retain(|_, at| *at > known_to_all);
        let has_room = self.0.len() <= MAX_CHANGED_REDUCERS;
        let changed = old.reducers_changed_in(new);
        (self.0).extend(changed.map(|name| (name.to_owned(), position)));
        has_room
    }
}

impl Informed {
    pub(super) fn at(position: Position) -> Self {
        Self { position }
    }

    /// Refuses a call that may have been packed for another form of its reducer.
    #[inline]
    pub(super) fn check(&self, reducer: &str, changed: &ChangedReducers) -> Result<(), Error> {
        if changed.0.get(reducer).is_none_or(|at| *at <= self.position) {
            return Ok(());
        }
        reached("node: a call may have been packed before an upgrade");
        Err(Signature::misfit(reducer))
    }
}

pub(super) fn reconnect() -> Error {
    ErrorCode::Unavailable.because("an upgrade has changed a reducer; reconnect")
}
