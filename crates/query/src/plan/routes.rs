//! Reading the rows that a selection gains or loses when its keys change, without planning.
//!
//! What differs is a few *strips*, which have the same form at every move and for every watcher of a template: the
//! same columns, each with a list or a range. The planner is asked once which index suits a form.

use reprise_store::Tables;
use reprise_types::{Error, IndexId, Schema, TableId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{Access, Filter, RowRef, Selection, Source, narrowness};
use crate::Budget;
use crate::limits::{MAX_ROUTED_TESTS, MAX_ROUTES, THIN_STRIP_FACTOR};

/// The index that was chosen for each form, or none if no single one will do. They hold under one schema.
///
/// A route is only advice. The ranges are made for whichever index it names, and are not read unless all their rows are
/// visible. So no route, even with a flipped bit, can give a wrong row or a cost that depends on a hidden one.
#[derive(Default)]
pub(crate) struct Routes(FxHashMap<Form, Option<IndexId>>);

/// All that the choice of an index goes by.
#[derive(PartialEq, Eq, Hash)]
struct Form {
    table: TableId,
    is_thin: bool,
    tests: SmallVec<[Test; 4]>,
}

#[derive(PartialEq, Eq, Hash)]
struct Test {
    place: u16,
    is_rule: bool,
    is_list: bool,
    narrowness: u8,
    /// How many of the others are narrower.
    width_rank: u8,
}

impl Form {
    /// There is none if the planner would look at the values themselves.
    fn of(rows: &Selection, schema: &Schema) -> Option<Self> {
        let conjuncts = rows.filter.conjuncts();
        let may_guess =
            !rows.cover.found.is_empty() && rows.filter.rules().count() < conjuncts.len();
        if may_guess || conjuncts.len() > MAX_ROUTED_TESTS {
            return None;
        }
        let (mut tests, mut widths) = (SmallVec::<[Test; 4]>::new(), SmallVec::<[u64; 4]>::new());
        for conjunct in conjuncts {
            let (column, values) = match conjunct.unmarked() {
                Filter::In(column, values) => (column, values),
                Filter::Compare(..) | Filter::Like(..) => continue,
                _ => return None,
            };
            let ty = &schema.table(rows.table).columns[usize::from(column.place)].ty;
            widths.push(values.width());
            tests.push(Test {
                place: column.place,
                is_rule: matches!(conjunct, Filter::Rule(_)),
                is_list: values.is_list(),
                narrowness: narrowness(ty, values) as u8,
                width_rank: 0,
            });
        }
        for (test, width) in tests.iter_mut().zip(&widths) {
            test.width_rank = widths.iter().filter(|&it| it < width).count() as u8;
        }
        Some(Self {
            table: rows.table,
            is_thin: thin_side(rows).is_some(),
            tests,
        })
    }
}

impl Routes {
    /// The rows of one selection that another of the same table does not have.
    pub(crate) fn read_except<'a>(
        &mut self,
        [own, other]: [&Selection; 2],
        tables: &'a Tables,
        budget: &mut Budget,
    ) -> Result<Vec<RowRef<'a>>, Error> {
        let mut rows = Vec::new();
        for strip in own.except(other, tables.schema()) {
            let access = self.access(&strip, tables.schema());
            rows.append(&mut strip.read_up_to(usize::MAX, &access, tables, budget)?);
        }
        Ok(rows)
    }

    /// A way to read all the rows of a selection.
    pub(crate) fn access(&mut self, rows: &Selection, schema: &Schema) -> Access {
        let along = |index| {
            let source = Source::new(schema, rows.table, rows.guarded, rows.cover.clone());
            Access::along(&source, &rows.filter, index)
        };
        let Some(form) = Form::of(rows, schema) else {
            return plan(rows, schema);
        };
        if let Some(route) = self.0.get(&form) {
            return route.and_then(along).unwrap_or_else(|| plan(rows, schema));
        }
        if self.0.len() == MAX_ROUTES {
            self.0.clear();
        }
        let planned = plan(rows, schema);
        let is_as_good =
            |&index: &IndexId| along(index).is_some_and(|it| it.merit >= planned.merit);
        self.0.insert(form, planned.only_index().filter(is_as_good));
        planned
    }
}

