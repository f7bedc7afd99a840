//! Making a lost snapshot again, when the log since the archive's is too long to hold.
//!
//! The archive's snapshot is loaded and its log is run, a segment at a time, up to where this copy's own begins.
//! That is then run too, as far as it is committed. **A state is saved only if a majority logged its very hashes at
//! its very position,** and this copy's log goes on from it.

use std::sync::Arc;

use rand::Rng;
use reprise_actor::Process;
use reprise_archive::{Archive, Origin};
use reprise_executor::Rerun;
use reprise_snapshot::{
    Check, Label, Load, ShardJob, ShardRead, Snapshot, SnapshotError, Step as Written, Writer,
};
use reprise_types::membership::Configuration;
use reprise_types::{Epoch, LogIndex};
use reprise_wal::{Archived, Entry, Folder};
use reprise_world::{Frozen, World};

use super::Sources;
use super::archive_fetch::{Job, ask};
use crate::host::context::Context;
use crate::limits::{ARCHIVED_SHARDS_PER_JOB, MAX_DELIVERY_BYTES};

pub(super) const UNPROVEN: &str = "no majority has borne out a state that its log leads to";

/// One job at a time, each of which gives what the next needs.
pub(super) struct ArchiveReplay {
    job: Job<Stage>,
    is_writing: bool,
}

enum Stage {
    Loading(Box<Load>, Vec<ShardJob>, Vec<ShardRead>),
    Loaded(Box<World>, Label),
    Running(Box<Rerun>),
    Fetched(Box<Rerun>, Vec<Entry>),
    Proven(Label, Box<Frozen>),
    Writing(Box<Writer>),
    Done(Snapshot),
}

impl ArchiveReplay {
    pub(super) fn begin(origin: Origin, context: &mut Context<'_>) -> Self {
        let (world, process) = (context.world, context.host.process.clone());
        let begin = move || {
            let Some((source, snapshot)) = origin else {
                let label = Label {
                    world,
                    index: LogIndex(0),
                    epoch: Epoch::default(),
                    configuration: Configuration::default(),
                };
                let empty = reprise_actor::empty_world(world, &process.runtime);
                return Ok(Stage::Loaded(Box::new(empty), label));
            };
            if snapshot.label().world != world || !process.config.can_run(snapshot.revision()) {
                return Err("its snapshot is not one that this copy can run".to_owned());
            }
            let (load, jobs) = Load::new(source, snapshot);
            Ok(Stage::Loading(Box::new(load), jobs, Vec::new()))
        };
        Self {
            job: context.spawn("begin to make a snapshot again", begin),
            is_writing: false,
        }
    }

    /// Whether it has begun to write the snapshot's files.
    pub(super) fn is_writing(&self) -> bool {
        self.is_writing
    }

    /// Says whether it can be dropped, which it cannot while a job is writing.
    pub(super) fn abandon(&self, context: &mut Context<'_>) -> bool {
        let large = self.job.take().map(|it| context.discard(it));
        large.is_some() || !self.is_writing || self.job.has_ended()
    }

    /// Returns the snapshot once the disk records it as proven.
    pub(super) fn advance(
        &mut self,
        archive: (&Archive, Archived),
        sources: Sources<'_>,
        context: &mut Context<'_>,
    ) -> Result<Option<Snapshot>, String> {
        let Some(stage) = self.job.take().transpose()? else {
            return Ok(None);
        };
        let (folder, process) = (context.folder(), context.host.process.clone());
        self.job = match stage {
            Stage::Loading(load, jobs, reads) => {
                ask("load an archived snapshot", context, move || {
                    load_more(load, jobs, reads, &process)
                })
            }
            Stage::Loaded(world, label) => {
                let (node, founders) = (context.config().node, context.configuration.voters);
                let rerun = Box::new(Rerun::new(*world, label, node, founders));
                go_on(rerun, archive, sources, context)?
            }
            Stage::Running(rerun) => go_on(rerun, archive, sources, context)?,
            Stage::Fetched(rerun, entries) => run(rerun, entries, sources, context),
            Stage::Proven(label, frozen) if !sources.has_committed(label) => {
                context.discard(frozen);
                return Err(format!("this log no longer has entry {}", label.index));
            }
            Stage::Proven(label, frozen) => {
                self.is_writing = true;
                let (nonce, options) = (context.shard.random.random(), context.tuning().snapshots);
                context.spawn("write a snapshot", move || {
                    let writer = Writer::new(folder, label, *frozen, None, nonce, options);
                    Ok(Stage::Writing(writer))
                })
            }
            Stage::Writing(writer) => context.spawn("write a snapshot", || {
                write_more(writer, folder).map_err(|it| it.to_string())
            }),
            Stage::Done(snapshot) => return Ok(Some(snapshot)),
        };
        Ok(None)
    }
}

fn load_more(
    load: Box<Load>,
    mut jobs: Vec<ShardJob>,
    mut reads: Vec<ShardRead>,
    process: &Process,
) -> Result<Stage, Box<dyn std::error::Error>> {
    // Neighbouring shards share files, so they are taken in order.
    for job in jobs.drain(..jobs.len().min(ARCHIVED_SHARDS_PER_JOB)) {
        reads.push(job.run()?);
    }
    if !jobs.is_empty() {
        return Ok(Stage::Loading(load, jobs, reads));
    }
    let (frozen, snapshot) = load.finish(reads)?;
    let world = World::restore(process.runtime.clone(), frozen)?;
    Ok(Stage::Loaded(Box::new(world), snapshot.label()))
}

/// Finds the next entries: the archive's as far as this copy's log begins, and then its own.
fn go_on(
    rerun: Box<Rerun>,
    (archive, known): (&Archive, Archived),
    sources: Sources<'_>,
    context: &mut Context<'_>,
) -> Result<Job<Stage>, String> {
    let (after, base) = (rerun.index(), sources.log.base().index);
    if after < base && base <= known.compared {
        let archive = archive.clone();
        return Ok(ask("recall archived entries", context, move || {
            let stretch = archive.stretches(after)?.next();
            let mut entries = stretch.ok_or("its log has been cut short")??.entries;
            archive.confirm(known)?;
            entries.truncate((base.0 - after.0) as usize);
            Ok::<_, Box<dyn std::error::Error>>(Stage::Fetched(rerun, entries))
        }));
    }
    if !(base..sources.commit).contains(&after) {
        context.discard(rerun);
        return Err(UNPROVEN.to_owned());
    }
    let entries = (sources.log).between(after, sources.commit, MAX_DELIVERY_BYTES);
    Ok(run(rerun, entries.cloned().collect(), sources, context))
}

fn run(
    mut rerun: Box<Rerun>,
    entries: Vec<Entry>,
    sources: Sources<'_>,
    context: &mut Context<'_>,
) -> Job<Stage> {
    let (first, process) = (sources.log.base().index, context.host.process.clone());
    context.spawn("run old entries", move || {
        Ok(match rerun.run(&entries, first, &process)? {
            Some((label, frozen)) => Stage::Proven(label, Box::new(frozen)),
            None => Stage::Running(rerun),
        })
    })
}

fn write_more(writer: Box<Writer>, folder: Arc<dyn Folder>) -> Result<Stage, SnapshotError> {
    Ok(match writer.step()? {
        Written::More(writer) => Stage::Writing(writer),
        Written::Done(snapshot) => {
            Check::run(folder.clone(), snapshot.clone())?;
            Stage::Done(snapshot.record_proof(&*folder)?)
        }
    })
}
