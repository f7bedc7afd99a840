//! `reprise restore`: worlds are replayed to some point here, and each is then sent to the cluster as a new one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use reprise_directory::{Ledger, Place};
use reprise_past::restore::{Failure, Planned, Refusal};
use reprise_past::{Point, State, Unrecorded};
use reprise_types::input::Succession;
use reprise_types::{FoundingId, Position};
use serde_json::Value as Json;

use super::check::{CheckedPlan, check_copy};
use super::choice::{self, Origin};
use super::commit::commit;
use super::filling::{self, Filled, Filling};
use super::jobs::{Threads, side_by_side};
use super::orders::{self, Orders};
use super::planning::Planner;
use super::{directory, outbox, report, rewind, terms, transfer};
use crate::access::{Access, Testers};
use crate::api::{Target, path_step};
use crate::output::Output;
use crate::past::{Source, live, lives, point};

/// Stands for the name of a world under `--all`.
const EVERY_WORLD: &str = "-";
/// For one of many worlds. The bar counts worlds, so no one of them draws its own.
const QUIETLY: Output = Output { json: true };
/// How long the nodes are given to free the room of the worlds that a restore has replaced.
const ROOM_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
#[command(mut_arg("urls", |it| it.required(false).required_unless_present("dry_run")))]
#[command(mut_arg("world", |it| it.required(false).required_unless_present("all").default_value_if("all", "true", EVERY_WORLD)))]
#[command(after_help = "Examples:
  reprise restore --world meadow --at '15m ago' --replace --archive backups
  reprise restore --world meadow --at '15m ago' --as yesterday --archive backups
  reprise restore --all --archive s3://studio/reprise")]
pub(crate) struct Restore {
    /// The last moment to keep: a position, a time in UTC (2027-01-04T13:00:00Z), or an age (`15m ago`)
    #[arg(long, value_name = "POINT", value_parser = point, default_value = "latest")]
    pub(super) at: Point,
    /// The new world's name, which no live world may have [default: the old one's]
    #[arg(long = "as", value_name = "NAME", value_parser = path_step)]
    name: Option<String>,
    /// Restore every world that the cluster had at that point, but for those that are live. Run it again to resume
    #[arg(long, conflicts_with_all = ["name", "data"])]
    pub(super) all: bool,
    /// Leave these worlds for later, separated by commas. To give up a damaged one, add --accept-loss
    #[arg(long, value_name = "NAMES", value_delimiter = ',', value_parser = path_step, requires = "all")]
    pub(super) except: Vec<String>,
    /// The cluster to restore from, if several have used the archive. The command lists them when it cannot tell
    #[arg(long = "cluster", id = "source_cluster", value_name = "ID", value_parser = founding_id, conflicts_with = "data")]
    pub(super) source_cluster: Option<FoundingId>,
    /// How many worlds to restore at once. Each is held twice in this machine's memory
    #[arg(long, value_name = "COUNT", default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..))]
    pub(super) jobs: u8,
    /// Restore these worlds too, under their own names, so that no message between them is lost or doubled
    #[arg(long, value_name = "WORLDS", value_delimiter = ',', value_parser = path_step, conflicts_with_all = ["name", "all"])]
    pub(super) with: Vec<String>,
    /// Put the restored worlds in the place of the live ones. Those are deleted only once every check has passed
    #[arg(long, conflicts_with_all = ["name", "data"])]
    pub(super) replace: bool,
    /// How much of a world's play may be undone so that it agrees with the others [default: 30s, or six of the
    /// nodes' archive intervals]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    pub(super) max_rollback: Option<Duration>,
    /// Take a world whose recording ends before --at to have been idle since. The archives of earlier releases and
    /// data folders cannot show that
    #[arg(long)]
    pub(super) assume_idle: bool,
    /// Take every world whose deletion has no date to have been deleted before --at. Only archives from before
    /// revision 7 have such deletions
    #[arg(long)]
    pub(super) assume_deleted: bool,
    /// Go ahead even if messages between worlds may be lost or doubled, or a world that cannot be restored is given up
    #[arg(long)]
    pub(super) accept_loss: bool,
    /// Replay it and make every check, as if the live worlds that it names had been deleted, but change nothing
    #[arg(long)]
    pub(super) dry_run: bool,
    /// Let players in [default: unless the world was closed, or a closed one has the old or the new name]
    #[arg(long, conflicts_with_all = ["closed", "testers"])]
    open: bool,
    /// Keep players out, as a fork does. With --as it makes a copy to try things on
    #[arg(long)]
    closed: bool,
    #[command(flatten)]
    testers: Testers,
    #[command(flatten)]
    pub(super) target: Target,
    #[command(flatten)]
    pub(super) source: Source,
}

