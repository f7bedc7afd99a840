//! A voter's part in keeping the world's archive: what goes there and when, and how long the log
//! waits for it.
//!
//! The primary sends the log as it grows, and now and then a snapshot. But no copy relies on that:
//! each looks for itself before it drops an entry, and sends what it finds missing. So a failover
//! leaves no gap, and the copies need say nothing to each other. Play never waits for any of it:
//! a disk that is full drops its unsent entries at once, and they are sent from memory.
//!
//! One life in the archive holds one history. Each era has its own, and a primary that finds another history
//! in it, as after every disk has been put back from an image, begins the next.
//!
//! What a copy has found there goes in its log, ahead of any trim that relies on it. So a restart does not make
//! an archive that has been emptied pass for one that has just been turned on. So does what it still owes
//! as it loses its vote. What it must give up unsent, it first [hands over](handover) to the node.

mod alarm;
mod facts;
mod first_snapshot;
#[cfg(test)]
mod fixture;
mod gather;
mod handover;
mod log;
mod look;
pub(crate) mod match_expiry;
mod salvage;
mod snapshots;
mod spooler;
mod task;

use reprise_actor::{ArchiveNews, ArchiveStatus, Archiving, Progress, Report};
use reprise_archive::{Archive, Deletion, Facts, Lull, Timeline};
use reprise_replication::Log;
use reprise_replication::rules::era;
use reprise_snapshot::{Snapshot, SnapshotError};
use reprise_types::input::Batch;
use reprise_types::membership::EntryId;
use reprise_types::probe::{planted, reached};
use reprise_types::settings::WorldSettings;
use reprise_types::{Epoch, Features, LogIndex, Position, Timestamp, WorldId};
use reprise_wal::{Archived, Entry, RecordBody};

use self::alarm::Alarm;
use self::facts::FactRecorder;
use self::first_snapshot::FirstSnapshot;
use self::handover::Handover;
pub(crate) use self::handover::{Extent, Parting};
use self::log::{LogSender, Mark, News};
use self::salvage::Salvage;
use self::snapshots::SnapshotSender;
use self::spooler::{Kept, Spooler};
use crate::host::backlog::Share;
use crate::host::context::Context;
use crate::limits::{ARCHIVE_TIMEOUT, REPLICA_ARCHIVE_INTERVALS};

#[derive(Default)]
pub(crate) struct Archiver {
    /// Whether this copy is meant to archive.
    is_on_duty: bool,
    /// Whether a deletion was waiting at the last turn.
    is_urgent: bool,
    /// `None` until the directory has said which world this is.
    archive: Option<Archive>,
    /// What the copy's log last recorded of it.
    known: Option<Archived>,
    /// Whether the copy's log says that it is in debt.
    has_logged_debt: bool,
    /// What an earlier process may have owed, until the directory has said which archive it is owed to.
    inherited_debt: Option<EntryId>,
    log: LogSender,
    salvage: Salvage,
    spooler: Spooler,
    handover: Handover,
    first_snapshot: FirstSnapshot,
    /// What the archive is to say of the world beside its log.
    facts: Facts,
    recorder: FactRecorder,
    /// The last time of which the archive is known to have every input that was in this copy's log.
    lull: Option<Lull>,
    /// The same for a later time, once the archive has come so far. A busy world's never catches up.
    next_lull: Option<Lull>,
    snapshots: SnapshotSender,
    share: Share,
    alarm: Alarm,
    forsaken: u64,
}

/// What the archiver needs to know of its copy.
pub(crate) struct Holdings<'a> {
    pub log: &'a Log,
    pub commit: LogIndex,
    /// How far the state has come, if it is fit to be shown to clients.
    pub shown: Option<&'a Progress>,
    /// The newest snapshot that a majority has confirmed.
    pub proven: Option<&'a Snapshot>,
    pub epoch: Epoch,
    pub is_primary: bool,
    /// The last entry that may have been run, if the world has ended.
    pub last: Option<LogIndex>,
    /// The same if it is held for a restore, and so may yet go on.
    pub held: Option<LogIndex>,
    /// Whether a deletion or a restore is waiting.
    pub is_urgent: bool,
    /// The last entry that nothing else needs the log for.
    pub dispensable: LogIndex,
}

/// What each of its parts works with.
struct Brief<'a> {
    archive: &'a Archive,
    settings: &'a Archiving,
    copy: &'a Holdings<'a>,
}

