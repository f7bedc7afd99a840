//! A plan in words: what it does, what it destroys, and what breaks clients of the old schema.

use serde::Serialize;

use super::plan::is_stored;
use super::{Descent, Plan, Source};
use crate::evolution::{can_call, can_read, converted_column, may_overflow};
use crate::{
    Features, Reducer, Revision, Schema, Table, TableId, TableKind, Trigger, Type, Value,
    Visibility,
};

/// One thing that an upgrade does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Step {
    /// For a person.
    pub text: String,
    /// The `table` or `table.column` whose data is lost, if any is. A counter is `table.column.auto`, and the
    /// repeats of timers are `table.column.every`.
    pub destroys: Option<String>,
    /// The `table.column.due` whose rows are lost if they are overdue at the switch. A plan reads no rows, so only the
    /// switch can tell whether this needs consent.
    pub may_destroy: Option<String>,
    /// Whether a client that was built for the old schema may stop working.
    pub breaks_clients: bool,
    /// Whether that goes for a player's client, which can use no private table and none of the owner's reducers.
    pub breaks_players: bool,
    /// Whether a type only grows. That breaks only clients of releases that cannot translate types, which
    /// `breaks_players` leaves out too.
    pub is_growth: bool,
    /// Whether a player can use the type that grows.
    pub grows_for_players: bool,
}

impl Step {
    pub(super) fn harmless(text: String) -> Self {
        Self {
            text,
            destroys: None,
            may_destroy: None,
            breaks_clients: false,
            breaks_players: false,
            is_growth: false,
            grows_for_players: false,
        }
    }

    fn breaking(text: String) -> Self {
        Self {
            breaks_clients: true,
            breaks_players: true,
            ..Self::harmless(text)
        }
    }

    fn about(mut self, old: &Table) -> Self {
        self.breaks_players &= old.visibility != Visibility::Private;
        self.grows_for_players &= old.visibility != Visibility::Private;
        self
    }

    fn dropping(kind: &str, name: String, has_data: bool) -> Self {
        let step = Self::breaking(format!("drop {kind} `{name}`"));
        let destroys = has_data.then_some(name);
        Self { destroys, ..step }
    }
}

/// Something that one of a table's columns may be declared to do.
struct Role {
    /// As in "start numbering `item` by `id`".
    activity: &'static str,
    /// What a consent calls the data that is lost when no column does it any longer.
    loss: Option<&'static str>,
}

impl Role {
    const AUTO: Self = Self {
        activity: "numbering",
        loss: Some("auto"),
    };
    const DUE: Self = Self {
        activity: "firing the timers of",
        loss: None,
    };
    /// A timer that no longer repeats is deleted as it next fires.
    const EVERY: Self = Self {
        activity: "repeating the timers of",
        loss: Some("every"),
    };

    /// The step, if the columns that have this role in the old table and in the new one are not the same.
    fn step(
        &self,
        [before, after]: [Option<u16>; 2],
        [old, new]: [&Table; 2],
        descent: &Descent,
        revision: Revision,
    ) -> Option<Step> {
        let kept = before.and_then(|it| descent.place_of(it));
        if kept == after && before.is_some() == after.is_some() {
            return None;
        }
        let column = |table: &Table, place: u16| table.columns[usize::from(place)].name.clone();
        let (before, after) = (
            before.map(|it| column(old, it)),
            after.map(|it| column(new, it)),
        );
        let (activity, name) = (self.activity, &old.name);
        let phrases = [("stop", &before), ("start", &after)].map(|(verb, column)| {
            Some(format!(
                "{verb} {activity} `{name}` by `{}`",
                column.as_ref()?
            ))
        });
        let loss = self
            .loss
            .filter(|_| Features::at(revision).guards_counters_and_periods);
        Some(Step {
            destroys: before
                .zip(loss)
                .map(|(column, loss)| format!("{name}.{column}.{loss}")),
            ..Step::harmless(Vec::from_iter(phrases.into_iter().flatten()).join(", and "))
        })
    }
}

impl Plan {
    /// Everything that changes but the code, in a world that is at `revision`.
    pub fn steps(&self, revision: Revision) -> Vec<Step> {
        self.steps_for(&self.new, revision)
    }

    /// The same, if clients will be `told` the new schema with [more conversions](super::RetiredNames::with_conversions).
    pub fn steps_for(&self, told: &Schema, revision: Revision) -> Vec<Step> {
        let mut steps = Vec::new();
        for (id, table) in (0..).map(TableId).zip(&self.old.tables) {
            if self.heir_of(id).is_none() {
                steps.push(
                    Step::dropping("table", table.name.clone(), is_stored(table)).about(table),
                );
            }
        }
        for (id, descent) in (0..).map(TableId).zip(&self.tables) {
            let table = self.new.table(id);
            match descent {
                Some(descent) => {
                    let mut own = Vec::new();
                    self.tell_of_table(id, descent, told, revision, &mut own);
                    steps.extend(
                        own.into_iter()
                            .map(|it| it.about(self.old.table(descent.from))),
                    );
                }
                None => steps.push(Step::harmless(format!("add table `{}`", table.name))),
            }
        }
        self.tell_of_reducers(revision, &mut steps);
        steps
    }

