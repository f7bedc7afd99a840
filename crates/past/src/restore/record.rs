//! Writing down what a plan has decided, as the record that the directory takes.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use reprise_directory::{KeptReceipts, Ledger, Life, Line, PendingName, Record, Removal};
use reprise_types::Blob;
use reprise_world::limits::UNKNOWN_POSITIONS;

use super::catalog::{Catalog, Tip};
use super::named::Target;
use super::session::Session;
use super::{Failure, FinalState, LifeId, Refusal, Work};

/// A record that is being put together.
pub(super) struct Draft<'a> {
    session: &'a Session<'a>,
    catalog: &'a Catalog<'a>,
    /// Whether a peer may keep its side of a message that these lines undo.
    pub accepts_loss: bool,
    pub lives: BTreeMap<u64, Life>,
    pub lines: BTreeMap<u64, Line>,
    pending: Vec<PendingName>,
    /// The deleted lives whose final receipts the directory may lack.
    counted_again: Vec<LifeId>,
}

/// The ledger as it will be once the replaced worlds have gone. Fails unless the archive has all that each may have run.
pub(super) fn catalog_of<'a>(
    session: &'a Session<'a>,
    ledger: Ledger,
) -> Result<Catalog<'a>, Refusal> {
    let replaced = &session.request.replaced;
    let catalog = Catalog::new(session, ledger, replaced.iter().map(|it| it.nonce));
    let fenced =
        (replaced.iter()).filter_map(|it| Some((catalog.replaced.get(&it.nonce)?, it.fence?.1)));
    let failures = session.map(Work::Fetch, &Vec::from_iter(fenced), |&(life, last)| {
        let failure = match session.ending(&life.into()) {
            Ok(ending) if ending.last >= last => return None,
            Ok(_) => Failure::Behind,
            Err(error) => error.into(),
        };
        Some((life.name.clone(), failure))
    });
    Refusal::unless_empty(failures.into_iter().flatten().collect())?;
    Ok(catalog)
}

/// One record that does what both do. The second has been planned as if the first had been written.
pub(super) fn join(mut first: Record, second: Option<Record>) -> Record {
    let Some(second) = second else { return first };
    let moved = BTreeSet::from_iter(second.lines.iter().map(|it| it.line));
    let lives = BTreeSet::from_iter(second.lives.iter().map(|it| it.nonce));
    first.lives.retain(|it| !lives.contains(&it.nonce));
    first.lines.retain(|it| !moved.contains(&it.line));
    first.pending.retain(|it| !moved.contains(&it.line));
    first.lives.extend(second.lives);
    first.lines.extend(second.lines);
    first.pending.extend(second.pending);
    first.receipts.extend(second.receipts);
    first.removals = second.removals;
    first
}

impl<'a> Draft<'a> {
    pub(super) fn new(session: &'a Session<'a>, catalog: &'a Catalog<'a>) -> Self {
        Self {
            session,
            catalog,
            accepts_loss: false,
            lives: BTreeMap::new(),
            lines: BTreeMap::new(),
            pending: Vec::new(),
            counted_again: Vec::new(),
        }
    }

    /// Moves a line's tip.
    pub(super) fn put(&mut self, mut tip: Line) -> Result<()> {
        let old = match self.catalog.tip(&self.catalog.life(tip.life)?) {
            Ok(Tip::Known(old)) => Some(old),
            _ => None,
        };
        tip.has_accepted_loss |= self.accepts_loss || old.is_some_and(|it| it.has_accepted_loss);
        self.lines.insert(tip.line, tip);
        old.iter().for_each(|it| self.add_life(it.life));
        self.add_life(tip.life);
        Ok(())
    }

    /// Adds the row of a life, and those of its forebears that have not been forgotten.
    fn add_life(&mut self, nonce: u64) {
        let mut next = Some(nonce);
        while let Some(life) = next.and_then(|it| self.catalog.life(it).ok()) {
            next = life.parent.map(|it| it.life);
            if self.lives.insert(life.nonce, life).is_some() {
                break;
            }
        }
    }

