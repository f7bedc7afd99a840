//! `reprise restore`: worlds are replayed to some point here, as a [plan](super::plan) says, and each is then sent to
//! the cluster as a new one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use reprise_archive::Archive;
use reprise_past::Point;
use reprise_types::input::Succession;
use reprise_types::{Identity, Position, WorldNonce};
use serde_json::Value as Json;

use super::attempt::Attempt;
use super::jobs::side_by_side;
use super::peers::Records;
use super::plan::{Outcome, Plan, Planned, Planner, Scope};
use super::transfer::{self, QUIETLY, Successor, is_live, vacant};
use super::{outbox, report, rewind, settings};
use crate::access::{Access, Testers};
use crate::api::{Request, Target, path_step};
use crate::output::Output;
use crate::past::live::latest_position;
use crate::past::lives::{LEAST_SUCCESSOR_POSITION, Lineage};
use crate::past::{Source, point};

/// Stands for the name of a world under `--all`.
const EVERY_WORLD: &str = "-";
const STRANGER: &str = "the live world of that name was begun afresh, and not restored; delete it, or name it in --except";

#[derive(clap::Args)]
#[command(mut_arg("urls", |it| it.required(false).required_unless_present("dry_run")))]
#[command(mut_arg("world", |it| it.required(false).required_unless_present("all").default_value_if("all", "true", EVERY_WORLD)))]
#[command(after_help = "Examples:
  reprise restore --world meadow --at '15m ago' --as mended --archive backups
  reprise restore --all --archive s3://studio/reprise")]
pub(crate) struct Restore {
    /// The last moment to keep: a position, a time in UTC (2027-01-04T13:00:00Z), or an age (`15m ago`)
    #[arg(long, value_name = "POINT", value_parser = point, default_value = "latest")]
    at: Point,
    /// The new world's name, which no live world may have [default: the old one's]
    #[arg(long = "as", value_name = "NAME", value_parser = path_step)]
    name: Option<String>,
    /// Restore every world of the archive that is neither live nor deleted. Run it again to resume
    #[arg(long, conflicts_with_all = ["name", "data"])]
    all: bool,
    /// Leave these worlds out, separated by commas
    #[arg(long, value_name = "NAMES", value_delimiter = ',', value_parser = path_step, requires = "all")]
    except: Vec<String>,
    /// How many worlds to restore at once. Each is held in this machine's memory
    #[arg(long, value_name = "COUNT", default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..), requires = "all")]
    jobs: u8,
    /// Restore these worlds too, under their own names, so that no message between them is lost or doubled
    #[arg(long, value_name = "WORLDS", value_delimiter = ',', value_parser = path_step, conflicts_with_all = ["name", "all"])]
    with: Vec<String>,
    /// How much of a world's play may be undone so that it agrees with the others [default: 30s, or six of the
    /// nodes' archive intervals]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    max_rollback: Option<Duration>,
    /// Take a world whose recording ends before --at to have been idle since. The archives of earlier releases and
    /// data folders cannot show that
    #[arg(long)]
    assume_idle: bool,
    /// Take every world whose deletion has no date to have been deleted before --at. Only archives from before
    /// revision 7 have such deletions
    #[arg(long, requires = "all")]
    assume_deleted: bool,
    /// Go ahead even if a world that is not restored keeps its side of messages that this undoes
    #[arg(long)]
    accept_loss: bool,
    /// Load, replay and check it, but send it nowhere
    #[arg(long)]
    dry_run: bool,
    /// Let players in [default: unless the world was closed, or a closed one has the old or the new name]
    #[arg(long, conflicts_with_all = ["closed", "testers"])]
    open: bool,
    /// Keep players out, as a fork does. It is for a copy to try things on
    #[arg(long)]
    closed: bool,
    #[command(flatten)]
    testers: Testers,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    source: Source,
}