/// An index on `(x, y)` would be read along the whole of a strip that is thin in `y`, so one on `y` is preferred.
fn plan(rows: &Selection, schema: &Schema) -> Access {
    let along = thin_side(rows).map(|it| rows.with_filter(it.clone()).access(schema, 0, &[]));
    (along.filter(Access::is_narrowed)).unwrap_or_else(|| rows.access(schema, 0, &[]))
}

/// The second test of a box, if that is far the shorter.
fn thin_side(rows: &Selection) -> Option<&Filter> {
    let width = |test: &Filter| match test {
        Filter::In(_, values) if !values.is_list() && values.closed_ends() == 2 => {
            Some(values.width())
        }
        _ => None,
    };
    let [first, second] = rows.filter.conjuncts() else {
        return None;
    };
    (width(second)? < width(first)? / THIN_STRIP_FACTOR).then_some(second)
}

#[cfg(test)]
mod tests {
    use reprise_types::{Field, Identity, Index, Table, TableKind, Type, Visibility};

    use super::*;
    use crate::Catalog;
    use crate::plan::Scope;
    use crate::sql::{Arguments, parse_select};

    /// Its indexes are on `id`, on `(x, y)`, on `y` and on `owner`.
    fn catalog(visibility: Visibility) -> Catalog {
        let mut columns = Vec::from(["id", "x", "y"].map(|it| Field::new(it, Type::U32)));
        columns.push(Field::new("owner", Type::Identity));
        let index = |columns: &[u16]| Index {
            name: format!("{columns:?}"),
            columns: columns.into(),
            unique: columns == [0],
        };
        let table = Table {
            name: "spot".to_owned(),
            kind: TableKind::Rows,
            visibility,
            columns,
            indexes: vec![index(&[0]), index(&[1, 2]), index(&[2]), index(&[3])],
            auto_increment: None,
        };
        let (tables, reducers) = (vec![table], Vec::new());
        Catalog::new(Schema { tables, reducers }.into()).unwrap()
    }

    fn index_for(routes: &mut Routes, catalog: &Catalog, condition: &str) -> Option<IndexId> {
        let sql = format!("SELECT * FROM spot WHERE {condition}");
        let select = parse_select(&sql, Arguments::Given(&[])).unwrap();
        let scope = Scope::new(catalog, Identity::guest(1));
        let (scope, filter) = scope.bind_select(&select).unwrap();
        let rows = Selection::new(&scope.sources[0], filter);
        routes.access(&rows, catalog.schema()).only_index()
    }

    #[test]
    fn the_strips_of_every_box_have_two_routes_between_them() {
        let (catalog, mut routes) = (catalog(Visibility::Public), Routes::default());
        for at in [100, 5000] {
            let [thin, wide] = [2, 99].map(|it| format!("BETWEEN {at} AND {}", at + it));
            for ([x, y], index) in [([&thin, &wide], 1), ([&wide, &thin], 2)] {
                let chosen = index_for(&mut routes, &catalog, &format!("x {x} AND y {y}"));
                assert_eq!(chosen, Some(IndexId(index)));
            }
        }
        assert_eq!(
            (routes.0.len(), routes.0.values().flatten().count()),
            (2, 2)
        );
    }

    #[test]
    fn a_route_that_would_lead_to_hidden_rows_or_nowhere_is_not_taken() {
        let catalog = catalog(Visibility::Rule("owner = :caller".to_owned()));
        let mut routes = Routes::default();
        for wrong in [1, 9, 3] {
            assert_eq!(index_for(&mut routes, &catalog, "x = 7"), Some(IndexId(3)));
            (routes.0.values_mut()).for_each(|it| *it = Some(IndexId(wrong)));
        }
    }
}
