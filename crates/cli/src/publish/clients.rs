//! Asks before a publish that may close clients who are playing.

use std::collections::BTreeMap;
use std::io::{self, IsTerminal};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};

use super::Plan;
use crate::api::{Request, Target};
use crate::backup::jobs::side_by_side;
use crate::output::{list, plain};
use crate::past::show;

const CENSUS_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) fn confirm(plans: &[Plan], jobs: u8) -> Result<()> {
    let count = |it: &Plan| it.target.unless_expired(clients_at_risk(it));
    let counts = side_by_side(plans, jobs, count)?;
    let clients: u64 = counts.into_iter().flatten().sum();
    if clients == 0 {
        return Ok(());
    }

    let risk = format!(
        "this may close {} that {} playing now, or refuse their calls",
        show::count(clients, "client"),
        if clients == 1 { "is" } else { "are" }
    );
    let mut answer = String::new();
    if io::stdin().is_terminal() {
        eprint!("{risk}. Go ahead? [y/N] ");
        io::stdin().read_line(&mut answer)?;
    }
    ensure!(
        matches!(&*answer.trim().to_lowercase(), "y" | "yes"),
        "nothing was published: {risk}; if that is meant, add --break-clients"
    );
    Ok(())
}

/// Any client may yet use what a plan drops or changes. A type that only grows closes just those that cannot translate it.
fn clients_at_risk(plan: &Plan) -> Result<u64> {
    let breaks = plan.steps.iter().any(|it| it.breaks_players);
    if !breaks && !plan.steps.iter().any(|it| it.grows_for_players) {
        return Ok(0);
    }
    let status = plan.target.send(Request::get("status"))?;
    let all = status["clients"].as_u64().unwrap_or(0);
    if breaks || all == 0 {
        return Ok(all);
    }

    let listed = plan.target.send(Request::get("copies")).unwrap_or_default();
    let serving = list(&listed["copies"])
        .iter()
        .filter(|it| it["ready"] == true);
    let urls = Vec::from_iter(serving.map(|it| &it["url"]));
    let counts: BTreeMap<_, _> = thread::scope(|scope| {
        let asked = Vec::from_iter(
            urls.iter()
                .map(|url| scope.spawn(|| census(&plan.target, plain(url)))),
        );
        asked.into_iter().filter_map(|it| it.join().ok()?).collect()
    });
    let sum = |place: usize| counts.values().map(|it| it[place]).sum::<u64>();
    // The clients of a node that cannot be asked are all taken to be at risk.
    Ok(match counts.len() == urls.len() && !urls.is_empty() {
        true => sum(1),
        false => all.saturating_sub(sum(0)),
    })
}

/// A node's name, and how many of its clients can and cannot translate types.
fn census(target: &Target, url: String) -> Option<(String, [u64; 2])> {
    let mut target = target.clone();
    target.cluster = target.cluster.only(&url).ok()?;
    let status = target
        .send(Request::get("status").within(CENSUS_TIMEOUT))
        .ok()?;
    let count = |name: &str| status[name].as_u64();
    Some((
        plain(&status["node"]),
        [count("translating_clients")?, count("rigid_clients")?],
    ))
}
