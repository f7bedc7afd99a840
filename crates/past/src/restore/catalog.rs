//! What counts in the cluster that is restored into: its ledger, and the lives that the ledger has no row for.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use reprise_directory::{Extent, Ledger, Life, Line, Place, Record};
use reprise_types::{FoundingId, Position, WorldId};
use reprise_world::outside::{BIRTH, Dealing, END};

use super::search::Needs;
use super::session::{Memo, Session};
use super::{LifeId, Rule, Standing, Work};
use crate::Point;
use crate::limits::MAX_UNRECORDED_FOREBEARS;

/// The lives that count in a line, each with how much of it does. The tip comes first.
pub(super) type Path = Vec<(Life, Position)>;

pub(super) struct Catalog<'a> {
    session: &'a Session<'a>,
    /// It no longer lists the worlds that the request replaces.
    pub ledger: Ledger,
    /// Those worlds, by nonce.
    pub replaced: BTreeMap<u64, Life>,
    /// The pending names, by line.
    pub pending: BTreeMap<u64, String>,

    /// The lives that were read from the archive.
    found: Memo<u64, Life>,
    /// Those of other clusters, as their archives end.
    last_ledgers: Memo<FoundingId, Arc<Ledger>>,
    needs: Memo<(u64, Position), Arc<Needs>>,
}

/// What is known of where a line ends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Tip {
    Known(Line),
    /// It is of a cluster whose place this one has not taken, so none of it counts here.
    Foreign,
    /// It ended before restores were recorded, or its rows have made way for later ones.
    Unrecorded,
}

/// A line that ends so, and for which no loss has been accepted.
pub(super) fn ending_in(line: u64, life: u64, extent: Extent) -> Line {
    Line {
        line,
        life,
        extent,
        has_accepted_loss: false,
    }
}

impl<'a> Catalog<'a> {
    pub(super) fn new(
        session: &'a Session<'a>,
        mut ledger: Ledger,
        replaced: impl IntoIterator<Item = u64>,
    ) -> Self {
        let replaced = (replaced.into_iter()).filter_map(|it| ledger.worlds.remove_entry(&it));
        let mut catalog = Self {
            session,
            replaced: replaced.collect(),
            ledger,
            pending: BTreeMap::new(),

            found: Memo::default(),
            last_ledgers: Memo::default(),
            needs: Memo::default(),
        };
        catalog.index();
        catalog
    }

    fn index(&mut self) {
        let pending = self.ledger.pending.values();
        self.pending = pending.map(|it| (it.line, it.name.clone())).collect();
    }

    /// Goes on as if the directory had taken a record whose cut only adds to what counts.
    pub(super) fn adopt(&mut self, record: &Record) {
        let (ledger, record) = (&mut self.ledger, record.clone());
        if let Some(cut) = record.cut {
            ledger.spans.extend(cut.spans);
            ledger.forgotten.extend(cut.forgotten);
            ledger.replaced.extend(cut.replaced);
        }
        (ledger.lives).extend(record.lives.into_iter().map(|it| (it.nonce, it)));
        (ledger.lines).extend(record.lines.into_iter().map(|it| (it.line, it)));
        (ledger.pending).extend(record.pending.into_iter().map(|it| (it.name.clone(), it)));
        self.found = Memo::default();
        self.index();
    }

    /// Whether this is the ledger's cluster, or one whose place that has taken.
    pub(super) fn has_replaced(&self, cluster: FoundingId) -> bool {
        let ledger = &self.ledger;
        let mut spans = ledger.spans.iter().chain(&ledger.forgotten);
        cluster == ledger.cluster
            || ledger.replaced.iter().any(|it| it.cluster == cluster)
            || spans.any(|it| it.cluster == cluster)
    }

    /// Whether the ledger speaks for every world, and has nothing that a whole cut of a cluster could disagree with.
    pub(super) fn can_adopt(&self, cluster: FoundingId) -> bool {
        let mut imported = self
            .ledger
            .lives
            .values()
            .filter(|it| it.cluster == cluster);
        // The archive of a life that came from a data folder may be behind.
        let has_traded = |it: &Life| {
            (self.ledger.lines.get(&it.line)).is_none_or(|it| it.has_accepted_loss)
                || self.session.facts.has_traded(&it.name)
        };
        !self.has_replaced(cluster) && self.ledger.covers("") && !imported.any(has_traded)
    }

