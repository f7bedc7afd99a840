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
    /// To call at least one of them.
    Call,
    /// To see what only its administrators do.
    Inspect,
    /// To create or delete it, or change its module or its copies.
    Manage,
    /// To be an administrator of any world.
    Administer,
    /// To inspect every world.
    Oversee,
    /// To be the cluster's owner.
    Own,
}

impl Bearer {
    /// Fails unless the bearer may do this to the named world, whether or not there is one.
    /// `listed` is the directory's tables, which hold what each administrator was granted.
    pub fn check(&self, need: Need, world: &str, listed: &Tables) -> Result<(), Error> {
        self.check_for((need, None), world, listed)
    }

    /// The same, for a request that may be a call of the reducer that is named.
    pub fn check_for(
        &self,
        (need, reducer): (Need, Option<&str>),
        world: &str,
        listed: &Tables,
    ) -> Result<(), Error> {
        use Need::{Act, Call, Look, Manage, Oversee, Own};

        if self.identity == Identity::OWNER {
            return Ok(());
        }
        let grant = match self.is_revocable() {
            true => Some(directory::grant_to(listed, self.identity).ok_or_else(revoked)?),
            false => None,
        };
        let worlds = grant.as_ref().map_or(&self.worlds, |grant| &grant.worlds);

        let problem = match (need, &grant) {
            (_, None) if !matches!(need, Look | Act | Call) => {
                "that needs an admin token".to_owned()
            }
            (_, Some(grant)) if !grant.reducers.is_empty() => {
                let is_named =
                    reducer.is_some_and(|name| grant.reducers.iter().any(|it| it == name));
                match (need == Call || is_named) && covers(worlds, world) {
                    true => return Ok(()),
                    false => format!(
                        "this token may only call {} in {}, over HTTP",
                        grant.reducers.join(", "),
                        worlds.join(", ")
                    ),
                }
            }
            (Own, _) => "that needs the cluster's own admin token".to_owned(),
            (Need::Administer, _) => return Ok(()),
            (Oversee, _) if covers(worlds, "") => return Ok(()),
            (Oversee, _) => "that needs a token for every world".to_owned(),
            _ if !covers(worlds, world) => format!("this token is not for `{world:.64}`"),
            (Act | Call | Manage, Some(grant)) if !grant.may_write => return Err(only_reads()),
            _ if self.is_shut_out_of(world, listed) => format!(
                "`{world}` is closed to players, and {} is not one of its testers; see `reprise world \
                 open` and `reprise world close --testers`",
                self.identity
            ),
            _ => return Ok(()),
        };
        Err(ErrorCode::Forbidden.because(problem))
    }

    /// Fails unless the bearer could enter this match of a template. A new one is closed as its template is.
    pub fn check_match(&self, template: &str, key: &str, listed: &Tables) -> Result<(), Error> {
        let name = directory::match_name(template, key);
        self.check(Need::Act, &name, listed)?;
        let will_be_closed = !self.identity.is_owner()
            && directory::find(listed, &name).is_none()
            && directory::is_closed_to(listed, template, self.identity);
        match will_be_closed && !self.is_meant_for(&name) {
            true => Err(ErrorCode::Forbidden.because(format!(
                "`{template}` is closed to players, so a token must name `{name:.64}` in full to make it"
            ))),
            false => Ok(()),
        }
    }

    /// Whether this is a player whom the world is closed to. A token that was meant for it opens it.
    pub fn is_shut_out_of(&self, world: &str, listed: &Tables) -> bool {
        !self.identity.is_owner()
            && directory::is_closed_to(listed, world, self.identity)
            && !self.is_meant_for(world)
    }

    /// Whether the issuer has named the world in full, for this player. A pattern does not count, since `ember*` may
    /// have been written before `ember-staging` was made.
    fn is_meant_for(&self, world: &str) -> bool {
        !self.has_default_worlds && self.worlds.iter().any(|it| it == world)
    }
}

/// The error for a token that has been revoked.
pub fn revoked() -> Error {
    ErrorCode::Unauthenticated.because("this token has been revoked")
}

/// The error for a write with a token that may only read.
pub fn only_reads() -> Error {
    ErrorCode::Forbidden
        .because("this token may only read; issue one with `--write` to change anything")
}
