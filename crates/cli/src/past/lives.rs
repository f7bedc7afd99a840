//! Which of a name's lives in the archive is meant. What cannot be read, or cannot be told apart, is an error.
//!
//! Each life records its cluster, its id there, and the lives that the name had before it. Those give the order.
//! Clocks decide only between lives that recorded none of that.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use reprise_archive::{Archive, Birth, Bucket, Timeline};
use reprise_past::{LEAST_SUCCESSOR_POSITION, Point, last_time, may_be_unopened};
use reprise_types::{FoundingId, LogIndex, Timestamp};

use super::{Namesakes, past_of};

pub(crate) const ADVICE: &str = "`reprise backups` lists them, and --life chooses one";

/// The name's last opened world has been replaced, and the archive has no module for the new one.
#[derive(Debug, thiserror::Error)]
#[error("the latest is life {0}, which has yet to open, as far as the archive has it")]
pub(crate) struct Unopened(Timeline);

/// The worlds that have had one name.
pub(crate) struct Lineage {
    name: String,
    /// Those that have had a module, the earliest first.
    pub worlds: Vec<Namesake>,
    /// The lives of the rest.
    pub unopened: Vec<Archive>,
}

/// One of them.
pub(crate) struct Namesake {
    /// In order. It has several if it has lost some of its past.
    lives: Vec<Archive>,
    birth: Option<Birth>,
    /// The last time in each life, if the name has had more than one.
    ends: Vec<Option<Timestamp>>,
}

pub(crate) fn choose(
    bucket: &Arc<dyn Bucket>,
    name: &str,
    namesakes: Namesakes,
) -> Result<Archive> {
    let mut lives = Archive::lives(bucket, name)?;
    let count = lives.len();
    if count > 1 {
        return (Lineage::of(name, &lives).and_then(|it| it.latest(namesakes)))
            .with_context(|| format!("`{name}` has had {count} lives; {ADVICE}"));
    }
    lives.pop().with_context(|| unknown_world(bucket, name))
}

pub(crate) fn unknown_world(bucket: &Arc<dyn Bucket>, name: &str) -> String {
    let known = Archive::worlds(&**bucket).unwrap_or_default().join(", ");
    format!("the archive has no world `{name}`; it has: [{known}]")
}

/// The last life of the world that has this nonce, which is empty if it has yet to be archived.
pub(crate) fn latest_of(bucket: &Arc<dyn Bucket>, name: &str, nonce: u64) -> Result<Archive> {
    let latest = present_of(&Archive::lives(bucket, name)?, nonce).cloned();
    Ok(latest.unwrap_or_else(|| Archive::new(bucket.clone(), name, Timeline::first(nonce))))
}

/// The same among a name's lives, if any has that nonce.
pub(crate) fn present_of(lives: &[Archive], nonce: u64) -> Option<&Archive> {
    lives.iter().rfind(|it| it.life().nonce == nonce)
}

/// Whether it has had no module, as when its restore has not been finished.
pub(crate) fn is_unopened(archive: &Archive) -> Result<bool> {
    Ok(archive.end()? == LogIndex(0)
        || may_be_unopened(archive)? && past_of(Box::new(archive.clone()))?.opened()?.is_none())
}

fn is_of_one_world(one: &Archive, other: &Archive) -> bool {
    one.life().nonce == other.life().nonce
}

impl Lineage {
    /// Takes the lives in order, so that one world's are together.
    pub(crate) fn of(name: &str, lives: &[Archive]) -> Result<Self> {
        let (mut worlds, mut unopened) = (Vec::new(), Vec::new());
        for own in lives.chunk_by(is_of_one_world) {
            match has_any_opened(own)? {
                true => worlds.push(Namesake::read(own, lives.len() > 1)?),
                false => unopened.extend_from_slice(own),
            }
        }
        let rank = |it: &Namesake| worlds.iter().filter(|other| it.follows(other)).count();
        let ranks = Vec::from_iter(worlds.iter().map(rank));
        let mut ranked = Vec::from_iter(ranks.into_iter().zip(worlds));
        ranked.sort_by_key(|(rank, _)| *rank);
        Ok(Self {
            name: name.to_owned(),
            worlds: ranked.into_iter().map(|(_, it)| it).collect(),
            unopened,
        })
    }

    fn latest(&self, namesakes: Namesakes) -> Result<Archive> {
        let (name, count) = (&self.name, self.worlds.len());
        ensure!(count > 0, "none of them was ever opened");
        let problem = format!("{count} worlds have been named `{name}`");
        ensure!(
            count == 1 || namesakes != Namesakes::Refuse,
            problem.clone()
        );
        let life = self.life_of(count - 1)?;
        if let Namesakes::TakeLatest(point) = namesakes {
            self.check_not_replaced(&self.worlds[count - 1], point)?;
        }
        if count > 1 {
            eprintln!("note: {problem}, and this is the latest; {ADVICE}");
        }
        Ok(life)
    }

    /// A restored world has a folder for an archive interval or more before that has its log. A position, or a time before
    /// that, is still the earlier world's.
    fn check_not_replaced(&self, world: &Namesake, point: Point) -> Result<()> {
        for life in self.may_have_run()? {
            let next = Namesake::read(std::slice::from_ref(&life), true)?;
            let is_here = next.cluster().is_some() && next.cluster() == world.cluster();
            let born = next.birth.as_ref().map(|it| it.time);
            let is_meant = point
                .time()
                .map_or(point == Point::End, |it| Some(it) >= born);
            ensure!(
                !(is_meant
                    && next.follows(world)
                    && (is_here || world.present().deletion()?.is_some())),
                Unopened(life.life())
            );
        }
        Ok(())
    }

