//! Which form of a reducer a socket's call was packed for.
//!
//! A client sends only calls that fit the newest schema which it has read. But a call that arrives
//! after an upgrade may have left before the news did, so a client says when it has read the news.

use std::collections::BTreeMap;

use reprise_types::evolution::can_call;
use reprise_types::input::Invocation;
use reprise_types::probe::reached;
use reprise_types::{Error, ErrorCode, Position, Reducer, Schema, Signature};

use crate::limits::MAX_CHANGED_REDUCERS;

/// Where an upgrade last changed or dropped each reducer, while some client may not know of that.
#[derive(Default)]
pub(super) struct ChangedReducers(BTreeMap<String, Change>);

struct Change {
    at: Position,
    /// The form that it had before, if it has only grown, and where it got that form.
    former: Option<(Reducer, Position)>,
}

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
        self.0.retain(|_, it| it.at > known_to_all);
        let has_room = self.0.len() <= MAX_CHANGED_REDUCERS;
        for name in old.reducers_changed_in(new) {
            let [before, after] = [old, new].map(|it| it.reducer_id(name).map(|id| it.reducer(id)));
            let grown = before.filter(|before| after.is_some_and(|after| can_call(before, after)));
            let since = self.0.get(name).map_or(Position(0), |it| it.at);
            let (at, former) = (position, grown.map(|it| (it.clone(), since)));
            self.0.insert(name.to_owned(), Change { at, former });
        }
        has_room
    }
}

impl Informed {
    pub(super) fn at(position: Position) -> Self {
        Self { position }
    }

    /// If a call was packed for another form of its reducer, this signs it with that form for the world to
    /// translate, or else refuses it. A client may have signed it already, and the world checks that.
    #[inline]
    pub(super) fn check(
        &self,
        call: Invocation,
        changed: &ChangedReducers,
    ) -> Result<Invocation, Error> {
        if call.target().1.is_some() {
            return Ok(call);
        }
        let Some(change) = changed
            .0
            .get(&call.reducer)
            .filter(|it| it.at > self.position)
        else {
            return Ok(call);
        };
        reached("node: a call may have been packed before an upgrade");
        match &change.former {
            Some((former, since)) if *since <= self.position => {
                former.check_arguments(&call.arguments)?;
                Ok(call.signed(Signature::of(former)))
            }
            _ => Err(Signature::misfit(&call.reducer)),
        }
    }
}

pub(super) fn reconnect() -> Error {
    ErrorCode::Unavailable.because("an upgrade has changed a reducer; reconnect")
}
