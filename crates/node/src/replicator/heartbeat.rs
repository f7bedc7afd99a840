//! The node's heartbeat in the archive, which vouches for its idle worlds without waking them.
//!
//! It also shows when the archive has been [emptied](super::emptied_archive).

use std::collections::BTreeSet;

use reprise_actor::{Effect, Now, Pending};
use reprise_archive::{Heartbeat, Lull};
use reprise_types::{Features, Moment, WorldId};

use super::Replicator;
use super::emptied_archive::{Finding, Watch};
use crate::limits::LEAST_HEARTBEAT_INTERVAL;

#[derive(Default)]
pub(super) struct HeartbeatSender {
    /// When the next is due. It is `None` while one is on its way, and until the first can be sent.
    pub due_at: Option<Moment>,
    job: Option<Pending<Beat>>,
    /// What the last says, if this process has just written it.
    said: Option<Vec<Lull>>,
    watch: Watch,
}

struct Beat {
    finding: Finding,
    written: Option<Vec<Lull>>,
}

impl Replicator {
    /// A heartbeat that fails raises no alarm. A copy that has anything to send raises its own.
    pub(super) fn send_heartbeat(&mut self, now: Now, effects: &mut Vec<Effect>) {
        let (config, sender) = (&self.host.process.config, &mut self.heartbeat);
        let Some(archiving) = &config.archiving else {
            return;
        };
        if let Some(beat) = sender.job.as_ref().and_then(Pending::take) {
            sender.said = beat.written;
            sender
                .watch
                .on_beat(beat.finding, sender.said.is_some(), now.steady);
            if sender.watch.is_check_due(now.steady) {
                self.copies.values_mut().for_each(|it| it.doubt_archive());
                self.sweep.on_event(None);
                self.must_wake_active = true;
            }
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
        let (folder, watch) = (self.host.process.folder.clone(), sender.watch);
        let (pending, promise) = Pending::new(WorldId::DIRECTORY);
        sender.job = Some(pending);
        effects.push(Effect::remote_job("archive a heartbeat", move || {
            // A new one would hide that the last has gone.
            let exists = Heartbeat::exists(&*bucket, cluster, node).ok();
            let finding = watch.review(exists, &*folder);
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
                finding,
                written: exists.and_then(write),
            })
        }));
    }
}
