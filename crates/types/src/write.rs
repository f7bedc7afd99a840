//! An administrator's `INSERT`, `UPDATE` and `DELETE`, as the log holds them.
//!
//! A gateway parses and plans the SQL, and logs this. So a replay does not depend on the parser or the planner,
//! which may change. What is in this file is the log's format, and a change to its meaning needs a new revision.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::ops::Bound;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::pattern::Pattern;
use crate::{
    Features, Field, Identity, IndexId, Malformed, Revision, Signature, Timestamp, Type, Value, row,
};

const UNSOUND: Malformed = Malformed("an expression is not sound");
const OUT_OF_RANGE: Malformed = Malformed("a number is out of range");

/// Statements that run in order, as one transaction. Its result lists how many rows each one matched.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    /// As its author typed it. Only a history reads this.
    pub sql: String,
    /// What that came to.
    pub statements: Vec<Statement>,
}

/// One change to one table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    /// The table's name.
    pub table: String,
    /// What it was planned for, in case a publish comes before its turn.
    pub signature: Signature,
    /// These run first, in order. An expression names one by its place, so each can use those before it.
    pub subqueries: Vec<Subquery>,
    /// What it does.
    pub effect: Effect,
}

/// Values that a statement reads from some table, as that is just before the statement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subquery {
    /// The table's name.
    pub table: String,
    /// What it was planned for.
    pub signature: Signature,
    /// Which rows.
    pub search: Search,
    /// What each gives.
    pub value: Vec<Operation>,
    /// What they are sorted by, each with whether it is descending.
    pub order: Vec<(Vec<Operation>, bool)>,
    /// How many of the first are taken.
    pub limit: u64,
}

/// What a [`Statement`] does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Effect {
    /// Adds these packed rows.
    Insert(Vec<Bytes>),
    /// Sets columns, which are given by their places, from the row as it was.
    Update(Search, Vec<(u16, Vec<Operation>)>),
    /// Removes rows.
    Delete(Search),
}

/// The rows that a statement changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Search {
    /// Where to look.
    pub index: IndexId,
    /// The prefixes of keys between which to look. No two ranges overlap.
    pub ranges: Vec<[Bound<Bytes>; 2]>,
    /// If there is one, each value of this subquery is a prefix to look at, in place of the ranges.
    pub keys_from: Option<u16>,
    /// What must be true of a row.
    pub condition: Vec<Operation>,
}

/// A step of an expression. Operands come before their operator, so that nothing recurses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Operation {
    Column(u16),
    Null,
    Bool(bool),
    /// Times and durations are integers too, of microseconds.
    Integer(i128),
    /// The bits of an `f64`.
    Float(u64),
    /// A variant to compare with, whatever its payload.
    Variant(u8),
    /// A packed value of the column that has this place.
    Packed(u16, Bytes),
    Arithmetic(Arithmetic),
    /// Whether it holds if the first operand is less than, equal to and greater than the second.
    Compare([bool; 3]),
    And,
    Or,
    Not,
    IsNull,
    Text(String),
    Blob(Bytes),
    Identity(Identity),
    /// The field of a struct that has this place.
    Field(u16),
    /// Whether a text matches this [`Pattern`].
    Like(String),
    /// The first operand, or the second if that is null.
    Coalesce,
    /// Whether a value is among those of the subquery that has this place.
    Among(u16),
    /// The first value of such a subquery.
    First(u16),
}

/// What a subquery has found.
pub struct Found {
    first: Value,
    /// In order, each once, without nulls.
    values: Vec<Value>,
    has_null: bool,
}

impl Found {
    /// Takes values of one type, in the order of their rows.
    pub fn new(mut values: Vec<Value>) -> Self {
        let (first, has_null) = (
            values.first().cloned().unwrap_or(NULL),
            values.contains(&NULL),
        );
        values.retain(|it| *it != NULL);
        values.sort_by(order);
        values.dedup();
        Self {
            first,
            values,
            has_null,
        }
    }

