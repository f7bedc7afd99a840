//! Working out which of a world's tables and columns become which of a new module's. Each refusal
//! says what to change.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::consent::may_reuse;
use super::{Heritage, Source};
use crate::evolution::{can_widen, widen};
use crate::{
    Features, Field, IndexId, Reader, Reducer, ReducerId, Revision, Schema, Table, TableId,
    TableKind, Trigger, Type, row,
};

/// How the tables of one schema become those of another.
#[derive(Clone, Debug)]
pub struct Plan {
    /// What the world has.
    pub old: Arc<Schema>,
    /// What it will have.
    pub new: Arc<Schema>,
    /// For each new table, where it comes from, unless it starts empty.
    pub tables: Vec<Option<Descent>>,
}

/// How one table comes from an old one.
#[derive(Clone, Debug)]
pub struct Descent {
    /// The old table.
    pub from: TableId,
    /// One for each new column.
    pub columns: Vec<Source>,
    /// The migration function that makes the new rows. With one, `columns` only tell the story.
    pub function: Option<ReducerId>,
    /// The places of the old columns that the function consumes.
    pub read: Vec<u16>,
    /// Whether the rows need nothing done to their bytes.
    pub keeps_rows: bool,
    /// Whether some column's values are packed anew as a wider type, with no function.
    pub widens: bool,
    /// For each new index, the old one that already holds its entries.
    pub indexes: Vec<Option<IndexId>>,
}

impl Plan {
    /// The plan under the newest revision.
    pub fn new(old: Arc<Schema>, new: Arc<Schema>, heritage: &[Heritage]) -> Result<Self, String> {
        Self::at(Revision::NEWEST, old, new, heritage)
    }

    /// The plan for a world at `revision`. Both schemas must have passed their checks.
    pub fn at(
        revision: Revision,
        old: Arc<Schema>,
        new: Arc<Schema>,
        heritage: &[Heritage],
    ) -> Result<Self, String> {
        let silent = Heritage::default();
        let said_of = |table: &Table| {
            let said = heritage.iter().find(|it| it.table == table.name);
            said.unwrap_or(&silent)
        };
        let descend = |(table, ancestor): (&Table, Option<TableId>)| {
            let Some(from) = ancestor else {
                return Ok(None);
            };
            let runs_once = Features::at(revision).migrations_run_once;
            let function = find_function(old.table(from), table, &new)
                .map(|id| (id, new.reducer(id)))
                .filter(|(_, it)| !(runs_once && has_function(&old, it)));
            match Descent::new(
                from,
                old.table(from),
                table,
                said_of(table),
                function,
                revision,
            ) {
                // There are no old events to convert.
                Err(_) if !is_stored(table) => Ok(None),
                Err(problem) => Err(format!("table `{}`: {problem}", table.name)),
                Ok(descent) => Ok(Some(descent)),
            }
        };
        let ancestors = table_ancestors(&old, &new, heritage);
        let tables = new.tables.iter().zip(ancestors).map(descend);
        let tables = tables.collect::<Result<_, _>>()?;
        Ok(Self { old, new, tables })
    }

    /// Each new table that comes from an old one.
    pub fn descents(&self) -> impl Iterator<Item = (TableId, &Descent)> {
        let tables = (0..).map(TableId).zip(&self.tables);
        tables.filter_map(|(id, descent)| Some((id, descent.as_ref()?)))
    }

    /// What an old table becomes, unless it is dropped.
    pub fn heir_of(&self, old: TableId) -> Option<(TableId, &Descent)> {
        self.descents().find(|(_, descent)| descent.from == old)
    }

    /// If a new table's rows get due times that they did not have, and are deleted as they fire, the consent that lets
    /// those go which are already overdue.
    pub fn expiry(&self, id: TableId) -> Option<String> {
        let (table, descent) = (self.new.table(id), self.tables[usize::from(id.0)].as_ref()?);
        let column = |place: u16| &table.columns[usize::from(place)];
        let earlier = self.old.table(descent.from).due_column();
        let due = (table.due_column())
            .filter(|&it| earlier.and_then(|it| descent.place_of(it)) != Some(it))?;
        let repeats = (table.period_column()).is_some_and(|it| column(it).ty == Type::Duration);
        (!repeats).then(|| format!("{}.{}.due", table.name, column(due).name))
    }
}

