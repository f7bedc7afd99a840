//! Lanternfall under load: setting the world up, playing it, and judging what happened.
//!
//! It follows the rules in `examples/lanternfall/README.md`, and shares no code with the game.

mod action;
mod audit;
mod dials;
mod entry;
mod figures;
mod generator;
mod losses;
mod map;
mod market;
mod model;
mod notes;
mod outage;
mod player;
mod shape;
mod stages;
mod stalls;
mod town;
mod watchers;

use std::time::Duration;

use anyhow::{Result, anyhow};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use crate::clock::Window;
use crate::meter::{Costs, GeneratorUsage, Meter};
use crate::owner::Owner;
use crate::swarm::WireUsage;
use crate::venue::Venue;
pub(crate) use audit::Travellers;
pub(crate) use dials::{Burst, USUAL_PACE};
pub(crate) use figures::{History, Replies};
pub(crate) use generator::{ARRIVAL_GAP, Plan as GeneratorPlan, serve};
use generator::{Generator, Order};
use map::Map;
pub(crate) use map::USUAL_TOWN;
use model::Model;
use notes::Notes;
pub(crate) use outage::Outage;
pub(crate) use player::skim::skim;
pub(crate) use shape::Shape;
pub(crate) use stages::{Comeback, Stages};

const SLEEPERS_PER_GIGABYTE: f64 = 500_000.0;
const SLEEPERS_PER_CALL: u64 = 200;
const SLEEPERS_PER_TYPESCRIPT_CALL: u64 = 20;

/// Long enough for the first offers to expire, so that every kind of timer is running.
pub(crate) const WARM_UP: Duration = Duration::from_secs(10);
/// Play goes on this long after the measuring, so that the last actions are seen under load.
const COOL_DOWN: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Size {
    pub(crate) players: u32,
    pub(crate) gigabytes: f64,
    /// How many of every 5,000 players share one home.
    pub(crate) town: u32,
    pub(crate) shape: Shape,
}

/// A world with players in it.
pub(crate) struct Game {
    generator: Generator,
    /// From the first arrival until every player had their view.
    entry: Duration,
    size: Size,
    seed: u64,
}

/// A game that the players have left, and that has yet to be checked.
pub(crate) struct Ending {
    notes: Notes,
    travellers: Travellers,
    entry: Duration,
    clock_error: Duration,
    size: Size,
    seed: u64,
}

impl Game {
    /// Builds the world, and returns once every player is in it.
    pub(crate) fn start(venue: &Venue, size: Size, seed: u64) -> Result<Self> {
        Self::build(venue, size, seed)?;
        Self::admit(venue, size, seed)
    }

    pub(crate) fn build(venue: &Venue, size: Size, seed: u64) -> Result<()> {
        let owner = Owner::connect(venue)?;
        owner.call_all("build_map", Map::of(size).plots())?;
        load_sleepers(venue, &owner, size.gigabytes, seed)
    }

    /// Fills the seats in a world that has been built.
    pub(crate) fn admit(venue: &Venue, size: Size, seed: u64) -> Result<Self> {
        let mut game = Self::open(venue, size, seed)?;
        game.wait_for_all().map_err(|error| {
            let troubles = entry::troubles(&game.take_notes().unwrap_or_default());
            anyhow!("{error:#} ({troubles})")
        })?;
        Ok(game)
    }

    /// Has the players begin to arrive, and does not wait for them.
    pub(crate) fn open(venue: &Venue, size: Size, seed: u64) -> Result<Self> {
        venue.announce(format_args!("Letting {} players in", size.players));
        Ok(Self {
            generator: Generator::start(venue, size, seed)?,
            entry: Duration::MAX,
            size,
            seed,
        })
    }

    /// Returns once every player is in. After an error, the others go on trying.
    pub(crate) fn wait_for_all(&mut self) -> Result<()> {
        self.entry = entry::wait_for_all(&self.generator, self.size.players)?;
        Ok(())
    }

    /// Tells the players of an offer that none of them made.
    pub(crate) fn advertise(&self, offer: u64) -> Result<()> {
        self.generator.order(Order::Advertise(offer))
    }

    pub(crate) fn set_pace(&self, actions_per_s: f64) -> Result<()> {
        self.generator.order(Order::Pace(actions_per_s))
    }

