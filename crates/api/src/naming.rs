//! Which world a request means, when its name may have passed from one to another.
//!
//! One that gives a nonce means that world and no other. One that does not means the world that had
//! the name when it was sent. The node cannot tell when that was, but it knows if it has kept the request
//! waiting, or has been paused. A world that has appeared since is then safe from it.
//!
//! Nothing shows that a request was held up before it reached the node. So one without a nonce may destroy
//! nothing in a world whose name another may have had.
//!
//! A status gives the nonce, but is answered even by a copy that is cut off. So it first seeks a majority's word that
//! its world still has the name, and without that it gives none.

use std::collections::VecDeque;

use reprise_actor::{
    DirectorySnapshot, FleetRequest, Pulse, RequestKind, Ticket, Until, unknown_world,
};
use reprise_auth::Need;
use reprise_directory::{self as directory, WorldRow};
use reprise_types::limits::MAX_MODULE_BYTES;
use reprise_types::probe::reached;
use reprise_types::{Error, ErrorCode, Moment, WorldId, WorldNonce};

use crate::Api;
use crate::limits::publish_timeout;
use crate::{PendingRequest, Requester, Step, Wait};

/// When this gateway has lately heard of new worlds, each time with the newest that it knew before.
#[derive(Default)]
pub(crate) struct Arrivals(VecDeque<(Moment, WorldId)>);

impl Arrivals {
    pub(crate) fn note(&mut self, old: &DirectorySnapshot, new: &DirectorySnapshot, now: Moment) {
        let [before, after] = [old, new].map(|it| directory::newest_world(it.tables()));
        if after > before {
            // No request lasts longer.
            let is_old =
                |it: &mut (Moment, _)| now.since(it.0) > publish_timeout(MAX_MODULE_BYTES) * 2;
            while self.0.pop_front_if(is_old).is_some() {}
            self.0.push_back((now, before));
        }
    }

    fn has_come_since(&self, world: WorldId, moment: Moment) -> bool {
        let next = self.0.get(self.0.partition_point(|it| it.0 <= moment));
        next.is_some_and(|&(_, newest)| world > newest)
    }
}

/// Whose word a request for a status has last waited for.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Witness {
    #[default]
    NoneYet,
    /// The directory's voters, who say which world has the name.
    Directory,
    /// The world's own, who answer only while it has not ended.
    World,
    /// It waits for no more.
    NoneLeft,
}

