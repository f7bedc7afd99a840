//! The shell's own figures, and the page on which they join the actors'.

mod process;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use reprise_metrics::{Count, Family, Histogram, Page};
use reprise_node::metrics::Metrics;
use reprise_node::{Report, Severity};
use reprise_types::{Moment, Revision, WorldId};

use crate::Settings;
use crate::front::address_limiter::AddressLimiter;
use crate::front::clients::Sent;
use crate::runtime::clock;
use crate::runtime::router::Addresses;

const FLUSHES: Family = Family(
    "reprise_log_flush_seconds",
    "How long each flush of the log took.",
);
const FLUSHING: Family = Family(
    "reprise_log_flushing_seconds",
    "How long the flush that is under way has taken so far.",
);
const WRITES: Family = Family(
    "reprise_log_writes_total",
    "The writes that those flushes carried.",
);
const CONNECTIONS: Family = Family(
    "reprise_connections",
    "Open connections from clients, of every kind.",
);
const CONNECTION_LIMIT: Family = Family("reprise_connections_limit", "How many there may be.");
const TURNED_AWAY: Family = Family(
    "reprise_connections_refused_total",
    "Connections that were closed unread, for being over a limit.",
);
const REVISION: Family = Family(
    "reprise_newest_revision",
    "The newest revision that this node will run.",
);
const SEES_RESTORES: Family = Family(
    "reprise_restore_detection",
    "Whether the node would be told if its machine were restored with its memory.",
);
const EXPIRY: Family = Family(
    "reprise_certificate_expiry_time_seconds",
    "When the first of this node's certificates expires, in seconds since 1970.",
);
const QUEUE: Family = Family(
    "reprise_queue_length",
    "What is waiting for a kind of thread.",
);
const WAITS: Family = Family(
    "reprise_queue_seconds",
    "How long each thing waited for a kind of thread.",
);
const WRITE_SPACING: Family = Family(
    "reprise_write_spacing_seconds",
    "The least time between two updates to a watcher, while the node's network is full.",
);
const CORES: Family = Family(
    "reprise_pinned_cores",
    "The cores that busy worlds have to themselves.",
);
const POLLING: Family = Family(
    "reprise_polling_seconds_total",
    "The processor time that threads on those cores have spent waiting for work.",
);
const PEER: Family = Family("reprise_peer_up", "Whether another node is within reach.");
const EVENTS: Family = Family(
    "reprise_events_total",
    "Warnings and errors in the node's log, by their `event`.",
);

/// Everything that is measured.
pub(crate) struct Gauges {
    pub(crate) actors: Arc<Metrics>,
    pub(crate) log: LogGauges,
    data: PathBuf,
    revision: Revision,
    can_see_restores: bool,
    expiry: Option<Duration>,
    reported: Mutex<Reported>,
}

/// Written by the log's thread.
#[derive(Default)]
pub(crate) struct LogGauges {
    flushes: Histogram,
    waits: Histogram,
    writes: Count,
    flushing_since: Mutex<Option<Moment>>,
}

#[derive(Clone, Default)]
struct Reported {
    peers: BTreeMap<String, bool>,
    events: BTreeMap<(String, Option<WorldId>), u64>,
    /// How many of those were left when the deleted worlds' were last removed.
    kept: usize,
}

impl Reported {
    fn count(&mut self, subject: (String, Option<WorldId>), is_deleted: impl Fn(WorldId) -> bool) {
        *self.events.entry(subject).or_default() += 1;
        if self.events.len() > 2 * self.kept {
            (self.events).retain(|(_, world), _| !world.is_some_and(&is_deleted));
            self.kept = self.events.len();
        }
    }
}

impl LogGauges {
    pub(crate) fn note_wait(&self, began_at: Moment) {
        self.waits.record(clock::steady().since(began_at));
    }

    pub(crate) fn time_flush<T>(&self, writes: u64, flush: impl FnOnce() -> T) -> T {
        let began_at = *self.flushing_since.lock().insert(clock::steady());
        let result = flush();
        *self.flushing_since.lock() = None;
        self.flushes.record(clock::steady().since(began_at));
        self.writes.add(writes);
        result
    }

    fn write(&self, page: &mut Page, now: Moment) {
        let since = self.flushing_since.lock().unwrap_or(now);
        page.add(FLUSHING, &[], now.since(since).as_secs_f64());
        page.add_histogram(FLUSHES, &[], &self.flushes);
        page.add(WRITES, &[], self.writes.get());
        page.add_histogram(WAITS, &[("queue", "log")], &self.waits);
    }
}

