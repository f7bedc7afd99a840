//! Reads that must see every write acknowledged before they began.
//!
//! The primary proves to a majority that it still is one, and names its commit index. Once this
//! copy has executed that far, it may answer. One such round serves all who were waiting for it.

use std::collections::VecDeque;
use std::time::Duration;

use reprise_types::probe::{planted, reached};
use reprise_types::{BootId, LogIndex, Moment, Position, WorldId, wire};

use super::delivery::Delivery;
use super::group::Group;
use super::turn::Turn;
use crate::executor::{Incarnation, ToExecutor};
use crate::gateway::Ticket;
use crate::limits::MAX_WAITING_READS;

enum Reader {
    Gateway(Ticket),
    /// The copy itself, to learn whether it is current enough to serve.
    Service,
}

#[derive(Default)]
pub(super) struct Reads {
    /// Each reader, with the first round that was begun after it came.
    waiting: VecDeque<(u64, Reader)>,
    /// Each reader, with the entry that it must see.
    granted: VecDeque<(LogIndex, Reader)>,
    round: u64,
    ask_at: Moment,
    /// The entry that [`Reader::Service`] was last told to reach.
    current_at: Option<LogIndex>,
    is_service_waiting: bool,
    /// When it was told, and how long the entry before that one took to reach.
    lap_began: Moment,
    last_lap: Option<Duration>,
    is_current: bool,
    /// Where a read copy's state stood when it first caught up.
    arrival: Option<(Incarnation, Position)>,
}

impl Reads {
    pub(super) fn add(&mut self, ticket: Ticket) {
        if self.waiting.len() + self.granted.len() < MAX_WAITING_READS {
            self.waiting
                .push_back((self.round + 1, Reader::Gateway(ticket)));
        }
    }

    /// Whether the executor has reached a commit index that was learned since the last `doubt`.
    pub(super) fn is_current(&mut self, delivery: &Delivery, turn: &mut Turn<'_>) -> bool {
        let has_arrived = |index: &mut LogIndex| delivery.progress().index >= *index;
        if self.current_at.take_if(has_arrived).is_some() {
            self.end_lap(turn);
        }
        if self.is_current {
            return true;
        }
        if self.current_at.is_none() && !std::mem::replace(&mut self.is_service_waiting, true) {
            self.waiting.push_back((self.round + 1, Reader::Service));
            turn.again();
        }
        false
    }

    /// The world has moved on during a long replay, and clients would have to wait out the rest. So
    /// the copy asks again, for as long as that brings it closer.
    fn end_lap(&mut self, turn: &Turn<'_>) {
        let lap = turn.now().since(self.lap_began);
        let is_gaining = self.last_lap.is_none_or(|last| lap * 4 < last * 3);
        if is_gaining && lap > turn.tuning().peer_timeout {
            reached("node: a copy that has replayed asks again how far behind it is");
            self.last_lap = Some(lap);
        } else {
            self.is_current = true;
        }
    }

    pub(super) fn doubt(&mut self) {
        (self.current_at, self.last_lap, self.is_current) = (None, None, false);
    }

    /// Forgets every reader. Answers to earlier rounds then serve no later one.
    pub(super) fn abandon(&mut self) {
        *self = Self {
            round: self.round,
            ..Self::default()
        };
    }

    pub(super) fn ask(&mut self, group: &mut Group, turn: &mut Turn<'_>) {
        if self.waiting.is_empty() || group.primary().is_none() || !turn.has_come(self.ask_at) {
            return;
        }
        // Every round has a name of its own: Raft takes an answer to one for an answer to all
        // before it, which a late answer to a name that was used twice would not be.
        self.round += 1;
        self.ask_at = turn.wake_after(turn.tuning().peer_retry);
        group.read_index(wire::encode(&(turn.host.process.boot, self.round)));

        if planted("read-from-deposed-primary") && group.is_primary() {
            self.grant(self.round, group.commit(), turn);
        }
    }

    pub(super) fn on_answers(&mut self, group: &mut Group, turn: &mut Turn<'_>) {
        for (name, index) in group.take_read_answers() {
            if let Ok((boot, round)) = wire::decode::<(BootId, u64)>(&name)
                && boot == turn.host.process.boot
            {
                self.grant(round, index, turn);
            }
        }
    }

    fn grant(&mut self, round: u64, index: LogIndex, turn: &mut Turn<'_>) {
        while let Some((_, reader)) = self.waiting.pop_front_if(|(first, _)| *first <= round) {
            if matches!(reader, Reader::Service) {
                self.lap_began = turn.now();
            }
            self.granted.push_back((index, reader));
        }
        self.ask_at = turn.now();
        if !self.waiting.is_empty() {
            turn.again();
        }
    }

    pub(super) fn release(&mut self, delivery: &Delivery, turn: &mut Turn<'_>) {
        let is_read_copy = !turn.config().votes() && turn.world != WorldId::DIRECTORY;
        if is_read_copy && !self.is_backed(delivery) && !planted("serve-ahead-of-voters") {
            return;
        }
        let delivered = delivery.delivered();
        while let Some((index, reader)) = self.granted.pop_front_if(|(it, _)| *it <= delivered) {
            match reader {
                Reader::Gateway(ticket) => turn.tell_executor(ToExecutor::Sync(ticket)),
                Reader::Service => {
                    self.current_at = Some(index);
                    self.is_service_waiting = false;
                }
            }
        }
    }

    /// A read copy may have run an input that stops every voter, and be removed before it can object
    /// to failing it. So a new state shows nothing until the log says that the voters came as far.
    fn is_backed(&mut self, delivery: &Delivery) -> bool {
        let progress = delivery.progress();
        self.arrival.take_if(|(it, _)| !delivery.is_current(*it));
        if (self.granted.front()).is_some_and(|(index, _)| *index <= progress.index) {
            (self.arrival).get_or_insert((progress.incarnation, progress.position));
        }
        let agreed = progress.checks.agreed.unwrap_or_default();
        self.arrival.is_some_and(|(_, position)| position <= agreed)
    }
}
