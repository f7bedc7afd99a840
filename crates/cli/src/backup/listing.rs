//! The worlds that a cluster from before revision 8 had at some point. Its archive has no directory, so every folder is read.
//!
//! Nothing there records what an earlier restore undid. Where that could matter, the listing is refused and not guessed at.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use reprise_archive::{Archive, Birth};
use reprise_past::restore::{Facts, Listing, Wanted};
use reprise_past::{Point, last_time};
use reprise_types::{FoundingId, Timestamp};

use super::choice::{id_of, named_life, note_missing_terms, place_at, was_deleted};
use super::jobs::{REQUESTS, side_by_side};
use super::rewind::rewound_id;
use crate::past::Source;
use crate::past::lives::{self, Lineage};

/// Beyond the margin of a restore, for the differences between the nodes' clocks.
const CLOCK_MARGIN: Duration = Duration::from_secs(30);

pub(super) struct Lister<'a> {
    pub source: &'a Source,
    pub facts: &'a dyn Facts,
    pub at: Point,
    /// How far behind the others a world's archive may be.
    pub margin: Duration,
    pub jobs: u8,
    /// Only this cluster's lives are listed.
    pub cluster: Option<FoundingId>,
    /// No doubt about these names holds up the others.
    pub except: &'a BTreeSet<String>,
    /// Whether the operator vouches that every deletion with no date came before the time.
    pub assumes_deleted: bool,
    pub accepts_loss: bool,
}

/// One life that may be listed.
struct Entry {
    name: String,
    life: Archive,
    birth: Option<Birth>,
    kind: Kind,
    /// Whether the name had an earlier life that was never deleted, and so was lost with its cluster.
    follows_a_loss: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    /// It had the name at the point.
    Present,
    /// --life gives it.
    Chosen,
    /// It had been created by the point, but the archive has no module for it.
    Unopened,
    /// It had been deleted by the point.
    Deleted,
}

