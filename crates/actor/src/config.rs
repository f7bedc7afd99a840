//! What a node is told when it starts.

use std::sync::Arc;
use std::time::Duration;

use reprise_archive::{Bucket, Policy};
use reprise_auth::Authenticator;
use reprise_directory::Machine;
use reprise_snapshot::SnapshotOptions;
use reprise_types::limits::RECEIPT_LIFETIME;
use reprise_types::{ClusterId, NodeId, Revision};
use serde::{Deserialize, Serialize};

use crate::{GatewayId, ViewActorId};

/// Who a node is, and who its peers are.
#[derive(Clone)]
pub struct Config {
    /// The cluster that it belongs to.
    pub cluster: ClusterId,
    /// A founder's id, or the one that the directory gave it when it joined.
    pub node: NodeId,
    /// For people.
    pub name: String,
    /// The directory's first voters, three at most, as this node reaches them. A node that has
    /// joined need know none, since whoever votes in the directory now will call it.
    pub founders: Vec<Member>,
    /// Whom it calls until its directory snapshot has them. A founder that comes back by joining needs these, since
    /// the earlier founders wait for it to dial.
    pub contacts: Vec<Member>,
    /// Whether it has a note, outside its data folder, that the cluster has been founded.
    pub remembers_founding: bool,
    /// Where peers reach this node, if it has joined. The directory is corrected to match.
    pub peer_address: Option<String>,
    /// What the fleet controller is told, and which revisions it runs.
    pub machine: Machine,
    /// Its secrets, and which players it lets in.
    pub auth: Authenticator,
    /// How many gateways share the clients; at least one.
    pub gateways: u8,
    /// How many view actors of each world share the gateways; at least one, and no more than those.
    pub view_actors: u8,
    /// Where its worlds are backed up, if anywhere.
    pub archiving: Option<Archiving>,
    /// Where its worlds may send HTTP calls. It should be the same on every node.
    pub allowed_http: Vec<crate::AllowedOrigin>,
    /// Intervals and sizes. None but the receipts' lifetime, the tokens' lease and the longest outage bears on safety.
    pub tuning: Tuning,
}

/// A node of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// From 1.
    pub id: NodeId,
    /// For people.
    pub name: String,
    /// Where clients reach it.
    pub url: String,
    /// Where its peer port is.
    pub peer: String,
}

