//! Removing the archives of matches that ended before the retention began. The directory's primary does it.
//!
//! It files the matches that the directory has deleted, in lists. When a list is due, it has the directory record their
//! expiry, removes the archives of those that have expired, and last removes the list. Every step may be repeated, so
//! a new primary simply begins again.

use std::time::Duration;

use reprise_actor::{ArchiveNews, Report};
use reprise_archive::{Archive, ArchiveError, ListName, Policy};
use reprise_directory::{self as directory, EndedMatch, Expiry};
use reprise_limits::Retry;
use reprise_types::probe::reached;
use reprise_types::{LogIndex, Moment};

use super::task::ArchiveTask;
use crate::host::context::Context;
use crate::limits::{
    ERASING_JOBS, MATCH_FILING_INTERVAL, MATCHES_PER_ERASING_JOB, MATCHES_PER_LIST,
};

#[derive(Default)]
pub(crate) struct MatchExpiry {
    /// The job gives the number of the last match that it has filed.
    filing: ArchiveTask<u64>,
    filings: Retry,
    step: Step,
    searches: Retry,
    has_reported: bool,
}

#[derive(Default)]
enum Step {
    #[default]
    Idle,
    Searching(ArchiveTask<Option<(Batch, u64)>>),
    /// It waits for the directory until then.
    Recording(Batch, Moment),
    /// The batch has the matches that no job has yet been given.
    Erasing(Batch, Vec<ArchiveTask<()>>),
    RemovingList(ArchiveTask<()>),
}

struct Batch {
    list: ListName,
    matches: Vec<EndedMatch>,
}

fn interval(policy: Policy) -> Duration {
    MATCH_FILING_INTERVAL.min(policy.retention / 8)
}

impl MatchExpiry {
    /// `commit` is that of the directory's log, and `archive` is the directory's.
    pub(crate) fn advance(
        &mut self,
        archive: Option<&Archive>,
        commit: LogIndex,
        context: &mut Context<'_>,
    ) {
        let Some(policy) = context.config().archiving.as_ref().map(|it| it.policy) else {
            return self.discard_rows(context);
        };
        if let Some(archive) = archive {
            self.file(archive, commit, interval(policy), context);
            let step = std::mem::take(&mut self.step);
            match self.next(step, archive, policy, context) {
                Ok(step) => self.step = step,
                Err(error) => self.report(&error, context),
            }
        }
    }

    /// With no archive, there is nothing to expire.
    fn discard_rows(&mut self, context: &mut Context<'_>) {
        let tables = context.host.agreed_directory.tables();
        if directory::ended_matches(tables).next().is_some()
            && self.filings.fire(MATCH_FILING_INTERVAL, context)
        {
            context.call_directory(directory::note_filed(u64::MAX));
        }
    }

    fn file(
        &mut self,
        archive: &Archive,
        index: LogIndex,
        interval: Duration,
        context: &mut Context<'_>,
    ) {
        match self.filing.take(context) {
            Some(Ok(last)) => context.call_directory(directory::note_filed(last)),
            Some(Err(error)) => self.report(&error, context),
            None => {}
        }
        let tables = context.host.agreed_directory.tables();
        let has_rows = directory::ended_matches(tables).next().is_some();
        if !has_rows || self.filing.is_out() || !self.filings.fire(interval, context) {
            return;
        }
        let (tables, archive) = (
            context.host.agreed_directory.tables().clone(),
            archive.clone(),
        );
        self.filing
            .send("file the matches that have ended", context, move || {
                let (matches, mut last) = (Vec::from_iter(directory::ended_matches(&tables)), 0);
                for matches in matches.chunks(MATCHES_PER_LIST) {
                    last = matches.last().map_or(last, |it| it.number);
                    archive.put_list(ListName { index, last }, matches)?;
                }
                Ok(last)
            });
    }

