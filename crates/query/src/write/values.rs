//! The values that a write stores.

use reprise_types::write::Operation;
use reprise_types::{Error, Field, Type, json};
use serde_json::Value as Json;

use super::Binder;
use crate::bad_query;
use crate::compute::{is_float, is_integer};
use crate::plan::without_option;
use crate::sql::{Formula, Literal, Piece, SqlType, whole_multiple};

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
        let constant = match &formula[..] {
            [Piece::Null] if matches!(ty, Type::Option(_)) => Operation::Null,
            [Piece::Null] => return Err(refuse("which cannot be null")),
            [Piece::Literal(literal)] if self.terms.awaits_argument(literal, ty) => Operation::Null,
            [Piece::Literal(literal)] => (self.stored(literal, place))
                .map_err(|problem| refuse(&format!("and {problem}")))?,
            _ => {
                let term = self.terms.term_for(formula, ty)?;
                return match &term.field.ty {
                    source if fits(source) => self.compile(term),
                    source if is_float(source) && is_integer(ty) => Err(refuse(
                        "and its new value may not be whole; for a fraction of an integer, multiply and then divide by integers",
                    )),
                    source => Err(refuse(&format!("and its new value is of type {source}"))),
                };
            }
        };
        Ok(vec![constant])
    }

    /// A list, a struct or a variant with a payload is written as JSON, in quotes.
    fn stored(&self, literal: &Literal, place: u16) -> Result<Operation, String> {
        use Literal::{Bool, Caller, Given, Hex, Number, Text};

        let ty = &self.column(place).ty;
        let mismatch = || format!("{literal} is not");
        let text = literal.text().unwrap_or_default();
        let value = match (without_option(ty), literal) {
            (_, Bool(flag)) => Json::from(*flag),
            (Type::String, Given(_)) => {
                let written = literal
                    .clone()
                    .cast_to(SqlType::Text)
                    .map_err(|_| mismatch())?;
                written.text().into()
            }
            _ if literal.sql_type().is_some_and(|it| !it.suits(ty)) => return Err(mismatch()),
            (Type::Bool, Given(_)) => literal.flag().ok_or_else(mismatch)?.into(),
            (Type::Identity, Caller) => self.terms.scope.viewer.to_string().into(),
            (Type::Bytes | Type::Identity, Hex(_) | Given(_)) => literal.hex_digits().into(),
            (Type::F32 | Type::F64, Number(_)) => text.into(),
            (inner, Number(_) | Given(_)) if is_integer(inner) => whole_multiple(text, 1)
                .and_then(serde_json::Number::from_i128)
                .ok_or_else(mismatch)?
                .into(),
            (Type::List(_) | Type::Struct(_) | Type::Enum(_), Text(_) | Given(_))
                if text.trim_start().starts_with(['[', '{']) =>
            {
                json::parse(text).map_err(|problem| format!("{literal} does not fit: {problem}"))?
            }
            (_, Text(_) | Given(_)) => text.into(),
            _ => return Err(mismatch()),
        };
        let value = json::to_value(ty, &value)
            .map_err(|problem| format!("{literal} does not fit: {problem}"))?;
        let mut packed = Vec::new();
        value.pack(ty, &mut packed).map_err(|_| mismatch())?;
        Ok(Operation::Packed(place, packed.into()))
    }
}

/// Whether values of one type can be stored as those of the other.
fn are_alike(left: &Type, right: &Type) -> bool {
    without_option(left) == without_option(right)
        || (is_integer(left) && is_integer(right))
        || (is_float(left) && is_float(right))
}
