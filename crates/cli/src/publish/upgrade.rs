//! Publishing to one world, and following its upgrade to the switch.

use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use reprise_types::ErrorCode;
use serde_json::Value;

use super::Plan;
use crate::api::{Refusal, Repeat, Request, Target};
use crate::output::{count_up, plain};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A module, on its way to some worlds.
pub(crate) struct Release {
    pub(crate) module: Vec<u8>,
    /// The module's, if it goes to many worlds. A node that has had it is then sent only this.
    pub(crate) hash: Option<blake3::Hash>,
    pub(crate) ceiling_us: Option<u32>,
    /// The migration functions and former names that may have no effect.
    pub(crate) allow_unused: Vec<String>,
    /// The tables and columns whose names may change their meaning.
    pub(crate) reuse: Vec<String>,
    /// Whether rows may be deleted because they are past a new due time, which no plan can foresee.
    pub(crate) may_destroy: bool,
}

impl Release {
    pub(super) fn request(&self, parameters: &str) -> Request {
        let ceiling = self.ceiling_us.map(|it| format!("&ceiling_us={it}"));
        let mut path = format!("publish?{parameters}{}", ceiling.unwrap_or_default());
        for (parameter, names) in [("allow_unused", &self.allow_unused), ("reuse", &self.reuse)] {
            if !names.is_empty() {
                path += &format!("&{parameter}={}", names.join(","));
            }
        }
        let request = Request::post(path, self.module.clone()).with_time_to_compile();
        request.or_by_hash(self.hash)
    }

    /// Returns the position from which the module is live. The world is told what this plan
    /// destroys, and so will refuse to destroy anything that has been added since.
    pub(crate) fn carry_out(&self, plan: &Plan, bar: &ProgressBar) -> Result<u64> {
        let mut losses = plan.losses();
        losses.extend(plan.possible_losses().filter(|_| self.may_destroy));
        let request = || {
            let request = self.request(&format!("until=begun&destroy={}", losses.join(",")));
            request.if_in_doubt(Repeat::Freely)
        };
        let target = plan.target.created()?;
        let (mut answer, key) = target.send_keyed(request())?;
        if let Some(position) = answer["position"].as_u64() {
            return Ok(position);
        }
        if let Some(position) = follow(target.clone(), answer["upgrade"].take(), bar)? {
            return Ok(position);
        }
        // It may have gone live between two looks. A repeat runs nothing, and is told how it ended.
        let end = target.send(request().once_for(key));
        let end = end.map_err(|it| match it.is_transient() && !it.is_in_doubt() {
            true => lost_sight(&it),
            false => it,
        })?;
        end["position"]
            .as_u64()
            .context("a later publish has followed this one, which may have gone live before it")
    }
}

/// A refusal to say how an upgrade stands does not mean that it was refused.
fn lost_sight(refusal: &Refusal) -> Refusal {
    Refusal::from(ErrorCode::Unknown.because(format!(
        "the upgrade has begun, and may or may not have gone live; it is safe to run the command \
         again: {refusal}"
    )))
}

/// The upgrade goes on by itself if this is interrupted. There is no position if a later one has followed it.
fn follow(
    mut target: Target,
    mut upgrade: Value,
    bar: &ProgressBar,
) -> Result<Option<u64>, Refusal> {
    let began = upgrade["began"].as_u64();
    loop {
        let number = |name: &str| upgrade[name].as_u64().unwrap_or_default();
        match upgrade["stage"]
            .as_str()
            .filter(|_| upgrade["began"].as_u64() >= began)
        {
            Some(_) if upgrade["began"].as_u64() > began => return Ok(None),
            Some("live") => return Ok(Some(number("position"))),
            Some("failed") => {
                let problem = plain(&upgrade["problem"]);
                let problem = format!("the upgrade failed, and changed nothing: {problem}");
                return Err(ErrorCode::BadModule.because(problem).into());
            }
            Some("converting") => count_up(bar, "converting rows", number("done"), number("total")),
            Some("waiting") => {
                bar.set_message(format!("waiting for a job in `{}`", plain(&upgrade["job"])))
            }
            _ => bar.set_message(format!(
                "compiling on every copy, {} done",
                number("copies")
            )),
        }
        thread::sleep(POLL_INTERVAL);

        let status = target.send(Request::get("status"));
        let mut status = status.map_err(|it| match it.is_not_found() {
            true => it,
            false => lost_sight(&it),
        })?;
        if status["serving"] != true {
            target.cluster.urls.rotate_left(1);
        }
        upgrade = status["upgrade"].take();
    }
}
