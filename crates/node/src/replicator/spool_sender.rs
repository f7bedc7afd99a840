//! Emptying the node's [spools](crate::host::spools) into the archive, whether or not their copies are still here.
//!
//! Nothing else removes a spooled file, and this drops one only for want of disk. What overflowed from memory goes once
//! the disk has little to spare. What a copy handed over goes only if worlds lack room while the archive takes nothing.

use std::collections::BTreeMap;

use reprise_actor::{ArchiveNews, Archiving, Effect, Pending, Report};
use reprise_archive::{ArchiveError, Dispatch, NameSearch, Sent, Spool};
use reprise_directory as directory;
use reprise_limits::MAX_RETRY_WAIT;
use reprise_types::probe::{planted, reached};
use reprise_types::{LogIndex, Moment, WorldId};

use super::Replicator;
use crate::limits::{ARCHIVE_TIMEOUT, SPOOL_DIRECTORY_WAIT, SPOOL_SENDING_JOBS};

type Outcome<T> = Result<T, ArchiveError>;

#[derive(Default)]
pub(super) struct SpoolSender {
    listing: Option<Pending<Outcome<Vec<WorldId>>>>,
    /// When it found what earlier processes had left.
    listed_at: Option<Moment>,
    jobs: BTreeMap<WorldId, Job>,
    /// Worlds take turns from this one on, so that one whose sending fails holds up no other.
    next: WorldId,
    /// It begins no job until then, since one has failed.
    rest_until: Option<Moment>,
    /// Whether the last job that went to the archive failed.
    is_failing: bool,
    clearing: Option<Pending<Outcome<BTreeMap<WorldId, LogIndex>>>>,
    /// The count of additions at the last clearing, and whether that took every file.
    cleared: (u64, bool),
    /// It is kept only while a spool waits, since the archive gains names.
    search: NameSearch,
    /// When to look again at what is waiting or overdue.
    pub due_at: Option<Moment>,
}

struct Job {
    outcome: Pending<Outcome<Sent>>,
    began_at: Moment,
    /// As the world's spool had it then.
    last_addition: u64,
    /// How many of the segments in memory it sends.
    from_memory: usize,
}

impl Replicator {
    pub(super) fn send_spools(&mut self, now: Moment, effects: &mut Vec<Effect>) {
        let spools = &self.host.spools;
        if spools.is_listed && spools.waiting.is_empty() && self.spool_sender.clearing.is_none() {
            return self.spool_sender.due_at = None;
        }
        let process = self.host.process.clone();
        let Some(settings) = &process.config.archiving else {
            return self.host.spools.is_listed = true;
        };
        self.spool_sender.rest_until.take_if(|it| *it <= now);
        self.list_spools(now, effects);
        self.collect_sent(settings, now, effects);
        self.make_room(settings, now, effects);
        self.begin_sending(settings, now, effects);
        let rest_until = self.spool_sender.rest_until;
        self.spool_sender.due_at = rest_until.or(Some(now + MAX_RETRY_WAIT));
    }

    fn list_spools(&mut self, now: Moment, effects: &mut Vec<Effect>) {
        let (sender, spools) = (&mut self.spool_sender, &mut self.host.spools);
        match sender.listing.as_ref().map(Pending::take) {
            Some(Some(Ok(worlds))) => {
                if !planted("restart-forgets-the-spools") {
                    worlds.into_iter().for_each(|it| _ = spools.add(it));
                }
                (sender.listing, spools.is_listed) = (None, true);
                sender.listed_at = Some(now);
                self.wake_all();
            }
            Some(Some(Err(_))) => {
                (sender.listing, sender.rest_until) = (None, Some(now + MAX_RETRY_WAIT))
            }
            None if !spools.is_listed && sender.rest_until.is_none() => {
                let folder = self.host.process.folder.clone();
                sender.listing = Some(on_disk("list the spools", effects, move || {
                    // The next start tries again.
                    _ = Spool::remove_drafts(&*folder);
                    Spool::worlds(&*folder)
                }));
            }
            _ => {}
        }
    }

    fn collect_sent(&mut self, settings: &Archiving, now: Moment, effects: &mut Vec<Effect>) {
        for world in Vec::from_iter(self.spool_sender.jobs.keys().copied()) {
            let (sender, waiting) = (&mut self.spool_sender, &mut self.host.spools.waiting);
            let unsent = waiting
                .get_mut(&world)
                .expect("only its job's end removes a spool");
            let job = &sender.jobs[&world];
            let Some(outcome) = job.outcome.take() else {
                if now >= job.began_at + ARCHIVE_TIMEOUT && unsent.problem.is_none() {
                    unsent.problem = Some(format!("no answer has come in {ARCHIVE_TIMEOUT:?}"));
                    self.wake(world, false);
                }
                continue;
            };
            let job = sender.jobs.remove(&world).expect("it has just ended");
            sender.is_failing = outcome.is_err();
            unsent.problem = outcome.as_ref().err().map(ToString::to_string);
            match outcome {
                Ok(Sent { is_empty, damaged }) => {
                    unsent.in_memory.drain(..job.from_memory);
                    if is_empty
                        && unsent.in_memory.is_empty()
                        && unsent.last_addition == job.last_addition
                    {
                        waiting.remove(&world);
                        if waiting.is_empty() {
                            sender.search = NameSearch::default();
                        }
                    }
                    damaged
                        .into_iter()
                        .for_each(|last| self.report_lost(world, last, effects));
                }
                Err(_) => sender.rest_until = Some(now + settings.interval.min(MAX_RETRY_WAIT)),
            }
            self.wake(world, false);
        }
    }