impl Api<'_> {
    /// The sync that would show a status to be of the world that has the name, if one is needed and worth trying.
    pub(crate) fn confirm_name(
        &mut self,
        ticket: Ticket,
        pending: &mut PendingRequest,
    ) -> Option<Step> {
        let last = std::mem::replace(&mut pending.witness, Witness::NoneLeft);
        if pending.is_name_confirmed() {
            return None;
        }
        let route = self.host.route(WorldId::DIRECTORY);
        if last == Witness::NoneYet && route.cut_off().or(route.stopped()).is_none() {
            pending.witness = Witness::Directory;
            return Some(self.sync(WorldId::DIRECTORY, ticket));
        }
        let world = self.directory.world(&pending.name)?;
        let is_serving = self.host.known_route(world)?.refusal().is_none();
        (matches!(last, Witness::NoneYet | Witness::Directory) && is_serving).then(|| {
            (pending.witness, pending.world) = (Witness::World, Some(world));
            self.sync(world, ticket)
        })
    }

    /// Returns whether the request is waiting for a witness. It goes on without one that is out of reach, or slow.
    pub(crate) fn follow_witness(&mut self, ticket: Ticket) -> bool {
        let pending = &self.requests.pending[&ticket];
        let (Witness::Directory | Witness::World, &Wait::Sync(world)) =
            (pending.witness, &pending.wait)
        else {
            return false;
        };
        let patience = self.process.config.tuning.input_retry * 2;
        let is_overdue = self.now >= pending.waiting_since + patience;
        if (is_overdue || self.host.route(world).cut_off().is_some())
            && let Some(pending) = self.requests.pending.remove(&ticket)
        {
            // The sync may yet be answered.
            let ticket = self.host.issue_ticket();
            self.proceed(ticket, pending);
        }
        true
    }

    /// The world that a request means, if this node's directory snapshot has it.
    pub(crate) fn meant_world(&self, pending: &PendingRequest) -> Result<Option<WorldRow>, Error> {
        let row = directory::find(self.directory.tables(), &pending.name);
        if let Some(nonce) = pending.nonce {
            return Ok(row.filter(|row| row.nonce == nonce.0));
        }
        let is_later = |(row, sent_at): (&WorldRow, Moment)| {
            (self.requests.arrivals).has_come_since(row.id, sent_at + Pulse::SLACK)
        };
        if row.as_ref().zip(pending.sent_at()).is_some_and(is_later) {
            reached("node: a request may be older than the world that it names");
            return Err(ErrorCode::Unavailable.because(format!(
                "this node has been out of touch, and the request may be for an earlier world named \
                 `{}`; send it again",
                pending.name
            )));
        }
        Ok(row)
    }

    /// Whether a request may have been sent to an earlier world of its name, and held up on its way.
    pub(crate) fn may_mean_a_namesake(&self, pending: &PendingRequest) -> bool {
        pending.nonce.is_none()
            && directory::last_position(self.directory.tables(), &pending.name).is_some()
    }

    /// Whatever would destroy a world's data calls this first, with what it would do.
    pub(crate) fn require_nonce(&self, pending: &PendingRequest, deed: &str) -> Result<(), Error> {
        if self.may_mean_a_namesake(pending) {
            reached("node: a request that destroys may mean an earlier world");
            return Err(WorldNonce::required_to(deed));
        }
        Ok(())
    }

    /// As `meant_world`, for a request that has brought the directory snapshot up to date.
    pub(crate) fn listed_world(&self, pending: &PendingRequest) -> Result<WorldRow, Error> {
        (self.meant_world(pending)?).ok_or_else(|| pending.unknown_world())
    }
}

impl PendingRequest {
    pub(crate) fn world(&self) -> Option<WorldId> {
        self.world
    }

    /// Whether its world is known to be the one that its caller means.
    pub(crate) fn is_name_confirmed(&self) -> bool {
        self.nonce.is_some() || self.synced.is_some()
    }

    /// How early it may have been sent, if it could harm a world that it was not meant for.
    fn sent_at(&self) -> Option<Moment> {
        match &self.kind {
            RequestKind::Fleet(FleetRequest::DeleteWorld { .. } | FleetRequest::SetAccess(_)) => {
                Some(self.paused_at.unwrap_or(self.began_at))
            }
            // It has just created the world.
            _ if matches!(self.wait, Wait::Answer { .. }) => None,
            RequestKind::Publish(it) if it.until == Until::Planned => None,
            // A module is compiled, and a token is checked, before the name is looked up. A world that had
            // the name when the request came may have lost it by then.
            RequestKind::Publish(_)
            | RequestKind::Restore { .. }
            | RequestKind::Import { .. }
            | RequestKind::Write { .. }
            | RequestKind::DisposeOfTimers { .. }
            | RequestKind::SetQuota { .. }
            | RequestKind::Permit(Need::Manage) => {
                let was_taken = matches!(self.requester, Requester::Http(_, Some(_), _));
                self.paused_at.or(was_taken.then_some(self.began_at))
            }
            _ => None,
        }
    }

    pub(crate) fn unknown_world(&self) -> Error {
        match self.nonce {
            None => unknown_world(&self.name),
            Some(nonce) => ErrorCode::UnknownWorld.because(format!(
                "there is no world `{:.64}` with the nonce {nonce}; it may have been deleted",
                self.name
            )),
        }
    }
}
