//! Making a copy of a world that has a past, when no order has paced that: it takes its turn in the node's
//! [queue](crate::host::copy_queue).
//!
//! A node with an empty disk cannot tell which worlds are played. So their primaries tell it.

use std::time::Duration;

use reprise_directory as directory;
use reprise_types::membership::{LEAST_SEATS, VoterId};
use reprise_types::probe::{planted, reached};
use reprise_types::{Features, LogIndex, Moment, WorldId};

use super::WorldCopy;
use crate::host::context::Context;
use crate::host::copy_queue::Urgency;
use crate::limits::{HURRY_TIMEOUTS, SNAPSHOT_FETCH_BYTES_PER_S};
use crate::peers::message::Message;

#[derive(Default)]
pub(super) struct Rebuild {
    step: Step,
    /// For the primary: when to tell a node that still has no copy that the world is played.
    hurry_at: Option<Moment>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Step {
    #[default]
    None,
    Waiting,
    /// It has had a place in the budget since this moment.
    Running(Moment),
    /// It has given that up, and has yet to serve.
    Overdue,
}

impl Rebuild {
    /// Whether the world's other copies would serve a request sooner.
    pub(super) fn is_under_way(&self) -> bool {
        self.step != Step::None
    }
}

impl WorldCopy {
    /// Whether a copy that is about to be made must wait for its turn.
    pub(super) fn awaits_its_turn(&mut self, context: &mut Context<'_>) -> bool {
        let (world, node) = (context.world, context.config().node);
        if !self.lifecycle.is_to_be_made()
            || world == WorldId::DIRECTORY
            || self.moves.is_arriving(node)
            || is_founder(context)
            || planted("rebuild-all-at-once")
        {
            return false;
        }
        let urgency = match self.is_played(world, &context.host) {
            true => Urgency::Played,
            false => Urgency::Idle,
        };
        let bytes = directory::move_cost(self.moves.listed_weight());
        let may_begin = context
            .shard
            .common()
            .rebuilds
            .request(world, bytes, urgency);
        self.rebuild.step = match may_begin {
            true => Step::Running(context.now()),
            false => Step::Waiting,
        };
        !may_begin
    }

    /// Gives up its place once it serves. So does one that cannot get on, or a few such would hold up all the rest.
    pub(super) fn review_rebuild(&mut self, context: &mut Context<'_>) {
        let next = match self.rebuild.step {
            Step::None => return,
            Step::Waiting if self.lifecycle.is_to_be_made() => return,
            _ if !self.is_held() || self.service.takes_clients() => Step::None,
            Step::Running(since) if !context.has_come(since + self.rebuild_time(context)) => return,
            // No other copy may be able to serve either, and the operator must hear why.
            _ if self.group.primary().is_none() => Step::None,
            Step::Waiting | Step::Running(_) | Step::Overdue => Step::Overdue,
        };
        context.shard.common().rebuilds.remove(context.world);
        if std::mem::replace(&mut self.rebuild.step, next) != next {
            context.again();
        }
    }

    fn rebuild_time(&self, context: &Context<'_>) -> Duration {
        if self.group.primary().is_none() {
            return context.tuning().node_lost / 4;
        }
        let seconds = self.moves.listed_weight().bytes / SNAPSHOT_FETCH_BYTES_PER_S;
        context.tuning().node_lost + Duration::from_secs(seconds)
    }

    /// How much of the log to run now. Only a new copy holds back, and only if its world serves without it.
    pub(super) fn give_way_to_players(
        &mut self,
        through: LogIndex,
        is_serving: bool,
        context: &mut Context<'_>,
    ) -> LogIndex {
        if is_serving {
            let now = context.now();
            (context.shard.common().replay_share).observe(self.delivery.behind_since(), now);
            return through;
        }
        let is_new = self.rebuild.is_under_way() || self.moves.is_arriving(context.config().node);
        let (voters, peers) = (context.other_voters(), &context.host.peers);
        let is_background = is_new
            && context.world != WorldId::DIRECTORY
            && context.shard.activity.is_batching()
            && !self.group.is_primary()
            && voters.filter(|&it| peers.is_up(it)).count() >= LEAST_SEATS;
        match is_background {
            true => self.catch_up.limit(through, &self.delivery, context),
            false => through,
        }
    }

    /// The primary of a played world asks each node that should vote, and has not spoken, to make its copy first. It
    /// repeats that, since a node that is still fetching the directory knows of no worlds.
    pub(super) fn hurry_absent_copies(&mut self, context: &mut Context<'_>) {
        let (group, host) = (&self.group, &context.host);
        let is_absent = |&node: &_| !group.has_met(node) && host.peers.is_up(node);
        let absent = match group.is_primary() || group.primary().is_none() {
            true => Vec::from_iter(self.moves.goal().filter(is_absent)),
            false => Vec::new(),
        };
        if absent.is_empty()
            || !self.is_held()
            || !self.is_played(context.world, host)
            || !Features::at(host.directory.revision()).played_copies_are_made_first
        {
            return self.rebuild.hurry_at = None;
        }
        let gap = context.tuning().peer_timeout * HURRY_TIMEOUTS;
        if context.has_come(*self.rebuild.hurry_at.get_or_insert(context.now() + gap)) {
            self.rebuild.hurry_at = Some(context.wake_after(gap));
            (absent.into_iter()).for_each(|node| context.send(node, Message::Played));
        }
    }

    /// Returns whether the copy needs a turn.
    pub(crate) fn on_played_elsewhere(&mut self) -> bool {
        let is_news = self.rebuild.step == Step::Waiting && !self.audience.is_present();
        if is_news {
            reached("node: a played world's copy is made ahead of the others");
            self.audience.on_use();
        }
        is_news
    }
}

/// Whether this disk has a seat from the world's founding, so that its copy has nothing to fetch.
pub(super) fn is_founder(context: &Context<'_>) -> bool {
    let (life, tables) = (
        context.host.process.life,
        context.host.agreed_directory.tables(),
    );
    let founding = directory::world(tables, context.world).map(|row| row.founding());
    let seat = founding.and_then(|it| it.voters.of(life.node));
    let is_unchanged = directory::placement(tables, context.world).is_some_and(|it| it.order == 0);
    is_unchanged && seat.is_some_and(|it| it.disk == life.disk || it == VoterId::unknown(life.node))
}
