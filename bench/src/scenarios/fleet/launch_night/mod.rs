//! A launch night: lasting worlds, crossings and a stream of matches, through a rollout, the loss of a zone, a reboot
//! and the zone's return. No operator helps.

mod crossings;
mod milestones;
mod night;
mod overseer;
pub(super) mod shape;
mod stolen;
mod tally;
mod timetable;

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use reprise_harness::MachineTime;
use serde::{Deserialize, Serialize};

use self::crossings::Ferry;
use self::milestones::Milestones;
use self::night::Night;
use self::shape::{MATCH_PLAYERS, Shape};
use self::tally::Tally;
use self::timetable::{Timetable, sleep_until};
use super::atlas::insist;
use super::realm::Realm;
use super::{WORLDS_AT_ONCE, each, matches};
use crate::Options;
use crate::lanternfall::{Game, USUAL_PACE};
use crate::report::Report;
use crate::venue::{Venue, cores};

const NODES: usize = 6;
const ZONES: u8 = 3;
const CORES_PER_NODE: u32 = 4;
/// By all the generators together, before the night begins.
const MOST_WORLDS_MADE_AT_ONCE: usize = 300;
const CHECK_ONE_IN: u32 = 16;
/// Time enough for a checker to connect to a match once its players have left.
const MATCH_EXPIRY_S: u32 = 10;
/// The busy world's 5,000 players have weather every 50 ms, so one player has it this often.
const WEATHER_FOR_ONE: Duration = Duration::from_secs(250);

/// The shape of the night. `--players` is all who play at once, `--seconds` its length, and `--gb` what a
/// match starts with besides its map.
#[derive(clap::Args)]
pub(crate) struct Plan {
    /// How many lasting worlds. Three in ten have players [default: 1,000, and more with more players]
    #[arg(long, value_parser = clap::value_parser!(u32).range(7..))]
    worlds: Option<u32>,
    /// Multiplies the players and the matches, and not the worlds
    #[arg(long, default_value_t = 1.0)]
    load: f64,
    /// The actions that each player takes in a second
    #[arg(long, default_value_t = USUAL_PACE)]
    rate: f64,
    /// With several generators: which this is, from 0. It makes and checks worlds and matches of its own
    #[arg(long, default_value_t = 0)]
    number: usize,
    /// How many generators there are. Give all the same flags, and a seed that is new to the cluster
    #[arg(long, default_value_t = 1, requires_all = ["url", "seed"])]
    of: usize,
    /// Saves what this generator has measured and found, for --add
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    /// Plays nothing, and reports on the files that all the generators of one night have saved, and the nodes' `.samples`
    #[arg(long, value_name = "FILE", num_args = 1..)]
    add: Vec<PathBuf>,
}

/// What one generator saves.
#[derive(Serialize, Deserialize)]
struct Part {
    title: String,
    seed: u64,
    number: usize,
    of: usize,
    tally: Tally,
    /// When it ran, in seconds since 1970, and how much of that its host stole.
    period: Range<f64>,
    stolen_percent: f64,
}

impl Plan {
    pub(crate) fn run(&self, options: &Options, seed: u64) -> Result<Report> {
        if !self.add.is_empty() {
            return add_up(&self.add);
        }
        ensure!(
            (0.01..=100.0).contains(&self.load) && self.rate > 0.0 && self.number < self.of,
            "--load must be from 0.01 to 100, --rate above 0, and --number less than --of"
        );
        let module = Venue::module(options, "lanternfall-regions")?;
        let mut fleet = start(options)?;
        let (began, machine) = (UNIX_EPOCH.elapsed()?, MachineTime::now()?);
        let part = Part {
            title: format!("launch-night: {}", fleet.describe()),
            seed,
            number: self.number,
            of: self.of,
            tally: self.play(&mut fleet, &module, options, seed)?,
            period: began.as_secs_f64()..UNIX_EPOCH.elapsed()?.as_secs_f64(),
            stolen_percent: 100.0 * MachineTime::now()?.stolen_since(machine),
        };
        if let Some(file) = &self.save {
            std::fs::write(file, serde_json::to_vec(&part)?)?;
        }
        Ok(part.tally.report(part.title, seed))
    }