    /// A life that has a row, or is listed.
    pub(super) fn row(&self, nonce: u64) -> Option<&Life> {
        (self.ledger.life(nonce)).or_else(|| self.replaced.get(&nonce))
    }

    /// The same, or one that has been [found](Self::find).
    pub(super) fn life(&self, nonce: u64) -> Result<Life> {
        let life = self.row(nonce).cloned().or_else(|| self.found.peek(&nonce));
        life.with_context(|| format!("the directory has forgotten life {nonce:016x}"))
    }

    /// Any life. A foreign one says itself where it came from, as does one that was made after its cluster's cut.
    pub(super) fn find(&self, id: &LifeId) -> Result<Life> {
        let (mut descendants, mut next) = (Vec::new(), id.clone());
        let mut life = loop {
            if let Ok(life) = self.life(next.nonce) {
                // A token can bring a row for any nonce that has none. Its ledger hides the names of others.
                ensure!(
                    life.name == next.name || life.name.is_empty(),
                    "a token's record has falsely called that life `{}`, so nothing says what has become of it; a copy \
                     of it can be made with --as and --closed",
                    life.name
                );
                break life;
            }
            let (life, parent) = self.read(&next)?;
            let Some((parent, position)) = parent else {
                break self.found.get(life.nonce, || Ok(life))?;
            };
            let is_few = descendants.len() < MAX_UNRECORDED_FOREBEARS;
            ensure!(is_few, "`{}` has too many forebears", id.name);
            descendants.push((life, position));
            next = parent;
        };
        for (child, position) in descendants.into_iter().rev() {
            let parent = Some(Place {
                life: life.nonce,
                position,
            });
            let child = Life {
                line: life.line,
                parent,
                ..child
            };
            life = self.found.get(child.nonce, || Ok(child))?;
        }
        Ok(life)
    }

    /// In a span, a life with no row has no parent, or had one before restores were recorded.
    fn read(&self, id: &LifeId) -> Result<(Life, Option<(LifeId, Position)>)> {
        let birth = self.session.facts.birth(id)?;
        let (cluster, world) = birth.map_or((FoundingId::UNNAMED, WorldId::DIRECTORY), |it| {
            (it.cluster, it.id)
        });
        let life = Life::first(&id.name, id.nonce, cluster, world);
        let is_in = |spans: &[reprise_directory::Span]| spans.iter().any(|it| it.contains(&life));
        let may_have_parent =
            birth.is_some() && (!is_in(&self.ledger.spans) || is_in(&self.ledger.forgotten));
        if !may_have_parent {
            return Ok((life, None));
        }
        let parent = self
            .session
            .facts
            .parent(id)?
            .or_else(|| self.empty_source(&life));
        Ok((life, parent))
    }

    /// A successor that was made empty has no state that names its parent. But the last of its cluster's directory has
    /// its row, or still has its name pending, since a record is archived before any world is filled.
    fn empty_source(&self, life: &Life) -> Option<(LifeId, Position)> {
        if life.cluster == self.ledger.cluster || self.session.lacks(Rule::EmptySuccessors) {
            return None;
        }
        let last = self.last_ledgers.get(life.cluster, || {
            let directory = self
                .session
                .directory(life.cluster, Point::End)?
                .state()
                .context("it has none")?;
            Ok(Arc::new(Ledger::of(&directory.tables, life.cluster)))
        });
        let last = last.ok()?;
        let source = match last.life(life.nonce) {
            Some(row) => row.parent?,
            None => last.source(
                last.pending
                    .get(&life.name)
                    .filter(|_| life.id > last.newest)?,
            ),
        };
        let parent = last
            .life(source.life)
            .filter(|_| source.position == Position(0))?;
        Some((parent.into(), source.position))
    }

