//! The check that every restore passes before it changes anything. A dry run is this and no more.
//!
//! It knows nothing of how a plan was made. It compares the plan with what was asked, fills each state into a world on
//! this machine, and asks the cluster for room. So no world is deleted until its successor is known to open.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use anyhow::{Context, Result, anyhow, bail, ensure};
use reprise_archive::Archive;
use reprise_directory::{Allowance, Arrival, Ledger, Life, Record, RoomRequest};
use reprise_past::restore::{Facts, Failure, LifeId, Planned, Refusal, Trial};
use reprise_types::input::Restoration;
use reprise_types::limits::LEAST_CAP_BYTES;
use reprise_types::{Features, Identity, LogIndex, Position, Revision};
use reprise_world::World;

use super::directory;
use super::jobs::{REQUESTS, side_by_side};
use super::orders::Orders;
use super::planning::Decision;
use super::restore::Restore;
use super::site::never_overwritten;
use super::transfer::STEP_BYTES;
use crate::api::Request;
use crate::output::Output;
use crate::past::{lives, runtime};

/// A plan that has passed. Only this module makes one.
pub(super) struct CheckedPlan {
    decision: Decision,
    /// The live or pending worlds that go with no successor.
    pub ended: Vec<String>,
    /// The names whose worlds are created even on crammed nodes, since each takes the room of one that is deleted.
    pub forced: BTreeSet<String>,
    sizes: Sizes,
}

/// The size of each state that has been filled here, by the new world's name, the life and the position.
type Sizes = BTreeMap<(String, LifeId, Position), u64>;

impl Deref for CheckedPlan {
    type Target = Decision;

    fn deref(&self) -> &Decision {
        &self.decision
    }
}

impl CheckedPlan {
    pub(super) fn new(flags: &Restore, decision: Decision, output: Output) -> Result<Self> {
        check(flags, decision, &Sizes::new(), output)
    }

    /// Checks the plan that takes this one's place. Players wait meanwhile, so no state is filled a second time.
    pub(super) fn again(
        self,
        flags: &Restore,
        plan: impl FnOnce() -> Result<Decision>,
        output: Output,
    ) -> Result<Self> {
        drop(self.decision);
        check(flags, plan()?, &self.sizes, output)
    }
}

fn check(
    flags: &Restore,
    decision: Decision,
    known: &Sizes,
    output: Output,
) -> Result<CheckedPlan> {
    let Decision { plan, site, .. } = &decision;
    let has_site = site.ledger.is_some();
    let allowance = allowance(flags, has_site, !site.replaced.is_empty())?;
    check_worlds(flags, &decision)?;
    check_lives(flags, &decision)?;
    if let Some((ledger, record)) = site.ledger.as_ref().zip(plan.record.as_ref()) {
        check_pending(flags, ledger, record)?;
        check_access(flags, &decision, record)?;
        (allowance.iter()).try_for_each(|it| check_grant(it, &decision, ledger, record))?;
    }
    let sizes = output.during("checking", || {
        fill_all(flags, &decision, allowance.as_ref(), known)
    })?;

    let is_owner = allowance.as_ref().is_some_and(|it| it.grant.is_none());
    let leaving = site.replaced.iter().chain(&site.empty).filter(|_| is_owner);
    let forced = BTreeSet::from_iter(leaving.map(|it| it.name.clone()));
    if allowance.is_some() && !plan.worlds.is_empty() {
        check_room(flags, &decision, &sizes, &forced)?;
    }
    Ok(CheckedPlan {
        ended: ended(&decision),
        decision,
        forced,
        sizes,
    })
}

/// The same for a copy, which has no record and takes no world's place.
pub(super) fn check_copy(flags: &Restore, name: &str, state: &World) -> Result<()> {
    let allowance = allowance(flags, flags.has_cluster(), false)?;
    (allowance.iter())
        .try_for_each(|it| it.check_names([name].into_iter()).map_err(|it| anyhow!(it)))?;
    let quota_bytes = allowance.as_ref().map(|it| it.quota_of(name, None));
    let bytes = fill_here(name, state, allowance.as_ref(), (quota_bytes, false))?;
    if allowance.is_some() {
        // A copy that was cut short has its place already.
        let is_forced = flags.named(name).listed().is_ok();
        let name = name.to_owned();
        let request = RoomRequest {
            arriving: vec![Arrival {
                name,
                bytes,
                is_forced,
            }],
            ..RoomRequest::default()
        };
        directory::check_room(&flags.target.cluster, &request)?;
    }
    Ok(())
}

