//! Clean reboots: a life that has left a note writes nothing more, and has at most one heir, which lacks nothing.

use std::collections::{BTreeMap, BTreeSet};

use reprise_types::NodeId;
use reprise_types::membership::VoterId;
use reprise_wal::RecordBody;

use super::Ledger;
use super::quorum::describe;
use crate::checks::Promise::CatchUpFirst;
use crate::checks::{Checked, require};

#[derive(Default)]
pub(super) struct Notes {
    /// The lives that have asked for a note to be logged, in their present process.
    written: BTreeSet<VoterId>,
    /// The lives that have synced one.
    pub(super) ended: BTreeSet<VoterId>,
    /// For each life that found a note in its log, the life that left it.
    predecessors: BTreeMap<VoterId, VoterId>,
}

impl Ledger {
    pub(super) fn has_not_ended(&mut self, node: NodeId, body: &RecordBody) -> Checked {
        let life = self.incarnation(node, 0);
        require!(
            CatchUpFirst,
            !self.notes.written.contains(&life),
            "node {node} logs {body:?} after its note"
        );
        (self.notes.written).extend(matches!(body, RecordBody::Note(_)).then_some(life));
        Ok(())
    }

    pub(super) fn start_after(&mut self, life: VoterId, predecessor: Option<VoterId>) -> Checked {
        require!(
            CatchUpFirst,
            !self.notes.ended.contains(&life),
            "{} goes on after its note",
            describe([life])
        );
        self.notes.written.remove(&life);
        (self.notes.predecessors).extend(predecessor.map(|it| (life, it)));
        Ok(())
    }

    /// Whether a node's latest life has asked for a note to be logged.
    pub(crate) fn has_left_a_note(&self, node: NodeId) -> bool {
        self.notes.written.contains(&self.incarnation(node, 0))
    }

    /// A node has been told that it is an heir.
    pub(crate) fn succeed(&mut self, node: NodeId) -> Checked {
        let heir = self.incarnation(node, 0);
        let ended = self
            .notes
            .predecessors
            .get(&heir)
            .filter(|it| self.notes.ended.contains(it));
        let Some(ended) = ended.filter(|it| {
            self.lost
                .heirs
                .get(&it.nonce)
                .is_none_or(|&it| it == heir.nonce)
        }) else {
            let text = format!(
                "{} succeeds a life that left no note, or has an heir",
                describe([heir])
            );
            return Err(CatchUpFirst.broken(text));
        };
        let groups = self.groups.values_mut().map(|it| &mut it.write_offs);
        for write_offs in groups.chain([&mut self.lost]) {
            write_offs.heirs.insert(ended.nonce, heir.nonce);
        }
        Ok(())
    }
}
