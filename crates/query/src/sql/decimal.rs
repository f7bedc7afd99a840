//! The exact value of a numeral, which a float would round.

use bigdecimal::{BigDecimal, RoundingMode, ToPrimitive};

/// No `i128` is this large, and none can bring a number that is smaller than its inverse up to 1.
const BEYOND: f64 = 1e39;

/// The largest integer that is not above some number.
pub(crate) struct Floor {
    /// It stops at the ends of its range. As everywhere, NaN is above all other numbers.
    pub(crate) integer: i128,
    /// Whether that is the number itself.
    pub(crate) is_exact: bool,
}

impl Floor {
    /// Of a numeral times a positive factor.
    pub(crate) fn of(numeral: &str, factor: i128) -> Option<Self> {
        let rough: f64 = numeral.parse().ok()?;
        let is_negative = rough.is_sign_negative() && !rough.is_nan();
        let end = if is_negative { i128::MIN } else { i128::MAX };
        let significand = numeral.split(['e', 'E']).next()?;
        // The float goes first, since a short exponent could take gigabytes to write out.
        let (integer, is_exact) = match rough.abs() {
            size if size.is_nan() || size > BEYOND => (end, false),
            _ if !significand.contains(|it| ('1'..='9').contains(&it)) => (0, true),
            size if size < BEYOND.recip() => (-i128::from(is_negative), false),
            _ => {
                let product = numeral.parse::<BigDecimal>().ok()? * BigDecimal::from(factor);
                let floor = product.with_scale_round(0, RoundingMode::Floor);
                let integer = floor.to_i128();
                integer.map_or((end, false), |it| (it, floor == product))
            }
        };
        Some(Self { integer, is_exact })
    }
}

/// A numeral times a positive factor, if that is an integer.
pub(crate) fn whole_multiple(numeral: &str, factor: i128) -> Option<i128> {
    let floor = Floor::of(numeral, factor)?;
    floor.is_exact.then_some(floor.integer)
}
