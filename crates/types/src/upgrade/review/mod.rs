//! Accounting for each declaration about an upgrade that will have no effect.
//!
//! A module serves worlds of many ages, so most such declarations are only left over, and the plan lists
//! them. But one that the live module lacks was written since, and if there is a change that it could have
//! been meant for, passing over it would give wrong rows. Then the publish is refused. The two
//! schemas cannot always tell a slip from a rollback or a skipped version, so a publish may waive a
//! declaration by name.

mod inner;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use self::inner::is_inner;
use super::plan::{
    column_ancestors, find_function, has_function, is_stored, is_within, table_ancestors,
};
use super::{Declarations, Heritage, waiver};
use crate::{Features, Field, Reducer, Revision, Schema, Table, Trigger, Type};

/// How many of the differences between a function's argument and a table are put into words.
const DIFFERENCES_SHOWN: usize = 8;

/// A module's schema, with the rest of what it says about upgrades.
#[derive(Clone, Copy)]
pub struct Version<'a> {
    /// Its tables and reducers.
    pub schema: &'a Schema,
    /// Its hash, former names and defaults.
    pub declarations: &'a Declarations,
}

/// Returns a sentence for each declaration of `next` that does nothing to a world that has `live`. It
/// fails if one of them looks meant for this upgrade and has no [`waiver`] in `consents`, and says how to mend it.
pub fn review(
    live: Version<'_>,
    next: Version<'_>,
    consents: &[String],
    revision: Revision,
) -> Result<Vec<String>, String> {
    let ancestors = table_ancestors(live.schema, next.schema, &next.declarations.heritage);
    let kept = BTreeSet::from_iter(ancestors.iter().flatten().map(|id| usize::from(id.0)));
    let dropped = (live.schema.tables.iter().enumerate())
        .filter(|(place, table)| is_stored(table) && !kept.contains(place));
    let mut review = Review {
        live,
        next,
        features: Features::at(revision),
        consents: consents.iter().collect(),
        dropped: DroppedTables::new(dropped.map(|(_, table)| table)),
        unused: Vec::new(),
    };

    for (new, ancestor) in next.schema.tables.iter().zip(ancestors) {
        let old = ancestor.map(|id| live.schema.table(id));
        let reviewed = review.table(old, new);
        reviewed.map_err(|problem| format!("table `{}`: {problem}", new.name))?;
    }
    review.hooks();
    Ok(review.unused)
}

/// Zero will not do for a due time or a period: the rows that are there would all fire at once, or repeat as fast as
/// they can.
fn check_added_roles(
    old: &Table,
    new: &Table,
    heritage: &Heritage,
    features: Features,
) -> Result<(), String> {
    let starts_as_zero = |place: u16| {
        let column = &new.columns[usize::from(place)];
        let is_added = column_ancestors(old, new, heritage)[usize::from(place)].is_none();
        let has_default = heritage.defaults.iter().any(|it| it.0 == column.name);
        (is_added && !has_default).then_some(column)
    };
    if let Some(Field { name, ty }) = new.period_column().and_then(starts_as_zero)
        && *ty == Type::Duration
        && features.added_periods_need_defaults
    {
        return Err(format!(
            "the timers that are waiting would get 0 for `{name}`, and fire every millisecond; give it a \
             default, or make it optional so that they fire once"
        ));
    }
    if let Some(Field { name, .. }) = new.due_column().and_then(starts_as_zero)
        && features.guards_new_roles
    {
        return Err(format!(
            "the rows that are there would get 0 for `{name}`, and all fire at once; give it a default, or \
             set it in a migration function"
        ));
    }
    Ok(())
}

struct Review<'a> {
    live: Version<'a>,
    next: Version<'a>,
    features: Features,
    consents: BTreeSet<&'a String>,
    dropped: DroppedTables<'a>,
    unused: Vec<String>,
}

