//! All that a copy can do to the node's state.
//!
//! A [`HostRequest`] has no answer. The other methods of [`HostView`] are the few requests that a copy waits for.
//! Each is carried out at once, because the node's state and its copies share one thread.

use std::ops::Deref;

use reprise_actor::{Effect, Ending};
use reprise_replication::Item;
use reprise_types::input::Input;
use reprise_types::membership::Seats;
use reprise_types::{Moment, NodeId, Position, WorldId};

use crate::host::Host;
use crate::host::backlog::Share;
use crate::host::load_queue::{LoadLimits, Unloaded};
use crate::host::spools::Segment;
use crate::limits::CHANNEL_LINGER;
use crate::peers::InFlightKey;
use crate::peers::message::Body;
use crate::peers::reports::Answer;

/// What a copy asks of its node, or tells it.
pub(crate) enum HostRequest {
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

/// What the copy of the directory tells its node.
pub(crate) enum DirectoryNews {
    /// A read that began at this moment has led to this stamp.
    Read(Moment, (u64, Position)),
    /// Since when its executor has been behind the other voters', if it is.
    StuckSince(Option<Moment>),
    /// A directory snapshot of the node's has failed its check, and must not be used.
    Corrupted,
    /// A peer has another history of the directory.
    Rival,
}

/// The node as a copy sees it. It gives out no mutable reference, so only this file changes the node for a copy.
pub(crate) struct HostView<'a>(&'a mut Host);

impl Deref for HostView<'_> {
    type Target = Host;

    fn deref(&self) -> &Host {
        self.0
    }
}

impl<'a> HostView<'a> {
    pub(super) fn of(host: &'a mut Host) -> Self {
        Self(host)
    }

    /// Lets a test set its scene.
    #[cfg(test)]
    pub(crate) fn for_test(&mut self) -> &mut Host {
        self.0
    }

    /// `world` is that of the copy which asks.
    pub(super) fn request(
        &mut self,
        world: WorldId,
        request: HostRequest,
        now: Moment,
        effects: &mut Vec<Effect>,
    ) {
        let host = &mut *self.0;
        match request {
            HostRequest::CallDirectory(call) => host.directory_calls.push(call),
            HostRequest::ReadDirectory => host.directory_reads.want(world),
            HostRequest::ConfirmDirectorySince(moment) => {
                host.directory_reads
                    .confirm_since(moment, &host.agreed_directory);
            }
            HostRequest::LinkToVoters(receiver) => {
                let earlier = host.receivers.insert(receiver, now + CHANNEL_LINGER);
                host.are_links_stale |= earlier.is_none();
            }
            HostRequest::WatchVoters(voters) => {
                (voters.nodes()).for_each(|it| host.peers.need_promptly(it, now));
            }
            HostRequest::Spooled => _ = host.spools.add(world),
            HostRequest::SpoolInMemory(segment, share) => {
                host.spools.add(world).in_memory.push((segment, share));
            }
            HostRequest::Unloaded(reason) => host.fullness.loads.note(world, reason),
            HostRequest::Ending(ending, reach) => {
                host.deletions.answer(world, &ending, reach, effects);
            }
            HostRequest::Abandoning(answer) => {
                host.abandonments
                    .hear(world, host.process.config.node, answer);
            }
            HostRequest::FinishAbandoningAt(moment) => host.abandonments.finish_at(world, moment),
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
        let host = &mut *self.0;
        match news {
            DirectoryNews::Read(began, stamp) => host.directory_reads.on_read(began, stamp),
            DirectoryNews::StuckSince(since) => host.directory_reads.stuck_since = since,
            DirectoryNews::Corrupted => {
                if !host.agreed_directory.is_intact() {
                    host.agreed_directory = host.process.empty_directory();
                }
                host.directory = host.agreed_directory.clone();
            }
            DirectoryNews::Rival => host.has_rival = true,
        }
    }

    pub(super) fn send(&mut self, peer: NodeId, body: Body, effects: &mut Vec<Effect>) {
        self.0.peers.send(peer, body, effects);
    }

    pub(super) fn send_item(
        &mut self,
        peer: NodeId,
        world: WorldId,
        item: Item,
        effects: &mut Vec<Effect>,
    ) {
        self.0.peers.send_item(peer, world, item, effects);
    }

    pub(super) fn send_keyed(
        &mut self,
        peer: NodeId,
        key: InFlightKey,
        body: Body,
        now: Moment,
        effects: &mut Vec<Effect>,
    ) {
        self.0
            .peers
            .send_keyed(peer, (Some(key), body), now, effects);
    }

    /// Reserves room for a copy's rows, and says whether there was any.
    pub(crate) fn reserve_memory(&mut self, world: WorldId, bytes: u64) -> bool {
        let limits = LoadLimits::of(&self.process.config);
        self.0.fullness.loads.reserve(world, bytes, limits)
    }

    /// How often a world has lost spooled entries since its copy last asked.
    pub(crate) fn take_spool_losses(&mut self, world: WorldId) -> u64 {
        self.0.spools.losses.remove(&world).unwrap_or(0)
    }
}
