//! Reads that must see every write acknowledged before they began.
//!
//! The primary proves to a majority that it still is one, and names its commit index. Once this
//! copy has executed that far, it may answer. One such round serves all who were waiting for it.

use std::collections::VecDeque;
use std::time::Duration;

use reprise_actor::{Ticket, ToExecutor};
use reprise_limits::Retry;
use reprise_replication::Group;
use reprise_types::probe::{planted, reached};
use reprise_types::{BootId, Epoch, LogIndex, Moment, wire};

use super::delivery::Delivery;
use crate::host::context::Context;
use crate::host::requests::{DirectoryNews, HostRequest};
use crate::limits::MAX_WAITING_READS;

/// A copy that is catching up comes to repeat its question only once in so many of the usual waits.
const SLOWEST_CATCH_UP_RETRIES: u32 = 8;

enum Reader {
    Gateway(Ticket),
    /// Another part of the copy, with what it wants of the executor.
    Part(Box<ToExecutor>),
    /// The copy itself, to learn whether it is current enough to serve.
    Service,
    /// The copy itself while it sleeps, to learn whether its log is current.
    Sleeper,
    /// The node, to learn that its directory has all that was committed before this moment.
    Node(Moment),
}

#[derive(Default)]
pub(crate) struct Reads {
    /// Each reader, with the first round that was begun after it came.
    waiting: VecDeque<(u64, Reader)>,
    /// Each reader, with the entry that it must see.
    granted: VecDeque<(LogIndex, Reader)>,
    round: u64,
    asking: Retry,
    /// The epoch of the last committed entry, when a reader last waited.
    committed_in: Option<Epoch>,
    /// When the last round began, unless it has been answered.
    unanswered_since: Option<Moment>,
    catch_up: CatchUpState,
    /// The last [`Reader::Node`] that was released, with the entry that it must see.
    for_node: Option<(Moment, LogIndex)>,
    /// What [`Reader::Sleeper`] was told.
    for_sleeper: Option<LogIndex>,
}

/// Whether the copy has caught up since it was last unfit to serve. It does so in laps: it asks how
/// far the world has come, and runs that far.
#[derive(Default)]
enum CatchUpState {
    #[default]
    Unknown,
    /// [`Reader::Service`] is waiting or granted.
    Asking(Lap),
    /// It has been given the entries up to this one.
    Running(Lap, LogIndex),
    Current,
}

#[derive(Clone, Copy)]
struct Lap {
    /// When the primary answered.
    began: Moment,
    /// How long the lap before took.
    previous: Option<Duration>,
}

impl Reads {
    pub(crate) fn add(&mut self, ticket: Ticket) {
        self.push(Reader::Gateway(ticket));
    }

    /// Asks the executor for something once it has every write that has been acknowledged so far.
    pub(crate) fn add_request(&mut self, request: ToExecutor) {
        self.push(Reader::Part(Box::new(request)));
    }

    /// Begins one of the node's [reads of the directory](crate::host::directory_reads), unless one is under way.
    pub(crate) fn add_for_node(&mut self, now: Moment) {
        let waiting = self.waiting.iter().map(|it| &it.1);
        let mut readers = waiting.chain(self.granted.iter().map(|it| &it.1));
        if self.for_node.is_none() && !readers.any(|it| matches!(it, Reader::Node(_))) {
            self.push(Reader::Node(now));
        }
    }

    /// A commit index that the primary has named since this process started. It asks for one if it has none.
    pub(crate) fn confirmed_commit(&mut self, context: &mut Context<'_>) -> Option<LogIndex> {
        let is_asking = (self.waiting.iter()).any(|it| matches!(it.1, Reader::Sleeper));
        if self.for_sleeper.is_none() && !is_asking {
            self.waiting.push_back((self.round + 1, Reader::Sleeper));
            context.again();
        }
        self.for_sleeper
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.granted.is_empty()
    }

    fn push(&mut self, reader: Reader) {
        if self.waiting.len() + self.granted.len() < MAX_WAITING_READS {
            self.waiting.push_back((self.round + 1, reader));
        }
    }

    pub(crate) fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Whether the executor has reached a commit index that was learned since the last `doubt`.
    pub(crate) fn is_current(&mut self, delivery: &Delivery, context: &mut Context<'_>) -> bool {
        match self.catch_up {
            CatchUpState::Unknown => self.begin_lap(None, context),
            CatchUpState::Running(lap, goal) if delivery.progress().index >= goal => {
                self.end_lap(lap, context)
            }
            _ => {}
        }
        matches!(self.catch_up, CatchUpState::Current)
    }

    fn begin_lap(&mut self, previous: Option<Duration>, context: &mut Context<'_>) {
        let began = context.now();
        self.catch_up = CatchUpState::Asking(Lap { began, previous });
        self.waiting.push_back((self.round + 1, Reader::Service));
        context.again();
    }

