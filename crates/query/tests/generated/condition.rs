//! Random conditions, each with its SQL and its meaning in three-valued logic.

use std::cell::Cell;
use std::cmp::Ordering;
use std::rc::Rc;

use rand::Rng;
use rand::seq::IndexedRandom;
use reprise_types::{Identity, Table, Type, Value};

use crate::Dice;
use crate::subquery::{Reading, Subquery};
use crate::world::{Row, value};

/// Which table, and which of its columns.
pub(crate) type Column = (usize, usize);

#[derive(Clone, Debug)]
pub(crate) enum Condition {
    And(Vec<Condition>),
    Or(Vec<Condition>),
    Not(Box<Condition>),
    Compare(Operand, &'static str, Operand),
    In(Operand, Vec<Operand>),
    Between(Operand, Operand, Operand),
    InSubquery(Operand, Box<Subquery>),
    Like(Operand, String),
    IsNull(Operand),
}

#[derive(Clone, Debug)]
pub(crate) enum Operand {
    Column(Column),
    Constant(Value),
    Caller,
    Subquery(Box<Subquery>),
    /// Only a subquery gives one.
    Null,
}

/// What a condition may test.
#[derive(Clone, Default)]
pub(crate) struct Terms {
    /// With their types inside any option.
    pub(crate) columns: Vec<(Column, Type)>,
    /// What its subqueries may read.
    pub(crate) tables: Rc<[Table]>,
    /// How many more subqueries the whole text may have.
    pub(crate) subqueries: Rc<Cell<usize>>,
}

impl Terms {
    /// For a new text, with no columns yet. About half may have subqueries.
    pub(crate) fn new(dice: &mut Dice, tables: &[Table]) -> Self {
        Self {
            columns: Vec::new(),
            tables: tables.into(),
            subqueries: Rc::new(Cell::new(*[0, 0, 1, 4].choose(dice).unwrap())),
        }
    }

    /// For another part of the same text.
    pub(crate) fn beside(&self, side: usize, table: &Table) -> Self {
        let columns = table.columns.iter().enumerate();
        Self {
            columns: columns
                .map(|(place, field)| ((side, place), plain(&field.ty).clone()))
                .collect(),
            ..self.clone()
        }
    }

    pub(crate) fn condition(&self, dice: &mut Dice, depth: u32) -> Condition {
        let parts = |dice: &mut Dice| {
            (0..dice.random_range(2..5))
                .map(|_| self.condition(dice, depth - 1))
                .collect()
        };
        match dice.random_range(0..8) {
            0..2 if depth > 0 => Condition::And(parts(dice)),
            2..5 if depth > 0 => Condition::Or(parts(dice)),
            5 => Condition::Not(Box::new(self.condition(dice, depth))),
            _ => self.test(dice),
        }
    }

