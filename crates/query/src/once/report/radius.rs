//! Finding the box around a radius, so that an index can serve it.
//!
//! If a sum of squares such as `(x - 7) * (x - 7) + (y - 9) * (y - 9)` is at most 25, then so is each square. So `x` is
//! within 5 of 7. The box is a little too wide, and the formula is still tested on each row in it.

use std::sync::Arc;

use reprise_types::write::Arithmetic::{self, Add, Multiply, Subtract};

use crate::limits::{MAX_RADIUS_NUMBER, MAX_RADIUS_PIECES};
use crate::sql::{ColumnName, Comparison, Condition, Item, Literal, Operand, Piece, Select, Term};

/// What a column is measured from.
enum Centre<'a> {
    Number(f64),
    Subquery(&'a Select),
}

/// Conditions without arithmetic that hold wherever this one does.
pub(super) fn implied_by(condition: &Condition) -> Vec<Condition> {
    use Comparison::{AtLeast, AtMost, Greater, Less};

    let (sum, bound) = match condition {
        Condition::Compare(Operand::Formula(sum), Less | AtMost, bound)
        | Condition::Compare(bound, Greater | AtLeast, Operand::Formula(sum)) => {
            (sum, bound.formula())
        }
        _ => return Vec::new(),
    };
    let is_short = sum.len() + bound.len() <= MAX_RADIUS_PIECES;
    let found = is_short
        .then(|| squares(sum).zip(product(&bound)))
        .flatten();
    let Some((squares, most)) = found.filter(|it| it.1 <= MAX_RADIUS_NUMBER) else {
        return Vec::new();
    };
    let reach = most.max(0.0).sqrt().ceil() + 1.0;
    let sides = |(column, centre): (&ColumnName, Centre<'_>)| {
        [(AtLeast, -reach), (AtMost, reach)].map(|(comparison, shift)| {
            let column = Operand::Column(column.clone());
            Some(Condition::Compare(
                column,
                comparison,
                centre.shifted(shift)?,
            ))
        })
    };
    squares.into_iter().flat_map(sides).flatten().collect()
}

impl Centre<'_> {
    /// `shift` is whole.
    fn shifted(&self, shift: f64) -> Option<Operand> {
        let select = match self {
            Self::Number(number) => {
                let digits = ((number.round() + shift) as i64).to_string();
                return Some(Operand::Literal(Literal::Number(digits)));
            }
            Self::Subquery(select) => *select,
        };
        let [
            Item::One {
                term: Term::Column(name),
                alias,
            },
        ] = &select.items[..]
        else {
            return None;
        };
        let amount = Piece::Literal(Literal::Number(shift.to_string()));
        let formula = vec![Piece::Column(name.clone()), amount, Piece::Operator(Add)];
        let (term, alias) = (
            Term::Shifted(name.clone(), shift as i128, formula),
            alias.clone(),
        );
        Some(Operand::Subquery(Arc::new(Select {
            items: vec![Item::One { term, alias }],
            ..select.clone()
        })))
    }
}

/// The terms of a sum, if each is the square of a column's distance from something.
fn squares(formula: &[Piece]) -> Option<Vec<(&ColumnName, Centre<'_>)>> {
    match split(formula)? {
        (left, Add, right) => Some(squares(left)?.into_iter().chain(squares(right)?).collect()),
        (left, Multiply, right) => {
            let (square, _) = distance(left).zip(distance(right))?;
            // Syntax has no equality of its own. A distance is no longer than its text, but other formulas share their parts.
            (format!("{left:?}") == format!("{right:?}")).then(|| vec![square])
        }
        _ => None,
    }
}

fn distance(formula: &[Piece]) -> Option<(&ColumnName, Centre<'_>)> {
    match formula {
        [Piece::Column(name)] => Some((name, Centre::Number(0.0))),
        [Piece::Column(name), other, Piece::Operator(Subtract)]
        | [other, Piece::Column(name), Piece::Operator(Subtract)] => match other {
            Piece::Subquery(select) if select.is_ordinary(false) => {
                Some((name, Centre::Subquery(select)))
            }
            _ => Some((name, Centre::Number(number(other)?))),
        },
        [Piece::Column(name), other, Piece::Operator(Add)] => {
            Some((name, Centre::Number(-number(other)?)))
        }
        _ => None,
    }
}

/// The value of a constant, or of a product of some.
fn product(formula: &[Piece]) -> Option<f64> {
    match (formula, split(formula)) {
        ([only], _) => number(only),
        (_, Some((left, Multiply, right))) => Some(product(left)? * product(right)?),
        _ => None,
    }
}

fn number(piece: &Piece) -> Option<f64> {
    let Piece::Literal(Literal::Number(digits)) = piece else {
        return None;
    };
    (digits.parse().ok()).filter(|it: &f64| it.abs() <= MAX_RADIUS_NUMBER)
}

/// The last operator of a formula, between its operands.
fn split(formula: &[Piece]) -> Option<(&[Piece], Arithmetic, &[Piece])> {
    let (Piece::Operator(operator), operands) = formula.split_last()? else {
        return None;
    };
    let mut missing = 1;
    let start = operands.iter().rposition(|piece| {
        missing += match piece {
            Piece::Operator(_) | Piece::Coalesce => 1,
            Piece::Field(_) | Piece::Total(_) => 0,
            _ => -1,
        };
        missing == 0
    })?;
    Some((&operands[..start], *operator, &operands[start..]))
}
