//! Whatever clients send to a real node, over WebSockets and HTTP. Everything that it sends back
//! must be readable and in order of position, and it must serve an honest call afterwards.

use std::collections::BTreeMap;
use std::time::Duration;

use reprise_node::{ConnectionId, GatewayEvent, RequestKind, Tuning};
use reprise_types::input::Claim;
use reprise_types::protocol::{ClientMessage, Freshness, ServerMessage, Subscribe, VERSION};
use reprise_types::{Bytes, Position, QueryId, RequestId, Sequence, wire};
use serde::{Deserialize, Serialize};

use crate::rig::cluster::{ADMIN_TOKEN, Cluster, WORLD};
use crate::rig::game::{LIVE_QUERIES, invocations, play};
use crate::rig::{script, steps};

/// The first number of most steps picks one of this many sockets, which opens if it is closed.
const SOCKETS: u8 = 3;

#[derive(Serialize, Deserialize)]
enum Step {
    Say(u8, ClientMessage),
    Frame(u8, Bytes),
    Backlog(u8, bool),
    Close(u8),
    /// In tens of milliseconds.
    Wait(u8),
    Call(String, String, Option<String>),
    Sql(String, Vec<String>, Freshness),
    Outline(String),
    Logs(Position),
}

struct Clients {
    cluster: Cluster,
    sockets: BTreeMap<u8, ConnectionId>,
    /// The last position that each connection was sent.
    positions: Vec<Position>,
}

pub fn run(bytes: &[u8]) {
    // Small limits bring merging, slow readers and queries that leave the thread within reach.
    let tuning = Tuning {
        inline_rows: 20,
        merge_bytes: 200,
        client_backlog_bytes: 4000,
        ..Tuning::default()
    };
    let mut clients = Clients {
        cluster: Cluster::serving(1, &tuning),
        sockets: BTreeMap::new(),
        positions: Vec::new(),
    };
    for step in steps(bytes) {
        clients.take(step);
        clients.read();
    }

    let (reducer, arguments) = ("count_calls".into(), "{}".into());
    let honest = RequestKind::Call {
        reducer,
        arguments,
        key: None,
    };
    assert_eq!(clients.cluster.insist(&honest)["value"], 1);
    clients.read();
}

impl Clients {
    fn take(&mut self, step: Step) {
        match step {
            Step::Say(socket, it) => self.take(Step::Frame(socket, wire::encode(&it).into())),
            Step::Frame(socket, bytes) => {
                self.on(socket, |connection| GatewayEvent::Frame {
                    connection,
                    bytes,
                });
            }
            Step::Backlog(socket, backlogged) => {
                self.on(socket, |connection| GatewayEvent::Backlogged {
                    connection,
                    backlogged,
                });
            }
            Step::Close(socket) => {
                self.on(socket, |connection| GatewayEvent::Closed { connection });
                self.sockets.remove(&(socket % SOCKETS));
            }
            Step::Wait(time) => self.cluster.pass(Duration::from_millis(10) * time.into()),
            Step::Call(reducer, text, key) => {
                let arguments = text.into();
                self.ask(RequestKind::Call {
                    reducer,
                    arguments,
                    key,
                });
            }
            Step::Sql(sql, arguments, freshness) => self.ask(RequestKind::Sql {
                sql,
                arguments: Vec::from_iter(arguments.into_iter().map(|text| {
                    reprise_query::Argument {
                        ty: None,
                        described: None,
                        text,
                    }
                })),
                freshness,
            }),
            Step::Outline(sql) => self.ask(RequestKind::Outline {
                sql,
                declared: Vec::new(),
            }),
            Step::Logs(after) => self.ask(RequestKind::Logs { after }),
        }
    }

    fn ask(&mut self, kind: RequestKind) {
        self.cluster.request(ADMIN_TOKEN, kind);
    }

    fn on(&mut self, socket: u8, event: impl FnOnce(ConnectionId) -> GatewayEvent) {
        let connection = *self.sockets.entry(socket % SOCKETS).or_insert_with(|| {
            let (connection, world) = (ConnectionId(self.positions.len() as u64), WORLD.into());
            self.positions.push(Position(0));
            self.cluster.tell_gateway(GatewayEvent::Opened {
                connection,
                world,
                address: None,
                minor: 1 + u32::from(socket % SOCKETS % 3),
            });
            connection
        });
        self.cluster.tell_gateway(event(connection));
    }

    fn read(&mut self) {
        for (connection, frame) in self.cluster.frames.drain(..) {
            let Some(mut rest) = frame.as_deref() else {
                self.sockets.retain(|_, open| *open != connection);
                continue;
            };
            let seen = &mut self.positions[connection.0 as usize];
            while !rest.is_empty() {
                let position = match wire::take(&mut rest).unwrap() {
                    ServerMessage::Welcome(welcome) => welcome.position,
                    ServerMessage::Update { position, .. } => position,
                    ServerMessage::Subscribed {
                        result: Ok(swap), ..
                    } => swap.position,
                    _ => continue,
                };
                assert!(position >= *seen, "a view went back");
                *seen = position;
            }
        }
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for (round, sql) in (0..).zip(LIVE_QUERIES) {
        let mut steps = vec![hello(0, Claim::Open { nonce: 1 }, 1), Step::Wait(1)];
        steps.extend([
            subscribe(0, sql, None),
            Step::Wait(1),
            Step::Backlog(0, round % 2 == 1),
        ]);
        steps.extend((1..).zip(invocations(round)).map(|(number, invocation)| {
            let (sequence, acknowledged) = (Sequence(number), Sequence(number / 4));
            Step::Say(
                0,
                ClientMessage::Call {
                    sequence,
                    acknowledged,
                    invocation,
                },
            )
        }));
        let (request, freshness, sequence) = (RequestId(9), Freshness::Latest, Sequence(9));
        steps.extend([
            Step::Say(
                0,
                ClientMessage::Query {
                    request,
                    sql: sql.into(),
                    freshness,
                },
            ),
            Step::Wait(3),
            hello(1, Claim::Open { nonce: 1 }, 2),
            Step::Wait(1),
            subscribe(1, sql, Some(Position(4))),
            Step::Say(1, ClientMessage::Withdraw { sequence }),
            Step::Wait(3),
            Step::Say(1, ClientMessage::Goodbye),
        ]);
        seeds.push(script(&steps));
    }
    for (reducer, arguments) in play(0) {
        seeds.push(script(&[
            Step::Call(reducer.into(), arguments.to_string(), Some("key".into())),
            Step::Wait(1),
            Step::Sql(
                "SELECT * FROM sample WHERE id = $1".into(),
                vec!["1".into()],
                Freshness::Local,
            ),
            Step::Outline("SELECT id FROM sample WHERE text IN ($2) LIMIT $1".into()),
            Step::Logs(Position(0)),
        ]));
    }
    seeds
}

fn hello(socket: u8, claim: Claim, attachment: u64) -> Step {
    let (version, token) = (VERSION, Some(ADMIN_TOKEN.into()));
    Step::Say(
        socket,
        ClientMessage::Hello {
            version,
            token,
            claim,
            attachment,
        },
    )
}

fn subscribe(socket: u8, sql: &str, resume_from: Option<Position>) -> Step {
    let subscribe = Subscribe {
        request: RequestId(1),
        add: vec![
            (QueryId(0), sql.into()),
            (QueryId(1), "SELECT * FROM tally".into()),
        ],
        remove: vec![QueryId(2)],
        resume_from,
    };
    Step::Say(socket, ClientMessage::Subscribe(subscribe))
}
