//! The `WHERE` of a write, and the index in which its rows are looked for.
//!
//! The condition alone decides which rows change. The ranges may cover too much, but never too little.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Bound::{self, Included};

use reprise_types::write::{Expression, Operation, Search};
use reprise_types::{Bytes, Error, Index, IndexId, row};

use super::Binder;
use crate::bad_query;
use crate::plan::{is_comparable, without_option};
use crate::sql::{Comparison, Condition, Literal, Operand};

type Ranges = Vec<[Bound<Bytes>; 2]>;

/// A test that every matching row passes: its column compares so with one of these keys.
struct Constraint {
    place: u16,
    comparison: Comparison,
    keys: BTreeSet<Vec<u8>>,
}

impl Binder<'_> {
    pub(super) fn search(&mut self, condition: Option<&Condition>) -> Result<Search, Error> {
        let operations = condition.map(|it| self.condition(it)).transpose()?;
        let tests = condition.into_iter().flat_map(Condition::conjuncts);
        let constraints = Vec::from_iter(tests.filter_map(|it| self.constraint(it)));
        let indexes = (0..).map(IndexId).zip(&self.table.indexes);
        let ways = indexes.map(|(id, index)| (id, ranges(index, &constraints)));
        let (index, (_, ranges)) = ways
            .min_by_key(|(_, (merit, _))| Reverse(*merit))
            .expect("a stored table has a primary key");
        Ok(Search {
            index,
            ranges,
            condition: operations.unwrap_or_else(|| vec![Operation::Bool(true)]),
        })
    }

    fn condition(&mut self, condition: &Condition) -> Result<Vec<Operation>, Error> {
        match condition {
            Condition::And(parts) => {
                chain(parts.iter().map(|it| self.condition(it)), &Operation::And)
            }
            Condition::Or(parts) => {
                chain(parts.iter().map(|it| self.condition(it)), &Operation::Or)
            }
            Condition::Not(inner) => Ok([self.condition(inner)?, vec![Operation::Not]].concat()),
            Condition::Compare(left, comparison, right) => {
                self.comparison(left, *comparison, right)
            }
            Condition::In(subject, list) => {
                let equals = |it: &Literal| {
                    self.comparison(subject, Comparison::Equal, &Operand::Literal(it.clone()))
                };
                chain(list.iter().map(equals), &Operation::Or)
            }
            Condition::IsNull(Operand::Column(name)) => Ok(vec![
                Operation::Column(self.place(name)?),
                Operation::IsNull,
            ]),
            Condition::IsNull(_) | Condition::InSubquery(..) | Condition::Like(..) => {
                Err(unsupported())
            }
        }
    }

    fn comparison(
        &mut self,
        left: &Operand,
        comparison: Comparison,
        right: &Operand,
    ) -> Result<Vec<Operation>, Error> {
        let (place, other) = match (left, right) {
            (Operand::Literal(_), Operand::Column(_)) => {
                return self.comparison(right, comparison.mirrored(), left);
            }
            (Operand::Column(name), Operand::Literal(literal)) => {
                let place = self.place(name)?;
                (place, self.compared(literal, place)?)
            }
            (Operand::Column(left), Operand::Column(right)) => {
                let places = [self.place(left)?, self.place(right)?];
                let [first, second] = places.map(|it| self.column(it));
                if !is_comparable(&first.ty)
                    || without_option(&first.ty) != without_option(&second.ty)
                {
                    return Err(bad_query(format!(
                        "`{}` cannot be compared with `{}`",
                        first.name, second.name
                    )));
                }
                (places[0], Operation::Column(places[1]))
            }
            _ => return Err(unsupported()),
        };
        Ok(vec![
            Operation::Column(place),
            other,
            comparison.operation(),
        ])
    }

    fn constraint(&mut self, test: &Condition) -> Option<Constraint> {
        use Operand::{Column, Literal};

        let (name, comparison, literals) = match test {
            Condition::Compare(Column(name), comparison, Literal(it)) => {
                (name, *comparison, std::slice::from_ref(it))
            }
            Condition::Compare(Literal(it), comparison, Column(name)) => {
                (name, comparison.mirrored(), std::slice::from_ref(it))
            }
            Condition::In(Column(name), list) => (name, Comparison::Equal, &list[..]),
            _ => return None,
        };
        let place = self.place(name).ok()?;
        let keys = literals
            .iter()
            .map(|it| self.key(it, place))
            .collect::<Option<_>>()?;
        Some(Constraint {
            place,
            comparison,
            keys,
        })
    }

    /// A constant as an index has it, unless the column cannot hold it.
    fn key(&mut self, literal: &Literal, place: u16) -> Option<Vec<u8>> {
        let (ty, constant) = (
            &self.column(place).ty,
            [self.compared(literal, place).ok()?],
        );
        let (mut packed, mut key) = (Vec::new(), Vec::new());
        Expression::new(&constant, &self.table.columns)
            .and_then(|it| it.pack(&[], ty, &mut packed))
            .ok()?;
        row::write_key_part(&mut key, ty, &packed);
        Some(key)
    }
}

/// How narrowly an index finds the rows, and where it has them.
fn ranges(index: &Index, constraints: &[Constraint]) -> (usize, Ranges) {
    use Comparison::{AtLeast, AtMost, Equal, Greater, Less};

    let (mut prefixes, mut merit, mut ends) = (vec![Vec::new()], 0, [None, None]);
    for &place in &index.columns {
        let find = |kinds: &[Comparison]| {
            constraints
                .iter()
                .find(|it| it.place == place && kinds.contains(&it.comparison))
        };
        // Only one list is followed, so the plan grows no faster than its text.
        let Some(equal) =
            find(&[Equal]).filter(|it| prefixes.len() == 1 && (merit == 0 || it.keys.len() == 1))
        else {
            if prefixes.len() == 1 {
                ends =
                    [find(&[Greater, AtLeast]), find(&[Less, AtMost])].map(|it| it?.keys.first());
            }
            break;
        };
        prefixes = equal
            .keys
            .iter()
            .map(|key| [&prefixes[0][..], key].concat())
            .collect();
        merit += 3;
    }
    if index.unique && merit == 3 * index.columns.len() {
        merit = usize::MAX;
    }
    let range = |prefix: &Vec<u8>| {
        ends.map(|end| {
            Included(
                [&prefix[..], end.map_or(&[], Vec::as_slice)]
                    .concat()
                    .into(),
            )
        })
    };
    (
        merit + ends.iter().flatten().count(),
        prefixes.iter().map(range).collect(),
    )
}

fn chain(
    parts: impl Iterator<Item = Result<Vec<Operation>, Error>>,
    operator: &Operation,
) -> Result<Vec<Operation>, Error> {
    let mut operations = Vec::new();
    for (number, part) in parts.enumerate() {
        operations.extend(part?);
        operations.extend((number > 0).then(|| operator.clone()));
    }
    Ok(operations)
}

fn unsupported() -> Error {
    bad_query(
        "a write's WHERE tests its table's columns, with no LIKE or subquery; SELECT the keys first, and list them after IN",
    )
}
