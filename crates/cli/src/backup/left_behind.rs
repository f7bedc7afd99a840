//! The worlds that an earlier restore left in a lost cluster. The archive has no mark of their end.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use reprise_archive::Archive;
use reprise_past::Cut;
use reprise_types::input::Ancestor;
use reprise_types::{FoundingId, Position, Timestamp};

use super::jobs::side_by_side;
use super::peers::Records;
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
    /// The worlds that began after the time to which an earlier restore took every world back. Also where the
    /// histories end that the rest have heard too much of, since they are those worlds' or a restore has left them.
    pub(super) fn left_behind(
        &self,
        worlds: &[Planned],
        stranded: &BTreeSet<String>,
        absent: &Cut,
    ) -> Result<(BTreeSet<String>, Cut)> {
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
        let judged = side_by_side(worlds, self.jobs, |it| {
            Ok(
                match !is_wanted(it) && self.began_too_late(it, &undoings)? {
                    true => (
                        Some(it.name.clone()),
                        vec![(it.standing.nonce, Position(0))],
                    ),
                    false => (None, self.outlived(it, &departures)?),
                },
            )
        })?;
        let (names, ends): (Vec<_>, Vec<_>) = judged.into_iter().unzip();
        Ok((
            names.into_iter().flatten().collect(),
            Cut::from_iter(ends.concat()),
        ))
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

    /// The departures that a world has heard beyond. It has been played on beside any in its own cluster, so those do
    /// not count.
    fn outlived(&self, world: &Planned, departures: &Departures) -> Result<Vec<(u64, Position)>> {
        let (heard, mut outlived) = (world.standing.heard.keys(), Vec::new());
        for (&nonce, departure) in heard.filter_map(|it| departures.0.get_key_value(it)) {
            if !world.standing.has_heard_beyond(nonce, departure.position) {
                continue;
            }
            let is_elsewhere = match self.life_with(&departure.name, departure.successor)? {
                Some(life) => life.birth()?.map(|it| it.cluster) != self.cluster_of(world)?,
                None => departure.is_direct,
            };
            outlived.extend(is_elsewhere.then_some((nonce, departure.position)));
        }
        Ok(outlived)
    }

    /// The target cluster, if worlds have exchanged messages there since a restore of every world to the same
    /// time. This run then only goes on from that one.
    pub(super) fn resumed_cluster(&self, records: &Records) -> Result<Option<FoundingId>> {
        let is_earlier_run = |it: &&Departure| it.all_at.is_some() && it.all_at == self.at.time();
        for departure in self.departures.0.values().filter(is_earlier_run) {
            if departure.is_direct
                && records.has_peers(&departure.name)
                && let Some(life) = self.life_with(&departure.name, departure.successor)?
            {
                return Ok(life.birth()?.map(|it| it.cluster));
            }
        }
        Ok(None)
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
