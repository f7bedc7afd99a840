//! What is heeded of a confined reader, which may have been broken into.
//!
//! It is trusted in the worlds that the directory lists it for, and has no part in any other. It follows the
//! directory, where it may say only that its own copies are ready. Whatever is not named here is dropped.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reprise_actor::{Effect, Now, Proposal};
use reprise_directory::{self as directory, Duty, calls};
use reprise_types::input::{Action, Check, Input};
use reprise_types::membership::VoterId;
use reprise_types::{Moment, NodeId, Position, WorldId};

use crate::fleet::losses::known_lives;
use crate::peers::message::{Body, Envelope, Message, SnapshotMessage};
use crate::replicator::Replicator;

/// The worlds that one reader may take part in.
#[derive(Default)]
pub(crate) struct Reach {
    /// The stamp of the directory snapshot that `listed` is from.
    as_of: (u64, Position),
    listed: BTreeSet<WorldId>,
    heard_at: Moment,
    /// Those that it has lost, each with the moment by which the requests that it had taken are answered.
    leaving: BTreeMap<WorldId, Moment>,
}

impl Replicator {
    pub(crate) fn receive_from_reader(
        &mut self,
        reader: NodeId,
        bytes: &[u8],
        now: Now,
        effects: &mut Vec<Effect>,
    ) {
        // A cluster that is founded again with the same secrets may give its id to a voter.
        let row = directory::node(self.host.directory.tables(), reader);
        let envelope = Envelope::decode(bytes);
        let Some(mut envelope) = envelope.filter(|it| it.from == reader) else {
            return;
        };
        if row.is_some_and(|it| it.duty == Duty::Votes) {
            return;
        }
        // Empty founders that took its founding, and not its word for the log, would begin another history
        // under the same id. They only note that there has been one.
        if self.host.peers.founding().is_none() {
            if envelope.founding.is_some() {
                self.readers.entry(reader).or_default();
            }
            return;
        }
        if matches!(&envelope.body, Body::Ping(ping) if self.is_anothers_disk(ping.life)) {
            return;
        }
        self.review_reach(reader, now, effects);
        let as_learner = |message| self.directory_copy().screen(reader, message);
        if let Some(body) = self.readers[&reader].screen(reader, envelope.body, as_learner) {
            envelope.body = body;
            self.on_envelope(envelope, now, effects);
        }
    }

    /// `node lost` would shut out whichever disk the reader had last claimed.
    fn is_anothers_disk(&self, claim: VoterId) -> bool {
        self.host.peers.life(claim.node) != Some(claim)
            && known_lives(&self.host, &self.copies)
                .any(|it| it.disk == claim.disk && it.node != claim.node)
    }

    fn review_reach(&mut self, reader: NodeId, now: Now, effects: &mut Vec<Effect>) {
        let (reach, directory) = (
            self.readers.entry(reader).or_default(),
            &self.host.directory,
        );
        let is_news = std::mem::replace(&mut reach.as_of, directory.stamp()) != directory.stamp();
        let listed = is_news.then(|| {
            let copies = directory::copies_on(directory.tables(), reader).into_iter();
            copies.map(|it| it.world).collect()
        });
        let grace = self.host.process.config.tuning.request_timeout;
        let left = reach.review(listed, grace, now.steady);

        // A primary goes on sending its log to a copy that it remembers, even one that says nothing.
        for world in left {
            self.with_copy(world, now, effects, |copy, context| {
                copy.forget_peer(reader);
                context.send(reader, Message::ShutOut);
            });
        }
    }
}

impl Reach {
    /// For each of its messages, with its worlds if they may have changed. Returns those whose grace is over.
    fn review(
        &mut self,
        listed: Option<BTreeSet<WorldId>>,
        grace: Duration,
        now: Moment,
    ) -> Vec<WorldId> {
        // Counted from now, one that had kept silent could come back for its grace at any time.
        let until = std::mem::replace(&mut self.heard_at, now) + grace;
        if let Some(listed) = listed {
            (self.leaving).extend(self.listed.difference(&listed).map(|&it| (it, until)));
            self.leaving.retain(|world, _| !listed.contains(world));
            self.listed = listed;
        }
        let left = self.leaving.extract_if(.., |_, at| *at <= now);
        left.map(|(world, _)| world).collect()
    }

    fn screen(
        &self,
        reader: NodeId,
        body: Body,
        as_learner: impl FnOnce(reprise_replication::Message) -> Option<reprise_replication::Message>,
    ) -> Option<Body> {
        match body {
            Body::Ping(mut ping) if ping.life.node == reader => {
                ping.lost.clear();
                ping.crowding.clear();
                ping.health.votes_in_directory = false;
                ping.health.fleet_revision = None;
                ping.health.predecessor = None;
                (ping.health.growth, ping.health.has_rival) = (None, false);
                Some(Body::Ping(ping))
            }
            Body::NodeReport(node_report) => Some(Body::NodeReport(node_report.without_reigns())),
            // A reader is no primary, so it speaks for no world.
            Body::World(_, Message::Outside(_) | Message::Relayed { .. }) => None,
            Body::World(_, Message::NoCopy { .. }) | Body::LacksModule(_) => Some(body),
            Body::World(WorldId::DIRECTORY, message) => {
                let message = match message {
                    Message::Replication(it) => Message::Replication(as_learner(it)?),
                    Message::Forward {
                        mut inputs,
                        mut checks,
                    } => {
                        inputs.retain(|it| self.marks_ready(reader, it));
                        checks.retain(|it| matches!(it, Check::Attest(it) if it.node == reader));
                        Message::Forward { inputs, checks }
                    }
                    Message::FetchEntries { .. }
                    | Message::Snapshot(
                        SnapshotMessage::Want { .. } | SnapshotMessage::WantPiece { .. },
                    ) => message,
                    _ => return None,
                };
                Some(Body::World(WorldId::DIRECTORY, message))
            }
            Body::World(world, mut message) => {
                if let Message::Replication(it) = &mut message {
                    it.disown_growth();
                }
                let body = Body::World(world, message);
                (self.listed.contains(&world) || self.leaving.contains_key(&world)).then_some(body)
            }
            _ => None,
        }
    }