impl Review<'_> {
    fn table(&mut self, old: Option<&Table>, new: &Table) -> Result<(), String> {
        let function = old.and_then(|old| find_function(old, new, self.next.schema));
        let function = function.map(|id| self.next.schema.reducer(id));
        let heritage = self.next.heritage_of(&new.name);

        if let Some(was) = heritage.and_then(|it| it.was.as_ref()) {
            let judged = self.former_table_name(old, new, was);
            judged.or_else(|problem| self.waive(was, new, &problem))?;
        }
        for (other, takes) in self.next.functions_for(&new.name) {
            if function.is_none_or(|it| it.name != other.name) {
                let judged = self.idle_function((other, takes), function, old, new);
                judged.or_else(|problem| self.waive(&other.name, new, &problem))?;
            }
        }
        let function = self.unless_repeated(function, new)?;
        if let (Some(old), None) = (old, function) {
            let silent = Heritage::default();
            check_added_roles(old, new, heritage.unwrap_or(&silent), self.features)?;
        }
        let Some(heritage) = heritage else {
            return Ok(());
        };
        self.columns(heritage, function, old, new)?;
        self.inner_declarations(heritage, old.filter(|_| function.is_none()), new)
    }

    /// A table can come back to the columns that a function of the live module takes. The schemas do not say
    /// whether its rows still show that function's work, so the publish must.
    fn unless_repeated<'f>(
        &mut self,
        function: Option<&'f Reducer>,
        table: &Table,
    ) -> Result<Option<&'f Reducer>, String> {
        let is_repeated =
            |it: &&Reducer| self.features.migrations_run_once && has_function(self.live.schema, it);
        let Some(Reducer { name, .. }) = function.filter(is_repeated) else {
            return Ok(function);
        };
        if !self.consents.contains(&waiver(name)) {
            return Err(format!(
                "the live module has `{name}` too, so it may have converted these rows already. If so, remove \
                 it or add --allow-unused {name}. If it must run now, give it a new name"
            ));
        }
        self.note_waived(name, table);
        Ok(None)
    }

    /// Lists a declaration that looks meant for this upgrade if the publish waives it, and otherwise fails.
    fn waive(&mut self, name: &str, table: &Table, problem: &str) -> Result<(), String> {
        if !self.consents.contains(&waiver(name)) {
            return Err(format!(
                "{problem}. If this world has skipped a version, publish that one first. If it is right \
                 that the declaration does nothing here, as in a rollback, add --allow-unused {name}"
            ));
        }
        self.note_waived(name, table);
        Ok(())
    }

    fn note_waived(&mut self, name: &str, table: &Table) {
        let table = &table.name;
        (self.unused).push(format!(
            "`{name}` is not used for `{table}`, as this publish allows"
        ));
    }

    fn former_table_name(
        &mut self,
        old: Option<&Table>,
        new: &Table,
        was: &str,
    ) -> Result<(), String> {
        if old.is_some_and(|old| old.name == was && was != new.name) {
            return Ok(());
        }
        let earlier = self
            .live
            .heritage_of(&new.name)
            .and_then(|it| it.was.as_deref());
        let is_fresh = is_stored(new) && was != new.name && earlier != Some(was);
        let said = format!("`was = \"{was}\"`");

        if is_fresh && self.live.schema.table_id(was).is_some() {
            let obstacle = match self.live.schema.table_id(&new.name) {
                Some(_) => "the world already has a table of the new name",
                None => "another table takes its place, or it holds events",
            };
            return Err(format!(
                "{said} would be passed over, since {obstacle}; remove it, or rename in two upgrades"
            ));
        }
        let lookalike = self.dropped.resembling(&new.columns);
        if let Some(dropped) = lookalike.filter(|_| is_fresh && old.is_none()) {
            return Err(format!(
                "{said} names no table of this world, and `{dropped}` would be dropped; correct the \
                 name, or remove it"
            ));
        }
        let reason = match old {
            Some(_) => "the table already has its new name",
            None => "the world has no such table to rename",
        };
        (self.unused).push(format!("{said} on `{}` is not used: {reason}", new.name));
        Ok(())
    }

    /// Accounts for a migration function that will not run. `chosen` is the one that will.
    fn idle_function(
        &mut self,
        (function, takes): (&Reducer, &[Field]),
        chosen: Option<&Reducer>,
        old: Option<&Table>,
        new: &Table,
    ) -> Result<(), String> {
        let name = &function.name;
        let is_fresh =
            || is_stored(new) && !old.is_some_and(|old| self.is_left_over(takes, old, new));
        let reason = match (old, chosen) {
            (Some(old), Some(chosen)) if old.columns == takes => {
                return Err(format!(
                    "both `{}` and `{name}` take the world's rows, and only one can run; merge them",
                    chosen.name
                ));
            }
            (Some(old), None)
                if old.columns != new.columns
                    && is_fresh()
                    && !self.is_for_a_later_version(takes, old, new) =>
            {
                return Err(format!(
                    "`{name}` would not run, since it does not take the world's rows: {}. Make its \
                     argument {}, or if it is for other worlds, add a function that takes that",
                    differences(takes, &old.columns),
                    Type::Struct(old.columns.clone()),
                ));
            }
            (None, _) => "the table is new".to_owned(),
            (Some(old), _) if old.columns == takes => {
                "a migration runs only when the columns change; use an upgrade reducer".to_owned()
            }
            (Some(old), _) if old.columns == new.columns => {
                "the table already has its new columns".to_owned()
            }
            (Some(old), _) => differences(takes, &old.columns),
        };
        if chosen.is_none()
            && let Some(dropped) = self.dropped.resembling(takes)
            && is_fresh()
        {
            return Err(format!(
                "`{name}` would not run, and `{dropped}` would be dropped; if `{dropped}` becomes this \
                 table, say that it `was = \"{dropped}\"`, and otherwise remove the function"
            ));
        }
        (self.unused).push(format!("`{name}` is not run on `{}`: {reason}", new.name));
        Ok(())
    }

    /// Whether a function that takes these fields belongs to an earlier upgrade: either the live module has
    /// it too, or the table already shows its work, as it does when a release is rolled back.
    fn is_left_over(&self, takes: &[Field], old: &Table, new: &Table) -> bool {
        let mut made = new
            .columns
            .iter()
            .filter(|it| !takes.contains(it))
            .peekable();
        let mut consumed = takes
            .iter()
            .filter(|it| new.column_place(&it.name).is_none());
        let is_applied = made.peek().is_some()
            && made.all(|it| old.columns.contains(it))
            && consumed.all(|it| old.column_place(&it.name).is_none());

        // Its argument may share an enum with the rest of the module, and that may have gained variants.
        let is_same = |(_, earlier): (&Reducer, &[Field])| {
            let is_alike = |(a, b): (&Field, &Field)| a.name == b.name && is_within(&a.ty, &b.ty);
            earlier.len() == takes.len() && earlier.iter().zip(takes).all(is_alike)
        };
        is_applied || self.live.functions_for(&old.name).any(is_same)
    }

    /// Whether a function is for worlds whose table has more columns than this one's, while the module
    /// provides for this one too: it keeps every column, and gives a default for each that it adds.
    fn is_for_a_later_version(&self, takes: &[Field], old: &Table, new: &Table) -> bool {
        let defaults = self
            .next
            .heritage_of(&new.name)
            .map_or(&[][..], |it| &it.defaults);
        let has_default = |column: &Field| defaults.iter().any(|(name, _)| *name == column.name);

        takes.iter().any(|it| new.column_place(&it.name).is_none())
            && (old.columns.iter()).all(|it| takes.contains(it) && new.columns.contains(it))
            && (new.columns.iter()).all(|it| old.columns.contains(it) || has_default(it))
    }

    /// Accounts for the former names and the defaults of a table's columns.
    fn columns(
        &mut self,
        heritage: &Heritage,
        function: Option<&Reducer>,
        old: Option<&Table>,
        new: &Table,
    ) -> Result<(), String> {
        let ancestors = old.map(|old| column_ancestors(old, new, heritage));
        let ancestor = |column: &str| {
            let place = ancestors.as_ref()?[usize::from(new.column_place(column)?)]?;
            Some(&old?.columns[usize::from(place)])
        };

        for renaming @ (column, was) in &heritage.renamed {
            let is_used = ancestor(column).is_some_and(|it| it.name == *was && was != column);
            if is_used || is_inner(column) {
                continue;
            }
            // A function makes the whole row, so then no data rests on a former name.
            if let (Some(old), Some(ancestors), None) = (old, &ancestors, function)
                && let Err(problem) = self.check_renaming(renaming, (old, new), ancestors)
            {
                self.waive(was, new, &problem)?;
                continue;
            }
            let reason = match (old, ancestor(column)) {
                (None, _) => "the table is new",
                (_, Some(_)) => "the column already has its new name",
                (_, None) => "the table has no such column to rename",
            };
            let table = &new.name;
            (self.unused).push(format!(
                "`was({was})` on `{table}.{column}` is not used: {reason}"
            ));
        }

        let defaults = heritage.defaults.iter().map(|(column, _)| column.as_str());
        let defaults = defaults.filter(|it| !is_inner(it));
        let (idle, reason) = match (old, function) {
            (None, _) => (defaults.collect(), "the table is new".to_owned()),
            (_, Some(it)) => (defaults.collect(), format!("`{}` makes the rows", it.name)),
            _ => (
                Vec::from_iter(defaults.filter(|it| ancestor(it).is_some())),
                "a default fills only a column that is being added".to_owned(),
            ),
        };
        if !idle.is_empty() {
            let (table, columns) = (&new.name, idle.join("`, `"));
            (self.unused).push(format!(
                "`default` on `{columns}` of `{table}` is not used: {reason}"
            ));
        }
        Ok(())
    }

    /// Fails if a column's former name, which has no effect, looks meant for this upgrade.
    fn check_renaming(
        &self,
        renaming @ (column, was): &(String, String),
        (old, new): (&Table, &Table),
        ancestors: &[Option<u16>],
    ) -> Result<(), String> {
        let earlier = self.live.heritage_of(&old.name);
        let is_left_over = earlier.is_some_and(|it| it.renamed.contains(renaming));
        let Some(place) = new.column_place(column).map(usize::from) else {
            return Ok(());
        };
        if is_left_over || !is_stored(new) || was == column {
            return Ok(());
        }

        if old.column_place(was).is_some() {
            let obstacle = match old.column_place(column) {
                Some(_) => format!("the table already has `{column}`"),
                None => format!("another column takes the place of `{was}`"),
            };
            return Err(format!(
                "`was({was})` on `{column}` would be passed over, since {obstacle}; remove it, rename \
                 in two upgrades, or write a migration function"
            ));
        }
        let could_be_meant = |&(old_place, field): &(u16, &Field)| {
            !ancestors.contains(&Some(old_place)) && is_within(&field.ty, &new.columns[place].ty)
        };
        match (0..).zip(&old.columns).find(could_be_meant) {
            Some((_, dropped)) if ancestors[place].is_none() => Err(format!(
                "`was({was})` on `{column}` names no column of the world's table, and `{}` would be \
                 dropped; correct the name, or remove it",
                dropped.name
            )),
            _ => Ok(()),
        }
    }

    fn hooks(&mut self) {
        let is_same_module = self.live.declarations.module == self.next.declarations.module;
        for Reducer { name, trigger, .. } in &self.next.schema.reducers {
            let reason = match trigger {
                Trigger::Upgrade if is_same_module => "the world already has this module",
                Trigger::Init if self.live.schema.reducer_for(Trigger::Init).is_none() => {
                    "`init` runs only when a world is created; use an upgrade reducer"
                }
                _ => continue,
            };
            self.unused.push(format!("`{name}` is not run: {reason}"));
        }
    }
}

