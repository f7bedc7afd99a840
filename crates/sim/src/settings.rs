//! What sort of cluster a seed gets.
//!
//! Each seed draws its own shape, speeds, limits and mix of faults, and leaves many faults out
//! altogether. A bug that needs three rare things at once is found by the seed that has little else.

use std::time::Duration;

use reprise_node::{Config, Machine, Member, Tuning};
use reprise_snapshot::SnapshotOptions;
use reprise_types::{ClusterId, NodeId, Revision};

use crate::dice::Dice;
use crate::network::Weather;

pub(crate) const CLUSTER: ClusterId = ClusterId(0x51);
pub(crate) const ADMIN_TOKEN: &str = "the simulated admin";
/// A machine's usual memory, which no run comes near.
pub(crate) const MEMORY_BYTES: u64 = 1 << 30;
/// What a review of a copy is taken to cost, unless a scenario says otherwise.
const REVIEW_TIME: Duration = Duration::from_micros(10);
/// Those of a cluster that three nodes found.
pub(crate) const FOUNDERS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

#[derive(Clone, Debug)]
pub(crate) struct Settings {
    /// The highest id. Any beyond the third join during the run.
    pub(crate) nodes: u64,
    /// How many nodes found the cluster. The first three ids are theirs, even if some go unused.
    pub(crate) founders: u64,
    /// The highest id that may be given votes. The rest hold only read copies.
    pub(crate) voting_nodes: u64,
    /// How many zones they are dealt into, if any.
    pub(crate) zones: u64,
    /// The longest that the operator waits between orders.
    pub(crate) longest_pause_ms: u64,
    /// Those with players. The operator adds others.
    pub(crate) worlds: usize,
    pub(crate) players: usize,
    pub(crate) gateways: u8,
    /// Of each world. There are never more than gateways.
    pub(crate) view_actors: u8,
    /// Whether the machines have anywhere to keep a mark.
    pub(crate) has_marks: bool,
    /// Whether owners change their worlds' quotas, which the directory takes an entry for.
    pub(crate) has_quotas: bool,
    /// Whether some calls over HTTP come without a key.
    pub(crate) has_unkeyed_calls: bool,
    pub(crate) drift_ppm: i64,
    /// About how long it takes for one actor to hear from another, or to get a thread.
    pub(crate) hand_over: Duration,
    /// How long a replicator's thread is busy for each review of a copy.
    pub(crate) review_time: Duration,
    /// The longest that a job waits for a thread, and then takes.
    pub(crate) longest_job_us: u64,
    /// About how long a sync takes.
    pub(crate) sync: Duration,
    /// About how long a client waits between actions. In some seeds worlds are mostly idle.
    pub(crate) thought: Duration,
    pub(crate) weather: Weather,
    pub(crate) segment_bytes: u64,
    pub(crate) tuning: Tuning,
    /// A node that has the express path's switch the other way than the rest.
    pub(crate) odd_node: Option<NodeId>,
}

impl Settings {
    pub(crate) fn draw(dice: &mut Dice) -> Self {
        let weather = Weather::draw(dice);
        let players = dice.within(1..=6);
        let founders = *dice.weighted(&[(3, 12), (1, 3), (2, 1)]);
        let voters = *dice.weighted(&[(3, 12), (4, 3), (5, 3), (6, 1), (7, 1)]);
        let voting_nodes = voters + (3 - founders);
        let settings = Self {
            nodes: voting_nodes + dice.weighted(&[(0, 8), (1, 3), (2, 1)]),
            founders,
            voting_nodes,
            zones: *dice.pick(&[0, 0, 2, 3]),
            longest_pause_ms: *dice.pick(&[300, 1000, 3000]),
            worlds: *dice.weighted(&[(1, 4), (2, 2), (3, 1)]),
            players,
            gateways: dice.within(1..=3),
            has_marks: !dice.one_in(5),
            has_quotas: true,
            has_unkeyed_calls: dice.one_in(3),
            drift_ppm: *dice.pick(&[0, 100, 50_000]),
            hand_over: dice.micros(2..=500),
            review_time: REVIEW_TIME,
            longest_job_us: dice.magnitude(500..=50_000),
            sync: dice.micros(100..=30_000),
            thought: match dice.one_in(6) {
                true => dice.millis(500..=3000),
                false => dice.millis(15..=150) * players as u32,
            },
            weather,
            segment_bytes: dice.magnitude(2 << 10..=1 << 20),
            tuning: draw_tuning(weather.delay, dice),
            view_actors: dice.within(1..=3),
            odd_node: None,
        };
        // One seed in four has one.
        let odd_node = FOUNDERS.get(settings.segment_bytes as usize % 12).copied();
        Self {
            odd_node,
            ..settings
        }
    }

