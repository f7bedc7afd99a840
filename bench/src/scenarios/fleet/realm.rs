//! One of the fleet's worlds: the busy world in miniature.

use anyhow::{Context, Result};

use crate::lanternfall::{Game, Size, USUAL_TOWN};
use crate::venue::Venue;

const GIGABYTES_PER_PLAYER: f64 = 0.0002;

pub(super) struct Realm {
    pub(super) name: String,
    pub(super) players: u32,
    pub(super) seed: u64,
}

impl Realm {
    pub(super) fn has_players(&self) -> bool {
        self.players > 0
    }

    /// Lays out its map, and loads the players who are away.
    pub(super) fn build(&self, fleet: &Venue) -> Result<()> {
        self.build_with(fleet, self.size().gigabytes)
    }

    /// The same, with this much state however many players it has.
    pub(super) fn build_with(&self, fleet: &Venue, gigabytes: f64) -> Result<()> {
        let size = Size {
            gigabytes,
            ..self.size()
        };
        Game::build(&self.venue(fleet), size, self.seed).with_context(|| self.name.clone())
    }

    pub(super) fn admit(&self, fleet: &Venue) -> Result<Game> {
        let game = Game::admit(&self.venue(fleet), self.size(), self.seed);
        game.with_context(|| self.name.clone())
    }

    /// Has the players begin to arrive, shared with the generators at these addresses.
    pub(super) fn open(&self, fleet: &Venue, elsewhere: Vec<String>) -> Result<Game> {
        let mut venue = self.venue(fleet);
        venue.generator.elsewhere = elsewhere;
        Game::open(&venue, self.size(), self.seed).with_context(|| self.name.clone())
    }

    /// Its players know every node of the fleet, and not which of them have their world.
    fn venue(&self, fleet: &Venue) -> Venue {
        fleet.beside(&self.name, fleet.cluster.urls.clone(), self.players)
    }

    /// A world with no players has the smallest map.
    fn size(&self) -> Size {
        Size {
            players: self.players.max(1),
            gigabytes: f64::from(self.players) * GIGABYTES_PER_PLAYER,
            town: USUAL_TOWN,
            shape: Default::default(),
        }
    }
}
