//! Says why a call was stopped, in words of our own: they are stored in receipts, so they must not
//! change with the runtime's version or the processor.

use std::fmt;

use reprise_types::{Failure, FailureKind};
use wasmtime::Trap;

use crate::backtrace::Place;
use crate::limits::{MAX_MEMORY_PAGES, MAX_PLACES_IN_MESSAGE, PAGE_BYTES};
use crate::panel::{GROWTH_FAILED, GROWTH_OVER_LIMIT, Gauges};
use crate::{HostFault, deep};

/// Carries a failure from a host call out through the module's frames.
#[derive(Debug, thiserror::Error)]
#[error("{}", .0.message)]
pub(crate) struct Stopped(pub(crate) Failure);

pub(crate) fn explain(error: wasmtime::Error, gauges: Gauges) -> Result<Failure, HostFault> {
    if let Some(Stopped(failure)) = error.downcast_ref() {
        return Ok(failure.clone());
    }

    // Traps that runtimes and processors might tell apart differently share a message.
    let what = match error.downcast_ref() {
        Some(Trap::UnreachableCodeReached) => return explain_unreachable(gauges),
        Some(Trap::MemoryOutOfBounds) => {
            "reached outside its memory, perhaps by overflowing its own stack"
        }
        Some(Trap::TableOutOfBounds | Trap::IndirectCallToNull | Trap::BadSignature) => {
            "called a bad function pointer"
        }
        Some(
            Trap::IntegerDivisionByZero | Trap::IntegerOverflow | Trap::BadConversionToInteger,
        ) => "divided by zero, or overflowed a division or a conversion",
        Some(Trap::StackOverflow) => return Err(deep::exhausted()),
        _ => return Err(error.into()),
    };
    Ok(misuse(what))
}

fn explain_unreachable(gauges: Gauges) -> Result<Failure, HostFault> {
    Ok(match gauges {
        Gauges {
            growth: GROWTH_FAILED,
            ..
        } => return Err(HostFault("there is no memory to give a module".into())),
        Gauges {
            growth: GROWTH_OVER_LIMIT,
            ..
        } => Failure {
            kind: FailureKind::OutOfMemory,
            message: format!(
                "the module wanted more memory than its own maximum or the limit of {} MiB",
                (MAX_MEMORY_PAGES as usize * PAGE_BYTES) >> 20
            ),
        },
        Gauges { stack: ..0, .. } => Failure {
            kind: FailureKind::TooDeep,
            message: "the module's calls nested too deeply; use a loop instead of recursion".into(),
        },
        Gauges { fuel: ..0, .. } => out_of_budget(),
        Gauges { .. } => misuse("aborted"),
    })
}

#[cold]
pub(crate) fn out_of_budget() -> Failure {
    out_of_budget_with("")
}

/// The same, with where the call was and the percentage of its work that imports did.
pub(crate) fn out_of_budget_at(places: &[Place], import_percent: i64) -> Failure {
    // However deep in a library or a recursion the call was, the author's own lines matter most.
    let mut named = Vec::new();
    for (depth, place) in places.iter().enumerate() {
        let is_own = depth == 0 || !place.file.contains("node_modules/");
        let text = place.to_string();
        if is_own && named.len() < MAX_PLACES_IN_MESSAGE && !named.contains(&text) {
            named.push(text);
        }
    }
    let place = match named.is_empty() {
        true => String::new(),
        false => format!(" at {}", named.join(", from ")),
    };
    out_of_budget_with(&format!(
        "{place}, having spent {}% of it computing and {import_percent}% in the database",
        100 - import_percent
    ))
}

fn out_of_budget_with(details: &str) -> Failure {
    Failure {
        kind: FailureKind::OutOfBudget,
        message: format!(
            "the reducer used up its budget{details}; \
             declare a larger one, or spread the work over several transactions"
        ),
    }
}

/// The module broke a rule. `what` completes "the module ...".
#[cold]
pub(crate) fn misuse(what: impl fmt::Display) -> Failure {
    Failure {
        kind: FailureKind::Trap,
        message: format!("the module {what}"),
    }
}
