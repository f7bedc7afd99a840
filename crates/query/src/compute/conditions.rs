//! Conditions, as terms that are true, false or null.

use reprise_types::pattern::Pattern;
use reprise_types::write::{Arithmetic, Operation};
use reprise_types::{Error, Field, Type};

use super::{Binder, Bound, Step, Term, is_float, is_integer};
use crate::bad_query;
use crate::plan::{is_comparable, without_option};
use crate::sql::{Comparison, Condition, Literal, Piece};

impl Binder<'_> {
    pub(crate) fn condition(&mut self, condition: &Condition) -> Result<Term, Error> {
        let (subject, operation) = match condition {
            Condition::And(parts) => return self.all(parts),
            Condition::Or(parts) => {
                return chain(parts.iter().map(|it| self.condition(it)), &Operation::Or);
            }
            Condition::Compare(left, comparison, right) => {
                let (left, right) = (self.bound(&left.formula())?, self.bound(&right.formula())?);
                return self.comparison(left, *comparison, right);
            }
            Condition::In(subject, list) => {
                let formula = subject.formula();
                self.scope
                    .spend(list.len() * formula.len() * size_of::<Step>())?;
                self.scope.count_terms(&formula, list.len())?;
                for literal in list {
                    self.scope
                        .count_terms(&[Piece::Literal(literal.clone())], 1)?;
                }
                let subject = self.bound(&formula)?;
                let equals = |it: &Literal| {
                    self.comparison(
                        subject.clone(),
                        Comparison::Equal,
                        Bound::Literal(it.clone()),
                    )
                };
                return chain(list.iter().map(equals), &Operation::Or);
            }
            Condition::Not(inner) => (self.condition(inner)?, Operation::Not),
            Condition::IsNull(subject) => (self.term(&subject.formula())?, Operation::IsNull),
            Condition::Like(subject, pattern) => {
                let subject = self.term(&subject.formula())?;
                let pattern = self.pattern(pattern, &subject.field)?;
                (subject, pattern)
            }
            Condition::InSubquery(subject, select) => {
                let (subject, (place, field)) = (
                    self.term(&subject.formula())?,
                    self.subquery(select, false)?,
                );
                check_alike(&subject.field, &field)?;
                (subject, Operation::Among(place))
            }
        };
        Ok(subject.then(None, operation, Type::Bool))
    }

    pub(crate) fn all<'c>(
        &mut self,
        parts: impl IntoIterator<Item = &'c Condition>,
    ) -> Result<Term, Error> {
        chain(
            parts.into_iter().map(|it| self.condition(it)),
            &Operation::And,
        )
    }

    fn comparison(&self, left: Bound, comparison: Comparison, right: Bound) -> Result<Term, Error> {
        if let Some(term) = exact_comparison(&left, comparison, &right) {
            return Ok(term);
        }
        let guard = unrounded(&left, &right).or_else(|| unrounded(&right, &left));
        let [left, right] = match (left, right) {
            (Bound::Narrow(_, left), right @ Bound::Literal(_)) => {
                self.alike(Bound::Term(left), right)
            }
            (left @ Bound::Literal(_), Bound::Narrow(_, right)) => {
                self.alike(left, Bound::Term(right))
            }
            (left, right) => self.alike(left, right),
        }?;
        let test = |it: Comparison| left.then(Some(right), it.operation(), Type::Bool);
        Ok(match (comparison, &guard) {
            (Comparison::Equal, Some(_)) => {
                test(comparison).then(guard, Operation::And, Type::Bool)
            }
            (Comparison::NotEqual, Some(_)) => test(Comparison::Equal)
                .then(guard, Operation::And, Type::Bool)
                .then(None, Operation::Not, Type::Bool),
            _ => test(comparison),
        })
    }

    /// Makes two values comparable. A whole number that meets a float becomes one.
    pub(super) fn alike(&self, left: Bound, right: Bound) -> Result<[Term; 2], Error> {
        let is_text = |it: &Bound| matches!(it, Bound::Literal(it) if it.is_text());
        let mut sides = match (left, right) {
            (left, right)
                if !matches!(right, Bound::Literal(_)) || is_text(&left) && !is_text(&right) =>
            {
                let right = self.settle(right, None)?;
                [self.settle(left, Some(&right.field))?, right]
            }
            (left, right) => {
                let left = self.settle(left, None)?;
                let right = self.settle(right, Some(&left.field))?;
                [left, right]
            }
        };
        if sides.iter().any(|it| is_float(&it.field.ty)) {
            for side in sides.iter_mut().filter(|it| is_integer(&it.field.ty)) {
                *side = side.clone().into_float();
            }
        }
        check_alike(&sides[0].field, &sides[1].field).map(|()| sides)
    }

    fn pattern(&self, pattern: &Literal, Field { name, ty }: &Field) -> Result<Operation, Error> {
        let text = match pattern {
            _ if *without_option(ty) != Type::String => {
                return Err(bad_query(format!(
                    "LIKE needs text, but `{name}` is of type {ty}"
                )));
            }
            _ if self.awaits_argument(pattern, ty) => "",
            _ if pattern.is_text() => pattern.text().unwrap_or_default(),
            _ => return Err(bad_query("write a pattern in single quotes")),
        };
        Pattern::parse(text).map_err(|problem| bad_query(problem.0))?;
        Ok(Operation::Like(text.to_owned()))
    }
}

