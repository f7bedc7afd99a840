//! What a backup promises. It is read by the code that `reprise restore` runs, and compared with the
//! one true history.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use reprise_archive::{Archive, Bucket, SnapshotName};
use reprise_past::{Origin, Past, Point, Reach, Recording};
use reprise_types::input::{Action, Batch, Beginning, Input, Keyed, Origin as Asker};
use reprise_types::{BootId, Identity, LogIndex, NodeId, Position, WorldId};
use reprise_world::{Output, World};

use super::Backups;
use crate::checks::{Checked, History, Promise, Realm};
use crate::simulation::Simulation;

/// The archive's snapshots are looked at after one in so many of the jobs that go to it.
const JOBS_PER_AUDIT: u32 = 40;
/// So small that most tables take several steps to restore.
const STEP_BYTES: usize = 256;

impl Backups {
    /// The life that the world is in.
    pub(crate) fn archive_of(&self, history: &History) -> Option<Archive> {
        let bucket: Arc<dyn Bucket> = self.store.files.clone();
        Archive::lives(&bucket, &history.name).ok()?.pop()
    }

    /// The last entry up to which every moment of the world can be restored from one of its lives.
    pub(crate) fn unbroken_reach(&self, history: &History) -> Result<LogIndex> {
        let (bucket, mut reach): (Arc<dyn Bucket>, _) = (self.store.files.clone(), LogIndex(0));
        for life in Archive::lives(&bucket, &history.name)? {
            for origin in life.origins()? {
                if origin.index <= reach {
                    reach = reach.max(life.coverage(origin.index)?.through);
                }
            }
        }
        Ok(reach)
    }

    /// The snapshots that have not expired, and whether any has or could have.
    fn kept(&self, archive: &Archive) -> Result<(Vec<SnapshotName>, bool)> {
        let mut snapshots = archive.snapshots()?;
        let floor = self.settings.policy.floor(&snapshots);
        let is_old = |it: &SnapshotName| {
            snapshots[snapshots.len() - 1].time.since(it.time) >= self.settings.policy.retention
        };
        ensure!(
            floor.is_none_or(|it| is_old(&snapshots[it])),
            "it keeps less than its retention"
        );
        Ok((snapshots.split_off(floor.unwrap_or(0)), floor.is_some()))
    }

    /// The world can be restored to `finish`. And all that retention keeps is in one piece, unless the lack of
    /// the first missing entry `is_excused`.
    fn is_complete(
        &self,
        history: &History,
        finish: Position,
        is_excused: impl Fn(u64) -> bool,
    ) -> Result<()> {
        let archive = self.archive_of(history).context("it is empty")?;
        let life = archive.life();
        ensure!(
            life.branch == 0,
            "it is in {life}, though its log never went back within an era"
        );
        let through = Reach::of(&archive)?
            .pop()
            .context("it has no beginning")?
            .through;
        let reached = history.position_after(through);
        ensure!(
            reached >= finish,
            "it reaches position {reached}, and not {finish}"
        );

        let (kept, has_expired) = self.kept(&archive)?;
        // A later era's life begins with a snapshot, unless its log has the world's first entry.
        let has_later_start =
            archive.life().era > 0 && archive.coverage(LogIndex(0))?.through == LogIndex(0);
        let floor = kept.first().filter(|_| has_expired || has_later_start);
        let coverage = archive.coverage(floor.map_or(LogIndex(0), |it| it.index))?;
        let is_whole = history.position_after(coverage.through) >= finish;
        ensure!(
            is_whole || is_excused(coverage.through.0 + 1),
            "it has a gap: {coverage:?}"
        );
        Ok(())
    }
}

impl Simulation {
    fn archived_worlds(&self) -> Vec<(WorldId, Realm)> {
        let is_played = |realm: Realm| self.checker.histories[realm].is_played();
        let worlds = self.checker.worlds();
        worlds
            .filter(|&(_, realm)| is_played(realm) && self.owes_service(realm))
            .collect()
    }

    /// One voter that has lost no entry is enough to leave no gap, and so are three with different holes. Nor does
    /// skipping to a snapshot or being moved excuse one, unless some voter's disk has been full or harmed.
    pub(crate) fn owed_to_archive(&self, finish_line: &[Position]) -> Option<String> {
        let backups = self.backups.as_ref()?;
        self.archived_worlds()
            .into_iter()
            .find_map(|(world, realm)| {
                let cannot_help = |&voter: &NodeId| {
                    let is_gone = self.storm.is_casualty(voter) || !self.is_in_service(voter);
                    is_gone || backups.has_given_up(voter, world)
                };
                let is_excused = |index| {
                    let lacks = |it: &NodeId| {
                        cannot_help(it) || backups.holes.contains(&(*it, world, index))
                    };
                    let is_no_help =
                        |it: &NodeId| lacks(it) || backups.bystanders.contains(&(*it, world));
                    self.voters(world).iter().all(is_no_help)
                        && self.checker.ledger.past_voters(world).iter().any(lacks)
                };
                let history = &self.checker.histories[realm];
                let problem = backups
                    .is_complete(history, finish_line[realm], is_excused)
                    .err()?;
                Some(format!(
                    "the archive of {} is wanting: {problem:#}",
                    history.name
                ))
            })
    }

