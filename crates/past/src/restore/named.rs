//! A restore of some worlds, beside others that stay as they are.
//!
//! The named worlds first go back to agree with each other. Their [proposal](Proposal) is then checked against the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use reprise_directory::{Extent, Ledger, Line, PendingName};
use reprise_types::{Position, WorldId};

use super::catalog::{Catalog, Tip, ending_in};
use super::clusters::Source;
use super::needed::Needed;
use super::objections::{Conflict, Proposal};
use super::record::{self, Draft};
use super::search::{Search, direct_needs};
use super::session::Session;
use super::{
    Failure, LifeId, Plan, Planned, Reason, Refusal, Rule, Standing, Wanted, Work, pending, whole,
};
use crate::{LEAST_SUCCESSOR_POSITION, Point};

/// A world that is to be filled from a state that has been read.
#[derive(Clone)]
pub(super) struct Target {
    /// The life is the one that the state is of.
    pub wanted: Wanted,
    pub standing: Arc<Standing>,
    /// Where the life stood at the point.
    pub asked: Position,
}

pub(super) fn restore_named(session: &Session, wanted: &[Wanted]) -> Result<Plan, Refusal> {
    let mut catalog = match session.request.ledger.clone() {
        Some(ledger) => record::catalog_of(session, ledger)?,
        None => archived_catalog(session, wanted)?,
    };
    let adoption = whole::adopt_for(session, &catalog, wanted)?.unwrap_or_default();
    adoption.record.iter().for_each(|it| catalog.adopt(it));
    let targets = read_all(session, wanted, |it| read(session, &catalog, it))?;
    let mut plan = plan_targets(session, &catalog, targets.clone()).or_else(|refusal| {
        let back = |it: &Target| back_to_pending(session, &catalog, it);
        let earlier = targets
            .iter()
            .map(|it| back(it).unwrap_or_else(|| it.clone()));
        match targets.iter().any(|it| back(it).is_some()) {
            true => plan_targets(session, &catalog, earlier.collect()).or(Err(refusal)),
            false => Err(refusal),
        }
    })?;
    if let Some(record) = adoption.record {
        plan.record = Some(record::join(record, plan.record));
        plan.left_out = adoption.left_out;
    }
    plan.record = plan.record.filter(|_| session.request.ledger.is_some());
    Ok(plan)
}

/// Copies take no world's place, so they need only agree with each other.
pub(super) fn copy(session: &Session, wanted: &[Wanted]) -> Result<Plan, Refusal> {
    let read = |it: &Wanted| Target::new(it, at_point(session, &it.from)?).opened();
    let mut targets = read_all(session, wanted, read)?;
    settle(Search::new(session, &direct_needs), &mut targets)?;
    Ok(Plan {
        worlds: targets.iter().map(Target::planned).collect(),
        ..Plan::default()
    })
}

/// The archive's newest ledger, once the lines of these worlds have been deleted. With none, every life is foreign.
fn archived_catalog<'a>(
    session: &'a Session<'a>,
    wanted: &[Wanted],
) -> Result<Catalog<'a>, Refusal> {
    let ledger = match Source::choose(session, Point::End) {
        Err(Refusal::NoDirectory | Refusal::DamagedDirectory(..)) => Ledger::default(),
        Err(Refusal::AmbiguousCluster(all)) => {
            let birth = wanted.first().map(|it| session.facts.birth(&it.from));
            let own = birth
                .transpose()?
                .flatten()
                .filter(|it| all.contains(&it.cluster));
            let own = own.ok_or(Refusal::AmbiguousCluster(all))?;
            Source::of(session, own.cluster, Point::End)?.ledger
        }
        source => source?.ledger,
    };
    let before = Catalog::new(session, ledger, []);
    let lines = wanted.iter().filter_map(|it| before.find(&it.from).ok());
    let lines = BTreeSet::from_iter(lines.map(|it| it.line));
    let names = BTreeSet::from_iter(wanted.iter().map(|it| &it.name));
    let worlds = before.ledger.worlds.values();
    let in_the_way = worlds.filter(|it| lines.contains(&it.line) || names.contains(&it.name));
    let nonces = Vec::from_iter(in_the_way.map(|it| it.nonce));
    Ok(Catalog::new(session, before.ledger, nonces))
}

/// Every end is fixed before any replay.
fn read_all(
    session: &Session,
    wanted: &[Wanted],
    read: impl Fn(&Wanted) -> Result<Target, Failure> + Sync,
) -> Result<Vec<Target>, Refusal> {
    session.map(Work::Fetch, wanted, |it| session.ending(&it.from).is_ok());
    let (mut targets, mut failures) = (Vec::new(), BTreeMap::new());
    for (wanted, found) in wanted.iter().zip(session.map(Work::Replay, wanted, read)) {
        match found {
            Ok(target) => targets.push(target),
            Err(failure) => _ = failures.insert(wanted.from.name.clone(), failure),
        }
    }
    Refusal::unless_empty(failures).map(|()| targets)
}

