//! Real nodes in the plainest of shells: one queue, instant disks and no faults.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use reprise_auth::Authenticator;
use reprise_node::*;
use reprise_types::membership::VoterId;
use reprise_types::whereabouts::Place;
use reprise_types::{
    ClusterId, DiskId, Error, FoundingId, Moment, NodeId, RequestId, Revision, WorldId,
};
use reprise_wal::{Record, Recovered, WorldLog};
use serde_json::Value as Json;

use super::folder::Memory;
use super::game::{MODULE, RUNTIME, START};

pub(crate) const WORLD: &str = "world";
pub(crate) const ADMIN_TOKEN: &str = "admin";
const FOUNDING: FoundingId = FoundingId(1);
const PATIENCE: Duration = Duration::from_secs(120);
/// The least that time moves by, or a timer that is always due would make a wait take for ever.
const TICK: Duration = Duration::from_millis(2);

/// Clients use the first node.
pub(crate) struct Cluster {
    nodes: Vec<Process>,
    queue: VecDeque<(usize, Effect)>,
    pub(crate) now: Moment,
    requests: RequestId,
    responses: BTreeMap<RequestId, Result<Json, Error>>,
    /// What clients have been sent. `None` closes the connection.
    pub(crate) frames: Vec<(ConnectionId, Option<Vec<u8>>)>,
    pub(crate) peer_messages: Vec<Vec<u8>>,
    /// What the first node has logged.
    pub(crate) writes: Vec<Vec<Record>>,
    /// Whether the peers may say that a node was declared lost. Otherwise that report is a bug.
    pub(crate) may_be_declared_lost: bool,
    pub(crate) is_declared_lost: bool,
}

struct Process {
    replicator: Replicator,
    gateway: Gateway,
    executors: BTreeMap<WorldId, Executor>,
    view_actors: BTreeMap<WorldId, ViewActor>,
    maker: ViewActors,
}

impl Cluster {
    /// Nodes that serve `mischief`.
    pub(crate) fn serving(count: u64, tuning: &Tuning) -> Self {
        let mut cluster = Self::start(count, tuning);
        cluster.insist(&RequestKind::Publish(Publication {
            module: MODULE.clone(),
            ..Publication::default()
        }));
        cluster
    }

    pub(crate) fn start(count: u64, tuning: &Tuning) -> Self {
        let start = |id| Process::start(NodeId(id), count, tuning.clone());
        Self {
            nodes: (1..=count).map(start).collect(),
            queue: VecDeque::new(),
            now: Moment(0),
            requests: RequestId(0),
            responses: BTreeMap::new(),
            frames: Vec::new(),
            peer_messages: Vec::new(),
            writes: Vec::new(),
            may_be_declared_lost: false,
            is_declared_lost: false,
        }
    }

    pub(crate) fn tell_gateway(&mut self, event: GatewayEvent) {
        (self.queue).push_back((0, Effect::Gateway(GatewayId(0), event)));
    }

    pub(crate) fn tell_replicator(&mut self, event: ReplicatorEvent) {
        self.queue.push_back((0, Effect::Replicator(event)));
    }

    pub(crate) fn request(&mut self, token: &str, kind: RequestKind) -> RequestId {
        self.requests.0 += 1;
        let (id, world, token) = (self.requests, WORLD.into(), Some(token.into()));
        let request = Box::new(Request {
            nonce: None,
            world,
            token,
            address: None,
            kind,
        });
        self.tell_gateway(GatewayEvent::Request { id, request });
        id
    }

    /// Repeats the owner's request until it succeeds, as it must.
    pub(crate) fn insist(&mut self, kind: &RequestKind) -> Json {
        let give_up_at = self.now + PATIENCE;
        let mut id = self.request(ADMIN_TOKEN, kind.clone());
        while self.now < give_up_at {
            self.pass(Duration::from_millis(5));
            match self.responses.remove(&id) {
                Some(Ok(answer)) => return answer,
                Some(Err(error)) => {
                    assert!(error.code.is_transient(), "{error}");
                    self.pass(Duration::from_millis(50));
                    id = self.request(ADMIN_TOKEN, kind.clone());
                }
                None => {}
            }
        }
        panic!("the world has stopped serving");
    }

    pub(crate) fn pass(&mut self, time: Duration) {
        let end = self.now + time;
        loop {
            self.work();
            match self.nodes.iter().filter_map(Process::deadline).min() {
                Some(next) if next <= end => self.now = next.max(self.now + TICK),
                _ => return self.now = end.max(self.now),
            }
        }
    }

    fn work(&mut self) {
        loop {
            while let Some((node, effect)) = self.queue.pop_front() {
                self.carry_out(node, effect);
            }
            for (node, process) in self.nodes.iter_mut().enumerate() {
                let effects = process.poll(clocks(self.now));
                self.queue.extend(effects.into_iter().map(|it| (node, it)));
            }
            if self.queue.is_empty() {
                return;
            }
        }
    }