    /// Those that a column of this type can hold, as its index has them.
    pub fn keys(&self, ty: &Type) -> BTreeSet<Vec<u8>> {
        let key = |value| {
            let (mut packed, mut key) = (Vec::new(), Vec::new());
            pack(value, ty, &mut packed).ok()?;
            row::write_key_part(&mut key, ty, &packed);
            Some(key)
        };
        self.values.iter().filter_map(key).collect()
    }

    fn contains(&self, value: &Value) -> Value {
        match self.values.binary_search_by(|it| order(it, value)) {
            Ok(_) => Value::Bool(true),
            Err(_) if self.has_null || (*value == NULL && !self.values.is_empty()) => NULL,
            Err(_) => Value::Bool(false),
        }
    }
}

/// A total order, which for values of one type that a query can sort by is that of the query.
pub fn order(left: &Value, right: &Value) -> Ordering {
    let is_compound = |it: &Value| matches!(it, Value::List(_) | Value::Struct(_));
    match (left, right) {
        (Value::Option(_), _) | (_, Value::Option(_)) => (*right == NULL).cmp(&(*left == NULL)),
        _ if is_compound(left) && is_compound(right) => Ordering::Equal,
        _ => compare(left, right).unwrap_or(Ordering::Equal),
    }
}

/// An operator on numbers. Dividing integers rounds towards zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Arithmetic {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
}

const NULL: Value = Value::Option(None);

/// An expression that is ready to be evaluated on many rows.
pub struct Expression<'a> {
    columns: &'a [Field],
    steps: Vec<Step<'a>>,
    computes_with_nan: bool,
}

