//! Reads the memory, the budget for preparing and the rate of updates that a module declares.
//!
//! Memory that is declared is all there before the first call, so no call grows it. Growing would cost a new
//! instance, and with that a copy of all that was prepared.

use reprise_types::resources::{self, Resource};
use reprise_types::{Failure, FailureKind};
use wasmparser::{Parser, Payload};

use crate::LoadError;
use crate::error::require;
use crate::limits::{LOAD_BUDGET_US, PAGE_BYTES};

/// What a module declares.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Resources {
    memory_mib: Option<u32>,
    prepare_ms: Option<u32>,
    pub(crate) updates_per_s: Option<u32>,
    pub(crate) reads_budget: bool,
}

impl Resources {
    pub(crate) fn of(wasm: &[u8]) -> Result<Self, LoadError> {
        let mut bytes = Vec::new();
        for payload in Parser::new(0).parse_all(wasm) {
            if let Payload::CustomSection(section) = payload?
                && section.name() == resources::SECTION
            {
                bytes.extend_from_slice(section.data());
            }
        }

        let mut amounts = resources::ALL.map(|_| None);
        for declaration in bytes.chunks(resources::DECLARATION_BYTES) {
            let read = declaration.try_into().ok().and_then(Resource::read);
            let Some((Resource { number, name, most }, amount)) = read else {
                let problem = "the module's resources are unreadable; build it with this release's module SDK";
                return Err(problem.to_owned().into());
            };
            require!(
                (1..=most).contains(&amount),
                "the module declares `{name}` as {amount}, and may declare 1 to {most}"
            );
            require!(
                amounts[number as usize].replace(amount).is_none(),
                "the module declares `{name}` twice"
            );
        }
        let [memory_mib, prepare_ms, updates_per_s, reads_budget] = amounts;
        Ok(Self {
            memory_mib,
            prepare_ms,
            updates_per_s,
            reads_budget: reads_budget.is_some(),
        })
    }

    pub(crate) fn memory_bytes(self) -> Option<usize> {
        self.memory_mib.map(|it| (it as usize) << 20)
    }

    pub(crate) fn memory_pages(self) -> Option<u64> {
        self.memory_bytes().map(|it| (it / PAGE_BYTES) as u64)
    }

    pub(crate) fn prepare_budget_us(self) -> u32 {
        self.prepare_ms.map_or(LOAD_BUDGET_US, |it| it * 1000)
    }

    /// Has a failure for want of memory name the declared amount, in place of the usual limit.
    #[cold]
    pub(crate) fn explain(self, mut failure: Failure) -> Failure {
        if let (FailureKind::OutOfMemory, Some(declared)) = (failure.kind, self.memory_mib) {
            failure.message = format!(
                "the module wanted more than the {declared} MiB that it declares as `memory_mib`"
            );
        }
        failure
    }
}