    /// Where the line of a life ends.
    pub(super) fn tip(&self, life: &Life) -> Result<Tip> {
        if let Some(&line) = self.ledger.lines.get(&life.line) {
            return Ok(Tip::Known(line));
        }
        let whole = ending_in(life.line, life.line, Extent::Whole);
        if self.ledger.worlds.contains_key(&life.line) || self.replaced.contains_key(&life.line) {
            return Ok(Tip::Known(whole));
        }
        let Ok(first) = self.life(life.line) else {
            return Ok(Tip::Unrecorded);
        };
        // A life with no birth is from before revision 7, and may be of this cluster if that has ever had a world.
        let is_unborn = first.id == WorldId::DIRECTORY;
        let is_foreign = match is_unborn {
            true => self.ledger.newest == WorldId::DIRECTORY && self.ledger.replaced.is_empty(),
            false => !self.has_replaced(first.cluster),
        };
        Ok(match self.ledger.tip(&first) {
            _ if is_foreign => Tip::Foreign,
            Some(line) if !is_unborn && self.session.facts.is_recorded(&(&first).into())? => {
                Tip::Known(line)
            }
            _ => Tip::Unrecorded,
        })
    }

    /// What counts if a line ends so.
    pub(super) fn path(&self, tip: &Line) -> Result<Path> {
        let mut next = match tip.extent {
            Extent::Undone => None,
            Extent::Through(position) => Some((tip.life, position)),
            Extent::Whole => Some((tip.life, END)),
        };
        let mut path = Path::new();
        while let Some((nonce, position)) = next {
            let life = self.life(nonce)?;
            next = life.parent.map(|it| (it.life, it.position));
            path.push((life, position.max(BIRTH)));
        }
        Ok(path)
    }

    /// What it takes to have heard so much from a life: that, and its forebears as far as it came from them.
    pub(super) fn need(&self, life: &Life, heard: Position) -> Result<Vec<(LifeId, Position)>> {
        let mut path = self.path(&ending_in(life.line, life.nonce, Extent::Through(heard)))?;
        if self.session.lacks(Rule::Forebears) {
            path.truncate(1);
        }
        let is_needed = |(life, heard): &&(Life, Position)| {
            *heard > BIRTH || life.parent.is_none() || !self.session.is_stub(&life.into())
        };
        let needed = path.iter().filter(is_needed);
        Ok(needed.map(|it| ((&it.0).into(), it.1)).collect())
    }

    /// The same for all that a state has heard.
    ///
    /// Each record has the rows of the successors that its log has heard from. So a peer of a state that counts already
    /// is its own line if it has no row, and its archive need not be read.
    pub(super) fn needs(&self, life: &LifeId, standing: &Standing) -> Result<Arc<Needs>> {
        self.needs.get((life.nonce, standing.position), || {
            let trusts_rows = self.ledger.forgotten.is_empty() && self.counts(life, standing)?;
            let peers = Vec::from_iter(&standing.heard);
            let work = |&(&nonce, peer): &(&u64, &Dealing)| {
                let id = LifeId::of_peer(nonce, peer);
                match trusts_rows && self.row(nonce).is_none() {
                    true => Ok((nonce, vec![(id, peer.position)])),
                    false => Ok((nonce, self.need(&self.find(&id)?, peer.position)?)),
                }
            };
            let needs: Result<Needs> = match trusts_rows {
                true => peers.iter().map(work).collect(),
                false => (self.session.map(Work::Fetch, &peers, work).into_iter()).collect(),
            };
            needs.map(Arc::new)
        })
    }

    fn counts(&self, id: &LifeId, standing: &Standing) -> Result<bool> {
        let Tip::Known(tip) = self.tip(&self.find(id)?)? else {
            return Ok(false);
        };
        let has_it = |it: &(Life, Position)| it.0.nonce == id.nonce && it.1 >= standing.position;
        Ok(self.path(&tip)?.iter().any(has_it))
    }

    /// The line of a life that [`needs`](Self::needs) has given.
    pub(super) fn line_of(&self, nonce: u64) -> u64 {
        let found = || self.found.peek(&nonce).map(|it| it.line);
        (self.row(nonce).map(|it| it.line).or_else(found)).unwrap_or(nonce)
    }

    /// The successors that were read from the archive, and so lack rows.
    pub(super) fn found_successors(&self) -> impl Iterator<Item = Life> {
        (self.found.values().into_iter()).filter(|it| it.parent.is_some())
    }
}
