//! Parameters with no type, in a value that is to be stored in a float.
//!
//! A driver converts an argument to the type that it is told, and says nothing of what that drops. So it is told one
//! that holds both a fraction and any integer of the formula. Whole arguments are then worked out as integers.

use reprise_types::Type;

use super::{Binder, Bound, Ratio, Term};
use crate::plan::without_option;
use crate::sql::{Item, Piece, SqlType};

/// A float holds every integer up to this one.
const LONGEST_IN_FLOAT: u128 = 1 << f64::MANTISSA_DIGITS;

impl Binder<'_> {
    /// The type of such a parameter where it meets an integer, or another like it.
    pub(super) fn type_for_float(&self, formula: &[Piece]) -> SqlType {
        let may_be_long = |piece: &Piece| match piece {
            Piece::Column(name) => self.column(name).is_ok_and(|it| {
                matches!(
                    without_option(&it.field.ty),
                    Type::I64 | Type::U64 | Type::Struct(_)
                )
            }),
            Piece::Subquery(_) => true,
            // An argument's size is not known when its driver is told the types.
            Piece::Literal(it) if it.is_awaited() => it.sql_type() == Some(SqlType::Int8),
            Piece::Literal(it) => (it.text().and_then(|it| it.parse::<i128>().ok()))
                .is_some_and(|it| it.unsigned_abs() > LONGEST_IN_FLOAT),
            _ => false,
        };
        match formula.iter().any(may_be_long) {
            true => SqlType::Numeric,
            false => SqlType::Float8,
        }
    }

    /// A subquery is a report, which may take a parameter as whole. Its driver must send any fraction, to be refused.
    pub(super) fn expect_fractions_in_subqueries(&self, formula: &[Piece], is_inside: bool) {
        for piece in formula {
            match piece {
                Piece::Literal(it) if is_inside => self.scope.expect(it, SqlType::Float8),
                Piece::Subquery(select) => {
                    if let [Item::One { term, .. }] = &select.items[..] {
                        self.expect_fractions_in_subqueries(&term.formula(), true);
                    }
                }
                _ => {}
            }
        }
    }
}

impl Bound {
    /// `rounding` works in floats throughout. If `exact` is whole, only its result is made a float.
    pub(super) fn unsure(rounding: Term, exact: Option<Ratio>) -> Self {
        let whole = exact.clone().and_then(Ratio::into_integer);
        Self::Unsure(whole.map_or(rounding, Term::into_float), exact)
    }
}