enum Step<'a> {
    Constant(Cow<'a, Value>),
    Like(Pattern),
    Among(&'a Found),
    Other(&'a Operation),
}

impl<'a> Expression<'a> {
    /// Unpacks the constants.
    pub fn new(operations: &'a [Operation], columns: &'a [Field]) -> Result<Self, Malformed> {
        Self::given(operations, columns, &[])
    }

    /// The same, with what its subqueries have found.
    pub fn given(
        operations: &'a [Operation],
        columns: &'a [Field],
        subqueries: &'a [Found],
    ) -> Result<Self, Malformed> {
        let column = |place: u16| columns.get(usize::from(place)).ok_or(UNSOUND);
        let found = |place: u16| subqueries.get(usize::from(place)).ok_or(UNSOUND);
        let prepare = |operation: &'a Operation| {
            Ok(Step::Constant(Cow::Owned(match *operation {
                Operation::Null => NULL,
                Operation::Bool(flag) => Value::Bool(flag),
                Operation::Integer(integer) => Value::Integer(integer),
                Operation::Float(bits) => Value::Float(f64::from_bits(bits)),
                Operation::Variant(tag) => Value::Enum(tag, Box::new(Value::Struct(Vec::new()))),
                Operation::Text(ref text) => Value::String(text.clone()),
                Operation::Blob(ref bytes) => Value::Bytes(bytes.to_vec()),
                Operation::Identity(identity) => Value::Identity(identity),
                Operation::Packed(place, ref packed) => operand(&column(place)?.ty, packed)?,
                Operation::First(place) => {
                    return Ok(Step::Constant(Cow::Borrowed(&found(place)?.first)));
                }
                Operation::Among(place) => return found(place).map(Step::Among),
                Operation::Like(ref text) => return Pattern::parse(text).map(Step::Like),
                Operation::Column(place) => return column(place).map(|_| Step::Other(operation)),
                _ => return Ok(Step::Other(operation)),
            })))
        };
        let steps = operations.iter().map(prepare).collect::<Result<_, _>>()?;
        Ok(Self {
            columns,
            steps,
            computes_with_nan: true,
        })
    }

    /// The same, as a world at this revision evaluates it.
    pub fn at(self, revision: Revision) -> Self {
        Self {
            computes_with_nan: Features::at(revision).writes_compute_with_nan,
            ..self
        }
    }

    /// Whether it is true of a checked row, and neither false nor null.
    pub fn holds(&self, row: &[u8]) -> Result<bool, Malformed> {
        Ok(*self.evaluate(row)? == Value::Bool(true))
    }

    /// Appends its value for a checked row, packed as `ty`.
    pub fn pack(&self, row: &[u8], ty: &Type, out: &mut Vec<u8>) -> Result<(), Malformed> {
        pack(&*self.evaluate(row)?, ty, out)
    }

    /// Its value for a checked row, as an [`operand`].
    pub fn evaluate(&self, row: &[u8]) -> Result<Cow<'_, Value>, Malformed> {
        let mut stack = Vec::with_capacity(4);
        for step in &self.steps {
            let value = self.take_step(step, row, || stack.pop().unwrap_or(Err(UNSOUND)));
            stack.push(value);
        }
        stack.pop().unwrap_or(Err(UNSOUND))
    }

    /// An operand's error counts only if its value is needed, so `n <> 0 AND 1 / n > 0` never fails.
    #[inline]
    fn take_step<'s>(
        &self,
        step: &'s Step<'_>,
        row: &[u8],
        mut pop: impl FnMut() -> Result<Cow<'s, Value>, Malformed>,
    ) -> Result<Cow<'s, Value>, Malformed> {
        Ok(Cow::Owned(match step {
            Step::Constant(constant) => return Ok(Cow::Borrowed(constant)),
            Step::Among(found) => found.contains(&*pop()?),
            Step::Like(pattern) => match &*pop()? {
                Value::String(text) => Value::Bool(pattern.matches(text.as_bytes())),
                _ => NULL,
            },
            Step::Other(Operation::Column(place)) => operand(
                &self.columns[usize::from(*place)].ty,
                row::column(self.columns, row, *place),
            )?,
            Step::Other(Operation::Field(place)) => match pop()?.into_owned() {
                Value::Struct(fields) => {
                    plain(fields.into_iter().nth((*place).into()).ok_or(UNSOUND)?)
                }
                _ => NULL,
            },
            Step::Other(Operation::IsNull) => Value::Bool(*pop()? == NULL),
            Step::Other(Operation::Not) => match *pop()? {
                Value::Bool(flag) => Value::Bool(!flag),
                _ => NULL,
            },
            Step::Other(operation) => {
                let (right, left) = (pop(), pop());
                let has = |flag| {
                    [&left, &right]
                        .iter()
                        .any(|it| it.as_deref() == Ok(&Value::Bool(flag)))
                };
                match operation {
                    Operation::And if has(false) => Value::Bool(false),
                    Operation::Or if has(true) => Value::Bool(true),
                    Operation::Coalesce if left.as_deref() == Ok(&NULL) => return right,
                    Operation::Coalesce => return left,
                    _ => match combine(operation, &*left?, &*right?)? {
                        Value::Float(it) if !it.is_finite() && !self.computes_with_nan => {
                            return Err(OUT_OF_RANGE);
                        }
                        value => value,
                    },
                }
            }
        }))
    }
}

/// A value without the option around it, and with a time as its number.
pub fn operand(ty: &Type, packed: &[u8]) -> Result<Value, Malformed> {
    match (ty, packed) {
        (Type::Option(inner), [1, rest @ ..]) => operand(inner, rest),
        _ => Value::from_packed(ty, packed).map(plain),
    }
}

fn plain(value: Value) -> Value {
    match value {
        Value::Option(Some(inner)) => plain(*inner),
        Value::Timestamp(time) => Value::Integer(time.0.into()),
        Value::Duration(span) => Value::Integer(span.as_micros() as i128),
        other => other,
    }
}

