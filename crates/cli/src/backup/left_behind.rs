//! The worlds that an earlier restore left in a lost cluster. The archive has no mark of their end.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use reprise_archive::Archive;
use reprise_past::Cut;
use reprise_types::input::Ancestor;
use reprise_types::{FoundingId, Position, Timestamp};

use super::jobs::side_by_side;
use super::plan::{Planned, Planner};
use crate::past::lives::is_unopened;

/// Where restores have left histories, by the nonces of those. Of several from one history, the latest counts.
#[derive(Clone, Default)]
pub(super) struct Departures(pub BTreeMap<u64, Departure>);

#[derive(Clone)]
pub(super) struct Departure {
    pub position: Position,
    /// The name of the world that comes from there.
    pub name: String,
    /// Whether that world does so directly.
    pub is_direct: bool,
    /// The nonce of the one that does.
    successor: u64,
    /// The time to which that restore took every world back, if it did.
    all_at: Option<Timestamp>,
}

impl Departures {
    pub(super) fn add(&mut self, name: &str, nonce: u64, ancestors: &[Ancestor]) {
        for (place, it) in ancestors.iter().enumerate() {
            let next = ancestors.get(place + 1);
            if self
                .0
                .get(&it.nonce)
                .is_none_or(|other| other.position < it.position)
            {
                let departure = Departure {
                    position: it.position,
                    name: name.to_owned(),
                    is_direct: next.is_none(),
                    successor: next.map_or(nonce, |it| it.nonce),
                    all_at: it.all_at,
                };
                self.0.insert(it.nonce, departure);
            }
        }
    }
}