/// What the cluster will hold the restore to, if it can be asked.
fn allowance(flags: &Restore, has_site: bool, deletes: bool) -> Result<Option<Allowance>> {
    const UNCHECKED: &str = "the nodes' room and the token's limits have not been checked";
    if !has_site {
        eprintln!("note: this checks the archive alone, so {UNCHECKED}");
        return Ok(None);
    }
    let allowance = directory::allowance(&flags.target.cluster)?;
    if allowance.is_none() {
        ensure!(
            !(deletes && flags.replace),
            "a node of an earlier release cannot say whether the new worlds would fit, so nothing has been replaced; \
             upgrade the nodes, or use the `reprise` that they run"
        );
        eprintln!("note: the nodes run an earlier release, so {UNCHECKED}");
    }
    Ok(allowance)
}

/// Fails unless the plan has the worlds that the flags meant.
fn check_worlds(flags: &Restore, decision: &Decision) -> Result<()> {
    let (Decision { plan, site, .. }, source) = (decision, &flags.source);
    if let (Some(name), Some(_)) = (site.filled.first(), &plan.record) {
        bail!(
            "{}. To finish an earlier restore instead, leave out --at",
            never_overwritten(name)
        );
    }
    for name in (flags.except.iter()).filter(|it| !plan.left_out.contains_key(*it)) {
        ensure!(
            !source.lives(name)?.is_empty(),
            lives::unknown_world(&source.bucket()?, name)
        );
    }
    if !plan.worlds.is_empty() {
        return Ok(());
    }

    let own = site.ledger.as_ref().map(|it| it.cluster);
    let others = decision.recordings.clusters()?.into_iter().map(|it| it.id);
    let others = others.filter(|it| Some(*it) != own && flags.source_cluster.is_none());
    let others = Vec::from_iter(others.map(|it| it.to_string())).join(", ");
    // A cluster that has never restored anything may have been founded to replace another.
    let is_fresh = site.ledger.as_ref().is_some_and(|it| it.generation == 0);
    ensure!(
        !is_fresh || plan.record.is_some() || others.is_empty(),
        "this cluster has no world of its own to restore; to restore another's, choose one of {others} with --cluster"
    );
    let advice = match others.is_empty() {
        true => String::new(),
        false => format!(". --cluster chooses among {others}"),
    };
    ensure!(
        !plan.left_out.is_empty() && site.replaced.is_empty(),
        "the archive has no worlds to restore at that point, so nothing has been changed. `reprise backups` shows the \
         times that it has, and a deleted world is restored by name{advice}"
    );
    Ok(())
}

/// Fails unless each --life is restored, and may be.
fn check_lives(flags: &Restore, decision: &Decision) -> Result<()> {
    let planned = decision.plan.worlds.iter();
    let directories = decision.recordings.clusters()?.into_iter();
    let directories = directories.map(|it| (it.id.0, Archive::DIRECTORY));
    let planned = planned.map(|it| (it.from.nonce, &*it.from.name));
    let planned = BTreeMap::from_iter(planned.chain(directories));
    let live = (decision.site.ledger.iter()).flat_map(|it| it.worlds.values());
    let restored = BTreeSet::from_iter(live.filter_map(|it| Some(it.parent?.life)));
    for life in &flags.source.life {
        let Some(name) = planned.get(&life.nonce) else {
            ensure!(
                !flags.all || restored.contains(&life.nonce),
                "life {life} is not of a world that is to be restored; --cluster chooses among clusters, and --at among \
                 one cluster's lives"
            );
            continue;
        };
        // A record has no place for an era, so it cannot say that what the later ones did is undone.
        let eras = flags.source.lives(name)?;
        let later = eras
            .iter()
            .filter(|it| it.life().nonce == life.nonce && it.life() > *life);
        for later in later
            .rev()
            .filter(|_| !flags.accept_loss && !decision.is_staging)
        {
            ensure!(
                later.end()? == LogIndex(0),
                "an accepted loss ended life {life} of `{name}`, which went on as {0}. To put that life in its place \
                 could lose or double any message since. Give `--life {0}`, or make a copy with --as and --closed, or \
                 add --accept-loss",
                later.life()
            );
        }
    }
    Ok(())
}

