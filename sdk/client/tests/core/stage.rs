//! A core, with everything that it has said and told written down.

use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use reprise_client::{Config, Event, LinkId, Output, RowChange, Verdict};
use reprise_types::input::Invocation;
use reprise_types::protocol::delta::{self, Operation};
use reprise_types::protocol::{
    ClientMessage, ServerMessage, Speaks, Standing, Subscribe, Swap, Welcome,
};
use reprise_types::{
    Answer, Bytes, Data, ErrorCode, Field, Identity, Index, Moment, NodeId, Outcome, Position,
    QueryId, Schema, Sequence, SessionId, Table, TableId, TableKind, Type, Visibility, wire,
};

use crate::recorder::Recorder;

/// A row of the `ship` table: its id and its harbour.
pub(crate) type Ship = (u8, u8);

pub(crate) const SESSION: SessionId = SessionId(7);

pub(crate) struct Stage {
    pub(crate) core: Recorder,
    pub(crate) now: Moment,
    pub(crate) schema: Schema,
    /// The one that has had the hello, or else the newest.
    pub(crate) link: Option<LinkId>,
    /// All that the client has not closed, oldest first.
    pub(crate) sockets: Vec<LinkId>,
    pub(crate) dialled: Vec<String>,
    pub(crate) sent: Vec<ClientMessage>,
    pub(crate) events: Vec<Event>,
    pub(crate) changes: Vec<RowChange<Ship>>,
}

impl Stage {
    /// A client that has dialled its first node.
    pub(crate) fn dialling(config: Config) -> Self {
        let mut stage = Self {
            core: Recorder::new(config),
            now: Moment(0),
            schema: Schema {
                tables: vec![table("ship")],
                reducers: Vec::new(),
            },
            link: None,
            sockets: Vec::new(),
            dialled: Vec::new(),
            sent: Vec::new(),
            events: Vec::new(),
            changes: Vec::new(),
        };
        stage.poll();
        stage
    }

    /// A client that has been welcomed at position 10.
    pub(crate) fn connected() -> Self {
        let mut stage = Self::dialling(Config::new(["a"]));
        stage.welcome(10);
        stage.forget();
        stage
    }

    /// A client whose queries 0 and 1 are in its view at position 10.
    pub(crate) fn watching(rows: &[(u32, Op)]) -> Self {
        let mut stage = Self::connected();
        stage.set_view(&["first", "second"]);
        stage.swap(10, false, rows);
        stage.forget();
        stage
    }

    pub(crate) fn forget(&mut self) {
        self.sent.clear();
        self.events.clear();
        self.changes.clear();
    }

    pub(crate) fn poll(&mut self) {
        while let Some(output) = self.core.poll(self.now) {
            match output {
                Output::Open { link, url } => {
                    self.sockets.push(link);
                    assert!(self.sockets.len() <= 5);
                    self.dialled.push(url);
                }
                Output::Close { link } => {
                    assert_eq!(self.sockets.extract_if(.., |it| *it == link).count(), 1)
                }
                Output::Send { link, frame } => {
                    assert!(self.sockets.contains(&link));
                    let mut rest = &frame[..];
                    while !rest.is_empty() {
                        self.sent.push(wire::take(&mut rest).unwrap());
                    }
                }
                Output::Event(event) => {
                    if matches!(event, Event::Updated { .. }) {
                        let changes = self.core.cache().changes();
                        (self.changes).extend(changes.map(|(_, it)| it.unpack().unwrap()));
                    }
                    self.events.push(event);
                }
            }
        }
        self.link = self.core.link().or(self.sockets.last().copied());
        assert!(
            self.core.deadline().is_none_or(|at| at > self.now),
            "it spins"
        );
    }

    /// Lets time pass, waking the core in whichever millisecond it asked to be woken.
    pub(crate) fn wait(&mut self, millis: u64) {
        let end = self.now + Duration::from_millis(millis);
        while let Some(deadline) = self.core.deadline().filter(|at| *at <= end) {
            self.now = self.now.max(Moment((deadline.0 + 999) / 1000 * 1000));
            self.core.waited_until(self.now);
            self.poll();
        }
        self.now = end;
        self.core.waited_until(end);
    }

    pub(crate) fn hear(&mut self, message: ServerMessage) {
        self.hear_on(self.link.unwrap(), &[message]);
    }

    pub(crate) fn hear_on(&mut self, link: LinkId, messages: &[ServerMessage]) {
        let frame = Bytes::from_iter(messages.iter().flat_map(wire::encode));
        self.core.handle_frame(link, frame, self.now);
        self.poll();
    }

    pub(crate) fn url_of(&self, link: LinkId) -> &str {
        &self.dialled[link.0 as usize - 1]
    }

    /// A socket opens, to a node of minor version 3.
    pub(crate) fn introduce(&mut self, link: LinkId, standing: Standing) {
        let speaks = Speaks::plain(node_id(self.url_of(link)));
        self.core.handle_opened(link, self.now);
        self.poll();
        self.hear_on(
            link,
            &[
                ServerMessage::Speaks(speaks),
                ServerMessage::Standing(standing),
            ],
        );
    }

    pub(crate) fn open(&mut self) {
        while self.link.is_none() {
            self.wait(1);
        }
        self.core.handle_opened(self.link.unwrap(), self.now);
        self.poll();
    }

