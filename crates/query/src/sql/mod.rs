//! The syntax of the SQL that we accept.
//!
//! `sqlparser` reads the tokens, and its `Parser` is driven through our own short grammar instead
//! of its whole one. So whatever is outside the subset is refused by construction, and the parse
//! never backtracks. `journal/decisions/parsing-sql.md` has the reasons.

mod arguments;
mod casts;
mod classify;
mod condition;
mod cursor;
mod decimal;
mod exists;
mod formula;
mod lexer;
mod literal;
mod select;
mod time;
mod write;

use std::cmp::Ordering;
use std::sync::Arc;
use std::time::Duration;

use reprise_types::Error;
use reprise_types::write::Operation;

pub(crate) use arguments::Arguments;
pub use arguments::{Argument, Execution, SqlType};
pub use casts::needs_time_zone;
use cursor::Cursor;
pub(crate) use decimal::{Floor, whole_multiple};
pub(crate) use formula::{Aggregate, Formula, Function, Piece};
pub use lexer::{Lexeme, LexemeKind, lex};
use literal::Given;
pub(crate) use literal::Literal;
pub use time::{read_time, write_time};
pub use write::is_write;
pub(crate) use write::{Change, Writes, parse_writes};

pub(crate) fn parse_select(sql: &str, arguments: Arguments<'_>) -> Result<Select, Error> {
    Cursor::parse_all(sql, arguments, Cursor::statement)
}

