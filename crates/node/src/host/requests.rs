//! All that a copy can do to the node's state.
//!
//! A [`HostRequest`] has no answer. On the replicator's own thread it is carried out at once. A worker shares the node
//! with other workers, so its requests are kept, and carried out in their order once all have finished.
//! A copy must therefore not expect to see what it has asked for within the same turn, unless [`HostView`] shows it.

use std::ops::Deref;

use reprise_actor::{Effect, Ending};
use reprise_replication::Item;
use reprise_types::input::{Input, Invocation};
use reprise_types::membership::Seats;
use reprise_types::{Moment, NodeId, Position, WorldId};

use crate::host::Host;
use crate::host::backlog::Share;
use crate::host::clock::WorldClock;
use crate::host::directory_news::Subject;
use crate::host::load_queue::{LoadLimits, Unloaded};
use crate::host::spools::Segment;
use crate::limits::CHANNEL_LINGER;
use crate::peers::InFlightKey;
use crate::peers::message::{Body, Message};
use crate::peers::reports::Answer;

/// What a copy asks of its node, or tells it.
pub(crate) enum HostRequest {
    /// Sends to a peer. With a key, it may be asked for again before it has come.
    Send(NodeId, Option<InFlightKey>, Box<Body>),
    SendItem(NodeId, Item),
    /// States [news](super::directory_news) that the agreed directory lacks.
    TellDirectory(Subject, Invocation),
    /// The copy has stated all the news that this turn has.
    EndTurn {
        is_review: bool,
        is_played: bool,
    },
    /// The copy has counted what its spool has lost.
    ForgetSpoolLosses,
    /// Proposes this to the directory. The copy repeats it until the directory snapshot shows its effect.
    CallDirectory(Input),
    /// Asks for a [read of the directory](super::directory_reads), and for a turn when one ends.
    ReadDirectory,
    /// Asks for a read that the agreed directory bears out, unless the last such read began at this moment or later.
    ConfirmDirectorySince(Moment),
    /// Keeps links to this world's voters for a while. In a large fleet, two nodes have no link unless one asks.
    LinkToVoters(WorldId),
    /// The world is being played, so the death of one of these voters must be noticed as soon as it can be.
    WatchVoters(Seats),
    /// The copy has added to its world's spool on disk.
    Spooled,
    /// The spool had no room for this segment, which must be sent from memory.
    SpoolInMemory(Segment, Share),
    /// Why the copy has no state, which decides its place in the queue for memory.
    Unloaded(Unloaded),
    /// For the node's gateways that are deleting the world: how near it is to its end, and how far it may have come.
    Ending(Ending, Position),
    /// The copy's answer to its own node, which is deleting the world by force.
    Abandoning(Answer),
    /// The copy has abandoned its world. From this moment, the node asks the other copies to do so too.
    FinishAbandoningAt(Moment),
    /// Only the copy of the directory says this.
    Directory(DirectoryNews),
}

impl HostRequest {
    /// The size of the entries that it sends.
    pub(crate) fn entry_bytes(&self) -> usize {
        match self {
            Self::Send(_, _, body) => match &**body {
                Body::World(_, Message::Replication(it)) => it.entry_bytes(),
                _ => 0,
            },
            Self::SendItem(_, item) => item.entries().iter().map(|it| it.data.len()).sum(),
            _ => 0,
        }
    }
}

/// What the copy of the directory tells its node.
pub(crate) enum DirectoryNews {
    /// A read that began at this moment has led to this stamp.
    Read(Moment, (u64, Position)),
    /// Since when its executor has been behind the other voters', if it is.
    StuckSince(Option<Moment>),
    /// A directory snapshot of the node's has failed its check, and must not be used.
    Corrupted,
    /// Its world's clock, by which a new world's is set.
    Clock(WorldClock),
    /// A peer has another history of the directory.
    Rival,
}

/// The node as a copy sees it. It gives out no mutable reference, so only this file changes the node for a copy.
pub(crate) struct HostView<'a>(Access<'a>);

enum Access<'a> {
    Exclusive(&'a mut Host),
    Shared(&'a Host, &'a mut Requests),
}

/// What a worker's copies have asked for, in order.
pub(crate) type Requests = Vec<(WorldId, HostRequest)>;

impl Deref for HostView<'_> {
    type Target = Host;

    fn deref(&self) -> &Host {
        match &self.0 {
            Access::Exclusive(host) => host,
            Access::Shared(host, _) => host,
        }
    }
}

impl<'a> HostView<'a> {
    pub(crate) fn exclusive(host: &'a mut Host) -> Self {
        Self(Access::Exclusive(host))
    }

    pub(crate) fn shared(host: &'a Host, requests: &'a mut Requests) -> Self {
        Self(Access::Shared(host, requests))
    }

