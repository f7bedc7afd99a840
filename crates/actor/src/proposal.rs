//! An input on its way from a gateway to the primary's scheduler.
//!
//! It may wait long in memory, so it has a checksum from where it was made. The primary drops one that
//! does not match, and whoever wants it repeats it.

use std::net::IpAddr;

use reprise_limits::{Principal, ShareId};
use reprise_sandbox::DEFAULT_BUDGET_US;
use reprise_types::input::Input;
use reprise_types::probe::planted;
use reprise_types::{Identity, ReducerId, Schema, wire};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// Most inputs fit in so much room, which then need not grow.
const USUAL_INPUT_BYTES: usize = 128;

/// An input, and who pays for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Proposal {
    pub input: Input,
    /// With none, it is logged at once.
    pub payer: Option<Payer>,
    checksum: Checksum,
}

/// Of a message's encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum([u8; 8]);

impl Checksum {
    /// The message's, as it is now.
    pub fn of(message: &impl Serialize) -> Self {
        let mut encoded = Vec::with_capacity(USUAL_INPUT_BYTES);
        wire::write(&mut encoded, message);
        Self::of_bytes(&encoded)
    }

    fn of_bytes(encoded: &[u8]) -> Self {
        Self(xxh3_64(encoded).to_le_bytes())
    }
}

impl Proposal {
    /// Gives a new input its checksum.
    pub fn new(input: Input, payer: Option<Payer>) -> Self {
        Self {
            checksum: Checksum::of(&input),
            input,
            payer,
        }
    }

    /// Appends the input, if it comes out as it was made. Says whether it does.
    pub fn write_intact(&self, out: &mut Vec<u8>) -> bool {
        let start = out.len();
        wire::write(out, &self.input);
        let is_intact =
            Checksum::of_bytes(&out[start..]) == self.checksum || planted("trust-any-input");
        if !is_intact {
            out.truncate(start);
        }
        is_intact
    }

    /// Makes another input of this one. One that is not intact stays as it is, to be dropped.
    pub fn map(self, change: impl FnOnce(Input) -> Input) -> Self {
        match Checksum::of(&self.input) == self.checksum {
            true => Self::new(change(self.input), self.payer),
            false => self,
        }
    }
}

/// A repeat is the same proposal, whoever pays for it.
impl PartialEq for Proposal {
    fn eq(&self, other: &Self) -> bool {
        self.input == other.input
    }
}

impl From<Input> for Proposal {
    fn from(input: Input) -> Self {
        Self::new(input, None)
    }
}

impl Payer {
    /// For an input that runs no reducer. Only a guest's address counts.
    pub fn new(caller: Identity, address: Option<IpAddr>) -> Self {
        Self {
            caller,
            address: Principal::new(caller, address).address(),
            reducer: None,
            budget_us: 0,
        }
    }

    /// The account that the input waits in.
    pub fn share(&self) -> ShareId {
        self.address
            .map_or(ShareId::Identity(self.caller), ShareId::Address)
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
        Proposal::new(input, Some(self))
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
