//! Parameters with no type, in a value that is to be stored in a float.
//!
//! A driver converts an argument to the type that it is told, and says nothing of what that drops. So it is told one
//! that holds both a fraction and any integer. Whole arguments are then worked out as integers.

use super::{Binder, Bound, Ratio, Term};
use crate::sql::{Item, Piece, SqlType};

/// The type of such a parameter where it meets an integer, or another like it. No argument's size is known when its
/// driver is told this, and a difference shows every digit that a float has dropped.
pub(super) fn type_for_float(formula: &[Piece]) -> SqlType {
    match formula.iter().any(|it| matches!(it, Piece::Operator(_))) {
        true => SqlType::Numeric,
        false => SqlType::Float8,
    }
}

impl Binder<'_> {
    /// A parameter is taken as whole in arithmetic for an integer, and may be in a subquery, which is a report. Its
    /// driver must send any fraction, to be refused. Without `is_whole`, only those of subqueries are meant.
    pub(super) fn expect_fractions(&self, formula: &[Piece], is_whole: bool) {
        for piece in formula {
            match piece {
                Piece::Literal(it) if is_whole => self.scope.expect(it, SqlType::Float8),
                Piece::Subquery(select) => {
                    if let [Item::One { term, .. }] = &select.items[..] {
                        self.expect_fractions(&term.formula(), true);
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
