//! What the game's `connect` would have said of a reader over HTTP, at each position.
//!
//! One copy asks `connect` alone, at a position that the answer does not name. So a query's answer or
//! refusal must be right for some position that the query could have read.

use std::collections::BTreeMap;
use std::time::Duration;

use reprise_types::{Identity, Position};

use crate::model::Model;

/// A copy asks with its own clock, which may be far ahead of the world's, so a ban may have run out.
const MUCH_LATER: Duration = Duration::from_secs(100 * 365 * 86_400);

#[derive(Default)]
pub(crate) struct Admissions(BTreeMap<Identity, BTreeMap<Position, Verdicts>>);

/// What `connect` may say, from one position until the next that has an entry.
#[derive(Clone, Copy, PartialEq)]
enum Verdicts {
    Admits,
    Refuses,
    Either,
}

impl Admissions {
    /// Starts to ask about a reader. Nothing is known of earlier positions.
    pub(crate) fn follow(&mut self, reader: Identity) {
        (self.0).insert(reader, [(Position(0), Verdicts::Either)].into());
    }

    pub(super) fn ask(&mut self, model: &mut Model) {
        for (&reader, verdicts) in &mut self.0 {
            let now = match model.admits(reader, Duration::ZERO) {
                true => Verdicts::Admits,
                false if model.admits(reader, MUCH_LATER) => Verdicts::Either,
                false => Verdicts::Refuses,
            };
            if verdicts.values().next_back() != Some(&now) {
                verdicts.insert(model.position, now);
            }
        }
    }

    pub(crate) fn may_admit(&self, reader: Identity, since: Position) -> bool {
        reader.is_owner() || self.since(reader, since).any(|it| it != Verdicts::Refuses)
    }

    pub(crate) fn may_refuse(&self, reader: Identity, since: Position) -> bool {
        self.since(reader, since).any(|it| it != Verdicts::Admits)
    }

    fn since(&self, reader: Identity, position: Position) -> impl Iterator<Item = Verdicts> {
        self.0.get(&reader).into_iter().flat_map(move |verdicts| {
            let at = verdicts.range(..=position).next_back();
            at.into_iter()
                .chain(verdicts.range(position..))
                .map(|it| *it.1)
        })
    }
}
