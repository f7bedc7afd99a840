//! `EXISTS`, which is read as the `IN` that means the same.

use std::sync::Arc;

use reprise_types::Error;

use super::{ColumnName, Comparison, Condition, Item, Literal, Operand, Select, Term};
use crate::bad_query;

/// The condition that a subquery finds some row. It may equate one of its columns with one of the outer query's,
/// whose tables have these names.
pub(super) fn exists(select: &Select, outer_tables: &[String]) -> Result<Condition, Error> {
    if select.is_grouped() || select.offset.is_some() || select.limit == Some(0) {
        return Err(bad_query(
            "a subquery after EXISTS has no totals, GROUP BY, OFFSET or LIMIT 0",
        ));
    }
    let is_outer = |name: &ColumnName| {
        (name.table.as_ref()).is_some_and(|table| {
            outer_tables.contains(table) && select.tables.iter().all(|it| it.name() != table)
        })
    };
    let (mut links, mut conditions) = (Vec::new(), Vec::new());
    for conjunct in select.conjuncts() {
        match conjunct {
            Condition::Compare(
                Operand::Column(left),
                Comparison::Equal,
                Operand::Column(right),
            ) if is_outer(left) != is_outer(right) => {
                links.push(if is_outer(left) {
                    [left, right]
                } else {
                    [right, left]
                });
            }
            _ => conditions.push(conjunct.clone()),
        }
    }
    let selecting = |term, conditions| {
        Arc::new(Select {
            items: vec![Item::One { term, alias: None }],
            tables: select.tables.clone(),
            condition: Condition::all(conditions),
            ..Select::default()
        })
    };
    match links[..] {
        [] => Ok(Condition::Compare(
            Operand::Subquery(selecting(Term::Count(None), conditions)),
            Comparison::Greater,
            Operand::Literal(Literal::Number("0".to_owned())),
        )),
        // Unlike `IN`, it is never unknown, so nulls are left out on both sides.
        [[outer, inner]] => {
            conditions.push(has_value(inner));
            let values = selecting(Term::Column(inner.clone()), conditions);
            let is_found = Condition::InSubquery(Operand::Column(outer.clone()), values);
            Ok(Condition::And(vec![has_value(outer), is_found]))
        }
        _ => Err(bad_query(
            "a subquery after EXISTS names the outer row in one equality at most, as in `done.quest = quest.id`",
        )),
    }
}

fn has_value(name: &ColumnName) -> Condition {
    Condition::Not(Box::new(Condition::IsNull(Operand::Column(name.clone()))))
}
