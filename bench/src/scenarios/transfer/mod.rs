//! SpacetimeDB's published workload: small transfers among a few hot accounts, in a closed loop.
//! We take it first, and then each of the [`peers`].

mod peers;
mod teller;
mod workload;

use std::time::Duration;

use anyhow::Result;
use clap::Args;

use crate::Options;
use crate::report::Report;
use crate::venue::Venue;
use teller::Bank;
use workload::{Load, fastest};

const CONNECTIONS: u32 = 64;
/// Calls in flight on each connection, in the published workload and in the search for the most.
const DEPTH: usize = 40;
const OTHER_DEPTHS: [usize; 4] = [10, 80, 160, 640];
const WARM_UP: Duration = Duration::from_secs(3);
const SECONDS: u64 = 30;
/// For the other depths, and for the peers.
const BRIEF_WARM_UP: Duration = Duration::from_secs(1);
const BRIEF_LENGTH: Duration = Duration::from_secs(5);

#[derive(Args)]
pub(crate) struct Plan {
    /// Calls in flight over all the connections, with no other depth tried [default: 2560]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    in_flight: Option<u32>,
    /// Leaves out Redis, Tarantool and PostgreSQL, which are otherwise installed if need be
    #[arg(long)]
    no_peers: bool,
}

pub(crate) fn run(plan: &Plan, options: &Options, seed: u64) -> Result<Report> {
    let load = plan.load(options);
    let venue = Venue::open(options, "bank")?;
    let title = format!("transfer: {}", venue.describe());
    let mut bank = Bank::open(venue, seed)?;

    eprintln!("Measuring for {:?}", load.length);
    let (pace, costs) = bank.measure(load)?;
    let mut paces = vec![pace];
    for &depth in plan.other_depths() {
        eprintln!("Trying {depth} in flight on each connection");
        paces.push(bank.measure(briefly(load, depth))?.0);
    }
    let (pace, best) = (&paces[0], fastest(&paces));
    let reply_ms = |percentile| pace.replies.percentile_ms(percentile);

    let mut report = Report::new(title, seed, bank.audit()?, -pace.per_s);
    report.add("per_s", pace.per_s, "transfers committed");
    report.add("p50_ms", reply_ms(50.0), "from call to reply");
    report.add("p99_ms", reply_ms(99.0), "");
    report.add("misses", pace.misses, "refused, or never answered");
    report.add("in_flight", load.in_flight(), "");
    let meaning = "at the best depth that had no refusal";
    report.add("best_per_s", best.map(|it| it.per_s), meaning);
    report.add("best_in_flight", best.map(|it| it.load.in_flight()), "");
    for pace in &paces {
        report.add_row("loads", pace.row("Reprise", "two disks of three"));
    }

    // A cluster elsewhere is not on the peers' machine or their disk.
    let has_peers = !plan.no_peers && options.url.is_empty();
    let best = has_peers.then(|| peers::measure(&plan.peer_loads(load), seed, &mut report));
    let best = best.flatten();
    report.add("best_peer_per_s", best, "at any depth");
    let ratio = best
        .filter(|_| pace.misses == 0)
        .map(|best| pace.per_s / best);
    report.add("vs_best_peer", ratio, "only if every peer took part");
    costs.report(pace.per_s, &mut report);
    Ok(report)
}

impl Plan {
    fn load(&self, options: &Options) -> Load {
        let connections = options.players.unwrap_or(CONNECTIONS);
        let connections = connections.min(self.in_flight.unwrap_or(u32::MAX));
        let depth = self.in_flight.map(|all| all.div_ceil(connections) as usize);
        Load {
            connections: connections as usize,
            depth: depth.unwrap_or(DEPTH),
            warm_up: WARM_UP,
            length: Duration::from_secs(options.seconds.unwrap_or(SECONDS)),
        }
    }

    fn other_depths(&self) -> &'static [usize] {
        match self.in_flight {
            Some(_) => &[],
            None => &OTHER_DEPTHS,
        }
    }

    fn peer_loads(&self, load: Load) -> Vec<Load> {
        let depths = std::iter::once(&load.depth).chain(self.other_depths());
        depths.map(|&depth| briefly(load, depth)).collect()
    }
}

fn briefly(load: Load, depth: usize) -> Load {
    Load {
        depth,
        warm_up: BRIEF_WARM_UP,
        length: load.length.min(BRIEF_LENGTH),
        ..load
    }
}
