//! What a request can need, and whether a bearer has it.

use reprise_directory::{self as directory, covers};
use reprise_store::Tables;
use reprise_types::{Error, ErrorCode, Identity};

use super::Bearer;

/// What a request needs its bearer to be allowed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// To see what a player of the world sees.
    Look,
    /// To call its reducers.
    Act,
    /// To see what only its administrators do.
    Inspect,
    /// To create or delete it, or change its module or its copies.
    Manage,
    /// To inspect every world.
    Oversee,
    /// To be the cluster's owner.
    Own,
}

impl Bearer {
    /// Fails unless the bearer may do this to the named world, whether or not there is one.
    /// `listed` is the directory's tables, which hold what each administrator was granted.
    pub fn check(&self, need: Need, world: &str, listed: &Tables) -> Result<(), Error> {
        use Need::{Act, Look, Manage, Oversee, Own};

        if self.identity == Identity::OWNER {
            return Ok(());
        }
        let grant = match self.is_revocable() {
            true => Some(directory::grant_to(listed, self.identity).ok_or_else(revoked)?),
            false => None,
        };
        let worlds = grant.as_ref().map_or(&self.worlds, |grant| &grant.worlds);

        let problem = match (need, &grant) {
            (_, None) if !matches!(need, Look | Act) => "that needs an admin token".to_owned(),
            (Own, _) => "that needs the cluster's own admin token".to_owned(),
            (Oversee, _) if covers(worlds, "") => return Ok(()),
            (Oversee, _) => "that needs a token for every world".to_owned(),
            _ if !covers(worlds, world) => format!("this token is not for `{world:.64}`"),
            (Act | Manage, Some(grant)) if !grant.may_write => return Err(only_reads()),
            _ => return Ok(()),
        };
        Err(ErrorCode::Forbidden.because(problem))
    }
}

/// The error for a token that has been revoked.
pub fn revoked() -> Error {
    ErrorCode::Unauthenticated.because("this token has been revoked")
}

/// The error for a write with a token that may only read.
pub fn only_reads() -> Error {
    ErrorCode::Forbidden.because("this token may only read")
}
