//! The indexes that a personal rule needs, so that a player's queries come upon no hidden row.
//!
//! The planner itself is the judge. It plans a read of all that one player may see, first with the
//! table's own indexes and then with more. So an index is asked for only if it changes that plan.

use std::collections::BTreeSet;
use std::convert::Infallible;

use reprise_types::{Index, Schema, Table, TableId, Type, Visibility};

use super::{Access, Datum, Filter, Region, Selection, Source, ValueSet, without_option};
use crate::limits::MAX_SAMPLES;

/// An index that a visibility rule needs, and that its module does not declare.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MissingIndex {
    /// The table whose rule needs it.
    pub ruled: TableId,
    /// The table that lacks it: the same one, or one that a subquery of the rule reads.
    pub table: TableId,
    /// The places of the columns that it must start with, in order.
    pub columns: Vec<u16>,
}

impl MissingIndex {
    /// Names it, for the author of the module.
    pub fn describe(&self, schema: &Schema) -> String {
        let table = schema.table(self.table);
        let name = |&place: &u16| table.columns[usize::from(place)].name.as_str();
        format!(
            "the visibility rule of `{}` needs an index of `{}` on ({})",
            schema.table(self.ruled).name,
            table.name,
            Vec::from_iter(self.columns.iter().map(name)).join(", ")
        )
    }
}

impl Selection {
    /// For all that a player may see of a table. An index may come more than once.
    pub(crate) fn missing_indexes(&self, schema: &Schema) -> Vec<MissingIndex> {
        let mut missing = Vec::new();
        // Events are not kept, so no query reads them.
        let is_stored = !schema.table(self.table).indexes.is_empty();
        for filter in stand_ins(&self.filter).iter().filter(|_| is_stored) {
            let mut trial = Trial::new(self, filter, schema);
            let indexes = (trial.indexes_of_visible_rows()).unwrap_or_else(|| trial.narrowing());
            missing.extend(indexes.into_iter().map(|it| (self.table, it)));
        }
        self.add_for_subqueries(schema, &mut missing);

        let ruled = self.table;
        let name = |(table, columns)| MissingIndex {
            ruled,
            table,
            columns,
        };
        missing.into_iter().map(name).collect()
    }

    /// A subquery reads with the owner's rights, and the player pays for each row that it reads.
    fn add_for_subqueries(&self, schema: &Schema, missing: &mut Vec<(TableId, Vec<u16>)>) {
        for subquery in self.filter.subqueries() {
            subquery.rows.add_for_subqueries(schema, missing);
            let table = schema.table(subquery.rows.table);
            if table.visibility == Visibility::Public {
                continue;
            }
            let rows = Self {
                guarded: subquery.rows.filter.personal_columns(0, table),
                ..subquery.rows.clone()
            };
            for filter in stand_ins(&rows.filter) {
                let indexes = Trial::new(&rows, &filter, schema).narrowing();
                missing.extend(indexes.into_iter().map(|it| (rows.table, it)));
            }
        }
    }
}

/// Plans one read again and again, with indexes that the table does not have.
struct Trial<'a> {
    rows: &'a Selection,
    /// It has no subqueries.
    filter: &'a Filter,
    declared: &'a Table,
    extended: Table,
}

impl<'a> Trial<'a> {
    fn new(rows: &'a Selection, filter: &'a Filter, schema: &'a Schema) -> Self {
        let declared = schema.table(rows.table);
        Self {
            rows,
            filter,
            declared,
            extended: declared.clone(),
        }
    }

    /// The indexes with which the read comes upon no hidden row. It is `None` if there are none such,
    /// as under a rule with a pattern or with ranges of two columns.
    fn indexes_of_visible_rows(&mut self) -> Option<Vec<Vec<u16>>> {
        let exceptions = self.rows.cover.exceptions.places().map(|it| vec![it]);
        let regions = Region::covering(self.filter, 0);
        let candidates = regions.iter().map(|it| self.columns_for(it));
        let candidates = exceptions.chain(candidates).collect();
        self.fewest(candidates, |plan| !plan.has_hidden_rows())
    }

    /// The indexes with which the read keeps to the rows that name the player, and not the whole table.
    fn narrowing(&mut self) -> Vec<Vec<u16>> {
        let personal = |region: &Region| {
            let mut columns = region.columns().filter(|(_, values)| values.is_list());
            let (place, _) = columns.find(|(place, _)| self.rows.guarded.contains(*place))?;
            self.column_type(place).is_indexable().then(|| vec![place])
        };
        let regions = Region::covering(self.filter, 0);
        let candidates = regions.iter().filter_map(personal).collect();
        let is_narrow = |plan: &Access| plan.merit.is_unique || plan.merit.is_guarded;
        self.fewest(candidates, is_narrow).unwrap_or_default()
    }

