//! A test against what another query finds.
//!
//! A subquery cannot name the row that it is tested for. So for one viewer at one moment it stands
//! for a few constants, and the test is an ordinary one.

use std::sync::Arc;

use reprise_types::{Error, ErrorCode, Field, Schema, Type};

use super::literal::{integer_range, locate_integer};
use super::{
    Column, Cut, Datum, Filter, Scope, Selection, Top, ValueSet, is_comparable, without_option,
};
use crate::limits::{
    BYTES_PER_ROW_CHARGE, MAX_FOUND_VALUES, ROWS_PER_JOINED_VALUE, VALUES_PER_ROW_CHARGE,
};
use crate::sql::{Comparison, Item, Literal, Operand, Select, Term};
use crate::{Budget, bad_query};

pub(crate) const FINDS_TOO_MUCH: &str =
    "a subquery, in the query or in a visibility rule, finds more than";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Subquery {
    pub(crate) subject: Subject,
    test: Test,
    pub(crate) rows: Selection,
    /// The column that it selects.
    pub(crate) column: u16,
    /// If it counts its rows instead, the least and the greatest value of its subject's type.
    counted: Option<(i128, i128)>,
    /// What it adds to that column.
    shift: i128,
    /// Set if it stands in for a live join, and so may find more values than others.
    pub(super) is_join: bool,
}

/// What is tested.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Subject {
    Column(Column),
    Caller(Datum<'static>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Test {
    In,
    NotIn,
    /// With the value in the first row.
    Compare(Comparison),
}

/// What a subquery has found.
#[derive(Clone, Debug)]
pub(crate) struct Found {
    pub(crate) values: ValueSet,
    pub(crate) has_null: bool,
}

impl Subject {
    pub(crate) fn column(&self) -> Option<Column> {
        match self {
            Self::Column(column) => Some(*column),
            Self::Caller(_) => None,
        }
    }
}

impl Subquery {
    pub(super) fn bind(
        outer: &Scope<'_>,
        subject: &Operand,
        test: Test,
        select: &Select,
    ) -> Result<Filter, Error> {
        if let (
            [
                Item::One {
                    term: Term::Count(None),
                    ..
                },
            ],
            Test::Compare(_),
        ) = (&select.items[..], test)
        {
            return Self::bind_count(outer, subject, test, select);
        }
        let (name, shift) = match (&select.items[..], test) {
            _ if select.is_grouped() || select.offset.is_some() => return Err(too_elaborate()),
            ([Item::One { term, .. }], _) => match (term, test) {
                (Term::Column(name), _) => (name, 0),
                (Term::Shifted(name, shift, _), Test::Compare(_)) => (name, *shift),
                _ => return Err(too_elaborate()),
            },
            _ => return Err(too_elaborate()),
        };
        let (scope, filter) = outer.bind_subquery(select)?;
        let column = scope.column(name)?;
        let field = scope.field(column);
        if shift != 0 && integer_range(without_option(&field.ty)).is_none() {
            return Err(bad_query(format!(
                "a number cannot be added to `{}`, which is of type {}",
                field.name, field.ty
            )));
        }
        let subject = bind_subject(outer, subject, field)?;

        let limit = match test {
            Test::Compare(_) => Some(select.limit.unwrap_or(1).min(1)),
            Test::In | Test::NotIn => select.limit,
        };
        let top = limit.map(|limit| Top::bind(&scope, select, limit));
        let mut rows = select_one_table(&scope, filter, column.side)?;
        rows.top = top.transpose()?;
        if rows.top.is_none() && !select.order.is_empty() {
            return Err(bad_query("a subquery's ORDER BY needs a LIMIT"));
        }

        // No other value can change the answer, so a list of moderators may be of any length.
        if let (Subject::Caller(caller), None) = (&subject, &rows.top) {
            let is_null_telling = test == Test::NotIn && matches!(field.ty, Type::Option(_));
            let null = is_null_telling.then_some(Datum::Null);
            let values = ValueSet::of([caller.clone()].into_iter().chain(null).map(Cut::around));
            let selected = Filter::In(Column { side: 0, ..column }, values);
            rows.filter = Filter::all(vec![rows.filter, selected]);
        }
        Ok(Filter::Subquery(Arc::new(Self {
            subject,
            test,
            rows,
            column: column.place,
            shift,
            counted: None,
            is_join: false,
        })))
    }