    fn test(&self, dice: &mut Dice) -> Condition {
        let (column, ty) = self.columns.choose(dice).unwrap();
        let subject = Operand::Column(*column);
        let operator = *["=", "=", "=", "<>", "<", "<=", ">", ">="]
            .choose(dice)
            .unwrap();
        let is_single = dice.random_bool(0.3);
        if !matches!(ty, Type::List(_))
            && dice.random_bool(0.6)
            && let Some(subquery) = Subquery::generate(dice, self, ty, is_single)
        {
            let is_caller = *ty == Type::Identity && dice.random_bool(0.3);
            let subject = if is_caller { Operand::Caller } else { subject };
            return match is_single {
                true => Condition::Compare(subject, operator, Operand::Subquery(subquery.into())),
                false => Condition::InSubquery(subject, subquery.into()),
            };
        }
        match dice.random_range(0..12) {
            _ if matches!(ty, Type::List(_)) => Condition::IsNull(subject),
            7..10 if *ty == Type::String => {
                let pieces = [
                    "%", "%", "_", "a", "long", " prefix ", "1", "é", "it's", "\\%",
                ];
                let length = dice.random_range(0..4);
                let pieces = (0..length).map(|_| *pieces.choose(dice).unwrap());
                Condition::Like(subject, pieces.collect())
            }
            0 => Condition::IsNull(subject),
            1 => {
                let alike: Vec<_> = self
                    .columns
                    .iter()
                    .filter(|(_, other)| other == ty)
                    .collect();
                Condition::Compare(
                    subject,
                    operator,
                    Operand::Column(alike.choose(dice).unwrap().0),
                )
            }
            2 => Condition::Between(subject, constant(dice, ty), constant(dice, ty)),
            3 => Condition::Compare(constant(dice, ty), operator, subject),
            4..7 => Condition::In(
                subject,
                (0..dice.random_range(1..5))
                    .map(|_| constant(dice, ty))
                    .collect(),
            ),
            _ => Condition::Compare(subject, operator, constant(dice, ty)),
        }
    }
}

fn constant(dice: &mut Dice, ty: &Type) -> Operand {
    match (value(dice, ty), dice.random_range(0..6)) {
        (Value::Identity(_), 0..4) => Operand::Caller,
        // This reaches just outside the type at either end.
        (Value::Integer(integer), 0) => Operand::Constant(Value::Integer(integer - 1)),
        (Value::Integer(integer), 1) => Operand::Constant(Value::Integer(integer + 1)),
        (value, _) => Operand::Constant(value),
    }
}

impl Condition {
    pub(crate) fn sql(&self, names: &[&str]) -> String {
        let chain = |parts: &[Self], operator| {
            let parts: Vec<_> = parts.iter().map(|part| part.sql(names)).collect();
            format!("({})", parts.join(operator))
        };
        match self {
            Self::And(parts) if parts.is_empty() => "TRUE".to_owned(),
            Self::And(parts) => chain(parts, " AND "),
            Self::Or(parts) => chain(parts, " or "),
            Self::Not(inner) if matches!(**inner, Self::In(..) | Self::InSubquery(..)) => {
                inner.sql(names).replacen(" IN ", " NOT IN ", 1)
            }
            Self::Not(inner) => format!("NOT {}", inner.sql(names)),
            Self::Compare(left, operator, right) => {
                format!("{} {operator} {}", left.sql(names), right.sql(names))
            }
            Self::In(subject, list) => {
                let list: Vec<_> = list.iter().map(|it| it.sql(names)).collect();
                format!("{} IN ({})", subject.sql(names), list.join(", "))
            }
            Self::Between(subject, low, high) => {
                format!(
                    "{} BETWEEN {} AND {}",
                    subject.sql(names),
                    low.sql(names),
                    high.sql(names)
                )
            }
            Self::InSubquery(subject, subquery) => {
                format!("{} IN {}", subject.sql(names), subquery.sql())
            }
            Self::Like(subject, pattern) => {
                format!(
                    "{} LIKE '{}'",
                    subject.sql(names),
                    pattern.replace('\'', "''")
                )
            }
            Self::IsNull(subject) => format!("{} IS NULL", subject.sql(names)),
        }
    }

    /// The same, with what each subquery finds in its place.
    pub(crate) fn resolved(&self, reading: Reading<'_>) -> Self {
        let each = |parts: &[Self]| parts.iter().map(|it| it.resolved(reading)).collect();
        match self {
            Self::And(parts) => Self::And(each(parts)),
            Self::Or(parts) => Self::Or(each(parts)),
            Self::Not(inner) => Self::Not(inner.resolved(reading).into()),
            Self::InSubquery(subject, it) => Self::In(subject.clone(), it.values(reading)),
            Self::Compare(subject, operator, Operand::Subquery(it)) => {
                let first = it.values(reading).into_iter().next();
                Self::Compare(subject.clone(), operator, first.unwrap_or(Operand::Null))
            }
            _ => self.clone(),
        }
    }

