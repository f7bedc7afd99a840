//! Guests who only watch. They are owed no answer, so only silence tells them that their node has failed.

use std::time::Duration;

use anyhow::Result;
use reprise_client::{Config, Core, Event, ViewChange};
use reprise_types::Moment;

use crate::clock::Window;
use crate::swarm::{Bot, Swarm};
use crate::venue::Venue;

const SPECTATORS: u64 = 30;
/// Some of these players move in every few milliseconds.
const VIEW: &str = "SELECT * FROM location WHERE id < 100";
/// A shorter gap is not written down.
const LEAST_GAP: Duration = Duration::from_millis(50);

pub(super) struct Spectator {
    config: Config,
    seed: u64,
    has_joined: bool,
    updated_at: Option<Moment>,
}

pub(super) struct Spectators(Swarm<Spectator>);

impl Spectators {
    pub(super) fn start(venue: &Venue, seed: u64) -> Result<Self> {
        let spectator = |number| Spectator {
            config: venue.guest(),
            seed: seed + number,
            has_joined: false,
            updated_at: None,
        };
        let stand = venue.beside(&venue.world, venue.cluster.urls.clone(), SPECTATORS as u32);
        Swarm::start(&stand, (0..SPECTATORS).map(spectator)).map(Self)
    }

    /// The gaps between two updates to any one of them, and from each one's last until now.
    pub(super) fn finish(self) -> Result<Vec<Window>> {
        Ok(self.0.finish()?.concat())
    }
}

impl Bot for Spectator {
    type Notes = Vec<Window>;

    fn due(&self) -> Option<Moment> {
        (!self.has_joined).then_some(Moment(0))
    }

    fn join(&mut self, now: Moment) -> Core {
        self.has_joined = true;
        let mut core = Core::new(self.config.clone(), self.seed, now);
        core.change_view(ViewChange::Replace(vec![VIEW.to_owned()]));
        core
    }

    fn act(&mut self, _: &mut Core, _: Moment) {}

    fn observe(&mut self, event: Event, _: &mut Core, gaps: &mut Self::Notes, now: Moment) {
        if let Event::Updated { .. } | Event::Closed(_) = event {
            let last = self.updated_at.replace(now);
            gaps.extend(last.filter(|&it| now >= it + LEAST_GAP).map(|it| it..now));
        }
    }

    fn is_settled(&self) -> bool {
        true
    }
}
