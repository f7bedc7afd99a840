//! What a publish would do to a world, as the world's own node works it out.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::Release;
use crate::api::Target;
use crate::output::{Output, list, plain};

/// How many worlds are named over a plan that they share.
const NAMES_SHOWN: usize = 8;

pub(crate) struct Plan {
    pub(super) target: Target,
    is_new: bool,
    pub(super) steps: Vec<Step>,
    /// A sentence for each declaration about upgrades that does nothing to this world.
    pub(super) unused: Vec<String>,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Step {
    text: String,
    destroys: Option<String>,
    may_destroy: Option<String>,
    breaks_clients: bool,
    #[serde(default)]
    pub(super) breaks_players: bool,
    #[serde(default)]
    is_growth: bool,
    #[serde(default)]
    pub(super) grows_for_players: bool,
}

impl Plan {
    pub(crate) fn ask(target: Target, release: &Release) -> Result<Self> {
        let answer = target.send(release.request("until=planned").repeatable());
        let mut answer = answer.with_context(|| format!("cannot publish to {}", target.world))?;
        Ok(Self {
            is_new: answer["is_new"] == true,
            steps: serde_json::from_value(answer["steps"].take())?,
            unused: list(&answer["unused"]).iter().map(plain).collect(),
            target: target.pinned_by(&answer),
        })
    }

    /// The tables and columns whose data would be destroyed.
    pub(super) fn losses(&self) -> Vec<&str> {
        (self
            .steps
            .iter()
            .filter_map(|step| step.destroys.as_deref()))
        .collect()
    }

    /// The new due times that would delete rows at once, if any row is past its own.
    pub(super) fn possible_losses(&self) -> impl Iterator<Item = &str> {
        self.steps
            .iter()
            .filter_map(|step| step.may_destroy.as_deref())
    }

    pub(crate) fn check_consent(&self, may_destroy: bool) -> Result<()> {
        let (world, losses) = (&self.target.world, self.losses().join("`, `"));
        ensure!(
            may_destroy || losses.is_empty(),
            "this would destroy the data in `{losses}` of {world}. If a table or a column has only \
             been renamed, say what it `was`; if a migration keeps a column's values, say that it `consumes` \
             it; if the loss is meant, add --destroy"
        );
        Ok(())
    }

    /// A line for each step, and for each declaration that is not used.
    pub(crate) fn describe(&self) -> String {
        let line = |step: &Step| match (&step.destroys, step.breaks_clients) {
            (Some(_), _) => format!("  - {}  (DESTROYS DATA)", step.text),
            (None, true) if step.is_growth => format!(
                "  - {}  (clients carry on, unless their SDK is too old for growing types)",
                step.text
            ),
            (None, true) => format!("  - {}  (clients that use it need rebuilding)", step.text),
            (None, false) if step.may_destroy.is_some() => format!(
                "  - {}  (a row is deleted as it fires; any that is overdue needs --destroy)",
                step.text
            ),
            (None, false) => format!("  - {}", step.text),
        };
        let steps = match (self.is_new, &self.steps[..]) {
            (true, _) => "  - create the world".to_owned(),
            (false, []) => "  - replace the code, and keep the schema".to_owned(),
            (false, steps) => Vec::from_iter(steps.iter().map(line)).join("\n"),
        };
        (self.unused.iter()).fold(steps, |text, it| text + "\n  note: " + it)
    }
}

/// Worlds that have the same plan are shown together.
pub(super) fn show(plans: &[Plan], output: Output) -> Result<()> {
    let mut rest: Vec<&Plan> = plans.iter().collect();
    while let Some(&plan) = rest.first() {
        let alike = rest.extract_if(.., |it| {
            (it.is_new, &it.steps, &it.unused) == (plan.is_new, &plan.steps, &plan.unused)
        });
        let worlds: Vec<_> = alike.map(|it| it.target.world.as_str()).collect();
        let json = json!({"worlds": worlds, "is_new": plan.is_new, "steps": plan.steps, "unused": plan.unused});
        output.show(&json, || {
            format!("plan for {}:\n{}", some_of(&worlds), plan.describe())
        })?;
    }
    Ok(())
}

pub(crate) fn some_of(worlds: &[&str]) -> String {
    match worlds.split_at(worlds.len().min(NAMES_SHOWN)) {
        (shown, []) => shown.join(", "),
        (shown, rest) => format!("{} and {} more", shown.join(", "), rest.len()),
    }
}
