//! Every node is killed at once and started again, while the players keep acting.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;

use crate::clock;
use crate::lanternfall::{Comeback, Game};
use crate::report::Report;
use crate::venue::Venue;

/// How long the players are watched afterwards.
const AFTERMATH: Duration = Duration::from_secs(14);

pub(super) fn run(mut venue: Venue, game: Game) -> Result<Report> {
    let all = 0..venue.cluster.urls.len();
    let nodes = venue.nodes()?;
    let struck = clock::now();
    all.clone().try_for_each(|node| nodes.pause(node))?;
    all.clone().try_for_each(|node| nodes.kill(node))?;
    let started = clock::now();
    all.clone().try_for_each(|node| nodes.launch(node, &[]))?;
    sleep(AFTERMATH);
    let window = struck..clock::now();

    let history = game.finish(&venue)?;
    let outage = history.outage(&window, started);
    let Comeback {
        first_welcome,
        welcome,
        playing,
        prompt,
    } = history.comeback(&window, started);
    let title = format!("failover, all nodes together: {}", venue.describe());
    let mut report = history.blank_report(title, playing.as_secs_f64());
    let meaning = "from their start until every player had their view and an answer";
    report.add("restart_s", playing.as_secs_f64(), meaning);
    report.add("lost", history.losses.lost, "actions that were answered");
    report.add("duplicated", history.losses.duplicated, "");
    report.add(
        "misses",
        outage.replies.misses,
        "refused, or unanswered after 5 s",
    );
    report.add("views_resumed", outage.resumed, "");
    report.add("views_reloaded", outage.reloaded, "");

    report.heading("By stage");
    report.add(
        "down_s",
        started.since(struck).as_secs_f64(),
        "before their start",
    );
    report.add("first_welcome_s", first_welcome.as_secs_f64(), "");
    report.add("last_welcome_s", welcome.as_secs_f64(), "");
    report.add(
        "prompt_s",
        prompt.as_secs_f64(),
        "until no answer took over 300 ms",
    );
    history.report_troubles(&mut report);
    Ok(report)
}