impl Archiver {
    pub(crate) fn new(known: Option<Archived>, debt: Option<EntryId>) -> Self {
        Self {
            is_on_duty: debt.is_some(),
            known,
            has_logged_debt: debt.is_some(),
            inherited_debt: debt,
            ..Self::default()
        }
    }

    /// Takes the directory's word on the world's settings. Returns whether that is news.
    pub(crate) fn on_settings(&mut self, stamp: (u64, Position), settings: WorldSettings) -> bool {
        // An accepted loss may have undone a change that this node never heard of, and that the archive has.
        let is_known =
            |it: &((u64, Position), WorldSettings)| it.0.0 == stamp.0 && it.1 == settings;
        let is_news = !self.facts.settings.as_ref().is_some_and(is_known);
        if is_news {
            self.facts.settings = Some((stamp, settings));
        }
        is_news
    }

    /// Whether the wait for its next round would begin only when it is shown more of the log.
    pub(crate) fn awaits_entries(&self) -> bool {
        self.is_on_duty && self.log.is_between_rounds()
    }

    /// Has it make sure of the archive again, however idle the world is.
    pub(crate) fn doubt(&mut self) {
        self.log.doubt();
    }

    /// Returns the last entry that the log may drop.
    pub(crate) fn advance(&mut self, copy: &Holdings<'_>, context: &mut Context<'_>) -> LogIndex {
        self.finish_handing(context);
        self.forsaken += context.take_spool_losses();
        let is_wanted = context.config().archiving.is_some() && self.is_archived(copy, context);
        // Its successor's log may begin too late, so a copy that has lost its seat still pays what it owes.
        if !is_wanted || !(context.votes() || self.is_in_debt(copy)) {
            if self.is_on_duty {
                *self = Self {
                    facts: std::mem::take(&mut self.facts),
                    has_logged_debt: self.has_logged_debt,
                    handover: std::mem::take(&mut self.handover),
                    ..Self::new(self.known, None)
                };
            }
            return copy.dispensable;
        }
        let process = context.host.process.clone();
        let settings = process
            .config
            .archiving
            .as_ref()
            .expect("it was just asked");
        if !std::mem::replace(&mut self.is_on_duty, true) {
            // An earlier process may have been in debt, though it still had its vote when it ended.
            let (epoch, index) = (copy.epoch, LogIndex(0));
            self.inherited_debt = Some(EntryId { epoch, index });
        }
        self.find_life(settings, copy, context);
        self.review_facts(copy, context);

        // One that has restarted may lose its vote before it has found its own snapshots.
        self.log
            .note(copy, context.votes() || self.log.has_spooled());
        if let Some(debt) = self.inherited_debt.take_if(|_| self.archive.is_some()) {
            self.log.inherit(debt.index, copy);
        }
        // An idle world may not have looked for days, and after a deletion the archive is all that there is.
        if !std::mem::replace(&mut self.is_urgent, copy.is_urgent) && copy.is_urgent {
            self.log.want_survey();
            self.recorder.doubt();
        }
        let pressure = self.weigh(settings, copy, context);
        if self.is_current(copy) {
            self.send(settings, copy, pressure || copy.is_urgent, context);
        }
        let was_failing = self.alarm.reason.is_some();
        self.review_alarm(settings, copy, context);
        if !was_failing && self.alarm.reason.is_some() && self.first_snapshot.held().is_some() {
            context.again();
        }

        match planted("trim-before-archiving") {
            true => copy.dispensable,
            false => copy.dispensable.min(self.settled(copy)),
        }
    }

    /// Gives a turn to each part that sends something to the present life.
    fn send(
        &mut self,
        settings: &Archiving,
        copy: &Holdings<'_>,
        is_urgent: bool,
        context: &mut Context<'_>,
    ) {
        let archive = self
            .archive
            .as_ref()
            .expect("a current life has been found");
        let (life, brief) = (
            archive.life(),
            Brief {
                archive,
                settings,
                copy,
            },
        );
        let mut known = self.known_of(life);
        self.log.advance(&brief, &mut known, is_urgent, context);
        if known != self.known_of(life) {
            known.witness = copy.witness(known.compared).unwrap_or(known.witness);
            self.known = Some(known);
            context.write(RecordBody::Archived(known));
        }
        // A new world's primary records them at once, so its replicas need only make sure, as they do of its log.
        if copy.is_primary || self.known.is_some() || self.log.has_looked() || copy.last.is_some() {
            (self.recorder).advance(&brief, &self.facts, self.log.surveys, context);
        }
        if self.log.is_checked() {
            self.salvage.advance(&brief, self.log.owed(), context);
            self.snapshots.advance(&brief, self.log.settled(), context);
        }

        let (archived, is_failing) = ((known, self.snapshots.done()), self.alarm.reason.is_some());
        let (first, spooler) = (&mut self.first_snapshot, &mut self.spooler);
        if let Some(index) = first.advance(archived, is_failing, spooler, &brief, context) {
            self.forsaken += 1;
            let (world, news) = (context.world, ArchiveNews::Disjoined(index));
            context.report(Report::Archive { world, news });
        }
        self.take_news(life, context);
    }

