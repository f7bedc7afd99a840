//! The two ends of a live join: planning them, and looking rows up by them.

use reprise_store::Tables;
use reprise_types::{Error, IndexId, TableKind};

use super::query::{Link, LinkEnd, OUTPUT, PARTNER};
use crate::plan::{
    Column, Datum, Filter, RowRef, Scope, Selection, Source, lookup, lookup_partial,
};
use crate::{Budget, bad_query};

pub(super) fn plan_join(
    scope: &Scope<'_>,
    filter: Filter,
) -> Result<(Selection, (Selection, Link)), Error> {
    let (columns, [on_output, on_partner]) = filter.split_join().ok_or_else(|| {
        bad_query(
            "a live join needs exactly one equality between its two tables, and every other \
             condition must be about one of them alone",
        )
    })?;
    let link = [
        LinkEnd::new(scope, columns[OUTPUT])?,
        LinkEnd::new(scope, columns[PARTNER])?,
    ];
    let output = Selection::new(&scope.sources[OUTPUT], on_output);
    let partner = Selection::new(&scope.sources[PARTNER], on_partner);
    Ok((output, (partner, link)))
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
            is_far: false,
            is_partial: false,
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
    pub(super) fn read<'a>(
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
        match self.is_partial {
            true => lookup_partial(tables, (self.table, self.index), &key, budget, visit),
            false => lookup(tables, (self.table, self.index), &key, budget, visit),
        }
    }
}
