//! A live query: rows of one table, perhaps only those with a partner in another.

mod loading;

use std::convert::Infallible;
use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use reprise_store::Tables;
use reprise_types::{Bytes, Error, ErrorCode, IndexId, Schema, Table, TableId, TableKind};

use super::anchor::{Anchors, Detail};
use super::audit::{check, seal_of};
use super::form::{Form, Tallies};
use super::link::plan_join;
use super::origin::{Origin, Text};
use super::sampling::Sampling;
use super::semijoin::{as_subquery, keeps_secrets, marked, own_narrowness, private_rows};
use crate::limits::MAX_JOIN_BATCH_ROWS;
use crate::plan::{
    Access, ColumnSet, Cover, FINDS_TOO_MUCH, Filter, Names, Resolver, Scope, Selection, Source,
    Top, unknown_qualifier,
};
use crate::sql::{Item, Select, Term};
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
    footprint: usize,
    /// Of the definition.
    seal: u64,
    /// These follow from the definition. They are asked for at every change of view, and it takes several cache misses to read.
    intricacy: usize,
    has_join: bool,
    /// By side, if it is plain.
    plain_tables: Option<[TableId; 2]>,
}

#[derive(Debug, PartialEq, Eq, Hash)]
pub(super) struct Definition {
    pub(super) output: Selection,
    pub(super) join: Option<(Selection, Link)>,
    /// Set if it does not give the rows whole.
    pub(super) form: Option<Form>,
    /// Set if it has `EVERY`. Its output is then no row.
    pub(super) sampling: Option<Box<Sampling>>,
    pub(super) origin: Option<Box<Origin>>,
}

/// The two columns that a join says are equal, by side.
pub(super) type Link = [LinkEnd; 2];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct LinkEnd {
    pub(super) table: TableId,
    pub(super) column: u16,
    /// An index that starts with the column.
    pub(super) index: IndexId,
    /// Set if its table has a rule, and feeds are found by the other.
    pub(super) is_far: bool,
    /// Set if its rule shows just the rows that pass the index predicate, and the join is to come upon no others.
    pub(super) is_partial: bool,
}

impl Definition {
    pub(super) fn new(
        output: Selection,
        join: Option<(Selection, Link)>,
        form: Option<Form>,
    ) -> Self {
        Self {
            output,
            join,
            form,
            sampling: None,
            origin: None,
        }
    }

    /// The tables and columns that are left in the plan.
    fn names(&self) -> Names {
        let mut names = Names::default();
        names.add_selection(&self.output, OUTPUT);
        if let Some((partner, link)) = &self.join {
            names.add_selection(partner, PARTNER);
            (link.iter()).for_each(|end| names.add_column(end.table, end.column));
        }
        if let Some(form) = &self.form {
            let columns = form.plain_columns().union(form.totalled_columns());
            names.add(self.output.table, columns);
        }
        names
    }
}

impl LiveQuery {
    /// Refuses what only a one-off query can do, and puts the selected table first.
    pub(crate) fn normalize(mut select: Select) -> Result<Select, Error> {
        if select.is_explained || !select.groups.is_empty() || select.offset.is_some() {
            return Err(bad_query(
                "a live query has no EXPLAIN, GROUP BY or OFFSET; run it once, or narrow it with WHERE",
            ));
        }
        if !select.order.is_empty() && select.limit.is_none() {
            return Err(bad_query(
                "a view's rows have no order, so a live query has ORDER BY only with LIMIT",
            ));
        }
        if select.tables.len() > 2 {
            return Err(bad_query("a live query joins at most two tables"));
        }
        let qualifier = match &select.items[0] {
            Item::Everything { table } => table.as_ref(),
            Item::One {
                term: Term::Column(name),
                ..
            } => name.table.as_ref(),
            Item::One { .. } => None,
        };
        if let Some(name) = qualifier {
            let place = select.tables.iter().position(|from| from.name() == name);
            let selected = place.ok_or_else(|| unknown_qualifier(name))?;
            select.tables.swap(OUTPUT, selected);
        }
        Ok(select)
    }

