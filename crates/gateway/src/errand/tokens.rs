//! Administrators' tokens: checking what one allows, and the owner's requests to issue, list and
//! revoke them.

use rand::Rng;
use reprise_actor::{RequestKind, Ticket, TokenRequest};
use reprise_auth::revoked;
use reprise_directory::{self as directory, Grant};
use reprise_types::input::Action;
use reprise_types::{Error, ErrorCode, Identity, Type, WorldId, probe};
use serde_json::{Value as Json, json};

use super::steps::Stepped;
use super::{Errand, Step, Wait};
use crate::Gateway;

impl Gateway {
    /// Returns whether the errand may go on, or must first wait for this node's directory to be up
    /// to date. So no node accepts a token once its revocation has been committed.
    pub(super) fn authorize(&mut self, errand: &mut Errand) -> Result<bool, Error> {
        let Some((bearer, need)) = &errand.unchecked else {
            return self.check_still_allowed(errand).map(|()| true);
        };
        let verdict = bearer.check(*need, &errand.name, self.listing.tables());

        let trusts_listing = verdict.is_ok() && probe::planted("trust-stale-grant");
        if bearer.is_revocable() && errand.synced.is_none() && !trusts_listing {
            return Ok(false);
        }
        (errand.is_revocable, errand.unchecked) = (bearer.is_revocable(), None);
        verdict?;
        if errand.is_revocable {
            self.leases.keep_renewing(self.now);
        }
        self.check_still_allowed(errand).map(|()| true)
    }

    /// For an errand that has waited long enough. A status is wanted most when the directory does not
    /// answer, so a token that is good as far as this node has heard gets the one that a player would.
    pub(super) fn fail_or_show_less(&mut self, mut errand: Errand, error: Error) {
        let seems_good = (errand.unchecked.take()).is_some_and(|(bearer, need)| {
            bearer
                .check(need, &errand.name, self.listing.tables())
                .is_ok()
        });
        if !(seems_good && matches!(errand.kind, RequestKind::Status)) {
            return self.fail(errand.asker, error);
        }
        errand.caller = Identity::guest(0);
        // The directory may yet answer under the old one.
        let ticket = self.issue_ticket(0);
        self.proceed(ticket, errand);
    }

    /// An errand can take a minute. It takes no step, and is shown nothing, on an old check of its token.
    pub(super) fn check_still_allowed(&self, errand: &Errand) -> Result<(), Error> {
        if !errand.is_revocable {
            return Ok(());
        }
        let verdict = match directory::grant_to(self.listing.tables(), errand.caller) {
            Some(_) => self.leases.check(errand.began_at, self.now),
            None => Err(revoked()),
        };
        verdict.map_err(|error| match errand.wait {
            Wait::Result | Wait::Sync(_) | Wait::Founding | Wait::Planning
                if errand.earlier_key.is_none() =>
            {
                error
            }
            _ => ErrorCode::Unknown.because(format!("{}; it may have run", error.message)),
        })
    }

    /// Comes before any input is proposed again. An errand that waits for a job is left until that is
    /// done, since its lease may have been renewed by then.
    pub(super) fn end_disallowed_errands(&mut self) {
        let errands = self.errands.iter();
        let active = errands.filter(|(_, it)| !matches!(it.wait, Wait::Result));
        let ended =
            active.filter_map(|(&ticket, it)| Some((ticket, self.check_still_allowed(it).err()?)));
        for (ticket, error) in ended.collect::<Vec<_>>() {
            let errand = self.errands.remove(&ticket).expect("it was just seen");
            self.fail(errand.asker, error);
        }
    }

    pub(crate) fn has_revocable_errands(&self) -> bool {
        self.errands.values().any(|it| it.is_revocable)
    }

    pub(super) fn manage_tokens(
        &mut self,
        ticket: Ticket,
        errand: &Errand,
        request: &TokenRequest,
    ) -> Stepped {
        if let TokenRequest::Revoke(name) = request {
            return self.revoke(ticket, errand, name);
        }
        if errand.synced.is_none() {
            return Ok(self.sync(WorldId::DIRECTORY, ticket));
        }
        let TokenRequest::Issue(grant) = request else {
            return Ok(self.list_tokens());
        };
        if !matches!(errand.wait, Wait::Answer { .. }) {
            let change = Action::Invoke(directory::issue_token(self.random.random(), grant));
            return self.propose(WorldId::DIRECTORY, ticket, errand, change, Type::UNIT);
        }
        let holder = self.grantee(&grant.name)?;
        let token = self.process.config.auth.token_of(holder)?;
        let issued = json!({"name": grant.name, "identity": holder.to_string(), "token": token});
        Ok(Step::Respond(issued))
    }

    /// A name that is not listed is waited for too: this may repeat a request whose answer was lost.
    fn revoke(&mut self, ticket: Ticket, errand: &Errand, name: &str) -> Stepped {
        let wait = |until, was_listed| Ok(Step::Wait(Wait::Leases { until, was_listed }));
        let expiry = self.now + self.leases.longest();
        match errand.wait {
            Wait::Leases { until, was_listed } if self.now < until => wait(until, was_listed),
            Wait::Leases { was_listed, .. } if was_listed => Ok(self.list_tokens()),
            Wait::Leases { .. } => Err(unknown_token(name)),
            Wait::Answer { .. } => wait(expiry, true),
            _ if errand.synced.is_none() => Ok(self.sync(WorldId::DIRECTORY, ticket)),
            _ => {
                let holder = directory::grantee(self.listing.tables(), name);
                let Some(number) = holder.and_then(Identity::administrator_number) else {
                    return wait(expiry, false);
                };
                let change = Action::Invoke(directory::revoke_token(number));
                self.propose(WorldId::DIRECTORY, ticket, errand, change, Type::UNIT)
            }
        }
    }

    fn list_tokens(&self) -> Step {
        let grants = directory::grants(self.listing.tables());
        Step::Respond(json!({"tokens": grants.map(describe).collect::<Json>()}))
    }

    fn grantee(&self, name: &str) -> Result<Identity, Error> {
        directory::grantee(self.listing.tables(), name).ok_or_else(|| unknown_token(name))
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
        "ceiling_us": grant.ceiling_us,
        "quota_bytes": grant.quota_bytes,
        "max_worlds": grant.max_worlds,
    })
}
