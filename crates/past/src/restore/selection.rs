//! The states that a whole [cut](Cut) selects, and the record that makes them all pending.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use reprise_directory::{
    self as directory, Extent, KeptReceipts, Ledger, Life, Line, Record, ReplacedCluster, WholeCut,
};
use reprise_types::{FoundingId, Position, Timestamp, WorldId};
use reprise_world::limits::UNKNOWN_POSITIONS;
use reprise_world::outside::final_receipts_nonce;

use super::catalog::{Catalog, ending_in};
use super::clusters::{Source, Survey};
use super::cut::{Cut, Register};
use super::named::{Target, plan_targets};
use super::record::{self, Draft};
use super::session::Session;
use super::{Failure, LeftOut, LifeId, Plan, Refusal, Rule, Work, pending};
use crate::Point;

/// A cut, as the states to fill.
pub(super) struct Selection<'a> {
    /// The source cluster.
    pub cluster: FoundingId,
    /// Its directory at the cut, if it has one.
    source: Option<Source>,
    /// What counted there.
    pub catalog: Catalog<'a>,
    /// By line.
    pub targets: BTreeMap<u64, Target>,
    /// The lines that the other cluster has already, and that the record leaves alone.
    imported: BTreeSet<u64>,
    /// The optional worlds that cannot be restored, by name.
    pub dropped: BTreeMap<String, Failure>,
    /// As in [`Cut`].
    accepts_loss: bool,
}

impl<'a> Selection<'a> {
    /// With no source, the request's listing stands in for a directory.
    pub(super) fn find(
        session: &'a Session<'a>,
        source: Option<Source>,
        at: Point,
        is_optional: &dyn Fn(&str) -> bool,
    ) -> Result<Self, Refusal> {
        if let Some((source, time)) = source.as_ref().zip(at.time()) {
            source.check_clock(session, time)?;
        }
        let listing = session.request.listing.as_ref();
        let register =
            (source.as_ref().map(Register::Directory)).or(listing.map(Register::Listing));
        let cut = Cut::find(
            session,
            register.ok_or(Refusal::NoDirectory)?,
            at,
            is_optional,
        )?;
        let ledger = match &cut.source {
            Some(source) => source.ledger.clone(),
            None => listed_ledger(session, &cut, listing.and_then(|it| it.cluster))?,
        };
        let name_of = |nonce: &u64| cut.listed[nonce].name.clone();

        let mut selection = Self {
            cluster: ledger.cluster,
            catalog: Catalog::new(session, ledger, []),
            targets: BTreeMap::new(),
            imported: BTreeSet::new(),
            dropped: (cut.dropped.iter().map(|it| (name_of(it.0), it.1.clone()))).collect(),
            accepts_loss: cut.accepts_loss,
            source: cut.source,
        };

        let members = (cut.members.iter()).map(|(nonce, it)| {
            (
                cut.listed[nonce].clone(),
                it.standing.place(),
                Some(it.asked.position),
            )
        });
        let pending = pending::all_wanted(&selection.catalog.ledger)?.into_iter();
        let wanted = Vec::from_iter(members.chain(pending.map(|it| (it.0, it.1, None))));
        let catalog = &selection.catalog;
        let found = session.map(Work::Replay, &wanted, |it| match it.2 {
            Some(_) => Target::at(session, catalog, &it.0, it.1),
            None => Target::pending_at(session, catalog, &it.0, it.1),
        });
        let mut failures = BTreeMap::new();
        for ((wanted, _, asked), target) in wanted.into_iter().zip(found) {
            match target {
                Ok(mut target) => {
                    let asked = asked.filter(|_| target.wanted.from == wanted.from);
                    target.asked = asked.unwrap_or(target.asked);
                    (selection.targets).insert(catalog.line_of(wanted.from.nonce), target);
                }
                Err(it) if is_optional(&wanted.name) => {
                    _ = selection.dropped.insert(wanted.name, it)
                }
                Err(it) => _ = failures.insert(wanted.name, it),
            }
        }
        Refusal::unless_empty(failures).map(|()| selection)
    }

    /// Takes out the lines of which a catalog has restored some life by name. None of them has traded.
    pub(super) fn pass_over_imports(&mut self, into: &Catalog) -> BTreeMap<String, LeftOut> {
        let (ledger, mut left_out) = (&self.catalog.ledger, BTreeMap::new());
        for life in ledger.lives.values().chain(ledger.worlds.values()) {
            let Some(row) = into.row(life.nonce) else {
                continue;
            };
            self.imported.insert(life.line);
            let fate = match (
                into.ledger.is_live(row.line),
                into.pending.contains_key(&row.line),
            ) {
                (true, _) => LeftOut::Live,
                (_, true) => LeftOut::Pending,
                _ => LeftOut::Deleted,
            };
            left_out.extend(
                self.targets
                    .remove(&life.line)
                    .map(|it| (it.wanted.name, fate)),
            );
        }
        left_out
    }