    /// Whatever is listed can be loaded, wherever the work on it has been cut short.
    pub(crate) fn sample_archive(&mut self) -> Checked {
        match self
            .backups
            .as_mut()
            .is_some_and(|it| it.dice.one_in(JOBS_PER_AUDIT))
        {
            true => self.for_each_archive(Self::newest_snapshot_is_right),
            false => Ok(()),
        }
    }

    pub(crate) fn audit_archive(&mut self) -> Checked {
        self.audit_deleted_worlds()?;
        self.for_each_archive(Self::newest_snapshot_is_right)?;
        self.for_each_archive(Self::restores)
    }

    fn for_each_archive(&mut self, check: fn(&mut Self, Realm, Archive) -> Result<()>) -> Checked {
        for (_, realm) in self.archived_worlds() {
            let history = &self.checker.histories[realm];
            let name = history.name.clone();
            if let Some(archive) = self.backups.as_ref().and_then(|it| it.archive_of(history)) {
                let broken = |it| Promise::Backup.broken(format!("the archive of {name}: {it:#}"));
                check(self, realm, archive).map_err(broken)?;
            }
        }
        Ok(())
    }

    pub(crate) fn backups(&mut self) -> &mut Backups {
        self.backups
            .as_mut()
            .expect("only a run with an archive comes here")
    }

    pub(crate) fn past(&self, archive: Archive) -> Past {
        Past {
            recording: Box::new(archive),
            runtime: self.runtime.clone(),
            threads: 1,
            may_run_on: true,
        }
    }

    fn newest_snapshot_is_right(&mut self, realm: Realm, archive: Archive) -> Result<()> {
        let Some(newest) = archive.origins()?.pop().filter(|it| it.index > LogIndex(0)) else {
            return Ok(());
        };
        let world = self.past(archive).load(&newest)?;
        let is_right = self.checker.histories[realm].is_right(&world, newest.index);
        ensure!(is_right, "{newest:?} is of a wrong state");
        Ok(())
    }

    /// From some snapshot that is kept, to some position, and from there into a new world.
    fn restores(&mut self, realm: Realm, archive: Archive) -> Result<()> {
        let (kept, has_expired) = self.backups().kept(&archive)?;
        let mut origins = archive.origins()?;
        origins.retain(|it| !has_expired || it.index >= kept[0].index);
        let origin: Origin = *self
            .backups()
            .dice
            .pick_any(&origins)
            .context("it is empty")?;

        let through = archive.coverage(origin.index)?.through;
        let index = LogIndex(self.backups().dice.within(origin.index.0..=through.0));
        self.restores_to(realm, archive.clone(), origin, index)?;
        Ok(())
    }

    fn restores_to(
        &self,
        realm: Realm,
        archive: Archive,
        origin: Origin,
        index: LogIndex,
    ) -> Result<()> {
        let history = &self.checker.histories[realm];
        let position = history.position_after(index).max(origin.position);
        if !history.is_published_at(position) {
            return Ok(());
        }

        let mut world = self
            .past(archive)
            .state_at(Point::Position(position))?
            .world;
        let (history, hashes) = (&self.checker.histories[realm], world.hashes());
        let matches = history.copy_matches(NodeId(0), position, hashes);
        matches.map_err(|it| anyhow::anyhow!(it.detail))?;

        let mut new = World::new(self.runtime.clone());
        if history.era() > world.era() {
            // The later era has leapt to a time that this restore's calendar has not reached.
            let begin = Input::Begin(Beginning {
                era: 0,
                revision: history.revision(),
                predecessors: Some(history.position()),
            });
            let batch = Batch::new(world.time(), [0; 16], vec![begin]);
            new.apply(&batch, &mut Output::default())?;
        }
        ensure!(
            transplant(&world, &mut new)? && new.hashes().state == hashes.state,
            "it restores wrongly"
        );
        let failed = |it: &World| {
            (
                it.failed_timers().count(),
                it.failed_timers().page(None, Position(0)),
            )
        };
        ensure!(
            failed(&new) == failed(&world),
            "it restores other failed timers"
        );
        ensure!(
            new.position() > history.position(),
            "its position goes down"
        );
        ensure!(
            !transplant(&new, &mut world)?,
            "a restore overwrites a live world"
        );
        Ok(())
    }
}

/// Returns whether `to` was opened with the state of `from`.
fn transplant(from: &World, to: &mut World) -> Result<bool> {
    let steps = from.restoration(STEP_BYTES).context("it has no module")?;
    let keyed = |(key, step)| {
        let (node, boot, ticket) = (NodeId(0), BootId(0), 0);
        Input::Keyed(Box::new(Keyed {
            origin: Asker { node, boot, ticket },
            caller: Identity::OWNER,
            key,
            action: Action::Restore(step),
        }))
    };
    let batch = Batch::new(from.time(), [0; 16], (0..).zip(steps).map(keyed).collect());
    let mut output = Output::default();
    to.apply(&batch, &mut output)?;
    Ok(output.published)
}