    /// A data centre with three zones and the usual tuning, where one world in a hundred is played.
    pub(crate) fn shipped(nodes: u64, worlds: usize) -> Self {
        let played = worlds.div_ceil(100);
        Self {
            nodes,
            founders: 3,
            voting_nodes: nodes,
            zones: 3,
            longest_pause_ms: 0,
            worlds: played,
            players: played,
            gateways: 1,
            view_actors: 1,
            has_marks: true,
            has_quotas: true,
            has_unkeyed_calls: false,
            drift_ppm: 100,
            hand_over: Duration::from_micros(20),
            review_time: REVIEW_TIME,
            longest_job_us: 1000,
            sync: Duration::from_millis(1),
            thought: Duration::from_secs(1),
            weather: Weather::fair(Duration::from_micros(250)),
            segment_bytes: 1 << 16,
            tuning: Tuning {
                // A run does not last for minutes.
                settling_time: Duration::ZERO,
                least_stay: LEAST_STAY,
                ..Tuning::default()
            },
            odd_node: None,
        }
    }

    /// As in what ships, a primary has room for twice the largest module.
    pub(crate) fn make_room_for(&mut self, module_bytes: usize) {
        let room = &mut self.tuning.uncommitted_bytes;
        *room = (2 * module_bytes).max(*room);
    }

    /// Whether there are more nodes than seats, so that copies move.
    pub(crate) fn is_fleet(&self) -> bool {
        self.node_ids().filter(|it| self.may_vote(*it)).count() > FOUNDERS.len()
    }

    /// Time enough for an entry to be sent, flushed and acknowledged.
    pub(crate) fn flush_trip(&self) -> Duration {
        (self.sync + self.weather.delay) * 4
    }

    pub(crate) fn founders(&self) -> &'static [NodeId] {
        &FOUNDERS[..self.founders as usize]
    }

    pub(crate) fn may_vote(&self, node: NodeId) -> bool {
        node.0 <= self.voting_nodes
    }

    /// The directory may list a node that no machine runs.
    pub(crate) fn has_machine(&self, node: NodeId) -> bool {
        self.founders().contains(&node) || (4..=self.nodes).contains(&node.0)
    }

    pub(crate) fn node_ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        (1..=self.founders).chain(4..=self.nodes).map(NodeId)
    }

    pub(crate) fn any_node(&self, dice: &mut Dice) -> NodeId {
        *dice.pick(&Vec::from_iter(self.node_ids()))
    }

    pub(crate) fn config(&self, node: NodeId) -> Config {
        let member = |id: NodeId| Member {
            id,
            name: id.to_string(),
            url: url(id),
            peer: id.to_string(),
        };
        // A node that has joined knows no one, until the directory's voters call it.
        let founders = if self.founders().contains(&node) {
            self.founders()
        } else {
            &[]
        };
        Config {
            cluster: CLUSTER,
            node,
            name: node.to_string(),
            founders: founders.iter().copied().map(member).collect(),
            remembers_founding: false,
            peer_address: None,
            machine: Machine {
                zone: (node.0.checked_rem(self.zones)).map_or(String::new(), |it| it.to_string()),
                memory_bytes: MEMORY_BYTES,
                revision: Revision::NEWEST,
            },
            auth: crate::accounts::authenticator(),
            contacts: Vec::new(),
            gateways: self.gateways,
            view_actors: self.view_actors.min(self.gateways),
            archiving: None,
            allowed_http: Vec::from_iter(crate::caravans::SHOP.parse()),
            tuning: Tuning {
                uses_express_path: self.tuning.uses_express_path != (self.odd_node == Some(node)),
                // Nodes of one cluster differ in it, and a seed's draws stay as they are.
                replicator_workers: WORKERS[(self.segment_bytes + node.0) as usize % WORKERS.len()],
                ..self.tuning.clone()
            },
        }
    }
}

/// The replicator's. Half of the nodes have none, as is usual.
const WORKERS: [u8; 6] = [0, 1, 0, 2, 0, 4];

/// A run does not last for the usual minute.
const LEAST_STAY: Duration = Duration::from_secs(2);

fn nearly_usual(usual: Tuning) -> Tuning {
    Tuning {
        repair_grace: Duration::from_secs(3),
        settling_time: Duration::from_secs(3),
        least_stay: LEAST_STAY,
        token_lease: usual.peer_timeout * 2,
        ..usual
    }
}