impl Restore {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let names = self.names()?;
        self.check_lives(&names)?;
        let (mut wanted, mut outcomes) = (Vec::new(), BTreeMap::new());
        let spares = names
            .iter()
            .filter(|it| rewind::is_temporary(it))
            .cloned()
            .collect();
        let mut strangers = Vec::new();
        let occupants = side_by_side(&names, self.jobs, |it| self.occupant_of(it))?;
        for (name, occupant) in names.into_iter().zip(occupants) {
            match occupant {
                Occupant::None => wanted.push((name, None)),
                Occupant::Unfinished(attempt) => wanted.push((name, Some(attempt))),
                Occupant::Stranger => strangers.push(name),
                Occupant::Live => _ = outcomes.insert(name, Outcome::Live),
            }
        }
        let earlier = wanted.iter().find_map(|(name, it)| Some((name, (*it)?)));
        let at = earlier.map_or(Ok(self.at), |(name, it)| it.resumed_at(self.at, name))?;
        let records = match self.all && !self.dry_run && !wanted.is_empty() {
            true => Records::of(&self.target.cluster)?,
            false => Records::default(),
        };
        let mut planner = Planner {
            source: &self.source,
            cluster: &self.target.cluster,
            scope: self.scope(),
            at,
            max_rollback: self.max_rollback,
            jobs: self.jobs,
            spares,
            departures: records.departures(),
            live: records.nonces(),
            heard: records.heard(),
            resumed: None,
            assumes_idle: self.assume_idle,
            assumes_deleted: self.assume_deleted,
            accepts_loss: self.accept_loss,
        };
        planner.resumed = planner.resumed_cluster(&records)?;
        let mut plan = planner.plan(&wanted, output)?;
        let planned = Vec::from_iter(wanted.into_iter().map(|it| it.0));
        self.check(&planner, &plan, &planned, &records, output)?;
        planner.note_missing_terms(&plan);
        outcomes.append(&mut plan.left_out);
        let failure = |name| (name, anyhow::anyhow!(STRANGER));
        plan.failed.extend(strangers.into_iter().map(failure));

