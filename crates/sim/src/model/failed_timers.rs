//! The timers that are kept because their reducers failed. No run fills their room, and no game here
//! changes the columns of a table of timers.

use std::collections::BTreeMap;

use reprise_types::failed_timers::{Disposal, OrderResult, TimerOrder};
use reprise_types::{Data, FailureKind, Position};
use reprise_world::FailedTimers;

use super::{Fate, Model, Row};
use crate::checks::{Checked, Promise, require};

pub(crate) struct FailedTimer {
    pub(super) table: String,
    pub(super) row: Row,
    pub(super) kind: FailureKind,
}

impl Model {
    /// Its result gives no reasons, since those are only wording.
    pub(super) fn dispose_of_timers(&mut self, order: &TimerOrder) -> Fate {
        let (mut done, mut refused): OrderResult = (0, Vec::new());
        for id in &order.ids {
            let is_done = self.failed_timers.contains_key(id)
                && (order.disposal == Disposal::Drop || self.put_back(*id));
            if is_done {
                self.failed_timers.remove(id);
                done += 1;
            } else {
                refused.push((id.0, String::new()));
            }
        }
        Fate::Ran(self.position, Ok((done, refused).to_packed().into()))
    }

    fn put_back(&mut self, id: Position) -> bool {
        let (FailedTimer { table, row, .. }, mut after) =
            (&self.failed_timers[&id], self.state.clone());
        let fits = after.insert(self.state.table(table), row.to_vec()).is_ok()
            && !self.outgrows_room(None, &after);
        if fits {
            self.state = after;
        }
        fits
    }

    /// After each input, compares what the real world keeps.
    pub(crate) fn check_failed_timers(&self, real: &FailedTimers) -> Checked {
        let found = real.groups().flat_map(|(form, timers)| {
            timers.map(|it| (it.id, (form.table.as_str(), it.row.to_vec(), it.kind)))
        });
        let expected = self.failed_timers.iter().map(|(&id, it)| {
            let row = self.state.pack(self.state.table(&it.table), &it.row);
            (id, (it.table.as_str(), row, it.kind))
        });
        let (found, expected) = (BTreeMap::from_iter(found), BTreeMap::from_iter(expected));
        require!(
            Promise::SerialOrder,
            found == expected,
            "at position {} the world keeps the failed timers {found:?}, and the model {expected:?}",
            self.position
        );
        Ok(())
    }
}
