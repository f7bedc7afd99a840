//! Which life a world that is restored by name comes from, and which settings it takes along.

use anyhow::{Context, Result, bail, ensure};
use reprise_archive::{Archive, Timeline};
use reprise_past::restore::{Facts, LifeId};
use reprise_past::{Past, Point, last_time};
use reprise_types::settings::WorldSettings;
use reprise_types::{FoundingId, Identity, WorldId};

use super::transfer::is_live;
use crate::access::Access;
use crate::api::Target;
use crate::past::lives::{self, Lineage};
use crate::past::{Namesakes, Source};

/// One world's past, in the archive or in a data folder.
pub(super) struct Origin {
    pub life: LifeId,
    /// There is none for a data folder.
    pub archive: Option<Archive>,
    /// The cluster and the id that a data folder gives it.
    pub home: Option<(FoundingId, WorldId)>,
    pub settings: WorldSettings,
}

impl Origin {
    /// Without --life, it fails if several worlds have had the name, unless `facts` are given to choose among them.
    pub(super) fn choose(
        source: &Source,
        name: &str,
        at: Point,
        facts: Option<&dyn Facts>,
    ) -> Result<Self> {
        if source.is_folder() {
            return Self::in_folder(source, name);
        }
        let lives = source.lives(name)?;
        let life = match (named_life(source, name, &lives)?, facts) {
            (Some(life), _) => life,
            (None, Some(facts)) if lives.len() > 1 => {
                let lineage = Lineage::of(name, &lives)?;
                let place = place_at(name, &lineage, at, facts, |_| Ok(false))?;
                let place = place.with_context(|| format!("`{name}` had no module by then"))?;
                lineage.life_of(place).context(lives::ADVICE)?
            }
            (None, _) => lives::choose(&source.bucket()?, name, Namesakes::Refuse)?,
        };
        Self::in_archive(name, source.with_heartbeats(life), at)
    }

    fn in_archive(name: &str, life: Archive, at: Point) -> Result<Self> {
        let mut settings = life.settings()?;
        if let Some(deletion) = life.deletion()?
            && was_deleted(&life, at)?
        {
            // A match that has ended is brought back to be looked at, and must not expire again.
            settings.match_of = None;
            if life.end()? < deletion.last {
                eprintln!("note: `{name}` was deleted before the archive had the end of its log");
            }
        }
        if life.birth()?.is_none() {
            note_missing_terms();
        }
        Ok(Self {
            life: id_of(name, &life),
            archive: Some(life),
            home: None,
            settings,
        })
    }

    fn in_folder(source: &Source, name: &str) -> Result<Self> {
        let data = source.folder().expect("the source is a folder");
        let (nonce, home, settings) = match reprise_server::read_kept_world(data, name)? {
            Some(kept) => (
                kept.row.nonce,
                kept.cluster.map(|it| (it, kept.row.id)),
                kept.settings,
            ),
            // Its state says which life it is, once it has been told. It may have been closed, and so is taken to be.
            None => {
                let opened = source.open(name, Namesakes::Refuse)?.opened()?;
                let told = opened
                    .map(|it| it.outside().address.nonce)
                    .filter(|it| *it != 0);
                let testers = Some(Vec::new());
                (
                    told.unwrap_or_else(rand::random),
                    None,
                    WorldSettings {
                        testers,
                        ..WorldSettings::default()
                    },
                )
            }
        };
        Ok(Self {
            life: LifeId {
                name: name.to_owned(),
                nonce,
            },
            archive: None,
            home,
            settings,
        })
    }

    pub(super) fn timeline(&self) -> Option<Timeline> {
        self.archive.as_ref().map(Archive::life)
    }

    pub(super) fn open(&self, source: &Source) -> Result<Past> {
        match &self.archive {
            Some(life) => source.open_life(life.clone()),
            None => source.open(&self.life.name, Namesakes::Refuse),
        }
    }

