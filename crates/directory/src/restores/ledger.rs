//! What counts in one cluster, as a plain value that a restore is planned against.

use std::collections::{BTreeMap, BTreeSet};

use reprise_store::Tables;
use reprise_types::{FoundingId, WorldId};
use serde::{Deserialize, Serialize};

use super::{Extent, Life, Line, PendingName, Place, ReplacedCluster, Span, summary, unpack_life};
use crate::schema::{LINES, LIVES};
use crate::{WorldRow, covers, unpack};

/// The same comes from a live directory as from one that is replayed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    /// Whose it is.
    pub cluster: FoundingId,
    /// Rises with each record, each filling and each deletion of a pending name.
    pub generation: u64,
    /// The world that was created last.
    pub newest: WorldId,
    /// The live worlds, by nonce.
    pub worlds: BTreeMap<u64, Life>,
    /// By name.
    pub pending: BTreeMap<String, PendingName>,
    /// The lives that restores have touched, by nonce.
    pub lives: BTreeMap<u64, Life>,
    /// Their lines.
    pub lines: BTreeMap<u64, Line>,
    /// A life with no row counts to its end if it is in one of these, and otherwise not at all.
    pub spans: Vec<Span>,
    /// A life with no row that is in one of these may have had a row, which has made way for later ones.
    pub forgotten: Vec<Span>,
    /// The clusters whose place this one has taken, directly or not.
    pub replaced: Vec<ReplacedCluster>,
    /// If it has only the lines that a token is for, that token's names and patterns.
    pub covered: Option<Vec<String>>,
}

impl Ledger {
    /// Reads the directory of this cluster.
    pub fn of(tables: &Tables, cluster: FoundingId) -> Self {
        let (summary, newest) = (summary(tables), crate::newest_world(tables));
        let lives = tables.rows(LIVES).map(unpack_life);
        let lives = BTreeMap::from_iter(lives.map(|it| (it.nonce, it)));
        let life_of = |row: WorldRow| {
            let recorded = lives.get(&row.nonce).cloned();
            let first = || Life::first(row.name, row.nonce, cluster, row.id);
            (row.nonce, recorded.unwrap_or_else(first))
        };
        let own = Span {
            cluster,
            first: WorldId(summary.cut_at.0 + 1),
            last: newest,
        };
        let own = Some(own).filter(|it| it.first <= it.last);
        let pending = super::pending_names(tables);
        let lines = tables.rows(LINES).map(unpack::<Line>);
        Self {
            cluster,
            generation: summary.generation,
            newest,
            worlds: crate::worlds(tables).map(life_of).collect(),
            pending: pending.map(|it| (it.name.clone(), it)).collect(),
            lines: lines.map(|it| (it.line, it)).collect(),
            lives,
            spans: summary.spans.into_iter().chain(own).collect(),
            forgotten: summary.forgotten,
            replaced: summary.replaced,
            covered: None,
        }
    }

    /// Leaves out each line that has never had a name which these patterns cover, and hides the other names.
    pub fn narrowed_to(mut self, patterns: Vec<String>) -> Self {
        let is_covered = |name: &str| covers(&patterns, name);
        let lives = self.lives.values().chain(self.worlds.values());
        let pending = self.pending.values().map(|it| (&it.name, it.line));
        let named = lives.map(|it| (&it.name, it.line)).chain(pending);
        let lines = BTreeSet::from_iter(named.filter(|it| is_covered(it.0)).map(|it| it.1));

        for lives in [&mut self.lives, &mut self.worlds] {
            lives.retain(|_, it| lines.contains(&it.line));
            let hidden = lives.values_mut().filter(|it| !is_covered(&it.name));
            hidden.for_each(|it| it.name.clear());
        }
        self.lines.retain(|line, _| lines.contains(line));
        self.pending.retain(|name, _| is_covered(name));
        self.covered = Some(patterns);
        self
    }

    /// Whether it speaks for the worlds of this name. Any other may be live.
    pub fn covers(&self, name: &str) -> bool {
        self.covered.as_ref().is_none_or(|it| covers(it, name))
    }

    /// Whether a life of this name is live, or is one of which it does not speak.
    pub fn may_be_live(&self, name: &str, nonce: u64) -> bool {
        self.worlds.contains_key(&nonce) || !self.covers(name)
    }

    /// A life that is live, or that a restore has touched.
    pub fn life(&self, nonce: u64) -> Option<&Life> {
        self.lives.get(&nonce).or_else(|| self.worlds.get(&nonce))
    }

    /// Where the line of any life ends. It is `None` if that has been forgotten.
    pub fn tip(&self, life: &Life) -> Option<Line> {
        let is_in = |spans: &[Span]| spans.iter().any(|it| it.contains(life));
        let is_live = self.worlds.contains_key(&life.nonce);
        let (last, extent) = match self.lines.get(&life.line) {
            Some(&line) => return Some(line),
            None if is_in(&self.forgotten) && !is_live => return None,
            None if is_live || is_in(&self.spans) => (life.nonce, Extent::Whole),
            None => (life.line, Extent::Undone),
        };
        Some(Line {
            line: life.line,
            life: last,
            extent,
            has_accepted_loss: false,
        })
    }

    /// Whether a line has a live world.
    pub fn is_live(&self, line: u64) -> bool {
        let last = self.lines.get(&line).map_or(line, |it| it.life);
        self.worlds.contains_key(&last)
    }

    /// The name that is reserved for a line. This reads every pending name.
    pub fn pending_name(&self, line: u64) -> Option<&PendingName> {
        self.pending.values().find(|it| it.line == line)
    }

    /// The state that one of its pending names is to be filled from.
    pub fn source(&self, pending: &PendingName) -> Place {
        let place = self.lines.get(&pending.line).and_then(Line::place);
        place.expect("a record gives each pending line a position")
    }
}
