//! `COUNT`, `SUM`, `MIN` and `MAX`.

use reprise_types::{Data, Error, Field, Type};

use super::sum::Sum;
use crate::bad_query;
use crate::plan::{Column, Datum, RowRef, Scope, check_order, without_option};
use crate::sql::Term;

/// What is worked out for a group of rows. All that name a column leave out its nulls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Total {
    /// A column by itself, which all the rows of a group have in common.
    Plain(Column),
    /// `COUNT(*)`.
    Rows,
    Count(Column),
    Sum(Column),
    Min(Column),
    Max(Column),
}

/// A total so far.
#[derive(Clone, Debug, Default)]
pub(crate) struct Tally<'a> {
    /// A count uses only the number of values in this.
    sum: Sum,
    /// The row whose value stands for the group's.
    chosen: Option<RowRef<'a>>,
}

impl Total {
    pub(super) fn bind(term: &Term, scope: &Scope<'_>) -> Result<Self, Error> {
        Ok(match term {
            Term::Column(name) => Self::Plain(scope.column(name)?),
            Term::Count(None) => Self::Rows,
            Term::Count(Some(name)) => Self::Count(scope.column(name)?),
            Term::Sum(name) => Self::Sum(scope.column(name)?),
            Term::Min(name) => Self::Min(scope.column(name)?),
            Term::Max(name) => Self::Max(scope.column(name)?),
            Term::Shifted(..) | Term::Formula(_) => return Err(crate::plan::cannot_compute()),
        })
    }

    pub(crate) fn as_plain(self) -> Option<Column> {
        match self {
            Self::Plain(column) => Some(column),
            _ => None,
        }
    }

    /// Its usual name, and its type.
    pub(super) fn field(self, scope: &Scope<'_>) -> Result<Field, Error> {
        let extreme = |name, column| {
            let field = scope.field(column);
            check_order(field)?;
            let ty = Box::new(without_option(&field.ty).clone());
            Ok(Field::new(name, Type::Option(ty)))
        };
        match self {
            Self::Plain(column) => Ok(scope.field(column).clone()),
            Self::Rows | Self::Count(_) => Ok(Field::new("count", Type::U64)),
            Self::Sum(column) => Ok(Field::new("sum", sum_type(scope.field(column))?)),
            Self::Min(column) => extreme("min", column),
            Self::Max(column) => extreme("max", column),
        }
    }
}

/// The type of a column's sum, which is null if there is nothing to add.
fn sum_type(Field { name, ty }: &Field) -> Result<Type, Error> {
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

impl<'a> Tally<'a> {
    /// The reverse of [`numbers`](Self::numbers).
    pub(crate) fn of(count: u64, sum: i128) -> Self {
        let mut tally = Self::default();
        (tally.sum.count, tally.sum.integer) = (count, sum);
        tally
    }

    /// Whether a `MIN` or a `MAX` has yet to meet a value.
    pub(super) fn is_empty(&self) -> bool {
        self.chosen.is_none()
    }

    pub(crate) fn add(&mut self, total: Total, rows: &[RowRef<'a>]) {
        match total {
            Total::Plain(column) => self.chosen = Some(rows[column.side]),
            Total::Min(Column { side, place }) | Total::Max(Column { side, place }) => {
                let value = rows[side].datum(place);
                let beats = |best: RowRef<'_>| match total {
                    Total::Min(_) => value < best.datum(place),
                    _ => value > best.datum(place),
                };
                if value != Datum::Null && self.chosen.is_none_or(beats) {
                    self.chosen = Some(rows[side]);
                }
            }
            Total::Rows => self.sum.count += 1,
            Total::Count(Column { side, place }) => {
                self.sum.count += u64::from(rows[side].datum(place) != Datum::Null);
            }
            Total::Sum(Column { side, place }) => {
                let ty = &rows[side].fields[usize::from(place)].ty;
                self.sum
                    .add(ty, rows[side].packed(place))
                    .expect("the row and the column's type were checked");
            }
        }
    }

    /// Its count, and its sum if that is of whole numbers.
    pub(crate) fn numbers(&self) -> (u64, i128) {
        (self.sum.count, self.sum.integer)
    }

    /// Appends the result.
    pub(crate) fn pack(&self, total: Total, field: &Field, row: &mut Vec<u8>) -> Result<(), Error> {
        match (total, self.chosen) {
            (Total::Rows | Total::Count(_), _) => self.sum.count.pack(row),
            (Total::Sum(_), _) => return self.sum.pack(field, row),
            (_, None) => row.push(0),
            (Total::Plain(column), Some(chosen)) => row.extend(chosen.packed(column.place)),
            (Total::Min(column) | Total::Max(column), Some(chosen)) => {
                if chosen.fields[usize::from(column.place)].ty != field.ty {
                    row.push(1);
                }
                row.extend(chosen.packed(column.place));
            }
        }
        Ok(())
    }
}