    fn bind_count(
        outer: &Scope<'_>,
        subject: &Operand,
        test: Test,
        select: &Select,
    ) -> Result<Filter, Error> {
        let is_bare = select.groups.is_empty()
            && select.order.is_empty()
            && select.limit.or(select.offset).is_none();
        let (Operand::Column(name), [_], true) = (subject, &select.tables[..], is_bare) else {
            return Err(too_elaborate());
        };
        let subject = outer.column(name)?;
        let counted = integer_range(without_option(&outer.field(subject).ty));
        let counted = counted
            .ok_or_else(|| bad_query("a count is compared with a column of whole numbers"))?;
        let (scope, filter) = outer.bind_subquery(select)?;
        Ok(Filter::Subquery(Arc::new(Self {
            subject: Subject::Column(subject),
            test,
            rows: Selection::new(&scope.sources[0], filter),
            column: scope.sources[0].table.indexes[0].columns[0],
            counted: Some(counted),
            shift: 0,
            is_join: false,
        })))
    }

    /// Whether it finds how many rows it has, and not their values.
    pub(crate) fn is_count(&self) -> bool {
        self.counted.is_some()
    }

    /// Holds for the rows whose `subject` is in a column of some partner. The partners' filter is on the
    /// first side.
    pub(crate) fn joining(subject: Column, partners: Selection, column: u16) -> Filter {
        Filter::Subquery(Arc::new(Self {
            subject: Subject::Column(subject),
            test: Test::In,
            rows: partners,
            column,
            shift: 0,
            counted: None,
            is_join: true,
        }))
    }

    /// The test that it comes to, unless it has found too much.
    pub(crate) fn answered(
        &self,
        found: &Found,
        schema: &Schema,
        budget: &mut Budget,
    ) -> Result<Filter, Error> {
        let count = found.values.len();
        if count > MAX_FOUND_VALUES && !self.is_join {
            return Err(ErrorCode::QueryTooCostly
                .because(format!("{FINDS_TOO_MUCH} {MAX_FOUND_VALUES} values")));
        }
        budget.spend_rows(count.saturating_sub(MAX_FOUND_VALUES) * ROWS_PER_JOINED_VALUE)?;
        budget.spend_rows(count / VALUES_PER_ROW_CHARGE)?;
        budget.spend_rows(found.values.text_bytes() / BYTES_PER_ROW_CHARGE)?;
        let columns = &schema.table(self.rows.table).columns;
        Ok(self.given(found, &columns[usize::from(self.column)].ty))
    }

    /// The same without the conditions of its rows. It comes to the same test when it is given the same values.
    pub(super) fn hollow(&self) -> Self {
        Self {
            subject: self.subject.clone(),
            rows: self.rows.with_filter(Filter::NEVER),
            ..*self
        }
    }

    /// `ty` is that of the column that it selects.
    fn given(&self, found: &Found, ty: &Type) -> Filter {
        let passing = match (self.test, found.values.listed().next()) {
            (Test::In, _) => found.values.clone(),
            (Test::NotIn, _) if found.has_null => return Filter::NEVER,
            (Test::NotIn, None) => return Filter::ALWAYS,
            (Test::NotIn, Some(_)) => found.values.complement(),
            (Test::Compare(_), None) => return Filter::NEVER,
            (Test::Compare(comparison), Some(value)) => {
                ValueSet::that_compare(comparison, self.shifted(value.into_owned(), ty))
            }
        };
        match &self.subject {
            Subject::Column(column) => Filter::among(*column, passing),
            Subject::Caller(caller) => Filter::constant(passing.contains(caller)),
        }
    }

    /// A test of the kind that it will come to, for judging a query before any row is read.
    pub(crate) fn example(&self, does_caller_pass: bool) -> Filter {
        let found = Found {
            values: ValueSet::list([Datum::Number(1)]),
            has_null: false,
        };
        match self.subject {
            Subject::Column(_) => self.given(&found, &Type::Bool),
            Subject::Caller(_) => Filter::constant(does_caller_pass),
        }
    }

