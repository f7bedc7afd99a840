//! What a constant means in a formula.

use reprise_types::write::Operation;
use reprise_types::{Error, Field, Identity, Type};

use super::{Binder, Bound, Term, is_float, is_integer};
use crate::bad_query;
use crate::plan::{check_literal, compared_float, whole_number, without_option};
use crate::sql::Literal;

impl Binder<'_> {
    /// A constant means what it does in an ordinary query when it is compared with `other`, and else what it looks like.
    pub(super) fn settle(&self, bound: Bound, other: Option<&Field>) -> Result<Term, Error> {
        let literal = match bound {
            Bound::Term(term) => return Ok(term),
            Bound::Literal(literal) => literal,
        };
        let own = Field::new("value", own_type(&literal));
        let field = other
            .filter(|it| !(is_integer(&it.ty) && is_float(&own.ty)))
            .unwrap_or(&own);
        let ty = without_option(&field.ty);
        let operation = match self.awaits_argument(&literal, ty) {
            true => Operation::Null,
            false => check_literal(&literal, field).and_then(|()| {
                self.constant(&literal, ty)
                    .ok_or_else(|| bad_query(format!("`{}` cannot hold {literal}", field.name)))
            })?,
        };
        // A number need not be in the range of the column that it meets.
        let ty = match ty {
            _ if is_integer(ty) => Type::I64,
            _ if is_float(ty) => Type::F64,
            _ => ty.clone(),
        };
        Ok(Term::constant(operation, ty))
    }

    /// The result's types must be known before any argument is, so one is whole unless it meets a float.
    pub(super) fn operands(&self, left: Bound, right: Bound) -> Result<[Term; 2], Error> {
        let has_float = [&left, &right]
            .iter()
            .any(|it| matches!(it, Bound::Term(term) if is_float(&term.field.ty)));
        let float = has_float.then(|| Field::new("value", Type::F64));
        Ok([
            self.settle(left, float.as_ref())?,
            self.settle(right, float.as_ref())?,
        ])
    }

    /// Notes the type of a parameter, if its argument has yet to come.
    pub(crate) fn awaits_argument(&self, literal: &Literal, ty: &Type) -> bool {
        let Literal::Parameter(place, None) = *literal else {
            return false;
        };
        self.scope
            .parameters
            .borrow_mut()
            .insert(place, without_option(ty).clone());
        true
    }

    fn constant(&self, literal: &Literal, ty: &Type) -> Option<Operation> {
        let text = match literal {
            Literal::Bool(flag) => return Some(Operation::Bool(*flag)),
            Literal::Caller => return Some(Operation::Identity(self.scope.viewer)),
            Literal::Number(text) | Literal::Text(text) | Literal::Hex(text) => text,
            Literal::Parameter(_, argument) => argument.as_ref()?,
        };
        Some(match ty {
            Type::Bool => Operation::Bool(text.starts_with(['t', 'T', '1'])),
            Type::F32 | Type::F64 => Operation::Float(compared_float(literal, text, ty)?.to_bits()),
            Type::String => Operation::Text(text.clone()),
            Type::Bytes => Operation::Blob(hex::decode(text).ok()?.into()),
            Type::Identity => Operation::Identity(Identity::parse(text)?),
            Type::Enum(variants) => {
                Operation::Variant(variants.iter().position(|it| it.name == *text)? as u8)
            }
            _ => Operation::Integer(whole_number(text)?),
        })
    }
}

fn own_type(literal: &Literal) -> Type {
    match literal {
        Literal::Bool(_) => Type::Bool,
        Literal::Number(text) if whole_number(text).is_none() => Type::F64,
        Literal::Number(_) | Literal::Parameter(..) => Type::I64,
        Literal::Text(_) => Type::String,
        Literal::Hex(_) => Type::Bytes,
        Literal::Caller => Type::Identity,
    }
}
