//! A stored value gets a meaning when its column gets a role: a time becomes a due time, or a duration a period. The
//! value may be a zero that some upgrade filled in, so the rows are looked at just before the switch, when the upgrade
//! reducer has had its chance to set them.

use std::ops::Bound::{Included, Unbounded};
use std::time::Duration;

use reprise_store::{Direction, KeyRange, Tables};
use reprise_types::upgrade::{Descent, Plan, Source};
use reprise_types::{Data, Features, Reader, TableId, TableKind, Timestamp, Type, probe, row};

use crate::game::failed_timers::FailedTimers;

/// All that an upgrade's new roles are judged by, but for the tables.
pub(super) struct NewRoles<'a> {
    pub(super) plan: &'a Plan,
    /// As they will be after the switch.
    pub(super) failed_timers: &'a FailedTimers,
    pub(super) consents: &'a [String],
    pub(super) now: Timestamp,
    pub(super) features: Features,
}

impl NewRoles<'_> {
    /// Fails if the new tables' timers would delete rows at once without consent, or repeat without a pause.
    pub(super) fn check(&self, old: &Tables, new: &Tables) -> Result<(), String> {
        if !self.features.guards_new_roles {
            return Ok(());
        }
        for (id, descent) in self.plan.descents() {
            self.check_due_time([(old, descent.from), (new, id)])?;
            self.check_period(id, descent, new)?;
        }
        Ok(())
    }

    fn check_due_time(&self, [old, new]: [(&Tables, TableId); 2]) -> Result<(), String> {
        let loss = self.plan.expiry(new.1);
        let (Some(loss), Some(due)) = (
            loss.filter(|it| !self.consents.contains(it)),
            first_due(new).filter(|&it| it <= self.now),
        ) else {
            return Ok(());
        };
        // Timers that were as late already lose nothing.
        let loses_rows = first_due(old).is_none_or(|earlier| due < earlier)
            || self.features.new_roles_see_every_row && self.overdue(new) > self.overdue(old);
        if !loses_rows {
            return Ok(());
        }
        probe::reached("world: an upgrade would have expired rows");
        Err(format!(
            "some rows of `{}` are already past their new due time, so they would fire and be deleted at \
             once; give them later times, or if that is meant, publish with `--destroy` (for `{loss}`)",
            self.plan.new.table(new.1).name
        ))
    }

    fn overdue(&self, (tables, id): (&Tables, TableId)) -> usize {
        let TableKind::Timers { due, .. } = tables.schema().table(id).kind else {
            return 0;
        };
        let past = KeyRange::new(Unbounded, Included(&self.now.to_packed()));
        tables.scan(id, due, &past, Direction::Forward).count()
    }

    fn check_period(&self, id: TableId, descent: &Descent, new: &Tables) -> Result<(), String> {
        let (table, sees_all) = (
            self.plan.new.table(id),
            self.features.new_roles_see_every_row,
        );
        let Some(place) = table.period_column() else {
            return Ok(());
        };
        let earlier = self.plan.old.table(descent.from).period_column();
        let is_new_role = match descent.columns[usize::from(place)] {
            Source::Column(from) => {
                earlier != Some(from) && (sees_all || descent.function.is_none())
            }
            // A default is given on purpose, but a function may have copied any column.
            Source::Value(_) => sees_all && descent.function.is_some(),
        };
        if !is_new_role {
            return Ok(());
        }

        let column = &table.columns[usize::from(place)];
        let zero = match column.ty {
            Type::Duration => Duration::ZERO.to_packed(),
            _ => Some(Duration::ZERO).to_packed(),
        };
        let has_zero = |row: &[u8]| row::column(&table.columns, row, place) == zero;
        let mut failed = (self.failed_timers.groups())
            .filter(|(form, _)| {
                form.obstacle.is_none() && form.table == table.name && form.columns == table.columns
            })
            .flat_map(|(_, timers)| timers);
        let (holders, remedy) = if new.rows(id).any(has_zero) {
            ("rows", "give them a period first, or in an upgrade reducer")
        } else if sees_all && failed.any(|it| has_zero(&it.row)) {
            (
                "failed timers",
                "retry or drop them first, with `reprise timers`",
            )
        } else {
            return Ok(());
        };
        Err(format!(
            "some {holders} of `{}` have 0 for `{}`, and would fire every millisecond; {remedy}",
            table.name, column.name
        ))
    }
}

fn first_due((tables, id): (&Tables, TableId)) -> Option<Timestamp> {
    let TableKind::Timers { due, .. } = tables.schema().table(id).kind else {
        return None;
    };
    let key = tables.first_key(id, due)?;
    Some(Timestamp::unpack(&mut Reader::new(key)).expect("the schema was checked"))
}
