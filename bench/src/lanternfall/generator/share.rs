//! The players of one process.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::{Assignment, Order, Progress};
use crate::lanternfall::dials::Dials;
use crate::lanternfall::map::Map;
use crate::lanternfall::market::Market;
use crate::lanternfall::notes::{Notes, Visit};
use crate::lanternfall::player::Player;
use crate::swarm::{Crew, Door, Seating, Swarm};
use crate::venue::{self, Directions, PLAYERS_PER_THREAD};

pub(super) struct Share {
    swarm: Swarm<Player>,
    commons: Arc<Commons>,
}

/// What they have in common.
pub(in crate::lanternfall) struct Commons {
    pub(in crate::lanternfall) directions: Directions,
    pub(in crate::lanternfall) map: Map,
    pub(in crate::lanternfall) market: Market,
    pub(in crate::lanternfall) dials: Dials,
    /// One guest in this many keeps their whole view, and has it checked.
    pub(in crate::lanternfall) check_one_in: u32,
    /// Players who have entered and have their view.
    pub(in crate::lanternfall) present: AtomicU32,
    /// The seats that have ever had such a player.
    pub(in crate::lanternfall) entered: AtomicU32,
    next_visit: AtomicU32,
    shares: u32,
}

impl Commons {
    /// No other process gives out the same.
    pub(in crate::lanternfall) fn new_visit(&self) -> Visit {
        Visit(self.next_visit.fetch_add(self.shares, Relaxed))
    }
}

impl Share {
    pub(super) fn start(assignment: &Assignment, crew: Option<&Crew>) -> Result<Self> {
        let &Assignment { number, shares, .. } = assignment;
        let commons = Arc::new(Commons {
            directions: assignment.directions.clone(),
            map: Map::of(assignment.size),
            market: Market::default(),
            dials: Dials::default(),
            check_one_in: assignment.check_one_in,
            present: AtomicU32::new(0),
            entered: AtomicU32::new(0),
            next_visit: AtomicU32::new(number),
            shares,
        });
        let mut random = SmallRng::seed_from_u64(assignment.seed);
        let seats = (0..assignment.size.players).map(|seat| (seat, random.random()));
        let seats: Vec<_> = seats.filter(|(seat, _)| seat % shares == number).collect();
        // Shuffled, since drawing for each seat would often check too few of a small world.
        let is_checked = |place: u32| place.is_multiple_of(assignment.check_one_in);
        let mut checks: Vec<_> = (0..seats.len() as u32).map(is_checked).collect();
        checks.shuffle(&mut random);
        let player = |((seat, seed), is_checked)| {
            Player::new(
                commons.clone(),
                seat,
                is_checked,
                assignment.arrival(seat),
                seed,
            )
        };
        let players: Vec<_> = seats.into_iter().zip(checks).map(player).collect();

        let needed = players.len().div_ceil(PLAYERS_PER_THREAD);
        let threads = (assignment.threads).unwrap_or(needed.clamp(1, venue::cores()));
        let threads = match (crew, &assignment.cores[..]) {
            (Some(crew), _) => vec![Seating::Crew(crew); threads],
            (None, []) => vec![Seating::Thread(None); threads],
            (None, cores) => Vec::from_iter(cores.iter().map(|&it| Seating::Thread(Some(it)))),
        };
        let swarm = Swarm::start_at(&Door::to(&assignment.directions)?, &threads, players)?;
        Ok(Self { swarm, commons })
    }

    pub(super) fn obey(&self, order: &Order) {
        let Commons { dials, market, .. } = &*self.commons;
        match order {
            Order::Pace(actions_per_s) => dials.set_pace(*actions_per_s),
            Order::Burst(burst) => dials.plan_burst(*burst),
            Order::GatherWith(reducer) => dials.gather_with(reducer),
            Order::Advertise(offer) => {
                market.remove(*offer);
                market.add(*offer);
            }
        }
    }

    pub(super) fn progress(&self) -> Result<Progress> {
        Ok(Progress {
            present: self.commons.present.load(Relaxed),
            entered: self.commons.entered.load(Relaxed),
            answers: self.commons.dials.answers(),
            usage: self.swarm.usage()?,
        })
    }

    pub(super) fn take_notes(&self) -> Vec<Notes> {
        self.swarm.take_notes()
    }

    pub(super) fn finish(self) -> Result<Vec<Notes>> {
        self.swarm.finish()
    }
}