    /// The directory is archived once this copy has reached the revision for that. The cluster's agreed revision would
    /// not do: a node that has restarted does not know it at first, and would drop entries meanwhile.
    fn is_archived(&self, copy: &Holdings<'_>, context: &Context<'_>) -> bool {
        let shown = copy.shown.map(|it| it.revision);
        let revision = shown.max(copy.proven.map(Snapshot::revision));
        context.world != WorldId::DIRECTORY
            || self.is_on_duty
            || self.known.is_some()
            || revision.is_some_and(|it| Features::at(it).archives_directory)
    }

    /// Whether it has entries that it has yet to see archived.
    fn is_in_debt(&self, copy: &Holdings<'_>) -> bool {
        match self.inherited_debt {
            Some(debt) => era(debt.epoch) >= era(copy.epoch),
            None => {
                self.is_on_duty
                    && (self.settled(copy) < self.log.owed() || self.log.has_spooled())
                    && self.is_current(copy)
            }
        }
    }

    /// What the copy's log should now say of its debt, if that has changed. A voter owes all that it has.
    pub(crate) fn debt_record(
        &mut self,
        epoch: Epoch,
        context: &Context<'_>,
    ) -> Option<RecordBody> {
        let is_owing = self.is_on_duty && !context.votes() && !planted("restart-forgives-a-debt");
        let can_log = || Features::at(context.host.agreed_directory.revision()).logs_archive_debts;
        if is_owing == self.has_logged_debt || is_owing && !can_log() {
            return None;
        }
        self.has_logged_debt = is_owing;
        let index = self.log.owed();
        Some(RecordBody::Owed(
            is_owing.then_some(EntryId { epoch, index }),
        ))
    }

    /// The last entry up to which the archive needs nothing more of this copy.
    fn settled(&self, copy: &Holdings<'_>) -> LogIndex {
        (self.salvage.owed_after(copy)).unwrap_or(self.log.settled())
    }

    fn find_life(&mut self, settings: &Archiving, copy: &Holdings<'_>, context: &Context<'_>) {
        if self.archive.is_none() && context.world == WorldId::DIRECTORY {
            let cluster = context.host.peers.founding();
            self.archive = cluster.map(|it| Archive::directory(settings.bucket.clone(), it));
        } else if self.archive.is_none() {
            // A directory that has gone astray could name another world's archive.
            let known = context.host.agreed_directory.name_and_life(context.world);
            // It may never be confirmed while it is down, but the world's own state can bear it out.
            let is_own = |(name, life): &(String, Timeline)| {
                let address = copy.shown.map(|it| &it.outside.address);
                address.is_some_and(|it| (&it.name, it.nonce) == (name, life.nonce))
            };
            let known = known.or_else(|| {
                context
                    .host
                    .directory
                    .name_and_life(context.world)
                    .filter(is_own)
            });
            self.archive =
                known.map(|(name, life)| Archive::new(settings.bucket.clone(), &name, life));
        }
        let era = copy.log.at(copy.commit).map_or(0, |it| era(it.epoch));
        if let Some(life) = self.life().filter(|it| it.era < era) {
            let first = Timeline::first(life.nonce);
            self.move_to(Timeline { era, ..first }, LogSender::default());
        }
        // An archive that has been emptied no longer shows which branch the world had come to.
        if let Some((life, (era, branch))) = self.life().zip(self.known.map(|it| it.life))
            && life.era == era
            && life.branch < branch
        {
            self.move_to(Timeline { branch, ..life }, LogSender::default());
        }
    }