    pub(crate) fn plan_burst(&self, burst: Burst) -> Result<()> {
        self.generator.order(Order::Burst(burst))
    }

    /// Has the players call this reducer in place of `gather`.
    pub(crate) fn gather_with(&self, reducer: &str) -> Result<()> {
        self.generator.order(Order::GatherWith(reducer.to_owned()))
    }

    pub(crate) fn players_present(&self) -> Result<u32> {
        self.generator.present()
    }

    /// How many actions have been answered so far.
    pub(crate) fn answers(&self) -> Result<u64> {
        Ok(self.generator.progress()?.iter().map(|it| it.answers).sum())
    }

    /// What the players have received so far.
    pub(crate) fn wire(&self) -> Result<WireUsage> {
        Ok(self.usage()?.iter().map(|it| it.wire).sum())
    }

    fn usage(&self) -> Result<Vec<GeneratorUsage>> {
        Ok(self
            .generator
            .progress()?
            .iter()
            .map(|it| it.usage)
            .collect())
    }

    /// What the player in a seat would watch at first.
    pub(crate) fn view_of(&self, seat: u32) -> Vec<String> {
        let random = &mut SmallRng::seed_from_u64(self.seed ^ u64::from(seat));
        shape::view_around(Map::of(self.size).home(seat, random), None)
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
        let meter = Meter::start(venue, self.usage()?)?;
        work()?;
        meter.stop(venue, self.usage()?)
    }

    /// What has happened since this was last called. Without it the game cannot be judged.
    pub(crate) fn take_notes(&self) -> Result<Vec<Notes>> {
        self.generator.take_notes()
    }

    /// Sends the players home, and checks all that they were told and all that is left.
    pub(crate) fn finish(self, venue: &Venue) -> Result<History> {
        self.end()?.check(venue)
    }

    /// Only sends them home.
    pub(crate) fn end(self) -> Result<Ending> {
        std::thread::sleep(COOL_DOWN);
        Ok(Ending {
            travellers: Travellers::default(),
            entry: self.entry,
            clock_error: self.generator.clock_error()?,
            notes: Notes::merge(self.generator.finish()?),
            size: self.size,
            seed: self.seed,
        })
    }
}

/// A game whose world could not be read. It can be checked again, in a copy.
pub(crate) struct Unread {
    pub(crate) ending: Ending,
    pub(crate) error: anyhow::Error,
}

impl Ending {
    /// Forgets the gathers that looped in this stretch. The model would take any other for wrong.
    pub(crate) fn excuse_blight(mut self, blight: &Window) -> Self {
        self.notes.deeds.retain(|deed| !deed.is_blighted(blight));
        self
    }

    pub(crate) fn with_travellers(self, travellers: Travellers) -> Self {
        Self { travellers, ..self }
    }

    pub(crate) fn check(self, venue: &Venue) -> Result<History> {
        self.check_moving(venue, || None).map_err(|it| it.error)
    }

    /// For a world that may leave the venue's nodes. `locate` gives the URLs of its present voters.
    pub(crate) fn check_moving(
        self,
        venue: &Venue,
        locate: impl Fn() -> Option<Vec<String>>,
    ) -> Result<History, Box<Unread>> {
        venue.announce(format_args!("Checking {} actions", self.notes.deeds.len()));
        let mut replay = Model::replay(&self.notes);
        let (map, deeds) = (&Map::of(self.size), &self.notes.deeds);
        let losses = match audit::check(venue, map, deeds, &self.travellers, &mut replay, locate) {
            Ok(losses) => losses,
            Err(error) => {
                return Err(Box::new(Unread {
                    ending: self,
                    error,
                }));
            }
        };
        Ok(History {
            size: self.size,
            seed: self.seed,
            notes: self.notes,
            effects: replay.effects,
            findings: replay.findings,
            losses,
            entry: self.entry,
            clock_error: self.clock_error,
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
    let per_call = match venue.is_typescript {
        true => SLEEPERS_PER_TYPESCRIPT_CALL,
        false => SLEEPERS_PER_CALL,
    };
    let firsts = (0..sleepers).step_by(per_call as usize);
    let count = |first| per_call.min(sleepers - first) as u32;
    let calls = firsts.map(|first| (first, count(first), seed));
    owner.call_all("load_sleepers", calls)
}
