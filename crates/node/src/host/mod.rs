//! What surrounds a copy, and the [`Context`](context::Context) through which it reaches that.
//!
//! The [`Host`] is the node's state. A copy can only read it, and make [requests] of it.
//! The [`ShardState`](shard::ShardState) belongs to the copies, which change it as they like.

pub(crate) mod abandonments;
pub(crate) mod activity;
pub(crate) mod backlog;
pub(crate) mod check_turns;
pub(crate) mod clock;
pub(crate) mod context;
pub(crate) mod copy_queue;
pub(crate) mod deletions;
pub(crate) mod directory_batches;
pub(crate) mod directory_news;
pub(crate) mod directory_reads;
pub(crate) mod disk_health;
pub(crate) mod freezes;
pub(crate) mod load_queue;
pub(crate) mod lost;
pub(crate) mod replay_share;
pub(crate) mod requests;
pub(crate) mod round_robin;
pub(crate) mod shard;
pub(crate) mod spools;
pub(crate) mod stutter;
pub(crate) mod writes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use reprise_actor::{DirectorySnapshot, Now, Process};
use reprise_directory as directory;
use reprise_types::input::Input;
use reprise_types::membership::Configuration;
use reprise_types::membership::Succession;
use reprise_types::{Moment, NodeId, WorldId};

use crate::host::abandonments::Abandonments;
use crate::host::backlog::Backlog;
use crate::host::deletions::Deletions;
use crate::host::disk_health::DiskHealth;
use crate::limits::MAX_UNFLUSHED_BYTES;
use crate::peers::Peers;
use crate::peers::calendar::{SETTLING_TIME, VettedCalendar};
use crate::peers::reports::Memory;

/// The node's own state. Copies see it through a [`HostView`](requests::HostView), and so cannot change it.
pub(crate) struct Host {
    pub process: Arc<Process>,
    pub directory: DirectorySnapshot,
    /// The latest that a majority's hashes have confirmed.
    pub agreed_directory: DirectorySnapshot,
    pub peers: Peers,
    pub disk: DiskHealth,
    pub stutter: stutter::Stutter,
    /// The process is about to exit.
    pub is_leaving: bool,
    /// This log was a founder's when `reprise cluster init` was given.
    pub saw_founding: bool,
    /// The cluster has two histories, so this process does nothing more but say so.
    pub has_rival: bool,
    pub fullness: Fullness,
    /// The nodes that an operator has told this process are lost.
    pub declared_lost: Vec<NodeId>,
    /// The last clean reboot of each node that has told of one, this node included.
    pub successions: Vec<Succession>,
    /// Something that decides which links the node needs has changed.
    pub are_links_stale: bool,
    /// For the directory's log, from parts of which a node has only one. Whoever wants one repeats it until the
    /// directory snapshot shows its effect.
    pub directory_calls: Vec<Input>,
    /// The worlds that had snapshots here when the process started, once that is known. A copy of any other has
    /// none when it is made, since a copy that is dropped removes its files.
    pub worlds_with_files: Option<BTreeSet<WorldId>>,
    pub calendar: VettedCalendar,
    pub backlog: Backlog,
    pub spools: spools::Spools,
    /// The archive's heartbeats, which are read at most once an interval however many worlds begin.
    pub heartbeats: reprise_archive::HeartbeatCache,
    /// The entries that copies have taken back from the archive.
    pub borrowed: Backlog,
    pub deletions: Deletions,
    pub abandonments: Abandonments,
    /// The worlds that this node's primaries send to, and until when it keeps links to their voters.
    pub receivers: BTreeMap<WorldId, Moment>,
    pub directory_reads: directory_reads::DirectoryReads,
    pub freezes: freezes::Freezes,
    pub news: directory_news::NewsQueue,
    /// The directory's own, as its copy last left it.
    pub directory_clock: clock::WorldClock,
}

/// How much memory the node has left, and when to measure that again.
#[derive(Default)]
pub(crate) struct Fullness {
    pub memory: Option<Memory>,
    /// How much of the disk could be filled before any world were capped for it.
    pub spare_disk_bytes: Option<u64>,
    pub measure_at: Moment,
    /// Whether the log is being written only in the room that is kept for deletions.
    pub is_on_ballast: bool,
    pub loads: load_queue::LoadQueue,
}

/// What decides how much more of the disk a copy will take, even if its world grows no more.
#[derive(Clone, Copy, Default)]
pub(crate) struct DiskNeed {
    pub world_bytes: u64,
    /// What its last snapshot takes on disk.
    pub snapshot_bytes: u64,
}