    fn review_facts(&mut self, copy: &Holdings<'_>, context: &Context<'_>) {
        let host = &context.host;
        if self.facts.home.is_none()
            && Features::at(host.agreed_directory.revision()).archives_facts
        {
            let home = |cluster| (cluster, context.world, context.clocks.wall);
            self.facts.home = host.peers.founding().map(home);
        }
        let time = self
            .facts
            .deletion
            .map_or(context.clocks.wall, |it| it.time);
        self.facts.deletion = copy.last.map(|last| Deletion { last, time });
    }

    /// How long the archive has had every input in the log. If it may lack some, where the log ends now.
    pub(crate) fn lulls(&mut self, log: &Log, quorum: u8, until: Timestamp) -> [Option<Lull>; 2] {
        let last = log.last();
        let is_its_own = |it: &Timeline| self.log.is_checked() && it.era == era(last.epoch);
        let Some(life) = self.life().filter(is_its_own) else {
            return [None; 2];
        };
        let lull = |after, is_archived| Lull {
            life,
            after,
            until,
            quorum,
            is_archived,
        };
        let archived = self.log.restorable().min(self.log.settled());
        if (log.base().index..=last.index).contains(&archived)
            && log
                .between(archived, last.index, usize::MAX)
                .all(has_no_input)
        {
            (self.lull, self.next_lull) = (Some(lull(archived, true)), None);
            return [self.lull, None];
        }
        let reached = (self.next_lull).take_if(|it| it.life != life || it.after <= archived);
        self.lull = reached.or(self.lull);
        self.next_lull.get_or_insert(lull(last.index, false));
        let earlier = self
            .lull
            .filter(|it| it.life == life && it.after <= archived);
        let earlier = Lull {
            until: earlier.map_or(Timestamp(0), |it| it.until),
            ..lull(archived, true)
        };
        [Some(earlier), Some(lull(last.index, false))]
    }

    fn known_of(&self, life: Timeline) -> Archived {
        let life = (life.era, life.branch);
        (self.known.filter(|it| it.life == life)).unwrap_or(Archived {
            life,
            ..Archived::default()
        })
    }

    fn take_news(&mut self, life: Timeline, context: &mut Context<'_>) {
        match self.log.news.take() {
            None => return,
            Some(News::Short {
                is_new_gap,
                has_lost,
            }) => {
                // This is found only once, so it must not hide behind an alarm that is ringing already.
                self.alarm.reason.take_if(|_| has_lost);
                self.forsaken += u64::from(is_new_gap);
                return self.snapshots.offer_again(self.log.problem().is_some());
            }
            Some(News::Moved(life)) => {
                let known = self.known.filter(|it| it.life.0 == life.era);
                let elsewhere = known.map_or(LogIndex(0), |it| it.compared);
                self.move_to(life, LogSender::following(elsewhere));
            }
            Some(News::Refuted(reason)) => {
                let branch = life.branch.saturating_add(1);
                let next = Timeline { branch, ..life };
                let flaw = format!("the world leaves life {life} for {next}, since {reason}");
                self.move_to(next, LogSender::after(flaw));
                // The operator must hear of it, even if the alarm is ringing already.
                self.alarm.reason = None;
            }
        }
        context.again();
    }

    /// Nothing that the last life had counts in this one.
    fn move_to(&mut self, life: Timeline, log: LogSender) {
        self.archive = self.archive.as_ref().map(|it| it.in_life(life));
        (self.log, self.snapshots) = (log, SnapshotSender::default());
        (self.salvage, self.recorder) = Default::default();
    }

    /// Once a later era has begun, it may be what has committed this one's last entries.
    fn is_current(&self, copy: &Holdings<'_>) -> bool {
        self.life().is_some_and(|it| it.era >= era(copy.epoch))
    }

    /// The archive, and how far it is known to have this copy's history.
    pub(crate) fn vouched(&self) -> Option<(&Archive, Archived)> {
        let archive = self.archive.as_ref()?;
        Some((archive, self.known_of(archive.life())))
    }

    /// Whether the archive has all that this copy could give it. A primary also names its snapshot.
    pub(crate) fn is_at_rest(&self, snapshot: Option<&Snapshot>) -> bool {
        !self.is_on_duty
            || self.alarm.reason.is_none()
                && self.log.is_checked()
                && !self.log.is_in_doubt()
                && !self.recorder.is_busy()
                && self.first_snapshot.held().is_none()
                && self.log.restorable() >= self.log.owed()
                && self.snapshots.is_done_with(snapshot)
    }

