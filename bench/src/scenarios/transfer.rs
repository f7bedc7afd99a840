//! SpacetimeDB's published workload: small transfers among a few hot accounts, in a closed loop.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use reprise_client::{Config, Core, Event, Verdict};
use reprise_types::input::Invocation;
use reprise_types::{Data, Moment, Position, Sequence};

use crate::Options;
use crate::clock;
use crate::findings::{Findings, same, same_rows};
use crate::latency::Latencies;
use crate::meter::Meter;
use crate::owner::Owner;
use crate::report::Report;
use crate::swarm::{Bot, Swarm};
use crate::venue::Venue;

const ACCOUNTS: u32 = 100_000;
const ACCOUNTS_PER_CALL: u32 = 1000;
const OPENING_BALANCE: i64 = 1_000_000_000;
const SKEW: f64 = 1.5;
const CONNECTIONS: u32 = 64;
const IN_FLIGHT_EACH: usize = 40;
const WARM_UP: Duration = Duration::from_secs(3);
const SECONDS: u64 = 30;
/// The hottest accounts, which are read back through a live view as well.
const VIEWED_ACCOUNTS: usize = 100;

pub(crate) fn run(options: &Options, seed: u64) -> Result<Report> {
    let venue = Venue::open(options, "bank")?;
    let firsts = (0..ACCOUNTS).step_by(ACCOUNTS_PER_CALL as usize);
    let openings = firsts.map(|first| (first, ACCOUNTS_PER_CALL, OPENING_BALANCE));
    Owner::connect(&venue)?.call_all("open", openings)?;

    let connections = options.players.unwrap_or(CONNECTIONS);
    let mut random = SmallRng::seed_from_u64(seed);
    let tellers = (0..connections).map(|_| Teller::new(venue.guest(), random.random()));
    let swarm = Swarm::start(&venue, tellers)?;
    std::thread::sleep(WARM_UP);

    let length = Duration::from_secs(options.seconds.unwrap_or(SECONDS));
    eprintln!("Measuring for {length:?}");
    let before = swarm.take_notes();
    let meter = Meter::start(&venue, &swarm)?;
    std::thread::sleep(length);
    let during = swarm.take_notes();
    let costs = meter.stop(&venue, &swarm)?;
    let after = swarm.finish()?;

    let mut replies = Latencies::default();
    during.iter().for_each(|book| replies.add(&book.replies));
    let misses: u64 = during.iter().map(|book| book.misses).sum();
    let per_s = (replies.count() - misses) as f64 / clock::seconds(&costs.window);
    let findings = audit(&venue, [before, during, after].into_iter().flatten())?;

    let title = format!("transfer: {}", venue.describe());
    let mut report = Report::new(title, seed, findings, -per_s);
    report.add("per_s", per_s, "transfers committed");
    report.add("p50_ms", replies.percentile_ms(50.0), "from call to reply");
    report.add("p99_ms", replies.percentile_ms(99.0), "");
    report.add("misses", misses, "refused, or never answered");
    report.add("in_flight", connections as usize * IN_FLIGHT_EACH, "");
    report.add("vs_best_peer", None::<f64>, "no peer took part in this run");
    costs.report(&mut report);
    Ok(report)
}

/// Every account must hold what the committed transfers add up to, on every copy.
fn audit(venue: &Venue, books: impl Iterator<Item = Book>) -> Result<Findings> {
    eprintln!("Checking every balance");
    let mut findings = Findings::default();
    let mut expected: Vec<_> = (0..ACCOUNTS).map(|id| (id, OPENING_BALANCE)).collect();
    let mut positions = Vec::new();
    for book in books {
        book.faults.into_iter().for_each(|it| findings.add(it));
        for (position, from, to) in book.transfers {
            expected[from as usize].1 -= 1;
            expected[to as usize].1 += 1;
            positions.push(position);
        }
    }
    positions.sort_unstable();
    let shared = positions.windows(2).filter(|it| it[0] == it[1]).count();
    findings.note(same("the number of positions given twice", shared, 0));

    let owner = Owner::connect(venue)?;
    let sql = format!("SELECT * FROM account WHERE id < {VIEWED_ACCOUNTS}");
    let viewed = expected[..VIEWED_ACCOUNTS].to_vec();
    findings.note(same_rows("a view", owner.view("account", &sql)?, viewed));

    let id = |account: &(u32, i64)| account.0.into();
    let accounts = owner.scan("*", "account", u32::MAX.into(), id)?;
    findings.note(same_rows("account", accounts, expected));

    let copies_agree = venue.cluster.copies_agree(&venue.world)?;
    findings.note(same("whether the copies agree", copies_agree, true));
    Ok(findings)
}

/// One connection, which replaces each call as it is answered.
struct Teller {
    config: Config,
    random: SmallRng,
    accounts: Zipf<f64>,
    in_flight: BTreeMap<Sequence, (Moment, u32, u32)>,
    last_position: Position,
    is_closed: bool,
}

#[derive(Default)]
struct Book {
    /// Those that committed: where, from whom and to whom.
    transfers: Vec<(Position, u32, u32)>,
    replies: Latencies,
    misses: u64,
    faults: Vec<String>,
}

impl Teller {
    fn new(config: Config, seed: u64) -> Self {
        Self {
            config,
            random: SmallRng::seed_from_u64(seed),
            accounts: Zipf::new(ACCOUNTS.into(), SKEW).expect("the skew is valid"),
            in_flight: BTreeMap::new(),
            last_position: Position(0),
            is_closed: false,
        }
    }

    fn draw_account(&mut self) -> u32 {
        self.random.sample(self.accounts) as u32 - 1
    }

    fn settled(&mut self, call: Sequence, verdict: Verdict, book: &mut Book, now: Moment) {
        let (sent, from, to) = self.in_flight.remove(&call).expect("the call was made");
        let Verdict::Committed { position, .. } = verdict else {
            book.replies.record_miss();
            book.misses += 1;
            if !matches!(verdict, Verdict::Refused(_)) {
                book.faults.push(format!("a sound transfer {verdict}"));
            }
            return;
        };

        book.replies.record(now.since(sent));
        book.transfers.push((position, from, to));
        if std::mem::replace(&mut self.last_position, position) >= position {
            (book.faults).push(format!("the transfer at {position} ran out of order"));
        }
    }
}

impl Bot for Teller {
    type Notes = Book;

    fn due(&self) -> Option<Moment> {
        (self.in_flight.len() < IN_FLIGHT_EACH && !self.is_closed).then_some(Moment(0))
    }

    fn join(&mut self, now: Moment) -> Core {
        Core::new(self.config.clone(), self.random.random(), now)
    }

    fn act(&mut self, core: &mut Core, now: Moment) {
        let from = self.draw_account();
        let mut to = from;
        while to == from {
            to = self.draw_account();
        }
        let invocation = Invocation {
            reducer: "transfer".to_owned(),
            arguments: (from, to, 1_i64).to_packed().into(),
        };
        let call = core.call(invocation, None);
        self.in_flight.insert(call, (now, from, to));
    }

    fn observe(&mut self, event: Event, _: &mut Core, book: &mut Book, now: Moment) {
        match event {
            Event::Settled { call, verdict } => self.settled(call, verdict, book, now),
            Event::Closed(error) => {
                self.is_closed = true;
                (book.faults).extend(error.map(|error| format!("a client stopped: {error}")));
            }
            _ => {}
        }
    }

    fn is_settled(&self) -> bool {
        self.in_flight.is_empty()
    }
}