    /// The world has moved on during a long replay, and clients would have to wait out the rest. So
    /// the copy asks again, for as long as that brings it closer.
    fn end_lap(&mut self, lap: Lap, context: &mut Context<'_>) {
        let time = context.now().since(lap.began);
        let is_gaining = lap.previous.is_none_or(|previous| time * 4 < previous * 3);
        if is_gaining && time > context.tuning().peer_timeout {
            reached("node: a copy that has replayed asks again how far behind it is");
            self.begin_lap(Some(time), context);
        } else {
            self.catch_up = CatchUpState::Current;
        }
    }

    pub(crate) fn doubt(&mut self) {
        if let CatchUpState::Asking(_) = std::mem::take(&mut self.catch_up) {
            let is_service = |reader: &Reader| matches!(reader, Reader::Service);
            self.waiting.retain(|(_, reader)| !is_service(reader));
            self.granted.retain(|(_, reader)| !is_service(reader));
        }
    }

    /// Forgets every reader. Answers to earlier rounds then serve no later one.
    pub(crate) fn abandon(&mut self) {
        *self = Self {
            round: self.round,
            ..Self::default()
        };
    }

    pub(crate) fn ask(&mut self, group: &mut Group, context: &mut Context<'_>) {
        if self.waiting.is_empty() || group.primary().is_none() {
            return;
        }
        // Raft drops every question until the primary has committed an entry of its own.
        let epoch = group.log().at(group.commit()).map(|it| it.epoch);
        let before = std::mem::replace(&mut self.committed_in, epoch);
        if before != epoch {
            self.asking.reset();
            self.unanswered_since = None;
        }
        // The primary that has just made a world's first commit has nothing to catch up with.
        if (before, epoch) == (Some(Epoch(0)), Some(Epoch(1)))
            && group.epoch() == Epoch(1)
            && group.is_primary()
        {
            let is_service = |it: &(u64, Reader)| matches!(it.1, Reader::Service);
            let place = self.waiting.iter().position(is_service);
            let service = place.and_then(|it| self.waiting.remove(it));
            (self.granted).extend(service.map(|(_, reader)| (group.commit(), reader)));
            if self.waiting.is_empty() {
                return;
            }
        }
        // All of a node's copies catch up at once, and their repeats would keep a busy primary from answering any.
        let retry = context.tuning().peer_retry;
        let wait = match self
            .waiting
            .iter()
            .all(|it| matches!(it.1, Reader::Service))
        {
            true => self
                .asking
                .backoff(retry)
                .min(retry * SLOWEST_CATCH_UP_RETRIES),
            false => retry,
        };
        if !self.asking.fire(wait, context) {
            return;
        }
        if (self.unanswered_since).is_some_and(|since| context.now() < since + group.lag(context)) {
            return;
        }
        self.unanswered_since = Some(context.now());
        // Every round has a name of its own: Raft takes an answer to one for an answer to all
        // before it, which a late answer to a name that was used twice would not be.
        self.round += 1;
        group.read_index(wire::encode(&(context.host.process.boot, self.round)));

        if planted("read-from-deposed-primary") && group.is_primary() {
            self.grant(self.round, group.commit(), context);
        }
    }

    pub(crate) fn on_answers(&mut self, group: &mut Group, context: &mut Context<'_>) {
        for (name, index) in group.take_read_answers() {
            if let Ok((boot, round)) = wire::decode::<(BootId, u64)>(&name)
                && boot == context.host.process.boot
            {
                self.grant(round, index, context);
            }
        }
    }

    fn grant(&mut self, round: u64, index: LogIndex, context: &mut Context<'_>) {
        while let Some((_, reader)) = self.waiting.pop_front_if(|(first, _)| *first <= round) {
            if let (Reader::Service, CatchUpState::Asking(lap)) = (&reader, &mut self.catch_up) {
                lap.began = context.now();
            }
            match reader {
                Reader::Sleeper => self.for_sleeper = Some(index),
                reader => self.granted.push_back((index, reader)),
            }
        }
        // If each answer began a round, all that had ever been repeated would stay under way for good.
        if round >= self.round {
            self.asking.reset();
            self.unanswered_since = None;
        }
        if !self.waiting.is_empty() {
            context.again();
        }
    }

    pub(crate) fn release(&mut self, delivery: &Delivery, context: &mut Context<'_>) {
        let delivered = delivery.delivered();
        while let Some((index, reader)) = self.granted.pop_front_if(|(it, _)| *it <= delivered) {
            match reader {
                Reader::Gateway(ticket) => context.tell_executor(ToExecutor::Sync(ticket)),
                Reader::Part(request) => context.tell_executor(*request),
                Reader::Service => {
                    if let CatchUpState::Asking(lap) = self.catch_up {
                        self.catch_up = CatchUpState::Running(lap, index);
                    }
                }
                Reader::Sleeper => {}
                Reader::Node(began) => self.for_node = Some((began, index)),
            }
        }
        let progress = delivery.progress();
        if let Some((began, _)) = self.for_node.take_if(|it| it.1 <= progress.index) {
            let stamp = (context.host.directory.stamp().0, progress.position);
            context.request(HostRequest::Directory(DirectoryNews::Read(began, stamp)));
        }
    }
}
