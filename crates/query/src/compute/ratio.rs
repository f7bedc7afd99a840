//! Arithmetic on integers and decimal constants, without rounding.
//!
//! A result shows `id + 0.5` as a float. But floats are 16 apart where a 64-bit id may be, and `100 * 1.1` is above 110
//! in them. So a condition, and a value for a column of integers, are worked out as a ratio of integers.

use reprise_types::Type;
use reprise_types::write::{Arithmetic, Operation};

use super::{Step, Term, optional};
use crate::plan::{integer_range, without_option};
use crate::sql::{Comparison, Floor, Literal, SqlType, whole_multiple};

/// Those of the greatest `i128`.
const MAX_DIGITS: usize = i128::MAX.ilog10() as usize + 1;

/// Each way of making one gives `None` if the numerator might not fit in an `i128`.
#[derive(Clone)]
pub(super) struct Ratio {
    numerator: Term,
    /// How far the numerator may be from zero.
    most: i128,
    /// It is positive.
    denominator: i128,
}

impl Ratio {
    pub(super) fn of_integer(term: &Term) -> Option<Self> {
        let (least, most) = integer_range(without_option(&term.field.ty))?;
        Some(Self {
            numerator: term.clone(),
            most: most - least,
            denominator: 1,
        })
    }

    pub(super) fn of_constant(literal: &Literal) -> Option<Self> {
        if literal.is_awaited() {
            return Some(Self::constant(1, 1));
        }
        let numeral = numeral(literal).filter(|_| !stands_for_several(literal))?;
        // Each try below takes time in the square of the digits, and so many make no multiple that fits.
        let digits = numeral
            .split(['e', 'E'])
            .next()?
            .trim_matches(['+', '-', '0', '.']);
        if digits.bytes().filter(u8::is_ascii_digit).count() > MAX_DIGITS {
            return None;
        }
        let mut denominators = std::iter::successors(Some(1_i128), |it| {
            it.checked_mul(10).filter(|_| !is_rounded(literal))
        });
        denominators.find_map(|it| Some(Self::constant(whole_multiple(numeral, it)?, it)))
    }

    fn constant(numerator: i128, denominator: i128) -> Self {
        Self {
            numerator: Term::integer(numerator),
            most: numerator.saturating_abs(),
            denominator,
        }
    }

    pub(super) fn into_integer(self) -> Option<Term> {
        (self.denominator == 1).then_some(self.numerator)
    }

    pub(super) fn into_float(self) -> Term {
        let denominator = Term::integer(self.denominator).into_float();
        let divide = Operation::Arithmetic(Arithmetic::Divide);
        (self.numerator.into_float()).then(Some(denominator), divide, optional(&Type::F64))
    }

    pub(super) fn arithmetic(self, operator: Arithmetic, other: Self) -> Option<Self> {
        match operator {
            Arithmetic::Multiply => self.times(other),
            Arithmetic::Divide => {
                let divisor = other.known_numerator().filter(|&it| it != 0)?;
                self.times(Self::constant(
                    other.denominator * divisor.signum(),
                    divisor.checked_abs()?,
                ))
            }
            Arithmetic::Add | Arithmetic::Subtract | Arithmetic::Remainder => {
                self.combine(Operation::Arithmetic(operator), other)
            }
        }
    }

    /// For an operation whose result grows in proportion if both of its operands do.
    pub(super) fn combine(self, operation: Operation, other: Self) -> Option<Self> {
        let [left, right] = self.aligned_with(other)?;
        Some(Self {
            most: left.most.checked_add(right.most)?,
            denominator: left.denominator,
            numerator: left
                .numerator
                .then(Some(right.numerator), operation, Type::I64),
        })
    }

    pub(super) fn compare(self, comparison: Comparison, other: Self) -> Option<Term> {
        let [left, right] = self.aligned_with(other)?.map(|it| it.numerator);
        Some(left.then(Some(right), comparison.operation(), Type::Bool))
    }

    /// The constant may have any number of digits.
    pub(super) fn compare_with_constant(
        self,
        comparison: Comparison,
        literal: &Literal,
    ) -> Option<Term> {
        use std::cmp::Ordering::{Equal, Greater, Less};

        let numeral = numeral(literal).filter(|_| self.denominator == 1 || !is_rounded(literal))?;
        if stands_for_several(literal)
            && matches!(comparison, Comparison::Equal | Comparison::NotEqual)
        {
            return None;
        }
        let floor = Floor::of(numeral, self.denominator)?;
        let at_floor = if floor.is_exact { Equal } else { Less };
        let operation =
            Operation::Compare([Less, at_floor, Greater].map(|it| comparison.accepts(it)));
        Some(
            self.numerator
                .then(Some(Term::integer(floor.integer)), operation, Type::Bool),
        )
    }

    fn times(self, other: Self) -> Option<Self> {
        let most = self.most.checked_mul(other.most)?;
        let denominator = self.denominator.checked_mul(other.denominator)?;
        let numerator = match (self.known_numerator(), other.known_numerator()) {
            (Some(left), Some(right)) => Term::integer(left * right),
            (_, Some(1)) => self.numerator,
            _ => self.numerator.then(
                Some(other.numerator),
                Operation::Arithmetic(Arithmetic::Multiply),
                Type::I64,
            ),
        };
        Some(Self {
            numerator,
            most,
            denominator,
        })
    }

    /// Gives both the same denominator.
    fn aligned_with(self, other: Self) -> Option<[Self; 2]> {
        let (left, right) = (self.denominator, other.denominator);
        let shared = match left.max(right) {
            larger if larger % left.min(right) == 0 => larger,
            _ => left.checked_mul(right)?,
        };
        let extend = |ratio: Self| {
            let factor = shared / ratio.denominator;
            ratio.times(Self::constant(factor, factor))
        };
        Some([extend(self)?, extend(other)?])
    }

    fn known_numerator(&self) -> Option<i128> {
        match self.numerator.steps[..] {
            [Step::Apply(Operation::Integer(integer))] => Some(integer),
            _ => None,
        }
    }
}

fn numeral(literal: &Literal) -> Option<&str> {
    literal
        .text()
        .filter(|_| literal.is_number() || literal.is_text())
}

/// Whether any fraction in its digits is only near to its value.
fn is_rounded(literal: &Literal) -> bool {
    literal.sql_type().is_some_and(SqlType::is_float)
}

/// Whether it is a float so large that it may be some other integer, rounded.
fn stands_for_several(literal: &Literal) -> bool {
    let float = literal.text().and_then(|it| it.parse::<f64>().ok());
    is_rounded(literal)
        && float.is_some_and(|it| it.abs() >= (1_u64 << f64::MANTISSA_DIGITS) as f64)
}
