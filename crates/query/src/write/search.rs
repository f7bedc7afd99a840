//! The `WHERE` of a write, and the index in which its rows are looked for.
//!
//! The condition alone decides which rows change. The ranges may cover too much, but never too little.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Bound::{self, Included};

use reprise_types::write::{Expression, Operation, Search};
use reprise_types::{Bytes, Error, Index, IndexId, row};

use super::Binder;
use crate::sql::{Comparison, Condition, Operand};

type Ranges = Vec<[Bound<Bytes>; 2]>;

/// A test that every matching row passes: its column compares so with one of these keys.
struct Constraint {
    place: u16,
    comparison: Comparison,
    keys: BTreeSet<Vec<u8>>,
}

impl Binder<'_> {
    pub(super) fn search(&mut self, condition: Option<&Condition>) -> Result<Search, Error> {
        let (mut operations, mut constraints, mut keyed) = (Vec::new(), Vec::new(), None);
        for (number, test) in condition
            .into_iter()
            .flat_map(Condition::conjuncts)
            .enumerate()
        {
            let term = self.terms.condition(test)?;
            let compiled = self.compile(term)?;
            constraints.extend(self.constraint(test, &compiled));
            if let [Operation::Column(place), Operation::Among(subquery)]
            | [
                Operation::Column(place),
                Operation::First(subquery),
                Operation::Compare([false, true, false]),
            ] = compiled[..]
            {
                let index = self
                    .table
                    .indexes
                    .iter()
                    .position(|it| it.columns[0] == place);
                keyed = keyed.or(index.map(|it| (IndexId(it as _), subquery)));
            }
            operations.extend(compiled);
            operations.extend((number > 0).then_some(Operation::And));
        }
        operations.extend(condition.is_none().then_some(Operation::Bool(true)));

        let indexes = (0..).map(IndexId).zip(&self.table.indexes);
        let ways = indexes.map(|(id, index)| (id, ranges(index, &constraints)));
        let (index, (merit, ranges)) = ways
            .min_by_key(|(_, (merit, _))| Reverse(*merit))
            .expect("a stored table has a primary key");
        // An equality with a constant is likely to find fewer rows than a subquery does.
        let keyed = keyed.filter(|_| merit < 3);
        Ok(Search {
            index: keyed.map_or(index, |it| it.0),
            ranges,
            keys_from: keyed.map(|it| it.1),
            condition: operations,
        })
    }

    /// Takes a test with its operations, among which are its constants.
    fn constraint(&self, test: &Condition, operations: &[Operation]) -> Option<Constraint> {
        use Operand::{Column, Literal};

        let (name, comparison) = match test {
            Condition::Compare(Column(name), comparison, Literal(_)) => (name, *comparison),
            Condition::Compare(Literal(_), comparison, Column(name)) => {
                (name, comparison.mirrored())
            }
            Condition::In(Column(name), _) => (name, Comparison::Equal),
            _ => return None,
        };
        let place = self
            .place(name)
            .ok()
            .filter(|&it| self.column(it).ty.is_indexable())?;
        let constants = operations.iter().filter(|it| {
            !matches!(
                it,
                Operation::Column(_) | Operation::Compare(_) | Operation::Or
            )
        });
        let keys = constants
            .map(|it| self.key(it, place))
            .collect::<Option<_>>()?;
        Some(Constraint {
            place,
            comparison,
            keys,
        })
    }

    /// A constant as an index has it, unless the column cannot hold it.
    fn key(&self, constant: &Operation, place: u16) -> Option<Vec<u8>> {
        let (ty, mut packed, mut key) = (&self.column(place).ty, Vec::new(), Vec::new());
        let expression = Expression::new(std::slice::from_ref(constant), &[]).ok()?;
        expression.pack(&[], ty, &mut packed).ok()?;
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