    /// The present lives of the unopened worlds that were not deleted. One that was made just before its cluster was
    /// lost may have dealt with others already.
    pub(crate) fn may_have_run(&self) -> Result<Vec<Archive>> {
        let mut lives = Vec::new();
        for own in self.unopened.chunk_by(is_of_one_world) {
            let life = &own[own.len() - 1];
            lives.extend(life.deletion()?.is_none().then(|| life.clone()));
        }
        Ok(lives)
    }

    /// The last life of the world at that place. It fails unless that world took the place of all before it.
    pub(crate) fn life_of(&self, place: usize) -> Result<Archive> {
        let (name, world) = (&self.name, &self.worlds[place]);
        let life = world.present().life();
        if let Some(rival) = self.rival_of(place)? {
            anyhow::bail!(
                "{rival} and {life} are of two clusters, and neither took the other's place"
            );
        }
        // A later world that has lost its whole log looks as if it had never been opened.
        (self.may_have_run()?.iter())
            .filter(|it| world.end_seen(it).is_none())
            .try_for_each(Archive::check_end)?;
        let is_in_order = (world.ends.last()) == world.ends.iter().max();
        ensure!(
            is_in_order,
            "{life} should be the last, but an earlier one goes further"
        );
        if world.lives.len() > 1 {
            eprintln!(
                "note: `{name}` has lost some of its past, and went on in life {life}; {ADVICE}"
            );
        }
        Ok(world.present().clone())
    }

    /// An earlier world of another cluster that was never deleted, and whose place no later one has taken.
    fn rival_of(&self, place: usize) -> Result<Option<Timeline>> {
        let cluster = self.worlds[place].cluster();
        for (its_place, earlier) in self.worlds[..place].iter().enumerate().rev() {
            if cluster.is_some()
                && earlier.cluster() != cluster
                && earlier.present().deletion()?.is_none()
                && !self.is_succeeded(earlier, &self.worlds[its_place + 1..=place])?
            {
                return Ok(Some(earlier.present().life()));
            }
        }
        Ok(None)
    }

    /// Whether one of the later worlds took this one's place. One of another cluster has not, if that cluster began
    /// the name afresh, or if this one has been live since.
    fn is_succeeded(&self, world: &Namesake, later: &[Namesake]) -> Result<bool> {
        for next in later {
            let Some(birth) = next
                .birth
                .as_ref()
                .filter(|_| next.cluster() != world.cluster())
            else {
                return Ok(true);
            };
            let first = self.worlds.iter().find(|it| it.cluster() == next.cluster());
            let life = world.present();
            let has_gone_on = birth.namesakes.is_some() && next.end_seen(life) < Some(life.end()?)
                || next.lives[0].has_lived_beside(life)?;
            if !has_gone_on && is_successor(&first.unwrap_or(next).lives[0])? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Namesake {
    fn read(lives: &[Archive], has_company: bool) -> Result<Self> {
        let (mut birth, mut ends) = (None, Vec::new());
        for life in lives.iter().filter(|_| has_company) {
            birth = life.birth()?.or(birth);
            ends.push(last_time(life)?);
        }
        let lives = lives.to_vec();
        Ok(Self { lives, birth, ends })
    }

    pub(crate) fn present(&self) -> &Archive {
        &self.lives[self.lives.len() - 1]
    }

    fn cluster(&self) -> Option<FoundingId> {
        self.birth.as_ref().map(|it| it.cluster)
    }

    /// Where another life ended when this one began, if it was there by then.
    fn end_seen(&self, other: &Archive) -> Option<LogIndex> {
        let mut namesakes = self.birth.as_ref()?.namesakes.iter().flatten();
        namesakes.find_map(|&(life, end)| (life == other.life()).then_some(end))
    }

    fn follows(&self, other: &Self) -> bool {
        let has_seen = self.end_seen(other.present()).is_some();
        let is_one_way = has_seen != other.end_seen(self.present()).is_some();
        // Disks that are put back from images bring back a world whose name had passed on.
        let has_come_back = is_one_way && [self, other][usize::from(!has_seen)].lives.len() > 1;
        match (&self.birth, &other.birth) {
            (Some(own), Some(its))
                if own.cluster == its.cluster && own.world != its.world && !has_come_back =>
            {
                own.world > its.world
            }
            _ if is_one_way => has_seen,
            _ => self.ends.iter().max() > other.ends.iter().max(),
        }
    }
}

/// Whether it was filled from another world's state.
pub(crate) fn is_successor(life: &Archive) -> Result<bool> {
    Ok(filled_by(life)?.is_some())
}

/// If it was, a time by which that had happened. Its positions count on from the time of its opening.
pub(crate) fn filled_by(life: &Archive) -> Result<Option<Timestamp>> {
    let position = match life.snapshots()?.pop() {
        Some(snapshot) if snapshot.position >= LEAST_SUCCESSOR_POSITION => Some(snapshot.position),
        _ => past_of(Box::new(life.clone()))?
            .opened()?
            .map(|it| it.position()),
    };
    let position = position.filter(|it| *it >= LEAST_SUCCESSOR_POSITION);
    Ok(position.map(|it| Timestamp(it.0.try_into().unwrap_or(i64::MAX))))
}

/// A world that has lost every copy goes on empty, and an earlier namesake must not then be taken for it.
fn has_any_opened(lives: &[Archive]) -> Result<bool> {
    for life in lives.iter().rev() {
        if !is_unopened(life)? {
            return Ok(true);
        }
    }
    Ok(false)
}
