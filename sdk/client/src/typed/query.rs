//! Queries that the compiler can check, and the SQL that they become.

use std::fmt;
use std::marker::PhantomData;
use std::ops::Not;
use std::time::Duration;

use reprise_types::{Blob, Identity, Timestamp};

use super::Row;

/// A value that a column can be compared with.
pub trait Literal {
    /// How SQL writes it.
    fn sql(&self) -> String;
}

macro_rules! literals {
    ($($($ty:ty),* => $write:expr;)*) => {$($(
        impl Literal for $ty {
            fn sql(&self) -> String {
                let write: fn(&$ty) -> String = $write;
                write(self)
            }
        }
    )*)*};
}

literals! {
    bool, u8, u16, u32, u64, i8, i16, i32, i64 => ToString::to_string;
    f32 => |it| f64::from(*it).sql();
    f64 => |it| if it.is_finite() { format!("{it:?}") } else { format!("'{it}'") };
    str, String => |it| format!("'{}'", it.replace('\'', "''"));
    Blob => |it| format!("X'{}'", hex::encode(&it.0));
    Identity => |it| format!("'{it}'");
    Timestamp => |it| it.0.to_string();
    Duration => |it| it.as_micros().to_string();
}

impl<T: Literal> Literal for Option<T> {
    fn sql(&self) -> String {
        self.as_ref().map_or_else(|| "NULL".to_owned(), T::sql)
    }
}

/// A column of `R` that holds a `T`.
pub struct Column<R, T> {
    name: &'static str,
    types: PhantomData<fn(R) -> T>,
}

macro_rules! comparisons {
    ($($method:ident $operator:literal)*) => {$(
        #[doc = concat!("`column ", $operator, " value`")]
        pub fn $method(self, value: T) -> Condition<R> {
            self.is(format!("{} {}", $operator, value.sql()))
        }
    )*};
}

impl<R, T: Literal> Column<R, T> {
    /// The column with this name.
    pub const fn new(name: &'static str) -> Self {
        let types = PhantomData;
        Self { name, types }
    }

    comparisons! { eq "=" ne "<>" lt "<" le "<=" gt ">" ge ">=" }

    /// Whether it is one of these.
    pub fn among(self, values: impl IntoIterator<Item = T>) -> Condition<R> {
        let values: Vec<_> = values.into_iter().map(|value| value.sql()).collect();
        self.is(format!("IN ({})", values.join(", ")))
    }

    fn is(self, test: String) -> Condition<R> {
        Condition::of(Test::Column(self.name, test))
    }
}

impl<R, T: Literal> Column<R, Option<T>> {
    /// Whether it is empty.
    pub fn is_null(self) -> Condition<R> {
        self.is("IS NULL".to_owned())
    }
}

impl<R> Column<R, Identity> {
    /// Whether it is the identity of whoever is asking.
    pub fn is_caller(self) -> Condition<R> {
        self.is("= :caller".to_owned())
    }
}

/// Something that is true of some rows. `!` negates it.
#[derive(Clone, Debug)]
pub struct Condition<R>(Test, PhantomData<fn(R)>);