    pub(crate) fn welcome(&mut self, position: u64) {
        // The other clients pack a call for its reducer, which the replay adds to the schema.
        if !self.schema.reducers.is_empty() {
            self.core.stop_recording();
        }
        self.open();
        self.hear(ServerMessage::Welcome(Box::new(Welcome {
            identity: Identity(99),
            token: self.core.token().is_none().then(|| "guest".to_owned()),
            session: SESSION,
            position: Position(position),
            schema: Arc::new(self.schema.clone()),
            nodes: ["a", "b", "c"].map(String::from).into(),
        })));
    }

    /// Breaks the link, and has the next node welcome the client. Its hello is not written down.
    pub(crate) fn reconnect(&mut self, position: u64) {
        self.core.handle_closed(self.link.unwrap());
        self.poll();
        self.open();
        self.sent.clear();
        self.welcome(position);
    }

    pub(crate) fn call(&mut self) -> Sequence {
        let call = self.core.call(sail(), None);
        self.poll();
        call
    }

    pub(crate) fn reply(&mut self, sequence: Sequence, answer: Answer) {
        self.hear(ServerMessage::Reply { sequence, answer });
    }

    pub(crate) fn set_view(&mut self, queries: &[&str]) {
        let queries = queries.iter().map(|sql| sql.to_string()).collect();
        self.core.set_view(queries);
        self.poll();
    }

    pub(crate) fn last_subscribe(&self) -> Subscribe {
        let subscribe = self.sent.iter().rev().find_map(|message| match message {
            ClientMessage::Subscribe(subscribe) | ClientMessage::Resubscribe(subscribe, _) => {
                Some(subscribe.clone())
            }
            _ => None,
        });
        subscribe.expect("the client has subscribed")
    }

    /// Answers the last `Subscribe`.
    pub(crate) fn swap(&mut self, position: u64, resumed: bool, operations: &[(u32, Op)]) {
        let Subscribe { request, add, .. } = self.last_subscribe();
        let ships = self.schema.table_id("ship").unwrap_or(TableId(0));
        let result = Ok(Swap {
            position: Position(position),
            tables: vec![ships; add.len()],
            resumed,
            delta: write_delta(operations),
        });
        self.hear(ServerMessage::Subscribed { request, result });
    }

    pub(crate) fn refuse_swap(&mut self, code: ErrorCode) {
        let request = self.last_subscribe().request;
        let result = Err(code.because("no"));
        self.hear(ServerMessage::Subscribed { request, result });
    }

    pub(crate) fn update(&mut self, position: u64, operations: &[(u32, Op)]) {
        self.hear(ServerMessage::Update {
            position: Position(position),
            delta: write_delta(operations),
        });
    }

    pub(crate) fn verdicts(&mut self) -> Vec<(Sequence, Verdict)> {
        let settled = |event| match event {
            Event::Settled { call, verdict } => Some((call, verdict)),
            _ => None,
        };
        (take(&mut self.events).into_iter().filter_map(settled)).collect()
    }

    pub(crate) fn ships(&self) -> Vec<Ship> {
        let mut ships: Vec<Ship> = self.core.cache().table("ship").unwrap().rows().unwrap();
        ships.sort_unstable();
        ships
    }
}

pub(crate) fn node_id(url: &str) -> NodeId {
    NodeId(u64::MAX - u64::from(url.as_bytes()[0]))
}

pub(crate) fn table(name: &str) -> Table {
    Table {
        name: name.to_owned(),
        kind: TableKind::Rows,
        visibility: Visibility::Public,
        columns: vec![Field::new("id", Type::U8), Field::new("harbour", Type::U8)],
        indexes: vec![Index {
            name: "id".to_owned(),
            columns: vec![0],
            unique: true,
        }],
        auto_increment: None,
    }
}

pub(crate) fn sail() -> Invocation {
    Invocation {
        reducer: "sail".to_owned(),
        arguments: Bytes::new(),
    }
}

pub(crate) fn ran(position: u64) -> Answer {
    Answer::Ran(Outcome {
        position: Position(position),
        result: Ok(Bytes::new()),
    })
}

pub(crate) fn committed(position: u64) -> Verdict {
    Verdict::Committed {
        position: Position(position),
        value: Bytes::new().into(),
    }
}

/// An operation on a ship.
#[derive(Clone, Copy)]
pub(crate) enum Op {
    Put(u8, u8),
    Move(u8, u8),
    Remove(u8),
    Signal(u8, u8),
}

fn write_delta(operations: &[(u32, Op)]) -> Bytes {
    let mut out = Vec::new();
    for &(query, operation) in operations {
        let section = &mut Vec::new();
        match operation {
            Op::Put(id, harbour) => Operation::Put(&(id, harbour).to_packed()).write(section),
            Op::Move(id, harbour) => {
                let (key, mask, values) = (&[id][..], 0b10, &[harbour][..]);
                Operation::Patch { key, mask, values }.write(section);
            }
            Op::Remove(id) => Operation::Remove(&[id]).write(section),
            Op::Signal(id, harbour) => Operation::Event(&[id, harbour]).write(section),
        }
        delta::write_section(&mut out, QueryId(query), section);
    }
    out.into()
}
