//! The restores that an archive cannot settle, since nothing in it records which worlds existed at one time, or what
//! an earlier restore undid. Each is refused, with the worlds in question and the way to go on.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use reprise_archive::Archive;
use reprise_types::input::Ancestor;

use super::attempt::Attempt;
use super::departures::forebears;
use super::jobs::side_by_side;
use super::peers::Records;
use super::plan::{Plan, Planned, Planner};
use crate::past::lives::{is_successor, is_unopened};

impl Planner<'_> {
    /// Fails if a restore of every world would mix two clusters, one of which may have undone the other's worlds.
    pub(super) fn check_one_cluster(&self, plan: &Plan) -> Result<()> {
        let unchosen =
            (plan.worlds()).filter(|it| !it.is_deleted && !self.source.life.contains(&it.life));
        let births = side_by_side(unchosen, self.jobs, |world| {
            Ok(self.life_of(world)?.birth()?.map(|it| (it, &*world.name)))
        })?;
        let mut clusters = BTreeMap::<_, Vec<_>>::new();
        for (birth, name) in births.into_iter().flatten() {
            clusters.entry(birth.cluster).or_default().push(name);
        }
        let groups = Vec::from_iter(clusters.values().map(|it| format!("[{}]", it.join(", "))));
        ensure!(
            groups.len() < 2,
            "the worlds {} are of different clusters, and an earlier restore may have undone those that it left \
             behind. Name the unwanted ones in --except, or add --accept-loss",
            groups.join(" and ")
        );
        Ok(())
    }

    /// Fails if a world has heard from a life that was never deleted and is not restored, unless that is in `except`.
    pub(super) fn check_no_peer_left_out(&self, plan: &Plan, except: &[String]) -> Result<()> {
        let planned = BTreeSet::from_iter(plan.worlds().map(|it| it.standing.nonce));
        let pairs = side_by_side(plan.worlds(), self.jobs, |world| {
            for (nonce, peer) in world.peers()? {
                // A message that waited during a restore still comes from its sender's earlier life.
                let is_carried_on = (plan.departures.0.get(&nonce))
                    .is_some_and(|it| !world.standing.has_heard_beyond(nonce, it.from.position));
                if !planned.contains(&nonce)
                    && !is_carried_on
                    && !except.contains(&peer)
                    && !plan.failed.contains_key(&peer)
                    && !self.live.contains(&nonce)
                    && let Some(life) = self.life_with(&peer, nonce)?
                    && life.deletion()?.is_none()
                    && !is_unopened(&life)?
                {
                    return Ok(Some(format!(
                        "`{}` with life {} of `{peer}`",
                        world.name,
                        life.life()
                    )));
                }
            }
            Ok(None)
        })?;
        let pairs = Vec::from_iter(pairs.into_iter().flatten());
        ensure!(
            pairs.is_empty(),
            "some worlds have exchanged messages with a life that was never deleted and is not restored: {}. An \
             earlier restore may have undone the other side. Name the former in --except, choose the latter with \
             --life, or add --accept-loss",
            pairs.join(", ")
        );
        Ok(())
    }

    /// Fails if one of the worlds has exchanged messages, and the archive shows an earlier restore of such a world.
    pub(super) fn check_no_earlier_restore(&self, plan: &Plan) -> Result<()> {
        // A run that only goes on with another has been checked already.
        if self.source.is_folder() || plan.worlds().any(|it| it.earlier.is_some()) {
            return Ok(());
        }
        let candidates = plan.worlds().filter(|it| it.reaches_outside);
        let traders = side_by_side(candidates, self.jobs, |it: &Planned| {
            let has_traded = self.has_any_traded(&it.name, &it.forebears)?;
            Ok(has_traded.then_some(&*it.name))
        })?;
        let traders = Vec::from_iter(traders.into_iter().flatten());
        if traders.is_empty() {
            return Ok(());
        }

        let names = Archive::worlds(&*self.source.bucket()?)?;
        let restored = side_by_side(&names, self.jobs, |name| {
            Ok(self.is_restored_trader(name)?.then_some(&**name))
        })?;
        let restored = Vec::from_iter(restored.into_iter().flatten());
        ensure!(
            restored.is_empty(),
            "the archive does not record which messages the earlier restore of {} undid, so those of {} may be lost or \
             doubled. Restore every world into an empty cluster with --all, or add --accept-loss",
            restored.join(", "),
            traders.join(", ")
        );
        Ok(())
    }

    /// Whether any live world, or a life that one comes from, has exchanged messages.
    pub(super) fn has_live_traders(&self, records: &Records) -> Result<bool> {
        if !records.heard().is_empty() {
            return Ok(true);
        }
        let departures = records.departures();
        let traded = side_by_side(departures.0.values(), self.jobs, |it| {
            let life = self.life_with(&it.from.name, it.from.nonce)?;
            life.map_or(Ok(false), |it| self.has_traded(&it))
        })?;
        Ok(traded.contains(&true))
    }

    fn is_restored_trader(&self, name: &str) -> Result<bool> {
        let lives = self.source.lives(name)?;
        for life in &lives {
            // A match is filled from its template as a restored world is from its source.
            let is_new_match = lives.len() == 1 && life.settings()?.match_of.is_some();
            if is_new_match || is_unopened(life)? || !is_successor(life)? {
                continue;
            }
            let opened = self.source.open_life(life.clone())?.opened()?;
            let sources = opened
                .as_ref()
                .map_or(&[][..], |it| forebears(it.ancestors()));
            // A life with no record of its birth has none of its sources either.
            if (!sources.is_empty() || life.birth()?.is_none())
                && !Attempt::is_unfinished_in(life)?
                && self.has_any_traded(name, sources)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether any life of this name, or any of these others, has exchanged messages.
    fn has_any_traded(&self, name: &str, others: &[Ancestor]) -> Result<bool> {
        let mut lives = self.source.lives(name)?;
        for other in others.iter().filter(|it| it.name != name) {
            lives.extend(self.life_with(&other.name, other.nonce)?);
        }
        for life in &lives {
            if self.has_traded(life)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A life that cannot be replayed to its end counts if its log has any dealing with the outside.
    fn has_traded(&self, life: &Archive) -> Result<bool> {
        if is_unopened(life)? {
            return Ok(false);
        }
        match self.end_of(life) {
            Ok((end, _)) => Ok(end.heard.keys().any(|it| *it != end.nonce)),
            Err(_) => {
                Ok((self.source.open_life(life.clone())?.has_dealt_with_others()).unwrap_or(true))
            }
        }
    }
}
