//! The worlds that a restore leaves as they are, and that would not agree with it on the messages between them.
//!
//! Whatever such a message carried would be in both worlds, or in neither. So a world does not take the place of
//! its former self unless every other agrees with it, or the operator has accepted the loss.

use std::collections::BTreeSet;
use std::iter::successors;

use anyhow::{Context, Result, ensure};
use reprise_archive::Archive;
use reprise_past::{Point, Standing, Unrecorded, last_time};
use reprise_types::Timestamp;

use super::departures::{Departure, Departures, forebears, note_unread};
use super::jobs::side_by_side;
use super::peers::Records;
use super::plan::{Plan, Planned, Planner, Scope};
use super::steps::later_lives;
use crate::past::live::guarded;
use crate::past::lives::is_unopened;

const UNKNOWN: &str = "cannot tell whether other worlds keep the effects of messages that this would undo; \
                       to restore all the same, add --accept-loss";

impl Planner<'_> {
    /// Fails if any world but those `named` would disagree with one of these.
    pub(super) fn check_outsiders(&self, plan: &Plan, named: &[String]) -> Result<()> {
        self.check_not_replaced(plan)?;
        let worlds = Vec::from_iter(plan.worlds());
        if self.scope == Scope::Named {
            self.check_forebears(&worlds)?;
            self.check_other_branches(&worlds)?;
        }
        let records = match self.scope == Scope::All && worlds.iter().any(|it| it.reaches_outside) {
            true => Records::of(self.cluster).context(UNKNOWN)?,
            false => Records::default(),
        };
        let outsiders = match self.scope {
            Scope::All => self.outsiders_of_all(plan, named, &records),
            _ => self.outsiders(&worlds, named),
        };
        let outsiders = outsiders.context(UNKNOWN)?;
        ensure!(
            outsiders.is_empty(),
            "this would undo only one side of some messages to or from {}, so what they carried would be lost or \
             doubled. Restore those worlds too, with --with and a time, or add --accept-loss",
            Vec::from_iter(outsiders).join(", ")
        );
        self.check_not_repeated(&worlds, &records.departures().without_heirs(named))
    }

    /// Fails if one of these has dealt with a former self of another beyond where that was left.
    fn check_forebears(&self, worlds: &[&Planned]) -> Result<()> {
        let mut departures = Departures::default();
        for world in worlds {
            departures.add(&world.name, world.life.nonce, &world.forebears);
        }
        for world in worlds {
            departures.0.remove(&world.standing.nonce);
        }
        for world in worlds {
            let heard = &world.standing.heard;
            for departure in heard.keys().filter_map(|it| departures.0.get(it)) {
                // One that has played on beside any later life has had that loss accepted.
                let mut line = successors(Some(departure), |it| departures.0.get(&it.successor.1))
                    .take(departures.0.len());
                ensure!(
                    line.any(|it| heard.contains_key(&it.successor.1))
                        || !self.depends_beyond(world, departure).context(UNKNOWN)?,
                    "`{}` keeps its side of messages that an earlier restore of `{}` has undone, so what they carried \
                     would be lost or doubled. Choose an earlier time, or the life from before that restore with \
                     --life, or add --accept-loss",
                    world.name,
                    departure.heir
                );
            }
        }
        Ok(())
    }

    /// Fails if one of these has dealt with a life of another that branches off the line that is being restored.
    fn check_other_branches(&self, worlds: &[&Planned]) -> Result<()> {
        if worlds.len() < 2 || self.source.is_folder() {
            return Ok(());
        }
        for world in worlds {
            for (nonce, name) in world.peers()? {
                let Some(peer) = worlds.iter().find(|it| it.name == name) else {
                    continue;
                };
                let line = peer.forebears.iter().map(|it| it.nonce);
                let line = Vec::from_iter(line.chain([peer.life.nonce]));
                if name == world.name || line.contains(&nonce) {
                    continue;
                }
                let Some(life) = self.life_with(&name, nonce)? else {
                    continue;
                };
                let Some(opened) = self.source.open_life(life)?.opened().context(UNKNOWN)? else {
                    continue;
                };
                let branch = forebears(opened.ancestors());
                let is_shared = |own: &u64| branch.iter().any(|it| it.nonce == *own);
                let Some(fork) = line.iter().rposition(is_shared) else {
                    continue;
                };
                // One that has played on beside the rest of the line has had that loss accepted.
                let heard = &world.standing.heard;
                ensure!(
                    line[fork + 1..].iter().any(|it| heard.contains_key(it)),
                    "`{}` keeps its side of messages to or from another life of `{name}`, so what they carried would \
                     be lost or doubled. Choose an earlier time, or that life with --life, or add --accept-loss",
                    world.name
                );
            }
        }
        Ok(())
    }

    /// Whether a world needs more of a history than its successor has, even if it has since given up on that.
    fn depends_beyond(&self, world: &Planned, Departure { from, .. }: &Departure) -> Result<bool> {
        let parting = world.past.parting(&world.standing, from.nonce);
        let Ok(Some(parting)) = parting.inspect_err(note_unread) else {
            return Ok(world.standing.has_heard_beyond(from.nonce, from.position));
        };
        let is_beyond = parting.last_word > from.position;
        if is_beyond || parting.delivered == 0 || self.source.is_folder() {
            return Ok(is_beyond);
        }
        Ok(match self.life_with(&from.name, from.nonce)? {
            Some(life) => parting.run_in(&self.world_at(&life, from)?) < parting.delivered,
            None => false,
        })
    }

    fn outsiders(&self, worlds: &[&Planned], named: &[String]) -> Result<BTreeSet<String>> {
        let recorded = side_by_side(worlds, self.jobs, |it| self.recorded_outsiders(it, named))?;
        let (mut outsiders, mut unsettled) = (BTreeSet::new(), Vec::<&Planned>::new());
        let (mut passing, mut heard) = (Vec::new(), Vec::new());
        for (world, (names, nonces, is_settled)) in worlds.iter().zip(recorded) {
            passing.extend(nonces);
            let peers = world.peers()?.into_iter();
            heard.extend(
                peers
                    .filter(|it| !named.contains(&it.1))
                    .map(|it| (world, it)),
            );
            outsiders.extend(names.into_iter().filter(|it| !named.contains(it)));
            unsettled.extend((!is_settled).then_some(world));
        }
        if unsettled.is_empty() && passing.is_empty() && heard.is_empty() {
            return Ok(outsiders);
        }

        // A tenant may not list the worlds, but may ask its own.
        let records = Records::of(self.cluster).or_else(|error| {
            let peers = Vec::from_iter(heard.iter().map(|it| it.1.clone()));
            let suffices = unsettled.is_empty() && passing.is_empty();
            let own = suffices.then(|| Records::of_peers(self.cluster, &peers));
            own.flatten().ok_or(error)
        })?;
        let mut silent = BTreeSet::new();
        // A peer may live on in a restored world, with less of its past or with more than is undone here.
        let mut departures = records.departures();
        let live = records.nonces();
        self.add_former_heirs(
            &mut departures,
            &unsettled,
            |it| live.contains(&it),
            &records.heard(),
            &BTreeSet::new(),
        )?;
        // One of which nothing is known may live on in any world that did not answer.
        let mut peers = heard.iter().map(|it| &it.1.0).chain(&passing);
        if peers.any(|it| !live.contains(it) && !departures.0.contains_key(it)) {
            silent.extend(records.unanswered());
        }
        let departures = departures.without_heirs(named);
        for (world, (nonce, _)) in heard {
            if let Some(departure) = departures.0.get(&nonce)
                && self.depends_beyond(world, departure)?
            {
                outsiders.insert(departure.heir.clone());
            }
        }
        let heirs = passing.iter().filter_map(|it| departures.0.get(it));
        outsiders.extend(heirs.map(|it| it.heir.clone()));
        outsiders.extend(ahead_of(&unsettled, &records));
        outsiders.extend(self.heirs_at_odds(&unsettled, &departures)?);
        for world in unsettled {
            let unsure = records
                .unsure_of(world.standing.nonce)
                .filter(|_| world.reaches_outside);
            silent.extend(unsure);
            outsiders.extend(self.lost_outsiders(world, named, &records)?);
        }
        outsiders.retain(|it| !named.contains(it));
        silent.retain(|it| named.iter().all(|name| name != it));
        ensure!(
            silent.is_empty() || !outsiders.is_empty(),
            "{} did not answer, or had too many peers to list",
            Vec::from_iter(silent).join(", ")
        );
        Ok(outsiders)
    }

    /// The same for `--all`, whose plan covers every world of the archive that is not live.
    fn outsiders_of_all(
        &self,
        plan: &Plan,
        named: &[String],
        records: &Records,
    ) -> Result<BTreeSet<String>> {
        let worlds = Vec::from_iter(plan.worlds().filter(|it| it.reaches_outside));
        let named = BTreeSet::from_iter(named);
        let mut outsiders = BTreeSet::new();
        if !records.names().all(|it| named.contains(it)) {
            outsiders = self.live_outsiders(&worlds, &named, records)?;
            outsiders.retain(|it| !named.contains(it));
        }
        let outlived = side_by_side(&worlds, self.jobs, |it| self.outlived(it, &plan.departures))?;
        outsiders.extend(outlived.concat().into_iter().map(|it| it.heir.clone()));

        outsiders.extend(self.heirs_at_odds(&worlds, &plan.earlier_steps)?);
        Ok(outsiders)
    }

    fn live_outsiders(
        &self,
        worlds: &[&Planned],
        named: &BTreeSet<&String>,
        records: &Records,
    ) -> Result<BTreeSet<String>> {
        let mut outsiders = ahead_of(worlds, records);

        // One that is left out may have passed something on.
        let later = side_by_side(worlds, self.jobs, |it| Ok(self.peers_after(it)))?;
        let mut left_out = BTreeSet::from_iter(
            later
                .into_iter()
                .flatten()
                .flatten()
                .filter(|it| named.contains(it)),
        );
        worlds.iter().for_each(|it| _ = left_out.remove(&it.name));
        outsiders.extend(records.peers_of(&left_out));

        let positions = worlds.iter().map(|it| (&*it.name, it.standing.position));
        outsiders.extend(records.peers_of_successors(&positions.collect()));
        Ok(outsiders)
    }

    /// It is `None` if they cannot be read. What follows the point may be the very input that no one can run.
    pub(super) fn peers_after(&self, world: &Planned) -> Option<BTreeSet<String>> {
        let peers = || {
            guarded("--at", || {
                world.with_state(|it| world.past.peers_after(&it.world))
            })
        };
        match self.at == Point::End && world.asked == world.standing.position {
            true => Some(BTreeSet::new()),
            false => world.past.may_run_on.then(peers).and_then(Result::ok),
        }
    }

    /// Those that the world is recorded to have dealt with after its point, in that life or a later one. Also gives
    /// the nonces of those that came and went, and says whether that life is the last and is archived to its end, so that there can be no others.
    fn recorded_outsiders(
        &self,
        world: &Planned,
        named: &[String],
    ) -> Result<(BTreeSet<String>, Vec<u64>, bool)> {
        let peers = self.peers_after(world);
        let (mut is_settled, mut names) = (peers.is_some(), peers.unwrap_or_default());
        if self.source.is_folder() {
            return Ok((names, Vec::new(), false));
        }

        let mut passing = Vec::new();
        names = self.beyond_passing_worlds(names, world, named, &mut passing)?;

        let lives = self.source.lives(&world.name)?;
        let own = lives.iter().find(|it| it.life() == world.life);
        is_settled &= own.map_or(Ok(false), Archive::is_complete)?;
        if names.iter().all(|it| named.contains(it)) {
            for later in later_lives(world, &lives)? {
                let end = self.end_of(&later).ok();
                // Its peers may have gone back when that life began.
                is_settled = false;
                names.extend(end.into_iter().flat_map(|it| it.1));
            }
        }
        Ok((names, passing, is_settled))
    }

    /// A peer that has both come and gone since the point is undone whole, so only its own peers count.
    fn beyond_passing_worlds(
        &self,
        peers: BTreeSet<String>,
        world: &Planned,
        named: &[String],
        passing: &mut Vec<u64>,
    ) -> Result<BTreeSet<String>> {
        let (mut seen, mut lasting) = (BTreeSet::from_iter(named.iter().cloned()), BTreeSet::new());
        let mut unseen = Vec::from_iter(peers);
        while let Some(name) = unseen.pop() {
            if seen.insert(name.clone()) {
                match self.peers_if_passing(&name, world.standing.time, passing)? {
                    Some(peers) => unseen.extend(peers),
                    None => _ = lasting.insert(name),
                }
            }
        }
        Ok(lasting)
    }

    fn peers_if_passing(
        &self,
        name: &str,
        since: Timestamp,
        passing: &mut Vec<u64>,
    ) -> Result<Option<Vec<String>>> {
        let mut peers = None;
        for life in self.source.lives(name)? {
            if !life.is_complete()? || is_unopened(&life)? {
                return Ok(None);
            } else if last_time(&life)? < Some(since) {
                continue;
            }
            let then = self
                .source
                .open_life(life.clone())?
                .state_at(Point::Time(since));
            if !then.is_err_and(|it| matches!(it.downcast_ref(), Some(Unrecorded::Unpublished(_))))
            {
                return Ok(None);
            }
            passing.push(life.life().nonce);
            peers
                .get_or_insert_with(Vec::new)
                .extend(self.end_of(&life)?.1);
        }
        Ok(peers)
    }

    /// Those of its peers that were lost with it, and whose archives end before or after what it knows of them.
    fn lost_outsiders(
        &self,
        world: &Planned,
        named: &[String],
        records: &Records,
    ) -> Result<Vec<String>> {
        if self.source.is_folder() {
            return Ok(Vec::new());
        }
        let mut peers = world.peers()?;
        peers.retain(|(nonce, name)| !named.contains(name) && !records.has(name, *nonce));
        let since = self.recent_since(world)?;
        let found = side_by_side(peers, self.jobs, |(nonce, name)| {
            let has_long_ended = |life: &Archive| {
                let is_early = life.deletion()?.is_some_and(|it| it.time < since);
                anyhow::Ok(is_early && life.is_complete()?)
            };
            Ok(match &self.life_with(&name, nonce)? {
                Some(life) if !has_long_ended(life)? => {
                    (!world.standing.agrees_with(&self.end_of(life)?.0)).then_some(name)
                }
                _ => None,
            })
        })?;
        Ok(found.into_iter().flatten().collect())
    }

    /// Where a life's archive ends, and the names of the worlds that it has heard from.
    pub(super) fn end_of(&self, life: &Archive) -> Result<(Standing, Vec<String>)> {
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

/// The live worlds that have heard from one of these beyond where it stands.
fn ahead_of(worlds: &[&Planned], records: &Records) -> BTreeSet<String> {
    let heard = records.by_history();
    let ahead = worlds.iter().flat_map(|world| {
        let hearers = heard.get(&world.standing.nonce).into_iter().flatten();
        hearers.filter(|it| it.1 > world.standing.position)
    });
    ahead.map(|it| it.0.to_owned()).collect()
}