    /// Whether the archive has yet to hear of a change to the world's settings.
    pub(crate) fn has_new_facts(&self) -> bool {
        self.is_on_duty && !self.recorder.has_settings(&self.facts)
    }

    /// Whether the archive needs no more of this copy to say that its world has ended.
    pub(crate) fn has_marked_end(&self) -> bool {
        !self.is_on_duty || self.facts.deletion.is_some() && self.recorder.has_recorded(&self.facts)
    }

    pub(crate) fn is_on_duty(&self) -> bool {
        self.is_on_duty
    }

    fn life(&self) -> Option<Timeline> {
        self.archive.as_ref().map(Archive::life)
    }

    /// Counts the log against the node's allowance while only the archive keeps it from being trimmed,
    /// and spools it or gives it up if there is no more room. Returns whether the archive had better hurry.
    fn weigh(
        &mut self,
        settings: &Archiving,
        copy: &Holdings<'_>,
        context: &mut Context<'_>,
    ) -> bool {
        self.collect_spooled(settings, context);
        let is_held = copy.dispensable > self.settled(copy);
        // What the archive has is about to be trimmed, which may leave room for the rest.
        let is_counted = is_held && copy.log.base().index >= self.settled(copy);
        let held = if is_counted { copy.log.bytes() } else { 0 };
        let total = self.share.set(held, &context.host.backlog);
        let is_full = is_held && context.host.disk.is_full();
        let skips = is_full && planted("full-disk-skips-the-archive");
        if is_counted && total > settings.backlog_bytes && !self.spool(settings, copy, context)
            || skips
        {
            reached("node: the log stops waiting for the archive");
            self.log.forsake(copy.dispensable);
            self.salvage.forsake(copy.dispensable);
            self.share.set(0, &context.host.backlog);
            self.report_forsaken(copy.dispensable, context);
        }
        let is_only_in_memory = is_held && copy.log.stored_base() > self.settled(copy);
        let is_at_risk = is_full || is_only_in_memory;
        let is_short_of_room = is_held && total > settings.backlog_bytes / 4;
        context.host.is_leaving || !context.votes() || is_at_risk || is_short_of_room
    }

    fn collect_spooled(&mut self, settings: &Archiving, context: &mut Context<'_>) {
        match self.spooler.advance(settings, context) {
            Some(Kept::Log(life, last)) if self.life() == Some(life) => {
                self.log.leave_to_spool(last)
            }
            Some(Kept::Snapshot(next)) => self.first_snapshot.on_spooled(next),
            _ => {}
        }
    }

    /// Returns whether the spool is taking the entries that only the archive needs.
    fn spool(
        &mut self,
        settings: &Archiving,
        copy: &Holdings<'_>,
        context: &mut Context<'_>,
    ) -> bool {
        let is_whole = self.salvage.owed_after(copy).is_none();
        let Some(archive) = (self.archive.as_ref()).filter(|_| is_whole && self.is_current(copy))
        else {
            return false;
        };
        let entries = (self.log.settled(), copy.dispensable.min(self.log.owed()));
        self.spooler.take(
            entries,
            &Brief {
                archive,
                settings,
                copy,
            },
            context,
        )
    }

    fn report_forsaken(&mut self, last: LogIndex, context: &mut Context<'_>) {
        self.forsaken += 1;
        let (world, news) = (context.world, ArchiveNews::Forsaken(last));
        context.report(Report::Archive { world, news });
    }

    /// An entry may just miss one round, and so wait for two.
    fn review_alarm(
        &mut self,
        settings: &Archiving,
        copy: &Holdings<'_>,
        context: &mut Context<'_>,
    ) {
        let intervals = match copy.is_primary {
            true => 1,
            false => 2 * REPLICA_ARCHIVE_INTERVALS,
        };
        let timeout = settings.interval * intervals + ARCHIVE_TIMEOUT;
        let (owed, restorable) = (self.log.owed(), self.log.restorable());
        let is_overdue = self.alarm.is_overdue(owed, restorable, timeout, context);
        let lateness = is_overdue.then_some(match self.archive {
            Some(_) => "it has fallen behind the world",
            None => "the directory has not confirmed which world this is",
        });
        let problem = self
            .log
            .loss()
            .or(self.snapshots.problem())
            .or(self.log.problem());
        let problem = problem
            .or(self.salvage.problem())
            .or(self.recorder.problem());
        let spooled = context
            .host
            .spools
            .problem(context.world)
            .map(str::to_owned);
        self.alarm
            .set(problem.or(spooled.as_deref()).or(lateness), context);
    }

