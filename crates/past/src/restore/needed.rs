//! The worlds that a refused restore needs. Each peer that objects is tried at the same point, and then its own peers.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use reprise_directory::Life;
use reprise_types::Timestamp;

use super::catalog::{Catalog, Tip};
use super::named::{Target, propose};
use super::objections::Conflict;
use super::session::Session;
use super::{LifeId, Reason, Wanted, Work};
use crate::Point;

pub(super) struct Needed<'a> {
    session: &'a Session<'a>,
    catalog: &'a Catalog<'a>,
    at: Point,
    /// The named worlds, and those that have been added, by line.
    targets: BTreeMap<u64, Target>,
    /// The live lines that had no module at the point, with their names.
    newcomers: BTreeMap<u64, String>,
    /// The lines that have been looked at.
    tried: BTreeSet<u64>,
    names: BTreeSet<String>,
}

impl<'a> Needed<'a> {
    /// The worlds to restore too, and those to delete.
    pub(super) fn find(
        session: &'a Session<'a>,
        catalog: &'a Catalog<'a>,
        targets: BTreeMap<u64, Target>,
    ) -> (Vec<String>, Vec<String>) {
        let earliest = targets.values().map(|it| it.standing.time).min();
        let mut needed = Self {
            session,
            catalog,
            at: match session.request.at {
                Point::Position(_) => Point::Time(earliest.unwrap_or(Timestamp(0))),
                at => at,
            },
            tried: targets.keys().copied().collect(),
            targets,
            newcomers: BTreeMap::new(),
            names: BTreeSet::new(),
        };
        while needed.widen() {}
        let to_delete = BTreeSet::from_iter(needed.newcomers.into_values());
        (Vec::from_iter(needed.names), Vec::from_iter(to_delete))
    }

    /// Tries the restore with all that has been added so far, and says whether it has added more.
    fn widen(&mut self) -> bool {
        let count = self.tried.len();
        let Ok(mut proposal) = propose(self.session, self.catalog, &mut self.targets.clone())
        else {
            return false;
        };
        (proposal.assumed_deleted).extend(self.targets.keys().chain(self.newcomers.keys()));
        let catalog = self.catalog;
        let conflicts = proposal.resolve(|proposal, conflicts| {
            let stays = |it: &&Conflict| {
                let is_pending = |it: &Life| catalog.pending.contains_key(&it.line);
                let is_live = |it: &Life| catalog.ledger.is_live(it.line);
                matches!(it.objection.reason, Reason::Foreign(_))
                    || (it.peer.as_ref()).is_some_and(|it| is_pending(it) || is_live(it))
            };
            let lines = self.add(
                conflicts
                    .iter()
                    .filter(stays)
                    .filter_map(|it| it.peer.as_ref()),
            );
            proposal.assumed_deleted.extend(self.newcomers.keys());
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
        // A token is not told of other tenants' worlds, which must be taken for live.
        for conflict in conflicts.iter().filter(|it| it.peer.is_none()) {
            if let Reason::Live(name) = &conflict.objection.reason {
                self.names.insert(name.clone());
            }
        }
        self.tried.len() > count
    }

    /// Adds the lines of these lives as they were at the point, and returns those that had a module by then.
    fn add<'l>(&mut self, lives: impl Iterator<Item = &'l Life>) -> Vec<u64> {
        let lives = Vec::from_iter(lives.filter(|it| self.tried.insert(it.line)));
        let found = (self.session).map(Work::Replay, &lives, |it| self.at_point(it));
        let mut lines = Vec::new();
        for (life, found) in lives.into_iter().zip(found) {
            let name = self.present_name(life);
            match found {
                Ok(Some(target)) => {
                    self.targets.insert(life.line, target);
                    self.names.insert(name);
                    lines.push(life.line);
                }
                Ok(None) if self.catalog.ledger.is_live(life.line) => {
                    self.newcomers.insert(life.line, name);
                }
                Ok(None) => {}
                Err(_) => _ = self.names.insert(name),
            }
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

    /// The last life on a line's path that had a module at the point.
    fn at_point(&self, met: &Life) -> Result<Option<Target>> {
        let mut lives = match self.catalog.tip(met)? {
            Tip::Known(tip) => Vec::from_iter(self.catalog.path(&tip)?.into_iter().map(|it| it.0)),
            Tip::Foreign | Tip::Unrecorded => Vec::new(),
        };
        lives.push(met.clone());
        for life in lives {
            let from = LifeId::from(&life);
            let standing = self.session.standing(&from, self.at)?;
            if standing.is_open {
                let (name, settings) = (life.name, Default::default());
                let wanted = Wanted {
                    name,
                    from,
                    settings,
                };
                return Ok(Some(Target::new(&wanted, standing)));
            }
        }
        Ok(None)
    }
}
