//! What it costs to work formulas out for a row, which is paid before they are.

use reprise_types::write::Operation;
use reprise_types::{Error, Field, Type, Value};

use crate::Budget;
use crate::limits::{OPERATIONS_PER_ROW_CHARGE, PASSED_BYTES_PER_WORK, WORK_PER_ROW_CHARGE};

/// That of one formula.
pub(super) struct Cost {
    operations: usize,
    /// How many times it may pass along its row and what its subqueries have found, making a copy each time.
    passes: usize,
    /// How many bytes of memory one of those may become.
    growth: usize,
    /// The longest value that one of its subqueries stands for, in memory.
    found_bytes: usize,
    /// Its passes along its own constants, in bytes.
    constant_bytes: usize,
}

impl Cost {
    pub(super) fn of(formula: &[Operation], columns: &[Field], found_bytes: usize) -> Self {
        let passes = |operation: &Operation| match operation {
            Operation::Column(_) | Operation::First(_) | Operation::Among(_) => 1,
            Operation::Like(_) => PASSED_BYTES_PER_WORK,
            _ => 0,
        };
        let growth = |operation: &Operation| match operation {
            Operation::Column(place) => growth(&columns[usize::from(*place)].ty),
            _ => 1,
        };
        let has_subquery = formula.iter().any(|it| matches!(it, Operation::First(_)));
        let patterns = formula.iter().filter(|it| matches!(it, Operation::Like(_)));
        Self {
            constant_bytes: constant_bytes(formula) * (1 + patterns.map(passes).sum::<usize>()),
            operations: formula.len(),
            passes: formula.iter().map(passes).sum(),
            growth: formula.iter().map(growth).max().unwrap_or(1),
            found_bytes: if has_subquery { found_bytes } else { 0 },
        }
    }

    /// Pays for some formulas on a row of this length. Each needs room for its copies, but only while it is worked out.
    pub(super) fn pay(costs: &[Self], row_bytes: usize, budget: &mut Budget) -> Result<(), Error> {
        let (mut operations, mut bytes) = (0, 0);
        for cost in costs {
            let passed = cost.passes * (row_bytes * cost.growth + cost.found_bytes);
            budget.require_bytes(passed)?;
            (operations, bytes) = (
                operations + cost.operations,
                bytes + passed + cost.constant_bytes,
            );
        }
        let passing = bytes / PASSED_BYTES_PER_WORK / WORK_PER_ROW_CHARGE;
        budget.spend_rows(operations / OPERATIONS_PER_ROW_CHARGE + passing)
    }
}

/// The length of a formula's texts.
pub(super) fn constant_bytes(formula: &[Operation]) -> usize {
    let length = |operation: &Operation| match operation {
        Operation::Text(text) => text.len(),
        Operation::Blob(bytes) => bytes.len(),
        _ => 0,
    };
    formula.iter().map(length).sum()
}

/// How many bytes of memory a packed byte may become. Each item of a list is a whole value.
pub(super) fn growth(ty: &Type) -> usize {
    match ty {
        Type::List(_) => size_of::<Value>(),
        Type::Option(inner) => growth(inner),
        Type::Struct(parts) | Type::Enum(parts) => {
            (parts.iter().map(|it| growth(&it.ty)).max()).unwrap_or(1)
        }
        _ => 1,
    }
}
