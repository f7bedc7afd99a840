//! Random SQL conditions, each made together with its meaning.

use std::cell::RefCell;
use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use reprise_types::{Field, Identity, Table, Type, Value};

use super::values::{any_value, without_option};
use crate::dice::Dice;
use crate::model::State;

/// SQL's three truth values, in the order that makes `AND` a minimum and `OR` a maximum.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Truth {
    False,
    Unknown,
    True,
}

/// A row of each of a query's tables.
pub(super) type Rows<'a> = &'a [&'a [Value]];

/// Who asks, and the tables that subqueries read.
pub(super) struct Viewer<'a> {
    identity: Identity,
    state: &'a State,
    /// What each subquery has found. Run again for every row, nested ones can make a seed all but endless.
    found: RefCell<BTreeMap<*const Subquery, Found<'a>>>,
}

type Found<'a> = Rc<[Option<&'a Value>]>;

/// `SELECT column FROM table WHERE condition`, of the rows that pass a rule.
pub(super) struct Subquery {
    pub(super) table: String,
    pub(super) column: Column,
    pub(super) condition: Condition,
    pub(super) rule: Option<Condition>,
}

type Meaning = dyn Fn(Rows<'_>, &Viewer<'_>) -> Truth + Send + Sync;
type Accepts = fn(Ordering) -> bool;

const COMPARISONS_PER_PATTERN: usize = 16;
const EQUAL: (&str, Accepts) = ("=", Ordering::is_eq);
const COMPARISONS: [(&str, Accepts); 6] = [
    EQUAL,
    ("<>", Ordering::is_ne),
    ("<", Ordering::is_lt),
    ("<=", Ordering::is_le),
    (">", Ordering::is_gt),
    (">=", Ordering::is_ge),
];

#[derive(Clone)]
pub(super) struct Condition {
    pub(super) sql: String,
    /// As docs/reference/limits.md counts them.
    pub(super) comparisons: usize,
    meaning: Arc<Meaning>,
}

/// A column of one of a query's tables.
#[derive(Clone)]
pub(super) struct Column {
    pub(super) sql: String,
    pub(super) ty: Type,
    side: usize,
    place: usize,
}

#[derive(Clone)]
pub(super) enum Operand {
    Column(Column),
    Constant(Type, Value),
    Caller,
}

impl<'a> Viewer<'a> {
    /// It must not outlast the conditions that it is used with, whose subqueries it knows by their addresses.
    pub(super) fn new(identity: Identity, state: &'a State) -> Self {
        Self {
            identity,
            state,
            found: RefCell::default(),
        }
    }
}

impl Column {
    /// The columns of the query's table number `side`, with `qualifier` in front of each name.
    pub(super) fn all(table: &Table, side: usize, qualifier: &str) -> Vec<Self> {
        let column = |(place, field): (usize, &Field)| Self {
            sql: format!("{qualifier}{}", field.name),
            ty: field.ty.clone(),
            side,
            place,
        };
        table.columns.iter().enumerate().map(column).collect()
    }

    pub(super) fn is_comparable(&self) -> bool {
        self.ty.is_indexable() || matches!(without_option(&self.ty), Type::F32 | Type::F64)
    }

    pub(super) fn read<'a>(&self, rows: &[&'a [Value]]) -> &'a Value {
        &rows[self.side][self.place]
    }

    /// The value, unless it is null.
    pub(super) fn present<'a>(&self, rows: &[&'a [Value]]) -> Option<&'a Value> {
        match self.read(rows) {
            Value::Option(value) => value.as_deref(),
            value => Some(value),
        }
    }
}

impl Operand {
    fn sql(&self) -> String {
        match self {
            Self::Column(column) => column.sql.clone(),
            Self::Constant(ty, value) => literal(ty, value),
            Self::Caller => ":caller".into(),
        }
    }

    fn value(&self, rows: Rows<'_>, viewer: &Viewer<'_>) -> Option<Value> {
        match self {
            Self::Column(column) => column.present(rows).cloned(),
            Self::Constant(_, value) => Some(value.clone()),
            Self::Caller => Some(Value::Identity(viewer.identity)),
        }
    }
}

impl Subquery {
    fn sql(&self, addition: &str) -> String {
        let (column, table, condition) = (&self.column.sql, &self.table, &self.condition.sql);
        format!("(SELECT {column}{addition} FROM {table} WHERE {condition})")
    }

    /// In the order of the primary key.
    fn values<'a>(&self, viewer: &Viewer<'a>) -> Found<'a> {
        if let Some(found) = viewer.found.borrow().get(&std::ptr::from_ref(self)) {
            return found.clone();
        }
        // An event may be from before the upgrade that added the table.
        let exists = viewer.state.schema().table_id(&self.table);
        let rows = (exists.into_iter()).flat_map(|id| viewer.state.rows(id).iter());
        let conditions = || [&self.condition].into_iter().chain(&self.rule);
        let rows = rows.filter(|row| conditions().all(|it| it.holds(&[row], viewer)));
        let found: Found<'a> = rows.map(|row| self.column.present(&[row])).collect();
        viewer.found.borrow_mut().insert(self, found.clone());
        found
    }
}