    pub(crate) fn plan(
        schema: &Arc<Schema>,
        select: &Select,
        scope: &Scope<'_>,
        filter: Filter,
        sql: &str,
    ) -> Result<Self, Error> {
        let form = Form::bind(select, scope)?;
        let top = select.limit.map(|it| Top::bind(scope, select, it));
        let top = top.transpose()?;
        let (output, join) = if scope.sources.len() == 1 || filter == Filter::NEVER {
            (Selection::new(&scope.sources[OUTPUT], filter), None)
        } else {
            let (output, join) = plan_join(scope, filter)?;
            match keeps_secrets(schema, [&output, &join.0], &join.1) {
                true => (output, Some(join)),
                false => (as_subquery(schema, [&output, &join.0], &join.1), None),
            }
        };
        let mut definition = Definition::new(Selection { top, ..output }, join, form);

        let bound = scope.bound();
        let text = bound.lists_open_enum.then(|| Text::new(sql, bound.viewer));
        let footprint = scope.footprint() + text.as_ref().map_or(0, |it| it.sql.len());
        if text.is_some() || !bound.names.is_within(&definition.names()) {
            let names = bound.names;
            definition.origin = Some(Box::new(Origin { names, text }));
        }
        Ok(Self {
            footprint,
            ..Self::new(schema, definition)
        })
    }

    pub(crate) fn sampled(
        schema: &Arc<Schema>,
        sampling: Sampling,
        names: Names,
        text: Text,
    ) -> Self {
        let source = Source::new(
            schema,
            sampling.tables[0],
            ColumnSet::default(),
            Cover::default(),
        );
        let (footprint, text) = (sampling.footprint() + text.sql.len(), Some(text));
        let definition = Definition {
            sampling: Some(Box::new(sampling)),
            origin: Some(Box::new(Origin { names, text })),
            ..Definition::new(Selection::new(&source, Filter::NEVER), None, None)
        };
        Self {
            footprint,
            ..Self::new(schema, definition)
        }
    }

    pub(super) fn new(schema: &Arc<Schema>, mut definition: Definition) -> Self {
        if let Some((partner, link)) = &mut definition.join {
            *link = marked(schema, [&definition.output, partner], *link);
        }
        let partner = definition.join.as_ref().map(|it| &it.0);
        let sides = || [&definition.output].into_iter().chain(partner);
        let is_plain = definition.form.is_none() && sides().all(Selection::is_resolved);
        let tables = [&definition.output, partner.unwrap_or(&definition.output)].map(|it| it.table);
        Self {
            schema: Arc::clone(schema),
            seal: seal_of(&definition),
            intricacy: sides().map(|side| side.filter.intricacy()).sum(),
            has_join: partner.is_some(),
            plain_tables: is_plain.then_some(tables),
            definition: Arc::new(definition),
            footprint: 0,
        }
    }

    /// For one under which its plan is right as it stands.
    pub(super) fn set_schema(&mut self, schema: &Arc<Schema>) {
        self.schema = Arc::clone(schema);
    }

    /// Starts to bring its plan into the cache.
    pub(super) fn prefetch(&self) {
        reprise_store::prefetch(&*self.definition);
    }

    /// Whether anything else has this very plan.
    pub(crate) fn is_shared(&self) -> bool {
        Arc::strong_count(&self.definition) > 1
    }

    pub(super) fn seal(&self) -> u64 {
        self.seal
    }

    /// It panics if a bit has flipped since the query was planned.
    pub(crate) fn check_seal(&self) {
        let is_true = self.has_join == self.link().is_some();
        check(is_true && seal_of(&self.definition) == self.seal, "plan");
    }

    #[cfg(test)]
    pub(super) fn flip_bit(&mut self) {
        let Definition {
            output, join, form, ..
        } = &*self.definition;
        let (mut output, join, form) = (output.clone(), join.clone(), form.clone());
        output.guarded = output.guarded.with(9);
        self.definition = Arc::new(Definition::new(output, join, form));
    }

    /// About how much memory it took when a catalog planned it.
    pub fn footprint(&self) -> usize {
        self.footprint
    }

    /// About the work of finding its indexes, in which each comparison may be set against each value.
    pub fn intricacy(&self) -> usize {
        self.intricacy
    }

    /// The table whose rows it gives, or makes its own from.
    pub fn table(&self) -> TableId {
        self.definition.output.table
    }

    /// Every table that is read to load it, follow it or resume it. One may come more than once.
    pub fn tables(&self) -> impl Iterator<Item = TableId> + use<> {
        let mut tables = Vec::new();
        match self.sampling() {
            Some(sampling) => tables.clone_from(&sampling.tables),
            None if self.is_plain() => {}
            None => self.sides().for_each(|side| side.list_tables(&mut tables)),
        }
        let distinct = |[output, partner]: [TableId; 2]| {
            [output]
                .into_iter()
                .chain((partner != output).then_some(partner))
        };
        tables
            .into_iter()
            .chain(self.plain_tables.into_iter().flat_map(distinct))
    }

