//! What a constant means in a formula.

use reprise_types::write::Operation;
use reprise_types::{Error, Field, Identity, Type};

use super::{Binder, Bound, Term, is_float, is_integer};
use crate::bad_query;
use crate::plan::{check_literal, compared_float, whole_number, without_option};
use crate::sql::{Literal, SqlType};

impl Binder<'_> {
    /// A constant means what it does in an ordinary query when it is compared with `other`, and else what it looks like.
    pub(super) fn settle(&self, bound: Bound, other: Option<&Field>) -> Result<Term, Error> {
        let literal = match bound {
            Bound::Term(term)
            | Bound::Decimal(term, _)
            | Bound::Narrow(term, _)
            | Bound::Unsure(term, _) => {
                return Ok(term);
            }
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

    /// The result's types must be known before any argument is, so one that has no type is whole unless it meets a fraction
    /// or goes towards a float. It is then at least as wide as floats come, since the result may be far smaller than it is.
    pub(super) fn operands(&self, left: Bound, right: Bound) -> Result<[Term; 2], Error> {
        let bare = self.for_float.unwrap_or(SqlType::Int8);
        let [for_left, for_right] = [&right, &left].map(|it| fraction_beside(it).unwrap_or(bare));
        Ok([
            self.operand(left, for_left)?,
            self.operand(right, for_right)?,
        ])
    }

    /// Text is read as a number of this type.
    fn operand(&self, bound: Bound, ty: SqlType) -> Result<Term, Error> {
        match &bound {
            Bound::Literal(literal) if literal.is_text() => {
                let term = self.settle(Bound::Literal(literal.clone().cast_to(ty)?), None);
                self.scope.expect(literal, ty);
                term
            }
            _ => self.settle(bound, None),
        }
    }

    /// Those of `COALESCE`. A number among them is shown and not compared, so it keeps its own digits.
    pub(super) fn alternatives(&self, left: Bound, right: Bound) -> Result<[Term; 2], Error> {
        // As in arithmetic, an argument for a float may have a fraction.
        let may_be_fraction = |it: &Bound, other: &Bound| {
            self.for_float.is_some() && it.is_untyped() && (other.is_untyped() || is_number(other))
        };
        if !(left.is_fractional()
            || right.is_fractional()
            || may_be_fraction(&left, &right)
            || may_be_fraction(&right, &left))
        {
            return self.alike(left, right);
        }
        let [left, right] = self.operands(left, right)?.map(Bound::Term);
        self.alike(left, right)
    }

    /// `COALESCE` of an `f32` and a constant that stands for one, which must compare as the `f32` alone does.
    pub(super) fn narrow_alternatives(&self, left: &Bound, right: &Bound) -> Option<Term> {
        let (Bound::Term(term), Bound::Literal(literal)) = (left, right) else {
            return None;
        };
        let ty = Some(without_option(&term.field.ty)).filter(|it| **it == Type::F32)?;
        let float = compared_float(literal, literal.text()?, ty)
            .filter(|&it| f64::from(it as f32) == it)?;
        let default = Term::constant(Operation::Float(float.to_bits()), Type::F32);
        Some(
            term.clone()
                .then(Some(default), Operation::Coalesce, Type::F32),
        )
    }

    /// Whether its argument has yet to come. If so, the type that it meets is noted.
    pub(crate) fn awaits_argument(&self, literal: &Literal, ty: &Type) -> bool {
        self.scope.expect(literal, SqlType::of(ty));
        literal.is_awaited()
    }

    fn constant(&self, literal: &Literal, ty: &Type) -> Option<Operation> {
        let text = match literal {
            Literal::Bool(flag) => return Some(Operation::Bool(*flag)),
            Literal::Caller => return Some(Operation::Identity(self.scope.viewer)),
            _ => literal.text()?,
        };
        Some(match ty {
            Type::Bool => Operation::Bool(literal.flag()?),
            Type::F32 | Type::F64 => Operation::Float(compared_float(literal, text, ty)?.to_bits()),
            Type::String => Operation::Text(text.to_owned()),
            Type::Bytes => Operation::Blob(hex::decode(literal.hex_digits()?).ok()?.into()),
            Type::Identity => Operation::Identity(Identity::parse(literal.hex_digits()?)?),
            Type::Enum(variants) => {
                Operation::Variant(variants.iter().position(|it| it.name == *text)? as u8)
            }
            _ => Operation::Integer(whole_number(text)?),
        })
    }
}

fn is_number(bound: &Bound) -> bool {
    match bound {
        Bound::Term(term) => {
            let ty = without_option(&term.field.ty);
            is_integer(ty) && !matches!(ty, Type::Timestamp | Type::Duration)
        }
        Bound::Literal(it) => it.is_number() && !it.sql_type().is_some_and(SqlType::is_time),
        _ => false,
    }
}

/// The type that a parameter needs beside this, if that is not an integer.
fn fraction_beside(other: &Bound) -> Option<SqlType> {
    (!other.may_be_whole()).then(|| match other {
        Bound::Literal(it) if !it.sql_type().is_some_and(SqlType::is_float) => SqlType::Numeric,
        _ => SqlType::Float8,
    })
}

pub(super) fn own_type(literal: &Literal) -> Type {
    use SqlType::{Bool, Bytea, Float4, Float8, Numeric, Text};

    match (literal, literal.sql_type()) {
        (Literal::Bool(_), _) | (_, Some(Bool)) => Type::Bool,
        (Literal::Text(_), _) | (_, Some(Text)) => Type::String,
        (Literal::Hex(_), _) | (_, Some(Bytea)) => Type::Bytes,
        (Literal::Caller, _) => Type::Identity,
        (Literal::Number(text), _) if text.parse::<i128>().is_err() => Type::F64,
        (_, Some(Float4 | Float8 | Numeric)) => Type::F64,
        (Literal::Number(_) | Literal::Given(_), _) => Type::I64,
    }
}