pub(crate) fn parse_condition(sql: &str) -> Result<Condition, Error> {
    Cursor::parse_all(sql, Arguments::Given(&[]), |cursor| {
        cursor.is_rule = true;
        cursor.condition()
    })
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Select {
    /// Whether it asks for its plan, and not for its rows.
    pub(crate) is_explained: bool,
    pub(crate) is_distinct: bool,
    pub(crate) items: Vec<Item>,
    pub(crate) tables: Vec<FromTable>,
    /// The `WHERE`, and the `ON` of every inner join, which means the same.
    pub(crate) condition: Option<Condition>,
    pub(crate) groups: Vec<Term>,
    pub(crate) having: Option<Condition>,
    pub(crate) order: Vec<OrderBy>,
    pub(crate) limit: Option<usize>,
    pub(crate) offset: Option<usize>,
    /// The time between two samples, if it ends with `EVERY`.
    pub(crate) every: Option<Duration>,
    /// From `$1` to the highest, the type of each that is declared or cast.
    pub(crate) parameters: Vec<Option<SqlType>>,
    pub(crate) has_subqueries: bool,
    /// Every table in its text, at any depth. Only a whole statement has these.
    pub(crate) named_tables: Vec<String>,
    /// Whether `:caller` is anywhere in its text. Only a whole statement says so.
    pub(crate) names_caller: bool,
}

/// One entry of the list after `SELECT`.
#[derive(Clone, Debug)]
pub(crate) enum Item {
    /// `*` or `table.*`.
    Everything {
        table: Option<String>,
    },
    One {
        term: Term,
        alias: Option<String>,
    },
}

/// A formula, with variants of their own for the forms that any query may have.
#[derive(Clone, Debug)]
pub(crate) enum Term {
    Column(ColumnName),
    Count(Option<ColumnName>),
    Sum(ColumnName),
    Min(ColumnName),
    Max(ColumnName),
    /// A column plus a whole number, which any subquery may select, and that as it was written.
    Shifted(ColumnName, i128, Formula),
    Formula(Formula),
}

#[derive(Clone, Debug)]
pub(crate) struct FromTable {
    pub(crate) table: String,
    pub(crate) alias: Option<String>,
    /// Its `ON`, if it follows `LEFT JOIN`.
    pub(crate) outer: Option<Condition>,
}

#[derive(Clone, Debug)]
pub(crate) struct OrderBy {
    pub(crate) term: Term,
    pub(crate) is_descending: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct ColumnName {
    pub(crate) table: Option<String>,
    pub(crate) column: String,
}

#[derive(Clone, Debug)]
pub(crate) enum Condition {
    And(Vec<Condition>),
    Or(Vec<Condition>),
    Not(Box<Condition>),
    Compare(Operand, Comparison, Operand),
    In(Operand, Vec<Literal>),
    InSubquery(Operand, Arc<Select>),
    Like(Operand, Literal),
    IsNull(Operand),
}

#[derive(Clone, Debug)]
pub(crate) enum Operand {
    Column(ColumnName),
    Literal(Literal),
    /// The value in its first row.
    Subquery(Arc<Select>),
    Formula(Formula),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Comparison {
    Equal,
    NotEqual,
    Less,
    AtMost,
    Greater,
    AtLeast,
}

impl Select {
    /// The conditions that must all hold for a row to be found.
    pub(crate) fn conjuncts(&self) -> Vec<&Condition> {
        self.condition
            .iter()
            .flat_map(Condition::conjuncts)
            .collect()
    }
}

impl Condition {
    /// Holds where all of these do. With none, there is nothing to test.
    pub(crate) fn all(parts: Vec<Self>) -> Option<Self> {
        match <[Self; 1]>::try_from(parts) {
            Ok([only]) => Some(only),
            Err(parts) => (!parts.is_empty()).then_some(Self::And(parts)),
        }
    }

    /// The conditions that must all hold for it to.
    pub(crate) fn conjuncts(&self) -> Vec<&Self> {
        match self {
            Self::And(parts) => parts.iter().flat_map(Self::conjuncts).collect(),
            _ => vec![self],
        }
    }

    /// Whether any of its tests names the caller or has a subquery.
    pub(crate) fn has_personal_test(&self) -> bool {
        match self {
            Self::And(parts) | Self::Or(parts) => parts.iter().any(Self::has_personal_test),
            Self::Not(inner) => inner.has_personal_test(),
            test => test.is_personal_test(),
        }
    }

    /// Whether it is a single test, perhaps negated, that names the caller or has a subquery.
    pub(crate) fn is_personal_test(&self) -> bool {
        let is_caller = |it: &Literal| matches!(it, Literal::Caller);
        let is_personal = |operand: &Operand| match operand {
            Operand::Column(_) => false,
            Operand::Literal(literal) => is_caller(literal),
            Operand::Subquery(_) | Operand::Formula(_) => true,
        };
        match self {
            Self::And(_) | Self::Or(_) => false,
            Self::Not(inner) => inner.is_personal_test(),
            Self::Compare(left, _, right) => is_personal(left) || is_personal(right),
            Self::In(subject, list) => is_personal(subject) || list.iter().any(is_caller),
            Self::InSubquery(..) => true,
            Self::Like(subject, pattern) => is_personal(subject) || is_caller(pattern),
            Self::IsNull(subject) => is_personal(subject),
        }
    }
}

impl FromTable {
    /// What the rest of the query calls it.
    pub(crate) fn name(&self) -> &str {
        self.alias.as_ref().unwrap_or(&self.table)
    }
}

impl Comparison {
    pub(crate) fn accepts(self, ordering: Ordering) -> bool {
        match self {
            Self::Equal => ordering.is_eq(),
            Self::NotEqual => ordering.is_ne(),
            Self::Less => ordering.is_lt(),
            Self::AtMost => ordering.is_le(),
            Self::Greater => ordering.is_gt(),
            Self::AtLeast => ordering.is_ge(),
        }
    }

    pub(crate) fn operation(self) -> Operation {
        Operation::Compare(
            [Ordering::Less, Ordering::Equal, Ordering::Greater].map(|it| self.accepts(it)),
        )
    }

    /// The same test with its operands exchanged.
    pub(crate) fn mirrored(self) -> Self {
        match self {
            Self::Equal | Self::NotEqual => self,
            Self::Less => Self::Greater,
            Self::AtMost => Self::AtLeast,
            Self::Greater => Self::Less,
            Self::AtLeast => Self::AtMost,
        }
    }

    pub(crate) fn negated(self) -> Self {
        match self {
            Self::Equal => Self::NotEqual,
            Self::NotEqual => Self::Equal,
            Self::Less => Self::AtLeast,
            Self::AtMost => Self::Greater,
            Self::Greater => Self::AtMost,
            Self::AtLeast => Self::Less,
        }
    }
}

impl Condition {
    /// Whether it has no subquery and no pattern, which the first binaries could not read.
    pub(crate) fn is_of_first_revision(&self) -> bool {
        match self {
            Self::And(parts) | Self::Or(parts) => parts.iter().all(Self::is_of_first_revision),
            Self::Not(inner) => inner.is_of_first_revision(),
            Self::Compare(Operand::Subquery(_), ..) | Self::Compare(.., Operand::Subquery(_)) => {
                false
            }
            Self::InSubquery(..) | Self::Like(..) => false,
            Self::Compare(..) | Self::In(..) | Self::IsNull(_) => true,
        }
    }
}
