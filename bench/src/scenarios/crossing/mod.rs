//! Players who cross between eight regions with their items, and buy through a mock payment service.
//! It is calm at first. Then primaries are killed and worlds move, and last all are restored together.

mod regions;
mod traveller;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use reprise_harness::{Shop, wait_for};
use serde_json::Value as Json;

use self::regions::{Regions, TIMEOUT, Wealth};
use self::traveller::{Ferry, Log, PERIOD, Progress, Start, Traveller};
use crate::findings::{Findings, same};
use crate::report::Report;
use crate::swarm::Swarm;
use crate::venue::Venue;
use crate::{Options, clock};

/// One more than a world has voters, so that worlds can move.
const NODES: usize = 4;
const PLAYERS_PER_REGION: u32 = 500;
const GOLD_PER_PURCHASE: u64 = 500;
const KILLS: usize = 3;
const WARM_UP: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_secs(1);

pub(crate) fn run(options: &Options, seed: u64) -> Result<Report> {
    let (module, shop) = (
        Venue::module(options, "lanternfall-regions")?,
        Shop::open()?,
    );
    let archiving = Options {
        archive: options.archive.clone().or(Some(None)),
        ..options.clone()
    };
    let mut venue = Venue::local(
        &archiving,
        String::new(),
        NODES,
        &[format!("--allow-http={}", shop.url)],
    )?;
    let players = options
        .players
        .unwrap_or(PLAYERS_PER_REGION)
        .next_multiple_of(2);
    let regions = Regions::open(&venue, &module, &shop, players)?;

    let start = Arc::<Start>::default();
    let swarms = gather(&regions, players, &start, seed)?;
    let before = regions.wealth()?;
    start.at.get_or_init(|| clock::now() + PAUSE);
    sleep(PAUSE + WARM_UP);

    let length = super::busy_world::length(options);
    eprintln!("Measuring for {length:?}");
    let take_logs = || Vec::from_iter(swarms.iter().flat_map(Swarm::take_notes));
    let (mut logs, began, used) = (take_logs(), Instant::now(), venue.nodes()?.usage()?.cpu);
    sleep(length);
    let (calm, seconds) = (take_logs(), began.elapsed().as_secs_f64());
    let cores = venue
        .nodes()?
        .usage()?
        .cpu
        .saturating_sub(used)
        .as_secs_f64()
        / seconds;

    let restore_point = inflict_faults(&mut venue, &regions)?;
    for swarm in swarms {
        logs.extend(swarm.finish()?);
    }
    let mut findings = Findings::default();
    for fault in logs.iter().chain(&calm).flat_map(|it| &it.faults) {
        findings.add(fault.clone());
    }
    let title = format!("crossing: {}", venue.describe());
    let mut report = calm_report(title, seed, findings, (&calm, seconds));
    report.add("server_cores", cores, "");

    let [_, archive, _] = venue
        .backup
        .as_ref()
        .context("it archives")?
        .node_arguments();
    audit(
        &regions,
        (&before, &shop),
        (archive, restore_point),
        &mut report,
    )
    .map(|()| report)
}

/// Counts what the players own, restores the regions to a moment, and counts again.
fn audit(
    regions: &Regions,
    (before, shop): (&Wealth, &Shop),
    (archive, moment): (&str, Instant),
    report: &mut Report,
) -> Result<()> {
    let (after, purchases) = (regions.wealth()?, shop.orders().len() as u64);
    eprintln!("Restoring every region to the middle of the faults");
    let (cut, restored) = (regions.restore(archive, moment)?, regions.wealth()?);
    let in_flight: u64 = cut.iter().filter_map(|it| it["waiting"].as_u64()).sum();

    let lost = before.missing_from(&after) + before.missing_from(&restored);
    let duplicated = after.missing_from(before) + restored.missing_from(before);
    let gold = before.gold + purchases * GOLD_PER_PURCHASE;
    let mut findings = Findings::default();
    findings.note(same(
        "the lanterns lost and doubled",
        (lost, duplicated),
        (0, 0),
    ));
    findings.note(same("the gold", after.gold, gold));
    let gold = before.gold + purchases_within(&cut, shop)? * GOLD_PER_PURCHASE;
    findings.note(same("the gold after the restore", restored.gold, gold));
    findings.note(same(
        "the shop's orders after the restore",
        shop.orders().len() as u64,
        purchases,
    ));
    report.add_findings(&findings);

    report.heading("Through the faults and the restore");
    report.add("purchases", purchases, "each paid out once");
    report.add("restored_in_flight", in_flight, "messages and calls");
    report.add("lost", lost, "lanterns");
    report.add("duplicated", duplicated, "lanterns");
    Ok(())
}