    fn next(
        &mut self,
        step: Step,
        archive: &Archive,
        policy: Policy,
        context: &mut Context<'_>,
    ) -> Result<Step, ArchiveError> {
        Ok(match step {
            Step::Idle if !directory::has_ended_matches(context.host.agreed_directory.tables()) => {
                Step::Idle
            }
            Step::Idle if !self.searches.fire(interval(policy), context) => Step::Idle,
            Step::Idle => search(archive.clone(), policy, context),
            Step::Searching(mut task) => match task.take(context).transpose()? {
                None => Step::Searching(task),
                Some(None) => {
                    context.again();
                    Step::Idle
                }
                Some(Some((batch, due_through))) => {
                    let call = directory::expire_matches(due_through, &batch.matches);
                    context.call_directory(call);
                    Step::Recording(batch, context.wake_after(context.tuning().request_timeout))
                }
            },
            Step::Recording(batch, until) => await_record(batch, until, context),
            Step::Erasing(batch, jobs) => erase(batch, jobs, archive, context)?,
            Step::RemovingList(mut task) => match task.take(context).transpose()? {
                None => Step::RemovingList(task),
                Some(()) => {
                    self.has_reported = false;
                    search(archive.clone(), policy, context)
                }
            },
        })
    }

    /// Nothing is lost by a failure, so it raises no alarm. A store may forbid removals.
    fn report(&mut self, error: &ArchiveError, context: &mut Context<'_>) {
        context.again();
        if !std::mem::replace(&mut self.has_reported, true) {
            let (world, news) = (context.world, ArchiveNews::ExpiryFailed(error.to_string()));
            context.report(Report::Archive { world, news });
        }
    }
}

/// The job gives the oldest list that is due, and the highest number in any such list.
fn search(archive: Archive, policy: Policy, context: &mut Context<'_>) -> Step {
    let mut task = ArchiveTask::default();
    task.send("look for matches that expire", context, move || {
        let due = archive.due_lists(policy)?;
        let Some((&list, due_through)) = due.first().zip(due.iter().map(|it| it.last).max()) else {
            return Ok(None);
        };
        let matches = archive.read_list(list)?;
        Ok(Some((Batch { list, matches }, due_through)))
    });
    Step::Searching(task)
}

fn await_record(mut batch: Batch, until: Moment, context: &mut Context<'_>) -> Step {
    let tables = context.host.agreed_directory.tables();
    if batch
        .matches
        .iter()
        .all(|it| directory::expiry_of(tables, it).is_some())
    {
        batch
            .matches
            .retain(|it| directory::expiry_of(tables, it) == Some(Expiry::Expired));
        context.again();
        return Step::Erasing(batch, Vec::new());
    }
    if context.has_come(until) {
        context.again();
        return Step::Idle;
    }
    context.wake_after(context.tuning().input_retry);
    Step::Recording(batch, until)
}

/// The jobs are few and short, since worlds send their logs by the same threads.
fn erase(
    mut batch: Batch,
    jobs: Vec<ArchiveTask<()>>,
    archive: &Archive,
    context: &mut Context<'_>,
) -> Result<Step, ArchiveError> {
    let mut running = Vec::new();
    for mut job in jobs {
        if job.take(context).transpose()?.is_none() {
            running.push(job);
        }
    }
    while running.len() < ERASING_JOBS && !batch.matches.is_empty() {
        reached("node: the archive of a match expires");
        let rest = batch.matches.len().saturating_sub(MATCHES_PER_ERASING_JOB);
        let (some, archive) = (batch.matches.split_off(rest), archive.clone());
        let work = move || {
            some.iter()
                .try_for_each(|it| archive.erase_world(&it.name, it.nonce))
        };
        let mut job = ArchiveTask::default();
        job.send("remove the archives of matches", context, work);
        running.push(job);
    }
    if !running.is_empty() {
        return Ok(Step::Erasing(batch, running));
    }
    let (mut task, archive) = (ArchiveTask::default(), archive.clone());
    task.send("remove a list of matches", context, move || {
        archive.remove_list(batch.list)
    });
    Ok(Step::RemovingList(task))
}
