//! The idle fleet: thousands of worlds with no players, what they cost while they sleep, and how soon they wake.
//!
//! Each world is a bank, which has no timers. The small ones are made from one template.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use reprise_harness::{Usage, wait_for};

use super::atlas::{Atlas, SETTLE_TIMEOUT};
use super::{WORLDS_AT_ONCE, each, matches, sum_of_metric};
use crate::Options;
use crate::findings::{Findings, same};
use crate::latency::Latencies;
use crate::owner::Owner;
use crate::report::Report;
use crate::venue::Venue;

const NODES: usize = 6;
const COPIES_PER_WORLD: usize = 3;
/// What the quota counts for one account.
const ACCOUNT_BYTES: f64 = 12.0;
const ACCOUNTS_PER_CALL: u32 = 2000;
const BALANCE: i64 = 100;
/// How many creations are timed one at a time, once the fleet has its size, and how many worlds are woken.
const SAMPLES: u32 = 100;
/// Long enough for freed memory to be given back, and to count in the system's ticks of 10 ms.
const WATCH: Duration = Duration::from_secs(4);

/// The shape of the fleet. `--gb` is the size of each large world.
#[derive(clap::Args)]
pub(crate) struct Plan {
    /// How many small worlds
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(1..))]
    worlds: u32,
    /// The kilobytes of rows in each
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    kb: u32,
    /// How many large worlds
    #[arg(long, default_value_t = 10)]
    large: u32,
}

impl Plan {
    pub(crate) fn run(&self, options: &Options, seed: u64) -> Result<Report> {
        let module = Venue::module(options, "bank")?;
        let fleet = start(options)?;
        let empty = watch(&fleet)?;
        let template = format!("idle_{:04x}", rand::random::<u16>());
        let small_accounts = accounts_in(f64::from(self.kb) * 1e3);
        build(&fleet, &template, &module, small_accounts)?;
        matches::make_template(&fleet, &template, 0)?;

        let gigabytes = options.gb.unwrap_or(1.0);
        let large_accounts = accounts_in(gigabytes * 1e9);
        eprintln!(
            "Making {} large worlds and {} small ones",
            self.large, self.worlds
        );
        let large = each(0..self.large, 2, |it| {
            build(&fleet, &format!("{template}_{it}"), &module, large_accounts)
        })?;
        let began = Instant::now();
        let small = each(0..self.worlds, WORLDS_AT_ONCE, |key| {
            matches::create(&fleet, &template, key)
        })?;
        let made_per_s = f64::from(self.worlds) / began.elapsed().as_secs_f64();

        eprintln!("Waiting for them to sleep");
        let worlds = 1 + large.len() + small.len();
        let copies = (worlds * COPIES_PER_WORLD) as f64;
        wait_for("every copy to sleep", SETTLE_TIMEOUT, || {
            std::thread::sleep(Duration::from_secs(1));
            sum_of_metric(&fleet.cluster, "reprise_world_asleep")
                .ok()
                .filter(|&it| it >= copies)
        })?;
        let idle = watch(&fleet)?;

        eprintln!("Waking some, and making more");
        let (mut findings, mut wakes) = (Findings::default(), Latencies::default());
        for world in small.choose_multiple(&mut SmallRng::seed_from_u64(seed), SAMPLES as usize) {
            wakes.record(wake(world, small_accounts, &mut findings)?);
        }
        let large_wakes = large
            .iter()
            .map(|it| wake(it, large_accounts, &mut findings));
        let slowest = large_wakes.collect::<Result<Vec<_>>>()?.into_iter().max();

        let mut report = Report::new(
            format!("idle-fleet: {}", fleet.describe()),
            seed,
            findings,
            wakes.percentile_ms(99.0),
        );
        report.add("worlds", worlds, "");
        report.add(
            "made_per_s",
            made_per_s,
            "from the template, twelve at a time",
        );
        report_cost(&fleet, &empty, &idle, copies, &mut report);
        report.add(
            "wake_p50_ms",
            wakes.percentile_ms(50.0),
            "until a new connection has read a row",
        );
        report.add("wake_p99_ms", wakes.percentile_ms(99.0), "");
        report.add(
            "wake_s_per_gb",
            slowest.map(|it| it.as_secs_f64() / gigabytes),
            "of the slowest large world",
        );
        self.time_creations(&fleet, &template, &mut report)?;
        Ok(report)
    }

