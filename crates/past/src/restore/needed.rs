//! The worlds that a refused restore needs. Each peer that objects is tried at the same point, and then its own peers.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use reprise_directory::Life;
use reprise_types::Timestamp;

use super::catalog::Catalog;
use super::named::{Target, propose, tips};
use super::objections::{Conflict, Proposal};
use super::session::Session;
use super::{LifeId, Objection, Reason, Refusal, Standing, Wanted, Work};
use crate::Point;

pub(super) struct Needed<'a> {
    session: &'a Session<'a>,
    catalog: &'a Catalog<'a>,
    at: Point,
    /// The lives that have rows, and the successors that the refused restore has met, by line.
    lives: BTreeMap<u64, Vec<Life>>,
    /// The named worlds, and those that have been added, by line.
    targets: BTreeMap<u64, Target>,
    /// The live worlds whose names their lines did not have at the point, by line.
    newcomers: BTreeMap<u64, String>,
    /// The lines that have been looked at.
    tried: BTreeSet<u64>,
    /// The names that the added lines had at the point.
    names: BTreeSet<String>,
    /// Whether the last try has left no objection.
    is_enough: bool,
}

impl<'a> Needed<'a> {
    /// The refusal of a restore of these targets.
    pub(super) fn refusal(
        session: &'a Session<'a>,
        catalog: &'a Catalog<'a>,
        targets: BTreeMap<u64, Target>,
        objections: Vec<Objection>,
    ) -> Refusal {
        let earliest = targets.values().map(|it| it.standing.time).min();
        let mut needed = Self {
            session,
            catalog,
            at: match session.request.at {
                Point::Position(_) => Point::Time(earliest.unwrap_or(Timestamp(0))),
                at => at,
            },
            lives: BTreeMap::new(),
            tried: targets.keys().copied().collect(),
            targets,
            newcomers: BTreeMap::new(),
            names: BTreeSet::new(),
            is_enough: false,
        };
        // A line may have had a name at the point that no row has, since a lost cluster gave it.
        let rows = catalog.ledger.lives.values().cloned();
        for life in rows.chain(catalog.found_successors()) {
            needed.lives.entry(life.line).or_default().push(life);
        }
        while needed.widen() {}
        Refusal::Disagreement {
            needed: Vec::from_iter(needed.names),
            to_delete: Vec::from_iter(BTreeSet::from_iter(needed.newcomers.into_values())),
            is_enough: needed.is_enough,
            objections,
        }
    }

    /// Tries the restore with all that has been added so far, and says whether it has added more.
    fn widen(&mut self) -> bool {
        let (session, catalog, count) = (self.session, self.catalog, self.tried.len());
        // If some world would go back too far, the next refusal will say so.
        let mut proposal = propose(session, catalog, &mut self.targets.clone())
            .unwrap_or_else(|_| Proposal::new(session, catalog, tips(&self.targets)));
        (proposal.assumed_deleted).extend(self.targets.keys().chain(self.newcomers.keys()));
        let stays = |it: &&Conflict| {
            let is_kept = |it: &Life| {
                catalog.pending.contains_key(&it.line) || catalog.ledger.is_live(it.line)
            };
            matches!(it.objection.reason, Reason::Foreign(_))
                || it.peer.as_ref().is_some_and(is_kept)
        };
        let conflicts = proposal.resolve(|proposal, conflicts| {
            let peers = Vec::from_iter(
                conflicts
                    .iter()
                    .filter(stays)
                    .filter_map(|it| it.peer.as_ref()),
            );
            let lines = self.add(peers.iter().copied());
            let newcomers = peers
                .iter()
                .filter(|it| self.newcomers.contains_key(&it.line));
            proposal.assumed_deleted.extend(newcomers.map(|it| it.line));
            for &line in &lines {
                proposal.tips.insert(line, self.targets[&line].tip(line));
                proposal.named.insert(line);
                proposal.assumed_deleted.insert(line);
            }
            lines
        });
        // A deleted world that can neither stay nor be undone must go back too.
        let is_curable = |it: &&Conflict| !matches!(it.objection.reason, Reason::Unrecorded(_));
        let parties = conflicts.iter().filter(is_curable);
        self.add(parties.flat_map(|it| it.peer.iter().chain([&it.life])));
        // A live world that is still in the way could not be read, and has been named all the same.
        let is_named = |it: &Conflict| matches!(&it.objection.reason, Reason::Live(name) if self.names.contains(name));
        self.is_enough = conflicts.iter().all(is_named);
        self.tried.len() > count
    }

