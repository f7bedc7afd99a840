//! A name never changes its meaning unless the publisher says so.
//!
//! Clients find columns by name and type, and an old client's bindings can equal the newest. So a world records each
//! name and type that a column has had, and which live column still has its values. If a name comes to mean anything
//! else, then either the schema that clients are told closes the old ones, or the publish is refused.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::consent::{may_reuse, reuse_advice};
use super::plan::is_stored;
use super::{Plan, Step};
use crate::evolution::{can_read, converted_column, old_row};
use crate::limits::{MAX_RETIRED_NAME_BYTES, MAX_TOLD_CONVERSION_BYTES};
use crate::{Features, Field, Reducer, Revision, Schema, Table, TableId, Trigger, Type, wire};

/// The forms that upgrades have taken from a world's columns.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetiredNames {
    /// In the order in which they were retired.
    forms: Vec<Form>,
    /// Whether a form has found no room. Any new name or type may then be one that an old client knows.
    is_incomplete: bool,
}

/// One column, for as long as it had one name and its type only grew.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Form {
    name: ColumnName,
    /// Its clients know these types, or one between them.
    first_type: Type,
    last_type: Type,
    /// The live column that has its values, unless they were dropped or converted.
    heir: Option<ColumnName>,
    /// Forms that one upgrade retired have the same number, and later upgrades have higher ones.
    upgrade: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct ColumnName {
    table: String,
    column: String,
}

/// What an upgrade does to a world's names.
#[derive(Debug)]
pub struct NameChanges {
    /// The record after the switch.
    pub retired: RetiredNames,
    /// A step for each name that the publisher lets old clients misread.
    pub steps: Vec<Step>,
}

/// The type of each of a schema's columns.
type Columns<'a> = BTreeMap<ColumnName, &'a Type>;

impl ColumnName {
    fn new(table: &str, column: &str) -> Self {
        let (table, column) = (table.into(), column.into());
        Self { table, column }
    }
}

impl Form {
    /// Whether its name still leads to its values.
    fn keeps_meaning(&self) -> bool {
        self.heir.as_ref() == Some(&self.name)
    }

    /// Its table, and the upgrade that retired it.
    fn table_then(&self) -> (&str, u32) {
        (&self.name.table, self.upgrade)
    }

    fn includes(&self, ty: &Type) -> bool {
        can_read(&self.first_type, ty) && can_read(ty, &self.last_type)
    }
}

impl RetiredNames {
    /// Whether nothing has been retired.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Carries the record through a plan. It fails if an old client could silently read other values under a name
    /// that `consents` do not [give away](super::reuse).
    pub fn after(
        &self,
        plan: &Plan,
        consents: &[String],
        revision: Revision,
    ) -> Result<NameChanges, String> {
        let mut retired = self.clone();
        if !Features::at(revision).retires_names {
            let steps = Vec::new();
            return Ok(NameChanges { retired, steps });
        }
        let consents = BTreeSet::from_iter(consents.iter().map(String::as_str));
        let (old, new) = (columns_of(&plan.old), columns_of(&plan.new));
        retired.retire(&old, &new, &heirs(plan, &consents));

        let mut reused = retired.take_misread(&plan.new, &new);
        if self.is_incomplete {
            let changed = new.iter().filter(|(name, ty)| old.get(name) != Some(ty));
            reused.extend(changed.map(|(name, _)| name.clone()));
        }
        let refused = reused
            .iter()
            .filter(|it| !may_reuse(&consents, &it.table, &it.column));
        let refused = Vec::from_iter(refused.map(|it| format!("{}.{}", it.table, it.column)));
        if !refused.is_empty() {
            let cause = match self.is_incomplete {
                true => {
                    "this world has had too many columns to remember them all, so an earlier one may have had"
                }
                false => "a column that was dropped, renamed or converted had",
            };
            return Err(format!(
                "{cause} the name and type of `{}`, and a client from that time would take the new values for \
                 the old. {}",
                refused.join("`, `"),
                reuse_advice(&refused)
            ));
        }
        Ok(NameChanges {
            retired: retired.bounded(&plan.new),
            steps: steps_for_reuse(plan, &reused),
        })
    }

