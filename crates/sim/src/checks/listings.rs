//! The directory's recent states, by which a refusal is judged.

use std::collections::VecDeque;

use reprise_store::Tables;
use reprise_types::Position;

/// More changes than any storm makes. Only the measuring of a large fleet goes beyond it.
const MOST_LISTINGS: usize = 2000;

#[derive(Default)]
pub(crate) struct Listings(VecDeque<(Position, Tables)>);

impl Listings {
    pub(super) fn note(&mut self, position: Position, tables: &Tables) {
        if self.0.len() == MOST_LISTINGS {
            self.0.pop_front();
        }
        self.0.push_back((position, tables.clone()));
    }

    /// The state at a position, and each later one.
    pub(crate) fn since(&self, position: Position) -> impl Iterator<Item = &Tables> {
        let later = self.0.partition_point(|it| it.0 <= position);
        self.0.range(later.saturating_sub(1)..).map(|it| &it.1)
    }
}
