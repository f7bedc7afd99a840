//! Scenarios on a network that is too small for its players. They need root.
//!
//! Each node has a host of its own, whose packets can be capped each way behind a queue. The players are 30 ms away.

mod patron;
pub(crate) mod squeeze;
pub(crate) mod surge;
mod tally;

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use reprise_harness::{Link, Network};
use reprise_types::Moment;

use self::patron::{OPENING_PURSE, PURSES, Patron, ROOM, SCENERY, SCENERY_ROWS};
use self::tally::Tally;
use super::other_clients::{Cast, Crowd, Language, Program};
use crate::findings::{Findings, same, same_rows};
use crate::issuer::Issuer;
use crate::owner::Owner;
use crate::swarm::Swarm;
use crate::venue::Venue;
use crate::{Options, clock};

const NODE_DELAY: Duration = Duration::from_micros(250);
const PLAYER_DELAY: Duration = Duration::from_millis(15);
const QUEUE: Duration = Duration::from_millis(100);
const ACCOUNTS_PER_CALL: u32 = 1000;
/// How long the first players take to arrive, and then to be spread over the nodes.
const ARRIVAL: Duration = Duration::from_secs(5);
const SETTLING: Duration = Duration::from_secs(5);
/// How long the cluster is watched while it is calm, and how often that is tried.
const CALM_SECONDS: u32 = 4;
const CALM_TRIES: u32 = 60;
/// How often the network's counts are read.
const SAMPLING: Duration = Duration::from_millis(250);
/// The most players in one process of another client.
const CROWD: u32 = 252;
const SPACING_METRIC: &str = "reprise_write_spacing_seconds ";

/// Banks on a routed cluster, and their players.
struct Site {
    swarms: Vec<Swarm<Patron>>,
    /// If the players are on another client than Rust's: their program, and its processes with their worlds' numbers.
    program: Option<Program>,
    crowds: Vec<(u32, Crowd)>,
    worlds: Vec<Venue>,
    venue: Venue,
    network: Network,
    issuer: Issuer,
    _issuer_keys: tempfile::NamedTempFile,
    /// How many players each world has accounts for, and how many rooms have been dealt among the worlds so far.
    accounts: u32,
    rooms: u32,
    tally: Tally,
    random: SmallRng,
}

/// How large a site is, and may become.
struct Size {
    nodes: usize,
    most_nodes: usize,
    worlds: u32,
    most_players: u32,
}

/// How the cluster did before anything was done to it.
struct Calm {
    /// What its busiest node sent.
    packets_per_s: f64,
    reply_p99_ms: f64,
}

fn node_link(packets_per_s: Option<f64>) -> Link {
    Link {
        delay: NODE_DELAY,
        packets_per_s,
        queue: QUEUE,
        ..Link::default()
    }
}

impl Site {
    fn open(options: &Options, size: &Size, client: Language, seed: u64) -> Result<Self> {
        ensure!(
            options.url.is_empty(),
            "this scenario makes its own network"
        );
        let module = Venue::module(options, "bank")?;
        let network = Network::new(size.most_nodes + 2)?;
        let options = Options {
            tls: client.can_use_tls(),
            ..options.clone()
        };
        let issuer = Issuer::new(&rand::random::<[u8; 32]>());
        let (arguments, issuer_keys) = issuer.node_arguments()?;
        let arguments = arguments.each_ref().map(String::as_str);
        let venue = Venue::routed(&options, String::new(), &network, size.nodes, &arguments)?;
        let accounts = (size.most_players.div_ceil(ROOM)).div_ceil(size.worlds) * ROOM;
        let world = |it| venue.beside(&format!("w{it}"), venue.cluster.urls.clone(), accounts);
        let site = Self {
            swarms: Vec::new(),
            program: client.build()?,
            crowds: Vec::new(),
            worlds: Vec::from_iter((0..size.worlds).map(world)),
            venue,
            network,
            issuer,
            _issuer_keys: issuer_keys,
            accounts,
            rooms: 0,
            tally: Tally::default(),
            random: SmallRng::seed_from_u64(seed),
        };
        for world in &site.worlds {
            world.cluster.publish(&world.world, &module)?;
            let kinds = [
                (0, accounts, 0),
                (PURSES, accounts, OPENING_PURSE),
                (SCENERY, SCENERY_ROWS, 1),
            ];
            let openings = kinds.into_iter().flat_map(|(first, count, balance)| {
                let parts = (0..count).step_by(ACCOUNTS_PER_CALL as usize);
                parts.map(move |it| (first + it, ACCOUNTS_PER_CALL.min(count - it), balance))
            });
            Owner::connect(world)?.call_all("open", openings)?;
        }
        site.cap(None)?;
        let far = Link {
            delay: PLAYER_DELAY,
            ..Link::default()
        };
        site.network.set(site.players_host(), far)?;
        Ok(site)
    }

