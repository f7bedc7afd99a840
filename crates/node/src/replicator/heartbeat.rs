//! The node's heartbeat in the archive, which vouches for its idle worlds without waking them.
//!
//! It also shows when the archive has been emptied, which no sleeping copy would notice for itself. A large archive
//! takes a while to empty, and its heartbeats go first, so the copies look again at ever longer intervals. A file in the
//! data folder says that there has been a heartbeat, and how far those looks have come, so a restart forgets neither.

use std::collections::BTreeSet;
use std::time::Duration;

use reprise_actor::{Effect, Now, Pending};
use reprise_archive::{Heartbeat, Lull};
use reprise_types::probe::planted;
use reprise_types::{Features, Moment, WorldId};
use reprise_wal::Folder;

use super::Replicator;
use crate::limits::{FIRST_ARCHIVE_RECHECK, LEAST_HEARTBEAT_INTERVAL, LONGEST_SLEEP};

/// It holds the wait that follows the copies' next look, in seconds, or 0 if no look is due.
const NOTE: &str = "heartbeat";

#[derive(Default)]
pub(super) struct HeartbeatSender {
    /// When the next is due. It is `None` while one is on its way, and until the first can be sent.
    pub due_at: Option<Moment>,
    job: Option<Pending<Beat>>,
    /// Whether the archive was last known to have one. It is `None` until the note has been read.
    is_there: Option<bool>,
    /// The wait that the note is known to hold.
    noted: Option<Duration>,
    /// What that says, if this process has just written it.
    said: Option<Vec<Lull>>,
    /// When the copies are next to check the archive, since a heartbeat has gone, and how long after that again.
    check: Option<(Moment, Duration)>,
}

impl HeartbeatSender {
    fn is_check_due(&mut self, now: Moment) -> bool {
        let Some((_, wait)) = self.check.take_if(|it| it.0 <= now) else {
            return false;
        };
        // By then each copy checks for itself.
        self.check = (wait < LONGEST_SLEEP).then(|| (now + wait, wait * 2));
        true
    }
}

struct Beat {
    /// Whether there had been one, and it has gone.
    has_gone: bool,
    /// The wait that an earlier process noted, if this is the first beat and one did.
    inherited: Option<Duration>,
    noted: Option<Duration>,
    written: Option<Vec<Lull>>,
}

/// A note that is damaged starts the looks again.
fn read_note(folder: &dyn Folder) -> Option<Duration> {
    let (file, mut bytes) = (folder.open(NOTE).ok()?, [0; 4]);
    let wait = file.read_at(0, &mut bytes).ok();
    let wait = wait.map(|()| Duration::from_secs(u32::from_le_bytes(bytes).into()));
    Some(
        wait.filter(|it| *it <= LONGEST_SLEEP * 2)
            .unwrap_or(FIRST_ARCHIVE_RECHECK),
    )
}

/// It overwrites in place, which needs no room.
fn write_note(folder: &dyn Folder, wait: Duration) -> std::io::Result<()> {
    let file = folder.open(NOTE).or_else(|_| folder.create(NOTE))?;
    file.write_at(0, &(wait.as_secs() as u32).to_le_bytes())?;
    file.sync()?;
    folder.sync()
}

impl Replicator {
    /// A heartbeat that fails raises no alarm. A copy that has anything to send raises its own.
    pub(super) fn send_heartbeat(&mut self, now: Now, effects: &mut Vec<Effect>) {
        let (config, sender) = (&self.host.process.config, &mut self.heartbeat);
        let Some(archiving) = &config.archiving else {
            return;
        };
        if let Some(beat) = sender.job.as_ref().and_then(Pending::take) {
            // Every copy looks as its process starts, so the wait that was cut short begins again.
            let resumed = beat.inherited.filter(|it| !it.is_zero());
            sender.check = match beat.has_gone {
                true => Some((now.steady, FIRST_ARCHIVE_RECHECK)),
                false => resumed.map(|it| (now.steady + it / 2, it)).or(sender.check),
            };
            if sender.is_check_due(now.steady) {
                self.copies.values_mut().for_each(|it| it.doubt_archive());
                self.woken.extend(self.copies.keys());
            }
            let was_there = sender.is_there.unwrap_or(beat.inherited.is_some());
            sender.is_there = Some(was_there && !beat.has_gone || beat.written.is_some());
            sender.noted = beat.noted;
            sender.said = beat.written;
            self.host.heartbeats = Default::default();
            let interval = archiving.interval.max(LEAST_HEARTBEAT_INTERVAL);
            (sender.job, sender.due_at) = (None, Some(now.steady + interval));
        }
        sender.due_at.take_if(|it| *it <= now.steady);
        if sender.job.is_some() || sender.due_at.is_some() || self.host.has_rival {
            return;
        }
        let is_wanted = Features::at(self.host.agreed_directory.revision()).archives_facts;
        let Some(cluster) = self.host.peers.founding().filter(|_| is_wanted) else {
            return;
        };

        let (mut lulls, mut silent) = (Vec::new(), BTreeSet::new());
        for (&world, copy) in &mut self.copies {
            match copy.lulls(now.wall) {
                [None, None] if world == WorldId::DIRECTORY => _ = silent.insert(cluster.0),
                [None, None] => silent.extend(
                    self.host
                        .directory
                        .name_and_life(world)
                        .map(|it| it.1.nonce),
                ),
                some => lulls.extend(some.into_iter().flatten()),
            }
        }
        let (interval, said) = (archiving.interval, sender.said.take());
        let mut heartbeat = Heartbeat { interval, lulls };
        let (bucket, node) = (archiving.bucket.clone(), config.node);
        let (folder, is_there, noted) = (
            self.host.process.folder.clone(),
            sender.is_there,
            sender.noted,
        );
        let wait = sender.check.map(|it| it.1);
        let (pending, promise) = Pending::new(WorldId::DIRECTORY);
        sender.job = Some(pending);
        effects.push(Effect::remote_job("archive a heartbeat", move || {
            // A new one would hide that the last has gone.
            let exists = Heartbeat::exists(&*bucket, cluster, node).ok();
            let is_first = is_there.is_none() && !planted("restart-forgets-an-emptied-archive");
            let inherited = is_first.then(|| read_note(&*folder)).flatten();
            let has_gone = exists == Some(false) && is_there.unwrap_or(inherited.is_some());
            let wait = has_gone
                .then_some(FIRST_ARCHIVE_RECHECK)
                .or(inherited)
                .or(wait)
                .unwrap_or_default();
            let mut noted = inherited.or(noted);
            if (has_gone || exists == Some(true)) && noted != Some(wait) {
                noted = write_note(&*folder, wait).ok().map(|()| wait);
            }
            let write = |exists: bool| {
                let last = || {
                    Heartbeat::last(&*bucket, cluster, node)
                        .ok()
                        .map(|it| it.lulls)
                };
                heartbeat.repeat(&said.or_else(last)?, &silent, now.wall);
                heartbeat.write(&*bucket, cluster, node, !exists).ok()?;
                Some(heartbeat.lulls)
            };
            promise.keep(Beat {
                has_gone,
                inherited,
                noted,
                written: exists.and_then(write),
            })
        }));
    }
}