    /// A new world is closed if the one that it comes from is, or the one whose name it takes.
    pub(super) fn testers_for(
        &self,
        new: &Target,
        source: &Source,
    ) -> Result<Option<Vec<Identity>>> {
        let own = &self.settings.testers;
        let old = Target::named(self.life.name.clone(), new.cluster.clone());
        for world in [new, &old]
            .into_iter()
            .filter(|it| !it.cluster.urls.is_empty())
        {
            match Access::of(world) {
                Ok(Access::Open) => {}
                // A token need not be for the old name, which may be another tenant's in this cluster.
                Err(refusal) if refusal.is_not_found() || refusal.is_forbidden() => {}
                // A copy that was cut short may have been made, and not yet been given its testers.
                Ok(Access::Closed(none))
                    if none.is_empty()
                        && own.is_some()
                        && world.world != old.world
                        && !is_live(world)? => {}
                closed => return Ok(closed?.testers()),
            }
        }
        // A folder has said whether that world was closed, and the archive may be what has failed.
        if own.is_some() || self.archive.is_none() && new.world == old.world {
            return Ok(own.clone());
        }
        let name = &new.world;
        (self.last_testers(name, source)).with_context(|| {
            format!("cannot tell whether the last `{name}` was closed; give --open or --closed")
        })
    }

    /// A name is taken over only once its world has been deleted, and by then only the archive knows of that.
    fn last_testers(&self, name: &str, source: &Source) -> Result<Option<Vec<Identity>>> {
        let (lives, own) = (source.lives(name)?, self.timeline());
        let mut is_any_closed = false;
        for life in lives.iter().filter(|it| Some(it.life()) != own) {
            is_any_closed |= life.settings()?.testers.is_some();
        }
        if !is_any_closed {
            return Ok(None);
        }
        match Lineage::of(name, &lives)?.worlds.last() {
            Some(last) => Ok(last.present().settings()?.testers),
            None => Ok(None),
        }
    }
}

pub(super) fn id_of(name: &str, life: &Archive) -> LifeId {
    LifeId {
        name: name.to_owned(),
        nonce: life.life().nonce,
    }
}

/// The one of a name's lives that --life gives, if it gives any.
pub(super) fn named_life(
    source: &Source,
    name: &str,
    lives: &[Archive],
) -> Result<Option<Archive>> {
    let mut named = lives.iter().filter(|it| source.life.contains(&it.life()));
    let life = named.next().cloned();
    ensure!(named.next().is_none(), "--life names two lives of `{name}`");
    Ok(life)
}

/// Fails if --life gives a life that none of these names has had.
pub(super) fn check_lives<'a>(source: &Source, names: impl Iterator<Item = &'a str>) -> Result<()> {
    let mut unknown = source.life.clone();
    for name in names {
        if unknown.is_empty() {
            break;
        }
        let lives = source.lives(name)?;
        unknown.retain(|life| lives.iter().all(|it| it.life() != *life));
    }
    match unknown.first() {
        Some(life) => bail!(
            "the archive has no life {life} of a world that is to be restored; see `reprise backups`"
        ),
        None => Ok(()),
    }
}

/// The place of the last of a name's worlds that had a module by the point, or for which `had_ended` is true.
pub(super) fn place_at(
    name: &str,
    lineage: &Lineage,
    at: Point,
    facts: &dyn Facts,
    had_ended: impl Fn(&Archive) -> Result<bool>,
) -> Result<Option<usize>> {
    for (place, world) in lineage.worlds.iter().enumerate().rev() {
        let life = world.present();
        // If it cannot be replayed, the plan says why.
        let is_open = || (facts.standing(&id_of(name, life), at).ok()).is_none_or(|it| it.is_open);
        if at.time().is_none() || had_ended(life)? || is_open() {
            return Ok(Some(place));
        }
    }
    Ok(None)
}

/// Whether a life had been deleted by the point, or may have been.
pub(super) fn was_deleted(life: &Archive, at: Point) -> Result<bool> {
    Ok(match at.time() {
        Some(time) => life.was_deleted_by(time)? != Some(false) && last_time(life)? <= Some(time),
        None => life.deletion()?.is_some(),
    })
}

/// For a life with no record of its birth, which has none of its terms either.
pub(super) fn note_missing_terms() {
    static NOTE: std::sync::Once = std::sync::Once::new();
    NOTE.call_once(|| {
        eprintln!(
            "note: an archive from before revision 7 does not say which worlds were templates or matches. Run \
             `reprise world template` for each template, and delete its old matches when they are over"
        );
    });
}