    fn players_host(&self) -> usize {
        self.network.hosts() - 1
    }

    /// Sets the limit on every node's packets.
    fn cap(&self, packets_per_s: Option<f64>) -> Result<()> {
        let link = node_link(packets_per_s);
        (1..self.players_host()).try_for_each(|host| self.network.set(host, link))
    }

    /// Kills a node, whose host then answers nothing.
    fn cut_power(&mut self, node: usize) -> Result<()> {
        let silent = Link {
            loss: 1.0,
            ..Link::default()
        };
        self.network.set(node + 1, silent)?;
        self.venue.nodes()?.kill(node)
    }

    /// Has more players arrive at random over some time. Their rooms are dealt among the worlds.
    fn invite(&mut self, players: u32, over: Duration) -> Result<()> {
        let rooms = self.rooms..self.rooms + players / ROOM;
        let (start, count) = (clock::now(), self.worlds.len() as u32);
        self.rooms = rooms.end;
        for (number, world) in (0..).zip(&self.worlds) {
            let own = rooms.clone().filter(|it| it % count == number);
            let accounts = own.flat_map(|it| it / count * ROOM..(it / count + 1) * ROOM);
            if let Some(program) = &self.program {
                let (accounts, scenery) =
                    (Vec::from_iter(accounts), Vec::from_iter(patron::scenery()));
                for part in accounts.chunks(CROWD as usize) {
                    let cast = Cast {
                        nodes: &world.cluster.urls,
                        accounts: part[0]..part[0] + part.len() as u32,
                        purses: PURSES,
                        arrival: over,
                        room: ROOM,
                        scenery: &scenery,
                    };
                    let start = || program.start(world, &cast);
                    (self.crowds).push((number, self.network.on(self.network.hosts() - 1, start)?));
                }
                continue;
            }
            let patron = |account| {
                let token = self.issuer.sign(&format!("{number}-{account}"))?;
                let arrives_at = start + over.mul_f64(self.random.random());
                let (config, seed) = (world.guest().token(&token), self.random.random());
                Ok(Patron::new(config, (number, account), arrives_at, seed))
            };
            let patrons: Vec<_> = accounts.map(patron).collect::<Result<_>>()?;
            let swarm = || Swarm::start(world, patrons);
            (self.swarms).push(self.network.on(self.network.hosts() - 1, swarm)?);
        }
        Ok(())
    }

    /// Lets the first players in, and watches them on a network with no cap.
    fn begin(&mut self, players: u32) -> Result<Calm> {
        eprintln!("Letting {players} players in");
        self.invite(players, ARRIVAL)?;
        self.watch(ARRIVAL + SETTLING);
        let mut tries = 0;
        let (before, after, window) = loop {
            tries += 1;
            ensure!(
                tries <= CALM_TRIES,
                "the nodes are never calm, so this machine is too busy"
            );
            let (before, start) = (self.network.traffic()?, clock::now());
            if self.stays_calm()? {
                break (before, self.network.traffic()?, start..clock::now());
            }
        };
        let sent = |host: usize| after.hosts[host].packets - before.hosts[host].packets;
        let most = (1..self.players_host()).map(sent).max().unwrap_or(0);
        self.watch(Duration::from_secs(1));
        Ok(Calm {
            packets_per_s: most as f64 / clock::seconds(&window),
            reply_p99_ms: (self.tally.replies(&window, clock::now())).percentile_ms(99.0),
        })
    }

