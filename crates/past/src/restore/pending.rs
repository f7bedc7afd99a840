//! Where a pending name stands. Its record has settled that, and only a request with a point of its own moves it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use reprise_directory::{Ledger, PendingName, Place};
use reprise_types::{FoundingId, Position};

use super::catalog::Catalog;
use super::clusters::Source;
use super::named::Target;
use super::session::Session;
use super::{Failure, LeftOut, Plan, Refusal, Wanted, Work};
use crate::Point;

/// The world that a pending name waits for, and the position that it is to be filled from.
pub fn wanted_by(ledger: &Ledger, pending: &PendingName) -> Result<(Wanted, Position)> {
    let Place { life, position } = ledger.source(pending);
    let row = ledger.life(life);
    let wanted = Wanted {
        name: pending.name.clone(),
        from: (row.with_context(|| format!("the directory has forgotten life {life:016x}"))?)
            .into(),
        settings: pending.terms.0.clone(),
    };
    Ok((wanted, position))
}

/// The same for each of them.
pub(super) fn all_wanted(ledger: &Ledger) -> Result<Vec<(Wanted, Position)>> {
    (ledger.pending.values().map(|it| wanted_by(ledger, it))).collect()
}

/// The state that a life's line is pending at, if that is of this life.
pub(super) fn target_of(
    session: &Session,
    catalog: &Catalog,
    wanted: &Wanted,
) -> Option<Result<Target, Failure>> {
    let tip = (catalog.ledger.lines).get(&catalog.line_of(wanted.from.nonce))?;
    let is_pending = tip.life == wanted.from.nonce && catalog.pending.contains_key(&tip.line);
    let place = tip.place().filter(|_| is_pending)?;
    Some(Target::pending_at(session, catalog, wanted, place.position))
}

/// Whether a restore of every world only goes on from what the ledger says, which no archive is ahead of. It does if
/// it has no point, and its source is the ledger's own cluster, or one whose restore has yet to be finished.
pub(super) fn only_resumes(session: &Session, catalog: &Catalog, source: Option<&Source>) -> bool {
    let (request, ledger) = (session.request, &catalog.ledger);
    let listed = request.listing.as_ref().and_then(|it| it.cluster);
    let cluster = source.map_or(listed.unwrap_or(FoundingId::UNNAMED), |it| it.cluster.id);
    let is_from_there = |it: &PendingName| {
        let life = ledger.life(ledger.source(it).life);
        life.is_some_and(|life| {
            life.cluster == cluster || source.is_some_and(|it| it.ledger.life(life.nonce).is_some())
        })
    };
    let is_unfinished = catalog.has_replaced(cluster) && ledger.pending.values().any(is_from_there);
    let is_own = source.is_some() && cluster == ledger.cluster;
    request.at == Point::End && catalog.replaced.is_empty() && (is_own || is_unfinished)
}

/// The plan that fills each pending name as its record says.
pub(super) fn fill(
    session: &Session,
    catalog: &Catalog,
    except: &BTreeSet<String>,
) -> Result<Plan, Refusal> {
    let (mut plan, mut failures) = (Plan::default(), BTreeMap::new());
    let live = catalog.ledger.worlds.values();
    (plan.left_out).extend(live.map(|it| (it.name.clone(), LeftOut::Live)));
    let (excepted, wanted): (Vec<_>, Vec<_>) =
        (all_wanted(&catalog.ledger)?.into_iter()).partition(|it| except.contains(&it.0.name));
    (plan.left_out).extend(excepted.into_iter().map(|it| (it.0.name, LeftOut::Pending)));
    let targets = session.map(Work::Replay, &wanted, |it| {
        Target::pending_at(session, catalog, &it.0, it.1)
    });
    for ((wanted, _), target) in wanted.into_iter().zip(targets) {
        match target {
            Ok(target) => plan.worlds.push(target.planned()),
            Err(failure) => _ = failures.insert(wanted.name, failure),
        }
    }
    Refusal::unless_empty(failures).map(|()| plan)
}
