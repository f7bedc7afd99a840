//! The numbered sets of rules that worlds run under. `docs/operate/operations.md` says how a cluster goes
//! from one to the next, and `docs/internals/formats.md` what one may change.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Data, Malformed, NodeId, Reader, Type};

/// Covers whatever a new binary does differently that copies must agree on. A binary runs every
/// revision up to its newest, since archives are replayed long after they were written.
/// [`Features`](crate::Features) says what each revision does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Revision(pub u32);

/// A node's word that it can run every revision up to one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pledge {
    /// Whose.
    pub node: NodeId,
    /// Its newest.
    pub revision: Revision,
}

impl Revision {
    /// Where every world's log begins.
    pub const FIRST: Self = Self(1);
    /// The last that this binary knows.
    pub const NEWEST: Self = Self(9);

    /// The newest that all of these nodes can run.
    pub fn common_to(pledges: &[Pledge]) -> Self {
        let revisions = pledges.iter().map(|pledge| pledge.revision);
        revisions.min().unwrap_or(Self::FIRST)
    }
}

impl Default for Revision {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for Revision {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl Data for Revision {
    fn ty() -> Type {
        u32::ty()
    }

    fn pack(&self, out: &mut Vec<u8>) {
        self.0.pack(out);
    }

    fn unpack(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        u32::unpack(reader).map(Self)
    }
}