/// The reverse of [`operand`].
pub fn pack(value: &Value, ty: &Type, out: &mut Vec<u8>) -> Result<(), Malformed> {
    match (value, ty) {
        (Value::Option(None), Type::Option(_)) => value.pack(ty, out),
        (Value::Option(None), _) => Err(Malformed("it cannot be null")),
        (_, Type::Option(inner)) => {
            out.push(1);
            pack(value, inner, out)
        }
        (&Value::Integer(micros), Type::Timestamp) => {
            Value::Timestamp(Timestamp(micros.try_into().map_err(|_| OUT_OF_RANGE)?)).pack(ty, out)
        }
        (&Value::Integer(micros), Type::Duration) => Value::Duration(Duration::from_micros(
            micros.try_into().map_err(|_| OUT_OF_RANGE)?,
        ))
        .pack(ty, out),
        (&Value::Integer(integer), Type::F32 | Type::F64) => {
            Value::Float(integer as f64).pack(ty, out)
        }
        // Processors differ in the bits of a converted NaN, and every copy must get the same.
        (Value::Float(float), Type::F32) if float.is_nan() => {
            Value::Integer(0x7fc0 << 16).pack(&Type::U32, out)
        }
        (Value::Float(float), Type::F64) if float.is_nan() => {
            Value::Integer(0x7ff8 << 48).pack(&Type::U64, out)
        }
        (&Value::Float(float), Type::F32) if float.is_finite() && !(float as f32).is_finite() => {
            Err(OUT_OF_RANGE)
        }
        _ => value.pack(ty, out),
    }
}

fn combine(operation: &Operation, left: &Value, right: &Value) -> Result<Value, Malformed> {
    Ok(match *operation {
        _ if *left == NULL || *right == NULL => NULL,
        Operation::And => Value::Bool(true),
        Operation::Or => Value::Bool(false),
        Operation::Compare([less, equal, greater]) => {
            Value::Bool(match compare(left, right).ok_or(UNSOUND)? {
                Ordering::Less => less,
                Ordering::Equal => equal,
                Ordering::Greater => greater,
            })
        }
        Operation::Arithmetic(operator) => operator.apply(left, right)?,
        _ => return Err(UNSOUND),
    })
}

/// As in a query, NaN equals itself and is above every other number.
fn compare(left: &Value, right: &Value) -> Option<Ordering> {
    match (left, right) {
        (Value::Enum(left, _), Value::Enum(right, _)) => Some(left.cmp(right)),
        (Value::Float(left), Value::Float(right)) => left
            .partial_cmp(right)
            .or(Some(left.is_nan().cmp(&right.is_nan()))),
        _ => left.partial_cmp(right),
    }
}

impl Arithmetic {
    fn apply(self, left: &Value, right: &Value) -> Result<Value, Malformed> {
        let float = |value: &Value| match *value {
            Value::Integer(integer) => Ok(integer as f64),
            Value::Float(float) => Ok(float),
            _ => Err(UNSOUND),
        };
        if matches!(self, Self::Divide | Self::Remainder) && float(right)? == 0.0 {
            return Err(Malformed("it divides by zero"));
        }
        if let (&Value::Integer(left), &Value::Integer(right)) = (left, right) {
            let result = match self {
                Self::Add => left.checked_add(right),
                Self::Subtract => left.checked_sub(right),
                Self::Multiply => left.checked_mul(right),
                Self::Divide => left.checked_div(right),
                Self::Remainder => left.checked_rem(right),
            };
            return result.map(Value::Integer).ok_or(OUT_OF_RANGE);
        }
        let (left, right) = (float(left)?, float(right)?);
        let result = match self {
            Self::Add => left + right,
            Self::Subtract => left - right,
            Self::Multiply => left * right,
            Self::Divide => left / right,
            Self::Remainder => left % right,
        };
        match left.is_finite() && right.is_finite() && !result.is_finite() {
            true => Err(OUT_OF_RANGE),
            false => Ok(Value::Float(result)),
        }
    }
}