    fn play(
        &self,
        venue: &mut Venue,
        module: &[u8],
        options: &Options,
        seed: u64,
    ) -> Result<Tally> {
        let length = Duration::from_secs(options.seconds.unwrap_or(300));
        let (players, match_length) = (
            options.players.unwrap_or(shape::USUAL.0),
            timetable::match_length(length),
        );
        let shape = Shape::new(players, self.worlds, self.load, match_length);
        let realm = |(rank, players): (usize, u32)| Realm {
            name: format!("night_{:04x}_{rank}", seed as u16),
            players,
            seed: seed.wrapping_add(rank as u64),
        };
        let realms = Vec::from_iter(shape.share(self.number, self.of).into_iter().map(realm));
        let (busy, template) = (
            &realms[..realms.partition_point(Realm::has_players)],
            realm((0, MATCH_PLAYERS)),
        );
        ensure!(
            busy.len() >= 2,
            "each generator needs two worlds with players"
        );

        let fleet = &venue.beside("", venue.cluster.urls.clone(), 0);
        let meet = |occasion| {
            timetable::meet(
                &fleet.cluster,
                &format!("{occasion}_{seed}_by"),
                self.number,
                self.of,
            )
        };
        let milestones = Milestones::beside(self.save.as_deref())?;
        milestones.pass("building")?;
        eprintln!("Making {} worlds", realms.len());
        let at_once = (MOST_WORLDS_MADE_AT_ONCE / self.of).clamp(1, WORLDS_AT_ONCE);
        each(&realms, at_once, |it| build(fleet, it, module, None))?;
        if self.number == 0 {
            fleet.cluster.publish(&template.name, module)?;
            template.build_with(fleet, options.gb.unwrap_or(0.0))?;
            matches::make_template(fleet, &template.name, MATCH_EXPIRY_S)?;
        }
        let crossings_per_s =
            f64::from(players) * self.load * crossings::SHARE_PER_S / self.of as f64;
        let ferry = Ferry::open(fleet, busy, crossings_per_s)?;
        milestones.pass("built")?;
        sleep_until(meet("built")?);

        eprintln!("Letting the players in");
        milestones.pass("entering")?;
        let (games, tally) = self.admit(fleet, busy, &options.generators)?;
        milestones.pass("entered")?;
        let night = Night {
            plan: self,
            fleet,
            times: Timetable::new(meet("entered")?, length),
            realms: &realms,
            template,
            match_length,
            matches_per_s: shape.matches_per_s / self.of as f64,
            crossings_per_s,
            ferry,
            milestones,
            tally,
            unread_matches: Mutex::default(),
        };
        night.live_through(games, module, venue.local.as_mut())
    }

    /// Lets the players in. Those who are not in time count as misses, and go on trying.
    fn admit(
        &self,
        fleet: &Venue,
        busy: &[Realm],
        elsewhere: &[String],
    ) -> Result<(Vec<Game>, Mutex<Tally>)> {
        let tally = Mutex::new(Tally::default());
        let admit = |(place, realm): (usize, &Realm)| {
            // Another machine plays for one world at a time, so it shares the largest.
            let helpers = elsewhere.iter().filter(|_| place == 0);
            let mut game = realm.open(fleet, helpers.cloned().collect())?;
            game.set_pace(self.rate)?;
            if let Err(error) = game.wait_for_all() {
                let absent = f64::from(realm.players.saturating_sub(game.players_present()?));
                let mut tally = tally.lock().expect("no holder panics");
                tally.add("players_kept_out", absent);
                tally.add("misses", absent);
                tally.trouble(format!("{} did not fill: {error}", realm.name));
            }
            Ok(game)
        };
        let games = each(busy.iter().enumerate(), WORLDS_AT_ONCE, admit)?;
        Ok((games, tally))
    }
}

/// On a machine that is too small to give each node cores of its own, they share.
fn start(options: &Options) -> Result<Venue> {
    let own_cores = (cores() > NODES * CORES_PER_NODE as usize).then_some(CORES_PER_NODE);
    let options = Options {
        zones: Some(ZONES),
        node_cores: options.node_cores.or(own_cores),
        check_one_in: options.check_one_in.or(Some(CHECK_ONE_IN)),
        ..options.clone()
    };
    match options.url.is_empty() {
        true => Venue::local(&options, String::new(), NODES, &[]),
        false => Venue::elsewhere(&options, String::new()),
    }
}

/// Makes a lasting world, with its usual state unless given so many gigabytes.
pub(super) fn build(
    fleet: &Venue,
    realm: &Realm,
    module: &[u8],
    gigabytes: Option<f64>,
) -> Result<()> {
    let post = |route, body| {
        insist(
            &fleet.cluster,
            "POST",
            &format!("worlds/{}/{route}", realm.name),
            body,
        )
    };
    post("publish", module)?;
    match gigabytes {
        Some(gigabytes) => realm.build_with(fleet, gigabytes)?,
        None => realm.build(fleet)?,
    }
    let Some(every) = WEATHER_FOR_ONE.checked_div(realm.players) else {
        return Ok(());
    };
    let sql = format!(
        "UPDATE weather SET every = {} WHERE id >= 0",
        every.as_micros()
    );
    post("sql", sql.as_bytes()).map(drop)
}

fn add_up(files: &[PathBuf]) -> Result<Report> {
    let (nodes, files): (Vec<&Path>, Vec<&Path>) = (files.iter().map(PathBuf::as_path))
        .partition(|it| it.extension().is_some_and(|it| it == "samples"));
    ensure!(!files.is_empty(), "--add needs the generators' files");
    let read = |file: &Path| -> Result<Part> { Ok(serde_json::from_slice(&std::fs::read(file)?)?) };
    let mut parts = each(&files, 1, |it| {
        read(it).with_context(|| it.display().to_string())
    })?;
    parts.sort_by_key(|it| it.number);
    let (title, seed) = (parts[0].title.clone(), parts[0].seed);
    let period = parts[0].period.clone();
    let stolen_percent = parts.iter().map(|it| it.stolen_percent).fold(0.0, f64::max);

    let mut all = Tally::default();
    for (number, part) in parts.into_iter().enumerate() {
        ensure!(
            (part.seed, part.number, part.of) == (seed, number, files.len()),
            "--add needs one file from each generator of one night"
        );
        all.merge(part.tally);
    }
    let mut report = all.report(title, seed);
    stolen::report(stolen_percent, &nodes, &period, &mut report)?;
    Ok(report)
}