    fn time_creations(&self, fleet: &Venue, template: &str, report: &mut Report) -> Result<()> {
        let cluster = &fleet.cluster;
        let creations = time(|it| {
            let path = format!("worlds/{template}_empty_{it}");
            cluster
                .http(
                    it as usize % cluster.urls.len(),
                    "PUT",
                    &path,
                    &cluster.token,
                    &[],
                )?
                .success()
        })?;
        let matches = time(|it| matches::create(fleet, template, self.worlds + it))?;

        report.add(
            "create_p50_ms",
            creations.percentile_ms(50.0),
            "of an empty world",
        );
        report.add("create_p99_ms", creations.percentile_ms(99.0), "");
        report.add(
            "match_p50_ms",
            matches.percentile_ms(50.0),
            "of a world from the template",
        );
        report.add("match_p99_ms", matches.percentile_ms(99.0), "");
        Ok(())
    }
}

fn start(options: &Options) -> Result<Venue> {
    match options.url.is_empty() {
        true => Venue::local(
            options,
            String::new(),
            NODES,
            &["--sleep-after-ms=2000".into()],
        ),
        false => Venue::elsewhere(options, String::new()),
    }
}

fn report_cost(fleet: &Venue, empty: &Usage, idle: &Usage, copies: f64, report: &mut Report) {
    report.add(
        "empty_node_mb",
        empty.resident_bytes as f64 / 1e6 / fleet.cluster.urls.len() as f64,
        "",
    );
    let added = idle.resident_bytes.saturating_sub(empty.resident_bytes);
    report.add(
        "idle_kb_per_copy",
        added as f64 / 1e3 / copies,
        "all that the nodes take beyond that",
    );
    report.add(
        "idle_cores",
        idle.cpu.div_duration_f64(WATCH),
        "all nodes together",
    );
}

fn accounts_in(bytes: f64) -> u32 {
    ((bytes / ACCOUNT_BYTES) as u32).max(2)
}

fn build(fleet: &Venue, name: &str, module: &[u8], accounts: u32) -> Result<Venue> {
    fleet.cluster.publish(name, module)?;
    let home = Atlas::read(&fleet.cluster)?.home(fleet, name)?;
    let firsts = (0..accounts).step_by(ACCOUNTS_PER_CALL as usize);
    let openings = firsts.map(|first| (first, ACCOUNTS_PER_CALL.min(accounts - first), BALANCE));
    Owner::connect(&home)?.call_all("open", openings)?;
    Ok(home)
}

/// The processor time that the nodes use in a while, and their memory at the end of it.
fn watch(fleet: &Venue) -> Result<Usage> {
    let read = || {
        fleet
            .local
            .as_ref()
            .map_or_else(|| fleet.cluster.reported_usage(), |it| it.usage())
    };
    let start = read()?;
    std::thread::sleep(WATCH);
    let mut usage = read()?;
    usage.cpu = usage.cpu.saturating_sub(start.cpu);
    Ok(usage)
}

/// Returns how long a player would have waited. The world must then have its rows, and take a write.
fn wake(world: &Venue, accounts: u32, findings: &mut Findings) -> Result<Duration> {
    let (began, last) = (Instant::now(), accounts - 1);
    let owner = Owner::connect(world).with_context(|| world.world.clone())?;
    let ends = || {
        owner.query::<i64>(&format!(
            "SELECT balance FROM account WHERE id IN (0, {last}) ORDER BY id"
        ))
    };
    findings.note(same(&world.world, ends()?, vec![BALANCE; 2]));
    let wait = began.elapsed();

    owner.call_all("transfer", [(0_u32, last, 7_i64)])?;
    findings.note(same(&world.world, ends()?, vec![BALANCE - 7, BALANCE + 7]));
    let locate = || Atlas::read(&world.cluster).ok()?.find(&world.world);
    let agree = world.cluster.moving_copies_agree(&world.world, locate)?;
    findings.note(same("that its copies agree", agree, true));
    Ok(wait)
}

fn time<T>(work: impl Fn(u32) -> Result<T>) -> Result<Latencies> {
    let mut waits = Latencies::default();
    for sample in 0..SAMPLES {
        let began = Instant::now();
        work(sample)?;
        waits.record(began.elapsed());
    }
    Ok(waits)
}
