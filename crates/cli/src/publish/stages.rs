//! Publishing to many worlds: a few first, then more at a time, and none after the first failure.
//!
//! Nothing is remembered between runs. A world that has the module already is left alone, so the
//! same command carries on from where it stopped.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};
use std::{iter, thread};

use anyhow::{Context, Result, bail};
use indicatif::ProgressBar;
use serde_json::{Value, json};

use super::plan::some_of;
use super::{Plan, Release};
use crate::api::{Request, Target};
use crate::output::{Output, list, plain};

/// A copy that restarts has lost some of its log, so the log is read throughout a soak.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// How long one copy has to give its own log.
const COPY_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct Rollout<'a> {
    pub(super) release: &'a Release,
    pub(super) sizes: &'a [u16],
    pub(super) soak: Duration,
    pub(super) output: Output,
}

impl Rollout<'_> {
    pub(super) fn run(&self, plans: &[Plan]) -> Result<()> {
        let bar = self.output.bar("publishing", plans.len() as u64);
        let (mut rest, mut number) = (plans, 0);
        while !rest.is_empty() {
            let size = self.sizes[number.min(self.sizes.len() - 1)];
            let stage;
            (stage, rest) = rest.split_at(rest.len().min(size.into()));

            let soak = (!rest.is_empty()).then_some(self.soak);
            let has_survivors = self.run_stage(stage, soak, &bar).with_context(|| {
                let untouched: Vec<_> = rest.iter().map(|it| it.target.world.as_str()).collect();
                match &untouched[..] {
                    [] => "the last stage failed".to_owned(),
                    worlds => format!(
                        "stopped at stage {}, before {}",
                        number + 1,
                        some_of(worlds)
                    ),
                }
            })?;
            // A stage whose matches have all expired has tried nothing out, so the next is no larger.
            number += usize::from(has_survivors);
        }
        Ok(())
    }

    /// Returns whether any of its worlds has lasted to the end of it.
    fn run_stage(&self, stage: &[Plan], soak: Option<Duration>, bar: &ProgressBar) -> Result<bool> {
        let publish = |plan: &Plan| {
            let (world, quiet) = (&plan.target.world, ProgressBar::hidden());
            let position = self.release.carry_out(plan, &quiet)?;
            let json = json!({"world": world, "position": position});
            let summary = || format!("published to {world} at position {position}");
            bar.suspend(|| self.output.show(&json, summary))?;
            bar.inc(1);
            soak.map_or(Ok(()), |soak| check_health(plan, position, soak))
        };
        let publish = |plan: &Plan| plan.target.unless_expired(publish(plan));
        let results: Vec<Result<Option<()>>> = thread::scope(|scope| {
            let threads: Vec<_> = stage.iter().map(|it| scope.spawn(|| publish(it))).collect();
            let ended = threads.into_iter().map(|thread| thread.join());
            ended
                .map(|it| it.expect("publishing does not panic"))
                .collect()
        });

        let has_survivors = results.iter().any(|it| matches!(it, Ok(Some(()))));
        let failures = stage.iter().zip(results).filter_map(|(plan, result)| {
            Some(format!("{}: {:#}", plan.target.world, result.err()?))
        });
        match Vec::from_iter(failures).join("\n") {
            failures if failures.is_empty() => Ok(has_survivors),
            failures => bail!(failures),
        }
    }
}

/// The world must still answer, and no reducer may have panicked, trapped or run out of budget.
fn check_health(plan: &Plan, switched_at: u64, soak: Duration) -> Result<()> {
    let (began, mut after) = (Instant::now(), switched_at.saturating_sub(1));
    loop {
        let left = soak.saturating_sub(began.elapsed());
        thread::sleep(left.min(LOOK_INTERVAL));
        plan.target.send(Request::get("schema"))?;
        after = after.max(check_log(plan, after)?);
        check_each_copy(&plan.target, switched_at)?;
        if left <= LOOK_INTERVAL {
            return Ok(());
        }
    }
}

/// The `connect` before a query runs on one copy, and only that logs its failure. A copy that is down has lost its log.
fn check_each_copy(target: &Target, switched_at: u64) -> Result<()> {
    let copies = target.send(Request::get("copies"))?;
    let listed = list(&copies["copies"])
        .iter()
        .filter_map(|it| it["url"].as_str());
    let named = target.cluster.urls.iter().map(String::as_str);
    let path = format!("logs?after={}", switched_at.saturating_sub(1));
    let ask = |url| {
        target
            .send_to(url, Request::get(&path).within(COPY_TIMEOUT))
            .ok()
    };
    let urls = BTreeSet::from_iter(named.chain(listed));
    urls.into_iter()
        .filter_map(ask)
        .try_for_each(|logs| check_lines(&logs))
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
