//! Administrators' tokens: checking what one allows, and the owner's requests to issue, list and
//! revoke them.

use rand::Rng;
use reprise_actor::{RequestKind, Ticket, TokenRequest};
use reprise_types::input::{Action, Invocation};
use reprise_types::{Error, ErrorCode, Identity, Type, WorldId, probe};
use reprise_world::directory::{self, Grant};
use serde_json::{Value as Json, json};

use super::steps::Stepped;
use super::{Errand, Step, Wait};
use crate::Gateway;

impl Gateway {
    /// Returns whether the errand may go on, or must first wait for this node's directory to be up
    /// to date. So no node accepts a token once its revocation has been acknowledged.
    pub(super) fn authorize(&self, errand: &mut Errand) -> Result<bool, Error> {
        let Some((bearer, need)) = &errand.unchecked else {
            return Ok(true);
        };
        let verdict = bearer.check(*need, &errand.name, &self.listing);

        // These are wanted most when the directory has no primary.
        let is_urgent = matches!(errand.kind, RequestKind::Status);
        let trusts_listing = verdict.is_ok() && (is_urgent || probe::planted("trust-stale-grant"));
        if bearer.is_revocable() && errand.synced.is_none() && !trusts_listing {
            return Ok(false);
        }
        errand.unchecked = None;
        verdict.map(|()| true)
    }

    pub(super) fn manage_tokens(
        &mut self,
        ticket: Ticket,
        errand: &Errand,
        request: &TokenRequest,
    ) -> Stepped {
        if errand.synced.is_none() {
            return Ok(self.sync(WorldId::DIRECTORY, ticket));
        }
        let is_logged = matches!(errand.wait, Wait::Answer { .. });
        if !is_logged && let Some(change) = self.change_to_tokens(request)? {
            let change = Action::Invoke(change);
            return self.propose(WorldId::DIRECTORY, ticket, errand, change, Type::UNIT);
        }

        Ok(Step::Respond(match request {
            TokenRequest::Issue(grant) => {
                let holder = self.grantee(&grant.name)?;
                let token = self.process.config.token_of(holder);
                json!({"name": grant.name, "identity": holder.to_string(), "token": token})
            }
            TokenRequest::List | TokenRequest::Revoke(_) => {
                let grants = directory::grants(self.listing.tables());
                json!({"tokens": grants.map(describe).collect::<Json>()})
            }
        }))
    }

    fn change_to_tokens(&mut self, request: &TokenRequest) -> Result<Option<Invocation>, Error> {
        Ok(match request {
            TokenRequest::List => None,
            TokenRequest::Issue(grant) => Some(directory::issue_token(self.random.random(), grant)),
            TokenRequest::Revoke(name) => {
                (self.grantee(name)?.administrator_number()).map(directory::revoke_token)
            }
        })
    }

    fn grantee(&self, name: &str) -> Result<Identity, Error> {
        let unknown = || ErrorCode::UnknownPath.because(format!("no token is named `{name:.64}`"));
        directory::grantee(self.listing.tables(), name).ok_or_else(unknown)
    }
}

fn describe((holder, grant): (Identity, Grant)) -> Json {
    json!({
        "name": grant.name,
        "identity": holder.to_string(),
        "worlds": grant.worlds,
        "write": grant.may_write,
        "ceiling_us": grant.ceiling_us,
        "quota_bytes": grant.quota_bytes,
        "max_worlds": grant.max_worlds,
    })
}
