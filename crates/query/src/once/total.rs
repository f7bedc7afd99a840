//! `COUNT` and `SUM`.

use reprise_types::{Error, Field, Type, Value};

use crate::bad_query;
use crate::plan::{Column, Datum, RowRef, without_option};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Total {
    /// `COUNT(*)`.
    Rows,
    /// Leaves out nulls, as `Sum` does.
    Count(Column),
    Sum(Column),
}

/// A total so far.
#[derive(Clone, Debug, Default)]
pub(super) struct Tally {
    count: u64,
    /// Wide enough for 2^63 values of any column, so only the final sum can be out of range.
    integer: i128,
    float: f64,
    saw_non_finite: bool,
}

/// The type of a column's sum, which is null if there is nothing to add.
pub(super) fn sum_type(Field { name, ty }: &Field) -> Result<Type, Error> {
    let widest = match without_option(ty) {
        Type::U8 | Type::U16 | Type::U32 | Type::U64 => Type::U64,
        Type::I8 | Type::I16 | Type::I32 | Type::I64 => Type::I64,
        Type::F32 | Type::F64 => Type::F64,
        _ => {
            return Err(bad_query(format!(
                "SUM needs a number, but `{name}` is of type {ty}"
            )));
        }
    };
    Ok(Type::Option(Box::new(widest)))
}

impl Tally {
    pub(super) fn of_rows(count: u64) -> Self {
        Self {
            count,
            ..Self::default()
        }
    }

    pub(super) fn add(&mut self, total: Total, rows: &[RowRef<'_>]) {
        match total {
            Total::Rows => self.count += 1,
            Total::Count(Column { side, place }) => {
                self.count += u64::from(rows[side].datum(place) != Datum::Null);
            }
            Total::Sum(Column { side, place }) => {
                let ty = &rows[side].fields[usize::from(place)].ty;
                let value = Value::from_packed(ty, rows[side].packed(place));
                self.add_value(&value.expect("the row was checked"));
            }
        }
    }

    fn add_value(&mut self, value: &Value) {
        match value {
            Value::Option(value) => return value.iter().for_each(|value| self.add_value(value)),
            Value::Integer(integer) => self.integer += integer,
            Value::Float(float) => {
                self.float += float;
                self.saw_non_finite |= !float.is_finite();
            }
            _ => unreachable!("only numbers are summed"),
        }
        self.count += 1;
    }

    /// Appends the result. Sums are the totals whose type is optional.
    pub(super) fn pack(&self, Field { name, ty }: &Field, row: &mut Vec<u8>) -> Result<(), Error> {
        let overflow = || {
            let ty = without_option(ty);
            bad_query(format!(
                "`{name:.64}` does not fit in {ty}; add up fewer rows at a time"
            ))
        };
        if !self.float.is_finite() && !self.saw_non_finite {
            return Err(overflow());
        }

        let sum = |sum| Value::Option((self.count > 0).then(|| Box::new(sum)));
        let value = match ty {
            Type::Option(inner) if **inner == Type::F64 => sum(Value::Float(self.float)),
            Type::Option(_) => sum(Value::Integer(self.integer)),
            _ => Value::Integer(self.count.into()),
        };
        value.pack(ty, row).map_err(|_| overflow())
    }
}