    /// Adds the lines of these lives as they were at the point, and returns those that had a module by then.
    fn add<'l>(&mut self, lives: impl Iterator<Item = &'l Life>) -> Vec<u64> {
        let lives = Vec::from_iter(lives.filter(|it| self.tried.insert(it.line)));
        let found = (self.session).map(Work::Replay, &lives, |it| self.at_point(it));
        let mut lines = Vec::new();
        for (life, found) in lives.into_iter().zip(found) {
            let present = self.present_name(life);
            let name = match found {
                Ok(Some(target)) => {
                    lines.push(life.line);
                    Some(
                        self.targets
                            .entry(life.line)
                            .or_insert(target)
                            .wanted
                            .name
                            .clone(),
                    )
                }
                Ok(None) => None,
                Err(_) => Some(present.clone()),
            };
            if self.catalog.ledger.is_live(life.line) && name.as_ref() != Some(&present) {
                self.newcomers.insert(life.line, present);
            }
            self.names.extend(name);
        }
        lines
    }

    fn present_name(&self, life: &Life) -> String {
        let tip = self.catalog.ledger.lines.get(&life.line);
        let last = tip.and_then(|it| self.catalog.row(it.life));
        let names = [last.map(|it| &it.name), Some(&life.name)];
        let name = names.into_iter().flatten().find(|it| !it.is_empty());
        name.cloned().unwrap_or_default()
    }

    /// The lives of a line. Only the archive has those that a lost cluster made after the cut which this one came from.
    fn lives_of(&self, met: &Life) -> Result<Vec<Life>> {
        let rows = self.lives.get(&met.line).into_iter().flatten();
        let known = Vec::from_iter(rows.chain([met]));
        let mut lives = Vec::from_iter(known.iter().copied().cloned());
        for name in BTreeSet::from_iter(known.iter().map(|it| &it.name)) {
            let mut others = self.session.facts.lives(name)?;
            others.retain(|it| it.nonce != met.nonce && self.catalog.row(it.nonce).is_none());
            // One that cannot be read is not known to be of this line.
            let others = others.iter().filter_map(|it| self.catalog.find(it).ok());
            lives.extend(others.filter(|it| it.line == met.line));
        }
        Ok(lives)
    }

    /// The last life of a line that had a module by the point, whether or not it still counts. That is the one which a
    /// command finds by its name.
    fn at_point(&self, met: &Life) -> Result<Option<Target>> {
        let (mut latest, mut problem) = (None::<Target>, None);
        for life in self.lives_of(met)? {
            let from = LifeId::from(&life);
            let is_later = |it: &Standing| {
                it.is_open
                    && latest
                        .as_ref()
                        .is_none_or(|last| it.time >= last.standing.time)
            };
            match self.session.standing(&from, self.at) {
                Ok(standing) if is_later(&standing) => {
                    let (name, settings) = (life.name, Default::default());
                    latest = Some(Target::new(
                        &Wanted {
                            name,
                            from,
                            settings,
                        },
                        standing,
                    ));
                }
                Ok(_) => {}
                Err(error) => problem = Some(error),
            }
        }
        match (latest, problem) {
            (None, Some(error)) => Err(error),
            (latest, _) => Ok(latest),
        }
    }
}
