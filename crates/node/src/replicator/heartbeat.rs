//! The node's heartbeat in the archive, which vouches for its idle worlds without waking them.
//!
//! It also shows when the archive has been emptied, which no sleeping copy would notice for itself.

use reprise_actor::{Effect, Now, Pending};
use reprise_archive::Heartbeat;
use reprise_types::{Features, Moment, WorldId};

use super::Replicator;
use crate::limits::LEAST_HEARTBEAT_INTERVAL;

#[derive(Default)]
pub(super) struct HeartbeatSender {
    /// When the next is due. It is `None` while one is on its way, and until the first can be sent.
    pub due_at: Option<Moment>,
    job: Option<Pending<Beat>>,
    /// Whether the archive was last known to have one.
    is_there: bool,
}

struct Beat {
    was_missing: bool,
    is_written: bool,
}

impl Replicator {
    /// A heartbeat that fails raises no alarm. A copy that has anything to send raises its own.
    pub(super) fn send_heartbeat(&mut self, now: Now, effects: &mut Vec<Effect>) {
        let (config, sender) = (&self.host.process.config, &mut self.heartbeat);
        let Some(archiving) = &config.archiving else {
            return;
        };
        if let Some(beat) = sender.job.as_ref().and_then(Pending::take) {
            if beat.was_missing && std::mem::take(&mut sender.is_there) {
                self.copies.values_mut().for_each(|it| it.doubt_archive());
                self.woken.extend(self.copies.keys());
            }
            sender.is_there |= beat.is_written;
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

        let copies = self.copies.values_mut();
        let heartbeat = Heartbeat {
            interval: archiving.interval,
            lulls: copies.flat_map(|it| it.lulls(now.wall)).flatten().collect(),
        };
        let (bucket, node) = (archiving.bucket.clone(), config.node);
        let (pending, promise) = Pending::new(WorldId::DIRECTORY);
        sender.job = Some(pending);
        effects.push(Effect::remote_job("archive a heartbeat", move || {
            // A new one would hide that the last has gone.
            let exists = Heartbeat::exists(&*bucket, cluster, node).ok();
            promise.keep(Beat {
                was_missing: exists == Some(false),
                is_written: exists
                    .is_some_and(|it| heartbeat.write(&*bucket, cluster, node, !it).is_ok()),
            })
        }));
    }
}