impl Descent {
    fn new(
        from: TableId,
        old: &Table,
        new: &Table,
        heritage: &Heritage,
        function: Option<(ReducerId, &Reducer)>,
        revision: Revision,
    ) -> Result<Self, String> {
        let (function, name) = function.map(|(id, it)| (id, &it.name)).unzip();
        let columns = sources(old, new, heritage)?;
        let widens = function.is_none() && check_types(old, new, &columns, revision)?;
        if let Some(place) = new.auto_increment.map(usize::from)
            && old.auto_increment.map(Source::Column).as_ref() != Some(&columns[place])
        {
            let name = &new.columns[place].name;
            return Err(format!(
                "`{name}` cannot begin to auto-increment; make a new table"
            ));
        }

        let is_trusted =
            !(heritage.guesses_reads && Features::at(revision).distrusts_guessed_reads);
        let reads = heritage
            .reads
            .iter()
            .filter(|(reader, _)| is_trusted && Some(reader) == name);
        let read = reads
            .filter_map(|(_, column)| old.column_place(column))
            .collect();

        let unmoved = (0..old.columns.len() as u16).map(Source::Column);
        let keeps_rows = function.is_none() && !widens && columns.iter().cloned().eq(unmoved);
        // Every index names its rows by their primary keys.
        let kept = |index| {
            let has_key = keeps_rows && old.index_like(new, IndexId::PRIMARY).is_some();
            old.index_like(new, IndexId(index)).filter(|_| has_key)
        };
        Ok(Self {
            from,
            indexes: (0..new.indexes.len() as u16).map(kept).collect(),
            columns,
            function,
            read,
            keeps_rows,
            widens,
        })
    }

    /// Appends what a checked row of `old` becomes, where there is no function.
    pub fn reshape(&self, out: &mut Vec<u8>, old: &Table, new: &Table, row: &[u8]) {
        if !self.widens {
            return super::reshape(out, &self.columns, &old.columns, row);
        }
        let values = row::Located::new(&old.columns, row);
        for (source, column) in self.columns.iter().zip(&new.columns) {
            match *source {
                Source::Value(ref value) => out.extend_from_slice(value),
                Source::Column(place) => {
                    let before = &old.columns[usize::from(place)].ty;
                    let value = &mut Reader::new(values.column(place));
                    widen(before, &column.ty, value, out).expect("the row was checked");
                }
            }
        }
    }

    /// The new place of an old column, unless it is dropped.
    pub fn place_of(&self, old: u16) -> Option<u16> {
        let place = self
            .columns
            .iter()
            .position(|it| *it == Source::Column(old));
        place.map(|place| place as u16)
    }

    /// The old and the new place of each column whose values mean what they did.
    ///
    /// A function is held to that only in the columns that keep their name and type, and that `consents` do not give
    /// away. A float that is widened compares with constants in another way, so it counts as converted.
    pub(super) fn unconverted(
        &self,
        old: &Table,
        new: &Table,
        consents: &BTreeSet<&str>,
    ) -> Vec<(u16, u16)> {
        let is_single = |ty: &Type| match ty {
            Type::Option(inner) => **inner == Type::F32,
            ty => *ty == Type::F32,
        };
        let places = (0..)
            .zip(&self.columns)
            .filter_map(|(to, source)| match *source {
                Source::Column(from) => Some((from, to)),
                Source::Value(_) => None,
            });
        let is_unconverted = |&(from, to): &(u16, u16)| {
            let (before, after) = (
                &old.columns[usize::from(from)],
                &new.columns[usize::from(to)],
            );
            match self.function {
                None => !is_single(&before.ty) || is_single(&after.ty),
                Some(_) => {
                    (&old.name, before) == (&new.name, after)
                        && !may_reuse(consents, &new.name, &after.name)
                }
            }
        };
        places.filter(is_unconverted).collect()
    }

    /// The indexes whose entries must be made from the rows.
    pub fn unbuilt(&self) -> impl Iterator<Item = IndexId> {
        let indexes = (0..).map(IndexId).zip(&self.indexes);
        indexes.filter_map(|(id, kept)| kept.is_none().then_some(id))
    }
}

pub(super) fn is_stored(table: &Table) -> bool {
    table.kind != TableKind::Events
}

/// For each new table, the old one whose rows or events it takes over.
pub(super) fn table_ancestors(
    old: &Schema,
    new: &Schema,
    heritage: &[Heritage],
) -> Vec<Option<TableId>> {
    let was = |table: &Table| {
        heritage
            .iter()
            .find(|it| it.table == table.name)?
            .was
            .as_ref()
    };
    let names = new.tables.iter().map(|it| (&it.name, was(it)));
    let places = ancestors(&Vec::from_iter(old.tables.iter().map(|it| &it.name)), names);
    let if_akin = |(table, place): (&Table, Option<u16>)| {
        (place.map(TableId)).filter(|&id| is_stored(old.table(id)) == is_stored(table))
    };
    new.tables.iter().zip(places).map(if_akin).collect()
}

/// For each new column, the place of the old one whose values it takes over.
pub(super) fn column_ancestors(old: &Table, new: &Table, heritage: &Heritage) -> Vec<Option<u16>> {
    let names = (new.columns.iter()).map(|it| (&it.name, about(it, &heritage.renamed)));
    ancestors(
        &Vec::from_iter(old.columns.iter().map(|it| &it.name)),
        names,
    )
}

