//! The load generator: a world's players, shared out among processes here and on other machines.
//!
//! The process that runs the scenario plays the first share, and asks the others for theirs. They
//! set their clocks by its clock, and send it their notes at the end, so that every answer is
//! checked in one place.

mod remote;
mod server;
mod share;

use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result};
use reprise_types::Moment;
use serde::{Deserialize, Serialize};

use super::dials::Burst;
use super::notes::Notes;
use super::{Size, WARM_UP};
use crate::clock::{self, SentMoment};
use crate::meter::GeneratorUsage;
use crate::venue::{Directions, Venue};
use remote::Remote;
pub(crate) use server::{Plan, serve};
pub(super) use share::Commons;
use share::Share;

/// The most players in a process on this machine, unless told otherwise. Each takes an open file.
const PLAYERS_PER_PROCESS: u32 = 5000;
/// The time between two first arrivals in one process...
pub(crate) const ARRIVAL_GAP: Duration = Duration::from_millis(1);
/// ...and the least in the whole world.
const LEAST_ARRIVAL_GAP: Duration = Duration::from_micros(400);

/// About what is written down of each player in a second, and for how long a game that is made ready.
const NOTE_BYTES_PER_PLAYER_S: u64 = 3000;
const MOST_NOTED_SECONDS: u64 = 60;

pub(super) struct Generator {
    /// When the first player was due to arrive.
    pub(super) opening: Moment,
    own: Share,
    others: Vec<Mutex<Remote>>,
}

/// What one process is to play.
#[derive(Clone, Serialize, Deserialize)]
struct Assignment {
    directions: Directions,
    size: Size,
    /// It fills every seat that leaves this remainder, when divided by the number of `shares`.
    number: u32,
    shares: u32,
    /// Another machine chooses for itself.
    threads: Option<usize>,
    /// If there are any, it has a thread on each instead.
    cores: Vec<usize>,
    check_one_in: u32,
    #[serde(with = "SentMoment")]
    opening: Moment,
    seed: u64,
}

/// A change to how the players behave.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Order {
    /// Actions a second, for each.
    Pace(f64),
    /// Act faster for a while.
    Burst(Burst),
    /// Call this reducer in place of `gather`.
    GatherWith(String),
    /// Know of an offer that none of them made.
    Advertise(u64),
}

/// How one process's players are getting on.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Progress {
    /// Those who have entered and have their view.
    pub(super) present: u32,
    /// The seats that have ever had such a player.
    pub(super) entered: u32,
    pub(super) answers: u64,
    pub(super) usage: GeneratorUsage,
}

/// What another process is asked. The comments give the answer, where there is more than `()`.
#[derive(Serialize, Deserialize)]
enum Request {
    /// Its clock, in microseconds.
    Time,
    ShiftClock(i64),
    /// As [`touch_memory`].
    TouchMemory(u64),
    Start(Box<Assignment>),
    Obey(Order),
    /// A [`Progress`].
    Progress,
    /// The notes so far.
    TakeNotes,
    /// The rest of the notes, once the players have gone.
    Finish,
}

impl Generator {
    /// The players begin to arrive at once.
    pub(super) fn start(venue: &Venue, size: Size, seed: u64) -> Result<Self> {
        let setup = &venue.generator;
        let here = match (setup.processes, setup.elsewhere.is_empty()) {
            (Some(processes), _) => processes,
            (None, true) => processes(size.players, setup.cores.len() as u32),
            (None, false) => 1,
        };
        let children = (1..here).map(|_| Remote::spawn());
        let machines = setup.elsewhere.iter().map(|it| Remote::connect(it));
        let mut others: Vec<_> = children.chain(machines).collect::<Result<_>>()?;

        if !setup.cores.is_empty() {
            let seconds = setup
                .seconds
                .unwrap_or(MOST_NOTED_SECONDS)
                .min(MOST_NOTED_SECONDS);
            let each = NOTE_BYTES_PER_PLAYER_S * (seconds + 2 * WARM_UP.as_secs());
            let bytes = each * u64::from(size.players) / (1 + others.len() as u64);
            let children = &mut others[..here as usize - 1];
            (children.iter_mut()).try_for_each(|it| it.send(&Request::TouchMemory(bytes)))?;
            touch_memory(bytes);
            children.iter_mut().try_for_each(Remote::receive::<()>)?;
        }

        let each = setup.cores.len() / here as usize;
        let cores = |number: u32| {
            Vec::from_iter(
                setup
                    .cores
                    .iter()
                    .copied()
                    .skip(each * number as usize)
                    .take(each),
            )
        };
        let assignment = Assignment {
            cores: cores(0),
            directions: venue.directions(),
            size,
            number: 0,
            shares: 1 + others.len() as u32,
            threads: Some(venue.threads.div_ceil(here as usize)),
            check_one_in: setup.check_one_in,
            opening: clock::now(),
            seed,
        };
        for (number, other) in (1..).zip(&mut others) {
            other.ask::<()>(&Request::Start(Box::new(Assignment {
                number,
                cores: cores(number),
                threads: assignment.threads.filter(|_| number < here),
                ..assignment.clone()
            })))?;
        }
        Ok(Self {
            opening: assignment.opening,
            own: Share::start(&assignment, setup.crew.as_deref())?,
            others: others.into_iter().map(Mutex::new).collect(),
        })
    }

