//! Clean reboots. A life that stops logs a note, falls silent, and tells one peer, which keeps that in memory.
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
use reprise_types::{NodeId, WorldId};
use reprise_wal::RecordBody;

use crate::peers::message::{Body, Note, Ping, Predecessor};
use crate::replicator::Replicator;

pub(crate) struct Notes {
    /// What this node's pings say of its last life.
    pub predecessor: Option<Predecessor>,
    /// The last note of each peer.
    kept: BTreeMap<NodeId, KeptNote>,
    own: OwnNote,
}

struct KeptNote {
    ended: VoterId,
    /// The first other life of that node that has been met since.
    next: Option<VoterId>,
}

#[derive(PartialEq)]
enum OwnNote {
    Unwritten,
    Flushing { write: u64, keeper: NodeId },
    Sent,
}

impl Notes {
    pub(crate) fn new(predecessor: Option<VoterId>) -> Self {
        Self {
            predecessor: predecessor.map(|it| Predecessor {
                nonce: it.nonce,
                is_confirmed: false,
            }),
            kept: BTreeMap::new(),
            own: OwnNote::Unwritten,
        }
    }

    /// Whether this life has ended. It must then neither promise nor confirm anything.
    pub(crate) fn has_ended(&self) -> bool {
        self.own != OwnNote::Unwritten
    }
}

impl KeptNote {
    /// Returns whether `life`, which claims to follow `ended`, is the heir.
    fn meet(&mut self, life: VoterId, ended: Option<VoterId>) -> bool {
        life != self.ended && *self.next.get_or_insert(life) == life && ended == Some(self.ended)
    }
}

impl Replicator {
    /// A note ends a life that its mark might have kept. So it is left only if the mark is about to go, or if a
    /// world could not bear that.
    pub(crate) fn stop(&mut self, expects_reboot: bool, now: Now, effects: &mut Vec<Effect>) {
        let peers = &self.host.peers;
        let is_needed = expects_reboot || self.copies.values().any(|it| it.has_absent_voter(peers));
        let Some(keeper) = self.choose_keeper().filter(|_| is_needed) else {
            return effects.push(Effect::Report(Report::Exiting { keeper: None }));
        };
        let note = RecordBody::Note(self.host.process.life);
        let write = self.host.writes.push(WorldId::DIRECTORY, note);
        self.host.writes.issue(now.steady, effects);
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
        if let OwnNote::Flushing { write, keeper } = self.notes.own
            && matches!(event, ReplicatorEvent::Flushed { write: flushed } if *flushed >= write)
        {
            reached("node: a life leaves a note");
            self.notes.own = OwnNote::Sent;
            self.host
                .peers
                .send(keeper, Body::Note(Note::Left), effects);
            let keeper = Some(self.host.directory.name(keeper, &self.host.process.config));
            effects.push(Effect::Report(Report::Exiting { keeper }));
        }
    }

    /// A message reaches only the process that it was sent to, so `Spent` is meant for this very life.
    pub(crate) fn on_note(&mut self, from: NodeId, note: Note, effects: &mut Vec<Effect>) {
        match (note, &mut self.notes.predecessor) {
            (Note::Left, _) => {
                let note = self
                    .host
                    .peers
                    .life(from)
                    .map(|ended| KeptNote { ended, next: None });
                self.notes.kept.extend(note.map(|it| (from, it)));
            }
            (Note::Spent, Some(predecessor)) if !predecessor.is_confirmed => {
                reached("node: a note is spent on an heir");
                predecessor.is_confirmed = true;
                let succession = predecessor.succeeded_by(self.host.process.life);
                let keeper = self.host.directory.name(from, &self.host.process.config);
                effects.push(Effect::Report(Report::Succeeded { keeper }));
                self.hear_of(succession);
            }
            (Note::Spent, _) => {}
        }
    }

    /// A claim is in every ping until it has been confirmed, so the answer may be lost.
    pub(crate) fn review_claim(&mut self, from: NodeId, ping: &Ping, effects: &mut Vec<Effect>) {
        let predecessor = ping.health.predecessor;
        let claim = predecessor.map(|it| it.succeeded_by(ping.life));
        let note = self.notes.kept.get_mut(&from);
        let is_heir = note.is_some_and(|it| it.meet(ping.life, claim.map(|it| it.ended)));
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
            self.wake_all();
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

    fn note() -> KeptNote {
        KeptNote {
            ended: life(1),
            next: None,
        }
    }

    #[test]
    fn a_note_is_spent_on_one_life_however_often_that_asks() {
        let mut note = note();
        assert!(!note.meet(life(1), None));
        assert!(note.meet(life(2), Some(life(1))));
        assert!(!note.meet(life(3), Some(life(1))));
        assert!(note.meet(life(2), Some(life(1))));
    }

    #[test]
    fn a_life_without_the_note_makes_it_void() {
        for claim in [None, Some(life(9))] {
            let mut note = note();
            assert!(!note.meet(life(2), claim));
            assert!(!note.meet(life(3), Some(life(1))));
        }
    }
}
