//! Deleting a world. Its primary is asked to get ready, and then to log its end. Only when that is
//! complete is the directory told, which frees the name and has the copies dropped. If it is
//! forced, the end need not be archived, and if there is none the copies are asked to abandon the world.

use reprise_actor::{EndRequest, Ending, Remains, Ticket, ToReplicator};
use reprise_directory as directory;
use reprise_types::input::Action;
use reprise_types::probe::{planted, reached};
use reprise_types::{Bytes, Error, ErrorCode, Features, Position, Type, WorldId};
use reprise_world::limits::MAX_FINAL_RECEIPTS_BYTES;
use serde_json::json;

use crate::Api;
use crate::steps::Stepped;
use crate::{PendingRequest, Step, Wait};

const OVERRIDE: &str = "`reprise world delete --force` (`?force=true`) needs no primary and no archive, \
    which may then lack writes";

/// How far a deletion has come.
#[derive(Clone, Default)]
pub(crate) struct Deletion {
    /// Whether the end may have been logged.
    is_ordered: bool,
    /// The primary's last word.
    heard: Option<Ending>,
    /// How near its copies are to abandoning it.
    abandoning: Option<Ending>,
    /// How far the world may have come.
    reach: Position,
    remains: Remains,
}

impl Api<'_> {
    /// The final receipts that have come with an order, if the directory can keep any.
    pub(crate) fn check_receipts(&self, receipts: Option<&Bytes>) -> Result<Option<Bytes>, Error> {
        if receipts.is_some_and(|it| it.len() > MAX_FINAL_RECEIPTS_BYTES) {
            return Err(ErrorCode::TooLarge.because("`receipts` is longer than any world's"));
        }
        let are_kept = Features::at(self.directory.revision()).keeps_final_receipts;
        Ok(receipts.filter(|_| are_kept).cloned())
    }

    pub(crate) fn delete(
        &mut self,
        ticket: Ticket,
        pending: &mut PendingRequest,
        is_forced: bool,
        idle_at: Option<Position>,
        receipts: Option<Bytes>,
    ) -> Stepped {
        if !self.knows_the_fleet(pending) {
            return Ok(self.await_fleet(ticket, pending));
        }
        let world = match pending.world {
            Some(world) => world,
            None => {
                let listed = self.listed_world(pending)?;
                self.require_nonce(pending, "delete it")?;
                listed.id
            }
        };
        pending.world = Some(world);
        let mut deletion = match &pending.wait {
            Wait::Ending(deletion) => deletion.clone(),
            _ => Deletion::default(),
        };
        let is_logged = matches!(pending.wait, Wait::Answer { .. });
        if is_logged || directory::is_deleted(self.directory.tables(), world) {
            return Ok(Step::Respond(json!({"deleted": pending.name})));
        }

        if let Some(position) = idle_at.filter(|&it| deletion.heard == Some(Ending::InUse(it))) {
            let problem = format!("`{}` is not idle at position {position}", pending.name);
            return Err(ErrorCode::Superseded.because(problem));
        }

        let waited = self.now.since(pending.began_at);
        let timeout = self.process.config.tuning.request_timeout;
        let is_complete = deletion.heard == Some(Ending::Complete) || planted("delete-without-end");
        let is_forcing = is_forced && waited >= timeout / 2;
        let seen = self.host.known_route(world).map(|it| it.position());
        let reach = deletion.reach.max(seen.unwrap_or_default());
        if is_complete || is_forcing && matches!(deletion.heard, Some(Ending::Unarchived(_))) {
            deletion.remains.receipts = deletion.remains.receipts.or(receipts);
            let delete = Action::Invoke(deletion.remains.deletion(world, reach));
            return self.propose(WorldId::DIRECTORY, ticket, pending, delete, Type::UNIT);
        }
        // The directory has as long again to answer.
        let is_abandoned = deletion.abandoning == Some(Ending::Complete);
        if waited >= timeout * if is_abandoned { 2 } else { 1 } {
            reached("node: a world cannot be deleted without force");
            return Err(deletion.failure(&pending.name));
        }
        let end = |request| ToReplicator::End {
            ticket,
            request,
            reach,
        };
        // Copies that abandon a world cannot tell whether it has been written to.
        if is_forcing && idle_at.is_none() {
            let is_order = matches!(deletion.abandoning, Some(Ending::Ready | Ending::Complete));
            deletion.is_ordered |= is_order;
            self.tell_replicator(world, end(EndRequest::Abandon { is_order }));
        }
        deletion.is_ordered |= is_forced && deletion.heard.is_some() || deletion.is_ready();
        let is_order = deletion.is_ordered;
        let request = match idle_at.filter(|_| is_order) {
            Some(position) => EndRequest::OrderIfIdle(position),
            // Before that revision, a world that has something to deliver is abandoned instead.
            None if is_order
                && is_forced
                && Features::at(self.directory.revision()).forced_ends =>
            {
                EndRequest::Force
            }
            None if is_order => EndRequest::Order,
            None => EndRequest::Prepare,
        };
        self.tell_replicator(world, end(request));
        Ok(Step::Wait(Wait::Ending(deletion)))
    }

    /// Only news that allows a next step is acted on at once, since each question gets an answer.
    pub(crate) fn on_ending(
        &mut self,
        ticket: Ticket,
        mut pending: PendingRequest,
        ending: Ending,
        reach: Position,
    ) {
        if let Ending::Archived(answer) = ending {
            return self.on_archived(ticket, pending, answer);
        }
        if let Wait::Ending(deletion) = &mut pending.wait {
            let ending = deletion.remains.take_from(ending);
            let is_complete = ending == Ending::Complete;
            (deletion.heard, deletion.reach) = (Some(ending), deletion.reach.max(reach));
            if is_complete || deletion.is_ready() && !deletion.is_ordered {
                return self.proceed(ticket, pending);
            }
        }
        self.requests.pending.insert(ticket, pending);
    }

    pub(crate) fn on_abandoning(
        &mut self,
        ticket: Ticket,
        mut pending: PendingRequest,
        ending: Ending,
    ) {
        if let Wait::Ending(deletion) = &mut pending.wait {
            deletion.abandoning = Some(ending);
        }
        self.requests.pending.insert(ticket, pending);
    }
}

impl Deletion {
    fn is_ready(&self) -> bool {
        matches!(self.heard, Some(Ending::Ready | Ending::Unarchived(_)))
    }

    fn failure(&self, name: &str) -> Error {
        let reason = match self.abandoning.as_ref().or(self.heard.as_ref()) {
            Some(Ending::Unready(reason) | Ending::Unarchived(reason)) => reason,
            Some(_) => "its end has not been committed",
            None => "it has no primary that this node can reach",
        };
        let advice = if self.abandoning.is_none() {
            OVERRIDE
        } else {
            ""
        };
        match self.is_ordered {
            false => ErrorCode::Unavailable.because(format!(
                "`{name}` cannot be deleted now, and nothing has changed: {reason}. {advice}"
            )),
            true => ErrorCode::Unknown.because(format!(
                "the deletion of `{name}` has begun, and may yet finish by itself: {reason}. Repeat \
                 it to be sure. {advice}"
            )),
        }
    }
}