impl Planner<'_> {
    /// The worlds that have heard from another beyond where a restore into a later cluster left it, those that began
    /// after the time to which one took every world back, and those that have heard from either.
    pub(super) fn left_behind(
        &self,
        worlds: &[Planned],
        stranded: &BTreeSet<String>,
        absent: &Cut,
    ) -> Result<BTreeSet<String>> {
        // A restore that was never finished has left no one behind yet, and the plan takes the others back to agree.
        let mut open = BTreeSet::from_iter(worlds.iter().map(|it| it.standing.nonce));
        open.extend(absent.keys());
        let mut departures = self.departures.clone();
        worlds
            .iter()
            .for_each(|it| departures.add(&it.name, it.life.nonce, &it.ancestors));

        // A peer may have been restored, and deleted since.
        let mut unknown = BTreeSet::new();
        for world in worlds.iter().filter(|it| stranded.contains(&it.name)) {
            let is_known = |nonce: &u64| open.contains(nonce) || departures.0.contains_key(nonce);
            unknown.extend(world.peers()?.into_iter().filter(|it| !is_known(&it.0)));
        }
        for (nonce, name) in unknown {
            for life in self
                .source
                .lives(&name)?
                .iter()
                .filter(|it| it.life().nonce != nonce)
            {
                if !is_unopened(life)?
                    && let Some(world) = self.source.open_life(life.clone())?.opened()?
                {
                    departures.add(&name, life.life().nonce, world.ancestors());
                }
            }
        }
        departures.0.retain(|nonce, _| !open.contains(nonce));

        let is_wanted = |it: &Planned| it.earlier.is_some() || self.source.life.contains(&it.life);
        let undoings = self.undoings(&departures)?;
        let judged = side_by_side(worlds.iter().filter(|it| !is_wanted(it)), self.jobs, |it| {
            Ok((
                it,
                self.was_undone(it, &departures)? || self.began_too_late(it, &undoings)?,
            ))
        })?;
        let (mut left, mut rest) = (Vec::new(), Vec::new());
        for (world, is_undone) in judged {
            match is_undone {
                true => left.push(world),
                false => rest.push(world),
            }
        }
        let mut names = BTreeSet::new();
        while !left.is_empty() {
            names.extend(left.iter().map(|it| it.name.clone()));
            let nonces = BTreeSet::from_iter(left.iter().map(|it| it.standing.nonce));
            left = rest
                .extract_if(.., |it| {
                    it.standing.heard.keys().any(|it| nonces.contains(it))
                })
                .collect();
        }
        Ok(names)
    }

    /// Each time to which a restore took every world back, with each cluster that it took over from.
    fn undoings(
        &self,
        departures: &Departures,
    ) -> Result<BTreeSet<(Timestamp, Option<FoundingId>)>> {
        let wholesale = (departures.0.values()).filter_map(|it| Some((it, it.all_at?)));
        let found = side_by_side(wholesale, self.jobs, |(departure, time)| {
            let mut earlier = self.source.lives(&departure.name)?;
            let successor = earlier
                .iter()
                .find(|it| it.life().nonce == departure.successor);
            let birth = successor.map(Archive::birth).transpose()?.flatten();
            earlier.retain(|life| match &birth {
                Some(birth) => (birth.namesakes.iter().flatten()).any(|it| it.0 == life.life()),
                None => departure.is_direct && life.life().nonce != departure.successor,
            });
            let (own, mut undoings) = (birth.map(|it| it.cluster), Vec::new());
            for life in earlier {
                let cluster = life.birth()?.map(|it| it.cluster);
                undoings.extend((own.is_none() || cluster != own).then_some((time, cluster)));
            }
            Ok(undoings)
        })?;
        Ok(found.into_iter().flatten().collect())
    }

    fn began_too_late(
        &self,
        world: &Planned,
        undoings: &BTreeSet<(Timestamp, Option<FoundingId>)>,
    ) -> Result<bool> {
        for &(time, cluster) in undoings {
            if self.cluster_of(world)? == cluster && self.was_absent(&world.name, time) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A world has been played on beside a restore in its own cluster, so that has not undone it.
    fn was_undone(&self, world: &Planned, departures: &Departures) -> Result<bool> {
        let heard = world.standing.heard.keys();
        for (&nonce, departure) in heard.filter_map(|it| departures.0.get_key_value(it)) {
            if !world.standing.has_heard_beyond(nonce, departure.position) {
                continue;
            }
            let is_elsewhere = match self.life_with(&departure.name, departure.successor)? {
                Some(life) => life.birth()?.map(|it| it.cluster) != self.cluster_of(world)?,
                None => departure.is_direct,
            };
            if is_elsewhere {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(super) fn life_with(&self, name: &str, nonce: u64) -> Result<Option<Archive>> {
        Ok(self
            .source
            .lives(name)?
            .into_iter()
            .rfind(|it| it.life().nonce == nonce))
    }

    /// The worlds whose cluster is known to have been lost, since another has taken over one of its worlds.
    pub(super) fn stranded(&self, worlds: &[Planned]) -> Result<BTreeSet<String>> {
        let successors = worlds.iter().filter(|it| !it.ancestors.is_empty());
        let lost = side_by_side(successors, self.jobs, |world| {
            let (own, mut lost) = (self.cluster_of(world)?, Vec::new());
            for life in self.source.lives(&world.name)? {
                if world
                    .ancestors
                    .iter()
                    .any(|it| it.nonce == life.life().nonce)
                {
                    lost.extend(
                        life.birth()?
                            .map(|it| it.cluster)
                            .filter(|&it| Some(it) != own),
                    );
                }
            }
            Ok(lost)
        })?;
        let lost = BTreeSet::from_iter(lost.concat());
        let names = side_by_side(
            worlds.iter().filter(|_| !lost.is_empty()),
            self.jobs,
            |world| {
                Ok(self
                    .cluster_of(world)?
                    .filter(|it| lost.contains(it))
                    .map(|_| world.name.clone()))
            },
        )?;
        Ok(names.into_iter().flatten().collect())
    }

    pub(super) fn cluster_of(&self, world: &Planned) -> Result<Option<FoundingId>> {
        Ok(self.life_of(world)?.birth()?.map(|it| it.cluster))
    }
}
