//! Which life a world that is restored by name comes from, and which settings it takes along.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use reprise_archive::{Archive, Timeline};
use reprise_directory::Ledger;
use reprise_past::restore::{Facts, LifeId, last_settings_of_line};
use reprise_past::{Past, Point, last_time};
use reprise_types::settings::WorldSettings;
use reprise_types::{FoundingId, WorldId};

use super::settings;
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

/// Where to read what became of a line, for a new world that takes the old one's place.
#[derive(Clone, Copy)]
pub(super) struct Records<'a> {
    /// That of the cluster to restore into.
    pub ledger: &'a Ledger,
    /// It has the directories of the clusters that came before.
    pub archive: Option<&'a dyn Facts>,
}

impl Origin {
    /// Without --life, it fails if several worlds have had the name, unless `facts` are given to choose among them.
    pub(super) fn choose(
        source: &Source,
        name: &str,
        at: Point,
        facts: Option<&dyn Facts>,
        records: Option<Records<'_>>,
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
        Self::in_archive(name, source.with_heartbeats(life), at, records)
    }

    fn in_archive(
        name: &str,
        life: Archive,
        at: Point,
        records: Option<Records<'_>>,
    ) -> Result<Self> {
        let mut settings = life.settings()?;
        if let Some(deletion) = life.deletion()?
            && was_deleted(&life, at)?
        {
            // A match that has ended is brought back to be looked at, and must not expire again.
            if settings.match_of.is_some() && !goes_on_as_match(name, &life, records)? {
                settings.match_of = None;
            }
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

    /// What it brings to a new world of this name.
    pub(super) fn settings_as(&self, name: &str) -> WorldSettings {
        match name == self.life.name {
            true => self.settings.clone(),
            false => settings::under_another_name(self.settings.clone()),
        }
    }
}

/// The nonce of the first life of a life's line. One that has no row says itself where it came from.
pub(super) fn line_of(ledger: Option<&Ledger>, facts: &dyn Facts, life: &LifeId) -> Result<u64> {
    let (mut life, mut seen) = (life.clone(), BTreeSet::new());
    while seen.insert(life.nonce) {
        if let Some(row) = ledger.and_then(|it| it.life(life.nonce)) {
            return Ok(row.line);
        }
        life = facts.parent(&life)?.map_or(life, |it| it.0);
    }
    Ok(life.nonce)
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

/// Whether a life's line is still a match, live or pending. A restore deletes the life that it replaces, and ends no match.
fn goes_on_as_match(name: &str, life: &Archive, records: Option<Records<'_>>) -> Result<bool> {
    let Some(Records { ledger, archive }) = records else {
        return Ok(false);
    };
    let Some(row) = ledger.life(life.life().nonce) else {
        let last = archive.map(|it| last_settings_of_line(it, ledger.cluster, &id_of(name, life)));
        let last = last.transpose().with_context(|| {
            format!(
                "cannot tell whether the match `{name}` had ended; give it another name with --as"
            )
        })?;
        return Ok(last.flatten().is_some_and(|it| it.match_of.is_some()));
    };
    if let Some(pending) = ledger.pending.get(name).filter(|it| it.line == row.line) {
        return Ok(pending.terms.0.match_of.is_some());
    }
    let mut worlds = ledger.worlds.values();
    let Some(live) = worlds.find(|it| it.line == row.line && it.name == name) else {
        return Ok(false);
    };
    // It may be fenced by now, so its archive is asked.
    let first = life.in_life(Timeline::first(live.nonce));
    let present = first.sequels()?.pop().unwrap_or(first);
    Ok(present.settings()?.match_of.is_some())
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use reprise_archive::{Deletion, MemoryBucket};
    use reprise_directory::{Life, PendingName};
    use reprise_types::settings::MatchTerms;
    use reprise_types::{Identity, LogIndex, Position, Timestamp};

    use super::*;

    const NAME: &str = "arena--x";

    fn terms(is_match: bool) -> WorldSettings {
        let terms = MatchTerms {
            template: None,
            creator: Identity::OWNER,
            expire_after_s: 600,
        };
        WorldSettings {
            match_of: is_match.then_some(terms),
            ..WorldSettings::default()
        }
    }

    fn record(life: &Archive, is_match: bool, deletion: Option<Deletion>) {
        let facts = reprise_archive::Facts {
            home: Some((FoundingId(1), WorldId(life.life().nonce), Timestamp(1))),
            settings: Some(((0, Position(1)), terms(is_match))),
            deletion,
        };
        life.record(&facts, &Default::default()).unwrap();
    }

    #[test]
    fn a_deleted_life_is_restored_as_a_match_only_while_its_line_goes_on_as_one() {
        let row = |nonce| Life::first(NAME, nonce, FoundingId(1), WorldId(nonce));
        for (is_match, line) in [(true, 1), (false, 1), (true, 2)] {
            let old = Archive::new(Arc::<MemoryBucket>::default(), NAME, Timeline::first(1));
            let (last, time) = (LogIndex(0), Timestamp(2));
            record(&old, true, Some(Deletion { last, time }));
            record(&old.in_life(Timeline::first(2)), is_match, None);
            let stays_a_match = |ledger: Option<&Ledger>| {
                let archive = None;
                let records = ledger.map(|ledger| Records { ledger, archive });
                let origin = Origin::in_archive(NAME, old.clone(), Point::End, records).unwrap();
                origin.settings.match_of.is_some()
            };

            let mut ended = Ledger::default();
            ended.lives.insert(1, row(1));
            let (mut live, mut pending) = (ended.clone(), ended.clone());
            live.worlds.insert(2, Life { line, ..row(2) });
            let (name, terms) = (NAME.to_owned(), terms(is_match).into());
            (pending.pending).insert(name.clone(), PendingName { name, line, terms });

            let goes_on = is_match && line == 1;
            assert_eq!(
                [None, Some(&ended), Some(&live), Some(&pending)].map(stays_a_match),
                [false, false, goes_on, goes_on]
            );
        }
    }
}
