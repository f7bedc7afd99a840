//! Putting a checked plan into effect. Nothing else in a restore fences a world, deletes one or writes a record.
//!
//! Worlds that are to be replaced are checked while they serve, so that a refusal costs their players nothing. They are
//! then fenced, checked again to the very end of their logs, and deleted by the record itself.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use reprise_directory::{Life, Record, Removal};
use reprise_types::Position;

use super::check::CheckedPlan;
use super::directory::{self, Fence, Fences, unless_gone};
use super::jobs::{REQUESTS, side_by_side};
use super::planning::Planner;
use super::restore::Restore;
use super::site::Site;
use crate::output::Output;

/// How often the worlds that have been made meanwhile are fenced too.
const FENCING_ROUNDS: usize = 5;

/// Returns the plan whose record is in effect and in the archive.
pub(super) fn commit(
    flags: &Restore,
    mut checked: CheckedPlan,
    output: Output,
) -> Result<CheckedPlan> {
    let cluster = &flags.target.cluster;
    if let Some(record) = &checked.plan.record {
        if checked.site.replaced.is_empty() && checked.site.empty.is_empty() {
            directory::write(cluster, record)?;
        } else {
            let fences = Fences {
                cluster,
                id: rand::random(),
            };
            checked = fences.during(|| replace(flags, checked, &fences, output))?;
        }
    }
    output.during("archiving the record", || {
        directory::await_archive(cluster, flags.accept_loss)
    })?;
    Ok(checked)
}

/// Writes a record that deletes worlds.
fn replace(
    flags: &Restore,
    mut checked: CheckedPlan,
    fences: &Fences<'_>,
    output: Output,
) -> Result<CheckedPlan> {
    if !checked.site.replaced.is_empty() {
        let fencing = output.during("fencing", || fence(flags, &checked, fences));
        let (site, fenced) = fencing.context("nothing has been deleted")?;
        let plan_again = || Planner::new(flags, output).plan(site, &fenced);
        checked = checked.again(flags, plan_again, output)?;
    }
    let mut record = (checked.plan.record.clone()).context("another restore has come between")?;
    let empty = checked.site.empty.iter();
    let in_the_way = Vec::from_iter(empty.filter(|it| is_in_the_way(it, &record)));
    let removals = side_by_side(in_the_way, REQUESTS, |life| {
        let Some(fence) = unless_gone(fences.put_up(&flags.world_of(life)))? else {
            return Ok(None);
        };
        ensure!(
            !fence.has_module,
            "`{}` has just been given a module, and is never overwritten",
            life.name
        );
        let (world, last, heard) = (life.id, Position(0), Vec::new());
        Ok(Some(Removal {
            world,
            fence: fence.number,
            last,
            heard,
        }))
    })?;
    record.removals.extend(removals.into_iter().flatten());
    directory::write(fences.cluster, &record)?;
    Ok(checked)
}

/// Gives the site as it is once they all stand still, and their fences by nonce. Until then matches may end, and others
/// be made.
fn fence(
    flags: &Restore,
    checked: &CheckedPlan,
    fences: &Fences<'_>,
) -> Result<(Site, BTreeMap<u64, Fence>)> {
    let empty = &checked.site.empty;
    let (mut fenced, mut next) = (BTreeMap::new(), checked.site.replaced.clone());
    for _ in 0..FENCING_ROUNDS {
        let put_up = |life: &Life| {
            Ok(unless_gone(fences.put_up(&flags.world_of(life)))?.map(|it| (life.nonce, it)))
        };
        fenced.extend(side_by_side(&next, REQUESTS, put_up)?.into_iter().flatten());
        let ledger = flags.ledger()?.context("the cluster gives no ledger")?;
        let is_new = |it: &&Life| {
            flags.is_of_all(&ledger, it) && !fenced.contains_key(&it.nonce) && !empty.contains(it)
        };
        next = ledger.worlds.values().filter(is_new).cloned().collect();
        if next.is_empty() {
            let replaced = fenced
                .keys()
                .filter_map(|it| ledger.worlds.get(it).cloned());
            let site = Site {
                replaced: replaced.collect(),
                ledger: Some(flags.without(ledger, empty)?),
                ..checked.site.clone()
            };
            return Ok((site, fenced));
        }
    }
    bail!("worlds are being made as fast as they can be fenced; stop that, and run this again")
}

fn is_in_the_way(life: &Life, record: &Record) -> bool {
    record.cut.as_ref().is_some_and(|it| !it.keeps)
        || record.lines.iter().any(|it| it.line == life.line)
        || record.pending.iter().any(|it| it.name == life.name)
}