/// The settings that trade one cost for another.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// How often a node tells each peer that it is alive.
    pub ping_interval: Duration,
    /// The silence after which a peer is taken for dead, if its link is short and has no queue.
    pub peer_timeout: Duration,
    /// How long to wait for a peer's answer before asking again.
    pub peer_retry: Duration,
    /// How long a disk may be far behind a peer's before the node gives up its work.
    pub disk_stall: Duration,
    /// How long a node may be out of reach before its players are taken to have left.
    pub node_lost: Duration,
    /// The least time between two log entries of a world, which saves messages when it is busy.
    pub entry_gap: Duration,
    /// The most inputs in one log entry.
    pub entry_inputs: usize,
    /// About the most bytes of entries in one message to a peer.
    pub message_bytes: usize,
    /// How many messages of entries a replica may owe an answer for.
    pub messages_in_flight: usize,
    /// Whether steady worlds replicate by the express path. Without it, a node still understands peers that use it.
    pub uses_express_path: bool,
    /// How many workers share the turns of the replicator's steady worlds. A shell may run them at the same time.
    ///
    /// There are none by default. They could take three quarters of its work off the replicator's thread, but no run has
    /// yet been bound by that thread. Sharing cost a third more processor time, and a poll waits for any worker that has
    /// lost its core. Set one for every two cores if that thread is full while others idle, on a host that steals no
    /// time. See `journal/decisions/replicator-for-each-shard.md`.
    pub replicator_workers: u8,
    /// They get a thread for each so many events that wait for them. Fewer take less time than waking one does.
    pub events_per_thread: usize,
    /// A primary logs nothing more while this much is uncommitted. At least `message_bytes`, and
    /// well above the largest module, or a busy world would never have room for a publish.
    pub uncommitted_bytes: usize,
    /// How long a gateway waits for an input's result before proposing it again.
    pub input_retry: Duration,
    /// How long a world must have served since a receipt was made before it is dropped. Clients count
    /// on the usual one, so only tests shorten it.
    pub receipt_lifetime: Duration,
    /// How long an issued token is served without word from the directory, and so about how long a
    /// revocation takes. It must be the same on every node, so only the simulator changes it.
    pub token_lease: Duration,
    /// After a reboot, a calendar that tells of a longer outage than this waits for a peer or an operator to confirm it.
    pub max_outage: Option<Duration>,
    /// How long an HTTP request, a query or a sign-in may wait for the world.
    pub request_timeout: Duration,
    /// How often a gateway checks that a client is still there. It gives up after four to five.
    pub heartbeat_interval: Duration,
    /// How long a client may take to read a write and say so, before it is sent merged updates.
    pub read_timeout: Duration,
    /// How long after its commit a change waits, for each write to a client that waits on its node.
    pub write_gap: Duration,
    /// The same in a gateway that is batching or not crowded, where `write_gap` counts only its own writes.
    pub node_write_gap: Duration,
    /// The longest that it waits.
    pub write_delay: Duration,
    /// The work that a world's watchers may cause one thread in a second, before the costliest move to another.
    pub prompt_view_work: Duration,
    /// The least time between two rounds of updates for watchers who are paced.
    pub round_gap: Duration,
    /// The rows that a read may take on an actor's thread before it moves to another.
    pub inline_rows: usize,
    /// The planning that a gateway does before it looks for calls and replies again, in bytes of text.
    pub planning_work: usize,
    /// What one batch may yield for all live queries together, before the largest are closed.
    pub advance_bytes: usize,
    /// The memory that a view actor's mirror may take for each feed, beyond its share of the world.
    pub mirror_bytes_per_feed: usize,
    /// However little memory a node is said to have, it loads this many bytes of rows at once.
    pub least_loaded_bytes: u64,
    /// How many copies a node has the [addresses](Self::awake_copies_within) to keep awake.
    pub awake_copies: usize,
    /// How much is kept for a client that is not reading before its updates are merged.
    pub merge_bytes: usize,
    /// How much is kept for it before it is disconnected.
    pub client_backlog_bytes: usize,
    /// The most that a world's rows and indexes may come to, unless it has a quota of its own. The
    /// primary logs it, so every copy uses the same.
    pub quota_bytes: u64,
    /// How long a call may wait for its turn before it is refused.
    pub max_queue_wait: Duration,
    /// How long a guest must play without being throttled to have an account of their own.
    pub probation: Duration,
    /// The rows that one player's queries and changes of view may read in a second, on one copy.
    pub reader_rows_per_s: u64,
    /// How long calls may keep waiting for a world's thread and a gateway's before some are refused.
    pub queue_delay: Duration,
    /// How far an executor may fall behind its log before its copy counts as slow. See [`lag_for`](Self::lag_for).
    pub executor_lag: Duration,
    /// A node with fewer players than this refuses no newcomer, however far behind it is.
    pub least_full_players: usize,
    /// So many writes in a second cost a gateway little, so making fewer is no cure for a lack of processor time.
    pub cheap_writes_per_s: u32,
    /// The calls that a gateway may always have in flight to a world, however long they wait.
    pub least_window: usize,
    /// A session that has lately had this many calls in flight waits where others would be refused.
    pub deep_pipeline: usize,
    /// How many entries a replica may fall further behind before it skips to a peer's snapshot.
    pub lost_entries: u64,
    /// How many more players than a peer a copy may always have, before any are moved. At least 1.
    pub spare_players: usize,
    /// How long a player who has moved is invited nowhere, unless by a copy that has just started.
    pub least_stay: Duration,
    /// A world that had this many players when all its nodes stopped has its copies begin to serve together.
    pub crowd_players: usize,
    /// A node with this many active worlds is batching: it trades a little latency for processor time.
    pub batching_worlds: u32,
    /// The least that a change waits for company on such a node, within `write_delay`.
    pub batching_write_delay: Duration,
    /// Such a node gathers the players of each world that it leads, if there are no more than this.
    pub gathered_players: usize,
    /// How long an upgrade waits for every copy within reach to compile its module.
    pub compile_timeout: Duration,
    /// The work in one slice of an upgrade, in nominal microseconds.
    pub slice_us: u32,
    /// The least time from the start of one slice to the next.
    pub slice_interval: Duration,
    /// How often a world that is changing has its copies' hashes compared.
    pub check_interval: Duration,
    /// How often even the largest copy recomputes its hash from its rows.
    pub audit_interval: Duration,
    /// The same for any world that is awake, up to half as much again. A world of over a GiB waits this long for
    /// each GiB, and none waits longer than `audit_interval`.
    pub played_audit_interval: Duration,
    /// A snapshot is taken when the log since the last would take about this long to replay...
    pub snapshot_replay: Duration,
    /// ...or when it has this many bytes, and is large beside the snapshot.
    pub snapshot_log_bytes: u64,
    /// The sizes of a snapshot's parts.
    pub snapshots: SnapshotOptions,
    /// How long a copy takes to read through its snapshot for damage, which it does over and over.
    pub snapshot_scrub: Duration,
    /// How many jobs load one snapshot at once.
    pub load_jobs: usize,
    /// How many copies load their states at once when the node starts. One with a long log counts as up to four.
    pub start_budget: u64,
    /// While an executor is far behind, jobs run its coming calls to learn what to fetch, each for this many
    /// entries. With 0 there are none, which suits a node that has no core to spare.
    pub scouted_entries: usize,
    /// They leave alone the calls that make fewer lookups, which their sessions' trails provide for.
    pub least_scouted_lookups: usize,
    /// How often each node tells the fleet controller of its worlds, and the fleet controller makes a plan.
    pub survey_interval: Duration,
    /// How long a node may be out of reach before its copies are made again elsewhere.
    pub repair_grace: Duration,
    /// How long a voter whose machine is silent may be out of reach before the other two give up its seat. Worlds
    /// take turns over half as long again.
    pub drop_absent_after: Duration,
    /// The same for one whose machine still answers, if that is longer. It can come back as the life that has the seat.
    pub drop_stopped_after: Duration,
    /// How many large copies a node may be fetching at once, to repair, drain or balance. Smaller ones count for less.
    pub moves_per_node: usize,
    /// How many sleeping copies a node looks at for each report to the fleet controller.
    pub sleepers_per_report: usize,
    /// How many copies are reviewed before the node sends its pings and reads its links again.
    pub reviews_per_poll: usize,
    /// How long a world is left where it is after it was made or moved, unless it needs repair or its node is drained.
    pub settling_time: Duration,
    /// How long a world is idle before its rows leave memory, if they ever do.
    pub sleep_after: Option<Duration>,
}

