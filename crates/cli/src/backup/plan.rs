//! The plan of a restore: the life that each world comes from, and the position that it reaches.
//!
//! One world, `--with` and `--all` differ only in the names that are planned for, and a drill makes the same plan.
//! Every world is replayed before any is sent, since any of them may turn out to have heard from any other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use reprise_archive::{Archive, Timeline};
use reprise_past::{
    Cut, Member, Past, Point, Standing, State, Unrecorded, last_time, make_consistent,
};
use reprise_types::input::{Ancestor, Succession};
use reprise_types::settings::WorldSettings;
use reprise_types::{FoundingId, Position, Timestamp};
use serde::Serialize;

use super::attempt::Attempt;
use super::deleted::Deleted;
use super::departures::{Departures, forebears};
use super::jobs::side_by_side;
use super::rewind::rewound_id;
use crate::api::{Cluster, Target};
use crate::output::Output;
use crate::past::live::state_at;
use crate::past::lives::{self, Lineage};
use crate::past::{Namesakes, Source};

/// The states that fit in this much stay in memory until they are sent. The rest are replayed again.
const KEPT_BYTES: u64 = 1 << 30;
/// What a state counts for beside its rows.
const STATE_BYTES: u64 = 16 << 20;
/// The archives of worlds that were lost at one moment end within so many intervals of each other, even after a failover.
const USUAL_LAG_INTERVALS: u32 = 6;
pub(super) const LEAST_USUAL_LAG: Duration = Duration::from_secs(30);

/// How the worlds were asked for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Scope {
    One,
    Named,
    All,
}

/// What has come of one world.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Outcome {
    Restored,
    /// It has exchanged messages, or is a match or a template.
    RestoredTogether,
    /// It was replayed in a dry run.
    Checked,
    /// The cluster already has a world of its name.
    Live,
    /// It had been deleted by then, and so is restored only by name.
    Deleted,
    /// It had no module by then.
    Unopened,
    /// An earlier restore left it in a lost cluster, and undid the other side of some of its messages.
    LeftBehind,
}

pub(super) struct Planner<'a> {
    pub source: &'a Source,
    /// Where a world that is still live may vouch for its recording.
    pub cluster: &'a Cluster,
    pub scope: Scope,
    pub at: Point,
    pub max_rollback: Option<Duration>,
    /// Whether the operator vouches for a recording that ends before the time.
    pub assumes_idle: bool,
    /// Whether the operator vouches that every deletion with no date came before the time.
    pub assumes_deleted: bool,
    pub accepts_loss: bool,
    pub jobs: u8,
    /// The names in the archive that a rewind would give to a spare.
    pub spares: Vec<String>,
    /// Where the worlds that are live already left the histories that they were restored from.
    pub departures: Departures,
    /// The nonces of those worlds.
    pub live: BTreeSet<u64>,
    /// The histories that those worlds have heard from.
    pub heard: BTreeSet<u64>,
    /// The cluster in which an earlier run's worlds have been played on. What it has deleted since stays deleted.
    pub resumed: Option<FoundingId>,
}

#[derive(Default)]
pub(super) struct Plan {
    /// The worlds that nothing ties to another.
    pub alone: Vec<Planned>,
    pub together: Vec<Planned>,
    pub left_out: BTreeMap<String, Outcome>,
    pub failed: BTreeMap<String, anyhow::Error>,
    /// The ended worlds that know more than the others do, and cannot come back since others have taken their places.
    pub superseded: Vec<String>,
    /// Where earlier restores have left the histories that are not in this plan, if it is for every world.
    pub departures: Departures,
    /// Those of them that no world of this plan comes from.
    pub earlier_steps: Departures,
    /// Where they have left the histories that are in it.
    pub own_departures: Departures,
}

