//! Sending a state to the cluster, as the first few inputs of a new world.

use std::collections::{BTreeSet, VecDeque};
use std::thread::{self, ScopedJoinHandle};

use anyhow::{Context, Result, ensure};
use reprise_past::{Point, State};
use reprise_types::input::{Restoration, Succession};
use reprise_types::settings::WorldSettings;
use reprise_types::wire;
use serde_json::Value as Json;

use super::attempt::Attempt;
use super::jobs::side_by_side;
use super::outbox::{self, Addresses, address_of};
use super::plan::Planned;
use super::rewind::is_temporary;
use super::{report, settings};
use crate::access::Access;
use crate::api::{Cluster, Refusal, Request, Target};
use crate::output::Output;

/// Small enough that the worlds which share a log with the new one hardly notice each.
pub(super) const STEP_BYTES: usize = 256 << 10;
const STEPS_IN_FLIGHT: usize = 8;
/// A world has this while it is filled. It may be over its own quota, and all its rows must come back even so.
pub(super) const AMPLE_QUOTA_BYTES: u64 = 1 << 50;
/// For one of many worlds. The bar counts worlds, so no one of them draws its own.
pub(super) const QUIETLY: Output = Output { json: true };

/// The world that is to take an old one's place.
pub(super) struct Successor {
    pub target: Target,
    pub settings: WorldSettings,
    /// The old one's name and nonce, unless this is a fork.
    pub from: Option<(String, u64)>,
    pub succession: Succession,
}

/// Only saves a long replay. It is the new world itself that refuses to be overwritten.
pub(super) fn vacant(world: String, cluster: Cluster) -> Result<Target> {
    let target = Target::named(world, cluster);
    let name = &target.world;
    ensure!(
        !is_live(&target)?,
        "`{name}` is live, and is never overwritten; choose a new name with --as"
    );
    Ok(target)
}

pub(super) fn is_live(world: &Target) -> Result<bool, Refusal> {
    match world.send(Request::get("schema")) {
        Err(refusal) if refusal.is_not_found() => Ok(false),
        answer => answer.map(|_| true),
    }
}

/// Returns the position that the new world opens at. Messages to any of those `nonces` are now for it.
pub(super) fn restore_alone(
    state: &mut State,
    nonces: &[u64],
    new: &Successor,
    output: Output,
) -> Result<Json> {
    let created = new.create(state.world.tables().logical_bytes())?;
    let outside = state.world.outside();
    if outside.outbox.waiting() > 0 {
        let nonces = [nonces, &[outside.address.nonce]].concat();
        Addresses::of([(&created, &nonces[..])], 1)?.rebind(state);
        // A rewind's spare never sends.
        let names = [&state.world.outside().address.name, &created.world];
        if names[0] != names[1] && !names.iter().any(|it| is_temporary(it)) {
            match may_be_listed(names[0], &created.cluster)? {
                true => state.world.disown_messages(),
                false => state.world.follow_rename(&address_of(&created)?),
            }
        }
    }
    Attempt::unmark(state);
    new.inherit(state, &BTreeSet::from([&*created.world]))?;
    let opened_at = fill(state, &created, &new.settings, output)?;
    settings::give_terms(&new.settings, &created)?;
    Ok(opened_at)
}

/// Whether another world may still have an old name, and so be the one to deliver the messages that wait.
pub(super) fn may_be_listed(name: &str, cluster: &Cluster) -> Result<bool> {
    match Target::named(name.to_owned(), cluster.clone()).listed() {
        Err(refusal) if refusal.is_not_found() => Ok(false),
        Err(refusal) if !refusal.is_forbidden() => Err(refusal.into()),
        _ => Ok(true),
    }
}

/// Restores worlds whose states agree on every message, or goes on with that. Returns a row of the report for each.
pub(super) fn restore_together(
    worlds: &[(&Planned, Successor)],
    at: Point,
    jobs: u8,
    output: Output,
) -> Result<Vec<Json>> {
    let created = side_by_side(worlds, jobs, |(old, new)| match old.earlier {
        Some(_) => Ok(new.target.listed()?),
        None => new.create(old.bytes),
    })?;
    let pairs = || worlds.iter().map(|it| it.0).zip(&created);
    let digest = Attempt::digest(pairs());
    let is_other = |it: &&Planned| it.earlier.is_some_and(|it| it.digest != digest);
    let others = Vec::from_iter(
        worlds
            .iter()
            .map(|it| it.0)
            .filter(is_other)
            .map(|it| &*it.name),
    );
    ensure!(
        others.is_empty() || others.len() == worlds.len(),
        "an earlier restore of other worlds or states has opened {}; repeat that one, or delete them first",
        others.join(", ")
    );
    let addresses = Addresses::of(pairs().map(|(old, new)| (new, &old.nonces[..])), jobs)?;
    let names = BTreeSet::from_iter(created.iter().map(|it| &*it.world));

    let bar = output.bar("restoring worlds together", worlds.len() as u64);
    let rows = side_by_side(
        worlds.iter().zip(&created),
        jobs,
        |((old, new), created)| {
            let mut state = old.state()?;
            addresses.rebind(&mut state);
            Attempt::new(old, at, digest).mark(&mut state);
            new.inherit(&mut state, &names)?;
            let opened_at =
                (old.earlier.is_none()).then(|| fill(&state, created, &new.settings, QUIETLY));
            bar.inc(1);
            Ok(report::row(old, Some(&state), opened_at.transpose()?))
        },
    );
    let rows = rows.context("run this again to go on")?;
    // Templates come last, so that no player is told that a match's name is taken.
    for are_templates in [false, true] {
        let all = worlds.iter().map(|it| &it.1.settings).zip(&created);
        let some = all.filter(|it| it.0.template.is_some() == are_templates);
        let finished = side_by_side(some, jobs, |(settings, created)| {
            settings::give_terms(settings, created)?;
            Attempt::finish(created)
        });
        finished.context("run this again to go on")?;
    }
    bar.finish_and_clear();
    Ok(rows)
}