    fn carry_out(&mut self, node: usize, effect: Effect) {
        let count = self.nodes.len() as u64;
        let (process, now, mut next) = (&mut self.nodes[node], clocks(self.now), Vec::new());
        match effect {
            Effect::Replicator(event) => process.replicator.handle(event, now, &mut next),
            Effect::Gateway(_, event) => process.gateway.handle(event, now, &mut next),
            Effect::Executor(world, event) => {
                if let Some(executor) = process.executors.get_mut(&world) {
                    executor.handle(event, now, &mut next);
                }
            }
            Effect::Views(world, id, event) => {
                let make = || process.maker.make(world, id);
                let actor = process.view_actors.entry(world).or_insert_with(make);
                actor.handle(event, now, &mut next);
            }
            Effect::StartExecutor(world, shared) => {
                (process.executors).insert(world, Executor::new(world, shared));
            }
            Effect::ForgetWorld(_) | Effect::UseBallast(_) => {}
            Effect::SendPeer(peer, _) if !(1..=count).contains(&peer.0) => {}
            Effect::SendPeer(peer, bytes) => {
                self.peer_messages.push(bytes.clone());
                let arrival = Effect::Replicator(ReplicatorEvent::Peer(bytes));
                self.queue.push_back((peer.0 as usize - 1, arrival));
            }
            Effect::WriteLog { write, records } => {
                self.writes.extend((node == 0).then_some(records));
                next.push(Effect::Replicator(ReplicatorEvent::Flushed { write }));
            }
            Effect::Run(job) => next = job.run(),
            Effect::SendClient(connection, frame) => {
                let frame = frame.joined().into_owned();
                self.frames.push((connection, Some(frame)));
            }
            Effect::PingClient(_) | Effect::PauseClient(..) => {}
            Effect::CloseClient(connection) => self.frames.push((connection, None)),
            Effect::Respond(id, response) => {
                let earlier = self.responses.insert(id, response);
                assert!(earlier.is_none(), "a request was answered twice");
            }
            Effect::Dial(_) | Effect::Knock(..) | Effect::SpacePeerWrites(_) => {}
            Effect::Found(id, rows) => {
                let rows = reprise_types::json::from_rows(&rows).expect("rows fit their columns");
                next.push(Effect::Respond(id, Ok(rows)));
            }
            Effect::Returned(id, position, ty, value) => {
                let result = reprise_types::json::from_result(position, &ty, &value);
                next.push(Effect::Respond(id, Ok(result)));
            }
            Effect::Fetch(_) => unreachable!("no host is allowed"),
            Effect::Redirect(..) => unreachable!("every node has a copy of every world"),
            Effect::Report(Report::DeclaredLost) if self.may_be_declared_lost => {
                self.is_declared_lost = true;
            }
            Effect::Report(report) => assert!(report.severity() != Severity::Error, "{report}"),
        }
        self.queue.extend(next.into_iter().map(|it| (node, it)));
    }
}

impl Process {
    fn start(node: NodeId, count: u64, tuning: Tuning) -> Self {
        let member = |id| Member {
            id: NodeId(id),
            name: format!("node-{id}"),
            url: format!("http://node-{id}"),
            peer: format!("node-{id}:1"),
        };
        let config = Config {
            cluster: ClusterId(1),
            node,
            name: member(node.0).name,
            founders: (1..=count).map(member).collect(),
            remembers_founding: false,
            peer_address: None,
            machine: Machine {
                zone: String::new(),
                memory_bytes: 1 << 30,
                revision: Revision::NEWEST,
            },
            auth: Authenticator {
                secret: [1; 32],
                also_accepted: None,
                former_sealing_keys: Vec::new(),
                admin_token: ADMIN_TOKEN.into(),
                sign_in: Default::default(),
            },
            contacts: Vec::new(),
            gateways: 1,
            view_actors: 1,
            archiving: None,
            allowed_http: Vec::new(),
            tuning,
        };
        let life = VoterId {
            node,
            disk: DiskId(node.0),
            // Not the node's id, which would give it the id in Raft of `VoterId::unknown`.
            nonce: node.0 << 32,
            incarnation: 0,
        };
        // As if it had been there for `cluster init`. No other founder may stand with an empty log.
        let directory = WorldLog {
            nonce: Some(FOUNDING.0),
            ..WorldLog::default()
        };
        let recovered = Recovered {
            worlds: BTreeMap::from([(WorldId::DIRECTORY, directory)]),
            founding: Some(FOUNDING),
            life,
            ..Recovered::default()
        };
        let folder = Arc::new(Memory::default());
        let (seed, now) = ([node.0 as u8; 32], clocks(Moment(0)));
        let (runtime, past) = (RUNTIME.clone(), Arc::new(NoPast::default()));
        let mut node = Node::start(config, recovered, runtime, folder, past, seed, now);
        Self {
            replicator: node.replicator,
            gateway: node.gateways.remove(0),
            executors: BTreeMap::new(),
            view_actors: BTreeMap::new(),
            maker: node.view_actors,
        }
    }

    fn poll(&mut self, now: Now) -> Vec<Effect> {
        let mut effects = Vec::new();
        self.gateway.poll(now, &mut effects);
        self.replicator.poll(now, &mut effects);
        (self.executors.values_mut()).for_each(|it| it.poll(now, &mut effects));
        (self.view_actors.values_mut()).for_each(|it| it.poll(now, &mut effects));
        effects
    }

    fn deadline(&self) -> Option<Moment> {
        let deadlines = [self.gateway.deadline(), self.replicator.deadline()];
        deadlines.into_iter().flatten().min()
    }
}

#[derive(Default)]
struct NoPast(Reach);

impl CrashRecord for NoPast {
    fn leads(&self) -> Option<reprise_node::Leads> {
        None
    }

    fn note_leads(&self, _: reprise_node::Leads) {}

    fn last_time(&self) -> Option<reprise_types::Timestamp> {
        None
    }

    fn note_time(&self, _: reprise_types::Timestamp) {}

    fn aborts(&self) -> &[(WorldId, Place)] {
        &[]
    }

    fn reach(&self, _: WorldId) -> &Reach {
        &self.0
    }
}

fn clocks(steady: Moment) -> Now {
    let wall = START + steady.since(Moment(0));
    Now { steady, wall }
}
