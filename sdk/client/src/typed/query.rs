//! Queries that the compiler can check, and the SQL that they become.

use std::fmt;
use std::marker::PhantomData;
use std::ops::Not;
use std::time::Duration;

use reprise_types::{Blob, Identity, Timestamp};

use super::Row;

const IS_NULL: &str = "IS NULL";
const IS_NOT_NULL: &str = "IS NOT NULL";

/// A value that a column can be compared with.
pub trait Literal {
    /// How SQL writes it.
    fn sql(&self) -> String;

    /// Whether it is an empty option, which SQL tests for and does not compare with.
    fn is_null(&self) -> bool {
        false
    }

    /// Whether it is a variant with a payload, of which SQL writes only the name.
    fn has_payload(&self) -> bool {
        false
    }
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
    // A call stores a longer span as the longest that a column holds, and the same span must find it.
    Duration => |it| it.as_micros().min(u64::MAX.into()).to_string();
}

impl<T: Literal> Literal for Option<T> {
    fn sql(&self) -> String {
        self.as_ref().map_or_else(|| "NULL".to_owned(), T::sql)
    }

    fn is_null(&self) -> bool {
        self.is_none()
    }

    fn has_payload(&self) -> bool {
        self.as_ref().is_some_and(T::has_payload)
    }
}

/// A column of `R` that holds a `T`.
///
/// # Panics
///
/// If it is compared with a variant that has a payload. See [`has_variant_of`](Self::has_variant_of).
pub struct Column<R, T> {
    name: &'static str,
    types: PhantomData<fn(R) -> T>,
}

macro_rules! comparisons {
    ($($method:ident $operator:literal)*) => {$(
        #[doc = concat!("`column ", $operator, " value`")]
        pub fn $method(self, value: T) -> Condition<R> {
            self.is(format!("{} {}", $operator, self.whole(&value)))
        }
    )*};
}

impl<R, T: Literal> Column<R, T> {
    /// The column with this name.
    pub const fn new(name: &'static str) -> Self {
        let types = PhantomData;
        Self { name, types }
    }

    /// `column = value`. With `None`, it is [`is_null`](Self::is_null).
    pub fn eq(self, value: T) -> Condition<R> {
        match value.is_null() {
            true => self.is(IS_NULL),
            false => self.is(format!("= {}", self.whole(&value))),
        }
    }

    /// Whether it is the same variant as this value, whatever the payload of either.
    pub fn has_variant_of(self, value: T) -> Condition<R> {
        match value.has_payload() {
            true => self.is(format!("= {}", value.sql())),
            false => self.eq(value),
        }
    }

    /// `column <> value`. With `None`, it keeps the rows that have a value.
    pub fn ne(self, value: T) -> Condition<R> {
        match value.is_null() {
            true => self.is(IS_NOT_NULL),
            false => self.is(format!("<> {}", self.whole(&value))),
        }
    }

    comparisons! { lt "<" le "<=" gt ">" ge ">=" }

    /// Whether it is one of these. With none, it holds for no row.
    pub fn among(self, values: impl IntoIterator<Item = T>) -> Condition<R> {
        let (nulls, present): (Vec<_>, Vec<_>) = values.into_iter().partition(T::is_null);
        let present = Vec::from_iter(present.iter().map(|it| self.whole(it)));
        let listed = self.is(format!("IN ({})", present.join(", ")));
        match (nulls.is_empty(), present.is_empty()) {
            // SQL has no empty list. The node sees that no row can match this, and reads none.
            (true, true) => self.is(IS_NULL).and(self.is(IS_NOT_NULL)),
            (true, false) => listed,
            (false, true) => self.is(IS_NULL),
            (false, false) => self.is(IS_NULL).or(listed),
        }
    }

    /// The value's SQL, which must leave nothing out.
    fn whole(&self, value: &T) -> String {
        let name = self.name;
        assert!(
            !value.has_payload(),
            "`{name}` cannot be compared with a variant's payload: use `has_variant_of`"
        );
        value.sql()
    }

    fn is(&self, test: impl Into<String>) -> Condition<R> {
        Condition::of(Test::Column(self.name, test.into()))
    }
}

impl<R, T: Literal> Column<R, Option<T>> {
    /// Whether it is empty.
    pub fn is_null(self) -> Condition<R> {
        self.is(IS_NULL)
    }
}

impl<R> Column<R, Identity> {
    /// Whether it is the identity of whoever is asking.
    pub fn is_caller(self) -> Condition<R> {
        self.is("= :caller")
    }
}

/// Something that is true of some rows. `!` negates it.
#[derive(Clone, Debug)]
pub struct Condition<R>(Test, PhantomData<fn(R)>);