const SPARE_COPIES: usize = 6;
/// For the heap, the threads' stacks and the program.
const OTHER_MAPPINGS: u64 = 2500;

impl Tuning {
    /// Each copy that is awake reserves 8 GiB of a process's addresses, of which there are 128 TiB at most. The rest is
    /// for the heap, for upgrades, and for the worlds that are placed before the directory hears that a node is full.
    /// A copy also takes about four of the process's mappings, or six and a half if no other has its module.
    pub fn awake_copies_within(address_bytes: Option<u64>, mappings: Option<u64>) -> usize {
        let by_addresses = address_bytes.map_or(u64::MAX, |it| it / (9 << 30));
        let by_mappings = mappings.map_or(u64::MAX, |it| it.saturating_sub(OTHER_MAPPINGS) / 7);
        (by_addresses.min(by_mappings))
            .saturating_sub(SPARE_COPIES as u64)
            .clamp(2, 15_000) as usize
    }

    /// The most that a slow link adds to `peer_timeout` leaves it shorter than the absence that drops sessions.
    pub fn longest_peer_timeout(&self) -> Duration {
        self.peer_timeout.max(self.node_lost * 3 / 4)
    }

    /// With those that may have been placed late.
    pub fn most_awake_copies(&self) -> usize {
        self.awake_copies + self.awake_copies / 16 + SPARE_COPIES
    }

    /// It leaves about half of so many cores to the threads that vote and serve.
    pub const fn start_budget_for(cores: usize) -> u64 {
        cores as u64 * 3
    }
}

