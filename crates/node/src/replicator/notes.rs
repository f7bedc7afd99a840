//! Clean reboots. A life that stops logs a note, falls silent, and tells one peer, which keeps that for as long as
//! its own life lasts, or its heir's.
//!
//! A next life that finds the note in its log has all that the last one promised, and says so in its pings. The
//! keeper spends the note on the first new life that it meets, so a life has at most one heir. An heir counts for
//! its predecessor's seats until it has its own, by [`with_heirs`](reprise_replication::rules::with_heirs). None of
//! this costs anything for each world.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use reprise_actor::{Effect, Now, ReplicatorEvent, Report};
use reprise_types::membership::{Succession, VoterId};
use reprise_types::probe::reached;
use reprise_types::{Features, NodeId, WorldId};
use reprise_wal::{KeptNote, RecordBody, Recovered};

use crate::host::writes::Writes;
use crate::peers::message::{Body, Envelope, Note, Ping, Predecessor};
use crate::replicator::Replicator;

pub(crate) struct Notes {
    /// What this node's pings say of its last life.
    pub predecessor: Option<Predecessor>,
    /// The last note of each peer.
    kept: BTreeMap<NodeId, Kept>,
    /// Those that the last life kept. They are this one's once it is known to be the heir.
    bequeathed: Vec<KeptNote>,
    own: OwnNote,
    /// Whether the process is to exit without a note, once those that it keeps are durable.
    is_exiting: bool,
}

struct Kept {
    note: KeptNote,
    /// The write that holds it as it now is, if it is in the log at all.
    write: Option<u64>,
}

#[derive(PartialEq)]
enum OwnNote {
    Unwritten,
    Flushing {
        write: u64,
        keeper: NodeId,
    },
    /// In the message with this sequence.
    Sent {
        sequence: u64,
        keeper: NodeId,
    },
    Delivered,
}

impl Notes {
    pub(crate) fn new(recovered: &Recovered) -> Self {
        let predecessor = recovered.predecessor;
        let kept_by = |life: VoterId| {
            recovered
                .kept
                .iter()
                .copied()
                .filter(move |it| it.keeper == life.nonce)
        };
        let durable = |note: KeptNote| {
            (
                note.ended.node,
                Kept {
                    note,
                    write: Some(0),
                },
            )
        };
        Self {
            predecessor: predecessor.map(|it| Predecessor {
                nonce: it.nonce,
                is_confirmed: false,
            }),
            kept: kept_by(recovered.life).map(durable).collect(),
            bequeathed: predecessor.into_iter().flat_map(kept_by).collect(),
            own: OwnNote::Unwritten,
            is_exiting: false,
        }
    }

    /// Whether this life has ended. It must then neither promise nor confirm anything.
    pub(crate) fn has_ended(&self) -> bool {
        self.own != OwnNote::Unwritten
    }
}

impl Kept {
    /// Returns whether `life`, which claims to follow `ended`, may be told that it is the heir. That must be durable
    /// first, or a restart of this process could give the note a second heir.
    fn meet(&mut self, life: VoterId, ended: Option<VoterId>, writes: &mut Writes) -> bool {
        if life != self.note.ended && self.note.next.is_none() {
            self.note.next = Some(life);
            self.write = self.write.map(|_| log(self.note, writes));
        }
        (self.note.next, ended) == (Some(life), Some(self.note.ended)) && self.is_settled(writes)
    }

    fn is_settled(&self, writes: &Writes) -> bool {
        self.write.is_none_or(|it| it <= writes.flushed())
    }
}

fn log(note: KeptNote, writes: &mut Writes) -> u64 {
    writes.push(WorldId::DIRECTORY, RecordBody::Kept(Box::new(note)))
}

impl Replicator {
    fn do_notes_outlast_restarts(&self) -> bool {
        Features::at(self.host.directory.revision()).notes_outlast_restarts
    }

    pub(crate) fn announce_stop(&mut self, effects: &mut Vec<Effect>) {
        if self.do_notes_outlast_restarts() {
            for peer in Vec::from_iter(self.host.peers.linked()) {
                self.host
                    .peers
                    .send(peer, Body::Note(Note::Stopping), effects);
            }
        }
    }

    pub(crate) fn review_exit(&mut self, effects: &mut Vec<Effect>) {
        let is_settled = |it: &Kept| it.is_settled(&self.shard.writes);
        if self.notes.is_exiting && self.notes.kept.values().all(is_settled) {
            self.notes.is_exiting = false;
            effects.push(Effect::Report(Report::Exiting { keeper: None }));
        }
    }

    /// A note ends a life that its mark might have kept, and the next counts for nothing without the keeper. So it
    /// is left only if the mark is about to go, or if a world that has lost a voter could not bear that. Nodes that
    /// are stopped one after another leave none, since any two of them may be the ones that are started again.
    pub(crate) fn stop(&mut self, expects_reboot: bool, now: Now, effects: &mut Vec<Effect>) {
        let peers = &self.host.peers;
        let is_needed = expects_reboot
            || self.do_notes_outlast_restarts()
                && self.copies.values().any(|it| it.has_failed_voter(peers));
        let Some(keeper) = self.choose_keeper().filter(|_| is_needed) else {
            self.notes.is_exiting = true;
            return self.review_exit(effects);
        };
        let note = RecordBody::Note(self.host.process.life);
        let write = self.shard.writes.push(WorldId::DIRECTORY, note);
        self.shard.writes.issue(now.steady, effects);
        self.notes.own = OwnNote::Flushing { write, keeper };
    }