impl Condition {
    pub(super) fn holds(&self, rows: Rows<'_>, viewer: &Viewer<'_>) -> bool {
        (self.meaning)(rows, viewer) == Truth::True
    }

    /// Up to `tests` tests of `columns`, combined in any way.
    pub(super) fn any(
        columns: &[Column],
        tests: u32,
        people: &[Identity],
        dice: &mut Dice,
    ) -> Self {
        let condition = if tests <= 1 {
            Self::any_test(columns, people, dice)
        } else {
            let first = dice.within(1..tests);
            let [a, b] = [first, tests - first].map(|it| Self::any(columns, it, people, dice));
            if dice.one_in(2) { a.and(b) } else { a.or(b) }
        };
        match dice.one_in(8) {
            true => condition.not(),
            false => condition,
        }
    }

    fn any_test(columns: &[Column], people: &[Identity], dice: &mut Dice) -> Self {
        let comparable: Vec<_> = columns.iter().filter(|it| it.is_comparable()).collect();
        let column = *dice.pick(&comparable);
        let (subject, ty) = (Operand::Column(column.clone()), without_option(&column.ty));
        let constant = |dice: &mut Dice| match ty {
            Type::Identity if dice.one_in(2) => Operand::Caller,
            _ => Operand::Constant(ty.clone(), any_value(ty, people, dice)),
        };

        match dice.within(0..10) {
            0 | 1 => Self::equal(subject, constant(dice)),
            2 | 3 => Self::compare(subject, *dice.pick(&COMPARISONS), constant(dice)),
            4 => Self::compare(constant(dice), *dice.pick(&COMPARISONS), subject),
            5 => Self::between(subject, constant(dice), constant(dice)),
            6 => {
                let mut peers = comparable;
                peers.retain(|it| without_option(&it.ty) == ty);
                let peer = Operand::Column((*dice.pick(&peers)).clone());
                Self::compare(subject, *dice.pick(&COMPARISONS), peer)
            }
            8 if *ty == Type::String => Self::like(column.clone(), dice),
            7 if column.ty != *ty => Self::is_null(column.clone()),
            _ => Self::among(
                subject,
                (0..dice.within(1..5)).map(|_| constant(dice)).collect(),
            ),
        }
    }

    pub(super) fn equal(left: Operand, right: Operand) -> Self {
        Self::compare(left, EQUAL, right)
    }

    fn compare(left: Operand, (sign, accepts): (&str, Accepts), right: Operand) -> Self {
        let sql = format!("{} {sign} {}", left.sql(), right.sql());
        Self::new(sql, move |rows, viewer| {
            let both = left.value(rows, viewer).zip(right.value(rows, viewer));
            let order = both.and_then(|(left, right)| left.partial_cmp(&right));
            order.map_or(Truth::Unknown, |order| accepts(order).into())
        })
    }

    fn between(subject: Operand, low: Operand, high: Operand) -> Self {
        let sql = format!("{} BETWEEN {} AND {}", subject.sql(), low.sql(), high.sql());
        let at_most = ("<=", Ordering::is_le as Accepts);
        let above = Self::compare(low, at_most, subject.clone());
        let both = above.and(Self::compare(subject, at_most, high));
        Self { sql, ..both }
    }

    fn among(subject: Operand, list: Vec<Operand>) -> Self {
        let listed: Vec<_> = list.iter().map(Operand::sql).collect();
        let sql = format!("{} IN ({})", subject.sql(), listed.join(", "));
        let tests = list.into_iter().map(|it| Self::equal(subject.clone(), it));
        let any = tests.reduce(Self::or).expect("a list is not empty");
        Self { sql, ..any }.counting(1)
    }

    pub(super) fn among_found(subject: Column, subquery: Subquery) -> Self {
        let sql = format!("{} IN {}", subject.sql, subquery.sql(""));
        Self::new(sql, move |rows, viewer| {
            let is_equal = |value| match subject.present(rows).zip(value) {
                Some((subject, value)) => Truth::from(subject == value),
                None => Truth::Unknown,
            };
            let found = subquery.values(viewer);
            (found.iter().copied().map(is_equal).max()).unwrap_or(Truth::False)
        })
    }

    /// Compares a whole number with one more than the first that a subquery finds.
    pub(super) fn compare_with_found(subject: Column, subquery: Subquery, dice: &mut Dice) -> Self {
        let (sign, accepts) = *dice.pick(&COMPARISONS);
        let sql = format!("{} {sign} {}", subject.sql, subquery.sql(" + 1"));
        Self::new(sql, move |rows, viewer| {
            let first = subquery.values(viewer).first().copied().flatten();
            match (subject.read(rows), first) {
                (Value::Integer(own), Some(Value::Integer(found))) => {
                    accepts(own.cmp(&(found + 1))).into()
                }
                _ => Truth::Unknown,
            }
        })
    }

