//! The seam between the actors and their shell.

use std::sync::Arc;

use reprise_limits::Principal;
use reprise_types::protocol::Rows;
use reprise_types::{
    Bytes, Error, Identity, Moment, NodeId, Position, RequestId, Timestamp, Type, WorldId,
};
use reprise_wal::Record;

use crate::{ExecutorEvent, GatewayEvent, Process, ReplicatorEvent, Report, ViewEvent};

/// Both clocks, read at once.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// Never goes back.
    pub steady: Moment,
    /// May be wrong, and may jump.
    pub wall: Timestamp,
}

/// A state machine that a shell drives, on one thread at a time.
pub trait Actor {
    /// What can happen to it.
    type Event;

    /// Takes one event. Work that gains from batching waits for `poll`.
    fn handle(&mut self, event: Self::Event, now: Now, effects: &mut Vec<Effect>);

    /// Must follow each run of events, and be called once the deadline has come.
    fn poll(&mut self, now: Now, effects: &mut Vec<Effect>);

    /// When it next needs polling, if nothing happens before then.
    fn deadline(&self) -> Option<Moment>;
}

/// One of a node's gateways, from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct GatewayId(pub u8);

/// One of a world's view actors on a node, from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ViewActorId(pub u8);

/// The shell's name for a client's socket. It is never used again by the same gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// Something for the shell to do. Effects on the same target are carried out in order.
pub enum Effect {
    /// Delivers an event to the replicator.
    Replicator(ReplicatorEvent),
    /// Delivers an event to a world's executor, or drops it if there is none.
    Executor(WorldId, ExecutorEvent),
    /// Delivers an event to one of a world's view actors.
    Views(WorldId, ViewActorId, ViewEvent),
    /// Delivers an event to a gateway.
    Gateway(GatewayId, GatewayEvent),
    /// Has the shell make a world an executor, which needs polling once. Only the replicator does this.
    StartExecutor(WorldId, Arc<Process>),
    /// Lets go of a deleted or sleeping world's executor, which has been retired, and of its view actors.
    ForgetWorld(WorldId),
    /// Sends a message, which may be lost, to a peer's replicator. Only the replicator does this.
    SendPeer(NodeId, Vec<u8>),
    /// From now on, keeps a connection to each of these peers, at its address. Any other may still
    /// call. Only the replicator does this.
    Dial(Vec<(NodeId, String)>),
    /// Opens a connection to each of a peer's addresses, only to see whether its machine is up, and reports
    /// [`ReplicatorEvent::Knocked`]. Only the replicator does this.
    Knock(NodeId, Vec<String>),
    /// From now on, writes to peers at most once in this time, so that messages share packets. Only the replicator does this.
    SpacePeerWrites(std::time::Duration),
    /// Appends to the log and flushes it, then reports [`ReplicatorEvent::Flushed`]. Several writes
    /// may share one flush and one report. Only the replicator does this.
    WriteLog {
        /// Counts up from 1.
        write: u64,
        /// What to append.
        records: Vec<Record>,
    },
    /// Says whether the log may take the room that the shell keeps for deletions, when it finds no other. At first it
    /// may not. Only the replicator does this.
    UseBallast(bool),
    /// Runs slow work on another thread, and carries out the effects that it returns.
    Run(Job),
    /// Makes an HTTP call, and keeps its promise whatever comes of it.
    Fetch(Box<crate::Fetch>),
    /// Sends one binary frame on a socket of the gateway that asks.
    SendClient(ConnectionId, crate::Rope),
    /// Sends a WebSocket ping on such a socket. The answer is a [`GatewayEvent::Pong`].
    PingClient(ConnectionId),
    /// Stops reading such a socket, or starts again. What has already been read may still come.
    PauseClient(ConnectionId, bool),
    /// Closes such a socket, after a brief attempt to send what is queued. No
    /// [`GatewayEvent::Closed`] need follow.
    CloseClient(ConnectionId),
    /// Answers a [`GatewayEvent::Request`]. Only the gateway that took it does this.
    Respond(RequestId, Result<serde_json::Value, Error>),
    /// Answers it with what a query found. Rows can be many, so the shell puts them in its own form.
    Found(RequestId, Rows),
    /// Answers it with what a reducer returned at this position, packed as this type. A few bytes can
    /// make a great deal of JSON, so this too is the shell's work.
    Returned(RequestId, Position, Box<Type>, Bytes),
    /// Answers it with the URL of a node to ask instead.
    Redirect(RequestId, String),
    /// Tells the operator.
    Report(Report),
}