fn at_point(session: &Session, life: &LifeId) -> Result<Arc<Standing>, Failure> {
    let at = session.request.at;
    (at.time()).map_or(Ok(()), |time| session.check_reaches(life, time))?;
    Ok(session.standing(life, at)?)
}

/// One cut serves every step. So a target that disagrees at the time that was asked for may still go back to where that
/// cut has taken it.
fn back_to_pending(session: &Session, catalog: &Catalog, target: &Target) -> Option<Target> {
    let pending = pending::target_of(session, catalog, &target.wanted)?.ok()?;
    let (then, now, asked) = (&pending.standing, &target.standing, target.asked);
    let is_near =
        then.is_open && then.position < asked && now.time.since(then.time) <= session.margin;
    (is_near && session.request.at.time().is_some()).then_some(Target { asked, ..pending })
}

fn read(session: &Session, catalog: &Catalog, wanted: &Wanted) -> Result<Target, Failure> {
    let (life, at) = (catalog.find(&wanted.from)?, session.request.at);
    if at == Point::End
        && let Some(target) = pending::target_of(session, catalog, wanted)
    {
        return target;
    }
    let target = Target::new(wanted, at_point(session, &wanted.from)?);
    if target.standing.is_open || life.parent.is_none() || matches!(at, Point::Position(_)) {
        return target.opened();
    }
    let source = Target::at(session, catalog, wanted, Position(0))?.opened()?;
    let is_early = at.time().is_none_or(|it| source.standing.time <= it);
    is_early.then_some(source).ok_or(Failure::Unopened)
}

impl Target {
    pub(super) fn new(wanted: &Wanted, standing: Arc<Standing>) -> Self {
        Self {
            wanted: wanted.clone(),
            asked: standing.position,
            standing,
        }
    }

    /// A life at a position. A successor that had yet to open there stands at its source.
    pub(super) fn at(
        session: &Session,
        catalog: &Catalog,
        wanted: &Wanted,
        mut position: Position,
    ) -> Result<Self, Failure> {
        let mut life = catalog.find(&wanted.from)?;
        loop {
            let from = LifeId::from(&life);
            let standing = session.standing_at(&from, position)?;
            let Some(parent) = life.parent.filter(|_| !standing.is_open) else {
                let wanted = wanted.clone();
                return Ok(Self::new(&Wanted { from, ..wanted }, standing));
            };
            (life, position) = (catalog.life(parent.life)?, parent.position);
        }
    }

    /// The state that a name is pending at. No cluster keeps that for another which shares its archive.
    pub(super) fn pending_at(
        session: &Session,
        catalog: &Catalog,
        wanted: &Wanted,
        position: Position,
    ) -> Result<Self, Failure> {
        Self::at(session, catalog, wanted, position).map_err(|failure| match failure {
            Failure::Unreadable(problem) => Failure::Unreadable(format!(
                "it waits to be restored from position {position}, but {problem}. If the cluster that it comes from has \
                 run on with this archive, its retention may have removed that. Choose another state with --at, or give \
                 the name up with `reprise world delete`"
            )),
            other => other,
        })
    }

    fn opened(self) -> Result<Self, Failure> {
        let is_open = self.standing.is_open;
        is_open.then_some(self).ok_or(Failure::Unopened)
    }

    pub(super) fn planned(&self) -> Planned {
        let (position, mut settings) = (self.standing.place(), self.wanted.settings.clone());
        // A quota that came from a token or a template is in the state alone.
        if self.wanted.name == self.wanted.from.name {
            settings.quota_bytes = settings.quota_bytes.or(self.standing.quota_bytes);
        }
        Planned {
            name: self.wanted.name.clone(),
            from: self.wanted.from.clone(),
            position,
            asked: if self.standing.is_open {
                self.asked
            } else {
                position
            },
            time: self.standing.time,
            settings,
        }
    }

    pub(super) fn tip(&self, line: u64) -> Line {
        ending_in(
            line,
            self.wanted.from.nonce,
            Extent::Through(self.standing.place()),
        )
    }

    pub(super) fn pending(&self, line: u64) -> PendingName {
        let Planned { name, settings, .. } = self.planned();
        let terms = settings.into();
        PendingName { name, line, terms }
    }
}

/// Takes the targets back until they agree.
fn settle(mut search: Search, targets: &mut [Target]) -> Result<(), Refusal> {
    let states = (targets.iter()).map(|it| (it.wanted.from.clone(), it.standing.clone()));
    search.admit(states.collect());
    search.settle();
    let mut failures = BTreeMap::new();
    for target in targets {
        let LifeId { name, nonce } = &target.wanted.from;
        failures.extend(
            search
                .failed
                .get(nonce)
                .map(|it| (name.clone(), it.clone())),
        );
        target.standing = search.members[nonce].standing.clone();
    }
    Refusal::unless_empty(failures)
}

