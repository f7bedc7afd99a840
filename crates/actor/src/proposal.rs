//! An input on its way from a gateway to the primary's scheduler.

use std::net::IpAddr;

use reprise_sandbox::DEFAULT_BUDGET_US;
use reprise_types::input::Input;
use reprise_types::{Identity, ReducerId, Schema};
use serde::{Deserialize, Serialize};

/// An input, and who pays for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Proposal {
    pub input: Input,
    /// With none, it is logged at once.
    pub payer: Option<Payer>,
}

impl From<Input> for Proposal {
    fn from(input: Input) -> Self {
        Self { input, payer: None }
    }
}

impl Payer {
    /// For an input that runs no reducer. Only a guest's address counts.
    pub fn new(caller: Identity, address: Option<IpAddr>) -> Self {
        Self {
            caller,
            address: address.filter(|_| caller.is_guest()),
            reducer: None,
            budget_us: 0,
        }
    }

    /// The same payer, for an input that runs this reducer.
    pub fn running(self, reducer: ReducerId, schema: &Schema) -> Self {
        Self {
            reducer: Some(reducer),
            budget_us: (schema.reducer(reducer).budget_us).unwrap_or(DEFAULT_BUDGET_US),
            ..self
        }
    }

    /// Has this payer pay for the input.
    pub fn propose(self, input: Input) -> Proposal {
        let payer = Some(self);
        Proposal { input, payer }
    }
}

/// Who pays for an input, and for what. Its gateway says, since the log does not.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Payer {
    pub caller: Identity,
    /// Identities are free, so a guest who is new shares the account of their address.
    pub address: Option<IpAddr>,
    /// `None` is for an input that runs no reducer.
    pub reducer: Option<ReducerId>,
    /// The most metered work that the input can do.
    pub budget_us: u32,
}
