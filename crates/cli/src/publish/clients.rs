//! Asks before a publish that may close clients who are playing.

use std::io::{self, IsTerminal};

use anyhow::{Result, ensure};

use super::Plan;
use crate::api::Request;
use crate::past::show;

/// A node does not know what its clients were built for, so all of a world's are counted.
pub(super) fn confirm(plans: &[Plan]) -> Result<()> {
    let mut clients = 0;
    for plan in plans
        .iter()
        .filter(|plan| plan.steps.iter().any(|it| it.breaks_players))
    {
        let status = plan.target.send(Request::get("status"))?;
        clients += status["clients"].as_u64().unwrap_or(0);
    }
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