    fn marks_ready(&self, reader: NodeId, proposal: &Proposal) -> bool {
        let Some(Input::Keyed(keyed)) = proposal.decoded() else {
            return false;
        };
        let is_for = |&world| keyed.action == Action::Invoke(calls::mark_ready(world, reader));
        keyed.origin.node == reader && proposal.payer.is_none() && self.listed.iter().any(is_for)
    }
}

#[cfg(test)]
mod tests {
    use reprise_snapshot::Proof;
    use reprise_types::input::{Invocation, Keyed, Origin};
    use reprise_types::membership::{EntryId, Growth, VoterId};
    use reprise_types::{BootId, Identity, LogIndex};

    use super::*;
    use crate::peers::message::{Health, Ping};

    const READER: NodeId = NodeId(4);
    const OWN: WorldId = WorldId(1);
    const OTHER: WorldId = WorldId(2);

    fn screen(world: WorldId, message: Message) -> Option<Body> {
        let reach = Reach {
            listed: [OWN].into(),
            ..Reach::default()
        };
        reach.screen(READER, Body::World(world, message), Some)
    }

    fn order(invocation: Invocation) -> Proposal {
        let origin = Origin {
            node: READER,
            boot: BootId(1),
            ticket: 1,
        };
        Proposal::from(Input::Keyed(Box::new(Keyed {
            origin,
            caller: Identity::OWNER,
            key: 1,
            action: Action::Invoke(invocation),
        })))
    }

    #[test]
    fn a_reader_is_lent_only_the_directory_and_its_own_worlds_and_can_end_only_those() {
        let heeded = |message: fn() -> Message| {
            [OWN, WorldId::DIRECTORY, OTHER].map(|world| screen(world, message()).is_some())
        };
        let want = || {
            let (first, proof) = (LogIndex(0), Proof::Proven);
            Message::Snapshot(SnapshotMessage::Want { first, proof })
        };
        let fetch_entries = || Message::FetchEntries {
            base: EntryId::default(),
        };

        assert_eq!([want, fetch_entries].map(heeded), [[true, true, false]; 2]);
        let relayed = || Message::Relayed {
            from: NodeId(1),
            to: NodeId(2),
            input: Box::new(reprise_types::input::Input::Served(0).into()),
        };
        assert_eq!(heeded(relayed), [false; 3]);
        assert_eq!(
            heeded(|| Message::End { is_order: true }),
            [true, false, false]
        );
        assert_eq!(
            heeded(|| Message::Abandon { is_order: true }),
            [true, false, false]
        );
    }

    #[test]
    fn it_cannot_stop_the_cluster_by_word_of_a_second_history() {
        let health = Health {
            growth: Some(Growth { era: 0, id: 1 }),
            has_rival: true,
            votes_in_directory: true,
            ..Health::default()
        };
        let ping = Body::Ping(Ping {
            allows: None,
            challenge: 0,
            echo: 0,
            clock: Default::default(),
            health,
            crowding: Vec::new(),
            is_wanted: true,
            life: VoterId::unknown(READER),
            lost_digest: 0,
            received: 0,
            lost: Vec::new(),
        });

        let Some(Body::Ping(heeded)) = Reach::default().screen(READER, ping, Some) else {
            panic!("a ping is heeded");
        };
        assert!(heeded.health.growth.is_none() && !heeded.health.has_rival);
        // Nor can it make its disk the one that others are judged by.
        assert!(!heeded.health.votes_in_directory);
    }

    #[test]
    fn one_that_was_silent_when_it_lost_a_world_cannot_come_back_to_end_it() {
        let grace = Duration::from_secs(5);
        let may_end_after = |silence| {
            let mut reach = Reach::default();
            reach.review(Some([OWN].into()), grace, Moment(0));
            reach.review(Some([].into()), grace, Moment(0) + silence);
            let order = Body::World(OWN, Message::End { is_order: true });
            reach.screen(READER, order, Some).is_some()
        };

        assert_eq!([grace / 50, grace * 50].map(may_end_after), [true, false]);
    }

    #[test]
    fn it_may_tell_the_directory_only_that_its_own_copy_is_ready() {
        let orders = [
            calls::add_copy(OTHER, READER),
            calls::mark_ready(OTHER, READER),
            calls::mark_ready(OWN, NodeId(5)),
            calls::mark_ready(OWN, READER),
        ];
        let forward = Message::Forward {
            inputs: orders.map(order).into(),
            checks: vec![Check::End, Check::Fence],
        };

        let heeded = screen(WorldId::DIRECTORY, forward);

        let Some(Body::World(_, Message::Forward { inputs, checks })) = heeded else {
            panic!("{heeded:?}");
        };
        assert_eq!(inputs, [order(calls::mark_ready(OWN, READER))]);
        assert_eq!(checks, []);
    }
}