/// One world that is to be restored.
pub(super) struct Planned {
    pub name: String,
    pub life: Timeline,
    pub past: Past,
    pub standing: Standing,
    /// Where it stood at the point that was asked for, before it went back to agree with the others.
    pub asked: Position,
    pub settings: WorldSettings,
    /// The nonces that messages for it may be bound to.
    pub nonces: Vec<u64>,
    /// The size of its rows.
    pub bytes: u64,
    /// The run that has opened it already, if one has.
    pub earlier: Option<Attempt>,
    /// Whether its module can send or take messages.
    pub reaches_outside: bool,
    /// The run that made the life that it comes from, if that run never finished.
    parent: Option<Attempt>,
    /// The worlds whose place it has taken.
    pub forebears: Vec<Ancestor>,
    /// The nonces of the others that it comes from, through a copy.
    pub originals: Vec<u64>,
    /// How the new world takes its place, unless that is a copy.
    pub succession: Succession,
    /// Whether its recording ends before the time that was asked for, and nothing shows that it was idle since.
    pub ends_early: bool,
    pub is_deleted: bool,
    /// The worlds that it has messages for.
    destinations: Vec<String>,
    takes_messages: bool,
    kept: Mutex<Option<State>>,
}

enum Found {
    World(Box<Planned>),
    /// With the lives of its worlds that may have run, though the archive has nothing of that.
    LeftOut(Outcome, Vec<Archive>),
    /// The same for one that was deleted, with its life and the time of that.
    Deleted(Vec<Archive>, Archive, Timestamp),
    /// Its folder has no life in it.
    Nothing,
}

impl Planned {
    pub(super) fn state(&self) -> Result<State> {
        let position = self.standing.position;
        let kept = self.kept.lock().ok().and_then(|mut it| it.take());
        let kept = kept.filter(|it| it.world.position() == position);
        kept.map_or_else(|| self.past.state_at(Point::Position(position)), Ok)
    }

    /// Looks at the state, and leaves it to be sent.
    pub(super) fn with_state<T>(&self, look: impl FnOnce(&State) -> Result<T>) -> Result<T> {
        let was_kept = self.kept.lock().is_ok_and(|it| it.is_some());
        let state = self.state()?;
        let seen = look(&state);
        if was_kept && let Ok(mut kept) = self.kept.lock() {
            *kept = Some(state);
        }
        seen
    }

    /// The nonces and names of the worlds that it has heard from.
    pub(super) fn peers(&self) -> Result<Vec<(u64, String)>> {
        if self.standing.heard.is_empty() {
            return Ok(Vec::new());
        }
        self.with_state(|state| {
            let peers = state.world.outside().correspondents();
            Ok(peers.map(|(nonce, it)| (*nonce, it.name.clone())).collect())
        })
    }

    /// It is replayed again if it is needed.
    pub(super) fn drop_state(&mut self) {
        self.kept = Mutex::default();
    }

    fn has_terms(&self) -> bool {
        self.settings.template.is_some() || self.settings.match_of.is_some()
    }
}