    /// Makes a name pending for a line, which ends at the target's state.
    pub(super) fn reserve(&mut self, target: &Target, line: u64) -> Result<()> {
        self.pending.push(target.pending(line));
        let life = self.catalog.life(target.wanted.from.nonce)?;
        // With no record of a line that has traded, a loss may have been accepted for it.
        let is_known = matches!(self.catalog.tip(&life), Ok(Tip::Known(_)));
        let has_accepted_loss = !is_known && target.standing.has_traded;
        self.put(Line {
            has_accepted_loss,
            ..target.tip(line)
        })
    }

    /// Makes a deleted life count to its end.
    pub(super) fn count_again(&mut self, tip: Line) -> Result<()> {
        (self.counted_again).push((&self.catalog.life(tip.life)?).into());
        self.put(tip)
    }

    /// There is no record if the ledger says all of it already.
    pub(super) fn finish(mut self) -> Result<Option<Record>, Refusal> {
        let (catalog, ledger) = (self.catalog, &self.catalog.ledger);
        if (self.lines.iter()).all(|(line, tip)| ledger.lines.get(line) == Some(tip))
            && (self.pending.iter()).all(|it| ledger.pending.get(&it.name) == Some(it))
            && catalog.replaced.is_empty()
        {
            return Ok(None);
        }
        // Log that counts may have heard from these, and a row says that a line has been touched.
        for life in catalog.found_successors() {
            if let Tip::Known(tip) = catalog.tip(&life)? {
                if !ledger.lines.contains_key(&tip.line) && !self.lines.contains_key(&tip.line) {
                    self.put(tip)?;
                }
                self.add_life(life.nonce);
            }
        }
        self.lives.retain(|it, _| !ledger.worlds.contains_key(it));

        let mut record = self.take_record();
        let facts = self.session.facts;
        let states = (self.session).map(Work::Replay, &self.counted_again, |it| {
            facts.final_state(it)
        });
        for (life, state) in self.counted_again.iter().zip(states) {
            let state = state.map_err(|it| Refusal::of(&life.name, it))?;
            record.receipts.extend(kept_receipts(life.nonce, state));
        }
        remove_replaced(self.session, catalog, &mut record);
        Ok(Some(record))
    }

    /// Its rows, and nothing else.
    pub(super) fn take_record(&mut self) -> Record {
        Record {
            after: self.catalog.ledger.generation,
            lives: std::mem::take(&mut self.lives).into_values().collect(),
            lines: std::mem::take(&mut self.lines).into_values().collect(),
            pending: std::mem::take(&mut self.pending),
            ..Record::default()
        }
    }
}

/// Adds the deletions of the worlds that make way. The last input of one may be poison, and it then says nothing.
pub(super) fn remove_replaced(session: &Session, catalog: &Catalog, record: &mut Record) {
    let fenced = (session.request.replaced.iter())
        .filter_map(|it| Some((catalog.replaced.get(&it.nonce)?, it.fence?.0)));
    let fenced = Vec::from_iter(fenced);
    let states = session.map(Work::Replay, &fenced, |&(life, _)| {
        let (id, facts) = (life.into(), session.facts);
        facts.final_state(&id).unwrap_or_else(|_| {
            let mut standing = super::Standing::default();
            standing.position.0 =
                facts.known_position(&id).unwrap_or_default().0 + UNKNOWN_POSITIONS;
            let receipts = None;
            FinalState { standing, receipts }
        })
    });
    let moved = record.lines.iter().filter(|it| it.place().is_some());
    let moved = BTreeSet::from_iter(moved.map(|it| it.line));
    let drops_all = record.cut.as_ref().is_some_and(|it| !it.keeps);
    for ((life, fence), state) in fenced.into_iter().zip(states) {
        let heard = state.standing.heard.iter().filter(|&(nonce, peer)| {
            catalog.ledger.may_be_live(&peer.name, *nonce) || catalog.replaced.contains_key(nonce)
        });
        let heard = heard.map(|(&nonce, peer)| (peer.name.clone(), nonce, peer.position));
        record.removals.push(Removal {
            world: life.id,
            fence,
            last: state.standing.position,
            heard: heard.collect(),
        });
        // Its senders need these unless its line goes on.
        if !moved.contains(&life.line) && !drops_all {
            record.receipts.extend(kept_receipts(life.nonce, state));
        }
    }
}

fn kept_receipts(life: u64, state: FinalState) -> Option<KeptReceipts> {
    let receipts = Blob(state.receipts?);
    Some(KeptReceipts { life, receipts })
}