    /// If it names columns or totals or has `EVERY`, a table that describes its rows: their columns, and their key.
    pub fn result(&self) -> Option<&Arc<Table>> {
        let sampled = self.sampling().map(|it| &it.result);
        self.form().map(|form| &form.result).or(sampled)
    }

    /// The time between two [samples](crate::Catalog::sample), if it has `EVERY`. Its feed then has no operations.
    pub fn sample_gap(&self) -> Option<Duration> {
        self.sampling().map(|it| it.gap)
    }

    /// If it has `EVERY`, the tables that it reads under a rule.
    pub fn ruled_tables(&self) -> &[TableId] {
        self.sampling().map_or(&[], |it| &it.ruled)
    }

    pub(crate) fn sampling(&self) -> Option<&Sampling> {
        self.definition.sampling.as_deref()
    }

    pub(super) fn origin(&self) -> Option<&Origin> {
        self.definition.origin.as_deref()
    }

    pub(crate) fn text(&self) -> Option<&Text> {
        self.origin()?.text.as_ref()
    }

    /// Its indexes are chosen by its own schema, so that must be the one of the tables that it reads.
    pub(super) fn is_planned_for(&self, tables: &Tables) -> bool {
        self.schema == *tables.schema()
    }

    /// Its rows as they stand, as `Put` operations. A stream of events starts empty.
    pub fn load(&self, tables: &Tables, budget: &mut Budget) -> Result<Bytes, Error> {
        debug_assert!(self.is_planned_for(tables));
        let rows = self.load_unchecked(tables, budget);
        self.check_seal();
        rows
    }

    fn load_unchecked(&self, tables: &Tables, budget: &mut Budget) -> Result<Bytes, Error> {
        if let Some(sampling) = self.sampling() {
            return sampling.load(tables, budget);
        }
        if self.is_plain() {
            return self.load_plain(tables, budget);
        }
        if self.side(OUTPUT).top.is_some() {
            return Ok(self.project(self.load_first(tables, budget)?));
        }
        if let Some(form) = self.totals() {
            return Ok(form.put(&self.add_up(tables, budget)?)?.into());
        }
        // What could not be done again within a batch is refused now.
        let resolve = |budget: &mut Budget| self.resolve(&mut Resolver::new(tables, None), budget);
        let plain = budget.capped(MAX_JOIN_BATCH_ROWS, resolve)?;
        Ok(self.project(plain.load_plain(tables, budget)?))
    }

    /// Its form, if it gives totals.
    pub(super) fn totals(&self) -> Option<&Form> {
        (!self.is_plain())
            .then(|| self.form())?
            .filter(|it| it.is_totals())
    }

    /// Its form, if it names columns.
    pub(super) fn named_columns(&self) -> Option<&Form> {
        (!self.is_plain())
            .then(|| self.form())?
            .filter(|it| !it.is_totals())
    }

    /// Reads its totals, unless that could not be done again within a batch.
    pub(super) fn add_up(&self, tables: &Tables, budget: &mut Budget) -> Result<Tallies, Error> {
        budget.capped(MAX_JOIN_BATCH_ROWS, |budget| {
            let plain = self.resolve(&mut Resolver::new(tables, None), budget)?;
            self.totals()
                .expect("it gives totals")
                .add_up(plain.side(OUTPUT), tables, budget)
        })
    }

    /// Cuts operations on whole rows down to the columns that it names, if it names any.
    pub(super) fn project(&self, operations: Bytes) -> Bytes {
        match self.form() {
            Some(form) => form
                .project(self.schema.table(self.table()), &operations)
                .into(),
            None => operations,
        }
    }

    /// Whether a load failed for what a single row can do and undo: a sum that does not fit, or a
    /// subquery that finds too much.
    pub fn is_spoilt_by_rows(error: &Error) -> bool {
        error.code == ErrorCode::BadQuery || error.message.starts_with(FINDS_TOO_MUCH)
    }

    /// Whether it is plain and has no join.
    pub(super) fn is_on_one_table(&self) -> bool {
        self.is_plain() && !self.has_join
    }

    pub(super) fn is_plain(&self) -> bool {
        self.plain_tables.is_some()
    }

    /// Whether it has events, and no rows.
    pub fn is_on_events(&self) -> bool {
        self.schema.table(self.table()).kind == TableKind::Events
    }

