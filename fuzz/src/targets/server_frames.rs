//! Whatever a node sends to the client. Its position must never go back, its cache must be
//! readable, and each call must be settled exactly once.

use std::collections::BTreeSet;
use std::time::Duration;

use reprise_client::{Config, Core, Event, LinkId, Output, ViewChange};
use reprise_node::{ConnectionId, GatewayEvent, Tuning};
use reprise_types::input::Invocation;
use reprise_types::protocol::{Freshness, ServerMessage};
use reprise_types::{Bytes, Moment, Position, Sequence, Type, json, wire};
use serde::{Deserialize, Serialize};

use crate::rig::cluster::{Cluster, WORLD};
use crate::rig::game::{LIVE_QUERIES, invocations};
use crate::rig::{script, steps};

#[derive(Serialize, Deserialize)]
enum Step {
    Hear(ServerMessage),
    Frame(Bytes),
    Break,
    /// In tens of milliseconds.
    Wait(u8),
    /// With the milliseconds that it may take.
    Call(Invocation, Option<u8>),
    Watch(Vec<String>),
    Query(String),
}

struct Player {
    core: Core,
    now: Moment,
    link: Option<LinkId>,
    position: Position,
    unsettled: BTreeSet<Sequence>,
    sent: Vec<(LinkId, Vec<u8>)>,
}

pub fn run(bytes: &[u8]) {
    let mut player = Player::new();
    steps(bytes).for_each(|step| player.take(&step));

    player.core.close();
    player.poll();
    assert!(player.unsettled.is_empty(), "a call was never settled");
}

impl Player {
    fn new() -> Self {
        let mut player = Self {
            core: Core::new(Config::new(["http://node-1"]), 1, Moment(0)),
            now: Moment(0),
            link: None,
            position: Position(0),
            unsettled: BTreeSet::new(),
            sent: Vec::new(),
        };
        player.poll();
        player
    }

    fn take(&mut self, step: &Step) {
        let (core, now) = (&mut self.core, self.now);
        match (step, self.link) {
            (Step::Hear(it), Some(link)) => core.handle_frame(link, wire::encode(it).into(), now),
            (Step::Frame(bytes), Some(link)) => core.handle_frame(link, bytes.clone(), now),
            (Step::Break, Some(link)) => core.handle_closed(link),
            (Step::Hear(_) | Step::Frame(_) | Step::Break, None) => {}
            (&Step::Wait(time), _) => self.now = now + Duration::from_millis(10) * time.into(),
            (Step::Call(invocation, timeout), _) => {
                let deadline = timeout.map(|it| now + Duration::from_millis(it.into()));
                (self.unsettled).insert(core.call(invocation.clone(), deadline));
            }
            (Step::Watch(queries), _) => _ = core.change_view(ViewChange::Replace(queries.clone())),
            (Step::Query(sql), _) => _ = core.query(sql.clone(), Freshness::Latest),
        }
        self.poll();
    }

    fn poll(&mut self) {
        while let Some(output) = self.core.poll(self.now) {
            match output {
                Output::Open { link, .. } => {
                    self.link = Some(link);
                    self.core.handle_opened(link, self.now);
                }
                Output::Send { link, frame } => self.sent.push((link, frame)),
                Output::Close { link } => self.link = self.link.filter(|it| *it != link),
                Output::Event(event) => self.check(&event),
            }
            assert!(self.core.position() >= self.position, "the view went back");
            self.position = self.core.position();
        }
    }

    fn check(&mut self, event: &Event) {
        match event {
            Event::Settled { call, .. } => assert!(self.unsettled.remove(call), "settled twice"),
            Event::Rows {
                result: Ok(rows), ..
            } => drop(json::from_rows(rows)),
            Event::Updated { .. } => {
                let cache = self.core.cache();
                for (table, _) in cache.changes() {
                    let ty = Type::Struct(cache.schema().table(table).columns.clone());
                    for row in cache.table_by_id(table).unwrap().packed() {
                        json::from_packed(&ty, row).unwrap();
                    }
                }
            }
            _ => {}
        }
    }
}

/// Conversations with a real node, each with a broken connection in it.
pub fn seeds() -> Vec<Vec<u8>> {
    let converse = |pair: &[&str]| {
        let watch = |sql: &str| Step::Watch(vec![sql.into(), "SELECT * FROM tally".into()]);
        let calls = |round| invocations(round).take(3).map(|it| Step::Call(it, None));
        let mut plan = vec![watch(pair[0])];
        plan.extend(calls(0).chain([Step::Break, Step::Wait(10), watch(pair[1])]));
        plan.extend(calls(1).chain([Step::Query("SELECT * FROM note LIMIT 2".into())]));
        script(&record(plan))
    };
    LIVE_QUERIES.windows(2).map(converse).collect()
}

/// Adds what the node says to what the player does.
fn record(plan: Vec<Step>) -> Vec<Step> {
    let mut cluster = Cluster::serving(1, &Tuning::default());
    let (mut player, mut opened, mut record) = (Player::new(), BTreeSet::new(), Vec::new());
    for step in plan {
        let mut next = vec![step];
        while !next.is_empty() {
            next.iter().for_each(|step| player.take(step));
            record.append(&mut next);

            for (link, frame) in player.sent.drain(..) {
                let (connection, bytes) = (ConnectionId(link.0.into()), frame.into());
                if opened.insert(link) {
                    let world = WORLD.into();
                    cluster.tell_gateway(GatewayEvent::Opened {
                        connection,
                        world,
                        address: None,
                        minor: reprise_types::protocol::MINOR,
                    });
                }
                cluster.tell_gateway(GatewayEvent::Frame { connection, bytes });
            }
            cluster.pass(Duration::from_millis(20));
            let current = player.link.map(|link| ConnectionId(link.0.into()));
            let frames = cluster
                .frames
                .drain(..)
                .filter(|(to, _)| Some(*to) == current);
            for frame in frames.filter_map(|(_, frame)| frame) {
                next.extend(steps(&frame).map(Step::Hear));
            }
        }
    }
    assert!(player.core.is_live() && player.unsettled.is_empty());
    record
}
