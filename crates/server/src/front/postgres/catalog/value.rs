//! The values of a query of the catalog. Text that meets a number, a boolean or an array is read as one, as a
//! constant in quotes is in PostgreSQL.

use std::cmp::Ordering;
use std::rc::Rc;

use reprise_types::{Bytes, Data, Field, Type, write_length};

use super::{Result, refusal};

/// It is empty for a table that an outer join has not matched.
pub(super) type Row = Rc<[Value]>;

/// The type of `NULL`, which takes that of whatever it meets.
pub(super) const UNKNOWN: Type = Type::UNIT;

/// Null sorts last.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Value {
    Bool(bool),
    Integer(i64),
    Text(Rc<str>),
    /// Such as a `regclass`, which is compared by its number and shown by its name.
    Named(i64, Rc<str>),
    Array(Row),
    /// An `int2vector`, which counts from 0 and is shown with spaces.
    Vector(Row),
    Null,
}

impl From<bool> for Value {
    fn from(flag: bool) -> Self {
        Self::Bool(flag)
    }
}

impl From<i64> for Value {
    fn from(integer: i64) -> Self {
        Self::Integer(integer)
    }
}

impl From<&str> for Value {
    fn from(text: &str) -> Self {
        Self::Text(text.into())
    }
}

impl From<String> for Value {
    fn from(text: String) -> Self {
        Self::Text(text.into())
    }
}

impl<T: Into<Self>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Null, T::into)
    }
}

impl Value {
    pub(super) fn text(&self) -> Rc<str> {
        match self {
            Self::Bool(flag) => flag.to_string().into(),
            Self::Integer(integer) => integer.to_string().into(),
            Self::Text(text) | Self::Named(_, text) => text.clone(),
            Self::Array(items) => format!("{{{}}}", join(items, ",")).into(),
            Self::Vector(items) => join(items, " ").into(),
            Self::Null => Rc::default(),
        }
    }

    pub(super) fn integer(&self) -> Result<i64> {
        match *self {
            Self::Integer(integer) | Self::Named(integer, _) => Ok(integer),
            _ => self
                .text()
                .parse()
                .map_err(|_| self.is_not("a whole number")),
        }
    }

    /// `None` for null.
    pub(super) fn truth(&self) -> Result<Option<bool>> {
        match self {
            Self::Bool(flag) => Ok(Some(*flag)),
            Self::Text(text) if matches!(&**text, "t" | "true" | "f" | "false") => {
                Ok(Some(text.starts_with('t')))
            }
            Self::Null => Ok(None),
            _ => Err(self.is_not("a boolean")),
        }
    }

    pub(super) fn items(&self) -> Result<Row> {
        match self {
            Self::Array(items) | Self::Vector(items) => Ok(items.clone()),
            Self::Null => Ok(Row::default()),
            Self::Text(text)
                if text.starts_with('{') && text.ends_with('}') && !text.contains('"') =>
            {
                Ok(text[1..text.len() - 1]
                    .split_terminator(',')
                    .map(|it| it.trim().into())
                    .collect())
            }
            _ => Err(self.is_not("an array")),
        }
    }

    /// The subscript of its first item.
    pub(super) fn origin(&self) -> i64 {
        (!matches!(self, Self::Vector(_))).into()
    }

    /// `None` if either is null.
    pub(super) fn compare(&self, other: &Self) -> Result<Option<Ordering>> {
        let either = |is: fn(&Self) -> bool| is(self) || is(other);
        Ok(Some(if either(|it| *it == Self::Null) {
            return Ok(None);
        } else if either(|it| matches!(it, Self::Integer(_) | Self::Named(..))) {
            self.integer()?.cmp(&other.integer()?)
        } else if either(|it| matches!(it, Self::Bool(_))) {
            self.truth()?.cmp(&other.truth()?)
        } else {
            self.text().cmp(&other.text())
        }))
    }

    /// The steps that making or keeping it costs.
    pub(super) fn weight(&self) -> usize {
        3 + match self {
            Self::Text(text) | Self::Named(_, text) => text.len() / 8,
            Self::Array(items) | Self::Vector(items) => items.iter().map(Self::weight).sum(),
            _ => 0,
        }
    }

    fn is_not(&self, what: &str) -> reprise_types::Error {
        refusal(format!("`{:.64}` is not {what}", self.text()))
    }

    fn pack(&self, ty: &Type, out: &mut Vec<u8>) -> Result<()> {
        match ty {
            Type::Option(_) if *self == Self::Null => out.push(0),
            Type::Option(inner) => {
                out.push(1);
                self.pack(inner, out)?;
            }
            Type::List(item) => {
                write_length(out, self.items()?.len() as u64);
                self.items()?.iter().try_for_each(|it| it.pack(item, out))?;
            }
            Type::Bool => (self.truth()? == Some(true)).pack(out),
            Type::I64 => self.integer()?.pack(out),
            _ => self.text().to_string().pack(out),
        }
        Ok(())
    }
}

/// It leaves out nulls.
pub(super) fn join(items: &[Value], separator: &str) -> String {
    Vec::from_iter(
        items
            .iter()
            .filter(|it| **it != Value::Null)
            .map(Value::text),
    )
    .join(separator)
}

pub(super) fn list_of(item: Type) -> Type {
    Type::List(Box::new(item))
}

/// A vector's items are numbers.
pub(super) fn item_of(array: &Type) -> Type {
    match array {
        Type::List(item) => Type::clone(item),
        _ => Type::I64,
    }
}

/// The type of a column that has values of these types.
pub(super) fn common<'a>(types: impl IntoIterator<Item = &'a Type>) -> Type {
    types
        .into_iter()
        .find(|it| **it != UNKNOWN)
        .cloned()
        .unwrap_or(UNKNOWN)
}

pub(super) fn shown_as(ty: &Type) -> Type {
    let scalar = |ty: &Type| {
        if matches!(ty, Type::Bool | Type::I64) {
            ty.clone()
        } else {
            Type::String
        }
    };
    match ty {
        Type::List(item) => list_of(Type::Option(Box::new(scalar(item)))),
        Type::Struct(_) if *ty != UNKNOWN => ty.clone(),
        _ => scalar(ty),
    }
}

pub(super) fn pack_row(row: &[Value], columns: &[Field]) -> Result<Bytes> {
    let mut packed = Vec::new();
    row.iter()
        .zip(columns)
        .try_for_each(|(value, column)| value.pack(&column.ty, &mut packed))?;
    Ok(packed.into())
}
