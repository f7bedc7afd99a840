//! One world's copy on this node: where its parts meet, in the order that an input passes them.

use rand::Rng;
use reprise_disk::{Standing, WorldLog};
use reprise_types::{Epoch, LogIndex, NodeId};

use super::ToReplicator;
use super::chores::Chores;
use super::delivery::Delivery;
use super::entries::{Entries, Tip};
use super::group::Group;
use super::intake::Intake;
use super::message::Message;
use super::reads::Reads;
use super::service::Service;
use super::suspect::Suspect;
use super::turn::Turn;
use crate::{Effect, Executor, Report};

pub(super) struct WorldCopy {
    stage: Stage,
    intake: Intake,
    chores: Chores,
    delivery: Delivery,
    reads: Reads,
    service: Service,
}

pub(super) enum Stage {
    Suspect(Box<Suspect>),
    Member(Box<Group>),
}

/// What a copy keeps on disk, and carries from one stage to the next.
#[derive(Default)]
pub(super) struct Ledger {
    pub standing: Standing,
    pub entries: Entries,
    pub commit: LogIndex,
}

impl WorldCopy {
    pub(super) fn new(log: WorldLog, turn: &mut Turn<'_>) -> Self {
        let executor = Executor::new(
            turn.world,
            turn.host.process.clone(),
            turn.host.random.random(),
        );
        turn.effects
            .push(Effect::StartExecutor(turn.world, Box::new(executor)));

        let (index, epoch) = log.base;
        let entries = Entries::new(Tip { epoch, index }, log.entries);
        let ledger = Ledger {
            standing: log.standing,
            entries,
            commit: log.commit,
        };

        // No one relies on what a copy without a vote remembers.
        let stage = match ledger.standing.suspect && turn.config().is_voter(turn.config().node) {
            true => Stage::Suspect(Box::new(Suspect::new(ledger, turn))),
            false => Stage::Member(Box::new(Group::new(ledger, turn))),
        };
        Self {
            stage,
            intake: Intake::default(),
            chores: Chores::default(),
            delivery: Delivery::default(),
            reads: Reads::default(),
            service: Service::default(),
        }
    }

    pub(super) fn on_local(&mut self, message: ToReplicator, turn: &mut Turn<'_>) {
        match message {
            ToReplicator::Propose(inputs) => self.intake.add(inputs),
            ToReplicator::Sync(ticket) => self.reads.add(ticket),
            ToReplicator::Executed(progress) => self.delivery.on_executed(progress),
            ToReplicator::Failover => {
                if let Stage::Member(group) = &mut self.stage {
                    group.request_failover(turn);
                }
            }
            ToReplicator::Listed(_) => {}
        }
    }

    pub(super) fn on_message(&mut self, from: NodeId, message: Message, turn: &mut Turn<'_>) {
        match (message, &mut self.stage) {
            (Message::Inquire { nonce }, stage) => {
                let (epoch, tip) = (stage.epoch(), stage.entries().tip());
                turn.send(from, Message::Testify { nonce, epoch, tip });
            }
            (Message::Fetch { nonce, after }, stage) => {
                let fetched = stage.fetch(nonce, after, turn.tuning().message_bytes);
                turn.send(from, fetched);
            }
            (Message::Forward(inputs), Stage::Member(group)) if group.is_primary() => {
                self.intake.add(inputs);
            }
            (message, Stage::Member(group)) => group.on_message(from, message, turn),
            (message, Stage::Suspect(suspect)) => suspect.on_message(from, message, turn),
        }
    }

    pub(super) fn on_peer_restarted(&mut self, peer: NodeId) {
        if let Stage::Member(group) = &mut self.stage {
            group.forget(peer);
        }
    }

    /// The executor is gone. The copy still logs and votes, since the others may need it to.
    pub(super) fn stop(&mut self, reason: String, turn: &mut Turn<'_>) {
        turn.report(Report::Stopped {
            world: turn.world,
            reason: reason.clone(),
        });
        self.delivery.stop(reason);
    }

    pub(super) fn advance(&mut self, turn: &mut Turn<'_>) {
        if let Stage::Suspect(suspect) = &mut self.stage
            && let Some(ledger) = suspect.advance(turn)
        {
            self.stage = Stage::Member(Box::new(Group::new(ledger, turn)));
        }

        match &mut self.stage {
            Stage::Suspect(_) => self.intake.clear(),
            Stage::Member(group) => {
                let is_willing = turn.host.is_willing_to_lead() && self.delivery.is_running();
                group.keep_a_primary(is_willing, turn);

                self.chores.propose(group, &self.delivery, turn);
                self.intake.submit(group, turn);
                self.reads.ask(group, turn);
                group.advance(turn);
                self.reads.on_answers(group, turn);
            }
        }

        self.delivery
            .deliver(self.stage.entries(), self.stage.commit(), turn);
        self.reads.release(&self.delivery, turn);
        self.service
            .review(&self.stage, &self.delivery, &mut self.reads, turn);
    }

    pub(super) fn awaits_flush(&self) -> bool {
        match &self.stage {
            Stage::Suspect(_) => true,
            Stage::Member(group) => group.awaits_flush(),
        }
    }

    /// Whether the world would carry on as it is without this copy.
    pub(super) fn follows_another(&self) -> bool {
        match &self.stage {
            Stage::Suspect(_) => true,
            Stage::Member(group) => group.primary().is_some() && !group.is_primary(),
        }
    }
}

impl Stage {
    pub(super) fn epoch(&self) -> Epoch {
        match self {
            Self::Suspect(suspect) => suspect.ledger().standing.epoch,
            Self::Member(group) => group.epoch(),
        }
    }

    fn entries(&self) -> &Entries {
        match self {
            Self::Suspect(suspect) => &suspect.ledger().entries,
            Self::Member(group) => group.entries(),
        }
    }

    fn commit(&self) -> LogIndex {
        match self {
            Self::Suspect(suspect) => suspect.ledger().commit,
            Self::Member(group) => group.commit(),
        }
    }

    fn fetch(&self, nonce: u64, after: Tip, max_bytes: usize) -> Message {
        let log = self.entries();
        let entries = match log.contains(after) {
            true => log
                .between(after.index, log.tip().index, max_bytes)
                .cloned()
                .collect(),
            false => Vec::new(),
        };
        Message::Fetched {
            nonce,
            epoch: self.epoch(),
            after,
            entries,
            commit: self.commit(),
        }
    }
}
