//! Publishing to many worlds: a few first, then more at a time, and none after the first failure.
//!
//! Nothing is remembered between runs. A world that has the module already is left alone, so the
//! same command carries on from where it stopped.

use std::collections::{BTreeMap, BTreeSet};
use std::iter;
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use indicatif::ProgressBar;
use serde_json::{Value, json};

use super::plan::some_of;
use super::schedule::{Next, Outcome, Pace, Schedule, Watch, stage_size};
use super::{Plan, Release};
use crate::api::{Request, Target};
use crate::backup::jobs::side_by_side;
use crate::output::{Output, list, plain};

/// How long one copy has to give its own log.
const COPY_TIMEOUT: Duration = Duration::from_secs(10);
const UNPOISONED: &str = "nothing panics under the lock";

pub(super) struct Rollout<'a> {
    pub(super) release: &'a Release,
    /// If there are none, the stages grow.
    pub(super) sizes: &'a [u32],
    pub(super) soak: Duration,
    pub(super) jobs: u8,
    pub(super) worlds_per_second: u32,
    pub(super) output: Output,
}

/// A stage that is under way, which its jobs share.
struct Stage<'a> {
    plans: &'a [Plan],
    schedule: Mutex<Schedule>,
    task_ended: Condvar,
    /// By the world's place.
    failures: Mutex<BTreeMap<usize, String>>,
}

impl Rollout<'_> {
    pub(super) fn run(&self, plans: &[Plan]) -> Result<()> {
        let bar = self.output.bar("publishing", plans.len() as u64);
        let (mut rest, mut number) = (plans, 0);
        while !rest.is_empty() {
            let size = stage_size(self.sizes, number).min(rest.len());
            let pace = Pace::new(self.worlds_per_second, Instant::now());
            let stage = Stage {
                plans: &rest[..size],
                schedule: Mutex::new(Schedule::new(size, size == rest.len(), self.soak, pace)),
                task_ended: Condvar::new(),
                failures: Mutex::default(),
            };
            let jobs = 0..size.min(self.jobs.into());
            side_by_side(jobs, self.jobs, |_| {
                self.work(&stage, &bar);
                Ok(())
            })?;

            let schedule = stage.schedule.into_inner().expect(UNPOISONED);
            rest = &rest[schedule.begun..];
            let failures = stage.failures.into_inner().expect(UNPOISONED);
            if !failures.is_empty() {
                let untouched: Vec<_> = rest.iter().map(|it| it.target.world.as_str()).collect();
                let place = match &untouched[..] {
                    [] => "the last stage failed".to_owned(),
                    worlds => format!(
                        "stopped at stage {}, before {}",
                        number + 1,
                        some_of(worlds)
                    ),
                };
                let failures = Vec::from_iter(failures.into_values()).join("\n");
                return Err(anyhow!(failures).context(place));
            }
            // A stage whose matches have all expired has tried nothing out, so the next is no larger.
            number += usize::from(schedule.has_survivors);
        }
        Ok(())
    }

    /// One job takes the stage's tasks until there are no more.
    fn work(&self, stage: &Stage<'_>, bar: &ProgressBar) {
        let mut schedule = stage.schedule.lock().expect(UNPOISONED);
        loop {
            let now = Instant::now();
            let (world, outcome) = match schedule.next(now) {
                Next::Publish(world) => {
                    drop(schedule);
                    let position = self.publish(&stage.plans[world], bar);
                    (world, position.map(|it| Outcome::Switched(world, it)))
                }
                Next::Look(watch) => {
                    drop(schedule);
                    (watch.world, look(&stage.plans[watch.world], watch, now))
                }
                Next::Wait(until) => {
                    let wait = until.map_or(Duration::MAX, |it| it - now);
                    (schedule, _) =
                        (stage.task_ended.wait_timeout(schedule, wait)).expect(UNPOISONED);
                    continue;
                }
                Next::Done => return stage.task_ended.notify_all(),
            };
            let target = &stage.plans[world].target;
            let outcome = target.unless_expired(outcome).unwrap_or_else(|error| {
                let failure = format!("{}: {error:#}", target.world);
                (stage.failures.lock().expect(UNPOISONED)).insert(world, failure);
                Some(Outcome::Failed)
            });
            schedule = stage.schedule.lock().expect(UNPOISONED);
            schedule.on_ended(outcome.unwrap_or(Outcome::Expired), Instant::now());
            stage.task_ended.notify_all();
        }
    }

    /// A world counts only once it has switched.
    fn publish(&self, plan: &Plan, bar: &ProgressBar) -> Result<u64> {
        let (world, quiet) = (&plan.target.world, ProgressBar::hidden());
        let position = self.release.carry_out(plan, &quiet)?;
        let json = json!({"world": world, "position": position});
        let summary = || format!("published to {world} at position {position}");
        bar.suspend(|| self.output.show(&json, summary))?;
        bar.inc(1);
        Ok(position)
    }
}

/// The world must still answer, and no reducer may have panicked, trapped or run out of budget.
fn look(plan: &Plan, watch: Watch, began: Instant) -> Result<Outcome> {
    plan.target.send(Request::get("schema"))?;
    let position = check_log(plan, watch.read)?;
    check_each_copy(&plan.target, watch.switched_at)?;
    Ok(Outcome::Healthy {
        watch,
        began,
        position,
    })
}

/// The `connect` before a query runs on one copy, and only that logs its failure. A copy that is down has lost its log.
fn check_each_copy(target: &Target, switched_at: u64) -> Result<()> {
    let copies = target.send(Request::get("copies"))?;
    let listed = list(&copies["copies"]).iter();
    let listed = BTreeSet::from_iter(listed.filter_map(|it| it["url"].as_str()));
    let path = format!("logs?after={}", switched_at.saturating_sub(1));
    let ask = |url| {
        target
            .send_to(url, Request::get(&path).within(COPY_TIMEOUT))
            .ok()
    };
    let mut answers = Vec::from_iter(listed.iter().copied().filter_map(ask));
    // A copy may be within reach only by the URL that the operator has named.
    if answers.len() < listed.len().max(1) {
        let named = target.cluster.urls.iter().map(String::as_str);
        answers.extend(named.filter(|it| !listed.contains(it)).filter_map(ask));
    }
    answers.iter().try_for_each(check_lines)
}

/// Returns the position up to which it has read.
fn check_log(plan: &Plan, after: u64) -> Result<u64> {
    let logs = log_after(&plan.target, after)?;
    check_lines(&logs)?;
    Ok(logs["position"].as_u64().unwrap_or(after))
}

fn check_lines(logs: &Value) -> Result<()> {
    match list(&logs["lines"])
        .iter()
        .find(|line| line["level"] == "error")
    {
        Some(line) => {
            let (reducer, message) = (plain(&line["reducer"]), plain(&line["message"]));
            bail!("it has the new module, and `{reducer}` has logged an error: {message}")
        }
        None => Ok(()),
    }
}

/// A copy that has since begun from a snapshot cannot speak for what came before, so the others are asked.
fn log_after(target: &Target, after: u64) -> Result<Value> {
    let request = || Request::get(format!("logs?after={after}"));
    let others = target.cluster.urls.iter().filter_map(|url| {
        // This brings its copy up to date.
        target.send_to(url, Request::get("schema")).ok()?;
        target.send_to(url, request()).ok()
    });
    let mut answers = iter::once(target.send(request())?).chain(others);
    (answers.find(|it| it["since"].as_u64() <= Some(after))).with_context(|| {
        format!(
            "it has the new module, but no copy that was asked still has its log from position {after}, \
             so an error may have been missed"
        )
    })
}