    /// `None` is SQL's unknown.
    pub(crate) fn truth(&self, rows: &[&Row], viewer: Identity) -> Option<bool> {
        let compare = |left: &Operand, operator: &str, right: &Operand| {
            let sign = match order(&left.value(rows, viewer)?, &right.value(rows, viewer)?) {
                Ordering::Less => '<',
                Ordering::Equal => '=',
                Ordering::Greater => '>',
            };
            Some(operator.contains(sign))
        };
        match self {
            Self::And(parts) => fold(false, parts.iter().map(|part| part.truth(rows, viewer))),
            Self::Or(parts) => fold(true, parts.iter().map(|part| part.truth(rows, viewer))),
            Self::Not(inner) => inner.truth(rows, viewer).map(|truth| !truth),
            Self::Compare(left, operator, right) => compare(left, operator, right),
            Self::In(subject, list) => {
                fold(true, list.iter().map(|item| compare(subject, "=", item)))
            }
            Self::Between(subject, low, high) => fold(
                false,
                [compare(subject, ">=", low), compare(subject, "<=", high)],
            ),
            Self::Like(subject, pattern) => match subject.value(rows, viewer)? {
                Value::String(text) => Some(is_like(&text, pattern)),
                other => unreachable!("{other:?} is not text"),
            },
            Self::InSubquery(..) => unreachable!("it is resolved first"),
            Self::IsNull(subject) => Some(subject.value(rows, viewer).is_none()),
        }
    }
}

fn is_like(text: &str, pattern: &str) -> bool {
    let (mut texts, mut patterns) = (text.chars(), pattern.chars());
    let (next, wanted) = (texts.next(), patterns.next());
    let is_matched = match wanted {
        None => return next.is_none(),
        Some('%') => {
            return is_like(text, patterns.as_str())
                || next.is_some() && is_like(texts.as_str(), pattern);
        }
        Some('_') => next.is_some(),
        Some('\\') => next == patterns.next(),
        _ => next == wanted,
    };
    is_matched && is_like(texts.as_str(), patterns.as_str())
}

/// `OR` is decided by a true part, and `AND` by a false one.
fn fold(decisive: bool, truths: impl IntoIterator<Item = Option<bool>>) -> Option<bool> {
    let truths: Vec<_> = truths.into_iter().collect();
    match truths.contains(&Some(decisive)) {
        true => Some(decisive),
        false => (!truths.contains(&None)).then_some(!decisive),
    }
}

impl Operand {
    pub(crate) fn sql(&self, names: &[&str]) -> String {
        match self {
            Self::Column((side, place)) => format!("{}.c{place}", names[*side]),
            Self::Caller => ":caller".to_owned(),
            Self::Constant(Value::Bool(flag)) => flag.to_string(),
            Self::Constant(Value::Integer(integer)) => integer.to_string(),
            Self::Constant(Value::Timestamp(time)) => time.0.to_string(),
            Self::Constant(Value::Float(float)) if float.is_finite() => format!("{float:?}"),
            Self::Constant(Value::Float(float)) => format!("'{float}'"),
            Self::Constant(Value::String(text)) => format!("'{}'", text.replace('\'', "''")),
            Self::Constant(Value::Bytes(bytes)) => format!("X'{}'", hex::encode(bytes)),
            Self::Constant(Value::Identity(identity)) => format!("0x{identity}"),
            Self::Constant(Value::Enum(tag, _)) => {
                format!("'{}'", ["Ore", "Wood", "Gem"][usize::from(*tag)])
            }
            Self::Subquery(subquery) => subquery.sql(),
            other => unreachable!("{other:?} has no literal"),
        }
    }

    pub(crate) fn value(&self, rows: &[&Row], viewer: Identity) -> Option<Value> {
        match self {
            Self::Column((side, place)) => match &rows[*side][*place] {
                Value::Option(value) => value.as_deref().cloned(),
                value => Some(value.clone()),
            },
            Self::Constant(value) => Some(value.clone()),
            Self::Caller => Some(Value::Identity(viewer)),
            Self::Null => None,
            Self::Subquery(_) => unreachable!("it is resolved first"),
        }
    }
}

/// NaN equals itself, and is above every other float.
pub(crate) fn order(left: &Value, right: &Value) -> Ordering {
    let is_nan = |value: &Value| matches!(value, Value::Float(float) if float.is_nan());
    left.partial_cmp(right)
        .unwrap_or_else(|| is_nan(left).cmp(&is_nan(right)))
}

pub(crate) fn plain(ty: &Type) -> &Type {
    match ty {
        Type::Option(inner) => inner,
        _ => ty,
    }
}
