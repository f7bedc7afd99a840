//! What a node tells its operator.

use std::fmt;

use reprise_types::{Epoch, LogIndex, WorldId};

use crate::Role;

/// Something worth a line in the node's log.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Report {
    /// Why the log cannot prove that it has forgotten nothing, which makes every copy a suspect.
    Doubt(String),
    /// A peer came within reach, or went out of it.
    Link { peer: String, up: bool },
    /// A copy took a new role, or learned of a new primary.
    Role {
        world: WorldId,
        role: Role,
        epoch: Epoch,
    },
    /// A copy began or ceased to serve clients; if it ceased, why.
    Serving {
        world: WorldId,
        refusal: Option<String>,
    },
    /// A suspect copy has caught up, durably, and takes part again.
    Cleared { world: WorldId, through: LogIndex },
    /// A copy can go no further.
    Stopped { world: WorldId, reason: String },
    /// After [`HandOver`](crate::ReplicatorEvent::HandOver): the process can exit unnoticed.
    Drained,
}

/// How much a [`Report`] matters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Severity {
    Info,
    Warning,
    Error,
}

impl Report {
    /// How much it matters.
    pub fn severity(&self) -> Severity {
        match self {
            Self::Stopped { .. } => Severity::Error,
            Self::Link { up: false, .. } => Severity::Warning,
            Self::Serving {
                refusal: Some(_), ..
            } => Severity::Warning,
            _ => Severity::Info,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Doubt(doubt) => write!(out, "{doubt}; checking with the other nodes"),
            Self::Link { peer, up: true } => write!(out, "node {peer} is within reach"),
            Self::Link { peer, up: false } => write!(out, "node {peer} is out of reach"),
            Self::Role { world, role, epoch } => {
                write!(out, "world {world}: {} in epoch {epoch}", role.name())
            }
            Self::Serving {
                world,
                refusal: None,
            } => write!(out, "world {world}: serving"),
            Self::Serving {
                world,
                refusal: Some(reason),
            } => {
                write!(out, "world {world}: not serving: {reason}")
            }
            Self::Cleared { world, through } => {
                write!(out, "world {world}: caught up through entry {through}")
            }
            Self::Stopped { world, reason } => write!(out, "world {world}: stopped: {reason}"),
            Self::Drained => write!(out, "every world has been handed over"),
        }
    }
}
