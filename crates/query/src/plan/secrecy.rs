//! Reading a table that has hidden rows, at a cost that no guess about them can alter.
//!
//! A viewer's conditions may choose only two kinds of read: a range that holds nothing but rows that
//! they may see, and a unique key, which costs the same whether or not a row has it. The store keeps a
//! copy of each index for the rows that everyone may see, so any range of that will do. For anything else
//! the rule alone chooses what is read, and all of that is read, however little of it is wanted.

use std::convert::Infallible;

use reprise_store::Tables;
use reprise_types::limits::MAX_ROW_BYTES;
use reprise_types::{Error, Table, TableId, Type};

use super::{Column, Cut, Datum, Filter, Region, ValueSet, without_option};
use crate::Budget;
use crate::limits::{
    LEAST_HIDDEN_CHARGE, MAX_PREDICATE_COMPARISONS, PASSED_BYTES_PER_WORK, RULE_WORK,
    WORK_PER_ROW_CHARGE,
};

/// The charge for the hidden rows that a read steps over. It doubles, so as not to count them out.
pub(super) struct Passed {
    cost: usize,
    paid: usize,
}

/// What is paid for each key that is looked up, under a rule whose work grows with a row's length.
///
/// That work cannot be charged for a hidden row that is found, which would show that it is there. So
/// each key pays for the longest row that there could be, until the whole table has been paid for.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Toll {
    each: usize,
    left: usize,
}

impl Passed {
    pub(super) fn new(budget: &mut Budget) -> Result<Self, Error> {
        let (cost, paid) = (0, LEAST_HIDDEN_CHARGE);
        budget.spend_rows(paid).map(|()| Self { cost, paid })
    }

    pub(super) fn add(&mut self, cost: usize, budget: &mut Budget) -> Result<(), Error> {
        self.cost += cost;
        let owed = self.cost.next_power_of_two().saturating_sub(self.paid);
        self.paid += owed;
        budget.spend_rows(owed)
    }
}

impl Toll {
    /// For a filter whose rules are all about this table.
    pub(crate) fn new(filter: &Filter, id: TableId, tables: &Tables) -> Self {
        let table = tables.schema().table(id);
        let passes: usize = filter.rules().map(|it| it.passes(table)).sum();
        let rows = |bytes: usize| {
            let work = bytes.saturating_mul(passes) / PASSED_BYTES_PER_WORK;
            work.saturating_sub(RULE_WORK).div_ceil(WORK_PER_ROW_CHARGE)
        };
        let table_bytes = (tables.table_bytes(id) as usize).next_power_of_two();
        Self {
            each: rows(table_bytes.min(MAX_ROW_BYTES)),
            left: rows(table_bytes),
        }
    }

    pub(crate) fn pay(&mut self, budget: &mut Budget) -> Result<(), Error> {
        let rows = self.each.min(self.left);
        self.left -= rows;
        budget.spend_rows(rows)
    }
}

impl Filter {
    /// What the visibility rule of one table asks.
    pub(crate) fn rule_of(&self, side: usize) -> Self {
        Self::All(self.rules().filter(|it| it.reads(side)).cloned().collect())
    }

    /// The same test, with `NOT hidden` as `hidden = FALSE` and likewise for enums, so that an index
    /// that starts with such a column can be narrowed by its next.
    pub(super) fn with_variants_listed(&self, table: &Table) -> Self {
        let Ok(listed) = self.replace(&mut |test| {
            let Self::In(column, values) = test else {
                return Ok::<_, Infallible>(test.clone());
            };
            let count = match without_option(&table.columns[usize::from(column.place)].ty) {
                Type::Bool => 2,
                Type::Enum(variants) => variants.len() as u128,
                _ => return Ok(test.clone()),
            };
            let all = (0..count).map(Datum::Number).chain([Datum::Null]);
            let passing = all.filter(|it| values.contains(it)).map(Cut::around);
            Ok(Self::among(*column, ValueSet::of(passing)))
        });
        listed
    }

    /// Whether one of its tests of an enum would pass a variant that the enum has yet to gain.
    pub(super) fn passes_new_variants(&self, table: &Table) -> bool {
        match self {
            Self::In(column, values) => matches!(
                without_option(&table.columns[usize::from(column.place)].ty),
                Type::Enum(variants) if values.contains(&Datum::Number(variants.len() as u128))
            ),
            Self::Rule(rule) => rule.passes_new_variants(table),
            Self::All(parts) | Self::Any(parts) => {
                parts.iter().any(|it| it.passes_new_variants(table))
            }
            Self::Compare(..) | Self::Like(..) | Self::Subquery(_) => false,
        }
    }

    /// The same without its tests whose work grows with a row's length, if that is worth the store's while.
    pub(super) fn quick_part(&self, table: &Table) -> Option<Self> {
        let Ok(quick) = self.replace(&mut |test| match test.passes(table) {
            0 => Ok::<_, Infallible>(test.clone()),
            _ => Ok(Self::NEVER),
        });
        Some(quick).filter(|it| (1..=MAX_PREDICATE_COMPARISONS).contains(&it.comparisons()))
    }

    /// For an index predicate: whether it passes all the rows of a region that a rule shows.
    pub(crate) fn keeps_all(&self, rule: &Self, region: &Region) -> bool {
        let sets = Vec::from_iter(region.columns());
        let asked = rule.on_first_side();
        let is_asked = |part| asked.conjuncts().iter().any(|it| it.unmarked() == part);
        (self.conjuncts().iter()).all(|part| part.holds_within(&sets) || is_asked(part))
    }

    /// Whether it is sure to hold for every row whose columns, by place, are in these sets.
    pub(crate) fn holds_within(&self, sets: &[(u16, &ValueSet)]) -> bool {
        match self {
            Self::Rule(rule) => rule.holds_within(sets),
            Self::In(column, values) => {
                (sets.iter()).any(|(place, set)| *place == column.place && set.is_within(values))
            }
            Self::All(parts) => parts.iter().all(|part| part.holds_within(sets)),
            Self::Any(parts) => parts.iter().any(|part| part.holds_within(sets)),
            Self::Compare(..) | Self::Like(..) | Self::Subquery(_) => false,
        }
    }

    /// The most work that it may do on a row, as a number of passes along the whole of it.
    fn passes(&self, table: &Table) -> usize {
        let to = |column: &Column| {
            let passed = &table.columns[..=usize::from(column.place)];
            usize::from(passed.iter().any(|field| takes_walking(&field.ty)))
        };
        match self {
            Self::Rule(rule) => rule.passes(table),
            Self::In(column, _) => to(column),
            Self::Compare(left, _, right) => {
                let ty = without_option(&table.columns[usize::from(left.place)].ty);
                to(left) + to(right) + usize::from(matches!(ty, Type::Bytes | Type::String))
            }
            Self::Like(column, ..) => to(column) + PASSED_BYTES_PER_WORK,
            Self::All(parts) | Self::Any(parts) => parts.iter().map(|it| it.passes(table)).sum(),
            Self::Subquery(_) => unreachable!("subqueries are resolved first"),
        }
    }
}

/// Whether finding the end of a value takes longer the longer it is.
fn takes_walking(ty: &Type) -> bool {
    match ty {
        Type::List(item) => item.number_bytes().is_none(),
        Type::Option(inner) => takes_walking(inner),
        Type::Struct(fields) | Type::Enum(fields) => fields.iter().any(|it| takes_walking(&it.ty)),
        _ => false,
    }
}