impl<'a> Version<'a> {
    fn heritage_of(self, table: &str) -> Option<&'a Heritage> {
        (self.declarations.heritage.iter()).find(|it| it.table == table)
    }

    /// The migration functions that make a table's rows, each with the fields that it takes.
    fn functions_for(self, table: &str) -> impl Iterator<Item = (&'a Reducer, &'a [Field])> {
        let functions = self.schema.reducers.iter();
        let functions = functions.filter(|it| it.trigger == Trigger::Migration);
        functions.filter_map(move |function| match &function.parameters[..] {
            [Field { name, .. }] if name != table => None,
            [
                Field {
                    ty: Type::Struct(fields),
                    ..
                },
            ] => Some((function, &fields[..])),
            _ => Some((function, &[][..])),
        })
    }
}

/// The stored tables that an upgrade drops.
struct DroppedTables<'a> {
    tables: Vec<&'a Table>,
    /// For each name of a column, the places in `tables` of those that have it.
    by_column: BTreeMap<&'a str, Vec<usize>>,
}

impl<'a> DroppedTables<'a> {
    fn new(tables: impl Iterator<Item = &'a Table>) -> Self {
        let (tables, mut by_column) = (Vec::from_iter(tables), BTreeMap::<_, Vec<_>>::new());
        for (place, table) in tables.iter().enumerate() {
            for column in &table.columns {
                by_column
                    .entry(column.name.as_str())
                    .or_default()
                    .push(place);
            }
        }
        Self { tables, by_column }
    }