#[derive(Clone, Debug)]
enum Test {
    /// A column's name, and what follows it.
    Column(&'static str, String),
    /// An operator, and the two or more parts that it joins.
    Joined(&'static str, Vec<Test>),
    Not(Box<Test>),
}

impl Test {
    /// `alias` is the name that the query gives the row's table.
    fn sql(&self, alias: char) -> String {
        match self {
            Self::Column(name, test) => format!("{alias}.\"{name}\" {test}"),
            Self::Joined(word, parts) => {
                let parts = Vec::from_iter(parts.iter().map(|part| part.sql(alias)));
                format!("({})", parts.join(&format!(" {word} ")))
            }
            Self::Not(inner) => match **inner {
                Self::Joined(..) => format!("NOT {}", inner.sql(alias)),
                _ => format!("NOT ({})", inner.sql(alias)),
            },
        }
    }

    /// A chain of one operator is kept flat, since a node limits how deeply brackets nest.
    fn join(self, word: &'static str, other: Self) -> Self {
        let parts_of = |test| match test {
            Self::Joined(inner, parts) if inner == word => parts,
            whole => vec![whole],
        };
        let mut parts = parts_of(self);
        parts.extend(parts_of(other));
        Self::Joined(word, parts)
    }
}

impl<R> Condition<R> {
    fn of(test: Test) -> Self {
        Self(test, PhantomData)
    }

    /// Both.
    pub fn and(self, other: Self) -> Self {
        Self::of(self.0.join("AND", other.0))
    }

    /// Either.
    pub fn or(self, other: Self) -> Self {
        Self::of(self.0.join("OR", other.0))
    }
}

impl<R> Not for Condition<R> {
    type Output = Self;

    fn not(self) -> Self {
        Self::of(Test::Not(self.0.into()))
    }
}

/// Whole rows of one table. Its `Display` is the SQL.
///
/// # Panics
///
/// If it is filtered, joined or sorted after it has been given a [`limit`](Self::limit).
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
        self.check_unlimited("filter");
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
        self.check_unlimited("join");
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
        self.check_unlimited("order_by");
        self.order.push(format!("a.\"{}\" ASC", column.name));
        self
    }

    /// The same, with the highest first.
    pub fn order_by_descending<T>(mut self, column: Column<R, T>) -> Self {
        self.check_unlimited("order_by_descending");
        self.order.push(format!("a.\"{}\" DESC", column.name));
        self
    }

    /// Keeps only the first rows. In a view, they are kept up to date. Only another limit may follow it.
    pub fn limit(mut self, rows: u64) -> Self {
        self.limit = Some(rows.min(self.limit.unwrap_or(rows)));
        self
    }

    /// The same query at a rate: it is run again after each `gap`, from 50 ms to an hour, if its tables have changed.
    /// Its rows then keep their order, and are [read by this text](crate::Cache::result).
    pub fn every(self, gap: Duration) -> String {
        // Such a query would give a row once for each of its partners.
        let distinct = if self.join.is_some() { "DISTINCT " } else { "" };
        format!(
            "SELECT {distinct}a.* {} EVERY {} MS",
            Clauses(&self),
            gap.as_millis()
        )
    }

    /// SQL applies its limit last, so a later step would find rows that the limit had left out.
    fn check_unlimited(&self, step: &str) {
        assert!(self.limit.is_none(), "`{step}` must come before `limit`");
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

#[cfg(test)]
mod tests {
    use std::panic::catch_unwind;

    use super::*;
    use crate::Shape;

    type Score = (u32,);

    impl Row for Score {
        const SHAPE: Shape = Shape {
            table: "score",
            key: &["points"],
            columns: &[("points", "u32")],
        };
        const KEYS: &[fn(&Self) -> Vec<u8>] = &[];
    }

    const POINTS: Column<Score, u32> = Column::new("points");

    fn top() -> Query<Score> {
        Query::default().order_by_descending(POINTS).limit(2)
    }

    #[test]
    fn a_second_limit_brings_back_no_rows() {
        assert_eq!(top().limit(4).to_string(), top().to_string());
        assert!(top().limit(1).to_string().ends_with("LIMIT 1"));
    }

    #[test]
    fn a_rate_comes_last_and_a_join_that_has_one_gives_each_row_once() {
        let gap = Duration::from_secs(1);
        assert_eq!(top().every(gap), format!("{} EVERY 1000 MS", top()));
        let joined = Query::default().join(Query::default(), POINTS, POINTS);
        assert!(joined.every(gap).starts_with("SELECT DISTINCT a.* FROM"));
    }

    #[test]
    fn any_other_step_after_a_limit_is_refused_by_name() {
        let refusals = [
            ("filter", catch_unwind(|| top().filter(POINTS.eq(1)))),
            ("order_by", catch_unwind(|| top().order_by(POINTS))),
            (
                "order_by_descending",
                catch_unwind(|| top().order_by_descending(POINTS)),
            ),
            (
                "join",
                catch_unwind(|| top().join(Query::default(), POINTS, POINTS)),
            ),
            ("join", catch_unwind(|| top().join(top(), POINTS, POINTS))),
        ];
        for (step, refusal) in refusals {
            let message = refusal.unwrap_err().downcast::<String>().unwrap();
            assert_eq!(*message, format!("`{step}` must come before `limit`"));
        }
    }
}
