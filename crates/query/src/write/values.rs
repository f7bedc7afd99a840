//! The values that a write stores.

use reprise_types::write::Operation;
use reprise_types::{Error, Field, Type, json};
use serde_json::Value as Json;

use super::Binder;
use crate::bad_query;
use crate::compute::{is_float, is_integer};
use crate::plan::{check_literal, whole_number, without_option};
use crate::sql::{Formula, Literal, Piece};

impl Binder<'_> {
    /// Binds what is to be stored in the column at `place`. Only with `has_row` is there a row for it to read.
    pub(super) fn formula(
        &mut self,
        place: u16,
        formula: &Formula,
        has_row: bool,
    ) -> Result<Vec<Operation>, Error> {
        let Field { name, ty } = self.column(place);
        let refuse = |problem: &str| bad_query(format!("`{name}` is of type {ty}, {problem}"));
        let fits = |source: &Type| are_alike(source, ty) || (is_integer(source) && is_float(ty));
        if !has_row
            && formula
                .iter()
                .any(|it| matches!(it, Piece::Column(_) | Piece::Subquery(_)))
        {
            return Err(bad_query(
                "a new row cannot read a column or a subquery; write text in single quotes",
            ));
        }
        // In plain arithmetic the constants take the column's type, so that `1 / 2` stores a half in a float.
        let is_plain = |piece: &Piece| match piece {
            Piece::Column(name) => self.place(name).is_ok(),
            _ => matches!(piece, Piece::Null | Piece::Literal(_) | Piece::Operator(_)),
        };
        if !formula.iter().all(is_plain) {
            let term = self.terms.term(formula)?;
            return match fits(&term.field.ty) {
                true => self.compile(term),
                false => Err(refuse(&format!(
                    "and its new value is of type {}",
                    term.field.ty
                ))),
            };
        }
        if formula.len() > 1 && !is_integer(ty) && !is_float(ty) {
            return Err(refuse("and arithmetic is only for numbers"));
        }
        let bind = |piece: &Piece| match piece {
            Piece::Null if matches!(ty, Type::Option(_)) => Ok(Operation::Null),
            Piece::Null => Err(refuse("which cannot be null")),
            Piece::Field(_) | Piece::Total(_) | Piece::Subquery(_) | Piece::Coalesce => {
                unreachable!("it is plain")
            }
            Piece::Operator(operator) => Ok(Operation::Arithmetic(*operator)),
            Piece::Column(other) => {
                let from = self.place(other)?;
                fits(&self.column(from).ty)
                    .then_some(Operation::Column(from))
                    .ok_or_else(|| refuse(&format!("and `{}` is not", other.column)))
            }
            Piece::Literal(literal) if self.terms.awaits_argument(literal, ty) => {
                Ok(Operation::Null)
            }
            Piece::Literal(literal) => {
                let bound = match formula.len() {
                    1 => self.stored(literal, place),
                    _ => number(literal, ty).ok_or_else(|| format!("{literal} is not; for a fraction of an integer, multiply and then divide")),
                };
                bound.map_err(|problem| refuse(&format!("and {problem}")))
            }
        };
        formula.iter().map(bind).collect()
    }

    /// A list, a struct or a variant with a payload is written as JSON, in quotes.
    fn stored(&self, literal: &Literal, place: u16) -> Result<Operation, String> {
        use Literal::{Bool, Caller, Hex, Number, Parameter, Text};

        let ty = &self.column(place).ty;
        let mismatch = || format!("{literal} is not");
        let value = match (without_option(ty), literal) {
            (_, Bool(flag)) => Json::from(*flag),
            (Type::Bool, Parameter(_, Some(text))) => {
                check_literal(literal, self.column(place)).map_err(|_| mismatch())?;
                text.starts_with(['t', 'T', '1']).into()
            }
            (Type::Identity, Caller) => self.terms.scope.viewer.to_string().into(),
            (Type::Bytes | Type::Identity, Hex(text)) | (Type::F32 | Type::F64, Number(text)) => {
                text.as_str().into()
            }
            (inner, Number(text) | Parameter(_, Some(text))) if is_integer(inner) => {
                whole_number(text)
                    .and_then(serde_json::Number::from_i128)
                    .ok_or_else(mismatch)?
                    .into()
            }
            (
                Type::List(_) | Type::Struct(_) | Type::Enum(_),
                Text(text) | Parameter(_, Some(text)),
            ) if text.trim_start().starts_with(['[', '{']) => serde_json::from_str(text)
                .map_err(|problem| format!("{literal} is not JSON: {problem}"))?,
            (_, Text(text) | Parameter(_, Some(text))) => text.as_str().into(),
            _ => return Err(mismatch()),
        };
        let value = json::to_value(ty, &value)
            .map_err(|problem| format!("{literal} does not fit: {problem}"))?;
        let mut packed = Vec::new();
        value.pack(ty, &mut packed).map_err(|_| mismatch())?;
        Ok(Operation::Packed(place, packed.into()))
    }
}

/// An operand of arithmetic, which need not itself be in the column's range.
fn number(literal: &Literal, ty: &Type) -> Option<Operation> {
    let text = text_of(literal)?;
    match is_integer(ty) {
        true => text.parse().ok().map(Operation::Integer),
        false => text.parse().ok().map(f64::to_bits).map(Operation::Float),
    }
}

fn text_of(literal: &Literal) -> Option<&str> {
    match literal {
        Literal::Number(text) | Literal::Text(text) | Literal::Parameter(_, Some(text)) => {
            Some(text)
        }
        _ => None,
    }
}

/// Whether values of one type can be stored as those of the other.
fn are_alike(left: &Type, right: &Type) -> bool {
    without_option(left) == without_option(right)
        || (is_integer(left) && is_integer(right))
        || (is_float(left) && is_float(right))
}