impl Planner<'_> {
    /// Each name comes with the run that has opened it already, if one has.
    pub(super) fn plan(&self, names: &[(String, Option<Attempt>)], output: Output) -> Result<Plan> {
        let (bar, kept_bytes) = (
            output.bar("replaying", names.len() as u64),
            AtomicU64::new(0),
        );
        let found = side_by_side(names, self.jobs, |(name, earlier)| {
            let mut found = self.find(name, *earlier);
            if let Ok(Found::World(it)) = &mut found {
                it.earlier = *earlier;
                let bytes = it.bytes + STATE_BYTES;
                let total = kept_bytes.fetch_add(bytes, Ordering::Relaxed) + bytes;
                if total > KEPT_BYTES && names.len() > self.jobs.into() {
                    it.drop_state();
                }
            }
            bar.inc(1);
            Ok(found)
        })?;
        bar.finish_and_clear();

        let (mut plan, mut worlds, mut absent) = (Plan::default(), Vec::new(), Cut::new());
        let (mut deleted, mut unopened) = (Vec::new(), Vec::new());
        for ((name, _), found) in names.iter().zip(found) {
            match found {
                Ok(Found::World(it)) => worlds.push(*it),
                Ok(Found::LeftOut(outcome, lives)) => {
                    plan.left_out.insert(name.clone(), outcome);
                    unopened.extend(lives.into_iter().map(|it| (name, it)));
                }
                Ok(Found::Deleted(lives, life, time)) => {
                    plan.left_out.insert(name.clone(), Outcome::Deleted);
                    unopened.extend(lives.into_iter().map(|it| (name, it)));
                    deleted.push(Deleted { name, life, time });
                }
                Ok(Found::Nothing) => {}
                Err(error) => _ = plan.failed.insert(name.clone(), error),
            }
        }
        self.check_dated(&deleted)?;
        absent.extend(
            unopened
                .iter()
                .map(|(_, it)| (it.life().nonce, Position(0))),
        );
        absent.extend(worlds.iter().filter_map(|it| it.parent?.departure()));
        let undone = self.sift(&mut worlds, unopened, &absent, &mut plan)?;
        (plan.together, plan.alone) = self.divide(worlds, !plan.failed.is_empty());

        let agreement = match plan.failed.is_empty() {
            true => output.during("finding where they agree", || {
                self.agree_with_undone(&mut plan.together, undone, &mut absent)?;
                self.agree_with_deleted(&mut plan, deleted, &absent)
            }),
            false if self.scope != Scope::All => return Ok(plan),
            false => Err(anyhow::anyhow!(
                "it may have exchanged messages with a world that has failed; mend that one, or name it in --except"
            )),
        };
        match agreement {
            Err(error) if self.scope == Scope::All => plan.fail_together(&error),
            agreement => agreement?,
        }
        Ok(plan)
    }

    /// Takes out the worlds that were left behind, and those that do not reach the time. Returns where earlier
    /// restores have ended histories that the rest depend on.
    fn sift(
        &self,
        worlds: &mut Vec<Planned>,
        unopened: Vec<(&String, Archive)>,
        absent: &Cut,
        plan: &mut Plan,
    ) -> Result<Cut> {
        let mut undone = Cut::new();
        if self.scope == Scope::All {
            let lost = self.lost_clusters(worlds)?;
            for (name, life) in unopened {
                if let Err(error) = self.check_unopened(name, life, &lost) {
                    plan.left_out.remove(name);
                    plan.failed.insert(name.clone(), error);
                }
            }
            let stranded = self.stranded(worlds, &lost)?;
            (plan.own_departures, plan.departures) =
                self.departures_around(worlds, &stranded, absent)?;
            let names = Vec::from_iter(worlds.iter().map(|it| it.name.clone()));
            plan.earlier_steps = plan.departures.clone().without_heirs(&names);
            let (left_behind, ends) = self.left_behind(worlds, &plan.departures)?;
            undone = ends;
            worlds.retain(|it| !left_behind.contains(&it.name));
            (plan.left_out).extend(left_behind.into_iter().map(|it| (it, Outcome::LeftBehind)));
            // Those have had no input since their cluster was lost.
            worlds
                .iter_mut()
                .for_each(|it| it.ends_early &= !stranded.contains(&it.name));
        }
        for world in worlds.extract_if(.., |it| it.ends_early) {
            let problem = anyhow::anyhow!(
                "the recording ends before that time, at position {}, and nothing shows that the world was idle. \
                 If `reprise backups` shows no end that is too early, add --assume-idle",
                world.asked
            );
            plan.failed.insert(world.name, problem);
        }
        Ok(undone)
    }

    /// Takes worlds back to before what earlier restores have undone, unless that is too far and the loss is accepted.
    fn agree_with_undone(
        &self,
        worlds: &mut [Planned],
        mut undone: Cut,
        absent: &mut Cut,
    ) -> Result<()> {
        if undone.is_empty() {
            return Ok(());
        }
        undone.extend(&*absent);
        match self.agree(worlds, &undone) {
            Ok(()) => *absent = undone,
            Err(_) if self.accepts_loss => {}
            Err(error) => bail!(
                "an earlier restore has undone the other side of some messages, and to keep this side takes --accept-loss. \
                 Otherwise {error:#}"
            ),
        }
        Ok(())
    }

    /// Parts the worlds that are tied to another, on either side, from the rest. A world that cannot be read may
    /// have sent to any that takes messages.
    pub(super) fn divide(
        &self,
        worlds: Vec<Planned>,
        has_failures: bool,
    ) -> (Vec<Planned>, Vec<Planned>) {
        let heard = BTreeSet::from_iter(
            worlds
                .iter()
                .flat_map(|it| it.standing.heard.keys().copied()),
        );
        let awaited = BTreeSet::from_iter(worlds.iter().flat_map(|it| it.destinations.clone()));
        let is_tied = |it: &Planned| {
            !it.standing.heard.is_empty()
                || !it.destinations.is_empty()
                || heard.contains(&it.standing.nonce)
                || awaited.contains(&it.name)
                || it.takes_messages && (has_failures || !heard.is_empty())
                || it.has_terms()
                || it.earlier.is_some()
        };
        worlds.into_iter().partition(|it| match self.scope {
            Scope::One => false,
            Scope::Named => true,
            Scope::All => is_tied(it),
        })
    }

    pub(super) fn life_of(&self, world: &Planned) -> Result<Archive> {
        let life = Archive::new(self.source.bucket()?, &world.name, world.life);
        Ok(self.source.with_heartbeats(life))
    }

    /// A life with no record of its birth is from before revision 7, and has none of its terms either.
    pub(super) fn note_missing_terms(&self, plan: &Plan) {
        let worlds = plan.worlds().filter(|_| !self.source.is_folder());
        let clusters = side_by_side(worlds, self.jobs, |it| self.cluster_of(it));
        if clusters.is_ok_and(|it| it.contains(&None)) {
            eprintln!(
                "note: an archive from before revision 7 does not say which worlds were templates or matches. Run \
                 `reprise world template` for each template, and delete its old matches when they are over"
            );
        }
    }

    pub(super) fn usual_lag(&self) -> Result<Duration> {
        Ok((self.source.interval()? * USUAL_LAG_INTERVALS).max(LEAST_USUAL_LAG))
    }

    pub(super) fn agree(&self, worlds: &mut [Planned], absent: &Cut) -> Result<()> {
        if worlds.is_empty() {
            return Ok(());
        }
        let mut members = Vec::from_iter(worlds.iter().map(|it| Member {
            name: &it.name,
            past: &it.past,
            standing: it.standing.clone(),
            is_deleted: it.is_deleted,
        }));
        let limit = self.max_rollback.unwrap_or(self.usual_lag()?);
        make_consistent(&mut members, absent, limit)?;
        let standings = Vec::from_iter(members.into_iter().map(|it| it.standing));
        for (world, standing) in worlds.iter_mut().zip(standings) {
            world.standing = standing;
        }
        Ok(())
    }

    fn find(&self, name: &str, earlier: Option<Attempt>) -> Result<Found> {
        if let Some(data) = self.source.folder() {
            let mut world = self.replay(name, self.source.open(name, Namesakes::Refuse)?)?;
            world.settings.testers = reprise_server::read_kept_testers(data, name)?;
            return Ok(Found::World(world));
        }
        let bucket = self.source.bucket()?;
        let lives = self.source.lives(name)?;
        let mut named = lives
            .iter()
            .filter(|it| self.source.life.contains(&it.life()));
        let life = match (earlier, named.next()) {
            (Some(earlier), _) => Archive::new(bucket, name, earlier.life),
            (None, Some(life)) => life.clone(),
            (None, None) if self.scope == Scope::One => {
                lives::choose(&bucket, name, Namesakes::Refuse)?
            }
            (None, None) if !lives.is_empty() => return self.find_among(name, &lives),
            (None, None) if self.scope == Scope::All => return Ok(Found::Nothing),
            (None, None) => bail!(lives::unknown_world(&bucket, name)),
        };
        ensure!(named.next().is_none(), "--life names two lives of `{name}`");
        self.replay_life(name, life).map(Found::World)
    }

    pub(super) fn succession(&self) -> Succession {
        match self.at.time() {
            Some(time) if self.scope == Scope::All => Succession::AllAt(time),
            _ if self.at == Point::End => Succession::Latest,
            _ => Succession::Chosen,
        }
    }

    /// The same planner for another point.
    fn to(&self, at: Point) -> Self {
        Self {
            at,
            spares: self.spares.clone(),
            departures: Departures::default(),
            live: BTreeSet::new(),
            heard: BTreeSet::new(),
            resumed: None,
            ..*self
        }
    }

    /// Whether a restore of every world to that time leaves this name out.
    pub(super) fn was_absent(&self, name: &str, time: Timestamp) -> bool {
        let then = self.to(Point::Time(time));
        matches!(
            then.find(name, None),
            Ok(Found::LeftOut(..) | Found::Deleted(..))
        )
    }

    /// Takes the world that had the name at the point.
    fn find_among(&self, name: &str, lives: &[Archive]) -> Result<Found> {
        let lineage = Lineage::of(name, lives)?;
        let mut passed = Vec::from_iter(lineage.unopened.iter().map(|it| it.life().nonce));
        for (place, world) in lineage.worlds.iter().enumerate().rev() {
            let life = world.present();
            if place > 0 && life.deletion()?.is_some() && Attempt::is_unfinished_in(life)? {
                ensure!(
                    !self.source.open_life(life.clone())?.was_played()?,
                    "life {} was played although its restore was never finished; {}",
                    life.life(),
                    lives::ADVICE
                );
                eprintln!(
                    "note: life {} of `{name}` is passed over, since its restore was given up",
                    life.life()
                );
                passed.push(life.life().nonce);
                continue;
            }
            if place > 0
                && self.resumed.is_some()
                && life.deletion()?.is_some()
                && life.birth()?.map(|it| it.cluster) == self.resumed
                && self.was_restored_to_the_point(life)?
            {
                return Ok(Found::LeftOut(Outcome::Deleted, Vec::new()));
            }
            let found = match self.scope == Scope::All && self.was_deleted(life)? {
                true => {
                    let time = life.deletion()?.unwrap_or_default().time;
                    let unopened = lineage.may_have_run()?;
                    self.check_not_rewound(name, life, (!unopened.is_empty()).then_some(time))?;
                    Ok(Found::Deleted(unopened, life.clone(), time))
                }
                false => self.replay_life(name, life.clone()).map(|mut it| {
                    it.nonces.extend(&passed);
                    Found::World(it)
                }),
            };
            let error = found.as_ref().err().and_then(|it| it.downcast_ref());
            if !matches!(
                (error, self.at.time()),
                (Some(Unrecorded::Unpublished(_)), Some(_))
            ) {
                lineage.life_of(place).context(lives::ADVICE)?;
                return found;
            }
        }
        ensure!(self.scope == Scope::All, "it had no module by then");
        Ok(Found::LeftOut(Outcome::Unopened, lineage.may_have_run()?))
    }

    fn was_restored_to_the_point(&self, life: &Archive) -> Result<bool> {
        let world = self.source.open_life(life.clone())?.opened()?;
        let mut ancestors = world.iter().flat_map(|it| it.ancestors());
        Ok(ancestors.any(|it| it.succession == self.succession()))
    }

    /// A rewind deletes a world before it makes the new one, and its spare only afterwards. `vacated` is when this
    /// one was deleted, if the archive knows of a world that may have taken its name and has no module of that.
    fn check_not_rewound(
        &self,
        name: &str,
        life: &Archive,
        vacated: Option<Timestamp>,
    ) -> Result<()> {
        let birth = (!self.spares.is_empty()).then(|| life.birth());
        let Some(birth) = birth.transpose()?.flatten() else {
            return Ok(());
        };
        for spare in self
            .spares
            .iter()
            .filter(|it| rewound_id(it) == Some(birth.world))
        {
            for life in self.source.lives(spare)? {
                let has_outlived =
                    (life.deletion()?.zip(vacated)).is_some_and(|(it, vacated)| it.time > vacated);
                ensure!(
                    self.was_deleted(&life)? && !has_outlived
                        || life.birth()?.is_none_or(|it| it.cluster != birth.cluster),
                    "it was being rewound; run `reprise restore --world {spare} --life {} --as {name}`, or name it in --except",
                    life.life()
                );
            }
        }
        Ok(())
    }

    fn was_deleted(&self, life: &Archive) -> Result<bool> {
        Ok(match self.at.time() {
            Some(time) => {
                life.was_deleted_by(time)? != Some(false) && last_time(life)? <= Some(time)
            }
            None => life.deletion()?.is_some(),
        })
    }

    pub(super) fn replay_life(&self, name: &str, life: Archive) -> Result<Box<Planned>> {
        let life = self.source.with_heartbeats(life);
        if self.at == Point::End {
            life.check_end()?;
        }
        let mut world = self.replay(name, self.source.open_life(life.clone())?)?;
        world.life = life.life();
        let deletion = life.deletion()?;
        let is_lifted = || world.past.has_lifted_quota(world.asked).unwrap_or(false);
        let own_quota =
            (world.settings.quota_bytes).filter(|_| self.at == Point::End || !is_lifted());
        (world.settings, world.is_deleted) = (life.settings()?, deletion.is_some());
        // One that came from a token or a template is in the state alone.
        world.settings.quota_bytes = world.settings.quota_bytes.or(own_quota);
        if let Some(deletion) = deletion
            && self.was_deleted(&life)?
        {
            // A match that has ended is brought back to be looked at, and must not expire again.
            if self.scope != Scope::All || self.source.life.contains(&life.life()) {
                world.settings.match_of = None;
            }
            if life.end()? < deletion.last {
                eprintln!("note: `{name}` was deleted before the archive had the end of its log");
            }
        }
        Ok(world)
    }

    fn replay(&self, name: &str, past: Past) -> Result<Box<Planned>> {
        let live = Target::named(name.to_owned(), self.cluster.clone());
        let mut ends_early = false;
        let state =
            state_at(&past, self.at, &live).or_else(|error| match error.downcast_ref() {
                Some(&Unrecorded::LaterTime(end))
                    if self.assumes_idle || self.scope != Scope::One =>
                {
                    ends_early = !self.assumes_idle;
                    past.state_at(Point::Position(end))
                }
                _ => Err(error),
            })?;
        let (standing, outside) = (Standing::of(&state.world), state.world.outside().clone());
        let parent = Attempt::that_made(&state);
        let ancestors = state.world.ancestors();
        let forebears = forebears(ancestors).to_vec();
        let originals = &ancestors[..ancestors.len() - forebears.len()];
        let former = parent
            .map(|it| it.life.nonce)
            .into_iter()
            .chain(forebears.iter().map(|it| it.nonce));
        Ok(Box::new(Planned {
            name: name.to_owned(),
            life: Timeline::first(standing.nonce),
            past,
            asked: standing.position,
            settings: WorldSettings {
                quota_bytes: super::settings::own_quota(&state.world),
                ..WorldSettings::default()
            },
            nonces: former.chain([standing.nonce]).collect(),
            standing,
            bytes: state.world.tables().logical_bytes(),
            earlier: None,
            reaches_outside: state.world.can_reach_outside(),
            parent,
            ends_early,
            forebears,
            originals: originals.iter().map(|it| it.nonce).collect(),
            succession: self.succession(),
            is_deleted: false,
            destinations: outside.outbox.queues().map(|it| it.0.to_string()).collect(),
            takes_messages: outside.accepted().next().is_some(),
            kept: Mutex::new(Some(state)),
        }))
    }
}

impl Plan {
    pub(super) fn worlds(&self) -> impl Iterator<Item = &Planned> {
        self.together.iter().chain(&self.alone)
    }

    /// None of the worlds that are tied to each other is restored unless all are.
    pub(super) fn fail_together(&mut self, error: &anyhow::Error) {
        let failures = self.together.drain(..);
        (self.failed).extend(failures.map(|it| (it.name, anyhow::anyhow!("{error:#}"))));
    }
}