impl Host {
    pub(crate) fn new(process: Arc<Process>, peers: Peers, now: Now) -> Self {
        Self {
            heartbeats: Default::default(),
            directory: process.empty_directory(),
            agreed_directory: process.empty_directory(),
            calendar: VettedCalendar::resume(
                now,
                &*process.crash_record,
                process.config.tuning.max_outage,
            ),
            process,
            peers,
            disk: DiskHealth::default(),
            stutter: Default::default(),
            is_leaving: false,
            saw_founding: false,
            has_rival: false,
            fullness: Default::default(),
            declared_lost: Vec::new(),
            successions: Vec::new(),
            are_links_stale: true,
            directory_calls: Vec::new(),
            worlds_with_files: None,
            backlog: Arc::default(),
            spools: Default::default(),
            borrowed: Arc::default(),
            deletions: Deletions::default(),
            abandonments: Abandonments::default(),
            receivers: BTreeMap::new(),
            directory_reads: Default::default(),
            freezes: Default::default(),
            news: Default::default(),
            directory_clock: Default::default(),
        }
    }

    pub(crate) fn is_willing_to_lead(&self) -> bool {
        self.is_able_to_lead() && !self.stutter.is_outpaced()
    }

    pub(crate) fn is_able_to_lead(&self) -> bool {
        !self.is_leaving && !self.fullness.is_on_ballast && !self.disk.is_stalled()
    }

    /// Whether a node within reach has a calendar that has not settled, and may be too new to have done so.
    fn may_settle_soon(&self, node: NodeId, now: Now) -> bool {
        let reading = match node == self.process.config.node {
            true => Some(self.calendar.read(now)),
            false => self.peers.vetted_calendar(node, now.steady),
        };
        reading.is_some_and(|it| !it.is_settled)
            && now.steady.since(self.peers.up_since(node)) < SETTLING_TIME * 2
    }

    pub(crate) fn is_disk_full(&self, node: NodeId) -> bool {
        match node == self.process.config.node {
            true => self.disk.is_full() || self.fullness.is_on_ballast,
            false => self.peers.is_disk_full(node),
        }
    }

    /// Whether the disk owes so much, or has so little room, that some worlds should give it no more entries.
    pub(crate) fn may_be_backlogged(&self, writes: &writes::Writes) -> bool {
        writes.unflushed_bytes() >= MAX_UNFLUSHED_BYTES
            || self.is_disk_full(self.process.config.node)
    }

    /// Whether the disk has more than so many bytes beyond what its worlds need.
    pub(crate) fn has_spare_disk(&self, bytes: u64) -> bool {
        !self.disk.is_full() && self.fullness.spare_disk_bytes.unwrap_or(u64::MAX) > bytes
    }

    /// Whether it is full, and has no [ballast](Fullness::is_on_ballast) to use either.
    pub(crate) fn is_log_blocked(&self, node: NodeId) -> bool {
        match node == self.process.config.node {
            true => self.disk.is_full(),
            false => self.peers.is_disk_full(node) && self.peers.disk_failing_since(node).is_some(),
        }
    }

    /// Whether full disks are what keeps a majority from logging calls.
    pub(crate) fn is_out_of_room(&self, configuration: &Configuration) -> bool {
        let voters = &configuration.voters;
        let up = voters.nodes().filter(|&it| self.peers.is_up(it));
        let with_room = up.clone().filter(|&it| !self.is_disk_full(it));
        with_room.count() < voters.majority() && up.count() >= voters.majority()
    }

    /// Where a world was last said to vote. It is only a hint of whom to ask: the world's own log decides.
    pub(crate) fn likely_voters(&self, world: WorldId) -> Vec<NodeId> {
        if world == WorldId::DIRECTORY && self.has_lost_the_directory_voters() {
            let nodes = directory::nodes(self.directory.tables()).map(|it| it.id);
            return nodes
                .filter(|it| !self.declared_lost.contains(it))
                .collect();
        }
        if world == WorldId::DIRECTORY {
            return self.peers.directory_voters().collect();
        }
        let placement = directory::placement(self.directory.tables(), world);
        placement.map(|it| it.seating.voters).unwrap_or_default()
    }

    /// Whether every voter of the directory has been declared lost. Its learners must then find each other.
    fn has_lost_the_directory_voters(&self) -> bool {
        let is_lost =
            |&node: &NodeId| self.declared_lost.contains(&node) && !self.peers.is_up(node);
        let placement = || directory::placement(self.directory.tables(), WorldId::DIRECTORY);
        !self.declared_lost.is_empty()
            && placement().is_some_and(|it| it.seating.voters.iter().all(is_lost))
    }
}
