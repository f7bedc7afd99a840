//! A restore of every world, and the record of a whole [cut](Cut).
//!
//! In a cluster with no live world nothing can disagree, so the cut takes the place of all that has counted. Nor can
//! anything in a cluster that has nothing of the source's. Anywhere else the cut only chooses the states, and they are
//! checked as [named](super::named) worlds are.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use reprise_directory::{
    self as directory, Extent, KeptReceipts, Ledger, Life, Line, Place, Record, ReplacedCluster,
    WholeCut,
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
use super::{Failure, LeftOut, LifeId, Plan, Refusal, Rule, Wanted, Work};
use crate::Point;

/// A cut, as the states to fill.
struct Selection<'a> {
    /// The source cluster.
    cluster: FoundingId,
    /// Its directory at the cut, if it has one.
    source: Option<Source>,
    /// What counted there.
    catalog: Catalog<'a>,
    /// By line.
    targets: BTreeMap<u64, Target>,
    /// The lines that the other cluster has already, and that the record leaves alone.
    imported: BTreeSet<u64>,
    /// The optional worlds that cannot be restored, by name.
    dropped: BTreeMap<String, Failure>,
}

pub(super) fn restore_all(session: &Session, except: &BTreeSet<String>) -> Result<Plan, Refusal> {
    let request = session.request;
    let catalog = (request.ledger.clone()).map(|it| record::catalog_of(session, it));
    let catalog = catalog.transpose()?;
    let source = (request.listing.is_none()).then(|| Source::choose(session, request.at));
    let source = source.transpose()?;
    let is_present = |it: &&Catalog| {
        let is_own = (source.as_ref()).is_some_and(|own| own.cluster.id == it.ledger.cluster);
        is_own && request.at == Point::End && it.replaced.is_empty()
    };
    if let Some(catalog) = catalog.as_ref().filter(is_present) {
        if request.is_drill {
            Selection::find(session, source, request.at, &|it| except.contains(it))?;
        }
        return fill_pending(session, catalog, except);
    }

    let covers = |name: &str| catalog.as_ref().is_none_or(|it| it.ledger.covers(name));
    let is_optional = |name: &str| except.contains(name) || !covers(name);
    let mut selection = Selection::find(session, source, request.at, &is_optional)?;
    (selection.targets).retain(|_, it| covers(&it.wanted.name));
    selection.dropped.retain(|it, _| covers(it));
    let mut plan = match &catalog {
        None => selection.plan(None),
        Some(it) if it.ledger.worlds.is_empty() && it.ledger.covers("") => {
            selection.plan(Some(selection.record(session, it, false)?))
        }
        Some(it) if it.can_adopt(selection.cluster) => {
            let imported = selection.pass_over_imports(it);
            let (excepted, taken): (Vec<_>, Vec<_>) =
                (selection.taken_names(it).into_iter()).partition(|it| except.contains(it));
            if !taken.is_empty() {
                return Err(Refusal::NamesTaken(taken));
            }
            selection
                .dropped
                .extend(excepted.into_iter().map(|it| (it, Failure::NameTaken)));
            let plan = selection.plan(Some(selection.record(session, it, true)?));
            Plan {
                left_out: imported,
                ..plan
            }
        }
        Some(it) => selection.plan_beside(session, it, except)?,
    };
    let excepted = plan.worlds.extract_if(.., |it| except.contains(&it.name));
    (plan.left_out).extend(excepted.map(|it| (it.name, LeftOut::Pending)));
    plan.left_out.extend(selection.failures());
    Ok(plan)
}

/// The cluster's own present is in its ledger, which no archive is ahead of.
fn fill_pending(
    session: &Session,
    catalog: &Catalog,
    except: &BTreeSet<String>,
) -> Result<Plan, Refusal> {
    let (mut plan, mut failures) = (Plan::default(), BTreeMap::new());
    let live = catalog.ledger.worlds.values();
    (plan.left_out).extend(live.map(|it| (it.name.clone(), LeftOut::Live)));
    let (excepted, wanted): (Vec<_>, Vec<_>) =
        (pending_of(catalog)?.into_iter()).partition(|it| except.contains(&it.0.name));
    (plan.left_out).extend(excepted.into_iter().map(|it| (it.0.name, LeftOut::Pending)));
    let targets = session.map(Work::Replay, &wanted, |it| {
        Target::at(session, catalog, &it.0, it.1)
    });
    for ((wanted, _), target) in wanted.into_iter().zip(targets) {
        match target {
            Ok(target) => plan.worlds.push(target.planned()),
            Err(failure) => _ = failures.insert(wanted.name, failure),
        }
    }
    Refusal::unless_empty(failures).map(|()| plan)
}

