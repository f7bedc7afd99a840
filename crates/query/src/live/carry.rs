//! Carrying a live query across an upgrade, without its text and without reading a row.
//!
//! That is right whenever the same text would select the same rows under the new schema: its tables
//! have kept their names, keys and readers, no function has rewritten them, and the columns that it
//! tests are as they were. Then only numbers in its plan have to change.

use std::sync::Arc;

use reprise_types::upgrade::{Plan, Source};
use reprise_types::{IndexId, Schema, Table, TableId, Visibility, probe};

use super::LiveQuery;
use super::query::{Definition, LinkEnd, OUTPUT, PARTNER};
use super::semijoin::{as_subquery, is_unique, keeps_secrets};
use crate::Catalog;
use crate::plan::{Column, ColumnSet, Cover, Filter, Selection, SortKey, Subquery, Top};

/// The tables whose watchers an upgrade need not disturb.
pub struct Passage {
    schema: Arc<Schema>,
    /// By old table.
    heirs: Vec<Option<Heir>>,
}

struct Heir {
    id: TableId,
    /// For each old column that has kept its name and type, its new place.
    places: Vec<Option<u16>>,
    /// How a client reshapes the rows that it holds. Empty if it need not.
    sources: Vec<Source>,
    /// The old columns that were unique, and no longer are.
    loosened: ColumnSet,
    /// The new one. Under the same rule, the store's index predicate still depends on the order of the columns.
    cover: Cover,
    keeps_cover: bool,
    /// Whether it has the same number and definition, and each column is the one that it was.
    is_untouched: bool,
    /// Whether an enum in one of its columns has gained variants.
    has_grown: bool,
}

impl Passage {
    /// `is_written` says of a new table whether the switch itself changed its rows.
    pub fn new(plan: &Plan, is_written: impl Fn(TableId) -> bool) -> Self {
        let [was, is] = [&plan.old, &plan.new].map(|it| Catalog::new(it.clone()).ok());
        let heir = |(from, old): (TableId, &Table)| {
            let (id, descent) = plan.heir_of(from)?;
            let new = plan.new.table(id);
            let place = |(place, column)| {
                let moved = descent.place_of(place)?;
                (new.columns[usize::from(moved)] == column).then_some(moved)
            };
            let places: Vec<_> = (0..).zip(old.columns.iter().cloned()).map(place).collect();

            let key = |table: &Table| table.indexes.first().map(|it| it.columns.clone());
            let old_key = key(old).unwrap_or_default();
            let old_key = old_key.iter().map(|&it| places[usize::from(it)]);
            let (was, cover) = (was.as_ref()?.cover(from), is.as_ref()?.cover(id).clone());
            let moved = was.with_places(|it| places[usize::from(it)]);
            let keeps_cover = moved.as_ref() == Some(&cover);
            let is_loosened = |&it: &u16| {
                is_unique(old, it) && !places[usize::from(it)].is_some_and(|it| is_unique(new, it))
            };
            let loosened = (0..places.len() as u16).filter(is_loosened).collect();
            let is_same = (&old.name, &old.visibility) == (&new.name, &new.visibility)
                && old_key.eq(key(new).unwrap_or_default().into_iter().map(Some))
                && descent.function.is_none()
                && !descent.widens
                && (!is_written(id) || probe::planted("carry-written-view"));
            // Every client is told the sources, so they may not give away a private default.
            let is_secret = new.visibility == Visibility::Private && !descent.keeps_rows;
            let sources = (descent.columns.clone().into_iter()).filter(|_| !descent.keeps_rows);
            let sources = sources.collect();
            let is_unmoved = (0..).zip(&places).all(|(was, &is)| is == Some(was));
            let is_untouched = id == from && old == new && keeps_cover && is_unmoved;
            let has_grown =
                old.columns.iter().zip(&places).any(|(was, is)| {
                    is.is_some_and(|it| new.columns[usize::from(it)].ty != was.ty)
                });
            (is_same && !is_secret).then_some(Heir {
                has_grown,
                is_untouched,
                id,
                places,
                sources,
                loosened,
                cover,
                keeps_cover,
            })
        };
        Self {
            schema: plan.new.clone(),
            heirs: (0..).map(TableId).zip(&plan.old.tables).map(heir).collect(),
        }
    }

    /// The new id of an old table whose rows a view may keep.
    pub fn table(&self, old: TableId) -> Option<TableId> {
        self.heir(old).map(|heir| heir.id)
    }

    /// For each new table, how a client reshapes the rows that it holds.
    pub fn sources(&self) -> Vec<Vec<Source>> {
        let mut sources = vec![Vec::new(); self.schema.tables.len()];
        for heir in self.heirs.iter().flatten() {
            sources[usize::from(heir.id.0)].clone_from(&heir.sources);
        }
        sources
    }

    fn heir(&self, old: TableId) -> Option<&Heir> {
        self.heirs[usize::from(old.0)].as_ref()
    }

    pub(super) fn schema(&self) -> &Arc<Schema> {
        &self.schema
    }