    fn like(column: Column, dice: &mut Dice) -> Self {
        type Fits = fn(&str) -> bool;
        const PATTERNS: [(&str, Fits); 4] = [
            ("a%", |text| text.starts_with('a')),
            ("%b", |text| text.ends_with('b')),
            ("%e%", |text| text.contains('e')),
            ("a_", |text| {
                text.starts_with('a') && text.chars().count() == 2
            }),
        ];
        let (pattern, fits) = *dice.pick(&PATTERNS);
        let sql = format!("{} LIKE '{pattern}'", column.sql);
        Self::new(sql, move |rows, _| match column.present(rows) {
            Some(Value::String(text)) => fits(text).into(),
            _ => Truth::Unknown,
        })
        .counting(COMPARISONS_PER_PATTERN)
    }

    fn is_null(column: Column) -> Self {
        let sql = format!("{} IS NULL", column.sql);
        Self::new(sql, move |rows, _| column.present(rows).is_none().into())
    }

    pub(super) fn and(self, other: Self) -> Self {
        self.combine("AND", Truth::min, other)
    }

    pub(super) fn or(self, other: Self) -> Self {
        self.combine("OR", Truth::max, other)
    }

    fn combine(self, word: &str, combine: fn(Truth, Truth) -> Truth, other: Self) -> Self {
        let sql = format!("({} {word} {})", self.sql, other.sql);
        let comparisons = self.comparisons + other.comparisons;
        Self::new(sql, move |rows, viewer| {
            combine((self.meaning)(rows, viewer), (other.meaning)(rows, viewer))
        })
        .counting(comparisons)
    }

    pub(super) fn not(self) -> Self {
        let (sql, comparisons) = (format!("NOT {}", self.sql), self.comparisons);
        Self::new(sql, move |rows, viewer| {
            match (self.meaning)(rows, viewer) {
                Truth::Unknown => Truth::Unknown,
                truth => (truth == Truth::False).into(),
            }
        })
        .counting(comparisons)
    }

    fn new(
        sql: String,
        meaning: impl Fn(Rows<'_>, &Viewer<'_>) -> Truth + Send + Sync + 'static,
    ) -> Self {
        Self {
            sql,
            comparisons: 1,
            meaning: Arc::new(meaning),
        }
    }

    fn counting(self, comparisons: usize) -> Self {
        Self {
            comparisons,
            ..self
        }
    }
}

impl From<bool> for Truth {
    fn from(holds: bool) -> Self {
        if holds { Self::True } else { Self::False }
    }
}

fn literal(ty: &Type, value: &Value) -> String {
    match (value, ty) {
        (Value::Bool(flag), _) => flag.to_string(),
        (Value::Integer(integer), _) => integer.to_string(),
        (Value::Float(float), _) => float.to_string(),
        (Value::String(text), _) => format!("'{}'", text.replace('\'', "''")),
        (Value::Bytes(bytes), _) => {
            let digits: String = bytes.iter().map(|byte| format!("{byte:02x}")).collect();
            format!("X'{digits}'")
        }
        (Value::Identity(identity), _) => format!("0x{identity}"),
        (Value::Timestamp(time), _) => time.0.to_string(),
        (Value::Duration(span), _) => span.as_micros().to_string(),
        (Value::Enum(tag, _), Type::Enum(variants)) => {
            format!("'{}'", variants[usize::from(*tag)].name)
        }
        _ => panic!("SQL has no way to write {value:?}"),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use reprise_sandbox::{Compilation, METERING_VERSION, Runtime};

    use super::*;
    use crate::workloads::modules;

    #[test]
    fn a_nested_subquery_is_run_once_and_not_for_each_row_around_it() {
        const ROWS: i128 = 10;
        static TRIED: AtomicUsize = AtomicUsize::new(0);
        let runtime = Runtime::new(Compilation::Serial).unwrap();
        let module = runtime
            .load(&modules::named("bank"), METERING_VERSION)
            .unwrap();
        let mut state = State::default().migrate(module.schema().clone());
        let table = state.table("account");
        for id in 0..ROWS {
            (state.insert(table, [id, 0].map(Value::Integer).into())).unwrap();
        }
        let id = Column::all(state.schema().table(table), 0, "").remove(0);
        let innermost = Condition::new(String::new(), |_, _| {
            TRIED.fetch_add(1, Relaxed);
            Truth::True
        });
        let nested = (0..3).fold(innermost, |condition, _| {
            let subquery = Subquery {
                table: "account".into(),
                column: id.clone(),
                condition,
                rule: None,
            };
            Condition::among_found(id.clone(), subquery)
        });

        let viewer = Viewer::new(Identity::OWNER, &state);
        let holds = |id| nested.holds(&[&[id, 0].map(Value::Integer)], &viewer);

        assert!(holds(ROWS - 1) && !holds(ROWS));
        assert_eq!(TRIED.load(Relaxed), ROWS as usize);
    }
}