/// The plan that fills these targets, if the other worlds agree.
pub(super) fn plan_targets(
    session: &Session,
    catalog: &Catalog,
    targets: Vec<Target>,
) -> Result<Plan, Refusal> {
    let asked = by_line(catalog, targets)?;
    let mut targets = asked.clone();
    let mut proposal = propose(session, catalog, &mut targets)?;
    let mut conflicts = proposal.resolve(|_, _| Vec::new());
    conflicts.extend(unknown_forebears(session, catalog, &targets)?);
    let objections = BTreeSet::from_iter(conflicts.into_iter().map(|it| it.objection));
    let objections = Vec::from_iter(objections);
    if !objections.is_empty() && !session.request.accepts_loss {
        return Err(Needed::refusal(session, catalog, asked, objections));
    }

    let (mut plan, mut draft) = (Plan::default(), Draft::new(session, catalog));
    draft.accepts_loss = !objections.is_empty();
    for (line, tip) in &proposal.tips {
        let life = LifeId::from(&catalog.life(tip.life)?);
        match (targets.get(line), tip.extent) {
            (Some(target), _) => {
                draft.reserve(target, *line)?;
                plan.worlds.push(target.planned());
            }
            (None, _) if session.lacks(Rule::RecordUndone) => {}
            (None, Extent::Undone) => {
                draft.put(*tip)?;
                plan.undone.push(life);
            }
            (None, _) => {
                draft.count_again(*tip)?;
                plan.counted_again.push(life);
            }
        }
    }
    plan.worlds.sort_by(|one, other| one.name.cmp(&other.name));
    (plan.record, plan.accepted) = (draft.finish()?, objections);
    Ok(plan)
}

/// Fails unless each target has a line and a name to itself.
fn by_line(catalog: &Catalog, targets: Vec<Target>) -> Result<BTreeMap<u64, Target>, Refusal> {
    let ledger = &catalog.ledger;
    let live = BTreeMap::from_iter(ledger.worlds.values().map(|it| (it.line, &it.name)));
    let (mut lines, mut occupied) = (BTreeMap::<u64, Target>::new(), Vec::new());
    for target in targets {
        let (line, name) = (
            catalog.find(&target.wanted.from)?.line,
            target.wanted.from.name.clone(),
        );
        let twin = lines.insert(line, target).map(|it| it.wanted.name);
        let other = twin.or_else(|| live.get(&line).map(|it| (*it).clone()));
        occupied.extend(other.map(|it| (name, it)));
    }

    let mut names = BTreeSet::from_iter(live.into_values());
    let kept = (ledger.pending.values()).filter(|it| !lines.contains_key(&it.line));
    names.extend(kept.map(|it| &it.name));
    let wanted = lines.values().map(|it| &it.wanted.name);
    let mut taken = Vec::from_iter(wanted.filter(|it| !names.insert(it)).cloned());
    taken.sort();
    match (taken.is_empty(), occupied.is_empty()) {
        (false, _) => Err(Refusal::NamesTaken(taken)),
        (true, false) => Err(Refusal::LinesLive(occupied)),
        (true, true) => Ok(lines),
    }
}

pub(super) fn tips(targets: &BTreeMap<u64, Target>) -> BTreeMap<u64, Line> {
    targets
        .iter()
        .map(|(&line, it)| (line, it.tip(line)))
        .collect()
}

/// Takes the targets back until none has heard beyond what is kept of their lines.
pub(super) fn propose<'a>(
    session: &'a Session<'a>,
    catalog: &'a Catalog<'a>,
    targets: &mut BTreeMap<u64, Target>,
) -> Result<Proposal<'a>, Refusal> {
    let find_needs = |life: &LifeId, standing: &Standing| catalog.needs(life, standing);
    let (mut search, first) = (
        Search::new(session, &find_needs),
        Proposal::new(session, catalog, tips(targets)),
    );
    for tip in first.tips.values() {
        // If that cannot be told, the proposal will say so.
        let changes = first.changes(tip).ok().flatten().unwrap_or_default();
        (changes.iter()).for_each(|it| search.keep(it.life.nonce, it.new));
    }
    let mut members = Vec::from_iter(targets.values().cloned());
    settle(search, &mut members)?;
    (targets.values_mut().zip(members)).for_each(|(target, member)| *target = member);
    Ok(Proposal::new(session, catalog, tips(targets)))
}

/// Before revision 7 a restored life did not say where it came from, and so not whom its forebears had dealt with.
fn unknown_forebears(
    session: &Session,
    catalog: &Catalog,
    targets: &BTreeMap<u64, Target>,
) -> Result<Vec<Conflict>> {
    let mut conflicts = Vec::new();
    for Target {
        wanted, standing, ..
    } in targets.values()
    {
        let life = catalog.life(wanted.from.nonce)?;
        if life.id == WorldId::DIRECTORY
            && standing.position >= LEAST_SUCCESSOR_POSITION
            && catalog.tip(&life)? == Tip::Foreign
            && (standing.has_traded || session.facts.has_traded(&life.name))
            && !session.lacks(Rule::Unrecorded)
        {
            conflicts.push(Conflict::of(&life, Reason::Unrecorded(life.name.clone())));
        }
    }
    Ok(conflicts)
}
