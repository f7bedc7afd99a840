//! The worlds that an earlier restore left in a lost cluster. The archive has no mark of their end.

use std::collections::BTreeSet;

use anyhow::Result;
use reprise_archive::Archive;
use reprise_past::Cut;
use reprise_types::input::Succession;
use reprise_types::{FoundingId, Position, Timestamp};

use super::departures::{Departure, Departures};
use super::jobs::side_by_side;
use super::peers::Records;
use super::plan::{Planned, Planner};

impl Planner<'_> {
    /// Where earlier restores have left the histories that are restored now, and the others.
    pub(super) fn departures_around(
        &self,
        worlds: &[Planned],
        stranded: &BTreeSet<String>,
        absent: &Cut,
    ) -> Result<(Departures, Departures)> {
        // A restore that was never finished has left no one behind yet, and the plan takes the others back to agree.
        let mut open = BTreeSet::from_iter(worlds.iter().map(|it| it.standing.nonce));
        open.extend(absent.keys());
        let mut departures = self.departures.clone();
        for world in worlds {
            departures.add(&world.name, world.life.nonce, &world.forebears);
        }
        let mut lasting = self.heard.clone();
        lasting.extend(worlds.iter().flat_map(|it| it.standing.heard.keys()));
        // A closed copy may have been made only to look at a restore that was then given up.
        let played = worlds.iter().filter(|it| it.settings.testers.is_none());
        lasting.extend(played.flat_map(|it| &it.originals));
        let worlds = Vec::from_iter(worlds);
        self.add_former_heirs(
            &mut departures,
            &worlds,
            |it| open.contains(&it),
            &lasting,
            stranded,
        )?;
        let (own, others) = departures
            .0
            .into_iter()
            .partition(|it| open.contains(&it.0));
        Ok((Departures(own), Departures(others)))
    }

    /// The worlds that began after the time to which an earlier restore took every world back. Also where the
    /// histories end that the rest have heard too much of, since they are those worlds' or a restore has left them.
    /// A point that was chosen for some worlds takes no other back.
    pub(super) fn left_behind(
        &self,
        worlds: &[Planned],
        departures: &Departures,
    ) -> Result<(BTreeSet<String>, Cut)> {
        let is_wanted = |it: &Planned| it.earlier.is_some() || self.source.life.contains(&it.life);
        let undoings = self.undoings(departures)?;
        let judged = side_by_side(worlds, self.jobs, |it| {
            if !is_wanted(it) && self.began_too_late(it, &undoings)? {
                let end = (it.standing.nonce, Position(0));
                return Ok((Some(it.name.clone()), vec![end]));
            }
            let outlived = self.outlived(it, departures)?.into_iter();
            let binding = outlived.filter(|it| it.from.succession != Succession::Chosen);
            let ends = binding.map(|it| (it.from.nonce, it.from.position));
            Ok((None, ends.collect()))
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
        let wholesale = (departures.0.values()).filter_map(|it| match it.from.succession {
            Succession::AllAt(time) => Some((it, time)),
            _ => None,
        });
        let found = side_by_side(wholesale, self.jobs, |(departure, time)| {
            let (name, nonce) = &departure.successor;
            let mut earlier = self.source.lives(name)?;
            let successor = earlier.iter().find(|it| it.life().nonce == *nonce);
            let birth = successor.map(Archive::birth).transpose()?.flatten();
            earlier.retain(|life| match &birth {
                Some(birth) => (birth.namesakes.iter().flatten()).any(|it| it.0 == life.life()),
                None => departure.is_direct && life.life().nonce != *nonce,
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

    /// The departures into other clusters that a world has heard beyond.
    pub(super) fn outlived<'a>(
        &self,
        world: &'a Planned,
        departures: &'a Departures,
    ) -> Result<Vec<&'a Departure>> {
        let mut outlived = Vec::new();
        for departure in departures.outlived_by(&world.standing) {
            if self.is_elsewhere(departure, self.cluster_of(world)?)? {
                outlived.push(departure);
            }
        }
        Ok(outlived)
    }

    /// The target cluster, if worlds have exchanged messages there since a restore of every world to the same
    /// time. This run then only goes on from that one.
    pub(super) fn resumed_cluster(&self, records: &Records) -> Result<Option<FoundingId>> {
        let is_earlier_run = |it: &&Departure| matches!(it.from.succession, Succession::AllAt(time) if Some(time) == self.at.time());
        for departure in self.departures.0.values().filter(is_earlier_run) {
            if departure.is_direct
                && records.has_peers(&departure.heir)
                && let Some(life) = self.successor_in(departure)?
            {
                return Ok(life.birth()?.map(|it| it.cluster));
            }
        }
        Ok(None)
    }

    /// The clusters that are known to have been lost, since another has taken over one of their worlds.
    pub(super) fn lost_clusters(&self, worlds: &[Planned]) -> Result<BTreeSet<FoundingId>> {
        let successors = worlds.iter().filter(|it| !it.forebears.is_empty());
        let lost = side_by_side(successors, self.jobs, |world| {
            let (own, mut lost) = (self.cluster_of(world)?, Vec::new());
            for (_, life) in self.lives_of_forebears(world)? {
                let cluster = life.birth()?.map(|it| it.cluster);
                lost.extend(cluster.filter(|&it| Some(it) != own));
            }
            Ok(lost)
        })?;
        Ok(BTreeSet::from_iter(lost.concat()))
    }

    /// The worlds of those clusters.
    pub(super) fn stranded(
        &self,
        worlds: &[Planned],
        lost: &BTreeSet<FoundingId>,
    ) -> Result<BTreeSet<String>> {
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
}
