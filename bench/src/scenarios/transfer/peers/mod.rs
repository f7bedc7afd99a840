//! The same workload on other databases: three nodes each, on the same slow disk.
//!
//! Each is set up and read back with its own tools. Only the transfer itself is spoken here, which
//! takes a few lines for each, and leaves no client library to be the limit.

mod generator;
mod postgres;
mod redis;
mod tarantool;

use std::io::BufReader;
use std::net::TcpStream;
use std::time::Duration;

use anyhow::{Result, ensure};
use reprise_harness::{STANDARD_FLUSH, Servers, wait_for};

use super::workload::{Load, Pace, Transfer, fastest};
use crate::report::Report;
use generator::Generator;

const NODES: usize = 3;
/// For a replica to join, or to catch up.
const REPLICA_TIMEOUT: Duration = Duration::from_secs(60);
/// One call at a time, which shows whether a reply really waits for the slow disk.
const ALONE: Load = Load {
    connections: 1,
    depth: 1,
    warm_up: Duration::ZERO,
    length: Duration::from_millis(500),
};

type Link = BufReader<TcpStream>;

/// Another database. The first of its ports is the primary's.
trait Peer: Sized + Sync {
    const NAME: &str;
    const PACKAGE: &str;
    const WAITS_FOR: &str;

    fn is_installed() -> bool;

    /// Starts the nodes, and opens the accounts.
    fn start(servers: &mut Servers, ports: &[u16]) -> Result<Self>;

    /// What to try, given what we were tried with.
    fn loads(ours: &[Load]) -> Vec<Load> {
        ours.to_vec()
    }

    /// Makes a new connection ready for calls.
    fn greet(_: &mut Link) -> Result<()> {
        Ok(())
    }

    fn write_call(&self, number: u32, transfer: Transfer, out: &mut Vec<u8>);

    /// Fails unless the transfer committed. Gives its number, if replies can come out of order.
    fn read_reply(link: &mut Link) -> Result<Option<u32>>;

    /// One node's balances in the order of their accounts, with white space between them.
    fn balances(servers: &Servers, port: u16) -> Result<String>;
}

/// Adds every peer's figures to the report. Returns the best of them, unless a peer is missing.
pub(super) fn measure(loads: &[Load], seed: u64, report: &mut Report) -> Option<f64> {
    let bests = [
        enter::<redis::Redis>(loads, seed, report),
        enter::<tarantool::Tarantool>(loads, seed, report),
        enter::<postgres::Postgres>(loads, seed, report),
    ];
    (bests.into_iter()).try_fold(0.0, |best: f64, next| Some(best.max(next?)))
}

/// A peer's failure is no wrong answer of ours.
fn enter<P: Peer>(loads: &[Load], seed: u64, report: &mut Report) -> Option<f64> {
    let paces = try_loads::<P>(loads, seed)
        .map_err(|error| report.trouble(format!("{} has no figure: {error:#}", P::NAME)))
        .ok()?;
    for pace in &paces {
        report.add_row("loads", pace.row(P::NAME, P::WAITS_FOR));
    }
    fastest(&paces).map(|pace| pace.per_s)
}

fn try_loads<P: Peer>(loads: &[Load], seed: u64) -> Result<Vec<Pace>> {
    if !P::is_installed() {
        eprintln!("Installing {}", P::PACKAGE);
        Servers::install(P::PACKAGE)?;
    }
    eprintln!("Measuring {}", P::NAME);
    let mut servers = Servers::new(STANDARD_FLUSH)?;
    let ports = reprise_harness::free_ports(NODES)?;
    let peer = P::start(&mut servers, &ports)?;
    let mut generator = Generator::new(peer, ports[0], seed);
    wait_for_balances::<P>(&servers, &ports, &generator.expected.rows())?;

    let alone = generator.measure(ALONE)?;
    let waits = alone.replies.percentile_ms(50.0) >= STANDARD_FLUSH.as_secs_f64() * 1000.0;
    ensure!(waits, "its replies do not wait for the slow disk");

    let mut paces = vec![alone];
    for load in P::loads(loads) {
        paces.push(generator.measure(load)?);
    }
    wait_for_balances::<P>(&servers, &ports, &generator.expected.rows())?;
    Ok(paces)
}

fn wait_for_balances<P: Peer>(servers: &Servers, ports: &[u16], rows: &[(u32, i64)]) -> Result<()> {
    ports.iter().try_for_each(|&port| {
        let is_right = || {
            let text = P::balances(servers, port).ok()?;
            let found = text.split_whitespace().map(|word| word.parse().ok());
            found.eq(rows.iter().map(|row| Some(row.1))).then_some(())
        };
        wait_for("every balance to be right", REPLICA_TIMEOUT, is_right)
    })
}

fn is_on_path(program: &str) -> bool {
    let path = std::env::var_os("PATH").unwrap_or_default();
    std::env::split_paths(&path).any(|folder| folder.join(program).exists())
}
