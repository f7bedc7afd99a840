//! A live query: whole rows of one table, perhaps only those with a partner in another.

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use reprise_store::Tables;
use reprise_types::protocol::delta::Operation;
use reprise_types::{Bytes, Error, IndexId, Schema, TableId, TableKind};

use super::anchor::{Anchors, Detail};
use crate::plan::{
    Access, Column, ColumnSet, Datum, Filter, RowRef, Scope, Source, lookup, unknown_qualifier,
};
use crate::sql::{Item, Select};
use crate::{Budget, bad_query};

/// The side whose rows are sent.
pub(super) const OUTPUT: usize = 0;
/// The side that a join only consults.
pub(super) const PARTNER: usize = 1;

/// A planned live query, with its viewer's visibility folded in. Those from one [`Catalog`] that
/// are equal have the same rows, whoever asked for them and however they were spelled.
///
/// [`Catalog`]: crate::Catalog
#[derive(Clone, Debug)]
pub struct LiveQuery {
    schema: Arc<Schema>,
    definition: Arc<Definition>,
}

#[derive(Debug, PartialEq, Eq, Hash)]
pub(super) struct Definition {
    pub(super) output: Side,
    pub(super) join: Option<(Side, Link)>,
}

/// One table of a live query, and what is asked of its rows.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(super) struct Side {
    pub(super) table: TableId,
    pub(super) filter: Filter,
    pub(super) guarded: ColumnSet,
}

/// The two columns that a join says are equal, by side.
pub(super) type Link = [LinkEnd; 2];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct LinkEnd {
    pub(super) table: TableId,
    pub(super) column: u16,
    /// An index that starts with the column.
    pub(super) index: IndexId,
}

impl LiveQuery {
    /// Refuses what only a one-off query can do, and puts the selected table first.
    pub(crate) fn normalize(mut select: Select) -> Result<Select, Error> {
        if !select.order.is_empty() || select.limit.is_some() || select.offset.is_some() {
            return Err(bad_query(
                "a live query has no ORDER BY, LIMIT or OFFSET; narrow it with WHERE",
            ));
        }
        if select.tables.len() > 2 {
            return Err(bad_query("a live query joins at most two tables"));
        }
        let selected = match &select.items[..] {
            [Item::Everything { table: None }] if select.tables.len() == 1 => 0,
            [Item::Everything { table: Some(name) }] => {
                let place = select.tables.iter().position(|from| from.name() == name);
                place.ok_or_else(|| unknown_qualifier(name))?
            }
            _ => {
                return Err(bad_query(
                    "a live query gives whole rows of one table; write `SELECT *`, or with a join \
                     `SELECT name.*`",
                ));
            }
        };
        select.tables.swap(OUTPUT, selected);
        Ok(select)
    }

    pub(crate) fn plan(
        schema: &Arc<Schema>,
        scope: &Scope<'_>,
        filter: Filter,
    ) -> Result<Self, Error> {
        let definition = if scope.sources.len() == 1 || filter == Filter::NEVER {
            let output = Side::new(&scope.sources[OUTPUT], filter);
            Definition { output, join: None }
        } else {
            plan_join(scope, filter)?
        };
        Ok(Self::new(schema, definition))
    }

    pub(super) fn new(schema: &Arc<Schema>, definition: Definition) -> Self {
        Self {
            schema: Arc::clone(schema),
            definition: Arc::new(definition),
        }
    }

    /// The table whose rows it gives.
    pub fn table(&self) -> TableId {
        self.definition.output.table
    }

    /// Every table that is read to load it, follow it or resume it.
    pub fn tables(&self) -> impl Iterator<Item = TableId> {
        self.sides().map(|side| side.table)
    }

    /// Its rows as they stand, as `Put` operations. A stream of events starts empty.
    pub fn load(&self, tables: &Tables, budget: &mut Budget) -> Result<Bytes, Error> {
        let mut operations = Vec::new();
        if self.schema.table(self.table()).kind != TableKind::Events {
            self.read_result(tables, budget, |row, budget| {
                let start = operations.len();
                Operation::Put(row.bytes).write(&mut operations);
                budget.spend_bytes(operations.len() - start)
            })?;
        }
        Ok(operations.into())
    }

    fn read_result<'a>(
        &self,
        tables: &'a Tables,
        budget: &mut Budget,
        mut visit: impl FnMut(RowRef<'a>, &mut Budget) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let outputs = self.access(OUTPUT);
        let mut visit_if_wanted =
            |row, budget: &mut Budget| match self.side(OUTPUT).filter.accepts(row) {
                true => visit(row, budget),
                false => Ok(()),
            };
        let Some(link) = self.link() else {
            return outputs.read(tables, budget, visit_if_wanted);
        };

        let partners = self.access(PARTNER);
        if partners.merit >= outputs.merit {
            let values = self.link_values(PARTNER, &partners, tables, budget)?;
            let read = |value| link[OUTPUT].read(tables, value, budget, &mut visit_if_wanted);
            return values.iter().try_for_each(read);
        }
        outputs.read(tables, budget, |row, budget| {
            match self.side(OUTPUT).filter.accepts(row)
                && self.has_partner(row, link, tables, budget)?
            {
                true => visit_if_wanted(row, budget),
                false => Ok(()),
            }
        })
    }

    fn has_partner(
        &self,
        row: RowRef<'_>,
        link: &Link,
        tables: &Tables,
        budget: &mut Budget,
    ) -> Result<bool, Error> {
        let mut is_found = false;
        link[PARTNER].read(
            tables,
            &row.datum(link[OUTPUT].column),
            budget,
            |partner, _| {
                is_found |= self.side(PARTNER).filter.accepts(partner);
                Ok(())
            },
        )?;
        Ok(is_found)
    }

