//! What an accepted loss of the directory gives up, as far as the archive knows: whole worlds, and changes to the
//! settings of the rest.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use reprise_archive::{Archive, Bucket, Timeline};
use reprise_node::survey::Survey;
use reprise_types::settings::WorldSettings;
use reprise_types::{FoundingId, Position, WorldId};
use serde_json::{Value as Json, json};

use crate::access::Access;
use crate::api::{Cluster, Target};
use crate::backup::jobs::side_by_side;
use crate::backup::settings;

/// How many names are looked up at once.
const JOBS: u8 = 32;

pub(super) struct DirectoryLoss {
    bucket: Arc<dyn Bucket>,
    cluster: FoundingId,
    /// The worlds that the directory keeps.
    kept: BTreeMap<String, WorldId>,
    /// The settings of those that the archive has from beyond what the directory keeps.
    changed: BTreeMap<String, WorldSettings>,
    /// Those of them that were closed, and may not be now.
    to_close: Vec<String>,
    /// Those that have been closed again.
    closed: Vec<String>,
    /// The worlds that it does not keep.
    unlisted: BTreeMap<String, Timeline>,
}

impl DirectoryLoss {
    /// It must be called before the loss is accepted, after which the worlds archive their older settings again.
    pub(super) fn foresee(bucket: Option<&Arc<dyn Bucket>>, survey: &Survey) -> Result<Self> {
        let founding = survey.0.iter().find_map(|it| it.founding);
        let worlds = survey.worlds().filter(|it| it.0 != WorldId::DIRECTORY);
        let mut loss = Self {
            bucket: bucket.context("no archive was read")?.clone(),
            cluster: founding.context("the nodes do not say which cluster they are")?,
            kept: worlds.map(|(id, name)| (name.to_owned(), id)).collect(),
            changed: BTreeMap::new(),
            to_close: Vec::new(),
            closed: Vec::new(),
            unlisted: BTreeMap::new(),
        };
        let stamp = survey.0.iter().map(|it| it.stamp).max();
        let changed = side_by_side(&loss.kept, JOBS, |(name, id)| {
            Ok(loss
                .lost_settings(name, *id, stamp)?
                .map(|it| (name.clone(), it)))
        })?;
        loss.changed = changed.into_iter().flatten().collect();
        let closed = loss.changed.iter().filter(|it| it.1.testers.is_some());
        loss.to_close = closed.map(|it| it.0.clone()).collect();
        Ok(loss)
    }

    /// The settings that a kept world had beyond the directory's `stamp`. It may have been deleted there, and another have
    /// taken its name. If any of those was closed, so is this one.
    fn lost_settings(
        &self,
        name: &str,
        id: WorldId,
        stamp: Option<(u64, Position)>,
    ) -> Result<Option<WorldSettings>> {
        let mut lost = None;
        for (its_id, life) in self.lives(name)?.split_off(&id) {
            if life.settings_stamp()? > stamp {
                let settings = life.settings()?;
                if its_id == id || settings.testers.is_some() {
                    lost = Some(settings);
                }
            }
        }
        Ok(lost)
    }

    /// The last era of each life that this cluster has archived under a name.
    fn lives(&self, name: &str) -> Result<BTreeMap<WorldId, Archive>> {
        let mut own = BTreeMap::new();
        for life in Archive::lives(&self.bucket, name)? {
            if let Some(birth) = life.birth()?.filter(|it| it.cluster == self.cluster) {
                own.insert(birth.world, life);
            }
        }
        Ok(own)
    }

    /// The last of those, unless it was deleted.
    fn undeleted(&self, name: &str) -> Result<Option<(WorldId, Archive)>> {
        Ok(match self.lives(name)?.pop_last() {
            Some((_, life)) if life.deletion()?.is_some() => None,
            last => last,
        })
    }

    pub(super) fn has_worlds_to_close(&self) -> bool {
        !self.to_close.is_empty()
    }