fn exact_comparison(left: &Bound, comparison: Comparison, right: &Bound) -> Option<Term> {
    match (left, right) {
        _ if !left.is_fractional() && !right.is_fractional() => None,
        (Bound::Literal(it), _) | (_, Bound::Literal(it)) if it.is_awaited() => None,
        (_, Bound::Literal(constant)) => left.ratio()?.compare_with_constant(comparison, constant),
        (Bound::Literal(_), _) => exact_comparison(right, comparison.mirrored(), left),
        _ => left.ratio()?.compare(comparison, right.ratio()?),
    }
}

/// From 2⁵³ up, several integers round to one float, and so all seem equal to it. This gives a condition that holds
/// for a smaller integer, and overflows for such a one.
fn unrounded(integer: &Bound, float: &Bound) -> Option<Term> {
    const HEADROOM: i128 = 1 << (i128::BITS - 1 - f64::MANTISSA_DIGITS);

    let integer = match integer {
        _ if !float.is_fractional() => return None,
        Bound::Term(term) => term.clone(),
        Bound::Decimal(_, ratio) => ratio.clone().into_integer()?,
        Bound::Literal(_) | Bound::Narrow(..) | Bound::Unsure(..) => return None,
    };
    let is_wide = is_integer(&integer.field.ty)
        && without_option(&integer.field.ty).number_bytes() == Some(8);
    is_wide.then(|| {
        let times = Operation::Arithmetic(Arithmetic::Multiply);
        integer
            .then(Some(Term::integer(HEADROOM)), times, Type::I64)
            .then(
                Some(Term::integer(0)),
                Operation::Compare([true; 3]),
                Type::Bool,
            )
    })
}

fn check_alike(left: &Field, right: &Field) -> Result<(), Error> {
    let [one, other] = [left, right].map(|it| without_option(&it.ty));
    let are_alike = (is_integer(one) && is_integer(other))
        || (is_float(one) && is_float(other))
        || (one == other && (is_comparable(one) || matches!(one, Type::Enum(_))));
    are_alike.then_some(()).ok_or_else(|| {
        bad_query(format!(
            "`{}` ({one}) cannot be compared with `{}` ({other})",
            left.name, right.name
        ))
    })
}

/// With no parts, it is true.
fn chain(
    mut parts: impl Iterator<Item = Result<Term, Error>>,
    operator: &Operation,
) -> Result<Term, Error> {
    let first = parts
        .next()
        .unwrap_or_else(|| Ok(Term::constant(Operation::Bool(true), Type::Bool)))?;
    parts.try_fold(first, |all, part| {
        Ok(all.then(Some(part?), operator.clone(), Type::Bool))
    })
}