    pub(super) fn order(&self, order: Order) -> Result<()> {
        self.own.obey(&order);
        self.ask_others::<()>(&Request::Obey(order)).map(drop)
    }

    /// For each process.
    pub(super) fn progress(&self) -> Result<Vec<Progress>> {
        let mut all = self.ask_others(&Request::Progress)?;
        all.push(self.own.progress()?);
        Ok(all)
    }

    pub(super) fn present(&self) -> Result<u32> {
        Ok(self.progress()?.iter().map(|it| it.present).sum())
    }

    pub(super) fn entered(&self) -> Result<u32> {
        Ok(self.progress()?.iter().map(|it| it.entered).sum())
    }

    /// What has been written since this was last called.
    pub(super) fn take_notes(&self) -> Result<Vec<Notes>> {
        let others = self.ask_others::<Vec<Notes>>(&Request::TakeNotes)?;
        let others = others.into_iter().flatten();
        Ok(others.chain(self.own.take_notes()).collect())
    }

    /// The most by which another process's clock may now differ from this one's.
    pub(super) fn clock_error(&self) -> Result<Duration> {
        let errors = self.for_others(Remote::clock_error)?;
        Ok(errors.into_iter().max().unwrap_or_default())
    }

    /// Has every player leave, all at about the same time, and returns the rest of the notes.
    pub(super) fn finish(self) -> Result<Vec<Notes>> {
        self.for_others(|other| other.send(&Request::Finish))?;
        let mut notes = self.own.finish()?;
        for other in self.others {
            let mut other = other.into_inner().ok().context("a thread panicked")?;
            notes.extend(other.receive::<Vec<Notes>>()?);
        }
        Ok(notes)
    }

    fn ask_others<T: serde::de::DeserializeOwned>(&self, request: &Request) -> Result<Vec<T>> {
        self.for_others(|other| other.ask(request))
    }

    fn for_others<T>(&self, work: impl Fn(&mut Remote) -> Result<T>) -> Result<Vec<T>> {
        let each = |other: &Mutex<_>| work(&mut *other.lock().ok().context("a thread panicked")?);
        self.others.iter().map(each).collect()
    }
}

/// Each process has as many players as the others, so it needs as many of the cores, if those are given.
fn processes(players: u32, cores: u32) -> u32 {
    let fewest = players.div_ceil(PLAYERS_PER_PROCESS).max(1);
    let even = (fewest..=cores).find(|&it| cores.is_multiple_of(it));
    even.unwrap_or(fewest)
}

/// Leaves the heap with this much memory that has been used before. The first use of a page can hold a virtual
/// core up for milliseconds, and a thread that is pinned there would charge that to the nodes.
fn touch_memory(bytes: u64) {
    const BLOCK_BYTES: usize = 8 << 20;
    let blocks = (0..bytes / BLOCK_BYTES as u64).map(|_| vec![1_u8; BLOCK_BYTES]);
    std::hint::black_box(Vec::from_iter(blocks));
}

impl Assignment {
    fn arrival(&self, seat: u32) -> Moment {
        self.opening + LEAST_ARRIVAL_GAP.max(ARRIVAL_GAP / self.shares) * seat
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn processes_share_their_cores_evenly() {
        let on_eight_cores = [500, 10_000, 15_000, 25_000, 45_000].map(|it| processes(it, 8));
        assert_eq!(on_eight_cores, [1, 2, 4, 8, 9]);
        assert_eq!(processes(15_000, 0), 3);
    }
}