/// Fails if the record moves or frees a pending name, although the flags have chosen no state.
fn check_pending(flags: &Restore, ledger: &Ledger, record: &Record) -> Result<()> {
    let tips = BTreeMap::from_iter(record.lines.iter().map(|it| (it.line, it.place())));
    let names = BTreeMap::from_iter(record.pending.iter().map(|it| (it.line, &it.name)));
    let keeps = record.cut.as_ref().is_none_or(|it| it.keeps);
    for pending in ledger.pending.values().filter(|_| !flags.chooses_state()) {
        let stays = tips.get(&pending.line).map_or(keeps, |place| {
            *place == Some(ledger.source(pending))
                && names.get(&pending.line) == Some(&&pending.name)
        });
        ensure!(
            stays,
            "`{0}` waits for the state that an earlier restore chose, and this would change that. Finish it with \
             `reprise restore --world {0}`, or give it up with `reprise world delete {0}`, or choose a time with --at",
            pending.name
        );
    }
    Ok(())
}

/// Fails if a closed world's name would be open, although the flags do not say so.
fn check_access(flags: &Restore, decision: &Decision, record: &Record) -> Result<()> {
    let planned = BTreeSet::from_iter(decision.plan.worlds.iter().map(|it| &it.name));
    for pending in record
        .pending
        .iter()
        .filter(|it| planned.contains(&it.name))
    {
        let was_closed =
            (decision.holders.get(&pending.name)).is_some_and(|it| it.settings.testers.is_some());
        ensure!(
            !was_closed || pending.terms.0.testers.is_some() || flags.access().is_some(),
            "`{}` is closed, and this would open it; give --open or --closed",
            pending.name
        );
    }
    Ok(())
}

/// Fails if the directory would refuse this token's record, or would leave out terms that no one could give back.
fn check_grant(
    allowance: &Allowance,
    decision: &Decision,
    ledger: &Ledger,
    record: &Record,
) -> Result<()> {
    let Some(grant) = &allowance.grant else {
        return Ok(());
    };
    let mut staying = ledger.clone();
    (decision.site.replaced.iter()).for_each(|it| _ = staying.worlds.remove(&it.nonce));
    (allowance.check_names(record.pending.iter().map(|it| &*it.name)))
        .and_then(|()| allowance.check_count(&staying, record))
        .map_err(|it| anyhow!(it))?;

    let keeps_terms = Features::at(allowance.revision).tokens_restores_keep_terms;
    for pending in &record.pending {
        let (name, wanted) = (&pending.name, &pending.terms.0);
        let had = (decision.holders.get(name).map(|it| it.settings.clone())).unwrap_or_default();
        let may_be_match = |it| had.match_of.is_some() || grant.may_make_match(name, it);
        ensure!(
            (wanted.match_of.as_ref()).is_none_or(|it| keeps_terms && may_be_match(it)),
            "to make `{name}` a match again, a token must cover its template, in a cluster at revision 9; use the \
             cluster's admin token"
        );
        match (&wanted.template, had.template) {
            (Some(_), Some(_)) => ensure!(
                keeps_terms,
                "before revision 9 this token cannot make `{name}` a template again; use the cluster's admin token"
            ),
            (Some(_), None) => eprintln!(
                "note: `{name}` was a template, and makes no matches until the cluster's owner runs `reprise world template`"
            ),
            (None, _) => {}
        }
    }
    Ok(())
}

/// Fails with every world that would not open.
fn fill_all(
    flags: &Restore,
    decision: &Decision,
    allowance: Option<&Allowance>,
    known: &Sizes,
) -> Result<Sizes> {
    let fill = |world: &Planned| {
        if world.position == Position(0) {
            let orders = Orders::of(flags, decision, world)?;
            let is_older = allowance.is_none() && decision.site.ledger.is_some();
            ensure!(
                !is_older || !orders.has_secrets(),
                "it has secrets and no module, which nodes of an earlier release cannot take; upgrade them"
            );
            return Ok(0);
        }
        let state = decision.recordings.state(&world.from, world.position)?;
        let quota_bytes = allowance.map(|it| it.quota_of(&world.name, world.settings.quota_bytes));
        let is_owner = allowance.is_none_or(|it| it.grant.is_none());
        let bytes = fill_here(
            &world.name,
            &state.world,
            allowance,
            (quota_bytes, is_owner),
        )?;
        decision.recordings.keep(&world.from, state);
        Ok(bytes)
    };
    let outcomes = side_by_side(&decision.plan.worlds, flags.jobs, |world| {
        let key = (world.name.clone(), world.from.clone(), world.position);
        Ok((
            known.get(&key).map_or_else(|| fill(world), |it| Ok(*it)),
            key,
        ))
    })?;

    let (mut sizes, mut failures) = (Sizes::new(), BTreeMap::new());
    for (outcome, key) in outcomes {
        match outcome {
            Ok(bytes) => _ = sizes.insert(key, bytes),
            Err(error) => _ = failures.insert(key.0, Failure::from(error)),
        }
    }
    ensure!(failures.is_empty(), Refusal::Failed(failures));
    Ok(sizes)
}