    /// The join column's values, in the rows that pass one side's filter.
    pub(super) fn link_values<'a>(
        &self,
        side: usize,
        access: &Access,
        tables: &'a Tables,
        budget: &mut Budget,
    ) -> Result<BTreeSet<Datum<'a>>, Error> {
        let column = self.link().expect("only a join is asked")[side].column;
        let mut values = BTreeSet::new();
        access.read(tables, budget, |row, budget| {
            if self.side(side).filter.accepts(row) && values.insert(row.datum(column)) {
                budget.spend_bytes(size_of::<Datum<'_>>())?;
            }
            Ok::<_, Error>(())
        })?;
        Ok(values)
    }

    pub(super) fn access(&self, side: usize) -> Access {
        let Side {
            table: id,
            ref filter,
            guarded,
        } = *self.side(side);
        let table = self.schema.table(id);
        Access::plan(
            &Source {
                name: &table.name,
                id,
                table,
                guarded,
            },
            side,
            filter,
            &[],
        )
    }

    /// The side by which changes should find this query, and how, if either side is of any use.
    pub(super) fn anchors(&self, detail: Detail) -> Option<Anchors> {
        let on_side = |(side, it): (usize, &Side)| {
            Anchors::of(&it.filter, side, self.schema.table(it.table), detail)
        };
        self.sides()
            .enumerate()
            .filter_map(on_side)
            .max_by_key(|anchors| anchors.narrowness)
    }

    #[inline]
    pub(super) fn side(&self, side: usize) -> &Side {
        match &self.definition.join {
            Some((partner, _)) if side == PARTNER => partner,
            _ => &self.definition.output,
        }
    }

    pub(super) fn sides(&self) -> impl Iterator<Item = &Side> {
        let partner = self.definition.join.iter().map(|(partner, _)| partner);
        [&self.definition.output].into_iter().chain(partner)
    }

    pub(super) fn link(&self) -> Option<&Link> {
        self.definition.join.as_ref().map(|(_, link)| link)
    }
}

impl PartialEq for LiveQuery {
    fn eq(&self, other: &Self) -> bool {
        self.definition == other.definition
    }
}

impl Eq for LiveQuery {}

impl Hash for LiveQuery {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.definition.hash(hasher);
    }
}

fn plan_join(scope: &Scope<'_>, filter: Filter) -> Result<Definition, Error> {
    let mut parts = filter.into_conjuncts();
    let spans_both = |part: &mut Filter| part.reads(OUTPUT) && part.reads(PARTNER);
    let across: Vec<_> = parts.extract_if(.., spans_both).collect();
    let link = across
        .first()
        .and_then(Filter::as_link)
        .filter(|_| across.len() == 1);
    let [output_column, partner_column] = link.ok_or_else(|| {
        bad_query(
            "a live join needs exactly one equality between its two tables, and every other \
             condition must be about one of them alone",
        )
    })?;
    let link = [
        LinkEnd::new(scope, output_column)?,
        LinkEnd::new(scope, partner_column)?,
    ];

    let (on_partner, on_output) = parts.into_iter().partition(|part| part.reads(PARTNER));
    let output = Side::new(&scope.sources[OUTPUT], Filter::all(on_output));
    let partner = Side::new(&scope.sources[PARTNER], Filter::all(on_partner));
    Ok(Definition {
        output,
        join: Some((partner, link)),
    })
}

impl Side {
    fn new(source: &Source<'_>, filter: Filter) -> Self {
        Self {
            table: source.id,
            filter,
            guarded: source.guarded,
        }
    }
}

impl LinkEnd {
    fn new(scope: &Scope<'_>, column: Column) -> Result<Self, Error> {
        let Source { id, table, .. } = scope.sources[column.side];
        let (name, field) = (&table.name, &scope.field(column).name);
        if table.kind == TableKind::Events {
            return Err(bad_query(format!(
                "`{name}` holds events, which cannot be joined; give them a column to filter on"
            )));
        }
        let index = table
            .indexes
            .iter()
            .position(|index| index.columns[0] == column.place);
        let index = index.ok_or_else(|| {
            bad_query(format!(
                "a live join needs both columns indexed; add an index on `{name}` that starts with `{field}`"
            ))
        })?;
        Ok(Self {
            table: id,
            column: column.place,
            index: IndexId(index as u16),
        })
    }

    /// Appends the rows whose column equals `value`.
    pub(super) fn collect<'a>(
        &self,
        tables: &'a Tables,
        value: &Datum<'_>,
        budget: &mut Budget,
        rows: &mut Vec<RowRef<'a>>,
    ) -> Result<(), Error> {
        self.read(tables, value, budget, |row, _| {
            rows.push(row);
            Ok(())
        })
    }

    /// Shows `visit` the rows whose column equals `value`. Null equals nothing.
    fn read<'a>(
        &self,
        tables: &'a Tables,
        value: &Datum<'_>,
        budget: &mut Budget,
        visit: impl FnMut(RowRef<'a>, &mut Budget) -> Result<(), Error>,
    ) -> Result<(), Error> {
        if *value == Datum::Null {
            return Ok(());
        }
        let mut key = Vec::new();
        value.write_key(
            &tables.schema().table(self.table).columns[usize::from(self.column)].ty,
            &mut key,
        );
        lookup(tables, (self.table, self.index), &key, budget, visit)
    }
}
