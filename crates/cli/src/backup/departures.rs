//! Where earlier restores have left the histories that they came from. What a history had beyond that is undone.
//!
//! A copy takes no world's place, so it ends no history: neither its original's, nor any that the original came from.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use reprise_archive::Archive;
use reprise_past::{Point, Standing, Unrecorded};
use reprise_types::FoundingId;
use reprise_types::input::{Ancestor, Succession};
use reprise_world::World;

use super::jobs::side_by_side;
use super::plan::{Planned, Planner};
use crate::past::lives::{is_unopened, present_of};

/// By the nonces of those histories. Of several from one, the latest counts.
#[derive(Clone, Default)]
pub(super) struct Departures(pub BTreeMap<u64, Departure>);

#[derive(Clone)]
pub(super) struct Departure {
    pub from: Ancestor,
    /// The name of the last world that comes from there.
    pub heir: String,
    /// Whether that world does so directly.
    pub is_direct: bool,
    /// The name and the nonce of the one that does.
    pub successor: (String, u64),
}

/// The ancestors whose place a world has taken.
pub(super) fn forebears(ancestors: &[Ancestor]) -> &[Ancestor] {
    let mut runs = ancestors.rsplit(|it| it.succession == Succession::Copy);
    runs.next().unwrap_or_default()
}

impl Departures {
    pub(super) fn add(&mut self, name: &str, nonce: u64, ancestors: &[Ancestor]) {
        let forebears = forebears(ancestors);
        for (place, it) in forebears.iter().enumerate() {
            let next = forebears.get(place + 1);
            if (self.0.get(&it.nonce)).is_none_or(|other| other.from.position < it.position) {
                let successor = next.map_or((name, nonce), |it| (&it.name, it.nonce));
                let departure = Departure {
                    from: it.clone(),
                    heir: name.to_owned(),
                    is_direct: next.is_none(),
                    successor: (successor.0.to_owned(), successor.1),
                };
                self.0.insert(it.nonce, departure);
            }
        }
    }

    pub(super) fn without_heirs(mut self, names: &[String]) -> Self {
        let names = BTreeSet::from_iter(names);
        self.0.retain(|_, it| !names.contains(&it.heir));
        self
    }

    /// Those that a state has heard beyond.
    pub(super) fn outlived_by<'a>(
        &'a self,
        state: &'a Standing,
    ) -> impl Iterator<Item = &'a Departure> {
        let known = state.heard.keys().filter_map(|it| self.0.get(it));
        known.filter(|it| state.has_heard_beyond(it.from.nonce, it.from.position))
    }
}

impl Planner<'_> {
    /// Adds those of the worlds' peers that were restored in another cluster, and are no longer there to say so. One
    /// counts only if it has left something `lasting` in a world that remains, since it may be of a restore that was
    /// given up whole. Any counts for a world that is `stranded`.
    pub(super) fn add_former_heirs(
        &self,
        departures: &mut Departures,
        worlds: &[&Planned],
        is_present: impl Fn(u64) -> bool + Sync,
        lasting: &BTreeSet<u64>,
        stranded: &BTreeSet<String>,
    ) -> Result<()> {
        let is_unknown = |it: &u64| !departures.0.contains_key(it) && !is_present(*it);
        let worlds = (worlds.iter())
            .filter(|it| !self.source.is_folder() && it.standing.heard.keys().any(is_unknown));
        let peers = side_by_side(worlds, self.jobs, |world| {
            let terms = (self.cluster_of(world)?, stranded.contains(&world.name));
            let unknown = world.peers()?.into_iter().filter(|it| is_unknown(&it.0));
            Ok(Vec::from_iter(unknown.map(|it| (it, terms))))
        })?;
        let peers = BTreeSet::from_iter(peers.concat());
        let found = side_by_side(
            &peers,
            self.jobs,
            |((nonce, name), (cluster, is_stranded))| {
                let mut heirs = Vec::new();
                for life in self.source.lives(name)? {
                    let own = life.life().nonce;
                    if own == *nonce
                        || !(*is_stranded || lasting.contains(&own))
                        || life.birth()?.map(|it| it.cluster) == *cluster
                        || is_unopened(&life)?
                    {
                        continue;
                    }
                    let past = self.source.open_life(life)?;
                    if let Some(opened) = past.opened()?
                        && forebears(opened.ancestors())
                            .iter()
                            .any(|it| it.nonce == *nonce)
                    {
                        heirs.push((name, own, opened.ancestors().to_vec()));
                    }
                }
                Ok(heirs)
            },
        )?;
        for (name, nonce, ancestors) in found.into_iter().flatten() {
            departures.add(name, nonce, &ancestors);
        }
        Ok(())
    }

    /// Whether the restore was into another cluster than this. The worlds of its own have been played on beside it.
    pub(super) fn is_elsewhere(
        &self,
        departure: &Departure,
        cluster: Option<FoundingId>,
    ) -> Result<bool> {
        Ok(match self.successor_in(departure)? {
            Some(life) => life.birth()?.map(|it| it.cluster) != cluster,
            None => departure.is_direct,
        })
    }

    pub(super) fn successor_in(&self, departure: &Departure) -> Result<Option<Archive>> {
        self.life_with(&departure.successor.0, departure.successor.1)
    }

    pub(super) fn life_with(&self, name: &str, nonce: u64) -> Result<Option<Archive>> {
        Ok(present_of(&self.source.lives(name)?, nonce).cloned())
    }

    /// The lives that the archive has of a world's forebears.
    pub(super) fn lives_of_forebears(&self, world: &Planned) -> Result<Vec<(Ancestor, Archive)>> {
        let mut found = Vec::new();
        for namesakes in world
            .forebears
            .chunk_by(|one, other| one.name == other.name)
        {
            let lives = self.source.lives(&namesakes[0].name)?;
            let with_life =
                |it: &Ancestor| Some((it.clone(), present_of(&lives, it.nonce)?.clone()));
            found.extend(namesakes.iter().filter_map(with_life));
        }
        Ok(found)
    }

    /// A restored world depends on all that its forebear had heard, though its state does not say so.
    pub(super) fn replay_forebear(&self, forebear: &Ancestor, life: &Archive) -> Option<Standing> {
        let then = self.world_at(life, forebear).inspect_err(note_unread);
        then.ok().map(|it| Standing::of(&it))
    }

    /// As it was where its successor left it. One from a data folder or a rewind may have more than the archive does.
    pub(super) fn world_at(&self, life: &Archive, forebear: &Ancestor) -> Result<World> {
        let replay = || {
            let past = self.source.open_life(life.clone())?;
            past.state_at(Point::Position(forebear.position))
                .or_else(|error| match error.downcast_ref() {
                    Some(Unrecorded::Later(_)) => life
                        .check_end()
                        .map_err(Into::into)
                        .and_then(|()| past.state_at(Point::End)),
                    _ => Err(error),
                })
        };
        let (name, life) = (&forebear.name, life.life());
        let state = replay()
            .with_context(|| format!("life {life} of `{name}` cannot be compared with its peers"));
        Ok(state?.world)
    }

    pub(super) fn cluster_of(&self, world: &Planned) -> Result<Option<FoundingId>> {
        Ok(self.life_of(world)?.birth()?.map(|it| it.cluster))
    }
}

pub(super) fn note_unread(error: &anyhow::Error) {
    eprintln!("note: {error:#}");
}
