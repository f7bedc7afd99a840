//! The deleted worlds that know of messages which their peers' archives lack.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use reprise_archive::Archive;
use reprise_past::{Cut, Point, Standing, Unrecorded, last_time};
use reprise_types::{FoundingId, Timestamp};

use super::jobs::side_by_side;
use super::plan::{LEAST_USUAL_LAG, Plan, Planned, Planner, Scope};
use crate::past::lives;

type Since = BTreeMap<Option<FoundingId>, Timestamp>;

pub(super) struct Deleted<'a> {
    pub name: &'a str,
    pub life: Archive,
    pub time: Timestamp,
}

impl Planner<'_> {
    /// Fails for those that would be left out although nothing shows that they were deleted before the time.
    pub(super) fn check_dated(&self, deleted: &[Deleted<'_>]) -> Result<()> {
        let Some(time) = self.at.time().filter(|_| !self.assumes_deleted) else {
            return Ok(());
        };
        let undated = deleted.iter().filter(|it| it.time == Timestamp(0));
        let unsure = side_by_side(undated, self.jobs, |it| {
            Ok(it.life.was_deleted_by(time)?.is_none().then_some(it.name))
        })?;
        let unsure = Vec::from_iter(unsure.into_iter().flatten());
        ensure!(
            unsure.is_empty(),
            "the archive does not say whether these worlds were deleted before that time or after it: {}. Give --life for \
             each that was live then, and --assume-deleted for the rest",
            unsure.join(", ")
        );
        Ok(())
    }

    /// A deletion completes a world's archive at once, while those of its peers are an interval behind. So a deleted
    /// world that has heard from another beyond where that stands goes back too, to before its deletion.
    pub(super) fn agree_with_deleted(
        &self,
        plan: &mut Plan,
        deleted: Vec<Deleted<'_>>,
        absent: &Cut,
    ) -> Result<()> {
        self.agree(&mut plan.together, absent)?;
        let (mut unread, mut ended) = (deleted, Vec::new());
        // None comes back beside a world that has taken its place.
        let forebears = plan.worlds().flat_map(|it| &it.forebears);
        let replaced = BTreeSet::from_iter(
            forebears
                .map(|it| &it.nonce)
                .chain(self.departures.0.keys()),
        );
        unread.retain(|it| !replaced.contains(&it.life.life().nonce));
        let later = self.later_peers(plan, &unread)?;
        loop {
            ended.extend(self.replay_recent(plan, &later, &mut unread)?);
            let stands = plan
                .worlds()
                .map(|it| (it.standing.nonce, it.standing.position));
            let cut = Cut::from_iter(absent.clone().into_iter().chain(stands));
            let is_ahead = |world: &mut Planned| world.standing.is_ahead_of(&cut);
            let mut worlds = Vec::from_iter(ended.extract_if(.., is_ahead));
            if worlds.is_empty() {
                let known = (ended.iter().chain(&plan.together))
                    .filter(|it| self.scope == Scope::All && it.settings.match_of.is_some());
                let earlier = side_by_side(known, self.jobs, |it| self.earlier_matches(it))?;
                let mut earlier =
                    self.replay_recent(plan, &later, &mut earlier.into_iter().flatten().collect())?;
                plan.superseded = earlier.extract_if(.., is_ahead).map(|it| it.name).collect();
                let forebears = self.recent_forebears(plan)?.into_iter();
                let ahead = forebears.filter(|it| it.1.is_ahead_of(&cut));
                plan.superseded.extend(ahead.map(|it| it.0));
                return Ok(());
            }
            worlds
                .iter()
                .for_each(|it| _ = plan.left_out.remove(&it.name));
            worlds.extend(plan.together.drain(..).chain(plan.alone.drain(..)));
            worlds.sort_by(|one, other| one.name.cmp(&other.name));
            (plan.together, plan.alone) = self.divide(worlds, false);
            self.agree(&mut plan.together, absent)?;
        }
    }

    /// The names and the last states of the plan's forebears that were deleted late enough to know what it lacks.
    fn recent_forebears(&self, plan: &Plan) -> Result<Vec<(String, Standing)>> {
        let traders = plan
            .worlds()
            .filter(|it| it.reaches_outside && self.scope != Scope::One);
        let forebears =
            side_by_side(traders, self.jobs, |it| self.lives_of_forebears(it))?.concat();
        let since = self.recent_by_cluster(plan, &forebears)?;
        let replayed = side_by_side(forebears, self.jobs, |(forebear, life)| {
            Ok(match life.deletion()? {
                Some(deletion) if is_recent(&life, deletion.time, &since)? => {
                    (self.replay_forebear(&forebear, &life)).map(|it| (forebear.name, it))
                }
                _ => None,
            })
        })?;
        Ok(replayed.into_iter().flatten().collect())
    }

    /// For each cluster, the earliest [`recent_since`](Self::recent_since) of its worlds, unless none is `deleted`.
    fn recent_by_cluster<T>(&self, plan: &Plan, deleted: &[T]) -> Result<Since> {
        let mut times = side_by_side(plan.possible_peers(deleted), self.jobs, |it| {
            Ok((self.cluster_of(it)?, self.recent_since(it)?))
        })?;
        times.sort();
        Ok(times.into_iter().rev().collect())
    }

    fn earlier_matches<'a>(&self, world: &'a Planned) -> Result<Vec<Deleted<'a>>> {
        let (name, mut earlier) = (&world.name, Vec::new());
        let is_own = |nonce| nonce == world.life.nonce || world.nonces.contains(&nonce);
        for life in self.source.lives(name)? {
            if !is_own(life.life().nonce)
                && let Some(deletion) = life.deletion()?
                && !lives::is_unopened(&life)?
            {
                earlier.push(Deleted {
                    name,
                    life,
                    time: deletion.time,
                });
            }
        }
        Ok(earlier)
    }

    /// The worlds that these are recorded to have dealt with after where they stand. A world's time may be any way
    /// ahead of the clocks that date a deletion, so those dates cannot tell.
    fn later_peers(&self, plan: &Plan, deleted: &[Deleted<'_>]) -> Result<BTreeSet<String>> {
        let worlds = plan.possible_peers(deleted);
        let peers = side_by_side(worlds, self.jobs, |it| Ok(self.peers_after(it)))?;
        Ok(peers.into_iter().flatten().flatten().collect())
    }

    /// Takes and replays those that may know of something that the plan lacks, as they are `later` peers or were
    /// deleted late enough.
    fn replay_recent(
        &self,
        plan: &Plan,
        later: &BTreeSet<String>,
        deleted: &mut Vec<Deleted<'_>>,
    ) -> Result<Vec<Planned>> {
        let since = self.recent_by_cluster(plan, deleted)?;
        let recent = deleted.extract_if(.., |it| {
            later.contains(it.name) || since.values().any(|&since| it.time >= since)
        });
        let replayed = side_by_side(
            Vec::from_iter(recent),
            self.jobs,
            |Deleted { name, life, time }| {
                if !later.contains(name) && !is_recent(&life, time, &since)? {
                    return Ok(None);
                }
                let problem = || {
                    format!(
                        "cannot replay `{name}`, which was deleted just before; name it in --except"
                    )
                };
                let mut world = match self.replay_life(name, life) {
                    // It began after the point.
                    Err(it) if matches!(it.downcast_ref(), Some(Unrecorded::Unpublished(_))) => {
                        return Ok(None);
                    }
                    world => world.with_context(problem)?,
                };
                world.drop_state();
                Ok(Some(*world))
            },
        )?;
        Ok(replayed.into_iter().flatten().collect())
    }

    /// A world that was deleted before this time, by the nodes' clocks, knows of nothing that this one's state lacks.
    pub(super) fn recent_since(&self, world: &Planned) -> Result<Timestamp> {
        let life = self.life_of(world)?;
        let (whole_until, time) = (life.whole_until()?, world.standing.time);
        let reached = match self.at.time() {
            _ if world.standing.position < world.asked || matches!(self.at, Point::Position(_)) => {
                time
            }
            Some(asked) => asked,
            None => whole_until.unwrap_or_default().max(time),
        };
        // A world's time never goes back, so it may be far ahead of those clocks. Only its voters know by them how
        // long its archive was whole. Those of a new world have yet to say, and its time is then close to theirs.
        let vouched = match (
            whole_until.filter(|it| *it > Timestamp(0)),
            life.last_vouched()?,
        ) {
            (Some(until), _) => until,
            (None, Some(last)) if world.is_deleted => last,
            (None, Some(last)) => {
                let end = last_time(&life)?.unwrap_or(time);
                let is_close = end.max(last).since(end.min(last)) <= self.usual_lag()?;
                if is_close {
                    end.min(last)
                } else {
                    Timestamp(0)
                }
            }
            (None, None) => reached,
        };
        // The margin is for the differences between the clocks.
        Ok(reached.min(vouched) - LEAST_USUAL_LAG)
    }
}

fn is_recent(life: &Archive, deleted_at: Timestamp, since: &Since) -> Result<bool> {
    let since = since.get(&life.birth()?.map(|it| it.cluster));
    Ok(since.is_some_and(|&it| deleted_at >= it))
}

impl Plan {
    /// The worlds that may have dealt with one of those.
    fn possible_peers<T>(&self, deleted: &[T]) -> Vec<&Planned> {
        self.worlds()
            .filter(|it| it.reaches_outside && !deleted.is_empty())
            .collect()
    }
}
