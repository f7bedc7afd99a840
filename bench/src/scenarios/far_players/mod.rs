//! Players of each client behind distant and lossy links, who are invited, stalled and given new addresses. It needs root.
//!
//! Each client has a network and a cluster of its own, and the three run side by side. All enter at one node, so
//! that its peers invite two thirds of them. Each then calls twice a second, and watches a partner who does too.

mod player;

use std::ops::Range;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use reprise_client::Config;
use reprise_harness::{Link, Network};

use self::player::Player;
use super::other_clients::notes::{self, Kind, Notes, unix_ms};
use super::other_clients::{Cast, Crowd, Language, Program};
use crate::Options;
use crate::findings::{Findings, same_rows};
use crate::owner::Owner;
use crate::report::Report;
use crate::swarm::Swarm;
use crate::venue::Venue;

/// Each link's round trip in milliseconds, and the percentage of packets that it loses each way.
const LINKS: [(u32, u32); 4] = [(30, 0), (100, 1), (100, 5), (250, 2)];
/// The one that the headline figures are of.
const USUAL_LINK: (u32, u32) = (100, 1);
const NODES: usize = 3;
/// For each link and client.
const PLAYERS: u32 = 40;
const SECONDS: u64 = 90;
/// A player's account is paid from the one whose number is greater by this.
const PURSES: u32 = 1_000_000;
const OPENING_PURSE: i64 = 1_000_000;
/// How long the players take to arrive, and then to be spread over the nodes.
const ARRIVAL: Duration = Duration::from_secs(6);
const SPREADING: Duration = Duration::from_secs(18);
const STALL: Duration = Duration::from_secs(2);
/// How long each upset is watched.
const AFTERMATH: Duration = Duration::from_secs(12);

/// What became of one client's players. Times are Unix milliseconds.
struct Outcome {
    language: Language,
    players: u32,
    /// For each link: what its players wrote down, and the sockets that they opened while nothing was done to them.
    links: Vec<(Notes, u64)>,
    calm: Range<f64>,
    stalled: Range<f64>,
    readdressed: Range<f64>,
    findings: Findings,
}

enum Players {
    Here(Swarm<Player>),
    Elsewhere(Crowd),
}

impl Players {
    /// They are given only the first node.
    fn start(
        program: Option<&Program>,
        venue: &Venue,
        accounts: Range<u32>,
        seed: u64,
    ) -> Result<Self> {
        let nodes = &venue.cluster.urls[..1];
        let Some(program) = program else {
            let config = Config {
                nodes: nodes.to_vec(),
                ..venue.guest()
            };
            let players = accounts.map(|it| Player::new(config.clone(), it, seed));
            return Ok(Self::Here(Swarm::start(venue, players)?));
        };
        let cast = Cast {
            nodes,
            accounts,
            purses: PURSES,
            arrival: ARRIVAL,
            room: 2,
            scenery: &[],
        };
        Ok(Self::Elsewhere(program.start(venue, &cast)?))
    }

    fn finish(self) -> Result<Notes> {
        match self {
            Self::Here(swarm) => Ok(swarm.finish()?.concat()),
            Self::Elsewhere(crowd) => crowd.finish(),
        }
    }
}

pub(crate) fn run(options: &Options, seed: u64) -> Result<Report> {
    ensure!(
        options.url.is_empty(),
        "this scenario makes its own network"
    );
    let module = Venue::module(options, "bank")?;
    let outcomes = std::thread::scope(|scope| {
        let module = &module;
        let threads = Language::ALL.map(|it| scope.spawn(move || play(it, options, module, seed)));
        let joined = threads
            .into_iter()
            .map(|it| it.join().expect("a run does not panic"));
        joined.collect::<Result<Vec<_>>>()
    })?;

    let title = "far-players: three clients behind four links, over TLS except in C#".to_owned();
    let mut report = Report::new(title, seed, Findings::default(), 0.0);
    report.heading("At 100 ms and 1% loss, in the worst client");
    let usual = LINKS
        .iter()
        .position(|&it| it == USUAL_LINK)
        .expect("it is listed");
    let figures = Vec::from_iter(outcomes.iter().map(|it| it.figures(usual)));
    for (place, &(key, _, meaning)) in figures[0].iter().enumerate() {
        let worst = figures.iter().filter_map(|it| it[place].1).reduce(f64::max);
        report.add(key, worst, meaning);
    }
    for outcome in &outcomes {
        report.add_findings(&outcome.findings);
        for (place, (round_trip_ms, loss_percent)) in LINKS.into_iter().enumerate() {
            let name = format!(
                "{:?}, {round_trip_ms} ms, {loss_percent}%",
                outcome.language
            );
            let figures = outcome
                .figures(place)
                .map(|(key, value, _)| (key, value.into()));
            report.add_row(
                "links",
                [("link", name.into())].into_iter().chain(figures).collect(),
            );
        }
    }
    report.set_badness(report.get("needless_moves_per_hour").unwrap_or(0.0));
    Ok(report)
}