    /// Checks that nothing is destroyed but the tables and columns that are named.
    pub fn check_consent(&self, destroy: &[String], revision: Revision) -> Result<(), String> {
        let lost = self
            .steps(revision)
            .into_iter()
            .filter_map(|step| step.destroys);
        let lost: Vec<_> = lost.filter(|name| !destroy.contains(name)).collect();
        match lost.is_empty() {
            true => Ok(()),
            false => Err(format!(
                "this would destroy the data in `{}`; if that is meant, publish with `--destroy`",
                lost.join("`, `")
            )),
        }
    }

    fn tell_of_table(
        &self,
        id: TableId,
        descent: &Descent,
        told: &Schema,
        revision: Revision,
        steps: &mut Vec<Step>,
    ) {
        let new = self.new.table(id);
        // Every field is named, so that a new one cannot be left out of plans.
        let Table {
            name,
            visibility,
            columns: _,
            indexes: _,
            auto_increment,
            kind,
        } = new;
        let old = self.old.table(descent.from);
        if old.name != *name {
            steps.push(Step::breaking(format!(
                "rename table `{}` to `{name}`",
                old.name
            )));
        }
        if old.visibility != *visibility {
            steps.push(Step::breaking(format!("change who may read `{name}`")));
        }
        let function = descent.function.map(|id| &self.new.reducer(id).name);
        if let Some(function) = function {
            steps.push(Step::harmless(format!(
                "convert `{name}` with `{function}`"
            )));
        }
        let consumer = function.filter(|_| Features::at(revision).migrations_consume_columns);
        tell_of_dropped_columns(old, descent, consumer, steps);
        tell_of_columns(old, new, descent, told, steps);
        tell_of_indexes(old, new, descent, steps);

        let step = |role: Role, places| role.step(places, [old, new], descent, revision);
        let [old_due, due] = [old, new].map(Table::due_column);
        let periods = [
            due.and(old.period_column()),
            old_due.and(new.period_column()),
        ];
        let may_destroy = (self.expiry(id)).filter(|_| Features::at(revision).guards_new_roles);
        steps.extend(step(Role::AUTO, [old.auto_increment, *auto_increment]));
        steps.extend(step(Role::DUE, [old_due, due]).map(|it| Step { may_destroy, ..it }));
        steps.extend(step(Role::EVERY, periods));
        if let TableKind::Timers {
            reducer: before, ..
        } = old.kind
            && let TableKind::Timers { reducer: after, .. } = *kind
            && let after = &self.new.reducer(after).name
            && self.old.reducer(before).name != *after
        {
            steps.push(Step::harmless(format!(
                "give the timers of `{name}` to `{after}`"
            )));
        }
    }

    fn tell_of_reducers(&self, revision: Revision, steps: &mut Vec<Step>) {
        let is_called = |it: &Reducer| matches!(it.trigger, Trigger::Anyone | Trigger::Owner);
        for old in self
            .old
            .reducers
            .iter()
            .filter(|it| it.trigger != Trigger::Migration)
        {
            let new = self
                .new
                .reducer_id(&old.name)
                .map(|id| self.new.reducer(id));
            let signature = |it: &Reducer| {
                let Reducer {
                    name: _,
                    trigger,
                    parameters,
                    returns,
                    budget_us: _,
                } = it.clone();
                (trigger, parameters, returns)
            };
            if new.is_some_and(|new| new.budget_us != old.budget_us) {
                let text = format!("change the budget of reducer `{}`", old.name);
                steps.push(Step::harmless(text));
            }
            let verb = match new {
                None => "drop",
                Some(new) if signature(old) != signature(new) => "change the signature of",
                Some(_) => continue,
            };
            let still_fits =
                new.is_some_and(|new| new.trigger == old.trigger && can_call(old, new));
            steps.push(Step {
                breaks_clients: is_called(old),
                is_growth: still_fits,
                grows_for_players: old.trigger == Trigger::Anyone && still_fits,
                breaks_players: old.trigger == Trigger::Anyone && !still_fits,
                ..Step::harmless(format!("{verb} reducer `{}`", old.name))
            });
        }
        for Reducer { name, trigger, .. } in &self.new.reducers {
            match trigger {
                Trigger::Migration => {}
                Trigger::Upgrade => steps.push(Step::harmless(format!("run `{name}`"))),
                Trigger::Connect
                    if self.old.reducer_for(Trigger::Connect).is_none()
                        && Features::at(revision).new_connect_sees_everyone =>
                {
                    steps.push(Step {
                        breaks_players: true,
                        ..Step::harmless(format!(
                            "add reducer `{name}`, for which every client must connect again"
                        ))
                    })
                }
                _ if self.old.reducer_id(name).is_some() => {}
                _ => steps.push(Step::harmless(format!("add reducer `{name}`"))),
            }
        }
    }
}

