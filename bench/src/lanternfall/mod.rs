//! Lanternfall under load: setting the world up, playing it, and judging what happened.
//!
//! It follows the rules in `examples/lanternfall/README.md`, and shares no code with the game.

mod action;
mod audit;
mod dials;
mod figures;
mod losses;
mod map;
mod market;
mod model;
mod notes;
mod outage;
mod player;
mod town;
mod watchers;

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use reprise_client::Config;

use crate::clock::{self, Window};
use crate::meter::{Costs, Meter};
use crate::owner::Owner;
use crate::swarm::Swarm;
use crate::venue::Venue;
pub(crate) use dials::{Dials, USUAL_PACE};
pub(crate) use figures::{History, Replies};
use map::Map;
pub(crate) use map::USUAL_TOWN;
use market::Market;
use model::{Effect, Model};
use notes::Notes;
pub(crate) use outage::Outage;
use player::Player;

const SLEEPERS_PER_GIGABYTE: f64 = 500_000.0;
const SLEEPERS_PER_CALL: u64 = 200;

/// The time between two players' first arrivals.
pub(crate) const ARRIVAL_GAP: Duration = Duration::from_millis(1);
/// How long after the last arrival everyone must be in.
const ARRIVAL_TIMEOUT: Duration = Duration::from_secs(30);
/// Long enough for the first offers to expire, so that every kind of timer is running.
pub(crate) const WARM_UP: Duration = Duration::from_secs(10);
/// Play goes on this long after the measuring, so that the last actions are seen under load.
const COOL_DOWN: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Size {
    pub(crate) players: u32,
    pub(crate) gigabytes: f64,
    /// How many of every 5,000 players share one home.
    pub(crate) town: u32,
}

/// A world with players in it.
pub(crate) struct Game {
    swarm: Swarm<Player>,
    commons: Arc<Commons>,
    size: Size,
    seed: u64,
}

/// A game that the players have left, and that has yet to be checked.
pub(crate) struct Ending {
    notes: Notes,
    commons: Arc<Commons>,
    size: Size,
    seed: u64,
}

/// What all the players share.
struct Commons {
    config: Config,
    map: Map,
    market: Market,
    dials: Dials,
    visits: AtomicU32,
    /// Players who have entered and have their view.
    present: AtomicU32,
}

impl Game {
    /// Builds the world, and returns once every player is in it.
    pub(crate) fn start(venue: &Venue, size: Size, seed: u64) -> Result<Self> {
        Self::build(venue, size, seed)?;
        Self::admit(venue, size, 0..size.players, seed)
    }

    pub(crate) fn build(venue: &Venue, size: Size, seed: u64) -> Result<()> {
        let owner = Owner::connect(venue)?;
        owner.call_all("build_map", Map::of(size).plots())?;
        load_sleepers(venue, &owner, size.gigabytes, seed)
    }

    /// Fills some of the seats in a world that has been built.
    pub(crate) fn admit(
        venue: &Venue,
        size: Size,
        seats: impl ExactSizeIterator<Item = u32>,
        seed: u64,
    ) -> Result<Self> {
        let count = seats.len() as u32;
        venue.announce(format_args!("Letting {count} players in"));
        let commons = Arc::new(Commons {
            config: venue.guest(),
            map: Map::of(size),
            market: Market::default(),
            dials: Dials::default(),
            visits: AtomicU32::new(0),
            present: AtomicU32::new(0),
        });
        let (mut random, opening) = (SmallRng::seed_from_u64(seed), clock::now());
        let players = seats.map(|seat| {
            let arrival = opening + ARRIVAL_GAP * seat;
            Player::new(commons.clone(), seat, arrival, random.random())
        });
        let swarm = Swarm::start(venue, players)?;

        let game = Self {
            swarm,
            commons,
            size: Size {
                players: count,
                ..size
            },
            seed,
        };
        let all_in = || (game.players_present() >= count).then_some(());
        let limit = ARRIVAL_GAP * size.players + ARRIVAL_TIMEOUT;
        reprise_harness::wait_for("every player to enter", limit, all_in).map_err(|error| {
            match game.take_notes().iter().find_map(|it| it.faults.first()) {
                Some(fault) => error.context(fault.clone()),
                None => error,
            }
        })?;
        Ok(game)
    }

