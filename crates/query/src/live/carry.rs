//! Carrying a live query across an upgrade, without reading a row.
//!
//! That is right whenever the same text would select the same rows under the new schema: the tables that it and its
//! rules name have kept their names, keys and readers, no function has rewritten them, and the columns that they name
//! are as they were, but for new variants. Mostly only numbers in its plan then have to change. What the plan has
//! lost is in its [`Origin`], which may have it planned again.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError};

use foldhash::fast::FixedState;
use reprise_types::upgrade::{Plan, Source, is_within};
use reprise_types::{Field, IndexId, Schema, Table, TableId, Visibility, probe};

use super::query::{Definition, LinkEnd, OUTPUT, PARTNER};
use super::semijoin::{as_subquery, is_unique, keeps_secrets};
use super::{LiveQuery, Origin, Text};
use crate::Catalog;
use crate::plan::{Column, ColumnSet, Cover, Filter, Names, Selection, SortKey, Subquery, Top};

/// The tables whose watchers an upgrade need not disturb.
pub struct Passage {
    schema: Arc<Schema>,
    /// Of that schema, if its rules compile.
    catalog: Option<Catalog>,
    /// By old table.
    heirs: Vec<Option<Heir>>,
    /// What has come of each text that was planned again. Every lane and gateway that has the query asks.
    replanned: Mutex<HashMap<Text, Option<LiveQuery>, FixedState>>,
}

struct Heir {
    id: TableId,
    /// For each old column that has kept its name and its values, its new place.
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
    /// The old columns in which an enum has gained variants.
    grown: ColumnSet,
}

impl Passage {
    /// `is_written` says of a new table whether the switch itself changed its rows.
    pub fn new(plan: &Plan, is_written: impl Fn(TableId) -> bool) -> Self {
        let [was, is] = [&plan.old, &plan.new].map(|it| Catalog::new(it.clone()).ok());
        let heir = |(from, old): (TableId, &Table)| {
            let (id, descent) = plan.heir_of(from)?;
            let new = plan.new.table(id);
            let place = |(place, was): (u16, &Field)| {
                let moved = descent.place_of(place)?;
                let is = &new.columns[usize::from(moved)];
                (is.name == was.name && is_within(&was.ty, &is.ty)).then_some(moved)
            };
            let places: Vec<_> = (0..).zip(&old.columns).map(place).collect();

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
            let has_grown = |&was: &u16| {
                let was = usize::from(was);
                places[was].is_some_and(|it| new.columns[usize::from(it)] != old.columns[was])
            };
            let grown = (0..places.len() as u16).filter(has_grown).collect();
            (is_same && !is_secret).then_some(Heir {
                grown,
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
            catalog: is,
            replanned: Mutex::default(),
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

    /// Whether all that a query names is as it was. Then so is what it comes to, and what that depends on.
    pub(super) fn leaves_alone(&self, query: &LiveQuery) -> bool {
        let origin = query.origin().into_iter();
        let named = origin.flat_map(|it| it.names.iter()).map(|it| it.0);
        (query.tables().chain(named)).all(|id| self.heir(id).is_some_and(|it| it.is_untouched))
    }

    /// Whether a plain query's plan is right just as it stands, as most are.
    pub(super) fn spares(&self, query: &LiveQuery) -> bool {
        if query.origin().is_some() {
            return self.leaves_alone(query);
        }
        let is_unmoved = |(number, side): (usize, &Selection)| {
            self.heir(side.table).is_some_and(|heir| {
                let stays = |place| heir.places[usize::from(place)] == Some(place);
                heir.id == side.table
                    && heir.keeps_cover
                    && heir.grown.is_empty()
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
    pub fn carry(&self, query: &LiveQuery) -> Option<LiveQuery> {
        let Some(Origin { names, text }) = query.origin() else {
            return self.renumber(query, None);
        };
        if self.leaves_alone(query) {
            let mut same = query.clone();
            same.set_schema(&self.schema);
            return Some(same);
        }
        let (has_grown, names) = (self.has_grown(names), self.names(names)?);
        match text {
            Some(text) if has_grown || query.sampling().is_some() => {
                // Its text may now mean other columns, and a client cannot be told of other columns in a result.
                let new = self.replan(text)?;
                let [was, is] = [query, &new].map(|it| it.result().map(|it| &it.columns));
                let is_same = was == is && new.origin()?.names == names;
                is_same.then_some(new)
            }
            _ => {
                let text = text.clone();
                self.renumber(query, Some(Box::new(Origin { names, text })))
            }
        }
    }

    /// The new numbers of some tables and columns, if all have been kept.
    fn names(&self, old: &Names) -> Option<Names> {
        let mut new = Names::default();
        for (table, columns) in old.iter() {
            let heir = self.heir(table)?;
            new.add(heir.id, heir.columns(columns)?);
        }
        Some(new)
    }

    fn has_grown(&self, names: &Names) -> bool {
        (names.iter()).any(|(id, columns)| self.heir(id).is_some_and(|it| it.has_grown(columns)))
    }

    fn replan(&self, text: &Text) -> Option<LiveQuery> {
        let lock = || {
            self.replanned
                .lock()
                .unwrap_or_else(PoisonError::into_inner)
        };
        if let Some(known) = lock().get(text) {
            return known.clone();
        }
        let new = self.catalog.as_ref()?.live(&text.sql, text.any_viewer());
        lock().entry(text.clone()).or_insert(new.ok()).clone()
    }

    fn renumber(&self, query: &LiveQuery, origin: Option<Box<Origin>>) -> Option<LiveQuery> {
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
            Some(form) if heir.has_grown(form.plain_columns()) => return None,
            Some(form) => Some(form.with_columns(|column| heir.column(column))?),
            None => None,
        };
        let definition = Definition {
            origin,
            ..Definition::new(output, join, form)
        };
        Some(LiveQuery::new(&self.schema, definition))
    }

    fn side(&self, side: &Selection) -> Option<Selection> {
        let heir = self.heir(side.table)?;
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
            guarded: heir.columns(side.guarded)?,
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

    fn columns(&self, old: ColumnSet) -> Option<ColumnSet> {
        (old.places().map(|it| self.places[usize::from(it)])).collect()
    }

    fn has_grown(&self, columns: ColumnSet) -> bool {
        columns.places().any(|it| self.grown.contains(it))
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