    /// Whether everyone is in, and no node holds writes back, for some seconds. One that did would seem to need less.
    fn stays_calm(&mut self) -> Result<bool> {
        for _ in 0..CALM_SECONDS {
            let have_entered = self.tally.entries.len() >= self.players();
            self.watch(Duration::from_secs(1));
            let cluster = &self.venue.cluster;
            for node in 0..cluster.urls.len() {
                let page = cluster.metrics(node, &cluster.token)?;
                let spacing = page.lines().find_map(|it| it.strip_prefix(SPACING_METRIC));
                if !have_entered || spacing.unwrap_or("0").trim().parse::<f64>()? > 0.0 {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Lets time pass, and collects what the players have written down. Returns when it began.
    fn watch(&mut self, length: Duration) -> Moment {
        let start = clock::now();
        while clock::now() < start + length {
            sleep((start + length).since(clock::now()).min(SAMPLING));
            let traffic = self.network.traffic().ok();
            (self.tally.traffic).extend(traffic.map(|it| (clock::now(), it)));
        }
        let notes = self.swarms.iter().flat_map(Swarm::take_notes);
        notes.for_each(|it| self.tally.merge(it));
        for (world, crowd) in &self.crowds {
            match crowd.take_notes() {
                Ok(notes) => self.tally.merge(Tally::of_notes(*world, notes)),
                Err(error) => self.tally.wrongs.push(error.to_string()),
            }
        }
        start
    }

    /// Watches until the notes show something. Returns how many seconds that took, unless it never came.
    fn watch_until(&mut self, timeout: Duration, is_done: impl Fn(&Tally) -> bool) -> Option<f64> {
        let start = clock::now();
        while !is_done(&self.tally) {
            if self.watch(Duration::from_millis(250)) > start + timeout {
                return None;
            }
        }
        Some(clock::seconds(&(start..clock::now())))
    }

    /// How many have been invited.
    fn players(&self) -> usize {
        (self.rooms * ROOM) as usize
    }

    /// Lifts the cap, lets every call settle, and holds every account to the calls that were committed.
    fn finish(&mut self) -> Result<Findings> {
        eprintln!("Checking every balance");
        self.cap(None)?;
        let finish = |swarm: Swarm<Patron>| std::thread::spawn(|| swarm.finish());
        for thread in Vec::from_iter(self.swarms.drain(..).map(finish)) {
            let notes = thread.join().expect("a swarm does not panic")?;
            notes.into_iter().for_each(|it| self.tally.merge(it));
        }
        self.crowds.iter_mut().for_each(|it| it.1.stop());
        for (world, crowd) in self.crowds.drain(..) {
            self.tally.merge(Tally::of_notes(world, crowd.finish()?));
        }
        let mut findings = Findings::default();
        self.tally.wrongs.drain(..).for_each(|it| findings.add(it));
        for (number, world) in (0..).zip(&self.worlds) {
            let paid = |account| self.tally.paid((number, account));
            let accounts = (0..self.accounts).map(|it| (it, paid(it)));
            let purses = (0..self.accounts).map(|it| (PURSES + it, OPENING_PURSE - paid(it)));
            let id = |account: &(u32, i64)| account.0.into();
            let found = Owner::connect(world)?.scan("*", "account", SCENERY.into(), id)?;
            findings.note(same_rows(
                "account",
                found,
                accounts.chain(purses).collect(),
            ));
        }
        if let [world] = &self.worlds[..] {
            let copies_agree = world.cluster.copies_agree(&world.world)?;
            findings.note(same("whether the copies agree", copies_agree, true));
        }
        Ok(findings)
    }
}