    /// Tells the players of an offer that none of them made.
    pub(crate) fn advertise(&self, offer: u64) {
        self.commons.market.remove(offer);
        self.commons.market.add(offer);
    }

    pub(crate) fn players_present(&self) -> u32 {
        self.commons.present.load(Ordering::Relaxed)
    }

    pub(crate) fn dials(&self) -> &Dials {
        &self.commons.dials
    }

    /// What the player in a seat would watch at first.
    pub(crate) fn view_of(&self, seat: u32) -> Vec<String> {
        let random = &mut SmallRng::seed_from_u64(self.seed ^ u64::from(seat));
        player::view_around(self.commons.map.home(seat, random))
    }

    pub(crate) fn warm_up(&self) {
        eprintln!("Warming up for {WARM_UP:?}");
        std::thread::sleep(WARM_UP);
    }

    /// Marks out a stretch of play to be measured.
    pub(crate) fn play(&self, venue: &Venue, length: Duration) -> Result<Costs> {
        self.play_while(venue, || {
            std::thread::sleep(length);
            Ok(())
        })
    }

    /// The same, for as long as something else takes.
    pub(crate) fn play_while(
        &self,
        venue: &Venue,
        work: impl FnOnce() -> Result<()>,
    ) -> Result<Costs> {
        let meter = Meter::start(venue, &self.swarm)?;
        work()?;
        meter.stop(venue, &self.swarm)
    }

    /// What has happened since this was last called. Without it the game cannot be judged.
    pub(crate) fn take_notes(&self) -> Vec<Notes> {
        self.swarm.take_notes()
    }

    /// Sends the players home, and checks all that they were told and all that is left.
    pub(crate) fn finish(self, venue: &Venue) -> Result<History> {
        self.end()?.check(venue)
    }

    /// Only sends them home.
    pub(crate) fn end(self) -> Result<Ending> {
        std::thread::sleep(COOL_DOWN);
        Ok(Ending {
            notes: Notes::merge(self.swarm.finish()?),
            commons: self.commons,
            size: self.size,
            seed: self.seed,
        })
    }
}

impl Ending {
    /// Forgets the gathers that looped in this stretch. The model would take any other for wrong.
    pub(crate) fn excuse_blight(mut self, blight: &Window) -> Self {
        self.notes.deeds.retain(|deed| !deed.is_blighted(blight));
        self
    }

    /// What can be told without the model: the watchers are timed on moves alone.
    pub(crate) fn unchecked(self) -> History {
        let moves = self.notes.deeds.iter().filter_map(Effect::of_move);
        let mut effects: Vec<_> = moves.collect();
        effects.sort_by_key(|effect| effect.position);
        History {
            size: self.size,
            seed: self.seed,
            notes: self.notes,
            effects,
            findings: Default::default(),
            losses: Default::default(),
        }
    }

    pub(crate) fn check(self, venue: &Venue) -> Result<History> {
        self.check_moving(venue, || None)
    }

    /// For a world that may leave the venue's nodes. `locate` gives the URLs of its present voters.
    pub(crate) fn check_moving(
        self,
        venue: &Venue,
        locate: impl Fn() -> Option<Vec<String>>,
    ) -> Result<History> {
        venue.announce(format_args!("Checking {} actions", self.notes.deeds.len()));
        let mut replay = Model::replay(&self.notes);
        let (map, deeds) = (&self.commons.map, &self.notes.deeds);
        let losses = audit::check(venue, map, deeds, &mut replay, locate)?;
        Ok(History {
            size: self.size,
            seed: self.seed,
            notes: self.notes,
            effects: replay.effects,
            findings: replay.findings,
            losses,
        })
    }
}

fn load_sleepers(venue: &Venue, owner: &Owner, gigabytes: f64, seed: u64) -> Result<()> {
    let sleepers = (gigabytes * SLEEPERS_PER_GIGABYTE) as u64;
    if sleepers > 0 {
        venue.announce(format_args!(
            "Loading {gigabytes} GB of players who are away"
        ));
    }
    let firsts = (0..sleepers).step_by(SLEEPERS_PER_CALL as usize);
    let count = |first| SLEEPERS_PER_CALL.min(sleepers - first) as u32;
    let calls = firsts.map(|first| (first, count(first), seed));
    owner.call_all("load_sleepers", calls)
}
