//! A restore of every world, and the first restore of any in a cluster that replaces another.
//!
//! In a cluster with no live world nothing can disagree, so the cut takes the place of all that has counted. Nor can
//! anything in a cluster that has nothing of the source's. Anywhere else the cut only chooses the states, and they are
//! checked as [named](super::named) worlds are.

use std::collections::BTreeSet;

use anyhow::Result;

use super::catalog::Catalog;
use super::clusters::Source;
use super::selection::Selection;
use super::session::Session;
use super::{Failure, LeftOut, Plan, Refusal, Wanted, pending, record};
use crate::Point;

pub(super) fn restore_all(session: &Session, except: &BTreeSet<String>) -> Result<Plan, Refusal> {
    let request = session.request;
    let catalog = (request.ledger.clone()).map(|it| record::catalog_of(session, it));
    let catalog = catalog.transpose()?;
    let source = (request.listing.is_none()).then(|| Source::choose(session, request.at));
    let source = source.transpose()?;
    let only_resumes = |it: &&Catalog| pending::only_resumes(session, it, source.as_ref());
    if let Some(catalog) = catalog.as_ref().filter(only_resumes) {
        let is_own = |it: &Source| it.cluster.id == catalog.ledger.cluster;
        if request.is_drill && source.as_ref().is_some_and(is_own) {
            Selection::find(session, source, request.at, &|it| except.contains(it))?;
        }
        return pending::fill(session, catalog, except);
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
    // A whole cut counts a world that it leaves out as deleted without its state, and no later restore can mend that.
    let is_whole = catalog.is_none() || plan.record.as_ref().is_some_and(|it| it.cut.is_some());
    if is_whole && !selection.dropped.is_empty() && !request.accepts_loss {
        return Err(Refusal::ExceptedFailed(selection.dropped));
    }
    let excepted = plan.worlds.extract_if(.., |it| except.contains(&it.name));
    (plan.left_out).extend(excepted.map(|it| (it.name, LeftOut::Pending)));
    plan.left_out.extend(selection.failures());
    Ok(plan)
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
            // The worlds then come in as those of any other cluster do, each together with all its peers.
            Err(Refusal::DamagedDirectory(id, _)) if id == cluster || request.accepts_loss => {
                return Ok(None);
            }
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
