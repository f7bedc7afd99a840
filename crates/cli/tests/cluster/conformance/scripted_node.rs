//! A node that says what a story tells it to, for one player.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::sync::{Arc, LazyLock};
use std::thread;
use std::time::Instant;

use reprise_builder::bundled_module;
use reprise_sandbox::{Compilation, METERING_VERSION, Runtime};
use reprise_types::input::Claim;
use reprise_types::protocol::delta::Operation;
use reprise_types::protocol::{ClientMessage, ServerMessage, Subscribe, Swap, Welcome};
use reprise_types::*;
use tungstenite::WebSocket;

use super::player::Player;
use crate::rig::{PATIENCE, wait_until};

/// Wider than 64 bits, with a bit on each side of that border.
pub(super) const PLAYER: Identity = Identity(0xf000_0000_0000_0001_8000_0000_0000_0003);
pub(super) const SESSION: SessionId = SessionId(3);

pub(super) static SCHEMA: LazyLock<Arc<Schema>> = LazyLock::new(|| {
    let runtime = Runtime::new(Compilation::Serial).unwrap();
    let module = runtime.load(&bundled_module("gamut").unwrap(), METERING_VERSION);
    module.unwrap().schema().clone()
});

pub(super) struct ScriptedNode {
    listener: TcpListener,
    /// A connection that has come, and has not been answered.
    caller: Option<TcpStream>,
    socket: Option<WebSocket<TcpStream>>,
    unread: VecDeque<ClientMessage>,
    attachment: u64,
    pub(super) takes_hashes: bool,
    /// What it welcomes the player with.
    pub(super) schema: Arc<Schema>,
    /// The player's queries, in the order that it first asked for them.
    queries: Vec<QueryId>,
    tables: Vec<&'static str>,
}