    /// Records each old column whose name, type or meaning changes, and moves every heir on.
    fn retire(&mut self, old: &Columns, new: &Columns, heirs: &BTreeMap<ColumnName, ColumnName>) {
        let upgrade = self.next_upgrade();
        let growing = self
            .forms
            .iter()
            .enumerate()
            .filter(|it| it.1.keeps_meaning());
        let growing = BTreeMap::from_iter(growing.map(|(place, it)| (it.name.clone(), place)));

        for (name, &ty) in old {
            if heirs.get(name) == Some(name) && new[name] == ty {
                continue;
            }
            match growing.get(name).map(|&place| &mut self.forms[place]) {
                Some(form) if can_read(&form.last_type, ty) => {
                    (form.last_type, form.upgrade) = (ty.clone(), upgrade)
                }
                _ => self.forms.push(Form {
                    name: name.clone(),
                    first_type: ty.clone(),
                    last_type: ty.clone(),
                    heir: Some(name.clone()),
                    upgrade,
                }),
            }
        }
        for form in &mut self.forms {
            form.heir = form.heir.as_ref().and_then(|it| heirs.get(it)).cloned();
        }
        // A column that is back under its name, as it first was, has nothing to be remembered by.
        (self.forms).retain(|it| !it.keeps_meaning() || *new[&it.name] != it.first_type);
        self.forms.sort_by_key(|it| it.upgrade);
    }

    /// Forgets the forms whose clients would read another column and not be closed, and returns their names.
    fn take_misread(&mut self, schema: &Arc<Schema>, live: &Columns) -> BTreeSet<ColumnName> {
        let told = self.with_conversions(schema);
        let is_misread = |form: &mut Form| {
            let Some(&ty) = live.get(&form.name) else {
                return false;
            };
            let is_closed = || {
                let table = schema
                    .table_id(&form.name.table)
                    .expect("the column is live");
                let known = [Field::new(&form.name.column, form.first_type.clone())];
                converted_column(&known, schema.table(table), &told).is_some()
            };
            !form.keeps_meaning()
                && can_read(&form.first_type, ty)
                && (form.includes(ty) || !is_closed())
        };
        self.forms
            .extract_if(.., is_misread)
            .map(|it| it.name)
            .collect()
    }

    fn next_upgrade(&self) -> u32 {
        self.forms
            .last()
            .map_or(0, |it| it.upgrade.saturating_add(1))
    }

    /// The same record, without its oldest forms if they are too many. Those that may be closing clients of this
    /// schema go last.
    pub fn bounded(mut self, schema: &Schema) -> Self {
        let (live, size) = (columns_of(schema), |form: &Form| wire::Size::of(form).bytes);
        let mut bytes: usize = self.forms.iter().map(size).sum();
        self.is_incomplete |= bytes > MAX_RETIRED_NAME_BYTES;
        for spares_closing in [true, false] {
            self.forms.retain(|form| {
                let is_closing = !form.keeps_meaning() && live.contains_key(&form.name);
                let stays = bytes <= MAX_RETIRED_NAME_BYTES || spares_closing && is_closing;
                bytes -= if stays { 0 } else { size(form) };
                stays
            });
        }
        self
    }

    /// Whether a record that a restore has brought can belong to a world with this schema.
    pub fn fits(&self, schema: &Schema) -> bool {
        let live = columns_of(schema);
        let mut heirs = self.forms.iter().filter_map(|it| it.heir.as_ref());
        heirs.all(|it| live.contains_key(it)) && self.forms.is_sorted_by_key(|it| it.upgrade)
    }