/// How many of the shop's orders were made before the positions that the regions were restored to.
fn purchases_within(cut: &[Json], shop: &Shop) -> Result<u64> {
    let mut count = 0;
    for order in shop.orders() {
        let order: Json = order.bodies[0].parse()?;
        let region = cut.iter().find(|it| it["world"] == order["region"]);
        let region = region.context("an order names its region")?;
        count += u64::from(order["purchase"].as_u64() <= region["position"].as_u64());
    }
    Ok(count)
}

fn calm_report(
    title: String,
    seed: u64,
    findings: Findings,
    (logs, seconds): (&[Log], f64),
) -> Report {
    let mut all = Log::default();
    for log in logs {
        all.crossings.add(&log.crossings);
        all.replies.add(&log.replies);
    }
    let mut report = Report::new(title, seed, findings, all.crossings.percentile_ms(99.0));
    report.heading("When calm");
    report.add(
        "crossings_per_s",
        all.crossings.count() as f64 / seconds,
        "",
    );
    report.add(
        "crossing_p50_ms",
        all.crossings.percentile_ms(50.0),
        "until the other region tells the player",
    );
    report.add("crossing_p99_ms", all.crossings.percentile_ms(99.0), "");
    report.add("reply_p50_ms", all.replies.percentile_ms(50.0), "");
    report.add("reply_p99_ms", all.replies.percentile_ms(99.0), "");
    report
}

/// Connects each player to two regions, and waits until all have a lantern in both.
fn gather(
    regions: &Regions,
    players: u32,
    start: &Arc<Start>,
    seed: u64,
) -> Result<Vec<Swarm<Traveller>>> {
    let (mut random, venues) = (SmallRng::seed_from_u64(seed), &regions.venues);
    let (cluster, count) = (&venues[0].cluster, venues.len());
    let guests = (0..players as usize * count / 2)
        .map(|_| cluster.http(0, "POST", "guest", "", &[])?.success());
    let guests = guests.collect::<Result<Vec<_>>>()?;

    let mut bots = Vec::from_iter(venues.iter().map(|_| Vec::new()));
    for (number, guest) in guests.iter().enumerate() {
        let ends = [
            number % count,
            (number + random.random_range(1..count)) % count,
        ];
        let (ferries, phase) = (<[Ferry; 2]>::default(), PERIOD.mul_f64(random.random()));
        for side in [0, 1] {
            bots[ends[side]].push(Traveller {
                config: venues[ends[side]]
                    .guest()
                    .token(guest["token"].as_str().context("a guest has a token")?),
                random: SmallRng::from_rng(&mut random),
                start: start.clone(),
                phase: phase + PERIOD / 2 * side as u32,
                destination: venues[ends[1 - side]].world.clone(),
                outward: ferries[side].clone(),
                inward: ferries[1 - side].clone(),
                progress: Progress::joining_at(clock::now() + phase * 2),
            });
        }
    }
    let swarms = venues
        .iter()
        .zip(bots)
        .map(|(venue, bots)| Swarm::start(venue, bots));
    let swarms = swarms.collect::<Result<_>>()?;
    let are_ready = || (start.ready.load(Relaxed) == guests.len() * 2).then_some(());
    wait_for("every player to have a lantern", TIMEOUT, are_ready).map(|()| swarms)
}

/// Returns the moment of the last kill.
fn inflict_faults(venue: &mut Venue, regions: &Regions) -> Result<Instant> {
    let mut killed_at = Instant::now();
    for Venue { world, .. } in &regions.venues[..KILLS] {
        let primary = venue.cluster.primary(world)?;
        eprintln!("Killing the primary of {world}");
        venue.nodes()?.kill(primary)?;
        killed_at = Instant::now();
        sleep(PAUSE);
        venue.nodes()?.restart(primary)?;
        let is_ready = || {
            venue
                .cluster
                .http(primary, "GET", "ready", "", &[])
                .ok()?
                .success()
                .ok()
        };
        wait_for("the node to be ready", TIMEOUT, is_ready)?;
    }
    eprintln!("Moving every world off a node");
    let nodes = regions.order(&["node", "list"])?;
    regions.order(&[
        "node",
        "drain",
        nodes["nodes"][1]["name"]
            .as_str()
            .context("a node has a name")?,
    ])?;
    let is_empty = || {
        regions
            .order(&["node", "list"])
            .ok()
            .filter(|it| it["nodes"][1]["votes"] == 0)
    };
    wait_for("the worlds to move", TIMEOUT, is_empty).map(|_| killed_at)
}
