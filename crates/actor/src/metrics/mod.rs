//! What a node has been doing, for Prometheus. `docs/operate/monitoring.md` lists it all.
//!
//! The actors leave their figures here as they work, and a scrape only reads them. So it is answered
//! even when an actor is stuck, which is when it is wanted most. Nothing is ever decided by them.

mod attempts;
mod copy;
mod creations;
mod lanes;
mod outside;
mod whereabouts;

use std::collections::BTreeMap;
use std::iter;
use std::sync::{Arc, Mutex, Weak};

use reprise_archive::Timeline;
use reprise_directory as directory;
use reprise_metrics::{Count, Family, Page, lock};
use reprise_types::{Error, ErrorCode, Identity, Moment, WorldId};

pub use self::attempts::{FailedAttempt, FailedAttempts};
pub use self::copy::{CopyMeter, Headway, MemoryUse};
pub use self::lanes::{LaneMeter, LaneUse};
use crate::{Config, DirectorySnapshot, unknown_world};
use reprise_auth::{Bearer, Need};

/// The name under which the directory is shown. No world can have it.
const DIRECTORY: &str = "(directory)";

/// With more worlds than this, only the directory's voters list them.
const WORLDS_LISTED_BY_ALL: usize = 1000;

const LISTED: Family = Family(
    "reprise_world_listed",
    "1 for each world in the directory, wherever its copies are.",
);

const SHARING_A_ZONE: Family = Family(
    "reprise_worlds_sharing_a_zone",
    "Worlds with two voters in one zone, of three or more. Only the directory's voters have it.",
);

const CLOCK_LEAP: Family = Family(
    "reprise_clock_leap_seconds",
    "How far this node's clock has leapt ahead without the worlds' time following it.",
);

const HEAVY: Family = Family(
    "reprise_heavy_copies",
    "Copies so large or busy that the node uses huge pages, and keeps the memory that it frees.",
);
const HISTORY: Family = Family(
    "reprise_history_memory_bytes",
    "The memory of all copies' recent changes, from which clients resume their views.",
);

/// The figures of one node's actors.
#[derive(Default)]
pub struct Metrics {
    /// The leap of the calendar that the replicator is withholding.
    pub calendar_withheld_s: Count,
    /// How many copies are so large or busy that the allocator should spend memory on speed.
    pub heavy_copies: Count,
    /// What the worlds' recent changes take.
    pub history_bytes: Count,
    /// A meter lasts as long as its copy does.
    copies: Mutex<BTreeMap<WorldId, Weak<CopyMeter>>>,
    directory: Mutex<Option<DirectorySnapshot>>,
    creations: Mutex<creations::Creations>,
}

impl Metrics {
    /// The meter of this node's copy of a world, which the caller is part of.
    pub fn meter(&self, world: WorldId) -> Arc<CopyMeter> {
        let mut copies = lock(&self.copies);
        // Even a dead meter's memory is held by its entry, and there may never be a scrape.
        if copies.len().is_power_of_two() && !copies.contains_key(&world) {
            copies.retain(|_, meter| meter.strong_count() > 0);
        }
        let known = copies.entry(world).or_default();
        known.upgrade().unwrap_or_else(|| {
            let meter = Arc::default();
            *known = Arc::downgrade(&meter);
            meter
        })
    }

    /// Notes what the directory says, for the worlds' names.
    pub fn on_listed(&self, directory: &DirectorySnapshot) {
        let mut known = lock(&self.directory);
        known
            .get_or_insert_with(|| directory.clone())
            .update(directory.clone());
    }

    /// Fails unless the bearer may see every world. It goes by what this node has heard so far,
    /// so the directory must first have been asked about an issued token.
    pub fn check(&self, bearer: &Bearer) -> Result<(), Error> {
        match self.directory() {
            Some(directory) => bearer.check(Need::Oversee, "", directory.tables()),
            None if bearer.identity == Identity::OWNER => Ok(()),
            None => Err(starting()),
        }
    }

    /// Which of the archive's worlds of this name is the present one, if the bearer may inspect it.
    pub fn life(&self, bearer: &Bearer, name: &str) -> Result<Timeline, Error> {
        let directory = self.directory().ok_or_else(starting)?;
        bearer.check(Need::Inspect, name, directory.tables())?;
        let known = directory
            .world(name)
            .and_then(|it| directory.name_and_life(it));
        known
            .map(|(_, life)| life)
            .ok_or_else(|| unknown_world(name))
    }

    /// Notes the newest world that the replicator has heard of, and whether its directory serves.
    pub fn on_newest_world(&self, world: WorldId, is_current: bool, now: Moment) {
        lock(&self.creations).on_listed(world, is_current, now);
    }