    /// Adds the columns that these migration functions have retyped. They are all that a world knows of its
    /// upgrades before it kept this record.
    pub fn adopt(&mut self, functions: &[Reducer], schema: &Schema) {
        let live = columns_of(schema);
        for (table, takes) in functions.iter().filter_map(old_row) {
            let upgrade = self.next_upgrade();
            let known = self
                .forms
                .iter()
                .filter(|it| it.name.table == table && !it.keeps_meaning());
            let known = Vec::from_iter(known);
            let forms = takes.iter().map(|column| Form {
                name: ColumnName::new(table, &column.name),
                first_type: column.ty.clone(),
                last_type: column.ty.clone(),
                heir: None,
                upgrade,
            });
            let forms = forms.filter(|form| {
                live.get(&form.name) != Some(&&form.last_type)
                    && !(known.iter())
                        .any(|it| it.name == form.name && it.includes(&form.last_type))
            });
            let forms = Vec::from_iter(forms);
            self.forms.extend(forms);
        }
    }

    /// The schema with a migration function for each earlier form of a table whose whole rows a client could misread.
    /// A client closes if [such a function](converted_column) takes the table as its bindings know it. Publishes are
    /// judged by this, so a change to it needs a new revision.
    pub fn with_conversions(&self, schema: &Arc<Schema>) -> Arc<Schema> {
        let live = columns_of(schema);
        let grown = BTreeSet::from_iter(self.grown().map(|it| &it.name));
        // Once a narrowed column has grown another way, a function would close only clients from after the narrowing.
        let must_tell = |form: &&Form| {
            live.get(&form.name).is_some_and(|&ty| {
                let is_narrowed = can_read(ty, &form.last_type) && !grown.contains(&form.name);
                *ty != form.last_type && (is_narrowed || can_read(&form.first_type, ty))
            })
        };
        let tables = self.lost().filter(must_tell).map(Form::table_then);
        self.telling(schema, BTreeSet::from_iter(tables), "retired_columns")
    }

    /// The schema that clients are told. Beside those functions, it has the ones that close a client whose query only
    /// names a column: for a name that has any other type now, and for every form that its table had before that.
    pub fn for_clients(&self, schema: &Arc<Schema>) -> Arc<Schema> {
        let live = columns_of(schema);
        let first_types = BTreeMap::from_iter(self.grown().map(|it| (&it.name, &it.first_type)));
        let must_tell = |form: &&Form| {
            // A function must not close the later clients of a narrowed column that has only grown since.
            let closes_later_clients =
                (first_types.get(&form.name)).is_some_and(|it| can_read(it, &form.last_type));
            live.get(&form.name).is_some_and(|&ty| {
                *ty != form.last_type && (!closes_later_clients || can_read(&form.first_type, ty))
            })
        };
        // The forms are in order, so this keeps each table's latest.
        let mut latest = BTreeMap::new();
        latest.extend(self.lost().filter(must_tell).map(Form::table_then));
        let tables = (self.lost().map(Form::table_then))
            .filter(|(table, upgrade)| latest.get(table).is_some_and(|it| upgrade <= it));
        let tables = BTreeSet::from_iter(tables).into_iter().rev();
        self.telling(&self.with_conversions(schema), tables, "retired_forms")
    }

    /// The forms whose names still lead to their values.
    fn grown(&self) -> impl Iterator<Item = &Form> {
        self.forms.iter().filter(|it| it.keeps_meaning())
    }

    fn lost(&self) -> impl Iterator<Item = &Form> {
        self.forms.iter().filter(|it| !it.keeps_meaning())
    }

    /// Adds a function for each of these tables as it was before an upgrade, while there is room.
    fn telling<'a>(
        &self,
        schema: &Arc<Schema>,
        tables: impl IntoIterator<Item = (&'a str, u32)>,
        prefix: &str,
    ) -> Arc<Schema> {
        let (mut told, mut bytes) = (schema.clone(), 0);
        for (number, (name, upgrade)) in tables.into_iter().enumerate() {
            let table = schema.table(schema.table_id(name).expect("the column is live"));
            let since = (self.lost()).filter(|it| it.name.table == name && it.upgrade >= upgrade);
            let function = conversion(format!("{prefix}_{number}"), table, since);
            bytes += wire::Size::of(&function).bytes;
            if bytes > MAX_TOLD_CONVERSION_BYTES {
                break;
            }
            if !(told.reducers.iter()).any(|it| old_row(it) == old_row(&function)) {
                Arc::make_mut(&mut told).reducers.push(function);
            }
        }
        // A client would close at a schema with too many reducers.
        match Arc::ptr_eq(&told, schema) || told.check().is_ok() {
            true => told,
            false => schema.clone(),
        }
    }
}