impl ScriptedNode {
    /// Tells a story to each client in turn. It starts at position 10, with these queries of these
    /// tables in its view, and no rows.
    pub(super) fn tell(view: &[(&str, &'static str)], story: impl Fn(&mut Self, &mut Player)) {
        for player in Player::all() {
            Self::tell_to(player, view, &story);
        }
    }

    /// The same with the clients side by side, for a story in which each waits for long.
    pub(super) fn tell_at_once(view: &[(&str, &'static str)], story: fn(&mut Self, &mut Player)) {
        thread::scope(|scope| {
            for player in Player::all() {
                scope.spawn(move || Self::tell_to(player, view, story));
            }
        });
    }

    pub(super) fn tell_to(
        mut player: Player,
        view: &[(&str, &'static str)],
        story: impl Fn(&mut Self, &mut Player),
    ) {
        let mut node = Self::listen();
        player.tell(&format!("connect {} gamut - patient", node.url()));
        assert!(matches!(node.welcome(10), Claim::Open { .. }));
        assert_eq!(player.answer(), format!("ok {PLAYER} key"));

        for &(query, table) in view {
            player.tell(&format!("subscribe {query}"));
            let asked = node.hear_subscribe();
            node.queries.push(asked.add[0].0);
            node.tables.push(table);
            node.swap(&asked, 10, false, Vec::new());
            assert_eq!(player.answer(), "ok");
            player.wait_for(node.queries.len(), "moved");
        }
        player.reports.clear();
        story(&mut node, &mut player);
    }

    pub(super) fn listen() -> Self {
        // Another story's player may still be dialling a port that was its node's, so each node has an
        // address of its own, where the system has more than one.
        let [a, b, c] = [(); 3].map(|()| rand::random_range(1..255));
        let own = TcpListener::bind((Ipv4Addr::new(127, a, b, c), 0));
        let listener = own.or_else(|_| TcpListener::bind("127.0.0.1:0")).unwrap();
        listener.set_nonblocking(true).unwrap();
        Self {
            listener,
            caller: None,
            socket: None,
            unread: VecDeque::new(),
            attachment: 0,
            takes_hashes: false,
            schema: SCHEMA.clone(),
            queries: Vec::new(),
            tables: Vec::new(),
        }
    }

    /// Another node, for the same player to move to.
    pub(super) fn successor(&self) -> Self {
        Self {
            attachment: self.attachment,
            ..Self::listen()
        }
    }

    pub(super) fn url(&self) -> String {
        format!("http://{}", self.listener.local_addr().unwrap())
    }

    pub(super) fn is_called(&mut self) -> bool {
        let caller = self.caller.take();
        self.caller = caller.or_else(|| Some(self.listener.accept().ok()?.0));
        self.caller.is_some()
    }

    pub(super) fn hang_up(&mut self) {
        self.socket = None;
        self.unread.clear();
    }

    /// Hangs up, and waits for the player to come back.
    pub(super) fn accept(&mut self) {
        assert!(self.try_accept(), "the player has hung up");
    }

    fn try_accept(&mut self) -> bool {
        self.hang_up();
        wait_until("a connection", || self.is_called());
        let stream = self.caller.take().unwrap();
        stream.set_nonblocking(false).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        self.socket = tungstenite::accept(stream).ok();
        self.socket.is_some()
    }

    /// Hangs up, waits for the player to come back, and returns its claim.
    pub(super) fn greet(&mut self) -> Claim {
        self.accept();
        let hello = self.hear();
        self.claim_of(hello)
    }

    /// Whether the player has come and said hello. It may have dropped a spare socket that was still waiting here.
    pub(super) fn is_greeted(&mut self) -> bool {
        let has_come = self.is_called() && self.try_accept();
        let hello = has_come.then(|| self.try_hear()).flatten();
        hello.map(|it| self.claim_of(it)).is_some()
    }

    fn claim_of(&mut self, hello: ClientMessage) -> Claim {
        let ClientMessage::Hello {
            token,
            claim,
            attachment,
            ..
        } = hello
        else {
            panic!("a client starts with a hello");
        };
        assert_eq!(token.as_deref(), (self.attachment > 0).then_some("key"));
        assert!(std::mem::replace(&mut self.attachment, attachment) < attachment);
        claim
    }

    /// Greets the player, and welcomes it.
    pub(super) fn welcome(&mut self, position: u64) -> Claim {
        let claim = self.greet();
        if self.takes_hashes {
            self.say(&ServerMessage::TakesHashes);
        }
        self.say(&ServerMessage::Welcome(Box::new(Welcome {
            identity: PLAYER,
            token: Some("key".to_owned()),
            session: SESSION,
            position: Position(position),
            schema: self.schema.clone(),
            nodes: Vec::new(),
        })));
        claim
    }

    /// Waits for the player to leave, which shows that it has read what it was told.
    pub(super) fn await_hang_up(&mut self) {
        while self.socket.as_mut().unwrap().read().is_ok() {}
    }

    pub(super) fn say(&mut self, message: &ServerMessage) {
        self.send(wire::encode(message));
    }

    pub(super) fn send(&mut self, frame: Vec<u8>) {
        self.socket.as_mut().unwrap().send(frame.into()).unwrap();
    }

    /// The next message that is not a ping.
    pub(super) fn hear(&mut self) -> ClientMessage {
        self.try_hear().expect("the player has hung up")
    }

    pub(super) fn try_hear(&mut self) -> Option<ClientMessage> {
        let began = Instant::now();
        loop {
            match self.unread.pop_front() {
                Some(ClientMessage::Ping) => assert!(began.elapsed() < PATIENCE, "it only pings"),
                Some(message) => return Some(message),
                None => {
                    let frame = self.socket.as_mut().unwrap().read().ok()?;
                    let is_binary = frame.is_binary();
                    let mut rest = &frame.into_data()[..];
                    while is_binary && !rest.is_empty() {
                        self.unread.push_back(wire::take(&mut rest).unwrap());
                    }
                }
            }
        }
    }

    /// Returns its sequence number and what it acknowledges.
    #[track_caller]
    pub(super) fn hear_call(&mut self) -> (u64, u64) {
        match self.hear() {
            ClientMessage::Call {
                sequence,
                acknowledged,
                ..
            } => (sequence.0, acknowledged.0),
            other => panic!("{other:?} is not a call"),
        }
    }

    #[track_caller]
    pub(super) fn hear_subscribe(&mut self) -> Subscribe {
        match self.hear() {
            ClientMessage::Subscribe(subscribe) => subscribe,
            other => panic!("{other:?} is not a change of view"),
        }
    }

    pub(super) fn reply(&mut self, sequence: u64, answer: Answer) {
        let sequence = Sequence(sequence);
        self.say(&ServerMessage::Reply { sequence, answer });
    }

    pub(super) fn swap(&mut self, asked: &Subscribe, position: u64, resumed: bool, delta: Vec<u8>) {
        let table = |(id, _): &(QueryId, String)| {
            let place = self.queries.iter().position(|it| it == id).unwrap();
            self.schema.table_id(self.tables[place]).unwrap()
        };
        let result = Ok(Swap {
            position: Position(position),
            tables: asked.add.iter().map(table).collect(),
            resumed,
            delta: delta.into(),
        });
        let request = asked.request;
        self.say(&ServerMessage::Subscribed { request, result });
    }

    pub(super) fn update(&mut self, position: u64, delta: Vec<u8>) {
        let (position, delta) = (Position(position), delta.into());
        self.say(&ServerMessage::Update { position, delta });
    }

    /// A section for each operation, on the query with that place in the view.
    pub(super) fn delta(&self, operations: &[(usize, Operation<'_>)]) -> Vec<u8> {
        let mut delta = Vec::new();
        for (place, operation) in operations {
            let mut section = Vec::new();
            operation.write(&mut section);
            wire::write(&mut delta, &(self.queries[*place], section));
        }
        delta
    }
}
