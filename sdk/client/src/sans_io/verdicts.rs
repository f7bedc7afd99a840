//! The verdicts of calls that have run, until the game may hear of them.
//!
//! It hears of them in the order of the calls, which is that of their positions, and only once the
//! view shows their effects. After a change of node, replies can come in neither order.

use std::collections::BTreeMap;

use reprise_types::{Moment, Position, Sequence};

use super::View;
use crate::Verdict;

#[derive(Debug, Default)]
pub(super) struct Verdicts(BTreeMap<Sequence, Held>);

#[derive(Debug)]
pub(super) struct Held {
    pub(super) verdict: Verdict,
    /// Where the view must be.
    pub(super) position: Position,
    pub(super) deadline: Option<Moment>,
}

impl Verdicts {
    pub(super) fn hold(&mut self, call: Sequence, held: Held) {
        self.0.insert(call, held);
    }

    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    /// Takes the oldest, unless it must wait for the view or for the oldest `unanswered` call.
    pub(super) fn release(
        &mut self,
        unanswered: Option<Sequence>,
        view: &mut View,
    ) -> Option<(Sequence, Held)> {
        let first = self.0.first_entry()?;
        let is_next = unanswered.is_none_or(|it| it > *first.key());
        (is_next && view.reach(first.get().position)).then(|| first.remove_entry())
    }

    pub(super) fn forget(&mut self, call: Sequence) -> bool {
        self.0.remove(&call).is_some()
    }

    /// Their positions need mean nothing to a new session.
    pub(super) fn session_began(&mut self) {
        (self.0.values_mut()).for_each(|held| held.position = Position(0));
    }
}