/// A function may well leave alone the columns that it is allowed to change, so those share a step for each table.
fn steps_for_reuse(plan: &Plan, reused: &BTreeSet<ColumnName>) -> Vec<Step> {
    let heirs = heirs(plan, &BTreeSet::new());
    let is_converted = |table: &str| {
        let descent = plan
            .new
            .table_id(table)
            .and_then(|id| plan.tables[usize::from(id.0)].as_ref());
        descent.is_some_and(|it| it.function.is_some())
    };
    let text = |name @ ColumnName { table, column }: &ColumnName| match heirs.get(name)
        == Some(name)
        && is_converted(table)
    {
        true => {
            format!("let the function for `{table}` change columns that keep their name and type")
        }
        false => format!("reuse the name `{table}.{column}`, which earlier clients will read"),
    };
    let texts = BTreeSet::from_iter(reused.iter().map(text));
    // The publisher has said that this is meant, so it counts as breaking no one.
    (texts
        .into_iter()
        .map(|it| Step::harmless(it + " (--reuse)")))
    .collect()
}

/// A function that takes the table as it was before these forms were retired, and gives today's row.
fn conversion<'a>(name: String, table: &Table, forms: impl Iterator<Item = &'a Form>) -> Reducer {
    let mut earlier = BTreeMap::new();
    for form in forms {
        earlier.entry(&form.name.column).or_insert(&form.last_type);
    }
    let kept = table
        .columns
        .iter()
        .map(|it| (&it.name, earlier.remove(&it.name).unwrap_or(&it.ty)));
    let kept = Vec::from_iter(kept);
    let takes = kept
        .into_iter()
        .chain(earlier)
        .map(|(name, ty)| Field::new(name, ty.clone()));
    Reducer {
        name,
        trigger: Trigger::Migration,
        parameters: vec![Field::new(&table.name, Type::Struct(takes.collect()))],
        returns: Type::Struct(table.columns.clone()),
        budget_us: None,
    }
}

fn columns_of(schema: &Schema) -> Columns<'_> {
    let columns = schema.tables.iter().flat_map(|table| {
        (table.columns.iter()).map(|it| (ColumnName::new(&table.name, &it.name), &it.ty))
    });
    columns.collect()
}

/// For each old column whose values the plan keeps as they are, the new one that has them.
fn heirs(plan: &Plan, consents: &BTreeSet<&str>) -> BTreeMap<ColumnName, ColumnName> {
    let mut heirs = BTreeMap::new();
    for (id, old) in (0..).map(TableId).zip(&plan.old.tables) {
        let (new, places) = match plan.heir_of(id) {
            Some((heir, descent)) => (
                plan.new.table(heir),
                descent.unconverted(old, plan.new.table(heir), consents),
            ),
            None => match namesake_events(plan, old) {
                Some(new) => (new, readable_namesakes(old, new)),
                None => continue,
            },
        };
        let name = |table: &Table, place: u16| {
            ColumnName::new(&table.name, &table.columns[usize::from(place)].name)
        };
        heirs.extend(
            places
                .into_iter()
                .map(|(from, to)| (name(old, from), name(new, to))),
        );
    }
    heirs
}

/// Events have no rows to convert, so a plan gives them no descent if one of their columns has changed its type.
fn namesake_events<'a>(plan: &'a Plan, old: &Table) -> Option<&'a Table> {
    let id = plan.new.table_id(&old.name)?;
    let new = plan.new.table(id);
    (!is_stored(old) && !is_stored(new) && plan.tables[usize::from(id.0)].is_none()).then_some(new)
}

fn readable_namesakes(old: &Table, new: &Table) -> Vec<(u16, u16)> {
    let namesake = |(from, column): (u16, &Field)| {
        let to = new.column_place(&column.name)?;
        can_read(&column.ty, &new.columns[usize::from(to)].ty).then_some((from, to))
    };
    (0..).zip(&old.columns).filter_map(namesake).collect()
}