    pub(super) fn form(&self) -> Option<&Form> {
        self.definition.form.as_ref()
    }

    /// The plain query that has the same rows, whole, at the resolver's moment.
    pub(super) fn resolve(
        &self,
        resolver: &mut Resolver<'_>,
        budget: &mut Budget,
    ) -> Result<Self, Error> {
        self.with_sides(|side| resolver.selection(side, budget))
    }

    /// How many comparisons it makes on every change. A whole table makes none, so it can always be
    /// watched. A derived query is judged by the kinds of plain one that it may come to. A veto
    /// counts for nothing, since a test that it alone decides nearly always leads to an update.
    /// Nor does an exclusion under a limit: most rows pass it, so the list fills, and is then found only by rows up to its last.
    pub(super) fn unindexed_comparisons(&self) -> usize {
        if self.is_plain() {
            let comparisons = self.sides().map(|side| side.filter.written_comparisons());
            return (self.anchors(Detail::Single)).map_or_else(|| comparisons.sum(), |_| 0);
        }
        let of_example = |does_caller_pass| {
            let Ok(example) = self.with_sides(|side| {
                let mut filter = side.filter.without_vetoes();
                if side.top.is_some() {
                    filter = filter.without_exclusions();
                }
                Ok::<_, Infallible>(side.with_filter(filter.example(does_caller_pass)))
            });
            example.unindexed_comparisons()
        };
        of_example(true).max(of_example(false))
    }

    pub(super) fn with_sides<E>(
        &self,
        mut replace: impl FnMut(&Selection) -> Result<Selection, E>,
    ) -> Result<Self, E> {
        let output = replace(&self.definition.output)?;
        let join = match &self.definition.join {
            Some((partner, link)) => Some((replace(partner)?, *link)),
            None => None,
        };
        Ok(Self::new(&self.schema, Definition::new(output, join, None)))
    }

    pub(super) fn access(&self, side: usize) -> Access {
        self.side(side).access(&self.schema, side, &[])
    }

    /// The side by which changes should find this query, and how, if either side is of any use. One
    /// with a rule comes first, so that a hidden row is never tried for a feed that its partner has found.
    pub(super) fn anchors(&self, detail: Detail) -> Option<Anchors> {
        let on_side = |(side, it): (usize, &Selection)| {
            Anchors::of(it, side, self.schema.table(it.table), detail)
        };
        if let Some(far) = self.far_side() {
            let near = on_side((1 - far, self.side(1 - far)));
            let far = private_rows(&self.schema, self.side(far), far);
            let (near, far) = near.zip(far).expect("that is how the side was chosen");
            let far = Some(Box::new(far));
            return Some(Anchors { far, ..near });
        }
        let merit = |&Anchors {
                         side, narrowness, ..
                     }: &Anchors| {
            match self.link().is_some_and(|link| link[side].is_partial) {
                true => (false, own_narrowness(&self.schema, self.side(side), side)),
                false => (self.side(side).has_rule(), narrowness),
            }
        };
        self.sides()
            .enumerate()
            .filter_map(on_side)
            .max_by_key(merit)
    }

    #[inline]
    pub(super) fn side(&self, side: usize) -> &Selection {
        match &self.definition.join {
            Some((partner, _)) if side == PARTNER => partner,
            _ => &self.definition.output,
        }
    }

    pub(super) fn sides(&self) -> impl Iterator<Item = &Selection> {
        let partner = self.definition.join.iter().map(|(partner, _)| partner);
        [&self.definition.output].into_iter().chain(partner)
    }

    /// That of an end of its join which is partial.
    pub(super) fn predicate(&self, side: usize) -> Option<&Arc<Filter>> {
        let is_partial = self.link()?[side].is_partial;
        self.side(side)
            .cover
            .predicate
            .as_ref()
            .filter(|_| is_partial)
    }

    pub(super) fn far_side(&self) -> Option<usize> {
        self.link()?.iter().position(|end| end.is_far)
    }

    pub(super) fn far(&self) -> Option<&Selection> {
        self.far_side().map(|side| self.side(side))
    }

    pub(super) fn link(&self) -> Option<&Link> {
        self.definition.join.as_ref().map(|(_, link)| link)
    }
}

impl PartialEq for LiveQuery {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.definition, &other.definition) || self.definition == other.definition
    }
}

impl Eq for LiveQuery {}

impl Hash for LiveQuery {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.definition.hash(hasher);
    }
}