/// Time-outs stay above the network's delay, or no progress would be owed.
fn draw_tuning(delay: Duration, dice: &mut Dice) -> Tuning {
    let usual = Tuning::default();
    if dice.one_in(4) {
        return nearly_usual(usual);
    }
    let ping_interval = dice.millis(20..=100);
    let message_bytes = dice.magnitude(200..=1 << 20) as usize;
    let peer_timeout = ping_interval * dice.within(3..=8) + delay * 4;
    Tuning {
        ping_interval,
        peer_timeout,
        executor_lag: peer_timeout,
        peer_retry: dice.millis(10..=200) + delay * 2,
        crowd_players: 2,
        disk_stall: dice.millis(100..=1000),
        node_lost: dice.millis(500..=3000),
        entry_gap: dice.micros(1..=20_000),
        entry_inputs: dice.magnitude(1..=64) as usize,
        message_bytes,
        uncommitted_bytes: message_bytes.max(dice.magnitude(1..=32 << 20) as usize),
        messages_in_flight: dice.magnitude(4..=256) as usize,
        input_retry: dice.millis(100..=1000),
        // So that receipts and sessions expire in a run that lasts only seconds.
        receipt_lifetime: match dice.one_in(3) {
            true => dice.millis(2000..=8000),
            false => usual.receipt_lifetime,
        },
        request_timeout: dice.millis(1000..=5000),
        heartbeat_interval: ping_interval * 10 + delay * 2,
        token_lease: ping_interval * 4 + delay * 4,
        read_timeout: ping_interval + delay,
        write_delay: dice.millis(1..=100),
        // These are long, so that a few players make as much of a queue as a thousand would.
        write_gap: ping_interval / 4,
        node_write_gap: ping_interval / 6,
        inline_rows: dice.magnitude(1..=200) as usize,
        planning_work: 100,
        advance_bytes: match dice.one_in(20) {
            true => dice.magnitude(100..=2000) as usize,
            false => usual.advance_bytes,
        },
        merge_bytes: dice.magnitude(16..=4096) as usize,
        client_backlog_bytes: dice.magnitude(256..=1 << 20) as usize,
        compile_timeout: dice.millis(10..=3000),
        slice_us: dice.magnitude(1..=30) as u32,
        slice_interval: dice.millis(1..=30),
        check_interval: dice.millis(50..=1000),
        audit_interval: dice.millis(500..=20_000),
        played_audit_interval: dice.millis(500..=10_000),
        snapshot_replay: dice.micros(200..=50_000),
        snapshot_log_bytes: dice.magnitude(512..=256 << 10),
        snapshots: draw_snapshot_options(dice),
        snapshot_scrub: dice.millis(1000..=10_000),
        load_jobs: dice.within(1..=4),
        max_queue_wait: dice.millis(1..=1000),
        probation: dice.millis(1..=5000),
        reader_rows_per_s: dice.magnitude(100..=1 << 20),
        queue_delay: Duration::from_micros(dice.magnitude(10..=50_000)),
        least_window: dice.magnitude(1..=16) as usize,
        lost_entries: dice.magnitude(1..=256),
        survey_interval: dice.millis(100..=1000),
        repair_grace: dice.millis(500..=5000),
        sleepers_per_report: 1,
        reviews_per_poll: 2,
        moves_per_node: dice.within(1..=4),
        mirror_bytes_per_feed: dice.magnitude(1..=2048) as usize,
        // These are so small that a few players are paced, divided among lanes and made prompt again.
        prompt_view_work: Duration::from_nanos(dice.magnitude(100..=100_000)),
        round_gap: ping_interval / 2,
        settling_time: ping_interval * 10,
        // So short that copies sleep between two actions.
        sleep_after: Some(ping_interval * (message_bytes % 4) as u32 / 2)
            .filter(|it| !it.is_zero()),
        ..draw_spreading(dice)
    }
}

/// A run has only a few players and worlds. So its nodes batch always, now and then, or seldom.
fn draw_spreading(dice: &mut Dice) -> Tuning {
    let usual = Tuning::default();
    let batching_worlds = dice.within(0..=2);
    Tuning {
        spare_players: 1,
        least_stay: LEAST_STAY,
        // A simulated player seldom has more than a few calls in flight.
        deep_pipeline: 2,
        // Backlogs are short, and calls read few rows.
        scouted_entries: 2,
        least_scouted_lookups: 1,
        // So that a few copies take turns when their node starts.
        start_budget: 1,
        // So that a few players fill a node, in some runs.
        least_full_players: [1, usual.least_full_players][batching_worlds as usize % 2],
        batching_worlds,
        gathered_players: [0, 3, usual.gathered_players][dice.within(0..=2usize)],
        uses_express_path: !dice.one_in(9),
        ..usual
    }
}

fn draw_snapshot_options(dice: &mut Dice) -> SnapshotOptions {
    SnapshotOptions {
        step_bytes: dice.magnitude(500..=100_000) as usize,
        shard_bytes: dice.magnitude(500..=100_000) as usize,
    }
}

pub(crate) fn url(node: NodeId) -> String {
    format!("sim://{node}")
}

/// The opposite of [`url`].
pub(crate) fn node_at(url: &str) -> NodeId {
    let number = url.strip_prefix("sim://").and_then(|it| it.parse().ok());
    NodeId(number.expect("clients learn only the members' URLs"))
}