    fn make_room(&mut self, settings: &Archiving, now: Moment, effects: &mut Vec<Effect>) {
        if let Some(outcome) = self.spool_sender.clearing.as_ref().and_then(Pending::take) {
            self.spool_sender.clearing = None;
            if outcome.is_err() {
                self.spool_sender.cleared = Default::default();
                self.spool_sender.rest_until = Some(now + MAX_RETRY_WAIT);
                return;
            }
            for (world, last) in outcome.into_iter().flatten() {
                reached("node: a spool gives up its room");
                self.report_lost(world, last, effects);
            }
        }
        let (sender, host) = (&mut self.spool_sender, &self.host);
        let is_stuck = sender.is_failing
            || sender
                .jobs
                .values()
                .any(|it| now >= it.began_at + MAX_RETRY_WAIT);
        let wanted = (host.spools.additions, is_stuck && !host.has_spare_disk(0));
        let is_short = !host.has_spare_disk(settings.spare_disk_bytes / 2);
        if is_short
            && sender.clearing.is_none()
            && sender.rest_until.is_none()
            && sender.cleared < wanted
        {
            sender.cleared = wanted;
            let folder = host.process.folder.clone();
            let clear = move || Spool::make_room(&*folder, !wanted.1);
            sender.clearing = Some(on_disk("empty the spools", effects, clear));
        }
    }

    fn report_lost(&mut self, world: WorldId, last: LogIndex, effects: &mut Vec<Effect>) {
        let news = ArchiveNews::Forsaken(last);
        effects.push(Effect::Report(Report::Archive { world, news }));
        if self.copies.get(&world).is_some_and(|it| it.is_held()) {
            *self.host.spools.losses.entry(world).or_default() += 1;
            self.wake(world, false);
        }
    }

    fn begin_sending(&mut self, settings: &Archiving, now: Moment, effects: &mut Vec<Effect>) {
        if self.spool_sender.rest_until.is_some() || self.host.has_rival {
            return;
        }
        let (sender, waiting) = (&self.spool_sender, &self.host.spools.waiting);
        let turns = waiting
            .range(sender.next..)
            .chain(waiting.range(..sender.next));
        let idle = turns
            .map(|it| *it.0)
            .filter(|it| !sender.jobs.contains_key(it));
        let ready = idle.filter_map(|world| Some((world, self.dispatch(world, settings, now)?)));
        for (world, dispatch) in Vec::from_iter(ready.take(SPOOL_SENDING_JOBS - sender.jobs.len()))
        {
            let (unsent, count) = (&self.host.spools.waiting[&world], settings.pieces_per_job);
            let segments = Vec::from_iter(unsent.in_memory.iter().map(|it| it.0.clone()));
            let (outcome, promise) = Pending::new(WorldId::DIRECTORY);
            let job = Job {
                outcome,
                began_at: now,
                last_addition: unsent.last_addition,
                from_memory: segments.len(),
            };
            self.spool_sender.jobs.insert(world, job);
            self.spool_sender.next = WorldId(world.0.wrapping_add(1));

            let spool = Spool::new(self.host.process.folder.clone(), world);
            let send = move || {
                let (sent, mut refused) = (spool.send(&dispatch, count)?, None);
                for (to, stretch) in segments.iter().map(|it| &**it) {
                    if refused != Some(to.life) && !dispatch.offer(to, stretch)? {
                        refused = Some(to.life);
                    }
                }
                Ok(sent)
            };
            effects.push(Effect::remote_job("send a spool", move || {
                promise.keep(send())
            }));
        }
    }

    /// After a restart, a spool waits for the directory to say whether its world has been deleted, unless that world
    /// serves. One whose copy is still here waits only so long, since this node may be all that is left of its cluster.
    fn dispatch(&self, world: WorldId, settings: &Archiving, now: Moment) -> Option<Dispatch> {
        let is_deleted = directory::is_deleted(self.host.agreed_directory.tables(), world);
        let listed = self.host.directory.name_and_life(world);
        let has_waited =
            (self.spool_sender.listed_at).is_some_and(|it| now >= it + SPOOL_DIRECTORY_WAIT);
        let copy = self.copies.get(&world).filter(|_| listed.is_some());
        let seems_live = copy.is_some_and(|it| it.is_held() && (it.is_serving() || has_waited));
        let is_known =
            world == WorldId::DIRECTORY || is_deleted || seems_live || self.has_fresh_directory();
        is_known.then(|| Dispatch {
            bucket: settings.bucket.clone(),
            listed,
            is_deleted,
            search: self.spool_sender.search.clone(),
        })
    }
}

fn on_disk<T: Send + 'static>(
    name: &'static str,
    effects: &mut Vec<Effect>,
    work: impl FnOnce() -> T + Send + 'static,
) -> Pending<T> {
    let (pending, promise) = Pending::new(WorldId::DIRECTORY);
    effects.push(Effect::vital_job(WorldId::DIRECTORY, name, move || {
        promise.keep(work())
    }));
    pending
}