impl Gauges {
    pub(crate) fn new(actors: Arc<Metrics>, settings: &Settings, can_see_restores: bool) -> Self {
        Self {
            actors,
            log: LogGauges::default(),
            data: settings.data.clone(),
            revision: settings.config.machine.revision,
            can_see_restores,
            expiry: settings.defences.expiry,
            reported: Mutex::default(),
        }
    }

    pub(crate) fn note(&self, report: &Report) {
        let mut reported = self.reported.lock();
        if let Report::Link { peer, up } = report {
            reported.peers.insert(peer.clone(), *up);
        }
        if report.severity() != Severity::Info {
            reported.count(report.subject(), |it| self.actors.is_deleted(it));
        }
    }

    pub(crate) fn page(&self, threads: &Addresses, address_limiter: &AddressLimiter) -> String {
        let (mut page, now) = (Page::default(), clock::steady());
        self.actors.write(&mut page, now);
        self.log.write(&mut page, now);
        self.write_reported(&mut page);
        process::write(&mut page, &self.data);
        page.add(REVISION, &[], self.revision);
        page.add_flag(SEES_RESTORES, &[], self.can_see_restores);
        if let Some(expiry) = self.expiry {
            page.add(EXPIRY, &[], expiry.as_secs());
        }

        let (open, limit, refused) = address_limiter.census();
        page.add(CONNECTIONS, &[], open);
        page.add(CONNECTION_LIMIT, &[], limit);
        page.add(TURNED_AWAY, &[], refused);
        Sent::write(&threads.sent, &mut page);

        for (queue, length) in [
            ("replicator", threads.replicator.waiting()),
            (
                "gateway",
                threads.gateways.iter().map(|it| it.waiting()).sum(),
            ),
            ("executor", threads.executors.waiting()),
            ("views", threads.views.waiting()),
            ("job", threads.jobs.waiting() + threads.readers.waiting()),
        ] {
            page.add(QUEUE, &[("queue", queue)], length);
        }
        write_waits(threads, &mut page);
        let spacing = threads.waiting_writes.write_spacing();
        page.add_micros(WRITE_SPACING, &[], spacing.as_micros() as u64);
        page.add(CORES, &[], threads.executors.cores().taken());
        for (thread, micros) in threads.executors.cores().polled_us() {
            page.add_micros(POLLING, &[("thread", thread)], micros);
        }
        page.to_string()
    }

    fn write_reported(&self, page: &mut Page) {
        let Reported { peers, events, .. } = self.reported.lock().clone();
        for (peer, is_up) in peers {
            page.add_flag(PEER, &[("peer", &peer)], is_up);
        }
        for ((event, world), count) in events {
            // A world that has been deleted has no name, and is no longer of interest.
            if let Some(world) = world.map_or(Some(String::new()), |it| self.actors.name(it)) {
                page.add(EVENTS, &[("event", &event), ("world", &world)], count);
            }
        }
    }
}

fn write_waits(threads: &Addresses, page: &mut Page) {
    let mut write = |queue, add_to: &dyn Fn(&Histogram)| {
        let sum = Histogram::default();
        add_to(&sum);
        page.add_histogram(WAITS, &[("queue", queue)], &sum);
    };
    let gateways = || threads.gateways.iter();
    write("replicator", &|sum| {
        threads.replicator.add_mail_waits_to(sum)
    });
    write("gateway", &|sum| {
        gateways().for_each(|it| it.add_mail_waits_to(sum))
    });
    write("shard", &|sum| {
        gateways().for_each(|it| it.add_turn_waits_to(sum))
    });
    write("executor", &|sum| threads.executors.add_waits_to(sum));
    write("views", &|sum| threads.views.add_waits_to(sum));
    write("replay", &|sum| threads.replay.add_waits_to(sum));
    write("job", &|sum| threads.jobs.add_waits_to(sum));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_warnings_of_deleted_worlds_are_not_counted_for_ever() {
        let mut reported = Reported::default();
        let subject = |world| ("serving".to_owned(), Some(WorldId(world)));

        for newest in 2..1000 {
            for world in [1, newest] {
                reported.count(subject(world), |it| (2..newest).contains(&it.0));
            }
        }

        assert!(reported.events.len() <= 4);
        assert_eq!(reported.events[&subject(1)], 998);
    }
}
