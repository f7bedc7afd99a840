//! A restore that is one of several steps, since other worlds of the same lost cluster have been restored first.
//!
//! Those do not say what their forebears had heard or had yet to send, and nor do the worlds of this step. So both are
//! read from the lives that they left.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use reprise_archive::Archive;
use reprise_past::{Cut, Standing};

use super::departures::{Departure, Departures, note_unread};
use super::jobs::side_by_side;
use super::outbox::receivers;
use super::plan::{Plan, Planned, Planner};
use super::rewind::is_temporary;
use crate::past::lives::Lineage;

impl Planner<'_> {
    /// The heirs of those histories that would not agree with these worlds.
    pub(super) fn heirs_at_odds(
        &self,
        worlds: &[&Planned],
        departures: &Departures,
    ) -> Result<Vec<String>> {
        if self.source.is_folder()
            || departures.0.is_empty()
            || !worlds.iter().any(|it| it.reaches_outside)
        {
            return Ok(Vec::new());
        }
        let clusters =
            BTreeSet::from_iter(side_by_side(worlds, self.jobs, |it| self.cluster_of(it))?);
        let stands = worlds
            .iter()
            .map(|it| (it.standing.nonce, it.standing.position));
        let cut = Cut::from_iter(stands);
        // Those that an earlier run has opened were bound to each other then.
        let unopened = worlds.iter().filter(|it| it.earlier.is_none());
        let unopened = BTreeSet::from_iter(unopened.map(|it| it.standing.nonce));
        let found = side_by_side(departures.0.values(), self.jobs, |departure| {
            let Some(life) = self.life_with(&departure.from.name, departure.from.nonce)? else {
                return Ok(None);
            };
            let cluster = life.birth()?.map(|it| it.cluster);
            if !clusters.contains(&cluster) {
                return Ok(None);
            }
            let then = match self.world_at(&life, &departure.from) {
                // One run would have gone on without an earlier life too.
                Err(error) if !departure.is_direct => {
                    note_unread(&error);
                    return Ok(None);
                }
                then => then?,
            };
            let is_elsewhere = self.is_elsewhere(departure, cluster)?;
            // Such messages are bound to a history that is not in their sender's cluster, and never will be.
            let is_waiting = is_elsewhere
                && receivers(&then)
                    .iter()
                    .any(|it| unopened.contains(&it.nonce));
            let then = Standing::of(&then);
            let is_at_odds =
                is_waiting || then.is_ahead_of(&cut) || self.parted_beyond(&life, &then, worlds)?;
            Ok(Some((departure, is_elsewhere, is_at_odds)))
        })?;

        let (mut heirs, mut earlier_steps) = (Vec::new(), Departures::default());
        for (departure, is_elsewhere, is_at_odds) in found.into_iter().flatten() {
            heirs.extend(is_at_odds.then(|| departure.heir.clone()));
            if is_elsewhere {
                earlier_steps
                    .0
                    .insert(departure.from.nonce, departure.clone());
            }
        }
        if !earlier_steps.0.is_empty() {
            let outlived = side_by_side(worlds, self.jobs, |it| {
                self.outlived_by_forebears(it, &earlier_steps)
            })?;
            heirs.extend(outlived.concat());
        }
        Ok(heirs)
    }

    /// Whether a state of that life has given up on one of these worlds, but needs more of it than it will have.
    fn parted_beyond(&self, life: &Archive, then: &Standing, worlds: &[&Planned]) -> Result<bool> {
        for world in worlds
            .iter()
            .filter(|it| then.has_given_up_on(it.standing.nonce))
        {
            let past = self.source.open_life(life.clone())?;
            let parting = past.parting(then, world.standing.nonce);
            let Ok(Some(parting)) = parting.inspect_err(note_unread) else {
                continue;
            };
            if parting.last_word > world.standing.position
                || parting.delivered > 0
                    && world.with_state(|it| Ok(parting.run_in(&it.world)))? < parting.delivered
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The heirs of those departures that the world's forebears in its own cluster had heard beyond.
    fn outlived_by_forebears(
        &self,
        world: &Planned,
        departures: &Departures,
    ) -> Result<Vec<String>> {
        let (cluster, mut heirs) = (self.cluster_of(world)?, Vec::new());
        for (forebear, life) in self.lives_of_forebears(world)? {
            if life.birth()?.map(|it| it.cluster) == cluster
                && let Some(then) = self.replay_forebear(&forebear, &life)
            {
                heirs.extend(departures.outlived_by(&then).map(|it| it.heir.clone()));
            }
        }
        Ok(heirs)
    }

    /// Fails if a world that has exchanged messages would come back beside one that has taken its place by another name.
    /// It is not left out unasked, since the other may have been meant as a copy.
    pub(super) fn check_not_replaced(&self, plan: &Plan) -> Result<()> {
        let is_meant = |it: &Planned| it.earlier.is_some() || self.source.life.contains(&it.life);
        for world in plan
            .worlds()
            .filter(|it| !it.standing.heard.is_empty() && !is_meant(it))
        {
            let name = &world.name;
            if let Some(Departure { heir, .. }) = plan.own_departures.0.get(&world.standing.nonce) {
                ensure!(
                    heir == name || is_temporary(heir) || plan.left_out.contains_key(heir),
                    "`{name}` has been restored as `{heir}`, so both would have what its messages carried. Name \
                     `{name}` in --except, or add --accept-loss"
                );
            }
        }
        Ok(())
    }

    /// Fails if one of these was restored with the live worlds already, has dealt with others since, and has ended.
    pub(super) fn check_not_repeated(&self, worlds: &[&Planned], live: &Departures) -> Result<()> {
        let direct = live.0.values().filter(|it| it.is_direct);
        let one_of_each =
            BTreeMap::<_, &Departure>::from_iter(direct.map(|it| (it.from.succession, it)));
        let mut runs = BTreeSet::new();
        for (succession, departure) in one_of_each {
            if let Some(life) = self.successor_in(departure)? {
                runs.insert((life.birth()?.map(|it| it.cluster), succession));
            }
        }
        let is_repeated = |life: &Archive| {
            let past = self.source.open_life(life.clone())?;
            if life.deletion()?.is_none() || !past.has_dealt_with_others()? {
                return Ok(false);
            }
            let cluster = life.birth()?.map(|it| it.cluster);
            let made = past
                .opened()?
                .and_then(|it| Some(it.ancestors().last()?.succession));
            anyhow::Ok(made.is_some_and(|it| runs.contains(&(cluster, it))))
        };
        let worlds = worlds
            .iter()
            .filter(|it| it.reaches_outside && !runs.is_empty());
        let repeated = side_by_side(worlds, self.jobs, |world| {
            for life in later_lives(world, &self.source.lives(&world.name)?)? {
                if is_repeated(&life)? {
                    return Ok(Some(&*world.name));
                }
            }
            Ok(None)
        })?;
        let repeated = Vec::from_iter(repeated.into_iter().flatten());
        ensure!(
            repeated.is_empty(),
            "{} would come back a second time, and repeat the messages and calls that were made after the first. \
             Name those in --except, or add --accept-loss",
            repeated.join(", ")
        );
        Ok(())
    }
}

/// The last life of each world that had the name after this one.
pub(super) fn later_lives(world: &Planned, lives: &[Archive]) -> Result<Vec<Archive>> {
    if lives.len() < 2 {
        return Ok(Vec::new());
    }
    let lineage = Lineage::of(&world.name, lives)?;
    let presents = lineage.worlds.iter().map(|it| it.present().clone());
    let later = presents.skip_while(|it| it.life().nonce != world.life.nonce);
    Ok(later.skip(1).collect())
}
