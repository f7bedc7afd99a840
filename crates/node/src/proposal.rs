//! An input on its way from a gateway to the primary's scheduler.

use std::net::IpAddr;

use reprise_sandbox::DEFAULT_BUDGET_US;
use reprise_types::input::Input;
use reprise_types::{Identity, ReducerId, Schema};
use serde::{Deserialize, Serialize};

use crate::scheduler::Payer;

/// An input, and who pays for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    pub(crate) input: Input,
    /// With none, it is logged at once.
    pub(crate) payer: Option<Payer>,
}

impl From<Input> for Proposal {
    fn from(input: Input) -> Self {
        Self { input, payer: None }
    }
}

impl Payer {
    /// For an input that runs no reducer. Only a guest's address counts.
    pub(crate) fn new(caller: Identity, address: Option<IpAddr>) -> Self {
        Self {
            caller,
            address: address.filter(|_| caller.is_guest()),
            reducer: None,
            budget_us: 0,
        }
    }

    /// The same payer, for an input that runs this reducer.
    pub(crate) fn running(self, reducer: ReducerId, schema: &Schema) -> Self {
        Self {
            reducer: Some(reducer),
            budget_us: (schema.reducer(reducer).budget_us).unwrap_or(DEFAULT_BUDGET_US),
            ..self
        }
    }

    pub(crate) fn propose(self, input: Input) -> Proposal {
        let payer = Some(self);
        Proposal { input, payer }
    }
}