    /// Whether it only takes out the rows that have some values.
    pub(crate) fn is_veto(&self) -> bool {
        self.test == Test::NotIn && self.subject.column().is_some()
    }

    /// A set of the shape that its subject will be tested against, for judging a rule before there are any
    /// rows. Unlike an [example](Self::example), it is as wide as it can be, so that it contradicts no other test.
    pub(super) fn most_passing(&self, found: &ValueSet) -> ValueSet {
        use Comparison::{AtLeast, AtMost, Equal, Greater, Less, NotEqual};

        // These lie below and above the values of every type.
        let (low, high) = (Datum::Number(0), Datum::Bytes(vec![u8::MAX].into()));
        match self.test {
            Test::In | Test::Compare(Equal) => found.clone(),
            Test::NotIn | Test::Compare(NotEqual) => ValueSet::list([high]).complement(),
            Test::Compare(Less | AtMost) => ValueSet::that_compare(AtMost, Cut::around(high)),
            Test::Compare(Greater | AtLeast) => ValueSet::that_compare(AtLeast, Cut::around(low)),
        }
    }

    fn shifted(&self, value: Datum<'static>, ty: &Type) -> [Cut; 2] {
        if let (Datum::Number(count), Some(range)) = (&value, self.counted) {
            return locate_integer(*count as i128, range);
        }
        match (&value, integer_range(without_option(ty))) {
            (Datum::Number(from_least), Some(range)) => {
                locate_integer(range.0 + *from_least as i128 + self.shift, range)
            }
            _ => Cut::around(value),
        }
    }
}

fn bind_subject(outer: &Scope<'_>, subject: &Operand, selected: &Field) -> Result<Subject, Error> {
    let caller = Field::new(":caller", Type::Identity);
    let (subject, field) = match subject {
        Operand::Column(name) => {
            let column = outer.column(name)?;
            (Subject::Column(column), outer.field(column))
        }
        Operand::Literal(Literal::Caller) => {
            (Subject::Caller(Datum::Number(outer.caller().0)), &caller)
        }
        _ => return Err(bad_query("a subquery is compared with a column or :caller")),
    };
    check_comparable(field, selected)?;
    Ok(subject)
}

pub(super) fn check_comparable(one: &Field, other: &Field) -> Result<(), Error> {
    if without_option(&one.ty) != without_option(&other.ty) || !is_comparable(&one.ty) {
        return Err(bad_query(format!(
            "`{}` ({}) cannot be compared with `{}` ({}); they must be of the same simple type",
            one.name, one.ty, other.name, other.ty
        )));
    }
    Ok(())
}

/// The rows of the table on one side. A join with another becomes a subquery of that one.
fn select_one_table(scope: &Scope<'_>, filter: Filter, side: usize) -> Result<Selection, Error> {
    if scope.sources.len() == 1 || filter == Filter::NEVER {
        return Ok(Selection::new(&scope.sources[side], filter));
    }
    let split = filter.split_join().filter(|_| scope.sources.len() == 2);
    let (link, filters) = split.ok_or_else(|| {
        bad_query(
            "a subquery joins two tables at most, by exactly one equality, and every other \
             condition must be about one of them alone",
        )
    })?;
    let other = 1 - side;
    let joined = Filter::Subquery(Arc::new(Subquery {
        subject: Subject::Column(link[side]),
        test: Test::In,
        rows: Selection::new(&scope.sources[other], filters[other].on_first_side()),
        column: link[other].place,
        shift: 0,
        counted: None,
        is_join: false,
    }));
    let filter = Filter::all(vec![filters[side].clone(), joined]);
    Ok(Selection::new(&scope.sources[side], filter.on_first_side()))
}

fn too_elaborate() -> Error {
    bad_query(
        "a subquery selects one column, with no totals, GROUP BY or OFFSET; in a comparison it may \
         add a whole number to that column, or be the COUNT(*) of one table",
    )
}
