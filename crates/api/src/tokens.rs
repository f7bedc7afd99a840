//! Administrators' tokens: checking what one allows, and the owner's requests to issue, list and
//! revoke them.

use rand::Rng;
use reprise_actor::{Ticket, TokenRequest};
use reprise_auth::revoked;
use reprise_directory::{self as directory, Grant};
use reprise_types::input::Action;
use reprise_types::{Error, ErrorCode, Features, Identity, Type, WorldId, probe};
use serde_json::{Value as Json, json};

use crate::Api;
use crate::steps::Stepped;
use crate::{PendingRequest, Step, Wait};

impl Api<'_> {
    /// Returns whether the request may go on, or must first wait for this node's directory to be up
    /// to date. So no node accepts a token once its revocation has been committed.
    pub(crate) fn authorize(&mut self, pending: &mut PendingRequest) -> Result<bool, Error> {
        let Some((bearer, need)) = &pending.unchecked else {
            return self.check_still_allowed(pending).map(|()| true);
        };
        let reducer = match &pending.kind {
            reprise_actor::RequestKind::Call { reducer, .. } => Some(reducer.as_str()),
            _ => None,
        };
        let listed = self.directory.tables();
        let mut verdict = bearer.check_for((*need, reducer), &pending.name, listed);
        if let Some(key) = pending.match_key() {
            verdict = verdict.and_then(|()| bearer.check_match(&pending.name, key, listed));
        }

        if !bearer.is_revocable() {
            // A player is checked at every step, since a world that this node has yet to hear of may be
            // closed. One that is closed may have been opened.
            let is_shut_out = || bearer.is_shut_out_of(&pending.name, self.directory.tables());
            return match verdict {
                Err(_) if pending.synced.is_none() && is_shut_out() => Ok(false),
                Ok(()) if probe::planted("check-a-player-once") => {
                    pending.unchecked = None;
                    Ok(true)
                }
                verdict => verdict.map(|()| true),
            };
        }

        let trusts_directory = verdict.is_ok() && probe::planted("trust-stale-grant");
        if pending.synced.is_none() && !trusts_directory {
            return Ok(false);
        }
        (pending.is_revocable, pending.unchecked) = (true, None);
        verdict?;
        self.host.keep_renewing_lease();
        self.check_still_allowed(pending).map(|()| true)
    }

    /// A request can take a minute. It takes no step, and is shown nothing, on an old check of its token.
    pub(crate) fn check_still_allowed(&self, pending: &PendingRequest) -> Result<(), Error> {
        if !pending.is_revocable {
            return Ok(());
        }
        let verdict = match directory::grant_to(self.directory.tables(), pending.caller) {
            Some(_) => self.host.check_lease(pending.began_at),
            None => Err(revoked()),
        };
        verdict.map_err(|error| match pending.wait {
            Wait::Result | Wait::Sync(_) | Wait::Founding | Wait::Planning
                if pending.earlier_key.is_none() =>
            {
                error
            }
            _ => ErrorCode::Unknown.because(format!("{}; it may have run", error.message)),
        })
    }

    /// Comes before any input is proposed again. A request that waits for a job is left until that is
    /// done, since its lease may have been renewed by then.
    pub(crate) fn end_disallowed_requests(&mut self) {
        let pending_requests = self.requests.pending.iter();
        let active = pending_requests.filter(|(_, it)| !matches!(it.wait, Wait::Result));
        let ended =
            active.filter_map(|(&ticket, it)| Some((ticket, self.check_still_allowed(it).err()?)));
        for (ticket, error) in ended.collect::<Vec<_>>() {
            let pending = self
                .requests
                .pending
                .remove(&ticket)
                .expect("it was just seen");
            self.fail(pending.requester, error);
        }
    }

    /// Whether any request rests on a token that may yet be revoked.
    pub fn has_revocable_requests(&self) -> bool {
        self.requests.pending.values().any(|it| it.is_revocable)
    }

    pub(crate) fn manage_tokens(
        &mut self,
        ticket: Ticket,
        pending: &PendingRequest,
        request: &TokenRequest,
    ) -> Stepped {
        if let TokenRequest::Revoke(name) = request {
            return self.revoke(ticket, pending, name);
        }
        if pending.synced.is_none() {
            return Ok(self.sync(WorldId::DIRECTORY, ticket));
        }
        let TokenRequest::Issue(grant) = request else {
            return Ok(self.list_tokens());
        };
        if !matches!(pending.wait, Wait::Answer { .. }) {
            let (listed, random) = (self.directory.tables(), self.random.random());
            let number = directory::token_number(listed, &grant.name, random);
            let change = Action::Invoke(directory::issue_token(number, grant));
            return self.propose(WorldId::DIRECTORY, ticket, pending, change, Type::UNIT);
        }
        let holder = self.grantee(&grant.name)?;
        let token = self.process.config.auth.token_of(holder)?;
        let issued = json!({"name": grant.name, "identity": holder.to_string(), "token": token});
        Ok(Step::Respond(issued))
    }

    /// A name that is not listed is waited for too: this may repeat a request whose answer was lost.
    fn revoke(&mut self, ticket: Ticket, pending: &PendingRequest, name: &str) -> Stepped {
        let wait = |until, was_listed| Ok(Step::Wait(Wait::Leases { until, was_listed }));
        let expiry = self.now + self.host.longest_lease();
        match pending.wait {
            Wait::Leases { until, was_listed } if self.now < until => wait(until, was_listed),
            Wait::Leases { was_listed, .. } if was_listed => Ok(self.list_tokens()),
            Wait::Leases { .. } => Err(unknown_token(name)),
            Wait::Answer { .. } => wait(expiry, true),
            _ if pending.synced.is_none() => Ok(self.sync(WorldId::DIRECTORY, ticket)),
            _ => {
                let holder = directory::grantee(self.directory.tables(), name);
                let Some(number) = holder.and_then(Identity::administrator_number) else {
                    return wait(expiry, false);
                };
                let change = Action::Invoke(directory::revoke_token(number));
                self.propose(WorldId::DIRECTORY, ticket, pending, change, Type::UNIT)
            }
        }
    }

    /// The bits of a token's name, if its number lacks them and the world can be told.
    pub(crate) fn missing_name_bits(&mut self, world: WorldId, caller: Identity) -> Option<u64> {
        let number = caller.administrator_number()?;
        let name = directory::grant_to(self.directory.tables(), caller)?.name;
        let bits = directory::name_bits(&name);
        let takes_names = self.features_of(world).receipts_outlive_tokens
            || Features::at(self.directory.revision()).receipts_outlive_tokens;
        (takes_names && number & Identity::TOKEN_NAME_BITS != bits).then_some(bits)
    }

    fn list_tokens(&self) -> Step {
        let grants = directory::grants(self.directory.tables());
        Step::Respond(json!({"tokens": grants.map(describe).collect::<Json>()}))
    }

    fn grantee(&self, name: &str) -> Result<Identity, Error> {
        directory::grantee(self.directory.tables(), name).ok_or_else(|| unknown_token(name))
    }
}

fn unknown_token(name: &str) -> Error {
    ErrorCode::UnknownPath.because(format!("no token is named `{name:.64}`"))
}

fn describe((holder, grant): (Identity, Grant)) -> Json {
    json!({
        "name": grant.name,
        "identity": holder.to_string(),
        "worlds": grant.worlds,
        "write": grant.may_write,
        "reducers": grant.reducers,
        "ceiling_us": grant.ceiling_us,
        "quota_bytes": grant.quota_bytes,
        "max_worlds": grant.max_worlds,
    })
}
