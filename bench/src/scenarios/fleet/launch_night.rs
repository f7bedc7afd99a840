//! A launch night: lasting worlds and a stream of matches, through a rollout, the loss of a zone, a reboot and the
//! zone's return. No operator helps.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::atlas::Atlas;
use super::matches::{self, Played};
use super::realm::Realm;
use super::{WORLDS_AT_ONCE, check, each, sum_of_metric};
use crate::Options;
use crate::clock::{self, Window};
use crate::findings::Findings;
use crate::lanternfall::{Game, History, Replies, USUAL_PACE};
use crate::latency::Latencies;
use crate::report::Report;
use crate::venue::{Venue, cores};

const NODES: usize = 6;
const ZONES: u8 = 3;
const CORES_PER_NODE: u32 = 4;
/// The players of the first world. The k-th has a k-th as many.
const FIRST_PLAYERS: u32 = 1500;
const MATCH_PLAYERS: u32 = 8;
/// Time enough to check a match once its players have left.
const MATCH_EXPIRY_S: u32 = 10;
const REBOOT_AFTER: Duration = Duration::from_secs(10);

/// The shape of the night. `--players` is those of its first world, and `--seconds` its length.
#[derive(clap::Args)]
pub(crate) struct Plan {
    /// How many lasting worlds. Three in ten have players
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(4..))]
    worlds: u32,
    /// Multiplies the players and the matches
    #[arg(long, default_value_t = 1.0)]
    load: f64,
    /// The actions that each player of a lasting world takes in a second
    #[arg(long, default_value_t = USUAL_PACE)]
    rate: f64,
}

/// When each part of the night was, and what the nodes used.
struct Night {
    calm: Window,
    cores: f64,
    resident_bytes: u64,
    quarter_load_cores: f64,
    rollout: Window,
    faults: Window,
}

impl Plan {
    pub(crate) fn run(&self, options: &Options, seed: u64) -> Result<Report> {
        ensure!(
            (0.01..=100.0).contains(&self.load) && self.rate > 0.0,
            "--load must be from 0.01 to 100, and --rate above 0"
        );
        let module = Venue::module(options, "lanternfall")?;
        let mut fleet = start(options)?;
        let inhabited = self.worlds * 3 / 10;
        let realms = self.realms(inhabited, options, seed);
        let (busy, template) = (&realms[..inhabited as usize], &realms[self.worlds as usize]);

        eprintln!("Making {} worlds", self.worlds);
        each(&realms, WORLDS_AT_ONCE, |it| {
            fleet
                .cluster
                .publish(&it.name, &module)
                .and_then(|()| it.build(&fleet))
        })?;
        matches::make_template(&fleet, &template.name, MATCH_EXPIRY_S)?;
        eprintln!("Letting the players in");
        let games = each(busy, WORLDS_AT_ONCE, |it| it.admit(&fleet))?;

        let length = Duration::from_secs(options.seconds.unwrap_or(300));
        let (gap, match_length) = (
            Duration::from_secs_f64(0.1 / self.load),
            (length / 10).min(Duration::from_secs(30)),
        );
        let lobby = fleet.beside("", fleet.cluster.urls.clone(), 0);
        let ((night, most_moves), played) =
            matches::play_during(&lobby, template, gap, match_length, || {
                games.iter().try_for_each(|it| it.set_pace(self.rate))?;
                games[0].warm_up();
                sleep(match_length);
                Atlas::count_moves(&lobby.cluster, || {
                    self.live_through(&mut fleet, &realms, &games, &module, length)
                })
            })?;
        let lasting = check(busy, games, &fleet)?;

        let mut report = Report::new(
            format!("launch-night: {}", fleet.describe()),
            seed,
            Findings::default(),
            0.0,
        );
        let in_matches = match_length.div_duration_f64(gap) as u32 * MATCH_PLAYERS;
        report.add(
            "players",
            busy.iter().map(|it| it.players).sum::<u32>() + in_matches,
            "at once",
        );
        let histories = lasting
            .iter()
            .chain(played.iter().flat_map(|it| &it.history));
        night.report_play(&Vec::from_iter(histories), &mut report);
        report.add("most_moves_of_a_world", most_moves, "");
        report.add(
            "operator_commands",
            0,
            "none is given, so the lack of one shows as misses",
        );
        night.report_matches(&played, &mut report);
        Ok(report)
    }

