//! The arguments of a statement, and the types that a client or a cast gives them.

use std::ops::Range;

use reprise_types::Type;
use serde::{Deserialize, Serialize};

use crate::plan::{integer_range, without_option};

/// A type of SQL's. Those of numbers come first, from the narrowest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum SqlType {
    Int2,
    Int4,
    Int8,
    Float4,
    Float8,
    Numeric,
    Bool,
    Text,
    Bytea,
    Date,
    Timestamp,
    Timestamptz,
}

/// What `$1` or another parameter stands for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Argument {
    /// The type that the client declared. With none, it is read as the type of whatever it meets.
    pub ty: Option<SqlType>,
    /// The value, as PostgreSQL writes one of its type. It is never read as SQL, whatever it holds.
    pub text: String,
    /// The type that its driver was told, and has converted it to. It is `None` if the driver needed no telling.
    #[serde(skip)]
    pub described: Option<SqlType>,
}

/// One run of some statements, among several that are to be one transaction.
#[derive(Clone, Debug, Serialize)]
pub struct Execution {
    /// Where its statements are in the transaction's text.
    pub span: Range<usize>,
    /// From `$1`.
    pub arguments: Vec<Argument>,
}

/// What is known of `$1`, `$2` and so on.
#[derive(Clone, Copy)]
pub(crate) enum Arguments<'a> {
    Given(&'a [Argument]),
    /// Only any types that the client has declared.
    Awaited(&'a [Option<SqlType>]),
}

impl SqlType {
    /// The type in which a client sends a value of a column.
    pub(crate) fn of(column: &Type) -> Self {
        match without_option(column) {
            Type::Bool => Self::Bool,
            Type::U8 | Type::I8 | Type::I16 => Self::Int2,
            Type::U16 | Type::I32 => Self::Int4,
            Type::U32 | Type::U64 | Type::I64 | Type::Timestamp | Type::Duration => Self::Int8,
            Type::F32 => Self::Float4,
            Type::F64 => Self::Float8,
            Type::Bytes => Self::Bytea,
            _ => Self::Text,
        }
    }

    pub(crate) fn is_integer(self) -> bool {
        self <= Self::Int8
    }

    pub(crate) fn is_float(self) -> bool {
        matches!(self, Self::Float4 | Self::Float8)
    }

    pub(crate) fn is_number(self) -> bool {
        self <= Self::Numeric
    }

    pub(crate) fn is_time(self) -> bool {
        matches!(self, Self::Date | Self::Timestamp | Self::Timestamptz)
    }

    /// For a parameter that meets both types. A driver may round an argument to the type that it is told.
    pub(crate) fn shared_with(self, later: Self) -> Self {
        match self.is_number() && later.is_number() {
            true if self.is_integer() == later.is_integer() => self.max(later),
            true => Self::Numeric,
            false => self,
        }
    }

    /// Whether a value of this type means anything in a column. Many drivers send every value as text, so that is
    /// read as the column's type.
    pub(crate) fn suits(self, column: &Type) -> bool {
        let column = without_option(column);
        match self {
            Self::Text => true,
            Self::Bool => *column == Type::Bool,
            Self::Bytea => matches!(column, Type::Bytes | Type::Identity),
            Self::Date | Self::Timestamp | Self::Timestamptz => {
                matches!(column, Type::Timestamp | Type::I64 | Type::U64)
            }
            Self::Int2 | Self::Int4 | Self::Int8 | Self::Float4 | Self::Float8 | Self::Numeric => {
                integer_range(column).is_some() || matches!(column, Type::F32 | Type::F64)
            }
        }
    }

    pub(crate) fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}
