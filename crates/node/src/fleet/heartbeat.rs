//! The node's heartbeat in the archive, which vouches for its idle worlds without waking them.
//!
//! It also shows when the archive has been [emptied](super::emptied_archive).

use std::collections::BTreeSet;

use reprise_actor::{Effect, Pending};
use reprise_archive::{Heartbeat, Lull};
use reprise_types::{Features, Moment, WorldId};

use super::context::{FleetContext, FleetEffect};
use super::emptied_archive::{Finding, Watch};
use crate::limits::LEAST_HEARTBEAT_INTERVAL;

#[derive(Default)]
pub(super) struct HeartbeatSender {
    /// When the next is due. It is `None` while one is on its way, and until the first can be sent.
    due_at: Option<Moment>,
    job: Option<Pending<Beat>>,
    /// What the last says, if this process has just written it.
    said: Option<Vec<Lull>>,
    watch: Watch,
}

struct Beat {
    finding: Finding,
    written: Option<Vec<Lull>>,
}

impl HeartbeatSender {
    pub(super) fn deadline(&self) -> Option<Moment> {
        self.due_at
    }

    /// A heartbeat that fails raises no alarm. A copy that has anything to send raises its own.
    pub(super) fn review(&mut self, context: &mut FleetContext<'_>) {
        let (now, config) = (context.clocks, &context.host.process.config);
        let Some(interval) = config.archiving.as_ref().map(|it| it.interval) else {
            return;
        };
        if let Some(beat) = self.job.as_ref().and_then(Pending::take) {
            self.said = beat.written;
            self.watch
                .on_beat(beat.finding, self.said.is_some(), now.steady);
            if self.watch.is_check_due(now.steady) {
                context.ask(FleetEffect::DoubtArchive);
            }
            context.host.heartbeats = Default::default();
            let interval = interval.max(LEAST_HEARTBEAT_INTERVAL);
            (self.job, self.due_at) = (None, Some(now.steady + interval));
        }
        self.due_at.take_if(|it| *it <= now.steady);
        if self.job.is_some() || self.due_at.is_some() || context.host.has_rival {
            return;
        }
        let is_wanted = Features::at(context.host.agreed_directory.revision()).archives_facts;
        if is_wanted && context.host.peers.founding().is_some() {
            context.ask(FleetEffect::GatherLulls);
        }
    }

    pub(super) fn send(
        &mut self,
        lulls: Vec<Lull>,
        silent: BTreeSet<u64>,
        context: &mut FleetContext<'_>,
    ) {
        assert!(self.job.is_none(), "one heartbeat is sent at a time");
        let (now, config) = (context.clocks, &context.host.process.config);
        let archiving = config
            .archiving
            .as_ref()
            .expect("lulls are gathered for an archive");
        let cluster = context
            .host
            .peers
            .founding()
            .expect("lulls are gathered once there is a founding");
        let (interval, said) = (archiving.interval, self.said.take());
        let mut heartbeat = Heartbeat { interval, lulls };
        let (bucket, node) = (archiving.bucket.clone(), config.node);
        let (folder, watch) = (context.host.process.folder.clone(), self.watch);
        let (pending, promise) = Pending::new(WorldId::DIRECTORY);
        self.job = Some(pending);
        context
            .effects
            .push(Effect::remote_job("archive a heartbeat", move || {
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