impl Default for Tuning {
    #[expect(clippy::too_many_lines, reason = "it has a line for each field")]
    fn default() -> Self {
        Self {
            ping_interval: Duration::from_millis(20),
            peer_timeout: Duration::from_millis(160),
            peer_retry: Duration::from_millis(40),
            disk_stall: Duration::from_millis(120),
            node_lost: Duration::from_secs(2),
            entry_gap: Duration::from_micros(200),
            entry_inputs: 1024,
            message_bytes: 512 << 10,
            messages_in_flight: 2048,
            uses_express_path: true,
            replicator_workers: 0,
            events_per_thread: 32,
            uncommitted_bytes: 32 << 20,
            input_retry: Duration::from_millis(250),
            receipt_lifetime: RECEIPT_LIFETIME,
            token_lease: Duration::from_secs(7),
            max_outage: Some(Duration::from_secs(86_400)),
            request_timeout: Duration::from_secs(5),
            heartbeat_interval: Duration::from_secs(3),
            read_timeout: Duration::from_secs(1),
            write_gap: Duration::from_micros(22),
            node_write_gap: Duration::from_micros(12),
            write_delay: Duration::from_millis(40),
            prompt_view_work: Duration::from_millis(500),
            round_gap: Duration::from_millis(40),
            inline_rows: 2000,
            planning_work: 32 << 10,
            advance_bytes: reprise_query::limits::MAX_ADVANCE_BYTES,
            mirror_bytes_per_feed: 2 << 10,
            least_loaded_bytes: 16 << 20,
            awake_copies: Self::awake_copies_within(None, None),
            merge_bytes: 32 << 10,
            client_backlog_bytes: 4 << 20,
            quota_bytes: 32 << 30,
            max_queue_wait: Duration::from_secs(1),
            probation: Duration::from_secs(30),
            reader_rows_per_s: 400_000,
            queue_delay: Duration::from_millis(50),
            executor_lag: Duration::from_millis(160),
            least_full_players: 200,
            cheap_writes_per_s: 6000,
            least_window: 16,
            deep_pipeline: 16,
            lost_entries: 1 << 16,
            spare_players: 8,
            least_stay: Duration::from_secs(60),
            crowd_players: 4000,
            batching_worlds: 8,
            batching_write_delay: Duration::from_millis(16),
            gathered_players: 300,
            compile_timeout: Duration::from_secs(10),
            slice_us: 1000,
            slice_interval: Duration::from_millis(3),
            check_interval: Duration::from_millis(250),
            audit_interval: Duration::from_secs(300),
            played_audit_interval: Duration::from_secs(10),
            snapshot_replay: Duration::from_secs(10),
            snapshot_log_bytes: 16 << 20,
            snapshots: SnapshotOptions::default(),
            snapshot_scrub: Duration::from_secs(3600),
            load_jobs: 8,
            start_budget: Self::start_budget_for(8),
            scouted_entries: 64,
            least_scouted_lookups: 24,
            survey_interval: Duration::from_secs(1),
            repair_grace: Duration::from_secs(30),
            drop_absent_after: Duration::from_secs(2),
            drop_stopped_after: Duration::from_secs(600),
            sleepers_per_report: 128,
            reviews_per_poll: 64,
            moves_per_node: 4,
            sleep_after: Some(Duration::from_secs(300)),
            settling_time: Duration::from_secs(120),
        }
    }
}

impl Config {
    /// Whether this node founded the cluster by itself, or is to.
    pub fn is_lone_founder(&self) -> bool {
        matches!(&self.founders[..], [founder] if founder.id == self.node)
    }

    /// The other founders, if this node is one.
    pub fn fellow_founders(&self) -> impl Iterator<Item = NodeId> {
        let founders = self.founders.iter().map(|founder| founder.id);
        let is_founder = founders.clone().any(|founder| founder == self.node);
        founders.filter(move |&founder| is_founder && founder != self.node)
    }

    /// Whether this node knows the revision's rules.
    pub fn can_run(&self, revision: Revision) -> bool {
        revision <= self.machine.revision
    }

    /// All of this node's gateways.
    pub fn gateway_ids(&self) -> impl Iterator<Item = GatewayId> + use<> {
        (0..self.gateways).map(GatewayId)
    }

    /// Each of a world's view actors.
    pub fn view_actor_ids(&self) -> impl Iterator<Item = ViewActorId> + use<> {
        (0..self.view_actors).map(ViewActorId)
    }

    /// The one that serves a gateway. Neighbours share one, since sockets fill the first gateways first.
    pub fn view_actor_of(&self, gateway: GatewayId) -> ViewActorId {
        let place = u16::from(gateway.0) * u16::from(self.view_actors) / u16::from(self.gateways);
        ViewActorId(place as u8)
    }
}

/// Where a node archives its worlds, and how. It should be the same on every node.
#[derive(Clone)]
pub struct Archiving {
    /// Only jobs touch it.
    pub bucket: Arc<dyn Bucket>,
    /// How long a primary lets committed entries gather. It is what losing the whole cluster costs.
    pub interval: Duration,
    /// What is kept.
    pub policy: Policy,
    /// The logs that wait for the archive, of all the node's worlds, may take this much memory. The rest wait on disk.
    pub backlog_bytes: u64,
    /// They leave this much of the disk, beside what the worlds need. Then they are dropped, and the archive gets a gap.
    pub spare_disk_bytes: u64,
    /// The entries that a copy gathers in one turn.
    pub entries_per_turn: usize,
    /// The pieces of a snapshot that one job sends.
    pub pieces_per_job: usize,
}

#[cfg(test)]
mod tests {
    use super::Tuning;

    #[test]
    fn awake_copies_with_modules_of_their_own_fit_in_the_mappings_that_linux_allows_by_default() {
        let tuning = Tuning {
            awake_copies: Tuning::awake_copies_within(None, Some(65_530)),
            ..Tuning::default()
        };
        assert!((9000..65_530 * 2 / 13).contains(&tuning.most_awake_copies()));
        assert_eq!(Tuning::awake_copies_within(None, Some(1 << 20)), 15_000);
    }
}
