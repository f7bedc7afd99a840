//! Taking failed timers across an upgrade.
//!
//! The usual cure for a failed timer is a new module, so its row is converted like those of its table. A row
//! that cannot be converted neither stops the upgrade nor is lost: it keeps its old form, which says why.

use std::collections::BTreeMap;
use std::sync::Arc;

use reprise_sandbox::LoadError;
use reprise_store::Functions;
use reprise_types::failed_timers::{FailedTimer, TimerForm};
use reprise_types::limits::MAX_ROW_BYTES;
use reprise_types::upgrade::{Descent, Plan};
use reprise_types::{Bytes, Features, Revision};

use super::kept::{Room, TimerBatch, weigh};
use super::{FailedTimers, HashedForm, form_of, is_timers};
use crate::game::upgrade::Rekeying;
use crate::limits::{CONVERTED_TIMER_LEEWAY_BYTES, FOLLOW_US, MAX_FAILED_TIMERS};

const NO_TABLE: &str = "an upgrade left no table of timers for its row";
const STALE_CURSOR: &str =
    "an upgrade changed the keys of the table that its job was part way through";
const STALE_OR_LOST_CURSOR: &str =
    "an upgrade dropped or changed the keys of the table that its job was part way through";
const FUNCTION_FAILED: &str = "an upgrade's migration function failed on its row";
const TOO_COSTLY: &str = "an upgrade had no time or no room to convert its row";

struct Converter<'a, 'f> {
    plan: &'a Plan,
    /// The old tables whose keys change.
    rekeying: &'a Rekeying,
    functions: &'a mut Functions<'f, LoadError>,
    /// How much more work the functions may do, in nominal microseconds.
    left_us: u64,
    /// What the timers may weigh once they are converted.
    most_bytes: u64,
    converted: FailedTimers,
    /// The timers that have their new rows. They join the others last, once every old group has left.
    batches: Vec<(HashedForm, TimerBatch)>,
}

impl FailedTimers {
    /// What they are once the world has gone through with a plan. It fails only for a fault of this machine.
    pub(in crate::game) fn upgraded(
        &self,
        plan: &Plan,
        rekeying: &Rekeying,
        revision: Revision,
        functions: &mut Functions<'_, LoadError>,
    ) -> Result<Self, LoadError> {
        // A burst gets as much time for each timer as a full room does.
        let rooms = match Features::at(revision).failed_timers_use_free_quota {
            true => self.count().div_ceil(MAX_FAILED_TIMERS).max(1),
            false => 1,
        };
        let mut converter = Converter {
            plan,
            rekeying,
            functions,
            left_us: FOLLOW_US * rooms,
            most_bytes: Room::largest(revision).bytes + CONVERTED_TIMER_LEEWAY_BYTES,
            converted: self.clone(),
            batches: Vec::new(),
        };
        for (form, timers) in self.groups().filter(|(form, _)| form.obstacle.is_none()) {
            converter.convert_group(form, timers)?;
        }
        for (form, batch) in converter.batches {
            converter.converted.insert_all(&form, batch);
        }
        Ok(converter.converted)
    }
}

impl Converter<'_, '_> {
    fn convert_group<'t>(
        &mut self,
        form: &Arc<TimerForm>,
        timers: impl Iterator<Item = &'t Arc<FailedTimer>>,
    ) -> Result<(), LoadError> {
        let plan = self.plan;
        let table = plan
            .old
            .table_id(&form.table)
            .filter(|&id| plan.old.table(id).columns == form.columns);
        let heir = table.and_then(|id| plan.heir_of(id));
        let heir = heir
            .map(|(id, descent)| (plan.new.table(id), descent))
            .filter(|it| is_timers(it.0));
        let is_unchanged =
            heir.is_some_and(|(new, _)| (&new.name, &new.columns) == (&form.table, &form.columns));
        if is_unchanged && heir.is_some_and(|it| it.1.keeps_rows) && self.rekeying.is_empty() {
            return Ok(());
        }

        let heir = heir.map(|(new, descent)| (form_of(new), descent));
        let (old, mut stranded) = (HashedForm::new(form.clone()), BTreeMap::new());
        // Room is held for the timers that are still to come, since they stay even if they cannot be converted.
        let mut held_bytes = self.converted.remove_group(&old);
        held_bytes += self
            .batches
            .iter()
            .map(|(form, it)| form.bytes() + it.bytes())
            .sum::<u64>();
        let mut batch = TimerBatch::default();
        for timer in timers {
            held_bytes = held_bytes.saturating_sub(weigh(timer));
            let converted = match &heir {
                Some((new, descent)) => self.convert(timer, descent, new)?.and_then(|timer| {
                    let used = self.converted.bytes() + held_bytes + new.bytes() + batch.bytes();
                    let room_bytes = self.most_bytes.saturating_sub(used);
                    batch
                        .push(timer, room_bytes)
                        .then_some(())
                        .ok_or(TOO_COSTLY)
                }),
                None => Err(NO_TABLE),
            };
            if let Err(obstacle) = converted {
                let form = stranded.entry(obstacle).or_insert_with(|| {
                    HashedForm::new(Arc::new(TimerForm {
                        obstacle: Some(obstacle.to_owned()),
                        ..TimerForm::clone(form)
                    }))
                });
                self.converted.insert(form, timer.clone());
            }
        }
        self.batches.extend(heir.map(|(new, _)| (new, batch)));
        Ok(())
    }

    /// The timer with its new row, or why it can have none.
    fn convert(
        &mut self,
        timer: &FailedTimer,
        descent: &Descent,
        new: &HashedForm,
    ) -> Result<Result<FailedTimer, &'static str>, LoadError> {
        let old = self.plan.old.table(descent.from);
        if self.rekeying.misleads(&self.plan.old, old, &timer.row) {
            return Ok(Err(match self.rekeying.drops {
                true => STALE_OR_LOST_CURSOR,
                false => STALE_CURSOR,
            }));
        }
        if self.left_us == 0 {
            return Ok(Err(TOO_COSTLY));
        }
        let (row, work_us) = match descent.function {
            Some(function) => match (self.functions)(function, &timer.row) {
                Ok(converted) => converted,
                Err(LoadError::Invalid(_)) => {
                    // A call that fails does not say what it used, and may have used its whole budget.
                    let budget_us = self.plan.new.reducer(function).budget_us;
                    self.spend(budget_us.unwrap_or(reprise_sandbox::DEFAULT_BUDGET_US));
                    return Ok(Err(FUNCTION_FAILED));
                }
                Err(fault) => return Err(fault),
            },
            None => {
                let mut row = Vec::with_capacity(timer.row.len());
                let (heir, _) = self
                    .plan
                    .heir_of(descent.from)
                    .expect("the descent is the plan's");
                descent.reshape(&mut row, old, self.plan.new.table(heir), &timer.row);
                (Bytes::from(row), 0)
            }
        };
        self.spend(work_us.saturating_add((row.len() >> 10) as u32));

        let timer = FailedTimer {
            row,
            reducer: timer.reducer.clone(),
            message: timer.message.clone(),
            ..*timer
        };
        Ok(if !new.form().fits(&timer) {
            Err(FUNCTION_FAILED)
        } else if timer.row.len() > MAX_ROW_BYTES {
            Err(TOO_COSTLY)
        } else {
            Ok(timer)
        })
    }

    fn spend(&mut self, work_us: u32) {
        self.left_us = self.left_us.saturating_sub(work_us.into());
    }
}