impl Lister<'_> {
    pub(super) fn list(&self) -> Result<Listing> {
        let names = Archive::worlds(&*self.source.bucket()?)?;
        let entries = side_by_side(&names, self.jobs, |name| match self.entries_of(name) {
            Err(_) if self.except.contains(name) => Ok(Vec::new()),
            entries => entries
                .with_context(|| format!("cannot list `{name}`; mend it, or name it in --except")),
        })?;
        let (deleted, mut listed): (Vec<_>, Vec<_>) =
            (entries.into_iter().flatten()).partition(|it| it.kind == Kind::Deleted);
        self.check_dated(&deleted, &listed)?;
        self.check_no_rewind(&deleted, &listed)?;

        let cluster = self.one_cluster(&listed)?;
        // Any other is the stub of a restore, or a world of a cluster that an earlier restore replaced.
        listed
            .retain(|it| it.kind != Kind::Unopened || cluster.is_none() || it.cluster() == cluster);
        listed.retain(|it| !self.except.contains(&it.name) || it.cluster() == cluster);
        let doubtful = self.doubtful(&listed)?;
        listed.retain(|it| !doubtful.contains(&it.name));
        let left_behind = self.left_behind(&listed)?;
        listed.retain(|it| !left_behind.contains(&it.name));
        if listed.iter().any(|it| it.birth.is_none()) {
            note_missing_terms();
        }
        let mut deleted = wanted(self.lately_deleted(deleted, &listed, cluster)?)?;
        let worlds = wanted(listed)?;
        self.name_after_successors(&mut deleted, &worlds)?;
        Ok(Listing {
            cluster,
            worlds,
            deleted,
            names,
        })
    }

    /// A deleted world must not come back beside one that has taken its place. It cannot if it wants that one's name.
    fn name_after_successors(&self, deleted: &mut [Wanted], listed: &[Wanted]) -> Result<()> {
        let possible = (listed.iter().chain(&*deleted)).filter(|_| !deleted.is_empty());
        let links = side_by_side(possible, self.jobs, |world| {
            // If it cannot be read, the plan says why.
            let parent = self.facts.parent(&world.from).unwrap_or_default();
            Ok(parent.map(|it| (it.0.nonce, world.from.clone())))
        })?;
        let children = BTreeMap::from_iter(links.into_iter().flatten());
        for world in deleted {
            let line = successors(children.get(&world.from.nonce), |it| {
                children.get(&it.nonce)
            });
            if let Some(last) = line.take(children.len()).last() {
                world.name.clone_from(&last.name);
            }
        }
        Ok(())
    }

    /// The life that had the name at the point if one did, after those that had been deleted by then.
    fn entries_of(&self, name: &str) -> Result<Vec<Entry>> {
        let entry = |life: Archive, kind| {
            let (name, birth) = (name.to_owned(), life.birth()?);
            anyhow::Ok(Entry {
                name,
                life,
                birth,
                kind,
                follows_a_loss: false,
            })
        };
        let mut lives = self.source.lives(name)?;
        if let Some(life) = named_life(self.source, name, &lives)? {
            return Ok(vec![entry(life, Kind::Chosen)?]);
        }
        if self.cluster.is_some() {
            lives.retain(|it| {
                it.birth()
                    .map_or(true, |it| it.map(|it| it.cluster) == self.cluster)
            });
        }
        let lineage = Lineage::of(name, &lives)?;
        let place = place_at(name, &lineage, self.at, self.facts, |it| {
            was_deleted(it, self.at)
        })?;

        let mut entries = Vec::new();
        let so_far = &lineage.worlds[..place.map_or(0, |it| it + 1)];
        for world in so_far {
            if was_deleted(world.present(), self.at)? {
                entries.push(entry(world.present().clone(), Kind::Deleted)?);
            }
        }
        if let Some(place) = place {
            let life = lineage.life_of(place).context(lives::ADVICE)?;
            if !was_deleted(&life, self.at)? {
                entries.push(Entry {
                    follows_a_loss: entries.len() + 1 < so_far.len(),
                    ..entry(life, Kind::Present)?
                });
                return Ok(entries);
            }
        }
        let unopened = lineage
            .may_have_run()?
            .into_iter()
            .map(|it| entry(it, Kind::Unopened));
        let mut unopened = unopened.collect::<Result<Vec<_>>>()?;
        let born = |it: &Entry| it.birth.as_ref().map(|it| it.time);
        unopened
            .retain(|it| born(it).is_some_and(|born| self.at.time().is_none_or(|it| born <= it)));
        entries.extend(unopened.into_iter().max_by_key(born));
        Ok(entries)
    }

    /// Fails for the worlds that would be left out although nothing shows that they were deleted before the time.
    fn check_dated(&self, deleted: &[Entry], listed: &[Entry]) -> Result<()> {
        let Some(time) = self.at.time().filter(|_| !self.assumes_deleted) else {
            return Ok(());
        };
        let taken = BTreeSet::from_iter(listed.iter().map(|it| &it.name).chain(self.except));
        let gone = deleted.iter().filter(|it| !taken.contains(&it.name));
        let unsure = side_by_side(gone, REQUESTS, |it| {
            Ok(it.life.was_deleted_by(time)?.is_none().then_some(&*it.name))
        })?;
        let unsure = BTreeSet::from_iter(unsure.into_iter().flatten());
        ensure!(
            unsure.is_empty(),
            "the archive does not say whether these worlds were deleted before that time or after it: {}. Give --life for \
             each that was live then, and --assume-deleted for the rest",
            Vec::from_iter(unsure).join(", ")
        );
        Ok(())
    }

    /// A rewind deleted a world before it made the new one, and deleted its spare only afterwards.
    fn check_no_rewind(&self, deleted: &[Entry], listed: &[Entry]) -> Result<()> {
        let is_settled = |name: &String| {
            self.except.contains(name)
                || listed
                    .iter()
                    .any(|it| it.name == *name && it.kind != Kind::Unopened)
        };
        for spare in listed.iter().filter(|it| it.kind == Kind::Present) {
            let Some(home) = spare.cluster().zip(rewound_id(&spare.name)) else {
                continue;
            };
            let is_rewound =
                |it: &&Entry| it.birth.as_ref().map(|it| (it.cluster, it.world)) == Some(home);
            if let Some(Entry { name, .. }) = deleted.iter().find(is_rewound) {
                ensure!(
                    is_settled(name),
                    "`{name}` was being rewound; name it in --except, and then run `reprise restore --world {} --as {name}`",
                    spare.name
                );
            }
        }
        Ok(())
    }

    /// Fails if the worlds are of several clusters, since a restore into the later may have undone the earlier's.
    fn one_cluster(&self, listed: &[Entry]) -> Result<Option<FoundingId>> {
        let mut clusters = BTreeMap::<_, Vec<_>>::new();
        for entry in listed
            .iter()
            .filter(|it| it.kind == Kind::Present && !self.except.contains(&it.name))
        {
            if let Some(cluster) = entry.cluster() {
                clusters.entry(cluster).or_default().push(&*entry.name);
            }
        }
        let groups = clusters
            .iter()
            .map(|(cluster, names)| format!("{cluster} has {}", names.join(", ")));
        ensure!(
            clusters.len() < 2 || self.accepts_loss,
            "the worlds are of different clusters, and an earlier restore may have undone those that it left behind: {}. \
             Choose one with --cluster, or name the unwanted worlds in --except, or add --accept-loss",
            Vec::from_iter(groups).join("; ")
        );
        let latest = |entries: &mut dyn Iterator<Item = &Entry>| {
            (entries
                .filter_map(|it| it.birth.as_ref())
                .max_by_key(|it| it.time))
            .map(|it| it.cluster)
        };
        let is_counted = |it: &&Entry| it.cluster().is_some_and(|it| clusters.contains_key(&it));
        Ok(latest(&mut listed.iter().filter(is_counted)).or_else(|| latest(&mut listed.iter())))
    }

    /// Fails if a world has heard from a life that was never deleted, and that a later one of its name has replaced.
    /// Such a world may be excepted. Those are returned, and must not wait to be restored as sound ones do.
    fn doubtful(&self, listed: &[Entry]) -> Result<BTreeSet<String>> {
        let nonces = BTreeMap::from_iter(listed.iter().map(|it| (&it.name, it.life.life().nonce)));
        let doubtful =
            (listed.iter()).filter(|it| !self.accepts_loss || self.except.contains(&it.name));
        let pairs = side_by_side(doubtful, self.jobs, |world| {
            // If it cannot be replayed, the plan says why.
            let standing = self
                .facts
                .standing(&id_of(&world.name, &world.life), self.at);
            for (nonce, peer) in standing.unwrap_or_default().heard {
                let name = &peer.name;
                if nonces.get(name).is_some_and(|it| *it != nonce)
                    && let Some(life) = lives::present_of(&self.source.lives(name)?, nonce)
                    && life.deletion()?.is_none()
                    && (world.cluster().is_none()
                        || life.birth()?.map(|it| it.cluster) == world.cluster())
                {
                    let pair = format!("`{}` with life {} of `{name}`", world.name, life.life());
                    return Ok(Some((world.name.clone(), pair)));
                }
            }
            Ok(None)
        })?;
        let (excepted, pairs): (Vec<_>, Vec<_>) =
            (pairs.into_iter().flatten()).partition(|it| self.except.contains(&it.0));
        let pairs = Vec::from_iter(pairs.into_iter().map(|it| it.1));
        ensure!(
            pairs.is_empty(),
            "some worlds have exchanged messages with a life that was never deleted and is not restored: {}. An \
             earlier restore may have undone the other side. Name the former in --except, choose the latter with \
             --life, or add --accept-loss",
            pairs.join(", ")
        );
        Ok(excepted.into_iter().map(|it| it.0).collect())
    }

    /// Before revision 7 a life did not name its cluster. So this fails if one has had no input since a lost cluster's
    /// other worlds were restored, as it may be one that their restore undid. Those that are excepted are returned.
    fn left_behind(&self, listed: &[Entry]) -> Result<BTreeSet<String>> {
        let (restored, others): (Vec<_>, Vec<_>) = listed.iter().partition(|it| it.follows_a_loss);
        let is_unplaced = |it: &&Entry| it.kind == Kind::Present && it.birth.is_none();
        let unplaced = Vec::from_iter(others.into_iter().filter(is_unplaced));
        let restored = restored.into_iter().filter(|_| !unplaced.is_empty());
        // If one cannot be read, the plan says why.
        let times = side_by_side(restored, self.jobs, |it| {
            Ok(lives::filled_by(&it.life).unwrap_or_default())
        })?;
        let Some(restored_at) = times.into_iter().max().flatten() else {
            return Ok(BTreeSet::new());
        };
        let silent = side_by_side(unplaced, REQUESTS, |it| {
            let last = last_time(&it.life).unwrap_or_default();
            Ok(last
                .is_some_and(|last| last - CLOCK_MARGIN <= restored_at)
                .then_some(it))
        })?;
        let (excepted, silent): (Vec<_>, Vec<_>) =
            (silent.into_iter().flatten()).partition(|it| self.except.contains(&it.name));
        let silent = Vec::from_iter(
            silent
                .iter()
                .map(|it| format!("`{}` ({})", it.name, it.life.life())),
        );
        ensure!(
            silent.is_empty() || self.accepts_loss,
            "a lost cluster has been restored from this archive before, and that may have undone these worlds, which have \
             not been played since: {}. Name the unwanted ones in --except, and give --life for each of the rest, or add \
             --accept-loss",
            silent.join(", ")
        );
        Ok(excepted.into_iter().map(|it| it.name.clone()).collect())
    }

    /// A deletion completes a world's archive at once, while those of its peers are an interval behind. So these may
    /// know of messages that the listed worlds' archives lack. The latest come first.
    fn lately_deleted(
        &self,
        deleted: Vec<Entry>,
        listed: &[Entry],
        cluster: Option<FoundingId>,
    ) -> Result<Vec<Entry>> {
        let ends = side_by_side(listed, REQUESTS, |it| {
            Ok((
                last_time(&it.life).unwrap_or_default(),
                it.life.last_vouched()?,
            ))
        })?;
        // A world's time never goes back, so it may be far ahead of the clocks that date a deletion.
        let leads = ends
            .iter()
            .filter_map(|&(last, vouched)| Some(last?.since(vouched?)));
        let end = ends.iter().filter_map(|it| it.1.or(it.0)).max();
        let asked = self
            .at
            .time()
            .map(|it| it - leads.max().unwrap_or_default());
        let Some(since) = end
            .into_iter()
            .chain(asked)
            .min()
            .map(|it| it - self.margin - CLOCK_MARGIN)
        else {
            return Ok(Vec::new());
        };

        let candidates = (deleted.into_iter())
            .filter(|it| it.cluster() == cluster && !self.except.contains(&it.name));
        let dated = side_by_side(candidates, REQUESTS, |entry| {
            let time = match entry.life.deletion()?.map(|it| it.time) {
                Some(Timestamp(0)) => last_time(&entry.life)?,
                time => time,
            };
            Ok(time.filter(|it| *it >= since).map(|it| (it, entry)))
        })?;
        let mut dated = Vec::from_iter(dated.into_iter().flatten());
        dated.sort_by_key(|it| std::cmp::Reverse(it.0));
        Ok(dated.into_iter().map(|it| it.1).collect())
    }
}

impl Entry {
    fn cluster(&self) -> Option<FoundingId> {
        self.birth.as_ref().map(|it| it.cluster)
    }
}

fn wanted(entries: Vec<Entry>) -> Result<Vec<Wanted>> {
    side_by_side(entries, REQUESTS, |Entry { name, life, .. }| {
        Ok(Wanted {
            from: id_of(&name, &life),
            settings: life.settings()?,
            name,
        })
    })
}