/// A column that a migration function consumes is no loss, so that `--destroy` stays a sign of a real one.
fn tell_of_dropped_columns(
    old: &Table,
    descent: &Descent,
    consumer: Option<&String>,
    steps: &mut Vec<Step>,
) {
    for (place, column) in (0..).zip(&old.columns) {
        if descent.place_of(place).is_none() {
            let name = format!("{}.{}", old.name, column.name);
            steps.push(match consumer {
                Some(function) if descent.read.contains(&place) => {
                    Step::breaking(format!("drop column `{name}`, which `{function}` reads"))
                }
                _ => Step::dropping("column", name, is_stored(old)),
            });
        }
    }
}

fn tell_of_columns(
    old: &Table,
    new: &Table,
    descent: &Descent,
    schema: &Schema,
    steps: &mut Vec<Step>,
) {
    for (column, source) in new.columns.iter().zip(&descent.columns) {
        let (name, ty) = (format!("{}.{}", new.name, column.name), &column.ty);
        let before = match source {
            Source::Column(place) => &old.columns[usize::from(*place)],
            Source::Value(value) => {
                let is_filled = is_stored(new) && descent.function.is_none();
                let start = is_filled.then(|| starting_as(ty, value)).flatten();
                let start = start.unwrap_or_default();
                steps.push(Step::harmless(format!("add column `{name}`: {ty}{start}")));
                continue;
            }
        };
        if before.name != column.name {
            let text = format!("rename column `{}.{}` to `{name}`", old.name, before.name);
            steps.push(Step::breaking(text));
        }
        if before.ty != *ty {
            let mut text = format!("change column `{name}` from {} to {ty}", before.ty);
            // A function that this world has passed still closes the clients from before it.
            let is_converted =
                converted_column(std::slice::from_ref(before), new, schema).is_some();
            let is_growth = !is_converted && can_read(&before.ty, ty);
            if is_growth && may_overflow(&before.ty, ty) && old.visibility != Visibility::Private {
                text += ", which closes an earlier client once it is sent a number that it cannot hold, and \
                         may close one that selects the column by name";
            }
            steps.push(Step {
                breaks_players: !is_growth,
                is_growth,
                grows_for_players: is_growth,
                ..Step::breaking(text)
            });
        }
    }
}

/// Shows the values that are plain enough to show.
fn starting_as(ty: &Type, packed: &[u8]) -> Option<String> {
    Some(match Value::from_packed(ty, packed).ok()? {
        Value::Bool(value) => format!(" = {value}"),
        Value::Integer(value) => format!(" = {value}"),
        Value::Float(value) => format!(" = {value}"),
        Value::String(value) => format!(" = {value:?}"),
        _ => return None,
    })
}

fn tell_of_indexes(old: &Table, new: &Table, descent: &Descent, steps: &mut Vec<Step>) {
    let (table, had) = (&new.name, old.indexes.iter());
    let moved = |places: &[u16]| places.iter().map(|&it| descent.place_of(it)).collect();
    let had: Vec<(Option<Vec<u16>>, bool)> =
        had.map(|it| (moved(&it.columns), it.unique)).collect();
    let has = new
        .indexes
        .iter()
        .map(|it| (Some(it.columns.clone()), it.unique));
    let has: Vec<_> = has.collect();

    if had.first() != has.first() {
        steps.push(Step::breaking(format!(
            "change the primary key of `{table}`"
        )));
    }
    for (verb, indexes, own, others) in [("drop", old, &had, &has), ("add", new, &has, &had)] {
        for (index, shape) in indexes.indexes.iter().zip(own).skip(1) {
            if !others[1..].contains(shape) {
                let kind = if index.unique {
                    "unique index"
                } else {
                    "index"
                };
                steps.push(Step::harmless(format!(
                    "{verb} {kind} `{table}.{}`",
                    index.name
                )));
            }
        }
    }
    for (index, shape) in new.indexes.iter().zip(&has).skip(1) {
        let alike = old.indexes.iter().zip(&had).skip(1);
        let names = Vec::from_iter(alike.filter(|it| it.1 == shape).map(|it| &it.0.name));
        if let Some(was) = names.first().filter(|_| !names.contains(&&index.name)) {
            let text = format!("rename index `{table}.{was}` to `{table}.{}`", index.name);
            steps.push(Step::harmless(text));
        }
    }
}