        match self.scope() {
            Scope::All => self.restore_all(plan, outcomes, at, output),
            Scope::Named => match plan.failed.pop_first() {
                Some((name, error)) => Err(error.context(format!("cannot replay `{name}`"))),
                None => report::together(
                    &self.restore_together(&mut plan.together, at, output)?,
                    output,
                ),
            },
            Scope::One => match plan.failed.pop_first() {
                Some((_, error)) => Err(error),
                None => self.restore_one(&mut plan.alone[0], output),
            },
        }
    }

    fn check(
        &self,
        planner: &Planner<'_>,
        plan: &Plan,
        planned: &[String],
        records: &Records,
        output: Output,
    ) -> Result<()> {
        if !self.dry_run && !self.accept_loss && !self.makes_copies()? {
            ensure!(
                plan.superseded.is_empty(),
                "the archive has only one side of the last messages of an earlier world named {}; add --accept-loss",
                plan.superseded.join(", ")
            );
            output.during("comparing with the other worlds", || {
                planner.check_outsiders(plan, planned)
            })?;
        }
        if !self.accept_loss && (self.all || !self.dry_run && !self.makes_copies()?) {
            self.check_unambiguous(planner, plan, records)?;
        }
        Ok(())
    }

    fn check_unambiguous(
        &self,
        planner: &Planner<'_>,
        plan: &Plan,
        records: &Records,
    ) -> Result<()> {
        if !self.all {
            return planner.check_no_earlier_restore(plan);
        }
        planner.check_one_cluster(plan)?;
        planner.check_no_peer_left_out(plan, &self.except)?;
        match planner.has_live_traders(records)? {
            true => planner.check_no_earlier_restore(plan),
            false => Ok(()),
        }
    }

    fn scope(&self) -> Scope {
        match (self.all, self.with.is_empty()) {
            (true, _) => Scope::All,
            (false, false) => Scope::Named,
            (false, true) => Scope::One,
        }
    }

    fn names(&self) -> Result<Vec<String>> {
        ensure!(
            self.scope() == Scope::One || !matches!(self.at, Point::Position(_)),
            "a position is one world's; give --at a time"
        );
        let world = &self.target.world;
        if !self.all {
            let names = BTreeSet::from_iter(self.with.iter().chain([world]));
            return Ok(names.into_iter().cloned().collect());
        }
        ensure!(
            world == EVERY_WORLD,
            "--all takes no --world, and no REPRISE_WORLD"
        );
        let mut worlds = Archive::worlds(&*self.source.bucket()?)?;
        for name in &self.except {
            ensure!(worlds.contains(name), "the archive has no world `{name}`");
        }
        worlds.retain(|it| !self.except.contains(it));
        Ok(worlds)
    }

    fn check_lives(&self, names: &[String]) -> Result<()> {
        if self.source.life.is_empty() {
            return Ok(());
        }
        let known = side_by_side(names, self.jobs, |it| self.source.lives(it))?.concat();
        for life in &self.source.life {
            ensure!(
                known.iter().any(|it| it.life() == *life),
                "the archive has no life {life} of a world that is to be restored; see `reprise backups`"
            );
        }
        Ok(())
    }

    /// Whether the new worlds need not agree with others, since they are closed or stand beside their originals.
    fn makes_copies(&self) -> Result<bool> {
        let old = &self.target.world;
        let is_renamed = self.name.as_ref().is_some_and(|it| it != old);
        Ok(self.closed
            || !self.testers.is_empty()
            || is_renamed && transfer::may_be_listed(old, &self.target.cluster)?)
    }

    fn successor_of(&self, old: &str) -> Target {
        let name = self.name.as_deref().unwrap_or(old);
        Target::named(name.to_owned(), self.target.cluster.clone())
    }

    /// A world opens only with its last step, so one that is not live starts again.
    fn occupant_of(&self, name: &str) -> Result<Occupant> {
        let new = self.successor_of(name);
        if self.dry_run || !is_live(&new)? {
            return Ok(Occupant::None);
        }
        let attempt = (self.scope() != Scope::One).then(|| Attempt::of(&new));
        match attempt.transpose()?.flatten() {
            Some(attempt) => Ok(Occupant::Unfinished(attempt)),
            None if self.all && self.was_begun_afresh(&new)? => Ok(Occupant::Stranger),
            None if self.all => Ok(Occupant::Live),
            None => vacant(new.world, new.cluster).map(|_| Occupant::None),
        }
    }

    /// Whether a live world took no other's place, though the archive has another that was never deleted.
    fn was_begun_afresh(&self, live: &Target) -> Result<bool> {
        let status = live.send(Request::get("status"))?;
        let is_low = |position| position < LEAST_SUCCESSOR_POSITION;
        if !status["position"]
            .as_u64()
            .map(Position)
            .is_some_and(is_low)
        {
            return Ok(false);
        }
        let mut others = self.source.lives(&live.world)?;
        let own = live.pinned_by(&status).nonce;
        others.retain(|it| Some(WorldNonce(it.life().nonce)) != own);
        Ok(match Lineage::of(&live.world, &others)?.worlds.last() {
            // The copy that gave the status may have been behind.
            Some(last) => {
                last.present().deletion()?.is_none() && latest_position(live).is_ok_and(is_low)
            }
            None => false,
        })
    }

    fn restore_one(&self, old: &mut Planned, output: Output) -> Result<()> {
        let new = (!self.dry_run).then(|| self.successor(old)).transpose()?;
        let mut state = old.state()?;
        let outbox = output.during("replaying", || {
            outbox::crossed_since(&old.past, &state, self.at)
        });
        let opened = new.as_ref().map(|new| {
            let former = rewind::rewound_nonce(&old.name, &state.world, &new.target.world);
            let nonces = Vec::from_iter(old.nonces.iter().copied().chain(former));
            transfer::restore_alone(&mut state, &nonces, new, output).map(|it| (new, it))
        });
        let life = Some(old.life).filter(|_| !self.source.is_folder());
        report::one(
            &old.name,
            life,
            (&state, outbox),
            opened.transpose()?,
            output,
        )
    }

    fn restore_together(
        &self,
        worlds: &mut [Planned],
        at: Point,
        output: Output,
    ) -> Result<Vec<Json>> {
        if self.dry_run || worlds.is_empty() {
            return Ok(worlds
                .iter()
                .map(|it| report::row(it, None, None))
                .collect());
        }
        let new = side_by_side(&mut *worlds, self.jobs, |it| self.successor(it))?;
        transfer::restore_together(
            &Vec::from_iter(worlds.iter().zip(new)),
            at,
            self.jobs,
            output,
        )
    }

    /// A world that fails holds up only those that are tied to others.
    fn restore_all(
        &self,
        mut plan: Plan,
        mut outcomes: BTreeMap<String, Outcome>,
        at: Point,
        output: Output,
    ) -> Result<()> {
        let restore = |old: &mut Planned| {
            if self.dry_run {
                return Ok(report::row(old, None, None));
            }
            let (new, mut state) = (self.successor(old)?, old.state()?);
            let opened_at = transfer::restore_alone(&mut state, &old.nonces, &new, QUIETLY)?;
            Ok(report::row(old, Some(&state), Some(opened_at)))
        };
        let bar = output.bar("restoring worlds", plan.alone.len() as u64);
        let results = side_by_side(&mut plan.alone, self.jobs, |old| {
            let row = restore(old);
            bar.inc(1);
            Ok((old.name.clone(), row))
        })?;
        bar.finish_and_clear();

        let unless_drill = |outcome| {
            if self.dry_run {
                Outcome::Checked
            } else {
                outcome
            }
        };
        let mut rows = Vec::new();
        for (name, result) in results {
            match result {
                Ok(row) => {
                    rows.push(row);
                    outcomes.insert(name, unless_drill(Outcome::Restored));
                }
                Err(error) => _ = plan.failed.insert(name, error),
            }
        }
        match self.restore_together(&mut plan.together, at, output) {
            Ok(more) => rows.extend(more),
            Err(error) => plan.fail_together(&error),
        }
        let outcome = unless_drill(Outcome::RestoredTogether);
        outcomes.extend(plan.together.into_iter().map(|it| (it.name, outcome)));
        report::all(&outcomes, &rows, &plan.failed, output)
    }

    /// Also notes in the plan which settings the new world gets.
    fn successor(&self, old: &mut Planned) -> Result<Successor> {
        let target = self.successor_of(&old.name);
        old.settings.testers = self.testers(old, &target)?;
        if target.world != old.name {
            old.settings = settings::under_another_name(old.settings.clone());
        }
        let settings = old.settings.clone();
        // A data folder does not say whose log it has, but the state does once the world has been told.
        let told = Some(old.standing.nonce).filter(|&it| it != 0);
        let nonce = old.past.recording.nonce().map(|it| it.0).or(told);
        let from = nonce.map(|it| (old.name.clone(), it));
        // Under its own name even a closed one has that world's place, since the peers' messages go by name.
        let succession = match target.world != old.name && self.makes_copies()? {
            true => Succession::Copy,
            false => old.succession,
        };
        Ok(Successor {
            target,
            settings,
            from,
            succession,
        })
    }

    /// A restored world is closed if the one that it comes from is, or the one whose name it takes.
    fn testers(&self, old: &Planned, new: &Target) -> Result<Option<Vec<Identity>>> {
        if self.open {
            return Ok(None);
        }
        if self.closed || !self.testers.is_empty() {
            return Ok(self.testers.access().testers());
        }
        let live = Target::named(old.name.clone(), self.target.cluster.clone());
        for world in [new, &live] {
            match Access::of(world) {
                Ok(Access::Open) => {}
                // A token need not be for the old name, which may be another tenant's in this cluster.
                Err(refusal) if refusal.is_not_found() || refusal.is_forbidden() => {}
                // A run that was cut short may have made the world, and not yet named its testers.
                Ok(Access::Closed(none))
                    if none.is_empty() && old.settings.testers.is_some() && !is_live(world)? => {}
                closed => return Ok(closed?.testers()),
            }
        }
        match &old.settings.testers {
            Some(testers) => Ok(Some(testers.clone())),
            // The folder has said whether that world was closed, and the archive may be what has failed.
            None if self.source.is_folder() && new.world == old.name => Ok(None),
            None => self.last_testers(&new.world, old).with_context(|| {
                format!(
                    "cannot tell whether the last `{}` was closed; give --open or --closed",
                    new.world
                )
            }),
        }
    }

    /// A name is taken over only once its world has been deleted, and by then only the archive knows of that.
    fn last_testers(&self, name: &str, old: &Planned) -> Result<Option<Vec<Identity>>> {
        let lives = self.source.lives(name)?;
        let mut is_any_closed = false;
        for life in lives
            .iter()
            .filter(|it| it.life() != old.life || self.source.is_folder())
        {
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

/// What has a name in the cluster now.
enum Occupant {
    None,
    /// A world that an earlier run opened, before that was cut short.
    Unfinished(Attempt),
    /// One that was published there, in place of one that the archive has.
    Stranger,
    Live,
}