fn about<'a, T>(column: &Field, pairs: &'a [(String, T)]) -> Option<&'a T> {
    let pair = pairs.iter().find(|(name, _)| *name == column.name);
    pair.map(|(_, said)| said)
}

/// The old place of each thing that is given with its name and its former name. A former name
/// counts only until the present one exists, and no old thing has two heirs.
fn ancestors<'a>(
    old: &[&String],
    new: impl Iterator<Item = (&'a String, Option<&'a String>)> + Clone,
) -> Vec<Option<u16>> {
    let place = |name: &String| old.iter().position(|it| *it == name).map(|it| it as u16);
    let mut found = Vec::new();
    for (name, was) in new.clone() {
        let renamed = was.filter(|_| place(name).is_none()).and_then(place);
        found.push(renamed.filter(|_| !found.contains(&renamed)));
    }
    for (heir, (name, _)) in new.enumerate() {
        if !found.contains(&place(name)) {
            found[heir] = found[heir].or(place(name));
        }
    }
    found
}

/// A function applies only to a change of shape, or every later publish would run it again.
pub(super) fn find_function(old: &Table, new: &Table, schema: &Schema) -> Option<ReducerId> {
    let takes = [Field::new(&new.name, Type::Struct(old.columns.clone()))];
    let fits = |it: &Reducer| it.trigger == Trigger::Migration && it.parameters == takes;
    let place = schema.reducers.iter().position(fits)?;
    (old.columns != new.columns).then_some(ReducerId(place as u16))
}

/// Whether a schema has a migration function of the same name, which takes the same columns. Their table may have
/// been renamed.
pub(super) fn has_function(schema: &Schema, function: &Reducer) -> bool {
    let own = schema
        .reducer_id(&function.name)
        .map(|id| schema.reducer(id));
    own.is_some_and(|own| {
        let [ours, theirs] = [own, function].map(|it| it.parameters.iter().map(|row| &row.ty));
        own.trigger == Trigger::Migration && ours.eq(theirs)
    })
}

fn sources(old: &Table, new: &Table, heritage: &Heritage) -> Result<Vec<Source>, String> {
    let ancestors = column_ancestors(old, new, heritage);
    let source = |(column, ancestor): (&Field, Option<u16>)| match (
        ancestor,
        about(column, &heritage.defaults),
    ) {
        (Some(place), _) => Ok(Source::Column(place)),
        (None, None) => Ok(Source::Value(zero(&column.ty).into())),
        (None, Some(value)) => match row::check(std::slice::from_ref(column), value) {
            Ok(()) => Ok(Source::Value(value.clone())),
            Err(problem) => Err(format!("the default of `{}`: {problem}", column.name)),
        },
    };
    new.columns.iter().zip(ancestors).map(source).collect()
}

/// Returns whether any column must be widened.
fn check_types(
    old: &Table,
    new: &Table,
    sources: &[Source],
    revision: Revision,
) -> Result<bool, String> {
    let mut widens = false;
    for (Field { name, ty }, source) in new.columns.iter().zip(sources) {
        if let Source::Column(place) = source
            && let before = &old.columns[usize::from(*place)].ty
            && !is_within(before, ty)
        {
            if Features::at(revision).upgrades_widen_columns && can_widen(before, ty) {
                widens = true;
                continue;
            }
            let row = Type::Struct(old.columns.clone());
            return Err(format!(
                "`{name}` changes from {before} to {ty}; add a `#[migration]` function that takes \
                 a struct of {row} and returns the new row"
            ));
        }
    }
    Ok(widens)
}

/// Whether every packed value of one type means the same in the other, which it does if enums have
/// only gained variants at their ends.
pub fn is_within(old: &Type, new: &Type) -> bool {
    let start_alike = |old: &[Field], new: &[Field]| {
        let is_alike =
            |(old, new): (&Field, &Field)| old.name == new.name && is_within(&old.ty, &new.ty);
        old.iter().zip(new).all(is_alike)
    };
    match (old, new) {
        (Type::Option(old), Type::Option(new)) | (Type::List(old), Type::List(new)) => {
            is_within(old, new)
        }
        (Type::Struct(old), Type::Struct(new)) => old.len() == new.len() && start_alike(old, new),
        (Type::Enum(old), Type::Enum(new)) => old.len() <= new.len() && start_alike(old, new),
        _ => old == new,
    }
}

/// Packs 0, false, nothing, or the first variant.
fn zero(ty: &Type) -> Vec<u8> {
    let is_signed = matches!(
        ty,
        Type::I8 | Type::I16 | Type::I32 | Type::I64 | Type::Timestamp
    );
    match ty {
        Type::Struct(fields) => fields.iter().flat_map(|field| zero(&field.ty)).collect(),
        Type::Enum(variants) => [vec![0], zero(&variants[0].ty)].concat(),
        _ => {
            let mut packed = vec![0; ty.number_bytes().unwrap_or(1)];
            packed[0] = u8::from(is_signed) << 7;
            packed
        }
    }
}
