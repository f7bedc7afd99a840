//! The settings of a world that is taken back to a time. That undoes play, and not what the operator has since decided
//! of the world's access and quota.

use anyhow::Result;
use reprise_archive::Archive;
use reprise_types::Position;
use reprise_types::settings::WorldSettings;

use super::Recordings;
use crate::restore::{Facts, LifeId, Planned};
use crate::{Past, Point};

impl Recordings {
    /// The world `is_listed` if its settings are those that a directory had.
    pub(super) fn update_settings(
        &self,
        world: &mut Planned,
        at: Point,
        is_listed: bool,
    ) -> Result<()> {
        let life = self.life(&world.from)?;
        if let Some(archive) = life.present().filter(|_| is_listed) {
            let latest = self.latest_settings(world, &archive.archive, at)?;
            world.settings.testers = latest.testers;
            world.settings.template = latest.template;
            world.settings.quota_bytes = latest.quota_bytes.or(world.settings.quota_bytes);
        }
        // Damage after the point stops no restore, and leaves the quota as it was there.
        let is_lifted = |it: &Past| it.has_lifted_quota(world.position).unwrap_or(false);
        if world.settings.quota_bytes.is_some() && life.pasts().next().is_some_and(is_lifted) {
            world.settings.quota_bytes = None;
        }
        Ok(())
    }

    /// The life's own files count only if they are later than the directory at the point, since the latest may be lost.
    fn latest_settings(&self, world: &Planned, life: &Archive, at: Point) -> Result<WorldSettings> {
        let stamp = life.settings_stamp()?.map(|(_, position)| position);
        let listed = self.listed_settings(&world.from, at)?;
        let known = match listed.filter(|(position, _)| Some(*position) >= stamp) {
            Some((_, settings)) => settings,
            None if stamp.is_some() => return Ok(life.settings()?),
            None => world.settings.clone(),
        };
        // The mark has no stamp, so it may be of a closing after the point.
        Ok(match known.testers.is_none() && life.is_marked_closed()? {
            true => WorldSettings {
                testers: life.settings()?.testers,
                ..known
            },
            false => known,
        })
    }

    /// Where the directory of a life's own cluster stood at a point, and the settings that it listed the life with.
    fn listed_settings(
        &self,
        life: &LifeId,
        at: Point,
    ) -> Result<Option<(Position, WorldSettings)>> {
        let Some(birth) = self.birth(life)? else {
            return Ok(None);
        };
        let directory = self.directories.peek(&(birth.cluster, at));
        Ok(directory.and_then(|it| it.state()).and_then(|it| {
            reprise_directory::world(&it.tables, birth.id).filter(|it| it.nonce == life.nonce)?;
            Some((
                it.position,
                reprise_directory::settings(&it.tables, birth.id),
            ))
        }))
    }
}