    /// The snapshot whose files it needs.
    pub(crate) fn upload(&self) -> Option<&Snapshot> {
        (self.first_snapshot.held()).or(self.snapshots.offered.as_ref())
    }

    /// The snapshot that was found damaged on this node's own disk, if one has been, and how.
    pub(crate) fn take_damage(&mut self) -> Option<(LogIndex, SnapshotError)> {
        self.snapshots.damage.take()
    }

    /// The latest entry that the archive is owed so far.
    pub(crate) fn cleared(&self) -> LogIndex {
        self.log.owed()
    }

    /// Fails, and says why, unless the archive could do without this copy up to `last`.
    pub(crate) fn holds(
        &self,
        last: LogIndex,
        has_ended: bool,
        context: &Context<'_>,
    ) -> Result<(), String> {
        let is_marked =
            self.facts.deletion.is_some() == has_ended && self.recorder.has_recorded(&self.facts);
        match &self.alarm.reason {
            _ if context.config().archiving.is_none() => Ok(()),
            Some(alarm) => Err(format!("its archive is failing: {alarm}")),
            None if self.log.has_just_found(last) && is_marked => Ok(()),
            None => Err("its archive has yet to catch up".to_owned()),
        }
    }

    pub(crate) fn status(&self) -> Option<ArchiveStatus> {
        self.is_on_duty.then(|| ArchiveStatus {
            life: self.life(),
            position: self.log.position(),
            alarm: self.alarm.reason.clone(),
            forsaken: self.forsaken,
        })
    }
}

/// Whether running an entry leaves the world as it is.
pub(crate) fn has_no_input(entry: &Entry) -> bool {
    entry.data.is_empty() || Batch::from_entry(&entry.data).is_ok_and(|it| it.inputs.is_empty())
}

impl Holdings<'_> {
    /// The last entry up to `through` that holds anything, and its digest. An empty one may be alike in two histories.
    fn witness(&self, through: LogIndex) -> Option<(LogIndex, u64)> {
        self.log.at(through)?;
        (self.log.base().index.0..through.0)
            .rev()
            .find_map(|after| {
                let index = LogIndex(after + 1);
                let entry = self.log.between(LogIndex(after), index, 0).next()?;
                (!entry.data.is_empty()).then(|| (index, entry.digest()))
            })
    }

    /// The latest entry that may be archived. To be committed is not enough: no copy may be able to
    /// run it, and a restore to the end of the archive must not meet such an input.
    fn cleared(&self) -> Option<Mark> {
        let shown = self.shown.map(|it| (it.index, it.position));
        let proven = self.proven.map(|it| (it.label().index, it.position()));
        let marks = shown.into_iter().chain(proven);
        marks.filter(|(index, _)| *index <= self.commit).max()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use reprise_types::membership::{Configuration, VoterId};

    use super::fixture::as_a_replica;
    use super::*;
    use crate::fixture::{rig, run_jobs, with_context};

    #[test]
    fn a_new_worlds_replica_leaves_its_facts_to_the_primary() {
        with_context(|context| {
            as_a_replica(|brief| {
                let mut jobs = |is_primary| {
                    let mut archiver = Archiver {
                        archive: Some(brief.archive.clone()),
                        ..Archiver::default()
                    };
                    let copy = Holdings {
                        is_primary,
                        ..*brief.copy
                    };
                    archiver.send(brief.settings, &copy, false, context);
                    run_jobs(context).len()
                };

                assert_eq!([jobs(false), jobs(true)], [0, 1]);
            });
        });
    }

    #[test]
    fn a_restarted_voter_that_loses_its_vote_before_it_has_a_state_stays_in_debt() {
        with_context(|context| {
            as_a_replica(|brief| {
                context.host.for_test().process = rig::process(Default::default(), context.clocks);
                let process = Arc::get_mut(&mut context.host.for_test().process).unwrap();
                process.config.archiving = Some(brief.settings.clone());
                context.configuration =
                    Configuration::founding([VoterId::unknown(process.config.node)]);
                let mut archiver = Archiver {
                    archive: Some(brief.archive.clone()),
                    ..Archiver::default()
                };
                archiver.advance(brief.copy, context);

                context.configuration = Configuration::default();
                archiver.advance(brief.copy, context);

                assert!(archiver.is_on_duty());
            });
        });
    }
}