    /// The lasting worlds, and then the template.
    fn realms(&self, inhabited: u32, options: &Options, seed: u64) -> Vec<Realm> {
        let first_players = f64::from(options.players.unwrap_or(FIRST_PLAYERS)) * self.load;
        let run = rand::random::<u16>();
        let realm = |rank: u32, players| Realm {
            name: format!("night_{run:04x}_{rank}"),
            players,
            seed: seed.wrapping_add(rank.into()),
        };
        let players = |rank: u32| {
            if rank <= inhabited {
                (first_players as u32 / rank).max(1)
            } else {
                0
            }
        };
        let mut realms = Vec::from_iter((1..=self.worlds).map(|rank| realm(rank, players(rank))));
        realms.push(realm(0, MATCH_PLAYERS));
        realms
    }

    fn live_through(
        &self,
        fleet: &mut Venue,
        realms: &[Realm],
        games: &[Game],
        module: &[u8],
        length: Duration,
    ) -> Result<Night> {
        let nodes = fleet.cluster.at(Atlas::read(&fleet.cluster)?.urls());
        let measure = |length| -> Result<_> {
            let (before, began) = (nodes.reported_usage()?, clock::now());
            sleep(length);
            let (window, after) = (began..clock::now(), nodes.reported_usage()?);
            let cores = after.cpu.saturating_sub(before.cpu).as_secs_f64()
                / clock::seconds(&(began..clock::now()));
            Ok((window, cores, after.resident_bytes))
        };
        eprintln!("Calm, and then a quarter of the pace");
        let (calm, cores, resident_bytes) = measure(length * 3 / 10)?;
        games
            .iter()
            .try_for_each(|it| it.set_pace(self.rate / 4.0))?;
        let (_, quarter_load_cores, _) = measure(length / 10)?;
        games.iter().try_for_each(|it| it.set_pace(self.rate))?;

        eprintln!("Rolling out a module");
        // A custom section makes it another module with the same rules.
        let (newer, began) = ([module, b"\x00\x03\x02v2"].concat(), clock::now());
        each(realms, WORLDS_AT_ONCE, |it| nodes.publish(&it.name, &newer))?;
        let rollout = began..clock::now();

        match fleet.local.is_some() {
            true => inflict_faults(fleet, length / 4)?,
            false => eprintln!(
                "Take a zone away, and bring it back within {:?}",
                length / 4
            ),
        }
        sleep(length / 4);
        let faults = rollout.end..clock::now();
        Ok(Night {
            calm,
            cores,
            resident_bytes,
            quarter_load_cores,
            rollout,
            faults,
        })
    }
}

/// On a machine that is too small to give each node cores of its own, they share.
fn start(options: &Options) -> Result<Venue> {
    if !options.url.is_empty() {
        return Venue::elsewhere(options, String::new());
    }
    let own_cores = (cores() > NODES * CORES_PER_NODE as usize).then_some(CORES_PER_NODE);
    let options = Options {
        zones: Some(ZONES),
        node_cores: options.node_cores.or(own_cores),
        ..options.clone()
    };
    Venue::local(&options, String::new(), NODES, &[])
}

/// Loses the zone that leads the directory, reboots one more node, and after a while has the zone return.
fn inflict_faults(fleet: &mut Venue, absence: Duration) -> Result<()> {
    let leads = |&node: &usize| {
        let alone = fleet.cluster.at(vec![fleet.cluster.urls[node].clone()]);
        sum_of_metric(&alone, "world=\"(directory)\",role=\"primary\"").is_ok_and(|it| it > 0.0)
    };
    let leader = (0..NODES)
        .find(leads)
        .context("no node leads the directory")?;
    let (nodes, zones) = (fleet.nodes()?, usize::from(ZONES));
    let zone = || (leader % zones..NODES).step_by(zones);

    eprintln!("Losing a zone");
    zone().try_for_each(|it| nodes.kill(it).and_then(|()| nodes.erase_mark(it)))?;
    sleep(REBOOT_AFTER);
    eprintln!("Rebooting another node");
    let rebooted = (leader + 1) % NODES;
    nodes.kill(rebooted)?;
    nodes.erase_mark(rebooted)?;
    nodes.restart(rebooted)?;
    sleep(absence);
    eprintln!("The zone returns");
    zone().try_for_each(|it| nodes.restart(it))
}