    pub(crate) fn reborrow(&mut self) -> HostView<'_> {
        match &mut self.0 {
            Access::Exclusive(host) => HostView::exclusive(host),
            Access::Shared(host, requests) => HostView::shared(host, requests),
        }
    }

    /// Lets a test set its scene.
    #[cfg(test)]
    pub(crate) fn for_test(&mut self) -> &mut Host {
        let Access::Exclusive(host) = &mut self.0 else {
            panic!("a test has the node to itself");
        };
        host
    }

    /// `world` is that of the copy which asks.
    pub(crate) fn request(
        &mut self,
        world: WorldId,
        request: HostRequest,
        now: Moment,
        effects: &mut Vec<Effect>,
    ) {
        match &mut self.0 {
            Access::Exclusive(host) => host.carry_out(world, request, now, effects),
            Access::Shared(_, requests) => requests.push((world, request)),
        }
    }

    /// Reserves room for a copy's rows, and says whether there was any. A worker gets no answer.
    pub(super) fn reserve_memory(&mut self, world: WorldId, bytes: u64) -> Option<bool> {
        let Access::Exclusive(host) = &mut self.0 else {
            return None;
        };
        let limits = LoadLimits::of(&host.process.config);
        Some(host.fullness.loads.reserve(world, bytes, limits))
    }

    /// Whether the archive may lack something of a world that only waits to be sent, even if this turn spooled it.
    pub(crate) fn may_have_spooled(&self, world: WorldId) -> bool {
        let is_spooling = |(asker, request): &(WorldId, HostRequest)| {
            *asker == world
                && matches!(
                    request,
                    HostRequest::Spooled | HostRequest::SpoolInMemory(..)
                )
        };
        self.spools.may_have(world) || self.kept_requests().iter().any(is_spooling)
    }

    /// Those that have yet to be carried out.
    pub(crate) fn kept_requests(&self) -> &[(WorldId, HostRequest)] {
        match &self.0 {
            Access::Exclusive(_) => &[],
            Access::Shared(_, requests) => requests,
        }
    }
}

impl Host {
    pub(crate) fn carry_out(
        &mut self,
        world: WorldId,
        request: HostRequest,
        now: Moment,
        effects: &mut Vec<Effect>,
    ) {
        match request {
            HostRequest::Send(peer, None, body) => self.peers.send(peer, *body, effects),
            HostRequest::Send(peer, key, body) => {
                self.peers.send_keyed(peer, (key, *body), now, effects)
            }
            HostRequest::SendItem(peer, item) => self.peers.send_item(peer, world, item, effects),
            HostRequest::TellDirectory(subject, call) => self.news.state(world, subject, call),
            HostRequest::EndTurn {
                is_review,
                is_played,
            } => self.news.end_turn(world, is_review, is_played),
            HostRequest::ForgetSpoolLosses => _ = self.spools.losses.remove(&world),
            HostRequest::CallDirectory(call) => self.directory_calls.push(call),
            HostRequest::ReadDirectory => self.directory_reads.want(world),
            HostRequest::ConfirmDirectorySince(moment) => {
                self.directory_reads
                    .confirm_since(moment, &self.agreed_directory);
            }
            HostRequest::LinkToVoters(receiver) => {
                let earlier = self.receivers.insert(receiver, now + CHANNEL_LINGER);
                self.are_links_stale |= earlier.is_none();
            }
            HostRequest::WatchVoters(voters) => {
                (voters.nodes()).for_each(|it| self.peers.need_promptly(it, now));
            }
            HostRequest::Spooled => _ = self.spools.add(world),
            HostRequest::SpoolInMemory(segment, share) => {
                self.spools.add(world).in_memory.push((segment, share));
            }
            HostRequest::Unloaded(reason) => self.fullness.loads.note(world, reason),
            HostRequest::Ending(ending, reach) => {
                self.deletions.answer(world, &ending, reach, effects);
            }
            HostRequest::Abandoning(answer) => {
                self.abandonments
                    .hear(world, self.process.config.node, answer);
            }
            HostRequest::FinishAbandoningAt(moment) => self.abandonments.finish_at(world, moment),
            HostRequest::Directory(news) => {
                assert_eq!(
                    world,
                    WorldId::DIRECTORY,
                    "only its own copy speaks for the directory"
                );
                self.on_directory_news(news);
            }
        }
    }

    fn on_directory_news(&mut self, news: DirectoryNews) {
        match news {
            DirectoryNews::Read(began, stamp) => self.directory_reads.on_read(began, stamp),
            DirectoryNews::StuckSince(since) => self.directory_reads.stuck_since = since,
            DirectoryNews::Corrupted => {
                if !self.agreed_directory.is_intact() {
                    self.agreed_directory = self.process.empty_directory();
                }
                self.directory = self.agreed_directory.clone();
            }
            DirectoryNews::Clock(clock) => self.directory_clock = clock,
            DirectoryNews::Rival => self.has_rival = true,
        }
    }
}