    pub(super) fn failures(&self) -> BTreeMap<String, LeftOut> {
        let left_out =
            |(name, it): (&String, &Failure)| (name.clone(), LeftOut::Failed(it.to_string()));
        self.dropped.iter().map(left_out).collect()
    }

    pub(super) fn plan(&self, record: Option<Record>) -> Plan {
        let mut worlds = Vec::from_iter(self.targets.values().map(Target::planned));
        worlds.sort_by(|one, other| one.name.cmp(&other.name));
        Plan {
            record,
            worlds,
            ..Plan::default()
        }
    }

    /// Beside live worlds, in a cluster that has some of the source's.
    pub(super) fn plan_beside(
        &self,
        session: &Session,
        catalog: &Catalog,
        except: &BTreeSet<String>,
    ) -> Result<Plan, Refusal> {
        let (mut targets, mut left_out) = (Vec::new(), BTreeMap::new());
        let all = Vec::from_iter(self.targets.values());
        let fates = session.map(Work::Fetch, &all, |it| fate(catalog, it));
        let taken = self.taken_names(catalog);
        for (target, fate) in all.into_iter().zip(fates) {
            let name = &target.wanted.name;
            match fate.map_err(|it| Refusal::of(name, it))? {
                Some(fate) => _ = left_out.insert(name.clone(), fate),
                None if except.contains(name) && taken.contains(name) => {
                    let is_pending = catalog.ledger.pending.contains_key(name);
                    let fate = if is_pending {
                        LeftOut::Pending
                    } else {
                        LeftOut::Live
                    };
                    left_out.insert(name.clone(), fate);
                }
                None => targets.push(target.clone()),
            }
        }
        let plan = plan_targets(session, catalog, targets)?;
        Ok(Plan { left_out, ..plan })
    }

    /// The targets' names that are live or pending in a catalog.
    pub(super) fn taken_names(&self, catalog: &Catalog) -> BTreeSet<String> {
        let ledger = &catalog.ledger;
        let live = ledger.worlds.values().map(|it| &it.name);
        let taken = BTreeSet::from_iter(live.chain(ledger.pending.keys()));
        let names = self.targets.values().map(|it| &it.wanted.name);
        names.filter(|it| taken.contains(it)).cloned().collect()
    }

    /// The whole cut, for the ledger of `into`. If it `keeps` what counts there, a name that is taken is not reserved.
    pub(super) fn record(
        &self,
        session: &Session,
        into: &Catalog,
        keeps: bool,
    ) -> Result<Record, Refusal> {
        let (ledger, mut draft) = (&self.catalog.ledger, Draft::new(session, &self.catalog));
        (draft.lives, draft.lines) = (ledger.lives.clone(), ledger.lines.clone());
        draft.accepts_loss = self.accepts_loss || self.source.is_none() || !self.dropped.is_empty();
        let taken = if keeps {
            self.taken_names(into)
        } else {
            BTreeSet::new()
        };
        for (&line, target) in &self.targets {
            match taken.contains(&target.wanted.name) {
                true => draft.put(target.tip(line))?,
                false => draft.reserve(target, line)?,
            }
        }
        // A world that is dropped counts as if it had been deleted without its state.
        for life in ledger
            .worlds
            .values()
            .filter(|it| !self.targets.contains_key(&it.line))
        {
            draft.put(ending_in(life.line, life.nonce, Extent::Whole))?;
        }

        // Nothing else says where these come from, once the record has dropped the rows that there are.
        let is_empty = |it: &&Life| it.parent.is_some_and(|it| it.position == Position(0));
        let empty = (into.ledger.lives.values().filter(is_empty))
            .filter(|_| !keeps && !session.lacks(Rule::EmptySuccessors));
        for life in empty.flat_map(|it| [Some(it), into.row(it.line)]).flatten() {
            draft
                .lives
                .entry(life.nonce)
                .or_insert_with(|| life.clone());
        }
        draft
            .lives
            .retain(|_, it| !self.imported.contains(&it.line));
        draft.lines.retain(|it, _| !self.imported.contains(it));
        let mut record = draft.take_record();
        record.after = into.ledger.generation;
        record.cut = Some(WholeCut {
            keeps,
            spans: ledger.spans.clone(),
            forgotten: ledger.forgotten.clone(),
            replaced: self.replaced(session, into.ledger.cluster)?,
        });
        if let Some(source) = &self.source {
            let tables = &source.directory.tables;
            let own = directory::own_final_receipts(tables).filter_map(|it| {
                let (life, receipts) = (final_receipts_nonce(&it.receipts.0)?, it.receipts);
                Some(KeptReceipts { life, receipts })
            });
            record.receipts = directory::kept_receipts(tables).chain(own).collect();
        }
        if !session.lacks(Rule::Floors) {
            self.add_floors(session, into.ledger.cluster, &mut record)?;
        }
        record::remove_replaced(session, into, &mut record);
        Ok(record)
    }