    /// Closes each world whose closing was lost, since it may hold what players must not see. It may be repeated.
    pub(super) fn close_again(&mut self, cluster: &Cluster) {
        self.to_close.retain(|name| {
            let (world, lost) = (
                Target::named(name.clone(), cluster.clone()),
                &self.changed[name],
            );
            if let Err(refusal) = Access::with(lost.testers.as_deref()).give_to(&world) {
                return !refusal.is_not_found();
            }
            if settings::of(&world).is_ok_and(|it| it == *lost) {
                self.changed.remove(name);
            }
            self.closed.push(name.clone());
            false
        });
    }

    /// This reads every name in the archive, so it is left until the worlds serve.
    pub(super) fn find_unlisted(mut self) -> Result<Self> {
        let found = side_by_side(Archive::worlds(&*self.bucket)?, JOBS, |name| {
            let life = self
                .undeleted(&name)?
                .filter(|it| self.kept.get(&name) < Some(&it.0));
            Ok(life.map(|it| (name, it.1.life())))
        })?;
        self.unlisted = found.into_iter().flatten().collect();
        Ok(self)
    }

    /// As JSON, and as lines that each follow a line break.
    pub(super) fn describe(loss: &Result<Self>) -> (Json, String) {
        match loss {
            Ok(loss) => (loss.json(), loss.text()),
            Err(problem) => (
                json!({"problem": format!("{problem:#}")}),
                format!(
                    "\na world that was made after what the directory keeps is given up, and one that was closed \
                     after that is open; they cannot be named, since {problem:#}"
                ),
            ),
        }
    }

    fn json(&self) -> Json {
        let unlisted = self
            .unlisted
            .iter()
            .map(|(name, life)| (name, life.to_string()));
        json!({
            "unlisted": Json::from_iter(unlisted),
            "settings_lost": Vec::from_iter(self.changed.keys()),
            "closed_again": self.closed,
        })
    }

    fn text(&self) -> String {
        let unlisted = self.unlisted.iter().map(|(name, life)| {
            let replace = if self.kept.contains_key(name) { " --replace" } else { "" };
            format!(
                "\nthe directory gives up the world {name}, unless that was deleted by force; \
                 `reprise restore --world {name} --life {life}{replace}` brings it back, with --accept-loss if it can \
                 exchange messages"
            )
        });
        let changed = self.changed.iter().map(|(name, settings)| {
            let access = if settings.testers.is_some() { "closed" } else { "open" };
            format!("\nthe directory gives up a change to the testers, quota or terms of {name}, which was {access}")
        });
        let closed = (self.closed.iter())
            .map(|name| format!("\n{name} has been closed again, as the archive has it"));
        unlisted.chain(changed).chain(closed).collect()
    }
}

#[cfg(test)]
mod tests {
    use reprise_archive::{Deletion, Facts, MemoryBucket};
    use reprise_types::Timestamp;

    use super::*;

    /// The kept world has been deleted and replaced. Each life has settings that close it or not, at some position.
    fn is_closed_again(lives: [(bool, u64); 2]) -> bool {
        let loss = DirectoryLoss {
            bucket: Arc::new(MemoryBucket::default()),
            cluster: FoundingId(1),
            kept: BTreeMap::new(),
            changed: BTreeMap::new(),
            to_close: Vec::new(),
            closed: Vec::new(),
            unlisted: BTreeMap::new(),
        };
        for (id, (is_closed, position)) in (1..).zip(lives) {
            let settings = WorldSettings {
                testers: is_closed.then(Vec::new),
                ..WorldSettings::default()
            };
            let facts = Facts {
                home: Some((loss.cluster, WorldId(id), Timestamp(1))),
                settings: Some(((0, Position(position)), settings)),
                deletion: (id == 1).then(Deletion::default),
            };
            let life = Archive::new(loss.bucket.clone(), "w", Timeline::first(id));
            life.record(&facts, &Facts::default()).unwrap();
        }
        let lost = loss.lost_settings("w", WorldId(1), Some((0, Position(5))));
        lost.unwrap().is_some_and(|it| it.testers.is_some())
    }

    #[test]
    fn a_world_is_closed_again_if_it_or_its_successor_was_closed_in_what_is_lost() {
        assert!(is_closed_again([(true, 6), (true, 7)]));
        assert!(is_closed_again([(true, 6), (false, 7)]));
        assert!(is_closed_again([(false, 2), (true, 7)]));
        assert!(!is_closed_again([(false, 2), (false, 7)]));
    }
}
