//! Requests about templates and their matches. A request only has a match listed, and waits: the match's own primary
//! fills it, so a request that is cut short leaves nothing half made.

use rand::Rng;
use reprise_actor::limits::MAX_TEMPLATE_BYTES;
use reprise_actor::{FleetRequest, RequestKind, Ticket, ToReplicator};
use reprise_directory::{self as directory, Match, Template, WorldRow};
use reprise_types::input::{Action, Invocation};
use reprise_types::probe::reached;
use reprise_types::settings::MatchTerms;
use reprise_types::{Answer, Error, ErrorCode, Features, WorldId, WorldNonce};
use serde_json::{Value as Json, json};

use crate::steps::Stepped;
use crate::{Api, PendingRequest, Step, Wait};

impl PendingRequest {
    /// The key of the match that it asks for, if it asks for one.
    pub(crate) fn match_key(&self) -> Option<&str> {
        match &self.kind {
            RequestKind::Fleet(FleetRequest::CreateMatch(key)) => Some(key),
            _ => None,
        }
    }

    /// Whether the directory has just run its creation of a match, which was proposed unsynced.
    pub(crate) fn is_unsynced_creation(&self, answer: &Answer) -> bool {
        self.match_key().is_some() && self.synced.is_none() && matches!(answer, Answer::Ran(_))
    }

    /// The game has let the caller in. From here on, a request for a match is the directory's business alone.
    pub(crate) fn on_admitted(&mut self) {
        self.is_admitted = true;
        if self.match_key().is_some() {
            (self.world, self.synced) = (None, None);
        }
    }
}