/// Gives the state's size, if a new world would open with it. With no cluster to ask, that world has no limits.
fn fill_here(
    name: &str,
    state: &World,
    allowance: Option<&Allowance>,
    (quota_bytes, may_pass_quota): (Option<u64>, bool),
) -> Result<u64> {
    let trial = Trial {
        name,
        caller: allowance.map_or(Identity::OWNER, |it| it.caller),
        revision: allowance.map_or(Revision::NEWEST, |it| it.revision),
        quota_bytes: quota_bytes.unwrap_or(u64::MAX),
        may_pass_quota,
    };
    let fill = || {
        let first = state.restoration(STEP_BYTES).and_then(|mut it| it.next());
        if let Some(Restoration::Begin {
            module, ceiling_us, ..
        }) = first
        {
            let grant = allowance.and_then(|it| it.grant.as_ref());
            reprise_api::check_restored_module(
                &*runtime()?,
                (&module, ceiling_us),
                grant,
                trial.revision,
            )
            .map_err(crate::api::Refusal::from)?;
        }
        trial.run(runtime()?, state, STEP_BYTES)
    };
    fill().with_context(|| format!("`{name}` would not open, so nothing has been changed"))?;
    Ok(state.room().used_bytes)
}

fn check_room(
    flags: &Restore,
    decision: &Decision,
    sizes: &Sizes,
    forced: &BTreeSet<String>,
) -> Result<()> {
    let Decision { plan, site, .. } = decision;
    // The world of a name that an earlier run has begun to fill has its place already.
    let begun = site.empty.iter().filter(|_| plan.record.is_none());
    let begun = BTreeSet::from_iter(begun.map(|it| &it.name));
    let arriving = Vec::from_iter(sizes.iter().map(|((name, ..), &bytes)| Arrival {
        name: name.clone(),
        bytes,
        is_forced: forced.contains(name) || begun.contains(name),
    }));
    let do_sizes_matter = arriving.iter().any(|it| it.bytes > LEAST_CAP_BYTES);
    let weigh = |life: &Life| {
        let status = do_sizes_matter.then(|| flags.world_of(life).send(Request::get("status")));
        // The directory's weight stands in for that of a world which sleeps, or has stopped.
        Ok((
            life.id,
            status.and_then(|it| it.ok()?["used_bytes"].as_u64()),
        ))
    };
    let request = RoomRequest {
        leaving: side_by_side(site.replaced.iter().chain(&site.empty), REQUESTS, weigh)?,
        arriving,
        // If nothing is deleted, the worlds that do not fit just stay pending until others sleep.
        is_together: !site.replaced.is_empty(),
    };
    directory::check_room(&flags.target.cluster, &request).context("nothing has been changed")
}

fn ended(Decision { plan, site, .. }: &Decision) -> Vec<String> {
    let Some((ledger, record)) = site.ledger.as_ref().zip(plan.record.as_ref()) else {
        return Vec::new();
    };
    let going_on = BTreeSet::from_iter(record.pending.iter().map(|it| it.line));
    let drops_pending = record.cut.as_ref().is_some_and(|it| !it.keeps);
    let pending = ledger.pending.values().filter(|_| drops_pending);
    let live = site.replaced.iter().map(|it| (it.line, &it.name));
    let ended =
        (live.chain(pending.map(|it| (it.line, &it.name)))).filter(|it| !going_on.contains(&it.0));
    Vec::from_iter(BTreeSet::from_iter(ended.map(|it| it.1.clone())))
}