    /// The name of one that shares most of its columns' names with these fields.
    fn resembling(&self, fields: &[Field]) -> Option<&'a str> {
        let mut shared = vec![0; self.tables.len()];
        let holders = fields
            .iter()
            .filter_map(|it| self.by_column.get(it.name.as_str()));
        holders.flatten().for_each(|&place| shared[place] += 1);

        let mut tables = self.tables.iter().zip(shared);
        let found =
            tables.find(|(table, shared)| 2 * shared > table.columns.len().max(fields.len()));
        found.map(|(table, _)| table.name.as_str())
    }
}

/// Says how a function's argument differs from the world's columns, which it must.
fn differences(takes: &[Field], columns: &[Field]) -> String {
    let of_column = |Field { name, ty }: &Field| match takes.iter().find(|it| it.name == *name) {
        None => Some(format!("it lacks the world's `{name}`")),
        Some(taken) if taken.ty != *ty => Some(format!(
            "it takes `{name}` as {}, and the world has {ty}",
            taken.ty
        )),
        Some(_) => None,
    };
    let extra = takes
        .iter()
        .filter(|it| columns.iter().all(|column| column.name != it.name));
    let extra = extra.map(|it| format!("the world has no `{}`", it.name));
    let found = Vec::from_iter(
        columns
            .iter()
            .filter_map(of_column)
            .chain(extra)
            .take(DIFFERENCES_SHOWN),
    );

    match takes
        .iter()
        .zip(columns)
        .find(|(taken, column)| taken != column)
    {
        Some((taken, column)) if found.is_empty() => format!(
            "its fields are in another order, with `{}` where the world has `{}`",
            taken.name, column.name
        ),
        _ => found.join("; "),
    }
}
