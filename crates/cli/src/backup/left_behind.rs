//! The worlds that an earlier restore left in a lost cluster. The archive has no mark of their end.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use reprise_past::Cut;
use reprise_types::{FoundingId, Position};

use super::jobs::side_by_side;
use super::plan::{Planned, Planner};

impl Planner<'_> {
    /// The worlds that have heard from another beyond where its successor, in a later cluster, left its history.
    pub(super) fn left_behind(&self, worlds: &[Planned], absent: &Cut) -> Result<BTreeSet<String>> {
        let mut departures = BTreeMap::<u64, (Position, &Planned)>::new();
        for world in worlds {
            for it in world
                .ancestors
                .iter()
                .filter(|it| !absent.contains_key(&it.nonce))
            {
                if departures
                    .get(&it.nonce)
                    .is_none_or(|other| other.0 < it.position)
                {
                    departures.insert(it.nonce, (it.position, world));
                }
            }
        }
        worlds
            .iter()
            .for_each(|it| _ = departures.remove(&it.standing.nonce));

        let mut names = BTreeSet::new();
        let is_wanted = |it: &Planned| it.earlier.is_some() || self.source.life.contains(&it.life);
        for world in worlds.iter().filter(|it| !is_wanted(it)) {
            for nonce in world.standing.heard.keys() {
                let is_beyond = |position| world.standing.has_heard_beyond(*nonce, position);
                let is_left = match departures.get(nonce) {
                    Some(&(position, successor)) => {
                        is_beyond(position)
                            && self.cluster_of(world)? != self.cluster_of(successor)?
                    }
                    None => self.departures.get(nonce).copied().is_some_and(is_beyond),
                };
                if is_left {
                    names.insert(world.name.clone());
                    break;
                }
            }
        }
        Ok(names)
    }

    /// A world has had no input since its cluster was lost, which was before another cluster took over one of its worlds.
    pub(super) fn excuse_lost_clusters(&self, worlds: &mut [Planned]) -> Result<()> {
        if !worlds.iter().any(|it| it.ends_early) {
            return Ok(());
        }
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
        for world in worlds.iter_mut().filter(|it| it.ends_early) {
            world.ends_early = self.cluster_of(world)?.is_none_or(|it| !lost.contains(&it));
        }
        Ok(())
    }

    fn cluster_of(&self, world: &Planned) -> Result<Option<FoundingId>> {
        Ok(self.life_of(world)?.birth()?.map(|it| it.cluster))
    }
}