    /// Whether all that a query reads is as it was. Then so is what it comes to, and what that depends on.
    pub(super) fn leaves_alone(&self, query: &LiveQuery) -> bool {
        (query.tables()).all(|id| self.heir(id).is_some_and(|it| it.is_untouched))
    }

    /// Whether a plain query's plan is right just as it stands, as most are.
    pub(super) fn spares(&self, query: &LiveQuery) -> bool {
        if query.sampling().is_some() {
            return self.leaves_alone(query);
        }
        let is_unmoved = |(number, side): (usize, &Selection)| {
            self.heir(side.table).is_some_and(|heir| {
                let stays = |place| heir.places[usize::from(place)] == Some(place);
                heir.id == side.table
                    && heir.keeps_cover
                    && side.filter.columns(number).places().all(stays)
                    && side.guarded.places().all(stays)
                    && side.cover.columns().all(stays)
            })
        };
        let mut ends = query.link().into_iter().flatten();
        !self.loosens(query)
            && query.sides().enumerate().all(is_unmoved)
            && ends.all(|it| self.end(it) == Some(*it))
    }

    /// Whether it is a join under a rule, which may have relied on an index predicate, or on a column's being unique.
    fn loosens(&self, query: &LiveQuery) -> bool {
        let is_loosened = |end: &LinkEnd| {
            (self.heir(end.table))
                .is_some_and(|it| !it.keeps_cover || it.loosened.contains(end.column))
        };
        query.sides().any(Selection::has_rule)
            && query.link().into_iter().flatten().any(is_loosened)
    }

    /// The same query under the new schema, if there is one.
    pub(super) fn carry(&self, query: &LiveQuery) -> Option<LiveQuery> {
        // Its text may now mean other columns.
        query.sampling().is_none().then_some(())?;
        let join = match query.link() {
            Some(link) => {
                let link = [self.end(&link[OUTPUT])?, self.end(&link[PARTNER])?];
                Some((self.side(query.side(PARTNER))?, link))
            }
            None => None,
        };
        let output = self.side(query.side(OUTPUT))?;
        let (output, join) = match join {
            Some((partner, link))
                if self.loosens(query)
                    && !keeps_secrets(&self.schema, [&output, &partner], &link) =>
            {
                let rows = as_subquery(&self.schema, [&output, &partner], &link);
                let top = output.top;
                (Selection { top, ..rows }, None)
            }
            join => (output, join),
        };
        let heir = self.heir(query.table())?;
        let form = match query.form() {
            // A client reads such rows by the types that it was given with them, which lack any new variant.
            Some(_) if heir.has_grown => return None,
            Some(form) => Some(form.with_columns(|column| heir.column(column))?),
            None => None,
        };
        Some(LiveQuery::new(
            &self.schema,
            Definition::new(output, join, form),
        ))
    }

    fn side(&self, side: &Selection) -> Option<Selection> {
        let heir = self.heir(side.table)?;
        let guarded = side.guarded.places().map(|it| heir.places[usize::from(it)]);
        let filter = side
            .filter
            .with_columns(|column| heir.column(column).ok_or(()));
        let filter = filter.ok()?.replace(&mut |test| match test {
            Filter::Subquery(subquery) => self.subquery(subquery).ok_or(()),
            _ => Ok(test.clone()),
        });
        Some(Selection {
            table: heir.id,
            filter: filter.ok()?,
            guarded: guarded.collect::<Option<ColumnSet>>()?,
            cover: match (side.cover).with_places(|it| heir.places[usize::from(it)])? {
                none if none == Cover::default() => none,
                _ => heir.cover.clone(),
            },
            top: match &side.top {
                Some(top) => Some(heir.top(top)?),
                None => None,
            },
        })
    }

    fn subquery(&self, old: &Subquery) -> Option<Filter> {
        let mut new = old.clone();
        new.rows = self.side(&old.rows)?;
        new.column = self.heir(old.rows.table)?.places[usize::from(old.column)]?;
        Some(Filter::Subquery(Arc::new(new)))
    }

    fn end(&self, end: &LinkEnd) -> Option<LinkEnd> {
        let heir = self.heir(end.table)?;
        let column = heir.places[usize::from(end.column)]?;
        let mut indexes = self.schema.table(heir.id).indexes.iter();
        let index = IndexId(indexes.position(|it| it.columns[0] == column)? as u16);
        let table = heir.id;
        Some(LinkEnd {
            table,
            column,
            index,
            ..*end
        })
    }
}

impl Heir {
    fn column(&self, old: Column) -> Option<Column> {
        let place = self.places[usize::from(old.place)]?;
        Some(Column { place, ..old })
    }

    fn top(&self, old: &Top) -> Option<Top> {
        let key = |key: &SortKey| {
            let column = self.column(key.column)?;
            Some(SortKey { column, ..*key })
        };
        Some(Top {
            order: old.order.iter().map(key).collect::<Option<_>>()?,
            limit: old.limit,
        })
    }
}