/// Work that is too slow for an actor's thread.
pub struct Job {
    /// What kind of work it is.
    pub name: &'static str,
    /// The world that cannot go on without its result. If such a job panics, the shell reports
    /// [`ReplicatorEvent::Panicked`].
    pub vital_to: Option<WorldId>,
    /// Whether it waits on the archive, which may hang. Other jobs must not queue behind it.
    pub is_remote: bool,
    /// Whether replies wait for it, so that it must not queue behind other kinds of job.
    pub is_urgent: bool,
    /// Whose module it compiles. Publishers take turns, and other jobs must not queue behind them.
    pub publisher: Option<Identity>,
    /// For whom it reads. Readers take turns too.
    pub reader: Option<Principal>,
    work: Box<dyn FnOnce() -> Vec<Effect> + Send>,
}

impl Job {
    /// One that nothing waits for.
    pub fn new(name: &'static str, work: impl FnOnce() -> Vec<Effect> + Send + 'static) -> Self {
        Self {
            name,
            vital_to: None,
            is_remote: false,
            is_urgent: false,
            publisher: None,
            reader: None,
            work: Box::new(work),
        }
    }

    /// Does the work.
    pub fn run(self) -> Vec<Effect> {
        (self.work)()
    }
}

impl Effect {
    /// Has `work` done on another thread.
    pub fn job(name: &'static str, work: impl FnOnce() -> Effect + Send + 'static) -> Self {
        Self::Run(Job::new(name, || vec![work()]))
    }

    /// A job that is [vital to](Job::vital_to) a world.
    pub fn vital_job(
        world: WorldId,
        name: &'static str,
        work: impl FnOnce() -> Effect + Send + 'static,
    ) -> Self {
        Self::Run(Job {
            vital_to: Some(world),
            ..Job::new(name, || vec![work()])
        })
    }

    /// A vital job that is [urgent](Job::is_urgent) too.
    pub fn urgent_job(
        world: WorldId,
        name: &'static str,
        work: impl FnOnce() -> Effect + Send + 'static,
    ) -> Self {
        let job = Job::new(name, || vec![work()]);
        Self::Run(Job {
            is_urgent: true,
            vital_to: Some(world),
            ..job
        })
    }

    /// A job that reads for this principal.
    pub fn read_job(reader: Principal, work: impl FnOnce() -> Effect + Send + 'static) -> Self {
        Self::Run(Job {
            reader: Some(reader),
            ..Job::new("read", || vec![work()])
        })
    }

    /// A job that waits on the archive.
    pub fn remote_job(name: &'static str, work: impl FnOnce() -> Effect + Send + 'static) -> Self {
        Self::Run(Job {
            is_remote: true,
            ..Job::new(name, || vec![work()])
        })
    }

    /// A job that compiles this publisher's module.
    pub fn compile_job(
        publisher: Identity,
        work: impl FnOnce() -> Option<Effect> + Send + 'static,
    ) -> Self {
        Self::Run(Job {
            publisher: Some(publisher),
            ..Job::new("compile", || Vec::from_iter(work()))
        })
    }

    /// Drops something on another thread, since freeing a world takes seconds.
    pub fn discard(large: impl Send + 'static) -> Self {
        Self::chore("discard", || drop(large))
    }

    /// A job whose end no one is told of.
    pub fn chore(name: &'static str, work: impl FnOnce() + Send + 'static) -> Self {
        Self::Run(Job::new(name, || {
            work();
            Vec::new()
        }))
    }
}
