//! Checking a replay against the hashes that the living copies logged.
//!
//! A recording does not say who the voters were, and need not. One copy that agrees with the replay
//! makes two machines. Two that agree with each other, and none with the replay, refute it.
//!
//! A wrong step that the copies took on trust stays in their trace for ever. That refutes an account of what
//! happened. It does not refute a state from after the rows had come right again.

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Result, ensure};
use reprise_types::input::Check;
use reprise_types::{LogIndex, NodeId, Position};
use reprise_world::{Hashes, World};

use crate::limits::OPEN_ROUNDS;

/// A replay has gone wrong. Another machine's may not.
#[derive(Debug, thiserror::Error)]
#[error(
    "at position {position} the replay does not have the hashes that the world's copies logged{}",
    confirmed_at.map_or_else(String::new, |it| format!("; it had them at {it}"))
)]
pub struct Refuted {
    position: Position,
    confirmed_at: Option<Position>,
}

#[derive(Default)]
pub(crate) struct Witness {
    rounds: VecDeque<Round>,
    confirmed_at: Option<Position>,
    /// If only a state is wanted, it is no earlier than this.
    pub(crate) wanted: Option<Position>,
    /// Whether the traces parted before that, and so say nothing more.
    has_lost_trace: bool,
}

struct Round {
    index: LogIndex,
    position: Position,
    found: Hashes,
    logged: BTreeMap<NodeId, Hashes>,
}

impl Witness {
    /// Takes a check from the entry at `index`, after that entry's inputs have run.
    pub(crate) fn hear(&mut self, check: Check, index: LogIndex, world: &World) -> Result<()> {
        match check {
            Check::Round if self.rounds.back().is_none_or(|it| it.index < index) => {
                self.rounds.push_back(Round {
                    index,
                    position: world.position(),
                    found: world.hashes(),
                    logged: BTreeMap::new(),
                });
            }
            Check::Attest(it) => {
                let (state, receipts) = (it.state, it.receipts);
                for round in self
                    .rounds
                    .iter_mut()
                    .filter(|round| round.index == it.round)
                {
                    round.logged.insert(it.node, Hashes { state, receipts });
                }
            }
            _ => {}
        }
        self.judge(OPEN_ROUNDS)
    }

    /// The first of the open rounds that were held at this position.
    pub(crate) fn round_at(&self, position: Position) -> Option<LogIndex> {
        let round = self.rounds.iter().find(|it| it.position == position);
        round.map(|it| it.index)
    }

    /// Judges every round on what has been heard so far.
    pub(crate) fn finish(&mut self) -> Result<Option<Position>> {
        self.judge(0).map(|()| self.confirmed_at)
    }

    fn judge(&mut self, spared: usize) -> Result<()> {
        for round in self
            .rounds
            .drain(..self.rounds.len().saturating_sub(spared))
        {
            let backers = |claim| round.logged.values().filter(|it| **it == claim).count();
            if backers(round.found) > 0 {
                self.confirmed_at = Some(round.position);
                continue;
            }
            let Some(&claim) = round.logged.values().find(|it| backers(**it) >= 2) else {
                continue;
            };
            self.has_lost_trace |= Some(round.position) <= self.wanted;
            ensure!(
                self.has_lost_trace && claim.agree_but_for_trace(round.found),
                Refuted {
                    position: round.position,
                    confirmed_at: self.confirmed_at
                }
            );
        }
        Ok(())
    }
}