fn play(language: Language, options: &Options, module: &[u8], seed: u64) -> Result<Outcome> {
    let network = Network::new(1 + NODES + LINKS.len())?;
    let options = Options {
        tls: language.can_use_tls(),
        ..options.clone()
    };
    let venue = Venue::routed(&options, "bank".to_owned(), &network, NODES, &[])?;
    venue.cluster.publish(&venue.world, module)?;
    let players = options.players.unwrap_or(PLAYERS).next_multiple_of(2);
    let accounts = players * LINKS.len() as u32;
    Owner::connect(&venue)?.call_all(
        "open",
        [(0, accounts, 0), (PURSES, accounts, OPENING_PURSE)],
    )?;

    let (hosts, program) = (1 + NODES..network.hosts(), language.build()?);
    let mut crowds = Vec::new();
    for ((host, (round_trip_ms, loss_percent)), number) in hosts.clone().zip(LINKS).zip(0..) {
        let delay = Duration::from_millis(round_trip_ms.into()) / 2;
        let loss = f64::from(loss_percent) / 100.0;
        network.set(
            host,
            Link {
                delay,
                jitter: delay / 10,
                loss,
                ..Link::default()
            },
        )?;
        let accounts = number * players..(number + 1) * players;
        crowds.push(network.on(host, || {
            Players::start(program.as_ref(), &venue, accounts, seed)
        })?);
    }

    sleep(ARRIVAL + SPREADING);
    let before = network.traffic()?;
    let calm = watch(Duration::from_secs(options.seconds.unwrap_or(SECONDS)));
    let after = network.traffic()?;
    hosts
        .clone()
        .try_for_each(|host| network.stall(host, STALL))?;
    let stalled = watch(AFTERMATH);
    hosts
        .clone()
        .try_for_each(|host| network.change_address(host))?;
    let readdressed = watch(AFTERMATH);

    let notes: Vec<_> = crowds
        .into_iter()
        .map(Players::finish)
        .collect::<Result<_>>()?;
    let findings = check_balances(&venue, accounts, &notes)?;
    let sockets = hosts.map(|it| after.hosts[it].connections - before.hosts[it].connections);
    Ok(Outcome {
        language,
        players,
        links: notes.into_iter().zip(sockets).collect(),
        calm,
        stalled,
        readdressed,
        findings,
    })
}

fn watch(length: Duration) -> Range<f64> {
    let start = unix_ms();
    sleep(length);
    start..unix_ms()
}

/// Each call that a player was told had committed has moved one coin, and no other has.
fn check_balances(venue: &Venue, accounts: u32, notes: &[Notes]) -> Result<Findings> {
    let (mut findings, mut paid) = (Findings::default(), vec![0; accounts as usize]);
    for note in notes.iter().flatten() {
        match note.kind {
            Kind::Committed => paid[note.account as usize] += 1,
            Kind::Wrong => findings.add(format!(
                "player {} has a wrong view or verdict",
                note.account
            )),
            _ => {}
        }
    }
    let found =
        Owner::connect(venue)?.query(&format!("SELECT * FROM account WHERE id < {PURSES}"))?;
    findings.note(same_rows(
        "account",
        found,
        Vec::<(u32, i64)>::from_iter((0..).zip(paid)),
    ));
    Ok(findings)
}

impl Outcome {
    fn figures(&self, link: usize) -> [(&'static str, Option<f64>, &'static str); 9] {
        let ((notes, sockets), always) = (&self.links[link], 0.0..f64::MAX);
        let waits = |kinds: &[Kind], window: &Range<f64>, percentile| {
            notes::percentile(notes, kinds, window, percentile)
        };
        let moves =
            |window: &Range<f64>| notes::during(notes, &[Kind::Left], window).count() as f64;
        let hours = f64::from(self.players) * (self.calm.end - self.calm.start) / 3_600_000.0;
        let round_trips = |ms| ms / f64::from(LINKS[link].0);
        let calls = [Kind::Committed, Kind::Refused];
        [
            (
                "needless_moves_per_hour",
                Some(moves(&self.calm) / hours),
                "for each player",
            ),
            (
                "sockets_per_hour",
                Some(*sockets as f64 / hours),
                "that each opens, to ask another node or to move",
            ),
            ("reply_p50_ms", waits(&calls, &self.calm, 50.0), ""),
            ("reply_p99_ms", waits(&calls, &self.calm, 99.0), ""),
            (
                "round_trips_to_enter",
                waits(&[Kind::Entered], &always, 50.0).map(round_trips),
                "the median, until it has its view",
            ),
            (
                "move_freeze_ms",
                waits(&[Kind::Invited], &always, 50.0),
                "the median time for which an invited player's view stands still",
            ),
            (
                "stall_reply_p99_ms",
                waits(&calls, &self.stalled, 99.0),
                "through a stall of 2 s",
            ),
            (
                "stall_moves",
                Some(moves(&self.stalled) / f64::from(self.players)),
                "for each player",
            ),
            (
                "new_address_reply_p99_ms",
                waits(&calls, &self.readdressed, 99.0),
                "through a change of address",
            ),
        ]
    }
}
