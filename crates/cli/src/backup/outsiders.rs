//! The worlds that a restore leaves as they are, and that would not agree with it on the messages between them.
//!
//! Whatever such a message carried would be in both worlds, or in neither. So a world does not take the place of
//! its former self unless every other agrees with it, or the operator has accepted the loss.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use reprise_archive::Archive;
use reprise_past::{Point, Standing};

use super::jobs::side_by_side;
use super::peers::Records;
use super::plan::{Planned, Planner, Scope};
use crate::past::live::guarded;
use crate::past::lives::Lineage;

const UNKNOWN: &str = "cannot tell whether other worlds keep the effects of messages that this would undo; \
                       to restore all the same, add --accept-loss";

impl Planner<'_> {
    /// Fails if any world but those `named` would disagree with one of these.
    pub(super) fn check_outsiders(&self, worlds: &[&Planned], named: &[String]) -> Result<()> {
        let mut outsiders = self.outsiders(worlds, named).context(UNKNOWN)?;
        outsiders.retain(|it| !named.contains(it));
        ensure!(
            outsiders.is_empty(),
            "this would undo only one side of some messages to or from {}, so what they carried would be lost or \
             doubled. Restore those worlds too, with --with and a time, or add --accept-loss",
            Vec::from_iter(outsiders).join(", ")
        );
        Ok(())
    }

    fn outsiders(&self, worlds: &[&Planned], named: &[String]) -> Result<BTreeSet<String>> {
        let recorded = side_by_side(worlds, self.jobs, |&world| match self.scope {
            // Its plan covers every world of the archive that is not live.
            Scope::All => Ok((BTreeSet::new(), false)),
            _ => self.recorded_outsiders(world, named),
        })?;
        let (mut outsiders, mut unsettled) = (BTreeSet::new(), Vec::<&Planned>::new());
        for (world, (names, is_settled)) in worlds.iter().zip(recorded) {
            outsiders.extend(names);
            unsettled.extend((!is_settled).then_some(world));
        }
        if unsettled.is_empty() {
            return Ok(outsiders);
        }

        let records = Records::of(self.cluster)?;
        let heard = records.by_history();
        for world in unsettled {
            let Standing {
                nonce, position, ..
            } = world.standing;
            let hearers = heard.get(&nonce).into_iter().flatten();
            outsiders.extend(
                hearers
                    .filter(|it| it.1 > position)
                    .map(|it| it.0.to_owned()),
            );
            if self.scope != Scope::All {
                let unsure = records.unsure_of(nonce).filter(|_| world.reaches_outside);
                outsiders.extend(unsure.map(str::to_owned));
                outsiders.extend(self.lost_outsiders(world, named, &records)?);
            }
        }
        Ok(outsiders)
    }

    /// Those that the world is recorded to have dealt with after its point, in that life or a later one. Also says
    /// whether the archive has all of those lives to their ends, so that there can be no others.
    fn recorded_outsiders(
        &self,
        world: &Planned,
        named: &[String],
    ) -> Result<(BTreeSet<String>, bool)> {
        // What follows the point may be the very input that no one can run.
        let peers = || {
            guarded("--at", || {
                world.with_state(|it| world.past.peers_after(&it.world))
            })
        };
        let peers = match self.at == Point::End && world.asked == world.standing.position {
            true => Some(BTreeSet::new()),
            false => world.past.may_run_on.then(peers).and_then(Result::ok),
        };
        let (mut is_settled, mut names) = (peers.is_some(), peers.unwrap_or_default());
        if self.source.is_folder() {
            return Ok((names, false));
        }

        let lives = self.source.lives(&world.name)?;
        let own = lives.iter().find(|it| it.life() == world.life);
        is_settled &= own.map_or(Ok(false), Archive::is_complete)?;
        if lives.len() > 1 && names.iter().all(|it| named.contains(it)) {
            let lineage = Lineage::of(&world.name, &lives)?;
            let presents = lineage.worlds.iter().map(|it| it.present());
            for later in presents
                .skip_while(|it| it.life().nonce != world.life.nonce)
                .skip(1)
            {
                let end = self.end_of(later).ok();
                is_settled &= end.is_some() && later.is_complete()?;
                names.extend(end.into_iter().flat_map(|it| it.1));
            }
        }
        Ok((names, is_settled))
    }

    /// Those of its peers that were lost with it, and whose archives end before or after what it knows of them.
    fn lost_outsiders(
        &self,
        world: &Planned,
        named: &[String],
        records: &Records,
    ) -> Result<Vec<String>> {
        if world.standing.heard.is_empty() || self.source.is_folder() {
            return Ok(Vec::new());
        }
        let mut peers = world.with_state(|state| {
            let peers = state.world.outside().correspondents();
            Ok(Vec::from_iter(
                peers.map(|(nonce, it)| (*nonce, it.name.clone())),
            ))
        })?;
        peers.retain(|(nonce, name)| !named.contains(name) && !records.has(name, *nonce));
        let departures = records.departures();
        let found = side_by_side(peers, self.jobs, |(nonce, name)| {
            if (departures.get(&nonce))
                .is_some_and(|&it| world.standing.has_heard_beyond(nonce, it))
            {
                return Ok(Some(name));
            }
            let lives = self.source.lives(&name)?;
            Ok(match lives.iter().rfind(|it| it.life().nonce == nonce) {
                Some(life) if !life.is_complete()? => {
                    (!world.standing.agrees_with(&self.end_of(life)?.0)).then_some(name)
                }
                _ => None,
            })
        })?;
        Ok(found.into_iter().flatten().collect())
    }

    /// Where a life's archive ends, and the names of the worlds that it has heard from.
    fn end_of(&self, life: &Archive) -> Result<(Standing, Vec<String>)> {
        let past = self.source.open_life(life.clone())?;
        ensure!(
            past.may_run_on,
            "--unchecked forbids replaying another life to its end"
        );
        let world = guarded("--at", || past.state_at(Point::End))?.world;
        let peers = world.outside().correspondents().map(|it| it.1.name.clone());
        Ok((Standing::of(&world), peers.collect()))
    }
}