fn step_count(bytes: u64) -> u64 {
    bytes / STEP_BYTES as u64 + 2
}

impl Successor {
    pub(super) fn access(&self) -> Access {
        Access::with(self.settings.testers.as_deref())
    }

    /// Notes in the state where it comes from, and has its waiting messages follow the peers that were restored first.
    fn inherit(&self, state: &mut State, restored: &BTreeSet<&str>) -> Result<()> {
        let from = self.from.as_ref().map(|it| (&*it.0, it.1));
        state.world.bequeath(from, self.succession);
        match self.succession {
            Succession::Copy => Ok(()),
            _ => outbox::follow_heirs(state, &self.target.cluster, restored),
        }
    }

    /// Makes an empty world with room for so many bytes of rows.
    fn create(&self, bytes: u64) -> Result<Target> {
        // The name may have been taken during the replay, by a world whose access must not change.
        let new = vacant(self.target.world.clone(), self.target.cluster.clone())?;
        Ok(self
            .access()
            .create(&new, step_count(bytes) * STEP_BYTES as u64, false)?)
    }
}

/// Gives it the state, and returns the position that it opens at. A quota that its name has already stands.
fn fill(state: &State, new: &Target, settings: &WorldSettings, output: Output) -> Result<Json> {
    let set_quota = |bytes| settings::put_as_owner(new, &format!("quota?bytes={bytes}"));
    let is_unset = |it: WorldSettings| it.quota_bytes.is_none_or(|it| it == AMPLE_QUOTA_BYTES);
    let quota_bytes = match settings.quota_bytes {
        Some(bytes) if is_unset(settings::of(new)?) && set_quota(AMPLE_QUOTA_BYTES)? => Some(bytes),
        _ => None,
    };

    let steps = state.world.restoration(STEP_BYTES);
    let mut steps = steps.context("the world had no module")?.peekable();
    let is_last = |it: &Restoration| {
        matches!(
            it,
            Restoration::Open { .. } | Restoration::OpenPaused { .. }
        )
    };
    let filling = std::iter::from_fn(|| steps.next_if(|it| !is_last(it)));
    send(
        filling,
        step_count(state.world.tables().logical_bytes()),
        new,
        output,
    )?;
    quota_bytes.map(set_quota).transpose()?;
    // A rewind takes a paused world under one of its own names for its own, and deletes it.
    let opening = steps.map(|step| match step {
        Restoration::OpenPaused {
            counters,
            present,
            state,
        } if is_temporary(&new.world) => Restoration::Open {
            counters,
            present,
            state,
        },
        step => step,
    });
    send(opening, 1, new, output)
}

/// The new world must have been created. Returns the position that it opens at.
pub(super) fn send(
    steps: impl Iterator<Item = Restoration>,
    count: u64,
    new: &Target,
    output: Output,
) -> Result<Json> {
    let bar = output.bar("restoring", count);
    let take = |step: Restoration| {
        let is_optional = matches!(
            step,
            Restoration::Ancestors(_) | Restoration::Conversions(_) | Restoration::RetiredNames(_)
        );
        match new.send_once(Request::post("restore", wire::encode(&step)).with_time_to_compile()) {
            // A node of an earlier release cannot read it, and the world opens without it.
            Err(it) if it.is_malformed() && is_optional => Ok(Json::Null),
            answer => answer,
        }
    };
    let wait =
        |it: ScopedJoinHandle<'_, Result<Json, Refusal>>| it.join().expect("it does not panic");

    thread::scope(|scope| {
        let (mut in_flight, mut answer) = (VecDeque::new(), Json::Null);
        for step in steps {
            bar.inc(1);
            // Rows may overtake each other, but no other step.
            if matches!(step, Restoration::Rows { .. }) {
                let excess = in_flight.len().saturating_sub(STEPS_IN_FLIGHT - 1);
                in_flight
                    .drain(..excess)
                    .try_for_each(|it| wait(it).map(drop))?;
                in_flight.push_back(scope.spawn(move || take(step)));
            } else {
                in_flight.drain(..).try_for_each(|it| wait(it).map(drop))?;
                answer = take(step)?;
            }
        }
        in_flight.drain(..).try_for_each(|it| wait(it).map(drop))?;
        Ok(answer["position"].take())
    })
}