    /// Every node has links to the directory's voters. Of those that are not stopping too, this is the one that
    /// has been within reach for longest.
    fn choose_keeper(&self) -> Option<NodeId> {
        let peers = &self.host.peers;
        let may_leave = !self.host.has_rival && !self.host.process.config.auth.is_confined();
        let fit = peers
            .directory_voters()
            .filter(|&it| may_leave && peers.is_willing_to_lead(it));
        fit.max_by_key(|&it| Reverse(peers.up_since(it)))
    }

    /// All that a life does once it has ended.
    pub(crate) fn finish_note(&mut self, event: &ReplicatorEvent, effects: &mut Vec<Effect>) {
        match (&self.notes.own, event) {
            (&OwnNote::Flushing { write, keeper }, ReplicatorEvent::Flushed { write: flushed })
                if *flushed >= write =>
            {
                reached("node: a life leaves a note");
                self.host
                    .peers
                    .send(keeper, Body::Note(Note::Left), effects);
                let sequence = self.host.peers.last_sent();
                self.notes.own = OwnNote::Sent { sequence, keeper };
            }
            // What a process sends just before it exits may never arrive.
            (&OwnNote::Sent { sequence, keeper }, ReplicatorEvent::Peer(bytes)) => {
                if let Some(Envelope {
                    from,
                    body: Body::Ping(ping),
                    ..
                }) = Envelope::decode(bytes)
                    && from == keeper
                    && ping.received >= sequence
                {
                    self.notes.own = OwnNote::Delivered;
                    let keeper = Some(self.host.directory.name(keeper, &self.host.process.config));
                    effects.push(Effect::Report(Report::Exiting { keeper }));
                }
            }
            _ => {}
        }
    }

    /// A message reaches only the process that it was sent to, so `Spent` is meant for this very life.
    pub(crate) fn on_note(&mut self, from: NodeId, note: Note, effects: &mut Vec<Effect>) {
        match (note, &mut self.notes.predecessor) {
            (Note::Left, _) => {
                if let Some(ended) = self.host.peers.life(from) {
                    self.keep(ended, None, self.do_notes_outlast_restarts());
                }
            }
            (Note::Spent, Some(predecessor)) if !predecessor.is_confirmed => {
                reached("node: a note is spent on an heir");
                predecessor.is_confirmed = true;
                let succession = predecessor.succeeded_by(self.host.process.life);
                let keeper = self.host.directory.name(from, &self.host.process.config);
                effects.push(Effect::Report(Report::Succeeded { keeper }));
                self.hear_of(succession);
                for note in std::mem::take(&mut self.notes.bequeathed) {
                    if !self.notes.kept.contains_key(&note.ended.node) {
                        self.keep(note.ended, note.next, true);
                    }
                }
            }
            (Note::Spent, _) => {}
            (Note::Stopping, _) => self.host.peers.on_stopping(from),
        }
    }

    fn keep(&mut self, ended: VoterId, next: Option<VoterId>, is_logged: bool) {
        let keeper = self.host.process.life.nonce;
        let note = KeptNote {
            keeper,
            ended,
            next,
        };
        let write = is_logged.then(|| log(note, &mut self.shard.writes));
        self.notes.kept.insert(ended.node, Kept { note, write });
    }

    /// A claim is in every ping until it has been confirmed, so the answer may be lost.
    pub(crate) fn review_claim(&mut self, from: NodeId, ping: &Ping, effects: &mut Vec<Effect>) {
        let predecessor = ping.health.predecessor;
        let claim = predecessor.map(|it| it.succeeded_by(ping.life));
        let note = self.notes.kept.get_mut(&from);
        let is_heir = note
            .is_some_and(|it| it.meet(ping.life, claim.map(|it| it.ended), &mut self.shard.writes));
        match claim.filter(|_| predecessor.is_some_and(|it| it.is_confirmed)) {
            Some(succession) => self.hear_of(succession),
            None if is_heir => self.host.peers.send(from, Body::Note(Note::Spent), effects),
            None => {}
        }
    }

    fn hear_of(&mut self, succession: Succession) {
        let known = &mut self.host.successions;
        if !known.contains(&succession) {
            known.retain(|it| it.ended.node != succession.ended.node);
            known.push(succession);
            self.wake_for_peer(succession.ended.node);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn life(nonce: u64) -> VoterId {
        VoterId {
            nonce,
            ..VoterId::default()
        }
    }

    fn kept(write: Option<u64>) -> (Kept, Writes) {
        let note = KeptNote {
            keeper: 0,
            ended: life(1),
            next: None,
        };
        (Kept { note, write }, Writes::default())
    }

    #[test]
    fn a_note_is_spent_on_one_life_however_often_that_asks() {
        let (note, writes) = &mut kept(None);
        assert!(!note.meet(life(1), None, writes));
        assert!(note.meet(life(2), Some(life(1)), writes));
        assert!(!note.meet(life(3), Some(life(1)), writes));
        assert!(note.meet(life(2), Some(life(1)), writes));
    }

    #[test]
    fn a_life_without_the_note_makes_it_void() {
        for claim in [None, Some(life(9))] {
            let (note, writes) = &mut kept(None);
            assert!(!note.meet(life(2), claim, writes));
            assert!(!note.meet(life(3), Some(life(1)), writes));
        }
    }

    #[test]
    fn a_note_in_the_log_is_spent_only_once_the_log_says_so() {
        let (note, writes) = &mut kept(Some(0));
        assert!(!note.meet(life(2), Some(life(1)), writes));

        writes.issue(Default::default(), &mut Vec::new());
        writes.on_flushed(1, Default::default());

        assert!(note.meet(life(2), Some(life(1)), writes));
    }
}