    /// Fails unless every copy that this node should have is serving, and has any seat that is meant for it.
    /// Until then it is not safe to stop another node. Worlds that are being made or deleted do not count.
    pub fn check_ready(&self, config: &Config, now: Moment) -> Result<(), Error> {
        let first = self.unready_worlds(config, now)?.next();
        first.map_or(Ok(()), |(_, error)| Err(error))
    }

    /// Each world that keeps this node from being ready, and why.
    pub fn unready_worlds(
        &self,
        config: &Config,
        now: Moment,
    ) -> Result<impl Iterator<Item = (WorldId, Error)> + use<>, Error> {
        let (directory, copies) = (self.directory().ok_or_else(starting)?, self.copies());
        let node = config.node;
        let last_started = lock(&self.creations).last_started(now);
        let has_started = move |&world: &WorldId| last_started.is_none_or(|last| world <= last);
        let here = directory::copies_on(directory.tables(), node).into_iter();
        let started = here.map(|it| it.world).filter(has_started);

        let listing = directory.clone();
        let awaiting = iter::once_with(move || {
            let world = directory::world_awaiting(listing.tables(), node).filter(has_started)?;
            let message =
                format!("world {world} is short of a seat, and has yet to be given one here");
            Some((world, ErrorCode::Unavailable.because(message)))
        });
        let check = move |world| {
            let Some(copy) = copies.get(&world) else {
                return Some((world, starting()));
            };
            let placement = || directory::placement(directory.tables(), world);
            let message = match copy.refusal() {
                Some(reason) if reason == crate::ENDED => return None,
                Some(reason) => format!("world {world} is not served here: {reason}"),
                None if !copy.votes() && placement().is_some_and(|it| it.goal.contains(&node)) => {
                    format!("this node has yet to be given its seat in world {world}")
                }
                None if copy.is_unchecked() => {
                    format!("this node has yet to check its copy of sleeping world {world}")
                }
                None => return None,
            };
            Some((world, ErrorCode::Unavailable.because(message)))
        };
        let held = started.chain([WorldId::DIRECTORY]).filter_map(check);
        Ok(held.chain(awaiting.flatten()))
    }

    /// Whether any copy but the directory's is serving.
    pub fn serves_a_world(&self) -> bool {
        (lock(&self.copies).range(WorldId(1)..))
            .any(|(_, copy)| copy.upgrade().is_some_and(|it| it.refusal().is_none()))
    }

    /// What clients call a world, if this node has heard.
    pub fn name(&self, world: WorldId) -> Option<String> {
        match world {
            WorldId::DIRECTORY => Some(DIRECTORY.to_owned()),
            _ => directory::world(self.directory()?.tables(), world).map(|it| it.name),
        }
    }

    /// Whether this node has heard that a world is gone for good.
    pub fn is_deleted(&self, world: WorldId) -> bool {
        (lock(&self.directory).as_ref()).is_some_and(|it| directory::is_deleted(it.tables(), world))
    }

    /// Adds the figures of every copy, and the name of every world.
    pub fn write(&self, page: &mut Page, now: Moment) {
        page.add(HEAVY, &[], self.heavy_copies.get());
        page.add(HISTORY, &[], self.history_bytes.get());
        page.add(CLOCK_LEAP, &[], self.calendar_withheld_s.get());
        let copies = self.copies();
        let is_voter = copies.get(&WorldId::DIRECTORY).is_some_and(|it| it.votes());
        if let Some(directory) = self.directory()
            && (is_voter
                || directory::worlds(directory.tables())
                    .nth(WORLDS_LISTED_BY_ALL)
                    .is_none())
        {
            for world in directory::worlds(directory.tables()) {
                page.add_flag(LISTED, &[("world", &world.name)], true);
            }
        }
        if let Some(directory) = self.directory().filter(|_| is_voter) {
            let worlds = directory::worlds_sharing_a_zone(directory.tables());
            page.add(SHARING_A_ZONE, &[], worlds as u64);
        }
        for (world, copy) in copies {
            if let Some(name) = self.name(world) {
                copy.write(&name, page, now);
            }
        }
    }

    fn directory(&self) -> Option<DirectorySnapshot> {
        lock(&self.directory).clone()
    }

    fn copies(&self) -> BTreeMap<WorldId, Arc<CopyMeter>> {
        let mut copies = lock(&self.copies);
        copies.retain(|_, meter| meter.strong_count() > 0);
        let living = |(&world, meter): (_, &Weak<_>)| Some((world, meter.upgrade()?));
        copies.iter().filter_map(living).collect()
    }
}

fn starting() -> Error {
    ErrorCode::Unavailable.because("this node is starting")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_meters_of_copies_that_have_gone_are_freed_without_a_scrape() {
        let metrics = Metrics::default();
        let lasting = metrics.meter(WorldId(1));

        (2..1000).for_each(|it| drop(metrics.meter(WorldId(it))));

        assert_eq!(lock(&metrics.copies).len(), 2);
        assert!(Arc::ptr_eq(&lasting, &metrics.meter(WorldId(1))));
    }
}