impl Api<'_> {
    /// Whether a player who would make a match must first be let in by its template's `connect`.
    pub(crate) fn must_ask_template(&self, pending: &PendingRequest) -> bool {
        let is_new = |key| {
            let name = directory::match_name(&pending.name, key);
            pending.world.is_some() || directory::find(self.directory.tables(), &name).is_none()
        };
        !pending.is_admitted && pending.match_key().is_some_and(is_new)
    }

    pub(crate) fn template_change(
        &self,
        pending: &PendingRequest,
        terms: Option<Template>,
    ) -> Result<Invocation, Error> {
        let (live, needed) = (self.directory.revision(), Features::SINCE.matches);
        if !Features::at(live).matches {
            return Err(ErrorCode::Unavailable.because(format!(
                "there are no templates before revision {needed}, and the cluster is at {live}; it rises once \
                 every node runs a new enough binary, without --max-revision"
            )));
        }
        let row = self.listed_world(pending)?;
        if terms.is_some() {
            self.check_template_size(&row)?;
        }
        Ok(directory::set_template(row.id, terms))
    }

    pub(crate) fn match_adoption(
        &self,
        pending: &PendingRequest,
        terms: &MatchTerms,
    ) -> Result<Invocation, Error> {
        let (live, needed) = (self.directory.revision(), Features::SINCE.restores_matches);
        if live < needed {
            return Err(ErrorCode::Forbidden.because(format!(
                "a world can become a match again only from revision {needed}, and the cluster is at {live}"
            )));
        }
        let (world, tables) = (self.listed_world(pending)?.id, self.directory.tables());
        Ok(directory::adopt_match(&Match::on_terms(
            tables, world, terms,
        )))
    }

    /// What has the match listed, unless it is already. All of a party ask for the same one.
    pub(crate) fn match_creation(
        &self,
        pending: &PendingRequest,
        key: &str,
        nonce: u64,
    ) -> Result<Option<Invocation>, Error> {
        let (row, tables) = (self.listed_world(pending)?, self.directory.tables());
        // A refusal is not logged, so a player cannot fill the directory's log with them.
        if directory::check_match(tables, row.id, key, pending.caller)?.is_some() {
            return Ok(None);
        }
        self.check_template_size(&row)?;
        let lost = self.process.lost_disks.all();
        Ok(Some(directory::create_match(
            row.id,
            key,
            pending.caller,
            nonce,
            &lost,
        )))
    }

    /// What an administrator's request may log before this node's directory is up to date. The rule checks all that
    /// [`match_creation`](Self::match_creation) does, and its answer brings the directory up to date.
    pub(crate) fn unsynced_match_creation(&mut self, pending: &PendingRequest) -> Option<Action> {
        let key = pending.match_key()?;
        let is_new = matches!(pending.wait, Wait::Result) && pending.caller.is_owner();
        if !is_new || self.host.route(WorldId::DIRECTORY).refusal().is_some() {
            return None;
        }
        let nonce = self.random.random();
        let creation = self.match_creation(pending, key, nonce).ok()?;
        creation.map(Action::Invoke)
    }

    /// The directory has run a creation that was proposed unsynced. If it has refused, the request begins again.
    pub(crate) fn on_unsynced_creation(&mut self, mut pending: PendingRequest, is_refused: bool) {
        pending.synced = Some(WorldId::DIRECTORY);
        if is_refused {
            reached("node: a match is refused by a later directory");
            pending.wait = Wait::Result;
        }
        // A repeat's answer must not be taken for that of the next input.
        let ticket = self.host.issue_ticket();
        self.proceed(ticket, pending);
    }

    fn check_template_size(&self, row: &WorldRow) -> Result<(), Error> {
        match self.placement(row.id).weight.bytes <= MAX_TEMPLATE_BYTES {
            true => Ok(()),
            false => Err(ErrorCode::TooLarge.because(format!(
                "a template's rows and indexes may take {} MiB, and `{}` has more; use `reprise fork`",
                MAX_TEMPLATE_BYTES >> 20, row.name
            ))),
        }
    }

    pub(crate) fn await_match(
        &mut self,
        ticket: Ticket,
        pending: &PendingRequest,
        key: &str,
    ) -> Stepped {
        let row = self.listed_match(pending, key)?;
        if self.now.since(pending.began_at) >= self.process.config.tuning.request_timeout {
            return Err(ErrorCode::Unknown.because(format!(
                "`{}` is listed, but has yet to be filled from `{}`; ask for it again",
                row.name, pending.name
            )));
        }
        self.tell_replicator(row.id, ToReplicator::AwaitStart(ticket));
        Ok(Step::Wait(Wait::Start(row.id)))
    }

    pub(crate) fn on_unfillable(&mut self, pending: &PendingRequest) {
        let error = ErrorCode::TooLarge.because(format!(
            "the rows of `{}` do not fit the match, whose quota is the lesser of its template's and its \
             token's, or else its nodes are nearly full",
            pending.name
        ));
        self.fail(pending.requester, error);
    }

    pub(crate) fn describe_match(
        &self,
        pending: &PendingRequest,
        key: &str,
    ) -> Result<Json, Error> {
        let row = self.listed_match(pending, key)?;
        let urls = (self.directory).urls_for(pending.caller, row.id, &self.process.config);
        Ok(json!({"name": row.name, "nonce": WorldNonce(row.nonce).to_string(), "urls": urls}))
    }

    fn listed_match(&self, pending: &PendingRequest, key: &str) -> Result<WorldRow, Error> {
        let row = directory::find(
            self.directory.tables(),
            &directory::match_name(&pending.name, key),
        );
        let row =
            row.filter(|it| !matches!(pending.wait, Wait::Start(awaited) if awaited != it.id));
        row.ok_or_else(|| {
            ErrorCode::Unavailable.because("that match has just been deleted; ask for it again")
        })
    }

    /// Adds to a world's description its terms if it is a template, and its origin if it is a match.
    pub(crate) fn with_match_terms(&self, world: WorldId, mut description: Json) -> Json {
        let tables = self.directory.tables();
        if let Some(it) = directory::template(tables, world) {
            description["template"] = json!({
                "max_matches": it.max_matches,
                "per_player": it.per_player,
                "guests": it.admits_guests,
                "expire_after_s": it.expire_after_s,
            });
        }
        if let Some(it) = directory::match_of(tables, world) {
            description["match"] = json!({
                "template": directory::world(tables, it.template).map(|it| it.name),
                "creator": it.creator.to_string(),
                "expire_after_s": it.expire_after_s,
            });
        }
        description
    }
}