fn replies(histories: &[&History], window: &Window) -> Vec<Replies> {
    histories.iter().map(|it| it.replies(window)).collect()
}

fn p99_ms(replies: &Replies) -> f64 {
    replies.waits.percentile_ms(99.0)
}

impl Night {
    fn report_play(&self, histories: &[&History], report: &mut Report) {
        let mut watchers = Latencies::default();
        for history in histories {
            report.add_findings(history.findings());
            history.report_troubles(report);
            watchers.add(&history.watcher_waits(&self.calm));
        }

        let each_calm = replies(histories, &self.calm);
        let (calm, worst) = (
            Replies::sum(&each_calm),
            each_calm.iter().map(p99_ms).fold(0.0, f64::max),
        );
        report.set_badness(worst);
        report.heading("When calm");
        report.add(
            "actions_per_s",
            calm.answers() as f64 / clock::seconds(&self.calm),
            "answered",
        );
        report.add("server_cores", self.cores, "all nodes together");
        report.add(
            "quarter_load_cores",
            self.quarter_load_cores,
            "with the lasting worlds' players at a quarter of their pace",
        );
        report.add("server_memory_gb", self.resident_bytes as f64 / 1e9, "");
        report.add(
            "reply_p50_ms",
            calm.waits.percentile_ms(50.0),
            "of all worlds together",
        );
        report.add("reply_p99_ms", p99_ms(&calm), "");
        report.add("worst_world_reply_p99_ms", worst, "");
        report.add("watcher_p99_ms", watchers.percentile_ms(99.0), "");
        report.add("generator_lag_p99_ms", calm.lags.percentile_ms(99.0), "");
        self.report_faults(histories, report);
    }

    fn report_faults(&self, histories: &[&History], report: &mut Report) {
        let whole = Replies::sum(&replies(histories, &(self.calm.start..self.faults.end)));
        let outages = histories
            .iter()
            .map(|it| it.outage(&self.faults, self.faults.start).replies);
        report.heading("The rollout and the faults");
        report.add("rollout_s", clock::seconds(&self.rollout), "");
        report.add(
            "rollout_reply_p99_ms",
            p99_ms(&Replies::sum(&replies(histories, &self.rollout))),
            "",
        );
        report.add(
            "fault_reply_p99_ms",
            p99_ms(&Replies::sum(&replies(histories, &self.faults))),
            "",
        );
        report.add(
            "worst_gap_ms",
            Replies::sum(&Vec::from_iter(outages))
                .waits
                .percentile_ms(100.0),
            "that any player waited",
        );
        report.add(
            "misses",
            whole.misses,
            "all night: refused, or unanswered after 5 s",
        );
        report.add(
            "lost",
            histories.iter().map(|it| it.losses.lost).sum::<u64>(),
            "",
        );
        report.add(
            "duplicated",
            histories.iter().map(|it| it.losses.duplicated).sum::<u64>(),
            "",
        );
    }

    fn report_matches(&self, played: &[Played], report: &mut Report) {
        let (mut entries, mut unchecked) = (Latencies::default(), Findings::default());
        for it in played {
            match it.entry {
                _ if !self.calm.contains(&it.due) => {}
                Some(wait) => entries.record(wait),
                None => entries.record_miss(),
            }
            match (&it.history, it.entry) {
                (Ok(_), _) => {}
                (Err(error), Some(_)) => {
                    unchecked.add(format!("a match could not be checked: {error:#}"))
                }
                (Err(error), None) => {
                    report.trouble(format!("a match was not entered: {}", error.root_cause()))
                }
            }
        }
        report.add_findings(&unchecked);
        report.heading("Matches");
        report.add("matches", played.len(), "");
        report.add(
            "match_entry_p50_ms",
            entries.percentile_ms(50.0),
            "when calm, until all its players are in",
        );
        report.add("match_entry_p99_ms", entries.percentile_ms(99.0), "");
        report.add(
            "matches_missed",
            played.iter().filter(|it| it.entry.is_none()).count(),
            "all night",
        );
    }
}