    /// The record takes the place of every other cluster of the archive, and not only of its source.
    fn replaced(&self, session: &Session, target: FoundingId) -> Result<Vec<ReplacedCluster>> {
        let entry = |cluster, heartbeat: Option<Timestamp>| ReplacedCluster {
            cluster,
            heartbeat: heartbeat.unwrap_or_default(),
        };
        let earlier = self.catalog.ledger.replaced.iter().copied();
        let present = session.facts.clusters()?.into_iter();
        let all = [entry(self.cluster, None)].into_iter().chain(earlier);
        let all = all.chain(present.map(|it| entry(it.id, it.last_heartbeat)));
        let mut all = BTreeMap::from_iter(all.map(|it| (it.cluster, it)));
        all.remove(&target);
        Ok(all.into_values().collect())
    }

    /// No client may see a position go down, so the floors come from the newest directories, whatever the point.
    fn add_floors(
        &self,
        session: &Session,
        target: FoundingId,
        record: &mut Record,
    ) -> Result<(), Refusal> {
        let restored = self
            .targets
            .values()
            .map(|it| (&it.wanted.name, it.wanted.from.nonce));
        let restored = BTreeSet::from_iter(restored.filter(|_| session.request.at == Point::End));
        let mut newest = Survey::at(session, Point::End)?.begun;
        newest.retain(|it| it.cluster.id != target);
        for Source {
            directory, ledger, ..
        } in newest
        {
            record.floors.extend(directory::floors(&directory.tables));
            // A state that is restored at its end brings its own position.
            let others =
                (ledger.worlds.values()).filter(|it| !restored.contains(&(&it.name, it.nonce)));
            let floors = session.map(Work::Replay, &Vec::from_iter(others), |life| {
                let known = session.facts.known_position(&LifeId::from(*life));
                let opening = life
                    .parent
                    .map_or(0, |it| it.position.0 + UNKNOWN_POSITIONS);
                let reached = known.unwrap_or_default().0.max(opening);
                (life.name.clone(), Position(reached + UNKNOWN_POSITIONS))
            });
            record.named_floors.extend(floors);
        }
        let Some(listing) = &session.request.listing else {
            return Ok(());
        };

        // No directory knows of the last cluster's worlds, so every archived life counts.
        let names = self.targets.values().map(|it| &it.wanted.name);
        let names = Vec::from_iter(BTreeSet::from_iter(names.chain(&listing.names)));
        let floors = session.map(Work::Replay, &names, |&name| {
            let lives = session.facts.lives(name)?;
            let others = (lives.iter()).filter(|it| !restored.contains(&(name, it.nonce)));
            let known = others.map(|it| session.facts.known_position(it).unwrap_or_default());
            let floor = known.max().map(|it| Position(it.0 + UNKNOWN_POSITIONS));
            anyhow::Ok(floor.map(|it| (name.clone(), it)))
        });
        for floor in floors {
            record.named_floors.extend(floor?);
        }
        Ok(())
    }
}

/// Why a target is not restored again, if it is not.
fn fate(catalog: &Catalog, target: &Target) -> Result<Option<LeftOut>> {
    let line = catalog.find(&target.wanted.from)?.line;
    if catalog.ledger.is_live(line) {
        return Ok(Some(LeftOut::Live));
    }
    let tip = catalog.ledger.lines.get(&line);
    let is_deleted =
        |it: &&Line| it.extent == Extent::Whole && !catalog.replaced.contains_key(&it.life);
    let parent = (tip.filter(is_deleted)).and_then(|it| catalog.row(it.life)?.parent);
    Ok((parent == target.tip(line).place()).then_some(LeftOut::Deleted))
}

/// A ledger in which just the worlds of a listing are live, each as the first of its line.
fn listed_ledger(session: &Session, cut: &Cut, cluster: Option<FoundingId>) -> Result<Ledger> {
    let cluster = cluster.unwrap_or(FoundingId::UNNAMED);
    let listed = Vec::from_iter(cut.listed.values().map(|it| &it.from));
    let lives = session.map(Work::Fetch, &listed, |it| {
        let birth = session.facts.birth(it).ok().flatten();
        let (cluster, id) = birth.map_or((cluster, WorldId::DIRECTORY), |it| (it.cluster, it.id));
        (it.nonce, Life::first(&it.name, it.nonce, cluster, id))
    });
    Ok(Ledger {
        cluster,
        worlds: lives.into_iter().collect(),
        ..Ledger::default()
    })
}