#[derive(Clone, Debug)]
enum Test {
    /// A column's name, and what follows it.
    Column(&'static str, String),
    Joined(Box<Test>, &'static str, Box<Test>),
    Not(Box<Test>),
}

impl Test {
    /// `alias` is the name that the query gives the row's table.
    fn sql(&self, alias: char) -> String {
        match self {
            Self::Column(name, test) => format!("{alias}.\"{name}\" {test}"),
            Self::Joined(left, word, right) => {
                format!("({} {word} {})", left.sql(alias), right.sql(alias))
            }
            Self::Not(inner) => format!("NOT ({})", inner.sql(alias)),
        }
    }
}

impl<R> Condition<R> {
    fn of(test: Test) -> Self {
        Self(test, PhantomData)
    }

    /// Both.
    pub fn and(self, other: Self) -> Self {
        Self::of(Test::Joined(self.0.into(), "AND", other.0.into()))
    }

    /// Either.
    pub fn or(self, other: Self) -> Self {
        Self::of(Test::Joined(self.0.into(), "OR", other.0.into()))
    }
}

impl<R> Not for Condition<R> {
    type Output = Self;

    fn not(self) -> Self {
        Self::of(Test::Not(self.0.into()))
    }
}

/// Whole rows of one table. Its `Display` is the SQL.
#[derive(Clone, Debug)]
pub struct Query<R> {
    pub(super) join: Option<String>,
    tests: Vec<(char, Test)>,
    order: Vec<String>,
    pub(super) limit: Option<u64>,
    row: PhantomData<fn(R)>,
}

impl<R> Default for Query<R> {
    fn default() -> Self {
        Self {
            join: None,
            tests: Vec::new(),
            order: Vec::new(),
            limit: None,
            row: PhantomData,
        }
    }
}

impl<R: Row> Query<R> {
    /// Keeps the rows for which a condition holds.
    pub fn filter(mut self, condition: Condition<R>) -> Self {
        self.tests.push(('a', condition.0));
        self
    }

    /// Keeps the rows that have a partner among another query's. Both columns must lead an index.
    ///
    /// # Panics
    ///
    /// If either query has a join already.
    pub fn join<Other: Row, T>(
        mut self,
        partners: Query<Other>,
        own: Column<R, T>,
        theirs: Column<Other, T>,
    ) -> Self {
        let is_first = self.join.is_none() && partners.join.is_none();
        assert!(is_first, "a query has one join at most");
        let (table, own, theirs) = (Other::SHAPE.table, own.name, theirs.name);
        // A join has no place for a limit on the partners, and a subquery has.
        if partners.limit.is_some() {
            let values = format!("IN (SELECT a.\"{theirs}\" {})", Clauses(&partners));
            return self.filter(Condition::of(Test::Column(own, values)));
        }
        self.join = Some(format!(r#" JOIN "{table}" b ON a."{own}" = b."{theirs}""#));
        (self.tests).extend(partners.tests.into_iter().map(|(_, test)| ('b', test)));
        self
    }

    /// Sorts, after any earlier order. In a view, it only says which rows a limit keeps.
    pub fn order_by<T>(mut self, column: Column<R, T>) -> Self {
        self.order.push(format!("a.\"{}\" ASC", column.name));
        self
    }

    /// The same, with the highest first.
    pub fn order_by_descending<T>(mut self, column: Column<R, T>) -> Self {
        self.order.push(format!("a.\"{}\" DESC", column.name));
        self
    }

    /// Keeps only the first rows. In a view, they are kept up to date.
    pub fn limit(mut self, rows: u64) -> Self {
        self.limit = Some(rows);
        self
    }
}

impl<R: Row> fmt::Display for Query<R> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SELECT a.* {}", Clauses(self))
    }
}

/// All of a query's SQL that follows its columns.
struct Clauses<'a, R>(&'a Query<R>);

impl<R: Row> fmt::Display for Clauses<'_, R> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(query) = self;
        let (table, join) = (R::SHAPE.table, query.join.as_deref().unwrap_or_default());
        write!(formatter, "FROM \"{table}\" a{join}")?;
        for (place, (alias, test)) in query.tests.iter().enumerate() {
            let word = if place == 0 { "WHERE" } else { "AND" };
            write!(formatter, " {word} {}", test.sql(*alias))?;
        }
        if !query.order.is_empty() {
            write!(formatter, " ORDER BY {}", query.order.join(", "))?;
        }
        (query.limit).map_or(Ok(()), |rows| write!(formatter, " LIMIT {rows}"))
    }
}

impl<R: Row> From<Query<R>> for String {
    fn from(query: Query<R>) -> Self {
        query.to_string()
    }
}