fn founding_id(text: &str) -> Result<FoundingId, &'static str> {
    (u64::from_str_radix(text, 16).map(FoundingId))
        .map_err(|_| "a cluster's id has 16 hexadecimal digits")
}

impl Restore {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let world = &self.target.world;
        ensure!(
            self.is_one() || !matches!(self.at, Point::Position(_)),
            "a position is one world's; give --at a time"
        );
        ensure!(
            !self.all || world == EVERY_WORLD,
            "--all takes no --world, and no REPRISE_WORLD"
        );
        if self.name.is_some()
            && rewind::is_temporary(world)
            && !self.dry_run
            && self.finish_rewind(output)?
        {
            return Ok(());
        }
        if self.makes_copy()? {
            return self.copy(output);
        }

        let checked = match self.check_and_commit(output) {
            Err(error) => match error.downcast_ref() {
                Some(Refusal::Failed(all)) if self.all => return report::refused(all, output),
                Some(Refusal::Failed(all)) if self.is_one() => {
                    bail!(Vec::from_iter(all.values().map(Failure::to_string)).join("\n"))
                }
                _ => return Err(error),
            },
            checked => checked?,
        };
        report::consequences(&checked);
        let ledger = match self.dry_run {
            true => Ledger::default(),
            false => directory::ledger(&self.target.cluster)?,
        };
        match self.is_one() {
            true => self.fill_one(&checked, &ledger, output),
            false => self.fill_many(&checked, &ledger, output),
        }
    }

    fn check_and_commit(&self, output: Output) -> Result<CheckedPlan> {
        let checked = CheckedPlan::new(self, Planner::new(self, output).decide()?, output)?;
        match self.dry_run {
            true => Ok(checked),
            false => commit(self, checked, output),
        }
    }

    /// Whether the flags ask for some state. If not, a pending name gets the one that its record chose.
    pub(super) fn chooses_state(&self) -> bool {
        self.at != Point::End || !self.source.life.is_empty() || self.source.is_folder()
    }

    fn is_one(&self) -> bool {
        !self.all && self.with.is_empty()
    }

    pub(super) fn has_cluster(&self) -> bool {
        !self.target.cluster.urls.is_empty()
    }

    pub(super) fn named(&self, name: &str) -> Target {
        Target::named(name.to_owned(), self.target.cluster.clone())
    }

    /// The name that a world comes back under.
    pub(super) fn new_name<'a>(&'a self, old: &'a str) -> &'a str {
        self.name.as_deref().unwrap_or(old)
    }

    /// The access that the flags give, if they give any.
    pub(super) fn access(&self) -> Option<Access> {
        match (self.open, self.closed || !self.testers.is_empty()) {
            (true, _) => Some(Access::Open),
            (false, is_closed) => is_closed.then(|| self.testers.access()),
        }
    }

    /// Whether the new world takes no other's place. That is so if it has a new name, and is closed or stands beside
    /// its original: a world that is live or pending under the old name, or in the same line under any other.
    fn makes_copy(&self) -> Result<bool> {
        let (old, new) = (&self.target.world, self.new_name(&self.target.world));
        if new == old {
            return Ok(false);
        }
        if matches!(self.access(), Some(Access::Closed(_))) || !self.has_cluster() {
            return Ok(true);
        }
        match self.named(old).listed() {
            Err(refusal) if refusal.is_not_found() => {}
            // The name may be another tenant's.
            Err(refusal) if !refusal.is_forbidden() => return Err(refusal.into()),
            _ => return Ok(true),
        }
        let Some(ledger) = self.ledger()? else {
            return Ok(false);
        };
        let source = directory::source_of(&ledger, new).and_then(|it| ledger.life(it.life));
        if source.is_some_and(|it| it.name == *old) && !self.chooses_state() {
            return Ok(false);
        } else if ledger.pending.contains_key(old) {
            return Ok(true);
        }
        let origin = Origin::choose(&self.source, old, self.at, None, None)?;
        let facts = self.source.recordings(Arc::new(Threads(self.jobs)))?;
        let line = choice::line_of(Some(&ledger), &facts, &origin.life)?;
        let live = ledger.worlds.values().map(|it| (it.line, &it.name));
        let mut in_use = live.chain(ledger.pending.values().map(|it| (it.line, &it.name)));
        Ok(in_use.any(|it| it.0 == line && it.1 != new))
    }

    /// The one world's state at the point, whatever its peers have.
    fn replay(&self, output: Output) -> Result<(Origin, State, Json)> {
        let old = &self.target.world;
        if !self.source.is_folder() {
            choice::check_lives(&self.source, [&**old].into_iter())?;
        }
        let origin = Origin::choose(&self.source, old, self.at, None, None)?;
        if let (Some(life), Point::End) = (&origin.archive, self.at) {
            life.check_end()?;
        }
        let past = origin.open(&self.source)?;
        output.during("replaying", || {
            let state = live::state_at(&past, self.at, &self.named(old));
            let state = state.or_else(|error| match error.downcast_ref() {
                Some(&Unrecorded::LaterTime(end)) if self.assume_idle => {
                    past.state_at(Point::Position(end))
                }
                _ => Err(error),
            })?;
            let outbox = outbox::crossed_since(&past, &state, self.at);
            Ok((origin, state, outbox))
        })
    }

    fn copy(&self, output: Output) -> Result<()> {
        let (old, new) = (
            &self.target.world,
            self.named(self.new_name(&self.target.world)),
        );
        if self.has_cluster() {
            transfer::vacant(new.world.clone(), new.cluster.clone())?;
        }
        let (origin, mut state, outbox) = self.replay(output)?;
        let (settings, mut made) = (terms::of_copy(self, &origin)?, None);
        output.during("checking", || check_copy(self, &new.world, &state.world))?;
        if !self.dry_run {
            let original = (&**old, origin.life.nonce);
            let opened_at = transfer::copy(&mut state, Some(original), &new, &settings, output)?;
            let access = Access::with(settings.testers.as_deref());
            made = Some((
                &*new.world,
                Filled {
                    access,
                    opened_at,
                    is_copy: true,
                },
            ));
        }
        report::one(old, origin.timeline(), (&state, outbox), made, output)
    }

    /// A rewind's spare has the very state that its rewind has reserved the name for. Says whether the name was pending.
    fn finish_rewind(&self, output: Output) -> Result<bool> {
        let (spare, new) = (
            &self.target.world,
            self.named(self.new_name(&self.target.world)),
        );
        let ledger: Ledger = directory::ledger(&new.cluster)?;
        let source = directory::source_of(&ledger, &new.world);
        let is_rewound =
            |it: &Place| ledger.life(it.life).map(|it| it.id) == rewind::rewound_id(spare);
        let Some(source) = source.filter(is_rewound) else {
            return Ok(false);
        };
        transfer::vacant(new.world.clone(), new.cluster.clone())?;
        let (origin, mut state, outbox) = self.replay(output)?;
        let parent = state.world.ancestors().last();
        ensure!(
            parent.is_some_and(|it| (it.nonce, it.position) == (source.life, source.position)),
            "`{spare}` does not have the state that `{}` waits for",
            new.world
        );
        directory::await_archive(&new.cluster, self.accept_loss)?;
        let filling = Filling {
            ledger: &ledger,
            name: &new,
            source,
            access: self.access(),
            read_copies: &[],
            least_time: None,
            is_forced: false,
            room_timeout: Duration::ZERO,
            staging: None,
        };
        let filled = filling.with_state(&mut state, output)?;
        report::one(
            spare,
            origin.timeline(),
            (&state, outbox),
            Some((&new.world, filled)),
            output,
        )?;
        Ok(true)
    }

    /// `state` is the world's, unless it had no module.
    fn fill(
        &self,
        (checked, ledger): (&CheckedPlan, &Ledger),
        world: &Planned,
        state: Option<&mut State>,
        output: Output,
    ) -> Result<Filled> {
        // A cluster with an archive of its own may be for staging, or may take the place of one that has been lost.
        let may_be_staging = matches!(self.access(), Some(Access::Closed(_)))
            && (checked.is_staging || !self.source.is_folder() && !self.shares_archive(ledger)?);
        let filling = Filling {
            ledger,
            name: &self.named(&world.name),
            source: Place {
                life: world.from.nonce,
                position: world.position,
            },
            access: self.access(),
            read_copies: (checked.holders.get(&world.name)).map_or(&[], |it| &it.read_copies),
            least_time: filling::last_time_of_line(ledger, &checked.recordings, world)?,
            is_forced: checked.forced.contains(&world.name),
            room_timeout: ROOM_TIMEOUT * u32::from(!checked.site.replaced.is_empty()),
            staging: may_be_staging.then_some(checked.is_staging),
        };
        let Some(state) = state else {
            return filling.with_orders(&Orders::of(self, checked, world)?);
        };
        let succession = match self.at {
            Point::End => Succession::Latest,
            _ => Succession::Chosen,
        };
        (state.world).bequeath(Some((&world.from.name, world.from.nonce)), succession);
        filling.with_state(state, output)
    }

    fn fill_one(&self, checked: &CheckedPlan, ledger: &Ledger, output: Output) -> Result<()> {
        let (world, origin) = (&checked.plan.worlds[0], checked.origins.first());
        if world.position == Position(0) {
            return self.fill_many(checked, ledger, output);
        }
        let origin = origin.filter(|it| it.life == world.from);
        let (mut state, outbox) = output.during("replaying", || {
            let state = checked.recordings.state(&world.from, world.position)?;
            let mut outbox = match origin {
                Some(origin) => outbox::crossed_since(&origin.open(&self.source)?, &state, self.at),
                None => outbox::held(&state),
            };
            let before = checked
                .site
                .ledger
                .iter()
                .filter(|_| !self.source.is_folder());
            for life in before.flat_map(|it| directory::lives_beyond(it, world.from.nonce)) {
                let later = lives::latest_of(&self.source.bucket()?, &life.name, life.nonce)?;
                outbox::add_crossings_of(&self.source.open_life(later)?, &mut outbox);
            }
            anyhow::Ok((state, outbox))
        })?;
        let filled =
            (!self.dry_run).then(|| self.fill((checked, ledger), world, Some(&mut state), output));
        let made = filled.transpose()?.map(|it| (&*world.name, it));
        let life = origin.map_or(
            Some(reprise_archive::Timeline::first(world.from.nonce)),
            Origin::timeline,
        );
        report::one(&world.from.name, life, (&state, outbox), made, output)
    }

    /// A world that fails holds up no other, since its name stays pending.
    fn fill_many(&self, checked: &CheckedPlan, ledger: &Ledger, output: Output) -> Result<()> {
        let (plan, recordings) = (&checked.plan, &checked.recordings);
        let bar = output.bar("restoring worlds", plan.worlds.len() as u64);
        let fill = |world: &Planned| {
            if self.dry_run {
                return Ok(report::row(world, None, None));
            }
            let state = (world.position > Position(0))
                .then(|| recordings.state(&world.from, world.position));
            let mut state = state.transpose()?;
            let filled = self.fill((checked, ledger), world, state.as_mut(), QUIETLY)?;
            anyhow::Ok(report::row(world, state.as_ref(), Some(filled)))
        };
        let mut results = BTreeMap::new();
        // Templates come last, so that no player is told that a match's name is taken.
        for are_templates in [false, true] {
            let worlds =
                (plan.worlds.iter()).filter(|it| it.settings.template.is_some() == are_templates);
            results.extend(side_by_side(worlds, self.jobs, |world| {
                let row = fill(world);
                bar.inc(1);
                Ok((world.name.clone(), row))
            })?);
        }
        bar.finish_and_clear();
        for life in ledger
            .worlds
            .values()
            .filter(|it| self.is_of_all(ledger, it))
        {
            if let Err(error) = orders::finish(self, checked, ledger, life) {
                results.insert(life.name.clone(), Err(error));
            }
        }
        match self.all {
            true => report::all(results, &plan.left_out, self.dry_run, output),
            false => report::together(results, output),
        }
    }
}