/// Each pending name, with the position that it is to be filled from.
fn pending_of(catalog: &Catalog) -> Result<Vec<(Wanted, Position)>> {
    let wanted = |pending: &directory::PendingName| {
        let Place { life, position } = catalog.ledger.source(pending);
        let wanted = Wanted {
            name: pending.name.clone(),
            from: (&catalog.life(life)?).into(),
            settings: pending.terms.0.clone(),
        };
        Ok((wanted, position))
    };
    catalog.ledger.pending.values().map(wanted).collect()
}

/// The plan whose record makes all the worlds of a lost cluster pending, if these are the first of it to be restored, and the
/// ledger's cluster has been founded to take its place. It has if it writes to the same archive.
pub(super) fn adopt_for(
    session: &Session,
    catalog: &Catalog,
    wanted: &[Wanted],
) -> Result<Option<Plan>, Refusal> {
    let (request, Some(first)) = (session.request, wanted.first()) else {
        return Ok(None);
    };
    let life = catalog.find(&first.from);
    let cluster = life
        .map_err(|it| Refusal::of(&first.from.name, it))?
        .cluster;
    if request.ledger.is_none() || !catalog.can_adopt(cluster) {
        return Ok(None);
    }
    let is_target = |it: &super::ClusterFacts| it.id == catalog.ledger.cluster && it.has_directory;
    let source = match &request.listing {
        Some(_) => None,
        None if !session.facts.clusters()?.iter().any(is_target) => return Ok(None),
        None => match Source::predecessor(session, catalog.ledger.cluster) {
            Err(Refusal::NoDirectory) => return Ok(None),
            source => Some(source?),
        },
    };
    let is_named = |name: &str| wanted.iter().any(|it| it.from.name == name);
    let mut selection = Selection::find(session, source, Point::End, &|it| !is_named(it))?;
    if !catalog.can_adopt(selection.cluster) {
        return Ok(None);
    }
    selection.pass_over_imports(catalog);
    let mut taken = selection.taken_names(catalog);
    for life in wanted
        .iter()
        .filter_map(|it| selection.catalog.find(&it.from).ok())
    {
        // That line is about to get the name that it is wanted under.
        if let Some(target) = selection.targets.get(&life.line) {
            taken.remove(&target.wanted.name);
        }
    }
    selection
        .dropped
        .extend(taken.into_iter().map(|it| (it, Failure::NameTaken)));
    if !selection.dropped.is_empty() && !request.accepts_loss {
        return Err(Refusal::OthersFailed(selection.dropped));
    }
    Ok(Some(Plan {
        record: Some(selection.record(session, catalog, true)?),
        left_out: selection.failures(),
        ..Plan::default()
    }))
}

impl<'a> Selection<'a> {
    /// With no source, the request's listing stands in for a directory.
    fn find(
        session: &'a Session<'a>,
        source: Option<Source>,
        at: Point,
        is_optional: &dyn Fn(&str) -> bool,
    ) -> Result<Self, Refusal> {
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

            source: cut.source,
        };

        let members = (cut.members.iter()).map(|(nonce, it)| {
            (
                cut.listed[nonce].clone(),
                it.standing.place(),
                Some(it.asked.position),
            )
        });
        let pending = pending_of(&selection.catalog)?.into_iter();
        let wanted = Vec::from_iter(members.chain(pending.map(|it| (it.0, it.1, None))));
        let catalog = &selection.catalog;
        let found = session.map(Work::Replay, &wanted, |it| {
            Target::at(session, catalog, &it.0, it.1)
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
    fn pass_over_imports(&mut self, into: &Catalog) -> BTreeMap<String, LeftOut> {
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

    fn failures(&self) -> BTreeMap<String, LeftOut> {
        let left_out =
            |(name, it): (&String, &Failure)| (name.clone(), LeftOut::Failed(it.to_string()));
        self.dropped.iter().map(left_out).collect()
    }

    fn plan(&self, record: Option<Record>) -> Plan {
        let mut worlds = Vec::from_iter(self.targets.values().map(Target::planned));
        worlds.sort_by(|one, other| one.name.cmp(&other.name));
        Plan {
            record,
            worlds,
            ..Plan::default()
        }
    }

    /// Beside live worlds, in a cluster that has some of the source's.
    fn plan_beside(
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
    fn taken_names(&self, catalog: &Catalog) -> BTreeSet<String> {
        let ledger = &catalog.ledger;
        let live = ledger.worlds.values().map(|it| &it.name);
        let taken = BTreeSet::from_iter(live.chain(ledger.pending.keys()));
        let names = self.targets.values().map(|it| &it.wanted.name);
        names.filter(|it| taken.contains(it)).cloned().collect()
    }

    /// The whole cut, for the ledger of `into`. If it `keeps` what counts there, a name that is taken is not reserved.
    fn record(&self, session: &Session, into: &Catalog, keeps: bool) -> Result<Record, Refusal> {
        let (ledger, mut draft) = (&self.catalog.ledger, Draft::new(session, &self.catalog));
        (draft.lives, draft.lines) = (ledger.lives.clone(), ledger.lines.clone());
        draft.accepts_loss = self.source.is_none() || !self.dropped.is_empty();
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