    /// The columns of an index whose ranges hold only a region's rows: the player's own first, and one
    /// that has a range last. A text counts only if it is the player's, since a key cannot hold a long one.
    fn columns_for(&self, region: &Region) -> Vec<u16> {
        let is_personal = |place| self.rows.guarded.contains(place);
        let fits = |&(place, _): &(u16, &ValueSet)| {
            let ty = self.column_type(place);
            let is_long = matches!(without_option(ty), Type::String | Type::Bytes);
            ty.is_indexable() && (is_personal(place) || !is_long)
        };
        let mut columns = Vec::from_iter(region.columns().filter(fits));
        columns.sort_by_key(|&(place, values)| (!values.is_list(), !is_personal(place)));
        columns.into_iter().map(|(place, _)| place).collect()
    }

    /// Those of the candidates without which the plan is not good. It is `None` if it is not with all.
    fn fewest(
        &mut self,
        candidates: BTreeSet<Vec<u16>>,
        is_good: impl Fn(&Access) -> bool,
    ) -> Option<Vec<Vec<u16>>> {
        if is_good(&self.plan(&[])) {
            return Some(Vec::new());
        }
        let mut kept = Vec::from_iter(candidates.into_iter().filter(|it| !it.is_empty()));
        if !is_good(&self.plan(&kept)) {
            return None;
        }
        // The widest are the first to be tried without.
        kept.sort_by_key(Vec::len);
        for place in (0..kept.len()).rev() {
            let index = kept.remove(place);
            if !is_good(&self.plan(&kept)) {
                kept.insert(place, index);
            }
        }
        Some(kept)
    }

    fn plan(&mut self, more: &[Vec<u16>]) -> Access {
        let indexes = &mut self.extended.indexes;
        indexes.truncate(self.declared.indexes.len());
        indexes.extend(more.iter().map(|columns| Index {
            name: String::new(),
            columns: columns.clone(),
            unique: false,
        }));
        let source = Source {
            name: &self.declared.name,
            id: self.rows.table,
            table: &self.extended,
            guarded: self.rows.guarded,
            cover: self.rows.cover.clone(),
        };
        Access::plan(&source, 0, self.filter, &[])
    }

    fn column_type(&self, place: u16) -> &'a Type {
        &self.declared.columns[usize::from(place)].ty
    }
}

/// What a filter may come to once its subqueries have been run. A test such as `:caller IN (SELECT …)`
/// holds for some players and fails for others, so each is tried both ways, with and against the rest.
fn stand_ins(filter: &Filter) -> BTreeSet<Filter> {
    let subqueries = filter.subqueries();
    let about_caller = subqueries.iter().filter(|it| it.subject.column().is_none());
    let odd_ones = about_caller.map(|it| Some(*it)).chain([None]);
    let cases = odd_ones.flat_map(|odd_one| [(odd_one, false), (odd_one, true)]);

    let found = samples(filter);
    let stand_in = |(odd_one, do_most_hold)| {
        let Ok(resolved) = filter.replace(&mut |test| {
            let Filter::Subquery(subquery) = test else {
                return Ok::<_, Infallible>(test.clone());
            };
            Ok(match subquery.subject.column() {
                Some(column) => Filter::In(column, subquery.most_passing(&found)),
                None => Filter::constant(do_most_hold != (odd_one == Some(&**subquery))),
            })
        });
        resolved
    };
    cases.map(stand_in).collect()
}

/// Values for a subquery to find. They lie on both sides of each of the filter's constants, so that none
/// of its other tests rules them all out, or lets them all through.
fn samples(filter: &Filter) -> ValueSet {
    let mut samples = vec![Datum::Number(1), Datum::Number(2)];
    let Ok(_) = filter.replace(&mut |test| {
        if let Filter::In(_, values) = test {
            let spans = values.spans();
            let ends = spans.iter().flatten();
            samples.extend(ends.flat_map(|it| neighbours(&it.datum)));
        }
        Ok::<_, Infallible>(Filter::ALWAYS)
    });
    // With more, an index would have too many ranges for its next column to be used.
    samples.truncate(MAX_SAMPLES);
    ValueSet::list(samples)
}

fn neighbours(datum: &Datum<'static>) -> Vec<Datum<'static>> {
    match datum {
        Datum::Number(bits) => [bits.saturating_sub(1), *bits, bits.saturating_add(1)]
            .map(Datum::Number)
            .into(),
        Datum::Bytes(bytes) => vec![
            datum.clone(),
            Datum::Bytes([bytes, &b"a"[..]].concat().into()),
        ],
        Datum::Null | Datum::Top => Vec::new(),
    }
}
